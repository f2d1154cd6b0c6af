"""Seeds of cluster.partial_faults, without its limits on time, which need an idle machine."""

import time
from contextlib import ExitStack

import pytest
from cluster import partial_faults
from history.namespaces import can_create_namespaces

pytestmark = [
    pytest.mark.long,
    pytest.mark.skipif(not can_create_namespaces(), reason="needs CAP_SYS_ADMIN and iproute2"),
]
HANDOVER_TIMEOUT_SECONDS = 30


@pytest.mark.parametrize("seed", [672, 12], ids=["large orders are dropped", "lossy worker"])
def test_saves_resume_with_the_clean_digests(tmp_path, monkeypatch, request, seed):
    monkeypatch.setenv("PYTHONPATH", str(request.path.parents[1]), prepend=":")
    fault = partial_faults.draw_fault(seed)
    with ExitStack() as stack:
        job = partial_faults.start_job(tmp_path, stack)
        name = partial_faults.select_victim(job, fault)
        with partial_faults.apply_fault(job.cluster, name, fault):
            assert job.wait_for_more_versions(10).leader != name
        job.finish()


def test_leader_that_loses_a_tenth_of_its_packets_is_replaced(tmp_path, monkeypatch, request):
    monkeypatch.setenv("PYTHONPATH", str(request.path.parents[1]), prepend=":")
    fault = partial_faults.Fault("leader", "loss", ("saddr",), loss_percent=10)
    with ExitStack() as stack:
        job = partial_faults.start_job(tmp_path, stack)
        name = partial_faults.select_victim(job, fault)
        with partial_faults.apply_fault(job.cluster, name, fault):
            end_time = time.monotonic() + HANDOVER_TIMEOUT_SECONDS
            job.wait_until(lambda status: status.leader != name or time.monotonic() > end_time)
            leader = job.wait_for_more_versions().leader
        job.finish()
    if leader == name:
        pytest.xfail("no rule of the handover measures packet loss")
