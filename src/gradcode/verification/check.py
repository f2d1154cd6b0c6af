"""The rules that decide whether a claimed sum may be saved. Safety rests on this module.

A Check belongs to one key, which the leader draws only after it holds the claimed sum.

1. A shard is vouched once max_liars + 1 distinct workers sign the same summary of it.
2. The vouched fingerprints must add up to the fingerprints of the claimed sum.
3. A shard is audited once `audits` assigned auditors have signed that same summary.
4. Two different summaries of a shard, from anyone at any time, are a dispute. Only the
   coordinator's own recomputation settles it, and it overrides every statement.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gradcode.common.hashing import compute_short_digest
from gradcode.compression.layout import Layout
from gradcode.pki.credentials import Identity
from gradcode.schema.job import JobSpec
from gradcode.training.numerics import QuantizedShard
from gradcode.verification.fingerprint import add_fingerprints, compute_fingerprints, expand_key

KEY_SIZE = 32
SUMMARY_BYTES_PER_SEGMENT = 12


class SignedVouch(Struct, frozen=True, array_like=True):
    signer: Identity
    step_id: bytes
    key: bytes
    shards: tuple[int, ...]
    digests: tuple[bytes, ...]  # Of each shard's summary.
    signature: bytes


def summarize_shard(layout: Layout, key: bytes, shard: QuantizedShard) -> bytes:
    """Return the fingerprint and the energy of each segment."""
    fingerprints = compute_fingerprints(key, shard.values, layout)
    return fingerprints.astype("<u8").tobytes() + shard.energies.astype("<f4").tobytes()


class Claims:
    """The accepted summaries of all shards, as arrays of shape [shard, segment]."""

    def __init__(self, spec: JobSpec, layout: Layout, key: bytes, summaries: list[bytes]) -> None:
        self._spec, self._layout, self._key = spec, layout, key
        shape = (layout.segment_count,)
        dtype = np.dtype([("fingerprints", "<u8", shape), ("energies", "<f4", shape)])
        table = np.frombuffer(b"".join(summaries), dtype)
        self._fingerprints = table["fingerprints"]
        # The scales of a later step derive from these before the audit has finished.
        self.energies: NDArray[np.float32] = np.nan_to_num(table["energies"])

    def matches_total(
        self, fingerprint_total: Callable[[tuple[NDArray, NDArray]], NDArray]
    ) -> bool:
        actual = fingerprint_total(expand_key(self._key))
        return np.array_equal(actual, add_fingerprints(self._fingerprints))

    def find_wrong_segments(
        self, values: NDArray[np.int32], groups: Iterable[int], segments: range
    ) -> tuple[int, ...]:
        """Return the segments in which values is not the sum of the shards of groups."""
        shards = [shard for group in groups for shard in self._spec.get_group_shards(group)]
        expected = add_fingerprints(self._fingerprints[shards, segments.start : segments.stop])
        actual = compute_fingerprints(self._key, values, self._layout, segments)
        return tuple(segments[index] for index in np.flatnonzero(actual != expected))


class Check:
    def __init__(self, spec: JobSpec, key: bytes) -> None:
        self.key = key
        self._spec = spec
        self.vouches: list[SignedVouch] = []
        self.unvouched = set(range(spec.shard_count))
        self.unaudited = set(self.unvouched if spec.config.coding.audits else ())
        self.disputed: set[int] = set()
        self._has_false_claim = False
        self._signers: defaultdict[int, dict[bytes, set[str]]] = defaultdict(dict)
        self._auditors: defaultdict[int, set[str]] = defaultdict(set)
        self._claims: dict[int, bytes] = {}
        self._recomputed: set[int] = set()
        self._summaries: dict[bytes, bytes] = {}

    def add_vouch(
        self, vouch: SignedVouch, summaries: Iterable[bytes] = (), is_assigned_auditor: bool = False
    ) -> None:
        """Record a verified statement that the leader asked for."""
        self.vouches.append(vouch)
        self._summaries.update(zip(vouch.digests, summaries, strict=False))
        coding = self._spec.config.coding
        for shard, digest in zip(vouch.shards, vouch.digests, strict=True):
            signers = self._signers[shard].setdefault(digest, set())
            is_new_signer = vouch.signer.name not in signers
            signers.add(vouch.signer.name)
            if shard in self._recomputed:
                if digest != self._claims[shard]:
                    self.disputed.add(shard)
            elif len(self._signers[shard]) > 1:
                self.disputed.add(shard)
            if shard in self.unvouched:
                if len(signers) > coding.max_liars:
                    self._claims[shard] = digest
                    self.unvouched.remove(shard)
            elif is_assigned_auditor and is_new_signer and digest == self._claims[shard]:
                self._auditors[shard].add(vouch.signer.name)
                if len(self._auditors[shard]) >= coding.audits:
                    self.unaudited.discard(shard)

    def get_signers(self, shard: int) -> set[str]:
        return set().union(*self._signers[shard].values())

    def settle_shard(self, shard: int, summary: bytes) -> list[SignedVouch]:
        """Accept the coordinator's own summary. Return the statements that it contradicts."""
        digest = compute_short_digest(summary)
        self._has_false_claim |= self._claims.get(shard, digest) != digest
        self._claims[shard], self._summaries[digest] = digest, summary
        self._recomputed.add(shard)
        for shards in (self.unvouched, self.unaudited, self.disputed):
            shards.discard(shard)
        return [
            vouch
            for vouch in self.vouches
            if shard in vouch.shards and vouch.digests[vouch.shards.index(shard)] != digest
        ]

    def take_false_claim(self) -> bool:
        """Return whether a recomputation has replaced a vouched summary since the last call."""
        has_false_claim, self._has_false_claim = self._has_false_claim, False
        return has_false_claim

    def get_claims(self, layout: Layout) -> Claims:
        """Return the accepted summaries. Every shard must be vouched."""
        shards = range(self._spec.shard_count)
        summaries = [self._summaries[self._claims[shard]] for shard in shards]
        return Claims(self._spec, layout, self.key, summaries)
