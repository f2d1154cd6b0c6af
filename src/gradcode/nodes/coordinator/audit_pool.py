"""Computes a leader's audits in child processes.

Audit threads compete with the leader's event loop for the interpreter lock, and those of a PyTorch
model take turns (journal/design/small-steps.md). A child is only an accelerator: whatever it cannot
compute, the calling thread computes itself.
"""

import logging
import mmap
import os
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial

import numpy as np
import psutil

from gradcode.common.limits import get_available_memory
from gradcode.common.memory_files import create_memory_file
from gradcode.common.model_process import map_memory
from gradcode.common.parallel import ComputationCancelled, cancel_on, get_cancellation
from gradcode.common.spans import measure_span
from gradcode.errors import GradcodeError
from gradcode.gpu.fallback import FallbackBackend
from gradcode.gpu.selection import create_coordinator_backend
from gradcode.nodes.audit_process import AuditProcess, JoinRequest
from gradcode.protocol.evidence.recomputer import select_trusted_shards
from gradcode.schema.job import CHECKED_SHARD_FACTOR, JobSpec
from gradcode.schema.task import BlobReader, FloatArray, Task
from gradcode.stores.blobs import has_remote_dataset
from gradcode.tasks.registry import create_local_task
from gradcode.tasks.task_process import ProcessTask
from gradcode.training.shard import JobResources, ShardFailure, ShardResult

logger = logging.getLogger(__name__)
MIN_AUDIT_THREAD_COUNT = 3
# The kernel calls of a larger built-in model are so long that threads are as fast.
MAX_BUILT_IN_PARAMETER_COUNT = 1 << 23
MAX_SHARDS_PER_THREAD = 4  # In one step that latency limits.
# Ten colluders cost a fleet of this many groups about this many shards at once.
MIN_DISPUTE_GROUP_COUNT, DISPUTED_SHARD_COUNT = 3, 8
MEMORY_FRACTION = 0.25  # Of the available memory, if each child is as large as its parent.
# For a recomputation that runs a job's code. The factor is of the slowest one or of the load.
MIN_TIMEOUT_SECONDS, TIMEOUT_FACTOR = 30.0, 5


