"""Read-only access to the data directories of stopped or running replicas, without etcd."""

import sqlite3
from collections.abc import Callable, Iterable
from contextlib import closing, suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple, TypeVar

from gradcode.common.hashing import Buffer
from gradcode.errors import GradcodeError, InputError
from gradcode.schema.position import LogPosition
from gradcode.storage.commit_count import COMMIT_COUNT_SUFFIX, read_commit_count
from gradcode.storage.database import DATABASE_FILE, DatabaseReader, ReplicaState, decode_row
from gradcode.storage.decisions import MAJORITY
from gradcode.storage.entry import DivergedLog, Entry, get_digest
from gradcode.storage.files import CorruptFile, FileStore
from gradcode.storage.retention import StreamUsage, inspect_streams, merge_peer_usages
from gradcode.storage.wal import InvalidFrame, find_invalid_frame

T = TypeVar("T")
MAX_INDEX = 2**62


class UnreadableLog(GradcodeError):
    """A database or an entry is damaged, and no other replica can stand in for it."""


class _StateReader(DatabaseReader):
    def read_state(self) -> ReplicaState:
        rows = self._query("SELECT data, digest FROM state")
        states = (decode_row(data, digest, ReplicaState) for data, digest in rows)
        return next(filter(None, states), ReplicaState())

    def has_corrupt_state(self) -> bool:
        """Return whether the state row exists, but is not intact."""
        rows = self._query("SELECT data, digest FROM state")
        return any(decode_row(data, digest, ReplicaState) is None for data, digest in rows)


class _StreamCopy(NamedTuple):
    path: Path
    entries: dict[int, Entry]  # The intact ones.
    last_index: int = 0  # As the database states it, without a checksum.
    pruned_before: int = 0
    is_complete: bool = False  # The replica is not known to lack an entry that it acknowledged.
    error: UnreadableLog | None = None


class OfflineStream(NamedTuple):
    name: str
    last_index: int
    entries: dict[int, Entry]  # Without those of which no copy is intact.
    paths: list[Path]

    def list_entries(self, first: int, last: int) -> list[Entry]:
        """Return the entries with first <= index <= last, or raise UnreadableLog."""
        try:
            return [self.entries[i] for i in range(max(first, 1), min(last, self.last_index) + 1)]
        except KeyError as error:
            raise _create_entry_error(self.name, error.args[0], self.paths) from None


def _create_entry_error(stream: str, index: int, paths: list[Path]) -> UnreadableLog:
    return UnreadableLog(f"entry {index} of {stream!r} is corrupt in {', '.join(map(str, paths))}")


def _read_database(directory: Path, function: Callable[[_StateReader], T]) -> T | None:
    """Return None if the replica was stopped before it had created its tables."""
    try:
        has_started = (directory / "blobs").exists()
        with closing(_StateReader(directory)) as reader:
            return function(reader) if reader.format or has_started else None
    except sqlite3.Error as error:
        raise UnreadableLog(f"cannot read {directory / DATABASE_FILE}: {error}") from error


def _create_wal_error(path: Path, frame: InvalidFrame) -> UnreadableLog:
    return UnreadableLog(
        f"{path}-wal is corrupt, or was copied while its coordinator ran; to read the older "
        f"records, truncate it to {frame.offset} bytes in a copy of the directory, and delete "
        f"{path.name}{COMMIT_COUNT_SUFFIX} there"
    )


