"""All three data directories return to an earlier state in place, as with volume snapshots."""

import shutil

import pytest
from cli.cli_fixtures import WORKER_COUNT, wait_until
from storage.test_positions import restore_in_place

from gradcode.client import Client
from gradcode.errors import GradcodeError
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.storage.run_directory import COORDINATOR_NAMES


@pytest.mark.long
@pytest.mark.parametrize("holder", ["coordinator-1", "operator"])
def test_credentials_reveal_a_restore(job_file, tmp_path, call_main, holder):
    run = tmp_path / "run"

    def submit_job(*options):
        arguments = [f"--cluster={run}", f"--workers={WORKER_COUNT}", "--wait", *options]
        call_main("submit", job_file, "--set=training.quality_gate=false", *arguments)

    with LocalCluster(run, WORKER_COUNT):
        submit_job("--steps=3")
    shutil.copytree(run / "replicas", tmp_path / "backup")
    with LocalCluster(run, WORKER_COUNT) as cluster:
        submit_job("--steps=6", "--resume")
        paths = cluster.get_credentials_directory(holder).glob
        wait_until(lambda: any('":[6,' in path.read_text() for path in paths("position-*")))
    restore_in_place(tmp_path / "backup", run / "replicas")
    for path in run.glob("credentials/**/position-*"):
        if path.parent.name != holder:
            path.unlink()

    with LocalCluster(run, WORKER_COUNT) as cluster:

        def is_refused():
            with pytest.raises(GradcodeError) as error:
                Client(run, timeout=0).get_ledger()
            return str(error.value).count("older than the cluster's last state") == 3

        wait_until(is_refused)
        logs = [cluster.run.get_log_file(name) for name in COORDINATOR_NAMES]
        wait_until(lambda: all("--accept-data-loss" in path.read_text() for path in logs))
        for path in run.glob("credentials/**/position-*"):
            path.unlink()
        wait_until(is_refused)  # Every other operator is refused too.
