"""Counts a dataset's nonzero rows by the hour of the week, which its sums do not show. No I/O."""

from collections.abc import Iterable

import numpy as np
from msgspec import Struct

from gradcode.calendars.frequency import DAY, HOUR, WEEK, IntegerArray

MIN_DAY_COUNT = 20  # The appends to a dataset of an earlier release begin with one weekday.


class WeeklyProfile(Struct, frozen=True, array_like=True):
    row_counts: tuple[int, ...] = (0,) * (WEEK // HOUR)  # From the start of a Thursday.
    days: tuple[int, ...] = ()  # The latest MIN_DAY_COUNT of those that have been counted.

    def get_row_counts(self) -> IntegerArray:
        """Return an array of [weekday, hour], or zeros if too few days have been counted."""
        return np.reshape(self.row_counts, (7, -1)) * (len(self.days) >= MIN_DAY_COUNT)


def compute_weekly_profile(clock_times: IntegerArray, row_counts: IntegerArray) -> WeeklyProfile:
    counts = np.bincount(clock_times % WEEK // HOUR, row_counts, WEEK // HOUR).astype(np.int64)
    days = np.unique(clock_times[row_counts > 0] // DAY)[-MIN_DAY_COUNT:]
    return WeeklyProfile(tuple(counts.tolist()), tuple(days.tolist()))


def merge_weekly_profiles(parts: Iterable[WeeklyProfile | None]) -> WeeklyProfile | None:
    if not (profiles := [part for part in parts if part]):
        return None
    counts = np.sum([profile.row_counts for profile in profiles], axis=0)
    days = sorted({day for profile in profiles for day in profile.days})[-MIN_DAY_COUNT:]
    return WeeklyProfile(tuple(counts.tolist()), tuple(days))
