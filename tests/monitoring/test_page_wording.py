"""The pages neither alarm the reader of a healthy job nor hide what is slow."""

import re

import pytest
from monitoring.monitoring_fixtures import create_records, create_status
from msgspec.structs import replace

from gradcode.cli.tables import format_status
from gradcode.common.formatting import format_time
from gradcode.jobs.timeline import Timeline, TimelineEntry
from gradcode.monitoring.history import History
from gradcode.monitoring.outcome import list_problems
from gradcode.monitoring.report import render_page
from gradcode.schema.profile import StepProfile
from gradcode.schema.status import ClusterStatus, Event, NodeStatus


def test_deadline_is_the_users_and_the_end_of_training_is_explained():
    status = create_status(16, 5)
    status.job = job = replace(status.job, export_deadline=status.job.deadline + 120)
    deadline, stop_time = format_time(job.export_deadline), format_time(job.deadline)
    expected = f"{deadline}; training stops by {stop_time}, to leave time for the export"
    for served_by in (None, "coordinator-0"):
        page = render_page(status, History(create_records(5)), served_by=served_by)
        assert expected in dict(re.findall(r"<dt>(.*?)</dt><dd>(.*?)</dd>", page))["Deadline"]
    assert expected in format_status(status, False)


@pytest.mark.parametrize("is_slow", [False, True])
def test_report_does_not_deny_a_fault_above_a_slow_node(is_slow):
    source = create_status(16, 5)
    status = ClusterStatus("", 1, replace(source.job, state="finished"), 5, "")
    status.job_profile = source.job_profile if is_slow else StepProfile()
    page = render_page(status, History(create_records(5)))
    assert ("No fault was recorded" not in page) == ("some were slow" in page) == is_slow


def test_slowest_workers_are_listed_first_also_after_they_recover():
    timeline, names = Timeline(), [f"worker-{index}" for index in range(20)]
    nodes = [NodeStatus(name, "worker", "site", "slow", 0, "", 1.0) for name in names]
    nodes[15].shard_seconds, nodes[17].shard_seconds = 4.0, 9.0
    events = [Event(0, "slow", 1, f"{name} is slow") for name in (*names, "worker-12")]
    timeline.apply_entry(TimelineEntry(events, nodes))
    timeline.apply_entry(TimelineEntry(nodes=[NodeStatus("worker-17", "worker", "site", "active")]))
    status = timeline.extend_status(ClusterStatus("", 1, create_status(16, 5).job, 5, ""))
    (problem,) = list_problems(status, History())
    assert problem.startswith("Slow at some time (20): worker-17, worker-15, worker-12, worker-0,")
