"""Builds the next version from the sum of a step, one range of segments at a time."""

import threading
from collections.abc import Sequence
from dataclasses import dataclass, field
from math import sqrt
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradcode._native import kernels
from gradcode.common.hashing import Buffer, compute_object_digest, compute_parallel_digest
from gradcode.common.parallel import raise_if_cancelled, run_in_ranges
from gradcode.compression.axes import add_rows
from gradcode.compression.packing import locate_segments
from gradcode.schema.task import FloatArray
from gradcode.training.moments import TILE_SEGMENT_COUNT, split_tiles
from gradcode.training.numerics import Numerics, TrainingState
from gradcode.training.optimizer import EMPTY, PackedRange, Summand, TermReader, Update

MIN_TILES_PER_THREAD = 8  # Fewer take less time to fingerprint than handing them to another thread.
COARSE_NOISE_THRESHOLD = 7.5  # In standard deviations, like that which first opens a gate.


class AppliedRange(NamedTuple):
    total_parts: list[Buffer]  # Their concatenation is the packed total.
    update: memoryview
    chunk_digests: tuple[str, ...]
    square_sums: NDArray[np.float64]  # Of each segment of the total.


def compute_weights_id(parent_id: str, chunk_digests: Sequence[str]) -> str:
    """Return the identifier of the weights that an update with these chunks makes of its parent."""
    return compute_object_digest((parent_id, list(chunk_digests)))


@dataclass(frozen=True, eq=False)
class Candidate:
    """The version that a sum produces. It holds no reference to its parent's state."""

    numerics: Numerics
    state: TrainingState
    weights_id: str
    parent_id: str
    chunk_digests: tuple[str, ...]
    chunks: Update
    total_energies: NDArray[np.float64]  # The sum of squares of each segment of the total.
    packed_total: list[PackedRange]  # In the order of the segments.
    group_sums: list[NDArray[np.int32]] | None  # DIANA mode only.
    scales: FloatArray  # Of the step.
    metadata: bytes  # Likewise.
    _payloads: dict[bytes, list[memoryview]] = field(default_factory=dict)  # By their ratios.

    def compute_fingerprints(self, expanded_key: tuple[NDArray, NDArray]) -> NDArray[np.uint64]:
        """Return the total's fingerprint for each segment, given the result of expand_key."""
        table = self.numerics.layout.table
        fingerprints = np.empty(len(table), np.uint64)

        def fingerprint_ranges(start: int, stop: int) -> None:
            for segments, data in self.packed_total[start:stop]:
                rows = slice(segments.start, segments.stop)
                kernels.fingerprint_packed(table[rows], data, *expanded_key, fingerprints[rows])

        run_in_ranges(fingerprint_ranges, len(self.packed_total), MIN_TILES_PER_THREAD)
        return fingerprints

    def compute_model_digest(self) -> str:
        return compute_parallel_digest(self.state.weights.data)

    def list_total_buffers(self) -> list[memoryview]:
        """Return the buffers of encode_payload that hold the total."""
        return [part.data for part in self.packed_total]

    def encode_payload(self, ratios: FloatArray) -> list[memoryview]:
        """Return buffers whose concatenation is the stored payload. The total is not copied.

        Equal ratios give the same buffer objects, by which a staged payload is recognized.
        """
        if (key := ratios.tobytes()) not in self._payloads:
            self._payloads[key] = self.numerics.encode_payload_parts(
                self.scales, ratios, self.list_total_buffers(), self.group_sums, self.metadata
            )
        return self._payloads[key]


