"""Selects the dense or the sparse float32 product by the zeros of the left operand."""

import numpy as np

from gradcode._native import MIN_PARALLEL_OPERATIONS, kernels, multiply_matrices
from gradcode._native.arrays import Workspace
from gradcode._native.sparse import SIZE_UNIT, estimate_density, try_multiply_sparse
from gradcode.common.parallel import raise_if_cancelled
from gradcode.schema.task import FloatArray

# Beyond these limits, packing costs more than the skipped terms (journal/design/worker-step.md).
MAX_DENSITY = 0.25
MIN_ROW_COUNT, MIN_DEPTH, MIN_COLUMN_COUNT = 128, 128, 1024

_workspace = Workspace()


def _is_sparse_faster(a: FloatArray, b: FloatArray) -> bool:
    depth, column_count = b.shape
    if len(a) < MIN_ROW_COUNT or depth < MIN_DEPTH or column_count < MIN_COLUMN_COUNT:
        return False
    if column_count % SIZE_UNIT or b.itemsize not in b.strides:
        return False
    if depth % SIZE_UNIT and depth > len(a):  # The padded copy of b would exceed the output.
        return False
    return estimate_density(a) <= MAX_DENSITY


def _try_padded_product(
    a: FloatArray, b: FloatArray, out: FloatArray, bias: FloatArray | None
) -> bool:
    if padding := -len(b) % SIZE_UNIT:
        a, b = np.pad(a, ((0, 0), (0, padding))), np.pad(b, ((0, padding), (0, 0)))
    row = np.full(b.shape[1], -0.0, np.float32) if bias is None else bias
    addend = np.broadcast_to(row, out.shape)
    return try_multiply_sparse(np.ascontiguousarray(a), b, out, addend, _workspace)


def multiply_adaptively(
    a: FloatArray, b: FloatArray, out: FloatArray, bias: FloatArray | None = None
) -> FloatArray:
    """Write the values of multiply_matrices to out and return it."""
    bias = None if bias is None else np.ascontiguousarray(bias, np.float32)
    if _is_sparse_faster(a, b) and _try_padded_product(a, b, out, bias):
        return out
    if a.size * b.shape[1] >= MIN_PARALLEL_OPERATIONS:
        return multiply_matrices(a, b, out, bias=bias)
    raise_if_cancelled()  # The setup for threads would take longer than a small product.
    kernels.multiply_matrices(a, b, out, bias, False, False, 1.0)
    return out
