"""Deletions that race with writers, and replicas that miss them. Each race is forced."""

import asyncio
import time
from contextlib import closing

import msgspec
import pytest
from storage.replica_cluster import ALL, STREAM, create_payload, wait_until

from gradcode.common.hashing import compute_digest
from gradcode.jobs.queue import MAX_CLOCK_SKEW_SECONDS
from gradcode.jobs.retention import find_first_kept_index
from gradcode.nodes.coordinator.retention import Retention
from gradcode.schema.records import (
    CONTROL_STREAM,
    VALIDATION_SUFFIX,
    ControlState,
    ValidationRecord,
)
from gradcode.storage.entry import Entry, Unavailable
from gradcode.storage.messages import Fence
from gradcode.storage.pins import PinPolicy
from gradcode.storage.rules import RetentionRules
from gradcode.storage.store import LocalStore

long = pytest.mark.long
pytestmark = pytest.mark.usefixtures("disable_scrubber")


def list_blobs(cluster, *indices):
    directories = [cluster.get_data_directory(index) / "blobs" for index in indices]
    return {path.name for directory in directories for path in directory.iterdir()}


def count_pins(cluster, index):
    return cluster[index]._service.store.database.pin_count


async def store_input(cluster):
    """Pin one blob on all three replicas, and return a policy under which it is unused."""
    await cluster[0].store_blob(b"input")
    await wait_until(lambda: all(count_pins(cluster, index) for index in ALL))
    await wait_until(lambda: not any(peer.stragglers for peer in cluster[0]._service._peers))
    return PinPolicy(frozenset(), time.time())


@long
async def test_pin_that_is_deleted_between_its_listing_and_its_download_is_not_lost(
    cluster, caplog
):
    await cluster.bootstrap(0)
    policy = await store_input(cluster)
    is_listed, is_deleted = asyncio.Event(), asyncio.Event()
    await cluster.stop(1, 2)
    cluster.erase_disks(2)
    await cluster.start(2)  # It waits for replica 1.
    download = cluster[2]._service.copier._download

    async def download_after_deletion(*arguments):
        is_listed.set()
        await wait_until(is_deleted.is_set)
        return await download(*arguments)

    cluster[2]._service.copier._download = download_after_deletion
    await cluster.start(1)
    await wait_until(is_listed.is_set)
    for index in (0, 1):
        await cluster[index].apply_pin_policy(policy)
    is_deleted.set()
    await cluster.wait_until_ready()
    assert "is lost" not in caplog.text
    assert count_pins(cluster, 2) == 0


@long
async def test_deleted_pin_does_not_return_from_a_rebooted_replica(cluster):
    await cluster.bootstrap(0)
    policy = await store_input(cluster)
    await cluster.stop(2)
    for index in (0, 1):
        await cluster[index].apply_pin_policy(policy)
    cluster.reboot_hosts(2)
    await cluster.start(2)
    await cluster.wait_until_ready()
    # The peers can get this later pin only from the list that also has the deleted one.
    for peer in cluster[2]._service._peers:
        peer.upload_blob = lambda *_: asyncio.sleep(0)
    digest = await cluster[2].store_blob(b"later input")
    await wait_until(lambda: all(count_pins(cluster, index) > 1 for index in ALL))
    assert list_blobs(cluster, 0, 1) == {digest}


@long
async def test_copy_of_a_pin_is_no_use_of_it(cluster):
    await cluster.bootstrap(0)
    policy = await store_input(cluster)
    await cluster.replace_disk(2)
    assert list_blobs(cluster, 2)
    await cluster[2].apply_pin_policy(policy)
    assert not list_blobs(cluster, 2)


@long
async def test_deleted_stream_leaves_no_blob(cluster):
    await cluster.bootstrap()
    await cluster[0].write_local_blob(b"a version that was never saved", STREAM)
    await cluster[0].write_local_blob(create_payload(3), STREAM)  # It arrives after its entry.
    await cluster[0].compact_stream(STREAM, keeps_last_snapshot=False)
    assert await cluster[0].read_blob(cluster.saved[0].blobs[0]) == create_payload(1)
    assert not list_blobs(cluster, 0)


