"""Brings a worker's weights to the parent of each plan, by updates or from a snapshot."""

import asyncio
import logging
import time
from collections.abc import Callable
from concurrent.futures import Executor

import numpy as np

from gradcode._native.arrays import allocate_array
from gradcode.nodes.downloads import BlobNotFound, Downloader
from gradcode.protocol.messages import Message, Plan, SyncReply, SyncRequest, UpdateManifest
from gradcode.protocol.timing import LatencyTracker
from gradcode.protocol.worker.core import WorkerCore
from gradcode.schema.task import FloatArray
from gradcode.training.step_builder import compute_weights_id

logger = logging.getLogger(__name__)
SYNC_TIMEOUT_SECONDS = 5.0
MIN_UPDATE_TIMEOUT_SECONDS = 0.05
SNAPSHOT_WINDOW = 4  # Chunks in flight, which bounds the memory beside the weights.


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
        self.has_new_plan = asyncio.Event()

    def handle_reply(self, reply: SyncReply) -> None:
        if self._reply and not self._reply.done() and reply.weights_id == self._requested_id:
            self._reply.set_result(reply)

    async def run(self) -> None:
        while True:
            self.has_new_plan.clear()
            try:
                for plan in self._core.list_plans_without_weights():
                    if await self._load_parent(plan):
                        break
                else:
                    await self.has_new_plan.wait()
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
            await self._apply_update(known[plan.update.parent_id], plan.update, is_pushed=True)
            return True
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
            self._core.handle_weights(reply.base_id, weights)
        for update in reply.updates:
            weights = await self._apply_update(weights, update, is_pushed=False)
        return True

    async def _apply_update(
        self, weights: FloatArray, update: UpdateManifest, is_pushed: bool
    ) -> FloatArray:
        timeout = self._update_latency.get_timeout(3) + MIN_UPDATE_TIMEOUT_SECONDS
        chunks = await self._downloader.download(update.chunks, timeout, is_pushed=is_pushed)
        # A sample that included a timeout would make the next timeout longer.
        self._update_latency.add_sample(time.monotonic() - self._downloader.requested_at)
        self._update_latency.refresh()
        weights = await asyncio.get_running_loop().run_in_executor(
            self._executor, self._core.job.numerics.apply_update, weights, chunks
        )
        self._core.handle_weights(compute_weights_id(update.parent_id, update.chunks), weights)
        return weights

    async def _download_snapshot(self, digests: tuple[str, ...]) -> FloatArray:
        weights = allocate_array(self._core.job.layout.parameter_count, np.float32)
        remaining = weights.data.cast("B")
        for start in range(0, len(digests), SNAPSHOT_WINDOW):
            window = digests[start : start + SNAPSHOT_WINDOW]
            for chunk in await self._downloader.download(window, SYNC_TIMEOUT_SECONDS / 2, start):
                remaining[: len(chunk)] = chunk
                remaining = remaining[len(chunk) :]
        return weights
