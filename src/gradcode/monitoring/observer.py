"""Derives timeline entries from successive statuses of a leader. It has no I/O and no clock."""

from collections import deque
from collections.abc import Collection

from msgspec.structs import replace

from gradcode.common.formatting import format_bytes, format_duration
from gradcode.jobs.timeline import MAX_GONE_NODE_COUNT, Timeline, TimelineEntry
from gradcode.monitoring.hangs import HangDetector
from gradcode.monitoring.profile import add_profiles
from gradcode.protocol.leader.pipeline import OUTAGE_PREFIX
from gradcode.protocol.leader.status import JOIN_WAIT_PREFIX
from gradcode.schema.job import CHECKED_SHARD_FACTOR
from gradcode.schema.profile import StepProfile
from gradcode.schema.status import (
    HEALTHY_STATES,
    ClusterStatus,
    CoordinatorStatus,
    Event,
    NodeStatus,
)

ABSENT_STATES = ("gone", "excluded", "incompatible")
DEGRADED_STATES = {"slow": "is slow", "probation": "is on probation", "hung": "hangs"}
RECONNECT_SECONDS = 10.0  # For a node to find a new leader.
UNHEALTHY_SECONDS = 3.0  # A shorter fault of a coordinator is not an event.
LOW_DISK_BYTES = 10**9
# A job stalls if it saves no version for STALL_INTERVAL_COUNT mean intervals, and at least
# MIN_STALL_SECONDS. Before the rate is known, it stalls after START_STALL_SECONDS, or after
# START_WAIT_SECONDS if the leader names something that it waits for.
STALL_INTERVAL_COUNT, MIN_STALL_SECONDS, START_STALL_SECONDS = 5, 5.0, 60.0
START_WAIT_SECONDS = 15.0
SLOWER_FACTOR = 1.5  # A slow worker is stored again once its shards take this many times as long.
RECENT_SAMPLE_COUNT = 10
PROFILE_FLUSH_SECONDS = 10.0


