"""A job's timeline: its events and the states of its nodes, stored in a stream of the log."""

import asyncio
from collections import Counter, defaultdict, deque
from itertools import chain

from msgspec import Struct
from msgspec.structs import replace

from gradcode.history.reader import Log, decode_entry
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
READ_BATCH_SIZE = 256


class TimelineEntry(Struct, frozen=True):
    events: list[Event] = []
    nodes: list[NodeStatus] = []  # Those that have changed.
    coordinators: list[CoordinatorStatus] = []  # Those that have changed.
    format: int = RECORD_FORMAT


class Timeline:
    """The result of applying entries in order. Its size is bounded by that of the fleet."""

    def __init__(self) -> None:
        self.nodes: dict[str, NodeStatus] = {}
        self.coordinators: dict[str, CoordinatorStatus] = {}
        self._events: defaultdict[str, deque[tuple[int, Event]]] = defaultdict(
            lambda: deque(maxlen=MAX_EVENTS_PER_KIND)
        )
        self._event_counts: Counter[str] = Counter()
        self._incidents: dict[tuple[str, str], Incident] = {}

    def apply_entry(self, entry: TimelineEntry) -> None:
        self.nodes |= {node.name: node for node in entry.nodes}
        self.coordinators |= {item.name: item for item in entry.coordinators}
        for event in entry.events:
            self._event_counts[event.kind] += 1
            if event.kind in INCIDENT_KINDS and self._count_incident(event) > 1:
                continue
            self._events[event.kind].append((self._event_counts.total(), event))

    def _count_incident(self, event: Event) -> int:
        name, _, reason = event.message.partition(" ")
        key = name.rstrip(":"), event.kind
        count = self._incidents[key].count + 1 if key in self._incidents else 1
        self._incidents[key] = Incident(*key, count, event.version, reason)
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
