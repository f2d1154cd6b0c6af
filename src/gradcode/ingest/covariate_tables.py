"""Reads the tables of data.covariate_paths, and stores their cells by series and time index."""

import logging
import re
import sys
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Literal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct
from msgspec.structs import replace

from gradcode.calendars.calendar_inference import TimestampError
from gradcode.calendars.frequency import IntegerArray
from gradcode.calendars.time_converter import TimeConverter
from gradcode.calendars.timestamps import get_clock_times
from gradcode.dataset.covariate_join import TIME_BITS, ColumnPart, TableColumn, encode_cells
from gradcode.dataset.covariates import normalize_label
from gradcode.dataset.manifest import Manifest
from gradcode.dataset.reader import Dataset
from gradcode.errors import InputError
from gradcode.ingest.covariate_selectors import check_file_selectors, check_partition_selectors
from gradcode.ingest.covariate_times import ColumnRules, TableTimes
from gradcode.ingest.dataset_times import load_time_converter, read_weekly_profile
from gradcode.ingest.row_sources import TableSource
from gradcode.ingest.table_scan import Part, TableScanner
from gradcode.redaction import redact_text
from gradcode.schema.config import DataConfig
from gradcode.schema.task import FloatArray
from gradcode.stores.blobs import write_chunks
from gradcode.tables.conventions import EarlierColumn
from gradcode.tables.label_spellings import check_label_spellings
from gradcode.tables.table_columns import find_column, list_unused_columns
from gradcode.tables.table_files import (
    TableFile,
    compute_file_digest,
    list_table_files,
    read_header,
)

logger = logging.getLogger("gradcode.data")
PART_CELL_COUNT = 1 << 18


class _Table(Struct, frozen=True):
    name: str
    files: list[TableFile]
    key_type: Literal["none", "series", "static"]
    config: DataConfig  # Reads the key as the id, and the first covariate as the target.
    unused_columns: list[str]
    history_target: str | None = None  # data.target_column, if every file has it and the id.

    @property
    def columns(self) -> tuple[str, ...]:
        return self.config.target_column, *self.config.future_columns


class _Rows(Struct, frozen=True):
    """The rows of each label are in the order of the table."""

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
        is_export = all(find_column(header, config.target_column) for header in headers.values())
        target = config.target_column if is_export else None
        return _Table(name, files, "series", table_config, sorted(unused), target)
    return _Table(name, files, "static" if keys else "none", table_config, sorted(unused))


@contextmanager
def _open_tables(config: DataConfig) -> Iterator[list[_Table]]:
    """Yield the tables while their downloaded files exist."""
    config, tables = replace(config, future_columns=config.covariate_columns), []
    with ExitStack() as resources:
        for path in config.covariate_paths or ():
            directory = resources.enter_context(TemporaryDirectory(prefix="gradcode-download-"))
            files = list_table_files(path, config, Path(directory), directory)
            tables.append(_describe_table(redact_text(path), files, config))
        yield tables


def list_table_columns(config: DataConfig) -> list[str]:
    with _open_tables(config) as tables:
        return [column for table in tables for column in table.columns]


def compute_covariate_file_digests(config: DataConfig) -> set[str]:
    with _open_tables(config) as tables:
        return {compute_file_digest(file, config) for table in tables for file in table.files}


def select_history_columns(
    config: DataConfig, files: Sequence[TableFile], base: Dataset | None
) -> tuple[str, ...]:
    """Return the covariates to read from files. Those of a covariate table are optional there.

    base is the dataset that files are appended to.
    """
    absent = set(list_table_columns(config))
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
    scanner.scan_table([EarlierColumn(is_calendar=True)] * (1 + len(table.columns)), Part())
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
    values = [np.concatenate(parts) for parts in zip(*(c.values for c in chunks), strict=True)]
    return _Rows(labels.dictionary, timestamps, label_codes, time_codes, file_indices, values)


