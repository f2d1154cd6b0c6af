"""Extreme values in the newest rows neither ruin a forecast nor pass the gate unseen."""

from datetime import datetime, timedelta

import numpy as np
import pytest
from data.data_fixtures import (
    create_spec,
    export_model,
    get_date,
    open_task,
    read_csv,
    run_command,
    write_csv,
)

from gradcode.client.submission import create_job_record
from gradcode.dataset.windows import WindowReader
from gradcode.schema.config import TrainingConfig
from gradcode.schema.job_rules import JOB_REVISION
from gradcode.schema.quality import judge_quality
from gradcode.tasks.forecaster.features import build_batch, filter_windows
from gradcode.tasks.forecaster.outliers import replace_outliers
from gradcode.tasks.validation import compute_validation_metrics

DAY, HOUR = timedelta(days=1), timedelta(hours=1)


def draw_targets(length=300):
    return np.random.default_rng(0).poisson(100, (8, length))


def train_and_forecast(directory, targets, interval=DAY, **options):
    """Return the verdict of the gate, and the forecasts as [series, horizon]."""
    directory.mkdir(exist_ok=True)
    start = datetime(2024, 1, 1)
    rows = [(series, start + index * interval, y) for (series, index), y in np.ndenumerate(targets)]
    table, output = write_csv(directory / "table.csv", rows), directory / "forecast.csv"
    spec = create_spec(directory / "inputs", table, **options)
    weights = export_model(spec, directory / "model", 40)
    job = create_job_record(spec, 16, None, None)
    metrics = compute_validation_metrics(job, open_task(spec), weights)
    run_command(
        "predict", directory / "model", "--data", table, "--output", output, "--no-fallback"
    )
    forecasts = np.array([row["forecast"] for row in read_csv(output)], float)
    return judge_quality(TrainingConfig(), 200, metrics), forecasts.reshape(len(targets), -1)


@pytest.mark.parametrize(
    ("indexes", "factor", "interval"),
    [
        ([-1], 1000, DAY),
        ([-1], -1000, DAY),
        ([-3], 10, DAY),
        ([-8, -7, -6], 10, DAY),
        ([-7, -3], 1000, DAY),
        ([-31, -10, -3], 1000, DAY),
        (range(-24, 0), 1000, HOUR),
    ],
)
def test_forecast_ignores_a_few_extreme_values(tmp_path, indexes, factor, interval):
    targets = draw_targets()
    targets[:, indexes] *= factor
    assert train_and_forecast(tmp_path, targets, interval)[1] == pytest.approx(100, abs=25)


def test_large_table_keeps_its_usual_peaks_and_ignores_a_higher_one(tmp_path):
    targets = np.where(np.arange(700) % 30 == 0, 3000, 100) * np.ones((300, 1))
    targets[0, -1] = 100_000
    rows = [(f"{series:03}", get_date(day), y) for (series, day), y in np.ndenumerate(targets)]
    task = open_task(create_spec(tmp_path, write_csv(tmp_path / "table.csv", rows)))
    windows = next(WindowReader(task.dataset, 56, 14).iterate_forecast_windows())
    history = filter_windows(task.features, windows)[0].history
    assert history.mean(axis=1) == pytest.approx(targets[1, -56:].mean(), rel=0.01)


def test_warm_start_from_an_earlier_revision_ignores_an_extreme_value(tmp_path):
    targets = draw_targets()
    train_and_forecast(tmp_path / "old", targets, revision=3)
    targets[:, -1] *= 1000
    model = {"warm_start": str(tmp_path / "old/model")}
    verdict, forecasts = train_and_forecast(tmp_path, targets, model=model)
    assert verdict.result == "passed"
    assert forecasts == pytest.approx(100, abs=25)


def test_gate_fails_a_forecast_that_follows_many_extreme_values(tmp_path):
    targets = draw_targets()
    targets[:, -10:] *= 1000
    verdict, forecasts = train_and_forecast(tmp_path, targets)
    assert forecasts.mean() > 10_000
    assert verdict.result == "failed" and "newest rows" in verdict.reason


@pytest.mark.parametrize(
    ("values", "season_length"),
    [
        ([5000 if day % 7 == 0 else 10 for day in range(56)], 7),
        ([100 if day % 30 == 0 else 10 for day in range(56)], 7),
        ([5000 if month % 12 == 11 else 10 for month in range(24)], 12),
        ([np.nan] * 11 + [10] * 11 + [5000, 10], 12),
        ([0] * 50 + [1, 0, 0, 500, 0, 0], 7),
        ([10] * 52 + [100] * 4, 7),
        ([10, 10, 10, 10, 10, 0, 0] * 7 + [300, 300, 300, 300, 300, 0, 0], 7),
        ([np.nan] * 55 + [100], 7),
        ([np.nan] * 56, 7),
        ([1.4**year for year in range(12)], 1),
    ],
    ids=str.split(
        "weekly month_end yearly first_year sparse level_shift weekend new absent growth"
    ),
)
def test_regular_peaks_and_lasting_changes_are_no_outliers(values, season_length):
    history = np.array([values], np.float32)
    np.testing.assert_array_equal(replace_outliers(history, season_length, 3, 1), history)


