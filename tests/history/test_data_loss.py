"""A recovery with accept_data_loss ends the job, so that no version gets a second record."""

import shutil
from unittest.mock import patch

import pytest
from history.recorded_run import RecordedRun
from msgspec.structs import replace

from gradcode.errors import InputError
from gradcode.run_directory import COORDINATOR_NAMES


def restart_with_two_empty_disks(run):
    cluster, get_options = run.cluster, run.cluster._get_options
    run.kill_nodes(COORDINATOR_NAMES)
    for name in COORDINATOR_NAMES[:2]:
        shutil.rmtree(cluster.get_data_directory(name))
    with patch.object(
        cluster, "_get_options", lambda *args: get_options(*args) | {"accept_data_loss": True}
    ):
        cluster.start_node(COORDINATOR_NAMES[0])
    for name in COORDINATOR_NAMES[1:]:
        cluster.start_node(name)


def test_only_a_new_job_runs_after_accepted_data_loss(tmp_path):
    run = RecordedRun(tmp_path, 7)
    with run.record_job():
        client = run.cluster.client
        run.wait_for_replicas()
        restart_with_two_empty_disks(run)
        run.wait_until("the end of the job", lambda: client.get_ledger().job.state == "failed")
        old_job = client.get_ledger().job
        assert "--accept-data-loss" in old_job.message
        with pytest.raises(InputError, match="cannot be resumed"):
            client.submit(old_job)

        client.submit(replace(old_job, spec=replace(old_job.spec, job_id="new-job")))
        run.wait_for_versions()
        run.kill_nodes([run.get_leader()])
        run.wait_for_versions()
        job = client.get_ledger().job
        assert (job.spec.job_id, job.state) == ("new-job", "running")
    assert run.stall is None
