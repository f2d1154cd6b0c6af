"""Replicas whose disks have room for only a few blobs. See also cli/test_full_disks.py."""

import asyncio
import errno
import os
import shutil
import tempfile
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace
from storage.replica_cluster import ALL, STREAM, create_payload, wait_until
from storage.test_retention_policy import create_job

from gradcode.jobs.retention import estimate_payload_bytes, find_first_kept_index
from gradcode.nodes.coordinator.retention import Retention
from gradcode.schema.records import CONTROL_STREAM, ControlState
from gradcode.storage.decisions import STUCK_MEMBER_TIMEOUT_S
from gradcode.storage.files import sum_file_sizes
from gradcode.storage.membership import CYCLE_INTERVAL_S, Membership
from gradcode.storage.raft_monitor import RaftMonitor
from gradcode.storage.replica import LeadershipLost
from gradcode.storage.rules import RetentionRules
from gradcode.storage.service import FAILED_TASK_BACKOFF_S
from gradcode.storage.space import (
    ETCD_LOG_BYTES,
    MIN_FREE_BYTES,
    MIN_UNALLOCATED_BYTES,
    RESERVE_FILE,
    RESERVE_FILE_BYTES,
    DiskFull,
    DiskSpace,
)

long = pytest.mark.long
pytestmark = pytest.mark.usefixtures("disable_scrubber")
PAYLOAD_SIZE = len(create_payload(0))


@pytest.fixture
def capacities(monkeypatch):
    """By the name of a data directory: the bytes for blobs and snapshots, beyond MIN_FREE_BYTES."""
    sizes = {}

    def measure_disk_usage(directory):
        patterns = ("blobs/*", "snapshots/*/*")
        used_bytes = sum(sum_file_sizes(directory.glob(pattern)) for pattern in patterns)
        return SimpleNamespace(free=MIN_FREE_BYTES + sizes.get(directory.name, 10**10) - used_bytes)

    monkeypatch.setattr("gradcode.storage.space.RESERVE_FILE_BYTES", 0)
    monkeypatch.setattr(shutil, "disk_usage", measure_disk_usage)
    return sizes


def count_blobs(cluster, index):
    return len(list((cluster.get_data_directory(index) / "blobs").iterdir()))


async def write_control(leadership, **fields):
    return await leadership.append(CONTROL_STREAM, msgspec.msgpack.encode(ControlState(**fields)))


def test_writes_in_progress_count_as_used(tmp_path, capacities):
    capacities[tmp_path.name], space = 100, DiskSpace(tmp_path, lambda: True)
    with space.admit_write([bytes(30), bytes(30)], 60) as buffers:
        with pytest.raises(DiskFull, match="40 B are available"), space.admit_write([], 60):
            pass
        assert [len(next(buffers)), len(next(buffers))] == [30, 30]
        assert space.get_available_bytes() == 70
    assert space.get_available_bytes() == 100


@long
async def test_full_follower_records_a_deletion_and_catches_up(cluster, capacities):
    cluster.rules = RetentionRules(find_first_kept_index)
    leadership = await cluster.bootstrap(3)
    capacities["data-2"] = 3 * PAYLOAD_SIZE
    await cluster.append(leadership, 12)
    entry = await write_control(leadership)
    assert await cluster[2].wait_for_entry(CONTROL_STREAM, 1) == entry
    assert (count_blobs(cluster, 2), cluster[2].get_local_head(STREAM).index) == (3, 3)
    await wait_until(lambda: cluster[0].list_coordinators()[2].warning == "has a full disk")
    await write_control(leadership, deleted_job_ids=(STREAM,))
    await cluster[2].wait_for_entry(STREAM, 15)
    assert count_blobs(cluster, 2) == 0


@long
@pytest.mark.parametrize("full_indices", [(0, 1), (1, 2), ALL])
async def test_majority_without_space_ends_the_term_and_takes_control_entries(
    cluster, capacities, full_indices
):
    leadership = await cluster.bootstrap(3)
    capacities.update({f"data-{index}": 3 * PAYLOAD_SIZE for index in full_indices})
    with pytest.raises(LeadershipLost, match="is full"):
        await asyncio.wait_for(cluster.append(leadership), 60)
    leadership = await cluster[0].campaign()
    names = " and ".join(f"coordinator-{index}" for index in full_indices)
    with pytest.raises(DiskFull, match=f"the disk of {names} is full"):
        await leadership.check_space(PAYLOAD_SIZE)
    await leadership.append(CONTROL_STREAM, b"", [b"evidence"])
    capacities.clear()
    await cluster.append(leadership)
    for index in ALL:
        await cluster.check_saved_entries(index)


