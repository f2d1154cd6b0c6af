"""What a worker signs about a shard, and the comparison of a sum with those statements."""

from collections.abc import Iterable, Sequence
from functools import cache

import numpy as np
from numpy.typing import NDArray

from gradcode.common.hashing import compute_short_digest
from gradcode.compression.layout import Layout
from gradcode.training.numerics import QuantizedShard
from gradcode.training.shard import ShardResult
from gradcode.verification.fingerprint import (
    add_fingerprints,
    compute_shard_fingerprints,
)

CHECKSUM_SIZE, CHECKSUM_SAMPLE_COUNT = 8, 1024


@cache
def get_summary_type(segment_count: int, metadata_size: int) -> np.dtype:
    shape = (segment_count,)
    vectors = [("fingerprints", "<u8", shape), ("energies", "<f4", shape)]
    return np.dtype([*vectors, ("loss", "<f8"), ("checksum", f"V{CHECKSUM_SIZE + metadata_size}")])


def summarize_shard(layout: Layout, key: bytes, result: ShardResult) -> bytes:
    fingerprints = compute_shard_fingerprints(key, result.quantized, layout)
    # The bits of a NaN differ between processors.
    loss = np.nan if np.isnan(result.loss) else result.loss
    fields = (fingerprints, result.quantized.energies, loss, compute_checksum(result.quantized))
    summary_type = get_summary_type(layout.segment_count, len(result.quantized.metadata))
    return np.array(fields, summary_type).tobytes()


def compute_checksum(shard: QuantizedShard) -> bytes:
    """Return a digest of the sums of squares and a few values, followed by the metadata."""
    sample = shard.sample_values(shard.length // CHECKSUM_SAMPLE_COUNT | 1)
    digest = compute_short_digest(shard.energies.tobytes() + sample.tobytes())
    return digest[:CHECKSUM_SIZE] + shard.metadata


def get_checksum_metadata(checksum: bytes) -> bytes:
    return checksum[CHECKSUM_SIZE:]


class Claims:
    """One summary of every shard, under key."""

    def __init__(
        self, layout: Layout, key: bytes, summaries: Sequence[bytes], metadata_size: int = 0
    ) -> None:
        self.key = key
        table = np.frombuffer(
            b"".join(summaries), get_summary_type(layout.segment_count, metadata_size)
        )
        self._fingerprints = table["fingerprints"]
        self.checksums: list[bytes] = table["checksum"].tolist()
        # By shard and segment.
        self.energies: NDArray[np.float32] = np.nan_to_num(table["energies"])
        self.loss = sum(table["loss"].tolist())

    def compute_expected(self, shards: Sequence[int], segments: range) -> NDArray[np.uint64]:
        """Return the fingerprints of the sum of shards."""
        return add_fingerprints(self._fingerprints[list(shards), segments.start : segments.stop])

    def compute_rows(self, bundles: Iterable[range], segments: range) -> bytes:
        """Return the fingerprints of each bundle's sum, as uint64[bundle, segment]."""
        return b"".join(self.compute_expected(shards, segments).tobytes() for shards in bundles)

    def find_wrong_segments(
        self, fingerprints: NDArray[np.uint64], shards: range | None = None
    ) -> tuple[int, ...]:
        """Return the segments in which fingerprints are not those of the sum of shards, or all."""
        rows = self._fingerprints if shards is None else self._fingerprints[list(shards)]
        return tuple(np.flatnonzero(fingerprints != add_fingerprints(rows)).tolist())
