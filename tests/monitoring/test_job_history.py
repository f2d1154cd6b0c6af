"""What the pages say about a job after a readmission, a failover, a stall or a resume."""

import re
from types import SimpleNamespace

import pytest
from monitoring.monitoring_fixtures import create_records, create_status
from monitoring.test_timeline import JOB, create_live_status
from msgspec.structs import replace

from gradcode.jobs.timeline import Timeline
from gradcode.monitoring.history import History
from gradcode.monitoring.observer import JobObserver
from gradcode.monitoring.outcome import list_problems
from gradcode.monitoring.report import render_page, write_report
from gradcode.protocol.leader.status import describe_activity
from gradcode.schema.status import Event


def test_page_does_not_deny_the_lie_of_a_readmitted_worker():
    events = [
        Event(0, "exclusion", 2, "worker-3 signed a wrong fingerprint of shard 0"),
        Event(1, "readmission", 4, "operator lifted the exclusion of worker-3"),
    ]
    status = replace(create_status(16, 5), exclusions=[], events=events)
    page = render_page(status, History(create_records(5)))
    assert "No node has been proven to lie" not in page
    assert "Excluded for lying, and since readmitted (1): worker-3" in page


def test_cost_of_a_leader_change_is_not_an_unrelated_stall():
    records = create_records(1300)  # Version 1234 takes 30 s.
    records[10:] = [replace(record, term=2) for record in records[10:]]
    (problem, _) = list_problems(create_live_status(1300), History(records))
    assert problem == "Leader changes or restarts: 1; the longest step with one took 500 ms"


@pytest.mark.parametrize(
    ("kinds", "state", "expected_count"),
    [
        (["leader"], "running", 1),
        (["leader", "deadline"], "deadline", 1),
        (["finished", "leader"], "finished", 0),
        (["leader"], "finished", 0),
        (["leader", "resume"], "running", 0),
    ],
)
def test_leader_change_without_a_later_save_counts_while_the_job_runs(kinds, state, expected_count):
    records = create_records(5)
    saved_at = records[-1].metrics.saved_at
    events = [Event(saved_at + 1 + index, kind, 5, "") for index, kind in enumerate(kinds)]
    events.insert(0, Event(saved_at - 60, "leader", 0, ""))
    status = create_live_status(5, job=replace(JOB, state=state), events=events)
    problem = "Leader changes or restarts: 1; no version was saved after the last one"
    assert list_problems(status, History(records)) == [problem] * expected_count


@pytest.mark.parametrize(("saved_at", "expected_seconds"), [(1000, 120), (None, 220)])
def test_stall_continues_through_a_failover(saved_at, expected_seconds):
    timeline, job = Timeline(), replace(JOB, submitted_at=900)
    observer, status = JobObserver(timeline, 1000), create_live_status(7, job=job)
    for now in (1000, 1100):
        observer.observe_status(status, [], now)
    observer, status = JobObserver(timeline, 1101, saved_at), replace(status, steps_per_hour=None)
    for now in (1101, 1120):
        observer.observe_status(status, [], now)
    assert observer.extend_status(status, 1120).stalled_seconds == expected_seconds
    observer.observe_status(status := create_live_status(8, job=job), [], 1121)
    status = observer.extend_status(status, 1121)
    assert (status.stalled_seconds, status.event_counts) == (None, {"stall": 1, "stall_end": 1})


def test_resumed_job_inherits_no_stall():
    timeline, status = Timeline(), create_live_status(7, job=replace(JOB, submitted_at=900))
    observer = JobObserver(timeline, 1000)
    for now in (1000, 1100):
        observer.observe_status(status, [], now)
    status.job = replace(JOB, submitted_at=5000)
    for now in (5000, 5001):  # The leader that resumes the job, and its successor.
        observer = JobObserver(timeline, now, 1000)
        observer.observe_status(status, [], now)
        assert observer.extend_status(status, now).stalled_seconds is None


def test_tiles_of_a_resumed_run_cover_the_versions_of_its_summary(tmp_path):
    records = create_records(1300)  # Version 1000 has a refused step, and version 1234 takes 30 s.
    summary, path = {"measured_versions": 50}, tmp_path / "report.html"
    write_report(path, create_status(16, 1300), records, summary, [])
    tiles = dict(re.findall(r"<dt>(.*?)</dt><dd>(.*?)</dd>", page := path.read_text()))
    assert tiles["Refused steps"].startswith("0<") and "max 500 ms" in tiles["Median step"]
    assert "cover the last 50 versions" in page


def test_wait_for_workers_does_not_call_the_expected_count_the_size_of_the_fleet():
    pipeline = SimpleNamespace(saved=SimpleNamespace(state=SimpleNamespace(version=0)))
    pipeline.is_started, pipeline.wait_reason, pipeline.record = False, None, JOB
    fleet = SimpleNamespace(workers={}, list_compatible_workers=lambda: "abc")
    assert describe_activity(pipeline, fleet)[0] == (
        "waiting for workers: 3 have joined; the job starts with 16, or once no more arrive"
    )
