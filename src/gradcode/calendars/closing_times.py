"""Tells whether the last day of a table ends earlier than its other days. No I/O.

A TimeSummary is rounded to days or hours, so one row would make such a day look complete.
"""

from collections.abc import Iterable

import numpy as np
from msgspec import Struct

from gradcode.calendars.frequency import DAY, HOUR, IntegerArray
from gradcode.calendars.timestamps import (
    MAX_OFFSET_AGE,
    convert_to_instants,
    get_clock_times,
    get_offset_codes,
    get_resolution,
    match_concurrent_ends,
)


class ClosingTimes(Struct, frozen=True, array_like=True):
    """A function of the set of timestamps that have a target. None of its values is rounded."""

    last_timestamps: dict[int, int] = {}  # By offset code.
    latest_seconds: dict[int, int] = {}  # By offset code and weekday: the latest time of day.


def get_cycle_length(frequency_name: str) -> int:
    """Sums of an hour use the time within the hour in place of the time of day."""
    return HOUR if frequency_name == "hour" else DAY


def _split_timestamps(
    timestamps: IntegerArray, frequency_name: str
) -> tuple[IntegerArray, IntegerArray]:
    """Return the keys and the values of ClosingTimes.latest_seconds."""
    times, cycle_length = get_clock_times(timestamps), get_cycle_length(frequency_name)
    weekdays = times // DAY % 7 * (cycle_length == DAY)
    return get_offset_codes(timestamps) * 7 + weekdays, times % cycle_length


def _find_maxima(keys: IntegerArray, values: IntegerArray) -> dict[int, int]:
    return {int(key): int(values[keys == key].max()) for key in np.flatnonzero(np.bincount(keys))}


def find_closing_times(timestamps: IntegerArray, frequency_name: str) -> ClosingTimes:
    return ClosingTimes(
        _find_maxima(get_offset_codes(timestamps), timestamps),
        _find_maxima(*_split_timestamps(timestamps, frequency_name)),
    )


def merge_closing_times(parts: Iterable[ClosingTimes]) -> ClosingTimes:
    """Of the sorted items with one key, a dict keeps the greatest."""
    items = list(parts)
    return ClosingTimes(
        dict(sorted(item for part in items for item in part.last_timestamps.items())),
        dict(sorted(item for part in items for item in part.latest_seconds.items())),
    )


def list_early_ends(
    closing: ClosingTimes, target_timestamps: IntegerArray, frequency_name: str
) -> IntegerArray:
    """Return the last timestamp of each time zone that has had a later row on that weekday."""
    ends = np.array(list(closing.last_timestamps.values()), np.int64)
    if not len(ends):
        return ends
    instants, resolution = convert_to_instants(ends), get_resolution(frequency_name)
    is_current = instants == instants.max()
    if get_cycle_length(frequency_name) == DAY:
        is_concurrent = match_concurrent_ends(ends, target_timestamps, resolution)
        is_current |= is_concurrent & (instants.max() - instants < MAX_OFFSET_AGE)
    keys, seconds = _split_timestamps(ends, frequency_name)
    advances = np.array([closing.latest_seconds[key] for key in keys.tolist()]) - seconds
    # A daily row that is stored in UTC is an hour earlier in summer.
    is_regular = (advances == 0) | ((advances == HOUR) & (resolution == DAY))
    return ends[is_current & ~is_regular]
