"""The pages neither alarm the reader of a healthy job nor hide what is slow."""

import dataclasses
import re

import pytest
from monitoring.monitoring_fixtures import create_records, create_status
from monitoring.test_timeline import JOB, create_live_status
from msgspec.structs import replace
from protocol.protocol_fixtures import ONE_GROUP
from simulation.cluster import Simulation
from simulation.promises import describe_wait

from gradcode.cli.tables import format_status
from gradcode.common.formatting import format_time
from gradcode.jobs.timeline import Timeline, TimelineEntry
from gradcode.monitoring.history import History
from gradcode.monitoring.observer import JobObserver
from gradcode.monitoring.outcome import list_problems
from gradcode.monitoring.report import render_page
from gradcode.protocol.messages import Part
from gradcode.schema.profile import PathSegment, StepProfile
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


def test_a_slow_worker_is_stored_again_once_it_is_much_slower():
    observer, stored = JobObserver(timeline := Timeline(), 0), []
    for now, seconds in enumerate([2.0, 2.1, 7.0, 3.0]):
        status = create_live_status(now)
        status.nodes[0].state, status.nodes[0].shard_seconds = "slow", seconds
        entry = observer.observe_status(status, [], now)
        stored += [node.shard_seconds for node in entry.nodes if node.name == "a"]
    (incident,) = timeline.extend_status(status).incidents
    assert (stored, incident.count, incident.shard_seconds) == ([2, 7], 1, 7)


@pytest.mark.parametrize(
    ("step_seconds", "gap_seconds", "kinds", "is_outage"),
    [(1, 40, [], True), (0.1, 4, [], False), (10, 40, [], False), (1, 40, ["resume"], False)],
)
def test_new_leader_records_the_time_without_one(step_seconds, gap_seconds, kinds, is_outage):
    timeline, job = Timeline(), replace(JOB, submitted_at=900)
    profile = StepProfile(1, (PathSegment("compute", "", step_seconds),))
    timeline.apply_entry(TimelineEntry(profile=profile, submitted_at=900))
    observer = JobObserver(timeline, now := 1000 + gap_seconds, saved_at=1000)
    events = [Event(now, kind, 7, "") for kind in kinds]
    observer.observe_status(create_live_status(7, job=job), events, now)
    observer.observe_status(status := create_live_status(8, job=job), [], now + 1)
    expected = (
        "Stalled after version 7: no leader for up to 40 s, since the last one had failed or lost "
        "both followers; saving resumed after 41 s"
    )
    problems = list_problems(observer.extend_status(status, now + 1), History())
    assert problems == [expected] * is_outage


@pytest.mark.parametrize("extra_delay", [0, 3])
def test_activity_names_what_a_step_lacks_only_once_it_is_overdue(extra_delay):
    simulation, activities = Simulation(dataclasses.replace(ONE_GROUP, step_count=8)), set()
    draw_latency = simulation.draw_latency

    def add_delay(sender, receiver, message, payload):
        delay = 0.3 + extra_delay * (len(simulation.history.commits) >= 4)
        return draw_latency(sender, receiver, message, payload) + delay * isinstance(message, Part)

    simulation.draw_latency = add_delay
    simulation.run_until(lambda: activities.add(describe_wait(simulation)))
    details = [text for text in activities if re.match(r"computing version \d+: ", text)]
    assert bool(details) == bool(extra_delay), activities


def test_errors_of_tiers_and_totals_are_one_table_and_no_tiles():
    status = create_status(16, 5)
    assert 'id="parts"' not in render_page(status, History())
    status.validation |= {"high_volume_validation_wape": 0.11, "high_volume_tolerance": 0.01}
    status.validation |= {"high_volume_seasonal_naive_wape": 0.22, "total_excess_all": 0.3}
    status.validation |= {"total_wape": 0.05, "baseline_total_wape": 0.07}
    page = render_page(status, History())
    cells = re.findall(r"<td.*?>(.*?)</td>", page.split('id="parts"')[1].split("</table>")[0])
    assert cells == [
        *("Series of high volume", "0.11", "seasonal naive: 0.22"),
        *("The total of the busiest series", "0.05", "the median of three seasons: 0.07"),
    ]
    for text in (" ".join(re.findall("<dt>(.*?)</dt>", page)), format_status(status, False)):
        assert "validation wape" in text and "volume" not in text and "total" not in text
