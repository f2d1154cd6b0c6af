"""Finds the rows of an appended table that a dataset with data.duplicates = "sum" already has."""

import logging
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import groupby
from typing import Literal

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gradcode.calendars.frequency import DAY
from gradcode.calendars.timestamps import convert_to_instants
from gradcode.dataset.reader import Dataset
from gradcode.errors import InputError
from gradcode.ingest.added_files import UNKNOWN_FILES, AddedFile, has_same_path, is_same_file
from gradcode.ingest.fingerprints import (
    InstantRows,
    InstantTotals,
    compute_instant_totals,
    hash_rows,
    merge_instant_totals,
)
from gradcode.ingest.row_samples import Cells, SampleMatcher, merge_cells
from gradcode.ingest.row_sources import RowSource, SplitKey, SplitParser, map_splits
from gradcode.ingest.stored_sums import (
    PeriodSums,
    StoredSums,
    merge_period_sums,
    select_changed_sums,
)
from gradcode.ingest.table_scan import SkippedRows, SplitSummary
from gradcode.tables.chunks import Chunk, hash_ids

logger = logging.getLogger("gradcode.data")
IdenticalFiles = Literal["error", "skip", "add"]
# A file that extends this many rows of one with its base name is a later version of it.
MIN_EXTENDED_ROW_COUNT = 16
MIN_OVERLAP_ROW_COUNT = 2  # One equal row in two files is an ordinary coincidence.
ROUND_TIME_SECONDS = 300  # At a time that is no multiple of this, one equal row suffices.
MAX_RUN_FILE_COUNT = 1024
MAX_SAMPLED_FILE_COUNT = 256  # Each is compared with every new file that has earlier times.
MAX_EXAMPLE_COUNT = 10
MAX_DIRECTORY_COUNT = 256  # Each is compared with every earlier file.
_CORRECTION_ADVICE = (
    "prepare the dataset again from all tables, or append with --replace a table that has every "
    "row of these series and periods, including those of other files"
)
_OVERLAP_ADVICE = (
    f"If all its rows are new, pass --identical-files add. Otherwise {_CORRECTION_ADVICE}"
)


class _Fingerprints(Struct, frozen=True):
    """Of the subsets of a file, or of a split, that an earlier file may equal."""

    file_index: int
    rows: InstantTotals
    targets: InstantTotals  # Of the rows that have a target.
    prefixes: set[tuple[int, int]]  # The count and the fingerprint of some first rows of the file.


def _sum_preceding_rows(splits: Sequence[SplitSummary]) -> dict[SplitKey, tuple[int, int]]:
    """Return the count and the fingerprint of the rows of its file that precede each split."""
    totals = {}
    for _, group in groupby(splits, lambda split: split.key[0]):
        row_count = fingerprint = 0
        for split in group:
            totals[split.key] = row_count, fingerprint
            row_count, fingerprint = row_count + split.row_count, fingerprint + split.fingerprint
    return totals


def _read_fingerprints(
    source: RowSource,
    splits: Sequence[SplitSummary],
    file_indices: Sequence[int],
    earlier_files: Sequence[AddedFile],
) -> list[_Fingerprints]:
    known_fingerprints = np.array([file.fingerprint for file in earlier_files], np.uint64)
    conventions = {split.key: split.conventions for split in splits}
    preceding_rows = _sum_preceding_rows(splits)

    def read_split(key: SplitKey, parse: SplitParser) -> list[_Fingerprints]:
        results, (start, fingerprint) = [], preceding_rows[key]
        for chunk in filter(None, (batch.chunk for batch in parse(conventions[key]))):
            hashes = hash_rows(chunk, hash_ids(chunk.ids))
            instants = convert_to_instants(chunk.timestamps).take(chunk.time_codes)
            sums = hashes.cumsum() + np.uint64(fingerprint % 2**64)
            # In NumPy 2.0.0, the default kind can overflow for values of 2**63 or more.
            last_rows = np.flatnonzero(np.isin(sums, known_fingerprints, kind="sort")).tolist()
            prefixes = {(start + row + 1, int(sums[row])) for row in last_rows}
            rows = compute_instant_totals(instants, hashes)
            targets = _sum_targets(chunk, hashes)
            results.append(_Fingerprints(key[0], rows, targets, prefixes))
            start, fingerprint = start + len(sums), int(sums[-1])
        return results

    def merge_parts(index: int, parts: list[_Fingerprints]) -> _Fingerprints:
        rows = merge_instant_totals([part.rows for part in parts])
        targets = merge_instant_totals([part.targets for part in parts])
        return _Fingerprints(index, rows, targets, {p for part in parts for p in part.prefixes})

    results = map_splits(source, file_indices, conventions.__contains__, read_split)
    groups = groupby((part for parts in results for part in parts), lambda part: part.file_index)
    return [merge_parts(index, list(parts)) for index, parts in groups]


