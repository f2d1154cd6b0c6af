import asyncio
import json
from contextlib import asynccontextmanager

import aiohttp
import pytest
from monitoring.monitoring_fixtures import (
    FakeCoordinator,
    create_coordinators,
    create_records,
    create_status,
)
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from gradcode.jobs.timeline import TimelineEntry
from gradcode.monitoring import server
from gradcode.schema.records import ControlState


@pytest.fixture
def coordinator(monkeypatch):
    monkeypatch.setattr(server, "CACHE_SECONDS", 0)
    return FakeCoordinator(create_status(32, 1500), create_records(2000))


@asynccontextmanager
async def serve_requests(coordinator):
    async with (
        server.serve_status_page(coordinator),
        aiohttp.ClientSession(coordinator.url) as session,
    ):

        async def send_request(path, method="GET"):
            async with session.request(method, path) as response:
                return response.status, await response.text()

        yield send_request


def fetch_path(coordinator, path, method="GET"):
    async def run_request():
        async with serve_requests(coordinator) as send_request:
            return await send_request(path, method)

    return asyncio.run(run_request())


def parse_metrics(text):
    return {
        (sample.name.removeprefix("gradcode_"), *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }


def test_metrics_cover_only_saved_versions(coordinator):
    metrics = parse_metrics(fetch_path(coordinator, "/metrics")[1])
    assert metrics["saved_version",] == 1500
    assert metrics["ingress_bytes_total",] == 1500 * 100
    assert metrics["refused_steps_total",] == 1
    assert metrics["step_events_total", "patch"] == 1500
    assert (metrics["step_seconds", "50"], metrics["step_seconds", "100"]) == (0.5, 30)
    assert metrics["nodes", "worker", "example-site-1", "excluded"] == 1
    assert (metrics["is_leader",], metrics["has_leader",]) == (0, 1)


def test_status_is_served_as_json(coordinator):
    status = json.loads(fetch_path(coordinator, "/status.json")[1])
    assert (status["saved_version"], len(status["nodes"])) == (1500, 33)


def test_history_is_read_once_and_restarts_with_a_new_job(coordinator):
    async def run_requests():
        async with serve_requests(coordinator) as send_request:
            await send_request("/")
            coordinator.status = create_status(32, 2100)  # The local replica lags by 100.
            assert "2,100" in (await send_request("/"))[1]
            assert coordinator.replica.read_count == 2000
            coordinator.status = create_status(32, 3, job_id="job-2")
            coordinator.replica.streams["job-2"] = create_records(3)
            return parse_metrics((await send_request("/metrics"))[1])

    assert asyncio.run(run_requests())["ingress_bytes_total",] == 300


def test_concurrent_readers_share_one_request_to_the_leader(coordinator, monkeypatch):
    monkeypatch.setattr(server, "CACHE_SECONDS", 3600)

    async def run_requests():
        async with serve_requests(coordinator) as send_request:
            return await asyncio.gather(*(send_request("/") for _ in range(20)))

    assert len(set(asyncio.run(run_requests()))) == 1
    assert coordinator.fetch_count == 1


def test_endpoints_without_a_leader(coordinator):
    coordinator.status = None
    for path in ("/", "/status.json", "/health/ready"):
        code, text = fetch_path(coordinator, path)
        assert code == 503 and "the election is in progress" in text
    metrics = parse_metrics(fetch_path(coordinator, "/metrics")[1])
    assert metrics["has_leader",] == 0 and ("saved_version",) not in metrics


def test_page_of_a_leader_without_followers_shows_that_the_majority_is_lost(coordinator):
    coordinator.status, states = None, ("unreachable", "leader", "unreachable")
    coordinator.replica.list_coordinators = lambda: create_coordinators(*states)
    _, text = fetch_path(coordinator, "/")
    assert "The majority is lost: coordinator-0 and coordinator-2 do not answer" in text
    assert "<dd>leaderless<" in text and "<dd>leader<" not in text


def test_unresponsive_leader_times_out(coordinator, monkeypatch):
    monkeypatch.setattr(server, "STATUS_TIMEOUT_SECONDS", 0.01)
    coordinator.fetch_status = lambda: asyncio.Event().wait()
    assert fetch_path(coordinator, "/health/ready")[0] == 503


@pytest.mark.parametrize(
    ("is_ready", "is_leader", "expected_codes"),
    [
        (False, False, [200, 503, 503]),
        (True, False, [200, 200, 503]),
        (True, True, [200, 200, 200]),
    ],
)
def test_health_checks(coordinator, is_ready, is_leader, expected_codes):
    coordinator.replica.is_ready, coordinator.is_leader = is_ready, is_leader
    paths = [f"/health/{check}" for check in ("live", "ready", "leader")]
    assert [fetch_path(coordinator, path)[0] for path in paths] == expected_codes


def test_server_is_read_only(coordinator):
    assert fetch_path(coordinator, "/", "POST")[0] == 405


def test_metrics_name_what_holds_up_the_steps(coordinator):
    metrics = parse_metrics(fetch_path(coordinator, "/metrics")[1])
    assert metrics["critical_path_seconds", "example-site-1", "compute"] == 0.3
    assert metrics["slowdown_seconds", "coordinator", "coordinator-1", "fsync"] == 0.2
    assert metrics["late_machine_seconds", "example-7", "upload"] == 0.1


def test_page_without_a_leader_keeps_the_deadline_and_the_links(coordinator):
    streams = coordinator.replica.streams
    streams["control"] = [ControlState(coordinator.status.job)]
    streams["job-1.timeline"] = [TimelineEntry(is_deadline_at_risk=True), TimelineEntry()]
    coordinator.status = None
    page = fetch_path(coordinator, "/")[1]
    assert "ends at version 2,000 of 6,000. The deadline is " in page
    assert "the projected finish was after it" in page
    assert '<a href="http://[::1]:7005/">coordinator-0</a>' in page


def test_page_without_a_majority_shows_no_outdated_version_or_deadline_warning(coordinator):
    streams, job = coordinator.replica.streams, coordinator.status.job
    coordinator.status = replace(create_status(16, 13), is_deadline_at_risk=True)
    streams |= {"control": [ControlState(job)], "job-1": create_records(13)}
    streams["job-1.timeline"] = [TimelineEntry(is_deadline_at_risk=True)]

    async def run_requests():
        async with serve_requests(coordinator) as send_request:
            await send_request("/")
            streams["job-1"], coordinator.status = create_records(303), None
            streams["job-1.timeline"].append(TimelineEntry(is_deadline_at_risk=False))
            page = (await send_request("/"))[1]
            assert "version 303 of" in page and "version 13 of" not in page
            assert "the projected finish" not in page and "<svg" not in page
            streams["control"].append(ControlState(replace(job, state="finished")))
            assert "The deadline is" not in (await send_request("/"))[1]

    asyncio.run(run_requests())


def test_only_the_refresh_of_an_open_page_counts_as_a_reader(coordinator):
    async def run_requests():
        async with serve_requests(coordinator) as send_request:
            paths = ["/", "/has-readers", "/?refresh", "/has-readers"]
            return [(await send_request(path))[1] for path in paths][1::2]

    assert asyncio.run(run_requests()) == ["false", "true"]
