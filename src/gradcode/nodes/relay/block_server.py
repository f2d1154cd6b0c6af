"""A hosted relay's read-through cache of a remote dataset (journal/block-sharing.md)."""

import asyncio
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from gradcode.common.hashing import Buffer
from gradcode.data.blobs import has_remote_dataset, open_blob_reader
from gradcode.data.circuit_breaker import CircuitBreaker
from gradcode.nodes.downloads import BlobCache
from gradcode.protocol.messages import Blob
from gradcode.schema.job import JobInputs
from gradcode.transport.connection import Connection

CACHE_BYTES = 128 << 20
READ_THREAD_COUNT = 64
MAX_PENDING_REQUESTS = 16  # For each worker, so that none occupies all the threads.

BlobSender = Callable[[Connection, Blob, Buffer], None]


class BlockServer:
    """Reads a blob once for all concurrent requests, and answers found=False if it cannot.

    It does not use the host's disk cache, which also holds the blobs of other jobs.
    """

    def __init__(self, location: str, send_blob: BlobSender) -> None:
        self._read_blob = CircuitBreaker(open_blob_reader(location)).read_blob
        self._send_blob = send_blob
        self._cache = BlobCache(CACHE_BYTES)
        self._executor = ThreadPoolExecutor(READ_THREAD_COUNT, "blocks")
        self._waiters: dict[str, list[Connection]] = {}
        self._pending_counts: Counter[str] = Counter()  # By worker.

    def handle_request(self, connection: Connection, digest: str) -> None:
        data, name = self._cache.get_blob(digest), connection.peer.name
        if data is not None or self._pending_counts[name] >= MAX_PENDING_REQUESTS:
            self._send_reply(connection, digest, data)
            return
        if digest not in self._waiters:
            read = asyncio.wrap_future(self._executor.submit(self._read_blob, digest))
            read.add_done_callback(partial(self._finish_read, digest))
        self._waiters.setdefault(digest, []).append(connection)
        self._pending_counts[name] += 1

    def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)

    def _finish_read(self, digest: str, read: asyncio.Future[Buffer]) -> None:
        # After a failure each worker reads the store itself, and reports its own error.
        data = None if read.cancelled() or read.exception() else read.result()
        if data is not None:
            self._cache.add_blob(digest, data)
        for connection in self._waiters.pop(digest):
            self._pending_counts[connection.peer.name] -= 1
            self._send_reply(connection, digest, data)

    def _send_reply(self, connection: Connection, digest: str, data: Buffer | None) -> None:
        self._send_blob(connection, Blob(digest, found=data is not None), data or b"")


def create_block_server(inputs: JobInputs, send_blob: BlobSender) -> BlockServer | None:
    """Return None unless the job's dataset is at a URL."""
    location = inputs.dataset_location or inputs.location
    return BlockServer(location, send_blob) if has_remote_dataset(inputs) else None
