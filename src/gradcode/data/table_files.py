"""Streams named columns from CSV and Parquet files, directories and URLs."""

import csv
import io
import re
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from itertools import islice
from typing import Any
from urllib.parse import unquote

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet
from fsspec.compression import compr
from fsspec.utils import infer_compression
from msgspec import Struct

from gradcode.data.blobs import (
    convert_to_os_error,
    is_http_url,
    is_listable_directory,
    open_location,
)
from gradcode.errors import InputError
from gradcode.schema.config import DataConfig

BATCH_ROW_COUNT = 1 << 18
MAX_TITLE_LINES = 50
_DELIMITERS = ",;\t|"
_TABLE_NAME = re.compile(r"\.(parquet|pq|(csv|tsv)(\.(gz|bz2|xz|zip))?)$", re.IGNORECASE)
# The names that GluonTS uses for the default columns.
_ALIASES = {"unique_id": "item_id", "ds": "timestamp", "y": "target"}


class TableBatch(Struct, frozen=True):
    path: str
    first_row: int  # Counts the rows below the header, from 1.
    names: list[str]  # As the file spells them.
    columns: list[pa.Array]  # In the order of list_columns.
    is_point_presumed: bool  # False for the dialect of locales with a decimal comma.


def list_columns(config: DataConfig) -> list[tuple[str, str]]:
    """Return the configuration key and the name of the id, time, numeric and static columns."""
    return [
        ("data.id_column", config.id_column),
        ("data.time_column", config.time_column),
        ("data.target_column", config.target_column),
        *(("data.future_columns", name) for name in config.future_columns),
        *(("data.static_columns", name) for name in config.static_columns),
    ]


def _normalize_name(name: str) -> str:
    return re.sub(r"[\s_-]+", "", name.lstrip("\ufeff")).casefold()


def _find_column(header: list[str], name: str) -> list[int]:
    """Return the indices in header that match name exactly, else loosely, else by its alias."""
    if name in header:
        return [index for index, cell in enumerate(header) if cell == name]
    cells = [_normalize_name(cell) for cell in header]
    for candidate in map(_normalize_name, (name, _ALIASES.get(name, name))):
        if candidate in cells:
            return [index for index, cell in enumerate(cells) if cell == candidate]
    return []


def _select_columns(path: str, header: list[str], config: DataConfig) -> list[int]:
    indices: list[int] = []
    for key, name in list_columns(config):
        matches = _find_column(header, name)
        if len(matches) != 1:
            count = f"{len(matches)} columns" if matches else "no column"
            raise InputError(
                f"{path} has {count} named {name!r}; set {key} to one of its columns: "
                + ", ".join(repr(cell[:40]) for cell in header[:30])
            )
        if matches[0] in indices:
            raise InputError(f"{key} names column {name!r}, which another data key also names")
        indices.append(matches[0])
    return indices


def _parse_partitions(path: str) -> dict[str, str]:
    """Return the values of the NAME=VALUE directories in path."""
    pairs = (part.partition("=") for part in path.split("/")[:-1])
    return {name: unquote(value) for name, separator, value in pairs if separator}


def _read_parquet(file: Any, path: str, config: DataConfig) -> Iterator[TableBatch]:
    metadata = pyarrow.parquet.read_metadata(file)
    stored, partitions = metadata.schema.to_arrow_schema().names, _parse_partitions(path)
    header = stored + [name for name in partitions if name not in stored]
    names = [header[index] for index in _select_columns(path, header, config)]
    reader = pyarrow.parquet.ParquetFile(
        file,
        metadata=metadata,
        read_dictionary=[name for name in names[:1] if name in stored],
        buffer_size=1 << 20,
        pre_buffer=False,
    )
    first_row = 1
    for batch in reader.iter_batches(BATCH_ROW_COUNT, columns=[n for n in names if n in stored]):
        columns = [
            batch[name] if name in stored else pa.repeat(partitions[name], batch.num_rows)
            for name in names
        ]
        yield TableBatch(path, first_row, names, columns, True)
        first_row += batch.num_rows


def _find_header(lines: list[str], config: DataConfig) -> tuple[int, str, list[str]]:
    """Return the line index, delimiter and cells that contain the most configured columns."""

    def rank_candidate(candidate: tuple[int, str, list[str]]) -> tuple[int, int]:
        cells = candidate[2]
        return sum(bool(_find_column(cells, name)) for _, name in list_columns(config)), len(cells)

    candidates = [
        (index, delimiter, next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), []))
        for index, line in enumerate(lines)
        for delimiter in _DELIMITERS
    ]
    return max(candidates, key=rank_candidate)