def _read_summed_rows(table: _Table, target_column: str) -> _Rows | None:
    """Give the rows of one file, series and time that have a target their mean values."""
    config = replace(table.config, future_columns=(*table.config.future_columns, target_column))
    if (rows := _read_rows(replace(table, config=config))) is None:
        return None
    *columns, targets = rows.values
    codes = rows.label_codes * len(rows.timestamps) + rows.time_codes
    codes = np.unique(codes * len(table.files) + rows.file_indices, return_inverse=True)[1]
    for values in columns:
        cells = codes[is_summed := ~np.isnan(values) & ~np.isnan(targets)]
        values[is_summed] = np.bincount(cells, values[is_summed])[cells] / np.bincount(cells)[cells]
    return replace(rows, values=columns)


def _check_repeated_times(table: _Table, rows: _Rows, manifest: Manifest) -> None:
    """Refuse rows that an undeclared key may tell apart; they would apply to too many series."""
    if table.key_type == "series" or not table.unused_columns:
        return
    codes = np.array([rows.label_codes, rows.time_codes, rows.file_indices])
    order = np.lexsort(codes[::-1])
    if len(repeats := order[1:][~np.diff(codes[:, order]).any(axis=0)]):
        times = get_clock_times(rows.timestamps[rows.time_codes[repeats[:1]]])
        raise InputError(
            f"{table.files[rows.file_indices[repeats[0]]].name} has several rows for "
            f"{manifest.frequency.format_times(times)[0]}; if one of its columns "
            f"{table.unused_columns} selects the series, name it as data.id_column or add it to "
            "data.static_columns, and otherwise remove those columns"
        )
    check_file_selectors(table.files, table.config, *codes)
    check_partition_selectors(table.files, table.unused_columns)


def _list_static_labels(dataset: Dataset, column: int) -> set[str]:
    panels = dataset.map_panels(lambda panel: {row[column] for row in panel.header.static_values})
    return set(map(normalize_label, set().union(*panels)))


def _write_parts(
    codes: IntegerArray, values: FloatArray, keeps_last: bool, location: str
) -> tuple[ColumnPart, ...]:
    """Store the last or the mean of the values of each code."""
    if (np.diff(codes) <= 0).any():
        codes, cells = np.unique(codes, return_inverse=True)
        if keeps_last:
            values = values[np.argsort(cells, kind="stable")[np.bincount(cells).cumsum() - 1]]
        else:
            values = (np.bincount(cells, values) / np.bincount(cells)).astype(np.float32)
    keys, parts = codes >> TIME_BITS, []
    starts = np.unique(keys.searchsorted(keys[::PART_CELL_COUNT])).tolist()
    for start, stop in pairwise([*starts, len(codes)]):
        data = (
            codes[start:stop].astype("<i8").tobytes() + values[start:stop].astype("<f4").tobytes()
        )
        parts.append(ColumnPart(int(keys[start]), tuple(write_chunks(location, data))))
    return tuple(parts)


def _remove_zero_fraction(label: str) -> str:
    """pandas writes the integers of a column that has had an empty cell as 1001.0."""
    return label.partition(".")[0] if re.fullmatch(r"-?\d+\.0+", label) else label


def _match_labels(
    table: _Table, labels: list[str], dataset: Dataset
) -> tuple[TableColumn, IntegerArray]:
    """Return a column without cells, and the key of each label, or -1 if no series has it."""
    column, key_name = TableColumn(table.key_type, ()), table.config.id_column
    known_labels = labels
    if table.key_type == "series":
        known_labels = dataset.list_series_ids()
    elif table.key_type == "static":
        check_label_spellings(f"{table.name}: {key_name!r}", {label: [] for label in labels})
        index = dataset.manifest.config.static_columns.index(key_name)
        labels = list(map(normalize_label, labels))
        known_labels = sorted(_list_static_labels(dataset, index).intersection(labels))
        column = replace(column, static_column=index, labels=tuple(known_labels))
    keys = {label: key for key, label in enumerate(known_labels)}
    if not all(label in keys for label in labels):
        keys = {_remove_zero_fraction(label): key for label, key in keys.items()} | keys
        labels = [label if label in keys else _remove_zero_fraction(label) for label in labels]
    return column, np.array([keys.get(label, -1) for label in labels])


