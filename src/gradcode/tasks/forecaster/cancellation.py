"""The size of the terms of a gradient whose samples cancel, which sets a floor on its scales."""

import threading
from math import fsum, inf, sqrt

import numpy as np
from numpy.typing import NDArray

from gradcode._native.branches import sum_row_squares
from gradcode._native.kernels import MIN_SEGMENT_LENGTH
from gradcode.schema.task import FloatArray

# Samples cancel if their sum has less than this fraction of the norm of independent samples' sum.
MAX_CANCELLED_NORM_RATIO = 1 / 16


class CancellationMeter(threading.local):
    """Measures this thread's last gradient, if its samples cancel in the output matrix.

    The rounding error is then proportional to max_term_rms, not to the gradient. Workers must agree
    on the value, so every operation has a fixed order.
    """

    # The largest RMS that a matrix's gradient would have if its samples' gradients were parallel.
    max_term_rms = 0.0

    def measure_output(self, state: FloatArray, slopes: FloatArray, gradient: FloatArray) -> None:
        """Start a gradient. max_term_rms stays zero unless its samples cancel."""
        self.measure_output_energies(sum_row_squares(state), slopes, sum_row_squares(gradient))

    def measure_output_energies(
        self, state_energies: NDArray, slopes: FloatArray, gradient_energies: NDArray
    ) -> None:
        """Like measure_output, given sum_row_squares of state and of gradient."""
        with np.errstate(invalid="ignore"):
            energies = state_energies * sum_row_squares(slopes)
        size = len(gradient_energies) * slopes.shape[1]
        limit = MAX_CANCELLED_NORM_RATIO * sqrt(fsum(energies))
        is_cancelled = sqrt(fsum(gradient_energies)) < limit < inf
        self.max_term_rms = fsum(np.sqrt(energies)) / sqrt(size) if is_cancelled else 0.0

    def measure_product(self, inputs: FloatArray, slopes: FloatArray) -> None:
        """Include the gradient inputs.T @ slopes."""
        if self.max_term_rms:
            with np.errstate(invalid="ignore"):
                norms = np.sqrt(sum_row_squares(inputs) * sum_row_squares(slopes))
            if (rms := fsum(norms) / sqrt(inputs.shape[1] * slopes.shape[1])) < inf:
                self.max_term_rms = max(self.max_term_rms, rms)

    def measure_embedding(self, rows: FloatArray) -> None:
        """Include the gradient of a table. All of rows may lie in its shortest segment."""
        if self.max_term_rms:
            row_count = MIN_SEGMENT_LENGTH // rows.shape[1]
            self.measure_product(np.eye(1, row_count, dtype=np.float32).repeat(len(rows), 0), rows)
