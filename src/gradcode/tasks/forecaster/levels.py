"""Finds the last change of level in a context: a launch, a discontinuation or a level shift.

Values are compared within each phase of the season, so a weekend or a peak season is no
change (journal/design/level-changes.md).
"""

from collections.abc import Callable, Iterable
from math import ceil

import numpy as np

from gradcode._native import kernels
from gradcode.calendars.frequency import DAY, WEEK, Frequency, IntegerArray
from gradcode.schema.task import FloatArray
from gradcode.tasks.forecaster.effects import Float64Array

# A working week passes. Holidays and promotions of up to four time steps do not.
MIN_STEP_COUNT = 4.25
MIN_MONTH_COUNT = 3.5  # Replaces it for monthly data: four months pass, and a burst of three fails.
MIN_REOPENED_COUNT = 2  # The consecutive nonzero months that end a level of zero.
MIN_LEVEL_RATIO = 2.5
MIN_F_STATISTIC = 20
MIN_EVENT_RATIO = 1.5  # Of a temporary level or its covariates' factors, over the ordinary ones.
NEGLIGIBLE_FRACTION = 0.05  # Of a season's level. Off-seasons below it are equal.
MONTH_LAGS = range(28, 32)  # In days.
COMPARED_PEAK_LENGTH, MAX_PEAK_LENGTH = 5, 10  # In days, before the end of a monthly peak.
EARLIER_MONTH_LAGS, PEAK_LOOKBACK_LENGTH = (*range(56, 64), *range(84, 93)), 112
MIN_SEASON_COUNT = 4  # In which a phase must be zero for that to count as its schedule.
MIN_SPARSE_FRACTION = 0.1  # Of zeros outside a schedule, in an intermittent series.
MIN_CHI_SQUARED = 12  # Of a change in the frequency of an intermittent series' nonzero values.
MAX_PROFILE_RATIO = 5  # Of a restored phase over the new level, if it exceeds its earlier values.


def _choose_period(frequency: Frequency, season_length: int, length: int) -> tuple[int, float]:
    """Return the period within whose phases values are compared, and a change's least length."""
    if frequency.unit != "second" or frequency.step >= DAY:
        return season_length, MIN_STEP_COUNT
    # A weekend is no change of level, so the context must show the same weekday twice.
    period = frequency.week_length or length
    return period, MIN_STEP_COUNT * (period / 7)


def find_level_starts(history: np.ndarray, period: int, min_step_count: float) -> IntegerArray:
    """Return [sample, 1]: the index at which each sample's last level starts."""
    starts = np.zeros((len(history), 1), np.int64)
    if len(history) and history.shape[1] >= period + min_step_count:
        values, limits = (
            np.ascontiguousarray(history, np.float32),
            (MIN_LEVEL_RATIO, MIN_F_STATISTIC),
        )
        kernels.find_level_starts(values, period, min_step_count, *limits, starts)
    return starts


def mask_earlier_levels(
    history: FloatArray, frequency: Frequency, season_length: int
) -> FloatArray:
    """Return history, [sample, time], with NaN before each sample's last change of level."""
    length = history.shape[1]
    starts = find_level_starts(history, *_choose_period(frequency, season_length, length))
    return np.where(np.arange(length) < starts, np.float32(np.nan), history)


def _average_values(values: np.ndarray, mask: np.ndarray) -> Float64Array:
    """Return [sample, 1]: the mean of the present values in mask, or NaN without any."""
    mask = mask & ~np.isnan(values)
    # Unlike sum, cumsum has one order on every CPU.
    sums = np.where(mask, values, 0).cumsum(axis=1, dtype=np.float64)[:, -1:]
    counts = mask.sum(axis=1, keepdims=True)
    return np.asarray(sums / np.where(counts, counts, np.nan))


