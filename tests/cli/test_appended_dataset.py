"""A job resumes on the state of the dataset that it started with."""

import pytest
from cli.cli_fixtures import WORKER_COUNT, read_json, run_command

from gradcode import Client
from gradcode.nodes.local_cluster import LocalCluster

pytestmark = pytest.mark.long


def test_train_and_submit_resume_after_an_append(job_file, tmp_path):
    dataset, day, run = tmp_path / "dataset", tmp_path / "day.csv", tmp_path / "run"
    run_command("prepare", job_file.parent / "history.csv", dataset)
    options = [job_file, f"--data={dataset}", f"--workers={WORKER_COUNT}"]
    run_command("train", *options, f"--output-dir={tmp_path / 'whole'}", "--steps=6")
    run_command("train", *options, f"--output-dir={run}", "--steps=2")
    day.write_text("unique_id,ds,y\na new lane,2023-12-01,5\n")
    run_command("prepare", day, dataset, "--append")
    resumed = run_command("train", *options, f"--output-dir={run}", "--steps=4")
    assert "the job keeps its state" in resumed.stderr
    with LocalCluster(run, WORKER_COUNT) as cluster:
        options.append(f"--cluster={cluster.directory}")
        run_command("submit", *options, "--steps=6", "--resume", "--wait")
    expected_digest = read_json(tmp_path / "whole" / "summary.json")["model_digest"]
    assert Client(run).get_latest_version().model_digest == expected_digest