def count_audit_processes(spec: JobSpec, audit_thread_count: int) -> int:
    """Return 0 for a job in which the leader recomputes only the occasional shard."""
    is_large = spec.inputs.parameter_count > MAX_BUILT_IN_PARAMETER_COUNT
    if audit_thread_count < MIN_AUDIT_THREAD_COUNT or (is_large and not spec.config.model.factory):
        return 0
    shard_count = len(select_trusted_shards(spec, MAX_SHARDS_PER_THREAD * audit_thread_count))
    if spec.group_count >= MIN_DISPUTE_GROUP_COUNT:
        shard_count = max(shard_count, DISPUTED_SHARD_COUNT)
    memory_bytes = int(MEMORY_FRACTION * get_available_memory())
    return min(shard_count, audit_thread_count, memory_bytes // _estimate_process_bytes(spec))


def _estimate_process_bytes(spec: JobSpec) -> int:
    """Return the size of this process, and of the child that holds a PyTorch job's dataset."""
    process, child_bytes = psutil.Process(), 0
    for child in process.children() if spec.config.model.factory else ():
        with suppress(psutil.NoSuchProcess):
            child_bytes = max(child_bytes, child.memory_info().rss)
    return process.memory_info().rss + child_bytes


@dataclass
class WeightSlot:
    offset: int
    weights: FloatArray
    get_source: Callable[[], FloatArray | None] = lambda: None
    user_count: int = 0


class SharedWeights:
    """One copy in shared memory of each weight vector that children compute on. Thread-safe."""

    def __init__(self) -> None:
        self.descriptor = create_memory_file("audit weights")
        weakref.finalize(self, os.close, self.descriptor)
        self._slots: list[WeightSlot] = []
        self._lock = threading.Lock()

    @contextmanager
    def share_weights(self, weights: FloatArray) -> Iterator[int]:
        """Yield the offset of a copy of weights, which must be immutable."""
        with self._lock:
            slot = next((slot for slot in self._slots if slot.get_source() is weights), None)
            if slot is None:
                slot = self._find_free_slot(weights.nbytes)
                np.copyto(slot.weights, weights)
                slot.get_source = weakref.ref(weights)
            slot.user_count += 1
        try:
            yield slot.offset
        finally:
            with self._lock:
                slot.user_count -= 1

    def _find_free_slot(self, size: int) -> WeightSlot:
        if slot := next((slot for slot in self._slots if not slot.user_count), None):
            return slot
        offset = len(self._slots) * (size + -size % mmap.ALLOCATIONGRANULARITY)
        os.ftruncate(self.descriptor, offset + size)
        memory = map_memory(self.descriptor, size, offset)
        self._slots.append(WeightSlot(offset, memory.view(np.float32)))
        return self._slots[-1]


class AuditPool:
    """A child is used once it has passed the join test. One that fails is not replaced."""

    def __init__(self, job: JobResources, read_blob: BlobReader, process_count: int) -> None:
        """Call on the event loop's thread, since the children end with the calling thread."""
        self._weights = SharedWeights()
        task = job.task
        readers: dict[str, Callable[..., object]] = {
            "read_blob": lambda digest: bytes(read_blob(digest)),
            "load_batch": task.encode_batch if isinstance(task, ProcessTask) else task.load_batch,
        }
        result_size = 3 * job.layout.padded_length  # Only written pages take memory.
        self.children: list[AuditProcess] = []
        self.idle_children: deque[AuditProcess] = deque()
        self._is_closed = False
        try:
            for _ in range(process_count):
                self.children.append(AuditProcess(self._weights.descriptor, result_size, readers))
        except OSError as error:
            logger.warning("cannot start an audit process: %s", error)

    def start_join_tests(
        self, request: JoinRequest, digest: str, checks: Mapping[str, str]
    ) -> None:
        def run_join_test(child: AuditProcess) -> None:
            with self._release_child(child):
                child.run_join_test(request, digest, checks)

        for child in self.children:
            threading.Thread(target=run_join_test, args=[child], daemon=True).start()

    def compute_shard(
        self, weights: FloatArray, version: int, shard: int, scales: FloatArray
    ) -> ShardResult | ShardFailure | None:
        """Return None if no child is idle, or if the child fails."""
        with (
            suppress(IndexError),
            self._release_child(child := self.idle_children.pop()),
            self._weights.share_weights(weights) as offset,
        ):
            return child.compute_shard(offset, version, shard, scales)
        return None

    def close(self) -> None:
        self._is_closed = True
        for child in self.children:
            child.stop()

    @contextmanager
    def _release_child(self, child: AuditProcess) -> Iterator[None]:
        """Make child idle after the block. After an exception, stop it instead."""
        try:
            yield
            self.idle_children.append(child)
        except Exception as error:
            if not self._is_closed:
                logger.warning("audits continue without one of their processes: %s", repr(error))
            child.stop()


class OffloadingJobResources(JobResources):
    def __init__(
        self, spec: JobSpec, task: Task, read_blob: BlobReader, device: str = "cpu"
    ) -> None:
        super().__init__(spec, task, partial(create_coordinator_backend, device))
        self._read_blob = read_blob
        self.pool: AuditPool | None = None
        self._cancellation = threading.Event()
        self.timeout_seconds = 0.0  # No timeout applies until extend_timeout has a measurement.
        # Called on another thread. All recomputations are then cancelled until stop_pool.
        self.report_timeout: Callable[[GradcodeError], None] = lambda error: None

    def extend_timeout(self, elapsed_seconds: float) -> None:
        seconds = max(MIN_TIMEOUT_SECONDS, TIMEOUT_FACTOR * elapsed_seconds)
        self.timeout_seconds = max(self.timeout_seconds, seconds)

    def start_pool(
        self, process_count: int, scales: FloatArray, digest: str, checks: Mapping[str, str]
    ) -> None:
        """scales, digest and checks are those of this process's probe."""
        self.stop_pool()
        if isinstance(self.backend, FallbackBackend):  # Children would compute on the CPU.
            return
        self.pool = AuditPool(self, self._read_blob, process_count)
        # Each child would download a remote dataset into a cache of its own.
        is_remote = has_remote_dataset(self.spec.inputs)
        factory = create_local_task if isinstance(self.task, ProcessTask) else type(self.task)
        request = JoinRequest(self.spec, factory, scales, uses_parent_batches=is_remote)
        self.pool.start_join_tests(request, digest, checks)

    def stop_pool(self) -> None:
        """Also cancel the running shards, since a blocked one would block the job's validation."""
        cancellation, self._cancellation = self._cancellation, threading.Event()
        cancellation.set()
        self.report_timeout = lambda error: (
            None
        )  # The callback would keep the ended term in memory.
        if self.pool:
            self.pool.close()
        self.pool = None

    def compute_shard(
        self, weights: FloatArray, version: int, shard: int, scales: FloatArray, *_: object
    ) -> ShardResult | ShardFailure:
        with measure_span("recompute", version, f"shard {shard}"), cancel_on(self._cancellation):
            result = (pool := self.pool) and pool.compute_shard(weights, version, shard, scales)
            if isinstance(result, ShardResult):
                return result
            try:
                with self._enforce_timeout(version, shard):
                    return super().compute_shard(weights, version, shard, scales)
            except ComputationCancelled:
                return ShardFailure("unavailable", "the recomputation was cancelled")

    @contextmanager
    def _enforce_timeout(self, version: int, shard: int) -> Iterator[None]:
        """Each expiry doubles timeout_seconds, so a shard that is only slow finishes in a retry."""
        task, base_timeout, cancellation = self.task, self.timeout_seconds, get_cancellation()
        if not (isinstance(task, ProcessTask) and base_timeout):
            yield
            return
        factor = CHECKED_SHARD_FACTOR if self.spec.is_checked_version(version) else 1
        timeout, is_finished = factor * base_timeout, threading.Event()
        started_at, was_isolated = time.monotonic(), task.has_evaluation_process

        def watch_recomputation() -> None:
            if is_finished.wait(timeout):
                return
            # The shard may have waited for a validation batch.
            if not was_isolated and task.isolate_evaluation() and is_finished.wait(timeout):
                return
            if not cancellation.is_set():
                self.timeout_seconds = max(self.timeout_seconds, 2 * base_timeout)
                cancellation.set()
                task.kill_process()
                message = f"the leader has not recomputed shard {shard} of version {version}"
                self.report_timeout(GradcodeError(f"{message} within {timeout:.0f} s"))

        threading.Thread(target=watch_recomputation, daemon=True).start()
        try:
            yield
        finally:
            is_finished.set()
        if was_isolated == task.has_evaluation_process:
            self.extend_timeout((time.monotonic() - started_at) / factor)
