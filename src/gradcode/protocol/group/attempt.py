"""What a group's dispatcher knows about one attempt at a version."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from gradcode.compression.layout import Layout
from gradcode.protocol.dispatch_messages import GroupOrder, GroupReport, Penalty
from gradcode.protocol.environment import Environment
from gradcode.protocol.messages import Plan
from gradcode.protocol.timing import MAX_SHARED_DELAY_SECONDS, Latencies, compute_timeout
from gradcode.schema.job import CONTROL_BITS, JobSpec

# A worker's clock starts at the latest at this multiple of the time that half its group needed.
READY_FACTOR = 1.5
FLEET_READY_FACTOR = 4


@dataclass(eq=False)
class GroupAttempt:
    environment: Environment
    spec: JobSpec
    layout: Layout
    plan: Plan
    order: GroupOrder
    latencies: Latencies
    started_at: float
    ready_at: dict[str, float] = field(default_factory=dict)
    # When each worker computed each shard. A worker that cannot attest its copy is removed.
    finished: defaultdict[int, dict[str, float]] = field(default_factory=lambda: defaultdict(dict))
    # Of the copies of the group's own shards, by shard and worker.
    checksums: defaultdict[int, dict[str, bytes]] = field(default_factory=lambda: defaultdict(dict))
    dissenters: dict[int, set[str]] = field(default_factory=dict)  # From two equal checksums.
    finished_at: dict[str, float] = field(default_factory=dict)  # Of its latest critical shard.
    dropped: set[str] = field(default_factory=set)  # Workers that left, failed or overspent.
    unresponsive: set[str] = field(default_factory=set)  # Workers whose attestation is late.
    control_bytes: Counter[str] = field(default_factory=Counter)
    ordered_bytes: Counter[str] = field(default_factory=Counter)  # Of parts.
    received_bytes: Counter[str] = field(default_factory=Counter)  # Of parts.
    reserved_bytes: int = 0  # For the messages that may still be ordered from any worker.
    is_cut: bool = False
    is_released: bool = False
    is_report_due: bool = False

    def __post_init__(self) -> None:
        self.group = self.order.group
        self.members = {identity.name: identity for identity in self.order.members}
        self.own_shards = self.spec.get_group_shards(self.group)
        self.holders = dict(zip(self.own_shards, self.order.holders, strict=True))
        self.signer_counts = dict.fromkeys(self.own_shards, 0) | self.order.signer_counts
        self.report = GroupReport(self.plan.step_id, self.group)
        self.byte_budget = self.spec.byte_budget  # The property adds up all regions.
        self._control_allowance = CONTROL_BITS * self.spec.budgeted_parameter_count / 16
        self._ready_timeout = compute_timeout(self.latencies.ready, FLEET_READY_FACTOR)
        self._ready_deadline = self.started_at + self._ready_timeout + MAX_SHARED_DELAY_SECONDS

    def record_ready(self, name: str, now: float) -> None:
        self.ready_at[name] = now
        self.update_ready_deadline(now)

    def update_ready_deadline(self, now: float) -> None:
        coding, timeout = self.spec.config.coding, READY_FACTOR * (now - self.started_at)
        if 2 * len(self.ready_at) <= len(self.members) - len(self.dropped):
            unready_count = len(self.members.keys() - self.ready_at.keys() - self.dropped)
            if unready_count > coding.max_stragglers + coding.max_liars:
                return
            timeout = max(timeout, self._ready_timeout)
        self._ready_deadline = min(self._ready_deadline, self.started_at + timeout)

    def awaits_update(self, now: float) -> bool:
        """Return whether members lack the parent for a cause that is probably shared."""
        unready_names = self.members.keys() - self.ready_at.keys() - self.dropped
        return now < self._ready_deadline and bool(unready_names)

    def get_start_time(self, name: str) -> float:
        """Return when the worker could start to compute, as far as it cannot delay that itself."""
        return min(self.ready_at.get(name, self._ready_deadline), self._ready_deadline)

    def is_available(self, name: str) -> bool:
        return name not in self.dropped

    def select_agreeing(self, shard: int, names: list[str]) -> list[str]:
        """Return those of names that have reported their most frequent checksum of shard."""
        checksums = self.checksums[shard]
        if not names or len(set(checksums.values())) <= 1:
            return names
        ((expected, _),) = Counter(map(checksums.get, names)).most_common(1)
        return [name for name in names if checksums.get(name) == expected]

    def get_spare_bytes(self, name: str, control_bytes: float = 0) -> float:
        """Return what is left of the worker's budget after control_bytes more and the reserve."""
        control_bytes = max(self.control_bytes[name] + control_bytes, self._control_allowance)
        spent_bytes = self.ordered_bytes[name] + control_bytes
        return self.byte_budget - self.reserved_bytes - spent_bytes

    def count_event(self, kind: str, count: int = 1) -> None:
        self.report.event_counts[kind] = self.report.event_counts.get(kind, 0) + count

    def add_penalty(self, name: str, weight: float, reason: str) -> None:
        self.report.penalties.append(Penalty(name, weight, reason))
