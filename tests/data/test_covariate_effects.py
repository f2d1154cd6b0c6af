"""The forecaster follows its future covariates on a small table, under its default weight decay."""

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
    train_weights,
    write_csv,
)

from gradcode.client.submission import create_job_record
from gradcode.schema.config import TrainingConfig
from gradcode.schema.quality import judge_quality
from gradcode.tasks.forecast_model import load_model
from gradcode.tasks.forecaster.features import build_batch
from gradcode.tasks.validation import compute_validation_metrics

SHAPE, HORIZON = (8, 514), 14
GENERATOR = np.random.default_rng(0)
FLAGS, CODES = 1 * (GENERATOR.random(SHAPE) < 0.12), GENERATOR.integers(4, size=SHAPE)
PRICES = GENERATOR.uniform(2, 4, SHAPE).round(2)
NOISE = GENERATOR.lognormal(0, 0.05, SHAPE)
DEMAND = 1000 / np.arange(1, 9)[:, None] * (1 + np.arange(SHAPE[1]) % 7 / 7)
# The covariate, and the targets without noise.
TABLES = {
    "closed_days": (1 - FLAGS, DEMAND * (1 - FLAGS)),
    "day_after_closure": (1 - FLAGS, DEMAND * (1 - FLAGS) * (1 + np.roll(FLAGS, 1, axis=1))),
    "price": (PRICES, DEMAND * PRICES**-2),
    "category_code": (CODES, DEMAND * np.array([1, 3, 0.5, 1.5])[CODES]),
    "opposite_responses": (FLAGS, DEMAND * (1 + 0.7 * FLAGS * np.resize([1, -1], (8, 1)))),
    "weekend_promotion": (FLAGS, DEMAND * (1 + 3 * FLAGS * (np.arange(SHAPE[1]) % 7 > 3))),
    "signed_target": (PRICES, np.arange(8)[:, None] - 30 + 40 * np.abs(PRICES - 3)),
}


def create_table_spec(directory, covariate, targets, **options):
    rows = [
        (series, get_date(day), target if day < SHAPE[1] - HORIZON else "", covariate[series, day])
        for (series, day), target in np.ndenumerate(targets)
    ]
    directory.mkdir(exist_ok=True)
    table = write_csv(directory / "table.csv", rows, ("unique_id", "ds", "y", "x"))
    return create_spec(directory, table, shard_count=2, future_columns=("x",), **options)


def compute_forecasts(spec, directory, step_count=60):
    """Return the forecasts as [series, horizon], and the weights."""
    weights = export_model(spec, directory / "model", step_count)
    paths = [directory / name for name in ("model", "table.csv", "forecast.csv")]
    run_command("predict", paths[0], "--data", paths[1], "--output", paths[2])
    return np.array([row["forecast"] for row in read_csv(paths[2])], float).reshape(8, -1), weights


def compute_wape(forecasts, targets):
    return np.abs(forecasts - targets[:, -HORIZON:]).sum() / np.abs(targets[:, -HORIZON:]).sum()


def judge_weights(spec, weights, task=None):
    job = create_job_record(spec, 16, None, None)
    metrics = compute_validation_metrics(job, task or open_task(spec), weights)
    return judge_quality(TrainingConfig(quality_gate=True), 1, metrics), metrics


def test_closed_days_of_a_constant_table_are_forecast_as_zero(tmp_path):
    targets = 100 * (1 - FLAGS)
    spec = create_table_spec(tmp_path, 1 - FLAGS, targets)
    forecasts, weights = compute_forecasts(spec, tmp_path)
    np.testing.assert_allclose(forecasts, targets[:, -HORIZON:], atol=1)
    assert judge_weights(spec, weights)[0].result == "passed"
    assert load_model(str(tmp_path / "model")).description.format_version == 4


@pytest.mark.long
@pytest.mark.parametrize("name", TABLES)
def test_forecast_follows_the_covariate(tmp_path, name):
    covariate, targets = TABLES[name]
    spec = create_table_spec(tmp_path, covariate, targets * NOISE)
    assert spec.weight_decay == 100
    assert compute_wape(compute_forecasts(spec, tmp_path)[0], targets) < 0.07


