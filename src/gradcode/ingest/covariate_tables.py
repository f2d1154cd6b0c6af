"""Reads the tables of data.covariate_paths, and stores their cells by series and time index."""

import logging
import sys
from collections.abc import Iterator, Sequence
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Literal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct
from msgspec.structs import replace

from gradcode.calendars.frequency import DAY, IntegerArray
from gradcode.calendars.timestamps import convert_to_times, get_clock_times, pack_timestamps
from gradcode.dataset.covariate_join import TIME_BITS, ColumnPart, TableColumn, encode_cells
from gradcode.dataset.covariates import normalize_label
from gradcode.dataset.manifest import Manifest
from gradcode.dataset.reader import Dataset
from gradcode.errors import InputError
from gradcode.ingest.row_sources import TableSource
from gradcode.ingest.table_scan import Part, TableScanner
from gradcode.redaction import redact_text
from gradcode.schema.config import DataConfig
from gradcode.schema.task import FloatArray
from gradcode.stores.blobs import write_chunks
from gradcode.tables.table_columns import find_column, list_unused_columns
from gradcode.tables.table_files import TableFile, list_table_files, read_header

logger = logging.getLogger("gradcode.data")
PART_CELL_COUNT = 1 << 18


class _Table(Struct, frozen=True):
    name: str
    files: list[TableFile]
    key_type: Literal["none", "series", "static"]
    config: DataConfig  # Reads the key as the id, and the first covariate as the target.
    unused_columns: list[str]

    @property
    def columns(self) -> tuple[str, ...]:
        return self.config.target_column, *self.config.future_columns


class _Rows(Struct, frozen=True):
    """Rows that are sorted by label and timestamp, and then in the order of the table."""

    labels: pa.Array
    timestamps: IntegerArray
    label_codes: IntegerArray
    time_codes: IntegerArray
    file_indices: IntegerArray
    values: list[FloatArray]  # [column][row]


def _describe_table(name: str, files: list[TableFile], config: DataConfig) -> _Table:
    headers = {file.name: header for file in files if (header := read_header(file, config))}

    def select_names(names: Sequence[str]) -> list[str]:
        return [name for name in names if any(find_column(h, name) for h in headers.values())]

    if not (columns := select_names(config.covariate_columns)):
        raise InputError(
            f"{name} is in data.covariate_paths, but has no column of data.future_columns, "
            f"data.past_columns or data.open_column: {list(config.covariate_columns)}"
        )
    id_columns = select_names([config.id_column])
    if len(keys := id_columns or select_names(config.static_columns)) > 1:
        raise InputError(
            f"{name} has the columns {keys} of data.static_columns, but a table of "
            "data.covariate_paths is joined by only one of them, or by data.id_column"
        )
    for file_name, header in headers.items():
        for column in (config.time_column, *keys, *columns):
            if not find_column(header, column):
                raise InputError(
                    f"{file_name} has no column named {column!r}; the files of a table of "
                    "data.covariate_paths need data.time_column and the same other columns"
                )
    table_config = replace(
        config,
        id_column=keys[0] if keys else "",
        target_column=columns[0],
        future_columns=tuple(columns[1:]),
        static_columns=(),
        duplicates="error",
    )
    unused = {c for header in headers.values() for c in list_unused_columns(header, table_config)}
    if id_columns:
        return _Table(name, files, "series", table_config, sorted(unused))
    return _Table(name, files, "static" if keys else "none", table_config, sorted(unused))


def _iterate_tables(config: DataConfig) -> Iterator[_Table]:
    """Yield each table while its downloaded files exist."""
    config = replace(config, future_columns=config.covariate_columns)
    for path in config.covariate_paths or ():
        with TemporaryDirectory(prefix="gradcode-download-") as directory:
            files = list_table_files(path, config, Path(directory), directory)
            yield _describe_table(redact_text(path), files, config)