def test_series_with_one_row_continues_as_all_others_did_after_the_same_row(tmp_path):
    """A forecast above its only value is right if every series has grown from that value."""
    noise = np.random.default_rng(0).normal(0, 0.3, (4000, 60))
    rows = [(lane, day, 100 + day + y) for (lane, day), y in np.ndenumerate(noise)]
    table, output = write_csv(tmp_path / "table.csv", rows), tmp_path / "forecast.csv"
    spec = create_spec(tmp_path / "inputs", table, time_format="integer", season_length=7)
    export_model(spec, tmp_path / "model", 300)
    new_table = write_csv(tmp_path / "new.csv", [("new", 59, 100)])
    run_command(
        "predict", tmp_path / "model", "--data", new_table, "--output", output, "--no-fallback"
    )
    forecasts = [float(row["forecast"]) for row in read_csv(output)]
    assert forecasts == pytest.approx(range(101, 115), rel=0.05)


@pytest.mark.parametrize(("stop", "factor"), [(-14, 1000), (-44, 1000), (-14, 10)])
def test_forecast_ignores_an_earlier_run_of_extreme_values(tmp_path, stop, factor):
    targets = draw_targets()
    targets[:, stop - 10 : stop] *= factor
    _, forecasts = train_and_forecast(tmp_path, targets)
    assert np.abs(forecasts - 100).mean() < 15


@pytest.mark.parametrize(("stop", "revision"), [(-14, 4), (-30, JOB_REVISION), (-44, 4)])
def test_gate_fails_a_forecast_that_an_earlier_run_of_extreme_values_distorts(
    tmp_path, stop, revision
):
    targets = draw_targets()
    targets[:, stop - 10 : stop] *= 1000
    verdict, forecasts = train_and_forecast(tmp_path, targets, revision=revision)
    assert np.abs(forecasts - 100).mean() > 15
    assert verdict.result == "failed"


@pytest.mark.parametrize("days", [np.s_[-20:], np.s_[-75:]])
def test_gate_passes_after_a_lasting_change_of_level(tmp_path, days):
    targets = draw_targets()
    targets[:, days] *= 50
    assert train_and_forecast(tmp_path, targets)[0].result == "passed"


def test_one_earlier_extreme_day_does_not_make_later_ones_usual(tmp_path):
    targets = np.full((300, 700), 100)
    targets[:, -80], targets[:, -1] = 100_000, 5000
    rows = [(f"{series:03}", get_date(day), y) for (series, day), y in np.ndenumerate(targets)]
    task = open_task(create_spec(tmp_path, write_csv(tmp_path / "table.csv", rows)))
    windows = next(WindowReader(task.dataset, 56, 14).iterate_forecast_windows())
    assert build_batch(task.features, windows).centers == pytest.approx(100)


@pytest.mark.parametrize("indexes", [[-16], [-30], [-45], range(-24, -14)])
def test_extreme_day_in_the_holdout_does_not_hide_a_deficient_model(tmp_path, indexes):
    generator = np.random.default_rng(0)
    targets = generator.poisson(np.tile(generator.uniform(200, 1800, (8, 7)), 50))
    targets[:, indexes] *= 1000
    rows = [(series, get_date(day), y) for (series, day), y in np.ndenumerate(targets)]
    spec = create_spec(tmp_path, write_csv(tmp_path / "table.csv", rows))
    task, job = open_task(spec), create_job_record(spec, 16, None, None)
    metrics = compute_validation_metrics(job, task, 3 * task.create_weights())
    assert judge_quality(TrainingConfig(), 200, metrics).result == "failed"


def test_two_extreme_days_around_a_closed_weekend_are_outliers():
    history = np.array([[10, 10, 10, 10, 10, 0, 0] * 7 + [10, 10, 10, 10, 300, 0, 0, 300]], "f4")
    assert replace_outliers(history, 7, 3, 1).max() == 10


@pytest.mark.parametrize("rise", [[330, 155, 510, 380, 410], [300, 410, 900, 380]])
def test_peaks_of_a_noisy_rise_that_outlasts_a_burst_are_no_outliers(rise):
    history = np.array([[56] * (24 - len(rise)) + rise], np.float32)
    np.testing.assert_array_equal(replace_outliers(history, 12, 3, 6), history)
    assert replace_outliers(history, 12, 3, 6, keeps_last_level=False)[0, -1] == 56


def test_burst_of_four_times_a_new_level_is_an_outlier():
    history = np.array([[50] * 20 + [150, 150, 150, 700]], np.float32)
    assert replace_outliers(history, 12, 3, 1).max() == 150
