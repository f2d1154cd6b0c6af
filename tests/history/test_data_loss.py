"""A recovery with accept_data_loss ends the job, so that no version gets a second record."""

import shutil
from contextlib import closing
from functools import partial
from unittest.mock import patch

import pytest
from history.recorded_run import RecordedRun
from msgspec.structs import replace

from gradcode.errors import InputError
from gradcode.storage.database import DatabaseReader, ReplicaState, decode_row
from gradcode.storage.run_directory import COORDINATOR_NAMES


def read_term(run, name):
    with closing(DatabaseReader(run.cluster.get_data_directory(name))) as reader:
        ((data, digest),) = reader._query("SELECT data, digest FROM state")
    return decode_row(data, digest, ReplicaState).term


def restart_with_two_empty_disks(run, survivor):
    victims = [name for name in COORDINATOR_NAMES if name != survivor]
    cluster, get_options = run.cluster, run.cluster._get_options
    run.kill_nodes(COORDINATOR_NAMES)
    for name in victims:
        shutil.rmtree(cluster.get_data_directory(name))
    with patch.object(
        cluster, "_get_options", lambda *args: get_options(*args) | {"accept_data_loss": True}
    ):
        cluster.start_node(victims[0])
    for name in (victims[1], survivor):
        cluster.start_node(name)


@pytest.mark.long
def test_only_a_new_job_runs_after_accepted_data_loss(tmp_path):
    run = RecordedRun(tmp_path, 7)
    with run.record_job():
        client = run.cluster.client
        run.wait_for_replicas()
        # Only two replicas must promise a term, so the survivor may never have heard of it.
        restart_with_two_empty_disks(run, min(COORDINATOR_NAMES, key=partial(read_term, run)))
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