def _iterate_chunk_pairs(split: SplitSummary, parse: SplitParser) -> Iterator[tuple[Chunk, Chunk]]:
    """Yield each chunk, and its rows that are not skipped."""
    start = 0
    for chunk in filter(None, (batch.chunk for batch in parse(split.conventions))):
        yield chunk, split.skipped_rows.filter_chunk(chunk, start) if split.skipped_rows else chunk
        start += len(chunk.series_codes)


def _iterate_kept_chunks(split: SplitSummary, parse: SplitParser) -> Iterator[Chunk]:
    return (kept for _, kept in _iterate_chunk_pairs(split, parse) if len(kept.series_codes))


def _sum_targets(chunk: Chunk, hashes: np.ndarray) -> InstantTotals:
    has_target = ~np.isnan(chunk.values[0])
    instants = convert_to_instants(chunk.timestamps).take(chunk.time_codes[has_target])
    return compute_instant_totals(instants, hashes[has_target])


def _read_kept_targets(
    source: RowSource, splits: Sequence[SplitSummary], paths: dict[int, str]
) -> dict[str, InstantTotals]:
    """Return, by path, the totals of the targets that are not skipped. paths is by file index."""
    selected = {split.key: split for split in splits if split.key[0] in paths}

    def read_split(key: SplitKey, parse: SplitParser) -> tuple[str, list[InstantTotals]]:
        chunks = _iterate_kept_chunks(selected[key], parse)
        return paths[key[0]], [_sum_targets(c, hash_rows(c, hash_ids(c.ids))) for c in chunks]

    groups = defaultdict[str, list[InstantTotals]](list)
    for path, parts in map_splits(source, list(paths), selected.__contains__, read_split):
        groups[path] += parts
    return {path: merge_instant_totals(parts) for path, parts in groups.items() if parts}


def _create_overlap_error(name: str, earlier: AddedFile) -> InputError:
    return InputError(
        f"{name} repeats some of the rows of {earlier.path}, which the dataset already sums. "
        + _OVERLAP_ADVICE
    )


def _group_targets(targets: dict[str, InstantTotals]) -> dict[str, InstantTotals]:
    """Return the sums of targets, which is by path, for the table and for its last directories."""
    groups = defaultdict(list)
    for path, totals in targets.items():
        groups[path.rpartition("/")[0]].append(totals)
    items = [*list(groups.items())[-MAX_DIRECTORY_COUNT:], ("the table", list(targets.values()))]
    return {name: merge_instant_totals(parts) for name, parts in items if parts}


def _check_file_runs(groups: dict[str, InstantTotals], earlier_files: Sequence[AddedFile]) -> None:
    """Refuse a group whose rows up to some time are those of consecutive earlier_files."""
    if not groups or not (earlier_files := earlier_files[-MAX_RUN_FILE_COUNT:]):
        return
    sums = np.array([0, *(file.fingerprint for file in earlier_files)], np.uint64).cumsum()
    starts, stops = np.triu_indices(len(sums), 1)
    fingerprints, runs = np.unique(sums[stops] - sums[starts], return_index=True)
    for name, targets in groups.items():
        prefixes = targets.totals[:, 1].cumsum()
        indices = fingerprints.searchsorted(prefixes) % len(fingerprints)
        if len(matches := indices[fingerprints[indices] == prefixes]):
            raise _create_overlap_error(name, earlier_files[starts[runs[matches[0]]]])


