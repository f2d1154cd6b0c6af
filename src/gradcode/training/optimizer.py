"""The optimizer and the weight update that it publishes."""

from bisect import bisect_right
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from math import fsum, inf, sqrt
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradcode._native import kernels
from gradcode._native.arrays import Workspace, require_vector
from gradcode._native.pool import ArrayPool, map_array
from gradcode.common.hashing import Buffer
from gradcode.common.parallel import run_in_ranges
from gradcode.compression.packing import locate_segments
from gradcode.compression.quantizer import Quantizer
from gradcode.schema.gradient_metadata import MetadataFormat
from gradcode.schema.task import FloatArray
from gradcode.training.moments import Moments, StateRange, WordArray, get_word_range
from gradcode.training.step_settings import compute_step_settings, compute_tensor_settings
from gradcode.training.update_format import create_update_formats

Update = list[memoryview]
# A partial sum of a range of segments: int32 values, or bytes in the format of pack_integers.
Summand = NDArray[np.int32] | Buffer

MIN_CHUNK_COUNT = 16
# Leaves room below 1 MiB for chunks that are rounded to whole segments.
TARGET_CHUNK_SIZE = 896 * 1024
# For the saved version and three unsaved ones. With 3, a coordinator of 200M weights needs 1.6 GB
# less, but 40% more CPU time whenever three steps are unsaved (journal/design/coordinator-cpu.md).
MOMENT_VECTOR_COUNT = 4
# From this size, a step that finds all of them in use shares that of its parent, which costs two
# more passes of the optimizer (journal/design/shared-moments.md).
MIN_SHARED_MOMENT_BYTES = 512 << 20
# From this size all versions share one vector. Raising it trades memory for a shorter step.
MIN_SINGLE_MOMENT_BYTES = 2 << 30
MAX_REPLAYED_STEP_COUNT = 5  # A version that is referenced for longer keeps the vector for itself.
WEIGHT_OFFSET_COLUMN = 2  # Of Layout.table.
EMPTY = np.empty(0, np.float32)  # An optional buffer that a kernel call omits.


def count_resident_vectors(moment_bytes: int) -> tuple[int, int]:
    """Return how many vectors of weights, and how many of moments, a coordinator needs.

    They are those of the saved version and three candidates. A huge model allocates a fourth
    vector of weights only when it needs it.
    """
    return (3, 1) if moment_bytes >= MIN_SINGLE_MOMENT_BYTES else (4, MOMENT_VECTOR_COUNT)


class UndoRecord(NamedTuple):
    """A slice of an update, and the residuals with which it can be subtracted exactly."""

    segments: range
    data: Buffer
    residuals: NDArray[np.uint16]


class PackedRange(NamedTuple):
    segments: range
    data: memoryview  # The total of these segments in the format of pack_integers.


class TermReader:
    """The terms of a range of length values, and how far the kernel has read each."""

    def __init__(self, terms: Sequence[Summand], length: int) -> None:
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


class StepSettings(NamedTuple):
    by_segment: FloatArray
    by_tensor: NDArray  # They override those of their segments.
    scales: FloatArray


@dataclass(frozen=True, eq=False)
class OptimizerStep:
    """The inputs of one step, and the arrays that Optimizer.optimize_range fills."""

    version: int
    settings: StepSettings
    weights: FloatArray
    moments: Moments
    new_weights: FloatArray
    new_moments: WordArray  # Empty if the new version shares the vector of moments.
    update: NDArray[np.uint8]
    energies: NDArray[np.float64]  # Of each segment of the total.
    skipped_counts: Mapping[int, int]  # Of the earlier steps, by skippable index.
    metadata: bytes


