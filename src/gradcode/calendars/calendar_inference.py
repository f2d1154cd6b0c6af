"""Infers a table's Frequency from the spacing within each of its series. No I/O."""

from collections.abc import Iterator
from contextlib import suppress

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from gradcode.calendars.calendar_check import find_irregular_series
from gradcode.calendars.frequency import (
    DAY,
    HOUR,
    LAST_DAY,
    NAMED_FREQUENCIES,
    WEEK,
    Frequency,
    IntegerArray,
    convert_to_months,
    convert_to_seconds,
)
from gradcode.calendars.timestamps import (
    TimeSummary,
    convert_to_times,
    get_clock_times,
    list_utc_offsets,
)
from gradcode.errors import InputError
from gradcode.schema.config import DataConfig

MEAN_MONTH = 2_629_746  # Seconds.
MIN_GAP_COUNT = 4  # Fewer gaps within series do not overrule the common grid of all times.
ESTABLISHED_GAP_COUNT = 12  # From this many gaps on, a table's own interval is not a coincidence.
MAX_NEW_SLOT_FRACTION = 0.1


class TimestampError(Exception):
    """A timestamp is invalid; the caller adds the file, the row and the series."""

    def __init__(self, timestamp: int, reason: str, series_hash: int | None = None) -> None:
        super().__init__(reason)
        self.timestamp, self.series_hash = int(timestamp), series_hash


def find_mode(values: IntegerArray) -> int:
    """Return the most frequent value, and the smallest of those that tie."""
    distinct_values, counts = np.unique(values, return_counts=True)
    return int(distinct_values[counts.argmax()])


def _list_gaps(summary: TimeSummary) -> IntegerArray:
    """Return the differences between consecutive clock times of each sampled series."""
    gaps = np.diff(get_clock_times(summary.sample_timestamps))
    return gaps[(np.diff(summary.sample_hashes) == 0) & (gaps > 0)]


def _get_mean_step(frequency: Frequency) -> int:
    return frequency.step * (MEAN_MONTH if frequency.unit == "month" else 1)


def _count_typical_steps(gaps: IntegerArray, frequency: Frequency) -> int:
    return find_mode(np.rint(gaps / _get_mean_step(frequency)).astype(np.int64))


def _is_on_grid(times: IntegerArray, frequency: Frequency) -> np.ndarray:
    return np.equal(frequency.compute_times(frequency.compute_indices(times)), times)


def _compute_grid(units: IntegerArray) -> tuple[int, int]:
    step = int(np.gcd.reduce(np.diff(units))) or 1
    return step, int(units[0]) % step


def _find_common_grid(times: IntegerArray) -> Frequency:
    """Return the coarsest frequency on which each of the sorted, distinct times lies."""
    if len(times) == 1:
        return Frequency("second", DAY, int(times[0]) % DAY)
    months = convert_to_months(times)
    first_day = int(times[0] - convert_to_seconds(months[:1])[0]) // DAY + 1
    for day in (min(first_day, 28), LAST_DAY):
        monthly = Frequency("month", *_compute_grid(months), day=day)
        if _is_on_grid(times, monthly).all():
            return monthly
    return Frequency("second", *_compute_grid(times))


def _find_series_interval(gaps: IntegerArray) -> Frequency | None:
    """Return the unit and step that the gaps within series follow, up to shifted dates."""

    def compute_fraction(step: int, tolerance: int) -> float:
        errors = np.abs(gaps - np.maximum(np.rint(gaps / step), 1) * step)
        return float(np.mean(errors <= tolerance))

    mode = find_mode(gaps)
    if mode < 28 * DAY and (gaps == mode).all():  # Such as 23 hours, which resembles a day.
        return Frequency("second", mode)
    month_count = find_mode(np.rint(gaps / MEAN_MONTH).astype(np.int64))
    is_weekly = mode % WEEK == 0 and compute_fraction(mode, HOUR) >= 0.9
    if month_count and not is_weekly and compute_fraction(month_count * MEAN_MONTH, 6 * DAY) >= 0.9:
        return Frequency("month", month_count)
    week_count = find_mode(np.rint(gaps / WEEK).astype(np.int64))
    for step, tolerance in ((week_count * WEEK, 3 * DAY), (DAY, 2 * HOUR)):
        if step and compute_fraction(step, tolerance) >= 0.9:
            is_regular = compute_fraction(step, 2 * HOUR) >= 0.5
            if is_regular and _count_typical_steps(gaps, Frequency("second", step)) == 1:
                return Frequency("second", step)
    return Frequency("second", mode) if compute_fraction(mode, 0) == 1 else None


