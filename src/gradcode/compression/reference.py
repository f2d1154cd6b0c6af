"""DIANA references: a running estimate of each group's rotated sum, kept by the decoder."""

import numpy as np
from numpy.typing import NDArray

from gradcode.compression.quantizer import Quantizer
from gradcode.schema.task import FloatArray

# References are off by default. On fixed non-IID batches they cut the quantization error 22 to 54
# times at prime 251; on sampled batches they gain nothing, and cost one stored vector per group and
# step. Turn them on with training.fixed_batches. See journal/design/diana-reference.md.
# The weight of the newest sum in a reference:
REFERENCE_RATE = 0.25


def round_reference(
    quantizer: Quantizer, reference: FloatArray, scales: FloatArray
) -> NDArray[np.int32]:
    """Return reference in units of scales, clipped to the range of a group sum."""
    limit = quantizer.value_limit * quantizer.spec.shards_per_group
    units = reference / np.repeat(scales, quantizer.layout.lengths)
    return np.rint(units.clip(-limit, limit, out=units), out=units).astype(np.int32)


def advance_reference(
    quantizer: Quantizer, reference: FloatArray, group_sum: NDArray[np.int32], scales: FloatArray
) -> FloatArray:
    observed = group_sum.astype(np.float32) * np.repeat(scales, quantizer.layout.lengths)
    return reference + np.float32(REFERENCE_RATE) * (observed - reference)
