"""Selects the float32 products of a block that skip the zeros of its hidden layer.

The selection changes only the time, never a bit (journal/design/sparse-products.md).
"""

from math import inf
from typing import NamedTuple

from gradcode._native import get_instruction_set
from gradcode._native.kernels import MAX_SCREEN_DEPTH
from gradcode._native.sparse import estimate_density
from gradcode.schema.config import Precision
from gradcode.schema.task import FloatArray

# Below these sizes, packing costs more than the skipped terms.
MIN_SAMPLE_COUNT, MIN_HIDDEN_WIDTH, MIN_SCREENED_WIDTH = 64, 512, 896
MIN_FACTORED_RATIO = 4  # Of a dense gradient's size to that of its factors, to keep only those.
WIDE_HIDDEN_WIDTH = 2048  # From this width, listing the active units is a minor cost.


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
    # The limits hold for uniformly random zeros on Zen 5. Other CPUs may have slower permutations.
    has_avx512 = get_instruction_set().startswith("avx512")
    limit, mask_limit = (0.4, 0.28) if has_avx512 else (0.55, 0.18)
    if hidden_width >= WIDE_HIDDEN_WIDTH:
        limit = max(limit, 0.48)
    if sample_count < 2 * MIN_SAMPLE_COUNT:
        limit *= 0.75
    return DensityLimits(limit, limit, mask_limit)


def get_screen_limit(sample_count: int, width: int, hidden_width: int) -> float:
    """Return the largest fraction of active units at which screening the `up` product is faster."""
    # Without VNNI, an int8 product takes half of the float32 product's time instead of a quarter.
    has_vnni = get_instruction_set() == "avx512vnni"
    is_large = sample_count >= 2 * MIN_SAMPLE_COUNT and hidden_width >= MIN_SCREENED_WIDTH
    limit = 0.15 if hidden_width >= WIDE_HIDDEN_WIDTH else 0.07
    return limit if has_vnni and is_large and width <= MAX_SCREEN_DEPTH else -inf


def select_sparse_kernels(hidden: FloatArray, precision: Precision) -> SparseKernels:
    if precision != "float32":
        return SparseKernels()
    density = estimate_density(hidden)
    return SparseKernels(*(density <= limit for limit in get_density_limits(*hidden.shape)))
