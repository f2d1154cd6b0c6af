"""The rows and columns of a model's tensors, each with a factor that is applied before rotation.

The rotation spreads a segment's noise evenly, and Adam divides each weight's gradient by its own
magnitude. So the gradient is first divided by the factors, which gives its values similar sizes.
A line is one row or column, or a few adjacent ones of a very long axis.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradcode._native.kernels import MAX_SEGMENT_LENGTH
from gradcode.compression.layout import Layout
from gradcode.schema.job import JobSpec, Region
from gradcode.schema.task import FloatArray

# Each line adds four bytes to the plan of every step.
MAX_LINE_COUNT = 20_000
MAX_COLUMN_RATIO = 256.0


class Rectangle(NamedTuple):
    """Whole rows, or a part of one row, of a tensor within one segment."""

    weights: slice
    row_lines: NDArray[np.int32]
    column_lines: NDArray[np.int32]
    # The most values of one row, and of one column, that a segment holds of this tensor.
    row_value_count: int
    column_value_count: int

    def view(self, values: FloatArray, first_weight: int) -> FloatArray:
        part = values[self.weights.start - first_weight : self.weights.stop - first_weight]
        return part.reshape(len(self.row_lines), len(self.column_lines))


def _list_region_shapes(region: Region) -> list[tuple[int, int]]:
    row_length = region.row_length or region.size
    shapes = region.shapes or ((region.size // row_length, row_length),)
    if (size := sum(rows * columns for rows, columns in shapes)) != region.size:
        raise ValueError(f"region {region.name} has size {region.size}, but shapes of size {size}")
    return [shape for shape in shapes if all(shape)]


def list_shapes(spec: JobSpec) -> list[tuple[int, int]]:
    """Return the shape of every tensor, or nothing for a job without axis factors."""
    regions = spec.inputs.regions
    has_shapes = any(region.shapes or region.kind == "state" for region in regions)
    # A DIANA reference is a rotated vector, which a change of the factors would invalidate.
    has_reference = spec.config.compression.reference == "diana"
    if not spec.rules.has_axis_factors or not has_shapes or has_reference:
        return []
    return [shape for region in regions for shape in _list_region_shapes(region)]


def _choose_line_counts(lengths: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the lines of each axis: its length, with the longest limited to fit MAX_LINE_COUNT."""
    limit = MAX_LINE_COUNT
    while limit > 1 and np.minimum(lengths, limit).sum() > MAX_LINE_COUNT:
        limit = limit * 15 // 16
    return np.minimum(lengths, limit)


def _split_rectangles(start: int, stop: int, row_length: int) -> Iterator[tuple[slice, slice]]:
    """Yield the rows and columns of the rectangles that cover a range of a tensor's values."""
    while start < stop:
        row, column = divmod(start, row_length)
        width = min(row_length - column, stop - start)
        height = (stop - start) // row_length if width == row_length else 1
        yield slice(row, row + height), slice(column, column + width)
        start += height * width


