"""Selects the float32 products of a block that skip the zeros of its hidden layer.

The selection changes only the time, never a bit (journal/design/sparse-products.md).
"""

from math import inf
from typing import NamedTuple

from gradcode._native.sparse import estimate_density
from gradcode.schema.config import Precision
from gradcode.schema.task import FloatArray

# Below these sizes, packing costs more than the skipped terms.
MIN_SAMPLE_COUNT, MIN_HIDDEN_WIDTH = 32, 512


class DensityLimits(NamedTuple):
    """The largest fraction of active units at which each sparse kernel is faster."""

    product: float
    factors: float
    mask: float


class SparseKernels(NamedTuple):
    uses_product: bool = False  # For the forward `down` product and the state gradient.
    uses_factors: bool = False  # For the two weight gradients.
    uses_mask: bool = False  # For the hidden gradient.


def get_density_limits(sample_count: int, hidden_width: int) -> DensityLimits:
    if sample_count < MIN_SAMPLE_COUNT or hidden_width < MIN_HIDDEN_WIDTH:
        return DensityLimits(-inf, -inf, -inf)
    return DensityLimits(0.4, 0.4, 0.15)


def select_sparse_kernels(hidden: FloatArray, precision: Precision) -> SparseKernels:
    if precision != "float32":
        return SparseKernels()
    density = estimate_density(hidden)
    return SparseKernels(*(density <= limit for limit in get_density_limits(*hidden.shape)))
