"""Refuses a table whose dates the inferred Frequency does not reproduce.

journal/design/table-checks.md has the thresholds' error rates.
"""

import numpy as np
from msgspec import UNSET

from gradcode.calendars.absence_rules import MAX_CYCLE_LENGTH, has_absence_rule
from gradcode.calendars.frequency import DAY, HOUR, WEEK, Frequency, IntegerArray
from gradcode.calendars.monthly_dates import HISTORY_PERIOD_COUNT, continue_monthly_dates
from gradcode.calendars.timestamps import TimeSummary, convert_to_times
from gradcode.errors import UnsupportedTableError

MIN_REPRODUCED_FRACTION = 0.7  # Of a series' dates. Holidays may shift the others.
MAX_HOLIDAY_SHIFT = 4 * DAY
MAX_IRREGULAR_FRACTION = 0.1  # Of the sampled series.
MAX_RUNS_PER_CYCLE = 4
MIN_CYCLE_COUNT = 10
MIN_STEPS_PER_RUN = 4
MIN_EVEN_GAP_COUNT, MAX_EVEN_GAP_RATIO = 5, 1.4  # Few gaps suffice if all are nearly equal.
MIN_EXACT_RATIO = 1 << 10  # The likelihood ratio of a rule that every series follows exactly.
MIN_CHANGE_COUNT = 6  # Of the time of day, from the previous day and from the previous week.
MIN_CYCLE_REPEAT_COUNT = 16  # Rows that repeat the time of day of the previous cycle.


def _list_series_times(summary: TimeSummary, frequency: Frequency) -> list[IntegerArray]:
    times = convert_to_times(summary.sample_timestamps, frequency)
    parts = np.split(times, np.flatnonzero(np.diff(summary.sample_hashes)) + 1)
    return [np.unique(part) for part in parts if len(part) > 2]