def _read_stream(directory: Path, stream: str, frame: InvalidFrame | None) -> _StreamCopy:
    def read(reader: _StateReader) -> _StreamCopy:
        commit_count = read_commit_count(path)  # First, as a running replica writes it last.
        state = reader.read_state()
        if frame and frame.may_hide_commits(state.write_count, commit_count):
            raise _create_wal_error(path, frame)
        if state.write_count < (commit_count or 0) and not reader.has_corrupt_state():
            raise UnreadableLog(
                f"{path} has {state.write_count} of {commit_count} commits: its WAL is truncated "
                "or missing, or was copied while its coordinator ran; to read the older records, "
                f"delete {path.name}{COMMIT_COUNT_SUFFIX} in a copy of the directory"
            )
        last, pruned_before = reader.read_streams().get(stream, (0, 0))
        entries = reader.read_entries(stream, 1, MAX_INDEX)
        return _StreamCopy(path, entries, last, pruned_before, state.is_complete and not frame)

    path = directory / DATABASE_FILE
    try:
        if frame and frame.is_corruption:
            raise _create_wal_error(path, frame)
        return _read_database(directory, read) or _StreamCopy(path, {})
    except UnreadableLog as error:
        return _StreamCopy(path, {}, error=error)


def _merge_copies(stream: str, copies: list[_StreamCopy]) -> dict[int, Entry]:
    """Return each entry that has an intact copy and extends its parent, if that is known."""
    chain: dict[int, Entry] = {}
    for index in sorted({index for copy in copies for index in copy.entries}):
        entries = [copy.entries[index] for copy in copies if index in copy.entries]
        if index == 1 or index - 1 in chain:
            parent = get_digest(chain.get(index - 1))
            entries = [entry for entry in entries if entry.parent == parent]
        if entries:
            chain[index] = max(entries, key=entries.count)
            if 2 * entries.count(chain[index]) <= len(entries):
                raise DivergedLog(f"the replicas disagree on entry {index} of {stream!r}")
    return chain


def _has_intact_head(copy: _StreamCopy) -> bool:
    return copy.is_complete and copy.last_index <= max(copy.entries, default=0)


def _find_last_index(stream: str, copies: list[_StreamCopy]) -> int:
    """Raise UnreadableLog if a damaged copy may hold a later saved entry than the others."""
    last_index = max(max(copy.entries, default=0) for copy in copies)
    # Any two complete replicas together hold every saved entry.
    for copy in copies if sum(map(_has_intact_head, copies)) < MAJORITY else ():
        if copy.error or copy.last_index > last_index:
            raise copy.error or _create_entry_error(stream, copy.last_index, [copy.path])
    return last_index


