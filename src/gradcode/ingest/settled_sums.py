"""Lets an append replace the planned values in the mean of the current period. No I/O.

A row is planned if its time follows the dataset's last target, and is otherwise settled. A cell has
one sum and count for both kinds, so the pointer has those of the settled rows of such a period.
"""

from collections.abc import Iterable

import numpy as np
from msgspec import Struct

from gradcode.calendars.frequency import Frequency, IntegerArray
from gradcode.calendars.timestamps import TimeSummary, convert_to_times
from gradcode.dataset.blocks import Planes

# By time index and series id: the sums of the future columns, and then their counts. A cell without
# an entry has only settled rows if it has a target, and otherwise only planned ones.
SettledSums = dict[int, dict[str, list[float]]]


class SettledPlan(Struct, frozen=True):
    sums: SettledSums = {}  # Before the append, for each time index that it updates.
    last_target_time: int = 0  # Rounded, and after the append.
    restated_indices: tuple[int, ...] = ()  # The table has all planned times of these periods.


def _split_times(summary: TimeSummary, frequency: Frequency) -> tuple[int, IntegerArray]:
    """Return the time of the last target, and the planned times."""
    times = convert_to_times(summary.timestamps, frequency)
    last_time = int(convert_to_times(summary.target_timestamps, frequency).max())
    return last_time, times[times > last_time]


def _list_mixed_indices(summary: TimeSummary, frequency: Frequency) -> set[int]:
    last_time, planned = _split_times(summary, frequency)
    last_index, *indices = frequency.compute_indices(np.append(last_time, planned)).tolist()
    return {last_index} & set(indices)


def plan_settled_sums(
    sums: SettledSums,
    stored: TimeSummary | None,
    new: TimeSummary,
    merged: TimeSummary,
    frequency: Frequency,
) -> SettledPlan:
    """A period that stored already mixes has no settled sums unless sums has them."""
    new_indices, restated = _list_mixed_indices(merged, frequency), set(sums)
    if stored:
        new_indices -= _list_mixed_indices(stored, frequency)
        last_time, planned = _split_times(stored, frequency)
        times = convert_to_times(new.timestamps, frequency)
        revised = np.setdiff1d(times, convert_to_times(new.target_timestamps, frequency))
        other_times = np.append(np.setdiff1d(planned, times), revised[revised <= last_time])
        restated -= set(frequency.compute_indices(other_times).tolist())
    sums = {index: {} for index in new_indices} | sums
    return SettledPlan(sums, _split_times(merged, frequency)[0], tuple(sorted(restated)))


def update_settled_cells(
    entries: list[list[float] | None],
    new: Planes,
    settled: Planes,
    old: Planes,
    is_added: bool,
    is_restated: bool,
) -> Planes:
    """Return the new entries of one time index, as [plane, series].

    The arrays are [plane, series], without shifts: all new rows, the settled ones, and the stored
    cells. If is_restated, new and old are changed so that their merge omits the stored plan.
    """
    earlier = np.where(np.isnan(old[0]), 0, np.nan_to_num(old[1:]))
    for row, entry in enumerate(entries):
        if entry is not None:
            earlier[:, row] = entry
    is_summed = is_added & (is_restated | ~np.isnan(new[0] + old[0]))
    if is_restated:
        new[1:] += earlier
        old[1:][~np.isnan(new[1:])] = np.nan
    return np.where(np.isnan(settled[1:]), earlier, settled[1:] + earlier * is_summed)


def merge_settled_sums(
    plan: SettledPlan, parts: Iterable[SettledSums], frequency: Frequency
) -> SettledSums:
    """Keep the last two periods, because another depot's table may still end in the earlier one."""
    [last_index] = frequency.compute_indices(np.array([plan.last_target_time])).tolist()
    sums = {index: dict(plan.sums[index]) for index in sorted(plan.sums) if index >= last_index - 1}
    for index, entries in (item for part in parts for item in part.items() if item[0] in sums):
        sums[index].update(entries)
    return sums
