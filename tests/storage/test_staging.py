"""Payloads that are replicated ahead of their entry, as several blobs."""

import asyncio
import weakref

import pytest
from numerics_fixtures import QuadraticTask, apply_total, create_spec
from storage.replica_cluster import ALL, STREAM, create_payload, wait_until

from gradcode.jobs.reader import apply_entry
from gradcode.nodes.coordinator import staging
from gradcode.storage import majority, service, term
from gradcode.training import chain, moments
from gradcode.training.numerics import Numerics


async def test_staged_payload_is_sent_once_and_a_refused_one_is_deleted(cluster, monkeypatch):
    monkeypatch.setattr(staging, "BLOB_SIZE", 10_000)
    monkeypatch.setattr(moments, "TILE_SEGMENT_COUNT", 1)
    monkeypatch.setattr(term, "STAGING_ENTRY_COUNT", 2)
    numerics = Numerics(create_spec())
    task = QuadraticTask(numerics.spec)
    parent = chain.create_checkpoint(numerics, task)
    payload = chain.compute_step(numerics, task, parent).payload
    leadership, sent_sizes = await cluster.bootstrap(0), []

    def start_staging(buffers, is_shared):
        sent_sizes.append(sum(map(len, buffers)))
        return asyncio.create_task(leadership.stage_blob(buffers, STREAM))

    stager = staging.PayloadStager(start_staging)
    forged_total = payload.total.copy()
    forged_total[-1] += 1  # The other blobs are also those of the true sum.
    refused = apply_total(numerics, parent.state, forged_total, payload.scales)
    refused_digests = await asyncio.gather(*stager.stage_buffers(refused.list_total_buffers()))
    refused_buffer = weakref.ref(refused.list_total_buffers()[0])
    del refused
    sent_sizes.clear()

    candidate = apply_total(numerics, parent.state, payload.total, payload.scales)
    stager.stage_early(candidate.list_total_buffers())
    assert len(sent_sizes) > 1
    stager.stage_early(candidate.encode_payload(payload.group_ratios))
    buffers = candidate.encode_payload(payload.group_ratios.copy())
    entry = await leadership.append(
        STREAM, b"", await asyncio.gather(*stager.stage_buffers(buffers))
    )
    assert sum(sent_sizes) == len(numerics.encode_payload(payload))
    await leadership.append(STREAM, b"", [])

    (garbage,) = set(refused_digests) - set(entry.blobs)
    for index in ALL:
        while cluster.get_blob_path(index, garbage).exists():  # A late upload expires later.
            await leadership.append(STREAM, b"", [])
        await cluster[index].wait_for_entry(STREAM, 2)
        stored = [cluster.get_blob_path(index, digest).read_bytes() for digest in entry.blobs]
        assert b"".join(stored) == numerics.encode_payload(payload)
    child = await apply_entry(numerics, cluster[2], parent, entry)
    assert child.state.weights.tobytes() == candidate.state.weights.tobytes()
    await wait_until(lambda: refused_buffer() is None)
    with pytest.raises(KeyError):
        await leadership.append(STREAM, b"", [garbage])


def record_uploads(leadership, monkeypatch):
    writer, digests = leadership._term._writer, []
    stage_blob = writer.stage_blob

    async def stage_recorded_blob(digest, *arguments):
        digests.append(digest)
        return await stage_blob(digest, *arguments)

    monkeypatch.setattr(writer, "stage_blob", stage_recorded_blob)
    return digests


