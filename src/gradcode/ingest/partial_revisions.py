"""Finds the periods whose future columns an append revises only in part. No I/O.

With data.duplicates = "sum", a dataset stores one mean of a future column for each period, so the
value of one of its days cannot be replaced
(journal/bugs/forecaster/cancelled-plan-stays-in-mean.md).
"""

from collections import Counter

import numpy as np

from gradcode.calendars.frequency import Frequency, IntegerArray
from gradcode.calendars.timestamps import TimeSummary, convert_to_times

PARTIAL_REVISION_ADVICE = (
    "the dataset has only the mean of that period, of which rows without a target revise a part. "
    "Append all rows of the period with --replace, or prepare the dataset again with the planned "
    "values in a table of data.covariate_paths"
)


def find_partial_revisions(
    stored: TimeSummary, new: TimeSummary, frequency: Frequency, replaces_sums: bool
) -> dict[int, int]:
    """Return the time indices at which a new mean is right only if it equals the stored one.

    Each has the count of values up to which a stored mean has no planned ones, and is exempt.
    """

    def list_indices(times: IntegerArray) -> IntegerArray:
        return np.unique(frequency.compute_indices(times))

    stored_times, stored_targets, new_times, new_targets = (
        convert_to_times(timestamps, frequency)
        for summary in (stored, new)
        for timestamps in (summary.timestamps, summary.target_timestamps)
    )
    # Rows without a target replace the mean. One at the start of a period stands for all of it.
    planned = np.setdiff1d(new_times, new_targets)
    inner = planned[planned != frequency.compute_times(frequency.compute_indices(planned))]
    indices = np.setdiff1d(list_indices(inner), list_indices(new_targets))
    indices = np.intersect1d(indices, list_indices(np.setdiff1d(stored_times, new_times)))
    limits = dict.fromkeys(indices.tolist(), 0)
    if not replaces_sums:  # Rows with a target are added to a mean that has the earlier plan.
        stored_plan = stored_times[stored_times > stored_targets.max()]
        mixed = np.intersect1d(list_indices(stored_targets), list_indices(stored_plan))
        target_indices = frequency.compute_indices(np.unique(stored_targets))
        for index in np.intersect1d(mixed, list_indices(new_targets)).tolist():
            limits[index] = int(np.count_nonzero(target_indices == index))
    return limits


def count_stored_times(
    stored: TimeSummary, planned_timestamps: IntegerArray, frequency: Frequency
) -> dict[int, int]:
    """Return the number of stored times, in any series, of each period of planned_timestamps.

    A series' plan is incomplete if it has fewer values than that, and than its stored mean. Rows at
    the start of a period stand for all of it, unless it has stored times after the last target.
    """
    times = np.unique(convert_to_times(stored.timestamps, frequency))
    indices = frequency.compute_indices(times)
    has_plan = times > convert_to_times(stored.target_timestamps, frequency).max()
    planned = convert_to_times(planned_timestamps, frequency)
    planned_indices = frequency.compute_indices(planned)
    is_partial = planned != frequency.compute_times(planned_indices)
    is_partial |= np.isin(planned_indices, indices[has_plan])
    counts = Counter(indices[np.isin(indices, planned_indices[is_partial])].tolist())
    return {index: count for index, count in counts.items() if count > 1}