@long
@pytest.mark.parametrize("code", [errno.ENOSPC, errno.EDQUOT])
async def test_disk_that_refuses_new_files_counts_as_full(cluster, monkeypatch, code):
    """Its inodes or its quota are used up, although bytes are free."""
    leadership = await cluster.bootstrap(3)
    create_file = tempfile.TemporaryFile

    def refuse_file(*_):
        raise OSError(code, os.strerror(code))

    def create_probe(dir):
        return create_file(dir=dir) if dir == cluster.get_data_directory(0) else refuse_file()

    with monkeypatch.context() as patch:
        patch.setattr(tempfile, "TemporaryFile", create_probe)
        for index in (1, 2):
            patch.setattr(cluster[index]._service.store.files, "write_blob", refuse_file)
        with pytest.raises(LeadershipLost, match="is full"):
            await asyncio.wait_for(cluster.append(leadership), 30)
        leadership = await cluster[0].campaign()
        with pytest.raises(DiskFull, match="coordinator-1 and coordinator-2"):
            await leadership.check_space(PAYLOAD_SIZE)
        await write_control(leadership)
    space = cluster[1]._service.store.space
    await wait_until(lambda: space.get_available_bytes() > 0)
    await cluster.append(leadership)


@long
async def test_follower_that_cannot_catch_up_counts_as_full(cluster, capacities):
    """It has room for a payload, but not for the snapshot that replaces those that it lacks."""
    leadership = await cluster.bootstrap(1)
    await cluster.stop(2)
    await cluster.append(leadership, 12)
    for index in (0, 1):
        await cluster[index].write_snapshot(STREAM, 12, [bytes(MIN_FREE_BYTES)])
        await cluster[index].prune_blobs(STREAM, 13)
    capacities["data-2"] = 6 * PAYLOAD_SIZE
    await cluster.start(2)
    await cluster.wait_until_ready()
    capacities["data-1"] = 0
    with pytest.raises(LeadershipLost, match="is full"):
        await asyncio.wait_for(cluster.append(leadership), 60)
    leadership = await cluster[0].campaign()
    with pytest.raises(DiskFull, match="coordinator-1 and coordinator-2"):
        await leadership.check_space(PAYLOAD_SIZE)


@long
async def test_option_of_a_replica_that_cannot_recover_accepts_only_one_loss(cluster, capacities):
    await cluster.bootstrap(3)
    await cluster.stop(*ALL)
    cluster.reboot_hosts(*ALL)
    for index in (1, 2):
        shutil.rmtree(cluster.get_data_directory(index))
    capacities["data-2"] = -MIN_FREE_BYTES
    await cluster.start(2, accept_data_loss=True)
    await cluster.start(0, 1)
    await cluster.append(await cluster[0].campaign())
    data_loss_id = cluster[0].data_loss_id
    await asyncio.sleep(2 * FAILED_TASK_BACKOFF_S)  # The full replica polls its peers.

    await cluster.stop(1)
    cluster.reboot_hosts(1)
    await cluster.start(1)
    await cluster[1].wait_until_ready()
    assert data_loss_id and cluster[1].data_loss_id == data_loss_id


@long
async def test_option_of_a_replica_that_cannot_join_accepts_no_later_loss(cluster, capacities):
    await cluster.bootstrap(3)
    await cluster.stop(2)
    shutil.rmtree(cluster.get_data_directory(2))
    capacities["data-2"] = -MIN_FREE_BYTES
    await cluster.start(2, accept_data_loss=True)
    await wait_until(lambda: cluster[2].awaits_space)
    await asyncio.sleep(3 * FAILED_TASK_BACKOFF_S)  # The full replica polls its peers.

    await cluster.stop(1)
    cluster.reboot_hosts(1)
    await cluster.start(1)
    await cluster[1].wait_until_ready()
    assert [cluster[index].data_loss_id for index in (0, 1)] == [None, None]


