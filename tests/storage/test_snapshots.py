"""A voting replica can restore its log's last entry from its own snapshots and blobs."""

import asyncio
from contextlib import suppress

import pytest
from storage.replica_cluster import ALL, STREAM, create_payload, flip_byte, wait_until

from gradcode.storage import service
from gradcode.storage.entry import BlobUnavailable
from gradcode.storage.retention import measure_streams
from gradcode.storage.rules import RetentionRules
from gradcode.storage.space import DiskSpace

pytestmark = [pytest.mark.long, pytest.mark.usefixtures("disable_scrubber")]


def list_snapshot_paths(cluster, index):
    return sorted(cluster.get_data_directory(index).glob(f"snapshots/{STREAM}/*"))


def list_restorable_indices(cluster, index):
    """Return the entries that the files of one data directory restore."""
    states = set()
    for path in list_snapshot_paths(cluster, index):
        with suppress(FileNotFoundError):  # A repair has deleted it since the listing.
            states.add(path.read_bytes())
    indices = [0]
    for entry in cluster.saved:
        has_blob = cluster.get_blob_path(index, entry.blobs[0]).exists()
        if b"state %d" % entry.index in states or (has_blob and indices[-1] == entry.index - 1):
            indices.append(entry.index)
    return indices[1:]


async def write_snapshots(cluster, replica_indices, entry_indices, prunes=True):
    for index in replica_indices:
        await cluster[index].wait_for_entry(STREAM, len(cluster.saved))
        for entry_index in entry_indices:
            await cluster[index].write_snapshot(STREAM, entry_index, [b"state %d" % entry_index])
        if prunes:
            await cluster[index].prune_blobs(STREAM, len(cluster.saved) + 1)


async def prune_without_replica_2(cluster):
    """Leave entries 6 to 10 restorable on replicas 0 and 1, and entries 1 to 3 on replica 2."""
    leadership = await cluster.bootstrap()
    await write_snapshots(cluster, ALL, [2], prunes=False)
    await cluster.stop(2)
    await cluster.append(leadership, 7)
    await write_snapshots(cluster, (0, 1), [6, 9])
    cluster.reboot_hosts(2)


async def test_replacing_each_disk_after_a_catch_up_keeps_every_restorable_entry(cluster):
    await prune_without_replica_2(cluster)
    await cluster.start(2)
    await cluster.wait_until_ready()
    for index in (None, 0, 1, 2):
        if index is not None:
            await cluster.replace_disk(index)
        for other in ALL:
            assert list_restorable_indices(cluster, other) == [6, 7, 8, 9, 10]
            usage = measure_streams(cluster.get_data_directory(other))[STREAM]
            assert usage.first_restorable_index == 6


async def test_outage_during_a_snapshot_download_delays_the_recovery(cluster):
    await prune_without_replica_2(cluster)
    await cluster.stop(1)
    await cluster.start(2)
    copier = cluster[2]._service.copier

    async def fail_download(*arguments):
        raise BlobUnavailable("simulated outage")

    copier._download_snapshot = fail_download
    await cluster.start(1)
    await wait_until(lambda: cluster[2].is_ready or "simulated outage" in cluster[2].state)
    assert not cluster[2].is_ready
    del copier._download_snapshot
    await cluster.wait_until_ready()
    assert list_restorable_indices(cluster, 2) == [6, 7, 8, 9, 10]


@pytest.mark.parametrize(
    ("pruned_before", "peer_snapshots", "first_index"),
    [(3, [6, 9], 6), (8, [6, 9], 6), (8, [], 1)],
    ids=["missing blobs", "missing snapshot", "peers without a snapshot"],
)
async def test_stale_snapshot_of_release_0_2_is_repaired_before_the_replica_votes(
    cluster, pruned_before, peer_snapshots, first_index
):
    await cluster.bootstrap(10)
    await write_snapshots(cluster, (0, 1), peer_snapshots)
    await cluster[2].delete_blobs(STREAM, pruned_before)
    await write_snapshots(cluster, [2], [2], prunes=False)
    await cluster.stop(2)
    for entry in cluster.saved[:6]:
        cluster.get_blob_path(2, entry.blobs[0]).unlink(missing_ok=True)
    assert list_restorable_indices(cluster, 2) == [2]
    cluster.reboot_hosts(2)
    await cluster.start(2)
    await cluster.wait_until_ready()
    assert list_restorable_indices(cluster, 2) == list(range(first_index, 11))


