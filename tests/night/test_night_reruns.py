"""Reruns, options, links and reports of `gradcode night`, with scripted commands."""

import json
import os
import select
import subprocess
import sys
import time
from datetime import date, datetime
from unittest.mock import Mock

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pytest
from night.scripted_nights import ScriptedNights

import gradcode
from gradcode.errors import InputError
from gradcode.monitoring.history import History
from gradcode.monitoring.outcome import Outcome
from gradcode.monitoring.report import render_page
from gradcode.night.report import insert_problems


@pytest.fixture
def nights(tmp_path, monkeypatch):
    return ScriptedNights(tmp_path, monkeypatch)


def advance_clock(monkeypatch, seconds):
    get_time = time.time
    monkeypatch.setattr(time, "time", lambda: get_time() + seconds)


def read_results(nights, day):
    """Return the summary's problems and the report."""
    directory = nights.state / "nights" / f"2030-01-0{day}"
    summary = json.loads((directory / "summary.json").read_text())
    return summary["problems"], (directory / "report.html").read_text()


@pytest.mark.parametrize("job_text", ["", 'training.deadline = "9h"'])
def test_rerun_without_the_option_keeps_the_deadline(nights, monkeypatch, job_text):
    nights.job_file.write_text(job_text)
    nights.start_job("deadline", "--deadline=1h")
    advance_clock(monkeypatch, 7200)
    assert (nights.run_night(1), nights.actions) == (3, ["submit"])
    nights.job_file.write_text('training.deadline = "8h"')
    assert (nights.run_night(1), nights.actions) == (0, ["submit", "resume"])


def test_rerun_after_the_deadline_has_the_status_of_the_published_job(nights, monkeypatch):
    assert nights.run_night(1, "--deadline=1h") == 0
    assert nights.run_night(2, "--deadline=1h", decision="hold") == 3
    advance_clock(monkeypatch, 7200)
    assert [nights.run_night(day, "--deadline=1h") for day in (1, 2)] == [0, 3]
    assert nights.run_night(1, "--set=seed=7") == 3
    assert nights.actions == ["submit", "submit"]


def test_job_that_the_night_has_stopped_is_replaced(nights):
    nights.start_job("running")
    assert [nights.run_night(1, "--set=seed=7"), nights.run_night(1)] == [0, 0]
    assert [job.state for job in nights.cluster.jobs] == ["stopped", "finished", "finished"]


def test_resume_does_not_undo_a_stop_that_arrives_before_it(nights):
    own = nights.start_job("running")
    nights.on_resume = lambda: nights.cluster.stop(own.job_id)
    assert nights.run_night(1, "--set=training.steps=300", "--attempts=2") == 1
    assert (own.state, nights.actions) == ("stopped", ["submit", "resume"])


def test_stage_does_not_outlive_a_killed_night(tmp_path):
    os.mkfifo(job_file := tmp_path / "job.toml")  # The stage blocks while it reads this.
    call = f"run_command('prepare', 'table', 'dataset', '--job={job_file}')"
    script = f"from gradcode.night.commands import run_command; {call}"
    with subprocess.Popen([sys.executable, "-c", script]) as night, job_file.open("w"):
        (stage,) = psutil.Process(night.pid).children()
        descriptor = os.pidfd_open(stage.pid)
        night.kill()
        has_exited = select.select([descriptor], [], [], 20)[0]
        os.close(descriptor)
    assert has_exited


@pytest.mark.parametrize(
    "options",
    [
        {"night": "9.6.2025"},
        {"night": datetime(2025, 6, 9, 12)},
        {"output_format": "xlsx"},
        {"attempt_count": 0},
        {"retry_seconds": -1},
        {"kept_night_count": -1},
        {"worker_count": 0},
        {"retrains": "no"},
        {"atempt_count": 1},
        {"tables": ["a.csv"]},
        {"tokens": [("east", "--site 'east")]},
        {"tokens": [("../east", "")]},
    ],
    ids=str,
)
def test_invalid_option_of_run_night_changes_nothing(nights, options):
    with pytest.raises(InputError):
        gradcode.run_night(None, nights.state, cluster="c", dataset="d", **options)
    assert [path.name for path in nights.state.iterdir()] == ["incoming"]