class JobObserver:
    """Observes one job during one term. Times are Unix times."""

    def __init__(self, timeline: Timeline, now: float, saved_at: float | None = None) -> None:
        """saved_at is the time of the job's last version, if an earlier leader has saved it."""
        self._timeline, self._saved_at = timeline, saved_at
        self._inherited_seconds = 0.0  # Without a saved version, before this term.
        self._started_at = self._progress_at = self._nodes_observed_at = now
        self._version: int | None = None
        self.is_running = False
        self._stall: tuple[bool, str] | None = None  # The reported status.waiting and activity.
        self._unhealthy_since: dict[str, float] = {}
        self._events: list[tuple[str, str]] = []  # Kind and message.
        self._hangs = HangDetector()
        self._hung_nodes: dict[str, NodeStatus] = {}  # In the last status of the running job.
        self._recent_profiles: deque[StepProfile] = deque(maxlen=RECENT_SAMPLE_COUNT)
        self._job_profile = timeline.profile
        self._profile_flushed_at = now - PROFILE_FLUSH_SECONDS

    def add_sample(self, profile: StepProfile, silent_names: Collection[str]) -> None:
        self._hangs.silent_names = frozenset(silent_names)
        if profile.step_count:
            self._recent_profiles.append(profile)
            self._job_profile = add_profiles([self._job_profile, profile])

    def observe_status(
        self, status: ClusterStatus, events: list[Event], now: float
    ) -> TimelineEntry:
        """Apply events and the changes in status to the timeline, and return them as an entry."""
        was_running = self.is_running
        self.is_running = status.job is not None and status.job.state == "running"
        self._events = []
        # A short job can start and end between two observations.
        is_ending = any(status.job and event.kind == status.job.state for event in events)
        if self.is_running and not was_running:
            self._started_at = self._progress_at = now
            self._hangs = HangDetector()
        is_first = self._version is None
        self._observe_progress(status, now)
        if is_first and self.is_running and all(event.kind != "resume" for event in events):
            events = [*self._list_outage_events(now), *events]
        status = self._refine_nodes(status, now)
        # A node that leaves after the end of the job is not part of the job's timeline.
        is_current = self.is_running or was_running or is_ending
        nodes = self._observe_nodes(status, events, now) if is_current else []
        coordinators = [item for item in status.coordinators if self._has_changed(item, now)]
        version = status.saved_version
        events = [*events, *self._list_resume_events(status)]
        events += [Event(now, kind, version, message) for kind, message in self._events]
        is_at_risk = self._is_deadline_at_risk(status)
        entry = TimelineEntry(
            events,
            nodes,
            coordinators,
            profile=self._take_profile(now),
            submitted_at=self._get_new_submission_time(status),
            is_deadline_at_risk=(
                None if is_at_risk == self._timeline.is_deadline_at_risk else is_at_risk
            ),
        )
        self._timeline.apply_entry(entry)
        return entry

    def extend_status(self, status: ClusterStatus, now: float) -> ClusterStatus:
        """Return status with the timeline, and without a rate if the job has stalled."""
        status = self._refine_nodes(status, now)
        live_names = {node.name for node in status.nodes}
        if status.job and status.job.state != "running":
            status = replace(status, nodes=list(map(self._get_last_state, status.nodes)))
        status = self._timeline.extend_status(status)
        status.nodes = [
            node if node.name in live_names or node.state in ABSENT_STATES else _mark_gone(node)
            for node in status.nodes
        ]
        status.is_deadline_at_risk = self._is_deadline_at_risk(status)
        status.job_profile = self._job_profile
        status.recent_profile = add_profiles(self._recent_profiles)
        if self._stall and status.saved_version == self._version:
            if self._stall[0] and not status.waiting:  # This may be a retry that fails too.
                status.activity += f" (earlier: {self._stall[1]})"
            status.stalled_seconds, status.waiting = self._measure_stall(now), True
            status.steps_per_hour, status.projected_finish = 0.0, None
        return status

    def _refine_nodes(self, status: ClusterStatus, now: float) -> ClusterStatus:
        """Mark the nodes that hang, and drop all but the last MAX_GONE_NODE_COUNT that are gone."""
        gone_nodes = [node for node in status.nodes if node.state == "gone"]
        dropped_names = {node.name for node in gone_nodes[:-MAX_GONE_NODE_COUNT]}
        nodes = [node for node in status.nodes if node.name not in dropped_names]
        if status.job and status.job.state == "running":
            nodes = self._hangs.mark_nodes(nodes, self._timeline.nodes, status.saved_version, now)
            self._hung_nodes = {node.name: node for node in nodes if node.state == "hung"}
        elif self._hung_nodes:  # The job may have ended before the timeline has stored them.
            nodes = [self._hung_nodes.get(n.name, n) if n.state == "active" else n for n in nodes]
        return replace(status, nodes=nodes)

    def _list_resume_events(self, status: ClusterStatus) -> list[Event]:
        """The job's record has the time of its last submission only."""
        known_time = self._timeline.submitted_at
        if known_time is None or (time := self._get_new_submission_time(status)) is None:
            return []
        return [Event(time, "resume", status.saved_version, "the job was resumed")]

    def _get_new_submission_time(self, status: ClusterStatus) -> float | None:
        time = status.job.submitted_at if status.job else None
        return None if time == self._timeline.submitted_at else time

    def _is_deadline_at_risk(self, status: ClusterStatus) -> bool:
        """A new leader has no rate until it has saved two versions."""
        if status.job is None or status.job.state != "running" or status.job.deadline is None:
            return False
        if status.projected_finish is None:
            return self._timeline.is_deadline_at_risk
        return status.projected_finish > status.job.deadline

    def _take_profile(self, now: float) -> StepProfile | None:
        is_due = now - self._profile_flushed_at >= PROFILE_FLUSH_SECONDS or not self.is_running
        if not is_due or self._job_profile is self._timeline.profile:
            return None
        self._profile_flushed_at = now
        return self._job_profile

    def _get_last_state(self, idle_node: NodeStatus) -> NodeStatus:
        known = self._timeline.nodes.get(idle_node.name, idle_node)
        is_kept = known.state not in (*ABSENT_STATES, "active") and idle_node.state == "active"
        return known if is_kept else idle_node

    def _measure_stall(self, now: float) -> float:
        return self._inherited_seconds + now - self._progress_at

    def _inherit_stall(self, status: ClusterStatus, now: float) -> None:
        """Continue the time without a saved version, and the stall, of an earlier term."""
        if self._get_new_submission_time(status) is not None:
            return
        start = max(filter(None, [self._saved_at, self._timeline.submitted_at]), default=now)
        self._inherited_seconds = max(now - start, 0)
        for event in self._timeline.extend_status(status).events:
            if event.kind == "stall" and event.version == self._version and event.time >= start:
                self._stall = False, event.message

    def _list_outage_events(self, now: float) -> list[Event]:
        """Return a stall if one has preceded this term. Nothing is recorded without a leader."""
        profile, seconds = self._timeline.profile, self._inherited_seconds
        if self._stall or self._version is None or not (self._saved_at and profile.step_count):
            return []
        step_seconds = profile.total_seconds / profile.step_count
        if seconds <= max(STALL_INTERVAL_COUNT * step_seconds, MIN_STALL_SECONDS):
            return []
        cause = "the last one had failed or lost both followers"
        message = f"no leader for up to {format_duration(seconds)}, since {cause}"
        self._stall = False, message
        # A client's record of the same outage is later, and replaces this one with the names.
        return [Event(now - seconds, "stall", self._version, message)]

    def _observe_progress(self, status: ClusterStatus, now: float) -> None:
        seconds, is_first = now - self._progress_at, self._version is None
        if status.saved_version != self._version or not self.is_running:
            if self._stall and self.is_running:
                message = f"saving resumed after {format_duration(self._measure_stall(now))}"
                self._events.append(("stall_end", message))
            self._version, self._progress_at, self._stall = status.saved_version, now, None
            self._inherited_seconds = 0.0
            if is_first and self.is_running:
                self._inherit_stall(status, now)
            return
        timeout = START_WAIT_SECONDS if status.waiting else START_STALL_SECONDS
        if status.steps_per_hour:
            interval_count = STALL_INTERVAL_COUNT
            if status.job and status.job.spec.is_checked_version(status.saved_version + 1):
                interval_count += CHECKED_SHARD_FACTOR
            timeout = max(interval_count * 3600 / status.steps_per_hour, MIN_STALL_SECONDS)
        if (self._stall is None and seconds > timeout) or self._has_new_reason(status):
            self._stall = _has_lasting_reason(status), status.activity
            self._events.append(("stall", status.activity))

    def _has_new_reason(self, status: ClusterStatus) -> bool:
        """Return whether status explains a stall that was reported without its cause."""
        if self._stall is None or not _has_lasting_reason(status):
            return False
        has_reason, activity = self._stall
        return not has_reason or (
            OUTAGE_PREFIX in status.activity and OUTAGE_PREFIX not in activity
        )

    def _observe_nodes(
        self, status: ClusterStatus, events: list[Event], now: float
    ) -> list[NodeStatus]:
        known_nodes = self._timeline.nodes
        nodes = {
            node.name: _remove_measurements(node, node.name in self._hangs.lagging_names)
            for node in status.nodes
        }
        exclusions = {exclusion.name: exclusion.reason for exclusion in status.exclusions}
        may_reconnect = self.is_running and now - self._started_at < RECONNECT_SECONDS
        # If so, a node that is absent at the job's end may have been absent throughout this term.
        was_reconnecting = self._nodes_observed_at - self._started_at < RECONNECT_SECONDS
        self._nodes_observed_at = now
        for name, node in known_nodes.items():
            if name in exclusions:
                nodes[name] = replace(node, state="excluded", detail=exclusions[name])
            elif name not in nodes and node.state not in ABSENT_STATES and not may_reconnect:
                nodes[name] = _mark_gone(node)
                if self.is_running or was_reconnecting:
                    self._events.append(("gone", f"{name} is not connected to the leader"))
        reported = {(event.kind, event.message.partition(" ")[0]) for event in events}
        changed_nodes = []
        for name, node in nodes.items():
            known = known_nodes.get(name)
            known_seconds = known.shard_seconds if known else None
            is_slower = (node.shard_seconds or 0) > SLOWER_FACTOR * (known_seconds or 0)
            # An idle leader calls every connected node active, so the job's last states stay.
            if known and (
                ((known.state, known.group) == (node.state, node.group) and not is_slower)
                or not (self.is_running or node.state in (*ABSENT_STATES, "hung"))
            ):
                continue
            changed_nodes.append(node)
            is_new_state = known is None or known.state != node.state
            if (
                is_new_state
                and node.state in DEGRADED_STATES
                and (node.state, name) not in reported
            ):
                self._events.append(
                    (node.state, f"{name} {DEGRADED_STATES[node.state]}: {node.detail}")
                )
        return changed_nodes

    def _has_changed(self, coordinator: CoordinatorStatus, now: float) -> bool:
        """Return whether the timeline needs coordinator, and add an event if its health changed."""
        name, known = coordinator.name, self._timeline.coordinators.get(coordinator.name)
        if fault := describe_coordinator_fault(coordinator):
            if now - self._unhealthy_since.setdefault(name, now) < UNHEALTHY_SECONDS:
                return False
        else:
            self._unhealthy_since.pop(name, None)
        if bool(fault) != bool(known and describe_coordinator_fault(known)):
            kind = "coordinator_fault" if fault else "coordinator_recovery"
            self._events.append((kind, fault or f"{name} is healthy again"))
            return True
        return known is None or known.state != coordinator.state


