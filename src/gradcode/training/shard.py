"""One shard's quantized gradient, computed the same way by workers and coordinators."""

import threading
import traceback
from concurrent.futures import Future
from dataclasses import dataclass, replace
from typing import Any, Literal, cast

import numpy as np

from gradcode._native.arrays import allocate_array
from gradcode.common.spans import measure_span
from gradcode.errors import find_store_error
from gradcode.redaction import redact_text
from gradcode.schema.job import JobSpec
from gradcode.schema.task import (
    CancellationTask,
    FactoredTask,
    FloatArray,
    MachineDependentTask,
    MetadataTask,
    Task,
)
from gradcode.training.numerics import (
    NonFiniteGradient,
    Numerics,
    QuantizationOverflow,
    QuantizedShard,
)

MAX_PREFETCHED_COUNT = 16


@dataclass(frozen=True)
class ShardFailure:
    # "unavailable": the batch cannot be read now. No node is at fault, and a retry may succeed.
    kind: Literal["overflow", "non_finite", "unavailable", "error"]
    detail: str
    overflow_segments: tuple[int, ...] = ()


@dataclass(frozen=True)
class ShardResult:
    quantized: QuantizedShard
    loss: float


def read_shard_metadata(numerics: Numerics, task: Task) -> bytes:
    """Return the encoded metadata of the last gradient that task has computed on this thread."""
    if not numerics.metadata_format.size:
        return b""
    metadata = cast(MetadataTask, task).get_gradient_metadata()
    return numerics.metadata_format.encode_metadata(metadata)


class JobResources:
    """A job's specification with the objects that compute on it."""

    def __init__(self, spec: JobSpec, task: Task) -> None:
        self.spec = spec
        self.task = task
        self.numerics = Numerics(spec)
        self.layout = self.numerics.layout
        self.machine = task.describe_machine() if isinstance(task, MachineDependentTask) else {}
        self._buffers = threading.local()
        self._factored_task = task if isinstance(task, FactoredTask) else None
        self._cancellation_task = task if isinstance(task, CancellationTask) else None
        self._prefetched: dict[tuple[int, int], Future[Any]] = {}
        self._prefetch_lock = threading.Lock()

    def prefetch_batch(self, version: int, shard: int) -> None:
        """Load a batch on the calling thread, for the next computation of that shard.

        Any thread may call this. The last MAX_PREFETCHED_COUNT batches are kept, each until it is
        used. A failure is ignored here; the computation loads the batch again and reports it.
        """
        future: Future[Any] = Future()
        with self._prefetch_lock:
            if self._prefetched.setdefault((version, shard), future) is not future:
                return
            if len(self._prefetched) > MAX_PREFETCHED_COUNT:
                del self._prefetched[next(iter(self._prefetched))]
        try:
            future.set_result(self.task.load_batch(version, shard))
        except BaseException as error:
            future.set_exception(error)
            if not isinstance(error, Exception):
                raise

    def _load_batch(self, version: int, shard: int) -> Any:
        with self._prefetch_lock:
            future = self._prefetched.pop((version, shard), None)
        with measure_span("load", version, f"shard {shard}"):
            if future is None or future.exception() is not None:
                return self.task.load_batch(version, shard)
            return future.result()

    def compute_gradient(
        self, weights: FloatArray, version: int, shard: int
    ) -> tuple[FloatArray, float]:
        """Return the gradient, in a buffer that this thread's next call reuses, and the loss."""
        if not hasattr(self._buffers, "gradient"):
            self._buffers.gradient = allocate_array(self.layout.parameter_count, np.float32)
        batch = self._load_batch(version, shard)
        loss = self.task.compute_gradient(weights, batch, self._buffers.gradient)
        return self._buffers.gradient, float(loss)

    def compute_shard(
        self, weights: FloatArray, version: int, shard: int, scales: FloatArray
    ) -> ShardResult | ShardFailure:
        try:
            if self._factored_task:
                batch = self._load_batch(version, shard)
                parts, loss = self._factored_task.compute_gradient_parts(weights, batch)
            else:
                gradient, loss = self.compute_gradient(weights, version, shard)
                parts = [gradient]
            if self._cancellation_task:
                term_rms = self._cancellation_task.get_cancelled_term_rms()
                self.numerics.check_rounding_floor(scales, term_rms)
            quantized = self.numerics.quantize_parts(parts, version, shard, scales)
            metadata = read_shard_metadata(self.numerics, self.task)
            return ShardResult(replace(quantized, metadata=metadata), loss)
        except QuantizationOverflow as overflow:
            segments = tuple(int(segment) for segment in overflow.segments)
            return ShardFailure("overflow", "a quantized value exceeds 16 bits", segments)
        except NonFiniteGradient:
            return ShardFailure("non_finite", "the gradient is not finite")
        except Exception as error:
            if store_error := find_store_error(error):
                return ShardFailure("unavailable", str(store_error))
            return ShardFailure("error", redact_text(traceback.format_exc()))