def select_history_columns(
    config: DataConfig, files: Sequence[TableFile], base: Dataset | None
) -> tuple[str, ...]:
    """Return the covariates to read from files. Those of a covariate table are optional there.

    base is the dataset that files are appended to.
    """
    absent = {column for table in _iterate_tables(config) for column in table.columns}
    for file in files:
        if absent:
            header = read_header(file, config)
            absent = {column for column in absent if not find_column(header, column)}
    columns = tuple(column for column in config.covariate_columns if column not in absent)
    stored_columns = base.manifest.config.future_columns if base else columns
    if new_columns := [column for column in columns if column not in stored_columns]:
        raise InputError(
            f"the dataset was prepared without the columns {new_columns}, so they must be in "
            "tables of data.covariate_paths and not in an appended table"
        )
    return stored_columns


def _read_rows(table: _Table) -> _Rows | None:
    scanner = TableScanner(TableSource(table.files, table.config), table.config, sys.maxsize)
    scanner.scan_table((), Part())
    assert scanner.chunks is not None
    items = [(key[0], chunk) for key in sorted(scanner.chunks) for chunk in scanner.chunks[key]]
    if not items:
        return None
    chunks = [chunk for _, chunk in items]
    labels = pc.dictionary_encode(pa.concat_arrays([chunk.ids for chunk in chunks]))
    row_counts = np.concatenate([np.diff(chunk.row_bounds) for chunk in chunks])
    label_codes = labels.indices.to_numpy().astype(np.int64).repeat(row_counts)
    timestamps = np.unique(np.concatenate([chunk.timestamps for chunk in chunks]))
    time_codes = np.concatenate(
        [timestamps.searchsorted(chunk.timestamps)[chunk.time_codes] for chunk in chunks]
    )
    file_indices = np.concatenate([np.full(len(chunk.time_codes), i) for i, chunk in items])
    order = np.argsort(label_codes * len(timestamps) + time_codes, kind="stable")
    values = [
        np.concatenate(parts)[order] for parts in zip(*(c.values for c in chunks), strict=True)
    ]
    codes = label_codes[order], time_codes[order], file_indices[order]
    return _Rows(labels.dictionary, timestamps, *codes, values)


def _check_repeated_times(table: _Table, rows: _Rows, manifest: Manifest) -> None:
    """Refuse rows that an undeclared key may tell apart; they would apply to too many series."""
    if table.key_type == "series" or not table.unused_columns:
        return
    codes = [rows.label_codes, rows.time_codes, rows.file_indices]
    if len(repeats := np.flatnonzero(~np.diff(codes).any(axis=0))):
        times = get_clock_times(rows.timestamps[rows.time_codes[repeats[:1]]])
        raise InputError(
            f"{table.files[rows.file_indices[repeats[0]]].name} has several rows for "
            f"{manifest.frequency.format_times(times)[0]}; if one of its columns "
            f"{table.unused_columns} selects the series, name it as data.id_column or add it to "
            "data.static_columns, and otherwise remove those columns"
        )


def _compute_time_indices(
    table: _Table, timestamps: IntegerArray, manifest: Manifest
) -> tuple[IntegerArray, np.ndarray]:
    """Return [timestamp, step] twice: the time indices that each covers, and which exist."""
    frequency, timestamps = manifest.frequency, timestamps[:, None]
    is_intraday = frequency.unit == "second" and frequency.step < DAY
    if is_intraday and not (get_clock_times(timestamps) % DAY).any():  # A date covers its day.
        seconds = np.arange(frequency.offset % frequency.step, DAY, frequency.step)
        timestamps = timestamps + pack_timestamps(seconds)
    times = convert_to_times(timestamps, frequency)
    if frequency.unit == "second" and frequency.step % DAY == 0:  # Only the date counts.
        times = times - times % DAY + frequency.offset % DAY
    indices = frequency.compute_indices(times)
    is_long = frequency.unit == "month" or (frequency.unit == "second" and frequency.step > DAY)
    if is_long and manifest.config.frequency is None and not frequency.has_shifts:
        is_inside = frequency.compute_times(indices) != times
        if frequency.step > 1 and is_inside.any():
            raise InputError(
                f"{table.name} has the time {frequency.format_times(times[is_inside])[0]}, between "
                "two times of the history, which may be the starts or the ends of their periods; "
                "use the history's times, or set data.frequency"
            )
    return indices, frequency.match_slots(times)


