"""The compute backend of a forecaster's job on a GPU."""

from typing import Any, cast

import numpy as np

from gradcode._native.kernels import MAX_SEGMENT_LENGTH, MIN_SEGMENT_LENGTH
from gradcode.common.parallel import raise_if_cancelled
from gradcode.compression.quantized_shard import QuantizedShard
from gradcode.compression.quantizer import MAX_INT8_PEAK, choose_storage_type
from gradcode.errors import InputError
from gradcode.gpu.device import Device
from gradcode.gpu.forecaster import DeviceWeights, GradientPass
from gradcode.gpu.kernels import THREAD_COUNT
from gradcode.gpu.memory import (
    MIN_FREE_BYTES,
    WEIGHT_VERSION_COUNT,
    check_free_memory,
    estimate_device_bytes,
)
from gradcode.gpu.shard import DeviceShard
from gradcode.gpu.staging import StagingBuffers
from gradcode.gpu.stream import Stream
from gradcode.schema.job import JobSpec
from gradcode.schema.task import FloatArray, Task
from gradcode.tasks.forecaster.task import ForecastTask
from gradcode.training.backend import ComputeBackend, ShardRequest, ShardResult, WeightsCache
from gradcode.training.numerics import Numerics
from gradcode.verification.summary import compute_checksum


def check_job_support(spec: JobSpec) -> None:
    """Raise InputError unless CudaBackend computes the CPU's integers for the job."""
    if spec.config.model.factory:
        raise InputError("--device cuda supports only the built-in forecaster, not model.factory")
    if spec.first_float32_version or not spec.rules.has_rounding_floor:
        raise InputError(
            f"--device cuda does not support job revision {spec.revision}; it needs a job that "
            "release 0.3.0 or a later one has created"
        )


class CudaBackend(ComputeBackend):
    """Threads take turns. Every failure of the device raises DeviceError, and gives no result."""

    def __init__(self, numerics: Numerics, task: Task, device: Device, keeps_shards: bool) -> None:
        """Without keeps_shards, a result is in the host's memory, and outlives the device."""
        check_job_support(numerics.spec)
        super().__init__(numerics, task)
        self._network, self._keeps_shards = cast(ForecastTask, task).network, keeps_shards
        check_free_memory(device, estimate_device_bytes(numerics.spec), "the job")
        # With a stream of its own, a read of a shard does not wait for the next shard.
        self._stream, self._read_stream = stream, _ = Stream(device), Stream(device)
        layout = numerics.layout
        self._table = stream.upload_array(layout.table)
        self._signs = stream.upload_array(numerics.signs)
        self._gradient = stream.allocate_array((layout.padded_length,))
        self._values = stream.allocate_array((layout.padded_length,), np.int16)
        dense_size = self._network.regions[0].size
        self._staging = StagingBuffers(stream, dense_size)
        embedding_start = int(layout.offsets[layout.region_segments[0].stop])
        embedding_stop = embedding_start + layout.parameter_count - dense_size
        self._region_gradients = (
            self._gradient[:dense_size],
            self._gradient[embedding_start:embedding_stop],
        )
        # Least recently used first. A key is that of the WeightsCache whose weights it holds.
        self._versions = {
            object(): DeviceWeights(stream, self._network) for _ in range(WEIGHT_VERSION_COUNT)
        }

    def write_gradient(
        self,
        weights: FloatArray,
        batch: Any,
        gradient: FloatArray,
        weights_cache: WeightsCache | None = None,
    ) -> float:
        with self._stream.lock:
            cache = {} if weights_cache is None else weights_cache
            loss = self._enqueue_gradient(weights, cache, batch)
            outputs = np.split(gradient, [len(self._region_gradients[0])])
            for region, output in zip(self._region_gradients, outputs, strict=True):
                self._stream.download_array(region, output)
        return loss

    def compute_shard(self, request: ShardRequest) -> ShardResult:
        stream, scales = self._stream, self.numerics.check_scales(request.scales)
        with stream.lock:
            loss = self._enqueue_gradient(request.weights, request.weights_cache, request.batch)
            term_rms = self._network.cancellation_meter.max_term_rms
            self.numerics.check_rounding_floor(scales, term_rms)
            shard = self._quantize_gradient(request.version, request.shard, scales)
            if not (self._keeps_shards and stream.can_allocate(2 * shard.length, MIN_FREE_BYTES)):
                return ShardResult(QuantizedShard(shard.stored_values, shard.energies), loss)
            self._values = stream.allocate_array((shard.length,), np.int16)
        compute_checksum(shard)  # Caches its sample, for which an event loop must not wait.
        return ShardResult(shard, loss)

    def _enqueue_gradient(self, weights: FloatArray, cache: WeightsCache, batch: Any) -> float:
        raise_if_cancelled()
        key = cache.setdefault("cuda", object())
        if key not in self._versions:
            version = self._versions.pop(next(iter(self._versions)))
            self._versions[pending_key := object()] = version
            version.upload_weights(weights, self._staging)
            self._versions[key] = self._versions.pop(pending_key)
        version = self._versions[key] = self._versions.pop(key)
        embedding = self._network.split_weights(weights)["embedding"]
        gradient_pass = GradientPass(self._stream, self._network, version, embedding, batch)
        return gradient_pass.compute_gradient(
            *self._region_gradients, self.numerics.spec.batch_size
        )

    def _quantize_gradient(self, version: int, shard: int, scales: FloatArray) -> DeviceShard:
        stream, numerics, layout = self._stream, self.numerics, self.numerics.layout
        grid = layout.segment_count, MAX_SEGMENT_LENGTH // MIN_SEGMENT_LENGTH
        arguments = self._table, self._signs, self._gradient
        stream.launch_kernel("transform_blocks", grid, THREAD_COUNT, *arguments)
        with np.errstate(over="ignore"):
            factors = 1 / (scales * np.sqrt(layout.lengths.astype(np.float32)))
        statistics = stream.allocate_array((layout.segment_count, 2), np.uint64)
        stream.fill_zeros(statistics)
        stream.launch_kernel(
            "round_segments",
            grid,
            THREAD_COUNT,
            *(self._table, stream.upload_array(factors), self._gradient),
            *(numerics.derive_dither_seed(version, shard), shard % 2, self._values, statistics),
        )
        square_sums, magnitude_bits = stream.download_array(statistics).T
        magnitudes = magnitude_bits.astype(np.uint32).view(np.float32)
        with np.errstate(over="ignore", invalid="ignore"):
            peaks = np.where(np.isfinite(magnitudes), magnitudes * factors, np.nan)
        is_narrow = (peaks <= MAX_INT8_PEAK) & (choose_storage_type(numerics.spec) == np.int8)
        energies = square_sums.astype(np.float32)
        numerics.mark_zero_shard(peaks, energies)
        result = DeviceShard(self._read_stream, self._table, self._values, energies, is_narrow)
        numerics.check_peaks(peaks, shard, lambda: QuantizedShard(result.stored_values, energies))
        return result
