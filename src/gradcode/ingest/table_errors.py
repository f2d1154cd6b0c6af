"""Attributes the errors of an append to its table, so that `night` rejects only a bad one."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from gradcode.errors import DatasetError, InputError, SettingsError, TableError
from gradcode.ingest.row_sources import TableSource
from gradcode.ingest.table_scan import Part, TableScanner
from gradcode.schema.config import DataConfig
from gradcode.tables.conventions import EarlierColumn
from gradcode.tables.table_files import TableFile


@contextmanager
def attribute_errors_to_table(is_enabled: bool) -> Iterator[None]:
    """For a block whose only input that has not been validated is the appended table."""
    try:
        yield
    except InputError as error:
        if not is_enabled or isinstance(error, DatasetError | SettingsError | TableError):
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
