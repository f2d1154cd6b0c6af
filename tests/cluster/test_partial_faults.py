"""Seeds of cluster.partial_faults, without its limits on time, which need an idle machine."""

from contextlib import ExitStack

import pytest
from cluster import partial_faults
from history.namespaces import can_create_namespaces

pytestmark = [
    pytest.mark.long,
    pytest.mark.skipif(not can_create_namespaces(), reason="needs CAP_SYS_ADMIN and iproute2"),
]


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


@pytest.mark.xfail(raises=AssertionError, reason="loss ends a term only by chance")
def test_leader_that_loses_a_tenth_of_its_packets_is_replaced(tmp_path, monkeypatch, request):
    monkeypatch.setenv("PYTHONPATH", str(request.path.parents[1]), prepend=":")
    fault = partial_faults.Fault("leader", "loss", ("saddr",), loss_percent=10)
    with ExitStack() as stack:
        job = partial_faults.start_job(tmp_path, stack)
        name = partial_faults.select_victim(job, fault)
        with partial_faults.apply_fault(job.cluster, name, fault):
            job.wait_until(lambda status: status.leader != name)
            job.wait_for_more_versions()
        job.finish()
