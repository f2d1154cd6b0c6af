"""Which versions and uploads a running cluster keeps, and which coordinator can serve them."""

import os
from pathlib import Path

import pytest
from cli.cli_fixtures import SMALL_JOB, WORKER_COUNT, wait_until
from msgspec.structs import replace
from storage.replica_cluster import flip_byte

from gradcode import Client
from gradcode.client.submission import prepare_remote_job
from gradcode.errors import InputError
from gradcode.job_file import load_job_config, replace_values
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.storage.offline import OfflineLog
from gradcode.storage.run_directory import COORDINATOR_NAMES
from gradcode.tasks.registry import list_blobs

pytestmark = pytest.mark.long


def test_resumed_job_keeps_its_new_versions_and_keep_versions_are_exportable(
    job_file, tmp_path, call_main
):
    with LocalCluster(tmp_path, WORKER_COUNT) as cluster:
        client = cluster.client

        def run_job(step_count, *options):
            arguments = [f"--cluster={tmp_path}", f"--workers={WORKER_COUNT}", *options]
            arguments += ["--set=storage.keep_jobs=1", "--set=training.decay_steps=30"]
            job_id = call_main("submit", job_file, f"--steps={step_count}", *arguments).out.split()[
                2
            ]
            wait_until(lambda: client.get_ledger(job_id).job.has_ended)
            return job_id

        job_id = run_job(3)
        run_job(1)
        wait_until(lambda: client.list_jobs()[0].first_exportable_version == 3)
        run_job(8, "--resume", f"--job={job_id}")
        # A follower may miss so short a job, and then writes no snapshot of it.
        directory = cluster.get_data_directory(client.get_status().leader)

        def resume_job(step_count, *options):
            run_job(step_count, "--resume", *options)
            wait_until(lambda: list(directory.glob(f"snapshots/{job_id}/{step_count:012d}-*")))

        def get_first_version():
            return Client(directory, single_replica=True).list_jobs()[-1].first_exportable_version

        for step_count in (12, 16):
            resume_job(step_count)
        assert get_first_version() == 3
        assert Client(directory, single_replica=True).read_weights(4).size

        for step_count in (20, 24):
            resume_job(step_count, "--set=storage.keep_versions=8")
        wait_until(lambda: get_first_version() >= 16)
        assert get_first_version() == 16
        assert Client(directory, single_replica=True).read_weights(17).size


def test_refused_job_leaves_no_upload_and_evicts_nothing(tmp_path, call_main, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[1]), prepend=os.pathsep)
    (tmp_path / "job.toml").write_text(SMALL_JOB)
    modules = ["cli.preload_small_disk"]
    with LocalCluster(tmp_path / "cluster", WORKER_COUNT, preload_modules=modules) as cluster:
        client = cluster.client

        def upload_job(seed, series_count=8):
            table = tmp_path / f"{seed}.parquet"
            call_main("generate", table, f"--series={series_count}", f"--seed={seed}")
            overrides = [f"data.path={table}", "training.steps=6"]
            config = load_job_config(tmp_path / "job.toml", overrides)
            return prepare_remote_job(client, config, WORKER_COUNT)

        def list_all_blobs():
            return {path.name for path in cluster.run.replicas.glob("*/blobs/*")}

        client.submit(upload_job(0))
        wait_until(lambda: client.get_status().quality_gate)
        expected_blobs = list_all_blobs()
        with pytest.raises(InputError, match="do not fit"):
            upload_job(1, series_count=5000)
        assert list_all_blobs() == expected_blobs

        job = upload_job(2)
        config = replace_values(job.spec.config, {"storage.keep_versions": 10**6})
        with pytest.raises(InputError, match="of disk space"):
            client.submit(replace(job, spec=replace(job.spec, config=config), target_version=10**6))
        wait_until(lambda: list_all_blobs() == expected_blobs)
        assert client.list_jobs()[0].first_exportable_version == 1

        job = upload_job(3)
        digest = list_blobs(job.spec.inputs, client.read_blob)[1][-1]
        wait_until(lambda: len(list(cluster.run.replicas.glob(f"*/blobs/{digest}"))) == 3)
        for path in cluster.run.replicas.glob(f"*/blobs/{digest}"):
            path.unlink()
        with pytest.raises(InputError, match="deleted since its upload"):
            client.submit(job)


def test_job_list_omits_the_versions_that_need_a_lost_payload(job_file, tmp_path):
    with LocalCluster(tmp_path, WORKER_COUNT) as cluster:
        client = Client(cluster.run.credentials, timeout=120)
        config = load_job_config(job_file, ["training.steps=6", "storage.snapshot_interval=100"])
        job_id = client.submit(config, WORKER_COUNT).spec.job_id
        directories = cluster.run.list_data_directories()

        def has_all_versions(directory):
            return Client(directory, single_replica=True).get_ledger().saved_version == 6

        def get_first_version():
            return client.list_jobs()[0].first_exportable_version

        wait_until(lambda: all(map(has_all_versions, directories)))
        wait_until(lambda: list(cluster.run.replicas.glob(f"*/snapshots/{job_id}/{6:012d}-*")))
        (digest,) = OfflineLog(directories).read_entries(job_id)[2].blobs
        for name in COORDINATOR_NAMES:  # A running one could copy the payload back.
            cluster.kill(name)
            cluster.wait_for_exit(name)
        (directories[0] / "blobs" / digest).unlink()
        for directory in directories[1:]:
            flip_byte(directory / "blobs" / digest, 0)
        for name in COORDINATOR_NAMES:
            cluster.start_node(name)
        # A follower may have a snapshot of any version.
        wait_until(lambda: 3 <= get_first_version() <= 6)
        assert client.read_weights(6).size and client.read_weights(2).size
