"""The forecaster follows its future covariates on a small table, under its default weight decay."""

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
    setting = f"--set=data.covariate_paths={list(spec.config.data.covariate_paths or ())}"
    run_command(
        "predict", paths[0], "--data", paths[1], "--output", paths[2], setting, "--no-fallback"
    )
    return np.array([row["forecast"] for row in read_csv(paths[2])], float).reshape(8, -1), weights


def compute_wape(forecasts, targets):
    return np.abs(forecasts - targets[:, -HORIZON:]).sum() / np.abs(targets[:, -HORIZON:]).sum()


def judge_weights(spec, weights, task=None):
    job = create_job_record(spec, 16, None, None)
    metrics = compute_validation_metrics(job, task or open_task(spec), weights)
    return judge_quality(TrainingConfig(quality_gate=True), 1, metrics), metrics


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a window ends with its horizon")
def test_last_time_step_gets_the_effect_of_the_next_covariate(tmp_path):
    flags = np.append(FLAGS[0, :500], [0] * HORIZON + [1])
    means = np.tile(100 * (1 + 2 * flags[1:]), (8, 1))
    targets = means[:, :500] * NOISE[:, :500]
    rows = [(series, get_date(day), y) for (series, day), y in np.ndenumerate(targets)]
    days = [(get_date(day), value) for day, value in enumerate(flags)]
    paths = (str(write_csv(tmp_path / "calendar.csv", days, ("ds", "x"))),)
    options = {"future_columns": ("x",), "horizon": HORIZON, "covariate_paths": paths}
    spec = create_spec(tmp_path, write_csv(tmp_path / "table.csv", rows), shard_count=2, **options)
    np.testing.assert_allclose(compute_forecasts(spec, tmp_path)[0], means[:, 500:], rtol=0.15)


def test_closed_days_of_a_constant_table_are_forecast_as_zero(tmp_path):
    targets = 100 * (1 - FLAGS)
    spec = create_table_spec(tmp_path, 1 - FLAGS, targets)
    forecasts, weights = compute_forecasts(spec, tmp_path)
    np.testing.assert_allclose(forecasts, targets[:, -HORIZON:], atol=1)
    assert judge_weights(spec, weights)[0].result == "passed"
    assert load_model(str(tmp_path / "model")).description.format_version == 7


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
    task._forecast_windows = open_task(old_spec)._forecast_windows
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
    spec = create_table_spec(tmp_path, EVENTS, targets, open_column="")
    forecasts, _ = compute_forecasts(spec, tmp_path)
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


def test_series_that_has_grown_keeps_its_level_in_a_peak_season(tmp_path):
    flags = np.tile(1 * ((np.arange(SHAPE[1]) - 500) % 365 < 45), (8, 1))
    targets = DEMAND * (1 + 5 * flags)
    targets[0, :300] *= 0.15
    spec = create_table_spec(tmp_path, flags, targets)
    assert open_task(spec).features.covariate_effects.form == "factor"
    assert compute_wape(compute_forecasts(spec, tmp_path)[0][:1], targets[:1]) < 0.15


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


@pytest.mark.parametrize("seed", range(3))
def test_series_without_a_promotion_in_its_history_keeps_the_shared_factor(tmp_path, seed):
    """Series 8 to 39 start 20 to 51 days before the end."""
    generator = np.random.default_rng(seed)
    flags = 1 * (generator.random((40, 200)) < 0.1) * (np.arange(40) < 8)[:, None]
    targets = generator.poisson((1 + 3 * flags) * generator.gamma(5, 20, flags.shape))
    rows = [
        (f"{series:02}", get_date(day), y * (day % 7 < 5), flags[series, day])
        for (series, day), y in np.ndenumerate(targets)
        if series < 8 or day >= 188 - series
    ]
    table = write_csv(tmp_path / "table.csv", rows, ("unique_id", "ds", "y", "x"))
    spec = create_spec(tmp_path, table, future_columns=("x",))
    terms = open_task(spec).features.covariate_effects.terms
    assert terms[0].values[1] / terms[0].values[0] == pytest.approx(4, rel=0.2)
    assert {series for term in terms for series in term.series_values} <= set(range(8))


def test_series_of_every_volume_gets_its_own_offset(tmp_path):
    volumes = np.array([1, 1, 1, 1, 1, 1, 30, 300])[:, None]
    holidays = np.broadcast_to(np.arange(SHAPE[1]) % 20 == 3, SHAPE)
    offsets = -8 * volumes
    targets = volumes * (40 * NOISE - 40) + offsets * holidays
    spec = create_table_spec(tmp_path, 1 * holidays, targets)
    effects = open_task(spec).features.covariate_effects
    term = effects.terms[0]
    actual = [np.diff(term.series_values.get(series, term.values)) for series in range(8)]
    assert effects.form == "offset"
    np.testing.assert_allclose(actual, offsets, rtol=0.3)


def test_factor_of_days_without_demand_is_bounded_away_from_zero(tmp_path):
    spec = create_table_spec(tmp_path, FLAGS, DEMAND * (1 - FLAGS))
    [term] = open_task(spec).features.covariate_effects.terms
    assert term.values[1] / term.values[0] == pytest.approx(0.001, rel=0.01)


