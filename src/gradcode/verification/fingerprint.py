"""Keyed fingerprints of integer vectors, linear over the integers modulo 2**61 - 1.

Each block of 2,048 values has exact inner products with 7 vectors of 8-bit keys, and a segment's
fingerprint combines them with random 61-bit multipliers. A nonzero difference fixed before the key
was drawn vanishes in all 7 products with probability at most 2**-56, and in the combination with
probability at most 2**-60: under 2**-55 in total. Segments share their keys, so fingerprints must
be compared segment by segment, never summed across segments.
"""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from functools import lru_cache

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from gradcode._native import kernels
from gradcode._native.arrays import allocate_array, require_vector
from gradcode.common.parallel import run_in_ranges
from gradcode.compression.layout import Layout
from gradcode.compression.quantized_shard import QuantizedShard

FINGERPRINT_MODULUS = 2**61 - 1
MIN_SEGMENTS_PER_THREAD = 64  # Fewer take less time than handing them to another thread.


class ResidentShard(QuantizedShard, ABC):
    """A shard in the memory of a device, which also computes its fingerprints."""

    @abstractmethod
    def compute_fingerprints(self, key: bytes) -> NDArray[np.uint64]: ...


@lru_cache(maxsize=8)
def expand_key(key: bytes) -> tuple[NDArray[np.int16], NDArray[np.uint64]]:
    """Return the key vectors, in [-127, 128], and the multipliers of a 32-byte key."""
    key_size = kernels.KEY_COUNT * kernels.KEY_LENGTH
    stream = blake3(b"fingerprint", key=key).digest(key_size + 8 * kernels.MULTIPLIER_COUNT)
    keys = allocate_array(key_size, np.int16)
    np.subtract(np.frombuffer(stream, np.uint8, key_size), 127, out=keys, dtype=np.int16)
    return keys, np.frombuffer(stream, np.uint64, offset=key_size) >> np.uint64(3)


def compute_fingerprints(
    key: bytes,
    values: NDArray[np.int8] | NDArray[np.int16] | NDArray[np.int32],
    layout: Layout,
    segments: Sequence[int] | None = None,
) -> NDArray[np.uint64]:
    """Return one fingerprint per segment. values holds the given segments back to back."""
    table, length = layout.table, layout.padded_length
    if segments is not None:
        table = table[list(segments)]
        table[:, 0] = table[:, 1].cumsum() - table[:, 1]
        length = layout.get_length(segments)
    dtype = values.dtype if values.dtype in (np.int8, np.int16) else np.dtype(np.int32)
    vector = require_vector("values", values, dtype, length)
    keys, multipliers = expand_key(key)
    fingerprints = np.empty(len(table), np.uint64)
    run_in_ranges(
        lambda start, stop: kernels.compute_fingerprints(
            table[start:stop], vector, vector.itemsize, keys, multipliers, fingerprints[start:stop]
        ),
        len(table),
        MIN_SEGMENTS_PER_THREAD,
    )
    return fingerprints


def compute_shard_fingerprints(
    key: bytes, shard: QuantizedShard, layout: Layout
) -> NDArray[np.uint64]:
    if isinstance(shard, ResidentShard):
        return shard.compute_fingerprints(key)
    fingerprints = compute_fingerprints(key, shard.stored_values, layout)
    for index, segment in shard.wide_segments.items():
        fingerprints[index] = compute_fingerprints(key, segment.values, layout, [index])[0]
    return fingerprints


def add_fingerprints(fingerprints: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Return the fingerprints of the sum of vectors, given one row of fingerprints for each."""
    rows = np.asarray(fingerprints, np.uint64)
    high = (rows >> np.uint64(32)).sum(axis=0).astype(object)
    low = (rows & np.uint64(2**32 - 1)).sum(axis=0).astype(object)
    return ((high * 2**32 + low) % FINGERPRINT_MODULUS).astype(np.uint64)
