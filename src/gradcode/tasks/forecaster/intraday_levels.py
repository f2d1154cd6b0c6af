"""Follows a change of level in a context of about one week, which shows no weekday twice.

Only forecasts read this far back; training does not (journal/design/level-changes.md).
"""

import numpy as np

from gradcode.calendars.frequency import DAY, Frequency
from gradcode.schema.task import FloatArray
from gradcode.tasks.forecaster.levels import MIN_STEP_COUNT, compute_medians, find_level_starts

LOOKBACK_WEEK_COUNT = 8  # The default context of a daily table.


def choose_lookback_length(frequency: Frequency, context_length: int) -> int:
    """Return the time steps that rescale_earlier_levels reads, or 0 if it does not apply.

    It applies to a context that can hold a change of level, but is too short to detect it.
    """
    day_length, week_length = frequency.season_length, frequency.week_length
    if frequency.step >= DAY or day_length >= week_length:
        return 0
    min_length = MIN_STEP_COUNT * (week_length / 7)
    is_ambiguous = min_length < context_length < week_length + min_length
    return LOOKBACK_WEEK_COUNT * week_length * is_ambiguous


def _average_days(lookback: FloatArray, day_length: int) -> np.ndarray:
    """Return [sample, day]: the mean of the present values, or NaN without any."""
    days = lookback.reshape(len(lookback), -1, day_length)
    counts = (~np.isnan(days)).sum(axis=2)
    return np.asarray(np.nansum(days, axis=2) / np.where(counts, counts, np.nan))


def rescale_earlier_levels(
    history: FloatArray, lookback: FloatArray, frequency: Frequency
) -> FloatArray:
    """Return history at the last level of lookback's daily means. Both end at the origin.

    Masking would remove the only values of some weekdays. Zeros before a launch stay.
    """
    day_length, week_length = frequency.season_length, frequency.week_length
    means, day_count = _average_days(lookback, day_length), week_length // day_length
    starts = find_level_starts(means, day_count, MIN_STEP_COUNT)
    # The change lies inside the day with the offset -1 or 0.
    offsets = np.arange(means.shape[1]) - starts
    earlier_means = np.roll(means, day_count, axis=1)
    is_compared = (offsets > 0) & (offsets < day_count - 1) & ~np.isnan(means + earlier_means)
    later, earlier = (np.where(is_compared, m, 0).sum(axis=1) for m in (means, earlier_means))
    has_change = (starts[:, 0] >= day_count) & (earlier > 0) & ~(lookback < 0).any(axis=1)
    ratios = np.divide(later, earlier, np.ones_like(later), where=has_change)[:, None]
    length, rescaled = history.shape[1], (history * ratios).astype(np.float32)
    expected = lookback[:, -length - week_length : -week_length] * ratios
    is_nearer = np.abs(rescaled - expected) <= np.abs(history - expected)
    offsets = offsets.repeat(day_length, axis=1)[:, -length:]
    return np.where((offsets < -1) | (offsets <= 0) & is_nearer, rescaled, history)


def _raise_earlier_weeks(magnitudes: FloatArray, frequency: Frequency) -> np.ndarray:
    """Return magnitudes with each lower week at the last one's level, the median of its nonzero
    daily means, and with NaN on the days before the first nonzero one."""
    day_length, week_length = frequency.season_length, frequency.week_length
    means = _average_days(magnitudes, day_length)
    weeks = means.reshape(-1, week_length // day_length)
    levels = compute_medians(weeks, weeks > 0).reshape(len(means), -1)
    ratios = np.fmax(levels[:, -1:] / levels, 1).repeat(week_length, axis=1)
    has_begun = ((means > 0).cumsum(axis=1) > 0).repeat(day_length, axis=1)
    return np.where(has_begun, magnitudes * ratios, np.nan)


def find_weekly_peaks(lookback: FloatArray, length: int, frequency: Frequency) -> np.ndarray:
    """Return a mask of the last length time steps: those whose value is at most twice that of the
    same time in most of the earlier weeks, at the current level."""
    magnitudes = _raise_earlier_weeks(np.abs(lookback), frequency)
    lags = range(frequency.week_length, lookback.shape[1] - length + 1, frequency.week_length)
    earlier = np.stack([magnitudes[:, -length - lag : -lag] for lag in lags])
    counts = (2 * earlier >= magnitudes[:, -length:]).sum(axis=0)
    return np.asarray(2 * counts > (~np.isnan(earlier)).sum(axis=0))
