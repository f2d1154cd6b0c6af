"""The optimizer and the 4-bit weight update that it publishes."""

from collections.abc import Sequence
from math import sqrt

import numpy as np
from numpy.typing import NDArray

from gradcode._native import kernels
from gradcode._native.arrays import allocate_array, require_vector
from gradcode.common.hashing import Buffer
from gradcode.common.parallel import run_in_ranges
from gradcode.compression.quantizer import Quantizer
from gradcode.schema.config import TrainingConfig
from gradcode.schema.task import FloatArray

Update = list[memoryview]

FIRST_MOMENT_DECAY = 0.9
SECOND_MOMENT_DECAY = 0.99
ADAM_EPSILON = 1e-8
FINAL_RATE_FRACTION = 0.1
# An embedding row whose RMS is below this multiple of the dither noise gets a zero gradient.
NOISE_ROW_THRESHOLD = 1.4
MIN_CHUNK_COUNT = 16
# Leaves room below 1 MiB for chunks that are rounded to whole segments.
TARGET_CHUNK_SIZE = 896 * 1024


def _compute_power(base: float, exponent: int) -> float:
    """Return base**exponent by multiplication, since pow differs between C libraries."""
    result = 1.0
    for bit in bin(exponent)[2:]:
        result *= result * (base if bit == "1" else 1)
    return result


def compute_learning_rate(config: TrainingConfig, version: int) -> float:
    """Return the rate of the step that produces version.

    It rises linearly for warmup_steps, falls linearly for decay_steps, and then stays constant.
    """
    if version < config.warmup_steps:
        return config.learning_rate * version / config.warmup_steps
    progress = min((version - config.warmup_steps) / config.decay_steps, 1)
    return config.learning_rate * (1 - (1 - FINAL_RATE_FRACTION) * progress)


def compute_step_size(config: TrainingConfig, version: int) -> tuple[float, float]:
    """Return the learning rate and epsilon, with Adam's bias corrections folded into both."""
    learning_rate = compute_learning_rate(config, version)
    if config.optimizer == "sgd":
        return learning_rate, 0
    first_correction = 1 - _compute_power(FIRST_MOMENT_DECAY, version)
    second_correction = sqrt(1 - _compute_power(SECOND_MOMENT_DECAY, version))
    return learning_rate * second_correction / first_correction, ADAM_EPSILON * second_correction


class Optimizer:
    def __init__(self, quantizer: Quantizer) -> None:
        self._quantizer = quantizer
        self._layout = layout = quantizer.layout
        self._config = quantizer.spec.config.training
        # _native/optimizer.h describes the words: error feedback, and Adam's two moments.
        self.moment_length = layout.padded_length * (2 if self._config.optimizer == "adam" else 1)
        offsets = (layout.offsets // kernels.BLOCK_LENGTH * kernels.UPDATE_BLOCK_SIZE).tolist()
        self._update_size = offsets[-1]
        chunk_count = max(MIN_CHUNK_COUNT, -(-self._update_size // TARGET_CHUNK_SIZE))
        self._chunk_segments = layout.split_slices(chunk_count)
        self._chunk_slices = [
            slice(offsets[s.start], offsets[s.stop]) for s in self._chunk_segments
        ]
        self.chunk_sizes: list[int] = [part.stop - part.start for part in self._chunk_slices]

    def apply_gradient(
        self,
        weights: FloatArray,
        moments: NDArray[np.uint32],
        version: int,
        total: NDArray[np.int32],
        scales: FloatArray,
    ) -> tuple[FloatArray, NDArray[np.uint32], Update, NDArray[np.float64]]:
        """Return the weights, moments and update of version, and the energies of total."""
        layout, quantizer = self._layout, self._quantizer
        total = require_vector("total", total, np.int32, layout.padded_length)
        new_weights = allocate_array(layout.parameter_count, np.float32)
        new_moments = allocate_array(self.moment_length, np.uint32)
        update = allocate_array(self._update_size, np.uint8)
        energies = np.empty(layout.segment_count)
        learning_rate, epsilon = compute_step_size(self._config, version)
        threshold = NOISE_ROW_THRESHOLD * sqrt(quantizer.spec.shard_count / 12)
        settings = (learning_rate, FIRST_MOMENT_DECAY, SECOND_MOMENT_DECAY, epsilon, threshold)

        def optimize_range(start: int, stop: int) -> None:
            kernels.optimize_segments(
                layout.table[start:stop],
                quantizer.signs,
                scales[start:stop],
                total,
                settings,
                weights,
                moments,
                new_weights,
                new_moments,
                update,
                energies[start:stop],
            )

        run_in_ranges(optimize_range, layout.segment_count)
        return (
            new_weights,
            new_moments,
            [update.data[part] for part in self._chunk_slices],
            energies,
        )

    def apply_update(self, weights: FloatArray, update: Sequence[Buffer]) -> FloatArray:
        layout = self._layout
        weights = require_vector("weights", weights, np.float32, layout.parameter_count)
        if len(update) != len(self.chunk_sizes):
            raise ValueError(f"update has {len(update)} chunks, expected {len(self.chunk_sizes)}")
        new_weights = allocate_array(layout.parameter_count, np.float32)

        def apply_chunks(start: int, stop: int) -> None:
            for index in range(start, stop):
                segments = self._chunk_segments[index]
                table = layout.table[segments.start : segments.stop]
                kernels.update_segments(table, update[index], weights, new_weights)

        run_in_ranges(apply_chunks, len(update))
        return new_weights
