"""One shard's quantized gradient, computed the same way by workers and coordinators."""

import threading
import traceback
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any, Literal

from gradcode.common.spans import measure_span
from gradcode.compression.quantized_shard import QuantizedShard, SliceStream
from gradcode.errors import DeviceError, find_store_error
from gradcode.redaction import redact_text
from gradcode.schema.job import JobSpec
from gradcode.schema.task import (
    FloatArray,
    MachineDependentTask,
    Task,
)
from gradcode.training.backend import ComputeBackend, ShardRequest, WeightsCache
from gradcode.training.backend import ShardResult as ShardResult
from gradcode.training.numerics import (
    NonFiniteGradient,
    Numerics,
    QuantizationOverflow,
)

MAX_PREFETCHED_COUNT = 16


@dataclass(frozen=True)
class ShardFailure:
    # "unavailable": the batch cannot be read now. No node is at fault, and a retry may succeed.
    kind: Literal["overflow", "non_finite", "unavailable", "error"]
    detail: str
    overflow_segments: tuple[int, ...] = ()
    # QuantizationOverflow.partial_shard, of which a worker may have streamed slices.
    partial_shard: QuantizedShard | None = field(default=None, compare=False, repr=False)


class JobResources:
    """A job's specification with the objects that compute on it."""

    def __init__(
        self,
        spec: JobSpec,
        task: Task,
        create_backend: Callable[[Numerics, Task], ComputeBackend] = ComputeBackend,
    ) -> None:
        self.spec = spec
        self.task = task
        self.numerics = Numerics(spec)
        self.backend = create_backend(self.numerics, task)
        self.layout = self.numerics.layout
        self.machine = task.describe_machine() if isinstance(task, MachineDependentTask) else {}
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
        return self.backend.compute_gradient(weights, self._load_batch(version, shard))

    def compute_shard(
        self,
        weights: FloatArray,
        version: int,
        shard: int,
        scales: FloatArray,
        weights_cache: WeightsCache | None = None,
        stream: SliceStream | None = None,
    ) -> ShardResult | ShardFailure:
        try:
            batch, cache = (
                self._load_batch(version, shard),
                {} if weights_cache is None else weights_cache,
            )
            request = ShardRequest(weights, cache, batch, version, shard, scales, stream)
            return self.backend.compute_shard(request)
        except QuantizationOverflow as overflow:
            segments = tuple(int(segment) for segment in overflow.segments)
            detail = "a quantized value exceeds 16 bits"
            return ShardFailure("overflow", detail, segments, overflow.partial_shard)
        except NonFiniteGradient:
            return ShardFailure("non_finite", "the gradient is not finite")
        except DeviceError:
            raise
        except Exception as error:
            if store_error := find_store_error(error):
                return ShardFailure("unavailable", str(store_error))
            return ShardFailure("error", redact_text(traceback.format_exc()))
