"""The mask of a context keeps its seasonal profile, and takes no temporary level for a change."""

import numpy as np
import pytest
from data.data_fixtures import create_spec, get_date, write_csv
from data.test_level_changes import CONTEXTS, compute_mean_forecasts

from gradcode.calendars.frequency import NAMED_FREQUENCIES
from gradcode.tasks.forecaster.levels import select_lasting_level

SAMPLE_COUNT = 300
WEEKS = {"five_days": [1, 1, 1, 1, 1, 0, 0], "quiet_weekend": [1, 1, 1, 1, 1, 0.3, 0.2]}
MONTHS = [0.5, 0.5, 1, 1, 1, 1, 1, 1, 1, 1, 2.5, 2.5]


def select_level(means, interval, factors=None):
    """Return SAMPLE_COUNT Poisson contexts with the given means, after the mask."""
    frequency, generator = NAMED_FREQUENCIES[interval], np.random.default_rng(0)
    history = np.float32(generator.poisson(means, (SAMPLE_COUNT, len(means))))
    if factors is not None:
        history /= factors[: len(means)]
        factors = np.tile(np.float64(factors), (SAMPLE_COUNT, 1))
    return select_lasting_level(history, frequency, frequency.season_length, factors)


def get_latest_values(history, period):
    """Return [sample, phase]: the newest present value of each phase."""
    values = np.full((len(history), period), np.nan)
    for season in history.reshape(len(history), -1, period).swapaxes(0, 1):
        values = np.where(np.isnan(season), values, season)
    return values


@pytest.mark.parametrize("name", CONTEXTS)
def test_last_level_is_kept_and_earlier_seasons_are_absent(name):
    interval, earlier, later = CONTEXTS[name]
    factors = np.random.default_rng(0).lognormal(0, 0.1, (20, len(earlier + later)))
    history, frequency = np.float32(factors * (earlier + later)), NAMED_FREQUENCIES[interval]
    selected = select_lasting_level(history, frequency, frequency.season_length, None)
    np.testing.assert_array_equal(selected[:, len(earlier) :], history[:, len(earlier) :])
    assert np.isnan(selected[:, : -frequency.season_length][:, : len(earlier)]).all()
    if earlier:
        assert np.nanmean(selected) == pytest.approx(np.nanmean(later), rel=0.1)


@pytest.mark.parametrize(("activity", "max_rate"), [(0.1, 0.05), (0.5, 0.005), (1, 0.002)])
def test_stationary_context_is_rarely_changed(activity, max_rate):
    generator, shape = np.random.default_rng(0), (10_000, 56)
    history = np.float32(generator.gamma(5, 20, shape) * (generator.random(shape) < activity))
    selected = select_lasting_level(history, NAMED_FREQUENCIES["day"], 7, None)
    assert (selected != history).any(axis=1).mean() < max_rate


@pytest.mark.parametrize("week", WEEKS)
@pytest.mark.parametrize(("factor", "length"), [(0, 7), (0, 14), (0, 21), (0.2, 51), (5, 51)])
def test_weekend_keeps_its_level_after_a_change_on_monday(week, factor, length):
    profile, ages = 1000 * np.roll(WEEKS[week], 2), np.arange(56, 0, -1)
    means = np.tile(profile, 8) * np.where((ages > 5) & (ages <= 5 + length), factor, 1)
    values = get_latest_values(select_level(means, "day"), 7)
    np.testing.assert_allclose(np.median(values, axis=0), profile, rtol=0.15)
    assert not np.isnan(values).any()


@pytest.mark.parametrize("factor", [0.1, 3, 10])
@pytest.mark.parametrize("age", [6, 7, 9])
def test_monthly_profile_survives_a_level_shift(age, factor):
    profile = 5000 * np.roll(MONTHS, 3)
    means = np.tile(profile, 2) * np.where(np.arange(24, 0, -1) <= age, factor, 1)
    values = get_latest_values(select_level(means, "month"), 12)
    np.testing.assert_allclose(values / (factor * profile), 1, rtol=0.25)