def _check_stored_sums(
    source: RowSource,
    splits: Sequence[SplitSummary],
    paths: dict[int, str],
    base: Dataset,
) -> None:
    """Refuse the files of paths, which is by file index, if one or all restate the sums of base.

    The stored sums include a file's skipped rows, so these count in the periods of its other rows.
    """
    if not (selected := {split.key: split for split in splits if split.key[0] in paths}):
        return
    stored = StoredSums(base, (split.id_range[0] for split in selected.values()))

    def read_split(key: SplitKey, parse: SplitParser) -> tuple[str, list[list[PeriodSums]]]:
        pairs = _iterate_chunk_pairs(selected[key], parse)
        return paths[key[0]], [list(map(stored.sum_chunk, pair)) for pair in pairs]

    groups = defaultdict[str, list[list[PeriodSums]]](list)
    for path, parts in map_splits(source, list(paths), selected.__contains__, read_split):
        groups[path] += parts
    if len(groups) > 1:
        name = f"{min(groups)}, together with {len(groups) - 1:,} more of the table's files,"
        groups[name] = [part for parts in groups.values() for part in parts]
    for name, parts in groups.items():
        sums, kept_sums = map(merge_period_sums, zip(*parts, strict=True))
        if stored.is_restated(select_changed_sums(sums, kept_sums)):
            raise InputError(f"{name} repeats sums that the dataset already has. {_OVERLAP_ADVICE}")


def _check_row_samples(
    source: RowSource,
    splits: Sequence[SplitSummary],
    paths: dict[int, str],
    earlier_files: Sequence[AddedFile],
) -> None:
    """Refuse the files of paths, which is by file index, if one or all copy a part of a file."""
    selected = {split.key: split for split in splits if split.key[0] in paths}
    instants = [instant for split in selected.values() for instant in split.instant_range]
    first, last = min(instants, default=np.inf), max(instants, default=-np.inf)
    sampled_files = [
        file
        for file in earlier_files
        if file.row_sample and (span := file.instant_range) and span[0] <= last and first <= span[1]
    ][-MAX_SAMPLED_FILE_COUNT:]
    if not sampled_files:
        return
    matcher = SampleMatcher([file.row_sample for file in sampled_files])

    def read_split(key: SplitKey, parse: SplitParser) -> tuple[str, list[Cells]]:
        chunks = _iterate_kept_chunks(selected[key], parse)
        return paths[key[0]], [matcher.select_cells(chunk, hash_ids(chunk.ids)) for chunk in chunks]

    groups = defaultdict[str, list[Cells]](list)
    for path, parts in map_splits(source, list(paths), selected.__contains__, read_split):
        groups[path] += parts
    if len(groups) > 1:
        groups["the table"] = [part for parts in groups.values() for part in parts]
    for name, parts in groups.items():
        if (index := matcher.find_copied_sample(merge_cells(parts))) is not None:
            raise _create_overlap_error(name, sampled_files[index])


