"""Selects the dense or the sparse float32 product by the zeros of the left operand."""

import numpy as np

from gradcode._native import multiply_matrices
from gradcode._native.arrays import Workspace
from gradcode._native.sparse import SIZE_UNIT, multiply_sparse
from gradcode.schema.task import FloatArray

# Beyond these limits, packing costs more than the skipped terms (journal/design/worker-step.md).
MAX_DENSITY = 0.25
MIN_ROW_COUNT, MIN_DEPTH, MIN_COLUMN_COUNT = 128, 128, 1024
SAMPLED_ROW_COUNT = 16
# A smaller factor may underflow to -0, whose sign a later zero term would change.
MIN_MAGNITUDE = 2.0**-60

_workspace = Workspace()


def _is_sparse_faster(a: FloatArray, b: FloatArray) -> bool:
    depth, column_count = b.shape
    if len(a) < MIN_ROW_COUNT or depth < MIN_DEPTH or column_count < MIN_COLUMN_COUNT:
        return False
    if column_count % SIZE_UNIT or b.itemsize not in b.strides:
        return False
    if depth % SIZE_UNIT and depth > len(a):  # The padded copy of b would exceed the output.
        return False
    sample = a[:: len(a) // SAMPLED_ROW_COUNT]
    return bool(np.count_nonzero(sample.view(np.uint32)) <= MAX_DENSITY * sample.size)


def _are_zero_terms_neutral(a: FloatArray, b: FloatArray) -> bool:
    has_tiny_value = ((np.abs(a) < MIN_MAGNITUDE) & (a != 0)).any()
    return not has_tiny_value and bool(np.isfinite(b.max()) and np.isfinite(b.min()))


def multiply_adaptively(
    a: FloatArray, b: FloatArray, out: FloatArray, bias: FloatArray | None = None
) -> FloatArray:
    """Write the values of multiply_matrices to out and return it."""
    if not (_is_sparse_faster(a, b) and _are_zero_terms_neutral(a, b)):
        return multiply_matrices(a, b, out, bias=bias)
    if padding := -len(b) % SIZE_UNIT:
        a, b = np.pad(a, ((0, 0), (0, padding))), np.pad(b, ((0, padding), (0, 0)))
    row = np.full(b.shape[1], -0.0, np.float32) if bias is None else np.ascontiguousarray(bias)
    addend = np.broadcast_to(row, out.shape)
    return multiply_sparse(np.ascontiguousarray(a), b, out, addend, "float32", _workspace)
