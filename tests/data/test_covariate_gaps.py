"""A time step that lacks a future column gets a declared value, or none that has an effect."""

import shutil
from datetime import datetime, timedelta

import numpy as np
import pytest
from data.data_fixtures import (
    create_spec,
    get_date,
    open_task,
    write_csv,
)
from data.test_covariate_effects import (
    CODES,
    DEMAND,
    FLAGS,
    HORIZON,
    NOISE,
    PRICES,
    SHAPE,
    compute_forecasts,
    compute_wape,
    create_table_spec,
)

from gradcode.errors import InputError
from gradcode.tasks.forecaster.features import build_batch

IS_FUTURE = np.arange(SHAPE[1]) >= 500


def write_covariate_table(directory, values, name="x"):
    """Return the data.covariate_paths of values, [series, day]."""
    width = len(str(len(values)))
    rows = [(f"{series:0{width}}", get_date(day), x) for (series, day), x in np.ndenumerate(values)]
    return (write_csv(directory / "covariates.csv", rows, ("unique_id", "ds", name)),)


def test_flag_that_is_one_or_empty_needs_its_default(tmp_path):
    flags, targets = np.where(FLAGS | IS_FUTURE, FLAGS.astype(str), ""), DEMAND * (1 + 2 * FLAGS)
    with pytest.raises(InputError, match=r"'x' has no value in 87.9%.*data.future_defaults"):
        create_table_spec(tmp_path, flags, targets * NOISE)
    spec = create_table_spec(tmp_path, flags, targets * NOISE, future_defaults={"x": 0})
    assert compute_wape(compute_forecasts(spec, tmp_path)[0], targets) < 0.07


def test_price_that_a_series_has_only_in_its_horizon_needs_its_default(tmp_path):
    prices, targets = PRICES.astype(str), DEMAND * PRICES**-2
    prices[0], targets[0] = np.where(IS_FUTURE, "2", ""), DEMAND[0]
    with pytest.raises(InputError, match=r"data.future_defaults"):
        create_table_spec(tmp_path, prices, targets * NOISE)
    with pytest.raises(InputError, match=r"series '0' has no 'x' for 56.*data.future_defaults"):
        compute_forecasts(create_table_spec(tmp_path / "dense", PRICES, targets), tmp_path, 1)
    shutil.rmtree(tmp_path / "model")
    spec = create_table_spec(tmp_path, prices, targets * NOISE, future_defaults={"x": "previous"})
    assert compute_wape(compute_forecasts(spec, tmp_path)[0][:1], targets[:1]) < 0.07


def test_few_gaps_have_no_effect_on_a_series_whose_price_is_far_from_the_mean(tmp_path):
    prices, targets = PRICES.astype(str), DEMAND * PRICES**-2
    prices[0], targets[0], prices[0, 490:500] = "2", DEMAND[0], ""
    spec = create_table_spec(tmp_path, prices, targets * NOISE)
    assert compute_wape(compute_forecasts(spec, tmp_path)[0][:1], targets[:1]) < 0.07


def test_few_gaps_are_refused_if_they_may_be_all_the_holidays(tmp_path):
    rows = [(series, get_date(day), 100, 0) for series, day in np.ndindex(SHAPE) if day % 50 != 9]
    table = write_csv(tmp_path / "table.csv", rows, ("unique_id", "ds", "y", "x"))
    with pytest.raises(InputError, match=r"is 0 in all others.*data.covariate_paths"):
        create_spec(tmp_path, table, future_columns=("x",), missing="zero")


def test_covariate_that_is_absent_wherever_the_target_is_zero_is_refused(tmp_path):
    rows = [
        (series, get_date(day), 100, CODES[series, day] % 3)
        for (series, day), price in np.ndenumerate(PRICES)
        if price > 2.6
    ]
    table = write_csv(tmp_path / "table.csv", rows, ("unique_id", "ds", "y", "x"))
    with pytest.raises(InputError, match="has no value in"):
        create_spec(tmp_path, table, future_columns=("x",), missing="zero")


