"""A worker's coded message, which a coordinator re-encodes to settle a dispute."""

from collections.abc import Sequence

import numpy as np

from gradcode.coding import encode_message
from gradcode.common.hashing import Buffer
from gradcode.compression.layout import Layout
from gradcode.training.numerics import QuantizedShard


def encode_part(
    layout: Layout,
    shards: Sequence[QuantizedShard],
    coefficients: bytes,
    prime: int,
    segments: Sequence[int],
) -> Buffer:
    vectors = [shard.gather_segments(layout, segments) for shard in shards]
    factors = np.frombuffer(coefficients, np.uint16).reshape(len(shards), -1)
    return encode_message(vectors, factors, prime)
