"""Relates the planned rows of the files that an append skips to the tracked periods."""

import math
from collections import defaultdict
from collections.abc import Set

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gradcode.calendars.frequency import Frequency, IntegerArray
from gradcode.calendars.timestamps import compute_time_indices, get_clock_times
from gradcode.ingest.overlap import merge_target_ranges
from gradcode.ingest.planned_rows import (
    CellRecords,
    CellRows,
    TrackedPeriod,
    count_planned_rows,
    exceeds_record_limit,
    group_rows,
)
from gradcode.ingest.row_sources import RowSource, SplitKey, SplitParser, map_splits
from gradcode.ingest.table_scan import SplitSummary

PlannedValues = list[tuple[tuple[str, int], list[tuple[int, float]]]]  # By cell key.


def _list_planned_timestamps(splits: list[SplitSummary]) -> IntegerArray:
    return np.unique(np.array([t for split in splits for t in split.planned_counts], np.int64))


def list_planned_indices(splits: list[SplitSummary], frequency: Frequency) -> IntegerArray:
    return np.unique(compute_time_indices(_list_planned_timestamps(splits), frequency))


class SkippedPlans(Struct, frozen=True):
    source: RowSource
    splits: list[SplitSummary]  # Of the whole table.
    frequency: Frequency
    series_count: int  # Of the dataset.
    column_count: int

    def _select_splits(self, splits: list[SplitSummary], index: int) -> list[SplitSummary]:
        """Return the splits that have planned rows at the time index."""
        return [split for split in splits if index in list_planned_indices([split], self.frequency)]

    def _exceeds_limit(self, index: int) -> bool:
        counts = count_planned_rows((split.planned_counts for split in self.splits), self.frequency)
        return exceeds_record_limit(counts[index], self.series_count, self.column_count)

    def requires_current_plan(
        self, unchanged_indices: Set[int], records: CellRecords, stored_targets: IntegerArray
    ) -> bool:
        """Return whether the unchanged files must restate the plan of the last target's period.

        That period cannot have records: it is too large, or its targets began without them.
        stored_targets are the timestamps of the dataset's targets.
        """
        changed = [split for split in self.splits if split.key[0] not in unchanged_indices]
        if not (targets := merge_target_ranges(split.target_range for split in changed)):
            return False
        index = targets.compute_index_bounds(self.frequency)[1] - 1
        unchanged = [split for split in self.splits if split.key[0] in unchanged_indices]
        timestamps = _list_planned_timestamps(unchanged)
        timestamps = timestamps[compute_time_indices(timestamps, self.frequency) == index]
        times = np.unique(get_clock_times(timestamps))
        if len(times) < 2 or times[-1] <= get_clock_times(stored_targets).max():
            return False
        if index in compute_time_indices(stored_targets, self.frequency):
            return not records.get(index)
        has_later_plan = times[-1] > get_clock_times(targets.get_timestamps()).max()
        return bool(has_later_plan) and self._exceeds_limit(index)

    def requires_replaced_plans(
        self, unchanged_indices: Set[int], stored_targets: IntegerArray, timestamps: IntegerArray
    ) -> bool:
        """Return whether the unchanged files must accompany files that replace sums.

        They have planned rows in a period with several times, within the range of those files.
        timestamps are the distinct ones of the dataset after the append.
        """
        changed = [split for split in self.splits if split.key[0] not in unchanged_indices]
        targets = merge_target_ranges(split.target_range for split in changed)
        stored_times = get_clock_times(stored_targets)
        if not targets or get_clock_times(targets.get_timestamps()).min() > stored_times.max():
            return False
        start, stop = targets.compute_index_bounds(self.frequency)
        unchanged = [split for split in self.splits if split.key[0] in unchanged_indices]
        indices, counts = np.unique(
            compute_time_indices(timestamps, self.frequency), return_counts=True
        )
        is_replaced = (start <= indices) & (indices < stop)
        if len(planned_indices := list_planned_indices(changed, self.frequency)):
            is_replaced |= (start <= indices) & (indices <= planned_indices[-1])
        is_planned = np.isin(indices, list_planned_indices(unchanged, self.frequency))
        return bool((is_replaced & is_planned & (counts > 1)).any())

    def find_first_changed_index(self, unchanged_indices: Set[int]) -> int:
        """Return the first time index of the other files, of which there must be one."""
        timestamps = [
            split.timestamp_range[0]
            for split in self.splits
            if split.key[0] not in unchanged_indices
        ]
        return int(compute_time_indices(np.array(timestamps), self.frequency).min())

    def _read_plans(
        self, splits: list[SplitSummary], index: int, period: TrackedPeriod
    ) -> dict[tuple[str, int], CellRows]:
        """Return the planned rows of splits in the cells of period that have no record."""
        conventions = {split.key: split.conventions for split in self._select_splits(splits, index)}
        frequency, recorded_keys = self.frequency, set(period.records)

        def read_values(key: SplitKey, parse: SplitParser) -> PlannedValues:
            result: PlannedValues = []
            for chunk in filter(None, (batch.chunk for batch in parse(conventions[key]))):
                is_selected = compute_time_indices(chunk.timestamps, frequency) == index
                is_selected = is_selected[chunk.time_codes] & np.isnan(chunk.values[0])
                times = get_clock_times(chunk.timestamps)[chunk.time_codes[is_selected]]
                ids, codes = chunk.ids.to_pylist(), chunk.series_codes[is_selected]
                has_target = np.zeros(len(codes), bool)
                for column, values in enumerate(chunk.values[1:]):
                    groups = group_rows(codes, times, values[is_selected], has_target)
                    result += [
                        ((ids[code], column), [(time, value) for time, value, _ in rows])
                        for code, rows in groups.items()
                        if (ids[code], column) not in recorded_keys
                    ]
            return result

        plans = defaultdict[tuple[str, int], list[tuple[int, float]]](list)
        file_indices = sorted({file_index for file_index, _ in conventions})
        for part in map_splits(self.source, file_indices, conventions.__contains__, read_values):
            part_plans = defaultdict[tuple[str, int], list[tuple[int, float]]](list)
            for key, values in part:
                part_plans[key] += values
            for key, values in part_plans.items():  # A later file restates the rows of a time.
                times = dict(values)
                plans[key] = [row for row in plans[key] if row[0] not in times] + values
        return {key: CellRows(planned_rows=sorted(values)) for key, values in plans.items()}

    def complete_periods(
        self, periods: dict[int, TrackedPeriod], written_splits: list[SplitSummary]
    ) -> dict[int, TrackedPeriod]:
        """Return periods with the fields that an append of targets needs."""
        if not (targets := merge_target_ranges(split.target_range for split in written_splits)):
            return periods
        written_keys = {split.key for split in written_splits}
        skipped_splits = [split for split in self.splits if split.key not in written_keys]
        times = set(get_clock_times(_list_planned_timestamps(skipped_splits)).tolist())
        last_timestamps = np.array([split.timestamp_range[1] for split in written_splits])
        last_time = float(get_clock_times(last_timestamps).max())
        if last_time > get_clock_times(targets.get_timestamps()).max():
            last_time = math.inf
        result = {
            index: replace(period, last_written_time=last_time, skipped_times=times)
            for index, period in periods.items()
        }
        index = targets.compute_index_bounds(self.frequency)[1] - 1
        if index in result and times and not self._exceeds_limit(index):
            plans = self._read_plans(skipped_splits, index, result[index])
            result[index] = replace(result[index], skipped_plans=plans)
        return result
