"""Records the files of a night's `--data` tables, so that none is appended again unchanged.

A repeated append would revert the corrections that have followed the first one. The records are
part of the dataset's pointer, so they stay true if the dataset is restored or prepared again.
"""

import logging
from collections.abc import Sequence
from contextlib import suppress

from msgspec import Struct, msgpack
from msgspec.structs import replace

from gradcode.errors import InputError
from gradcode.ingest.added_files import compute_row_checksum
from gradcode.ingest.row_sources import TableSource
from gradcode.schema.config import DataConfig
from gradcode.stores.blobs import open_blob_reader, read_chunks, write_chunks
from gradcode.tables.conventions import EarlierColumn
from gradcode.tables.table_files import TableFile, read_header

logger = logging.getLogger("gradcode.data")
FORMAT_KEYS = ("time_format", "decimal_mark", "encoding")


class TableUnchanged(Exception):
    """The table has no rows but those that were last appended from its files."""


class FileRecord(Struct, frozen=True, array_like=True):
    table_key: str  # Identifies the table of the file.
    path: str  # Relative to that table.
    digest: str
    formats: tuple[str | None, ...]  # The values of FORMAT_KEYS with which it was read.


def read_file_records(location: str, digests: Sequence[str]) -> list[FileRecord]:
    data = read_chunks(open_blob_reader(location), list(digests)) if digests else None
    return msgpack.decode(data, type=list[FileRecord]) if data else []


def write_file_records(location: str, records: Sequence[FileRecord]) -> tuple[str, ...]:
    return tuple(write_chunks(location, msgpack.encode(records)))


def _have_other_rows(
    files: list[TableFile],
    config: DataConfig,
    old_formats: tuple[str | None, ...],
    earlier: Sequence[EarlierColumn],
) -> bool:
    """Return whether config reads other rows from files than old_formats did."""
    try:
        checksum = compute_row_checksum(TableSource(files, config), config, earlier)
    except InputError as error:  # The new formats may be those of later tables.
        logger.warning("The dataset keeps the rows of a file that it has read before: %s", error)
        return False
    config = replace(config, **dict(zip(FORMAT_KEYS, old_formats, strict=True)))
    with suppress(InputError):
        return checksum != compute_row_checksum(TableSource(files, config), config, earlier)
    return True


def select_changed_files(
    files: list[TableFile],
    config: DataConfig,
    earlier: Sequence[EarlierColumn],
    records: Sequence[FileRecord],
    table_keys: Sequence[str],
) -> tuple[list[TableFile], list[FileRecord]]:
    """Return the changed files, and the records after their append.

    table_keys has the key of this table, and then those of the night's later tables. These lose
    their records, because their rows must again replace those of this one.
    """
    digests = TableSource(files, config).compute_file_digests(range(len(files)))
    formats = tuple(getattr(config, key) for key in FORMAT_KEYS)
    new_records = [
        FileRecord(table_keys[0], file.name.removeprefix(file.table_name), digests[index], formats)
        for index, file in enumerate(files)
    ]
    stored_formats = {replace(record, formats=formats): record.formats for record in records}
    groups: dict[tuple[str | None, ...] | None, list[TableFile]] = {}
    for file, record in zip(files, new_records, strict=True):
        groups.setdefault(stored_formats.get(record), []).append(file)
    changed = set(groups.pop(None, ()))
    if groups:  # An empty file is valid only beside others.
        changed = {file for file in changed if read_header(file, config)}
    for old_formats, group in groups.items():
        assert old_formats is not None
        if old_formats != formats and _have_other_rows(group, config, old_formats, earlier):
            changed.update(group)
    paths = {record.path for record in new_records}
    other_records = [
        record
        for record in records
        if record.table_key not in table_keys
        or (record.table_key == table_keys[0] and record.path not in paths)
    ]
    return [file for file in files if file in changed], [*other_records, *new_records]
