"""The first pass over a table: validates every row, and summarizes the ids and the times."""

import multiprocessing
import threading
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence

import numpy as np
import pyarrow.compute as pc
from msgspec import Struct

from gradcode.calendars.calendar_inference import TimestampError
from gradcode.calendars.closing_times import ClosingTimes, find_closing_times, merge_closing_times
from gradcode.calendars.day_bounds import find_day_bounds, has_long_sums
from gradcode.calendars.frequency import DAY, IntegerArray
from gradcode.calendars.timestamps import (
    SAMPLE_SERIES_COUNT,
    TimeSummary,
    decode_time_summary,
    encode_time_summary,
    get_clock_times,
    merge_time_summaries,
    round_timestamps,
)
from gradcode.calendars.trailing_dates import depends_on_last_date
from gradcode.calendars.weekly_profile import (
    WeeklyProfile,
    compute_weekly_profile,
    merge_weekly_profiles,
)
from gradcode.common.limits import name_shared_memory_in_errors
from gradcode.dataset.block_schedule import GroupStarts, merge_group_starts
from gradcode.dataset.groups import NO_START, get_mean_group_size
from gradcode.errors import InputError
from gradcode.ingest.overlap import TargetRange, find_target_range, merge_target_ranges
from gradcode.ingest.row_sources import RowSource, SplitKey, SplitParser, map_splits
from gradcode.ingest.sorted_chunks import SortedChunk, compute_memory_size, sort_chunk
from gradcode.schema.config import DataConfig
from gradcode.tables.chunks import (
    Chunk,
    Conventions,
    compute_chunk_digest,
    hash_ids,
    list_conventions,
)
from gradcode.tables.conventions import (
    EarlierColumn,
    Evidence,
    choose_conventions,
    is_file_ambiguous,
)
from gradcode.tables.label_spellings import Spellings, merge_spellings

MAX_REMEMBERED_TIME_COUNT = 1 << 18
FILES_PER_PART = 4  # With fewer files than this, the machines share the splits of each file.


class Part(Struct, frozen=True):
    """The share of one of several machines."""

    index: int = 0
    count: int = 1


class SplitSummary(Struct, frozen=True, array_like=True):
    key: SplitKey
    row_count: int
    memory_size: int  # Bytes.
    id_range: tuple[str, str]
    timestamp_range: tuple[int, int]
    target_range: TargetRange | None
    conventions: list[list[str]]
    chunk_digests: list[str]  # If another command reads the rows again.
    planned_row_count: int = 0  # With data.duplicates = "sum".


class TableSummary(Struct, frozen=True):
    splits: list[SplitSummary]  # Those that have rows.
    group_starts: GroupStarts  # Timestamps; NO_START for a key without a target.
    time_summary: bytes
    column_names: list[str]
    file_digests: dict[int, str] = {}  # By file index, with data.duplicates = "sum".
    daily_target_counts: dict[int, int] = {}  # By day, if depends_on_last_date.
    closing_times: ClosingTimes = ClosingTimes()  # With sums of a data.frequency.
    static_spellings: list[Spellings] = []  # By column.
    day_bounds: list[int] = []  # If has_long_sums.
    weekly_profile: WeeklyProfile | None = None  # With sums of a data.frequency.

    @property
    def row_count(self) -> int:
        return sum(split.row_count for split in self.splits)

    def decode_times(self) -> TimeSummary:
        return decode_time_summary(self.time_summary)