@pytest.mark.long
@pytest.mark.parametrize(
    "targets",
    [
        DEMAND * (1 + 2 * (FLAGS ^ CODES % 2)),
        DEMAND * (1 - FLAGS * (CODES % 2)),
        DEMAND * (PRICES / 3) ** (-3 * (CODES % 2)),
        (PRICES - 3) * (CODES - 1.5) * 40 - 30,
    ],
    ids=["exclusive_or", "conditional_closure", "conditional_elasticity", "signed_product"],
)
def test_forecast_follows_an_interaction(tmp_path, targets):
    inputs = np.stack([FLAGS, CODES, PRICES], axis=2)
    rows = [
        (series, get_date(day), target if day < SHAPE[1] - HORIZON else "", *inputs[series, day])
        for (series, day), target in np.ndenumerate(targets * NOISE)
    ]
    columns = ("flag", "code", "price")
    table = write_csv(tmp_path / "table.csv", rows, ("unique_id", "ds", "y", *columns))
    spec = create_spec(tmp_path, table, shard_count=2, future_columns=columns)
    assert compute_wape(compute_forecasts(spec, tmp_path)[0], targets) < 0.07


def test_few_shared_dates_get_no_interaction(tmp_path):
    holidays = np.broadcast_to(1 * (np.arange(SHAPE[1]) % 36 == 5), SHAPE)
    shocks = np.random.default_rng(1).uniform(0.2, 0.8, SHAPE[1])
    spec = create_table_spec(tmp_path, holidays, DEMAND * (1 - holidays * shocks) * NOISE)
    terms = open_task(spec).features.covariate_effects.terms
    assert {term.moderator for term in terms} == {None}


def test_irrelevant_covariate_gets_no_effect(tmp_path):
    spec = create_table_spec(tmp_path, PRICES, DEMAND * NOISE)
    assert open_task(spec).features.covariate_effects is None


@pytest.mark.long
def test_warm_start_from_a_model_without_effects_gets_them(tmp_path):
    covariate, targets = TABLES["closed_days"]
    old_spec = create_table_spec(tmp_path / "old", covariate, targets, revision=3)
    assert compute_wape(compute_forecasts(old_spec, tmp_path / "old")[0], targets) > 0.15
    model = {"warm_start": str(tmp_path / "old/model")}
    spec = create_table_spec(tmp_path, covariate, targets, model=model)
    assert compute_wape(compute_forecasts(spec, tmp_path)[0], targets) < 0.05


def test_gate_fails_a_model_that_beats_seasonal_naive_but_ignores_the_covariate(tmp_path):
    covariate, targets = TABLES["category_code"]
    old_spec = create_table_spec(tmp_path / "old", covariate, targets * NOISE, revision=3)
    weights = train_weights(old_spec, 60)
    assert judge_weights(old_spec, weights)[0].result == "passed"
    spec = create_table_spec(tmp_path, covariate, targets * NOISE)
    task = open_task(spec)
    task.iterate_validation_forecasts = open_task(old_spec).iterate_validation_forecasts
    verdict, metrics = judge_weights(spec, weights, task)
    assert metrics["covariate_baseline_wape"] < 0.07
    assert metrics["validation_wape"] < metrics["seasonal_naive_wape"]
    assert verdict.result == "failed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="H13: a short holdout is noisy")
def test_gate_passes_a_model_that_beats_seasonal_naive_after_the_holdout(tmp_path):
    """The noise repeats one week throughout the holdout, which favors seasonal naive."""
    noise = NOISE.copy()
    noise[:, 437:486] = np.tile(noise[:, 437:444], 7)
    spec = create_table_spec(tmp_path, PRICES, targets := DEMAND * noise)
    forecasts, weights = compute_forecasts(spec, tmp_path, 20)
    if compute_wape(forecasts, targets) >= compute_wape(np.tile(targets[:, 493:500], 2), targets):
        pytest.fail("the model must beat seasonal naive on the withheld horizon")
    assert judge_weights(spec, weights)[0].result == "passed"


EVENTS = 1 * ((np.arange(SHAPE[1]) + 30 + np.arange(8)[:, None]) % 90 < 5)


@pytest.mark.parametrize(
    "levels", [[100] * 8, [0] * 8, [0, 0, *[100] * 6]], ids=["flat", "idle", "mixed"]
)
def test_event_is_forecast_after_a_constant_context(tmp_path, levels):
    targets = np.where(EVENTS, 500, np.array(levels)[:, None])
    forecasts, _ = compute_forecasts(create_table_spec(tmp_path, EVENTS, targets), tmp_path)
    assert EVENTS[:, -HORIZON:].any(axis=1).all()
    np.testing.assert_allclose(forecasts, targets[:, -HORIZON:], atol=50)


