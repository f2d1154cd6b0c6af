"""A replica's SQLite database: committed entries, notes, pinned blobs and its own state.

Every method blocks. Each value is stored with its digest, because SQLite has no checksums.
"""

import logging
import sqlite3
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from gradcode.common.hashing import compute_digest
from gradcode.common.spans import measure_span
from gradcode.errors import InputError
from gradcode.schema.position import LogPosition
from gradcode.storage.commit_count import CommitCountWriter
from gradcode.storage.connection import open_connection
from gradcode.storage.entry import DivergedLog, Entry, Note, get_digest, get_index
from gradcode.storage.health import BusyTimer

logger = logging.getLogger(__name__)
T = TypeVar("T")

DATABASE_FILE = "log.sqlite"
STORAGE_FORMAT = 1
_SCHEMA = f"""
BEGIN;
CREATE TABLE state (id INTEGER PRIMARY KEY, data BLOB, digest TEXT);
CREATE TABLE streams (stream TEXT PRIMARY KEY, head INTEGER, pruned_before INTEGER DEFAULT 0);
CREATE TABLE entries (
    stream TEXT, position INTEGER, data BLOB, digest TEXT, PRIMARY KEY (stream, position));
CREATE TABLE blob_references (
    digest TEXT, stream TEXT, position INTEGER, PRIMARY KEY (digest, stream, position)
) WITHOUT ROWID;
CREATE TABLE pins (position INTEGER PRIMARY KEY, digest TEXT UNIQUE);
CREATE TABLE notes (key TEXT PRIMARY KEY, data BLOB, digest TEXT);
PRAGMA user_version = {STORAGE_FORMAT};
COMMIT;
"""


class ReplicaState(msgspec.Struct, frozen=True):
    owner: str = ""  # Cluster id and replica name.
    history: str = ""  # Chosen at bootstrap.
    generation: str = ""  # The etcd cluster in which this replica votes; empty if none.
    incarnation: str = ""  # Redrawn whenever the replica gives up its etcd member.
    term: int = 0  # Highest promised term.
    is_complete: bool = False  # No acknowledged write is known to be missing.
    write_count: int = 0
    file_identity: str = ""  # read_file_identity of the database when it was last opened.
    is_copy: bool = False  # An identity has changed since the last recovery, as in a backup.
    # Of the commit count's file. Between checkpoints, rsync skips the unchanged database file.
    count_file_identity: str = ""
    lost_position: LogPosition | None = None  # The log lacks it, so this replica does not vote.


def encode_row(value: object) -> tuple[bytes, str]:
    data = msgspec.msgpack.encode(value)
    return data, compute_digest(data)


def decode_row(data: object, digest: object, value_type: type[T]) -> T | None:
    """Return None if the row is corrupt."""
    if not isinstance(data, bytes) or not isinstance(digest, bytes):
        return None
    if compute_digest(data).encode() != digest:
        return None
    try:
        return msgspec.msgpack.decode(data, type=value_type)
    except msgspec.DecodeError:
        return None


def is_corruption(error: Exception) -> bool:
    code = getattr(error, "sqlite_errorcode", 0) & 0xFF
    return code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)


class DatabaseReader:
    def __init__(self, data_directory: Path, mode: str = "ro") -> None:
        self.path = data_directory.absolute() / DATABASE_FILE
        self._connection = open_connection(self.path, mode)
        self._connection.text_factory = bytes  # A corrupt value need not be valid UTF-8.
        try:
            self.format = self._query("PRAGMA user_version")[0][0]
            if self.format not in (0, STORAGE_FORMAT):
                raise InputError(
                    f"{self.path} has format {self.format}; this version reads {STORAGE_FORMAT}"
                )
        except Exception:
            self.close()
            raise

    def close(self) -> None:
        self._connection.close()

    def _query(self, statement: str, *parameters: object) -> list[Any]:
        return self._connection.execute(statement, parameters).fetchall()

    def read_streams(self) -> dict[str, tuple[int, int]]:
        """Return each stream's last index, and the first index whose blobs are not pruned."""
        rows = self._query("SELECT stream, head, pruned_before FROM streams")
        return {name.decode(errors="replace"): (head, pruned) for name, head, pruned in rows}

    def read_entries(self, stream: str, first: int, last: int) -> dict[int, Entry]:
        """Return the intact entries with first <= index <= last."""
        rows = self._query(
            "SELECT position, data, digest FROM entries "
            "WHERE stream = ? AND position BETWEEN ? AND ?",
            *(stream, first, last),
        )
        return {
            index: entry
            for index, data, digest in rows
            if (entry := decode_row(data, digest, Entry))
            and (entry.stream, entry.index) == (stream, index)
        }

    def list_pins(self, offset: int, count: int) -> list[str]:
        """Return the digests at the positions after offset; "" stands for a removed pin."""
        rows = self._query(
            "SELECT digest FROM pins WHERE position > ? ORDER BY position LIMIT ?", offset, count
        )
        return [(digest or b"").decode(errors="replace") for (digest,) in rows]

    def list_references(self) -> list[tuple[str, str, int]]:
        """Return the digest, stream and index of each blob that an entry keeps."""
        rows = self._query("SELECT digest, stream, position FROM blob_references")
        return [
            (digest.decode(errors="replace"), stream.decode(errors="replace"), index)
            for digest, stream, index in rows
        ]

    def find_unpinned(self, digests: Sequence[str]) -> list[str]:
        statement = "SELECT 1 FROM pins WHERE digest = ?"
        return [digest for digest in digests if not self._query(statement, digest)]

    def find_unreferenced(self, digests: Sequence[str]) -> list[str]:
        statement = "SELECT 1 FROM blob_references WHERE digest = ? LIMIT 1"
        unpinned = self.find_unpinned(digests)
        return [digest for digest in unpinned if not self._query(statement, digest)]


