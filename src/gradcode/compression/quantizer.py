"""Randomized Hadamard rotation and rounding with antithetic dither."""

from collections.abc import Callable, Sequence
from functools import cache, partial
from itertools import pairwise
from math import sqrt
from typing import cast

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from gradcode._native import kernels
from gradcode._native.arrays import allocate_array, require_vector
from gradcode._native.pool import ArrayPool, map_array
from gradcode.common.hashing import derive_seed
from gradcode.common.parallel import get_thread_count, run_chunks, run_in_chunks, run_in_ranges
from gradcode.compression.axes import Axes
from gradcode.compression.layout import Layout
from gradcode.compression.quantized_shard import QuantizedShard, SliceStream, WideSegment
from gradcode.errors import InputError
from gradcode.schema.job import JobSpec
from gradcode.schema.task import FloatArray, GradientPart

# The stated bound, in units of the expected L2 error. See docs/compression.md.
ERROR_BOUND_FACTOR = 1.3
# The least scale for a shard whose samples cancel, over the RMS of its terms and the square root of
# shard_count. If all shards err alike by 2^-19 of their terms, that is a third of the bound.
MIN_SCALE_TO_CANCELLED_RMS = 2.0**-16
# Below this limit, dither alone would use most of a shard's range.
MIN_VALUE_LIMIT = 8
# With model.precision = "mixed", a shard's integers stay within the resolution of the int16
# products, whose error would otherwise exceed the bound (journal/design/mixed-precision.md).
MIXED_VALUE_LIMIT = 511
# Neighboring chunks both expand the rows at their boundary; a long chunk delays cancellation.
MIN_CHUNK_SEGMENTS = 8
MAX_CHUNK_SEGMENTS = 256
STREAMED_CHUNK_SEGMENTS = 128
# Dither and rounding add at most 1 to a segment's peak.
MAX_INT8_PEAK = 126
MAX_IDLE_VECTOR_COUNT = 4  # A worker releases the shards of a step together.
MAX_IDLE_BYTES = 128 << 20  # A leader releases more: all the shards that it has audited.


class QuantizationOverflow(Exception):
    """A quantized value in each of these segments would exceed Quantizer.value_limit.

    Or the segment's scale is below the floor of Quantizer.check_rounding_floor. Then nothing has
    been quantized, and partial_shard is None. Otherwise it has the values of the other segments.
    """

    def __init__(self, segments: list[int], partial_shard: QuantizedShard | None = None) -> None:
        super().__init__(segments)
        self.segments, self.partial_shard = segments, partial_shard


class NonFiniteGradient(Exception):
    """The gradient holds NaN or infinity, or its rotation exceeds the float32 range."""