@pytest.mark.parametrize("flags", [FLAGS, EVENTS], ids=["frequent", "rare"])
@pytest.mark.parametrize("has_event_only_series", [False, True])
def test_series_that_is_zero_on_every_event_gets_no_offset(tmp_path, flags, has_event_only_series):
    targets = DEMAND / 4 + 80 * flags
    targets[0] = targets[1, 200:] = 0
    targets[2] = 80 * flags[2] if has_event_only_series else targets[2]
    forecasts, _ = compute_forecasts(create_table_spec(tmp_path, flags, targets), tmp_path)
    np.testing.assert_allclose(forecasts, targets[:, -HORIZON:], atol=20)


@pytest.mark.parametrize("factor", [30, 300])
def test_large_factor_throughout_the_horizon_keeps_the_context(tmp_path, factor):
    flags = np.tile(1 * ((np.arange(SHAPE[1]) + 40) % 90 < HORIZON), (8, 1))
    targets = DEMAND * np.where(flags, factor, 1)
    spec = create_table_spec(tmp_path, flags, targets * NOISE)
    forecasts, weights = compute_forecasts(spec, tmp_path)
    assert compute_wape(forecasts, targets) < 0.15
    assert judge_weights(spec, weights)[1]["forecast_level_ratio"] < 1


def test_series_that_reopens_after_a_whole_context_is_forecast_like_earlier_ones(tmp_path):
    flags = 1 - FLAGS
    flags[1, 200:270] = flags[2, 300:370] = flags[0, -HORIZON - 60 : -HORIZON] = 0
    spec = create_table_spec(tmp_path, flags, 100 * flags * NOISE)
    assert compute_wape(compute_forecasts(spec, tmp_path)[0][:1], 100 * flags[:1]) < 0.15


@pytest.mark.parametrize("evidence", ["static_column", "context", "none"])
def test_large_table_forecasts_series_that_stay_open_while_most_close(tmp_path, evidence):
    flags = FLAGS[0].copy()
    flags[-HORIZON - 60 : -HORIZON] *= evidence == "context"
    is_always_open = np.arange(416) % 10 == 0
    targets = np.tile(DEMAND, (52, 1)) * (is_always_open[:, None] | (flags == 0))
    rows = [
        (f"{series:03}", get_date(day), y if day < 500 else "", flags[day], is_always_open[series])
        for (series, day), y in np.ndenumerate(targets)
    ]
    table = write_csv(tmp_path / "table.csv", rows, ("unique_id", "ds", "y", "x", "kind"))
    static_columns = ("kind",) if evidence == "static_column" else ()
    spec = create_spec(tmp_path, table, future_columns=("x",), static_columns=static_columns)
    assert not open_task(spec).features.has_seasonal_baseline
    forecasts = compute_forecasts(spec, tmp_path)[0].reshape(416, -1)
    is_flagged = flags[-HORIZON:] == 1
    assert compute_wape(forecasts[:, is_flagged], targets[:, -HORIZON:][:, is_flagged]) < 0.3


@pytest.mark.long
def test_series_that_is_nonzero_throughout_a_shared_closure_keeps_its_level(tmp_path):
    flags = 1 - FLAGS[0]
    flags[-HORIZON - 80 : -HORIZON], flags[-HORIZON:] = 0, 1
    targets = np.tile(DEMAND * NOISE, (52, 1))
    targets[1:] *= flags
    targets[8, flags == 0] = 1
    rows = [
        (f"{series:03}", get_date(day), y if day < 500 else "", flags[day])
        for (series, day), y in np.ndenumerate(targets)
    ]
    table = write_csv(tmp_path / "table.csv", rows, ("unique_id", "ds", "y", "x"))
    spec = create_spec(tmp_path, table, future_columns=("x",))
    assert not open_task(spec).features.has_seasonal_baseline
    forecasts = compute_forecasts(spec, tmp_path)[0].reshape(416, -1)
    np.testing.assert_allclose(forecasts.mean(axis=1), targets[:, -HORIZON:].mean(axis=1), rtol=0.2)


def test_covariate_that_is_absent_wherever_the_target_is_zero_gets_no_effect(tmp_path):
    rows = [
        (series, get_date(day), 100, CODES[series, day] % 3)
        for (series, day), price in np.ndenumerate(PRICES)
        if price > 2.6
    ]
    table = write_csv(tmp_path / "table.csv", rows, ("unique_id", "ds", "y", "x"))
    spec = create_spec(tmp_path, table, future_columns=("x",), missing="zero")
    assert open_task(spec).features.covariate_effects is None


