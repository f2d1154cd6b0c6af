"""Divides the signatures that each shard needs among the groups and the coordinator.

Nothing here affects safety: verification.rule counts whoever signs.
"""

from collections.abc import Collection, Sequence
from copy import copy
from random import Random

import numpy as np

from gradcode.protocol.leader.planner import GroupPlacement
from gradcode.schema.job import JobSpec

# A shard's audits go to several groups, this many to each, which evens out the groups' loads.
MAX_AUDITS_PER_GROUP = 4
# In tasks per worker. Auditors of another site defeat any coalition that is confined to one.
SAME_SITE_COST, SAME_GROUP_COST = 0.75, 1.5
# Every site that signs a shard reads its batch from the dataset's store, so two sites suffice.
THIRD_SITE_COST = 0.25
# Below this share of the shards, the coordinator's audits would not shorten a step.
MIN_TRUSTED_FRACTION = 0.25


def select_trusted_shards(spec: JobSpec, capacity: int) -> set[int]:
    """Return the shards that the coordinator recomputes for speed, given how many it can."""
    coding = spec.config.coding
    saves_work = coding.signer_count > spec.contributor_count + 1
    if not (coding.trusted_audits and saves_work):
        return set()
    if capacity < MIN_TRUSTED_FRACTION * spec.shard_count:
        return set()
    return set(sorted(range(spec.shard_count), key=lambda s: s % spec.shards_per_group)[:capacity])


class AuditDeal:
    """signer_counts[group][shard] members must sign. The coordinator recomputes `trusted`."""

    def __init__(
        self, spec: JobSpec, groups: Sequence[GroupPlacement], trusted: set[int], random: Random
    ) -> None:
        self._spec = spec
        self.trusted = set(trusted)
        self.signer_counts: list[dict[int, int]] = [{} for _ in groups]
        self._sizes = np.array([len(group.members) for group in groups])
        self._speeds = _estimate_speeds(groups)
        sites = np.array([group.site for group in groups])
        self._is_same_site = sites[:, None] == sites
        self._costs = SAME_SITE_COST * self._is_same_site
        np.fill_diagonal(self._costs, SAME_GROUP_COST)
        self._costs += np.random.default_rng(random.getrandbits(64)).random(self._costs.shape) / 50
        self._loads = np.full(len(groups), float(spec.shards_per_group * spec.contributor_count))
        self._exhausted: frozenset[tuple[int, int]] = frozenset()
        coding, shards = spec.config.coding, sorted(set(range(spec.shard_count)) - trusted)
        if self._sizes.sum() < coding.signer_count:
            self.trusted.update(shards)
            return
        for shard in shards:
            group = shard // spec.shards_per_group
            count = self._count_local_signers(groups[group])
            self.signer_counts[group][shard] = count
            self._loads[group] += count - spec.contributor_count
        random.shuffle(shards)
        for shard in shards:
            local_count = self.signer_counts[shard // spec.shards_per_group][shard]
            self._add_signers(shard, coding.signer_count - local_count)

    def copy(self) -> "AuditDeal":
        deal = copy(self)
        deal.trusted, deal._loads = set(self.trusted), self._loads.copy()
        deal.signer_counts = [dict(counts) for counts in self.signer_counts]
        return deal

    def handle_shortfall(self, group: int, shard: int, missing_count: int) -> Collection[int]:
        """Deal again what group cannot sign. Return the groups whose count for shard changed."""
        if shard in self.trusted or shard not in self.signer_counts[group]:
            return ()
        self._exhausted |= {(group, shard)}
        self.signer_counts[group][shard] -= missing_count
        is_own = group == shard // self._spec.shards_per_group
        if is_own and self.signer_counts[group][shard] <= self._spec.config.coding.max_liars:
            return self.trust_shard(shard)
        return self._add_signers(shard, missing_count)

    def trust_shard(self, shard: int) -> Collection[int]:
        """Leave shard to the coordinator. Return the groups whose count for it changed."""
        self.trusted.add(shard)
        groups = [group for group, counts in enumerate(self.signer_counts) if counts.get(shard)]
        for group in groups:
            self.signer_counts[group][shard] = 0
        return groups

    def _count_local_signers(self, group: GroupPlacement) -> int:
        spec, coding = self._spec, self._spec.config.coding
        count = max(spec.contributor_count, len(group.members) // spec.shards_per_group)
        # At least half of the audits are left for other groups.
        count = min(
            count, max(spec.contributor_count, (spec.contributor_count + coding.signer_count) // 2)
        )
        if coding.schedule == "static":
            count = max(count, len(group.holders[0]) - coding.max_stragglers)
        return min(count, len(group.members), coding.signer_count)

    def _add_signers(self, shard: int, count: int) -> Collection[int]:
        own_group, changed = shard // self._spec.shards_per_group, dict[int, None]()
        room = self._sizes - [counts.get(shard, 0) for counts in self.signer_counts]
        room[[group for group, other in self._exhausted if other == shard]] = 0
        if room.sum() < count:
            return self.trust_shard(shard)
        # A group keeps spare workers if it can, so that its stragglers delay no audit.
        preferred = np.maximum(room - self._spec.config.coding.max_stragglers, 0)
        room = preferred if preferred.sum() >= count else room
        has_batch = self._is_same_site[own_group]  # For each group, whether its site reads it.
        while count > 0:
            costs = self._loads / self._speeds + self._costs[own_group]
            if changed:
                costs += THIRD_SITE_COST * ~has_batch
            group = int(np.where(room > 0, costs, np.inf).argmin())
            added = min(count, MAX_AUDITS_PER_GROUP, int(room[group]))
            self.signer_counts[group][shard] = self.signer_counts[group].get(shard, 0) + added
            self._loads[group] += added
            room[group] -= added
            count -= added
            changed[group] = None
            has_batch = has_batch | self._is_same_site[group]
        return changed


def _estimate_speeds(groups: Sequence[GroupPlacement]) -> np.ndarray:
    """Return each group's throughput in median workers. No worker counts for more than two."""
    known = [m.shard_seconds for group in groups for m in group.members if m.shard_seconds]
    typical = float(np.median(known)) if known else 1.0
    return np.array(
        [sum(min(typical / (m.shard_seconds or typical), 2) for m in g.members) for g in groups]
    )