class Axes:
    """Axis 2i is the rows of tensor i, and axis 2i + 1 its columns."""

    def __init__(self, spec: JobSpec, layout: Layout) -> None:
        self._layout = layout
        shapes = list_shapes(spec)
        lengths = np.array(shapes, np.int64).ravel()
        self.line_counts = _choose_line_counts(lengths)
        self.line_count = int(self.line_counts.sum())
        self.first_lines = self.line_counts.cumsum() - self.line_counts
        lines = [
            (first + np.arange(length) * count // length).astype(np.int32)
            for first, count, length in zip(
                self.first_lines, self.line_counts, lengths, strict=True
            )
        ]
        self._rectangles: list[list[Rectangle]] = [[] for _ in range(layout.segment_count)]
        offset = 0
        region_stops = np.cumsum([region.size for region in spec.inputs.regions])
        is_state, is_state_vector = [], []
        for row_lines, column_lines in zip(lines[::2], lines[1::2], strict=True):
            self._add_tensor(offset, row_lines, column_lines)
            region = spec.inputs.regions[region_stops.searchsorted(offset, "right")]
            is_state += [region.kind == "state"] * 2
            is_state_vector += [False, region.kind == "state" and len(row_lines) == 1]
            offset += len(row_lines) * len(column_lines)
        self.is_state_vector = np.array(is_state_vector, bool)  # Per axis.
        self.is_state_line = np.repeat(np.array(is_state, bool), self.line_counts)

    def _add_tensor(self, offset: int, row_lines: NDArray, column_lines: NDArray) -> None:
        bounds, row_length = self._layout.weight_offsets, len(column_lines)
        start, end = offset, offset + len(row_lines) * row_length
        counts = (
            min(row_length, MAX_SEGMENT_LENGTH),
            min(len(row_lines), -(-MAX_SEGMENT_LENGTH // row_length)),
        )
        while start < end:
            segment = int(bounds.searchsorted(start, "right")) - 1
            stop = min(int(bounds[segment + 1]), end)
            for rows, columns in _split_rectangles(start - offset, stop - offset, row_length):
                lines = row_lines[rows], column_lines[columns]
                weights = slice(start, start + len(lines[0]) * len(lines[1]))
                self._rectangles[segment].append(Rectangle(weights, *lines, *counts))
                start = weights.stop

    def _list_rectangles(self, segments: range) -> list[Rectangle]:
        return [rectangle for segment in segments for rectangle in self._rectangles[segment]]

    def expand_factors(self, scales: FloatArray, segments: range) -> FloatArray:
        """Return the factor of each weight of segments, or an empty array if there are no lines."""
        if not self.line_count:
            return scales[:0]
        line_factors = scales[self._layout.segment_count :]
        weights = self._layout.get_weight_slice(segments)
        factors = np.empty(weights.stop - weights.start, np.float32)
        for rectangle in self._list_rectangles(segments):
            rows, columns = line_factors[rectangle.row_lines], line_factors[rectangle.column_lines]
            np.multiply(rows[:, None], columns, out=rectangle.view(factors, weights.start))
        return factors

    def measure_lines(
        self,
        gradient: FloatArray,
        scales: FloatArray,
        segments: range,
        max_ratio: float = MAX_COLUMN_RATIO,
    ) -> NDArray[np.float64]:
        """Return each line's largest mean square in one of segments, whose weights gradient holds.

        A matrix's rows are measured after division by the column factors in scales. Otherwise a
        small block of a block-diagonal matrix would be enlarged twice, and drown the others.
        A column whose sum of squares is over max_ratio times its prediction gets a larger divisor,
        so that its jump does not raise every row.
        A maximum over segments is the same however a step's segments are divided into ranges.
        """
        mean_squares = np.zeros(self.line_count)
        factor_squares = np.square(scales[self._layout.segment_count :], dtype=np.float64)
        first_weight = self._layout.get_weight_slice(segments).start
        for rectangle in self._list_rectangles(segments):
            squares = np.square(rectangle.view(gradient, first_weight), dtype=np.float64)
            rows, columns = add_rows(squares.T), add_rows(squares)
            if rectangle.column_value_count > 1:
                least_divisors = columns / (
                    max_ratio * add_rows(factor_squares[rectangle.row_lines])
                )
                divisors = np.maximum(factor_squares[rectangle.column_lines], least_divisors)
                rows = np.maximum(rows, add_rows((squares / divisors).T))
            np.maximum.at(mean_squares, rectangle.row_lines, rows / rectangle.row_value_count)
            np.maximum.at(
                mean_squares, rectangle.column_lines, columns / rectangle.column_value_count
            )
        return mean_squares


def add_rows(values: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return values.sum(axis=0), with one order of additions on every CPU and NumPy release."""
    while (count := len(values)) > 1:
        sums = values[: count // 2] + values[(count + 1) // 2 :]
        if count % 2:
            sums[0] += values[count // 2]
        values = sums
    return values[0]
