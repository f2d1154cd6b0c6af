"""Finds the configured columns in the header of a table file."""

import re
from collections.abc import Callable, Iterator

import pyarrow as pa
from msgspec import Struct

from gradcode.errors import InputError
from gradcode.schema.config import DataConfig

ID_INDEX, TIME_INDEX, TARGET_INDEX = range(3)  # In list_columns.
# The names that GluonTS uses for the default columns. "ds=" matches ds, but not its alias.
_ALIASES = {"unique_id": "item_id", "ds": "timestamp", "y": "target", "ds=": "ds"}
# The values of data.time_column that each select one of the two columns that "ds" matches.
UNAMBIGUOUS_TIME_COLUMNS = ("timestamp", "ds=")
_PANDAS_INDEX_NAME = re.compile(r"|Unnamed: 0|__index_level_0__")


class TableBatch(Struct, frozen=True):
    names: list[str]  # As the file spells them; "" for the id column of a file that has none.
    columns: list[pa.Array | None]  # In the order of list_columns.
    is_comma_separated: bool
    locate_row: Callable[[int], str]  # Returns the file and the line or row of a row index.


# Reads a part of a file that can be read on its own. It can be pickled.
SplitReader = Callable[[], Iterator[TableBatch]]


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
    return re.sub(r"[\s_\xad\u200b-\u200f\u2060\ufeff-]+", "", name).casefold()


def find_column(header: list[str], name: str) -> list[int]:
    """Return the indices in header that match name exactly, else loosely, else by its alias."""
    if not name:
        return []
    if name in header:
        return [index for index, cell in enumerate(header) if cell == name]
    cells = [_normalize_name(cell) for cell in header]
    for candidate in map(_normalize_name, (name, _ALIASES.get(name, name))):
        if candidate in cells:
            return [index for index, cell in enumerate(cells) if cell == candidate]
    return []


def select_partitions(
    path: str, partitions: dict[str, str | None], header: list[str], config: DataConfig
) -> dict[str, str | None]:
    """Return the partition columns that a file with header does not store itself.

    An alias in header hides only a partition with the target's name, such as the year in y=2025.
    A ds= directory may have the date of its rows, or that of their export.
    """
    stored_names = set(map(_normalize_name, header))
    if find_column(header, config.target_column):
        stored_names.add(_normalize_name(config.target_column))
    names = [name for name in partitions if _normalize_name(name) not in stored_names]
    is_time_partition = config.time_column == "ds" and "ds" in map(_normalize_name, names)
    if is_time_partition and (indices := find_column(header, config.time_column)):
        raise InputError(
            f"{path} has both a ds= directory and a column {header[indices[0]]!r}; set "
            'data.time_column to "timestamp" for the column, or to "ds=" for the directory'
        )
    return {name: partitions[name] for name in names}


def list_unused_columns(header: list[str], config: DataConfig) -> list[str]:
    used_indices = {i for _, name in list_columns(config) for i in find_column(header, name)}
    return [
        cell
        for index, cell in enumerate(header)
        if index not in used_indices and not _PANDAS_INDEX_NAME.fullmatch(cell.strip())
    ]


def select_columns(path: str, header: list[str], config: DataConfig) -> list[int | None]:
    """Return the index in header of each of list_columns, or None for an absent id column."""
    columns = list_columns(config)
    matches = [find_column(header, name) for _, name in columns]
    # Any unused column could be the id under another name.
    is_id_optional = not config.id_column or (
        config.id_column == DataConfig().id_column and not list_unused_columns(header, config)
    )
    selection: list[int | None] = []
    for (key, name), indices in zip(columns, matches, strict=True):
        if not selection and not indices and is_id_optional:
            selection.append(None)
            continue
        if len(indices) != 1:
            count = f"{len(indices)} columns" if indices else "no column"
            raise InputError(
                f"{path} has {count} named {name!r}; set {key} to one of its columns: "
                + ", ".join(repr(cell[:40]) for cell in header[:30])
                + ("" if selection else '; or to "" if the table is one series')
                + ("; or add its table to data.covariate_paths" * (key == "data.future_columns"))
            )
        if indices[0] in selection:
            raise InputError(f"{key} names column {name!r}, which another data key also names")
        selection.append(indices[0])
    return selection
