"""Read-only access to the data directories of stopped or running replicas, without etcd."""

import sqlite3
from collections.abc import Callable, Iterable
from contextlib import closing
from pathlib import Path
from typing import TypeVar

from gradcode.errors import InputError
from gradcode.storage.database import DATABASE_FILE, DatabaseReader
from gradcode.storage.entry import DivergedLog, Entry, get_digest
from gradcode.storage.files import CorruptFile, FileStore

T = TypeVar("T")


def _read_database(directory: Path, function: Callable[[DatabaseReader], T]) -> T | None:
    """Return None if the database is unreadable."""
    try:
        with closing(DatabaseReader(directory)) as reader:
            return function(reader)
    except sqlite3.Error:
        return None


def _read_stream(directory: Path, stream: str) -> tuple[dict[int, Entry], int, int] | None:
    """Return the intact entries, the last index and the first index that is not pruned."""

    def read(reader: DatabaseReader) -> tuple[dict[int, Entry], int, int]:
        last, pruned_before = reader.read_streams().get(stream, (0, 0))
        return reader.read_entries(stream, 1, last), last, pruned_before

    return _read_database(directory, read)


class OfflineLog:
    def __init__(self, data_directories: Iterable[Path | str]) -> None:
        directories = [Path(directory) for directory in data_directories]
        self._directories = [path for path in directories if (path / DATABASE_FILE).is_file()]
        if not self._directories:
            raise InputError(f"no {DATABASE_FILE} in {', '.join(map(str, directories))}")
        self._stores = [FileStore(directory) for directory in self._directories]

    def list_streams(self) -> list[str]:
        tables = [_read_database(path, DatabaseReader.read_streams) for path in self._directories]
        return sorted({stream for table in tables for stream in table or ()})

    def read_entries(self, stream: str) -> list[Entry]:
        """Return the longest chain of committed entries. Raise DivergedLog if it is ambiguous."""
        logs = [log[0] for path in self._directories if (log := _read_stream(path, stream))]
        chain: list[Entry] = []
        while True:
            index, parent = len(chain) + 1, get_digest(chain[-1] if chain else None)
            copies = [log[index] for log in logs if index in log and log[index].parent == parent]
            if not copies:
                return chain
            entry = max(copies, key=copies.count)
            if 2 * copies.count(entry) <= len(copies):
                raise DivergedLog(f"the replicas disagree on entry {index} of {stream!r}")
            chain.append(entry)

    def read_blob(self, digest: str) -> bytes:
        """Raise KeyError if there is no copy, and CorruptFile if every copy is corrupt."""
        error: Exception = KeyError(digest)
        for store in self._stores:
            try:
                return store.read_blob(digest)
            except FileNotFoundError:
                continue
            except CorruptFile as corruption:
                error = corruption
        raise error

    def read_snapshot(self, stream: str, max_index: int | None = None) -> tuple[int, bytes] | None:
        """Return the newest intact snapshot, at or before max_index if that is given."""
        copies = [(item, store) for store in self._stores for item in store.list_snapshots(stream)]
        for snapshot, store in sorted(copies, key=lambda copy: copy[0], reverse=True):
            if max_index is None or snapshot[0] <= max_index:
                try:
                    return snapshot[0], store.read_snapshot(stream, snapshot)
                except OSError:
                    continue
        return None

    def find_corrupt_copies(self, stream: str) -> list[Path]:
        """Return the databases, blobs and snapshots of stream that are damaged or missing."""
        chain = {entry.index: entry for entry in self.read_entries(stream)}
        paths = []
        for directory, store in zip(self._directories, self._stores, strict=True):
            entries, last, pruned_before = _read_stream(directory, stream) or ({}, -1, 0)
            # A running replica may have appended since the chain was read.
            is_consistent = all(chain.get(i, entry) == entry for i, entry in entries.items())
            if len(entries) != last or not is_consistent:
                paths.append(directory / DATABASE_FILE)
            retained = [entry for index, entry in entries.items() if index >= pruned_before]
            for digest in dict.fromkeys(digest for entry in retained for digest in entry.blobs):
                try:
                    store.read_blob(digest)
                except OSError:
                    paths.append(store.get_blob_path(digest))
            for snapshot in store.list_snapshots(stream):
                try:
                    store.read_snapshot(stream, snapshot)
                except FileNotFoundError:
                    continue  # A running replica has replaced it.
                except OSError:
                    paths.append(store.get_snapshot_path(stream, snapshot))
        return paths