class StepBuilder:
    """Threads may apply disjoint ranges concurrently and in any order.

    With Numerics.needs_whole_total, a range is only measured at first, and the call that supplies
    the last one optimizes all of them and returns every chunk.
    """

    def __init__(
        self,
        numerics: Numerics,
        parent_state: TrainingState,
        parent_id: str,
        scales: FloatArray,
        metadata: bytes = b"",
    ) -> None:
        self._numerics, self._optimizer = numerics, numerics.optimizer
        self._parent, self._parent_id = parent_state, parent_id
        self._metadata, self._scales = metadata, numerics.check_scales(scales)
        self._step = self._optimizer.start_step(
            parent_state.weights,
            parent_state.moments,
            parent_state.version + 1,
            self._scales,
            parent_state.skipped_counts,
            metadata,
        )
        self._is_coarse = numerics.find_coarse_segments(scales)
        self._chunks = self._optimizer.split_update(self._step.update)
        self._chunk_digests = [""] * len(self._chunks)
        self._gradient_square_sums = np.zeros(numerics.layout.segment_count)  # For clipping.
        self._gradient_norm = 0.0
        self._lock = threading.Lock()  # Guards the members below.
        self._is_applied = np.zeros(numerics.layout.segment_count, bool)
        self._line_mean_squares = np.zeros(numerics.axes.line_count)
        self._parts_by_range: dict[range, list[PackedRange]] = {}

    def apply_range(
        self, segments: range, terms: Sequence[Summand], is_stored_form: bool = False
    ) -> list[tuple[int, memoryview]]:
        """Apply the sum of terms. Return the index and data of each update chunk that it completes.

        Each term holds exactly the given segments. If one does not, raise ValueError and count the
        range as not applied, so that it may be applied again. is_stored_form says that the only
        term is a total that a coordinator has packed. The candidate then refers to its bytes.
        """
        completed = self._add_range(segments, terms, is_stored_form)
        if self._numerics.needs_whole_total and completed:
            self._apply_clipped_total()
        return self._digest_chunks(completed)

    def read_range(self, segments: range) -> AppliedRange:
        """Return the results for the segments of one call of apply_range: whole chunks."""
        parts: list[Buffer] = [part.data for part in self._parts_by_range[segments]]
        return AppliedRange(
            parts,
            self._optimizer.get_update_slice(self._step.update, segments),
            tuple(self._chunk_digests[i] for i, _ in self._optimizer.find_chunks(segments)),
            self._step.energies[segments.start : segments.stop],
        )

    def _add_range(
        self, segments: range, terms: Sequence[Summand], is_stored_form: bool
    ) -> list[int]:
        """Return the indexes of the chunks that this range was the last to be needed for."""
        if not (terms and 0 <= segments.start < segments.stop <= len(self._is_applied)):
            raise ValueError(f"cannot apply {len(terms)} terms to segments {segments}")
        reader = TermReader(terms, self._numerics.layout.get_length(segments))
        mean_squares = np.zeros_like(self._line_mean_squares)
        parts = []
        for tile in split_tiles(segments):
            if is_stored_form:
                start = reader.cursors[0, 0]
                self._apply_tile(tile, reader, EMPTY.data, mean_squares)
                (total,) = reader.buffers
                data = memoryview(total)[start : reader.cursors[0, 0]]  # type: ignore[arg-type]
            else:
                space = self._optimizer.get_packing_buffer(tile)
                data = np.array(space[: self._apply_tile(tile, reader, space, mean_squares)]).data
            parts.append(PackedRange(tile, data))
        reader.check_end()
        with self._lock:
            if self._is_applied[segments.start : segments.stop].any():
                raise RuntimeError(f"segments {segments} overlap a range that was applied")
            self._is_applied[segments.start : segments.stop] = True
            self._parts_by_range[segments] = parts
            np.maximum(self._line_mean_squares, mean_squares, out=self._line_mean_squares)
            if self._numerics.needs_whole_total:
                return list(range(len(self._chunks))) if self._is_applied.all() else []
            return [
                index
                for index, covered in self._optimizer.find_chunks(segments)
                if self._is_applied[covered.start : covered.stop].all()
            ]

    def _list_total_parts(self) -> list[PackedRange]:
        ranges = sorted(self._parts_by_range, key=lambda segments: segments.start)
        return [part for segments in ranges for part in self._parts_by_range[segments]]

    def _apply_clipped_total(self) -> None:
        self._gradient_norm = self._optimizer.clip_gradient(self._step, self._gradient_square_sums)
        total = self._list_total_parts()

        def apply_parts(start: int, stop: int) -> None:
            for segments, data in total[start:stop]:
                raise_if_cancelled()
                reader = TermReader([data], self._numerics.layout.get_length(segments))
                self._optimizer.optimize_range(self._step, segments, reader, EMPTY.data)

        run_in_ranges(apply_parts, len(total))

    def _digest_chunks(self, completed: Sequence[int]) -> list[tuple[int, memoryview]]:
        digests = self._optimizer.compute_chunk_digests(self._step.update, list(completed))
        for index, digest in zip(completed, digests, strict=True):
            self._chunk_digests[index] = digest
        return [(index, self._chunks[index]) for index in completed]

    def apply_total(self, total: Summand) -> None:
        """Apply all segments, in parallel."""
        layout = self._numerics.layout
        offsets = (
            layout.offsets if isinstance(total, np.ndarray) else locate_segments(total, layout)
        )
        if len(total) != offsets[-1]:
            raise ValueError(f"total has length {len(total)}, expected {offsets[-1]}")
        vector = total if isinstance(total, np.ndarray) else memoryview(total)
        is_deferred = self._numerics.needs_whole_total

        def add_range(start: int, stop: int) -> None:
            term = vector[offsets[start] : offsets[stop]]
            completed = self._add_range(range(start, stop), [term], isinstance(term, memoryview))
            if not is_deferred:
                self._digest_chunks(completed)

        run_in_ranges(add_range, layout.segment_count, TILE_SEGMENT_COUNT)
        if is_deferred:
            self._apply_clipped_total()
            self._digest_chunks(range(len(self._chunks)))

    def finish(self, group_sums: Sequence[NDArray[np.int32]] | None = None) -> Candidate:
        """Return the candidate once every call of apply_range has returned."""
        if not all(self._chunk_digests):
            raise RuntimeError(f"segment {self._is_applied.argmin()} has not been applied")
        total = self._list_total_parts()
        results = (total, group_sums, self._line_mean_squares, self._gradient_norm)
        return Candidate(
            self._numerics,
            self._numerics.advance_state(self._parent, self._step, *results),
            compute_weights_id(self._parent_id, self._chunk_digests),
            self._parent_id,
            tuple(self._chunk_digests),
            self._chunks,
            self._step.energies,
            total,
            list(group_sums) if group_sums else None,
            self._scales,
            self._metadata,
        )

    def _apply_tile(
        self,
        segments: range,
        reader: TermReader,
        space: memoryview,
        mean_squares: NDArray[np.float64],
    ) -> int:
        """Pack the total into space, unless that is empty, and return its size there."""
        raise_if_cancelled()
        numerics, is_deferred = self._numerics, self._numerics.needs_whole_total
        signal, weights = EMPTY, numerics.layout.get_weight_slice(segments)
        if is_deferred or len(mean_squares):
            signal = np.empty(weights.stop - weights.start, np.float32)
        size = self._optimizer.optimize_range(
            self._step, segments, reader, space, signal, is_applied=not is_deferred
        )
        if is_deferred:
            bounds = numerics.layout.weight_offsets[segments.start + 1 : segments.stop]
            for segment, values in zip(
                segments, np.split(signal, bounds - weights.start), strict=True
            ):
                self._gradient_square_sums[segment] = add_rows(np.square(values, dtype=np.float64))
        if len(mean_squares):
            self._remove_coarse_noise(segments, signal)
            np.maximum(
                mean_squares,
                numerics.axes.measure_lines(signal, self._scales, segments),
                out=mean_squares,
            )
        return size

    def _remove_coarse_noise(self, segments: range, signal: FloatArray) -> None:
        """Zero the noise that open gates have passed at a coarse scale. It would raise levels."""
        numerics, scales = self._numerics, self._scales
        first_weight = numerics.layout.get_weight_slice(segments).start
        threshold = COARSE_NOISE_THRESHOLD * sqrt(numerics.spec.shard_count / 12)
        for index in filter(self._is_coarse.__getitem__, segments):
            start, stop = numerics.layout.weight_offsets[index : index + 2] - first_weight
            factors = numerics.axes.expand_factors(scales, range(index, index + 1))
            values = signal[start:stop]
            values[np.abs(values / factors) < np.float32(threshold) * scales[index]] = 0
