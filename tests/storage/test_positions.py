"""Restores that keep every inode, which only a position outside the data directories reveals."""

import asyncio
import shutil

import pytest
from storage.replica_cluster import ALL, STREAM, wait_until

from gradcode.pki.credentials import Credentials
from gradcode.pki.position_file import PositionFile
from gradcode.schema.position import LogPosition, decode_position, encode_position, merge_positions
from gradcode.storage.entry import DATA_LOSS_NOTE_KEY, Note
from gradcode.storage.messages import Fence
from gradcode.storage.replica import Unavailable

long = pytest.mark.long


def restore_in_place(backup, directory):
    """As with a volume snapshot, a file that both have keeps its inode and its birth time."""
    for path in sorted(directory.rglob("*"), reverse=True):
        if not (backup / path.relative_to(directory)).exists():
            path.rmdir() if path.is_dir() else path.unlink()
    shutil.copytree(backup, directory, dirs_exist_ok=True)


async def reboot_replicas(
    cluster, backup_name=None, restored_name=None, keeps_marks=False, **options
):
    await cluster.stop(*ALL)
    cluster.reboot_hosts(*() if keeps_marks else ALL)
    for index in ALL:
        shutil.rmtree((directory := cluster.get_data_directory(index)) / "etcd", ignore_errors=True)
        if backup_name:
            shutil.copytree(directory, cluster.directory / f"{backup_name}-{index}")
        if restored_name:
            restore_in_place(cluster.directory / f"{restored_name}-{index}", directory)
    await cluster.start(0, **options)
    await cluster.start(1, 2)


async def save_entries_after_backup(cluster):
    """Back up three entries, and return the position of five."""
    await cluster.bootstrap(3)
    await reboot_replicas(cluster, backup_name="old")
    await cluster.append(await cluster[0].campaign(), 2)
    return cluster[0].get_position([STREAM])


async def wait_for_refusal(cluster, text):
    await wait_until(lambda: all(text in cluster[index].state for index in ALL))
    await wait_until(lambda: not any(cluster[index].is_ready for index in ALL))
    assert "--accept-data-loss" in cluster[0].state


@long
async def test_position_of_one_coordinator_stops_a_restored_cluster(cluster):
    position = await save_entries_after_backup(cluster)
    await cluster[0].store_position(position)
    await reboot_replicas(cluster, backup_name="new", restored_name="old")
    await wait_for_refusal(cluster, "entry 5 of 'job' was saved, but the logs end at 3")

    await reboot_replicas(cluster, restored_name="new")
    await cluster.wait_until_ready()
    assert (await cluster[1].read_head(STREAM), cluster[1].data_loss_id) == (
        cluster.saved[-1],
        None,
    )

    for _ in range(2):  # The acceptance of one loss does not cover the next one.
        await reboot_replicas(cluster, restored_name="old")
        await wait_for_refusal(cluster, "but the logs end at 3")
        await reboot_replicas(cluster, accept_data_loss=True)
        del cluster.saved[3:]
        await cluster.append(await cluster[0].campaign())
        await cluster.wait_until_ready()
        await cluster[1].check_position(position)
        await cluster[0].store_position(cluster[0].get_position([STREAM]))


@long
@pytest.mark.parametrize(("count", "text"), [(0, "end at 3"), (4, "hold another one")])
async def test_position_of_an_operator_stops_a_restored_cluster(cluster, count, text):
    position = await save_entries_after_backup(cluster)
    await reboot_replicas(cluster, restored_name="old")
    leadership = await cluster[0].campaign()
    for _ in range(count):
        await leadership.append(STREAM, b"second record")
    await cluster.wait_until_ready()
    with pytest.raises(Unavailable, match=text):
        await cluster[1].check_position(position)
    await wait_for_refusal(cluster, text)
    await leadership.lost.wait()
    await reboot_replicas(cluster)
    await wait_for_refusal(cluster, text)


