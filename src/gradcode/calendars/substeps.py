"""Divides each period of a calendar into equal substeps, for a table that is finer than it.

Substep s of period p has the index p * substep_count + s. Periods include those that
Frequency.slots leaves out. The substeps of a short month are its last ones.
"""

from collections.abc import Collection

import numpy as np

from gradcode.calendars.frequency import (
    DAY,
    HOUR,
    WEEK,
    Frequency,
    IntegerArray,
    convert_to_seconds,
)


def get_max_period_length(frequency: Frequency) -> int:
    return frequency.step * (31 * DAY if frequency.unit == "month" else 1)


def compute_period_starts(frequency: Frequency, periods: IntegerArray) -> IntegerArray:
    """Return the first time that Frequency.compute_periods maps to each of periods."""
    units = periods * frequency.step + frequency.offset
    if frequency.unit != "month":
        return units
    return convert_to_seconds(units) + (frequency.day - 1) * DAY * bool(frequency.has_shifts)


def convert_to_periods(frequency: Frequency, indices: IntegerArray) -> IntegerArray:
    return frequency.compute_periods(frequency.compute_times(indices))


def convert_to_indices(frequency: Frequency, periods: IntegerArray) -> IntegerArray:
    """Return the first time index in or after each of periods."""
    return frequency.compute_indices(compute_period_starts(frequency, periods))


def match_existing_substeps(
    frequency: Frequency, periods: IntegerArray, substep_count: int
) -> np.ndarray:
    """Return a mask of [period, substep]."""
    starts, stops = (compute_period_starts(frequency, periods + shift) for shift in (0, 1))
    counts = -(-(stops - starts) * substep_count // get_max_period_length(frequency))
    return np.asarray(np.arange(substep_count) >= substep_count - counts[:, None])


def match_idle_substeps(
    frequency: Frequency, periods: IntegerArray, substep_count: int, idle_hours: Collection[int]
) -> np.ndarray:
    """Return a mask of [period, substep]. idle_hours count from the start of a Thursday."""
    length = get_max_period_length(frequency) // substep_count
    stops = compute_period_starts(frequency, periods + 1)[:, None]
    firsts = (stops + length * np.arange(-substep_count, 0)) % WEEK // HOUR
    hours = (firsts[:, :, None] + np.arange(-(-length // HOUR))) % (WEEK // HOUR)
    return np.asarray(np.isin(hours, list(idle_hours)).all(axis=2))