def _report_matches(table: _Table, rows: _Rows, keys: IntegerArray, requires_match: bool) -> None:
    key_name, unmatched_count = table.config.id_column, int(np.count_nonzero(keys < 0))
    if unmatched_count == len(keys):
        message = (
            f"{table.name} is in data.covariate_paths, but no series has any of its values of "
            f"{key_name!r}, such as {rows.labels[0].as_py()!r}"
        )
        if requires_match:
            raise InputError(message)
        logger.warning("%s.", message)
    logger.info(
        "Joined %s of %s by time%s%s.",
        ", ".join(map(repr, table.columns)),
        table.name,
        f" and {key_name!r}" if key_name else "",
        f"; {unmatched_count:,} of its {len(keys):,} rows match no series" * (unmatched_count > 0),
    )


def _write_columns(
    table: _Table,
    dataset: Dataset,
    converter: TimeConverter,
    rules: Mapping[str, ColumnRules],
    location: str,
    requires_match: bool,
) -> list[TableColumn]:
    manifest = dataset.manifest
    target = table.history_target if manifest.config.duplicates == "sum" else None
    if (rows := _read_summed_rows(table, target) if target else _read_rows(table)) is None:
        return [TableColumn(table.key_type, ())] * len(table.columns)
    _check_repeated_times(table, rows, manifest)
    empty_column, label_keys = _match_labels(table, rows.labels.to_pylist(), dataset)
    _report_matches(table, rows, label_keys[rows.label_codes], requires_match)
    is_declared, profile = manifest.config.frequency is not None, read_weekly_profile(dataset)
    times = TableTimes(rows.timestamps, converter, is_declared, profile)
    time_ranks = np.unique(times.times, return_inverse=True)[1]
    # The resolution does not depend on which series are forecast, so unmatched labels get keys too.
    all_keys = np.where(label_keys < 0, -1 - np.arange(len(label_keys)), label_keys)
    pairs = all_keys[rows.label_codes] * len(time_ranks) + time_ranks[rows.time_codes]
    order = np.argsort(pairs, kind="stable")

    def write_column(name: str, values: FloatArray) -> TableColumn:
        selection = order[~np.isnan(values[order])]
        is_last = np.diff(pairs[selection], append=pairs.max() + 1) != 0  # Of a key and a time.
        selection = selection[is_last]
        keys, time_codes = all_keys[rows.label_codes[selection]], rows.time_codes[selection]
        cells = times.locate_rows(keys, time_codes, values[selection], rules[name])
        column = replace(
            empty_column, substep_count=cells.substep_count, idle_hours=cells.idle_hours
        )
        is_stored = keys[cells.rows] >= 0
        stored_rows, origin = cells.rows[is_stored], column.compute_origin(manifest)
        codes = encode_cells(keys[stored_rows], cells.indices[is_stored], origin)
        values = values[selection[stored_rows]]
        keeps_last = rules[name].default == "previous"
        return replace(column, parts=_write_parts(codes, values, keeps_last, location))

    return list(map(write_column, table.columns, rows.values))


def write_covariate_tables(
    config: DataConfig,
    dataset: Dataset,
    rules: Mapping[str, ColumnRules],
    location: str,
    requires_match: bool,
) -> dict[str, list[TableColumn]]:
    """Write the cells of the series of dataset to location, and return them by column name.

    requires_match refuses a table none of whose rows belongs to one of those series.
    """
    columns: dict[str, list[TableColumn]] = {}
    converter, manifest = load_time_converter(dataset), dataset.manifest
    with _open_tables(config) as tables:
        names = [*manifest.config.future_columns, *(n for table in tables for n in table.columns)]
        rules = {n: replace(r, has_other_sources=names.count(n) > 1) for n, r in rules.items()}
        for table in tables:
            try:
                written = _write_columns(table, dataset, converter, rules, location, requires_match)
            except TimestampError as error:
                [time] = manifest.frequency.format_times(
                    get_clock_times(np.array([error.timestamp]))
                )
                raise InputError(f"{table.name}: the time {time} {error}") from error
            for name, column in zip(table.columns, written, strict=True):
                columns.setdefault(name, []).append(column)
    return columns
