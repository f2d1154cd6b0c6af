"""Finds dates that lie far from all others, and incomplete first and last periods."""

import numpy as np

from gradcode.calendars.calendar_inference import TimestampError
from gradcode.calendars.frequency import DAY, WEEK, Frequency, IntegerArray, convert_to_months
from gradcode.calendars.monthly_rows import lacks_monthly_rows
from gradcode.calendars.timestamps import TimeSummary, convert_to_times, get_clock_times
from gradcode.schema.config import DataConfig

MIN_OUTLIER_GAP = 60 * DAY
MIN_OUTLIER_STEPS = 12
MIN_DATE_COUNT = 8  # Fewer dates show no typical spacing.
REFERENCE_CYCLE_COUNT = 8
MIN_REGULAR_FRACTION = 0.9
MIN_RECURRING_FRACTION = 0.75


def check_outliers(summary: TimeSummary, config: DataConfig) -> None:
    """Raise TimestampError for a few dates that a long gap separates from the other dates."""
    if config.time_format == "integer":
        return
    days, first_indices = np.unique(get_clock_times(summary.timestamps) // DAY, return_index=True)
    if len(days) < MIN_DATE_COUNT:
        return
    gaps = np.diff(days) * DAY
    threshold = max(MIN_OUTLIER_GAP, MIN_OUTLIER_STEPS * float(np.median(gaps)))
    clusters = np.cumsum(np.r_[0, gaps > threshold])
    sizes = np.bincount(clusters)[clusters]
    # The longer the gap, the more dates it may separate.
    for max_size, min_gap in ((max(len(days) // 50, 1), 0), (len(days) // 4, 3653 * DAY)):
        is_main = (sizes > max_size) | (sizes == sizes.max())
        main_days = days[is_main]
        limit = max(min_gap, 5 * DAY * np.diff(main_days).max(initial=0))
        distances = np.maximum(main_days[0] - days, days - main_days[-1]) * DAY
        if distances.max() > max(limit, (config.max_gap_days or 0) * DAY):
            first, last = main_days[[0, -1]].astype("datetime64[D]")
            day_count = distances.max() // DAY
            raise TimestampError(
                summary.timestamps[first_indices[distances.argmax()]],
                f"is {day_count} days away from the other dates, {first} to {last}; correct the "
                f"row, or set data.max_gap_days = {day_count} if it is right",
            )


def _is_cut_short(times: IntegerArray, stop: int, cycle: int) -> bool:
    """Return whether earlier cycles have times where this one has none: from times[-1] to stop."""
    lags = cycle * np.arange(1, REFERENCE_CYCLE_COUNT + 1)
    lags = lags[times[-1] - lags >= times[0]]
    lows = np.searchsorted(times, times[-1] - lags, side="right")
    counts = np.searchsorted(times, min(stop, times[-1] + cycle + 1) - lags) - lows
    # One cycle may have a holiday there.
    return len(lags) >= 2 and int(np.count_nonzero(counts)) >= len(lags) - (len(lags) >= 6)


def _ends_before_next_row(times: IntegerArray, indices: IntegerArray, stop: int) -> bool:
    """For rows that are days apart: return whether stop is farther away than any recent gap."""
    gaps = np.diff(times[indices >= indices[-1] - REFERENCE_CYCLE_COUNT])
    if len(gaps) < MIN_DATE_COUNT or (np.median(gaps) <= DAY and gaps.max() <= WEEK):
        return False
    is_regular = np.mean(gaps == gaps.min()) >= MIN_REGULAR_FRACTION  # The others are missing rows.
    return bool(stop - times[-1] > (gaps.min() if is_regular and gaps.min() > WEEK else gaps.max()))


def _has_cycle(times: IntegerArray, cycle: int) -> bool:
    """Return whether most recent times are one cycle after another time."""
    recent_times = times[times >= max(times[0] + cycle, times[-1] - REFERENCE_CYCLE_COUNT * cycle)]
    recurring_count = np.isin(recent_times - cycle, times).sum()
    return bool(recurring_count > MIN_RECURRING_FRACTION * len(recent_times))


def _choose_cycle(times: IntegerArray, frequency: Frequency) -> int:
    is_weekly = frequency.unit == "month" or frequency.step >= WEEK or np.ptp(times) >= 3 * WEEK
    return WEEK if is_weekly else frequency.step


def _are_new_rows_cut_short(times: IntegerArray, stop: int, frequency: Frequency) -> bool:
    """Like _is_cut_short. Without two earlier cycles, the times must reach the period's end."""
    if len(times) == 1:
        return bool(stop - times[0] > DAY)
    if len(np.unique(frequency.compute_indices(times))) == len(times):
        return False
    if (is_short := lacks_monthly_rows(times, stop, frequency, 1)) is not None:
        return is_short
    if np.ptp(times) >= 2 * (cycle := _choose_cycle(times, frequency)):
        return _is_cut_short(times, stop, cycle)
    return bool(stop - times[-1] > np.diff(times).max())


def _is_period_cut_short(
    times: IntegerArray, indices: IntegerArray, bound: int, frequency: Frequency, direction: int
) -> bool:
    """bound is the last period's end if direction is 1, and the first one's start if it is -1."""

    def orient_array(values: IntegerArray) -> IntegerArray:
        return direction * values[::direction]

    def orient_bound(value: int) -> int:
        return value if direction > 0 else 1 - value

    oriented_times, stop = orient_array(times), orient_bound(bound)
    is_short = lacks_monthly_rows(oriented_times, stop, frequency, direction)
    if is_short or _ends_before_next_row(oriented_times, orient_array(indices), stop):
        return True
    if np.diff(times).min() >= 28 * DAY:  # Monthly or quarterly rows.
        months = convert_to_months(times)
        stop_month = orient_bound(int(convert_to_months(np.array(bound))))
        return _is_cut_short(orient_array(months), stop_month, int(np.diff(months).min()))
    cycles = [_choose_cycle(times, frequency)]
    if frequency.unit == "month" and _has_cycle(oriented_times, 4 * WEEK):
        cycles.append(4 * WEEK)  # Also that of fortnightly rows.
    return is_short is None and any(_is_cut_short(oriented_times, stop, cycle) for cycle in cycles)


def find_incomplete_periods(
    summary: TimeSummary,
    frequency: Frequency,
    config: DataConfig,
    last_converted_time: int | None = None,
) -> tuple[int | None, int | None]:
    """Return the indices of the first and the last period, each if its rows cover only a part.

    Up to last_converted_time, summary has only the start of each period, as format 1 stored it.
    """
    if config.frequency is None or config.duplicates != "sum":
        return None, None
    times = np.unique(convert_to_times(summary.target_timestamps, frequency))
    indices = frequency.compute_indices(times)
    period_count = len(np.unique(indices))
    if period_count < 3:
        return None, None
    first, last = int(indices[0]), int(indices[-1])
    grid = Frequency(frequency.unit, frequency.step, frequency.offset)
    bounds = grid.compute_times(grid.compute_periods(times[[0, -1]]) + np.array([0, 1]))
    is_last_short = False
    if last_converted_time is not None and len(new_times := times[times > last_converted_time]):
        is_last_short = _are_new_rows_cut_short(new_times, int(bounds[1]), frequency)
    if period_count == len(times):
        return None, last if is_last_short else None
    is_first_short = _is_period_cut_short(times, indices, int(bounds[0]), frequency, -1)
    is_last_short |= _is_period_cut_short(times, indices, int(bounds[1]), frequency, 1)
    return first if is_first_short else None, last if is_last_short else None
