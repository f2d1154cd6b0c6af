"""Native kernels whose results are the same for every instruction set and thread count."""

import numpy as np
from numpy.typing import NDArray

from gradcode._native import kernels
from gradcode._native.kernels import get_instruction_set
from gradcode.parallel import get_thread_count, raise_if_cancelled, run_in_ranges

__all__ = ["get_instruction_set", "kernels", "multiply_matrices"]

# Below this many multiply-adds, waking a thread costs more than it saves.
MIN_PARALLEL_OPERATIONS = 1 << 24
TILE_COLUMNS = 64


def multiply_matrices(
    a: NDArray[np.float32],
    b: NDArray[np.float32],
    out: NDArray[np.float32] | None = None,
    *,
    bias: NDArray[np.float32] | None = None,
    relu: bool = False,
    accumulate: bool = False,
) -> NDArray[np.float32]:
    """Return a @ b, summed with fused multiply-adds in order of increasing depth.

    a and b may have any strides. out must have contiguous rows and overlap neither. With
    accumulate, each sum starts from out. Then bias[column] is added, and then relu is applied.
    """
    (row_count, depth), column_count = a.shape, b.shape[1]
    if accumulate and out is None:
        raise ValueError("accumulate requires out")
    result = np.empty((row_count, column_count), np.float32) if out is None else out
    if result.shape != (row_count, column_count):
        raise ValueError(f"out has shape {result.shape}, expected {(row_count, column_count)}")
    if bias is not None:
        bias = np.ascontiguousarray(bias, np.float32)
    if get_thread_count() == 1 or row_count * depth * column_count < MIN_PARALLEL_OPERATIONS:
        raise_if_cancelled()
        kernels.multiply_matrices(a, b, result, bias, relu, accumulate)
        return result

    def multiply_rows(start: int, stop: int) -> None:
        kernels.multiply_matrices(a[start:stop], b, result[start:stop], bias, relu, accumulate)

    def multiply_columns(start: int, stop: int) -> None:
        columns = slice(start * TILE_COLUMNS, stop * TILE_COLUMNS)
        column_bias = None if bias is None else bias[columns]
        output = result[:, columns]
        kernels.multiply_matrices(a, b[:, columns], output, column_bias, relu, accumulate)

    if column_count >= TILE_COLUMNS * get_thread_count():
        run_in_ranges(multiply_columns, -(-column_count // TILE_COLUMNS))
    else:
        run_in_ranges(multiply_rows, row_count)
    return result
