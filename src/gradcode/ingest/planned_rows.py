"""Keeps the planned rows behind the means of the latest periods, so that appends can replace them.

With data.duplicates = "sum", a cell has one sum and count of a future column. A record has the rows
of exactly that sum. An append that cannot update a record deletes it, and a cell without one obeys
ingest/partial_revisions.py. No I/O.
"""

import zlib
from collections import Counter, defaultdict
from collections.abc import Iterable

import numpy as np
from msgspec import Struct, msgpack
from msgspec.structs import replace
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
JOINED_PERIOD_COUNT = 32  # The records of at most this many consecutive periods share a blob.
MAX_JOINED_SIZE = 1 << 15  # Of such a blob, in bytes.
# The record of this key has only a last_actual_time, which no row of an unrecorded cell follows.
UNRECORDED_CELLS_KEY = ("", -1)


class CellRows(Struct, frozen=True, array_like=True):
    """The values of one future column in one cell. Times are clock times."""

    actual_sum: float = 0.0  # Of the rows that have a target, like the next two.
    actual_count: int = 0
    last_actual_time: int | None = None
    planned_rows: list[tuple[int, float]] = []  # The time and the value of each other row.
    superseded_times: list[int] = []  # Of the planned rows that rows with a target have replaced.
    withdrawn_times: list[int] = []  # Of the other planned rows that a replacing table lacked.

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
    is_future: bool = False  # After the period of the last target.
    # The last clock time of the appended files, in any period. Infinite if they end with a plan.
    last_written_time: float = 0
    skipped_times: set[int] = set()  # As stored_times, of the planned rows of skipped files.
    skipped_plans: dict[tuple[str, int], CellRows] = {}  # Their rows in cells without a record.

    def find_record(
        self, key: tuple[str, int], total: float, count: int, has_target: bool, rows: list[Row]
    ) -> CellRows | None:
        """total, count and has_target describe the stored cell, to which rows are appended."""
        if key in self.records:
            return self.records[key]
        if has_target and (template := self.records.get(UNRECORDED_CELLS_KEY)):
            return replace(template, actual_sum=total, actual_count=count)
        if has_target or not (plan := self.skipped_plans.get(key)):
            return None
        plan_total, plan_count = plan.compute_totals()
        if plan_count == count:  # The totals differ after a correction by another table.
            tolerance = 1e-6 * sum(abs(value) for _, value in plan.planned_rows)
            return plan if abs(plan_total - total) <= tolerance else None
        if plan_count > count:  # A later append has replaced the mean.
            return None
        # Other files have the rest of the mean. A first target would otherwise replace all of it.
        return plan if any(row[2] for row in rows) or plan_count + len(rows) >= count else None

    def is_covered(self, rows: list[Row]) -> bool:
        """Return whether rows replace all planned rows that a series may have."""
        return self.stored_times <= {row[0] - row[0] % self.resolution for row in rows}

    def remove_replaced_rows(self, stored: CellRows, rows: list[Row], keeps_sum: bool) -> CellRows:
        """Return what remains of stored if a table that replaces sums has rows in its cell."""
        times = {row[0] for row in rows}
        remaining_rows = [
            (time, value)
            for time, value in stored.planned_rows
            if time > self.last_written_time
            or (time not in times and time - time % self.resolution in self.skipped_times)
        ]
        known_times = {*dict(stored.planned_rows), *stored.withdrawn_times}
        if not keeps_sum:
            known_times.update(stored.superseded_times)
            stored = CellRows()
        withdrawn_times = sorted(known_times - dict(remaining_rows).keys())
        return replace(stored, planned_rows=remaining_rows, withdrawn_times=withdrawn_times)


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
    known_times = {*dict(stored.planned_rows), *stored.withdrawn_times}
    new_times = dict(planned).keys() - known_times
    if any(time <= last_time for time in new_times for last_time in last_times):
        return None
    times = {row[0] for row in rows}
    superseded_times = known_times & dict(actual).keys()
    return CellRows(
        stored.actual_sum + sum(value for _, value in actual),
        stored.actual_count + len(actual),
        max([*last_times, *(time for time, _ in actual)], default=None),
        sorted([*planned, *(row for row in stored.planned_rows if row[0] not in times)]),
        sorted({*stored.superseded_times, *superseded_times}),
        [time for time in stored.withdrawn_times if time not in times],
    )


def omit_superseded_rows(stored: CellRows, rows: list[Row]) -> list[Row]:
    """Return rows without the planned ones that rows with a target have replaced in stored."""
    return [row for row in rows if row[2] or row[0] not in stored.superseded_times]


def has_revised_plan(stored: CellRows, rows: list[Row]) -> bool:
    """An empty record stands for a plan whose values are not known."""
    planned = dict(stored.planned_rows)
    return stored == CellRows() or any(planned.get(row[0], row[1]) != row[1] for row in rows)


