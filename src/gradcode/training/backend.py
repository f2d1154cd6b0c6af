"""The interface between a job and the device that computes its shards."""

import threading
from dataclasses import dataclass, replace
from typing import Any, NamedTuple, cast

import numpy as np

from gradcode._native.arrays import allocate_array
from gradcode.compression.quantized_shard import QuantizedShard, SliceStream
from gradcode.schema.task import CancellationTask, FactoredTask, FloatArray, MetadataTask, Task
from gradcode.schema.task import WeightsCache as WeightsCache
from gradcode.training.numerics import Numerics


class ShardRequest(NamedTuple):
    weights: FloatArray
    weights_cache: WeightsCache
    batch: Any
    version: int
    shard: int
    scales: FloatArray
    stream: SliceStream | None  # A backend may leave it uncalled.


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


class ComputeBackend:
    """Computes on the CPU. A subclass for another device must return the same bits."""

    def __init__(self, numerics: Numerics, task: Task) -> None:
        self.numerics, self.task = numerics, task
        self._buffers = threading.local()
        self._factored_task = task if isinstance(task, FactoredTask) else None
        self._cancellation_task = task if isinstance(task, CancellationTask) else None

    def compute_gradient(self, weights: FloatArray, batch: Any) -> tuple[FloatArray, float]:
        """Return the gradient, in a buffer that this thread's next call reuses, and the loss."""
        if not hasattr(self._buffers, "gradient"):
            self._buffers.gradient = allocate_array(len(weights), np.float32)
        return self._buffers.gradient, self.write_gradient(weights, batch, self._buffers.gradient)

    def write_gradient(
        self,
        weights: FloatArray,
        batch: Any,
        gradient: FloatArray,
        weights_cache: WeightsCache | None = None,
    ) -> float:
        """Overwrite gradient, and return the loss."""
        return float(self.task.compute_gradient(weights, batch, gradient))

    def compute_shard(self, request: ShardRequest) -> ShardResult:
        """Raise QuantizationOverflow, NonFiniteGradient or ComputationCancelled, if due."""
        weights, cache, batch, version, shard, scales, stream = request
        if self._factored_task:
            parts, loss = self._factored_task.compute_gradient_parts(weights, batch, cache)
        else:
            gradient, loss = self.compute_gradient(weights, batch)
            parts = [gradient]
        if self._cancellation_task:
            term_rms = self._cancellation_task.get_cancelled_term_rms()
            self.numerics.check_rounding_floor(scales, term_rms)
        quantized = self.numerics.quantize_parts(parts, version, shard, scales, stream)
        metadata = read_shard_metadata(self.numerics, self.task)
        return ShardResult(replace(quantized, metadata=metadata), loss)