def compute_medians(values: np.ndarray, mask: np.ndarray) -> Float64Array:
    """Return [sample, 1]: the lower median of the values in mask, or NaN without any."""
    indices = np.maximum(mask.sum(axis=1, keepdims=True) - 1, 0) // 2
    return np.take_along_axis(np.sort(np.where(mask, values, np.nan), axis=1), indices, axis=1)


def _differ_by_ratio(
    first: Float64Array, second: Float64Array, ratio: float | Float64Array
) -> np.ndarray:
    return np.asarray(np.maximum(first, second) > ratio * np.minimum(first, second))


def _is_nearer(values: Float64Array, first: Float64Array, second: Float64Array) -> np.ndarray:
    """Return whether values are nearer to first than to second, in square roots."""
    roots = np.sqrt(values)
    return np.asarray(np.abs(roots - np.sqrt(first)) < np.abs(roots - np.sqrt(second)))


def _find_outage_ends(history: FloatArray, period: int) -> IntegerArray:
    """Return [sample, 1]: the end of the last season's lowest run, if the season before lacks it.

    In two seasons, the test by phase cannot tell which of them has such a run.
    """
    length, indices = ceil(MIN_STEP_COUNT), np.arange(history.shape[1])
    sums = sum(np.roll(history, -shift, axis=1) for shift in range(length))
    is_candidate = (indices > period - length) & (indices <= len(indices) - length)
    firsts = np.where(is_candidate & ~np.isnan(sums), sums, np.inf).argmin(axis=1)[:, None]
    ends = find_level_starts(np.where(indices < firsts, np.nan, history), 1, MIN_STEP_COUNT)
    rows = np.flatnonzero(ends > period)
    values, ages = history[rows], ends[rows] - indices
    is_run = (ages > 0) & (ages <= length) & (indices >= period)
    run, later = _average_values(values, is_run), _average_values(values, ages <= 0)
    earlier = _average_values(np.roll(values, period, axis=1), is_run)
    is_outage = np.zeros(ends.shape, bool)
    is_outage[rows] = MIN_LEVEL_RATIO * run < np.minimum(earlier, later)
    return ends * (is_outage & ~(history < 0).any(axis=1, keepdims=True))


