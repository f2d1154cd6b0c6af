"""A smooth factor for the position in the year, which all series of a table share.

Without it, a long mean of a sparse series would lag behind the year's cycle, and the last days of a
busy one too (journal/design/pooled-baseline.md).
"""

from math import fsum

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from gradcode.calendars.frequency import Frequency, IntegerArray
from gradcode.schema.task import FloatArray

MONTH, MONTH_COUNT = 31_556_952 // 12, 12
MIN_COVERAGE = 0.75  # Of a month's targets, over those of the series' fullest month.
MIN_CHANGE_VARIANCE = 0.05**2  # Of one series' relative change in a month, however busy it is.
MAX_CHANGE = 0.35  # In a month. Interpolation would spread a sharper peak; the network learns it.
MIN_PAIR_COUNT = 6  # Of changes that are a year apart.


def compute_annual_factors(
    values: tuple[float, ...], frequency: Frequency, starts: IntegerArray, length: int
) -> FloatArray:
    """Return [sample, time] from the time indices starts. values are those of mid-months."""
    first = int(starts.min())
    times = frequency.compute_times(np.arange(first, int(starts.max()) + length))
    months, remainders = np.divmod(times - MONTH // 2, MONTH)
    earlier, later = (np.array(values)[(months + shift) % MONTH_COUNT] for shift in (0, 1))
    factors = (earlier + (later - earlier) * (remainders / MONTH)).astype(np.float32)
    return np.asarray(sliding_window_view(factors, length)[starts - first])


def _measure_changes(
    targets: np.ndarray, exposures: np.ndarray, times: IntegerArray
) -> dict[int, float]:
    """Return, by month, the weighted mean of the series' relative changes from the month before."""
    months, is_present = times // MONTH, ~np.isnan(targets)
    month_count = int(np.ptp(months, axis=1).max()) + 1
    cells = months - months[:, :1] + month_count * np.arange(len(targets))[:, None]

    def sum_months(values: np.ndarray) -> np.ndarray:
        sums = np.bincount(cells[is_present], values[is_present], len(targets) * month_count)
        return sums.reshape(len(targets), month_count)

    totals = sum_months(exposures)
    is_covered = totals > MIN_COVERAGE * totals.max(axis=1, keepdims=True)
    totals = np.where(is_covered, totals, 1)
    levels = sum_months(targets) / totals
    variances = sum_months(np.square(targets - levels.take(cells) * exposures)) / np.square(totals)
    means = (levels[:, 1:] + levels[:, :-1]) / 2
    rows, steps = np.nonzero(is_covered[:, 1:] & is_covered[:, :-1] & (means > 0))
    changes = np.diff(levels)[rows, steps] / means[rows, steps]
    variances = (variances[:, 1:] + variances[:, :-1])[rows, steps] / np.square(means[rows, steps])
    weights = 1 / (variances + MIN_CHANGE_VARIANCE)
    keys, groups = np.unique(months[rows, 0] + steps + 1, return_inverse=True)
    averages = np.bincount(groups, weights * changes) / np.bincount(groups, weights)
    return dict(zip(keys.tolist(), averages.tolist(), strict=True))


def fit_annual_cycle(
    targets: np.ndarray, exposures: np.ndarray, times: IntegerArray
) -> tuple[float, ...]:
    """Return each month's factor, or none. The arguments are [series, time], without negatives.

    The changes between months are shrunk by how well they repeat after a year.
    """
    changes = _measure_changes(targets, exposures, times)
    trend = fsum(changes.values()) / max(len(changes), 1)
    changes = {month: change - trend for month, change in changes.items()}
    pairs = [
        (x, changes[m + MONTH_COUNT]) for m, x in changes.items() if m + MONTH_COUNT in changes
    ]
    signal = fsum(first * second for first, second in pairs)
    noise = fsum((first - second) * (first - second) for first, second in pairs) / 2
    if len(pairs) < MIN_PAIR_COUNT or signal <= noise:
        return ()
    values = [1.0]
    for position in range(1, MONTH_COUNT + 1):
        samples = [x for month, x in changes.items() if (month - position) % MONTH_COUNT == 0]
        change = fsum(samples) / max(len(samples) + noise / signal, 1)
        if abs(change) > MAX_CHANGE:
            return ()
        values.append(values[-1] * (2 + change) / (2 - change))
    # The cycle must close.
    values = [x / (1 + (values[-1] - 1) * month / MONTH_COUNT) for month, x in enumerate(values)]
    return tuple(value * MONTH_COUNT / fsum(values[:-1]) for value in values[:-1])
