"""The gate on each volume tier and on the totals, for forecasts that are known to be wrong."""

import numpy as np
import pytest
from data.data_fixtures import create_spec, get_date, open_task, train_weights, write_csv
from data.test_effect_regression import write_lanes

from gradcode.dataset.windows import WindowReader
from gradcode.schema.config import TrainingConfig
from gradcode.schema.quality import judge_quality
from gradcode.schema.records import JobRecord
from gradcode.tasks.validation import ForecastValidation, compute_validation_metrics

DAY_COUNT, HORIZON, LANE_COUNT = 560, 14, 60
DAYS = np.arange(DAY_COUNT + HORIZON)
IS_HOLIDAY = np.isin(DAYS, [130, 192, 255, 318, 380, 443, 565])  # None is in the holdout.
WEEKDAY_FACTORS = np.array([1.2, 1.15, 1.1, 1.1, 1.0, 0.35, 0.1])
LANE_RATES = np.append([2000, 1500], 400 / np.arange(3, LANE_COUNT + 1))
MEANS = np.outer(LANE_RATES, WEEKDAY_FACTORS[DAYS % 7] * np.where(IS_HOLIDAY, 0.15, 1))


def create_task(directory, means, first_days=(0,) * LANE_COUNT, is_holiday=IS_HOLIDAY):
    flags = np.broadcast_to(is_holiday, means.shape)
    counts = np.random.default_rng(0).poisson(means)
    rows = [
        (f"{lane:02}", get_date(day), count if day < DAY_COUNT else "", int(flags[lane, day]))
        for (lane, day), count in np.ndenumerate(counts)
        if day >= first_days[lane]
    ]
    table = write_csv(directory / "table.csv", rows, ("unique_id", "ds", "y", "holiday"))
    return open_task(create_spec(directory, table, future_columns=("holiday",)))


@pytest.fixture(scope="module")
def task(tmp_path_factory):
    return create_task(tmp_path_factory.mktemp("lanes"), MEANS)


def judge_forecasts(task, forecasts):
    """Return the verdict and the metrics of a model that always gives forecasts, [lane, day]."""
    features, levels = task.features, (0.1, 0.5, 0.9)
    reader = WindowReader(task.dataset, features.context_length, HORIZON)

    def forecast_quantiles(windows):
        assert not np.isnan(windows.history).all(axis=1).any()
        days = (windows.origins - task.dataset.manifest.start)[:, None] + np.arange(HORIZON)
        medians = forecasts[np.array(windows.ids, int)[:, None], days]
        return (medians[:, :, None] * [0.95, 1, 1.05]).astype(np.float32)

    validation = ForecastValidation(features)
    for index, windows in reader.iterate_validation_windows(6):
        validation.add_quantiles(index, windows, forecast_quantiles(windows), levels)
    metrics = validation.compute_metrics(reader, forecast_quantiles, levels, True)
    return judge_quality(TrainingConfig(quality_gate=True), 200, metrics), metrics


def test_true_means_pass_with_the_metrics_of_each_tier(task):
    verdict, metrics = judge_forecasts(task, MEANS)
    assert verdict.result == "passed"
    wapes = [metrics[f"{tier}_volume_validation_wape"] for tier in ("high", "middle", "low")]
    assert wapes == sorted(wapes)  # The relative noise of a count falls with its mean.
    assert metrics["total_wape"] < 0.02 < metrics["baseline_total_wape"]


@pytest.mark.parametrize(
    ("shift", "factor", "expected_steps"),
    [(1, 4, "after holiday"), (1, 0.5, "after holiday"), (-1, 1.5, "before holiday")],
)
def test_wrong_effect_of_an_event_outside_the_holdout_fails(task, shift, factor, expected_steps):
    forecasts = MEANS * np.where(np.roll(IS_HOLIDAY, shift), factor, 1)
    verdict, _ = judge_forecasts(task, forecasts)
    assert verdict.result == "failed"
    assert f"on past time steps {expected_steps}, the error" in verdict.reason