def test_holiday_of_only_sparse_series_gets_its_factor(tmp_path):
    holidays = np.broadcast_to(1 * (np.arange(SHAPE[1]) % 26 == 5), (40, SHAPE[1]))
    targets = np.random.default_rng(0).poisson(0.2 * (1 - 0.8 * holidays))
    task = open_task(create_table_spec(tmp_path, holidays, targets))
    ordinary_factor, holiday_factor = task.features.covariate_effects.terms[0].values
    assert holiday_factor / ordinary_factor == pytest.approx(0.2, rel=0.4)


def test_rare_holiday_of_mostly_sparse_series_gets_its_factor_and_a_bounded_input(tmp_path):
    holidays = np.broadcast_to(1 * (np.arange(SHAPE[1]) % 52 == 5), (416, SHAPE[1]))
    means = 200 / np.arange(1, 417)[:, None] ** 0.85 * np.resize([1, 1, 1, 1, 1, 0.4, 0.1], 514)
    targets = np.random.default_rng(0).poisson(means * (1 - 0.9 * holidays))
    task = open_task(create_table_spec(tmp_path, holidays, targets))
    ordinary_factor, holiday_factor = task.features.covariate_effects.terms[0].values
    assert holiday_factor / ordinary_factor == pytest.approx(0.1, rel=0.3)
    assert np.ptp(task.load_batch(1, 0).features[:, -HORIZON:]) == pytest.approx(1)


@pytest.mark.parametrize(("revision", "has_effects"), [(5, False), (6, True)])
def test_warm_start_of_a_large_table_fits_a_column_that_was_constant(
    tmp_path, monkeypatch, revision, has_effects
):
    monkeypatch.setattr("gradcode.tasks.forecaster.regularization.SMALL_TARGET_COUNT", 0)
    old_spec = create_table_spec(tmp_path / "old", 0 * FLAGS, DEMAND * NOISE, revision=5)
    export_model(old_spec, tmp_path / "old/model", 20)
    targets, model = DEMAND * (1 + 2 * FLAGS), {"warm_start": str(tmp_path / "old/model")}
    spec = create_table_spec(tmp_path, FLAGS, targets * NOISE, model=model, revision=revision)
    forecasts, weights = compute_forecasts(spec, tmp_path, 20)
    assert ("covariate_baseline_wape" in judge_weights(spec, weights)[1]) == has_effects
    assert (compute_wape(forecasts, targets) < 0.1) == has_effects


@pytest.mark.parametrize(("revision", "expected_range"), [(5, 6), (6, 1)])
def test_warm_start_rescales_a_price_that_was_constant(
    tmp_path, monkeypatch, revision, expected_range
):
    monkeypatch.setattr("gradcode.tasks.forecaster.regularization.SMALL_TARGET_COUNT", 0)
    old_spec = create_table_spec(tmp_path / "old", 2000 + 0 * FLAGS, DEMAND * NOISE, revision=5)
    export_model(old_spec, tmp_path / "old/model", 2)
    model = {"warm_start": str(tmp_path / "old/model")}
    spec = create_table_spec(
        tmp_path, 2000 - 500 * FLAGS, DEMAND * NOISE, model=model, revision=revision
    )
    task = open_task(spec)
    inputs = task.load_batch(1, 0).features[:, -HORIZON:]
    assert (inputs.min(), inputs.max()) == (-expected_range, 0)
    previous_covariates = task._manifest.previous_model.features.future_covariates
    assert previous_covariates == open_task(old_spec).features.future_covariates


def fit_holiday_effects(directory, holidays, targets):
    spec = create_table_spec(directory, np.broadcast_to(1 * holidays, targets.shape), targets)
    return open_task(spec).features.covariate_effects


def test_sparse_series_gets_its_own_factor_only_for_a_real_effect(tmp_path):
    """A large factor for a rare flag moves the baseline to 0, which is a sparse series' median."""
    generator, shape = np.random.default_rng(0), (120, SHAPE[1])
    holidays = np.arange(shape[1]) % 40 == 3
    targets = generator.poisson(10, shape) * (generator.random(shape) < 0.1)
    targets[0] = generator.poisson(np.where(holidays, 100, 0.1))
    terms = fit_holiday_effects(tmp_path, holidays, targets).terms
    assert {series for term in terms for series in term.series_values} == {0}


def test_offset_of_a_large_series_needs_few_flagged_days(tmp_path):
    """The signed series rule out factors, and the shared offset is theirs."""
    holidays = np.arange(SHAPE[1]) % 100 == 70
    targets = 20 * (NOISE - 1) - 10 * holidays
    targets[0] = 1000 * NOISE[0] - 700 * holidays
    effects = fit_holiday_effects(tmp_path, holidays, targets)
    term = effects.terms[0]
    assert effects.form == "offset"
    assert np.diff(term.series_values.get(0, term.values)) == pytest.approx(-700, rel=0.15)