def _read_csv(file: Any, path: str, config: DataConfig) -> Iterator[TableBatch]:
    text = io.TextIOWrapper(file, config.encoding)
    lines = [line.lstrip("\ufeff") for line in islice(text, MAX_TITLE_LINES)]
    text.detach().seek(0)
    if not lines:
        raise InputError(f"{path} is empty")
    header_index, delimiter, header = _find_header(lines, config)
    indices = _select_columns(path, header, config)
    keys = [str(index) for index in indices]
    reader = pyarrow.csv.open_csv(
        file,
        pyarrow.csv.ReadOptions(
            skip_rows=header_index + 1,
            column_names=[str(index) for index in range(len(header))],
            encoding=config.encoding,
            use_threads=False,
        ),
        pyarrow.csv.ParseOptions(
            delimiter=delimiter,
            newlines_in_values=True,
            invalid_row_handler=lambda row: "error" if row.text.strip(" \t,;|\x1a") else "skip",
        ),
        pyarrow.csv.ConvertOptions(
            include_columns=keys,
            column_types=dict.fromkeys(keys, pa.string()),
            null_values=[""],
            strings_can_be_null=True,
        ),
    )
    names, first_row = [header[index].strip() for index in indices], 1
    for batch in reader:
        yield TableBatch(path, first_row, names, batch.columns, delimiter != ";")
        first_row += batch.num_rows


def convert_to_text(column: pa.Array) -> pa.Array:
    """Return a column as trimmed strings; a time zone becomes the local clock time."""
    if pa.types.is_timestamp(column.type):
        column = pc.local_timestamp(column)
    return pc.utf8_trim(pc.utf8_trim_whitespace(pc.cast(column, pa.string())), "\0")


def _list_files(filesystem: Any, root: str, location: str) -> list[str]:
    # An HTTP file system reports every URL as a directory.
    is_http = is_http_url(location)
    if not (location.endswith("/") if is_http else is_listable_directory(filesystem, root)):
        return [root]
    paths = [
        path
        for path in sorted(filesystem.find(f"{root}/"))
        if _TABLE_NAME.search(path) and not re.search(r"/[._]", path[len(root) :])
    ]
    if not paths:
        raise InputError(f"{location} contains no CSV file, Parquet file or prepared dataset")
    return paths


@contextmanager
def _open_file(filesystem: Any, path: str) -> Iterator[Any]:
    """Open a seekable, decompressed file."""
    with ExitStack() as stack:
        with convert_to_os_error(path):
            if is_http_url(path):  # Not every server answers range requests.
                file = stack.enter_context(tempfile.NamedTemporaryFile())
                filesystem.get_file(path, file.name)
            else:
                file = stack.enter_context(filesystem.open(path, "rb"))
            name = path.partition("?")[0] if is_http_url(path) else path
            decompressed_file = compr[infer_compression(name)](file, mode="r")
        yield decompressed_file


def read_table(location: str, config: DataConfig) -> Iterator[TableBatch]:
    """Yield the configured columns of a file, or of every table file below a directory."""
    filesystem, root = open_location(location)
    path = location
    try:
        with convert_to_os_error(location):
            paths = _list_files(filesystem, root, location)
        for path in paths:
            with _open_file(filesystem, path) as file:
                signature = file.read(4)
                file.seek(0)
                if signature == b"PK\x03\x04":
                    raise InputError(f"{path} is a workbook or archive; save it as CSV or Parquet")
                read_batches = _read_parquet if signature == b"PAR1" else _read_csv
                yield from read_batches(file, path, config)
    except FileNotFoundError as error:
        raise InputError(f"{location} does not exist") from error
    except (UnicodeError, LookupError, OSError, EOFError, csv.Error, pa.ArrowException) as error:
        if isinstance(error, UnicodeError | LookupError) or "invalid UTF8" in str(error):
            raise InputError(
                f"{path} is not text in data.encoding = {config.encoding!r}; set data.encoding, "
                f'such as "cp1252" or "utf-16" ({error})'
            ) from error
        raise InputError(f"cannot read {path}: {error}") from error
