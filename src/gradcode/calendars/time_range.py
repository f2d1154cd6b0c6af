"""Finds dates that lie far from all others, and incomplete first and last periods."""

from datetime import date

import numpy as np

from gradcode.calendars.calendar_inference import TimestampError, find_exact_calendar
from gradcode.calendars.closing_times import ClosingTimes, get_cycle_length, list_early_ends
from gradcode.calendars.frequency import (
    DAY,
    NAMED_FREQUENCIES,
    Frequency,
    IntegerArray,
)
from gradcode.calendars.timestamps import TimeSummary, convert_to_times, get_clock_times
from gradcode.errors import InputError, UnsupportedTableError
from gradcode.schema.config import DataConfig

MIN_OUTLIER_GAP = 60 * DAY
MIN_OUTLIER_STEPS = 12
MIN_DATE_COUNT = 8  # Fewer dates show no typical spacing.


def check_outliers(summary: TimeSummary, config: DataConfig) -> None:
    """Raise TimestampError for a few dates that a long gap separates from the other dates."""
    if config.time_format == "integer":
        return
    days, first_indices = np.unique(get_clock_times(summary.timestamps) // DAY, return_index=True)
    if len(days) < MIN_DATE_COUNT:
        return
    gaps = np.diff(days) * DAY
    threshold = max(MIN_OUTLIER_GAP, MIN_OUTLIER_STEPS * float(np.median(gaps)))
    clusters = np.cumsum(np.r_[0, gaps > threshold])
    sizes = np.bincount(clusters)[clusters]
    # The longer the gap, the more dates it may separate.
    for max_size, min_gap in ((max(len(days) // 50, 1), 0), (len(days) // 4, 3653 * DAY)):
        is_main = (sizes > max_size) | (sizes == sizes.max())
        main_days = days[is_main]
        limit = max(min_gap, 5 * DAY * np.diff(main_days).max(initial=0))
        distances = np.maximum(main_days[0] - days, days - main_days[-1]) * DAY
        if distances.max() > max(limit, (config.max_gap_days or 0) * DAY):
            first, last = main_days[[0, -1]].astype("datetime64[D]")
            day_count = distances.max() // DAY
            raise TimestampError(
                summary.timestamps[first_indices[distances.argmax()]],
                f"is {day_count} days away from the other dates, {first} to {last}; correct the "
                f"row, or set data.max_gap_days = {day_count} if it is right",
            )


def _find_period_bounds(time: int, frequency: Frequency) -> list[int]:
    """Return the start and the stop of the period that contains time."""
    grid = Frequency(frequency.unit, frequency.step, frequency.offset)
    return list(grid.compute_times(grid.compute_periods(np.array([time])) + np.arange(2)).tolist())


def parse_declared_bounds(config: DataConfig, key: str, row_time: int) -> list[int]:
    """Return the bounds of the date that key gives, or of the named period around row_time."""
    if not (text := getattr(config, key)):
        return []
    if text in NAMED_FREQUENCIES:
        return _find_period_bounds(row_time, NAMED_FREQUENCIES[text])
    try:
        start = (date.fromisoformat(text) - date(1970, 1, 1)).days * DAY
    except ValueError:
        raise InputError(
            f"data.{key} = {text!r} is neither a date, such as 2025-10-31, nor one of "
            + ", ".join(NAMED_FREQUENCIES)
        ) from None
    return [start, start + DAY]


def _find_covered_bounds(times: IntegerArray, frequency: Frequency) -> list[int]:
    """Return the start and the stop of the range in which no further row of times is due."""
    if len(np.unique(frequency.compute_indices(times))) == len(times):  # Each labels its period.
        return [_find_period_bounds(times[index], frequency)[index] for index in (0, -1)]
    calendar = find_exact_calendar(times)
    indices = calendar.compute_indices(times[[0, -1]]) + np.array([-1, 1])
    previous_time, next_time = calendar.compute_times(indices).tolist()
    return [previous_time + 1, next_time]


def find_incomplete_periods(
    summary: TimeSummary,
    frequency: Frequency,
    config: DataConfig,
    closing: ClosingTimes,
    last_converted_time: int | None = None,
) -> tuple[int | None, tuple[int, ...]]:
    """Return the index of the first period, and those of the last, unless the table covers them.

    Two last periods are incomplete if the table ends on different dates in two time zones.

    Up to last_converted_time, summary has only the start of each period, as format 1 stored it.
    """
    if not (config.frequency and config.duplicates == "sum" and len(summary.target_timestamps)):
        return None, ()
    times = np.unique(convert_to_times(summary.target_timestamps, frequency))
    start, stop = _find_covered_bounds(times, frequency)
    if last_converted_time is not None and times[-1] > last_converted_time:
        calendar = find_exact_calendar(times[times > last_converted_time])
        stop = int(calendar.compute_times(calendar.compute_indices(times[-1:]) + 1)[0])
    start = min([start, *parse_declared_bounds(config, "first_complete", times[0])])
    declared_stops = parse_declared_bounds(config, "last_complete", times[-1])[1:]
    indices = np.unique(frequency.compute_indices(times))
    if len(indices) < len(times):  # Otherwise each time labels its period.
        ends = list_early_ends(closing, summary.target_timestamps, config.frequency)
        cycle_length = get_cycle_length(config.frequency)
        for end in convert_to_times(ends, frequency).tolist():
            if max(declared_stops, default=end) < end - end % cycle_length + cycle_length:
                stop = min(stop, end)
    stop = max([stop, *declared_stops])
    first = int(indices[0]) if start > _find_period_bounds(times[0], frequency)[0] else None
    last = tuple(
        int(index)
        for index, time in zip(indices[-2:], frequency.compute_times(indices[-2:]), strict=True)
        if stop < _find_period_bounds(time, frequency)[1]
    )
    if {first, *last}.issuperset(indices.tolist()):
        raise UnsupportedTableError(
            f"the rows from {' to '.join(frequency.format_times(times[[0, -1]]))} cover no whole "
            f"{config.frequency}; add rows, or set data.first_complete and data.last_complete to "
            f'"{config.frequency}" if no row is absent'
        )
    return first, last
