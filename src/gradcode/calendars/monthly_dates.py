"""Continues a series of dates that follow a monthly rule."""

import numpy as np

from gradcode.calendars.frequency import (
    DAY,
    Frequency,
    IntegerArray,
    convert_to_months,
)

HISTORY_PERIOD_COUNT = 26


def _list_monthly_dates(months: IntegerArray) -> IntegerArray:
    """Return [rule, *months.shape]: the day that each common rule picks in each month."""
    firsts = months.astype("datetime64[M]").astype("datetime64[D]")
    lasts = (months + 1).astype("datetime64[M]").astype("datetime64[D]") - 1
    days = np.array([np.minimum(firsts + day, lasts) for day in (30, *range(30))])
    rules = [*days, *np.busday_offset(days, 0, "backward"), *np.busday_offset(days, 0, "forward")]
    for mask in np.eye(7, dtype=int).tolist():  # The last, or the n-th, Monday to Sunday.
        rules.append(np.busday_offset(lasts, 0, "backward", mask))
        rules += [np.busday_offset(firsts, week, "forward", mask) for week in range(4)]
    for count in range(1, 20):  # The n-th business day, from the start and from the end.
        rules.append(np.busday_offset(firsts, count, "forward"))
        rules.append(np.busday_offset(lasts, -count, "backward"))
    rules += [lasts - count for count in range(1, 8)]
    weekdays = (days.astype(np.int64) + 3) % 7  # Monday is 0.
    rules += [*(days - (weekdays == 5) + (weekdays == 6))]  # The nearest business day.
    return np.array(rules).astype(np.int64)


def continue_monthly_dates(
    frequency: Frequency, indices: IntegerArray, shifts: np.ndarray
) -> IntegerArray:
    """Return the days at indices, [series, time], by the rule that most known shifts follow."""
    distinct_indices, positions = np.unique(indices, return_inverse=True)
    starts, positions = frequency.compute_times(distinct_indices), positions.reshape(indices.shape)
    months = convert_to_months(starts) + np.arange(frequency.step + 1)[:, None]
    rules = _list_monthly_dates(months).reshape(-1, len(starts))
    known_positions = positions[:, : shifts.shape[1]]
    known_days = (starts[known_positions] + shifts) // DAY
    distances = np.abs(rules[:, known_positions] - known_days)
    best_rules = np.nansum(np.minimum(distances, 1) + distances / 1000, axis=2).argmin(axis=0)
    days: IntegerArray = rules[best_rules[:, None], positions]
    return days
