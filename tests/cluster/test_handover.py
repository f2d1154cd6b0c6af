"""A leader that is slow or reaches no worker loses the lease, and a healthy one keeps it."""

import time

import pytest
from cluster.cluster_fixtures import SMALL_CODE

from gradcode.protocol.messages import MAX_UNSAVED_STEPS
from gradcode.storage.handover import HANDOVER_DELAY_S, MIN_COOLDOWN_S
from gradcode.storage.health import WINDOW_S
from gradcode.testing import leader_faults

pytestmark = pytest.mark.long


def get_term_reason(status):
    return next(event.message for event in reversed(status.events) if event.kind == "leader")


@pytest.mark.parametrize(
    ("fault", "reason"),
    [
        ("isolation", "workers and relays, not 4"),
        ("slow_disk", "waits for its disk"),
        ("pauses", "is paused"),
        ("starvation", "for lack of CPU time"),
    ],
)
def test_badly_placed_leader_hands_over_and_does_not_win_the_next_term(start_job, fault, reason):
    job = start_job(workers=4, settings=SMALL_CODE, preload_modules=[leader_faults.PRELOAD_MODULE])
    old = job.wait_for_version(5)
    earlier_records = job.client.list_versions()
    with leader_faults.LEADER_FAULTS[fault](job.cluster, old.leader):
        new = job.wait_until(lambda status: status.term > old.term and status)
        assert new.leader != old.leader
        assert f": {old.leader} " in get_term_reason(new) and reason in get_term_reason(new)
        if fault == "isolation":  # Only a cooldown would hide a lease that moves back.
            time.sleep(MIN_COOLDOWN_S + HANDOVER_DELAY_S)
        assert job.wait_for_more_versions(20).term == new.term
        job.cluster.kill(new.leader)
        third = job.wait_until(lambda status: status.term > new.term and status)
        assert third.leader != old.leader
        job.wait_for_more_versions(2)
    assert job.finish()[: len(earlier_records)] == earlier_records


def test_leader_of_an_overloaded_machine_keeps_the_lease_through_a_stall(start_job):
    job = start_job(workers=32, relays=2)
    old = job.wait_for_version(5)
    with leader_faults.freeze_host(job.cluster, old.leader):
        time.sleep(1)  # The duration of the fault.
    time.sleep(2 * (WINDOW_S + HANDOVER_DELAY_S))  # The time in which a handover would occur.
    assert job.wait_for_more_versions().term == old.term
    job.finish()


@pytest.mark.parametrize("includes_leader", [True, False])
def test_job_continues_without_a_silent_site_before_its_connections_close(
    start_job, includes_leader
):
    job = start_job(workers=18, sites=3, hosted_relays=True, failure_timeout=600.0)
    leader = job.wait_for_version(5).leader
    name = next(n for n in job.cluster.names("coordinator") if (n == leader) == includes_leader)
    with leader_faults.freeze_site(job.cluster, name):
        last_version = job.wait_for_version(0).saved_version + 10
        # A fast machine saves ten versions before the leader may call a worker unreachable.
        time.sleep(2.5)
        first_unplanned = job.wait_for_version(0).saved_version + MAX_UNSAVED_STEPS + 1
        status = job.wait_for_version(max(last_version, first_unplanned))
        assert not any(node.state == "gone" for node in status.nodes)
        assert job.client.list_versions()[-1].metrics.worker_count <= 12
    job.finish()
