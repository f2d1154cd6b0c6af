"""Decides which files of a table are summed, and how their sums meet the stored ones."""

from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence, Set
from itertools import groupby

import numpy as np
from msgspec import Struct

from gradcode.calendars.day_bounds import extend_to_declared_days, find_day_bounds, has_times_of_day
from gradcode.calendars.frequency import HOUR, Frequency, IntegerArray
from gradcode.calendars.timestamps import (
    compute_time_indices,
    convert_to_instants,
    get_resolution,
    pack_timestamps,
)
from gradcode.dataset.manifest import Manifest, Pointer
from gradcode.errors import InputError
from gradcode.ingest import added_files
from gradcode.ingest.added_files import AddedFile, IdenticalFiles
from gradcode.ingest.overlap import (
    OFFSET_ADVICE,
    REPLACING_RULES,
    ContinuedPeriod,
    OverlapPlan,
    TargetRange,
    check_replaced_periods,
    find_target_range,
    group_overlapping_files,
    merge_target_ranges,
)
from gradcode.ingest.row_sources import SplitKey, SplitParser, TableSource, map_splits
from gradcode.ingest.table_scan import (
    SplitSummary,
    TableSummary,
)
from gradcode.redaction import MASK
from gradcode.schema.config import DataConfig
from gradcode.stores.blobs import is_http_url
from gradcode.tables.chunks import hash_ids
from gradcode.tables.table_files import TableFile


class StoredTimes(Struct, frozen=True):
    timestamps: IntegerArray  # Of the dataset's targets, rounded down.
    target_range: TargetRange  # Contains the exact time of each of them.
    day_bounds: IntegerArray

    def select_times_after(self, timestamp: int) -> "StoredTimes":
        """Return the timestamps and day_bounds that follow timestamp, with the same range."""
        instant = convert_to_instants(np.array([timestamp]))
        timestamps, day_bounds = (
            item[convert_to_instants(item) > instant] for item in (self.timestamps, self.day_bounds)
        )
        return StoredTimes(timestamps, self.target_range, day_bounds)


def _compute_latest_timestamps(
    pointer: Pointer, frequency_name: str | None, timestamps: IntegerArray
) -> IntegerArray:
    """Return the latest exact time that each of the rounded timestamps may stand for."""
    bounds = timestamps + pack_timestamps(get_resolution(frequency_name) - 1)
    if pointer.last_target_timestamp is None:
        return bounds
    last_instant = convert_to_instants(np.array([pointer.last_target_timestamp]))
    return bounds - pack_timestamps((convert_to_instants(bounds) - last_instant).clip(min=0))


def find_widest_day_bounds(
    pointer: Pointer, config: DataConfig, timestamps: IntegerArray
) -> IntegerArray:
    """Return day bounds that contain the targets of a release that stored only their days."""
    latest_timestamps = _compute_latest_timestamps(pointer, config.frequency, timestamps)
    return find_day_bounds(np.append(timestamps, latest_timestamps))


def find_stored_times(
    pointer: Pointer, manifest: Manifest, timestamps: IntegerArray, day_bounds: IntegerArray
) -> StoredTimes:
    frequency, frequency_name = manifest.frequency, manifest.config.frequency
    bounds = _compute_latest_timestamps(pointer, frequency_name, timestamps)
    # Releases up to 0.3.0 stored only rounded times, and format 1 only those of its periods.
    is_rounded = pointer.last_target_timestamp is None
    if is_rounded and pointer.last_converted_time is not None and frequency_name:
        index = frequency.compute_indices(np.array([pointer.last_converted_time]))
        bounds = np.append(bounds, pack_timestamps(frequency.compute_times(index + 1) - 1))
    target_range = find_target_range(np.append(timestamps, bounds))
    assert target_range is not None
    return StoredTimes(timestamps, target_range, day_bounds)


def _merge_file_ranges(splits: list[SplitSummary]) -> dict[int, TargetRange]:
    """Return, by file index, the range of each file that has a target."""
    return {
        index: table
        for index, group in groupby(splits, lambda split: split.key[0])
        if (table := merge_target_ranges(split.target_range for split in group))
    }


def _select_splits(
    splits: list[SplitSummary], start: int, stop: int, frequency: Frequency
) -> list[SplitSummary]:
    """Return the splits whose target range intersects the time indices from start to stop."""
    return [
        split
        for split in splits
        if split.target_range
        and (bounds := split.target_range.compute_index_bounds(frequency))[0] < stop
        and start < bounds[1]
    ]


