"""The mapping between times and consecutive integer time indices."""

from typing import Literal

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gradcode.errors import InputError

IntegerArray = NDArray[np.int64]
HOUR = 3600
DAY = 24 * HOUR
WEEK = 7 * DAY
LAST_DAY = -1


class Frequency(Struct, frozen=True):
    """Time index i is at offset + i * step units after the Unix epoch.

    A time is a count of seconds since the epoch, or a plain number if unit is "integer".
    """

    unit: Literal["second", "month", "integer"]
    step: int
    offset: int = 0
    day: int = 1  # The day of the month, or LAST_DAY, if unit is "month".

    @property
    def season_length(self) -> int:
        """The time steps in the shortest calendar cycle: a day, a week or a year."""
        if self.unit == "integer":
            return 1
        cycles = [12] if self.unit == "month" else [DAY, WEEK, 52 * WEEK]
        lengths = (cycle // self.step for cycle in cycles if cycle % self.step == 0)
        return next((length for length in lengths if 1 < length <= 2048), 1)

    def compute_indices(self, times: IntegerArray) -> IntegerArray:
        """Return the index of the period that contains each time."""
        units = _convert_to_months(times) if self.unit == "month" else times
        return (units - self.offset) // self.step

    def compute_times(self, indices: IntegerArray) -> IntegerArray:
        units = indices * self.step + self.offset
        if self.unit != "month":
            return units
        if self.day == LAST_DAY:
            return _convert_to_seconds(units + 1) - DAY
        return _convert_to_seconds(units) + (self.day - 1) * DAY

    def format_indices(self, indices: IntegerArray) -> list[str]:
        """Return the ISO 8601 text of each time index."""
        times = self.compute_times(indices)
        if self.unit == "integer":
            return [str(time) for time in times.tolist()]
        is_date = self.unit == "month" or self.step % DAY == self.offset % DAY == 0
        dates = times.astype("datetime64[s]").astype(
            "datetime64[D]" if is_date else "datetime64[s]"
        )
        return [str(text) for text in np.datetime_as_string(dates).tolist()]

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


def _convert_to_months(times: IntegerArray) -> IntegerArray:
    return times.astype("datetime64[s]").astype("datetime64[M]").astype(np.int64)


def _convert_to_seconds(months: IntegerArray) -> IntegerArray:
    return months.astype("datetime64[M]").astype("datetime64[s]").astype(np.int64)


def _compute_grid(units: IntegerArray) -> tuple[int, int]:
    step = int(np.gcd.reduce(np.diff(units))) or 1
    return step, int(units[0]) % step


def infer_frequency(times: IntegerArray, is_integer: bool = False) -> Frequency:
    """Return the coarsest frequency on which every time lies."""
    times = np.unique(times)
    if is_integer:
        return Frequency("integer", *_compute_grid(times))
    if len(times) == 1:
        return Frequency("second", DAY, int(times[0]) % DAY)
    months = _convert_to_months(times)
    first_day = int(times[0] - _convert_to_seconds(months[:1])[0]) // DAY + 1
    for day in (min(first_day, 28), LAST_DAY):
        monthly = Frequency("month", *_compute_grid(months), day=day)
        if np.array_equal(monthly.compute_times(monthly.compute_indices(times)), times):
            return monthly
    step, offset = _compute_grid(times)
    intervals = np.diff(times)
    if step % DAY and 2 * np.count_nonzero(intervals == step) < len(intervals):
        index = int(np.argmin(intervals))
        first, second = times[index : index + 2].astype("datetime64[s]")
        raise InputError(
            f"the times are not evenly spaced, for example {first} and {second}; set "
            'data.frequency, for example to "day", to round each time down to its period'
        )
    return Frequency("second", step, offset)
