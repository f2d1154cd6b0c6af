"""Converts the timestamps of another source, such as a covariate table, to time indices. No I/O.

The rows of a history define its calendar, and timestamps.compute_time_indices gives their indices.
Another source may use another UTC offset, or none, so its times first move to the history's clock.
"""

import numpy as np
from msgspec import UNSET

from gradcode.calendars.calendar_inference import TimestampError
from gradcode.calendars.frequency import DAY, HOUR, Frequency, IntegerArray
from gradcode.calendars.timestamps import (
    convert_to_instants,
    convert_to_times,
    get_clock_times,
    get_utc_offsets,
    match_utc_offsets,
    pack_timestamps,
)

# One zone changes its offset at most twice in this many seconds. Rounded timestamps can show one
# change as three.
MIN_ZONE_PERIOD = 21 * DAY
MAX_CHANGE_COUNT = 3
# In UTC, for the zones east of London that have daylight saving.
EASTERN_SUMMER_MIDNIGHTS = tuple(int(hour * HOUR) for hour in (11, 13, 13.5, 20, 21, 22))


def _find_nearest(sorted_values: IntegerArray, values: IntegerArray) -> IntegerArray:
    """Return the index of the nearest item of sorted_values for each of values."""
    midpoints = (sorted_values[1:] + sorted_values[:-1]) // 2
    return midpoints.searchsorted(values)


def are_midnights(timestamps: IntegerArray) -> bool:
    return not (get_clock_times(timestamps) % DAY).any()


