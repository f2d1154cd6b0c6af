"""Attributes the errors of `prepare` to its table, so that `night` rejects only a bad one."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from gradcode.errors import DatasetError, InputError, SettingsError, TableError
from gradcode.ingest.row_sources import TableSource
from gradcode.ingest.table_scan import Part, TableScanner
from gradcode.schema.config import DataConfig
from gradcode.tables.conventions import EarlierColumn
from gradcode.tables.table_files import TableFile


@contextmanager
def attribute_errors_to_table(error_types: tuple[type[InputError], ...]) -> Iterator[None]:
    """Convert error_types to TableError, in a block that reads no other table."""
    try:
        yield
    except error_types as error:
        if isinstance(error, DatasetError | SettingsError | TableError):
            raise
        raise TableError(str(error)) from error


def is_table_readable(
    files: Sequence[TableFile], config: DataConfig, earlier: Sequence[EarlierColumn]
) -> bool:
    try:
        TableScanner(TableSource(files, config), config, 0).scan_table(earlier, Part())
    except InputError:
        return False
    return True