def compute_value_limit(spec: JobSpec) -> int:
    """Return the largest magnitude of a shard's integers.

    It keeps each group sum within the range that the two digits of a part hold. A reference,
    which is clipped to the largest possible sum, takes half of that range.
    """
    repair_range = spec.code.prime * spec.code.repair_prime // 2
    if spec.config.compression.reference == "diana":
        repair_range //= 2
    limit = min(repair_range // spec.shards_per_group, (2**31 - 1) // spec.shard_count, 2**15 - 1)
    if limit < MIN_VALUE_LIMIT:
        raise InputError(
            f"coding.shards_per_group = {spec.shards_per_group} is too large for "
            f"compression.prime = {spec.code.prime}"
        )
    if spec.has_strict_bound and spec.precision == "mixed":
        return min(limit, MIXED_VALUE_LIMIT)
    return limit


def choose_storage_type(spec: JobSpec) -> np.dtype:
    """Return the type of nearly all of a shard's stored values."""
    # Without a reference, the scales keep a whole group's sum within half of the prime.
    is_narrow = spec.code.prime < 256 and spec.config.compression.reference != "diana"
    return np.dtype(np.int8 if is_narrow else np.int16)


def measure_energies(layout: Layout, values: NDArray[np.int32]) -> NDArray[np.float64]:
    """Return the sum of squares of each segment."""
    values = require_vector("values", values, np.int32, layout.padded_length)
    energies = np.empty(layout.segment_count)
    run_in_ranges(
        lambda start, stop: kernels.measure_energies(
            layout.table[start:stop], values, energies[start:stop]
        ),
        layout.segment_count,
    )
    return energies


def is_gradient_zero(energies: FloatArray) -> bool:
    """Return whether Quantizer.mark_zero_shard has marked all of energies[shard, segment]."""
    return bool(np.signbit(energies).all())


def _list_runs(slices: Sequence[range]) -> list[range]:
    """Return the indexes of each run of adjacent slices that one kernel call quantizes."""
    max_length = min(STREAMED_CHUNK_SEGMENTS, sum(map(len, slices)) // (4 * get_thread_count()))
    starts = [0]
    for index, (previous, segments) in enumerate(pairwise(slices), 1):
        if segments.start != previous.stop or segments.stop - slices[starts[-1]].start > max_length:
            starts.append(index)
    return [range(*bounds) for bounds in pairwise([*starts, len(slices)])]


class Quantizer:
    """Maps gradients to integers and back. The rotation is fixed by the job's seed.

    The scales of a step are one vector: a scale for each segment, then a factor for each line.
    """

    def __init__(self, spec: JobSpec) -> None:
        self.spec = spec
        self.layout = Layout(spec.inputs.regions)
        self.axes = Axes(spec, self.layout)
        self.scale_count = self.layout.segment_count + self.axes.line_count
        self.value_limit = compute_value_limit(spec)
        length = self.layout.padded_length
        dtype = choose_storage_type(spec)
        idle_count = max(MAX_IDLE_VECTOR_COUNT, MAX_IDLE_BYTES // (dtype.itemsize * length))
        self._value_pool = ArrayPool(length, dtype, idle_count)
        sign_hash = blake3(f"rotation signs {spec.config.seed}".encode())
        self.signs = np.frombuffer(sign_hash.digest(kernels.SIGN_TABLE_SIZE), np.uint32)

    def release_idle_shards(self) -> None:
        self._value_pool.reserve_arrays(0)

    def check_scales(self, scales: FloatArray) -> FloatArray:
        scales = require_vector("scales", scales, np.float32, self.scale_count)
        if not ((scales > 0) & (scales < np.inf)).all():
            raise ValueError("scales must be positive and finite")
        return scales

    def check_rounding_floor(self, scales: FloatArray, cancelled_term_rms: float) -> None:
        """Raise QuantizationOverflow for scales whose bound may not cover a shard's rounding."""
        floor = MIN_SCALE_TO_CANCELLED_RMS * sqrt(self.spec.shard_count) * cancelled_term_rms
        if (is_below := scales[: self.layout.segment_count].astype(np.float64) < floor).any():
            raise QuantizationOverflow(np.flatnonzero(is_below).tolist())

    def check_peaks(
        self, peaks: FloatArray, shard: int, get_partial_shard: Callable[[], QuantizedShard]
    ) -> None:
        """peaks has each segment's largest magnitude before rounding, or NaN if not finite."""
        if np.isnan(peaks).any():
            raise NonFiniteGradient(f"the gradient of shard {shard} is not finite")
        if (overflows := peaks > self.value_limit - 1).any():
            raise QuantizationOverflow(np.flatnonzero(overflows).tolist(), get_partial_shard())

    def mark_zero_shard(self, peaks: FloatArray, energies: FloatArray) -> None:
        """Set the energies of a shard whose gradient is exactly zero to -0.0.

        A gradient far below the scale rounds to zeros too. The sign enters the signed summary,
        and changes no arithmetic.
        """
        if self.spec.rules.marks_zero_shards and not (peaks.any() or energies.any()):
            energies[:] = -0.0

    def derive_dither_seed(self, version: int, shard: int) -> int:
        """Two shards share a seed. The odd one negates its dither."""
        return derive_seed("dither", self.spec.config.seed, int(version), int(shard) // 2)

    def apply_factors(
        self, operation: np.ufunc, vector: NDArray, scales: FloatArray, output: NDArray
    ) -> None:
        """Write operation(vector, the product of each weight's row and column factors)."""

        def apply_range(start: int, stop: int) -> None:
            for segment in range(start, stop):
                segments = range(segment, segment + 1)
                weights = self.layout.get_weight_slice(segments)
                factors = self.axes.expand_factors(scales, segments)
                with np.errstate(all="ignore"):  # The caller checks that the result is finite.
                    operation(vector[weights], factors, out=output[weights])

        run_in_ranges(apply_range, self.layout.segment_count, MIN_CHUNK_SEGMENTS)

    def quantize(
        self, gradient: FloatArray, version: int, shard: int, scales: FloatArray
    ) -> QuantizedShard:
        gradient = require_vector("gradient", gradient, np.float32, self.layout.parameter_count)
        return self.quantize_parts([gradient], version, shard, scales)

    def quantize_parts(
        self,
        parts: Sequence[GradientPart],
        version: int,
        shard: int,
        scales: FloatArray,
        stream: SliceStream | None = None,
    ) -> QuantizedShard:
        """Quantize the gradient that is the concatenation of the contiguous parts."""
        layout, scales = self.layout, self.check_scales(scales)
        if (size := sum(part.size for part in parts)) != layout.parameter_count:
            raise ValueError(f"parts has {size} values, expected {layout.parameter_count}")
        if self.axes.line_count:  # Only a task without factored parts has lines.
            scaled = np.concatenate(cast(Sequence[FloatArray], parts))
            self.apply_factors(np.divide, scaled, scales, scaled)
            parts = [scaled]
        energies, peaks = (np.empty(layout.segment_count, np.float32) for _ in range(2))
        dither_seed = self.derive_dither_seed(version, shard)

        def quantize_range(values: NDArray, start: int, stop: int) -> None:
            rows = slice(start, stop)
            kernels.quantize_segments(
                layout.table[rows],
                self.signs,
                scales[rows],
                tuple(parts),
                dither_seed,
                shard % 2 == 1,
                values,
                values.itemsize,
                energies[rows],
                peaks[rows],
            )

        def quantize_all(values: NDArray) -> None:
            function = partial(quantize_range, values)
            run_in_chunks(function, layout.segment_count, MIN_CHUNK_SEGMENTS, MAX_CHUNK_SEGMENTS)

        values, wide_segments = self._value_pool.allocate_array(), dict[int, WideSegment]()
        result = QuantizedShard(values, energies, wide_segments=wide_segments)
        get_wide_values = cache(partial(map_array, layout.padded_length, np.int16))

        def find_wide_segments(start: int, stop: int) -> list[int]:
            is_wide = (peaks[start:stop] > MAX_INT8_PEAK) & (result.stored_values.itemsize == 1)
            is_wide &= peaks[start:stop] <= self.value_limit - 1
            return cast(list[int], (start + np.flatnonzero(is_wide)).tolist())

        def quantize_wide_segments(indexes: Sequence[int]) -> None:
            wide_values = get_wide_values()
            for run in np.split(indexes, np.flatnonzero(np.diff(indexes) > 1) + 1):
                quantize_range(wide_values, run[0], run[-1] + 1)
            for index in indexes:
                start, stop = layout.offsets[index : index + 2].tolist()
                wide_segments[index] = WideSegment(start, wide_values[start:stop])

        def quantize_slices(stream: SliceStream, indexes: range) -> None:
            start, stop = stream.slices[indexes[0]].start, stream.slices[indexes[-1]].stop
            quantize_range(result.stored_values, start, stop)
            for index in indexes:
                start, stop = stream.slices[index].start, stream.slices[index].stop
                if (peaks[start:stop] <= self.value_limit - 1).all():
                    if wide_indexes := find_wide_segments(start, stop):
                        quantize_wide_segments(wide_indexes)
                    stream.on_slice(result, index)

        def complete_partial_shard() -> QuantizedShard:
            indexes = find_wide_segments(0, layout.segment_count)
            if indexes := [index for index in indexes if index not in wide_segments]:
                quantize_wide_segments(indexes)
            return result

        if stream:
            run_chunks([partial(quantize_slices, stream, run) for run in _list_runs(stream.slices)])
        else:
            quantize_all(values)
        self.check_peaks(peaks, shard, complete_partial_shard)
        self.mark_zero_shard(peaks, energies)
        if stream or not (wide_indexes := find_wide_segments(0, layout.segment_count)):
            return result
        # Without a stream, a shard never takes more than two bytes a value.
        if 2 * layout.get_length(wide_indexes) > layout.padded_length:
            del values
            result = QuantizedShard(get_wide_values(), energies)
            self._value_pool.release_surplus_arrays()
            quantize_all(result.stored_values)
            return result
        run_in_chunks(
            lambda start, stop: quantize_wide_segments(wide_indexes[start:stop]),
            len(wide_indexes),
            MIN_CHUNK_SEGMENTS,
            MAX_CHUNK_SEGMENTS,
        )
        return result

    def dequantize(self, total: NDArray[np.int32], version: int, scales: FloatArray) -> FloatArray:
        layout, scales = self.layout, self.check_scales(scales)
        total = require_vector("total", total, np.int32, layout.padded_length)
        gradient = allocate_array(layout.parameter_count, np.float32)
        run_in_ranges(
            lambda start, stop: kernels.dequantize_segments(
                layout.table[start:stop], self.signs, scales[start:stop], total, gradient
            ),
            layout.segment_count,
        )
        if self.axes.line_count:
            self.apply_factors(np.multiply, gradient, scales, gradient)
        return gradient

    def compute_error_bounds(self, scales: FloatArray) -> NDArray[np.float64]:
        """Return the bound on each segment's L2 distance from the true full gradient.

        Each weight's distance is in units of its row and column factors.
        """
        scales = scales[: self.layout.segment_count]
        expected_errors = np.sqrt(self.spec.shard_count * self.layout.lengths / 12) * scales
        return np.asarray(ERROR_BOUND_FACTOR * expected_errors, np.float64)

    def measure_errors(
        self, total: NDArray[np.int32], version: int, scales: FloatArray, true_gradient: NDArray
    ) -> NDArray[np.float64]:
        errors = np.subtract(self.dequantize(total, version, scales), true_gradient, dtype=float)
        if self.axes.line_count:
            self.apply_factors(np.divide, errors, scales, errors)
        return np.sqrt(np.add.reduceat(errors * errors, self.layout.weight_offsets[:-1]))
