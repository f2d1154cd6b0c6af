"""Crashes and pauses of coordinators lose no saved version and leave one history."""

import signal
from random import Random

import psutil
import pytest
from cluster.cluster_fixtures import SMALL_CODE

long = pytest.mark.long


@pytest.mark.parametrize(
    "number",
    [signal.SIGKILL, pytest.param(signal.SIGTERM, marks=long)],
    ids=lambda number: number.name,
)
def test_leader_death_loses_no_version_and_no_worker(start_job, number):
    job = start_job(workers=4, settings=SMALL_CODE)
    old = job.wait_for_version(5)
    earlier_records = job.client.list_versions()
    job.cluster.kill(old.leader, number)
    job.wait_until(lambda status: status.term > old.term)
    assert job.wait_for_more_versions().leader != old.leader
    assert all(map(job.cluster.is_running, job.cluster.names("worker")))
    assert job.finish()[: len(earlier_records)] == earlier_records


@long
@pytest.mark.parametrize("kind", ["kill_leader", "pause_leader"])
def test_repeated_leader_faults_with_a_liar(start_job, kind):
    job = start_job(
        {"kind": kind, "step": 3, "duration_s": 4, "every_s": 8},
        {"kind": "lie", "step": 3, "workers": ["worker-0"]},
        workers=8,
        relays=2,
    )
    terms = set()
    job.wait_until(lambda status: terms.add(status.term) or len(terms) > 3)
    job.wait_for_exclusions(["worker-0"])
    job.wait_for_more_versions()
    job.finish(["worker-0"])


@long
def test_shuffled_start_and_a_frozen_minority_leave_one_history(start_job):
    job = start_job(workers=8, relays=1, settings=SMALL_CODE)
    job.wait_for_version(3)
    cluster = job.cluster
    names = [name for role in ("coordinator", "relay", "worker") for name in cluster.names(role)]
    observed = job.client.list_versions()
    for name in names:
        cluster.kill(name)
    for name in Random(6).sample(names, len(names)):
        cluster.start_node(name)
    old = job.wait_for_more_versions()
    assert job.client.list_versions()[: len(observed)] == observed
    observed = job.client.list_versions()
    minority = [psutil.Process(cluster.get_pid(n)) for n in (old.leader, "worker-0", "worker-1")]
    minority += minority[0].children()  # Its etcd member.
    for process in minority:
        process.suspend()
    try:
        job.wait_until(lambda status: status.term > old.term)
        job.wait_for_more_versions()
    finally:
        for process in minority:
            process.resume()
    # The former leader must now serve as half of the majority.
    new = job.wait_for_more_versions(20)
    cluster.kill(new.leader)
    job.wait_until(lambda status: status.term > new.term)
    job.wait_for_more_versions()
    assert job.finish()[: len(observed)] == observed


@pytest.mark.long
def test_everything_stops_and_resumes(start_job):
    settings = SMALL_CODE | {"training.steps": 40, "storage.snapshot_interval": 8}
    job = start_job(workers=4, settings=settings)
    job.wait_for_version(20)
    earlier_records = job.client.list_versions()
    job.close()  # SIGKILL to every process.
    job = start_job(workers=4, settings=settings)
    job.wait_for_version(40)
    records = job.finish()
    assert len(records) == 40
    assert records[: len(earlier_records)] == earlier_records


@pytest.mark.long
@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
def test_job_continues_when_a_follower_that_owns_slices_fails(start_job, number):
    modules = ["cluster.preload_shared_slices"]
    job = start_job(workers=12, relays=3, sites=3, preload_modules=modules)
    leader = job.wait_for_version(5).leader
    job.cluster.kill(name := min(set(job.cluster.names("coordinator")) - {leader}), number)
    job.wait_for_more_versions(10)
    if number == signal.SIGKILL:
        job.cluster.start_node(name)
    job.cluster.kill(name, signal.SIGCONT)
    job.wait_for_more_versions(10)
    job.finish()
