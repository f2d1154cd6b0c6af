"""A tiny task whose gradient amplitude follows a script, and a cache of its shards."""

from collections.abc import Mapping
from functools import cache

import numpy as np
from blake3 import blake3

from gradcode.common.hashing import derive_seed
from gradcode.common.parallel import raise_if_cancelled
from gradcode.schema.gradient_metadata import GradientMetadata
from gradcode.schema.job import JobSpec
from gradcode.schema.task import FloatArray
from gradcode.training.shard import JobResources, ShardFailure, ShardResult

SEGMENT_LENGTH = 4096
NOISE_LENGTH = 1 << 19


@cache
def _get_noise() -> FloatArray:
    return np.random.default_rng(0).standard_normal(NOISE_LENGTH, np.float32)


class ScriptedTask:
    """The gradient is the weights plus noise, times amplitudes[version, segment] (default 1)."""

    def __init__(self, spec: JobSpec, amplitudes: Mapping[tuple[int, int], float]) -> None:
        self._length = spec.inputs.parameter_count
        self._batch_size = spec.config.training.batch_size
        self._amplitudes = amplitudes

    def create_weights(self) -> FloatArray:
        return _get_noise()[: self._length] / np.float32(4)

    def load_batch(self, version: int, shard: int) -> tuple[int, int]:
        seed = derive_seed(version, shard, self._batch_size)
        return version, seed % (NOISE_LENGTH - self._length)

    def compute_gradient(
        self, weights: FloatArray, batch: tuple[int, int], gradient: FloatArray
    ) -> float:
        version, offset = batch
        # The last tensor is unused in every second step.
        tensor_count = self._length // SEGMENT_LENGTH - (version % 2 == 0 or offset % 2)
        self._metadata = GradientMetadata(100.1 * (offset % 7), 0.0, 2**tensor_count - 1)
        with np.errstate(all="ignore"):  # An unverified parent may hold any values.
            np.add(weights, _get_noise()[offset : offset + self._length], out=gradient)
            for segment, values in enumerate(gradient.reshape(-1, SEGMENT_LENGTH)):
                values *= np.float32(self._amplitudes.get((version, segment), 1))
        return abs(float(gradient[0]))

    def get_gradient_metadata(self) -> GradientMetadata:
        return self._metadata

    def evaluate(self, weights: FloatArray) -> dict[str, float]:
        return {}

    def export(self, weights: FloatArray, output_directory: object) -> None:
        raise NotImplementedError("a simulated job has no export")


class SharedJobResources(JobResources):
    """Computes each shard once for all simulated nodes."""

    def __init__(self, spec: JobSpec, task: ScriptedTask) -> None:
        super().__init__(spec, task)
        self._results: dict[object, ShardResult | ShardFailure] = {}

    def prefetch_batch(self, version: int, shard: int) -> None:
        """A scripted batch takes no time to load."""

    def compute_shard(
        self, weights: FloatArray, version: int, shard: int, scales: FloatArray, *_
    ) -> ShardResult | ShardFailure:
        """A shared result announces no slices."""
        raise_if_cancelled()
        key = (blake3(weights.data.cast("B")).digest(), version, shard, scales.tobytes())
        if key not in self._results:
            self._results[key] = super().compute_shard(weights, version, shard, scales)
        return self._results[key]