def test_first_series_that_reopens_is_forecast_at_its_former_level(tmp_path):
    flags = 1 - FLAGS
    flags[0, -HORIZON - 60 : -HORIZON] = 0
    spec = create_table_spec(tmp_path, flags, DEMAND * flags)
    assert compute_wape(compute_forecasts(spec, tmp_path)[0][:1], (DEMAND * flags)[:1]) < 0.15


@pytest.mark.parametrize("missing", ["zero", "mask"])
def test_absent_covariate_does_not_reveal_a_zero_target_to_the_network(tmp_path, missing):
    rows = [
        (series, get_date(day), 100, CODES[series, day] % 2)
        for (series, day), price in np.ndenumerate(PRICES)
        if (price > 3.4 or series == 0) and day % 7
    ]
    if missing == "mask":
        dates = {(series, get_date(day)) for series, day in np.ndindex(SHAPE)}
        rows += [(*key, 0, "") for key in sorted(dates - {row[:2] for row in rows})]
    table = write_csv(tmp_path / "table.csv", rows, ("unique_id", "ds", "y", "x"))
    task = open_task(create_spec(tmp_path, table, future_columns=("x",), missing=missing))
    _, windows, _ = next(task.iterate_validation_forecasts(task.create_weights()))
    inputs = build_batch(task.features, windows).features
    windows.covariates[:, :, -HORIZON:] = 1  # As in predict, no value is absent.
    is_changed = (build_batch(task.features, windows).features != inputs).any(axis=1)
    assert is_changed.tolist() == [True] + [False] * 7


def forecast_reopening(directory, closed_length, absent_days=(), missing="mask"):
    """Return the mean forecast of a series of level 1000. Other series have reopened at 100."""
    flags = 1 - FLAGS
    flags[1, 200:270] = flags[2, 300:370] = flags[0, -HORIZON - closed_length : -HORIZON] = 0
    flags[0, -HORIZON:] = 1
    rows = [
        (series, get_date(day), (100 if series else 1000) * flag if day < 500 else "", flag)
        for (series, day), flag in np.ndenumerate(flags)
        if series or day not in absent_days
    ]
    table = write_csv(directory / "table.csv", rows, ("unique_id", "ds", "y", "x"))
    spec = create_spec(directory, table, future_columns=("x",), missing=missing)
    return compute_forecasts(spec, directory)[0][0].mean()


@pytest.mark.parametrize("missing", ["zero", "mask"])
@pytest.mark.parametrize("absent_day", [430, 480], ids=["before_context", "in_context"])
def test_absent_row_does_not_end_a_closure(tmp_path, absent_day, missing):
    assert forecast_reopening(tmp_path, 150, [absent_day], missing) == pytest.approx(1000, rel=0.2)


def test_series_that_was_never_open_gets_the_idle_terms(tmp_path):
    assert forecast_reopening(tmp_path, 63, range(437)) == pytest.approx(100, rel=0.2)


def test_series_that_reopens_after_eight_contexts_is_forecast_at_its_former_level(tmp_path):
    assert forecast_reopening(tmp_path, 450) == pytest.approx(1000, rel=0.2)


@pytest.mark.parametrize("age", [3, 50])
def test_nonzero_target_does_not_end_a_closure(tmp_path, age):
    flags = 1 - FLAGS
    flags[0, -HORIZON - 90 : -HORIZON] = 0
    targets = DEMAND * flags
    targets[0, -HORIZON - age] = 3
    spec = create_table_spec(tmp_path, flags, targets)
    assert compute_wape(compute_forecasts(spec, tmp_path)[0][:1], targets[:1]) < 0.15


@pytest.mark.long
@pytest.mark.parametrize(
    ("days", "target"),
    [(slice(6, 410, 7), 3), (slice(200, 260), 3), (slice(365, 410), 5)],
    ids=["weekday", "earlier_closure", "start_of_closure"],
)
def test_small_targets_on_earlier_closed_days_do_not_prevent_a_reopening(tmp_path, days, target):
    flags = 1 - FLAGS
    flags[0, days] = flags[0, 410:500] = 0
    targets = DEMAND * flags
    targets[0, days] = target
    spec = create_table_spec(tmp_path, flags, targets)
    assert compute_wape(compute_forecasts(spec, tmp_path)[0][:1], targets[:1]) < 0.15