class Optimizer:
    def __init__(self, quantizer: Quantizer, metadata_format: MetadataFormat) -> None:
        self._quantizer, self._metadata_format = quantizer, metadata_format
        self._layout = layout = quantizer.layout
        spec = quantizer.spec
        self._has_gate = spec.rules.has_noise_gate
        # _native/optimizer.h describes the words.
        has_second_words = self._has_gate or spec.config.training.optimizer == "adam"
        self.moment_length = layout.padded_length * (1 + has_second_words)
        self._formats, offsets = create_update_formats(spec, layout)
        self._update_size = offsets[-1]
        self._update_offsets = offsets
        # A weights_id covers the digest of each chunk, so a job's revision fixes the chunks.
        chunk_count = max(MIN_CHUNK_COUNT, -(-self._update_size // TARGET_CHUNK_SIZE))
        chunk_count = layout.segment_count if spec.rules.has_chunk_per_segment else chunk_count
        self._chunk_segments = layout.split_slices(chunk_count, np.array(offsets))
        self._chunk_slices = [
            slice(offsets[s.start], offsets[s.stop]) for s in self._chunk_segments
        ]
        self._chunk_bounds = np.array([(s.start, s.stop) for s in self._chunk_slices], np.int64)
        self.chunk_sizes: list[int] = [part.stop - part.start for part in self._chunk_slices]
        self._conditional_segments = [
            segment
            for region, segments in zip(spec.inputs.regions, layout.region_segments, strict=True)
            if region.is_conditional
            for segment in range(segments.start, segments.stop)
        ]
        # Of the tensors in a job with gradient metadata, and otherwise of segments.
        self.skippable_indexes = range(len(metadata_format.tensors)) or self._conditional_segments
        self._weight_pool = ArrayPool(layout.parameter_count, np.float32)
        self._workspace = Workspace()
        self._has_single_vector = 4 * self.moment_length >= MIN_SINGLE_MOMENT_BYTES
        self._shares_moments = 4 * self.moment_length >= MIN_SHARED_MOMENT_BYTES
        self._weight_count, self._moment_count = count_resident_vectors(4 * self.moment_length)
        self._moment_pool = ArrayPool(self.moment_length, np.uint32)
        if self._shares_moments:
            self._moment_pool.max_retained_count = self._moment_count
        self._update_pool = ArrayPool(self._update_size, np.uint8)

    def allocate_state(self) -> tuple[FloatArray, NDArray[np.uint32]]:
        """Return uninitialized weights and moments."""
        return self._weight_pool.allocate_array(), self._moment_pool.allocate_array()

    def reserve_states(self) -> None:
        """Make the states of a leader resident: a virtual machine may need 5 s for a gigabyte."""
        self._weight_pool.reserve_arrays(self._weight_count)
        self._moment_pool.reserve_arrays(self._moment_count)
        if self._has_single_vector:
            self.limit_weight_buffers(self._weight_count)

    def count_spare_weight_vectors(self) -> float:
        """Return how many reserved vectors are unused. Only a single-vector model has a limit."""
        return self._weight_count - self._weight_pool.used_count if self._has_single_vector else inf

    def release_idle_states(self) -> None:
        self._weight_pool.reserve_arrays(0)
        self._moment_pool.reserve_arrays(0)

    def map_initial_moments(self, weights: FloatArray) -> Moments:
        """Return the moments of version 0, which take no memory until they are written."""
        return Moments.from_words(self._layout, weights, map_array(self.moment_length, np.uint32))

    def get_packing_buffer(self, segments: range) -> memoryview:
        """Return room for any packed total of segments. This thread's next call reuses it."""
        length = self._layout.offsets[segments.stop] - self._layout.offsets[segments.start]
        size = int(length) // kernels.BLOCK_LENGTH * kernels.MAX_PACKED_BLOCK_SIZE
        return self._workspace.get_array("packed_total", (size,), np.uint8).data

    def split_update(self, update: NDArray[np.uint8]) -> Update:
        return [update.data[part] for part in self._chunk_slices]

    def compute_chunk_digests(self, update: NDArray[np.uint8], indexes: list[int]) -> list[str]:
        """Return compute_digest of each chunk. This waits for the GIL once, not for each."""
        digests = np.empty((len(indexes), 32), np.uint8)
        kernels.compute_digests(update.data, self._chunk_bounds[indexes], digests)
        return [digest.tobytes().hex() for digest in digests]

    def split_slices(self, slice_count: int) -> tuple[int, ...]:
        """Return the bounds, in segments, of up to slice_count near-equal runs of whole chunks."""
        chunks = self._chunk_segments
        if len(chunks) == self._layout.segment_count:
            return (0, *(segments.stop for segments in self._layout.split_slices(slice_count)))
        count = min(slice_count, len(chunks))
        return (0, *(chunks[len(chunks) * (i + 1) // count - 1].stop for i in range(count)))

    def get_update_slice(self, update: NDArray[np.uint8], segments: range) -> memoryview:
        return update.data[
            self._update_offsets[segments.start] : self._update_offsets[segments.stop]
        ]

    def find_chunks(self, segments: range) -> list[tuple[int, range]]:
        """Return the index and the segments of each chunk of the update that overlaps segments."""
        first, last = (
            bisect_right(self._chunk_segments, segment, key=lambda chunk: chunk.stop)
            for segment in (segments[0], segments[-1])
        )
        return [(index, self._chunk_segments[index]) for index in range(first, last + 1)]

    def start_step(
        self,
        weights: FloatArray,
        moments: Moments,
        version: int,
        scales: FloatArray,
        skipped_counts: Mapping[int, int],
        metadata: bytes,
    ) -> OptimizerStep:
        """Allocate the results of the step that produces version."""
        lacks_vector = self._has_single_vector or (
            self._shares_moments and self._moment_pool.used_count >= self._moment_count
        )
        is_shared = lacks_vector and moments.count_replayed_steps() < MAX_REPLAYED_STEP_COUNT
        return OptimizerStep(
            version,
            StepSettings(*self._compute_settings(version, skipped_counts, metadata), scales),
            weights,
            moments,
            self._weight_pool.allocate_array(),
            np.empty(0, np.uint32) if is_shared else self._moment_pool.allocate_array(),
            self._update_pool.allocate_array(),
            np.empty(self._layout.segment_count),
            skipped_counts,
            metadata,
        )

    def _compute_settings(
        self,
        version: int,
        skipped_counts: Mapping[int, int],
        metadata: bytes,
        clip_factor: float = 1.0,
    ) -> tuple[FloatArray, NDArray]:
        """Return the settings of the segments, and those of the tensors that differ from them."""
        spec, tensors = self._quantizer.spec, self._metadata_format.tensors
        factor = clip_factor * self._metadata_format.compute_gradient_factor(metadata)
        unused_tensors = self._metadata_format.list_unused_tensors(metadata)
        return (
            compute_step_settings(spec, self._layout, version, skipped_counts, factor),
            compute_tensor_settings(spec, tensors, version, skipped_counts, unused_tensors, factor),
        )

    def count_skipped_steps(self, step: OptimizerStep) -> dict[int, int]:
        """Return the skipped_counts after step, whose ranges are all optimized."""
        skipped = self._metadata_format.list_unused_tensors(step.metadata)
        skipped.update(index for index in self._conditional_segments if step.energies[index] == 0)
        return {
            index: step.skipped_counts.get(index, 0) + (index in skipped)
            for index in self.skippable_indexes
        }

    def clip_gradient(self, step: OptimizerStep, square_sums: NDArray[np.float64]) -> float:
        """Clip as clip_grad_norm_ does, given each segment's sum of squares. Return the norm."""
        spec = self._quantizer.spec
        regions = zip(spec.inputs.regions, self._layout.region_segments, strict=True)
        parts = (square_sums[segments] for region, segments in regions if region.kind != "state")
        norm = sqrt(fsum(map(fsum, parts)))
        norm *= abs(self._metadata_format.compute_gradient_factor(step.metadata))
        factor = min((spec.config.training.max_gradient_norm or np.inf) / (norm + 1e-6), 1)
        step.settings.by_segment[:], step.settings.by_tensor[:] = self._compute_settings(
            step.version, step.skipped_counts, step.metadata, factor
        )
        return norm

    def optimize_range(
        self,
        step: OptimizerStep,
        segments: range,
        reader: TermReader,
        packed_total: memoryview,
        signal: FloatArray = EMPTY,
        is_applied: bool = True,
    ) -> int:
        """Apply the sum of the reader's next segments, pack it, and return its packed size.

        signal receives the gradient where the noise gate is open. It and packed_total may be empty.
        """
        layout, weights = self._layout, self._layout.get_weight_slice(segments)
        source = StateRange(step.weights[weights], step.moments.read_range(segments))
        new_moments = get_word_range(layout, step.new_moments, segments)
        destination, update = StateRange(step.new_weights[weights], new_moments), step.update
        if not is_applied:
            destination, update = StateRange(EMPTY, new_moments[:0]), update[:0]
        energies = step.energies[segments.start : segments.stop]
        outputs = (update, energies, packed_total, signal)
        return self._run_kernel(step.settings, segments, reader, source, destination, *outputs)

    def create_moments(self, step: OptimizerStep, total: Sequence[PackedRange]) -> Moments:
        """Return the moments after step, whose ranges are all optimized. total is in order."""
        if len(step.new_moments):
            return Moments.from_words(self._layout, step.new_weights, step.new_moments)
        replay = partial(self._replay_range, step.settings, total)
        return step.moments.create_child(step.new_weights, replay)

    def _replay_range(
        self,
        settings: StepSettings,
        total: Sequence[PackedRange],
        segments: range,
        source: StateRange,
        destination: StateRange,
    ) -> None:
        layout = self._layout
        index = bisect_right(total, segments.start, key=lambda part: part.segments.stop)
        for part, data in total[index:]:
            run = range(max(part.start, segments.start), min(part.stop, segments.stop))
            if not run:
                break
            if run != part:
                offsets = locate_segments(data, layout, part)
                data = data[offsets[run.start - part.start] : offsets[run.stop - part.start]]
            reader = TermReader([data], layout.get_length(run))
            states = [self._select_range(state, segments, run) for state in (source, destination)]
            outputs = (np.empty(0, np.uint8), np.empty(len(run)), EMPTY.data, EMPTY)
            self._run_kernel(settings, run, reader, states[0], states[1], *outputs)

    def _select_range(self, state: StateRange, segments: range, part: range) -> StateRange:
        """Return part of state, which holds segments."""
        layout, bounds = self._layout, [part.start, part.stop]
        weights = layout.weight_offsets[bounds] - layout.weight_offsets[segments.start]
        values = layout.offsets[bounds] - layout.offsets[segments.start]
        words = values * (self.moment_length // layout.padded_length)
        return StateRange(state.weights[slice(*weights)], state.moments[slice(*words)])

    def _run_kernel(
        self,
        settings: StepSettings,
        segments: range,
        reader: TermReader,
        source: StateRange,
        destination: StateRange,
        update: NDArray[np.uint8],
        energies: NDArray[np.float64],
        packed_total: memoryview,
        signal: FloatArray,
    ) -> int:
        rows, originals = slice(segments.start, segments.stop), {}
        for segment in filter(segments.__contains__, self._conditional_segments):
            original = self._select_range(source, segments, range(segment, segment + 1))
            if np.may_share_memory(source.moments, destination.moments):
                original = StateRange(original.weights.copy(), original.moments.copy())
            originals[segment] = original
        size = kernels.optimize_segments(
            self._layout.table[rows],
            self._quantizer.signs,
            settings.scales[rows],
            reader.buffers,
            reader.cursors,
            settings.by_segment[rows],
            self._formats[rows],
            self._has_gate,
            *source,
            *destination,
            update,
            energies,
            packed_total,
            self._quantizer.axes.expand_factors(settings.scales, segments),
            signal,
            settings.by_tensor,
        )
        if size < 0:
            raise ValueError(f"a term is not a packed vector of {reader.length} integers")
        for segment, original in originals.items():
            if energies[segment - segments.start] == 0:
                output = self._select_range(destination, segments, range(segment, segment + 1))
                self._skip_segment(segment, original, output, update)
        return size

    def _skip_segment(
        self, segment: int, source: StateRange, destination: StateRange, update: NDArray[np.uint8]
    ) -> None:
        """Keep the weights and the moments, as PyTorch does for a parameter whose grad is None."""
        start, stop = self._update_offsets[segment : segment + 2]
        update[start:stop] = 0
        if len(destination.moments):
            destination.moments[:] = source.moments
        if len(destination.weights):  # As on a worker, where a weight of -0 may become +0.
            table = self._layout.table[segment : segment + 1].copy()
            table[0, WEIGHT_OFFSET_COLUMN] = 0
            formats, zeros = self._formats[segment : segment + 1], bytes(stop - start)
            kernels.update_segments(table, formats, zeros, source.weights, destination.weights)

    def limit_weight_buffers(self, count: int) -> None:
        """Free each weight vector beyond count as soon as it is unused."""
        self._weight_pool.max_retained_count = count

    def allocate_weights(self) -> FloatArray:
        return self._weight_pool.allocate_array()

    def apply_slice(
        self, segments: range, data: Buffer, weights: FloatArray, new_weights: FloatArray
    ) -> None:
        """Overwrite segments of new_weights, given their part of the update."""
        rows = slice(segments.start, segments.stop)
        kernels.update_segments(
            self._layout.table[rows], self._formats[rows], data, weights, new_weights
        )

    def apply_reversibly(
        self, segments: range, data: Buffer, weights: FloatArray, new_weights: FloatArray
    ) -> UndoRecord:
        """Like apply_slice, and return what revert_update needs."""
        rows = slice(segments.start, segments.stop)
        table = self._layout.table[rows]
        block_count = int(table[:, 1].sum()) // kernels.BLOCK_LENGTH
        shape = (block_count * kernels.MAX_BLOCK_RESIDUAL_LENGTH,)
        residuals = self._workspace.get_array("residuals", shape, np.uint16)
        arguments = (self._formats[rows], data, weights, new_weights, residuals)
        length = kernels.update_segments(table, *arguments)
        return UndoRecord(segments, data, residuals[:length].copy())

    def revert_update(
        self, records: Sequence[UndoRecord], new_weights: FloatArray, weights: FloatArray
    ) -> None:
        """Overwrite weights, which may be new_weights, with the bits from before the update."""

        def revert_slices(start: int, stop: int) -> None:
            for segments, data, residuals in records[start:stop]:
                rows = slice(segments.start, segments.stop)
                arguments = (self._formats[rows], data, new_weights, weights, residuals)
                kernels.revert_segments(self._layout.table[rows], *arguments)

        run_in_ranges(revert_slices, len(records))

    def apply_update(self, weights: FloatArray, update: Sequence[Buffer]) -> FloatArray:
        layout = self._layout
        weights = require_vector("weights", weights, np.float32, layout.parameter_count)
        if len(update) != len(self.chunk_sizes):
            raise ValueError(f"update has {len(update)} chunks, expected {len(self.chunk_sizes)}")
        new_weights = self._weight_pool.allocate_array()

        def apply_chunks(start: int, stop: int) -> None:
            for index in range(start, stop):
                self.apply_slice(self._chunk_segments[index], update[index], weights, new_weights)

        run_in_ranges(apply_chunks, len(update))
        return new_weights
