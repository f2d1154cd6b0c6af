"""A job's timeline: its events and the states of its nodes, stored in a stream of the log."""

import asyncio
from collections import Counter, OrderedDict, defaultdict, deque
from itertools import chain

from msgspec import Struct
from msgspec.structs import replace

from gradcode.jobs.reader import Log, decode_entry
from gradcode.schema.profile import PathTotals, StepProfile
from gradcode.schema.records import RECORD_FORMAT, TIMELINE_SUFFIX
from gradcode.schema.status import (
    INCIDENT_KINDS,
    ClusterStatus,
    CoordinatorStatus,
    Event,
    Incident,
    NodeStatus,
)

MAX_EVENTS_PER_KIND = 40  # By kind, so that frequent events never displace rare ones.
MAX_GONE_NODE_COUNT, MAX_INCIDENT_COUNT = 1024, 4096  # The most recent ones are kept.
MAX_PATH_HISTORY_LENGTH = 48
READ_BATCH_SIZE = 256


class TimelineEntry(Struct, frozen=True):
    events: list[Event] = []
    nodes: list[NodeStatus] = []  # Those that have changed.
    coordinators: list[CoordinatorStatus] = []  # Those that have changed.
    format: int = RECORD_FORMAT
    profile: StepProfile | None = None  # Of the whole job so far.
    is_deadline_at_risk: bool | None = None  # If that has changed.
    submitted_at: float | None = None  # Of the job's record, if that has changed.


class Timeline:
    """The result of applying entries in order. Its size is bounded by that of the live fleet."""

    def __init__(self) -> None:
        self.nodes: dict[str, NodeStatus] = {}
        self.coordinators: dict[str, CoordinatorStatus] = {}
        self.profile = StepProfile()
        self._path_history: list[PathTotals] = []
        self.is_deadline_at_risk = False
        self.submitted_at: float | None = None
        self._events: defaultdict[str, deque[tuple[int, Event]]] = defaultdict(
            lambda: deque(maxlen=MAX_EVENTS_PER_KIND)
        )
        self._event_counts: Counter[str] = Counter()
        self._incidents: OrderedDict[tuple[str, str], Incident] = OrderedDict()
        self._gone_names: OrderedDict[str, None] = OrderedDict()

    def apply_entry(self, entry: TimelineEntry) -> None:
        self._update_nodes(entry.nodes)
        if entry.profile:
            self._update_profile(entry.profile)
        self.submitted_at = entry.submitted_at or self.submitted_at
        if entry.is_deadline_at_risk is not None:
            self.is_deadline_at_risk = entry.is_deadline_at_risk
        self.coordinators |= {item.name: item for item in entry.coordinators}
        for event in entry.events:
            self._event_counts[event.kind] += 1
            if event.kind in INCIDENT_KINDS and self._count_incident(event) > 1:
                continue
            self._events[event.kind].append((self._event_counts.total(), event))
        for node in entry.nodes:
            if node.shard_seconds and (incident := self._incidents.get((node.name, "slow"))):
                incident.shard_seconds = max(incident.shard_seconds or 0, node.shard_seconds)

    def _update_profile(self, profile: StepProfile) -> None:
        """Totals are cumulative, so dropping one merges its two ranges of versions."""
        self.profile, history = profile, self._path_history
        history.append(profile.compute_totals())
        if len(history) > MAX_PATH_HISTORY_LENGTH:
            indexes = range(1, len(history) - 1)
            del history[min(indexes, key=lambda i: history[i + 1].version - history[i - 1].version)]

    def _update_nodes(self, nodes: list[NodeStatus]) -> None:
        for node in nodes:
            self.nodes[node.name] = node
            self._gone_names.pop(node.name, None)
            if node.state == "gone":
                self._gone_names[node.name] = None
            if len(self._gone_names) > MAX_GONE_NODE_COUNT:
                del self.nodes[self._gone_names.popitem(last=False)[0]]

    def _count_incident(self, event: Event) -> int:
        name, _, reason = event.message.partition(" ")
        key = name.rstrip(":"), event.kind
        known = self._incidents.pop(key, None) or Incident(*key, 0, 0, "")
        count = known.count + 1
        self._incidents[key] = Incident(*key, count, event.version, reason, known.shard_seconds)
        if len(self._incidents) > MAX_INCIDENT_COUNT:
            self._incidents.popitem(last=False)
        return count

    def extend_status(self, status: ClusterStatus) -> ClusterStatus:
        """Return status with the events, and with the nodes and coordinators that it lacks."""
        events = sorted(chain.from_iterable(self._events.values()), key=lambda item: item[0])
        return replace(
            status,
            nodes=list((self.nodes | {node.name: node for node in status.nodes}).values()),
            coordinators=status.coordinators or list(self.coordinators.values()),
            events=[event for _, event in events],
            event_counts=dict(self._event_counts),
            incidents=list(self._incidents.values()),
            job_profile=self.profile,
            path_history=list(self._path_history),
        )


async def read_timeline(log: Log, job_id: str) -> Timeline:
    stream, timeline = job_id + TIMELINE_SUFFIX, Timeline()
    head = await log.read_head(stream)
    last = head.index if head else 0
    for first in range(1, last + 1, READ_BATCH_SIZE):
        for entry in await log.read_entries(stream, first, min(first + READ_BATCH_SIZE - 1, last)):
            timeline.apply_entry(decode_entry(entry, TimelineEntry))
        await asyncio.sleep(0)
    return timeline
