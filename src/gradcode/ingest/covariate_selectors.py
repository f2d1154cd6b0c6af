"""Refuses a covariate table whose files belong to different series, by an undeclared column."""

import re
from collections.abc import Sequence
from contextlib import suppress
from functools import cache

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from gradcode.calendars.frequency import IntegerArray
from gradcode.errors import InputError
from gradcode.schema.config import DataConfig
from gradcode.tables.parsing import convert_to_text
from gradcode.tables.table_columns import find_column, list_unused_columns
from gradcode.tables.table_files import TableFile, iterate_splits, read_header, read_split


def _read_constant_columns(file: TableFile, config: DataConfig) -> dict[str, str]:
    """Return the value of each unused column that has only one in file."""
    header = read_header(file, config)
    names = [n for n in list_unused_columns(header, config) if len(find_column(header, n)) == 1]
    config = replace(config, static_columns=tuple(names))
    values: dict[str, set[str]] = {name: set() for name in names}
    for split in iterate_splits(file, config, True) if names else ():
        for batch in read_split(file, split, config):
            for name, column in zip(names, batch.columns[-len(names) :], strict=True):
                with suppress(pa.ArrowException):  # A list or a struct selects no series.
                    values[name].update(
                        filter(None, pc.unique(convert_to_text(column))[:3].to_pylist())
                    )
    return {name: texts.pop() for name, texts in values.items() if len(texts) == 1}


def check_partition_selectors(files: Sequence[TableFile], unused_columns: Sequence[str]) -> None:
    """Refuse partitions by a name, which unlike year=2025 may select series at any times."""
    for column in unused_columns:
        names = {file.partitions.get(column) or "": file.name for file in files}
        names = {text: name for text, name in names.items() if not re.search(r"\d|^$", text)}
        if len(names) > 1:
            first, second = list(names.values())[:2]
            raise InputError(
                f"{first} and {second} are partitions by {column!r}; if that column selects the "
                "series, name it as data.id_column or add it to data.static_columns, and "
                "otherwise list each file in data.covariate_paths"
            )


def check_file_selectors(
    files: Sequence[TableFile],
    config: DataConfig,
    label_codes: IntegerArray,
    time_codes: IntegerArray,
    file_indices: IntegerArray,
) -> None:
    """Refuse files that cover the same times of a label, each with its own value of a column.

    The arrays have one item per row, and time_codes increase with the time.
    """
    pairs, cells = np.unique(label_codes * len(files) + file_indices, return_inverse=True)
    firsts, lasts = np.full(len(pairs), time_codes.max()), np.zeros(len(pairs), np.int64)
    np.minimum.at(firsts, cells, time_codes)
    np.maximum.at(lasts, cells, time_codes)
    read_constants = cache(lambda index: _read_constant_columns(files[index], config))
    open_ranges: list[int] = []
    labels, indices = (part.tolist() for part in np.divmod(pairs, len(files)))
    for cell in np.lexsort((firsts, labels)).tolist():
        open_ranges = [
            c for c in open_ranges if labels[c] == labels[cell] and lasts[c] >= firsts[cell]
        ]
        for other in open_ranges:
            old, new = read_constants(indices[other]), read_constants(indices[cell])
            if names := [name for name, value in new.items() if old.get(name, value) != value]:
                raise InputError(
                    f"{files[indices[other]].name} and {files[indices[cell]].name} cover the same "
                    f"times, with {names[0]!r} = {old[names[0]]!r} and {new[names[0]]!r}; if that "
                    "column selects the series, name it as data.id_column or add it to "
                    "data.static_columns, and otherwise remove it, or list each file in "
                    "data.covariate_paths"
                )
        open_ranges.append(cell)
