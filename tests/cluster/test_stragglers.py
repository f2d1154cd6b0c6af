"""Up to max_stragglers slow or silent workers per group cause no refusal; more cause a wait."""

import signal
from typing import get_args

import pytest
from cluster.cluster_fixtures import SMALL_CODE, count_refusals, list_workers

from gradcode.testing.faults import Phase

long = pytest.mark.long
QUICK_PHASES = ("cut",)


def count_nodes(status, state):
    return sum(node.state == state for node in status.nodes)


@pytest.mark.parametrize(
    "phase", [p if p in QUICK_PHASES else pytest.param(p, marks=long) for p in get_args(Phase)]
)
@pytest.mark.parametrize(
    "options",
    [
        pytest.param({"workers": 10}, id="direct"),
        pytest.param({"workers": 32}, id="two_groups", marks=long),
        pytest.param({"workers": 32, "relays": 2}, id="relayed", marks=long),
    ],
)
def test_two_workers_per_group_stop_at_a_phase(start_job, phase, options):
    fault = {"kind": "stop", "step": 4, "count": 2, "placement": "each_group", "phase": phase}
    job = start_job(fault, failure_timeout=None, **options)
    job.wait_for_version(5)
    job.wait_until(lambda status: count_nodes(status, "probation") >= 2 * job.spec.group_count)
    job.wait_for_more_versions()
    assert count_refusals(job.finish()) == 0


@long
@pytest.mark.parametrize("phase", get_args(Phase))
def test_two_workers_withhold_at_a_phase_of_every_step(start_job, phase):
    fault = {"kind": "stop", "step": 4, "count": 2, "phase": phase, "repeat": True}
    job = start_job(fault, failure_timeout=None)
    job.wait_for_version(40)
    assert count_refusals(job.finish()) == 0


@long
@pytest.mark.parametrize("phase", ["cut", "vouch", "audit"])
def test_half_of_a_group_falls_silent_one_after_another(start_job, phase):
    fault = {"kind": "stop", "step": 2, "count": 8, "phase": phase, "stagger_steps": 1}
    job = start_job(fault, failure_timeout=None)
    job.wait_for_version(30)
    job.finish()


@long
def test_slow_workers_cause_no_refusal(start_job):
    slowdown = {"count": 1, "factor": 20, "resample": True}
    job = start_job({"kind": "slow_compute", **slowdown}, {"kind": "slow_reply", **slowdown})
    job.wait_for_version(20)
    assert count_refusals(job.finish()) == 0


def test_step_waits_and_says_why_while_too_many_workers_are_paused(start_job):
    job = start_job(workers=8, failure_timeout=None)
    job.wait_for_version(3)
    paused = list_workers(*range(6))
    for name in paused:
        job.cluster.kill(name, signal.SIGSTOP)
    status = job.wait_until(lambda status: status.waiting and status)
    assert "group 0" in status.activity
    for name in paused:
        job.cluster.kill(name, signal.SIGCONT)
    job.wait_for_more_versions()
    job.finish()


@pytest.mark.long
def test_group_below_its_minimum_waits_for_new_workers(start_job):
    job = start_job({"kind": "kill", "step": 3, "count": 3}, workers=4, settings=SMALL_CODE)
    reason = "group 0 has 1 workers and needs at least 2"
    status = job.wait_until(lambda status: reason in status.activity and status)
    assert status.waiting
    for _ in range(3):
        job.cluster.add_worker()
    job.wait_for_version(status.saved_version + 8)
    job.finish()


@long
@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGTERM"])
def test_job_continues_after_losing_40_percent_of_the_workers(start_job, signal_name):
    job = start_job({"kind": "kill", "step": 3, "fraction": 0.4, "signal": signal_name}, workers=32)
    job.wait_until(lambda status: count_nodes(status, "gone") == 13)
    job.wait_for_more_versions(6)
    assert job.finish()[-1].metrics.worker_count <= 19


@long
def test_groups_are_refilled_after_the_loss_of_a_site(start_job):
    job = start_job(workers=48, relays=3, sites=3)
    status = job.wait_for_version(3)
    site = f"site-{status.leader[-1]}"
    for name in [status.leader, *(node.name for node in status.nodes if node.site == site)]:
        job.cluster.kill(name)
    status = job.wait_for_more_versions(8)
    assert {node.group for node in status.nodes if node.state != "gone"} >= {0, 1, 2}
    job.finish()


@long
def test_periodic_preemptions_do_not_change_the_model(start_job):
    job = start_job({"kind": "kill", "step": 2, "count": 2, "every_s": 0.4, "duration_s": 0.5})
    workers = job.cluster.names("worker")
    job.wait_until(lambda _: sum(job.read_log(n).count("joined job") for n in workers) >= 16 + 20)
    job.wait_for_more_versions()
    job.finish()


@pytest.mark.long
def test_busy_workers_stay_members_beyond_the_failure_timeout(start_job):
    arguments = {"version": 3, "sleep_seconds": 3}
    job = start_job(workers=4, settings=SMALL_CODE, arguments=arguments, failure_timeout=1.0)
    job.wait_until(lambda status: count_nodes(status, "gone") or status.saved_version >= 6)
    assert count_nodes(job.client.get_status(), "gone") == 0
    job.finish()
    assert not any("sent nothing" in job.read_log(n) for n in job.cluster.names("coordinator"))