def _match_random_zeros(history: FloatArray, starts: IntegerArray, period: int) -> np.ndarray:
    """Return [sample, 1]: whether chance explains a change in an intermittent series.

    The F statistic assumes continuous noise, and overstates a run of zeros in a few phases.
    """
    length, is_nonzero, is_counted = history.shape[1], history > 0, ~np.isnan(history)
    padded = np.pad(is_nonzero, ((0, 0), (0, -length % period)))
    is_active = np.asarray(padded.reshape(len(history), -1, period).any(axis=1))
    is_idle = ~is_active[:, np.arange(length) % period]
    # Fewer seasons show a schedule if all earlier zeros lie in one pause, of up to half a season.
    has_gap = ((history == 0) & (np.arange(length) < starts) & ~is_idle).any(axis=1)
    has_one_pause = (is_active != np.roll(is_active, 1, axis=1)).sum(axis=1) == 2
    has_schedule = has_one_pause & ~has_gap & (2 * is_active.sum(axis=1) >= period)
    is_counted &= ~(is_idle & (has_schedule[:, None] | (length >= MIN_SEASON_COUNT * period)))
    masks = [is_counted & ((np.arange(length) >= starts) == flag) for flag in (False, True)]
    counts = np.stack([mask.sum(axis=1, keepdims=True) for mask in masks]).astype(np.float64)
    nonzero_counts = np.stack([(mask & is_nonzero).sum(axis=1, keepdims=True) for mask in masks])
    total, nonzero_total = counts.sum(axis=0), nonzero_counts.sum(axis=0)
    determinant = nonzero_counts[0] * counts[1] - nonzero_counts[1] * counts[0]
    margins = counts[0] * counts[1] * nonzero_total * (total - nonzero_total)
    is_significant = total * determinant * determinant > MIN_CHI_SQUARED * margins
    sizes = [_average_values(history, mask & is_nonzero) for mask in masks]
    is_significant |= _differ_by_ratio(sizes[0], sizes[1], MIN_LEVEL_RATIO)
    is_significant |= (nonzero_counts == 0).any(axis=0) & (length - starts >= length // 2)
    is_intermittent = (nonzero_counts < (1 - MIN_SPARSE_FRACTION) * counts).all(axis=0)
    return np.asarray(is_intermittent & ~is_significant)


def is_daily(frequency: Frequency) -> bool:
    return frequency.unit == "second" and frequency.step == DAY


def _convert_to_steps(day_counts: Iterable[int], week_length: int) -> list[int]:
    return sorted({round(count * week_length / 7) for count in day_counts})


def _create_level_function(
    history: FloatArray, week_length: int
) -> Callable[[np.ndarray], Float64Array]:
    """The function returns [sample, 1]: the mean of the days in a mask, over their weekdays'."""
    phases = np.arange(history.shape[1], 0, -1) % week_length
    profile = np.hstack([_average_values(history, phases == p) for p in range(week_length)])[
        :, phases
    ]
    profile[np.isnan(history) | (profile == 0)] = np.nan

    def compute_level(mask: np.ndarray) -> Float64Array:
        mask = mask & ~np.isnan(profile)
        return _average_values(history, mask) / _average_values(profile, mask)

    return compute_level


def _match_monthly_peaks(history: FloatArray, starts: IntegerArray, week_length: int) -> np.ndarray:
    """Return [sample, 1]: whether the last level is a peak that the same days of the previous month
    had too, and the days on both sides of them did not."""
    ages, counts = np.arange(history.shape[1], 0, -1), history.shape[1] - starts
    compute_level = _create_level_function(history, week_length)
    later, result = compute_level(ages <= counts), np.zeros(starts.shape, bool)
    for lag in _convert_to_steps(MONTH_LAGS, week_length):
        between = compute_level((ages > counts) & (ages <= lag))
        run, before = (
            compute_level((ages > lag) & (ages <= lag + counts)),
            compute_level(ages > lag + counts),
        )
        is_event = _is_nearer(run, later, between) & _is_nearer(before, between, later)
        result |= is_event & (later > MIN_EVENT_RATIO * between) & (2 * counts < lag)
    return result


def _match_ended_peaks(history: FloatArray, starts: IntegerArray, week_length: int) -> np.ndarray:
    """Return [sample, 1]: whether the last level follows a peak that the previous month had too,
    and equals the level between the two peaks."""
    ages, lags = starts - np.arange(history.shape[1]), _convert_to_steps(MONTH_LAGS, week_length)
    count, max_count = (round(n * week_length / 7) for n in (COMPARED_PEAK_LENGTH, MAX_PEAK_LENGTH))
    compute_level = _create_level_function(history, week_length)
    peak, *runs = (compute_level((ages > lag) & (ages <= lag + count)) for lag in (0, *lags))
    later, between = compute_level(ages <= 0), compute_level((ages > max_count) & (ages <= lags[0]))
    is_monthly = _is_nearer(np.fmax.reduce(runs), peak, between)
    has_returned = ~_differ_by_ratio(later, between, MIN_EVENT_RATIO)
    return np.asarray(is_monthly & has_returned & (peak > MIN_LEVEL_RATIO * between))


def measure_monthly_peaks(
    history: FloatArray, frequency: Frequency, season_length: int
) -> IntegerArray:
    """Return [sample, 1]: the days so far of a last level that resembles a monthly peak, or 0."""
    starts = find_level_starts(history, season_length, MIN_STEP_COUNT)
    rows, counts = np.flatnonzero(starts), np.zeros_like(starts)
    is_peak = _match_monthly_peaks(history[rows], starts[rows], frequency.week_length)
    counts[rows] = is_peak * (history.shape[1] - starts[rows])
    return counts


def find_single_peaks(lookback: FloatArray, counts: IntegerArray, week_length: int) -> np.ndarray:
    """Return a mask of lookback: last month's peak, if the same days of the two months before it
    have values and no peak. counts is the result of measure_monthly_peaks."""
    ages, lags = np.arange(lookback.shape[1], 0, -1), _convert_to_steps(MONTH_LAGS, week_length)
    compute_level = _create_level_function(lookback, week_length)
    later, between = (
        compute_level(ages <= counts),
        compute_level((ages > counts) & (ages <= lags[0])),
    )
    runs = [
        compute_level((ages > lag) & (ages <= lag + counts))
        for lag in _convert_to_steps(EARLIER_MONTH_LAGS, week_length)
    ]
    is_single = _is_nearer(np.fmax.reduce(runs), between, later)
    return np.asarray(is_single & (ages > lags[0]) & (ages <= lags[-1] + counts))


def _match_covariate_events(
    history: FloatArray, starts: IntegerArray, factors: Float64Array
) -> np.ndarray:
    """Return [sample, 1]: whether the last level is a covariate's event that ends in the horizon.

    The series' own response may be anything from none to twice the one that history is divided by.
    """
    length = history.shape[1]
    masks = [(np.arange(length) >= starts) == flag for flag in (False, True)]
    earlier, later = (_average_values(history, mask) for mask in masks)
    # A mean would make the ordinary factor look like an event after a span with many promotions.
    old, new = (compute_medians(factors[:, :length], mask & ~np.isnan(history)) for mask in masks)
    ratios = np.maximum(old / new, new / old)
    is_explained = ~_differ_by_ratio(earlier, later, MIN_LEVEL_RATIO * ratios) & (
        2 * starts > length
    )
    has_ended = _is_nearer(factors[:, length:], old, new).any(axis=1, keepdims=True)
    return np.asarray((ratios > MIN_EVENT_RATIO) & is_explained & has_ended)


def _match_seasonal_drops(history: FloatArray, starts: IntegerArray, period: int) -> np.ndarray:
    """Return [sample, 1]: whether the season before has the same drop at the phase of starts: to
    the same mean or median, or by the same factor after a rise, by MIN_EVENT_RATIO."""
    offsets, count = np.arange(history.shape[1]) - starts, period // 3
    masks = [
        (offsets >= first) & (offsets < first + count) & ~np.isnan(history)
        for first in (-count, 0, -period - count, -period)
    ]
    before, after, earlier_before, earlier_after = (_average_values(history, m) for m in masks)
    is_drop = (earlier_before > MIN_LEVEL_RATIO * earlier_after) & (before > after)
    minimum = NEGLIGIBLE_FRACTION * np.minimum(before, earlier_before)
    medians = [np.maximum(compute_medians(history, mask), minimum) for mask in masks[1::2]]
    is_new = _differ_by_ratio(medians[0], medians[1], MIN_EVENT_RATIO)
    is_new &= _differ_by_ratio(after, earlier_after, MIN_EVENT_RATIO)
    is_scaled = ~_differ_by_ratio(after * earlier_before, earlier_after * before, MIN_EVENT_RATIO)
    has_risen = before > MIN_EVENT_RATIO * earlier_after
    ages = np.arange(history.shape[1], 0, -1)
    last, earlier_last = (
        compute_medians(history, (ages > lag) & (ages <= lag + count) & ~np.isnan(history))
        for lag in (0, period)
    )
    # A series has stopped if it stays low in the phases at which the last off-season had ended.
    has_stopped = (offsets[:, -1:] >= count) & (earlier_last > MIN_LEVEL_RATIO * medians[1])
    has_stopped &= last <= MIN_EVENT_RATIO * medians[0]
    return np.asarray(is_drop & (~is_new | is_scaled & has_risen) & ~has_stopped)


def _find_reopenings(history: FloatArray, starts: IntegerArray) -> IntegerArray:
    """Return [sample, 1]: the index after the last zero, or 0 unless history is zero from starts to
    that index and has at least MIN_REOPENED_COUNT nonzero values from there on."""
    indices = np.arange(history.shape[1])
    ends = np.where(history == 0, indices + 1, 0).max(axis=1, keepdims=True)
    has_stopped = _average_values(history, (indices >= starts) & (indices < ends)) == 0
    counts = ((history > 0) & (indices >= ends)).sum(axis=1, keepdims=True)
    return np.asarray(ends * (has_stopped & (counts >= MIN_REOPENED_COUNT)))


def _restore_phases(history: FloatArray, starts: IntegerArray, period: int) -> FloatArray:
    """Return history with NaN before starts, except in the phases that have not occurred since.

    Such a phase gets the new level, times as much of a profile as all its earlier seasons show.
    """
    length = history.shape[1]
    is_later = np.arange(length) >= starts
    earlier = np.where(is_later, np.float32(np.nan), history)
    seasons = np.pad(earlier, ((0, 0), (-length % period, 0)), constant_values=np.nan)
    seasons = seasons.reshape(len(history), seasons.shape[1] // period, period)
    lowest, highest = (reduce(seasons, axis=1) for reduce in (np.fmin.reduce, np.fmax.reduce))
    last_season, is_seen = history[:, -period:], is_later[:, -period:]
    level = _average_values(last_season, is_seen)
    reference = _average_values(highest, is_seen & ~np.isnan(last_season))
    reference[reference == 0] = np.nan
    values = level * np.minimum(np.maximum(reference, lowest), highest) / reference
    values = np.minimum(values, np.maximum(lowest, MAX_PROFILE_RATIO * level))
    is_restored = ~is_seen & ((~np.isnan(seasons)).sum(axis=1) > 1)
    result = np.where(is_later, history, np.float32(np.nan))
    result[:, -period:][is_restored] = values[is_restored]
    return result


def select_lasting_level(
    history: FloatArray, frequency: Frequency, season_length: int, factors: Float64Array | None
) -> FloatArray:
    """Like mask_earlier_levels, but keep the seasonal profile, and mask a temporary level instead.

    factors, [sample, context and horizon], are the covariate effects that history is divided by.
    """
    length = history.shape[1]
    period, min_step_count = _choose_period(frequency, season_length, length)
    if is_monthly := frequency.unit == "month" and frequency.step == 1:
        min_step_count = MIN_MONTH_COUNT
    starts = find_level_starts(history, period, min_step_count)
    if is_monthly or (frequency.unit == "second" and frequency.step == WEEK):
        starts *= ~_match_seasonal_drops(history, starts, period)
    if period + min_step_count <= length < 3 * period and period == season_length:
        starts = np.maximum(starts, _find_outage_ends(history, period))
    if not len(rows := np.flatnonzero(starts)):
        return history
    values, starts, is_temporary = history[rows], starts[rows], np.zeros((len(rows), 1), bool)
    is_earlier = np.arange(length) < starts
    earlier = np.where(is_earlier, values, np.float32(np.nan))
    earlier_starts = find_level_starts(earlier, period, min_step_count)
    earlier_starts *= ~_match_random_zeros(earlier, earlier_starts, period)
    earlier[np.arange(length) < earlier_starts] = np.nan
    if is_daily(frequency):
        is_temporary |= _match_monthly_peaks(values, starts, frequency.week_length)
    last_levels = np.where(is_earlier, earlier, values)
    if factors is not None:
        is_temporary |= _match_covariate_events(last_levels, starts, factors[rows])
    result = history.copy()
    selected = np.where(is_temporary, earlier, _restore_phases(values, starts, period))
    if is_daily(frequency):
        is_unchanged = _match_ended_peaks(values, starts, frequency.week_length)
        selected = np.where(is_unchanged, values, selected)
    elif is_monthly:
        ends = _find_reopenings(values, starts)
        selected = np.where(ends > 0, np.where(np.arange(length) < ends, np.nan, values), selected)
    result[rows] = np.where(_match_random_zeros(last_levels, starts, period), last_levels, selected)
    return result
