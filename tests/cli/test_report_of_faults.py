"""What `train` reports after faults of its coordinators and of itself."""

import html
import re
import signal
import time
from contextlib import ExitStack, closing, contextmanager, suppress
from http.client import HTTPConnection
from itertools import pairwise

import psutil
import pytest
from cli.cli_fixtures import WORKER_COUNT, read_json, run_command, start_command, wait_until

from gradcode.client import Client
from gradcode.errors import GradcodeError
from gradcode.monitoring.history import History, list_resume_times
from gradcode.pki.credentials import read_cluster_config

pytestmark = pytest.mark.long


def list_arguments(job_file, directory, step_count, *options):
    sizes = f"--workers={WORKER_COUNT}", f"--steps={step_count}"
    return "train", job_file, f"--output-dir={directory}", *sizes, *options


@contextmanager
def start_training(job_file, directory, *options, step_count=10**5):
    """Yield the process and a status, once the timeline has the coordinators."""

    def get_status():
        with suppress(GradcodeError):
            status = Client(directory, timeout=0).get_status()
            return status.saved_version >= 5 and status.job_profile.step_count and status

    with start_command(*list_arguments(job_file, directory, step_count, *options)) as process:
        yield process, wait_until(get_status)


def find_process(directory, name):
    rows = read_json(directory / "processes.json")
    return next(psutil.Process(row["pid"]) for row in rows if row["name"] == name)


def read_report(directory):
    """Return the heading, the verdict, and the coordinators' states by name."""
    report = html.unescape((directory / "report.html").read_text())
    return (
        re.search("<h1>(.*)</h1>", report)[1],
        re.search('(?s)id="outcome".*?<p>(.*?)</p>', report)[1],
        dict(re.findall(r"<dt>(coordinator-\d) · .*?<dd>(\w+)", report)),
    )


def test_quorum_that_is_lost_until_the_deadline_is_reported(job_file, tmp_path):
    with start_training(job_file, tmp_path, "--set=training.deadline=60s") as (process, status):
        first, second = sorted(c.name for c in status.coordinators if c.name != status.leader)
        for name in first, second:
            coordinator = find_process(tmp_path, name)
            for member in coordinator, *coordinator.children():
                member.suspend()
        assert process.wait() == 3
    summary = read_json(tmp_path / "summary.json")
    problems = "\n".join(summary["problems"])
    stall = rf"version {summary['saved_version']:,}: no leader for \S+ s: no reply from {first}, "
    assert re.search(stall + second, problems) and status.leader not in problems, problems
    heading, _, states = read_report(tmp_path)
    assert heading == "gradcode report: deadline"
    assert (states[first], states[second]) == ("unreachable", "unreachable")
    assert states[status.leader] != "leader"


def test_killed_coordinators_are_named_without_their_logs(job_file, tmp_path):
    with start_training(job_file, tmp_path) as (process, status):
        survivor = next(item.name for item in status.coordinators if item.name != status.leader)
        names = sorted(item.name for item in status.coordinators if item.name != survivor)
        for name in names:
            find_process(tmp_path, name).kill()
        assert process.wait() == 1
    heading, verdict, states = read_report(tmp_path)
    assert heading == "gradcode report: interrupted"
    assert states == dict.fromkeys(names, "unreachable") | {survivor: "stopped"}
    assert f"have exited ({names[0]}, {names[1]})" in verdict and "\n" not in verdict
    summary = read_json(tmp_path / "summary.json")
    assert (summary["state"], summary["decision"]) == ("interrupted", "hold")
    assert "have exited" in summary["problems"][0]


def test_terminated_run_is_interrupted_and_its_downtime_is_no_step(job_file, tmp_path):
    with start_training(job_file, tmp_path) as (process, _):
        process.send_signal(signal.SIGTERM)
        assert process.wait() == 130
    heading, _, states = read_report(tmp_path)
    assert (heading, set(states.values())) == ("gradcode report: interrupted", {"stopped"})
    assert "(interrupted)" in run_command("status", tmp_path).stdout

    version = Client(tmp_path).get_latest_version().version
    time.sleep(12)
    run_command(
        *list_arguments(job_file, tmp_path, version + 20, "--set=training.quality_gate=false")
    )
    times = [record.metrics.saved_at for record in Client(tmp_path).list_versions()]
    intervals = [later - earlier for earlier, later in pairwise(times)]
    history = History(
        Client(tmp_path).list_versions(), list_resume_times(Client(tmp_path).get_status())
    )
    assert history.get_maximum("interval") == max(intervals[: version - 1] + intervals[version:])
    longest = max(intervals[version:])  # The tiles cover the resumed run, as the summary does.
    value, unit = re.search(r", max (\S+) (m?s)<", (tmp_path / "report.html").read_text()).groups()
    assert float(value) / (1000 if unit == "ms" else 1) == pytest.approx(longest, rel=0.01)
    assert (
        "Resumed after a stop or an outage: 1" in read_json(tmp_path / "summary.json")["problems"]
    )


def test_open_page_shows_the_verdict_before_the_cluster_stops(job_file, tmp_path):
    with start_training(job_file, tmp_path) as (process, _), ExitStack() as stack:
        address = read_cluster_config(tmp_path / "credentials" / "operator").coordinators[1]
        connection = stack.enter_context(closing(HTTPConnection(address.host, address.status_port)))

        def refresh_page():
            connection.request("GET", "/?refresh")
            return connection.getresponse().read().decode()

        refresh_page()
        Client(tmp_path).stop()
        time.sleep(2)  # As the page does.
        assert "An operator stopped the job" in refresh_page()
        assert process.wait() == 1
