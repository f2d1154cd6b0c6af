"""The optimizer and the 4-bit weight update that it publishes."""

from bisect import bisect_right
from collections.abc import Sequence
from dataclasses import dataclass
from math import inf, pi, sqrt

import numpy as np
from numpy.typing import NDArray

from gradcode._native import kernels
from gradcode._native.arrays import require_vector
from gradcode._native.pool import ArrayPool
from gradcode.common.hashing import Buffer
from gradcode.common.parallel import run_in_ranges
from gradcode.compression.quantizer import Quantizer
from gradcode.schema.config import TrainingConfig
from gradcode.schema.job import JobSpec
from gradcode.schema.task import FloatArray

Update = list[memoryview]
# A partial sum of a range of segments: int32 values, or bytes in the format of pack_integers.
Term = NDArray[np.int32] | Buffer

FIRST_MOMENT_DECAY = 0.9
SECOND_MOMENT_DECAY = 0.99
ADAM_EPSILON = 1e-8
FINAL_RATE_FRACTION = 0.1
# An embedding row whose RMS is below this multiple of the dither noise gets a zero gradient.
NOISE_ROW_THRESHOLD = 1.4
MIN_CHUNK_COUNT = 16
# Leaves room below 1 MiB for chunks that are rounded to whole segments.
TARGET_CHUNK_SIZE = 896 * 1024
# Segments per kernel call. Each call needs the GIL once, and room for its largest packed total.
TILE_SEGMENT_COUNT = 16
# The packed total of a step fills pages of this size.
PAGE_SIZE = 16 << 20


def _compute_power(base: float, exponent: int) -> float:
    """Return base**exponent by multiplication, since pow differs between C libraries."""
    result = 1.0
    for bit in bin(exponent)[2:]:
        result *= result * (base if bit == "1" else 1)
    return result


def _compute_cosine(angle: float) -> float:
    """Return cos(angle) for angle in [0, pi] by its series; cos differs between C libraries."""
    result = 1.0
    for order in range(30, 0, -2):
        result = 1 - result * angle * angle / (order * (order - 1))
    return result


def compute_learning_rate(config: TrainingConfig, version: int) -> float:
    """Return the rate of the step that produces version.

    It rises linearly for warmup_steps, falls for decay_steps, and then stays constant.
    """
    if version < config.warmup_steps:
        return config.learning_rate * version / config.warmup_steps
    progress = min((version - config.warmup_steps) / config.decay_steps, 1)
    if config.decay_schedule == "cosine":
        progress = (1 - _compute_cosine(pi * progress)) / 2
    return config.learning_rate * (1 - (1 - FINAL_RATE_FRACTION) * progress)


def compute_step_size(config: TrainingConfig, version: int) -> tuple[float, float]:
    """Return the learning rate and epsilon, with Adam's bias corrections folded into both."""
    learning_rate = compute_learning_rate(config, version)
    if config.optimizer == "sgd":
        return learning_rate, 0
    first_correction = 1 - _compute_power(FIRST_MOMENT_DECAY, version)
    second_correction = sqrt(1 - _compute_power(SECOND_MOMENT_DECAY, version))
    return learning_rate * second_correction / first_correction, ADAM_EPSILON * second_correction


def compute_regularization(spec: JobSpec, version: int) -> tuple[float, float]:
    """Return the fraction by which weights decay, and the RMS at which a segment is clipped.

    Segments are clipped separately, so that none waits for the norm of the whole gradient.
    """
    config = spec.config.training
    decay_fraction = min(compute_learning_rate(config, version) * spec.weight_decay, 1)
    return decay_fraction, (config.max_gradient_norm or inf) / sqrt(spec.inputs.parameter_count)


class TermReader:
    """The terms of a range of length values, and how far the kernel has read each."""

    def __init__(self, terms: Sequence[Term], length: int) -> None:
        self.length = length
        self.buffers = tuple(
            require_vector("term", term, np.int32, length) if isinstance(term, np.ndarray) else term
            for term in terms
        )
        # One row per term: the byte offset of the next segment, and whether the term is packed.
        self.cursors = np.array([(0, not isinstance(term, np.ndarray)) for term in terms], np.int64)

    def check_end(self) -> None:
        for index, buffer in enumerate(self.buffers):
            if self.cursors[index, 0] != memoryview(buffer).nbytes:  # type: ignore[arg-type]
                raise ValueError(f"term {index} has more than {self.length} integers")