def _collect_id_hashes(
    source: TableSource, splits: Sequence[SplitSummary], index: int, frequency: Frequency
) -> IntegerArray:
    """Return the hashes of the ids that have a target at the time index."""
    empty = np.zeros(0, np.int64)
    conventions = {split.key: split.conventions for split in splits}

    def read_hashes(key: SplitKey, parse: SplitParser) -> IntegerArray:
        hashes = empty
        for chunk in filter(None, (batch.chunk for batch in parse(conventions[key]))):
            is_selected = compute_time_indices(chunk.timestamps, frequency) == index
            is_selected = is_selected[chunk.time_codes] & ~np.isnan(chunk.values[0])
            codes = chunk.series_codes[is_selected]
            hashes = np.union1d(hashes, hash_ids(chunk.ids)[codes])
        return hashes

    file_indices = sorted({file_index for file_index, _ in conventions})
    parts = map_splits(source, file_indices, conventions.__contains__, read_hashes)
    return np.concatenate([empty, *parts])


class SummedTable(Struct, frozen=True):
    source: TableSource
    files: Sequence[TableFile]
    config: DataConfig
    replaces_values: bool  # As in PrepareOptions, like identical_files.
    identical_files: IdenticalFiles | None
    rereads_files: bool  # Also those that the dataset has recorded.
    changed_files: Mapping[int, bool] = {}  # From NightTable.find_changed_files.
    previous_digests: Mapping[int, list[str]] = {}  # From NightTable.find_previous_digests.
    unchanged_indices: Set[int] = frozenset()  # The files that a night does not deliver again.
    unrecorded_indices: Set[int] = frozenset()  # From NightTable.list_unrecorded_files.
    # Returns each AddedFile.digest of the night's other --data tables.
    list_other_digests: Callable[[], Set[str]] = frozenset

    def _list_reverted_files(
        self, files: dict[int, AddedFile], records: list[AddedFile]
    ) -> set[int]:
        """Return the files that replace their sums again, having returned to earlier bytes.

        Other bytes of the path must have been summed since, which the order of records shows.
        """
        # These also have what `prepare` has appended from a path before any night.
        summed_files = {(record.path, record.digest) for record in records}
        # URLs that differ only in their query share a path, and are no edits of each other.
        table_files = {(file.path, file.digest) for file in files.values()}
        path_positions = {
            record.path: position
            for position, record in enumerate(records)
            if (record.path, record.digest) not in table_files
        }
        digest_positions = {record.digest: position for position, record in enumerate(records)}

        def find_last_position(index: int) -> int:
            """The path's previous bytes may have been summed from a copy at another path."""
            path, digests = files[index].path, self.previous_digests.get(index, ())
            positions = [
                digest_positions.get(d, -1) for d in digests if (path, d) not in table_files
            ]
            return max([path_positions.get(path, -1), *positions])

        indices = {
            index
            for index, file in files.items()
            if (index in self.changed_files or index in self.unrecorded_indices)
            and self.config.overlap in REPLACING_RULES
            and (self.changed_files.get(index) or (file.path, file.digest) in summed_files)
            and digest_positions.get(file.digest, -1) < find_last_position(index)
        }
        for index in sorted(indices.intersection(self.unrecorded_indices)):
            file, table_file = files[index], self.files[index]
            cause = "release 0.4.0 did not record whether they have replaced the sums again"
            is_unknown = records[find_last_position(index)].has_replaced_sums is None
            if is_http_url(table_file.name):
                cause = "the later bytes of its path may be an edit, or those of another query"
                later_records = records[digest_positions[file.digest] :]
                is_unknown = any(
                    record.path == file.path
                    and record.has_replaced_sums is not False
                    and (record.path, record.digest) not in table_files
                    and record.digest not in self.list_other_digests()
                    for record in later_records
                )
                indices.remove(index)
            if is_unknown and file.has_targets:
                raise InputError(
                    f"{table_file.name} has returned to earlier bytes, and {cause}. Run `gradcode "
                    f"prepare {table_file.table_name} DATASET --append --replace` once, "
                    "and then the same for each later correction. Otherwise remove it from --data"
                )
        return indices

    def find_skipped_files(
        self, summary: TableSummary, records: list[AddedFile]
    ) -> tuple[set[int], list[AddedFile]]:
        """Return the indices of the files that records already has, and the updated records."""
        files, records = added_files.match_records(summary, self.source, self.files, records)
        rule = self.identical_files
        skipped, new_records = added_files.find_repeated_files(
            {index: file for index, file in files.items() if file.has_targets},
            [] if self.rereads_files else records,
            rule,
        )
        reverted_indices = self._list_reverted_files(files, records)
        reverted = skipped & reverted_indices
        skipped -= reverted
        new_records += [files[index] for index in sorted(reverted)]
        if self.rereads_files or reverted:  # A file that is summed again moves to the end.
            records = list((Counter(records) - Counter(new_records)).elements())
        if rule == "add" and skipped and len(self.files) == 1 and f"?{MASK}" in self.files[0].name:
            raise InputError(
                f"{self.files[0].name} has the path and the bytes of a file that the dataset "
                "already sums, and no query is stored; download it under another name to add it"
            )
        # A file without targets sets only static values, which may overwrite a skipped file's.
        covariate_files = {index: file for index, file in files.items() if not file.has_targets}
        if skipped and not self.rereads_files:
            digests = {record.digest for record in records}
            skipped |= {index for index, file in covariate_files.items() if file.digest in digests}
            skipped -= reverted_indices
        skipped |= covariate_files.keys() & self.unchanged_indices
        paths = {file.path for file in covariate_files.values()}
        records = [record for record in records if record.has_targets or record.path not in paths]
        return skipped, [*records, *new_records, *covariate_files.values()]

    def _describe_files(
        self, splits: list[SplitSummary], other: TargetRange, frequency: Frequency
    ) -> str:
        """Name the files whose targets intersect other."""
        ranges = ((split.key[0], split.target_range) for split in splits)
        indices = {
            index for index, item in ranges if item and item.intersects_range(other, frequency)
        }
        suffix = f" or {len(indices) - 1:,} more files" * (len(indices) > 1)
        return self.source.file_names[min(indices)] + suffix if indices else ""

    def _check_periods(
        self,
        table: TargetRange,
        summary: TableSummary,
        stored: StoredTimes,
        frequency: Frequency,
        name: str,
    ) -> None:
        arguments, resolution = (
            (frequency, self.config, name),
            get_resolution(self.config.frequency),
        )
        check_replaced_periods(table, stored.timestamps, *arguments, resolution)
        if has_times_of_day(np.array(summary.day_bounds, np.int64)):
            timestamps = extend_to_declared_days(table.get_timestamps(), self.config)
            days = find_target_range(timestamps) or table
            check_replaced_periods(days, stored.day_bounds, *arguments, HOUR)

    def _check_skipped_files(
        self, skipped_splits: list[SplitSummary], run: TargetRange, frequency: Frequency, name: str
    ) -> None:
        """Refuse a run that starts or ends in a period with a target of skipped_splits."""
        if shared := _select_splits(
            skipped_splits, *run.compute_index_bounds(frequency), frequency
        ):
            raise InputError(
                f'{name}: data.overlap = "{self.config.overlap}" would drop rows of '
                f"{self.source.file_names[shared[0].key[0]]}, which is unchanged and has a part of "
                "the same period. Run `gradcode prepare` with --replace to store the sums of all "
                "files of the table"
            )

    def _find_continued_periods(
        self, splits: list[SplitSummary], stored: TargetRange, frequency: Frequency
    ) -> dict[int, ContinuedPeriod]:
        """Without the other files of splits, a file that lies beyond stored would be added."""
        stored_start, stored_stop = stored.compute_index_bounds(frequency)
        names: dict[int, str] = {}
        correcting_indices = set[int]()
        for file_index, table in _merge_file_ranges(splits).items():
            if table.intersects_range(stored, frequency):
                correcting_indices.add(file_index)
                continue
            start, stop = table.compute_index_bounds(frequency)
            for index in range(max(start, stored_start), min(stop, stored_stop)):
                names.setdefault(index, self.source.file_names[file_index])
        corrections = [split for split in splits if split.key[0] in correcting_indices]
        periods = {}
        for index, name in names.items():
            selected = _select_splits(corrections, index, index + 1, frequency)
            hashes = _collect_id_hashes(self.source, selected, index, frequency)
            periods[index] = ContinuedPeriod(name, hashes)
        return periods

    def _list_runs(
        self, splits: list[SplitSummary], frequency: Frequency
    ) -> list[tuple[str, TargetRange]]:
        """Return the first name and the range of each run of files whose targets share periods."""
        ranges = _merge_file_ranges(splits)
        bounds = {index: table.compute_index_bounds(frequency) for index, table in ranges.items()}
        return [
            (self.source.file_names[run[0]], table)
            for run in group_overlapping_files(bounds)
            if (table := merge_target_ranges(ranges[index] for index in run))
        ]

    def _find_added_bounds(
        self,
        splits: list[SplitSummary],
        skipped_splits: list[SplitSummary],
        stored: StoredTimes,
        frequency: Frequency,
    ) -> dict[int, tuple[int, int]]:
        """Return OverlapPlan.added_bounds: of the runs that continue a period of a skipped file."""
        ranges, resolution = _merge_file_ranges(splits), get_resolution(self.config.frequency)
        bounds = {index: table.compute_index_bounds(frequency) for index, table in ranges.items()}
        added, old = dict[int, tuple[int, int]](), stored.target_range
        for run in group_overlapping_files(bounds):
            if (
                (table := merge_target_ranges(ranges[index] for index in run))
                and not table.intersects_range(old, frequency)
                and not table.may_restate_rows(old, stored.timestamps, frequency, resolution)
                and _select_splits(
                    skipped_splits, *table.compute_index_bounds(frequency), frequency
                )
            ):
                added |= {index: bounds[index] for index in run}
        return added

    def check_restoration(
        self,
        summary: TableSummary,
        stored: StoredTimes | None,
        frequency: Frequency,
        steps: Sequence[Set[int]],
        records: Sequence[AddedFile],
        is_first_step: bool,
    ) -> None:
        """The files replace their sums again, unless their periods have gained other rows.

        steps has the file indices of this append, and then those of the later ones. The first
        append checks all files together against all stored rows. Each step is also checked by
        itself, against the rows that follow those with which its files were accepted.
        """
        if not (stored and self.config.frequency):
            return
        digest_timestamps = {record.digest: record.replacement_timestamp for record in records}
        files = added_files.list_added_files(summary, self.files)
        checks = [(summary.splits, stored)] if is_first_step else []
        for indices in steps:
            timestamp_indices = defaultdict[int | None, set[int]](set)
            for index in indices & files.keys():
                timestamp_indices[digest_timestamps.get(files[index].digest)].add(index)
            for timestamp, group in timestamp_indices.items():
                splits = [split for split in summary.splits if split.key[0] in group]
                times = stored if timestamp is None else stored.select_times_after(timestamp)
                checks.append((splits, times))
        for splits, times in checks:
            for name, table in self._list_runs(splits, frequency):
                self._check_periods(table, summary, times, frequency, name)

    def plan_overlap(
        self,
        summary: TableSummary,
        skipped_indices: set[int],
        stored: StoredTimes | None,
        frequency: Frequency,
    ) -> OverlapPlan:
        splits = [split for split in summary.splits if split.key[0] not in skipped_indices]
        table = merge_target_ranges(split.target_range for split in splits)
        if not (stored and table):
            return OverlapPlan()
        rule, resolution = self.config.overlap or "error", get_resolution(self.config.frequency)
        bounds = table.compute_index_bounds(frequency) if rule == "replace_periods" else None
        if self.replaces_values:
            return OverlapPlan("replace", bounds, self._describe_files(splits, table, frequency))
        if self.identical_files == "add":
            return OverlapPlan("add")
        if not table.intersects_range(stored.target_range, frequency):
            if rule == "add" or not table.may_restate_rows(
                stored.target_range, stored.timestamps, frequency, resolution
            ):
                return OverlapPlan("add")
            name = self._describe_files(splits, table, frequency)
            return OverlapPlan("error", file_name=name, advice=OFFSET_ADVICE)
        name = self._describe_files(splits, stored.target_range, frequency)
        name = name or self._describe_files(splits, table, frequency)
        skipped_splits = [split for split in summary.splits if split.key[0] in skipped_indices]
        added: dict[int, tuple[int, int]] = {}
        if rule == "replace":
            added = self._find_added_bounds(splits, skipped_splits, stored, frequency)
            splits = [split for split in splits if split.key[0] not in added]
            if not (table := merge_target_ranges(split.target_range for split in splits)):
                return OverlapPlan("add")
        if rule in REPLACING_RULES:
            runs = [(name, table)]
            if not bounds and self._describe_files(skipped_splits, table, frequency):
                runs = self._list_runs(splits, frequency)  # Sums between the runs are kept.
            for run_name, run in runs:
                if skipped_name := self._describe_files(skipped_splits, run, frequency):
                    raise InputError(
                        f'{run_name}: data.overlap = "{rule}" would drop rows of {skipped_name}, '
                        "which is unchanged and has the same times. Run `gradcode prepare` with "
                        "--replace to store the sums of all files of the table, or append only the "
                        "new files"
                    )
                # Without data.frequency, a cell has the rows of one time.
                if self.config.frequency or bounds:
                    self._check_periods(run, summary, stored, frequency, run_name)
                    self._check_skipped_files(skipped_splits, run, frequency, run_name)
        periods = {}
        if rule == "replace" and self.config.frequency:
            periods = self._find_continued_periods(splits, stored.target_range, frequency)
        return OverlapPlan(rule, bounds, name, continued_periods=periods, added_bounds=added)
