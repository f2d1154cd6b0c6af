"""Chooses the dispatcher of each group: one at its site, one elsewhere, or the leader's own."""

from collections import Counter, deque
from dataclasses import dataclass, field
from math import ceil, floor
from operator import itemgetter

from gradcode.protocol.dispatch_messages import (
    DispatcherStatus,
    DispatchOrder,
    GroupReport,
    Ping,
    Reports,
)
from gradcode.protocol.environment import Environment
from gradcode.protocol.group.dispatcher import Dispatcher
from gradcode.protocol.leader.fleet import Member
from gradcode.protocol.leader.planner import GroupPlacement, Placement
from gradcode.protocol.messages import LEADER, DispatcherDirectory
from gradcode.protocol.timing import LatencyTracker
from gradcode.schema.job import JobSpec

PING_SECONDS = 0.1
# A round trip above the first limit is slow. Above the second, the dispatcher's steps are retried.
MIN_SLOW_SECONDS, MIN_LOST_SECONDS, MAX_LOST_SECONDS = 0.15, 0.5, 2.0
MIN_AVOIDANCE_SECONDS, MAX_AVOIDANCE_SECONDS = 5.0, 120.0
# A group waits this long for all of its nodes to connect, and then leaves out a few.
ATTACH_SECONDS = 1.0
# A dispatcher that has not reached most workers of a group for this long is avoided.
UNREACHED_SECONDS = 3.0
# With fewer groups the leader's own dispatcher is idle most of the time, and saves a hop.
MIN_GROUP_COUNT = 3
GROUPS_PER_DISPATCHER = 3