async def test_local_blob_is_uploaded_only_if_no_peer_has_it(cluster, monkeypatch):
    leadership = await cluster.bootstrap(0)
    uploads, copies_at_commit = record_uploads(leadership, monkeypatch), []
    commit = leadership._term._commit

    async def commit_recorded_entry(entry, *arguments):
        paths = (cluster.get_blob_path(index, entry.blobs[0]) for index in ALL)
        copies_at_commit.append([path.read_bytes() for path in paths if path.exists()])
        return await commit(entry, *arguments)

    monkeypatch.setattr(leadership._term, "_commit", commit_recorded_entry)
    monkeypatch.setattr(majority, "HOLDER_TIMEOUT_S", None)  # Only the answers end the wait.
    # Each case has the peers that write the blob, and whether their file is then deleted.
    cases = [([1, 2], False), ([1], False), ([2], False), ([], False), ([1, 2], True)]
    for entry_index, (peers, is_deleted) in enumerate(cases, 1):
        payload = create_payload(entry_index)
        for index in 0, *peers:
            digest = await cluster[index].write_local_blob(payload, STREAM)
        for index in peers if is_deleted else ():
            cluster.get_blob_path(index, digest).unlink()
        cluster.saved.append(await leadership.append(STREAM, b"", [digest]))
        assert (digest in uploads) == (is_deleted or not peers)
        assert copies_at_commit[-1].count(payload) >= 2
    await cluster.stop(0)
    for index in 1, 2:
        await cluster.check_saved_entries(index)


async def test_append_waits_only_for_a_peer_that_still_computes_the_blob(cluster, monkeypatch):
    leadership = await cluster.bootstrap(0)
    uploads, requests = record_uploads(leadership, monkeypatch), []
    store = cluster[1]._get_service().store
    confirm_local_blob = store.confirm_local_blob

    async def confirm_recorded_blob(digest, expiry):
        requests.append(digest)
        return await confirm_local_blob(digest, expiry)

    monkeypatch.setattr(store, "confirm_local_blob", confirm_recorded_blob)
    monkeypatch.setattr(majority, "HOLDER_TIMEOUT_S", None)
    for entry_index, outcome in enumerate(["written", "dropped", "late"], 1):
        cluster[1].set_pending_entries(STREAM, [entry_index])
        digest = await cluster[0].write_local_blob(payload := create_payload(entry_index), STREAM)
        if outcome == "late":
            monkeypatch.setattr(majority, "HOLDER_TIMEOUT_S", 0.1)
        append = asyncio.create_task(leadership.append(STREAM, b"", [digest]))
        if outcome != "late":
            await wait_until(lambda digest=digest: requests.count(digest) >= 2)
            assert digest not in uploads
        if outcome == "written":
            await cluster[1].write_local_blob(payload, STREAM)
        elif outcome == "dropped":
            cluster[1].set_pending_entries(STREAM, [entry_index + 1])
        await append
        assert (digest in uploads) == (outcome != "written")


async def test_local_blob_that_only_a_peer_has_is_copied_before_the_commit(cluster):
    leadership, payload = await cluster.bootstrap(0), create_payload(1)
    digest = await cluster[1].write_local_blob(payload, STREAM)
    await leadership.append(STREAM, b"", [digest])
    assert cluster.get_blob_path(0, digest).read_bytes() == payload


async def test_local_blob_that_no_entry_names_is_deleted(cluster, monkeypatch):
    monkeypatch.setattr(service, "STAGING_ENTRY_COUNT", 2)
    leadership = await cluster.bootstrap(0)
    for index in ALL:
        digest = await cluster[index].write_local_blob(b"refused", STREAM)
    await cluster.append(leadership, 4)
    await wait_until(lambda: not any(cluster.get_blob_path(i, digest).exists() for i in ALL))


async def test_local_blob_of_a_distant_entry_outlives_the_earlier_entries(cluster, monkeypatch):
    monkeypatch.setattr(service, "STAGING_ENTRY_COUNT", 1)
    leadership = await cluster.bootstrap(0)
    entry_index = len(cluster.saved) + 6
    cluster[1].set_pending_entries(STREAM, [entry_index])
    digest = await cluster[1].write_local_blob(b"future", STREAM)
    await cluster.append(leadership, 5)
    await cluster[1].wait_for_entry(STREAM, entry_index - 1)
    assert cluster.get_blob_path(1, digest).exists()
    await cluster.append(leadership, 2)
    await wait_until(lambda: not cluster.get_blob_path(1, digest).exists())
