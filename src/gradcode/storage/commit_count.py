"""A copy of ReplicaState.write_count beside the database, synced after each commit's fsync.

It is never ahead of an intact database and never behind an acknowledged write, so a database that
is behind it has lost commits (journal/design/commit-count.md).
"""

import os
from contextlib import suppress
from pathlib import Path

from gradcode.common.atomic_files import sync_directory

COMMIT_COUNT_SUFFIX = "-commits"
_COUNT_SIZE = 8


class CommitCountError(OSError):
    """A transaction is committed but not counted, so it must not be acknowledged."""


class CommitCountWriter:
    def __init__(self, database_path: Path) -> None:
        self._path = Path(f"{database_path}{COMMIT_COUNT_SUFFIX}")
        self._path.touch(0o644)
        sync_directory(self._path.parent)
        self._file = self._path.open("r+b", buffering=0)

    def write_count(self, count: int) -> None:
        try:
            os.pwrite(self._file.fileno(), count.to_bytes(_COUNT_SIZE), 0)
            os.fdatasync(self._file.fileno())
        except OSError as error:
            raise CommitCountError(f"cannot write {self._path.name}: {error}") from error

    def close(self) -> None:
        self._file.close()


def read_commit_count(database_path: Path) -> int | None:
    """Return None if there is no count, as in a data directory of a release up to 0.2.0."""
    with suppress(FileNotFoundError):
        return int.from_bytes(Path(f"{database_path}{COMMIT_COUNT_SUFFIX}").read_bytes())
    return None