def test_true_effect_on_the_day_after_an_event_passes(tmp_path):
    means = MEANS * np.where(np.roll(IS_HOLIDAY, 1), 4, 1)
    first_days = [0, *np.arange(1, LANE_COUNT) * 8]
    assert judge_forecasts(create_task(tmp_path, means, first_days), means)[0].result == "passed"


def test_mean_effect_of_an_event_that_seldom_has_one_passes(tmp_path):
    means = np.outer(LANE_RATES, WEEKDAY_FACTORS[DAYS % 7])
    task = create_task(tmp_path, means * np.where(DAYS == 318, 7, 1))
    assert judge_forecasts(task, means * np.where(IS_HOLIDAY, 2, 1))[0].result == "passed"


def test_wrong_busiest_lanes_fail_although_the_whole_is_within_the_margin(task):
    forecasts = MEANS.copy()
    forecasts[:2] *= 1.06
    verdict, metrics = judge_forecasts(task, forecasts)
    assert metrics["validation_wape"] < 1.1 * metrics["seasonal_naive_wape"]
    assert verdict.result == "failed"
    assert "for the series of high volume" in verdict.reason


@pytest.mark.parametrize(("factor", "expected_result"), [(1, "passed"), (3, "failed")])
def test_effect_after_the_events_of_single_lanes(tmp_path, factor, expected_result):
    is_holiday = (np.random.default_rng(1).random(MEANS.shape) < 0.02) & (DAYS < 490)
    means = np.outer(LANE_RATES, WEEKDAY_FACTORS[DAYS % 7]) * np.where(is_holiday, 0.15, 1)
    task = create_task(tmp_path, means, is_holiday=is_holiday)
    forecasts = means * np.where(np.roll(is_holiday, 1, axis=1), factor, 1)
    assert judge_forecasts(task, forecasts)[0].result == expected_result


def test_zeros_around_the_few_events_of_a_sparse_lane_pass(tmp_path):
    means, is_holiday = MEANS.copy(), np.zeros(MEANS.shape, bool)
    means[-1], is_holiday[-1] = 0.2, IS_HOLIDAY
    _, metrics = judge_forecasts(create_task(tmp_path, means, is_holiday=is_holiday), means)
    assert not [key for key in metrics if key.startswith("total_excess")]


def test_rounding_error_passes_beside_an_exact_baseline():
    metrics = {"validation_wape": 5e-8, "seasonal_naive_wape": 0.0}
    assert judge_quality(TrainingConfig(quality_gate=True), 200, metrics).result == "passed"


def test_small_error_in_a_long_off_season_passes(tmp_path):
    means = MEANS * np.where(DAYS >= 420, 1, 0.02)
    forecasts = means * np.where(DAYS >= 420, 1, 3)
    forecasts[:, 420:448] = means[:, 392:420]  # Like the baseline, it misses the season's start.
    _, metrics = judge_forecasts(create_task(tmp_path, means), forecasts)
    assert 0 < metrics["total_excess_all"] < 0.2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the fit weights old events equally")
def test_model_passes_after_the_effect_of_a_promotion_has_weakened(tmp_path):
    days, factors = np.arange(730 + HORIZON), np.ones(730 + HORIZON)
    factors[[30, 120, 200, 250]], factors[[400, 600]] = 3, 1.3  # 32 horizons begin on day 282.
    means = np.outer(LANE_RATES[:10], WEEKDAY_FACTORS[days % 7] * factors)
    targets = np.where(days < 730, np.random.default_rng(0).poisson(means), np.nan)
    table = write_lanes(tmp_path, targets, promotion=1 * (factors > 1))
    spec = create_spec(
        tmp_path, table, shard_count=2, training={"batch_size": 64}, future_columns=("promotion",)
    )
    job, weights = JobRecord(spec, 200, 16), train_weights(spec, 200)
    metrics = compute_validation_metrics(job, open_task(spec), weights)
    verdict = judge_quality(TrainingConfig(quality_gate=True), 200, metrics)
    assert verdict.result == "passed", verdict.reason
