"""The first and the last hour of each day that has a target, for each UTC offset. No I/O.

For sums of a week or more, a TimeSummary has only the days, and so cannot show that a table
starts or ends within one.
"""

import numpy as np

from gradcode.calendars.frequency import DAY, HOUR, NAMED_FREQUENCIES, IntegerArray
from gradcode.calendars.timestamps import (
    get_clock_times,
    get_resolution,
    pack_timestamps,
    round_timestamps,
)
from gradcode.schema.config import DataConfig


def has_long_sums(config: DataConfig) -> bool:
    """Return whether config sums periods of a week or more."""
    return config.duplicates == "sum" and get_resolution(config.frequency) == DAY


def find_day_bounds(timestamps: IntegerArray) -> IntegerArray:
    """The result for a union of results equals that for the union of their timestamps."""
    hours = np.unique(round_timestamps(timestamps, "day"))
    days = round_timestamps(hours, "week")
    firsts, lasts = (hours[::i][np.unique(days[::i], return_index=True)[1]] for i in (1, -1))
    return np.union1d(firsts, lasts)


def has_times_of_day(day_bounds: IntegerArray) -> bool:
    """Otherwise the rows have dates, each of which stands for its whole day."""
    return bool((get_clock_times(day_bounds) % DAY >= HOUR).any())


def extend_to_declared_days(timestamps: IntegerArray, config: DataConfig) -> IntegerArray:
    """Add the starts and the ends of the days of timestamps, if config declares them complete."""
    days, parts = round_timestamps(timestamps, "week"), [timestamps]
    for name, seconds in ((config.first_complete, 0), (config.last_complete, DAY - 1)):
        if name in NAMED_FREQUENCIES and get_resolution(name) >= HOUR:
            parts.append(days + pack_timestamps(seconds))
    return np.concatenate(parts)
