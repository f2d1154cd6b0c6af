"""What every part of one attempt at a version reads."""

from collections import Counter
from dataclasses import dataclass, field

import numpy as np

from gradcode.pki.credentials import Identity
from gradcode.protocol.environment import LeaderEnvironment
from gradcode.protocol.evidence.disputes import Disputes
from gradcode.protocol.evidence.recomputer import Recomputer
from gradcode.protocol.health.probation import Offense
from gradcode.protocol.leader.fleet import Fleet
from gradcode.protocol.leader.placement import Placement
from gradcode.protocol.leader.scheduler import Scheduler
from gradcode.protocol.leader.tasks import StepTasks
from gradcode.protocol.manifests import list_slices
from gradcode.protocol.messages import Plan
from gradcode.training.shard import JobResources


@dataclass(frozen=True)
class Services:
    """What outlives an attempt."""

    environment: LeaderEnvironment
    job: JobResources
    name: str  # Of the leader.
    fleet: Fleet
    scheduler: Scheduler
    recomputer: Recomputer
    disputes: Disputes


@dataclass(eq=False)
class Attempt:
    services: Services
    plan: Plan
    placement: Placement
    started_at: float
    earlier_count: int  # The attempts at this version that may have preceded it.
    earlier_bytes: Counter[str]  # What each worker has sent in those.
    earlier_relay_bytes: Counter[str]  # Likewise, as far as each relay has reported it.
    event_counts: Counter[str] = field(default_factory=Counter)

    def __post_init__(self) -> None:
        services, context = self.services, self.plan.context
        self.environment, self.fleet, self.job = services.environment, services.fleet, services.job
        self.spec, self.timings = services.job.spec, services.fleet.timings
        self.step_id, self.version = self.plan.step_id, context.version
        self.scales = np.frombuffer(context.scales, np.float32)
        self.shares_budget = self.earlier_count > 0
        self.slices = list_slices(self.plan.slice_bounds)
        self.members = {m.name: m for members in self.placement.groups for m in members}
        # By name: every key under which a relay may have accepted a part. Any worker can send one.
        self.signers: dict[str, dict[bytes, Identity]] = {}
        self.tasks = StepTasks(
            self.spec, self.step_id, self.version, self.placement, self.started_at
        )
        self._progressed_at = self.started_at
        # When a message, a relay or an owner was last replaced. Durations are measured from then,
        # since a timeout that entered its own median would grow with every fault.
        self.hedged_at = self.started_at
        self._offenses: set[tuple[str, Offense]] = set()

    @property
    def progressed_at(self) -> float:
        """When a result last arrived."""
        return self._progressed_at

    def record_progress(self) -> float:
        """Restart the stall timeout, and return the time."""
        self._progressed_at = self.environment.get_time()
        return self._progressed_at

    def record_signers(self) -> None:
        """Call whenever the relays get a roster."""
        for member in self.fleet.list_compatible_workers():
            self.signers.setdefault(member.name, {})[member.identity.public_key] = member.identity

    def record_earlier_bytes(self, name: str, size: int) -> None:
        """In a version's first attempt, no worker can evade its message by a spent budget."""
        if self.earlier_count:
            self.earlier_bytes[name] = min(max(size, 0), self.earlier_count * self.spec.byte_budget)

    def record_hedge(self, kind: str, count: int = 1) -> None:
        self.event_counts[kind] += count
        self.hedged_at = self.environment.get_time()

    def penalize(self, name: str, offense: Offense) -> None:
        """Each offense counts once in an attempt."""
        if (name, offense) not in self._offenses:
            self._offenses.add((name, offense))
            self.fleet.penalize(name, offense, self.environment.get_time())
