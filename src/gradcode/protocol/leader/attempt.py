"""What the parts of the leader share about one attempt at a version."""

from collections import Counter
from dataclasses import dataclass, field

from gradcode.protocol.dispatch_messages import DispatchOrder
from gradcode.protocol.environment import LeaderEnvironment
from gradcode.protocol.leader.dispatchers import Dispatchers
from gradcode.protocol.leader.fleet import Fleet
from gradcode.protocol.leader.planner import GroupPlacement
from gradcode.protocol.messages import Plan
from gradcode.schema.task import FloatArray
from gradcode.training.shard import JobResources


@dataclass(eq=False)
class Attempt:
    environment: LeaderEnvironment
    job: JobResources
    fleet: Fleet
    dispatchers: Dispatchers
    plan: Plan
    scales: FloatArray
    groups: list[GroupPlacement]
    dispatcher_names: list[str]  # By group.
    started_at: float
    traced_steps: tuple[bytes, ...] = ()  # Refused attempts whose sums the relays must keep.
    event_counts: Counter[str] = field(default_factory=Counter)

    def __post_init__(self) -> None:
        self.spec = self.job.spec
        self.layout = self.job.layout
        self.slices = self.layout.split_slices(self.plan.slice_count)

    def send_to_group(self, group: int, order: DispatchOrder) -> None:
        self.dispatchers.send_order(self.dispatcher_names[group], order)

    def send_to_all_groups(self, order: DispatchOrder) -> None:
        for name in dict.fromkeys(self.dispatcher_names):
            self.dispatchers.send_order(name, order)
