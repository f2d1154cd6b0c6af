"""What a report says first: whether the model may ship, and what went wrong."""

from collections.abc import Iterator, Sequence
from math import inf
from typing import Literal

from msgspec import Struct

from gradcode.common.formatting import format_duration, format_names, format_time, join_names
from gradcode.monitoring.history import History, list_resume_times
from gradcode.monitoring.observer import describe_coordinator_fault
from gradcode.protocol.leader.pipeline import OUTAGE_PREFIX
from gradcode.schema.records import JobRecord
from gradcode.schema.status import ClusterStatus

Decision = Literal["ship", "unchecked", "hold"]
HEADLINES: dict[Decision, str] = {
    "ship": "The model may ship",
    "unchecked": "No quality gate has checked the model",
    "hold": "Do not ship a model from this run",
}
INCIDENT_PHRASES = {
    "gone": "Disconnected",
    "slow": "Slow",
    "probation": "On probation",
    "hung": "Hung",
}
MAX_LISTED_STALLS = 3


class Outcome(Struct, frozen=True):
    decision: Decision
    reason: str

    @property
    def headline(self) -> str:
        return HEADLINES[self.decision]


def assess_outcome(status: ClusterStatus) -> Outcome | None:
    """Return None unless a job has ended."""
    job, verdict = status.job, status.quality_gate
    if job is None or job.state == "running":
        return None
    progress = f"version {status.saved_version:,} of {job.target_version:,}"
    if job.state == "failed":
        return Outcome("hold", f"The job failed after {progress}: {job.message}")
    if job.state != "finished":
        cause = "The deadline ended" if job.state == "deadline" else "An operator stopped"
        return Outcome("hold", f"{cause} the job at {progress}.")
    if verdict is None:
        return Outcome("unchecked", f"The job finished {progress}, and is not yet validated.")
    if verdict.result in ("off", "unchecked"):
        return Outcome("unchecked", f"The job finished {progress}; {verdict.reason}.")
    decision: Decision = "ship" if verdict.result == "passed" else "hold"
    return Outcome(decision, f"The quality gate {verdict.result}: {verdict.reason}.")


def describe_deadline(job: JobRecord) -> str:
    """Return training.deadline, and the earlier time at which training stops."""
    assert job.deadline is not None
    if job.export_deadline is None:  # Of a job that an early release has stored.
        return format_time(job.deadline)
    stop = f"training stops by {format_time(job.deadline)}, to leave time for the export"
    return f"{format_time(job.export_deadline)}; {stop}"


def _format_names(label: str, names: Sequence[str]) -> str:
    return f"{label} ({len(names):,}): {format_names(names)}"


def _list_stalls(status: ClusterStatus) -> Iterator[str]:
    stalls: dict[int, str] = {}  # By version. A later event has the more specific reason.
    for event in status.events:
        if event.kind == "stall":
            stalls[event.version] = event.message
        elif OUTAGE_PREFIX in event.message and event.version - 1 in stalls:
            stalls[event.version - 1] = event.message  # The leader has confirmed the cause.
        elif event.kind == "stall_end" and stalls:
            stalls[next(reversed(stalls))] += f"; {event.message}"
    for version, message in list(stalls.items())[-MAX_LISTED_STALLS:]:
        yield f"Stalled after version {version:,}: {message}"
    if len(stalls) > MAX_LISTED_STALLS:
        yield f"Earlier stalls: at least {len(stalls) - MAX_LISTED_STALLS}"


def _count_last_leader_changes(status: ClusterStatus, history: History) -> int:
    """Return the leader changes of the running job that no saved version has followed."""
    assert status.job is not None
    saved_times = [history.last.metrics.saved_at] if history.last else []
    start = max([*saved_times, *list_resume_times(status)], default=inf)
    end_times = [event.time for event in status.events if event.kind == status.job.state]
    end = max(end_times, default=-inf) if status.job.has_ended else inf
    return sum(event.kind == "leader" and start < event.time < end for event in status.events)


def _describe_leader_changes(status: ClusterStatus, history: History) -> Iterator[str]:
    last_count = _count_last_leader_changes(status, history)
    clauses = [f"Leader changes or restarts: {history.totals['leader_changes'] + last_count:,}"]
    if (seconds := history.get_maximum("failover_interval")) is not None:
        clauses.append(f"the longest step with one took {format_duration(seconds)}")
    if last_count:
        clauses.append("no version was saved after the last one")
    if len(clauses) > 1:
        yield "; ".join(clauses)


def list_problems(status: ClusterStatus, history: History) -> list[str]:
    """Return one line for each kind of fault of the job, the most serious first."""
    if status.job is None:
        return []
    problems = [event.message for event in status.events if event.kind == "notice"]
    if status.job.spec.inputs.ignores_warm_start:
        problems.append("model.warm_start does not fit the job, which started from new weights")
    job_id = status.job.spec.job_id
    if liars := [item.name for item in status.exclusions if item.job_id == job_id]:
        problems.append(_format_names("Excluded for lying", liars))
    proven_names = {e.message.partition(" ")[0] for e in status.events if e.kind == "exclusion"}
    if any(event.kind == "readmission" for event in status.events) and (
        names := sorted(proven_names - {item.name for item in status.exclusions})
    ):
        problems.append(_format_names("Excluded for lying, and since readmitted", names))
    # A worker that could not load the job is active again once the job has ended.
    refused = {e.message.partition(":")[0] for e in status.events if e.kind == "incompatible"}
    if names := [n.name for n in status.nodes if n.state == "incompatible" or n.name in refused]:
        problems.append(_format_names("Incompatible", names))
    problems += _list_stalls(status)
    faults = {e.message: e.version for e in status.events if e.kind == "coordinator_fault"}
    # A coordinator that lacks a leader is not at fault itself. A stall has the cause.
    coordinators = [item for item in status.coordinators if item.state != "leaderless"]
    current_faults = list(filter(None, map(describe_coordinator_fault, coordinators)))
    problems += [f"Coordinator fault: {fault}" for fault in current_faults]
    problems += [
        f"Coordinator fault at version {version:,}, since resolved: {fault}"
        for fault, version in faults.items()
        if fault not in current_faults
    ]
    problems += _describe_leader_changes(status, history)
    if count := history.totals["resumes"]:
        problems.append(f"Resumed after a stop or an outage: {count:,}")
    # A step that is repeated with other scales is ordinary, and no node is at fault.
    if count := history.totals["refused_steps"] - history.event_counts["rescalings"]:
        problems.append(f"Refused and repeated steps: {count:,}")
    for kind, phrase in INCIDENT_PHRASES.items():
        if names := _rank_incidents(status, kind):
            problems.append(f"{phrase} at some time ({len(names):,}): {join_names(names)}")
    return problems


def _rank_incidents(status: ClusterStatus, kind: str) -> list[str]:
    """Return the names with the slowest first, and else with the most events first."""
    incidents = [item for item in status.incidents if item.kind == kind]
    incidents.sort(key=lambda i: (-(i.shard_seconds or inf), -i.count, len(i.name), i.name))
    return [item.name for item in incidents]