@long
async def test_leader_resigns_if_only_its_peers_have_space(cluster, capacities):
    leadership = await cluster.bootstrap(1)
    await wait_until(
        lambda: all(item.state != "recovering" for item in cluster[0].list_coordinators())
    )
    capacities["data-0"] = PAYLOAD_SIZE
    with pytest.raises(LeadershipLost, match="is full"):
        await leadership.check_space(PAYLOAD_SIZE)


@long
async def test_committed_entry_is_recorded_although_its_holder_is_gone(cluster, capacities):
    leadership = await cluster.bootstrap(3)
    capacities["data-2"] = 3 * PAYLOAD_SIZE
    await cluster.append(leadership)
    await cluster.stop(1)
    assert await cluster[0].read_head(STREAM) == cluster.saved[-1]
    await cluster.check_saved_entries(2)


@long
async def test_reserve_holds_the_payload_of_a_large_model(cluster, monkeypatch):
    """Another program takes the last free byte of the only follower that is left."""
    leadership, directory = await cluster.bootstrap(1), cluster.get_data_directory(2)
    job = create_job(STREAM, state="running")
    inputs = replace(job.spec.inputs, regions=(replace(job.spec.inputs.regions[0], size=10**8),))
    spec = replace(job.spec, inputs=inputs)
    await write_control(leadership, job=replace(job, spec=spec))
    await cluster[2].wait_for_entry(CONTROL_STREAM, 1)
    await Retention(cluster[2], directory).apply_policy()
    await wait_until(lambda: cluster[2]._service.membership.ledger.has_quorum)
    await cluster[2]._bridge.run(cluster[2]._service._resize_reserve())

    def measure_files():
        return sum_file_sizes([directory / RESERVE_FILE, *directory.glob("blobs/*")])

    def measure_disk_usage(path):
        return SimpleNamespace(free=capacity - measure_files() if path == directory else 10**11)

    capacity = measure_files()
    monkeypatch.setattr(shutil, "disk_usage", measure_disk_usage)
    payload = bytes(int(estimate_payload_bytes(spec)))
    assert len(payload) > RESERVE_FILE_BYTES
    stop_holder, write_entry = partial(cluster.stop, 1), cluster[0]._service._writer.write_entry
    loop = asyncio.get_running_loop()

    async def write_entry_without_holder(*arguments):
        await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(stop_holder(), loop))
        return await write_entry(*arguments)

    cluster[0]._service._writer.write_entry = write_entry_without_holder
    entry = await asyncio.wait_for(leadership.append(STREAM, b"", [payload]), 60)
    assert cluster[2].get_local_head(STREAM) == entry


@pytest.fixture
def disk(tmp_path, monkeypatch):
    """A full disk with a whole reserve file. Only root may use its last root_bytes."""
    (path := tmp_path / RESERVE_FILE).parent.mkdir()
    disk = SimpleNamespace(space=DiskSpace(tmp_path, lambda: True), root_bytes=0, writes=False)
    disk.space.resize_reserve(may_grow=True)
    disk.capacity = path.stat().st_size

    def measure_free_bytes():
        if disk.writes:  # Another program takes each byte at once.
            disk.capacity = path.stat().st_size
        return disk.capacity - path.stat().st_size

    def measure_disk_usage(_):
        return SimpleNamespace(free=max(measure_free_bytes() - disk.root_bytes, 0))

    monkeypatch.setattr(shutil, "disk_usage", measure_disk_usage)
    monkeypatch.setattr(disk.space, "_get_root_free_bytes", measure_free_bytes, raising=False)
    return disk


def test_reserve_outlasts_a_program_that_keeps_writing(disk):
    disk.writes, space = True, disk.space
    for _ in range(40):  # Ten seconds.
        space.resize_reserve(may_grow=True)
    assert space.get_unused_bytes() == 64 << 20
    with pytest.raises(DiskFull, match="stop the program"), space.admit_write([], 1, True):
        pass
    disk.writes = False
    space.permit_release()
    space.resize_reserve(may_grow=True)
    assert shutil.disk_usage("").free == 16 << 20
    space.check_space(1, uses_reserve=True)


@pytest.mark.parametrize("has_filled", [True, False])
def test_only_unexplained_exits_of_etcd_release_the_whole_reserve(disk, has_filled):
    """A filling program may not yet have taken the step that was released last."""
    membership = AsyncMock(_store=Mock(space=disk.space), _restart_count=0, _restarted_at=0.0)
    disk.capacity += 0 if has_filled else 16 << 20
    for _ in range(2):
        asyncio.run(Membership._restart_member(membership))
    assert (membership.start.await_args.args[0] == MIN_FREE_BYTES) != has_filled


