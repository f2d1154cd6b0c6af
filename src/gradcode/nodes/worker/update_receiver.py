"""Applies the chunks of one update as they arrive, and checks them once the manifest is known."""

import asyncio
import time
from collections.abc import Iterable
from concurrent.futures import Executor

from gradcode.common.hashing import Buffer, compute_digest
from gradcode.common.parallel import get_thread_count
from gradcode.nodes.downloads import MAX_SIZE_PROCESSED_ON_LOOP, Downloader, wait_for_event
from gradcode.protocol.messages import UpdateManifest
from gradcode.protocol.worker.core import SPARE_WEIGHTS_RANGE
from gradcode.schema.task import FloatArray
from gradcode.training.optimizer import Optimizer

MAX_PUSH_COUNT = 3  # For each chunk. A further correction is downloaded by its digest.
# Once half of the sources have finished, the others get as long again, plus this allowance.
GRACE_SECONDS, GRACE_SECONDS_PER_CHUNK_BYTE = 0.02, 2e-7
# A cancelled computation returns its weights after its current kernel call.
BUFFER_WAIT_SECONDS, BUFFER_POLL_SECONDS = 0.3, 0.002


def get_weight_buffer_limit(parameter_count: int) -> int:
    """Count the base of an update, its result, and the version that is kept for a failover."""
    return 2 + (parameter_count in SPARE_WEIGHTS_RANGE)


