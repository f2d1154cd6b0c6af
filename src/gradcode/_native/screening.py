"""A float32 product that an int8 estimate restricts to the outputs that may be positive.

The sizes of the weight matrix must be multiples of 32. screening.h states the bound.
"""

from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradcode._native import kernels
from gradcode._native.arrays import Workspace
from gradcode._native.kernels import SCREEN_PANEL_COLUMNS, SCREEN_SLACK_DIVISOR
from gradcode._native.pool import ArrayPool
from gradcode._native.sparse import try_multiply_masked
from gradcode.common.parallel import run_in_chunks, run_in_ranges
from gradcode.schema.task import FloatArray

MIN_CHUNK_ROWS = 16


class ScreenedRows(NamedTuple):
    """For each row of a screened product, how its omitted outputs relate to their true values.

    Both are NaN for a row whose magnitudes are out of range. It has no omitted output.
    """

    slacks: NDArray[np.float64]  # Each omitted output is at most -slack.
    max_distances: NDArray[np.float64]  # The L2 distance from the true values, which are lower.


def create_screen_pool(shape: tuple[int, int], max_idle_count: int) -> ArrayPool:
    depth, column_count = shape
    length = depth * -(-column_count // SCREEN_PANEL_COLUMNS) * SCREEN_PANEL_COLUMNS
    return ArrayPool(length, np.uint8, max_idle_count)


class Screen:
    """A weight matrix in bytes. Its dither is random, since no exact output depends on it."""

    def __init__(self, matrix: FloatArray, pool: ArrayPool) -> None:
        depth, column_count = matrix.shape
        self._bytes = pool.allocate_array()
        # The kernel replaces the first row by the scales.
        self._vectors = np.random.default_rng().random((3, depth), np.float32) - np.float32(0.5)
        self.row_energies = np.empty(depth)  # As from sum_row_squares.
        column_sums: list[FloatArray] = []

        def round_rows(start: int, stop: int) -> None:
            column_sums.append(sums := np.zeros((2, column_count), np.float32))
            outputs = self._vectors, self._bytes, self.row_energies, sums
            kernels.round_screen_weights(matrix, *outputs, start, stop)

        run_in_chunks(round_rows, depth // 4, MIN_CHUNK_ROWS)
        energies, self._column_offsets = np.sum(column_sums, axis=0)
        self._column_norms = np.sqrt(energies)

    def try_multiply(
        self,
        a: FloatArray,
        matrix: FloatArray,
        out: FloatArray,
        multiplier: float,
        workspace: Workspace,
    ) -> ScreenedRows | None:
        """Write multiplier * a @ matrix to out, or return None if that may not be finite.

        An output has the bits of multiply_matrices, or is omitted and has a negative upper bound.
        multiplier must be positive.
        """
        sample_bytes = workspace.get_array("screen samples", a.shape, np.int8)
        rows = np.empty((len(a), 4), np.float32)  # Each is a ScreenRow of kernels.h.
        margin_energies: list[NDArray[np.float64]] = []

        def round_samples(start: int, stop: int) -> None:
            outputs = sample_bytes[start:stop], rows[start:stop]
            kernels.round_screen_samples(a[start:stop], self._vectors, *outputs)

        screen_outputs = partial(kernels.screen_outputs, sample_bytes, rows)

        def screen_panels(start: int, stop: int) -> None:
            columns = slice(start * SCREEN_PANEL_COLUMNS, stop * SCREEN_PANEL_COLUMNS)
            margin_energies.append(energies := np.zeros(len(a)))
            panels = self._bytes[columns.start * len(matrix) : columns.stop * len(matrix)]
            column_statistics = self._column_norms[columns], self._column_offsets[columns]
            screen_outputs(panels, *column_statistics, multiplier, out[:, columns], energies)

        run_in_ranges(round_samples, len(a), MIN_CHUNK_ROWS)
        run_in_chunks(screen_panels, -(-out.shape[1] // SCREEN_PANEL_COLUMNS))
        if not try_multiply_masked(a, matrix, out, multiplier, out, workspace):
            return None
        slacks = rows[:, :2].prod(axis=1, dtype=np.float64) * multiplier / SCREEN_SLACK_DIVISOR
        return ScreenedRows(slacks, 2 * np.sqrt(np.sum(margin_energies, axis=0)))
