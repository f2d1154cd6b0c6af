"""Pages that state something false. None of them affects a job."""

import asyncio

import pytest
from monitoring.monitoring_fixtures import FakeCoordinator, create_records, create_status
from monitoring.test_server import serve_requests
from monitoring.test_timeline import create_live_status
from msgspec.structs import replace

from gradcode.backtest import report
from gradcode.jobs.timeline import Timeline
from gradcode.monitoring import server
from gradcode.monitoring.history import History
from gradcode.monitoring.observer import JobObserver
from gradcode.monitoring.outcome import list_problems
from gradcode.monitoring.report import render_page
from gradcode.schema.status import Event


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("only a page view fetches the status")
def test_page_without_a_majority_shows_no_outdated_version(monkeypatch):
    monkeypatch.setattr(server, "CACHE_SECONDS", 0)
    coordinator = FakeCoordinator(create_status(16, 13), create_records(13))

    async def fetch_second_page():
        async with serve_requests(coordinator) as send_request:
            await send_request("/")
            coordinator.replica.streams["job-1"], coordinator.status = create_records(303), None
            return (await send_request("/"))[1]

    assert "version 13 of" not in asyncio.run(fetch_second_page())


@expect_failure("the page lists only the current exclusions")
def test_page_does_not_deny_the_lie_of_a_readmitted_worker():
    events = [Event(0, "exclusion", 2, "worker-3 signed a wrong fingerprint of shard 0")]
    status = replace(create_status(16, 5), exclusions=[], events=events)
    assert "No node has been proven to lie" not in render_page(status, History(create_records(5)))


@expect_failure("the longest interval of the whole job is quoted")
def test_cost_of_a_leader_change_is_not_an_unrelated_stall():
    records = create_records(1300)  # Version 1234 takes 30 s.
    records[10:] = [replace(record, term=2) for record in records[10:]]
    problems = list_problems(create_live_status(1300), History(records))
    assert not any("Leader changes" in line and "30" in line for line in problems)


@expect_failure("a new leader measures a stall from the start of its term")
def test_stall_continues_through_a_failover():
    timeline, status = Timeline(), create_live_status(7)
    observer = JobObserver(timeline, 0)
    for now in (0, 100):
        observer.observe_status(status, [], now)
    observer = JobObserver(timeline, 101)
    for now in (101, 120):
        observer.observe_status(status, [], now)
    assert observer.extend_status(status, 120).stalled_seconds == 120


@expect_failure("a label keeps the first ten characters of a time")
def test_axis_of_an_hourly_backtest_has_distinct_labels():
    rows = [{"key": f"2026-01-01T{hour:02}:00", "wape": 0.1} for hour in (6, 18)]
    rows = [row | {"seasonal_naive_wape": 0.2} for row in rows]
    chart = report._create_metric_chart("WAPE by cutoff", rows, "wape", None)
    assert len({label for _, label in chart.x_ticks}) == 2
