"""Brings a worker's weights to the parent of each plan, by updates or from a snapshot."""

import asyncio
import logging
from collections.abc import Callable
from concurrent.futures import Executor

import numpy as np

from gradcode.common.hashing import Buffer
from gradcode.nodes.downloads import SNAPSHOT_CHUNK_SIZE, BlobNotFound, Downloader
from gradcode.nodes.worker.update_receiver import UpdateReceiver
from gradcode.protocol.messages import (
    Message,
    Plan,
    SyncReply,
    SyncRequest,
    UpdateChunk,
    UpdateManifest,
)
from gradcode.protocol.timing import LatencyTracker
from gradcode.protocol.worker.core import WorkerCore
from gradcode.schema.task import FloatArray
from gradcode.training.step_builder import compute_weights_id

logger = logging.getLogger(__name__)
SYNC_TIMEOUT_SECONDS = 5.0
MIN_UPDATE_TIMEOUT_SECONDS = 0.05
PULL_SECONDS_PER_CHUNK = 0.01  # Unlike a push, a download starts only after the plan.
# A sixteenth of a snapshot is in flight, which bounds the memory beside the weights.
SNAPSHOT_WINDOW, WINDOWS_PER_DOWNLOAD_TASK = 4, 16


class WeightClient:
    def __init__(
        self,
        core: WorkerCore,
        downloader: Downloader,
        send_to_leader: Callable[[Message], None],
        executor: Executor,
    ) -> None:
        self._core = core
        self._downloader = downloader
        self._send_to_leader = send_to_leader
        self._executor = executor
        self._update_latency = LatencyTracker(16)
        self._reply: asyncio.Future[SyncReply] | None = None
        self._requested_id = ""
        self._base_id = ""  # The parent of the latest update in a plan.
        self._receiver: UpdateReceiver | None = None  # Of the update that is expected next.
        self._has_new_plan = asyncio.Event()
        downloader.expire_subscriptions()  # A new leader has none.

    def handle_plan(self, plan: Plan) -> None:
        if plan.parent_id in self._core.weights:
            self._subscribe(plan.parent_id, self._core.weights[plan.parent_id])
        self._has_new_plan.set()

    def handle_directory(self) -> None:
        if self._receiver:
            self._receiver.subscribe()

    def handle_chunk(self, source: str, header: UpdateChunk, chunk: Buffer) -> None:
        if self._receiver and self._receiver.parent_id == header.parent_id:
            self._core.release_weights()
            self._receiver.handle_chunk(source, header.index, chunk)
        else:
            self._downloader.expire_subscriptions(source)

    def handle_reply(self, reply: SyncReply) -> None:
        if self._reply and not self._reply.done() and reply.weights_id == self._requested_id:
            self._reply.set_result(reply)

    async def wait_for_plan(self) -> None:
        await self._has_new_plan.wait()

    async def run(self) -> None:
        while True:
            self._has_new_plan.clear()
            try:
                for plan in self._core.list_plans_without_weights():
                    if await self._load_parent(plan):
                        break
                else:
                    await self.wait_for_plan()
            except TimeoutError as error:
                logger.warning("retrying the download of weights: %s", error)

    async def _load_parent(self, plan: Plan) -> bool:
        """Return False if the leader has dropped the plan, or a blob on the path to it."""
        try:
            return await self._download_parent(plan)
        except BlobNotFound:
            return False

    async def _download_parent(self, plan: Plan) -> bool:
        known = self._core.weights
        if plan.update and plan.update.parent_id in known:
            # After a correction, this frees the rejected weights before their successor is built.
            base = self._core.select_base_weights(plan.update.parent_id)
            if plan.update.parent_id == self._base_id:  # Relays have the corrected chunks.
                self._subscribe(self._base_id, base)
            elif self._receiver and self._receiver.parent_id not in known:
                self._discard_receiver()
            self._base_id = plan.update.parent_id
            await self._apply_update(base, plan.update, plan)
            return True
        self._discard_receiver()
        self._reply, self._requested_id = asyncio.get_running_loop().create_future(), plan.parent_id
        known = dict(known)
        self._send_to_leader(SyncRequest(plan.parent_id, tuple(known)))
        async with asyncio.timeout(SYNC_TIMEOUT_SECONDS):
            reply = await self._reply
        if not reply.base_id:
            return False
        weights = known.get(reply.base_id)
        known.clear()
        if weights is None:
            weights = await self._download_snapshot(reply.snapshot_chunks)
            self._deliver_weights(reply.base_id, weights, plan)
        for update in reply.updates:
            weights = await self._apply_update(weights, update, plan)
        return True

    async def _apply_update(
        self, weights: FloatArray, update: UpdateManifest, plan: Plan
    ) -> FloatArray:
        timeout = self._update_latency.get_timeout(3) + MIN_UPDATE_TIMEOUT_SECONDS
        download_timeout = timeout + PULL_SECONDS_PER_CHUNK * len(update.chunks)
        receiver = self._receiver
        if receiver and receiver.parent_id == update.parent_id:
            try:
                weights = await receiver.complete_update(update, timeout, download_timeout)
            finally:
                if self._receiver is receiver:
                    self._receiver = None
            # After a timeout of most sources, the estimate may be too low.
            seconds = receiver.median_seconds
            self._update_latency.add_sample(timeout / 2 if seconds is None else seconds)
            self._update_latency.refresh()
        else:
            chunks = await self._downloader.download(update.chunks, download_timeout)
            weights = await asyncio.get_running_loop().run_in_executor(
                self._executor, self._core.job.numerics.apply_update, weights, chunks
            )
        self._deliver_weights(compute_weights_id(update.parent_id, update.chunks), weights, plan)
        return weights

    def _deliver_weights(self, weights_id: str, weights: FloatArray, plan: Plan) -> None:
        if weights_id == plan.parent_id:
            self._subscribe(weights_id, weights)
        self._core.handle_weights(weights_id, weights)

    def _subscribe(self, parent_id: str, parent: FloatArray) -> None:
        if self._receiver and self._receiver.parent_id != parent_id:
            self._discard_receiver()
        if self._receiver is None:
            self._receiver = UpdateReceiver(
                self._core.job.numerics.optimizer,
                parent_id,
                parent,
                self._downloader,
                self._executor,
            )
        self._receiver.subscribe()

    def _discard_receiver(self) -> None:
        self._receiver = None
        self._downloader.expire_subscriptions()

    async def _download_snapshot(self, digests: tuple[str, ...]) -> FloatArray:
        weights = self._core.job.numerics.optimizer.allocate_weights()
        output, starts = weights.view(np.uint8), range(0, len(digests), SNAPSHOT_WINDOW)
        remaining_starts, loop = iter(starts), asyncio.get_running_loop()

        def copy_chunks(start: int, chunks: list[Buffer]) -> None:
            for index, chunk in enumerate(chunks, start):
                output[index * SNAPSHOT_CHUNK_SIZE :][: len(chunk)] = np.frombuffer(chunk, np.uint8)

        async def download_windows() -> None:
            for start in remaining_starts:
                window = digests[start : start + SNAPSHOT_WINDOW]
                chunks = await self._downloader.download(window, SYNC_TIMEOUT_SECONDS / 2, start)
                await loop.run_in_executor(self._executor, copy_chunks, start, chunks)

        tasks = [loop.create_task(download_windows()) for _ in starts[::WINDOWS_PER_DOWNLOAD_TASK]]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
        return weights
