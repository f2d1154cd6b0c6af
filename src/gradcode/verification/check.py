"""The signatures under one key, which the leader draws only after it holds the claimed sum.

A summary is verified as verification.rule says. Two different summaries of a shard are a conflict.
A conflict does not delay a summary that has enough signers, since one of them is honest, but a
coordinator's recomputation overrides every statement.
"""

from collections import defaultdict
from collections.abc import Sequence, Set

from gradcode.common.hashing import compute_short_digest
from gradcode.schema.job import JobSpec
from gradcode.verification.rule import GroupHistories, is_shard_verified

KEY_SIZE = 32


class Check:
    def __init__(
        self,
        spec: JobSpec,
        key: bytes,
        members_by_group: Sequence[Set[str]],
        group_histories: GroupHistories,
    ) -> None:
        self.key = key
        self._spec = spec
        self._members_by_group, self._group_histories = members_by_group, group_histories
        self.verified: dict[int, bytes] = {}  # The digest of each verified shard's summary.
        self.conflicts: set[int] = set()
        self.recomputed: set[int] = set()
        self.replacement_count = 0  # Of verified summaries that a recomputation has replaced.
        self._signers: defaultdict[int, dict[bytes, set[str]]] = defaultdict(dict)
        self._summaries: dict[bytes, bytes] = {}

    @property
    def is_complete(self) -> bool:
        return len(self.verified) == self._spec.shard_count

    def add_summary(self, summary: bytes, digest: bytes = b"") -> bytes:
        """digest is that of summary, if the caller has computed it."""
        digest = digest or compute_short_digest(summary)
        self._summaries.setdefault(digest, summary)
        return digest

    def add_signature(self, name: str, shard: int, digest: bytes) -> None:
        """Record a valid signature, after the summaries that came with it."""
        signers = self._signers[shard].setdefault(digest, set())
        signers.add(name)
        groups = self._members_by_group
        members = groups[self._spec.find_serving_group(shard, len(groups))]
        if digest in self._summaries and is_shard_verified(
            self._spec.config.coding, signers, members, self._group_histories
        ):
            self.verified.setdefault(shard, digest)
        self._detect_conflict(shard)

    def settle_shard(self, shard: int, summary: bytes) -> None:
        """Accept a coordinator's own summary."""
        digest = self.add_summary(summary)
        self.replacement_count += self.verified.get(shard, digest) != digest
        self.verified[shard] = digest
        self.recomputed.add(shard)
        self._detect_conflict(shard)

    def list_opponents(self, shard: int) -> set[str]:
        """Return who has signed another summary than the verified one, or than the most signed."""
        signers = self._signers[shard]
        leading = self.verified.get(shard) or max(signers, key=lambda digest: len(signers[digest]))
        return {name for digest, names in signers.items() if digest != leading for name in names}

    def list_summaries(self) -> list[bytes]:
        """Return the verified summaries. Every shard must have one."""
        return [self._summaries[self.verified[shard]] for shard in range(self._spec.shard_count)]

    def release_summaries(self) -> None:
        self._summaries = {}

    def _detect_conflict(self, shard: int) -> None:
        digests, verified = self._signers[shard].keys(), self.verified.get(shard)
        if len(digests) > 1 or (digests and verified and verified not in digests):
            self.conflicts.add(shard)