@long
@pytest.mark.parametrize(("keeps_marks", "text"), [(False, "end at 3"), (True, "empty or old")])
async def test_current_directories_end_a_long_wait_without_a_reboot(cluster, keeps_marks, text):
    position = await save_entries_after_backup(cluster)
    await cluster[0].store_position(position)
    await reboot_replicas(cluster, "new", "old", keeps_marks)
    await wait_until(lambda: all(text in cluster[index].state for index in ALL))
    for replica in cluster.replicas.values():
        for _ in range(100):  # The retries of a wait.
            await replica._bridge.run(replica._service.store.update_state())
    await reboot_replicas(cluster, restored_name="new", keeps_marks=True)
    await asyncio.wait_for(cluster.wait_until_ready(), 60)
    assert await cluster[1].read_head(STREAM) == cluster.saved[-1]


@long
async def test_loss_that_an_earlier_release_has_accepted_supersedes_a_position(cluster):
    position = await save_entries_after_backup(cluster)
    await reboot_replicas(cluster, restored_name="old")
    await cluster.wait_until_ready()
    note = Note(DATA_LOSS_NOTE_KEY, (0, 4), b"")  # As release 0.4.0 writes it after a rollback.
    for replica in cluster.replicas.values():
        store = replica._service.store
        await replica._bridge.run(store.merge_notes(Fence(store.state.generation), [note]))
    await cluster[0].store_position(position)
    await reboot_replicas(cluster)
    await asyncio.wait_for(cluster.wait_until_ready(), 60)
    await cluster[1].check_position(position)


def test_abandoned_history_does_not_supersede_a_later_one():
    first, second = (LogPosition((name,), {"control": (1, name)}) for name in "ab")
    position = merge_positions(merge_positions(first, second), first)
    assert position.entries == second.entries
    assert not position.is_superseded(("a",))
    assert position.is_superseded(("a", "accepted"))


@long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no coordinator has a position")
async def test_restore_with_new_credentials_saves_nothing_before_an_operator_calls(cluster):
    await save_entries_after_backup(cluster)
    await reboot_replicas(cluster, restored_name="old")
    assert (await (await cluster[0].campaign()).append(STREAM, b"")).index == 6


@long
async def test_lag_a_reboot_and_one_old_disk_need_no_operator(cluster):
    await save_entries_after_backup(cluster)
    await cluster.stop(2)
    await cluster[0].store_position(position := cluster[0].get_position([STREAM]))
    cluster.reboot_hosts(2)
    restore_in_place(cluster.directory / "old-2", cluster.get_data_directory(2))
    PositionFile(Credentials.load(cluster.get_credentials_directory(2))).advance_position(position)
    await cluster.start(2)
    await reboot_replicas(cluster)
    await cluster.wait_until_ready()
    await cluster[2].check_position(position)
    await cluster.check_saved_entries(2)


@long
async def test_restore_that_skips_the_unchanged_database_file_counts_as_a_copy(cluster):
    """rsync replaces each file that differs by a rename."""
    await cluster.bootstrap(1)
    founding_id = cluster[0].founding_id
    await cluster.stop(*ALL)
    cluster.reboot_hosts(*ALL)
    for path in list(cluster.directory.glob("data-*/log.sqlite-*")):
        shutil.copy2(path, copy_path := path.with_name("copy"))
        copy_path.replace(path)
    await cluster.start(*ALL)
    await cluster.wait_until_ready()
    assert cluster[0].founding_id != founding_id


def test_position_file_only_advances_and_ignores_corruption(cluster):
    credentials = Credentials.load(cluster.directory / "credentials" / "operator")
    first, second = PositionFile(credentials), PositionFile(credentials)
    first.advance_position(LogPosition(("a",), {"control": (2, "x"), "job-2": (7, "y")}))
    second.advance_position(LogPosition(("a",), {"control": (1, "z"), "job-1": (9, "z")}))
    second.advance_position(LogPosition(("a",), {"control": (3, "w"), "job-2": (6, "z")}))
    expected = LogPosition(("a",), {"control": (3, "w"), "job-2": (7, "y")})
    assert PositionFile(credentials).position == expected
    assert decode_position(encode_position(expected).replace("[7,", "[8,")) is None
    first.advance_position(expected := LogPosition(("a", "b"), {"control": (1, "v")}))
    assert PositionFile(credentials).position == expected
