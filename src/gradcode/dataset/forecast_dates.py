"""The dates of each series' forecast, which continue the series' own calendar."""

from itertools import pairwise

import numpy as np
from msgspec import UNSET, Struct

from gradcode.calendars.frequency import (
    DAY,
    Frequency,
    IntegerArray,
    convert_to_months,
    convert_to_seconds,
)
from gradcode.calendars.monthly_dates import HISTORY_PERIOD_COUNT, continue_monthly_dates
from gradcode.dataset.reader import BLOCK_LENGTH, PANEL_SIZE, Dataset

HISTORY_WEEK_COUNT = 8
MIN_WEEK_COUNT = 3
MAX_CHANCE = 1e-4  # That a time step of the week is absent in every week by coincidence.


class ForecastDates(Struct, frozen=True):
    times: IntegerArray  # [series, horizon], on the series' own clock.
    utc_offsets: IntegerArray | None  # [series, horizon]
    is_open: np.ndarray  # [series, horizon]; False for a time of the week that the series skips.


def _select_shifts(shifts: np.ndarray, prefers_frequent: bool) -> IntegerArray:
    """Return [series, 1]: the latest known shift, of the most frequent ones if prefers_frequent."""
    scores = ~np.isnan(shifts) * (1 + np.arange(shifts.shape[1]) / shifts.shape[1])
    if prefers_frequent:
        scores += (shifts[:, :, None] == shifts[:, None]).sum(axis=2)
    selected = np.take_along_axis(shifts, scores.argmax(axis=1)[:, None], 1)
    return np.nan_to_num(selected).astype(np.int64)


def _continue_period_centers(
    frequency: Frequency, indices: IntegerArray, shifts: np.ndarray, other_shifts: IntegerArray
) -> IntegerArray:
    """Return other_shifts, except for series at the exact center of each month, quarter or year."""
    starts, length = frequency.compute_times(indices), shifts.shape[1]
    known_times = starts[:, :length] + np.nan_to_num(shifts).astype(np.int64)
    last_columns = np.where(np.isnan(shifts), 0, np.arange(length)).max(axis=1, keepdims=True)
    last_months = convert_to_months(np.take_along_axis(known_times, last_columns, 1))
    months = last_months - frequency.step // 2
    months = months + frequency.step * (np.arange(indices.shape[1]) - last_columns)
    centers = (convert_to_seconds(months) + convert_to_seconds(months + frequency.step)) // 2
    is_centered = (centers[:, :length] == known_times) | np.isnan(shifts)
    is_selected = is_centered.all(axis=1) & (np.count_nonzero(~np.isnan(shifts), axis=1) > 2)
    return np.where(is_selected[:, None], (centers - starts)[:, length:], other_shifts)


def _continue_weekly_shifts(
    shifts: np.ndarray, latest_shifts: IntegerArray, week_length: int
) -> IntegerArray:
    """Return latest_shifts, except for series whose time of day depends on the weekday.

    Such a series repeats the shift of the previous week more often than that of the previous day.
    """
    recent, horizon = shifts[:, week_length:], latest_shifts.shape[1]
    previous_days, previous_weeks = shifts[:, week_length - 1 : -1], shifts[:, :-week_length]
    advantages = (np.abs(recent - previous_days) > 0) & (recent == previous_weeks)
    disadvantages = (np.abs(recent - previous_weeks) > 0) & (recent == previous_days)
    is_weekly = advantages.sum(axis=1) > disadvantages.sum(axis=1)
    new_shifts = latest_shifts.copy()
    for step in range(min(week_length, horizon)):
        history = shifts[:, (shifts.shape[1] + step) % week_length :: week_length]
        is_known = is_weekly & ~np.isnan(history).all(axis=1)
        new_shifts[is_known, step::week_length] = _select_shifts(history[is_known], True)
    return new_shifts


