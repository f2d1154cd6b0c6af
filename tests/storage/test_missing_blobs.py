"""Which blobs a client uploads, through the operator API of replicas without a scrubber."""

import asyncio
import time
from contextlib import AsyncExitStack
from types import SimpleNamespace

from storage.replica_cluster import ALL, LISTEN_HOST, STREAM

from gradcode import Client
from gradcode.common.hashing import compute_digest
from gradcode.nodes.coordinator.api import serve_api
from gradcode.pki.credentials import Credentials


def create_coordinator(cluster, index):
    return SimpleNamespace(
        credentials=Credentials.load(cluster.get_credentials_directory(index)),
        data_directory=cluster.get_data_directory(index),
        listen_host=LISTEN_HOST,
        replica=cluster[index],
        control=None,
        revocations=SimpleNamespace(find_denial=lambda peer, control: None),
    )


async def pin_on_all_replicas(cluster, blobs):
    """Unlike store_blob, this leaves no transfer in flight that could overwrite a copy."""
    for replica in cluster.replicas.values():
        for data in blobs.values():
            await replica.write_local_blob(data, STREAM)
    for replica in cluster.replicas.values():
        service, use_times = replica._service, dict.fromkeys(blobs, time.time())
        fence = service.membership.get_ready_ledger().fence
        await replica._bridge.run(service.store.add_pins(fence, use_times))


async def test_only_blobs_without_an_intact_majority_are_uploaded(cluster, disable_scrubber):
    await cluster.bootstrap(entry_count=0)
    blobs = {compute_digest(data): data for data in (b"a", b"b")}
    digests, client = list(blobs), Client(cluster.directory / "credentials", timeout=120)
    await pin_on_all_replicas(cluster, blobs)

    def corrupt_copy(index):
        cluster.get_blob_path(index, digests[0]).write_bytes(b"corrupt")

    async def count_uploads():
        return await asyncio.to_thread(client.store_missing_blobs, digests, blobs.get)

    async with AsyncExitStack() as stack:
        for index in ALL:
            await stack.enter_async_context(serve_api(create_coordinator(cluster, index)))
        corrupt_copy(0)
        assert await count_uploads() == 0

        corrupt_copy(1)  # A scrub before the request restores the majority.
        await cluster[1]._bridge.run(cluster[1]._service.scrubber.verify_data())
        assert await count_uploads() == 0

        corrupt_copy(1)
        assert await count_uploads() == 1
        assert await count_uploads() == 0
        for digest, data in blobs.items():
            assert await asyncio.to_thread(client.read_blob, digest) == data
