"""Finds the incomplete period of rows that recur on some days of each month, such as 1 to 20."""

import numpy as np

from gradcode.calendars.frequency import (
    DAY,
    Frequency,
    IntegerArray,
    convert_to_months,
    convert_to_seconds,
)

REFERENCE_MONTH_COUNT = 12
MIN_MONTH_COUNT = 3
MAX_CHANCE_PROBABILITY = 1e-3  # That random dates leave as many consecutive days unused.
MIN_REFERENCE_FRACTION = 0.75
_DAYS_PER_MONTH = 365.25 / 12


def _split_dates(dates: IntegerArray) -> tuple[IntegerArray, IntegerArray]:
    """Return the month and the zero-based day of the month. dates count days since the epoch."""
    months = convert_to_months(dates * DAY)
    return months, dates - convert_to_seconds(months) // DAY


def _avoids_part_of_month(days: IntegerArray) -> bool:
    """Return whether days, one for each date, omit more consecutive days than chance would."""
    used_days = np.unique(days)
    unused_count = max(np.diff(used_days, append=used_days[0] + _DAYS_PER_MONTH).max() - 1, 0)
    probability = _DAYS_PER_MONTH * (1 - unused_count / _DAYS_PER_MONTH) ** len(days)
    return bool(unused_count >= 2 and probability < MAX_CHANCE_PROBABILITY)


def _is_usual(occurs: np.ndarray) -> bool:
    return len(occurs) >= 2 and bool(occurs.mean() >= MIN_REFERENCE_FRACTION)


def lacks_monthly_rows(
    times: IntegerArray, stop: int, frequency: Frequency, direction: int
) -> bool | None:
    """Return whether rows are due from times[-1] to stop, or None if they follow no such pattern.

    With a direction of -1, times and stop are negated, and the result is about the first period.
    """
    if frequency.unit != "month":
        return None
    dates = np.unique(direction * times // DAY)[::direction]
    months, days = _split_dates(dates)
    ages = np.abs(months - months[-1])
    is_recent = ages <= REFERENCE_MONTH_COUNT
    recent_ages, date_counts = np.unique(ages[is_recent], return_counts=True)
    if len(recent_ages) < MIN_MONTH_COUNT or not _avoids_part_of_month(days[is_recent]):
        return None
    final_date = direction * (stop - 1) // DAY
    due_dates = np.arange(dates[-1], final_date, direction) + direction
    due_months, due_days = _split_dates(due_dates)
    lags = np.arange(frequency.step, ages[0] + 1, frequency.step)[:REFERENCE_MONTH_COUNT]
    due_month_counts = np.unique(np.abs(due_months[due_months != months[-1]] - months[-1]))
    if _is_usual(np.isin(lags[:, None] - due_month_counts, ages).sum(axis=1) > 0):
        return True
    # A month with the usual number of dates is complete, even if they lie early in it.
    is_due = np.isin(due_days, days[is_recent]) & np.isin(due_dates % 7, dates[is_recent] % 7)
    if not is_due[due_months == months[-1]].any() or date_counts[0] >= np.median(date_counts[1:]):
        return False
    return _is_usual(np.isin(recent_ages[1:], ages[direction * (days - days[-1]) > 0]))