def test_series_that_has_grown_keeps_its_level_in_a_peak_season(tmp_path):
    flags = np.tile(1 * ((np.arange(SHAPE[1]) - 500) % 365 < 45), (8, 1))
    targets = DEMAND * (1 + 5 * flags)
    targets[0, :300] *= 0.15
    spec = create_table_spec(tmp_path, flags, targets)
    assert open_task(spec).features.covariate_effects.form == "factor"
    assert compute_wape(compute_forecasts(spec, tmp_path)[0][:1], targets[:1]) < 0.15


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="closure-2: no open level exists")
@pytest.mark.parametrize(
    ("first_day", "is_in_training"),
    [(0, False), (410, False), (0, True)],
    ids=["always_closed", "launched_in_closure", "always_closed_in_training"],
)
def test_series_that_is_nonzero_only_in_closures_keeps_its_level(
    tmp_path, first_day, is_in_training
):
    flags, targets = 1 - FLAGS, DEMAND * (1 - FLAGS)
    spec = create_table_spec(tmp_path / "training", flags, targets)
    flags[0], targets[0, :first_day], targets[0, first_day:] = 1, 0, 1000
    flags[0, first_day:-HORIZON] = 0
    forecast_spec = create_table_spec(tmp_path, flags, targets)
    forecasts, _ = compute_forecasts(forecast_spec if is_in_training else spec, tmp_path)
    assert compute_wape(forecasts[:1], targets[:1]) < 0.15


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="effect-1: leading zeros are fitted")
@pytest.mark.parametrize("first_day", [174, 200], ids=["end_of_season", "after_season"])
def test_zeros_before_a_launch_do_not_lower_the_factor_of_a_peak_season(tmp_path, first_day):
    """The earlier season covers days 135 to 179."""
    flags = np.tile(1 * ((np.arange(SHAPE[1]) - 500) % 365 < 45), (8, 1))
    targets = DEMAND * (1 + 5 * flags)
    targets[0, :first_day] = 0
    spec = create_table_spec(tmp_path, flags, targets)
    assert compute_wape(compute_forecasts(spec, tmp_path)[0][:1], targets[:1]) < 0.15


@pytest.mark.parametrize("event_length", [2, 300], ids=["event", "high_season"])
def test_large_factor_in_the_horizon_does_not_reopen_a_discontinued_series(tmp_path, event_length):
    days, period = np.arange(SHAPE[1]), event_length + 80
    flags = np.tile(1 * ((days - 505) % period < event_length), (8, 1))
    targets = DEMAND * (1 + 5 * flags)
    targets[0, 440:] = 0
    spec = create_table_spec(tmp_path, flags, targets)
    assert open_task(spec).features.covariate_effects.form == "factor"
    assert not compute_forecasts(spec, tmp_path)[0][0].any()


@pytest.mark.long
def test_sparse_covariate_gets_a_factor_beside_that_of_a_closure(tmp_path):
    """The price is empty on the closed days, which are over 5% of the targets."""
    targets = DEMAND * PRICES**-2 * (1 - FLAGS)
    prices = np.where(FLAGS & (np.arange(SHAPE[1]) < 500), "", PRICES.astype(str))
    rows = [
        (series, get_date(day), y if day < 500 else "", FLAGS[series, day], prices[series, day])
        for (series, day), y in np.ndenumerate(targets * NOISE)
    ]
    table = write_csv(tmp_path / "table.csv", rows, ("unique_id", "ds", "y", "closed", "price"))
    spec = create_spec(tmp_path, table, shard_count=2, future_columns=("closed", "price"))
    assert compute_wape(compute_forecasts(spec, tmp_path)[0], targets) < 0.07


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="data2-3: no term beside offsets")
def test_sparse_covariate_has_an_effect_beside_an_offset(tmp_path):
    targets = DEMAND / 4 + 400 * FLAGS + 100 * (CODES % 2)
    is_absent = (PRICES < 2.2) & (np.arange(SHAPE[1]) < 500)
    codes = np.where(is_absent, "", (CODES % 2).astype(str))
    rows = [
        (series, get_date(day), y if day < 500 else "", FLAGS[series, day], codes[series, day])
        for (series, day), y in np.ndenumerate(targets * ~is_absent)
    ]
    table = write_csv(tmp_path / "table.csv", rows, ("unique_id", "ds", "y", "event", "code"))
    spec = create_spec(tmp_path, table, shard_count=2, future_columns=("event", "code"))
    if open_task(spec).features.covariate_effects.form != "offset":
        pytest.fail("the effects must be offsets")
    assert compute_wape(compute_forecasts(spec, tmp_path)[0], targets) < 0.15


