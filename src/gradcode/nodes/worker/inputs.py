"""A worker's access to a job's inputs: its host's cache, their locations and the coordinators."""

import asyncio
import logging
import random
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from gradcode.common.hashing import Buffer
from gradcode.errors import find_store_error
from gradcode.protocol.buffers import BlobCache
from gradcode.redaction import MASK
from gradcode.schema.job import JobInputs
from gradcode.schema.task import BlobReader
from gradcode.stores.blobs import create_store_error, has_remote_dataset, open_input_reader
from gradcode.stores.circuit_breaker import CircuitBreaker
from gradcode.stores.disk_cache import open_block_cache

logger = logging.getLogger(__name__)
Result = TypeVar("Result")
# Takes a digest, a callback and a timeout, like Fetcher.request_blob.
BlobRequester = Callable[[str, Callable[[Buffer | None], None], float], None]
MEMORY_CACHE_BYTES = 512 << 20  # Only for inputs that come from the coordinators.
DOWNLOAD_TIMEOUT_SECONDS = 1.0
MIN_RETRY_SECONDS, MAX_RETRY_SECONDS = 0.25, 5.0


async def retry_during_outage(
    operation: Callable[[], Awaitable[Result]], report_error: Callable[[str], None]
) -> Result:
    """Repeat operation, with exponential backoff, while it fails with StoreUnavailable."""
    delay = MIN_RETRY_SECONDS
    while True:
        try:
            return await operation()
        except Exception as error:
            if (store_error := find_store_error(error)) is None:
                raise
            if delay == MIN_RETRY_SECONDS:
                logger.warning("waiting for the dataset's store: %s", store_error)
            report_error(str(store_error))
        await asyncio.sleep(random.SystemRandom().uniform(delay / 2, delay))
        delay = min(2 * delay, MAX_RETRY_SECONDS)


class InputSource:
    def __init__(self, request_blob: BlobRequester, on_store_delay: Callable[[], None]) -> None:
        """on_store_delay runs in the event loop whenever a remote store delays a read."""
        self._request_blob, self._on_store_delay = request_blob, on_store_delay
        self._downloads: dict[str, asyncio.Future[Buffer | None]] = {}
        self._disk_cache = open_block_cache()
        self._memory_cache = BlobCache(MEMORY_CACHE_BYTES)
        self._loop = asyncio.get_running_loop()
        self._source: tuple[JobInputs, BlobReader] | None = None

    def set_locations(self, inputs: JobInputs) -> None:
        """Select where read_blob reads. A URL whose secrets are masked is not contacted."""
        if MASK in (inputs.dataset_location or ""):
            inputs = replace(inputs, dataset_location=None)
        if self._source and self._source[0] == inputs:
            return  # Keeps the state of the circuit breaker.
        read_from_location = open_input_reader(inputs)
        if has_remote_dataset(inputs):
            on_delay = partial(self._loop.call_soon_threadsafe, self._on_store_delay)
            read_from_location = CircuitBreaker(read_from_location, on_delay).read_blob
        self._source = (inputs, read_from_location)

    def read_blob(self, digest: str) -> Buffer:
        """Return a blob, or raise StoreUnavailable. Call it outside the event loop."""
        assert self._source is not None
        inputs, read_from_location = self._source
        data: Buffer | None = self._disk_cache.read_blob(digest)
        if data is not None:
            return data
        try:
            data = read_from_location(digest)
            if not has_remote_dataset(inputs):
                return data
        except OSError as error:
            download = asyncio.run_coroutine_threadsafe(self._download_blob(digest), self._loop)
            if (data := download.result()) is None:
                raise create_store_error(inputs, error) from error
        self._disk_cache.add_blob(digest, data)
        return data

    async def _download_blob(self, digest: str) -> Buffer | None:
        """Return an uploaded blob or an input of the join test, or None if no node sends it."""
        if (data := self._memory_cache.get_blob(digest)) is not None:
            return data
        if (download := self._downloads.get(digest)) is None:
            download = self._downloads[digest] = asyncio.get_running_loop().create_future()
            self._request_blob(digest, download.set_result, DOWNLOAD_TIMEOUT_SECONDS)
        data = await download
        self._downloads.pop(digest, None)
        if data is not None:
            self._memory_cache.add_blob(digest, data)
        return data