def select_periods(
    stored: CellRecords,
    stored_times: TimeSummary | None,
    times: TimeSummary,
    planned_counts: Counter[int],
    frequency: Frequency,
    frequency_name: str | None,
) -> dict[int, TrackedPeriod]:
    """Return the periods whose records an append updates. times are those of the new dataset.

    They are the last target's and the later ones if they have planned rows, and a recorded one
    before them, in which another depot's table may still begin.
    """
    all_times = np.unique(convert_to_times(times.timestamps, frequency))
    last_time = convert_to_times(times.target_timestamps, frequency).max()
    last_index, *planned_indices = frequency.compute_indices(
        np.append(last_time, all_times[all_times > last_time])
    ).tolist()
    timestamps, resolution = np.zeros(0, np.int64), get_resolution(frequency_name)
    last_stored_time = last_time
    if stored_times:
        timestamps = stored_times.timestamps
        last_stored_time = convert_to_times(stored_times.target_timestamps, frequency).max()
    [last_stored_index] = frequency.compute_indices(np.array([last_stored_time])).tolist()
    indices = compute_time_indices(timestamps, frequency)
    time_counts = Counter(frequency.compute_indices(all_times).tolist())
    # Targets that follow the whole plan of a future period replace its means.
    selected = {
        index
        for index in stored
        if index >= last_index - 1
        and (index <= last_stored_index or index > last_index or time_counts[index] == 1)
    }
    has_earlier_plan = planned_counts[last_index] > 0 and time_counts[last_index] > 1
    if last_index in planned_indices or has_earlier_plan:
        selected.add(last_index)
    if len(set(planned_indices)) < len(planned_indices):  # The plan is finer than the periods.
        selected.update(planned_indices)

    def create_period(index: int) -> TrackedPeriod:
        period_timestamps, records = timestamps[indices == index], stored.get(index, {})
        clock_times = set(get_clock_times(period_timestamps).tolist())
        has_plan = (convert_to_times(period_timestamps, frequency) > last_stored_time).any()
        if index not in stored and clock_times and not has_plan:
            last_actual_time = max(clock_times) + resolution - 1
            records = {UNRECORDED_CELLS_KEY: CellRows(last_actual_time=last_actual_time)}
        return TrackedPeriod(records, clock_times, resolution, index > last_index)

    return {index: create_period(index) for index in sorted(selected)}


def count_planned_rows(parts: Iterable[dict[int, int]], frequency: Frequency) -> Counter[int]:
    """Return the sums of SplitSummary.planned_counts by time index."""
    items = [item for part in parts for item in part.items()]
    timestamps, counts = np.array(items, np.int64).reshape(-1, 2).T
    indices, positions = np.unique(compute_time_indices(timestamps, frequency), return_inverse=True)
    totals = np.bincount(positions, counts).astype(np.int64)
    return Counter(dict(zip(indices.tolist(), totals.tolist(), strict=True)))


def exceeds_record_limit(planned_count: int, series_count: int, column_count: int) -> bool:
    """Return whether a period with planned_count rows without a target is too large for records."""
    return (series_count + planned_count) * column_count > MAX_RECORDED_VALUE_COUNT


def limit_periods(
    periods: dict[int, TrackedPeriod],
    planned_counts: Counter[int],
    series_count: int,
    column_count: int,
) -> dict[int, TrackedPeriod]:
    """Omit the periods whose stored or appended values exceed MAX_RECORDED_VALUE_COUNT.

    The rows with a target count once for each series. A future period shares the limit with the
    earlier ones.
    """

    def estimate_value_count(index: int) -> int:
        cells = filter(None, periods[index].records.values())
        row_count = series_count + planned_counts[index]
        stored_count = sum(1 + len(cell.planned_rows) for cell in cells)
        return max(stored_count, row_count * column_count)

    result, total_count = {}, 0
    for index, period in sorted(periods.items()):
        total_count += (count := estimate_value_count(index))
        if (total_count if period.is_future else count) <= MAX_RECORDED_VALUE_COUNT:
            result[index] = period
    return result


def merge_records(periods: dict[int, TrackedPeriod], changes: Iterable[CellRecords]) -> CellRecords:
    records = {index: dict(period.records) for index, period in periods.items()}
    for index, cells in (item for change in changes for item in change.items()):
        records[index].update(cells)
    # A deleted record stays as None where UNRECORDED_CELLS_KEY would otherwise apply to its cell.
    return {
        index: {
            key: cells[key] for key in sorted(cells) if cells[key] or UNRECORDED_CELLS_KEY in cells
        }
        for index, cells in sorted(records.items())
    }


def encode_records(records: CellRecords) -> list[bytes]:
    """Return one zlib stream for each period, with the small ones of nearby periods joined.

    A change of one period leaves the items of the periods in other spans unchanged.
    """
    items: list[bytes] = []
    last_span = None
    for index, cells in records.items():
        stream, span = zlib.compress(msgpack.encode({index: cells})), index // JOINED_PERIOD_COUNT
        if span == last_span and len(items[-1]) + len(stream) <= MAX_JOINED_SIZE:
            items[-1] += stream
        else:
            items.append(stream)
        last_span = span
    return items


def decode_records(data: bytes) -> CellRecords:
    """data is the concatenated result of encode_records."""
    records: CellRecords = {}
    while data:
        stream = zlib.decompressobj()
        records |= msgpack.decode(stream.decompress(data), type=CellRecords)
        data = stream.unused_data
    return records
