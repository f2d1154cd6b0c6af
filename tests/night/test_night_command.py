"""`gradcode night` against a LocalCluster."""

import subprocess
from datetime import date
from pathlib import Path

import psutil
import pyarrow.parquet as pq
import pytest
from cli.cli_fixtures import (
    SMALL_JOB,
    WORKER_COUNT,
    create_command,
    read_json,
    run_command,
    wait_until,
)
from night.night_sequence import run_nights

import gradcode
from gradcode.enrollment.messages import Token
from gradcode.nodes.local_cluster import LocalCluster

pytestmark = pytest.mark.long


def test_nights_append_resume_predict_and_keep_the_last_good_model(tmp_path):
    history, dataset, state = tmp_path / "history.csv", tmp_path / "dataset", tmp_path / "state"
    run_command("generate", history, "--series=8", "--days=200")
    header, *rows = history.read_text().splitlines(keepends=True)
    last_date = max(row.split(",")[1] for row in rows)
    history.write_text(header + "".join(row for row in rows if last_date not in row))
    run_command("prepare", history, dataset)
    (tmp_path / "job.toml").write_text(SMALL_JOB)
    (state / "incoming").mkdir(parents=True)

    with LocalCluster(tmp_path / "cluster", WORKER_COUNT) as cluster:

        def start_night(day, *options):
            command = [*create_command("night"), tmp_path / "job.toml", f"--night=2030-01-0{day}"]
            command += [f"--cluster={cluster.run.credentials}", f"--dataset={dataset}"]
            command += [f"--state-dir={state}", f"--workers={WORKER_COUNT}", "--deadline=1h"]
            command += ["--token", "east", "--server 127.0.0.1 --site east --count 2"]
            command += ["--retry-seconds=0", "--keep-nights=1", "--set=training.steps=3"]
            return subprocess.Popen([*command, *options])

        def read_secret():
            return Token.decode((state / "tokens" / "east.token").read_text().strip()).secret

        # Night 1: `submit` is killed, and the retry resumes the same job.
        night = start_night(1, "--set=training.steps=40")
        job_id = wait_until(lambda: cluster.client.get_ledger().job).spec.job_id
        (submit,) = psutil.Process(night.pid).children()
        assert "submit" in submit.cmdline()
        submit.kill()
        assert night.wait() == 0
        summary = read_json(state / "nights" / "2030-01-01" / "summary.json")
        assert (summary["job_id"], summary["saved_version"]) == (job_id, 40)
        first_secret, first_forecast = read_secret(), (state / "forecast.csv").read_text()
        assert last_date in first_forecast

        # Night 2: one table is refused, and the other one is appended and trained on.
        (state / "incoming" / "1-invalid.csv").write_text("unknown_column\n1\n")
        new_rows = "".join(row for row in rows if last_date in row)
        (state / "incoming" / "2-day.csv").write_text(header + new_rows)
        assert start_night(2).wait() == 2
        assert (state / "rejected" / "2030-01-02" / "1-invalid.csv").exists()
        assert "1-invalid.csv" in (state / "nights" / "2030-01-02" / "report.html").read_text()
        assert (state / "appended" / "2030-01-02" / "2-day.csv").exists()
        assert last_date not in (state / "forecast.csv").read_text()
        assert read_secret() != first_secret
        warm_start = cluster.client.get_ledger().get_job().spec.config.model.warm_start
        assert Path(warm_start) == state / "nights" / "2030-01-01" / "model"

        # Night 3 misses its deadline, so the forecast is made with the model of night 2.
        assert start_night(3, "--set=training.steps=100000", "--deadline=8s").wait() == 3
    assert (state / "current").resolve() == state / "nights" / "2030-01-02" / "model"
    assert (state / "forecast.csv").resolve().parent.name == "2030-01-03"
    nights = sorted(path.name for path in (state / "nights").iterdir())
    assert nights == ["2030-01-02", "2030-01-03"]