@pytest.mark.parametrize("night", [date(2030, 1, 1), "2030-01-01"])
def test_run_night_replaces_the_model_of_a_night_that_is_no_date(nights, night):
    (model := nights.state / "nights/9.6.2025/model").mkdir(parents=True)
    (nights.state / "current").symlink_to(model)
    options = {"night": night, "retry_seconds": 0.5, "attempt_count": np.int64(1)}
    result = gradcode.run_night(None, nights.state, cluster="c", dataset="d", **options)
    assert result.model == nights.state / "nights/2030-01-01/model"


def test_token_with_an_unclosed_quote_changes_nothing(nights):
    with pytest.raises(InputError, match="closing quotation"):
        nights.run_night(1, "--token", "east", "--site 'east")
    assert [path.name for path in nights.state.iterdir()] == ["incoming"]


def test_links_of_earlier_options_are_removed(nights):
    nights.job_file.write_text('data.static_columns = ["depot"]')
    assert nights.run_night(1, "--group-by=depot") == 0
    assert (nights.state / "totals.csv").exists()
    assert nights.run_night(2, "--format=parquet") == 0
    links = sorted(path.name for path in nights.state.iterdir() if path.is_symlink())
    assert links == ["current", "forecast.parquet"]


def test_results_name_a_failed_forecast_until_a_rerun_writes_it(nights):
    nights.run_predict = Mock(return_value=2)
    assert nights.run_night(1) == 2
    problems, report = read_results(nights, 1)
    assert "predict stage failed with exit status 2" in problems[0] and problems[0] in report
    del nights.run_predict
    assert nights.run_night(1) == 0
    assert read_results(nights, 1) == ([], "ship")


def test_results_of_an_interrupted_night_name_the_stages_that_have_not_ended(nights):
    nights.run_predict = Mock(side_effect=KeyboardInterrupt)
    with pytest.raises(KeyboardInterrupt):
        nights.run_night(1)
    assert "have not ended: predict" in read_results(nights, 1)[1]


def test_rerun_that_follows_no_job_reports_its_rejected_table(nights, monkeypatch):
    assert nights.run_night(1, "--deadline=1h") == 0
    advance_clock(monkeypatch, 7200)
    nights.deliver_table("malformed.csv", "rows")
    nights.on_append = lambda: 4
    assert nights.run_night(1, "--deadline=1h") == 2
    problems, report = read_results(nights, 1)
    assert "append stage failed" in problems[0] and "malformed.csv" in problems[1]
    assert "malformed.csv" in report


def test_problems_of_the_night_precede_the_outcome_of_its_job():
    page = render_page(None, History([], ()), outcome=Outcome("ship", "The gate passed."))
    assert "No fault was recorded" in page
    page = insert_problems(insert_problems(page, ["earlier problem"]), ["<b>.csv"])
    assert page.index("</h1>") < page.index("&lt;b&gt;.csv") < page.index("The gate passed.")
    assert "No fault was recorded" not in page and "earlier problem" not in page


@pytest.mark.parametrize("output_format", ["csv", "parquet"])
@pytest.mark.parametrize(
    ("level_ratio", "new_level", "expected_level"),
    [(7.0, 1000, 100), (7.0, 110, 110), (1.0, 1000, 1000)],
    ids=["wrong_unit", "diverged_weights", "known_event"],
)
def test_rows_that_the_gate_refuses_do_not_replace_the_forecast(
    nights, output_format, level_ratio, new_level, expected_level
):
    levels, is_csv = iter([100, new_level, new_level]), output_format == "csv"

    def write_forecast(args):
        table = pa.table({"unique_id": ["a\nb"], "forecast": [next(levels)]})
        (pyarrow.csv.write_csv if is_csv else pyarrow.parquet.write_table)(table, args.output)
        return 0

    nights.run_predict, option = write_forecast, f"--format={output_format}"
    assert nights.run_night(1, option) == 0
    nights.metrics = {"forecast_level_ratio": level_ratio}
    for day in (2, 1):  # The rerun of night 1 must not overwrite the target of the link.
        assert nights.run_night(day, option, decision="hold") == 3
        read_table = pyarrow.csv.read_csv if is_csv else pyarrow.parquet.read_table
        forecast = read_table(nights.state / f"forecast.{output_format}")
        assert forecast["forecast"].to_pylist() == [expected_level]
        assert ("check their unit" in read_results(nights, day)[1]) == (expected_level == 100)
