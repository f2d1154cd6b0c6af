"""Records the files of a night's `--data` tables, so that none is appended again unchanged.

A repeated append would revert the corrections that have followed the first one. The records are
part of the dataset's pointer, so they stay true if the dataset is restored or prepared again.
"""

import logging
from collections import defaultdict
from collections.abc import Mapping, Sequence, Set
from contextlib import suppress
from functools import cached_property

import numpy as np
from msgspec import Struct, msgpack
from msgspec.structs import replace

from gradcode.calendars.frequency import Frequency
from gradcode.calendars.timestamps import compute_time_indices
from gradcode.errors import InputError
from gradcode.ingest.added_files import (
    AddedFile,
    list_added_files,
    map_chunks,
    match_records,
    sum_row_hashes,
)
from gradcode.ingest.group_writer import TimeSpans, merge_time_spans
from gradcode.ingest.overlap import group_overlapping_files
from gradcode.ingest.row_sources import TableSource
from gradcode.ingest.table_scan import Part, TableScanner, TableSummary
from gradcode.schema.config import DataConfig
from gradcode.stores.blobs import open_blob_reader, read_chunks, write_chunks
from gradcode.tables.chunks import Chunk
from gradcode.tables.conventions import EarlierColumn
from gradcode.tables.table_files import TableFile

logger = logging.getLogger("gradcode.data")
FORMAT_KEYS = ("time_format", "decimal_mark", "encoding")
Formats = tuple[str | None, ...]  # The values of FORMAT_KEYS.


class TableUnchanged(Exception):
    """The table has no rows but those that were last appended from its files."""


class FileRecord(Struct, frozen=True, array_like=True):
    path: str  # Relative to its table.
    digest: str
    formats: Formats  # With which it was read.
    # With sums, those that this path no longer has. Only the path's first record has them.
    earlier_digests: tuple[str, ...] = ()
    summed_digest: str = ""  # With sums, its AddedFile.digest, also if the file was skipped.


class TableRecord(Struct, frozen=True):
    files: list[FileRecord] = []
    # Where the night's earlier tables have replaced stored values since this table's last append.
    replaced_spans: TimeSpans = {}


def read_table_records(location: str, digests: Sequence[str]) -> dict[str, TableRecord]:
    data = read_chunks(open_blob_reader(location), list(digests)) if digests else None
    return msgpack.decode(data, type=dict[str, TableRecord]) if data else {}


def write_table_records(location: str, records: Mapping[str, TableRecord]) -> tuple[str, ...]:
    return tuple(write_chunks(location, msgpack.encode(records)))


def _get_index_key(table_index: int) -> str:
    """The record of this key keeps replaced_spans for a table that returns under another path."""
    return f"#{table_index}"


