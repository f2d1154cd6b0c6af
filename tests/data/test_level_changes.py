"""A forecast follows a launch, a discontinuation and a level shift, but no seasonal pattern."""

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
from msgspec.structs import replace

from gradcode.calendars.frequency import NAMED_FREQUENCIES
from gradcode.dataset.windows import Windows
from gradcode.tasks.forecast_model import load_model
from gradcode.tasks.forecaster.effects import CovariateEffects, EffectTerm
from gradcode.tasks.forecaster.features import FeatureSpec, build_batch
from gradcode.tasks.forecaster.intraday_levels import rescale_earlier_levels
from gradcode.tasks.forecaster.levels import mask_earlier_levels
from gradcode.tasks.forecaster.means import estimate_means

WORKING_WEEK = [100, 100, 100, 100, 100, 0, 0]
WORKING_HOURS = np.outer(WORKING_WEEK, [0] * 8 + [1] * 10 + [0] * 6).ravel().tolist()
# The interval, the values before the last change of level, and those after it.
CONTEXTS = {
    "launch": ("day", [0] * 49, WORKING_WEEK),
    "discontinuation": ("day", [100] * 49, [0] * 7),
    "level_shift": ("day", [100] * 40, [20] * 16),
    "reopening": ("day", [100] * 16 + [0] * 30, [100] * 10),
    "absent_values": ("day", [100, 100, np.nan] * 14, [10, 10, np.nan] * 4),
    "single_weekday": ("day", [0, 0, 0, 0, 0, 0, 100] * 3 + [0] * 6, [0] * 29),
    "weekly_launch": ("week", [0] * 74, [200] * 30),
    "launch_then_discontinuation": ("week", [0] * 60 + [200] * 30, [0] * 14),
    "first_month_only": ("month", [100] + [0] * 11, [0] * 12),
    "weekends": ("day", [], WORKING_WEEK * 8),
    "long_weekend": ("day", [], [100] * 52 + [0] * 4),
    "month_ends": ("day", [], [3000 * (day % 30 == 23) for day in range(56)]),
    "month_end_peaks": ("day", [], [100 + 3000 * (day % 30 == 16) for day in range(56)]),
    "small_shift": ("day", [], [100] * 28 + [150] * 28),
    "summers_only": ("week", [], ([0] * 10 + [200] * 20 + [0] * 22) * 2),
    "hourly_weekend": ("hour", [], WORKING_HOURS),
    "hourly_weekends": ("hour", [], WORKING_HOURS * 2),
    "signed": ("day", [], [-1] + [1] * 27 + [100] * 28),
    "zeros": ("day", [], [0] * 56),
    "no_values": ("day", [], [np.nan] * 56),
}


@pytest.mark.parametrize("name", CONTEXTS)
@pytest.mark.parametrize("noise", [0, 0.1])
def test_context_starts_at_its_last_change_of_level(name, noise):
    interval, earlier, later = CONTEXTS[name]
    factors = np.random.default_rng(0).lognormal(0, noise, (20, len(earlier + later)))
    history, frequency = np.float32(factors * (earlier + later)), NAMED_FREQUENCIES[interval]
    masked = mask_earlier_levels(history, frequency, frequency.season_length)
    assert np.isnan(masked[:, : len(earlier)]).all()
    np.testing.assert_array_equal(masked[:, len(earlier) :], history[:, len(earlier) :])


@pytest.mark.parametrize(("activity", "max_rate"), [(0.1, 0.05), (0.5, 0.005), (1, 0.002)])
def test_stationary_context_rarely_has_a_change_of_level(activity, max_rate):
    generator, shape = np.random.default_rng(0), (10_000, 56)
    history = np.float32(generator.gamma(5, 20, shape) * (generator.random(shape) < activity))
    assert (
        np.isnan(mask_earlier_levels(history, NAMED_FREQUENCIES["day"], 7)[:, 0]).mean() < max_rate
    )


def create_changing_spec(directory, day_count, **options):
    """Return a job whose rows are day_count apart, and each series' mean in its last 30 rows."""
    means = np.full((12, 156), 200)
    means[0, :-30], means[1, -30:], means[2, -30:], means[3, -30:] = 0, 0, 20, 2000
    targets = np.random.default_rng(0).poisson(means)
    rows = [(f"{row:02}", get_date(day_count * t), y) for (row, t), y in np.ndenumerate(targets)]
    directory.mkdir(exist_ok=True)
    table = write_csv(directory / "table.csv", rows)
    return create_spec(directory, table, shard_count=2, **options), means[:, -1]


def compute_mean_forecasts(spec, directory):
    model, table, output = (directory / name for name in ("model", "table.csv", "forecast.csv"))
    export_model(spec, model, 20)
    run_command("predict", model, "--data", table, "--output", output, "--no-fallback")
    forecasts = np.array([row["forecast"] for row in read_csv(output)], float)
    return forecasts.reshape(-1, spec.config.data.horizon).mean(axis=1)


@pytest.mark.parametrize("day_count", [1, 7], ids=["daily", "weekly"])
def test_forecast_follows_the_last_change_of_level(tmp_path, day_count):
    spec, expected = create_changing_spec(tmp_path, day_count)
    np.testing.assert_allclose(compute_mean_forecasts(spec, tmp_path), expected, rtol=0.2)
    assert load_model(str(tmp_path / "model")).description.format_version >= 6


def test_warm_start_masks_earlier_levels_and_scores_the_previous_model_without_that(tmp_path):
    old_spec, _ = create_changing_spec(tmp_path / "old", 7, revision=4, horizon=4)
    old_metrics = open_task(old_spec).evaluate(export_model(old_spec, tmp_path / "model", 20))
    model = {"warm_start": str(tmp_path / "model")}
    spec, _ = create_changing_spec(tmp_path, 7, model=model, horizon=4)
    task = open_task(spec)
    assert task.evaluate(task.create_weights())["validation_wape"] < old_metrics["validation_wape"]
    assert task.evaluate_previous_model()["validation_wape"] == old_metrics["validation_wape"]