class _FileMatcher:
    """Compares the files of a table with earlier_files, which are in the order of their appends."""

    def __init__(self, earlier_files: Sequence[AddedFile], identical_files: IdenticalFiles) -> None:
        self._identical_files = identical_files
        self._undecided_files: dict[str, str] = {}  # A description by path.
        self._extending_paths = defaultdict[tuple[int, int], list[str]](list)  # By content.
        self._by_name = defaultdict[str, list[AddedFile]](list)
        self._by_content = defaultdict[tuple[int, int], list[AddedFile]](list)
        self._by_bound: dict[tuple[int, ...], list[AddedFile]] = defaultdict(list)
        self._first_instants = defaultdict[int, set[int]](set)  # By the last instant of a file.
        self._bounds = defaultdict[int, list[tuple[InstantRows, AddedFile]]](list)  # By instant.
        for file in earlier_files:
            self._by_name[file.base_name].append(file)
            self._by_content[file.content].append(file)
            if file.instant_range:
                self._first_instants[file.instant_range[1]].add(file.instant_range[0])
            for bound in set(file.target_bounds or ()):
                self._bounds[bound.instant].append((bound, file))
                if bound.row_count >= MIN_OVERLAP_ROW_COUNT:
                    self._by_bound[bound.row_count, bound.fingerprint].append(file)

    def is_recorded(self, file: AddedFile, content: tuple[int, int]) -> bool:
        """Return whether a version of file had this row count and fingerprint."""
        return any(is_same_file(other, file) for other in self._by_content.get(content, ()))

    def is_repeated(self, file: AddedFile, content: tuple[int, int]) -> bool:
        """Return whether to skip the rows of file that have this row count and fingerprint."""
        if not (equal_files := self._by_content.get(content)):
            return False
        is_extended = MIN_EXTENDED_ROW_COUNT <= content[0] < file.row_count
        if self.is_recorded(file, content):
            return True
        if self._identical_files != "error":
            return self._identical_files == "skip"
        if is_extended and any(other.base_name == file.base_name for other in equal_files):
            return True
        relation = "has the same rows as" if content == file.content else "contains the rows of"
        other = equal_files[-1]
        name = other.path if other.base_name == file.base_name else other.name
        self._undecided_files.setdefault(file.path, f"{file.path} {relation} {name}")
        return True

    def check_undecided_files(self) -> None:
        """Raise one error for all files that --identical-files would apply to."""
        if not (texts := list(self._undecided_files.values())):
            return
        if len(texts) > MAX_EXAMPLE_COUNT:
            texts[MAX_EXAMPLE_COUNT:] = [f"{len(texts) - MAX_EXAMPLE_COUNT:,} more files"]
        raise InputError(
            f"the dataset already sums rows of this table: {'; '.join(texts)}. Pass "
            "--identical-files skip if all of those rows are copies, or add if all are new"
        )

    def _list_equal_ranges(self, rows: InstantTotals) -> dict[tuple[int, int], tuple[int, int]]:
        """Return, by the content of an earlier file, the range of instants that has its rows."""
        instants = rows.instants.tolist()
        sums = [(0, 0), *rows.totals.cumsum(axis=0).tolist()]
        indices, ranges = {instant: index for index, instant in enumerate(instants)}, {}
        day_start = match_stop = 0
        for index, last in enumerate(instants):
            day_start = day_start if instants[day_start] // DAY == last // DAY else index
            starts = {indices.get(first, 0) for first in self._first_instants.get(last, ())}
            # A record of release 0.2.0 has no range.
            for start in starts | {0, day_start, match_stop, index}:
                low, high = sums[start], sums[index + 1]
                if (content := (high[0] - low[0], (high[1] - low[1]) % 2**64)) in self._by_content:
                    ranges[content], match_stop = (instants[start], last), index + 1
        return ranges

    def _check_versions(
        self, file: AddedFile, targets: InstantTotals, contents: set[tuple[int, int]]
    ) -> None:
        """Refuse targets within the times of an earlier version whose rows file does not repeat."""
        repeated_ranges: list[tuple[int, int]] = []
        versions = self._by_name[file.base_name]
        is_known_path = any(has_same_path(version, file) for version in versions)
        is_undecided = self._identical_files != "add" and not is_known_path
        for version in reversed(versions):
            if not version.target_bounds:
                continue
            first, last = (bound.instant for bound in version.target_bounds)
            if version.content in contents:
                repeated_ranges.append((first, last))
            # A later version may have replaced this one.
            is_replaced = any(low <= first and last <= high for low, high in repeated_ranges)
            row_count = 0 if is_replaced else targets.sum_range(first, last)[0]
            if row_count and is_undecided and version.plain_path == file.plain_path:
                raise InputError(
                    f"{file.plain_path} has other rows for the times that the dataset already sums "
                    f"from that URL with another query. {_OVERLAP_ADVICE}"
                )
            if not row_count or not is_same_file(version, file):
                continue
            if version.path:
                raise InputError(
                    f"{file.path} has other rows for the times of an earlier file of that name, "
                    "which the dataset already sums. If all its rows are new, give it another "
                    f"name. If it corrects that file, {_CORRECTION_ADVICE}"
                )
            # Release 0.2.0 recorded no directory. A file in a new one may have some late rows.
            is_likely_version = "/" not in file.name or 2 * row_count >= file.row_count
            if is_likely_version and self._identical_files != "add":
                raise InputError(
                    f"{file.path} has other rows for the times at which release 0.2.0 summed a "
                    f"file of that base name. {_OVERLAP_ADVICE}"
                )

    def check_file_group(self, name: str, targets: InstantTotals) -> None:
        """Refuse files that together repeat the start or the end of consecutive earlier ones."""
        for instant, (count, fingerprint) in zip(
            targets.instants.tolist(), targets.totals.tolist(), strict=True
        ):
            sums, total = {0}, 0
            is_evidence = count >= MIN_OVERLAP_ROW_COUNT or instant % ROUND_TIME_SECONDS != 0
            for bound, other in self._bounds.get(instant, ()):
                total = (total + bound.fingerprint) % 2**64
                if is_evidence and (total - fingerprint) % 2**64 in sums:
                    raise _create_overlap_error(name, other)
                sums.add(total)

    def _check_overlaps(
        self, file: AddedFile, targets: InstantTotals, contents: set[tuple[int, int]]
    ) -> None:
        """Refuse a file that repeats a part of an earlier one, or may do so."""
        for other in self._by_name[UNKNOWN_FILES.name]:
            if targets.sum_range(*(bound.instant for bound in other.target_bounds or ()))[0]:
                raise InputError(
                    f"{file.path} has rows for times that release 0.1.0 summed without a record of "
                    f"its files. {_OVERLAP_ADVICE}"
                )
        for total in targets.totals.tolist():
            others = self._by_bound.get(tuple(total))
            if others and not any(other.content in contents for other in others):
                raise _create_overlap_error(file.path, others[-1])

    def find_skipped_rows(self, file: AddedFile, fingerprints: _Fingerprints) -> SkippedRows | None:
        """Return the rows of file that an earlier file had. Raise InputError if that is unknown."""
        ranges = self._list_equal_ranges(fingerprints.rows)
        prefixes = fingerprints.prefixes & self._by_content.keys()
        contents, skipped = {*ranges, *prefixes}, SkippedRows(0, [])
        for content in sorted(contents, reverse=True):
            # The append of a larger version has already decided on the rows within it.
            is_decided = (content in prefixes and content[0] <= skipped.prefix_length) or (
                content in ranges and skipped.contains_range(*ranges[content])
            )
            if is_decided or not self.is_repeated(file, content):
                continue
            (paths := self._extending_paths[content]).append(file.path)
            if len(paths) > len(self._by_content[content]):
                raise InputError(
                    f"{paths[0]} and {file.path} both extend a file that the dataset already sums; "
                    "append them one at a time, the oldest first"
                )
            if content in ranges:
                skipped.instant_ranges.append(ranges[content])
            if content in prefixes:
                skipped = replace(skipped, prefix_length=content[0])
        instants, totals = fingerprints.targets.instants, fingerprints.targets.totals
        is_new = ~skipped.match_instants(instants)
        targets = InstantTotals(instants[is_new], totals[is_new])
        self._check_versions(file, targets, contents)
        if self._identical_files != "add":
            self._check_overlaps(file, targets, contents)
        return skipped if skipped.prefix_length or skipped.instant_ranges else None


