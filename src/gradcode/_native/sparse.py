"""Products that skip the zeros of a ReLU layer, with the values of compute_layer.

The sizes of a weight matrix must be multiples of 32. Outputs must have contiguous rows and overlap
no input but an int16 product's addend. other_chunks are independent of a product, and run on the
threads that finish it first.
"""

from collections.abc import Sequence
from functools import partial
from math import isfinite

import numpy as np

from gradcode._native import ProductPrecision, kernels
from gradcode._native.arrays import Workspace
from gradcode._native.kernels import (
    DENSE_FACTOR,
    MASKED_FLOAT_DEPTH,
    SPARSE_FLOAT,
    SPARSE_FLOAT_DEEP,
    SPARSE_FLOAT_FACTOR,
    SPARSE_INT16,
    SPARSE_TILE_ROWS,
)
from gradcode.common.parallel import Chunk, run_chunks, run_in_chunks, run_in_ranges, split_chunks
from gradcode.schema.task import FactoredMatrix, FloatArray

SIZE_UNIT = 32  # Divides the sizes of a weight matrix.
COLUMN_UNIT = 128  # The widest panel.
# Fewer tiles or panels take less time to pack than a thread takes to wake.
MIN_PACKED_COUNT = 16
SAMPLED_ROW_COUNT = 16
MAX_DEEP_DENSITY = 0.16  # Above it, SPARSE_FLOAT_DEEP misses the first-level cache too often.
# A larger product of two float32 values is a multiple of 2^-149, so no sum underflows to -0.
MIN_TERM_MAGNITUDE = 2.0**-100
MAX_SUM_MAGNITUDE = 2.0**100  # No sum below this overflows through its rounding errors.
MASKED_UNIT_COUNT = 512  # The packed columns of this many units stay in the second-level cache.


