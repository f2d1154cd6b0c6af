"""Covariate effects that the fit misses or distorts (journal/bugs/forecaster/effect-limits.md)."""

import numpy as np
import pytest
from data.test_effect_regression import DAYS, WEEKDAY_FACTORS, fit_effects

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="effect-limits.md")


def draw_targets(lane_count, factors):
    rates = 800 / np.arange(1, lane_count + 1) ** 1.1
    return np.random.default_rng(0).poisson(np.outer(rates, WEEKDAY_FACTORS[DAYS % 7]) * factors)


@pytest.mark.parametrize(
    ("lane_count", "holidays"),
    [(10, [686, 694, 702]), (1, [364, 365])],
    ids=["only in the holdout", "one occasion of one series"],
)
def test_rare_holidays_get_a_term(tmp_path, lane_count, holidays):
    is_holiday = np.isin(DAYS, holidays)
    targets = draw_targets(lane_count, np.where(is_holiday, 0.1, 1))
    assert fit_effects(tmp_path, targets, holiday=1 * is_holiday) is not None


def test_promotions_of_series_outside_the_sample_get_a_term(tmp_path):
    flags = np.zeros((400, len(DAYS)), int)
    flags[90:93] = (DAYS % 40 < 4) & (DAYS < 650)  # The sample has lanes 89 and 93.
    targets = (1000 - np.arange(len(flags)))[:, None] * (1 + 2 * flags)
    assert fit_effects(tmp_path, targets, promotion=flags) is not None


def test_holidays_with_unequal_factors_get_a_factor(tmp_path):
    is_major, is_minor = (np.isin(DAYS % 365, days) for days in ([0, 358, 359], [1, 120, 200, 275]))
    targets = draw_targets(40, 1 - 0.95 * is_major - 0.05 * is_minor)
    assert fit_effects(tmp_path, targets, holiday=1 * (is_major | is_minor)).form == "factor"