def find_equal_downloads(
    files: dict[int, AddedFile], earlier_files: Sequence[AddedFile], identical_files: IdenticalFiles
) -> set[int]:
    """Return the indices of the new files to skip because another query gave the same rows."""
    if identical_files == "add":
        return set()
    recorded = {(file.path, file.content) for file in earlier_files}
    first_paths, indices = dict[object, str](), set[int]()
    for index, file in files.items():
        first_path = first_paths.setdefault((file.plain_path, file.content), file.path)
        if first_path != file.path and (file.path, file.content) not in recorded:
            indices.add(index)
    if indices and identical_files == "error":
        raise InputError(
            f"{files[min(indices)].plain_path} is linked with two values of one parameter, which "
            "give the same rows. Run `gradcode prepare` with --identical-files skip if they are "
            "one file, or add if they are two"
        )
    return indices


def skip_repeated_rows(
    source: RowSource,
    splits: Sequence[SplitSummary],
    files: dict[int, AddedFile],
    earlier_files: Sequence[AddedFile],
    identical_files: IdenticalFiles,
    base: Dataset,
) -> tuple[list[SplitSummary], list[AddedFile]]:
    """Return splits without the rows of earlier_files, and those of files that need a record."""
    matcher = _FileMatcher(earlier_files, identical_files)
    repeated = {index for index, file in files.items() if matcher.is_repeated(file, file.content)}
    last_instants = [
        *(file.instant_range[1] for file in earlier_files if file.instant_range),
        *(file.target_bounds[1].instant for file in earlier_files if file.target_bounds),
    ]
    last_instant = max(last_instants, default=-np.inf)
    overlapping = [
        index
        for index, file in files.items()
        if index not in repeated and file.instant_range and file.instant_range[0] <= last_instant
    ]
    skipped_rows, new_targets = {}, {}
    for item in _read_fingerprints(source, splits, overlapping, earlier_files):
        if rows := matcher.find_skipped_rows(file := files[item.file_index], item):
            skipped_rows[item.file_index] = rows
        elif identical_files != "add":
            new_targets[file.path] = item.targets
    repeated_contents = {files[index].content for index in repeated}

    def check_groups(groups: dict[str, InstantTotals]) -> None:
        for name, targets in groups.items():
            matcher.check_file_group(name, targets)
        _check_file_runs(groups, [f for f in earlier_files if f.content not in repeated_contents])

    check_groups(_group_targets(new_targets))
    matcher.check_undecided_files()
    new_paths = {index: file.path for index, file in files.items() if file.path in new_targets}
    _check_stored_sums(source, splits, new_paths, base)
    preceding_rows, kept_splits = _sum_preceding_rows(splits), []
    for split in splits:
        if rows := skipped_rows.get(split.key[0]):
            length = max(rows.prefix_length - preceding_rows[split.key][0], 0)
            kept_splits.append(replace(split, skipped_rows=replace(rows, prefix_length=length)))
        elif split.key[0] not in repeated:
            kept_splits.append(split)
    # A file may have grown by the rows of other earlier files.
    grown_paths = {index: files[index].path for index in skipped_rows if identical_files != "add"}
    kept_targets = _read_kept_targets(source, kept_splits, grown_paths)
    if kept_targets:
        check_groups(kept_targets | _group_targets(new_targets | kept_targets))
        late_paths = {p for p, kept in kept_targets.items() if any(kept.instants <= last_instant)}
        paths = {index: path for index, path in grown_paths.items() if path in late_paths}
        _check_stored_sums(source, kept_splits, paths, base)
    _check_row_samples(source, kept_splits, new_paths | grown_paths, earlier_files)
    for indices, message in (
        (repeated, "Skipped the files that the dataset already sums: %d, such as %s."),
        (set(skipped_rows), "Added only the new rows of the files that grew: %d, such as %s."),
    ):
        if indices:
            logger.info(message, len(indices), files[min(indices)].path)
    if len(files) == 1 and repeated:  # Without a record, --identical-files add can revise a skip.
        return kept_splits, []
    return kept_splits, [
        file for file in files.values() if not matcher.is_recorded(file, file.content)
    ]