class _SplitResult(Struct):
    key: SplitKey
    evidence: list[list[Evidence]] = []  # [batch][column]
    names: list[str] = []
    row_count: int = 0
    ids: list[str] = []  # The least and the greatest of each batch.
    timestamps: list[int] = []
    target_ranges: list[TargetRange | None] = []
    chunk_digests: list[str] = []
    memory_size: int = 0
    group_starts: list[GroupStarts] = []
    times: list[TimeSummary] = []
    chunks: list[SortedChunk] = []
    daily_target_counts: list[dict[int, int]] = []
    planned_row_count: int = 0
    closing_times: list[ClosingTimes] = []
    day_bounds: list[int] = []
    weekly_profile: WeeklyProfile | None = None

    def is_valid_under(self, conventions: Conventions) -> bool:
        pairs = (pair for items in self.evidence for pair in zip(items, conventions, strict=False))
        return all(not item.ambiguity and item.candidates >= set(names) for item, names in pairs)


def _read_evidence(key: SplitKey, parse: SplitParser, conventions: Conventions) -> _SplitResult:
    return _SplitResult(key, [batch.evidence for batch in parse(conventions)])


def _group_evidence(results: Sequence[_SplitResult], column: int) -> dict[int, list[Evidence]]:
    """Return the evidence of column by file index."""
    evidence = defaultdict(list)
    for result in sorted(results, key=lambda result: result.key):
        for items in filter(None, result.evidence):
            evidence[result.key[0]].append(items[column])
    return evidence


def _choose_file_conventions(
    results: Sequence[_SplitResult], conventions: Conventions, earlier: Sequence[EarlierColumn]
) -> dict[int, list[list[str]]]:
    """Return, by file index, the conventions of each column."""
    choices = {result.key[0]: list(map(list, conventions)) for result in results}
    for column, earlier_column in enumerate(earlier or [EarlierColumn()] * len(conventions)):
        evidence = _group_evidence(results, column)
        for file_index, names in choose_conventions(evidence, earlier_column).items():
            choices[file_index][column] = sorted(names)
    return choices


def _list_static_spellings(results: Sequence[_SplitResult], column_count: int) -> list[Spellings]:
    batches = [items for result in results for items in result.evidence if items]
    return [
        merge_spellings(items[i].spellings for items in batches) for i in range(-column_count, 0)
    ]


def _match_target_timestamps(chunk: Chunk) -> np.ndarray:
    """Return whether each of chunk.timestamps has a target."""
    if (is_absent := np.isnan(chunk.values[0])).any():
        return np.bincount(chunk.time_codes[~is_absent], minlength=len(chunk.timestamps)) > 0
    return np.ones(len(chunk.timestamps), bool)


def match_planned_rows(chunk: Chunk) -> np.ndarray:
    """Return whether each row has a covariate and no target."""
    is_planned = np.isnan(chunk.values[0])
    is_planned[is_planned] = ~np.all([np.isnan(v[is_planned]) for v in chunk.values[1:]], axis=0)
    return is_planned


def _count_rows(chunk: Chunk, is_counted: np.ndarray, time_keys: IntegerArray) -> dict[int, int]:
    """Count the rows of is_counted by time_keys, which has a key for each of chunk.timestamps."""
    counts = np.bincount(chunk.time_codes[is_counted], None, len(chunk.timestamps))
    keys, codes = np.unique(time_keys, return_inverse=True)
    totals = np.bincount(codes, counts).astype(np.int64)
    return dict(zip(keys[totals > 0].tolist(), totals[totals > 0].tolist(), strict=True))


def _merge_counts(parts: Iterable[dict[int, int]]) -> dict[int, int]:
    counts = Counter[int]()
    for part in parts:
        counts.update(part)
    return dict(sorted(counts.items()))


def _merge_times(results: Iterable[_SplitResult]) -> TimeSummary:
    empty = TimeSummary(*[np.zeros(0, np.int64)] * 4)
    return merge_time_summaries([empty, *(part for result in results for part in result.times)])


def _merge_day_bounds(parts: Iterable[list[int]]) -> list[int]:
    timestamps = np.fromiter({timestamp for part in parts for timestamp in part}, np.int64)
    return list(find_day_bounds(timestamps).tolist())


