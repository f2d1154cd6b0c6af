"""Renders the status page and the run report from one template."""

import re
import time
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from functools import cache
from pathlib import Path
from typing import Any, get_args

import jinja2

from gradcode.common import formatting
from gradcode.common.atomic_files import write_atomically
from gradcode.monitoring import charts
from gradcode.monitoring.history import History, list_resume_times
from gradcode.monitoring.local_progress import LocalProgress
from gradcode.monitoring.observer import describe_coordinator_fault
from gradcode.monitoring.outcome import Outcome, assess_outcome, describe_deadline, list_problems
from gradcode.monitoring.profile import (
    compute_machine_delays,
    describe_bottlenecks,
    describe_slowdown,
    get_phase_index,
    list_lasting_slowdowns,
    list_phase_shares,
)
from gradcode.monitoring.validation_parts import list_part_errors, select_overall_metrics
from gradcode.redaction import redact_text
from gradcode.schema.profile import StepProfile
from gradcode.schema.records import VersionRecord
from gradcode.schema.status import (
    ClusterStatus,
    CoordinatorStatus,
    Incident,
    NodeState,
    NodeStatus,
    describe_job_state,
)


@cache
def load_template(name: str) -> jinja2.Template:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader("gradcode.monitoring"),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    environment.filters.update(
        number=formatting.format_number,
        duration=formatting.format_duration,
        time=formatting.format_time,
        bytes=formatting.format_bytes,
        deadline=describe_deadline,
        fault=describe_coordinator_fault,
    )
    environment.globals.update(
        geometry=charts,
        list_part_errors=list_part_errors,
        select_overall_metrics=select_overall_metrics,
        get_phase_index=get_phase_index,
        list_phase_shares=list_phase_shares,
        describe_bottlenecks=describe_bottlenecks,
    )
    return environment.get_template(name)


def _compute_sort_key(node: NodeStatus) -> tuple[object, ...]:
    """Order nodes by site, role, group and name, with worker-2 before worker-10."""
    padded_name = re.sub(r"\d+", lambda match: match[0].zfill(12), node.name)
    return node.site, node.role == "relay", node.group is None, node.group, padded_name


def _group_nodes(nodes: Sequence[NodeStatus]) -> dict[str, dict[str, list[NodeStatus]]]:
    sites: dict[str, dict[str, list[NodeStatus]]] = defaultdict(lambda: defaultdict(list))
    for node in nodes:
        group = "No group" if node.group is None else f"Group {node.group}"
        sites[node.site]["Relays" if node.role == "relay" else group].append(node)
    return sites


def render_page(
    status: ClusterStatus | None,
    history: History,
    *,
    served_by: str | None = None,
    error: str | None = None,
    summary: Mapping[str, Any] | None = None,
    examples: Sequence[Mapping[str, Any]] = (),
    outcome: Outcome | None = None,
    coordinators: Sequence[CoordinatorStatus] = (),
    status_urls: Mapping[str, str] | None = None,
    local_progress: LocalProgress | None = None,
    measured_history: History | None = None,
    problems: Sequence[str] = (),
) -> str:
    """Return a self-contained HTML page, which refreshes itself if served_by is given.

    outcome and coordinators default to those of status. status_urls has the pages of the other
    coordinators by name. local_progress and problems are shown if status is None. The tiles cover
    measured_history, the versions of summary, which defaults to history.
    """
    measured_history = measured_history or history
    job = status.job if status else None
    nodes = sorted(status.nodes, key=_compute_sort_key) if status else []
    state_counts = Counter(node.state for node in nodes if node.role == "worker")
    incidents: dict[str, list[Incident]] = {}
    for incident in status.incidents if status else ():
        incidents.setdefault(incident.name, []).append(incident)
    bit_budget = job.spec.config.compression.bit_budget if job else None
    is_recent = bool(served_by and job and job.state == "running")
    profile, path_history = StepProfile(), []
    if status:
        profile = status.recent_profile if is_recent else status.job_profile
        if status.job_profile.step_count:
            path_history = [*status.path_history, status.job_profile.compute_totals()]
    slowdowns: dict[tuple[str, str], list[str]] = {}
    for item in list_lasting_slowdowns(profile):
        slowdowns.setdefault((item.kind, item.name), []).append(describe_slowdown(item))
    return load_template("page.html").render(
        job_state=describe_job_state(status) if status else "",
        status_urls=status_urls or {},
        local_progress=local_progress,
        measured_history=measured_history,
        is_recent=is_recent,
        profile=profile,
        slowdowns=slowdowns,
        has_slow_nodes=bool(slowdowns or compute_machine_delays(profile)),
        machine_bits=measured_history.get_maximum("machine_bits_max"),
        status=status,
        job=job,
        history=history,
        served_by=served_by,
        error=error,
        summary=summary,
        outcome=outcome or (status and assess_outcome(status)),
        problems=list_problems(status, history) if status else problems,
        coordinators=coordinators or (status.coordinators if status else ()),
        now=time.time(),
        bit_budget=bit_budget,
        intervals=measured_history.compute_interval_quantiles(),
        history_charts=charts.create_history_charts(history, bit_budget, path_history),
        forecast_charts=[charts.create_forecast_chart(example) for example in examples],
        sites=_group_nodes(nodes),
        notable_nodes=[node for node in nodes if node.state != "active" or node.name in incidents],
        incidents=incidents,
        state_counts={state: state_counts[state] for state in get_args(NodeState)},
    )


def write_report(
    path: Path,
    status: ClusterStatus,
    records: Sequence[VersionRecord],
    summary: Mapping[str, Any],
    examples: Sequence[Mapping[str, Any]],
) -> None:
    """Write the HTML report of a run to path. records are in version order."""
    history = History(records, list_resume_times(status))
    first_index = len(records) - summary.get("measured_versions", len(records))
    measured_history = History(records[first_index:], list_resume_times(status))
    page = render_page(
        status, history, summary=summary, examples=examples, measured_history=measured_history
    )
    write_atomically(path, page.encode(errors="backslashreplace"))


def write_failure_report(
    path: Path,
    reason: str,
    status: ClusterStatus | None = None,
    records: Sequence[VersionRecord] = (),
    problems: Sequence[str] = (),
) -> None:
    """Write the HTML report of a run that has no model to ship. problems replace a status."""
    history = History(records, list_resume_times(status) if status else ())
    outcome, problems = Outcome("hold", redact_text(reason)), list(map(redact_text, problems))
    page = render_page(status, history, outcome=outcome, problems=problems)
    write_atomically(path, page.encode(errors="backslashreplace"))