def test_discontinued_series_is_forecast_as_zero_in_a_table_of_offsets(tmp_path):
    flags = 1 * (np.random.default_rng(0).random((8, 86)) < 0.3)
    targets = 100 * np.arange(1, 9)[:, None] + 80 * flags
    targets[7, 72:] = 0
    rows = [
        (series, np.datetime64("2018-01") + t, y if t < 80 else "", flags[series, t])
        for (series, t), y in np.ndenumerate(targets)
    ]
    table = write_csv(tmp_path / "table.csv", rows, ("unique_id", "ds", "y", "x"))
    spec = create_spec(tmp_path, table, shard_count=2, future_columns=("x",), horizon=6)
    assert open_task(spec).features.covariate_effects.form == "offset"
    assert compute_mean_forecasts(spec, tmp_path)[7] < 0.05 * 800


def test_mean_of_a_sparse_forecast_follows_the_last_level_in_a_table_of_offsets():
    effects = CovariateEffects("offset", (EffectTerm(0, 0, (0, 1), (5, 30), 0),))
    features = FeatureSpec(NAMED_FREQUENCIES["day"], 7, 56, 14, (), (), covariate_effects=effects)
    history = np.float32([[100] * 28 + [0] * 28, [0] * 28 + [100] * 28])
    flags = np.zeros((2, 1, 70), np.float32)
    flags[:, :, -1] = 1
    indices, targets = np.arange(2), np.full((2, 14), np.nan, np.float32)
    windows = Windows(indices, indices, history, targets, flags, [[], []], ["a", "b"], indices < 0)
    quantiles = np.tile(np.float32([0, 0, 0.1]), (2, 14, 1))
    features = replace(features, masks_earlier_levels=True)
    means = estimate_means(features, windows, quantiles, (0.1, 0.5, 0.9))
    np.testing.assert_allclose(means, [[0] * 14, [100] * 13 + [125]], atol=0.1)


def test_offset_makes_no_shipment_an_outlier_and_gives_a_stopped_series_no_scale():
    effects = CovariateEffects("offset", (EffectTerm(0, 0, (0, 1), (1, 2), 0),))
    features = FeatureSpec(NAMED_FREQUENCIES["month"], 12, 24, 6, (), (), covariate_effects=effects)
    features = replace(features, min_outlier_ratio=1.0, selects_lasting_levels=True)
    history = np.float32([[0, 0, 0, 0, 5000] * 4 + [0] * 4, [30] * 10 + [0] * 14])
    indices, targets = np.arange(2), np.full((2, 6), np.nan, np.float32)
    flags = np.float32(np.tile(np.arange(30) % 12 == 11, (2, 1, 1)))
    windows = Windows(indices, indices, history, targets, flags, [[], []], ["a", "b"], indices < 0)
    batch = build_batch(features, windows)
    assert batch.centers[0].mean() == pytest.approx(history[0].mean(), rel=0.01)
    assert not batch.centers[1].any() and not batch.scales[1].any()


HOUR_COUNT, DAILY_PROFILE = 8 * 168, 1 + np.arange(24) % 12 / 4


def create_hourly_means(weekday_factors, hour_count=HOUR_COUNT):
    return np.resize(np.outer(weekday_factors, 100 * DAILY_PROFILE), hour_count)


@pytest.mark.parametrize("factor", [0, 0.1, 10])
@pytest.mark.parametrize("age", [130, 144, 160])
def test_hourly_context_is_rescaled_to_its_last_level(factor, age):
    means = create_hourly_means([1, 1, 1, 1, 1, 0.9, 0.8])
    lookback = np.float32([means * np.where(np.arange(-HOUR_COUNT, 0) < -age, 1, factor)])
    actual = rescale_earlier_levels(lookback[:, -168:], lookback, NAMED_FREQUENCIES["hour"])
    np.testing.assert_allclose(actual[0], factor * means[-168:], rtol=1e-5)


@pytest.mark.parametrize("weekday_factors", [WORKING_WEEK, [1] + [0] * 6, [0] * 5 + [1, 1]])
def test_weekdays_and_a_long_weekend_do_not_rescale_an_hourly_context(weekday_factors):
    means = create_hourly_means(weekday_factors, HOUR_COUNT + 168)
    means = np.stack([means[hour : hour + HOUR_COUNT] for hour in range(0, 168, 5)])
    means[0, -96:] = 0
    lookback = np.float32(np.random.default_rng(0).poisson(means))
    actual = rescale_earlier_levels(lookback[:, -168:], lookback, NAMED_FREQUENCIES["hour"])
    np.testing.assert_array_equal(actual, lookback[:, -168:])


def test_default_hourly_forecast_follows_a_change_of_level_in_the_last_week(tmp_path):
    means = np.tile(create_hourly_means([1] * 7), (4, 1))
    means[:, -135:] *= [[0], [0.05], [1], [1]]
    targets, start = np.random.default_rng(0).poisson(means), np.datetime64("2024-01-01T00:00")
    rows = [(row, start + 60 * hour, y) for (row, hour), y in np.ndenumerate(targets)]
    spec = create_spec(tmp_path, write_csv(tmp_path / "table.csv", rows), shard_count=2, horizon=24)
    assert open_task(spec).features.context_length == 168
    expected = means[:, -24:].mean(axis=1)
    np.testing.assert_allclose(compute_mean_forecasts(spec, tmp_path), expected, rtol=0.1)