class TableScanner:
    """Keeps the parsed rows in chunks if all of them fit in memory_limit bytes."""

    def __init__(
        self,
        source: RowSource,
        config: DataConfig,
        memory_limit: int,
        computes_digests: bool = False,
    ) -> None:
        self._computes_digests = computes_digests
        self._source, self._config, self._memory_limit = source, config, memory_limit
        with name_shared_memory_in_errors():
            self._memory_size = multiprocessing.get_context("fork").Value("q")
        # Each process remembers what it has reported, so that its later results are small.
        self._lock = threading.Lock()
        self._group_starts: GroupStarts = {}
        empty = np.unique(np.zeros(0, np.int64))  # Its first call imports modules: before the fork.
        self._sample_hashes = self._timestamps = self._target_timestamps = empty
        self.chunks: dict[SplitKey, list[SortedChunk]] | None = None

    def _summarize_times(
        self, chunk: Chunk, hashes: IntegerArray, has_target: np.ndarray
    ) -> TimeSummary:
        timestamps = round_timestamps(chunk.timestamps, self._config.frequency)
        target_timestamps = timestamps[has_target]
        lowest_hashes = np.sort(hashes)[:SAMPLE_SERIES_COUNT]
        with self._lock:
            self._sample_hashes = np.union1d(self._sample_hashes, lowest_hashes)[
                :SAMPLE_SERIES_COUNT
            ]
            is_sampled = (hashes <= self._sample_hashes[-1]) & (self._config.frequency is None)
            new = np.setdiff1d(timestamps, self._timestamps)
            new_targets = np.setdiff1d(target_timestamps, self._target_timestamps)
            if len(self._timestamps) < MAX_REMEMBERED_TIME_COUNT:
                self._timestamps = np.append(self._timestamps, new)
                self._target_timestamps = np.append(self._target_timestamps, new_targets)
        rows = np.flatnonzero(is_sampled.take(chunk.series_codes) if is_sampled.any() else [])
        sample = hashes[chunk.series_codes[rows]], timestamps[chunk.time_codes[rows]]
        return merge_time_summaries([TimeSummary(new, new_targets, *sample)])

    def _find_group_starts(self, chunk: Chunk, key_codes: IntegerArray) -> GroupStarts:
        """Return the starts of the series of key_codes that precede those already reported."""
        starts = np.full(len(chunk.ids), NO_START)
        is_key = np.zeros(len(chunk.ids), bool)
        is_key[key_codes] = True
        rows = np.flatnonzero(is_key.take(chunk.series_codes) if len(key_codes) else [])
        rows = rows[~np.isnan(chunk.values[0][rows])]
        np.minimum.at(starts, chunk.series_codes[rows], chunk.timestamps[chunk.time_codes[rows]])
        items = zip(chunk.ids.take(key_codes).to_pylist(), starts[key_codes].tolist(), strict=True)
        with self._lock:
            known = self._group_starts
            new = {key: start for key, start in items if key not in known or start < known[key]}
            known.update(new)
        return new

    def _add_chunk(self, result: _SplitResult, chunk: Chunk) -> None:
        hashes, size = hash_ids(chunk.ids), compute_memory_size(chunk)
        group_size = get_mean_group_size(1 + len(self._config.future_columns))
        key_codes = np.flatnonzero(hashes % group_size == 0)
        result.group_starts.append(self._find_group_starts(chunk, key_codes))
        has_target = _match_target_timestamps(chunk)
        result.times.append(self._summarize_times(chunk, hashes, has_target))
        result.target_ranges.append(find_target_range(chunk.timestamps[has_target]))
        if self._config.duplicates == "sum" and (name := self._config.frequency):
            result.closing_times.append(find_closing_times(chunk.timestamps[has_target], name))
            counts = np.bincount(chunk.time_codes, np.abs(chunk.values[0]) > 0, len(has_target))
            profile = compute_weekly_profile(get_clock_times(chunk.timestamps), counts)
            result.weekly_profile = merge_weekly_profiles([result.weekly_profile, profile])
        if self._config.duplicates == "sum" and self._config.future_columns:
            result.planned_row_count += int(np.count_nonzero(match_planned_rows(chunk)))
        if has_long_sums(self._config):
            result.day_bounds += find_day_bounds(chunk.timestamps[has_target]).tolist()
        if depends_on_last_date(self._config):
            days = get_clock_times(chunk.timestamps) // DAY
            result.daily_target_counts.append(_count_rows(chunk, ~np.isnan(chunk.values[0]), days))
        result.row_count += len(chunk.series_codes)
        result.memory_size += size
        result.ids += pc.min_max(chunk.ids).as_py().values()
        result.timestamps += [int(chunk.timestamps.min()), int(chunk.timestamps.max())]
        if self._computes_digests:
            result.chunk_digests.append(compute_chunk_digest(chunk))
        with self._memory_size.get_lock():
            self._memory_size.value += size
        if self._memory_size.value <= self._memory_limit:
            result.chunks.append(sort_chunk(chunk))

    def _scan_split(
        self, key: SplitKey, parse: SplitParser, conventions: Conventions
    ) -> _SplitResult:
        result = _SplitResult(key)
        for batch in parse(conventions):
            result.names = batch.names
            result.evidence.append(batch.evidence)
            if batch.chunk is not None:
                self._add_chunk(result, batch.chunk)
        return result

    def scan_table(self, earlier: Sequence[EarlierColumn], part: Part) -> TableSummary:
        """Scan a part of the table. earlier describes the data that it continues, if any."""
        file_count = len(self._source.file_names)
        conventions = list_conventions(self._config, earlier[0].convention if earlier else None)
        is_split_by_file = file_count >= FILES_PER_PART * part.count

        def is_in_part(key: SplitKey) -> bool:
            return (key[0] if is_split_by_file else sum(key)) % part.count == part.index

        results = map_splits(
            self._source,
            range(part.index, file_count, part.count) if is_split_by_file else range(file_count),
            is_in_part,
            lambda key, parse: self._scan_split(key, parse, conventions),
        )
        needs_other_parts = part.count > 1 and any(
            is_file_ambiguous(evidence)
            for column in range(len(conventions))
            for evidence in _group_evidence(results, column).values()
        )
        other_results = map_splits(
            self._source,
            range(file_count if needs_other_parts else 0),
            lambda key: not is_in_part(key),
            lambda key, parse: _read_evidence(key, parse, conventions),
        )
        choices = _choose_file_conventions(results + other_results, conventions, earlier)
        # A second reading settles ambiguous values, or names one that contradicts its file.
        keys = {r.key for r in results if not r.is_valid_under(choices[r.key[0]])}
        results += map_splits(
            self._source,
            sorted({file_index for file_index, _ in keys}),
            keys.__contains__,
            lambda key, parse: self._scan_split(key, parse, choices[key[0]]),
        )
        starts = merge_group_starts(part for result in results for part in result.group_starts)
        times = _merge_times(results)
        results = [result for result in {r.key: r for r in results}.values() if result.row_count]
        if self._memory_size.value <= self._memory_limit:
            self.chunks = {result.key: result.chunks for result in results}
        _check_id_columns({bool(r.names[0]): self._source.file_names[r.key[0]] for r in results})
        splits = [
            SplitSummary(
                result.key,
                result.row_count,
                result.memory_size,
                (min(result.ids), max(result.ids)),
                (min(result.timestamps), max(result.timestamps)),
                merge_target_ranges(result.target_ranges),
                choices[result.key[0]],
                result.chunk_digests,
                result.planned_row_count,
            )
            for result in results
        ]
        names = results[0].names if results else []
        counts = _merge_counts(part for result in results for part in result.daily_target_counts)
        closing = merge_closing_times(part for result in results for part in result.closing_times)
        spellings = _list_static_spellings(results, len(self._config.static_columns))
        return TableSummary(
            splits,
            starts,
            encode_time_summary(times),
            names,
            {},
            counts,
            closing,
            spellings,
            _merge_day_bounds(result.day_bounds for result in results),
            merge_weekly_profiles(result.weekly_profile for result in results),
        )


