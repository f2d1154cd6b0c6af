"""Payloads that are replicated ahead of their entry, as several blobs."""

import asyncio
import weakref

import pytest
from numerics_fixtures import QuadraticTask, apply_total, create_spec
from storage.replica_cluster import ALL, STREAM, wait_until

from gradcode.history.reader import apply_entry
from gradcode.nodes.coordinator import staging
from gradcode.storage import term
from gradcode.training import chain, step_builder
from gradcode.training.numerics import Numerics


async def test_staged_payload_is_sent_once_and_a_refused_one_is_deleted(cluster, monkeypatch):
    monkeypatch.setattr(staging, "BLOB_SIZE", 10_000)
    monkeypatch.setattr(step_builder, "TILE_SEGMENT_COUNT", 1)
    monkeypatch.setattr(term, "STAGING_ENTRY_COUNT", 2)
    numerics = Numerics(create_spec())
    task = QuadraticTask(numerics.spec)
    parent = chain.create_checkpoint(numerics, task)
    payload = chain.compute_step(numerics, task, parent).payload
    leadership, sent_sizes = await cluster.bootstrap(0), []

    def start_staging(buffers):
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