@pytest.mark.parametrize("missing", ["zero", "mask"])
def test_absent_covariate_does_not_reveal_a_zero_target_in_revision_4(tmp_path, missing):
    rows = [
        (series, get_date(day), 100, CODES[series, day] % 2)
        for (series, day), price in np.ndenumerate(PRICES)
        if (price > 3.4 or series == 0) and day % 7
    ]
    if missing == "mask":
        dates = {(series, get_date(day)) for series, day in np.ndindex(SHAPE)}
        rows += [(*key, 0, "") for key in sorted(dates - {row[:2] for row in rows})]
    table = write_csv(tmp_path / "table.csv", rows, ("unique_id", "ds", "y", "x"))
    task = open_task(
        create_spec(tmp_path, table, future_columns=("x",), missing=missing, revision=4)
    )
    _, windows, _ = next(task.iterate_validation_forecasts(task.create_weights()))
    inputs = build_batch(task.features, windows).features
    windows.covariates[:, :, -HORIZON:] = 1  # As in predict, no value is absent.
    is_changed = (build_batch(task.features, windows).features != inputs).any(axis=1)
    assert is_changed.tolist() == [True] + [False] * 7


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
    spec = create_spec(
        tmp_path,
        table,
        shard_count=2,
        future_columns=("closed", "price"),
        future_defaults={"price": "previous"},
    )
    assert compute_wape(compute_forecasts(spec, tmp_path)[0], targets) < 0.07


def test_sparse_covariate_has_an_effect_beside_an_additive_one(tmp_path):
    targets = DEMAND / 4 + 400 * FLAGS + 100 * (CODES % 2)
    is_absent = (PRICES < 2.2) & (np.arange(SHAPE[1]) < 500)
    codes = np.where(is_absent, "", (CODES % 2).astype(str))
    rows = [
        (series, get_date(day), y if day < 500 else "", FLAGS[series, day], codes[series, day])
        for (series, day), y in np.ndenumerate(targets * ~is_absent)
    ]
    table = write_csv(tmp_path / "table.csv", rows, ("unique_id", "ds", "y", "event", "code"))
    spec = create_spec(
        tmp_path,
        table,
        shard_count=2,
        future_columns=("event", "code"),
        covariate_paths=write_covariate_table(tmp_path, CODES % 2, "code"),
    )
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
    spec = create_spec(
        tmp_path,
        table,
        shard_count=2,
        future_columns=("x",),
        missing="zero",
        covariate_paths=write_covariate_table(tmp_path, flags),
    )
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
    spec = create_spec(
        directory,
        table,
        future_columns=("x",),
        missing="zero",
        covariate_paths=write_covariate_table(directory, flags),
    )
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
def test_large_table_applies_a_sparse_factor_to_affected_series(tmp_path):
    is_affected = np.arange(416) % 4 > 0
    ratios = compute_sparse_promotion_ratios(tmp_path, 0.05, is_affected, np.full(416, 0.15))
    assert np.median(ratios[is_affected]) == pytest.approx(3, rel=0.25)


def test_hourly_series_without_rows_on_a_weekend_keeps_its_covariate_in_revision_4(tmp_path):
    closed_weekdays, start = [(), (6,), (5, 6), (0, 2, 4, 6)], datetime(2024, 1, 1)
    rows = [
        (series, time, 100 + 200 * (flag := CODES[series, hour // 24] % 2), flag)
        for series, weekdays in enumerate(closed_weekdays)
        for hour in range(24 * 60)
        if (time := start + timedelta(hours=hour)).weekday() not in weekdays
    ]
    table = write_csv(tmp_path / "table.csv", rows, ("unique_id", "ds", "y", "x"))
    task = open_task(
        create_spec(tmp_path, table, future_columns=("x",), missing="zero", revision=4)
    )
    _, windows, _ = next(task.iterate_validation_forecasts(task.create_weights()))
    batches = []
    for flag in (0, 1):
        windows.covariates[:, :, -HORIZON:] = flag
        batches.append(build_batch(task.features, windows))
    is_changed = (batches[0].features != batches[1].features).any(axis=1)
    assert is_changed.tolist() == [True, True, True, False]
