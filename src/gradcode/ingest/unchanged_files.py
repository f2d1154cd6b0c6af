"""Records the files of a night's `--data` tables, so that none is appended again unchanged.

A repeated append would revert the corrections that have followed the first one. The records are
part of the dataset's pointer, so they stay true if the dataset is restored or prepared again.
"""

from collections.abc import Sequence

from gradcode.ingest.added_files import AddedFile
from gradcode.ingest.row_sources import TableSource
from gradcode.schema.config import DataConfig
from gradcode.tables.table_files import TableFile


class TableUnchanged(Exception):
    """Each file of the table has the bytes with which its path was last appended."""


def select_changed_files(
    files: list[TableFile], config: DataConfig, records: Sequence[AddedFile], path_prefix: str
) -> tuple[list[TableFile], list[AddedFile]]:
    """Return the files to append and the records after that append, or raise TableUnchanged.

    A record's path omits path_prefix, which names a temporary directory.
    """
    digests = TableSource(files, config).compute_file_digests(range(len(files)))
    new_records = [
        AddedFile(file.absolute_name.removeprefix(path_prefix), digests[index])
        for index, file in enumerate(files)
    ]
    known, paths = set(records), {record.path for record in new_records}
    changed = [file for file, record in zip(files, new_records, strict=True) if record not in known]
    if not changed:
        raise TableUnchanged
    other_records = [record for record in records if record.path not in paths]
    # An append to sums skips known files itself, and data.overlap needs the whole table's range.
    return files if config.duplicates == "sum" else changed, [*other_records, *new_records]
