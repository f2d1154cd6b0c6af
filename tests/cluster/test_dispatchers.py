"""Groups are scheduled in child processes of the coordinators, and taken over when one fails."""

import signal

import psutil
import pytest
from cluster.cluster_fixtures import SMALL_CODE, count_refusals

SETTINGS = SMALL_CODE | {"coding.group_size": 4, "coding.max_colluders": 4}
# Far more than heartbeats and pings amount to while a test waits.
BUSY_BYTES = 300_000


def find_dispatcher(job, coordinator_name):
    children = psutil.Process(job.cluster.get_pid(coordinator_name)).children()
    running = (child for child in children if child.status() != psutil.STATUS_ZOMBIE)
    return next((c for c in running if "gradcode.nodes.dispatcher" in c.cmdline()), None)


def wait_for_busy_dispatcher(job, coordinator_name):
    process = job.wait_until(lambda _: find_dispatcher(job, coordinator_name))
    expected_bytes = process.io_counters().write_chars + BUSY_BYTES
    job.wait_until(lambda _: process.io_counters().write_chars > expected_bytes)
    return process


@pytest.mark.parametrize(
    "number",
    [signal.SIGKILL, pytest.param(signal.SIGSTOP, marks=pytest.mark.long)],
    ids=["kill", "pause"],
)
def test_groups_continue_when_their_dispatcher_fails(start_job, number):
    job = start_job(workers=12, relays=3, sites=3, settings=SETTINGS)
    process = wait_for_busy_dispatcher(job, "coordinator-1")
    process.send_signal(number)
    job.wait_for_more_versions(10)
    if number == signal.SIGSTOP:
        process.send_signal(signal.SIGCONT)
    process = wait_for_busy_dispatcher(job, "coordinator-1")
    job.cluster.kill("coordinator-1")
    job.wait_until(lambda _: not process.is_running() or process.status() == psutil.STATUS_ZOMBIE)
    job.wait_for_more_versions(10)
    assert count_refusals(job.finish()) > 0