def _compute_times(
    frequency: Frequency, origins: IntegerArray, shifts: np.ndarray, horizon: int
) -> tuple[IntegerArray, IntegerArray]:
    """Return the times after origins and their shifts, given the shifts before origins."""
    indices = origins[:, None] + np.arange(-shifts.shape[1], horizon)
    times = frequency.compute_times(indices[:, -horizon:])
    # A holiday shifts only one date, but daylight saving shifts all later times of day.
    new_shifts = _select_shifts(shifts, frequency.step > DAY).repeat(horizon, axis=1)
    if frequency.unit == "second" and frequency.step == DAY:
        new_shifts = _continue_weekly_shifts(shifts, new_shifts, len(frequency.slots or range(7)))
    if frequency.unit == "month":
        days = continue_monthly_dates(frequency, indices, shifts)[:, -horizon:]
        is_known = ~np.isnan(shifts).all(axis=1, keepdims=True)
        new_shifts = (days * DAY + new_shifts % DAY - times) * is_known
        new_shifts = _continue_period_centers(frequency, indices, shifts, new_shifts)
    return times + frequency.round_shifts(new_shifts), new_shifts


def _find_open_steps(has_target: np.ndarray, ages: IntegerArray, week_length: int) -> np.ndarray:
    """Return [series, step of the next week]. has_target covers whole weeks up to the origins."""
    weeks = has_target.reshape(len(ages), -1, week_length)
    is_seen, week_counts = weeks.any(axis=1), np.minimum(ages // week_length, weeks.shape[1])
    is_counted = np.arange(weeks.shape[1])[::-1] < week_counts[:, None]
    counts = (weeks.sum(axis=2) * is_counted).sum(axis=1)
    density = counts / np.maximum(is_seen.sum(axis=1) * week_counts, 1)
    is_regular = (week_counts >= MIN_WEEK_COUNT) & ((1 - density) ** week_counts < MAX_CHANCE)
    return np.asarray(is_seen | ~is_regular[:, None])


def _read_history(
    dataset: Dataset, series: IntegerArray, origins: IntegerArray, length: int
) -> tuple[np.ndarray, IntegerArray]:
    """Return the first and last planes before origins, and the time steps since each start."""
    panel = dataset.read_panel(int(series[0]) // PANEL_SIZE)
    rows, start = series - panel.first_series, int(origins.min()) - length
    planes = dataset.read_planes(panel, slice(None), start, int(origins.max()))[[0, -1]]
    columns = (origins - start)[:, None] + np.arange(-length, 0)
    return planes[:, rows[:, None], columns], origins - panel.starts[rows]


def plan_forecast_dates(
    dataset: Dataset, series: IntegerArray, origins: IntegerArray, horizon: int
) -> ForecastDates:
    frequency, utc_offsets = dataset.manifest.frequency, None
    times = frequency.compute_times(origins[:, None] + np.arange(horizon))
    is_open = np.ones(times.shape, bool)
    week_length = len(frequency.slots or range(frequency.weekly_period_count))
    week_length *= dataset.manifest.config.missing == "mask"
    if frequency.utc_offset is not UNSET:
        utc_offsets = np.full(times.shape, frequency.utc_offset)
    if not week_length and not frequency.has_shifts:
        return ForecastDates(times, None, is_open)
    week_count = HISTORY_WEEK_COUNT if week_length < 1000 else MIN_WEEK_COUNT
    length = max(week_count * week_length, HISTORY_PERIOD_COUNT)
    is_new_read = (np.diff(series // PANEL_SIZE) != 0) | (np.diff(origins // BLOCK_LENGTH) != 0)
    for start, stop in pairwise([0, *(np.flatnonzero(is_new_read) + 1).tolist(), len(series)]):
        part = slice(start, stop)
        (targets, shifts), ages = _read_history(dataset, series[part], origins[part], length)
        if week_length:
            has_target = ~np.isnan(targets[:, -week_count * week_length :])
            is_open_step = _find_open_steps(has_target, ages, week_length)
            is_open[part] = is_open_step[:, np.arange(horizon) % week_length]
        if frequency.has_shifts:
            shifts = shifts[:, -HISTORY_PERIOD_COUNT:].astype(np.float64)
            times[part], new_shifts = _compute_times(frequency, origins[part], shifts, horizon)
            if utc_offsets is not None:
                utc_offsets[part] += new_shifts
    return ForecastDates(times, utc_offsets, is_open)
