"""The attestations under one key, which the leader draws only after it holds the claimed sum.

1. A summary is accepted once max_liars + 1 members of the shard's group sign it. The sum is then
   compared with the accepted summaries, so that a wrong one is noticed early.
2. The accepted summary is verified as verification.rule says.
3. Two different summaries of a shard, from anyone at any time, are a conflict. Only a
   coordinator's recomputation settles it: of that shard, which overrides every statement, or of
   another shard that convicts the dissenters.
"""

from collections import defaultdict
from collections.abc import Sequence, Set

from msgspec import Struct

from gradcode.common.hashing import compute_short_digest
from gradcode.compression.layout import Layout
from gradcode.pki.credentials import Identity
from gradcode.schema.job import JobSpec
from gradcode.verification.rule import is_shard_verified
from gradcode.verification.summary import Claims

KEY_SIZE = 32


class SignedAttestation(Struct, frozen=True, array_like=True, gc=False):
    signer: Identity
    step_id: bytes
    key: bytes
    shards: tuple[int, ...]
    digests: tuple[bytes, ...]  # Of each shard's summary.
    signature: bytes

    def get_digest(self, shard: int) -> bytes:
        return self.digests[self.shards.index(shard)]


class Check:
    def __init__(self, spec: JobSpec, key: bytes, members_by_group: Sequence[Set[str]]) -> None:
        self.key = key
        self._spec = spec
        self._members_by_group = members_by_group
        self.unaccepted = set(range(spec.shard_count))
        self.unverified = set(self.unaccepted)
        self.conflicts: set[int] = set()
        self.revision = 0  # The number of accepted summaries that a recomputation has replaced.
        self.attestations: defaultdict[int, list[SignedAttestation]] = defaultdict(list)
        self.signers: defaultdict[int, dict[bytes, set[str]]] = defaultdict(dict)
        self.accepted: dict[int, bytes] = {}
        self._recomputed: set[int] = set()
        self._summaries: dict[bytes, bytes] = {}

    def add_summary(self, summary: bytes) -> bytes:
        digest = compute_short_digest(summary)
        self._summaries[digest] = summary
        return digest

    def add_attestation(self, attestation: SignedAttestation) -> None:
        """Record a statement whose signature is valid, after the summaries that came with it."""
        for shard, digest in zip(attestation.shards, attestation.digests, strict=True):
            self.attestations[shard].append(attestation)
            signers = self.signers[shard].setdefault(digest, set())
            signers.add(attestation.signer.name)
            if shard in self._recomputed:
                if digest != self.accepted[shard]:
                    self.conflicts.add(shard)
                continue
            if len(self.signers[shard]) > 1:
                self.conflicts.add(shard)
            if (
                shard in self.unaccepted
                and digest in self._summaries
                and len(signers & self._get_members(shard)) > self._spec.config.coding.max_liars
            ):
                self.accepted[shard] = digest
                self.unaccepted.remove(shard)
            self._apply_rule(shard)

    def settle_shard(self, shard: int, summary: bytes) -> None:
        """Accept a coordinator's own summary."""
        digest = self.add_summary(summary)
        self.revision += self.accepted.get(shard, digest) != digest
        self.accepted[shard] = digest
        self._recomputed.add(shard)
        self.unaccepted.discard(shard)
        self.conflicts.discard(shard)
        self._apply_rule(shard)

    def get_recomputed_digest(self, shard: int) -> bytes | None:
        return self.accepted[shard] if shard in self._recomputed else None

    def get_claims(self, layout: Layout) -> Claims:
        """Return the accepted summaries. Every shard must have one."""
        shards = range(self._spec.shard_count)
        summaries = [self._summaries[self.accepted[shard]] for shard in shards]
        return Claims(self._spec, layout, self.key, summaries)

    def _get_members(self, shard: int) -> Set[str]:
        return self._members_by_group[shard // self._spec.shards_per_group]

    def _apply_rule(self, shard: int) -> None:
        if shard in self.accepted and is_shard_verified(
            self._spec.config.coding,
            self.signers[shard].get(self.accepted[shard], set()),
            self._get_members(shard),
            shard in self._recomputed,
        ):
            self.unverified.discard(shard)
