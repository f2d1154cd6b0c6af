"""Cuts a CSV file into splits of whole records, which pyarrow parses in parallel."""

import csv
import io
import re
from collections import deque
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cache, partial
from itertools import chain, islice
from typing import IO

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
from msgspec import Struct

from gradcode.errors import InputError, MalformedTableError, UnsupportedTableError
from gradcode.schema.config import DataConfig
from gradcode.tables.chunks import list_conventions
from gradcode.tables.parsing import DECIMAL_MARKS, ValueAtIndexError, parse_numbers
from gradcode.tables.table_columns import (
    TARGET_INDEX,
    TIME_INDEX,
    SplitReader,
    TableBatch,
    find_column,
    list_columns,
    select_columns,
    select_partitions,
)
from gradcode.tables.time_parsing import parse_times

SPLIT_SIZE = 8 << 20  # Characters.
CHECK_THREAD_COUNT = 4  # Per file. Checking a block takes about three times as long as reading it.
MAX_RECORD_SIZE = 4 << 20
MAX_TITLE_LINES = 50
_DELIMITERS = ",;\t|"
_BLANK_CHARACTERS = " \t,;|\x1a"


class _Layout(Struct, frozen=True):
    path: str
    delimiter: str
    header: list[str]
    indices: list[int | None]  # Of the configured columns in header.
    partitions: list[str | None]  # The values of the last columns of header.

    @property
    def field_count(self) -> int:
        return len(self.header) - len(self.partitions)


def _find_header(lines: list[str], config: DataConfig) -> tuple[int, str, list[str]]:
    """Return the line index, delimiter and cells that contain the most configured columns."""

    def rank_candidate(candidate: tuple[int, str, list[str]]) -> tuple[int, int]:
        cells = candidate[2]
        return sum(bool(find_column(cells, name)) for _, name in list_columns(config)), len(cells)

    candidates = []
    for index, line in enumerate(lines):
        for delimiter in _DELIMITERS:
            cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), [])
            candidates.append((index, delimiter, cells))
            if rank_candidate(candidates[-1])[0] == len(list_columns(config)):
                return candidates[-1]
    return max(candidates, key=rank_candidate)


def _check_title_lines(
    lines: list[str], layout: _Layout, config: DataConfig, earlier_time_format: str | None
) -> None:
    """Refuse a line above the header that has a time and a number in their columns."""
    for number, line in enumerate(lines, 1):
        cells = [*next(csv.reader([line], delimiter=layout.delimiter), []), *layout.partitions]
        if len(cells) != len(layout.header):
            continue
        time = pa.array([cells[layout.indices[TIME_INDEX] or 0]], pa.string())
        for index in set(range(layout.field_count)).intersection(layout.indices[TARGET_INDEX:]):
            with suppress(ValueAtIndexError):
                conventions = list_conventions(config, earlier_time_format)[0]
                parse_times(time, config.time_format, conventions)
                readings = parse_numbers(pa.array([cells[index]], pa.string()), DECIMAL_MARKS)
                if not np.isnan([*readings.values()]).all():
                    raise UnsupportedTableError(
                        f"{layout.path}, line {number}: a data row precedes the header on line "
                        f"{len(lines) + 1}; move the header above it"
                    )


@cache
def _build_record_pattern(delimiter: str, is_multiline: bool) -> str:
    """Return a pattern of one record. As in pyarrow, only a field's first quote opens it."""
    unquoted = f"[^{delimiter}\\n]"
    content = '[^"]' if is_multiline else '[^"\\n]'
    tail = f'(?:[^"{delimiter}\\n]{unquoted}*)?'
    field = f'(?:"{content}*(?:""{content}*)*")?{tail}'
    return f"{field}(?:[{delimiter}]{field})*\\n"


def _iterate_records(data: bytes, layout: _Layout) -> Iterator[bytes]:
    """Yield the records of data, up to the first that has a quote without an end."""
    pattern, position = re.compile(_build_record_pattern(layout.delimiter, True).encode()), 0
    while match := pattern.match(data, position):
        position = match.end()
        yield match[0]


def _check_multiline_record(record: bytes, layout: _Layout, line_number: int) -> None:
    """Refuse a quoted value that spans lines, if it is malformed or those lines are rows."""
    text, delimiter = record.decode(), layout.delimiter
    try:
        next(csv.reader(io.StringIO(text), delimiter=delimiter, strict=True))
    except csv.Error:
        raise _create_quote_error(layout, line_number) from None
    if all(
        line.count(delimiter) >= layout.field_count - 1 for line in text.split("\n")[:-1] if line
    ):
        raise _create_quote_error(layout, line_number)


def _create_quote_error(layout: _Layout, line_number: int) -> InputError:
    return MalformedTableError(
        f"{layout.path}, line {line_number}: a value starts with a quotation mark that is not "
        'closed on that line, so it would hide the next rows; write a literal " as "" inside a '
        "quoted value"
    )


class _Block(Struct, frozen=True):
    data: bytes  # Whole lines.
    line_count: int
    is_single_line: bool  # Whether each line is a whole record, if data starts with a record.


def _check_block(text: str, delimiter: str) -> _Block:
    data = (text if text.endswith("\n") else text + "\n").encode()
    line_count = int(np.count_nonzero(np.frombuffer(data, np.uint8) == ord("\n")))
    if b'"' not in data:
        return _Block(data, line_count, True)
    buffers = [None, pa.py_buffer(np.array([0, len(data)], np.int64)), pa.py_buffer(data)]
    array = pa.Array.from_buffers(pa.large_binary(), 1, buffers)
    pattern = f"^(?:{_build_record_pattern(delimiter, False)})*$"
    return _Block(data, line_count, pc.match_substring_regex(array, pattern)[0].as_py())


