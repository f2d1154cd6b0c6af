"""Removes the part of a context that precedes its last change of level.

A launched, discontinued or shifted series is then scaled and forecast like one that starts at that
change (journal/design/level-changes.md).
"""

import numpy as np

from gradcode._native import kernels
from gradcode.calendars.frequency import DAY, Frequency
from gradcode.schema.task import FloatArray

# A working week passes. Holidays and promotions of up to four time steps do not.
MIN_STEP_COUNT = 4.25
MIN_LEVEL_RATIO = 2.5
MIN_F_STATISTIC = 20


def mask_earlier_levels(
    history: FloatArray, frequency: Frequency, season_length: int
) -> FloatArray:
    """Return history, [sample, time], with NaN before each sample's last change of level."""
    period, min_step_count, length = season_length, MIN_STEP_COUNT, history.shape[1]
    if frequency.unit == "second" and frequency.step < DAY:
        # A weekend is no change of level, so the context must show the same weekday twice.
        period = len(frequency.slots or ()) or frequency.weekly_period_count or length
        min_step_count *= period / 7
    if length < period + min_step_count:
        return history
    starts = np.empty((len(history), 1), np.int64)
    kernels.find_level_starts(
        np.ascontiguousarray(history, np.float32),
        period,
        min_step_count,
        MIN_LEVEL_RATIO,
        MIN_F_STATISTIC,
        starts,
    )
    return np.where(np.arange(length) < starts, np.float32(np.nan), history)