def test_series_without_rows_on_most_days_stays_zero_in_a_promotion(tmp_path):
    """All series have one level, so that an offset would fit as well as a factor."""
    flags, is_absent = CODES % 2, np.where(np.arange(8) < 2, 3.8, 2.2)[:, None] > PRICES
    rows = [
        (series, get_date(day), 100 + 200 * flag if day < 500 else "", flag)
        for (series, day), flag in np.ndenumerate(flags)
        if day >= 500 or not is_absent[series, day]
    ]
    table = write_csv(tmp_path / "table.csv", rows, ("unique_id", "ds", "y", "x"))
    spec = create_spec(tmp_path, table, shard_count=2, future_columns=("x",), missing="zero")
    forecasts = compute_forecasts(spec, tmp_path)[0]
    assert forecasts[:2].mean() < 20
    assert compute_wape(forecasts[2:], 100 + 200 * flags[2:]) < 0.15


def compute_sparse_promotion_ratios(directory, noise, is_affected, absent_fractions):
    """Return [series]: the ratio of a large table's forecasts with and without a promotion."""
    generator, shape = np.random.default_rng(0), (len(is_affected), SHAPE[1])
    flags = 1 * (generator.random(shape) < 0.2)
    flags[:, -HORIZON:] = np.arange(HORIZON) < 7
    targets = 100 * (1 + 2 * flags * is_affected[:, None]) * generator.lognormal(0, noise, shape)
    is_absent = generator.random(shape) < absent_fractions[:, None]
    rows = [
        (f"{series:03}", get_date(day), round(y) if day < 500 else "", flags[series, day])
        for (series, day), y in np.ndenumerate(targets)
        if day >= 500 or not is_absent[series, day]
    ]
    table = write_csv(directory / "table.csv", rows, ("unique_id", "ds", "y", "x"))
    spec = create_spec(directory, table, future_columns=("x",), missing="zero")
    if open_task(spec).features.has_seasonal_baseline:
        pytest.fail("the table must be large")
    means = compute_forecasts(spec, directory)[0].reshape(-1, 2, 7).mean(axis=2)
    return means[:, 0] / means[:, 1]


@pytest.mark.long
def test_large_table_applies_no_sparse_factor_to_unaffected_series(tmp_path):
    is_affected = np.arange(416) % 4 > 0
    ratios = compute_sparse_promotion_ratios(tmp_path, 0.3, is_affected, 0.25 * ~is_affected)
    assert np.median(ratios[~is_affected]) == pytest.approx(1, abs=0.25)


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="data2-3: a large table has no term")
def test_large_table_applies_a_sparse_factor_to_affected_series(tmp_path):
    is_affected = np.arange(416) % 4 > 0
    ratios = compute_sparse_promotion_ratios(tmp_path, 0.05, is_affected, np.full(416, 0.15))
    assert np.median(ratios[is_affected]) == pytest.approx(3, rel=0.25)


def test_hourly_series_without_rows_on_a_weekend_keeps_its_covariate(tmp_path):
    closed_weekdays, start = [(), (6,), (5, 6), (0, 2, 4, 6)], datetime(2024, 1, 1)
    rows = [
        (series, time, 100 + 200 * (flag := CODES[series, hour // 24] % 2), flag)
        for series, weekdays in enumerate(closed_weekdays)
        for hour in range(24 * 60)
        if (time := start + timedelta(hours=hour)).weekday() not in weekdays
    ]
    table = write_csv(tmp_path / "table.csv", rows, ("unique_id", "ds", "y", "x"))
    task = open_task(create_spec(tmp_path, table, future_columns=("x",), missing="zero"))
    _, windows, _ = next(task.iterate_validation_forecasts(task.create_weights()))
    batches = []
    for flag in (0, 1):
        windows.covariates[:, :, -HORIZON:] = flag
        batches.append(build_batch(task.features, windows))
    is_changed = (batches[0].features != batches[1].features).any(axis=1)
    assert is_changed.tolist() == [True, True, True, False]
    np.testing.assert_allclose(batches[1].scales, 3 * batches[0].scales, rtol=0.05)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="clients-17: closures need factors")
def test_series_that_reopens_in_a_table_of_offsets_is_forecast_at_its_former_level(tmp_path):
    flags = 1 - FLAGS
    flags[0, -HORIZON - 60 : -HORIZON] = 0
    targets = np.vstack([1000 * flags[:1], 100 * flags[1:] - 50])
    spec = create_table_spec(tmp_path, flags, targets)
    assert compute_wape(compute_forecasts(spec, tmp_path)[0][:1], targets[:1]) < 0.15
