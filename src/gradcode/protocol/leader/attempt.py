"""What all state machines of one attempt at a version share."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from gradcode.protocol.environment import LeaderEnvironment
from gradcode.protocol.leader.fleet import Fleet, Member
from gradcode.protocol.messages import Plan
from gradcode.protocol.timing import LatencyTracker
from gradcode.schema.job import CONTROL_BITS
from gradcode.training.numerics import TrainingState
from gradcode.training.shard import JobResources


@dataclass(frozen=True)
class GroupPlacement:
    members: tuple[Member, ...]
    holders: tuple[tuple[Member, ...], ...]  # For each shard of the group, in order.
    relays: tuple[Member, ...]  # Slice i goes to relay i modulo their count.


@dataclass
class Attempt:
    environment: LeaderEnvironment
    job: JobResources
    fleet: Fleet
    plan: Plan
    parent: TrainingState
    scales: NDArray[np.float32]
    placements: list[GroupPlacement]
    started_at: float
    checked_version: int  # The latest version whose sum has matched its fingerprints.
    ready_at: dict[Member, float] = field(default_factory=dict)
    # The holders that have computed each shard. A dict keeps their order reproducible.
    finished: defaultdict[int, dict[Member, None]] = field(
        default_factory=lambda: defaultdict(dict)
    )
    finished_at: dict[Member, float] = field(default_factory=dict)  # The latest shard.
    dropped: set[Member] = field(default_factory=set)  # Workers that objected or overspent.
    used_bytes: Counter[str] = field(default_factory=Counter)
    ordered_bytes: Counter[str] = field(default_factory=Counter)
    arrival_at: dict[str, float] = field(default_factory=dict)  # The latest part, by destination.
    event_counts: Counter[str] = field(default_factory=Counter)

    def __post_init__(self) -> None:
        self._sampled: set[tuple[LatencyTracker, str]] = set()
        self.spec = self.job.spec
        self.layout = self.job.layout
        self.timings = self.fleet.timings
        self.slices = self.layout.split_slices(self.plan.slice_count)
        control_bytes = CONTROL_BITS * self.spec.budgeted_parameter_count / 8
        self.message_budget = self.spec.byte_budget - control_bytes / 2

    def add_sample(self, tracker: LatencyTracker, member: Member, seconds: float) -> None:
        """Count one sample per worker, so that repeated reports cannot move the timeouts."""
        if (tracker, member.name) not in self._sampled:
            self._sampled.add((tracker, member.name))
            tracker.add_sample(seconds)

    def is_available(self, member: Member) -> bool:
        return member.is_connected and member not in self.dropped

    def get_busy_since(self, member: Member, ordered_at: float) -> float:
        """Return when work that was ordered at ordered_at could start at the latest."""
        ready_deadline = self.started_at + self.timings.ready.get_timeout(1.5)
        round_trip = self.timings.vouch.median if ordered_at > self.started_at else 0.0
        return max(ordered_at + round_trip, self.ready_at.get(member, ready_deadline))

    def is_overdue(self, member: Member, now: float, ordered_at: float) -> bool:
        """Return whether a hedge should replace computation that was ordered at ordered_at."""
        if not self.is_available(member):
            return True
        busy_since = self.get_busy_since(member, ordered_at)
        # The second condition bounds a worker that reports other progress but never this work.
        return member.is_overdue(now, busy_since) or (
            now - busy_since > self.max_backlog * member.shard_timeout
        )

    @property
    def max_backlog(self) -> float:
        """An upper bound on the shards that an honest worker computes before any given one."""
        copy_count = self.spec.code.holder_count + self.spec.config.coding.audits
        return 4 + copy_count * self.spec.shard_count / max(1, len(self.fleet.workers))
