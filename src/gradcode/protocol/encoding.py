"""A worker's coded message, which a coordinator re-encodes to settle a dispute."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from gradcode.coding import encode_message
from gradcode.common.hashing import Buffer
from gradcode.compression.layout import Layout
from gradcode.training.numerics import QuantizedShard


def encode_part(
    layout: Layout,
    shards: Sequence[QuantizedShard],
    coefficients: NDArray[np.uint16],
    prime: int,
    segments: Sequence[int],
) -> Buffer:
    vectors = [layout.gather_segments(shard.values, segments) for shard in shards]
    return encode_message(vectors, coefficients, prime)
