"""A slow or failing follower does not make the leader retain its payloads."""

import asyncio
import gc
import weakref

import numpy as np
import pytest
from storage.replica_cluster import STREAM

from gradcode.storage.peers import MAX_STRAGGLER_COUNT

pytestmark = pytest.mark.long


@pytest.mark.parametrize("fault", ["stall", "error"])
async def test_leader_frees_saved_blobs_without_a_garbage_collection(cluster, request, fault):
    async def write_blob(*_):
        await asyncio.sleep(3600 if fault == "stall" else 0)
        raise OSError("injected write error")

    leadership = await cluster.bootstrap()
    cluster[2]._service.store.write_blob = write_blob
    gc.disable()
    request.addfinalizer(gc.enable)
    references = []
    for index in range(5 * MAX_STRAGGLER_COUNT):
        blob = np.full(1 << 20, index, np.uint8)
        references.append(weakref.ref(blob))
        await leadership.append(STREAM, b"", [await leadership.stage_blob([blob.data], STREAM)])
    del blob
    await leadership.append(STREAM, b"")
    assert sum(reference() is not None for reference in references) <= MAX_STRAGGLER_COUNT