class OfflineLog:
    def __init__(self, data_directories: Iterable[Path | str]) -> None:
        directories = [Path(directory) for directory in data_directories]
        self._directories = [path for path in directories if (path / DATABASE_FILE).is_file()]
        if not self._directories:
            raise InputError(f"no {DATABASE_FILE} in {', '.join(map(str, directories))}")
        self._stores = [FileStore(directory) for directory in self._directories]
        self._find_invalid_frame = cache(find_invalid_frame)

    def _read_copies(self, stream: str) -> list[_StreamCopy]:
        return [
            _read_stream(path, stream, self._find_invalid_frame(path / f"{DATABASE_FILE}-wal"))
            for path in self._directories
        ]

    def has_majority(self) -> bool:
        """Return whether two replicas are complete. read_stream reports the unreadable ones."""
        replica_count = len(self._directories)
        for directory in self._directories:
            with suppress(UnreadableLog):
                state = _read_database(directory, _StateReader.read_state)
                replica_count -= not (state and state.is_complete)
        return replica_count >= MAJORITY

    def list_cluster_ids(self) -> set[str]:
        """Return the id of the cluster of each readable replica that has been started."""
        cluster_ids = set[str]()
        for directory in self._directories:
            with suppress(UnreadableLog):
                state = _read_database(directory, _StateReader.read_state)
                cluster_ids.update(state.owner.split()[-1:] if state else ())
        return cluster_ids

    def list_streams(self) -> list[str]:
        tables = [_read_database(path, DatabaseReader.read_streams) for path in self._directories]
        return sorted({stream for table in tables for stream in table or ()})

    def _find_unreadable_blobs(self) -> set[str]:
        """No scrubber runs on stopped replicas, so this reads one copy of each entry's blobs."""
        digests = set[str]()
        for directory in self._directories:
            with suppress(UnreadableLog):
                references = _read_database(directory, DatabaseReader.list_references)
                digests.update(digest for digest, _, _ in references or ())
        for digest in list(digests):
            with suppress(KeyError, OSError):
                self.read_blob(digest)
                digests.remove(digest)
        return digests

    def describe_lost_entry(self, position: LogPosition) -> str:
        """Like PositionTracker's, for a history without a recovery by accept_data_loss."""
        histories = set[tuple[str, ...]]()
        for directory in self._directories:
            with suppress(UnreadableLog):
                if state := _read_database(directory, _StateReader.read_state):
                    histories.add((state.history,))
        for name, (index, _) in position.entries.items():
            last_index = self.read_stream(name).last_index
            if position.recovery_ids in histories and last_index < index:
                return f"entry {index} of {name!r} was saved, but the logs end at {last_index}"
        return ""

    def measure_streams(self) -> dict[str, StreamUsage]:
        """Return the usage on the readable replica that has the most entries, merged with all."""
        tables, corrupt_digests = [], self._find_unreadable_blobs()
        for directory in self._directories:
            with suppress(sqlite3.Error):
                tables.append(inspect_streams(directory, corrupt_digests))
        tables.sort(key=lambda table: -sum(usage.last_index for usage in table.values()))
        return merge_peer_usages(tables[0], tables[1:]) if tables else {}

    def read_entries(self, stream: str) -> list[Entry]:
        """Return the committed entries, of which the last may be on one disk only."""
        return self.read_stream(stream, includes_unsaved=True).list_entries(1, MAX_INDEX)

    def read_stream(self, stream: str, includes_unsaved: bool = False) -> OfflineStream:
        """Raise DivergedLog if the chain is ambiguous, and UnreadableLog if its end is unknown.

        The last entry is unsaved if two complete replicas lack it. Every earlier one is saved,
        so if they lack its parent too, one of them has rolled back and proves nothing.
        """
        copies = self._read_copies(stream)
        entries, last_index = _merge_copies(stream, copies), _find_last_index(stream, copies)
        missing_count = sum(
            _has_intact_head(copy) and last_index not in copy.entries for copy in copies
        )
        parent_count = sum(last_index == 1 or last_index - 1 in copy.entries for copy in copies)
        if min(missing_count, parent_count) >= MAJORITY and not includes_unsaved:
            last_index -= 1
        return OfflineStream(stream, last_index, entries, [copy.path for copy in copies])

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

    def read_snapshot(self, stream: str, max_index: int | None = None) -> tuple[int, Buffer] | None:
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
        copies = self._read_copies(stream)
        chain, paths = _merge_copies(stream, copies), []
        for copy, store in zip(copies, self._stores, strict=True):
            entries, pruned_before = copy.entries, copy.pruned_before
            is_consistent = all(chain.get(index) == entry for index, entry in entries.items())
            if copy.error or len(entries) != max([copy.last_index, *entries]) or not is_consistent:
                paths.append(copy.path)
            retained = [entry for index, entry in entries.items() if index >= pruned_before]
            unreadable = {}
            for digest, index in {blob: e.index for e in retained for blob in e.blobs}.items():
                try:
                    store.read_blob(digest)
                except OSError:
                    unreadable[store.get_blob_path(digest)] = index
            if unreadable:  # A running replica may have pruned them meanwhile.
                streams = _read_database(copy.path.parent, DatabaseReader.read_streams) or {}
                _, pruned_before = streams.get(stream, (0, 0))
                paths += [path for path, index in unreadable.items() if index >= pruned_before]
            for snapshot in store.list_snapshots(stream):
                try:
                    store.read_snapshot(stream, snapshot)
                except FileNotFoundError:
                    continue  # A running replica has replaced it.
                except OSError:
                    paths.append(store.get_snapshot_path(stream, snapshot))
        return paths
