"""Contexts, means and the fallback follow the week and the month, whatever the season is."""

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

from gradcode.calendars.frequency import NAMED_FREQUENCIES
from gradcode.dataset.partial_periods import PartialPeriodEstimator
from gradcode.dataset.windows import WindowReader, Windows
from gradcode.tasks.forecaster.closures import add_earlier_evidence
from gradcode.tasks.forecaster.features import FeatureSpec, filter_windows
from gradcode.tasks.forecaster.means import estimate_means
from gradcode.tasks.forecaster.network import Network

MONDAY = np.datetime64("2024-01-01T00:00")


def write_series(directory, targets, minute_count):
    rows = [(name, MONDAY + minute_count * i, y) for name in "abcd" for i, y in enumerate(targets)]
    return write_csv(directory / "table.csv", rows)


def list_working_hours(day_count):
    hours = np.arange(24 * day_count)
    return 100 * ((hours // 24 % 7 < 5) & (hours % 24 >= 6) & (hours % 24 < 20))


def list_monthly_peaks(day_count, peak_day):
    days = [get_date(day + (peak_day < 0)).day for day in range(day_count)]
    return np.where(np.equal(days, abs(peak_day)), 2000, 100)


# The targets up to the end of the horizon, the minutes of a time step, and the horizon.
CYCLES = {
    "saturday": (list_working_hours(41), 60, 24),
    "weekly_peak": (np.where(np.arange(24 * 43) // 24 % 7, 100, 600), 60, 24),
    "first_of_month": (list_monthly_peaks(155, 1), 1440, 3),
    "last_of_month": (list_monthly_peaks(122, -1), 1440, 2),
}


@pytest.mark.parametrize("name", CYCLES)
def test_fallback_and_gate_accept_a_forecast_that_the_same_phase_confirms(
    tmp_path, monkeypatch, name
):
    """The model is a quarter too high, so the baseline wins every ordinary holdout."""
    targets, minute_count, horizon = CYCLES[name]
    table = write_series(tmp_path, targets[:-horizon], minute_count)
    task = open_task(create_spec(tmp_path, table, horizon=horizon))

    def predict_quantiles(network, weights, windows):
        steps = windows.origins[:, None] - task.dataset.manifest.start + np.arange(horizon)
        return np.float32(1.25 * targets[steps])[:, :, None].repeat(3, axis=2)

    monkeypatch.setattr("gradcode.tasks.forecast_model.build_batch", lambda _, windows: windows)
    monkeypatch.setattr("gradcode.tasks.forecast_model.find_idle_steps", lambda *_: [])
    monkeypatch.setattr(Network, "predict_quantiles", predict_quantiles)
    task.export(weights := task.create_weights(), tmp_path / "model")
    run_command("predict", tmp_path / "model", "--data", table, "--output", tmp_path / "out.csv")
    forecasts = [float(row["forecast"]) for row in read_csv(tmp_path / "out.csv")]
    assert forecasts[:horizon] == (1.25 * targets[-horizon:]).tolist()
    assert task.evaluate(weights)["failed_series"] == 0


def predict_scripted_hours(directory, monkeypatch, targets, medians):
    """Return the rows of the last 24 hours of targets, from a network that returns medians."""
    table = write_series(directory, targets[:-24], 60)
    task = open_task(create_spec(directory, table, horizon=24))

    def predict_quantiles(network, weights, windows):
        steps = windows.origins[:, None] - task.dataset.manifest.start + np.arange(24)
        return np.float32(medians[steps])[:, :, None] * np.float32([0, 1, 3])

    monkeypatch.setattr("gradcode.tasks.forecast_model.build_batch", lambda _, windows: windows)
    monkeypatch.setattr(Network, "predict_quantiles", predict_quantiles)
    task.export(task.create_weights(), directory / "model")
    run_command("predict", directory / "model", "--data", table, "--output", directory / "out.csv")
    return read_csv(directory / "out.csv")[:24]


@pytest.mark.parametrize("day_count", [62, 63, 64], ids=["saturday", "sunday", "monday"])
def test_idle_hours_of_the_week_are_forecast_as_zero(tmp_path, monkeypatch, day_count):
    targets = list_working_hours(day_count)
    rows = predict_scripted_hours(tmp_path, monkeypatch, targets, targets + 10)
    for column in ("forecast", "q90", "mean"):
        assert [float(row[column]) > 0 for row in rows] == (targets[-24:] > 0).tolist()


def test_hourly_context_keeps_a_weekly_peak_day_but_no_single_one(tmp_path):
    days = np.arange(24 * 63) // 24
    factors = {"single": np.where(days == 58, 6, 1), "weekly": np.where(days % 7 == 2, 6, 1)}
    rows = [(i, MONDAY + 60 * t, 100 * y) for i in factors for t, y in enumerate(factors[i])]
    task = open_task(create_spec(tmp_path, write_csv(tmp_path / "table.csv", rows), horizon=24))
    [windows] = WindowReader(task.dataset, 168, 24).iterate_forecast_windows()
    windows = add_earlier_evidence(task.features, task.dataset, windows)
    assert filter_windows(task.features, windows)[0].history.max(axis=1).tolist() == [100, 600]


def test_monday_of_an_earlier_month_does_not_confirm_a_wrong_wednesday(tmp_path, monkeypatch):
    """The horizon is Wednesday, 1 May, and 1 April is a Monday. The level fell on Thursday."""
    medians = list_working_hours(122)
    targets = np.where(np.arange(len(medians)) < 24 * 115, medians, medians // 10)
    rows = predict_scripted_hours(tmp_path, monkeypatch, targets, medians)
    assert (rows[0]["ds"][:10], rows[0]["flag"]) == ("2024-05-01", "replaced")


@pytest.mark.parametrize(("minute_count", "length"), [(60, 168), (30, 336), (15, 672), (1, 2880)])
def test_default_context_below_a_day_covers_a_week(tmp_path, minute_count, length):
    table = write_series(tmp_path, np.arange(100), minute_count)
    assert open_task(create_spec(tmp_path, table)).features.context_length == length


def test_warm_start_does_not_keep_a_default_context_of_two_days(tmp_path):
    table = write_series(tmp_path, np.arange(100), 30)
    export_model(create_spec(tmp_path / "old", table, revision=5), tmp_path / "model", 1)
    for context_length, expected in ((None, 336), (96, 96)):
        model = {"warm_start": str(tmp_path / "model"), "context_length": context_length}
        spec = create_spec(tmp_path / str(expected), table, model=model)
        assert open_task(spec).features.context_length == expected
        assert spec.inputs.ignores_warm_start == (context_length is None)


def estimate_mean(history, quantiles, interval="day", levels=(0.1, 0.5, 0.9)):
    """Return each context's mean over a horizon of 14 time steps with the same quantiles."""
    frequency, history = NAMED_FREQUENCIES[interval], np.float32(np.atleast_2d(history))
    count, length = history.shape
    features = FeatureSpec(frequency, frequency.season_length, length, 14, (), ())
    indices, targets = np.arange(count), np.full((count, 14), np.nan, np.float32)
    covariates = np.zeros((count, 0, length + 14), np.float32)
    windows = Windows(
        indices, indices, history, targets, covariates, [[]] * count, [""] * count, indices < 0
    )
    return estimate_means(
        features, windows, np.tile(np.float32(quantiles), (count, 14, 1)), levels
    ).mean(axis=1)


@pytest.mark.parametrize("first_target", [0, -10])
def test_return_does_not_remove_the_mean_of_a_sparse_series(first_target):
    history = 100 * (np.random.default_rng(0).random((2000, 56)) < 0.08)
    history[:, 0] = first_target
    assert estimate_mean(history, [-0.2, -0.01, 0.1]).mean() == pytest.approx(8, rel=0.1)


@pytest.mark.parametrize("levels", [(0.5,), (0.1, 0.5), (0.5, 0.9), (0.5, 0.8, 0.95)])
@pytest.mark.parametrize("probability", [0.2, 0.4, 0.6, 1.0])
def test_mean_of_an_intermittent_series_needs_no_level_on_each_side(levels, probability):
    generator = np.random.default_rng(0)
    history = generator.normal(100, 20, (2000, 56)) * (generator.random((2000, 56)) < probability)
    quantiles = np.quantile(history, levels) + 0.5  # A network's median is never exactly 0.
    means = estimate_mean(history, quantiles, levels=levels)
    assert means.mean() == pytest.approx(100 * probability, rel=0.15)


def test_mean_of_a_discontinued_series_follows_its_quantiles():
    history = 100 * (np.random.default_rng(0).random((200, 56)) < 0.7)
    history[:, -16:] = 0
    assert estimate_mean(history, [0, 0, 0.5]).max() < 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the context has only two seasons")
def test_mean_of_a_discontinued_weekly_series_follows_its_quantiles():
    history = 100 * (np.random.default_rng(0).random((200, 104)) < 0.6)
    history[:, -18:] = 0
    assert estimate_mean(history, [0, 0, 0.5], "week").max() < 1


def test_weekend_is_no_stop_of_a_sparse_hourly_series():
    history = list_working_hours(7) * (np.random.default_rng(0).random((200, 168)) < 0.25)
    assert estimate_mean(history, [0], "hour", [0.5]).mean() > 10  # The true mean is 14.3.


def test_mean_of_an_hourly_saturday_does_not_come_from_the_weekdays():
    assert estimate_mean(list_working_hours(12)[-168:], [0, 0, 0.5], "hour") < 5


@pytest.mark.parametrize(("quantiles", "levels"), [([0], [0.5]), ([0, 0, 1], [0.1, 0.5, 0.9])])
def test_mean_of_a_fixed_schedule_follows_a_forecast_of_a_shutdown(quantiles, levels):
    assert estimate_mean([100, 0, 100, 0, 100, 0, 0] * 8, quantiles, levels=levels) < 2


def test_series_that_began_on_the_last_day_of_a_month_gets_a_whole_month(tmp_path):
    first_days = {"a": 0, "b": 0, "c": 0, "new": 730}
    rows = [(i, get_date(day), 100) for i, first in first_days.items() for day in range(first, 751)]
    data = {"frequency": "month", "duplicates": "sum", "missing": "zero", "horizon": 2}
    spec = create_spec(tmp_path, table := write_csv(tmp_path / "table.csv", rows), **data)
    export_model(spec, tmp_path / "model", 20)
    run_command("predict", tmp_path / "model", "--data", table, "--output", tmp_path / "out.csv")
    assert float(read_csv(tmp_path / "out.csv")[-2]["forecast"]) == pytest.approx(3100, rel=0.3)


def read_first_month(directory, targets, last_day):
    """Return the last complete month of a series with targets by day. Day 731 starts a month."""
    rows = [(name, get_date(day), 100) for name in "abc" for day in range(last_day + 1)]
    rows += [("new", get_date(day), target) for day, target in targets.items()]
    data = {"frequency": "month", "duplicates": "sum", "missing": "zero", "horizon": 2}
    task = open_task(create_spec(directory, write_csv(directory / "table.csv", rows), **data))
    [windows] = WindowReader(task.dataset, 24, 2).iterate_forecast_windows()
    PartialPeriodEstimator(task.dataset).fill_histories(windows)
    return windows.history[-1, -1]


@pytest.mark.parametrize("last_day", [731, 733, 738, 745])
@pytest.mark.parametrize(("interval", "last_target"), [(7, 100), (28, 100), (28, 190)])
def test_shipment_early_in_a_month_does_not_replace_a_whole_first_month(
    tmp_path, interval, last_target, last_day
):
    targets = dict.fromkeys(range(703, last_day + 1, interval), 100) | {731: last_target}
    assert read_first_month(tmp_path, targets, last_day) == 100 * 28 // interval


def test_estimate_of_a_first_month_is_at_most_twice_the_known_sum(tmp_path):
    assert read_first_month(tmp_path, {724: 100, 731: 250}, 731) == 500


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a dataset stores no first day")
def test_series_that_began_five_days_ago_in_the_last_month_gets_a_whole_month(tmp_path):
    targets = dict.fromkeys(range(728, 733), 100)
    assert read_first_month(tmp_path, targets, 732) == pytest.approx(3100, rel=0.3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the baseline's season is the day")
def test_small_hourly_table_forecasts_a_weekly_peak_of_two_hours(tmp_path):
    hours = np.arange(24 * 64)
    targets = np.where(np.isin(hours % 168, [8, 9]), 800, 100)
    table, output = write_series(tmp_path, targets[:-24], 60), tmp_path / "forecast.csv"
    export_model(create_spec(tmp_path, table, horizon=24), tmp_path / "model", 20)
    run_command("predict", tmp_path / "model", "--data", table, "--output", output)
    forecasts = [float(row["forecast"]) for row in read_csv(output)[:24]]
    np.testing.assert_allclose(forecasts, targets[-24:], rtol=0.4)


def read_hourly_context(directory, targets):
    task = open_task(create_spec(directory, write_series(directory, targets, 60), horizon=24))
    [windows] = WindowReader(task.dataset, 168, 24).iterate_forecast_windows()
    windows = add_earlier_evidence(task.features, task.dataset, windows)
    return filter_windows(task.features, windows)[0].history[0]


HOURS = np.arange(24 * 63)
DAY_AND_NIGHT = np.where((HOURS % 24 >= 6) & (HOURS % 24 < 20), 100, 30)


@pytest.mark.parametrize(("day", "factor"), [(56, 6), (59, 10), (62, 6)])
def test_hourly_context_loses_the_night_hours_of_a_single_peak_day(tmp_path, day, factor):
    """A network can rebuild the peak from them, and forecast it again a week later."""
    context = read_hourly_context(tmp_path, DAY_AND_NIGHT * np.where(day == HOURS // 24, factor, 1))
    np.testing.assert_allclose(context, DAY_AND_NIGHT[-168:], rtol=0.1)


@pytest.mark.parametrize("day_count", [8, 12, 15, 22, 29])
@pytest.mark.parametrize("earlier_factor", [1 / 3, 0.1])
def test_hourly_context_keeps_its_weekly_peak_after_a_rise(tmp_path, earlier_factor, day_count):
    means = DAY_AND_NIGHT * np.where(HOURS // 24 % 7 == 2, 6, 1)
    targets = means * np.where(63 - day_count > HOURS // 24, earlier_factor, 1)
    np.testing.assert_allclose(read_hourly_context(tmp_path, targets), means[-168:], rtol=0.1)


@pytest.mark.parametrize("day_count", [14, 17, 22, 29])
def test_hourly_context_keeps_its_weekly_peak_after_a_launch(tmp_path, day_count):
    means = DAY_AND_NIGHT * np.where(HOURS // 24 % 7 == 2, 6, 1)
    targets = means * (63 - day_count <= HOURS // 24)
    np.testing.assert_allclose(read_hourly_context(tmp_path, targets), means[-168:], rtol=0.1)


@pytest.mark.parametrize("earlier_factor", [0, 1 / 3])
@pytest.mark.parametrize("day_count", [8, 15, 22])
def test_hourly_context_loses_a_single_peak_after_a_rise(tmp_path, day_count, earlier_factor):
    targets = DAY_AND_NIGHT * np.where(63 - day_count > HOURS // 24, earlier_factor, 1)
    context = read_hourly_context(tmp_path, targets * np.where(HOURS // 24 == 58, 6, 1))
    np.testing.assert_allclose(context, DAY_AND_NIGHT[-168:], rtol=0.1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="whole earlier weeks are rescaled")
def test_hourly_context_loses_a_single_peak_after_its_other_weekdays_have_risen(tmp_path):
    days = HOURS // 24
    factors = np.where((days % 7 > 0) & (days < 49), 0.2, 1) * np.where(days == 56, 6, 1)
    context = read_hourly_context(tmp_path, DAY_AND_NIGHT * factors)
    np.testing.assert_allclose(context, DAY_AND_NIGHT[-168:], rtol=0.1)


def test_hourly_context_keeps_a_weekly_night_shift_beside_a_single_peak_day(tmp_path):
    ordinary = np.where(HOURS % 168 == 50, 100, DAY_AND_NIGHT)
    context = read_hourly_context(tmp_path, ordinary * np.where(HOURS // 24 == 57, 6, 1))
    np.testing.assert_allclose(context, ordinary[-168:], rtol=0.1)