def _list_period_starts(units: IntegerArray, step: int) -> list[int]:
    """Return the phases that occur, those that follow the longest unused range first."""
    phases = np.unique(units % step)
    distances = np.diff(phases, prepend=phases[-1] - step)
    return list(phases[np.argsort(-distances, kind="stable")][:32].tolist())


def _list_shifted_grids(times: IntegerArray, interval: Frequency) -> Iterator[Frequency]:
    if interval.unit != "month":
        for offset in _list_period_starts(times, interval.step):
            yield Frequency(interval.unit, interval.step, offset, has_shifts=True)
        return
    for day in (1, 15, 8, 22):  # A holiday can shift a date into the neighboring month.
        months = convert_to_months(times - (day - 1) * DAY)
        for offset in _list_period_starts(months, interval.step):
            yield Frequency("month", interval.step, offset, day, has_shifts=True)


def _fit_shifted_grid(summary: TimeSummary, interval: Frequency) -> Frequency:
    """Return periods of interval that hold at most one time of each sampled series."""
    sample = get_clock_times(summary.sample_timestamps)
    is_pair = (np.diff(summary.sample_hashes) == 0) & (np.diff(sample) > 0)
    collisions = []
    for grid in _list_shifted_grids(get_clock_times(summary.timestamps), interval):
        collisions.append(np.flatnonzero(is_pair & (np.diff(grid.compute_indices(sample)) == 0)))
        if not len(collisions[-1]):
            return grid
    index = min(collisions, key=len)[0]
    [previous] = interval.format_times(sample[index : index + 1])
    raise TimestampError(
        summary.sample_timestamps[index + 1],
        f"is in the same period as {previous}, but the interval of the other rows is {interval}; "
        "correct the row, or set data.frequency",
        int(summary.sample_hashes[index]),
    )


def _fit_interval(summary: TimeSummary, interval: Frequency, gaps: IntegerArray) -> Frequency:
    """A fixed number of days, such as 30 or 365, resembles months but drifts through them."""
    mode = find_mode(gaps)
    if interval.unit == "month" and not (gaps % mode).any():
        with suppress(TimestampError):
            grid = _fit_shifted_grid(summary, interval)
            if find_irregular_series(summary, grid) is None:
                return grid
        grid = _find_common_grid(np.unique(get_clock_times(summary.timestamps)))
        return grid if grid.step == mode else _fit_shifted_grid(summary, Frequency("second", mode))
    return _fit_shifted_grid(summary, interval)


def _infer_grid(summary: TimeSummary) -> Frequency:
    times, gaps = np.unique(get_clock_times(summary.timestamps)), _list_gaps(summary)
    grid = _find_common_grid(times)
    interval = _find_series_interval(gaps) if len(gaps) >= MIN_GAP_COUNT else None
    if interval is not None and _get_mean_step(interval) > _get_mean_step(grid):
        return _fit_interval(summary, interval, gaps)
    gaps = np.diff(times)
    if grid.unit == "second" and grid.step % DAY and np.mean(gaps == grid.step) < 0.5:
        if _find_slots(times, grid):
            return grid
        first, second = times[int(np.argmin(gaps)) :][:2].astype("datetime64[s]")
        raise InputError(
            f"the times are not evenly spaced, for example {first} and {second}; set "
            'data.frequency, for example to "day", to round each time down to its period'
        )
    return grid