def check_table_parts(summaries: Sequence[TableSummary], file_names: Sequence[str]) -> None:
    """Raise InputError for the contradictions that one scan of all parts would have found."""
    parts = [part for part in summaries if part.splits]
    _check_id_columns({bool(p.column_names[0]): file_names[p.splits[0].key[0]] for p in parts})
    shared: dict[tuple[int, int], set[str]] = {}  # By file index and column.
    for split in (split for part in parts for split in part.splits):
        for column, names in enumerate(split.conventions):
            candidates = shared.setdefault((split.key[0], column), set(names))
            candidates.intersection_update(names)
            if not candidates:
                key = "data.decimal_mark" if column else "data.time_format"
                raise InputError(
                    f"{file_names[split.key[0]]} mixes two formats in one column; set {key} to "
                    "find the rows that have the other"
                )


def _check_id_columns(files: dict[bool, str]) -> None:
    """files has the name of a file by whether it has an id column."""
    if len(files) > 1:
        raise InputError(f"{files[False]} has no id column, but {files[True]} has one")


def merge_table_summaries(summaries: Sequence[TableSummary]) -> TableSummary:
    splits = sorted((split for part in summaries for split in part.splits), key=lambda s: s.key)
    return TableSummary(
        splits,
        merge_group_starts(part.group_starts for part in summaries),
        encode_time_summary(merge_time_summaries([part.decode_times() for part in summaries])),
        next((part.column_names for part in summaries if part.splits), []),
        dict(sorted(item for part in summaries for item in part.file_digests.items())),
        _merge_counts(part.daily_target_counts for part in summaries),
        merge_closing_times(part.closing_times for part in summaries),
        list(
            map(merge_spellings, zip(*(part.static_spellings for part in summaries), strict=True))
        ),
        _merge_day_bounds(part.day_bounds for part in summaries),
        merge_weekly_profiles(part.weekly_profile for part in summaries),
    )


