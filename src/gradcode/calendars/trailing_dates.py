"""Finds a few rows that are dated after the end of all others, such as bookings. No I/O.

They move the end of the dataset, so that the days before them count as days without demand.
"""

from collections.abc import Mapping

import numpy as np
from msgspec import Struct

from gradcode.calendars.calendar_inference import TimestampError
from gradcode.calendars.day_bounds import has_long_sums
from gradcode.calendars.frequency import DAY, NAMED_FREQUENCIES, Frequency, IntegerArray
from gradcode.calendars.time_range import parse_declared_bounds
from gradcode.calendars.timestamps import get_clock_times
from gradcode.schema.config import DataConfig

SPARSE_DAY_RATIO = 10  # A sparse day has at most the usual number of rows over this.
MAX_HOLIDAY_DAY_COUNT = 6
MAX_SPARSE_STEP_COUNT = 3
YEAR_DAY_COUNT, MAX_SEASON_SHIFT_DAYS = 365, 28


class StoredDays(Struct, frozen=True):
    last_day: int  # Of a target.
    daily_row_count: float  # An estimate, which may be too low.


def depends_on_last_date(config: DataConfig) -> bool:
    """Return whether a later row turns absent rows into zeros, or completes a period's sum."""
    return config.time_format != "integer" and (config.missing == "zero" or has_long_sums(config))


def _find_declared_end(
    days: IntegerArray, counts: IntegerArray, usual_count: float, config: DataConfig
) -> int | None:
    """Return the date of data.last_complete, if the table reaches it and is sparse after it."""
    if not config.last_complete or config.last_complete in NAMED_FREQUENCIES:
        return None
    day = parse_declared_bounds(config, "last_complete", 0)[0] // DAY
    if not days[0] <= day < days[-1] - 1:
        return None
    step = np.median(np.diff(days[days <= day])) if (days <= day).sum() > 1 else 1
    expected_count = usual_count * (days[-1] - day) / step
    return day if counts[days > day].sum() * SPARSE_DAY_RATIO <= expected_count else None


def _find_usual_end(
    busy_days: IntegerArray, last_day: int, stored: StoredDays | None
) -> int | None:
    """Return the last day that is stored or not sparse, if last_day is too long after it."""
    end = max([*busy_days[-1:].tolist(), *([stored.last_day] if stored else [])])
    gaps = np.diff(busy_days)
    limit = max(MAX_HOLIDAY_DAY_COUNT, MAX_SPARSE_STEP_COUNT * np.median(gaps) if len(gaps) else 0)
    is_same_season = np.abs(end - YEAR_DAY_COUNT - busy_days[:-1]) <= MAX_SEASON_SHIFT_DAYS
    return int(end) if last_day - end > max(limit, gaps[is_same_season].max(initial=0)) else None


def estimate_daily_row_count(row_counts: Mapping[int, int]) -> float:
    """Return the median of the last year's row_counts, without the last day."""
    counts = [count for _, count in sorted(row_counts.items())][:-1][-YEAR_DAY_COUNT:]
    return float(np.median(counts or 0))


def check_trailing_dates(
    row_counts: Mapping[int, int],
    timestamps: IntegerArray,
    stored: StoredDays | None,
    config: DataConfig,
    frequency: Frequency,
) -> None:
    """Raise TimestampError for the last of timestamps, those of a table's targets.

    row_counts has the number of these targets by day.
    """
    if not row_counts or (stored and max(row_counts) <= stored.last_day):
        return
    days, counts = np.array(sorted(row_counts.items())).T
    usual_count = estimate_daily_row_count(row_counts)
    if stored:  # Most dates of a night's table may be those of bookings.
        next_counts = counts[np.abs(days - stored.last_day) <= MAX_HOLIDAY_DAY_COUNT]
        usual_count = max(usual_count, stored.daily_row_count, next_counts.max(initial=0))
    end = _find_declared_end(days, counts, usual_count, config)
    if end is None:
        end = _find_usual_end(days[counts * SPARSE_DAY_RATIO > usual_count], days[-1], stored)
    if end is None:
        return
    # Without sums, series may lie on different days of one time step.
    is_same_step = not np.ptp(frequency.compute_indices(np.array([end, days[-1]]) * DAY))
    is_allowed = is_same_step and not (config.duplicates == "sum" and config.frequency)
    if (day_count := days[-1] - end) > (config.max_gap_days or 0) and not is_allowed:
        raise TimestampError(
            timestamps[get_clock_times(timestamps).argmax()],
            f"is {day_count} days after {np.datetime64(end, 'D')}, where all but "
            f"{counts[days > end].sum():,} of the rows end, so the days between would count as "
            "days without demand; correct or remove the later rows, or set data.max_gap_days = "
            f"{day_count} if those days had no other rows",
        )