class TimeConverter:
    """history_timestamps are the distinct timestamps of the rows of a dataset with frequency.

    The methods take all timestamps of one source, and raise TimestampError for an ambiguous one.
    """

    def __init__(self, frequency: Frequency, history_timestamps: IntegerArray) -> None:
        self.frequency, self.history_timestamps = frequency, history_timestamps
        self._is_intraday = frequency.unit == "second" and frequency.step < DAY
        self._has_whole_days = frequency.unit == "second" and frequency.step % DAY == 0
        self._times_of_day = np.unique(get_clock_times(history_timestamps) % DAY)
        timestamps = history_timestamps[match_utc_offsets(history_timestamps)]
        timestamps = timestamps[np.argsort(convert_to_instants(timestamps), kind="stable")]
        self._instants = convert_to_instants(timestamps)
        self._offsets = get_utc_offsets(timestamps, 0)
        changes = self._instants[1:][np.diff(self._offsets) != 0]
        durations = changes[MAX_CHANGE_COUNT:] - changes[:-MAX_CHANGE_COUNT]
        self.has_several_zones = bool((durations < MIN_ZONE_PERIOD).any())

    def find_utc_offsets(self, instants: IntegerArray) -> IntegerArray:
        """Return the offset of the history's nearest row, or else frequency.utc_offset."""
        if self.has_several_zones or not len(self._offsets):
            return np.full_like(instants, self.frequency.utc_offset or 0)
        return self._offsets[_find_nearest(self._instants, instants)]

    def _has_history_zone(self, timestamps: IntegerArray) -> bool:
        """Return whether timestamps, which have offsets, have the history's where it is known."""
        instants, offsets = convert_to_instants(timestamps), get_utc_offsets(timestamps, 0)
        if self.has_several_zones:
            return bool(np.isin(offsets, self._offsets).all())
        distances = np.abs(instants - self._instants[_find_nearest(self._instants, instants)])
        is_known = distances <= max(distances.min(), HOUR // 2)
        return bool((offsets == self.find_utc_offsets(instants))[is_known].all())

    def _move_to_history_clock(self, timestamps: IntegerArray) -> IntegerArray:
        instants = convert_to_instants(timestamps)
        offsets = self.find_utc_offsets(instants)
        return pack_timestamps(instants + offsets, offsets)

    def _add_history_offsets(self, timestamps: IntegerArray) -> IntegerArray:
        """Return timestamps, which have no offsets, with those of the history."""
        if self.has_several_zones:
            raise TimestampError(
                timestamps[0],
                "has no UTC offset, but the history has several time zones; add the offset, as "
                "in 2025-10-31T00:00+01:00",
            )
        times = get_clock_times(timestamps)
        # The second lookup is exact, except in the hour that a change of the clock repeats.
        return pack_timestamps(
            times, self.find_utc_offsets(times - self.find_utc_offsets(times - self._offsets[-1]))
        )

    def _undo_clock_changes(self, timestamps: IntegerArray, time_of_day: int) -> IntegerArray:
        """Move all timestamps to time_of_day, if only an unknown change of the clock is between.

        They are on the history's clock, whose offset is unknown outside the history.
        """
        errors = (get_clock_times(timestamps) - time_of_day + DAY // 2) % DAY - DAY // 2
        instants = convert_to_instants(timestamps)
        is_outside = (instants < self._instants[0]) | (instants > self._instants[-1])
        is_explained = (errors == 0) | (is_outside & (np.abs(errors) == HOUR))
        return timestamps - pack_timestamps(errors) if is_explained.all() else timestamps

    def _convert_offsets(self, timestamps: IntegerArray) -> IntegerArray:
        """Return timestamps, which have offsets, on the clock that the history is written in."""
        follows_clock = bool(self.frequency.slots) or not self._is_intraday
        if (follows_clock or self.has_several_zones) and self._has_history_zone(timestamps):
            return timestamps
        converted = self._move_to_history_clock(timestamps)
        if not self._is_intraday and are_midnights(timestamps):
            is_same_time = np.isin(get_clock_times(converted) % DAY, self._times_of_day).all()
            has_one_time = len(self._times_of_day) <= 2  # Two if it is stored in UTC.
            if not (is_same_time and has_one_time) or self.has_several_zones:
                return timestamps
        if self.has_several_zones:
            is_known = np.isin(get_utc_offsets(timestamps, 0), self._offsets)
            raise TimestampError(
                timestamps[is_known.argmin()],
                "has a UTC offset that none of the history's time zones has; write it in the "
                "local time of its series",
            )
        if not self._is_intraday and len(self._times_of_day) == 1:
            return self._undo_clock_changes(converted, int(self._times_of_day[0]))
        return converted

    def localize_timestamps(self, timestamps: IntegerArray) -> IntegerArray:
        """Return timestamps as the history would have written them."""
        if not len(self._offsets):
            return timestamps
        has_offset, result = match_utc_offsets(timestamps), timestamps.copy()
        if self.frequency.utc_offset is UNSET:
            if has_offset.any():
                result[has_offset] = self._convert_offsets(timestamps[has_offset])
            return result
        if not has_offset.all():
            result[~has_offset] = self._add_history_offsets(timestamps[~has_offset])
        return result if self.has_several_zones else self._move_to_history_clock(result)

    def convert_timestamps(self, timestamps: IntegerArray) -> IntegerArray:
        """Return the time of each instant for the methods of frequency, such as compute_indices."""
        return convert_to_times(self.localize_timestamps(timestamps), self.frequency)

    def are_dates(self, timestamps: IntegerArray) -> bool:
        """Return whether all timestamps are midnights, as written or on the history's clock."""
        if self.frequency.unit == "integer":
            return False
        if are_midnights(timestamps) or not len(self._offsets):
            return are_midnights(timestamps)
        local = self.localize_timestamps(timestamps)
        if match_utc_offsets(timestamps).all() and not (get_clock_times(local) % DAY).all():
            local = self._undo_clock_changes(local, 0)
        return are_midnights(local)

    def _has_period_end_rows(self) -> bool:
        """Return whether the date after a row's own may lie in another period."""
        frequency, times = self.frequency, get_clock_times(self.history_timestamps)
        if frequency.unit != "month":
            return self._has_whole_days and bool(frequency.has_shifts)
        return bool(
            (frequency.compute_periods(times + DAY) > frequency.compute_periods(times)).any()
        )

    def _check_history_dates(self, date: int) -> None:
        """Refuse a date if the history has evenings in UTC that follow another zone's clock."""
        is_utc = len(self._offsets) > 0 and not self._offsets.any()
        times = self._times_of_day
        if is_utc and np.diff(times).tolist() == [HOUR] and times[0] in EASTERN_SUMMER_MIDNIGHTS:
            raise TimestampError(
                date,
                "is a date, but the history has local times in UTC, which may be the midnights "
                "of the next date; use the history's timestamps, or write the history in local "
                "time",
            )

    def convert_to_step_times(self, timestamps: IntegerArray, are_dates: bool) -> IntegerArray:
        """Like convert_timestamps, but only the date counts if the time steps are whole days."""
        times, start = self.convert_timestamps(timestamps), self.frequency.offset % DAY
        if are_dates and len(times) and not (times % DAY).any() and self._has_period_end_rows():
            self._check_history_dates(int(timestamps[0]))
        if not (self._has_whole_days and len(times)):
            return times
        if not (self.frequency.has_shifts and (self._times_of_day < start).any()):
            return times - times % DAY + start
        # The history's rows lie on both sides of midnight. A date is in the period of its noon.
        times = times + DAY // 2 * (are_dates and not (times % DAY).any())
        return times - (times - start) % DAY

    def _find_next_midnights(self, dates: IntegerArray) -> IntegerArray:
        """Return the time at which each date ends: after 23 or 25 hours if the clock changes."""
        local_dates = self.localize_timestamps(dates)
        if len(self._offsets) and not self.has_several_zones and are_midnights(local_dates):
            return self.convert_timestamps(pack_timestamps(get_clock_times(local_dates) + DAY))
        return convert_to_times(local_dates + pack_timestamps(DAY), self.frequency)

    def compute_index_bounds(
        self, timestamps: IntegerArray, are_dates: bool
    ) -> tuple[IntegerArray, IntegerArray]:
        """Return the start and the stop of the time indices that each timestamp covers.

        With are_dates, it covers all time steps that start on its day. Otherwise it covers the
        step that contains it. Outside frequency.slots, its start and its stop are equal.
        """
        frequency, times = self.frequency, self.convert_to_step_times(timestamps, are_dates)
        if not (are_dates and self._is_intraday):
            starts = frequency.compute_indices(times)
            return starts, starts + frequency.match_slots(times)
        starts, stops = (
            frequency.compute_indices(bounds + frequency.step - 1)
            for bounds in (times, self._find_next_midnights(timestamps))
        )
        return starts, stops
