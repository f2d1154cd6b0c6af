"""Signals and disk faults while replicas in separate processes append and read."""

import asyncio
import random
import signal

import pytest
from storage.process_history import ProcessHistory, list_others
from storage.replica_cluster import ALL, wait_until


async def kill_replica(history, index):
    await history.kill(index)
    await history.wait_for_event("save", list_others(index))
    await history.start(index)


async def pause_replica(history, index):
    history.send_signal(index, signal.SIGSTOP)
    await history.wait_for_event("save", list_others(index))
    history.send_signal(index, signal.SIGCONT)


async def pause_host(history, index):
    [etcd] = history.list_etcd_processes(index)
    etcd.suspend()
    await pause_replica(history, index)
    etcd.resume()


async def kill_etcd(history, index):
    [etcd] = history.list_etcd_processes(index)
    etcd.kill()


async def erase_disk(history, index):
    await history.kill(index)
    history.cluster.erase_disks(index)
    await history.start(index)


async def restore_old_disk(history, index):
    await history.kill(index)
    history.cluster.back_up_disk(index)
    await history.start(index)
    await history.wait_until_healthy()
    await history.kill(*ALL)
    history.cluster.restore_disk(index)
    await history.start(*ALL)


async def reboot_two_hosts(history, index):
    await history.kill(*list_others(index))
    history.cluster.reboot_hosts(*list_others(index))
    await history.start(*list_others(index))


async def kill_all(history, index):
    await history.kill(*ALL)
    await history.start(index, *list_others(index))


async def reboot_all_and_erase_disk(history, index):
    await history.kill(*ALL)
    history.cluster.reboot_hosts(*ALL)
    history.cluster.erase_disks(index)
    await history.start(*ALL)


async def interrupt_recovery(history, index):
    await history.kill(*ALL)
    history.cluster.reboot_hosts(*ALL)
    await history.start(*ALL)
    await wait_until(lambda: history.list_etcd_processes(index))
    await erase_disk(history, index)


FAULTS = [
    kill_replica,
    pause_replica,
    pause_host,
    kill_etcd,
    erase_disk,
    restore_old_disk,
    reboot_two_hosts,
    kill_all,
    reboot_all_and_erase_disk,
    interrupt_recovery,
]


async def run_faults(cluster, faults, choose_target):
    history = ProcessHistory(cluster)
    await history.start(*ALL)
    for fault in faults:
        target = choose_target(await history.wait_until_healthy())
        print(fault.__name__, target)
        await fault(history, target)
    await history.check_history()
    return history


async def test_killed_and_paused_leaders_lose_no_saved_entry(cluster):
    history = await run_faults(cluster, [kill_replica, pause_replica], lambda leader: leader)
    assert len(history.list_events("lead")) >= 3
    assert history.list_events("lose"), "the paused leader must notice its successor"


@pytest.mark.long
@pytest.mark.parametrize("fault", FAULTS)
async def test_fault_on_the_leader_keeps_the_history(cluster, fault):
    await run_faults(cluster, [fault], lambda leader: leader)


@pytest.mark.long
async def test_faults_on_a_follower_keep_the_leader(cluster):
    faults = [kill_replica, pause_replica, pause_host, kill_etcd, erase_disk]
    history = await run_faults(cluster, faults, lambda leader: (leader + 1) % 3)
    assert len(history.list_events("lead")) == 1


@pytest.mark.long
async def test_short_pauses_keep_the_leader(cluster):
    async def stall_replica(history, index):
        history.send_signal(index, signal.SIGSTOP)
        await asyncio.sleep(1.5)  # The duration of the fault.
        history.send_signal(index, signal.SIGCONT)

    history = await run_faults(cluster, [stall_replica] * 3, lambda leader: leader)
    assert len(history.list_events("lead")) == 1


@pytest.mark.long
@pytest.mark.parametrize("seed", range(4))
async def test_random_faults_keep_the_history(cluster, seed):
    generator = random.Random(seed)
    await run_faults(cluster, generator.choices(FAULTS, k=10), lambda _: generator.choice(ALL))


@pytest.mark.long
@pytest.mark.parametrize("seed", range(4))
async def test_faults_during_recovery_keep_the_history(cluster, seed):
    """One disk is erased again and again. Any process crashes, reboots or pauses at any time."""
    generator, history = random.Random(seed), ProcessHistory(cluster)
    await history.start(*ALL)
    unreliable_disk = (await history.wait_until_healthy() + seed) % 3
    for _ in range(30):
        targets = generator.sample(ALL, generator.choice([1, 1, 2, 3]))
        if generator.random() < 0.2:
            history.send_signal(targets[0], signal.SIGSTOP)
            await asyncio.sleep(generator.uniform(0, 4))  # The duration of the fault.
            history.send_signal(targets[0], signal.SIGCONT)
            continue
        await history.kill(*targets)
        for index in targets:
            if generator.random() < 0.4:
                cluster.reboot_hosts(index)
            if index == unreliable_disk and generator.random() < 0.4:
                cluster.get_data_directory(index).mkdir(exist_ok=True)
                cluster.erase_disks(index)
        await history.start(*targets)
        await asyncio.sleep(generator.uniform(0.5, 3))  # The time until the next fault.
    await history.check_history()
