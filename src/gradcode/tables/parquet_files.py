"""Cuts a Parquet file into splits of row groups, which are read in parallel."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from functools import partial
from typing import Any

import pyarrow as pa
import pyarrow.parquet
from msgspec import Struct

from gradcode.errors import MalformedTableError
from gradcode.schema.config import DataConfig
from gradcode.tables.parquet_types import (
    convert_periods,
    find_dictionary_zones,
    find_period_frequencies,
)
from gradcode.tables.table_columns import (
    TIME_INDEX,
    SplitReader,
    TableBatch,
    select_columns,
    select_partitions,
)

MIN_SPLIT_ROW_COUNT = 1 << 19
BATCH_ROW_COUNT = 1 << 20
LARGE_FOOTER_SIZE = 256 << 10
FileOpener = Callable[[], AbstractContextManager[Any]]


class _Layout(Struct, frozen=True):
    open_file: FileOpener
    path: str
    names: list[str]  # Of the configured columns; "" for an absent id column.
    label_names: list[str]  # Of the stored id and static columns that are read as dictionaries.
    period_frequencies: dict[str, str]
    time_zones: dict[str, str]
    partitions: dict[str, str | None]  # The columns that the path supplies.


def _locate_row(path: str, first_row: int, row_index: int) -> str:
    return f"{path}, row {first_row + row_index}"


def _merge_batches(batches: Iterator[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
    """A batch with a dictionary column ends with its row group, and each batch has a fixed cost."""
    for first_batch in batches:
        parts, row_count = [first_batch], first_batch.num_rows
        while row_count < MIN_SPLIT_ROW_COUNT // 4 and (batch := next(batches, None)) is not None:
            parts.append(batch)
            row_count += batch.num_rows
        yield from pa.Table.from_batches(parts).combine_chunks().to_batches()


def _read_split(layout: _Layout, row_groups: range, first_row: int) -> Iterator[TableBatch]:
    def get_column(batch: pa.RecordBatch, name: str) -> pa.Array:
        if frequency := layout.period_frequencies.get(name):
            return convert_periods(batch[name], frequency, f"{layout.path}: {name!r}")
        if name not in layout.partitions:
            if name in layout.time_zones and pa.types.is_timestamp(batch[name].type):
                return batch[name].cast(
                    pa.timestamp(batch[name].type.unit, layout.time_zones[name])
                )
            return batch[name]
        return pa.repeat(pa.scalar(layout.partitions[name], pa.string()), batch.num_rows)

    stored_names = [name for name in layout.names if name and name not in layout.partitions]
    with layout.open_file() as file:
        reader = pyarrow.parquet.ParquetFile(
            file,
            read_dictionary=layout.label_names,
            buffer_size=1 << 20,
            pre_buffer=False,
            coerce_int96_timestamp_unit="ms",  # Nanoseconds would wrap around after the year 2262.
            page_checksum_verification=True,
        )
        batches = reader.iter_batches(BATCH_ROW_COUNT, row_groups, stored_names, use_threads=False)
        for batch in _merge_batches(batches):
            columns = [get_column(batch, name) if name else None for name in layout.names]
            yield TableBatch(
                layout.names, columns, False, partial(_locate_row, layout.path, first_row)
            )
            first_row += batch.num_rows


def _has_delta_encoding(metadata: pyarrow.parquet.FileMetaData, name: str) -> bool:
    """pyarrow cannot decode such a column of strings into a dictionary."""
    indices = [i for i in range(metadata.num_columns) if metadata.schema.column(i).path == name]
    groups = map(metadata.row_group, range(metadata.num_row_groups))
    chunks = (group.column(index) for group in groups for index in indices)
    return any(encoding.startswith("DELTA") for chunk in chunks for encoding in chunk.encodings)


def _read_metadata(file: Any, path: str) -> pyarrow.parquet.FileMetaData:
    try:
        return pyarrow.parquet.read_metadata(file)
    except pa.ArrowInvalid as error:
        raise MalformedTableError(f"cannot read {path}: {error}") from error


def read_parquet_header(file: Any, path: str) -> list[str]:
    return list(_read_metadata(file, path).schema.to_arrow_schema().names)


def iterate_parquet_splits(
    open_file: FileOpener, path: str, partitions: dict[str, str | None], config: DataConfig
) -> Iterator[SplitReader]:
    with open_file() as file:
        metadata = _read_metadata(file, path)
    schema = metadata.schema.to_arrow_schema()
    stored = schema.names
    partitions = select_partitions(path, partitions, stored, config)
    header = [*stored, *partitions]
    names = [
        "" if index is None else header[index] for index in select_columns(path, header, config)
    ]
    label_names = names[:1] + names[len(names) - len(config.static_columns) :]
    label_names = [
        n for n in label_names if n in stored and n and not _has_delta_encoding(metadata, n)
    ]
    frequencies = find_period_frequencies(schema)
    if config.time_format == "integer":  # A Period's ordinal counts the time steps.
        frequencies.pop(names[TIME_INDEX], None)
    zones = find_dictionary_zones(metadata.metadata)
    zones = {name: zone for name, zone in zones.items() if name == names[TIME_INDEX]}
    layout = _Layout(open_file, path, names, label_names, frequencies, zones, partitions)
    # Each split parses the footer again, so a large footer gets larger splits.
    min_row_count = MIN_SPLIT_ROW_COUNT * (1 + metadata.serialized_size // LARGE_FOOTER_SIZE)
    start, first_row, row_count = 0, 1, 0
    for index in range(metadata.num_row_groups):
        row_count += metadata.row_group(index).num_rows
        if row_count >= min_row_count or index == metadata.num_row_groups - 1:
            yield partial(_read_split, layout, range(start, index + 1), first_row)
            start, first_row, row_count = index + 1, first_row + row_count, 0
