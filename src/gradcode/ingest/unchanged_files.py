"""Records the files of a night's `--data` tables, so that none is appended again unchanged.

A repeated append would revert the corrections that have followed the first one. The records are
part of the dataset's pointer, so they stay true if the dataset is restored or prepared again.
"""

import logging
from collections.abc import Mapping, Sequence, Set
from contextlib import suppress

import numpy as np
from msgspec import Struct, msgpack
from msgspec.structs import replace

from gradcode.calendars.frequency import Frequency
from gradcode.calendars.timestamps import compute_time_indices
from gradcode.errors import InputError
from gradcode.ingest.added_files import map_chunks, sum_row_hashes
from gradcode.ingest.group_writer import TimeSpans, merge_time_spans
from gradcode.ingest.overlap import group_overlapping_files
from gradcode.ingest.row_sources import TableSource
from gradcode.ingest.table_scan import Part, TableScanner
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
    has_replaced_sums: bool = False  # Otherwise its append added to them, or skipped it.


class TableRecord(Struct, frozen=True):
    files: list[FileRecord] = []
    # Where the night's earlier tables have replaced stored values since this table's last append.
    replaced_spans: TimeSpans = {}


def read_table_records(location: str, digests: Sequence[str]) -> dict[str, TableRecord]:
    data = read_chunks(open_blob_reader(location), list(digests)) if digests else None
    return msgpack.decode(data, type=dict[str, TableRecord]) if data else {}


def write_table_records(location: str, records: Mapping[str, TableRecord]) -> tuple[str, ...]:
    return tuple(write_chunks(location, msgpack.encode(records)))


class NightTable:
    """A `--data` table. table_keys has its key, and then those of the night's later tables."""

    def __init__(
        self,
        files: list[TableFile],
        config: DataConfig,
        earlier: Sequence[EarlierColumn],
        records: Mapping[str, TableRecord],
        table_keys: Sequence[str],
    ) -> None:
        self._files, self._config, self._earlier = files, config, earlier
        self._records, self._table_keys = records, table_keys
        self._index_bounds: dict[int, list[int]] = {}  # By file, from list_overwritten_files.
        self.record = records.get(table_keys[0], TableRecord())
        self._formats = tuple(getattr(config, key) for key in FORMAT_KEYS)
        digests = TableSource(files, config).compute_file_digests(range(len(files)))
        self._file_records = [
            FileRecord(ascii(file.name.removeprefix(file.table_name)), digests[i], self._formats)
            for i, file in enumerate(files)
        ]
        stored = {(item.path, item.digest): item for item in self.record.files}
        self._known_records = {
            index: stored[item.path, item.digest]
            for index, item in enumerate(self._file_records)
            if (item.path, item.digest) in stored
        }
        self._known_formats = {index: item.formats for index, item in self._known_records.items()}

    def list_known_files(self) -> set[int]:
        """Return the indices of the files whose bytes were last appended from their paths."""
        return set(self._known_formats)

    def _list_replacing_files(self) -> set[int]:
        """Return the known files whose append replaced stored sums."""
        return {index for index, item in self._known_records.items() if item.has_replaced_sums}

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

        source = TableSource(self._files, self._config)
        summary = TableScanner(source, self._config, 0).scan_table(self._earlier, Part())
        for split in summary.splits:
            indices = compute_time_indices(np.array(split.timestamp_range), frequency)
            self._index_bounds.setdefault(split.key[0], []).extend(indices.tolist())
        return set(+map_chunks(source, summary, range(len(self._files)), count_overwritten_rows))

    def list_restored_files(self, overwritten: Set[int]) -> list[int]:
        """Return those of overwritten that have replaced sums, and all that may share a sum."""
        indices = self._list_replacing_files() & self._index_bounds.keys()
        bounds = {i: (min(self._index_bounds[i]), max(self._index_bounds[i]) + 1) for i in indices}
        runs = group_overlapping_files(bounds)
        return sorted(index for run in runs if overwritten & set(run) for index in run)

    def list_file_records(self, replacing_indices: Set[int]) -> list[FileRecord]:
        """Return record.files after an append in which replacing_indices have replaced sums."""
        indices = self._list_replacing_files() | replacing_indices
        paths = {item.path for item in self._file_records}
        return [item for item in self.record.files if item.path not in paths] + [
            replace(item, has_replaced_sums=index in indices)
            for index, item in enumerate(self._file_records)
        ]

    def update_records(
        self, files: list[FileRecord], replaced_spans: TimeSpans
    ) -> dict[str, TableRecord]:
        """Return the records after an append that has replaced stored values in replaced_spans."""
        records = dict(self._records)
        for key in self._table_keys[1:]:
            record = records.get(key, TableRecord())
            spans = merge_time_spans([record.replaced_spans, replaced_spans])
            records[key] = replace(record, replaced_spans=spans)
        return records | {self._table_keys[0]: TableRecord(files)}
