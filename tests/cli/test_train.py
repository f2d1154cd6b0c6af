"""`train` and the commands that read its directory, with real processes."""

import json
import shutil
import signal
import subprocess

import numpy as np
import psutil
import pytest
from cli.cli_fixtures import (
    WORKER_COUNT,
    create_command,
    has_exited,
    read_json,
    run_command,
    start_command,
    wait_until,
)

from gradcode import Client
from gradcode.common.hashing import compute_digest
from gradcode.storage.offline import OfflineLog
from gradcode.storage.run_directory import RunDirectory

STEP_COUNT = 6
SUMMARY_NUMBERS = [
    "parameter_count",
    "steps_per_hour",
    "step_seconds_p50",
    "step_seconds_p99",
    "step_seconds_max",
    "bits_per_parameter_mean",
    "bits_per_parameter_max",
    "coordinator_ingress_bytes_per_step",
    "coordinator_egress_bytes_per_step",
    "validation_wape",
    "seasonal_naive_wape",
]


def list_arguments(job_file, directory, steps, *options):
    fleet = f"--workers={WORKER_COUNT}"
    return ["train", job_file, f"--output-dir={directory}", f"--steps={steps}", fleet, *options]


@pytest.fixture(scope="module")
def finished_run(job_file, tmp_path_factory):
    directory = tmp_path_factory.mktemp("finished") / "run"
    run_command(*list_arguments(job_file, directory, STEP_COUNT))
    return directory


@pytest.fixture
def copied_run(finished_run, tmp_path):
    return shutil.copytree(finished_run, tmp_path / "copy")


def test_train_writes_summary_model_and_report(finished_run):
    summary = read_json(finished_run / "summary.json")
    assert (summary["saved_version"], summary["worker_count"]) == (STEP_COUNT, WORKER_COUNT)
    assert (summary["refused_steps"], summary["excluded_workers"]) == (0, [])
    assert all(summary[key] > 0 for key in SUMMARY_NUMBERS), summary
    provenance = read_json(finished_run / "model" / "provenance.json")
    assert provenance["model_digest"] == summary["model_digest"]
    report = (finished_run / "report.html").read_text()
    assert summary["job_id"] in report
    assert f"<dd>{summary['validation_wape']:.4g}<small>at version {STEP_COUNT}<" in report
    assert not (finished_run / "processes.json").exists()


def test_train_leaves_a_snapshot_of_the_last_version(finished_run):
    log = OfflineLog(RunDirectory(finished_run).list_data_directories())
    job_id = read_json(finished_run / "summary.json")["job_id"]
    assert log.read_snapshot(job_id)[0] == STEP_COUNT


def test_status_and_versions_read_a_finished_run(finished_run, call_main):
    status = json.loads(call_main("status", finished_run, "--json").out)
    assert (status["saved_version"], status["job"]["state"]) == (STEP_COUNT, "finished")
    assert f"{STEP_COUNT} of {STEP_COUNT}" in call_main("status", finished_run).out
    records = json.loads(call_main("versions", finished_run, "--json", "--versions=2:4").out)
    assert [record["version"] for record in records] == [2, 3, 4]
    assert records[0]["model_digest"][:16] in call_main("versions", finished_run).out


def test_client_reads_the_weights_of_every_version(finished_run):
    client = Client(finished_run)
    records = list(client.watch_versions())
    assert [record.version for record in records] == list(range(1, STEP_COUNT + 1))
    for record in records:
        weights = client.read_weights(record.version)
        assert np.isfinite(weights).all()
        assert compute_digest(weights.data) == record.model_digest


