"""Tables that the pooled baseline gets wrong (journal/bugs/forecaster/baseline-limits.md)."""

import numpy as np
import pyarrow.parquet as pq
import pytest
from data.data_fixtures import create_spec, export_model, run_command
from data.test_effect_regression import WEEKDAY_FACTORS, write_lanes

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="baseline-limits.md")


def forecast_lanes(directory, targets, batch_size=64):
    """Train for 200 steps, and return each forecast column as [lane, day]."""
    table, model = write_lanes(directory, targets), directory / "model"
    spec = create_spec(directory, table, shard_count=2, training={"batch_size": batch_size})
    export_model(spec, model, 200)
    run_command("predict", model, "--data", table, "--output", directory / "forecast.parquet")
    rows = pq.read_table(directory / "forecast.parquet")
    order = np.argsort(np.array(rows["unique_id"].to_pylist(), int), kind="stable")
    return {name: rows[name].to_numpy()[order].reshape(-1, 14) for name in ("mean", "q10", "q90")}


def test_unmarked_days_off_around_christmas_do_not_lower_the_forecast(tmp_path):
    generator, days = np.random.default_rng(0), np.arange(742)  # Until Sunday, 11 January.
    means = np.outer(8000 / np.arange(1, 11), np.array([1, 1, 1, 1, 1, 0.6, 0.45])[days % 7])
    is_open = ~np.isin(days, [696, 697, 723, 724, 725, 730, 731, 732])
    targets = generator.poisson(means * is_open * generator.lognormal(0, 0.1, means.shape))
    actual = forecast_lanes(tmp_path, targets)["mean"].sum()
    assert actual == pytest.approx(means[:, :14].sum(), rel=0.1)


def test_mean_follows_a_weekday_on_which_all_lanes_began_to_ship_three_weeks_ago(tmp_path):
    rates, days = 800 / np.arange(1, 301) ** 1.1, np.arange(371)
    factors = np.where((days >= 350) & (days % 7 > 4), 1, WEEKDAY_FACTORS[days % 7])
    targets = np.random.default_rng(0).poisson(np.outer(rates, factors))
    sunday_totals = forecast_lanes(tmp_path, targets)["mean"].sum(axis=0)[6::7]
    assert sunday_totals == pytest.approx(rates.sum(), rel=0.4)


def test_intervals_of_rare_busy_lanes_cover_80_percent(tmp_path):
    generator, rates = np.random.default_rng(1), np.where(np.arange(6000) < 20, 1500, 0.3)
    means = np.outer(rates, WEEKDAY_FACTORS[np.arange(140) % 7])
    columns = forecast_lanes(tmp_path, generator.poisson(means), batch_size=256)
    futures = generator.poisson(means[:20, :14], (200, 20, 14))
    is_covered = (columns["q10"][:20] <= futures) & (futures <= columns["q90"][:20])
    assert is_covered.mean() == pytest.approx(0.8, abs=0.1)
