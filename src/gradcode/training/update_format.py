"""The bits per weight of each segment of the update, and its offset there."""

import numpy as np
from numpy.typing import NDArray

from gradcode._native.kernels import BLOCK_LENGTH, PRECISE_UPDATE_BITS
from gradcode.compression.axes import list_shapes
from gradcode.compression.layout import Layout
from gradcode.schema.job import JobSpec

# Two bits suit weights whose steps and sensitivities are alike. A model with axis factors sends
# this many weights, and this fraction of all, at 16 bits (journal/design/update-bits.md).
PRECISE_WEIGHT_COUNT = 1 << 19
PRECISE_WEIGHT_FRACTION = 0.005


def _select_precise_segments(spec: JobSpec, layout: Layout) -> NDArray[np.intp]:
    """Return the segments with the narrowest matrices, such as input layers and heads."""
    widths, offset = np.full(layout.segment_count, np.inf), 0
    for row_count, row_length in list_shapes(spec):
        stop = offset + row_count * row_length
        first, last = layout.weight_offsets.searchsorted([offset, stop - 1], "right") - 1
        is_table = layout.table[first, 4] > 0
        width = row_length if row_count == 1 else min(row_count, row_length)
        if not is_table:
            widths[first : last + 1] = np.minimum(widths[first : last + 1], width)
        offset = stop
    order = np.argsort(widths, kind="stable")[: np.isfinite(widths).sum()]
    limit = PRECISE_WEIGHT_COUNT + PRECISE_WEIGHT_FRACTION * layout.parameter_count
    return order[layout.lengths[order].cumsum() <= limit]


def create_update_formats(spec: JobSpec, layout: Layout) -> tuple[NDArray[np.int64], list[int]]:
    """Return one UpdateFormat of _native/kernels.h per segment, and the segments' byte bounds."""
    bits = np.full(layout.segment_count, spec.update_bits)
    bits[_select_precise_segments(spec, layout)] = PRECISE_UPDATE_BITS
    for region, segments in zip(spec.inputs.regions, layout.region_segments, strict=True):
        if region.kind == "state":
            bits[segments] = PRECISE_UPDATE_BITS
    sizes = layout.lengths // BLOCK_LENGTH * (4 + BLOCK_LENGTH // 8 * bits)
    offsets = np.append(0, sizes.cumsum())
    keeps_zero_sign = np.full(layout.segment_count, spec.rules.keeps_zero_sign)
    return np.column_stack([offsets[:-1], bits, keeps_zero_sign]), offsets.tolist()