class UpdateReceiver:
    """Pushed chunks are untrusted. Each one overwrites only its own range of the new weights."""

    def __init__(
        self,
        optimizer: Optimizer,
        parent_id: str,
        parent: FloatArray,
        downloader: Downloader,
        executor: Executor,
    ) -> None:
        """Chunks are only queued until a weight buffer is free or the manifest has arrived."""
        self.parent_id = parent_id
        # From the manifest until half of the sources had finished. The others cannot move it.
        self.median_seconds: float | None = None
        self._optimizer = optimizer
        self._parent = parent
        self._downloader = downloader
        self._executor = executor
        self._indexes = range(len(optimizer.chunk_sizes))
        self._max_chunk_size = max(optimizer.chunk_sizes)
        self._weights: FloatArray | None = None
        self._sources: list[str | None] = []  # The name that is expected to push each chunk.
        self._push_counts = [0] * len(self._indexes)
        self._applied_digests = [""] * len(self._indexes)
        self._expected_digests: tuple[str, ...] = ()
        self._queue: list[tuple[int, Buffer]] = []
        self._apply_task: asyncio.Task[None] | None = None
        self._has_progress = asyncio.Event()

    def subscribe(self) -> None:
        """Subscribe to every current source that has no subscription yet."""
        self._sources = self._downloader.subscribe(self.parent_id, self._optimizer.chunk_sizes)

    def handle_chunk(self, source: str, index: int, chunk: Buffer) -> None:
        if index not in self._indexes or len(chunk) != self._optimizer.chunk_sizes[index]:
            return
        if self._push_counts[index] >= (MAX_PUSH_COUNT if source == self._sources[index] else 1):
            return
        self._push_counts[index] += 1
        if self._expected_digests:  # It may end a download of the same chunk.
            self._downloader.handle_blob(self._expected_digests[index], chunk)
        self._queue.append((index, chunk))
        if self._expected_digests or self._weights is not None or self._may_allocate():
            self._start_applying()

    async def complete_update(
        self, update: UpdateManifest, timeout: float, download_timeout: float
    ) -> FloatArray:
        """Return the weights that update makes, or raise TimeoutError or BlobNotFound.

        timeout bounds the gap between two pushed chunks, download_timeout that between two others.
        """
        self._expected_digests = update.chunks
        await self._finish_applying()  # From here on, only verified chunks are applied.
        unsubscribed = (index for index in self._indexes if self._sources[index] is None)
        download = asyncio.create_task(self._download_chunks(unsubscribed, download_timeout, 0))
        try:
            late_sources = await self._wait_for_pushes(timeout)
            for name in set(self._sources):
                if name is not None:
                    self._downloader.record_outcome(name, name in late_sources, timeout)
            await download
        finally:
            if not download.cancel():
                await asyncio.gather(download, return_exceptions=True)
        await self._download_chunks(self._indexes, download_timeout, 1)
        assert self._weights is not None
        return self._weights

    def _may_allocate(self) -> bool:
        return self._optimizer.count_weight_buffers() < get_weight_buffer_limit(self._parent.size)

    async def _allocate_weights(self) -> FloatArray:
        deadline = time.monotonic() + BUFFER_WAIT_SECONDS
        while not self._may_allocate() and time.monotonic() < deadline:
            await asyncio.sleep(BUFFER_POLL_SECONDS)
        return self._optimizer.allocate_weights()

    def _list_missing(self, indexes: Iterable[int]) -> list[int]:
        return [i for i in indexes if self._applied_digests[i] != self._expected_digests[i]]

    async def _wait_for_pushes(self, timeout: float) -> set[str | None]:
        """Return the sources that have not delivered their chunks in time."""
        started_at, source_count = time.monotonic(), len(set(self._sources) - {None})
        grace_seconds = GRACE_SECONDS + GRACE_SECONDS_PER_CHUNK_BYTE * self._max_chunk_size
        deadline, missing_count = 0.0, len(self._indexes) + 1
        while True:
            self._has_progress.clear()
            missing, now = self._list_missing(self._indexes), time.monotonic()
            late_sources = {self._sources[index] for index in missing} - {None}
            if self.median_seconds is None and len(late_sources) <= source_count // 2:
                self.median_seconds = now - started_at
                deadline = now + self.median_seconds + grace_seconds
            elif self.median_seconds is None and len(missing) < missing_count:
                deadline, missing_count = now + timeout + grace_seconds, len(missing)
            if not late_sources or now >= deadline:
                return late_sources
            if not await wait_for_event(self._has_progress, deadline - now):
                await self._finish_applying()

    async def _download_chunks(self, indexes: Iterable[int], timeout: float, attempt: int) -> None:
        if missing := self._list_missing(indexes):
            requested = {self._expected_digests[index]: index for index in missing}
            chunks = await self._downloader.download_blobs(requested, timeout, attempt)
            missing = self._list_missing(missing)
            self._queue += [(index, chunks[self._expected_digests[index]]) for index in missing]
        await self._finish_applying()

    def _start_applying(self) -> None:
        if self._queue and (self._apply_task is None or self._apply_task.done()):
            self._apply_task = asyncio.create_task(self._apply_queue())

    async def _finish_applying(self) -> None:
        self._start_applying()
        if self._apply_task:
            await asyncio.shield(self._apply_task)

    async def _apply_queue(self) -> None:
        if self._weights is None:
            self._weights = await self._allocate_weights()
        loop = asyncio.get_running_loop()
        if get_thread_count() == 1 and self._max_chunk_size <= MAX_SIZE_PROCESSED_ON_LOOP:
            self._apply_chunks(self._weights, self._queue)  # A handoff would cost as much.
            self._queue = []
            self._has_progress.set()
        while self._queue:
            # All versions of one chunk go to the same thread, in order.
            batches: dict[int, list[tuple[int, Buffer]]] = {}
            for index, chunk in self._queue:
                batches.setdefault(index % get_thread_count(), []).append((index, chunk))
            self._queue = []
            for future in [
                loop.run_in_executor(self._executor, self._apply_chunks, self._weights, batch)
                for batch in batches.values()
            ]:
                await future
            self._has_progress.set()

    def _apply_chunks(self, weights: FloatArray, chunks: list[tuple[int, Buffer]]) -> None:
        for index, chunk in chunks:
            digest, expected = compute_digest(chunk), self._expected_digests
            if digest != self._applied_digests[index] and (
                not expected or digest == expected[index]
            ):
                self._optimizer.apply_chunk(index, chunk, self._parent, weights)
                self._applied_digests[index] = digest