@dataclass(frozen=True, eq=False)
class OptimizerStep:
    """The inputs of one step, and the arrays that Optimizer.optimize_range fills."""

    settings: tuple[float, ...]
    scales: FloatArray
    weights: FloatArray
    moments: NDArray[np.uint32]
    new_weights: FloatArray
    new_moments: NDArray[np.uint32]
    update: NDArray[np.uint8]
    energies: NDArray[np.float64]  # Of each segment of the total.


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
        self._weight_pool = ArrayPool(layout.parameter_count, np.float32)
        self._moment_pool = ArrayPool(self.moment_length, np.uint32)
        self._update_pool = ArrayPool(self._update_size, np.uint8)
        max_packed_size = self.get_max_packed_size(range(layout.segment_count))
        self.page_pool = ArrayPool(
            min(PAGE_SIZE, max_packed_size), np.uint8, 16 + max_packed_size // PAGE_SIZE // 2
        )

    def allocate_state(self) -> tuple[FloatArray, NDArray[np.uint32]]:
        """Return uninitialized weights and moments."""
        return self._weight_pool.allocate_array(), self._moment_pool.allocate_array()

    def reserve_states(self, count: int) -> None:
        self._weight_pool.reserve_arrays(count)
        self._moment_pool.reserve_arrays(count)

    def release_surplus_states(self) -> None:
        self._weight_pool.release_surplus_arrays()
        self._moment_pool.release_surplus_arrays()

    def get_max_packed_size(self, segments: range) -> int:
        length = self._layout.offsets[segments.stop] - self._layout.offsets[segments.start]
        return int(length) // kernels.BLOCK_LENGTH * kernels.MAX_PACKED_BLOCK_SIZE

    def split_update(self, update: NDArray[np.uint8]) -> Update:
        return [update.data[part] for part in self._chunk_slices]

    def find_chunks(self, segments: range) -> list[tuple[int, range]]:
        """Return the index and the segments of each chunk of the update that overlaps segments."""
        first, last = (
            bisect_right(self._chunk_segments, segment, key=lambda chunk: chunk.stop)
            for segment in (segments[0], segments[-1])
        )
        return [(index, self._chunk_segments[index]) for index in range(first, last + 1)]

    def start_step(
        self, weights: FloatArray, moments: NDArray[np.uint32], version: int, scales: FloatArray
    ) -> OptimizerStep:
        """Allocate the results of the step that produces version."""
        learning_rate, epsilon = compute_step_size(self._config, version)
        threshold = NOISE_ROW_THRESHOLD * sqrt(self._quantizer.spec.shard_count / 12)
        settings = (learning_rate, FIRST_MOMENT_DECAY, SECOND_MOMENT_DECAY, epsilon, threshold)
        return OptimizerStep(
            settings + compute_regularization(self._quantizer.spec, version),
            scales,
            weights,
            moments,
            *self.allocate_state(),
            self._update_pool.allocate_array(),
            np.empty(self._layout.segment_count),
        )

    def optimize_range(
        self, step: OptimizerStep, segments: range, reader: TermReader, packed_total: memoryview
    ) -> int:
        """Apply the sum of the reader's next segments, pack it, and return its packed size."""
        rows = slice(segments.start, segments.stop)
        size = kernels.optimize_segments(
            self._layout.table[rows],
            self._quantizer.signs,
            step.scales[rows],
            reader.buffers,
            reader.cursors,
            step.settings,
            step.weights,
            step.moments,
            step.new_weights,
            step.new_moments,
            step.update,
            step.energies[rows],
            packed_total,
        )
        if size < 0:
            raise ValueError(f"a term is not a packed vector of {reader.length} integers")
        return size

    def count_weight_buffers(self) -> int:
        """Return the number of large weight vectors in use."""
        return self._weight_pool.used_count

    def limit_weight_buffers(self, count: int) -> None:
        """Free each weight vector beyond count as soon as it is unused."""
        self._weight_pool.max_retained_count = count

    def allocate_weights(self) -> FloatArray:
        return self._weight_pool.allocate_array()

    def apply_chunk(
        self, index: int, chunk: Buffer, weights: FloatArray, new_weights: FloatArray
    ) -> None:
        """Overwrite the range of new_weights that the update's chunk at index covers."""
        segments = self._chunk_segments[index]
        table = self._layout.table[segments.start : segments.stop]
        kernels.update_segments(table, chunk, weights, new_weights)

    def apply_update(self, weights: FloatArray, update: Sequence[Buffer]) -> FloatArray:
        layout = self._layout
        weights = require_vector("weights", weights, np.float32, layout.parameter_count)
        if len(update) != len(self.chunk_sizes):
            raise ValueError(f"update has {len(update)} chunks, expected {len(self.chunk_sizes)}")
        new_weights = self._weight_pool.allocate_array()

        def apply_chunks(start: int, stop: int) -> None:
            for index in range(start, stop):
                self.apply_chunk(index, update[index], weights, new_weights)

        run_in_ranges(apply_chunks, len(update))
        return new_weights
