"""A worker's access to a job's inputs: its host's cache, their locations and the coordinators."""

import asyncio
import logging
import random
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

from gradcode.common.hashing import Buffer
from gradcode.data.blobs import create_store_error, has_remote_dataset, open_input_reader
from gradcode.data.circuit_breaker import CircuitBreaker
from gradcode.data.disk_cache import open_block_cache
from gradcode.errors import find_store_error
from gradcode.nodes.downloads import BlobCache, BlobNotFound, Downloader
from gradcode.nodes.worker.block_client import BlockClient
from gradcode.schema.job import JobInputs
from gradcode.schema.task import BlobReader

logger = logging.getLogger(__name__)
Result = TypeVar("Result")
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
    def __init__(
        self, downloader: Downloader, block_client: BlockClient, on_store_delay: Callable[[], None]
    ) -> None:
        """on_store_delay runs in the event loop whenever a remote store delays a read."""
        self._downloader, self._on_store_delay = downloader, on_store_delay
        self._block_client = block_client
        self._disk_cache = open_block_cache()
        self._memory_cache = BlobCache(MEMORY_CACHE_BYTES)

    def open_reader(self, inputs: JobInputs) -> BlobReader:
        """Return a reader that raises StoreUnavailable. Call the reader outside the event loop."""
        loop, read_from_store = asyncio.get_running_loop(), open_input_reader(inputs)

        def read_through_relay(digest: str) -> Buffer:
            fetch = asyncio.run_coroutine_threadsafe(self._block_client.fetch_blob(digest), loop)
            return read_from_store(digest) if (data := fetch.result()) is None else data

        is_remote, read_from_location = has_remote_dataset(inputs), read_from_store
        if is_remote:
            on_delay = partial(loop.call_soon_threadsafe, self._on_store_delay)
            read_from_location = CircuitBreaker(read_through_relay, on_delay).read_blob

        def read_blob(digest: str) -> Buffer:
            data: Buffer | None = self._disk_cache.read_blob(digest)
            if data is not None:
                return data
            try:
                data = read_from_location(digest)
                if not is_remote:
                    return data
            except OSError as error:
                data = asyncio.run_coroutine_threadsafe(self._download_blob(digest), loop).result()
                if data is None:
                    raise create_store_error(inputs, error) from error
            self._disk_cache.add_blob(digest, data)
            return data

        return read_blob

    async def _download_blob(self, digest: str) -> Buffer | None:
        """Return a blob that was uploaded to the coordinators, or None if they do not send it."""
        if (data := self._memory_cache.get_blob(digest)) is not None:
            return data
        try:
            (data,) = await self._downloader.download(
                [digest], DOWNLOAD_TIMEOUT_SECONDS, int(digest[:8], 16)
            )
        except (TimeoutError, BlobNotFound):
            return None
        self._memory_cache.add_blob(digest, data)
        return data