def _iterate_blocks(file: IO[str], first_lines: str, delimiter: str) -> Iterator[_Block]:
    """Yield first_lines and the rest of file, while threads check the next blocks."""

    def read_lines() -> str:
        return file.read(SPLIT_SIZE) + file.readline()

    texts = chain([first_lines + read_lines()], iter(read_lines, ""))
    with ThreadPoolExecutor(CHECK_THREAD_COUNT) as executor:
        futures = (executor.submit(_check_block, text, delimiter) for text in texts)
        pending = deque(islice(futures, CHECK_THREAD_COUNT))
        while pending:
            yield pending.popleft().result()
            pending.extend(islice(futures, 1))


def _measure_whole_records(data: bytes, layout: _Layout, line_number: int) -> int:
    """Return the size of the whole records at the start of data, whose last byte ends a line."""
    size = 0
    for record in _iterate_records(data, layout):
        if (line_count := record.count(b"\n")) > 1:
            _check_multiline_record(record, layout, line_number)
        size, line_number = size + len(record), line_number + line_count
    return size


def _locate_row(data: bytes, layout: _Layout, line_number: int, row_index: int) -> str:
    """Return the line of a row of data; with row_index -1, of its first invalid row."""
    for record in _iterate_records(data, layout):
        fields = next(csv.reader(io.StringIO(record.decode()), delimiter=layout.delimiter), [])
        if len(fields) == layout.field_count:
            if row_index == 0:
                break
            row_index -= row_index > 0
        elif row_index < 0 and "".join(fields).strip(_BLANK_CHARACTERS):
            break
        line_number += record.count(b"\n")
    return f"{layout.path}, line {line_number}"


def _parse_split(data: bytes, layout: _Layout, line_number: int) -> Iterator[TableBatch]:
    keys = [str(i) for i in layout.indices if i is not None and i < layout.field_count]
    locate_row = partial(_locate_row, data, layout, line_number)
    invalid_rows: list[str] = []

    def handle_invalid_row(row: pyarrow.csv.InvalidRow) -> str:
        if not row.text.strip(_BLANK_CHARACTERS):
            return "skip"
        invalid_rows.append(row.text)
        return "error"

    read_options = pyarrow.csv.ReadOptions(
        column_names=[str(index) for index in range(layout.field_count)],
        block_size=len(data) + 1,
        use_threads=False,
    )
    parse_options = pyarrow.csv.ParseOptions(
        delimiter=layout.delimiter,
        newlines_in_values=True,
        invalid_row_handler=handle_invalid_row,
    )
    convert_options = pyarrow.csv.ConvertOptions(
        check_utf8=False,
        include_columns=keys,
        column_types=dict.fromkeys(keys, pa.string()),
        null_values=[""],
        strings_can_be_null=True,
    )
    try:
        table = pyarrow.csv.read_csv(
            pa.py_buffer(data), read_options, parse_options, convert_options
        )
    except pa.ArrowInvalid as error:
        reason = re.sub(r"^CSV parse error: (Row #\d+: )?", "", str(error))
        # With a wrong data.encoding, a byte of a multibyte character may be read as a delimiter.
        is_malformed = bool(invalid_rows) and invalid_rows[0].isascii()
        error_type = MalformedTableError if is_malformed else InputError
        raise error_type(f"{locate_row(-1)}: {reason[:300]}") from error

    def get_column(index: int) -> pa.Array:
        if index < layout.field_count:
            return table[str(index)].combine_chunks()
        return pa.repeat(
            pa.scalar(layout.partitions[index - layout.field_count], "string"), len(table)
        )

    names = ["" if index is None else layout.header[index].strip() for index in layout.indices]
    columns = [None if index is None else get_column(index) for index in layout.indices]
    yield TableBatch(names, columns, layout.delimiter == ",", locate_row)


def _read_first_lines(text: IO[str]) -> list[str]:
    return [line.lstrip("\ufeff") for line in islice(text, MAX_TITLE_LINES)]


def read_csv_header(file: IO[bytes], config: DataConfig) -> list[str]:
    lines = _read_first_lines(io.TextIOWrapper(file, config.encoding))
    return _find_header(lines, config)[2] if lines else []


def iterate_csv_splits(
    file: IO[bytes],
    path: str,
    partitions: dict[str, str | None],
    config: DataConfig,
    earlier_time_format: str | None,
) -> Iterator[SplitReader]:
    text = io.TextIOWrapper(file, config.encoding)
    lines = _read_first_lines(text)
    if not lines:
        raise MalformedTableError(f"{path} is empty")
    header_index, delimiter, cells = _find_header(lines, config)
    partitions = select_partitions(path, partitions, cells, config)
    header = [*cells, *partitions]
    indices = select_columns(path, header, config)
    layout = _Layout(path, delimiter, header, indices, list(partitions.values()))
    _check_title_lines(lines[:header_index], layout, config, earlier_time_format)
    remainder, line_number = b"", header_index + 2
    for block in _iterate_blocks(text, "".join(lines[header_index + 1 :]), delimiter):
        if len(remainder) > MAX_RECORD_SIZE:
            break
        records, line_count = block.data, block.line_count
        if remainder or not block.is_single_line:
            data = remainder + block.data
            size = _measure_whole_records(data, layout, line_number)
            records, remainder = data[:size], data[size:]
            line_count = records.count(b"\n")
        if len(records) > line_count:
            yield partial(_parse_split, records, layout, line_number)
        line_number += line_count
    if remainder:
        raise _create_quote_error(layout, line_number)
