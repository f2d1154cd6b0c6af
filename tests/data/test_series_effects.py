"""The shared effect and each series' own, for rare events, sparse series and schedules."""

import numpy as np
import pytest
from data.data_fixtures import create_spec, get_date, open_task, write_csv
from data.test_covariate_effects import SHAPE, create_table_spec, fit_holiday_effects

from gradcode.dataset.windows import WindowReader

DAYS = np.arange(SHAPE[1])


@pytest.fixture
def large_table(monkeypatch):
    monkeypatch.setattr("gradcode.tasks.forecaster.regularization.SMALL_TARGET_COUNT", 0)


def get_ratio(values):
    return values[1] / values[0]


@pytest.mark.parametrize("seed", range(3))
def test_series_that_ignores_a_rare_holiday_gets_its_own_factor(tmp_path, large_table, seed):
    holidays, factors = DAYS % 45 == 5, np.array([1, 2] + [0.3] * 38)[:, None]
    levels = np.geomspace(100, 1000, 40)[:, None]
    targets = np.random.default_rng(seed).poisson(levels * np.where(holidays, factors, 1))
    term = fit_holiday_effects(tmp_path, holidays, targets).terms[0]
    assert set(term.series_values) == {0, 1}
    assert [get_ratio(term.series_values[i]) for i in (0, 1)] == pytest.approx([1, 2], rel=0.25)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("factor", [0.2, 1, 3])
def test_flag_of_sparse_series_gets_the_ratio_of_the_means(tmp_path, large_table, factor, seed):
    holidays = DAYS % 20 == 5
    targets = np.random.default_rng(seed).poisson(
        0.3 * np.where(holidays, factor, 1), (99, len(DAYS))
    )
    effects = fit_holiday_effects(tmp_path, holidays, targets)
    ratios = {term.lag: get_ratio(term.values) for term in effects.terms} if effects else {}
    assert ratios == pytest.approx({} if factor == 1 else {0: factor}, rel=0.25)


@pytest.mark.parametrize("seed", [0, 1, 13, 15])
def test_promotion_that_triples_every_series_is_a_factor(tmp_path, seed):
    generator = np.random.default_rng(seed)
    promotions = 1 * (generator.random((30, 175)) < 0.05).repeat(7, axis=1)
    promotions[0] = promotions[:, -14:] = 0
    targets = generator.poisson(np.exp(generator.uniform(2.5, 5.5, (30, 1))) * (1 + 2 * promotions))
    rows = [(s, get_date(day), y, promotions[s, day]) for (s, day), y in np.ndenumerate(targets)]
    table = write_csv(tmp_path / "table.csv", rows, ("unique_id", "ds", "y", "x"))
    spec = create_spec(tmp_path, table, future_columns=("x",))
    assert open_task(spec).features.covariate_effects.form == "factor"


def test_holiday_of_a_weekly_schedule_is_compared_with_its_weekday(tmp_path):
    holidays = np.isin(DAYS, [*range(5, 440, 30), 479, 507])
    means = np.vstack([200 * (DAYS % 7 == 3), np.full((7, len(DAYS)), 100)])
    targets = np.random.default_rng(0).poisson(means * np.where(holidays, 0.15, 1))
    task = open_task(create_table_spec(tmp_path, np.broadcast_to(1 * holidays, SHAPE), targets))
    [windows] = WindowReader(task.dataset, 56, 14).iterate_forecast_windows()
    factors = task.features.covariate_effects.compute_checked_values(windows)[0, 56:]
    assert factors[7] / factors[0] == pytest.approx(0.15, rel=0.3)


@pytest.mark.parametrize(("correlation", "term_count"), [(0.6, 0), (0.98, 1)])
def test_past_column_has_a_shared_effect_only_if_it_persists(
    tmp_path, large_table, correlation, term_count
):
    generator, logarithms = np.random.default_rng(0), np.zeros((40, len(DAYS)))
    for day in DAYS[1:]:
        logarithms[:, day] = correlation * logarithms[:, day - 1] + generator.normal(0, 0.05, 40)
    targets = generator.poisson(100 * np.exp(logarithms))
    rows = [(s, get_date(d), y, np.exp(logarithms[s, d])) for (s, d), y in np.ndenumerate(targets)]
    table = write_csv(tmp_path / "table.csv", rows, ("unique_id", "ds", "y", "x"))
    effects = open_task(
        create_spec(tmp_path, table, past_columns=("x",))
    ).features.covariate_effects
    assert [term.series_values for term in (effects.terms if effects else ())] == [{}] * term_count


def test_change_of_level_gives_no_series_its_own_effect_of_a_price(tmp_path, large_table):
    """One change of level lies in the 12 differences of a year, which are no 12 events."""
    generator, months = np.random.default_rng(0), np.arange(120)
    prices = 100 * generator.lognormal(0, 0.08, (600, 10)).repeat(12, axis=1)
    levels = np.where(months < generator.integers(24, 96, (600, 1)), 100, 1000)
    levels[::2] = 100
    targets = generator.poisson(levels * (prices / 100) ** -1.5)
    start = np.datetime64("2010-01")
    rows = [(s, start + month, y, prices[s, month]) for (s, month), y in np.ndenumerate(targets)]
    table = write_csv(tmp_path / "table.csv", rows, ("unique_id", "ds", "y", "x"))
    task = open_task(create_spec(tmp_path, table, future_columns=("x",), horizon=6))
    terms = task.features.covariate_effects.terms
    assert terms and not any(term.series_values for term in terms)


@pytest.mark.parametrize("factor", [0.3, 3])
def test_flag_that_changes_the_size_of_sparse_shipments_gets_that_ratio(
    tmp_path, large_table, factor
):
    holidays = DAYS % 100 >= 86
    is_shipment = np.random.default_rng(0).random((60, len(DAYS))) < 0.3
    targets = 100 * is_shipment * np.where(holidays, factor, 1)
    term = fit_holiday_effects(tmp_path, holidays, targets).terms[0]
    assert get_ratio(term.values) == pytest.approx(factor, rel=0.1)