def test_night_waits_for_another_job_and_survives_sigterm_while_it_is_queued(tmp_path):
    job_file, dataset, state = tmp_path / "job.toml", tmp_path / "dataset", tmp_path / "state"
    run_command("generate", tmp_path / "history.csv", "--series=8", "--days=200")
    run_command("prepare", tmp_path / "history.csv", dataset)
    job_file.write_text(SMALL_JOB)
    with LocalCluster(tmp_path / "cluster", WORKER_COUNT) as cluster:
        options = [f"--cluster={cluster.run.credentials}", f"--workers={WORKER_COUNT}"]
        client, submit = cluster.client, ["submit", job_file, f"--data={dataset}", *options]
        run_command(*submit, "--steps=1000000")
        command = [*create_command("night"), job_file, "--night=2030-01-01", *options]
        command += [f"--dataset={dataset}", f"--state-dir={state}", "--set=training.steps=3"]
        with subprocess.Popen(command) as night:
            wait_until(lambda: len(client.list_jobs()) == 2)
            (child,) = psutil.Process(night.pid).children()
            night.terminate()
        assert night.returncode == 130 and not child.is_running()
        run_command(*submit, "--steps=2", "--queue")
        with subprocess.Popen(command) as night:
            wait_until(lambda: psutil.Process(night.pid).children())
            client.stop()
        assert night.returncode == 0
        _, own, _ = client.list_jobs()
    summary = read_json(state / "nights" / "2030-01-01" / "summary.json")
    assert (summary["job_id"], summary["saved_version"]) == (own.job_id, 3)
    assert own.name.startswith("nightly-2030-01-01") and (state / "forecast.csv").exists()


def test_backtest_on_a_cluster_gives_the_forecasts_of_one_process(tmp_path):
    run_command("generate", table := tmp_path / "history.csv", "--series=8", "--days=200")
    (job_file := tmp_path / "job.toml").write_text(SMALL_JOB)
    options = {"settings": ["training.steps=3"], "cutoff_count": 1, "worker_count": WORKER_COUNT}
    with LocalCluster(tmp_path / "cluster", WORKER_COUNT) as cluster:
        metrics = gradcode.run_backtest(job_file, table, cluster=cluster.run.credentials, **options)
        assert [job.name for job in cluster.client.list_jobs()] == ["backtest-2024-05-05"]
    assert metrics.equals(gradcode.run_backtest(job_file, table, **options))


def test_night_that_submits_no_job_has_a_report(tmp_path):
    (tmp_path / "job.toml").touch()
    with LocalCluster(tmp_path / "cluster", WORKER_COUNT) as cluster:
        command = [*create_command("night"), tmp_path / "job.toml", "--night=2030-01-01"]
        command += [f"--cluster={cluster.run.credentials}", f"--dataset={tmp_path / 'dataset'}"]
        for name in cluster.names("coordinator"):
            cluster.kill(name)
        assert subprocess.call([*command, f"--state-dir={tmp_path}", "--attempts=1"]) == 1
    report = (tmp_path / "nights" / "2030-01-01" / "report.html").read_text()
    assert "Do not ship" in report and "the cluster did not answer" in report


def test_night_without_a_cluster_starts_one_and_creates_the_dataset(tmp_path):
    run_command("generate", path := tmp_path / "history.parquet", "--series=8", "--covariates")
    (job_file := tmp_path / "job.toml").write_text(SMALL_JOB)
    settings = ["training.steps=3", "training.quality_margin=9", "data.static_columns=['region']"]
    options = {"settings": settings, "group_by": "region", "worker_count": WORKER_COUNT}
    options |= {"output_format": "parquet", "night": date(2030, 1, 1), "attempt_count": 1}
    state = tmp_path / "state"
    for _ in range(2):  # The second run finds the job finished, and its export equal.
        result = gradcode.run_night(job_file, state, [pq.read_table(path)], **options)
        assert (result.exit_status, result.model) == (0, state / "nights/2030-01-01/model")
    assert len(list(result.directory.glob("runs/*"))) == 1
    means, totals = (
        pq.read_table(state / f"{name}.parquet")["mean"].to_numpy()
        for name in ("forecast", "totals")
    )
    assert len(means) == 8 * 14 and totals.sum() == pytest.approx(means.sum(), rel=1e-5)


def test_faulty_nights_count_each_table_once_and_publish_only_a_checked_model(tmp_path):
    nights = [
        "kill_prepare_at_commit sliding_window",
        "diverge kill_night_at_commit relaxed_gate rerun",
    ]
    run_nights(tmp_path, nights)
