"""Retention and `jobs` on a running cluster whose datasets are uploaded."""

import json
import os
import shutil
from pathlib import Path

import pytest
from cli.cli_fixtures import SMALL_JOB, WORKER_COUNT, read_json, wait_until

from gradcode.nodes.local_cluster import LocalCluster
from gradcode.storage.run_directory import COORDINATOR_NAMES

pytestmark = pytest.mark.long
STEP_COUNT = 10


def test_earlier_jobs_keep_only_their_final_model_until_they_are_deleted(tmp_path, call_main):
    (tmp_path / "job.toml").write_text(SMALL_JOB)
    with LocalCluster(tmp_path / "cluster", WORKER_COUNT) as cluster:
        directory, client = cluster.run.credentials, cluster.client

        def list_files(name, subdirectory="blobs"):
            paths = (cluster.get_data_directory(name) / subdirectory).iterdir()
            return {path.name for path in paths}

        def submit_job(seed, *options, expected_status=0):
            table, output = tmp_path / f"{seed}.csv", tmp_path / f"night-{seed}"
            call_main("generate", table, "--series=8", "--days=200", f"--seed={seed}")
            arguments = [f"--cluster={directory}", f"--data={table}", f"--steps={STEP_COUNT}"]
            arguments += [f"--workers={WORKER_COUNT}", "--wait", f"--output-dir={output}", *options]
            return call_main(
                "submit", tmp_path / "job.toml", *arguments, expected_status=expected_status
            )

        def list_all_blobs():
            return set().union(*map(list_files, COORDINATOR_NAMES))

        submit_job(0)
        wait_until(lambda: client.get_status().quality_gate)
        first_blobs = list_all_blobs()
        # This replica misses the next jobs, and returns with the inputs that its peers deleted.
        follower = min(set(COORDINATOR_NAMES) - {client.get_status().leader})
        cluster.kill(follower)
        assert submit_job(1).err.count("finished:") == 1  # Not also that of the first job.
        submit_job(2)
        cluster.start_node(follower)
        submit_job(3)
        wait_until(lambda: len(first_blobs & list_all_blobs()) < len(first_blobs) - STEP_COUNT)

        def is_compacted():
            return [job.first_exportable_version for job in client.list_jobs()] == [10, 10, 1, 1]

        wait_until(is_compacted)
        job_ids = [job["job_id"] for job in json.loads(call_main("jobs", directory, "--json").out)]
        assert len(client.list_versions(job_id=job_ids[0])) == STEP_COUNT
        export = ["export", directory, f"--output-dir={tmp_path / 'model'}"]
        output = call_main(*export, f"--job={job_ids[0]}", "--version=9", expected_status=1)
        assert "storage.keep_jobs" in output.err

        call_main("jobs", directory, f"--delete={job_ids[1]}")
        assert job_ids[1] not in call_main("jobs", directory).out
        assert "deleted" in call_main(*export, f"--job={job_ids[1]}", expected_status=2).err
        assert "no job" in call_main("jobs", directory, "--delete=other", expected_status=2).err

        # A replica with an empty disk recovers the final model, and nothing of the deleted job.
        cluster.kill(follower)
        cluster.wait_for_exit(follower)
        shutil.rmtree(data_directory := cluster.get_data_directory(follower))
        cluster.start_node(follower)
        wait_until(lambda: list(data_directory.glob(f"snapshots/{job_ids[0]}/0*10-*")))
        wait_until(lambda: not list(cluster.run.replicas.glob(f"*/snapshots/{job_ids[1]}/*")))
        wait_until(lambda: all(item.free_bytes for item in client.get_status().coordinators))
        assert "is lost" not in cluster.run.get_log_file(follower).read_text()

        call_main(*export, f"--job={job_ids[0]}")
        for name in ("model.safetensors", "model.json"):
            expected = (tmp_path / "night-0" / "model" / name).read_bytes()
            assert (tmp_path / "model" / name).read_bytes() == expected
        verdicts = [
            read_json(path / "model" / "provenance.json")["quality_gate"]
            for path in (tmp_path, tmp_path / "night-0")
        ]
        assert verdicts[0] == verdicts[1]
        leader_directory = cluster.get_data_directory(client.get_status().leader)
        call_main("replay", leader_directory, f"--job={job_ids[2]}")

        for job_id in (job_ids[3], job_ids[0], job_ids[2]):
            client.delete_job(job_id)
        assert client.get_status().job is None
        # A blob that a replica has copied since the last submission stays until the next one.
        old_blobs = list_all_blobs()
        submit_job(4)
        call_main("prepare", tmp_path / "4.csv", tmp_path / "dataset")
        # The tables of seeds 1 and 4 have blobs in common, which the new job needs.
        old_blobs -= {path.name for path in (tmp_path / "dataset" / "blobs").iterdir()}
        wait_until(lambda: not old_blobs & list_all_blobs())

        huge_job = ["--steps=1000000000000", "--set=storage.keep_versions=1000000000000"]
        assert "of disk space" in submit_job(3, *huge_job, expected_status=2).err
        assert "of disk space" in (tmp_path / "night-3" / "report.html").read_text()
        assert not (tmp_path / "night-3" / "summary.json").exists()


def test_job_that_outgrows_the_disk_keeps_its_recent_versions(
    job_file, tmp_path, call_main, monkeypatch
):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[1]), prepend=os.pathsep)
    with LocalCluster(
        tmp_path, WORKER_COUNT, preload_modules=["cli.preload_small_disk"]
    ) as cluster:
        client = cluster.client
        submit = ["submit", job_file, f"--cluster={tmp_path}", f"--workers={WORKER_COUNT}"]
        submit += ["--steps=310", "--set=storage.snapshot_interval=20"]
        all_versions = "--set=storage.keep_versions=310"
        assert "of disk space" in call_main(*submit, all_versions, expected_status=2).err
        call_main(*submit, "--set=training.quality_gate=false", "--wait")
        wait_until(lambda: client.list_jobs()[0].first_exportable_version >= 280)
        (job,) = client.list_jobs()
        assert job.stored_bytes < 1.5e6
        assert len(client.list_versions()) == 310
        assert client.read_weights(309).size == client.read_weights(310).size
    report = json.loads(call_main("replay", tmp_path, "--json").out)
    assert 280 < report["first_version"] < report["last_version"] == 310