def describe_coordinator_fault(coordinator: CoordinatorStatus) -> str:
    """Return a clause that starts with the name of coordinator, or "" if it is healthy."""
    if coordinator.state not in (*HEALTHY_STATES, "stopped"):
        return f"{coordinator.name} is {coordinator.state}"
    if coordinator.free_bytes is not None and coordinator.free_bytes < LOW_DISK_BYTES:
        return f"{coordinator.name} has only {format_bytes(coordinator.free_bytes)} of disk space"
    return coordinator.warning and f"{coordinator.name} {coordinator.warning}"


def _remove_measurements(node: NodeStatus, is_lagging: bool) -> NodeStatus:
    """Durations change with every step, and a node joins and syncs again after each failover."""
    if node.state in ABSENT_STATES or node.state in DEGRADED_STATES or is_lagging:
        return node if node.state == "slow" else replace(node, shard_seconds=None)
    return NodeStatus(node.name, node.role, node.site, "active", node.group)


def _mark_gone(node: NodeStatus) -> NodeStatus:
    return replace(node, state="gone", detail="not connected to the leader")


def _has_lasting_reason(status: ClusterStatus) -> bool:
    """The wait for workers ends with the first plan; other waits last through retries."""
    return status.waiting and not status.activity.startswith(JOIN_WAIT_PREFIX)
