"""One shard's quantized gradient, computed the same way by workers and coordinators."""

import threading
import traceback
from dataclasses import dataclass
from typing import Literal

import numpy as np

from gradcode._native.arrays import allocate_array
from gradcode.common.hashing import compute_digest
from gradcode.errors import find_store_error
from gradcode.redaction import redact_text
from gradcode.schema.job import JobSpec
from gradcode.schema.task import FloatArray, Task
from gradcode.training.numerics import (
    NonFiniteGradient,
    Numerics,
    QuantizationOverflow,
    QuantizedShard,
)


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


class JobResources:
    """A job's specification with the objects that compute on it."""

    def __init__(self, spec: JobSpec, task: Task) -> None:
        self.spec = spec
        self.task = task
        self.numerics = Numerics(spec)
        self.layout = self.numerics.layout
        self._buffers = threading.local()

    def compute_gradient(
        self, weights: FloatArray, version: int, shard: int
    ) -> tuple[FloatArray, float]:
        """Return the gradient, in a buffer that this thread's next call reuses, and the loss."""
        if not hasattr(self._buffers, "gradient"):
            self._buffers.gradient = allocate_array(self.layout.parameter_count, np.float32)
        batch = self.task.load_batch(version, shard)
        loss = self.task.compute_gradient(weights, batch, self._buffers.gradient)
        return self._buffers.gradient, float(loss)

    def compute_shard(
        self, weights: FloatArray, version: int, shard: int, scales: FloatArray
    ) -> ShardResult | ShardFailure:
        try:
            gradient, loss = self.compute_gradient(weights, version, shard)
            return ShardResult(self.numerics.quantize(gradient, version, shard, scales), loss)
        except QuantizationOverflow as overflow:
            segments = tuple(int(segment) for segment in overflow.segments)
            return ShardFailure("overflow", "a quantized value exceeds 16 bits", segments)
        except NonFiniteGradient:
            return ShardFailure("non_finite", "the gradient is not finite")
        except Exception as error:
            if store_error := find_store_error(error):
                return ShardFailure("unavailable", str(store_error))
            return ShardFailure("error", redact_text(traceback.format_exc()))

    def compute_probe(self, initial_weights: FloatArray, scales: FloatArray) -> str | ShardFailure:
        """Return the digest of the known gradient that every compatible machine reproduces."""
        result = self.compute_shard(initial_weights, 1, 0, scales)
        if isinstance(result, ShardFailure):
            return result
        return compute_digest(result.quantized.values.data)
