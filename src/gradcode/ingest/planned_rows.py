"""Keeps the planned rows behind the means of the current period, so that appends can replace them.

With data.duplicates = "sum", a cell has one sum and count of a future column. A record has the rows
of exactly that sum. An append that cannot update a record deletes it, and a cell without one obeys
ingest/partial_revisions.py. No I/O.
"""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gradcode.calendars.frequency import Frequency, IntegerArray
from gradcode.calendars.timestamps import (
    TimeSummary,
    compute_time_indices,
    convert_to_times,
    get_clock_times,
    get_resolution,
)

MAX_RECORDED_VALUE_COUNT = 1_000_000  # For each period. A value takes about 300 bytes of memory.


class CellRows(Struct, frozen=True, array_like=True):
    """The values of one future column in one cell. Times are clock times."""

    actual_sum: float = 0.0  # Of the rows that have a target, like the next two.
    actual_count: int = 0
    last_actual_time: int | None = None
    planned_rows: list[tuple[int, float]] = []  # The time and the value of each other row.

    def compute_totals(self) -> tuple[float, int]:
        """Return the sum and the count of all rows."""
        planned_sum = sum(value for _, value in self.planned_rows)
        return self.actual_sum + planned_sum, self.actual_count + len(self.planned_rows)


# By time index, and then by series id and the index of the future column. None deletes a record.
CellRecords = dict[int, dict[tuple[str, int], CellRows | None]]
Row = tuple[int, float, bool]  # A clock time, a value, and whether the row has a target.


class TrackedPeriod(Struct, frozen=True):
    records: dict[tuple[str, int], CellRows | None]
    stored_times: set[int]  # The clock times of the period's rows in any series, rounded down.
    resolution: int  # Of stored_times, in seconds.

    def is_covered(self, rows: list[Row]) -> bool:
        """Return whether rows replace all planned rows that a series may have."""
        return self.stored_times <= {row[0] - row[0] % self.resolution for row in rows}


def group_rows(
    series: IntegerArray, times: IntegerArray, values: NDArray[np.floating], has_target: np.ndarray
) -> dict[int, list[Row]]:
    """Return the rows that have a value, by their index in series."""
    result, is_present = defaultdict[int, list[Row]](list), ~np.isnan(values)
    columns = (column[is_present].tolist() for column in (series, times, values, has_target))
    for index, time, value, is_actual in zip(*columns, strict=True):
        result[index].append((time, value, is_actual))
    return result


def merge_rows(stored: CellRows, rows: list[Row]) -> CellRows | None:
    """Add rows, each of which replaces a planned row of its time.

    Return None if one of them may instead revise a row with a target, whose value is not known.
    """
    planned = sorted((time, value) for time, value, has_target in rows if not has_target)
    actual = [(time, value) for time, value, has_target in rows if has_target]
    last_times = [] if stored.last_actual_time is None else [stored.last_actual_time]
    new_times = dict(planned).keys() - dict(stored.planned_rows).keys()
    if any(time <= last_time for time in new_times for last_time in last_times):
        return None
    times = {row[0] for row in rows}
    return CellRows(
        stored.actual_sum + sum(value for _, value in actual),
        stored.actual_count + len(actual),
        max([*last_times, *(time for time, _ in actual)], default=None),
        sorted([*planned, *(row for row in stored.planned_rows if row[0] not in times)]),
    )


def has_revised_plan(stored: CellRows, rows: list[Row]) -> bool:
    """An empty record stands for a plan whose values are not known."""
    planned = dict(stored.planned_rows)
    return stored == CellRows() or any(planned.get(row[0], row[1]) != row[1] for row in rows)


def select_periods(
    stored: CellRecords,
    stored_times: TimeSummary | None,
    times: TimeSummary,
    frequency: Frequency,
    frequency_name: str | None,
) -> dict[int, TrackedPeriod]:
    """Return the periods whose records an append updates. times are those of the new dataset.

    They are the last target's if it has later rows, and a recorded one
    before it, in which another depot's table may still begin.
    """
    all_times = convert_to_times(times.timestamps, frequency)
    last_time = convert_to_times(times.target_timestamps, frequency).max()
    last_index, *planned_indices = frequency.compute_indices(
        np.append(last_time, all_times[all_times > last_time])
    ).tolist()
    records = {index: cells for index, cells in stored.items() if index >= last_index - 1}
    if last_index in planned_indices:
        records.setdefault(last_index, {})
    timestamps = stored_times.timestamps if stored_times else np.zeros(0, np.int64)
    indices, resolution = (
        compute_time_indices(timestamps, frequency),
        get_resolution(frequency_name),
    )
    return {
        index: TrackedPeriod(
            cells, set(get_clock_times(timestamps[indices == index]).tolist()), resolution
        )
        for index, cells in records.items()
    }


def limit_periods(
    periods: dict[int, TrackedPeriod],
    planned_counts: Iterable[dict[int, int]],
    series_count: int,
    column_count: int,
    frequency: Frequency,
) -> dict[int, TrackedPeriod]:
    """Omit the periods whose stored or appended values exceed MAX_RECORDED_VALUE_COUNT.

    planned_counts are as in SplitSummary. The rows with a target count once for each series.
    """
    items = [item for part in planned_counts for item in part.items()]
    timestamps, counts = np.array(items, np.int64).reshape(-1, 2).T
    indices = compute_time_indices(timestamps, frequency)

    def estimate_value_count(index: int) -> int:
        cells = filter(None, periods[index].records.values())
        row_count = series_count + int(counts[indices == index].sum())
        stored_count = sum(1 + len(cell.planned_rows) for cell in cells)
        return max(stored_count, row_count * column_count)

    return {i: periods[i] for i in periods if estimate_value_count(i) <= MAX_RECORDED_VALUE_COUNT}


def merge_records(periods: dict[int, TrackedPeriod], changes: Iterable[CellRecords]) -> CellRecords:
    records = {index: dict(period.records) for index, period in periods.items()}
    for index, cells in (item for change in changes for item in change.items()):
        records[index].update(cells)
    return {
        index: {key: cells[key] for key in sorted(cells) if cells[key]}
        for index, cells in sorted(records.items())
    }