def find_cycle_slots(periods: IntegerArray, cycle_length: int) -> IntegerArray | None:
    """Return the values of periods % cycle_length, if the others are not absent by chance.

    periods is sorted and distinct.
    """
    slots, span = np.unique(periods % cycle_length), int(periods[-1] - periods[0]) + 1
    cycle_count = span // cycle_length
    if cycle_count < 2 or len(slots) == cycle_length:
        return None
    cycles, ranks = periods[[0, -1]] // cycle_length, np.searchsorted(slots, periods % cycle_length)
    slot_count = (cycles[1] - cycles[0]) * len(slots) + ranks[-1] - ranks[0] + 1
    density = len(periods) / slot_count
    return slots if density >= 0.7 and (1 - density) ** cycle_count < 0.01 else None


def _find_slots(times: IntegerArray, frequency: Frequency) -> tuple[int, ...]:
    if not (period_count := frequency.weekly_period_count):
        return ()
    periods = np.unique(frequency.compute_periods(times))
    slots = find_cycle_slots(periods, period_count)
    if slots is None and period_count % 7 == 0:  # Too short to show a weekly pattern.
        daily_slots = find_cycle_slots(periods, period_count // 7)
        if daily_slots is not None:
            slots = np.add.outer(np.arange(7) * (period_count // 7), daily_slots).reshape(-1)
    return () if slots is None else tuple(slots.tolist())


def find_exact_calendar(times: IntegerArray) -> Frequency:
    """Return the coarsest calendar that has a time step at each of the sorted, distinct times."""
    grid = _find_common_grid(times)
    return replace(grid, slots=_find_slots(times, grid) or UNSET)


def _add_utc_offset(summary: TimeSummary, frequency: Frequency) -> Frequency:
    """Put times on one clock if they are less than a day apart and their UTC offsets differ."""
    offsets = list_utc_offsets(summary.timestamps)
    if frequency.unit != "second" or frequency.step >= DAY or frequency.has_shifts:
        return frequency
    phase_count = len(np.unique(offsets % frequency.step))
    if len(offsets) < 2 or (phase_count > 1 and HOUR % frequency.step):
        return frequency
    frequency = replace(frequency, has_shifts=True, utc_offset=int(offsets[0]))
    return replace(frequency, rounds_offsets=True) if phase_count > 1 else frequency


def _infer_utc_grid(summary: TimeSummary) -> Frequency | None:
    """Return a grid of several hours that is regular in UTC, although the clock changes."""
    if len(offsets := list_utc_offsets(summary.timestamps)) < 2:
        return None
    reference = Frequency("second", 1, has_shifts=True, utc_offset=int(offsets[0]))
    step, offset = _compute_grid(np.unique(convert_to_times(summary.timestamps, reference)))
    is_coarser = step > _compute_grid(np.unique(get_clock_times(summary.timestamps)))[0]
    gaps = _list_gaps(summary)
    interval = _find_series_interval(gaps) if len(gaps) >= MIN_GAP_COUNT else None
    if interval and _get_mean_step(interval) > step:  # The grid only separates the time zones.
        return None
    return replace(reference, step=step, offset=offset) if is_coarser and step < DAY else None


def infer_frequency(summary: TimeSummary, config: DataConfig) -> Frequency:
    if config.time_format == "integer":
        if config.frequency is not None:
            raise InputError('data.frequency cannot be combined with data.time_format = "integer"')
        grid = Frequency("integer", *_compute_grid(get_clock_times(summary.timestamps)))
        gaps = _list_gaps(summary)
        if len(gaps) >= MIN_GAP_COUNT and np.gcd.reduce(gaps) == find_mode(gaps) > grid.step:
            return _fit_shifted_grid(summary, Frequency("integer", find_mode(gaps)))
        return grid
    if config.frequency is None and (utc_grid := _infer_utc_grid(summary)):
        return utc_grid
    grid = NAMED_FREQUENCIES[config.frequency] if config.frequency else _infer_grid(summary)
    # Opening hours follow the local clock.
    if slots := _find_slots(get_clock_times(summary.timestamps), grid):
        return replace(grid, slots=slots)
    return _add_utc_offset(summary, grid)


def _check_times(summary: TimeSummary, frequency: Frequency, is_rounded: bool) -> None:
    """Raise TimestampError for a timestamp that frequency has no index for."""
    times = convert_to_times(summary.timestamps, frequency)
    if is_rounded or (frequency.has_shifts and frequency.utc_offset is UNSET):
        is_valid = frequency.match_slots(times)
    else:
        is_valid = _is_on_grid(times, frequency)
    if not is_valid.all():
        raise TimestampError(
            summary.timestamps[is_valid.argmin()],
            "is not at a time step of the earlier data, whose interval is "
            + frequency.describe_calendar(),
        )


def _check_spacing(summary: TimeSummary, expected: Frequency) -> None:
    """Many times that all skip time steps come from a coarser frequency, not from gaps."""
    times = convert_to_times(summary.timestamps, expected)
    gaps = np.diff(np.unique(expected.compute_periods(times)))
    if len(gaps) >= ESTABLISHED_GAP_COUNT and gaps.min() > 1:
        raise InputError(
            f"the times of the table are at least {gaps.min()} time steps apart, but the "
            f"interval of the earlier data is {expected}"
        )


def match_frequency(summary: TimeSummary, config: DataConfig, expected: Frequency) -> Frequency:
    """Return a frequency for a table that has the interval and the slots of expected.

    It has further slots if a few of the table's times need them.
    """
    try:
        frequency = infer_frequency(summary, config)
    except (InputError, TimestampError):
        frequency = None
    if frequency is None or str(frequency) != str(expected):
        _check_spacing(summary, expected)
        frequency = expected
        if expected.utc_offset is UNSET and _get_mean_step(expected) >= DAY:
            is_exact = _is_on_grid(get_clock_times(summary.timestamps), expected).all()
            if not is_exact and (expected.has_shifts or _get_mean_step(expected) >= WEEK):
                frequency = _fit_shifted_grid(summary, expected)
    if expected.utc_offset is not UNSET or (expected.slots and frequency.utc_offset is not UNSET):
        frequency = expected
    frequency = replace(frequency, slots=expected.slots)
    times = convert_to_times(summary.timestamps, frequency)
    if frequency.slots and np.mean(~frequency.match_slots(times)) <= MAX_NEW_SLOT_FRACTION:
        slots = frequency.compute_periods(times) % frequency.weekly_period_count
        frequency = replace(frequency, slots=tuple(np.union1d(frequency.slots, slots).tolist()))
    _check_times(summary, frequency, config.frequency is not None)
    return frequency


def extend_frequency(
    new_summary: TimeSummary, summary: TimeSummary, config: DataConfig, stored: Frequency
) -> Frequency:
    """Return the frequency of summary, which adds the rows of new_summary to a dataset.

    A few rows cannot change the dataset's interval: most gaps must have the new one.
    """
    gaps = _list_gaps(summary)
    try:
        frequency = infer_frequency(summary, config)
    except InputError:
        _check_times(new_summary, stored, is_rounded=False)
        raise
    is_changed = str(frequency) != str(stored) and len(gaps) >= ESTABLISHED_GAP_COUNT
    if is_changed and _count_typical_steps(gaps, frequency) != 1:
        _check_times(new_summary, stored, is_rounded=False)
    if frequency.has_shifts and not stored.has_shifts and frequency.step == DAY:
        phases = get_clock_times(new_summary.timestamps) - stored.offset + 2 * HOUR
        if (phases % DAY > 4 * HOUR).any() and str(frequency) == str(stored):
            _check_times(new_summary, stored, is_rounded=False)
    return frequency


def keep_clock_times(frequency: Frequency, stored: Frequency, summary: TimeSummary) -> Frequency:
    """Return frequency on the written clock, if the stored rows of summary cannot leave it.

    Release 0.2.0 stored zones that are half an hour apart without the offset of each series.
    """
    has_zones = stored.utc_offset is UNSET and len(list_utc_offsets(summary.timestamps)) > 1
    if stored.slots or not (frequency.rounds_offsets and has_zones):
        return frequency
    return replace(frequency, has_shifts=UNSET, utc_offset=UNSET, rounds_offsets=UNSET)
