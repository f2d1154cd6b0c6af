"""Kernels for branches that float32 cannot resolve. Matrices must have contiguous rows."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradcode._native import kernels
from gradcode._native.arrays import Workspace, allocate_array
from gradcode.common.parallel import run_in_chunks, run_in_ranges
from gradcode.schema.task import FloatArray

# Fewer values take less time to read than a thread takes to wake.
MIN_PARALLEL_VALUES = 1 << 18
MIN_REDUCED_VALUES = 1 << 20
MIN_FLOAT64_PANELS = 8  # Shorter runs of a row are read slowly.
PANEL_COLUMNS = 64  # The widest panel of the float64 product.


class Ties(NamedTuple):
    rows: NDArray[np.intp]  # The rows that have a tie.
    is_tie: NDArray[np.bool_]  # For each value of those rows.


def _reduce_rows(
    kernel: Callable[[FloatArray, NDArray], None], a: FloatArray, out: NDArray
) -> NDArray:
    min_row_count = -(-MIN_REDUCED_VALUES // max(a.shape[1], 1))
    run_in_ranges(lambda start, stop: kernel(a[start:stop], out[start:stop]), len(a), min_row_count)
    return out


def sum_row_squares(a: FloatArray) -> NDArray[np.float64]:
    """Return the sum of squares of each row, in float32 precision."""
    return _reduce_rows(kernels.sum_row_squares, a, np.empty(len(a)))


def find_row_minima(a: FloatArray) -> FloatArray:
    """Return the least magnitude in each row."""
    return _reduce_rows(kernels.find_row_minima, a, np.empty(len(a), np.float32))


def rectify_rows(a: FloatArray, tolerance: float, workspace: Workspace) -> Ties:
    """Apply ReLU in place. A tie had a magnitude below tolerance times its row's RMS."""
    has_tie, is_tie = np.empty(len(a), bool), workspace.get_array("ties", a.shape, bool)

    def rectify_range(start: int, stop: int) -> None:
        kernels.rectify_rows(a[start:stop], tolerance, has_tie[start:stop], is_tie[start:stop])

    run_in_ranges(rectify_range, len(a), -(-MIN_PARALLEL_VALUES // a.shape[1]))
    (rows,) = has_tie.nonzero()
    return Ties(rows, is_tie[rows])


def multiply_float64(a: NDArray[np.float64], b: FloatArray) -> NDArray[np.float64]:
    """Return a @ b, summed in float64 in order of increasing depth. It suits an a of few rows."""
    a, result = np.ascontiguousarray(a, np.float64), np.empty((len(a), b.shape[1]))

    def multiply_columns(start: int, stop: int) -> None:
        columns = slice(start * PANEL_COLUMNS, stop * PANEL_COLUMNS)
        sums = allocate_array(result[:, columns].shape, np.float64)
        sums.fill(0)
        kernels.multiply_float64(a, len(a), b[:, columns], sums)
        result[:, columns] = sums

    min_panel_count = max(-(-MIN_PARALLEL_VALUES // (len(b) * PANEL_COLUMNS)), MIN_FLOAT64_PANELS)
    run_in_chunks(multiply_columns, -(-b.shape[1] // PANEL_COLUMNS), min_panel_count)
    return result