@pytest.mark.parametrize("length", [6, 9])
@pytest.mark.parametrize("age", range(38, 51, 2))
def test_outage_of_one_season_is_no_part_of_the_profile(age, length):
    ages = np.arange(104, 0, -1)
    values = get_latest_values(
        select_level(100 * ((ages <= age) | (ages > age + length)), "week"), 52
    )
    assert not (values < 50).any()


@pytest.mark.parametrize("week", [[1] * 7, *WEEKS.values()])
@pytest.mark.parametrize("month_length", [28, 30, 31])
@pytest.mark.parametrize(("factor", "length"), [(4, 7), (8, 7), (4, 10)])
def test_peak_that_ended_a_month_ago_is_not_the_last_one(week, month_length, factor, length):
    is_event = (np.arange(55, -1, -1) % month_length) < length
    ordinary = 100 * np.tile(week, 8)
    selected = select_level(ordinary * np.where(is_event, factor, 1), "day")
    assert not np.isnan(
        selected[:, -length - 7 : -length][:, ordinary[-length - 7 : -length] > 0]
    ).any()


def test_discontinuation_a_month_after_a_single_outage_is_followed():
    means = np.where(np.arange(55, -1, -1) % 30 < 7, 0, 100)
    np.testing.assert_allclose(np.nanmean(select_level(means, "day")), 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has only one earlier month")
def test_lasting_rise_a_month_after_a_single_peak_is_followed_in_a_short_series():
    means = np.where(np.arange(55, -1, -1) % 30 < 7, 400, 100)
    np.testing.assert_allclose(np.nanmean(select_level(means, "day")), 400, rtol=0.1)


@pytest.mark.parametrize("week", [[1] * 7, WEEKS["five_days"]])
def test_earlier_months_tell_a_lasting_rise_from_a_monthly_peak(tmp_path, week):
    """The last 56 days of all series have the same means."""
    ages, profile = np.arange(200, 0, -1), np.resize(week, 214)
    is_peak = (ages - 1) % 30 < 7
    peaks = {
        "lasting": is_peak & (ages < 60),
        "monthly": is_peak,
        "monthly_with_a_gap": is_peak & ((ages < 60) | (ages > 90)),
    }
    generator, rows = np.random.default_rng(0), []
    for name, mask in peaks.items():
        targets = generator.poisson(profile[:200] * np.where(mask, 400, 100))
        rows += [(name, get_date(day), target) for day, target in enumerate(targets)]
    spec = create_spec(tmp_path, write_csv(tmp_path / "table.csv", rows), shard_count=2)
    levels = compute_mean_forecasts(spec, tmp_path) / profile[200:].mean()
    np.testing.assert_allclose(levels[0], 400, rtol=0.1)
    assert (levels[1:] < 170).all()


@pytest.mark.parametrize(
    ("interval", "length", "activity", "max_rate"),
    [("month", 24, 0.5, 0.02), ("week", 104, 0.3, 0.002), ("day", 56, 0.2, 0.008)],
)
def test_random_zeros_are_rarely_a_change_of_level(interval, length, activity, max_rate):
    generator, frequency = np.random.default_rng(0), NAMED_FREQUENCIES[interval]
    is_shipment = generator.random((10_000, length)) < activity
    history = np.float32(generator.gamma(15, 5, is_shipment.shape) * is_shipment)
    selected = select_lasting_level(history, frequency, frequency.season_length, None)
    assert (selected != history).any(axis=1).mean() < max_rate


@pytest.mark.parametrize("response", [1, 9])
@pytest.mark.parametrize("length", [5, 7, 14])
def test_unusual_response_to_an_ended_promotion_is_no_change_of_level(response, length):
    is_promotion = (np.arange(70) >= 56 - length) & (np.arange(70) < 56)
    means, factors = 100 * np.where(is_promotion[:56], response, 1), np.where(is_promotion, 3, 1)
    np.testing.assert_allclose(
        np.nanmean(select_level(means, "day", factors), axis=1), 100, rtol=0.1
    )


@pytest.mark.parametrize(("earlier", "later"), [(0, 100), (100, 0), (10, 300)])
def test_change_of_level_during_a_promotion_is_followed(earlier, later):
    is_promotion = (np.arange(70) >= 46) & (np.arange(70) < 56)
    means, factors = np.where(is_promotion[:56], 3 * later, earlier), np.where(is_promotion, 3, 1)
    np.testing.assert_allclose(
        np.nanmean(select_level(means, "day", factors), axis=1), later, rtol=0.1
    )


def test_level_with_ordinary_factors_is_no_event_after_earlier_promotions():
    weeks = np.arange(112)
    factors = np.where((weeks < 66) & (weeks % 4 == 0) | (weeks >= 110), 4, 1)
    means = factors[:104] * np.where(weeks[:104] < 66, 100, 300)
    np.testing.assert_allclose(np.nanmean(select_level(means, "week", factors)), 300, rtol=0.1)


@pytest.mark.parametrize("factor", [0, 0.1, 10])
def test_four_months_are_a_new_level_and_three_are_not(factor):
    for age, is_change in [(4, True), (3, False)]:
        selected = select_level(1000 * np.where(np.arange(24, 0, -1) <= age, factor, 1), "month")
        assert (np.isnan(selected[:, 0]) == is_change).all()


def test_ended_peak_of_three_months_is_no_new_level():
    assert not np.isnan(select_level([1000] * 20 + [10_000] * 3 + [1000], "month")).any()


@pytest.mark.parametrize("later", [5, 100])
@pytest.mark.parametrize("age", [2, 3])
def test_reopened_monthly_series_has_the_level_since_its_stop(age, later):
    selected = select_level([1000] * (12 - age) + [0] * 12 + [10 * later] * age, "month")
    assert np.isnan(selected[:, :-age]).all()
    assert selected[:, -age:].mean() == pytest.approx(10 * later, rel=0.05)


@pytest.mark.parametrize("last_values", [[0, 100], [100, 0], [100, 0, 100], [100, 100, 0]])
def test_isolated_shipments_do_not_reopen_a_monthly_series(last_values):
    means = [100] * (12 - len(last_values)) + [0] * 12 + last_values
    np.testing.assert_array_equal(np.nanmedian(select_level(means, "month"), axis=1), 0)


@pytest.mark.parametrize("ratio", [1 / 3, 3])
@pytest.mark.parametrize("season_length", [4, 5, 6])
@pytest.mark.parametrize("age", [4, 6])
def test_off_season_after_an_unusual_year_is_no_stop(age, season_length, ratio):
    ages = np.arange(23, -1, -1)
    means = 400 * ((ages - age) % 12 < season_length) * np.where(ages < age + 12, ratio, 1)
    values = get_latest_values(select_level(means, "month"), 12)
    np.testing.assert_allclose(values.mean(axis=0), means[12:], rtol=0.05)


@pytest.mark.parametrize("factor", [4, 5])
@pytest.mark.parametrize("age", [4, 6, 9])
def test_second_drop_a_year_after_the_first_is_no_season(age, factor):
    ages = np.arange(24, 0, -1)
    means = 1000 * factor ** np.digitize(ages, [age + 1, age + 13])
    np.testing.assert_allclose(np.nanmean(select_level(means, "month"), axis=1), 1000, rtol=0.1)


@pytest.mark.parametrize("ratio", [1 / 3, 3])
@pytest.mark.parametrize("shipments", [{19: 5}, {7: 5}, {6: 500}, {18: 3, 19: 3, 20: 3}])
def test_shipment_in_an_off_season_does_not_make_it_a_stop(shipments, ratio):
    means = np.array([0] + [500] * 5 + [0] * 7 + [500 * ratio] * 5 + [0] * 6)
    means[list(shipments)] = list(shipments.values())
    assert (np.nanmax(select_level(means, "month"), axis=1) > 100).all()


@pytest.mark.parametrize(("pause_length", "age"), [(2, 6), (4, 9), (4, 11), (6, 10)])
def test_series_that_does_not_return_from_its_yearly_pause_has_stopped(pause_length, age):
    ages = np.arange(24, 0, -1)
    means = 500 * ((ages > age) & ((age - ages) % 12 >= pause_length))
    np.testing.assert_array_equal(np.nanmax(select_level(means, "month"), axis=1), 0)


@pytest.mark.parametrize("ratio", [1 / 3, 3])
@pytest.mark.parametrize("season_length", [10, 20])
@pytest.mark.parametrize("age", [8, 20, 31])
def test_weekly_off_season_after_an_unusual_year_is_no_stop(age, season_length, ratio):
    ages = np.arange(103, -1, -1)
    means = 500 * ((ages - age) % 52 < season_length) * np.where(ages < age + 52, ratio, 1)
    values = get_latest_values(select_level(means, "week"), 52)
    np.testing.assert_allclose(values.mean(axis=0), means[52:], rtol=0.05)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the drops are not a year apart")
def test_weekly_season_that_came_a_month_earlier_is_kept():
    ages = np.arange(103, -1, -1)
    means = 500 * ((ages >= 58) & (ages < 68)) + 1500 * ((ages >= 10) & (ages < 20))
    assert (np.nanmax(select_level(means, "week"), axis=1) > 0).all()


@pytest.mark.parametrize(("pause_length", "age"), [(9, 20), (17, 28), (17, 45), (26, 40)])
def test_weekly_series_that_does_not_return_from_its_yearly_pause_has_stopped(pause_length, age):
    ages = np.arange(104, 0, -1)
    means = 500 * ((ages > age) & ((age - ages) % 52 >= pause_length))
    np.testing.assert_array_equal(np.nanmax(select_level(means, "week"), axis=1), 0)


@pytest.mark.parametrize(("interval", "length"), [("month", 8), ("month", 14), ("week", 30)])
def test_context_of_about_one_season_or_less_has_no_change(interval, length):
    assert not np.isnan(select_level([500] * length, interval)).any()


def test_stop_at_the_end_of_a_peak_season_is_followed():
    means = ([100] * 2 + [400] * 4 + [100] * 6) + ([100] * 2 + [400] * 4 + [0] * 6)
    np.testing.assert_array_equal(np.nanmax(select_level(means, "month"), axis=1), 0)


def test_demand_that_builds_up_in_a_peak_season_is_no_lasting_level():
    days = np.arange(70)
    is_peak = (days >= 32) & (days < 56)
    means = 100 * np.where(is_peak, 8 ** ((days - 31) / 24), 1)[:56]
    selected = select_level(means, "day", np.where(is_peak, 2.5, 1))
    assert (np.nanmean(selected, axis=1) < 130).all()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it resembles a peak that builds up")
def test_rise_in_the_middle_of_a_peak_season_is_no_event():
    days = np.arange(70)
    factors = np.where((days >= 30) & (days < 66), 2, 1)
    means = factors[:56] * np.where(days[:56] < 47, 100, 400)
    np.testing.assert_allclose(np.nanmean(select_level(means, "day", factors)), 400, rtol=0.1)


@pytest.mark.parametrize("week", [[1] * 7, WEEKS["quiet_weekend"]])
@pytest.mark.parametrize("age", [14, 17, 20])
def test_last_monthly_peak_stays_in_the_context_after_its_end(week, age):
    """The network would otherwise learn that a peak follows every masked context."""
    is_peak = (np.arange(55, -1, -1) - age) % 30 < 6
    selected = select_level(100 * np.tile(week, 8) * (1 + 5 * is_peak), "day")
    assert not np.isnan(selected[:, -age - 30 :]).any()


@pytest.mark.parametrize("later", [0, 25])
def test_drop_at_the_end_of_a_monthly_peak_is_followed(later):
    ages = np.arange(55, -1, -1)
    means = np.where(ages < 14, later, np.where((ages - 14) % 30 < 6, 600, 100))
    np.testing.assert_allclose(np.nanmean(select_level(means, "day")), later, rtol=0.05)