def test_deletion_spares_a_blob_that_another_stream_appends_meanwhile(tmp_path):
    digest = compute_digest(b"payload")

    async def append_entry(stream):
        await store.write_blob(digest, [b"payload"])
        await store.append_entries(Fence(""), [Entry(stream, 1, "", b"", (digest,))])

    async def execute_and_append(function):
        del store.execute
        result = await store.execute(function)
        await append_entry("running")
        return result

    async def delete_stream():
        await append_entry("deleted")
        store.execute = execute_and_append
        await store.prune_blobs("deleted", 2)

    with closing(LocalStore(tmp_path / "data", "owner", tmp_path)) as store:
        asyncio.run(delete_stream())
        assert store.files.read_blob(store.database.heads["running"].blobs[0]) == b"payload"


def test_entry_is_not_recorded_if_a_deletion_has_removed_its_staged_blob(tmp_path):
    digest = compute_digest(b"payload")

    async def append_after_deletion():
        await store.write_blob(digest, [b"payload"])  # For both streams.
        await store.append_entries(Fence(""), [Entry("deleted", 1, "", b"", (digest,))])
        await store.prune_blobs("deleted", 2)
        with pytest.raises(Unavailable, match=digest):
            await store.append_entries(Fence(""), [Entry("running", 1, "", b"", (digest,))])

    with closing(LocalStore(tmp_path / "data", "owner", tmp_path)) as store:
        asyncio.run(append_after_deletion())
        assert "running" not in store.database.heads


async def delete_job(cluster, leadership):
    await cluster.append(leadership, 3)
    control = ControlState(deleted_job_ids=(STREAM,))
    await leadership.append(CONTROL_STREAM, msgspec.msgpack.encode(control))
    await cluster[1].compact_stream(STREAM, keeps_last_snapshot=False)
    return cluster.saved[-1], set()


async def replace_best_weights(cluster, leadership):
    for index in (1, 2):
        body = msgspec.msgpack.encode(ValidationRecord(index, {}, index, index))
        head = await leadership.append(STREAM + VALIDATION_SUFFIX, body, [create_payload(index)])
    await cluster[1].delete_blobs(head.stream, 2)
    return head, set(head.blobs)


@long
@pytest.mark.parametrize("delete_blobs", [delete_job, replace_best_weights])
async def test_one_peer_passes_a_deletion_on(cluster, delete_blobs):
    cluster.rules = RetentionRules(find_first_kept_index)
    leadership = await cluster.bootstrap(0)
    await cluster.stop(2)
    head, kept_digests = await delete_blobs(cluster, leadership)
    await cluster.stop(0)
    await cluster.start(2)
    await cluster[1].campaign()
    assert cluster[2].get_local_head(head.stream) == head
    assert list_blobs(cluster, 2) == kept_digests


@long
async def test_upload_outlasts_a_sweep_by_a_leader_whose_clock_is_ahead(cluster):
    retention = Retention(cluster.create_replica(0), cluster.get_data_directory(0))
    cluster.rules = retention._replica._options.rules
    leadership, leader_time = await cluster.bootstrap(0), time.time() + 3600
    reused_digest = await cluster[0].store_blob(b"reused")
    control = ControlState(uploads={"job": leader_time})
    await leadership.append(CONTROL_STREAM, msgspec.msgpack.encode(control))
    await cluster[0].mark_pins_used([reused_digest])
    digest = await cluster[0].store_blob(b"input")
    await cluster[0].apply_pin_policy(PinPolicy(frozenset(), leader_time - MAX_CLOCK_SKEW_SECONDS))
    assert list_blobs(cluster, 0) == {reused_digest, digest}