def test_export_replaces_only_an_earlier_export(finished_run, tmp_path, call_main):
    for version in (2, 5):
        call_main("export", finished_run, "--output-dir", tmp_path / "model", "--version", version)
        assert read_json(tmp_path / "model" / "provenance.json")["version"] == version
    output = call_main("export", finished_run, "--output-dir", tmp_path, expected_status=2)
    assert "is not an exported model" in output.err
    assert [path.name for path in tmp_path.iterdir()] == ["model"]
    arguments = ["--output-dir", tmp_path / "model", "--version=99"]
    assert "version 99" in call_main("export", finished_run, *arguments, expected_status=2).err


@pytest.mark.parametrize("versions", [":", "5:6", "2"])
def test_replay_accepts_an_honest_run(finished_run, call_main, versions):
    report = json.loads(call_main("replay", finished_run, "--versions", versions, "--json").out)
    assert report["violations"] == []
    assert 0 < report["max_error_ratio"] <= 1


@pytest.mark.parametrize(
    ("option", "message"),
    [("--set=seed=1", "seed was 0 and is now 1"), ("--data={}", "other.csv")],
)
def test_changed_job_is_not_resumed(job_file, copied_run, tmp_path, option, message):
    lines = (job_file.parent / "history.csv").read_text().splitlines(keepends=True)
    (tmp_path / "other.csv").write_text("".join(lines[:-1]))
    arguments = list_arguments(job_file, copied_run, 8, option.format(tmp_path / "other.csv"))
    assert message in run_command(*arguments, expected_status=2).stderr
    assert read_json(copied_run / "summary.json")["saved_version"] == STEP_COUNT


@pytest.mark.long
def test_finished_run_gives_the_same_results_again(job_file, copied_run):
    summary = read_json(copied_run / "summary.json")
    run_command(*list_arguments(job_file, copied_run, STEP_COUNT))
    assert read_json(copied_run / "summary.json") == summary
    report = (copied_run / "report.html").read_text()
    assert all(text in report for text in ("worker-3: ", "leads term", "job is finished"))


def test_run_that_cannot_read_its_data_has_a_report(job_file, tmp_path):
    arguments = list_arguments(job_file, tmp_path, 1, f"--data={tmp_path / 'absent.csv'}")
    run_command(*arguments, expected_status=2)
    report = (tmp_path / "report.html").read_text()
    assert "Do not ship" in report and "absent.csv does not exist" in report


def test_verdict_is_in_the_summary_the_export_and_the_status(job_file, copied_run):
    shutil.rmtree(copied_run / "model")
    assert read_json(copied_run / "summary.json")["quality_gate"] == "off"
    arguments = list_arguments(job_file, copied_run, STEP_COUNT, "--set=training.quality_gate=true")
    run_command(*arguments)
    provenance = read_json(copied_run / "model" / "provenance.json")
    assert (provenance["version"], provenance["quality_gate"]["result"]) == (STEP_COUNT, "passed")
    assert read_json(copied_run / "summary.json")["quality_gate"] == "passed"
    assert provenance["quality_gate"]["reason"] in run_command("status", copied_run).stdout


@pytest.fixture
def restore_sigint_handler():
    handler = signal.getsignal(signal.SIGINT)
    yield
    signal.signal(signal.SIGINT, handler)


@pytest.mark.long
@pytest.mark.usefixtures("restore_sigint_handler")
def test_closed_stderr_and_ignored_sigint_do_not_end_a_run(job_file, tmp_path):
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    command = create_command(*list_arguments(job_file, tmp_path / "run", STEP_COUNT))
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as train:
        next(line for line in train.stderr if line.startswith("Training"))
        train.stderr.close()
        train.send_signal(signal.SIGINT)
    assert train.returncode == 0
    assert read_json(tmp_path / "run" / "model" / "provenance.json")["version"] == STEP_COUNT


