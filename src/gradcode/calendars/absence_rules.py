"""Detects a series whose absent time steps follow a rule that no forecast continues. No I/O."""

from collections.abc import Iterator
from math import comb

import numpy as np

from gradcode.calendars.frequency import (
    DAY,
    Frequency,
    IntegerArray,
    convert_to_months,
    convert_to_seconds,
)

MAX_CYCLE_LENGTH = 32  # In time steps.
RECENT_STEP_COUNT = 2 * MAX_CYCLE_LENGTH  # A rule that is not seen in this many steps has ended.
MIN_ERROR_FRACTION = 0.05  # Of a series' rows: the errors of the best rule that a forecast follows.
MIN_LIKELIHOOD_RATIO = 1 << 14  # journal/design/table-checks.md has the rate of false refusals.


def _find_previous_steps(keys: IntegerArray) -> IntegerArray:
    """Return the index of the previous time step with the same key, or -1."""
    order, previous = np.argsort(keys, kind="stable"), np.full(len(keys), -1)
    is_repeated = np.diff(keys[order]) == 0
    previous[order[1:][is_repeated]] = order[:-1][is_repeated]
    return previous


def _iterate_rules(indices: IntegerArray, frequency: Frequency) -> Iterator[IntegerArray]:
    """Yield, for each rule, the earlier time step that each one repeats; negative for none."""
    for length in range(2, MAX_CYCLE_LENGTH + 1):
        yield np.arange(len(indices)) - length
    if frequency.unit == "second" and frequency.step % DAY == 0:
        times = frequency.compute_times(indices)
        months, weekdays = convert_to_months(times), times // DAY % 7
        for boundary in (convert_to_seconds(months), convert_to_seconds(months + 1)):
            days = (times - boundary) // DAY
            yield _find_previous_steps(days)
            yield _find_previous_steps(days // 7 * 7 + weekdays)  # Such as the third Monday.


def has_absence_rule(
    row_indices: IntegerArray, frequency: Frequency, min_exact_ratio: int = MIN_LIKELIHOOD_RATIO
) -> bool:
    """Return whether a cycle or the day of the month predicts which time steps have a row.

    It must be far better than the previous step, day or week, and than their majority.
    min_exact_ratio is the likelihood ratio that suffices for a rule without errors.
    """
    start = row_indices[1:][np.diff(row_indices) > RECENT_STEP_COUNT].max(initial=row_indices[0])
    indices = np.arange(start, row_indices[-1] + 1)
    if (has_row := np.isin(indices, row_indices)).all():
        return False
    week_length = len(frequency.slots or range(frequency.weekly_period_count))
    baselines = []
    for length in (1, week_length, frequency.season_length) if week_length else (1,):
        if length > 1 and len(indices) < 2 * length:  # It would fit any pattern.
            continue
        baselines.append(np.concatenate([has_row[:length], has_row[:-length]]))
        phases = np.arange(len(indices)) % length
        baselines.append((2 * np.bincount(phases, has_row) > np.bincount(phases))[phases])
    baseline_errors = has_row != np.array(baselines)
    if not baseline_errors[:, -RECENT_STEP_COUNT:].any(axis=1).all():
        return False
    for previous in _iterate_rules(indices, frequency):
        steps = np.flatnonzero(previous >= 0)
        error_count = int(np.count_nonzero(has_row[steps] != has_row[previous[steps]]))
        baseline_count = int(baseline_errors[:, steps].sum(axis=1).min())
        min_ratio = MIN_LIKELIHOOD_RATIO if error_count else min_exact_ratio
        if baseline_count > max(2 * error_count, MIN_ERROR_FRACTION * has_row[steps].sum()) and (
            comb(len(steps), baseline_count) > min_ratio * comb(len(steps), error_count)
        ):
            return True
    return False
