"""What the leader tells operators about the job and its nodes."""

from itertools import pairwise

from gradcode.protocol.leader.fleet import Fleet
from gradcode.protocol.leader.intervals import IntervalTotals
from gradcode.protocol.leader.pipeline import Pipeline
from gradcode.schema.records import ControlState
from gradcode.schema.status import NodeStatus

JOIN_WAIT_PREFIX = "waiting for workers"
# Every step lacks something until it ends, so the activity names that only after this long.
OVERDUE_STEP_COUNT, MIN_OVERDUE_SECONDS = 3, 1.0


def get_steps_per_hour(pipeline: Pipeline) -> float | None:
    records = pipeline.recent_records
    seconds = records[-1].metrics.saved_at - records[0].metrics.saved_at if records else 0
    return 3600 * (len(records) - 1) / seconds if seconds > 0 else None


def project_finish(pipeline: Pipeline, unix_time: float) -> float | None:
    """Return the Unix time at which the last version is saved at the recent rate.

    The longest recent interval counts only as far as such delays have recurred in this term.
    """
    if (steps_per_hour := get_steps_per_hour(pipeline)) is None:
        return None
    recent_intervals = IntervalTotals()
    for first, second in pairwise(pipeline.recent_records):
        recent_intervals.add_interval(second.metrics.saved_at - first.metrics.saved_at)
    limit = max(recent_intervals.trimmed_mean, pipeline.save_intervals.trimmed_mean)
    step_seconds = min(3600 / steps_per_hour, limit)
    remaining_count = pipeline.record.target_version - pipeline.saved.state.version
    return unix_time + remaining_count * step_seconds


def describe_activity(pipeline: Pipeline, fleet: Fleet) -> tuple[str, bool]:
    """Return one sentence, and whether the job is waiting."""
    version = pipeline.saved.state.version + 1
    if not pipeline.is_started or pipeline.wait_reason:
        # Fewer reports could all come from liars.
        reporters = [m for m in fleet.workers.values() if m.outage and not m.is_compatible]
        if 2 * len(reporters) > len(fleet.workers):
            return (
                f"version {version} is waiting: {reporters[0].outage} ({reporters[0].name})",
                True,
            )
    if not (pipeline.is_started or pipeline.wait_reason):
        joined_count = len(fleet.list_compatible_workers())
        expected_count = pipeline.record.expected_worker_count
        condition = f"the job starts with {expected_count}, or once no more arrive"
        return f"{JOIN_WAIT_PREFIX}: {joined_count} have joined; {condition}", True
    if pipeline.wait_reason:
        return f"version {version} is waiting: {pipeline.wait_reason}", True
    if not pipeline.steps:
        return f"computing version {version}", False
    if (step := pipeline.steps[0]).candidate:
        return f"{'saving' if step.is_final else 'verifying'} version {version}", False
    attempt = step.attempt
    timeout = max(OVERDUE_STEP_COUNT * attempt.timings.step_seconds, MIN_OVERDUE_SECONDS)
    if step.routes.is_reported or attempt.environment.get_time() < attempt.started_at + timeout:
        return f"computing version {version}", False
    return f"computing version {version}: {step.describe_wait()}", False


def list_nodes(fleet: Fleet, control: ControlState, now: float) -> list[NodeStatus]:
    nodes = [
        NodeStatus(
            member.name,
            "relay" if member.address else "worker",
            member.identity.site,
            (state := fleet.get_state(member, now))[0],
            control.groups.get(member.group_key),
            state[1],
            None if member.address else fleet.get_task_seconds(member),
        )
        for member in (*fleet.workers.values(), *fleet.relays.values())
    ]
    for name, (identity, last_state, detail) in fleet.departed.items():
        role, group = identity.role, control.groups.get(f"{identity.host}/{name}")
        node = NodeStatus(
            name, "relay" if role == "relay" else "worker", identity.site, last_state, group, detail
        )
        if exclusion := control.exclusions.get(name):
            node.state, node.detail = exclusion.state, exclusion.reason
        nodes.append(node)
    return nodes