def test_frozen_member_beside_a_withheld_reserve_is_recovered(disk):
    """Replica 0 withholds its reserve. The etcd members of the others run, and have no quorum."""
    disk.writes = True
    for _ in range(10):
        disk.space.resize_reserve(may_grow=True)
    disk.writes = False
    defaults = {"generation": "a", "is_complete": True, "has_quorum": False, "lost_position": None}
    statuses = [
        Mock(**defaults, history="a", incarnation=str(index), is_reserve_withheld=index == 0)
        for index in ALL
    ]
    members = []
    for status in statuses:
        status.linked_names = ("first", "second")
        member = AsyncMock(accept_data_loss=False, _stuck_s=0.0, _set_reason=Mock())
        member._withheld_cycle_count = 0
        member.get_status, member._raft_monitor = Mock(return_value=status), RaftMonitor()
        member._peers = [Mock(status=item) for item in statuses if item is not status]
        member._process = Mock(is_running=not status.is_reserve_withheld)
        space = disk.space if status.is_reserve_withheld else Mock()
        member._store = Mock(is_damaged=False, space=space)
        member._check_member_fits = partial(Membership._check_member_fits, member)
        members.append(member)

    async def run_cycles():
        for _ in range(int(2 * STUCK_MEMBER_TIMEOUT_S / CYCLE_INTERVAL_S)):
            for member in members:
                with suppress(DiskFull):
                    await Membership._run_cycle(member)

    asyncio.run(run_cycles())
    is_replaced = any(member._discard_member.called for member in members[1:])
    assert is_replaced or not disk.space.is_reserve_withheld()


def test_outage_of_the_peers_releases_one_step_to_a_program_that_keeps_writing(disk):
    disk.writes = True
    member = AsyncMock(accept_data_loss=False, _withheld_cycle_count=0)
    member._process, member._store = Mock(), Mock(is_damaged=False, space=disk.space)
    member.get_status = Mock(side_effect=DiskFull("the rest of the cycle is skipped"))

    def measure_reserve_after_outage(cycle_count, peer_count=2, is_peer_withholding=False):
        for has_quorum in [True] * 3 + [False] * cycle_count:
            status = Mock(has_quorum=has_quorum, is_reserve_withheld=is_peer_withholding)
            member._peers = [Mock(status=status)] * peer_count
            with suppress(DiskFull):
                asyncio.run(Membership._run_cycle(member))
            disk.space.resize_reserve(may_grow=True)
        return disk.space.get_unused_bytes() >> 20

    assert [measure_reserve_after_outage(4) for _ in range(5)] == [64] * 5  # Raft elections.
    assert measure_reserve_after_outage(50, peer_count=1) == 64
    assert measure_reserve_after_outage(50, is_peer_withholding=True) == 64
    assert [measure_reserve_after_outage(50) for _ in range(3)] == [48, 32, 32]


@pytest.mark.parametrize(
    ("log_sizes", "has_next_log"),
    [
        ({}, False),  # A start has failed while another program filled the disk.
        ({"0.tmp": 20 << 20}, False),  # A preallocation has failed.
        ({"0.tmp": ETCD_LOG_BYTES}, True),
        ({"1.tmp": ETCD_LOG_BYTES}, True),  # After an odd number of log rotations.
    ],
)
def test_start_of_etcd_leaves_the_released_step_free(
    disk, tmp_path, monkeypatch, log_sizes, has_next_log
):
    (wal_directory := tmp_path / "etcd/data/member/wal").mkdir(parents=True)
    next_path, measure_disk_usage = wal_directory / "0.tmp", shutil.disk_usage
    for name, size in log_sizes.items():
        with (wal_directory / name).open("wb") as file:
            file.truncate(size)

    def measure_free_bytes():
        log_bytes = sum_file_sizes(filter(Path.is_file, wal_directory.iterdir()))
        return measure_disk_usage("").free + sum(log_sizes.values()) - log_bytes

    def preallocate_next_log(*_):
        """Like etcd on ext4, where a failed fallocate keeps its blocks."""
        with suppress(IsADirectoryError), next_path.open("ab") as file:
            file.truncate(min(file.tell() + measure_free_bytes(), ETCD_LOG_BYTES))

    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=measure_free_bytes()))
    membership = Mock(_store=Mock(space=disk.space), _process=Mock(start=preallocate_next_log))
    for _ in range(2):
        asyncio.run(Membership.start(membership, MIN_UNALLOCATED_BYTES))
        assert measure_free_bytes() >= 16 << 20
        assert next_path.is_file() == has_next_log
    disk.capacity += ETCD_LOG_BYTES
    asyncio.run(Membership.start(membership, MIN_UNALLOCATED_BYTES))
    assert next_path.stat().st_size == ETCD_LOG_BYTES


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no restart frees more for 60 s after a release"
)
def test_repeated_exits_of_etcd_free_the_length_of_its_log_file(disk):
    """On XFS, each start of etcd appears to need that much, although the file is allocated."""
    disk.space.release_reserve()
    membership = AsyncMock(_store=Mock(space=disk.space), _restart_count=0, _restarted_at=0.0)
    disk.space.released_at = time.monotonic()
    for _ in range(3):
        asyncio.run(Membership._restart_member(membership))
    assert membership.start.call_args.args[0] >= ETCD_LOG_BYTES


