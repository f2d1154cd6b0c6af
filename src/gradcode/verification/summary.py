"""What a worker signs about a shard, and the comparison of a sum with those statements."""

from collections.abc import Iterable, Sequence
from functools import cache

import numpy as np
from numpy.typing import NDArray

from gradcode.common.hashing import compute_short_digest
from gradcode.compression.layout import Layout
from gradcode.schema.job import JobSpec
from gradcode.training.numerics import QuantizedShard
from gradcode.training.shard import ShardResult
from gradcode.verification.fingerprint import (
    add_fingerprints,
    compute_fingerprints,
    compute_shard_fingerprints,
)

CHECKSUM_SIZE, CHECKSUM_SAMPLE_COUNT = 8, 1024
ENERGY_TOLERANCE = 1.01  # Covers the rounding of float32 sums of squares.


@cache
def get_summary_type(segment_count: int) -> np.dtype:
    shape = (segment_count,)
    return np.dtype([("fingerprints", "<u8", shape), ("energies", "<f4", shape), ("loss", "<f8")])


def summarize_shard(layout: Layout, key: bytes, result: ShardResult) -> bytes:
    fingerprints = compute_shard_fingerprints(key, result.quantized, layout)
    # The bits of a NaN differ between processors.
    loss = np.nan if np.isnan(result.loss) else result.loss
    fields = (fingerprints, result.quantized.energies, loss)
    return np.array(fields, get_summary_type(layout.segment_count)).tobytes()


def compute_checksum(shard: QuantizedShard) -> bytes:
    """Return a digest of the sums of squares and a few values. It only guides the scheduling."""
    sample = shard.sample_values(len(shard.stored_values) // CHECKSUM_SAMPLE_COUNT | 1)
    return compute_short_digest(shard.energies.tobytes() + sample.tobytes())[:CHECKSUM_SIZE]


class Claims:
    """One summary of every shard, under key."""

    def __init__(self, spec: JobSpec, layout: Layout, key: bytes, summaries: Sequence[bytes]):
        self._spec, self._layout, self.key = spec, layout, key
        table = np.frombuffer(b"".join(summaries), get_summary_type(layout.segment_count))
        self._fingerprints = table["fingerprints"]
        # By shard and segment. The sum is checked before these are verified.
        self.energies: NDArray[np.float32] = np.nan_to_num(table["energies"])
        self.loss = sum(table["loss"].tolist())

    def compute_expected(self, groups: Iterable[int], segments: range) -> NDArray[np.uint64]:
        """Return the fingerprints of the sum of the shards of groups."""
        shards = [shard for group in groups for shard in self._spec.get_group_shards(group)]
        return add_fingerprints(self._fingerprints[shards, segments.start : segments.stop])

    def compare_fingerprints(
        self, fingerprints: NDArray[np.uint64], groups: Iterable[int], segments: range
    ) -> tuple[int, ...]:
        """Return the segments in which fingerprints are not those of the sum of groups."""
        expected = self.compute_expected(groups, segments)
        return tuple(segments[index] for index in np.flatnonzero(fingerprints != expected))

    def may_be_wrapped(self, values: NDArray[np.int32], group: int, segments: range) -> bool:
        """Return whether no segment's norm exceeds the sum of the norms of the group's shards.

        A wraparound reduces the magnitude of a value, so it cannot explain a larger norm.
        """
        shards, rows = self._spec.get_group_shards(group), slice(segments.start, segments.stop)
        starts = self._layout.offsets[rows] - self._layout.offsets[segments.start]
        norms = np.sqrt(np.add.reduceat(np.square(values, dtype=np.float64), starts))
        max_norms = np.sqrt(np.abs(self.energies[shards, rows]), dtype=np.float64).sum(axis=0)
        return bool(np.all(norms <= ENERGY_TOLERANCE * max_norms))

    def find_wrong_segments(
        self, values: NDArray[np.int32], groups: Iterable[int], segments: range
    ) -> tuple[int, ...]:
        fingerprints = compute_fingerprints(self.key, values, self._layout, segments)
        return self.compare_fingerprints(fingerprints, groups, segments)