class NightTable:
    """The `--data` table at table_index. table_keys has its key, and then those of later tables."""

    def __init__(
        self,
        files: list[TableFile],
        config: DataConfig,
        earlier: Sequence[EarlierColumn],
        records: Mapping[str, TableRecord],
        table_keys: Sequence[str],
        table_index: int,
    ) -> None:
        self._files, self._config, self._earlier = files, config, earlier
        self._records, self._table_keys, self._table_index = records, table_keys, table_index
        self.record = record = records.get(table_keys[0], TableRecord())
        if not record.files and (index_record := records.get(_get_index_key(table_index))):
            spans = merge_time_spans([record.replaced_spans, index_record.replaced_spans])
            self.record = TableRecord([], spans)
        self._formats = tuple(getattr(config, key) for key in FORMAT_KEYS)
        self._source = TableSource(files, config)
        self._digests = digests = self._source.compute_file_digests(range(len(files)))
        self._file_records = [
            FileRecord(ascii(file.name.removeprefix(file.table_name)), digests[i], self._formats)
            for i, file in enumerate(files)
        ]
        stored = {(item.path, item.digest): item.formats for item in self.record.files}
        self._known_formats = {
            index: stored[item.path, item.digest]
            for index, item in enumerate(self._file_records)
            if (item.path, item.digest) in stored
        }

    @cached_property
    def _summary(self) -> TableSummary:
        summary = TableScanner(self._source, self._config, 0).scan_table(self._earlier, Part())
        return replace(summary, file_digests=self._digests)

    def list_known_files(self) -> set[int]:
        """Return the indices of the files whose bytes were last appended from their paths."""
        return set(self._known_formats)

    def _compute_checksums(self, indices: Sequence[int], formats: Formats) -> dict[int, int]:
        config = replace(self._config, **dict(zip(FORMAT_KEYS, formats, strict=True)))
        source = TableSource([self._files[index] for index in indices], config)
        summary = TableScanner(source, config, 0).scan_table(self._earlier, Part())
        totals = map_chunks(source, summary, range(len(indices)), sum_row_hashes)
        return {index: totals[position] % 2**64 for position, index in enumerate(indices)}

    def list_reformatted_files(self) -> set[int]:
        """Return the known files from which new values of FORMAT_KEYS read other rows."""
        result = set[int]()
        for formats in set(self._known_formats.values()) - {self._formats}:
            indices = [index for index, item in self._known_formats.items() if item == formats]
            try:
                checksums, old_checksums = self._compute_checksums(indices, self._formats), {}
            except InputError as error:  # The new formats may be those of later tables.
                logger.warning(
                    "The dataset keeps the rows of a file that it has read before: %s", error
                )
                continue
            with suppress(InputError):
                old_checksums = self._compute_checksums(indices, formats)
            result.update(i for i in indices if checksums[i] != old_checksums.get(i))
        return result

    def list_overwritten_files(self, frequency: Frequency) -> set[int]:
        """Return the indices of the files that have a row in record.replaced_spans."""
        if not (spans := self.record.replaced_spans):
            return set()

        def count_overwritten_rows(chunk: Chunk) -> int:
            ids = chunk.ids.to_pylist()
            has_span = np.array([series_id in spans for series_id in ids])
            times = np.array([spans.get(series_id, (0, 0)) for series_id in ids], np.int64)
            first, last = (frequency.compute_indices(item)[chunk.series_codes] for item in times.T)
            indices = compute_time_indices(chunk.timestamps, frequency)[chunk.time_codes]
            return int(
                (has_span[chunk.series_codes] & (first <= indices) & (indices <= last)).sum()
            )

        indices = range(len(self._files))
        return set(+map_chunks(self._source, self._summary, indices, count_overwritten_rows))

    def list_restored_files(
        self, overwritten: Set[int], sum_records: list[AddedFile], frequency: Frequency
    ) -> tuple[list[list[int]], str]:
        """Return those of overwritten that have replaced sums, with all that may share a sum.

        Each list is one append, so files that replaced a sum one after another are not added.
        The second result is a refusal if release 0.4.0 or earlier has summed one of overwritten.
        """
        if not overwritten:
            return [], ""
        files, _ = match_records(self._summary, self._source, self._files, sum_records)
        unknown = {index for index, file in files.items() if file.has_replaced_sums is None}
        if ambiguous := sorted(
            index for index in unknown & overwritten if files[index].has_targets
        ):
            file = self._files[ambiguous[0]]
            return [ambiguous], (
                f"an earlier --data table replaces sums that have rows of {file.name}, and release "
                "0.4.0 did not record whether that file was added to them or has corrected them. "
                f"To keep its sums, run `gradcode prepare {file.table_name} DATASET --append "
                "--replace` once. Otherwise remove it from --data"
            )
        indices = defaultdict[int, list[int]](list)
        for split in self._summary.splits:
            if files[index := split.key[0]].has_replaced_sums and files[index].has_targets:
                timestamps = np.array(split.timestamp_range)
                indices[index] += compute_time_indices(timestamps, frequency).tolist()
        runs = group_overlapping_files({i: (min(v), max(v) + 1) for i, v in indices.items()})
        steps = defaultdict[int, list[int]](list)  # By the number of later steps.
        for run in (run for run in runs if overwritten & set(run)):
            numbers = sorted({files[index].replacement_number for index in run}, reverse=True)
            for index in run:
                steps[numbers.index(files[index].replacement_number)].append(index)
        return [steps[key] for key in sorted(steps, reverse=True)], ""

    @cached_property
    def _path_digests(self) -> dict[str, set[str]]:
        """The recorded digests by path. URLs that differ only in their query share a path."""
        digests: dict[str, set[str]] = {}
        for item in self.record.files:
            digests.setdefault(item.path, set()).update([item.digest, *item.earlier_digests])
        return digests

    def find_changed_files(self) -> dict[int, bool]:
        """Return, by the index of each changed file, whether its path has had its bytes before."""
        return {
            index: item.digest in self._path_digests[item.path]
            for index, item in enumerate(self._file_records)
            if item.path in self._path_digests and index not in self._known_formats
        }

    def list_unrecorded_files(self) -> set[int]:
        """Return the files at paths that no night has appended."""
        paths = self._path_digests
        return {index for index, item in enumerate(self._file_records) if item.path not in paths}

    def compute_summed_digests(self) -> set[str]:
        return {file.digest for file in list_added_files(self._summary, self._files).values()}

    def find_previous_digests(self) -> dict[int, list[str]]:
        """Return, by file index, each FileRecord.summed_digest of its path's last append."""
        digests = defaultdict[str, list[str]](list)
        for item in self.record.files:
            if item.summed_digest:
                digests[item.path].append(item.summed_digest)
        return {index: digests[item.path] for index, item in enumerate(self._file_records)}

    def list_file_records(self, summed_digests: Mapping[int, str]) -> list[FileRecord]:
        """Return record.files after an append of the table. summed_digests is by file index."""
        paths = {item.path for item in self._file_records}
        stored = self._path_digests if self._config.duplicates == "sum" else {}
        digests = {path: set(stored.get(path, ())) for path in paths}
        for item in self._file_records:
            digests[item.path].discard(item.digest)
        return [item for item in self.record.files if item.path not in paths] + [
            replace(
                item,
                earlier_digests=tuple(sorted(digests.pop(item.path, ()))),
                summed_digest=summed_digests.get(index, ""),
            )
            for index, item in enumerate(self._file_records)
        ]

    def update_records(
        self, record: TableRecord, replaced_spans: TimeSpans
    ) -> dict[str, TableRecord]:
        """Return the records after an append that has replaced stored values in replaced_spans."""
        records, index, keys = dict(self._records), self._table_index, list(self._table_keys[1:])
        if self._config.duplicates == "sum":  # Otherwise a table at another path is read whole.
            keys += [_get_index_key(index + 1 + offset) for offset in range(len(keys))]
            records[_get_index_key(index)] = TableRecord([], record.replaced_spans)
        for key in keys:
            later_record = records.get(key, TableRecord())
            spans = merge_time_spans([later_record.replaced_spans, replaced_spans])
            records[key] = replace(later_record, replaced_spans=spans)
        return records | {self._table_keys[0]: record}
