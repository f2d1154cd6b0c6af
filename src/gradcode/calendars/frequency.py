"""The mapping between times and consecutive integer time indices."""

from typing import Literal

import numpy as np
from msgspec import UNSET, Struct, UnsetType
from numpy.typing import NDArray

IntegerArray = NDArray[np.int64]
HOUR = 3600
DAY = 24 * HOUR
WEEK = 7 * DAY
LAST_DAY = -1
MAX_SEASON_LENGTH = 2048


class Frequency(Struct, frozen=True):
    """Period p starts offset + p * step units after the Unix epoch.

    A time is a count of seconds since the epoch, or a plain number if unit is "integer". Time
    indices count the periods, except those that slots leaves out.
    """

    unit: Literal["second", "month", "integer"]
    step: int
    offset: int = 0
    day: int = 1  # The day of the month, or LAST_DAY, if unit is "month".
    # The fields below are left out of the encoding when unset, which keeps stored digests valid.
    # The periods of a week that occur, as p % (WEEK // step): business days or opening hours.
    slots: tuple[int, ...] | UnsetType = UNSET
    # True if rows lie inside their periods. The dataset then stores each row's shift in seconds.
    has_shifts: bool | UnsetType = UNSET
    # Times are converted to this UTC offset, in seconds. A shift is a row's offset minus this one.
    utc_offset: int | UnsetType = UNSET
    # True if that conversion moves a time only by whole steps, for zones half an hour apart.
    rounds_offsets: bool | UnsetType = UNSET

    @property
    def season_length(self) -> int:
        """The time steps in the shortest calendar cycle: a day, a week or a year."""
        if self.unit == "integer":
            return 1
        if self.slots:
            days = self.compute_times(np.arange(len(self.slots))) // DAY % 7
            counts = set(np.unique(days, return_counts=True)[1].tolist())
            lengths = [*(counts if len(counts) == 1 else ()), len(self.slots)]
        else:
            cycles = [12] if self.unit == "month" else [DAY, WEEK, 52 * WEEK]
            lengths = [cycle // self.step for cycle in cycles if cycle % self.step == 0]
        return next((length for length in lengths if 1 < length <= MAX_SEASON_LENGTH), 1)

    @property
    def weekly_period_count(self) -> int:
        """The periods in a week, or 0 if a week is not a whole number of several periods."""
        is_divisor = self.unit == "second" and self.step < WEEK and WEEK % self.step == 0
        return WEEK // self.step if is_divisor else 0

    @property
    def week_length(self) -> int:
        """The time steps in a week, or 0 if weekly_period_count is 0."""
        return len(self.slots or ()) or self.weekly_period_count

    def round_shifts(self, shifts: IntegerArray) -> IntegerArray:
        """Return the seconds from the time of an index to the clock time of a row."""
        return shifts - shifts % self.step if self.rounds_offsets else shifts

    def compute_periods(self, times: IntegerArray) -> IntegerArray:
        if self.unit == "month":
            times = convert_to_months(times - (self.day - 1) * DAY if self.has_shifts else times)
        return (times - self.offset) // self.step

    def match_slots(self, times: IntegerArray) -> NDArray[np.bool_]:
        """Return whether each time lies in a period that has a time index."""
        periods = self.compute_periods(times) % max(self.weekly_period_count, 1)
        return np.isin(periods, self.slots or periods)

    def compute_indices(self, times: IntegerArray) -> IntegerArray:
        """Return the index of the period that contains each time, or else of the next period."""
        periods = self.compute_periods(times)
        if not self.slots:
            return periods
        weeks, slots = np.divmod(periods, self.weekly_period_count)
        return weeks * len(self.slots) + np.searchsorted(self.slots, slots)

    def compute_times(self, indices: IntegerArray) -> IntegerArray:
        if self.slots:
            weeks, ranks = np.divmod(indices, len(self.slots))
            indices = weeks * self.weekly_period_count + np.array(self.slots)[ranks]
        units = indices * self.step + self.offset
        if self.unit != "month":
            return units
        if self.day == LAST_DAY:
            return convert_to_seconds(units + 1) - DAY
        return convert_to_seconds(units) + (self.day - 1) * DAY

    def format_times(self, times: IntegerArray) -> list[str]:
        """Return the ISO 8601 text of each time."""
        if self.unit == "integer":
            return [str(time) for time in times.tolist()]
        has_dates = self.unit == "month" or self.step % DAY == 0
        unit = "D" if has_dates and not (times % DAY).any() else "s"
        dates = times.astype("datetime64[s]").astype(f"datetime64[{unit}]")
        return [str(text) for text in np.datetime_as_string(dates).tolist()]

    def format_indices(self, indices: IntegerArray) -> list[str]:
        return self.format_times(self.compute_times(indices))

    def describe_calendar(self) -> str:
        if not self.slots:
            return str(self)
        return f"{self} ({len(self.slots)} of the {self.weekly_period_count} in a week)"

    def __str__(self) -> str:
        if self.unit == "second":
            units = {"week": WEEK, "day": DAY, "hour": HOUR, "minute": 60, "second": 1}
            name = next(name for name, size in units.items() if self.step % size == 0)
            count = self.step // units[name]
        else:
            name, count = "month" if self.unit == "month" else "step", self.step
        return f"{count} {name}{'s' * (count > 1)}"


NAMED_FREQUENCIES = {
    "minute": Frequency("second", 60),
    "hour": Frequency("second", HOUR),
    "day": Frequency("second", DAY),
    "week": Frequency("second", WEEK, offset=4 * DAY),  # The epoch is a Thursday.
    "month": Frequency("month", 1),
    "quarter": Frequency("month", 3),
    "year": Frequency("month", 12),
}


def convert_to_months(times: IntegerArray) -> IntegerArray:
    return times.astype("datetime64[s]").astype("datetime64[M]").astype(np.int64)


def convert_to_seconds(months: IntegerArray) -> IntegerArray:
    return months.astype("datetime64[M]").astype("datetime64[s]").astype(np.int64)
