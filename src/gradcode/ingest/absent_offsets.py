"""Refuses times without a UTC offset among times that count as instants. No I/O."""

import numpy as np
from msgspec import UNSET

from gradcode.calendars.calendar_inference import TimestampError
from gradcode.calendars.frequency import DAY, HOUR, Frequency, IntegerArray
from gradcode.calendars.time_converter import TimeConverter
from gradcode.calendars.timestamps import get_clock_times, get_utc_offsets, match_utc_offsets
from gradcode.dataset.manifest import Manifest
from gradcode.errors import DatasetError

MAX_SEASON_SECONDS = 245 * DAY  # Between two changes of a clock that has daylight saving.
LAST_SKIPPED_TIME = 3 * HOUR  # The start of the hour that daylight saving skips, in any zone.


def check_absent_offsets(timestamps: IntegerArray, frequency: Frequency, is_append: bool) -> None:
    """Raise TimestampError for one of a table's timestamps. Alone, a table may have no offset."""
    has_offset = match_utc_offsets(timestamps)
    if (
        frequency.utc_offset is not UNSET
        and not has_offset.all()
        and (is_append or has_offset.any())
    ):
        raise TimestampError(
            timestamps[has_offset.argmin()],
            "has no UTC offset, but the other rows have several and count as instants; add the "
            "offset, as in 2025-10-31T08:00+01:00",
        )


def _has_first_offset(times: IntegerArray, timestamps: IntegerArray, frequency: Frequency) -> bool:
    """Return whether the clock times without an offset can all have the first of timestamps."""
    known = timestamps[match_utc_offsets(timestamps)]
    offsets = get_utc_offsets(known, 0)
    if np.ptp(offsets) > HOUR or TimeConverter(frequency, known).has_several_zones:
        return False
    last_time = get_clock_times(known)[np.argmax(offsets != offsets[0]) - 1]  # Before the change.
    return bool(times[-1] <= last_time and times[-1] - times[0] <= MAX_SEASON_SECONDS)


def check_stored_offsets(
    stored_timestamps: IntegerArray, timestamps: IntegerArray, base: Manifest, frequency: Frequency
) -> None:
    """Refuse to give one offset to stored rows without any, if they may have had several.

    Format 1 dropped the offsets of its tables. timestamps are those of the appended table.
    """
    is_converted = base.frequency.utc_offset is UNSET and frequency.utc_offset is not UNSET
    has_offsets = bool(match_utc_offsets(timestamps).any())
    is_hourly = frequency.unit == "second" and frequency.step <= HOUR and not frequency.slots
    may_be_converted = base.format_version == 1 and has_offsets and is_hourly
    times = get_clock_times(stored_timestamps[~match_utc_offsets(stored_timestamps)])
    if not (len(times) and (is_converted or may_be_converted)):
        return
    hours = np.unique(times // HOUR)
    skipped_times = (hours[:-1][np.diff(hours) == 2] + 1) * HOUR % DAY
    all_timestamps = np.union1d(stored_timestamps, timestamps)
    if (is_converted and not _has_first_offset(times, all_timestamps, frequency)) or (
        skipped_times <= LAST_SKIPPED_TIME
    ).any():
        raise DatasetError(
            "the table has UTC offsets, but the dataset has rows without them that may span time "
            "zones or a change of daylight saving; release 0.1.0 stored no offsets. Run `gradcode "
            "prepare` on all tables, with their offsets and without --append"
        )
