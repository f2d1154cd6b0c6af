"""Writes the leader's events and node states to the job's timeline, off the path of a step."""

import asyncio
import logging
import time
from collections.abc import Callable

import msgspec
import psutil
from msgspec.structs import replace

from gradcode.common.cluster_clock import get_cluster_time
from gradcode.common.formatting import format_duration
from gradcode.jobs.reader import decode_entry
from gradcode.jobs.timeline import TimelineEntry, read_timeline
from gradcode.monitoring.observer import JobObserver
from gradcode.nodes.coordinator.profiler import sample_steps
from gradcode.nodes.coordinator.span_collector import SpanCollector
from gradcode.protocol.leader.events import EventLog
from gradcode.redaction import redact_struct
from gradcode.schema.profile import StepProfile
from gradcode.schema.records import TIMELINE_SUFFIX, VersionRecord
from gradcode.schema.status import ClusterStatus, Event
from gradcode.storage.replica import Leadership, Replica, Unavailable

logger = logging.getLogger(__name__)
MIN_DOWNTIME_SECONDS = 10.0  # A shorter restart counts as a failover.
FLUSH_SECONDS = 0.5  # A leader that crashes loses the events of at most this time.
OBSERVATION_SECONDS_PER_NODE = (
    0.001  # Between two comparisons of the nodes' states without an event.
)
# With messages of up to 2,000 characters, an entry stays below storage.entry.MAX_BODY_SIZE.
MAX_ITEMS_PER_ENTRY = 50


class TimelineRecorder(EventLog):
    def __init__(
        self,
        replica: Replica,
        leadership: Leadership,
        get_status: Callable[[], ClusterStatus],
        span_collector: SpanCollector,
    ) -> None:
        """get_status returns the leader's own view, which this term alone has produced."""
        super().__init__(time.time)
        self._replica, self._leadership, self._get_status = replica, leadership, get_status
        self._span_collector = span_collector
        self._job_id: str | None = None
        self._observer: JobObserver | None = None
        self._pending_events: list[Event] = []
        self._node_count = 0
        self._lock = asyncio.Lock()

    def add_event(self, kind: str, version: int, message: str) -> None:
        super().add_event(kind, version, message)
        self._pending_events.append(self.recent[-1])

    async def run(self) -> None:
        self._note_cluster_start()
        sampler = asyncio.create_task(
            sample_steps(self._span_collector, self._is_job_running, self._add_sample)
        )
        sampler.add_done_callback(_log_failure)
        try:
            while True:
                await self.flush_changes()
                due_at = time.monotonic() + OBSERVATION_SECONDS_PER_NODE * self._node_count
                await asyncio.sleep(FLUSH_SECONDS)
                while time.monotonic() < due_at and not self._pending_events:
                    await asyncio.sleep(FLUSH_SECONDS)
        finally:
            sampler.cancel()

    def _get_last_record(self, job_id: str) -> VersionRecord | None:
        head = self._replica.get_local_head(job_id)
        return decode_entry(head, VersionRecord) if head else None

    def _note_cluster_start(self) -> None:
        """Add a "resume" event if the job has saved nothing since long before this process."""
        job = self._get_status().job
        if job and job.state == "running" and (record := self._get_last_record(job.spec.job_id)):
            saved_at = record.metrics.saved_at
            if saved_at < psutil.Process().create_time() - MIN_DOWNTIME_SECONDS:
                downtime = format_duration(get_cluster_time() - saved_at)
                self.add_event("resume", record.version, f"the cluster is back after {downtime}")

    def _is_job_running(self) -> bool:
        return self._observer is not None and self._observer.is_running

    def _add_sample(self, profile: StepProfile, silent_names: list[str]) -> None:
        if self._observer:
            self._observer.add_sample(profile, silent_names)

    async def flush_changes(self) -> None:
        """Store the pending events and the changes of the nodes' states."""
        async with self._lock:
            status = self._get_status()
            self._node_count = len(status.nodes)
            if (job := status.job) is None:
                return
            job_id = job.spec.job_id
            if self._observer is None or job_id != self._job_id:
                try:
                    timeline = await read_timeline(self._replica, job_id)
                except Unavailable:
                    return  # The job does not depend on its timeline, so the term goes on.
                record = self._get_last_record(job_id)
                saved_at = record.metrics.saved_at if record else None
                self._job_id, self._observer = (
                    job_id,
                    JobObserver(timeline, get_cluster_time(), saved_at),
                )
                status = self._get_status()
            if status.job is None or status.job.spec.job_id != job_id:
                return
            events, self._pending_events = self._pending_events, []
            for entry in _split_entry(
                self._observer.observe_status(status, events, get_cluster_time())
            ):
                body = msgspec.msgpack.encode(redact_struct(entry))
                await self._leadership.append(job_id + TIMELINE_SUFFIX, body)

    def extend_status(self, status: ClusterStatus) -> ClusterStatus:
        if self._observer and status.job and status.job.spec.job_id == self._job_id:
            status = self._observer.extend_status(status, get_cluster_time())
        status.events += self._pending_events
        return status


def _log_failure(sampler: asyncio.Task[None]) -> None:
    """The job does not depend on its profile, so the term goes on."""
    if not sampler.cancelled():
        logger.error("the steps are no longer sampled", exc_info=sampler.exception())


def _split_entry(entry: TimelineEntry) -> list[TimelineEntry]:
    count = max(len(entry.events), len(entry.nodes), len(entry.coordinators))
    spans = (slice(i, i + MAX_ITEMS_PER_ENTRY) for i in range(0, count, MAX_ITEMS_PER_ENTRY))
    entries = [
        TimelineEntry(entry.events[span], entry.nodes[span], entry.coordinators[span])
        for span in spans
    ]
    remainder = replace(entry, events=[], nodes=[], coordinators=[])
    return entries if remainder == TimelineEntry() else [*entries, remainder]