def count_dispatchers(group_count: int, coordinator_count: int, thread_count: int) -> int:
    """Return the number of processes on each coordinator. They get at most half of its cores."""
    if group_count < MIN_GROUP_COUNT:
        return 0
    count = -(-group_count // (coordinator_count * GROUPS_PER_DISPATCHER))
    return min(count, max(1, thread_count // 2))


@dataclass(eq=False)
class RemoteDispatcher:
    name: str
    site: str
    attached: frozenset[str] = frozenset()  # The workers and relays that are connected to it.
    round_trips: LatencyTracker = field(default_factory=lambda: LatencyTracker(5, 3, 0.0))
    pinged_at: float = float("-inf")
    is_awaited: bool = False
    avoided_until: float = 0.0
    avoidance_seconds: float = MIN_AVOIDANCE_SECONDS

    def reaches_majority(self, placed: GroupPlacement) -> bool:
        members = [member for member in placed.members if member.is_connected]
        return 2 * sum(member.name in self.attached for member in members) >= len(members)

    def extend_avoidance(self, now: float) -> None:
        """Avoid the dispatcher from now on, for twice as long as the previous time."""
        if self.avoided_until < now + PING_SECONDS:
            self.avoided_until = now + self.avoidance_seconds
            self.avoidance_seconds = min(2 * self.avoidance_seconds, MAX_AVOIDANCE_SECONDS)


class Dispatchers:
    def __init__(self, environment: Environment, spec: JobSpec) -> None:
        self._environment, self._spec = environment, spec
        self.reports: deque[GroupReport] = deque()  # Not yet handled.
        self.local = Dispatcher(environment, spec, lambda batch: self.reports.extend(batch.groups))
        self.remote: dict[str, RemoteDispatcher] = {}
        self.lost_names: set[str] = set()  # Their steps cannot finish.
        self._assigned: dict[int, RemoteDispatcher] = {}  # By group.
        self._directed_at: dict[Member, dict[str, float]] = {}
        self._inputs: object = None
        self._groups: tuple[GroupPlacement, ...] = ()
        self._names: list[str] = []  # For each of _groups.
        self._status_count = 0

    def add_dispatcher(self, name: str, site: str) -> None:
        self.remove_dispatcher(name)
        self.remote[name] = RemoteDispatcher(name, site)

    def remove_dispatcher(self, name: str) -> None:
        if self.remote.pop(name, None):
            self.lost_names.add(name)

    def handle_message(self, name: str, message: Reports | DispatcherStatus) -> None:
        dispatcher = self.remote[name]
        if isinstance(message, Reports):
            self.reports.extend(message.groups)
            return
        if message.attached is not None:
            dispatcher.attached = frozenset(message.attached)
            self._status_count += 1
            self._check_reach(dispatcher)
        if message.pinged_at == dispatcher.pinged_at:
            dispatcher.is_awaited = False
            dispatcher.round_trips.add_sample(self._environment.get_time() - message.pinged_at)
            dispatcher.round_trips.refresh()

    def handle_tick(self, step_seconds: float, now: float) -> None:
        self.local.handle_tick()
        lost_seconds = min(max(step_seconds, MIN_LOST_SECONDS), MAX_LOST_SECONDS)
        slow_seconds = max(step_seconds / 4, MIN_SLOW_SECONDS)
        for dispatcher in self.remote.values():
            age = now - dispatcher.pinged_at
            is_lost = dispatcher.is_awaited and age > lost_seconds
            if is_lost:
                self.lost_names.add(dispatcher.name)
            if is_lost or dispatcher.round_trips.median > slow_seconds:
                dispatcher.extend_avoidance(now)
            if not dispatcher.is_awaited and age > PING_SECONDS:
                dispatcher.pinged_at, dispatcher.is_awaited = now, True
                self._environment.send(dispatcher.name, Ping(now))

    def select_dispatchers(self, placement: Placement, now: float) -> list[str]:
        """Return the dispatcher of each group. The leader stands in until its nodes connect."""
        usable = [d for _, d in sorted(self.remote.items()) if d.avoided_until <= now]
        inputs = (placement, usable, self._status_count)
        if inputs != self._inputs or (usable and LEADER in self._names):
            self._inputs, self._groups = inputs, tuple(placement.groups)
            self._assign_groups(placement, usable)
            self._directed_at = {m: at for m, at in self._directed_at.items() if m.is_connected}
            self._names = [
                self._attach_group(placed, self._assigned.get(group), now)
                for group, placed in enumerate(placement.groups)
            ]
        return self._names

    def send_order(self, name: str, order: DispatchOrder) -> None:
        if name == LEADER:
            self.local.handle_order(order)
        else:
            self._environment.send(name, order)

    def _check_reach(self, dispatcher: RemoteDispatcher) -> None:
        """Give up a dispatcher that answers the leader, but has lost most workers of a group."""
        for placed, name in zip(self._groups, self._names, strict=True):
            if name == dispatcher.name and not dispatcher.reaches_majority(placed):
                self.lost_names.add(name)
                dispatcher.extend_avoidance(self._environment.get_time())

    def _assign_groups(self, placement: Placement, usable: list[RemoteDispatcher]) -> None:
        """Keep a group where it is while that is as good, since a move needs new connections."""
        assigned: dict[int, RemoteDispatcher] = {}
        loads: Counter[tuple[RemoteDispatcher, str]] = Counter()
        site_counts = Counter(placed.site for placed in placement.groups)
        options = []
        for group, placed in enumerate(placement.groups):
            local = [d for d in usable if d.site == placed.site]
            for dispatcher in local or usable:
                capacity = site_counts[placed.site] / len(local or usable)
                absent_count = len(placed.by_name.keys() - dispatcher.attached)
                cost = (self._assigned.get(group) is not dispatcher, absent_count)
                options.append((cost, group, dispatcher, capacity))
        options.sort(key=itemgetter(0))
        # Every dispatcher gets its share of a site's groups before any gets one more.
        for round_capacity in (floor, ceil):
            for _, group, dispatcher, capacity in options:
                key = (dispatcher, placement.groups[group].site)
                if group not in assigned and loads[key] < round_capacity(capacity):
                    assigned[group] = dispatcher
                    loads[key] += 1
        self._assigned = assigned

    def _attach_group(
        self, placed: GroupPlacement, dispatcher: RemoteDispatcher | None, now: float
    ) -> str:
        if dispatcher is None:
            return LEADER
        is_usable = True
        tolerances = (self._spec.config.coding.max_stragglers, len(placed.relays) // 4)
        for members, tolerance in zip((placed.members, placed.relays), tolerances, strict=True):
            times = {member: self._direct(member, dispatcher.name, now) for member in members}
            absent = [member for member in members if member.name not in dispatcher.attached]
            is_usable &= len(absent) <= tolerance
            is_usable &= all(now - times[member] > ATTACH_SECONDS for member in absent)
        if not dispatcher.reaches_majority(placed) and all(
            now - self._direct(member, dispatcher.name, now) > UNREACHED_SECONDS
            for member in placed.members
        ):
            dispatcher.extend_avoidance(now)
        return dispatcher.name if is_usable else LEADER

    def _direct(self, member: Member, name: str, now: float) -> float:
        """Have member connect to the dispatcher. Return when it was first told to."""
        times = self._directed_at.setdefault(member, {})
        if name not in times:
            times[name] = now
            names = tuple(other for other in times if other in self.remote)
            self._directed_at[member] = {other: times[other] for other in names}
            self._environment.send(member.name, DispatcherDirectory(names))
        return times[name]