@pytest.mark.parametrize(("pruned_before", "earlier_indices"), [(7, []), (3, [2, 3])])
async def test_blobs_that_release_0_2_lost_on_every_replica_are_replaced_by_a_snapshot(
    cluster, pruned_before, earlier_indices
):
    await cluster.bootstrap(10)
    await write_snapshots(cluster, ALL, [2])
    await write_snapshots(cluster, [0], [8], prunes=False)
    await cluster[0].delete_blobs(STREAM, pruned_before)
    await cluster.stop(*ALL)
    for index in ALL:
        for entry in cluster.saved[3:6]:
            cluster.get_blob_path(index, entry.blobs[0]).unlink(missing_ok=True)
    cluster.reboot_hosts(*ALL)
    await cluster.start(*ALL)
    await cluster.wait_until_ready()
    for index in ALL:
        assert list_restorable_indices(cluster, index) == [*earlier_indices, 8, 9, 10]


@pytest.mark.parametrize("peer_snapshots", [[3], [2], []])
async def test_scrubber_repairs_a_snapshot(cluster, monkeypatch, caplog, peer_snapshots):
    await cluster.bootstrap()
    await write_snapshots(cluster, [0], peer_snapshots)
    await write_snapshots(cluster, [2], [3])
    await cluster.stop(0, 2)
    flip_byte(list_snapshot_paths(cluster, 2)[0], 0)
    monkeypatch.setattr(service, "SCRUB_DELAY_S", 0)
    await cluster.start(2)
    await wait_until(lambda: "repairing a snapshot" in caplog.text)
    await cluster.start(0)  # The repair is retried when the peer returns.
    await wait_until(lambda: 3 in list_restorable_indices(cluster, 2))
    directory = cluster.get_data_directory(2)  # The log records the repair after its files.
    await wait_until(lambda: measure_streams(directory)[STREAM].first_restorable_index <= 3)


@pytest.mark.parametrize("is_pinned", [False, True])
async def test_replica_that_cannot_copy_a_blob_votes_only_if_the_loss_is_accepted(
    cluster, is_pinned
):
    await cluster.bootstrap()
    await cluster.stop(2)
    cluster.erase_disks(2)
    pinned = await cluster[0].store_blob(create_payload(0))
    for index in (0, 1):
        flip_byte(cluster.get_blob_path(index, pinned if is_pinned else cluster.saved[1].blobs[0]))
    await cluster.start(2)
    await wait_until(lambda: cluster[2].is_ready or "is lost" in cluster[2].state)
    assert not cluster[2].is_ready
    await cluster.stop(2)
    await cluster.start(2, accept_data_loss=True)
    await cluster.wait_until_ready()
    assert list_restorable_indices(cluster, 2) == ([1, 2, 3] if is_pinned else [1])


@pytest.mark.parametrize(("is_reclaimable", "first_index"), [(True, 15), (False, 1)])
async def test_recovery_skips_reclaimable_blobs_that_do_not_fit(
    cluster, monkeypatch, is_reclaimable, first_index
):
    cluster.rules = RetentionRules(is_reclaimable=lambda _: asyncio.sleep(0, is_reclaimable))
    await cluster.bootstrap(20)
    await write_snapshots(cluster, [0], [15], prunes=False)
    for index in (1, 0):  # A replica that needs no snapshot itself passes it on.
        await cluster.replace_disk(index)
    free_bytes = 500 * 10**6 + 10 * len(create_payload(0))
    monkeypatch.setattr(DiskSpace, "get_unused_bytes", lambda _: free_bytes)
    await cluster.replace_disk(2)
    assert list_restorable_indices(cluster, 2) == list(range(first_index, 21))