def estimate_density(a: FloatArray) -> float:
    """Return the fraction of values other than +0 in a sample of the rows of a."""
    sample = a[:: max(len(a) // SAMPLED_ROW_COUNT, 1)]
    return int(np.count_nonzero(sample.view(np.uint32))) / max(sample.size, 1)


def _choose_float_format(a: FloatArray) -> int:
    return SPARSE_FLOAT_DEEP if estimate_density(a) <= MAX_DEEP_DENSITY else SPARSE_FLOAT


def _get_columns(start: int, stop: int) -> tuple[slice, slice]:
    return slice(None), slice(start * COLUMN_UNIT, stop * COLUMN_UNIT)


def _check_left_operand(a: FloatArray, b: FloatArray, out: FloatArray) -> None:
    if a.shape != (len(out), len(b)):
        raise ValueError(f"a has shape {a.shape}, expected {len(out), len(b)}")


def multiply_sparse(
    a: FloatArray,
    b: FloatArray,
    out: FloatArray,
    addend: FloatArray,
    precision: ProductPrecision,
    workspace: Workspace,
    other_chunks: Sequence[Chunk] = (),
) -> FloatArray:
    """Write a @ b + addend to out and return it.

    b has contiguous rows or columns. With "float32", a has contiguous rows.
    """
    sparse_format = SPARSE_INT16 if precision == "int16" else _choose_float_format(a)
    _run_sparse_product(a, b, out, addend, sparse_format, workspace, other_chunks)
    return out


def try_multiply_sparse(
    a: FloatArray, b: FloatArray, out: FloatArray, addend: FloatArray, workspace: Workspace
) -> bool:
    """Run multiply_sparse in float32, and return whether out has the bits of compute_layer.

    The result is False if b is not finite, or if out holds -0 or NaN.
    """
    return _run_sparse_product(a, b, out, addend, _choose_float_format(a), workspace, ())


def _run_sparse_product(
    a: FloatArray,
    b: FloatArray,
    out: FloatArray,
    addend: FloatArray,
    sparse_format: int,
    workspace: Workspace,
    other_chunks: Sequence[Chunk],
) -> bool:
    _check_left_operand(a, b, out)
    column_count, results = b.shape[1], []
    tile_count, size, _ = kernels.get_packed_sizes(len(a), len(b), sparse_format, column_count)
    tiles = workspace.get_array("sparse tiles", (size,), np.uint8)
    run_in_ranges(
        partial(kernels.pack_sparse_tiles, a, sparse_format, tiles), tile_count, MIN_PACKED_COUNT
    )

    def multiply_columns(start: int, stop: int) -> None:
        columns = _get_columns(start, stop)
        operands = b[columns], out[columns], addend[columns]
        results.append(kernels.multiply_sparse(tiles, sparse_format, *operands))

    run_chunks([*split_chunks(multiply_columns, -(-column_count // COLUMN_UNIT)), *other_chunks])
    return all(results)


def multiply_masked(
    a: FloatArray,
    b: FloatArray,
    out: FloatArray,
    multiplier: float,
    mask: FloatArray,
    workspace: Workspace,
    other_chunks: Sequence[Chunk] = (),
) -> FloatArray:
    """Write the int16 product multiplier * a @ b * (mask > 0) to out and return it.

    b has contiguous columns.
    """
    _check_left_operand(a, b, out)
    block_count, size = kernels.get_packed_rows_size(*a.shape)
    rows = workspace.get_array("packed rows", (size,), np.uint8)
    run_in_chunks(partial(kernels.pack_rows, a, rows), block_count)

    def multiply_columns(start: int, stop: int) -> None:
        columns = _get_columns(start, stop)
        kernels.multiply_masked(rows, b[columns], out[columns], multiplier, mask[columns])

    run_chunks([*split_chunks(multiply_columns, -(-b.shape[1] // COLUMN_UNIT)), *other_chunks])
    return out


def try_multiply_masked(
    a: FloatArray,
    b: FloatArray,
    out: FloatArray,
    multiplier: float,
    mask: FloatArray,
    workspace: Workspace,
) -> bool:
    """Write the float32 multiplier * a @ b to out where mask > 0, and mask elsewhere.

    Return whether the whole product is certainly finite. If so, the selected outputs have the bits
    of compute_layer. b has contiguous rows or columns, and mask may be out.
    """
    _check_left_operand(a, b, out)
    group_count, block_count = -(-len(a) // 32), -(-len(b) // MASKED_FLOAT_DEPTH)
    shape, peaks = (block_count, group_count, MASKED_FLOAT_DEPTH, 32), []
    groups = workspace.get_array("sample groups", shape)
    run_in_ranges(partial(kernels.pack_sample_groups, a, groups), block_count)

    def multiply_columns(start: int, stop: int) -> None:
        columns = _get_columns(start, stop)
        operands = b[columns], out[columns], multiplier, mask[columns]
        peaks.append(kernels.multiply_masked_float(groups, *operands))

    unit_count, magnitudes = -(-b.shape[1] // COLUMN_UNIT), list[tuple[float, float]]()
    chunks = split_chunks(multiply_columns, unit_count, 1, MASKED_UNIT_COUNT // COLUMN_UNIT)
    run_chunks([*chunks, lambda: magnitudes.append(kernels.measure_magnitudes(a))])
    max_term = magnitudes[0][1] * float(np.max(peaks))
    return len(b) * max_term * max(abs(multiplier), 1) < MAX_SUM_MAGNITUDE


def are_zero_terms_neutral(
    a: FloatArray, b: FloatArray, other_chunks: Sequence[Chunk] = ()
) -> bool:
    """Return whether skipping zeros certainly changes no bit of the float32 product a.T @ b."""
    magnitudes: list[tuple[float, float]] = []

    def measure_matrix(matrix: FloatArray) -> None:
        magnitudes.append(kernels.measure_magnitudes(matrix))

    run_chunks([partial(measure_matrix, a), partial(measure_matrix, b), *other_chunks])
    (a_min, a_max), (b_min, b_max) = magnitudes  # The result is symmetric.
    return isfinite(a_max + b_max) and a_min * b_min >= MIN_TERM_MAGNITUDE


def prepare_factors(
    a: FloatArray,
    b: FloatArray,
    is_transposed: bool,
    workspace: Workspace,
    name: str,
    precision: ProductPrecision = "int16",
) -> tuple[FactoredMatrix, list[Chunk]]:
    """Return the product a @ b of a sparse a, or its transpose, in workspace's array name.

    It is valid once the returned chunks, which pack a and b, have run. b has contiguous rows.
    With "float32", a has contiguous columns.
    """
    sparse_format = SPARSE_INT16 if precision == "int16" else SPARSE_FLOAT_FACTOR
    (row_count, depth), column_count = a.shape, b.shape[1]
    tile_count, tiles_size, panels_size = kernels.get_packed_sizes(
        row_count, depth, sparse_format, column_count
    )
    data = workspace.get_array(name, (tiles_size + panels_size,), np.uint8)
    matrix = FactoredMatrix(data, row_count, depth, column_count, is_transposed, sparse_format)

    def pack_range(start: int, stop: int) -> None:
        kernels.pack_sparse_tiles(a, sparse_format, data[:tiles_size], start, min(stop, tile_count))
        kernels.pack_panels(b, matrix, max(start - tile_count, 0), stop - tile_count)

    panel_count = -(-column_count // SPARSE_TILE_ROWS)
    return matrix, split_chunks(pack_range, tile_count + panel_count, MIN_PACKED_COUNT)


def copy_factors(a: FloatArray, b: FloatArray, workspace: Workspace, name: str) -> FactoredMatrix:
    """Return the dense float32 product a.T @ b, in workspace's array name."""
    values = workspace.get_array(name, (a.size + b.size,))
    np.concatenate([a.reshape(-1), b.reshape(-1)], out=values)
    return FactoredMatrix(
        values.view(np.uint8), a.shape[1], len(a), b.shape[1], False, DENSE_FACTOR
    )


def expand_factors(matrix: FactoredMatrix, out: FloatArray) -> None:
    """Write the values of matrix to the contiguous out."""
    run_in_chunks(partial(kernels.expand_bands, matrix, out), -(-len(out) // SPARSE_TILE_ROWS))