class Database(DatabaseReader):
    """One thread calls the methods. Any thread may read the attributes, which are durable."""

    def __init__(self, data_directory: Path, sync_timer: BusyTimer | None = None) -> None:
        self._commit_count: CommitCountWriter | None = None
        super().__init__(data_directory, "rwc")
        self._sync_timer = sync_timer or BusyTimer()
        self.state = ReplicaState()
        self.heads: dict[str, Entry] = {}
        self.pruned_before: dict[str, int] = {}
        self.notes: dict[str, Note] = {}
        self.pin_count = 0
        try:
            self._query("PRAGMA journal_mode = WAL")
            self._query("PRAGMA synchronous = FULL")
            if self.format == 0:
                self._connection.executescript(_SCHEMA)
            self._load()
            self._commit_count = CommitCountWriter(self.path)
        except Exception:
            self.close()
            raise

    def close(self) -> None:
        super().close()
        if self._commit_count:
            self._commit_count.close()

    def _read_table(self, table: str, value_type: type[T]) -> list[T | None]:
        rows = self._query(f"SELECT data, digest FROM {table}")
        return [decode_row(data, digest, value_type) for data, digest in rows]

    def _count_pins(self) -> int:
        return self._query("SELECT coalesce(max(position), 0) FROM pins")[0][0]

    def _load(self) -> None:
        states = self._read_table("state", ReplicaState)
        notes = self._read_table("notes", Note)
        self.notes = {note.key: note for note in notes if note}
        is_intact = None not in notes
        for stream, (last, pruned_before) in self.read_streams().items():
            self.pruned_before[stream] = pruned_before
            # The row of a stream has no digest, so its head is checked against the entries.
            statement = "SELECT coalesce(max(position), 0) FROM entries WHERE stream = ?"
            is_intact &= last == (max_index := self._query(statement, stream)[0][0])
            for index in range(min(last, max_index), 0, -1):
                if entries := self.read_entries(stream, index, index):
                    self.heads[stream] = entries[index]
                    break
                is_intact = False
        self.pin_count = self._count_pins()
        self.state = next(filter(None, states), ReplicaState())
        if not is_intact:
            logger.error("%s has a corrupt note or last entry", self.path)
            self.state = msgspec.structs.replace(self.state, is_complete=False, generation="")

    @contextmanager
    def _write(self, **changes: object) -> Iterator[None]:
        count = self.state.write_count + 1
        state = msgspec.structs.replace(self.state, **{"write_count": count, **changes})
        with self._connection:
            self._query("REPLACE INTO state VALUES (0, ?, ?)", *encode_row(state))
            yield
            # Timing each statement would measure the wait for the GIL.
            with self._sync_timer, measure_span("fsync", 0):
                self._commit()
        # If the count cannot be written, the changes stay invisible, but it is not used again.
        self.state = msgspec.structs.replace(self.state, write_count=state.write_count)
        assert self._commit_count is not None
        with self._sync_timer, measure_span("fsync", 0):
            self._commit_count.write_count(state.write_count)
        self.state = state

    def _commit(self) -> None:
        self._connection.commit()

    def update_state(self, **changes: object) -> None:
        with self._write(**changes):
            pass
        if changes.get("is_complete"):  # Frames after a corrupt one outlast the recovery.
            from gradcode.storage.wal import find_invalid_frame  # It imports NumPy.

            frame = find_invalid_frame(Path(f"{self.path}-wal"))
            if frame and frame.is_corruption:
                self._query("PRAGMA wal_checkpoint(TRUNCATE)")

    def _replace_entry(self, entry: Entry) -> None:
        key = (entry.stream, entry.index)
        self._query("REPLACE INTO entries VALUES (?, ?, ?, ?)", *key, *encode_row(entry))

    def check_entry(self, entry: Entry) -> None:
        """Raise DivergedLog if the log holds another entry at entry.index."""
        local = self.read_entries(entry.stream, entry.index, entry.index).get(entry.index, entry)
        if local != entry:
            raise DivergedLog(f"entry {entry.index} of {entry.stream!r} differs in {self.path}")

    def append_entries(self, entries: Sequence[Entry]) -> None:
        """Add consecutive entries of one stream. Those that the log holds are skipped."""
        stream = entries[0].stream
        head, pruned_before = self.heads.get(stream), self.pruned_before.get(stream, 0)
        with self._write():
            for entry in entries:
                if entry.index <= get_index(head):
                    self.check_entry(entry)
                    continue
                if (entry.index, entry.parent) != (get_index(head) + 1, get_digest(head)):
                    raise DivergedLog(
                        f"entry {entry.index} of {stream!r} does not extend {self.path}"
                    )
                self._replace_entry(entry)
                for digest in entry.blobs if entry.index >= pruned_before else ():
                    self._query(
                        "REPLACE INTO blob_references VALUES (?, ?, ?)", digest, stream, entry.index
                    )
                head = entry
            self._write_stream(stream, get_index(head), pruned_before)
        assert head is not None
        self.heads = self.heads | {stream: head}

    def _write_stream(self, stream: str, head: int, pruned_before: int) -> None:
        self._query("REPLACE INTO streams VALUES (?, ?, ?)", stream, head, pruned_before)

    def repair_entries(self, entries: Sequence[Entry]) -> None:
        with self._write():
            for entry in entries:
                self._replace_entry(entry)

    def merge_notes(self, notes: Sequence[Note]) -> None:
        merged = dict(self.notes)
        with self._write():
            for note in notes:
                if note.key not in merged or merged[note.key].version < note.version:
                    self._query("REPLACE INTO notes VALUES (?, ?, ?)", note.key, *encode_row(note))
                    merged[note.key] = note
        self.notes = merged

    def add_pins(self, digests: Sequence[str]) -> None:
        with self._write():
            for digest in self.find_unpinned(list(dict.fromkeys(digests))):
                self._query("INSERT INTO pins (digest) VALUES (?)", digest)
        self.pin_count = self._count_pins()

    def remove_pins(self, digests: Sequence[str]) -> None:
        """The rows stay, because peers copy pins by position."""
        with self._write():
            for digest in digests:
                self._query("UPDATE pins SET digest = NULL WHERE digest = ?", digest)

    def _read_references(self, stream: str, first: int, last: int) -> list[tuple[str, str, int]]:
        entries = self.read_entries(stream, first, last).values()
        return [(digest, stream, entry.index) for entry in entries for digest in entry.blobs]

    def restore_references(self, stream: str, first: int) -> None:
        """Undo prune_references for the entries from index first on."""
        references = self._read_references(stream, first, self.pruned_before[stream] - 1)
        with self._write():
            statement = "REPLACE INTO blob_references VALUES (?, ?, ?)"
            self._connection.executemany(statement, references)
            self._write_stream(stream, get_index(self.heads.get(stream)), first)
        self.pruned_before = self.pruned_before | {stream: first}

    def prune_references(self, stream: str, before_index: int) -> list[str]:
        """Drop the references of entries below before_index. Return their digests."""
        first = self.pruned_before.get(stream, 0)
        if before_index <= first:
            return []
        references = self._read_references(stream, first, before_index - 1)
        with self._write():
            self._connection.executemany(
                "DELETE FROM blob_references WHERE (digest, stream, position) = (?, ?, ?)",
                references,
            )
            self._write_stream(stream, get_index(self.heads.get(stream)), before_index)
        self.pruned_before = self.pruned_before | {stream: before_index}
        return [reference[0] for reference in references]

    def drop_pruned_references(self) -> list[str]:
        """Drop the references that releases up to 0.2.0 recorded for pruned entries."""
        rows = (
            "FROM blob_references WHERE position < "
            "(SELECT pruned_before FROM streams WHERE stream = blob_references.stream)"
        )
        digests = [row[0].decode(errors="replace") for row in self._query(f"SELECT digest {rows}")]
        if digests:
            with self._write():
                self._query(f"DELETE {rows}")
        return digests