def _restarts_each_year(times: IntegerArray, step: int) -> bool:
    """Return whether the periods are counted from a day of each year, such as January 1 + 7 n."""
    years = times.astype("datetime64[s]").astype("datetime64[Y]")
    phases = (times - years.astype("datetime64[s]").astype(np.int64)) // DAY % (step // DAY)
    # A holiday may have shifted the first or the last date.
    change_count = np.count_nonzero(np.diff(times[1:-1] // DAY % (step // DAY)))
    # One change may be a move to another weekday, unless both years start on January 1.
    return bool(np.ptp(phases) == 0 and change_count >= (2 if phases[0] else 1))


def _has_time_of_day_cycle(times: IntegerArray, frequency: Frequency) -> bool:
    """Return whether the time of day repeats exactly, but after neither a day nor a week."""
    indices = frequency.compute_indices(times)
    shifts = times - frequency.compute_times(indices)

    def compare_shifts(lag: int) -> np.ndarray:
        _, later, earlier = np.intersect1d(indices, indices + lag, return_indices=True)
        return np.equal(shifts[later], shifts[earlier])

    week_length = len(frequency.slots or range(7))
    if min(np.count_nonzero(~compare_shifts(lag)) for lag in (1, week_length)) < MIN_CHANGE_COUNT:
        return False
    comparisons = map(compare_shifts, range(2, min(MAX_CYCLE_LENGTH, len(times) // 3) + 1))
    return any(
        len(is_equal) >= MIN_CYCLE_REPEAT_COUNT and is_equal.all() for is_equal in comparisons
    )


def _follows_rule(times: IntegerArray, frequency: Frequency) -> bool:
    """Return whether one weekday, or one rule for the day of the month, gives the latest times."""
    if frequency.unit == "second":
        if frequency.step == DAY:
            return not _has_time_of_day_cycle(times, frequency)
        if _restarts_each_year(times, frequency.step):
            return False
    times = times[-HISTORY_PERIOD_COUNT:]
    indices = frequency.compute_indices(times)
    shifts = times - frequency.compute_times(indices)
    if frequency.unit == "month":
        days = continue_monthly_dates(frequency, indices[None], shifts[None].astype(np.float64))[0]
        errors = np.abs(times // DAY - days) * DAY
        if np.count_nonzero(errors > MAX_HOLIDAY_SHIFT) > max(len(errors) // 10, 1):
            return False
    else:
        # A series may move to another weekday once; a holiday moves only one date.
        changes = np.minimum(np.abs(shifts[2:] - shifts[1:-1]), np.abs(shifts[2:] - shifts[:-2]))
        if np.count_nonzero(changes >= 12 * HOUR) <= max(len(changes) // 8, 1):
            return True
        errors = np.abs(shifts - np.median(shifts))
    error_count = int(np.count_nonzero(errors >= 12 * HOUR))
    return error_count <= max((1 - MIN_REPRODUCED_FRACTION) * len(errors), 1)


def find_irregular_series(summary: TimeSummary, frequency: Frequency) -> IntegerArray | None:
    """Return the times of a series, if many lie in their periods where no forecast would."""
    is_long = frequency.unit == "month" or (frequency.unit == "second" and frequency.step >= DAY)
    if not (is_long and frequency.has_shifts and frequency.utc_offset is UNSET):
        return None
    series = _list_series_times(summary, frequency)
    irregular = [times for times in series if not _follows_rule(times, frequency)]
    return irregular[0] if len(irregular) > MAX_IRREGULAR_FRACTION * len(series) else None


def _repeats_daily_or_weekly(times: IntegerArray, step: int) -> bool:
    """forecast_dates.py continues such a pattern for each series."""
    return any(
        np.isin(previous := times[times >= times[0] + lag] - lag, times).sum() > 0.6 * len(previous)
        for lag in (DAY, WEEK)
        if lag > step
    )


def _has_periodic_gaps(times: IntegerArray, frequency: Frequency) -> bool:
    """Return whether most time steps are absent, in a cycle that chance does not explain."""
    indices = frequency.compute_indices(times)
    if len(indices) > 0.6 * np.ptp(indices):
        return False
    if frequency.weekly_period_count and _repeats_daily_or_weekly(times, frequency.step):
        return False
    gaps = np.diff(indices)
    if len(gaps) >= MIN_CYCLE_COUNT and gaps.min() == gaps.max():
        return True
    if (
        len(gaps) >= MIN_EVEN_GAP_COUNT
        and gaps.min() >= MIN_STEPS_PER_RUN
        and gaps.max() <= MAX_EVEN_GAP_RATIO * gaps.min()
    ):
        return True
    run_starts = indices[1:][gaps > 1]
    for count in range(1, MAX_RUNS_PER_CYCLE + 1):
        if len(run_starts) < MIN_CYCLE_COUNT * count:
            break
        cycles = run_starts[count:] - run_starts[:-count]
        length = np.median(cycles)
        is_typical = np.abs(cycles - length) <= length * 0.21 / count
        if length >= MIN_STEPS_PER_RUN * count and is_typical.mean() >= 0.85:
            return True
    return False


def _create_error(times: IntegerArray, frequency: Frequency, advice: str) -> UnsupportedTableError:
    return UnsupportedTableError(
        f"no calendar has the dates of a series, such as "
        f"{', '.join(frequency.format_times(times[-5:]))}; at the closest interval, {frequency}, "
        f"the forecast would have other dates. Set data.frequency to round each time down to its "
        f'period, or data.time_format = "integer" for a column that counts the periods{advice}'
    )


def check_shifted_dates(summary: TimeSummary, frequency: Frequency) -> None:
    if (times := find_irregular_series(summary, frequency)) is not None:
        raise _create_error(times, frequency, "")


def check_absent_dates(summary: TimeSummary, frequency: Frequency) -> None:
    """Refuse series that skip time steps by a rule, such as the 1st, 11th and 21st."""
    if frequency.unit == "integer":
        return
    series = _list_series_times(summary, frequency)
    periodic = [
        times
        for times in series
        if _has_periodic_gaps(times, frequency)
        or has_absence_rule(frequency.compute_indices(times), frequency)
    ]
    if all(
        has_absence_rule(frequency.compute_indices(times), frequency, MIN_EXACT_RATIO)
        for times in series
    ):
        periodic = series
    if len(periodic) > MAX_IRREGULAR_FRACTION * len(series):
        advice = ', or data.missing = "zero" if the other dates are 0'
        raise _create_error(periodic[0], frequency, advice)
