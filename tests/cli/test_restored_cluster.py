"""All three data directories return to an earlier state in place, as with volume snapshots."""

import shlex
import shutil
import subprocess
import time

import pytest
from cli.cli_fixtures import WORKER_COUNT, read_json, run_command, wait_until
from storage.test_positions import restore_in_place

from gradcode.client import Client
from gradcode.errors import GradcodeError
from gradcode.nodes.coordinator.sessions import HEARTBEATS_PER_REPLY
from gradcode.nodes.links import HEARTBEAT_SECONDS
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.storage.offline import OfflineLog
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


@pytest.mark.long
def test_train_refuses_restored_replicas_and_names_the_way_out(job_file, tmp_path):
    run = tmp_path / "run"
    train = ["train", job_file, f"--output-dir={run}", f"--workers={WORKER_COUNT}"]
    train.append("--set=training.quality_gate=false")
    run_command(*train, "--steps=3")
    shutil.copytree(run / "replicas", tmp_path / "backup")
    run_command(*train, "--steps=6")
    provenance, summary = read_json(run / "model/provenance.json"), read_json(run / "summary.json")
    restore_in_place(tmp_path / "backup", run / "replicas")
    message = run_command(*train, "--steps=6", expected_status=2).stderr
    assert read_json(run / "summary.json") == summary
    for command in (["status", run], ["export", run, f"--output-dir={tmp_path / 'model'}"]):
        assert "older than the run's last state" in run_command(*command, expected_status=2).stderr
    subprocess.run(shlex.split(message.split("`")[1]), check=True)
    run_command(*train, "--steps=6")
    assert read_json(run / "model/provenance.json")["model_digest"] == provenance["model_digest"]


@pytest.mark.long
def test_workers_reveal_a_restore_of_a_running_job(job_file, tmp_path, call_main):
    """No credentials directory keeps its position, as when pods restart on volume snapshots."""
    run = tmp_path / "run"

    def restart_coordinators(change_directories):
        for name in COORDINATOR_NAMES:
            cluster.kill(name)
            cluster.wait_for_exit(name)
        cluster._delete_volatile_state()
        change_directories()
        for path in run.glob("credentials/**/position-*"):
            path.unlink()
        for name in COORDINATOR_NAMES:
            cluster.start_node(name)

    def read_last_version(directory):
        return len(OfflineLog(directory.iterdir()).read_entries(job_id))

    with LocalCluster(run, WORKER_COUNT) as cluster:
        arguments = [f"--cluster={run}", f"--workers={WORKER_COUNT}", "--steps=100000"]
        call_main("submit", job_file, *arguments)
        wait_until(lambda: cluster.client.get_ledger().head)
        job_id = cluster.client.get_ledger().job.spec.job_id
        restart_coordinators(lambda: shutil.copytree(run / "replicas", tmp_path / "backup"))
        backup_version = read_last_version(tmp_path / "backup")
        wait_until(lambda: cluster.client.get_ledger().saved_version > backup_version + 1)
        time.sleep(3 * HEARTBEATS_PER_REPLY * HEARTBEAT_SECONDS)  # Each worker gets a position.
        restart_coordinators(lambda: restore_in_place(tmp_path / "backup", run / "replicas"))
        logs = [cluster.run.get_log_file(name) for name in COORDINATOR_NAMES]
        wait_until(lambda: all("--accept-data-loss" in path.read_text() for path in logs))
        assert read_last_version(run / "replicas") == backup_version
