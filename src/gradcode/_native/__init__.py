"""Native kernels whose results are the same for every instruction set and thread count."""

from collections.abc import Callable
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from gradcode._native import kernels
from gradcode._native.arrays import allocate_array
from gradcode._native.kernels import get_instruction_set
from gradcode.common.parallel import (
    get_thread_count,
    raise_if_cancelled,
    run_in_chunks,
    run_in_ranges,
)

__all__ = [
    "ProductPrecision",
    "compute_layer",
    "get_instruction_set",
    "kernels",
    "multiply_matrices",
]

# Below this many multiply-adds, waking a thread costs more than it saves.
MIN_PARALLEL_OPERATIONS = 1 << 24
TILE_COLUMNS = 64

Matrix = NDArray[np.float32]
ProductPrecision = Literal["int16", "float32"]


def _prepare_output(a: Matrix, b: Matrix, out: Matrix | None) -> Matrix:
    shape = len(a), b.shape[1]
    if out is not None and out.shape != shape:
        raise ValueError(f"out has shape {out.shape}, expected {shape}")
    return allocate_array(shape, np.float32) if out is None else out


def _run_product(multiply_part: Callable[[slice, slice], None], a: Matrix, b: Matrix) -> None:
    """Call multiply_part(rows, columns) on parts that cover the output, on all threads."""
    (row_count, depth), column_count = a.shape, b.shape[1]
    whole = slice(None)

    def multiply_columns(start: int, stop: int) -> None:
        multiply_part(whole, slice(start * TILE_COLUMNS, stop * TILE_COLUMNS))

    if get_thread_count() == 1 or row_count * depth * column_count < MIN_PARALLEL_OPERATIONS:
        raise_if_cancelled()
        multiply_part(whole, whole)
    elif column_count >= TILE_COLUMNS * get_thread_count():
        run_in_chunks(multiply_columns, -(-column_count // TILE_COLUMNS))
    else:
        run_in_ranges(lambda start, stop: multiply_part(slice(start, stop), whole), row_count)


def multiply_matrices(
    a: Matrix,
    b: Matrix,
    out: Matrix | None = None,
    *,
    bias: Matrix | None = None,
    relu: bool = False,
    accumulate: bool = False,
    multiplier: float = 1.0,
) -> Matrix:
    """Return a @ b, summed with fused multiply-adds in order of increasing depth.

    a and b may have any strides. out must have contiguous rows and overlap neither. With
    accumulate, each sum starts from out. Then multiplier, bias[column] and relu apply in turn.
    """
    if accumulate and out is None:
        raise ValueError("accumulate requires out")
    result = _prepare_output(a, b, out)
    if bias is not None:
        bias = np.ascontiguousarray(bias, np.float32)

    def multiply_part(rows: slice, columns: slice) -> None:
        part_bias = None if bias is None else bias[columns]
        output = result[rows, columns]
        kernels.multiply_matrices(
            a[rows], b[:, columns], output, part_bias, relu, accumulate, multiplier
        )

    _run_product(multiply_part, a, b)
    return result


def compute_layer(
    a: Matrix,
    b: Matrix,
    out: Matrix | None = None,
    *,
    precision: ProductPrecision,
    multiplier: float = 1.0,
    addend: Matrix | None = None,
    relu: bool = False,
    mask: Matrix | None = None,
) -> Matrix:
    """Return multiplier * a @ b + addend, then relu, then times (mask > 0).

    With precision "int16", each row of a and column of b is rounded to integers within +-2047,
    with one scale per block of at most 512 values. A non-finite value makes the outputs of its row
    or column NaN. out, addend and mask must have contiguous rows, and out must overlap no input.
    """
    if precision == "float32":
        result = multiply_matrices(a, b, out, relu=relu and addend is None, multiplier=multiplier)
        if addend is not None:
            result += addend
            if relu:
                np.maximum(result, 0, out=result)
        if mask is not None:
            result *= mask > 0
        return result
    result = _prepare_output(a, b, out)

    def multiply_part(rows: slice, columns: slice) -> None:
        part_addend = None if addend is None else addend[rows, columns]
        part_mask = None if mask is None else mask[rows, columns]
        output = result[rows, columns]
        kernels.multiply_int16(
            a[rows], b[:, columns], output, multiplier, part_addend, relu, part_mask
        )

    _run_product(multiply_part, a, b)
    return result