@pytest.mark.usefixtures("restore_sigint_handler")
@pytest.mark.parametrize(
    ("signal_number", "expected_status"),
    [
        (signal.SIGKILL, -signal.SIGKILL),
        pytest.param(signal.SIGINT, 130, marks=pytest.mark.long),
    ],
)
def test_interrupted_run_leaves_no_process_and_resumes_elsewhere(
    job_file, finished_run, tmp_path, signal_number, expected_status
):
    signal.signal(signal.SIGINT, signal.default_int_handler)  # pytest may have inherited SIG_IGN.
    directory = tmp_path / "run"
    with start_command(*list_arguments(job_file, directory, 100_000)) as train:
        wait_until((directory / "processes.json").exists)
        seen = next(Client(directory).watch_versions(first=STEP_COUNT))
        descendants = psutil.Process(train.pid).children(recursive=True)
        rows = read_json(directory / "processes.json")
        assert {row["pid"] for row in rows} < {process.pid for process in descendants}
        assert [row["role"] for row in rows] == ["coordinator"] * 3 + ["worker"] * WORKER_COUNT
        train.send_signal(signal_number)
        assert train.wait() == expected_status
        if signal_number != signal.SIGKILL:
            assert not any(psutil.pid_exists(row["pid"]) for row in rows)
    wait_until(lambda: all(map(has_exited, descendants)))
    assert "Do not ship" in (directory / "report.html").read_text()
    assert seen.model_digest == read_json(finished_run / "summary.json")["model_digest"]

    directory = directory.rename(tmp_path / "moved")
    target = Client(directory).get_latest_version().version + 3
    run_command(*list_arguments(job_file, directory, target, "--workers=5"))
    summary = read_json(directory / "summary.json")
    assert (summary["saved_version"], summary["worker_count"]) == (target, 5)
    assert summary["measured_versions"] == 3
    assert Client(directory).list_versions(STEP_COUNT, STEP_COUNT) == [seen]
    run_command("replay", directory, f"--versions={target - 3}:")


@pytest.mark.long
def test_deadline_exits_3_and_exports_the_last_saved_version(job_file, tmp_path):
    arguments = list_arguments(job_file, tmp_path, 100_000, "--set=training.deadline=30s")
    assert "training.deadline" in run_command(*arguments, expected_status=3).stderr
    version = read_json(tmp_path / "summary.json")["saved_version"]
    assert read_json(tmp_path / "model" / "provenance.json")["version"] == version
    assert Client(tmp_path).get_latest_version().version == version


@pytest.mark.long
def test_failed_job_has_a_report_and_a_summary(job_file, tmp_path):
    arguments = list_arguments(job_file, tmp_path, 50, "--set=training.learning_rate=1e12")
    run_command(*arguments, expected_status=1)
    summary, report = read_json(tmp_path / "summary.json"), (tmp_path / "report.html").read_text()
    assert (summary["state"], summary["decision"]) == ("failed", "hold")
    assert report.index("Do not ship") < report.index("the job failed after version")
    assert "worker-3: " in report


@pytest.mark.long
def test_exclusion_has_evidence_and_carries_over_to_a_warm_start(job_file, tmp_path, call_main):
    faults = tmp_path / "faults.toml"
    faults.write_text(
        '[[faults]]\nkind = "lie"\nstep = 1\nworkers = ["worker-3"]\nbehavior = "off_by_one"'
    )
    first, second = tmp_path / "first", tmp_path / "second"
    run_command(*list_arguments(job_file, first, 30, "--workers=5", f"--faults={faults}"))
    warm_start = f"--set=model.warm_start={first / 'model'}"
    run_command(*list_arguments(job_file, second, 3, "--workers=5", warm_start))
    assert read_json(second / "summary.json")["excluded_workers"] == ["worker-3"]
    old, new = (call_main("status", run, "--evidence", "--json").out for run in (first, second))
    assert json.loads(old)["evidence"]["worker-3"] == json.loads(new)["evidence"]["worker-3"]


def test_locked_directory_is_refused(job_file, tmp_path):
    with RunDirectory(tmp_path).hold_lock():
        result = run_command(*list_arguments(job_file, tmp_path, 1), expected_status=2)
    assert "in use by another run" in result.stderr