def describe_first_row(
    source: RowSource, splits: Iterable[SplitSummary], match_rows: Callable[[Chunk], np.ndarray]
) -> str | None:
    """Return the file and the position of the first row of splits that match_rows selects."""
    conventions = {split.key: split.conventions for split in splits}

    def find_row(key: SplitKey, parse: SplitParser) -> None:
        for batch in parse(conventions[key]):
            if batch.chunk and (is_match := match_rows(batch.chunk)).any():
                raise _RowFound(batch.describe_row(int(is_match.argmax())))

    try:
        file_indices = sorted({key[0] for key in conventions})
        map_splits(source, file_indices, conventions.__contains__, find_row)
    except _RowFound as row:
        return str(row)
    return None


def describe_timestamp_error(
    error: TimestampError, source: RowSource, summary: TableSummary, config: DataConfig
) -> str | None:
    """Return the message of error with its file and row, if the table has such a row."""

    def may_have_row(split: SplitSummary) -> bool:
        low, high = round_timestamps(np.array(split.timestamp_range), config.frequency)
        return bool(low <= error.timestamp <= high)

    def match_rows(chunk: Chunk) -> np.ndarray:
        timestamps = round_timestamps(chunk.timestamps, config.frequency)
        is_match = (timestamps == error.timestamp)[chunk.time_codes]
        if error.series_hash is not None:
            is_match &= (hash_ids(chunk.ids) == error.series_hash)[chunk.series_codes]
        return np.asarray(is_match)

    row = describe_first_row(source, filter(may_have_row, summary.splits), match_rows)
    return row and f"{row}: the time {error}"


class _RowFound(Exception):
    """Ends the search of all threads."""
