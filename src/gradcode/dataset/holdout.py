"""The time steps of each series that are validation targets, and never training targets."""

import numpy as np

from gradcode.calendars.frequency import IntegerArray
from gradcode.schema.job_rules import get_job_rules

MAX_WINDOW_COUNT = 3
HORIZONS_PER_WINDOW = 5  # A series has one validation window for this many horizons of length.


def compute_holdout(
    starts: IntegerArray, ends: IntegerArray, horizon: int, revision: int
) -> tuple[IntegerArray, IntegerArray]:
    """Return the first time index and the length of the holdout of each series.

    The holdout ends where the newest horizon begins, so that the newest rows are trained on. It
    covers the same dates in every series, because a model learns a date from any series that has
    it (journal/design/quality-gate.md). In revision 1 it is the newest horizon itself.
    """
    lengths = ends - starts
    is_validated = lengths >= 2 * horizon
    if get_job_rules(revision).holds_out_newest_horizon:
        return ends - horizon * is_validated, horizon * is_validated
    window_counts = np.minimum(lengths // (HORIZONS_PER_WINDOW * horizon), MAX_WINDOW_COUNT)
    # A series too short for a whole window keeps half of what precedes its newest horizon.
    holdout_lengths = np.minimum(np.maximum(window_counts, 1) * horizon, (lengths - horizon) // 2)
    holdout_lengths *= is_validated
    return ends - (horizon + holdout_lengths) * (holdout_lengths > 0), holdout_lengths