def test_reads_leave_two_steps_of_the_reserve(disk):
    disk.writes = True
    for _ in range(10):
        disk.space.permit_release(is_for_read=True)
        disk.space.resize_reserve(may_grow=True)
    assert disk.space.get_unused_bytes() == 32 << 20


@long
async def test_two_replicas_with_space_need_no_third_that_withholds_its_reserve(
    cluster, monkeypatch
):
    monkeypatch.setattr("gradcode.storage.decisions.STUCK_MEMBER_TIMEOUT_S", 1.0)
    await cluster.bootstrap(1)
    await cluster.wait_until_ready()
    full_indices = {1, 2}
    for index in (1, 2):
        service = cluster[index]._service
        service.store.space.is_reserve_withheld = partial(full_indices.__contains__, index)
        await cluster[index]._bridge.run(service.membership._process.kill())
    await asyncio.sleep(8)  # The healthy replica notices that its quorum is gone.
    full_indices.remove(1)
    await asyncio.wait_for(cluster[1].wait_until_ready(), 30)
    assert await cluster[1].read_head(STREAM) == cluster.saved[-1]


@long
async def test_replica_stops_withholding_its_reserve_for_a_rebooted_peer(cluster):
    await cluster.bootstrap(1)
    await cluster.wait_until_ready()
    service, permissions = cluster[2]._service, []
    service.store.space.is_reserve_withheld = lambda: not permissions
    service.store.space.permit_release = partial(permissions.append, True)
    await cluster[2]._bridge.run(service.membership._process.kill())
    await cluster.stop(1)
    assert not permissions
    cluster.reboot_hosts(1)
    await cluster.start(1)
    await asyncio.wait_for(cluster[1].wait_until_ready(), 40)


def test_reserve_repays_the_blocks_of_root_without_a_command(disk):
    disk.root_bytes = 60 << 20
    for _ in range(40):
        disk.space.resize_reserve(may_grow=True)
    assert shutil.disk_usage("").free == 4 << 20


@long
@pytest.mark.parametrize(
    ("overrides", "capacity", "expected_first"),
    [((), 10**6, 9), (("storage.keep_versions=3",), 10**10, 5), ((), 10**12, 0)],
)
async def test_follower_without_the_job_prunes_up_to_a_snapshot_of_a_peer(
    cluster, capacities, overrides, capacity, expected_first
):
    leadership = await cluster.bootstrap(10)
    job = create_job(STREAM, "storage.snapshot_interval=4", *overrides, state="running")
    await write_control(leadership, job=job)
    await cluster[2].wait_for_entry(CONTROL_STREAM, 1)
    for index in (4, 8):
        await cluster[0].write_snapshot(STREAM, index, [b"%d" % index])
    await wait_until(lambda: len(cluster[2]._service.copier.list_sources()) == 2)
    capacities["data-2"] = capacity
    await Retention(cluster[2], cluster.get_data_directory(2), lambda _: 0).apply_policy()
    assert cluster[2].get_pruned_before(STREAM) == expected_first
    assert count_blobs(cluster, 2) == 11 - max(expected_first, 1)
