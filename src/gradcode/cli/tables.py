"""The text output of `status`, `versions` and `jobs`."""

from collections import Counter
from collections.abc import Iterable, Sequence

from gradcode.common.formatting import format_bytes, format_duration, format_number, format_time
from gradcode.monitoring.outcome import describe_deadline
from gradcode.monitoring.profile import describe_bottlenecks
from gradcode.monitoring.validation_parts import select_overall_metrics
from gradcode.schema.ledger import JobListing
from gradcode.schema.records import VersionRecord
from gradcode.schema.status import ClusterStatus, describe_job_state

RECENT_EVENT_COUNT = 10


def format_table(rows: Iterable[Sequence[object]]) -> str:
    cells = [[str(value) for value in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in cells)


def format_status(status: ClusterStatus, lists_all_nodes: bool) -> str:
    sections = [format_table(_list_status_rows(status))]
    is_running = describe_job_state(status) == "running"
    if lines := describe_bottlenecks(status.recent_profile if is_running else status.job_profile):
        sections.append("\n".join(lines))
    node_rows = [
        (node.name, node.site, "-" if node.group is None else node.group, node.state, node.detail)
        for node in sorted(status.nodes, key=lambda node: (node.role, len(node.name), node.name))
        if lists_all_nodes or node.state not in ("active", "excluded")
    ]
    exclusion_rows = [
        (item.name, item.job_id, item.version, item.reason) for item in status.exclusions
    ]
    event_rows = [
        (format_time(event.time), event.version, event.message)
        for event in status.events[-RECENT_EVENT_COUNT:]
    ]
    tables: list[tuple[Sequence[str], Sequence[Sequence[object]]]] = [
        (("NODE", "SITE", "GROUP", "STATE", "DETAIL"), node_rows),
        (("EXCLUDED", "JOB", "VERSION", "REASON"), exclusion_rows),
        (("TIME", "VERSION", "EVENT"), event_rows),
    ]
    sections += [format_table([header, *rows]) for header, rows in tables if rows]
    return "\n\n".join(sections)


def _list_status_rows(status: ClusterStatus) -> list[tuple[str, str]]:
    rows = {"activity": status.activity}
    if status.stalled_seconds is not None:
        rows["stalled for"] = format_duration(status.stalled_seconds)
    if status.leader:
        rows["leader"] = f"{status.leader} (term {status.term})"
        for item in status.coordinators:
            space = "" if item.free_bytes is None else f", {format_bytes(item.free_bytes)} free"
            rows[item.name] = item.state + space + (item.warning and f", {item.warning}")
    if (job := status.job) is not None:
        rows["job"] = f"{job.spec.job_id} ({describe_job_state(status)})"
        rows["saved version"] = f"{status.saved_version} of {job.target_version}"
    if verdict := status.quality_gate:
        rows["quality gate"] = f"{verdict.result}: {verdict.reason}"
    numbers = {
        "loss": status.loss,
        "steps per hour": status.steps_per_hour,
        "bits per parameter": status.bits_per_parameter,
        **select_overall_metrics(status.validation),
    }
    rows |= {name: format_number(value) for name, value in numbers.items() if value is not None}
    if job is not None and job.state == "running":
        if status.projected_finish is not None:
            rows["projected finish"] = format_time(status.projected_finish)
        if job.deadline is not None:
            rows["deadline"] = describe_deadline(job)
        if status.is_deadline_at_risk:
            rows["deadline"] += " (missed at the latest rate)"
    for role in ("worker", "relay"):
        if states := Counter(node.state for node in status.nodes if node.role == role):
            label = f"{role}s" if status.leader else f"{role}s at the end"
            rows[label] = ", ".join(f"{count} {state}" for state, count in states.items())
    return [(f"{name.replace('_', ' ')}:", value) for name, value in rows.items()]


def format_versions(records: Sequence[VersionRecord]) -> str:
    header = ("VERSION", "SAVED", "LOSS", "BITS", "WORKERS", "REFUSED", "ERROR BOUND", "DIGEST")
    rows = [
        (
            record.version,
            format_time(record.metrics.saved_at),
            format_number(record.metrics.loss),
            format_number(record.metrics.bits_mean),
            record.metrics.worker_count,
            record.metrics.refused_count,
            format_number(record.error_bound),
            record.model_digest[:16],
        )
        for record in records
    ]
    return format_table([header, *rows])


def format_jobs(jobs: Sequence[JobListing]) -> str:
    header = (
        "JOB",
        "NAME",
        "OWNER",
        "SUBMITTED",
        "STATE",
        "VERSION",
        "QUALITY GATE",
        "EXPORTABLE",
        "DISK",
    )
    rows = [
        (
            job.job_id,
            job.name or "-",
            job.owner or "-",
            format_time(job.submitted_at),
            job.state,
            f"{job.saved_version} of {job.target_version}",
            job.quality_gate or "-",
            f"{job.first_exportable_version}:{job.saved_version}"
            if 0 < job.first_exportable_version <= job.saved_version
            else "-",
            format_bytes(job.stored_bytes),
        )
        for job in jobs
    ]
    return format_table([header, *rows])