def _list_static_labels(dataset: Dataset, column: int) -> set[str]:
    panels = dataset.map_panels(lambda panel: {row[column] for row in panel.header.static_values})
    return set(map(normalize_label, set().union(*panels)))


def _write_parts(codes: IntegerArray, values: FloatArray, location: str) -> tuple[ColumnPart, ...]:
    """Store the mean of the values of each code."""
    if (np.diff(codes) <= 0).any():
        codes, cells = np.unique(codes, return_inverse=True)
        values = (np.bincount(cells, values) / np.bincount(cells)).astype(np.float32)
    keys, parts = codes >> TIME_BITS, []
    starts = np.unique(keys.searchsorted(keys[::PART_CELL_COUNT])).tolist()
    for start, stop in pairwise([*starts, len(codes)]):
        data = (
            codes[start:stop].astype("<i8").tobytes() + values[start:stop].astype("<f4").tobytes()
        )
        parts.append(ColumnPart(int(keys[start]), tuple(write_chunks(location, data))))
    return tuple(parts)


def _write_columns(
    table: _Table, dataset: Dataset, location: str, requires_match: bool
) -> list[TableColumn]:
    manifest, column = dataset.manifest, TableColumn(table.key_type, ())
    if (rows := _read_rows(table)) is None:
        return [column] * len(table.columns)
    _check_repeated_times(table, rows, manifest)
    labels, key_name = rows.labels.to_pylist(), table.config.id_column
    known_labels = labels
    if table.key_type == "series":
        known_labels = dataset.list_series_ids()
    elif table.key_type == "static":
        index = manifest.config.static_columns.index(key_name)
        labels = list(map(normalize_label, labels))
        known_labels = sorted(_list_static_labels(dataset, index).intersection(labels))
        column = replace(column, static_column=index, labels=tuple(known_labels))
    label_keys = {label: key for key, label in enumerate(known_labels)}
    keys = np.array([label_keys.get(label, -1) for label in labels])[rows.label_codes]
    unmatched_count = int(np.count_nonzero(keys < 0))
    if requires_match and unmatched_count == len(keys):
        raise InputError(
            f"{table.name} is in data.covariate_paths, but no series has any of its values of "
            f"{key_name!r}, such as {labels[0]!r}"
        )
    logger.info(
        "Joined %s of %s by time%s%s.",
        ", ".join(map(repr, table.columns)),
        table.name,
        f" and {key_name!r}" if key_name else "",
        f"; {unmatched_count:,} of its {len(keys):,} rows match no series" * (unmatched_count > 0),
    )
    indices, exists = _compute_time_indices(table, rows.timestamps, manifest)

    def write_column(values: FloatArray) -> TableColumn:
        selection = np.flatnonzero((keys >= 0) & ~np.isnan(values))
        pairs = keys[selection] * len(rows.timestamps) + rows.time_codes[selection]
        selection = selection[np.diff(pairs, append=-1) != 0]  # The last row of a key and a time.
        time_codes = rows.time_codes[selection]
        codes = encode_cells(keys[selection, None], indices[time_codes], manifest.end)
        is_stored = exists[time_codes]
        values = np.broadcast_to(values[selection, None], codes.shape)[is_stored]
        return replace(column, parts=_write_parts(codes[is_stored], values, location))

    return list(map(write_column, rows.values))


def write_covariate_tables(
    config: DataConfig, dataset: Dataset, location: str, requires_match: bool
) -> dict[str, list[TableColumn]]:
    """Write the cells of the series of dataset to location, and return them by column name.

    requires_match refuses a table none of whose rows belongs to one of those series.
    """
    columns: dict[str, list[TableColumn]] = {}
    for table in _iterate_tables(config):
        written = _write_columns(table, dataset, location, requires_match)
        for name, column in zip(table.columns, written, strict=True):
            columns.setdefault(name, []).append(column)
    return columns
