"""Asynchronous access to the local data directory. All blocking calls run in threads."""

import asyncio
import fcntl
import logging
import math
import sqlite3
import threading
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from gradcode.common.hashing import Buffer
from gradcode.errors import InputError
from gradcode.schema.records import CONTROL_STREAM
from gradcode.storage.commit_count import COMMIT_COUNT_SUFFIX, CommitCountError, read_commit_count
from gradcode.storage.database import DATABASE_FILE, Database, ReplicaState, is_corruption
from gradcode.storage.decisions import DiskState, assess_disk
from gradcode.storage.entry import (
    STAGING_ENTRY_COUNT,
    Entry,
    Expiry,
    LeadershipLost,
    Note,
    Unavailable,
    get_index,
)
from gradcode.storage.etcd_process import (
    delete_member_directory,
    read_etcd_identity,
)
from gradcode.storage.file_identity import read_file_identity
from gradcode.storage.files import FileStore, create_directory, delete_file
from gradcode.storage.mark import Mark, MarkFile
from gradcode.storage.messages import EntryRange, Fence, PinPage
from gradcode.storage.space import MIN_UNALLOCATED_BYTES, DiskFull, DiskSpace

logger = logging.getLogger(__name__)
T = TypeVar("T")

MAX_LOCAL_WRITE_COUNT = 256
DELETION_BATCH_SIZE = 32  # An append waits for at most this many renames.


def _check_no_foreign_files(directory: Path) -> None:
    """A replica deletes files in these subdirectories, so it must have created them itself."""
    lock_path = directory / "lock"
    if (directory / DATABASE_FILE).exists() or (lock_path.is_file() and not lock_path.read_bytes()):
        return
    for name in ("blobs", "etcd", "snapshots", "tmp"):
        if (path := directory / name).is_dir() and any(path.iterdir()):
            raise InputError(
                f"{directory} is not a coordinator's data directory, and a coordinator would "
                f"delete the files in {path}; use an empty directory"
            )


def is_control_blob(expiry: Expiry | None) -> bool:
    """Such a blob may use the reserve, because `stop` and a deletion are control entries."""
    return expiry is not None and expiry.stream == CONTROL_STREAM


class LocalStore:
    def __init__(self, directory: Path, owner: str, mark_directory: Path) -> None:
        """Lock, open and assess the data directory. This blocks."""
        self.directory = directory
        self.files = FileStore(directory)
        self.space = DiskSpace(directory, lambda: bool(self.state.generation))
        self.is_damaged = False
        self.failed_write_at = -math.inf
        self.head_changed = asyncio.Event()  # Set and cleared at once.
        self.saved_indices: dict[str, int] = {}  # By stream: known to be recorded on a majority.
        # The time at which each blob was staged that no entry or pin references yet.
        self.staged_digests: dict[str, float] = {}
        self._expiries: dict[str, Expiry] = {}  # Of some of staged_digests.
        # The last writes of blobs that each coordinator has computed itself, by digest.
        self.local_writes: dict[str, asyncio.Task[None]] = {}
        # The stream and index of each entry whose blobs this coordinator may still compute.
        self.pending_entries: frozenset[tuple[str, int]] = frozenset()
        # Held while a digest is added to staged_digests, and from a check of that set to a rename.
        self._deletion_lock = threading.Lock()
        self._owner = owner
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="storage-database")
        self._trash_executor = ThreadPoolExecutor(1, thread_name_prefix="storage-trash")
        _check_no_foreign_files(directory)
        create_directory(directory)
        self._lock_file = (directory / "lock").open("a")
        try:
            fcntl.flock(self._lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            self._lock_file.close()
            raise InputError(f"another process uses the data directory {directory}") from None
        try:
            self._open(mark_directory)
        except BaseException:
            self._lock_file.close()
            raise

    def _open_database(self) -> bool:
        """Return whether the database may have lost acknowledged commits."""
        from gradcode.storage.wal import find_invalid_frame  # It imports NumPy.

        path = self.directory / DATABASE_FILE
        # SQLite discards the WAL from an invalid frame on, so that is checked first.
        frame, commit_count = find_invalid_frame(Path(f"{path}-wal")), read_commit_count(path)
        try:
            self.database = Database(self.directory, self.files.sync_timer)
        except sqlite3.Error as error:
            if not is_corruption(error):
                raise OSError(f"cannot open {path}: {error}") from error
            self._replace_database()
        if frame:
            return frame.may_hide_commits(self.state.write_count, commit_count)
        return self.state.write_count < (commit_count or 0)

    def _open(self, mark_directory: Path) -> None:
        self.space.release_reserve()
        if self.space.get_unused_bytes() < MIN_UNALLOCATED_BYTES:  # The database needs its space.
            delete_member_directory(self.directory)
        if has_lost_commits := self._open_database():
            logger.error("the WAL of %s is corrupt or truncated", self.database.path)
        if self.state.owner not in ("", self._owner):
            self.database.close()
            raise InputError(f"{self.directory} belongs to {self.state.owner}, not {self._owner}")
        self.files.prepare_directories()
        self._mark_file = MarkFile(mark_directory, self._owner, self.directory)
        self._etcd_identity = read_etcd_identity(self.directory)
        mark = self._mark_file.read_mark()
        self._marked_count = mark.write_count if mark else 0
        is_complete = self.state.is_complete and not has_lost_commits
        disk, reason = assess_disk(self._get_mark(), is_complete, mark)
        logger.info("disk is %s: %s", disk.name.lower(), reason)
        if disk is DiskState.INCOMPLETE:
            self._delete_unsupported_snapshots()
        identities = self._read_file_identities()
        is_copy = self.state.is_copy or any(
            getattr(self.state, key) not in ("", identity) for key, identity in identities.items()
        )
        # This commit also fsyncs whatever a crashed process left in the page cache.
        self._execute(
            lambda database: database.update_state(
                owner=self._owner,
                is_complete=disk is not DiskState.INCOMPLETE,
                is_copy=is_copy and disk is not DiskState.CURRENT,
                generation=self.state.generation if disk is DiskState.CURRENT else "",
                write_count=max(self.state.write_count, self._marked_count) + 1,
                **identities,
            )
        )

    def _read_file_identities(self) -> dict[str, str]:
        """Return the fields of ReplicaState that tell the directory from a copy."""
        path = self.directory / DATABASE_FILE
        return {
            "file_identity": read_file_identity(path),
            "count_file_identity": read_file_identity(Path(f"{path}{COMMIT_COUNT_SUFFIX}")),
        }

    def _delete_unsupported_snapshots(self) -> None:
        """A snapshot beyond the log may belong to an entry that recovery will not restore."""
        last_indices = {
            stream: max(get_index(self.database.heads.get(stream)), pruned_before - 1)
            for stream, pruned_before in self.database.pruned_before.items()
        }
        self.files.delete_snapshots_after(last_indices)

    def _replace_database(self) -> None:
        logger.error("%s is corrupt; renaming it", self.directory / DATABASE_FILE)
        for path in sorted(self.directory.glob(f"{DATABASE_FILE}*")):
            path.replace(path.with_name(f"corrupt-{path.name}"))
        self.database = Database(self.directory, self.files.sync_timer)

    def close(self) -> None:
        self._executor.shutdown()
        self._trash_executor.shutdown(cancel_futures=True)
        self.database.close()
        self._mark_file.close()
        self._lock_file.close()

    @property
    def state(self) -> ReplicaState:
        return self.database.state

    def _get_mark(self) -> Mark:
        return Mark(self.state.incarnation, self.state.write_count, self._etcd_identity)

    def _write_mark(self) -> None:
        """A replica that waits for newer data must not outgrow it. It acknowledges nothing."""
        if self.state.lost_position:  # The positions decide which data is new enough.
            self._marked_count = 0
        elif self.state.is_complete:
            self._marked_count = self.state.write_count
        self._mark_file.write_mark(replace(self._get_mark(), write_count=self._marked_count))

    def _execute(self, function: Callable[[Database], T]) -> T:
        state = self.state
        try:
            return function(self.database)
        except (sqlite3.Error, CommitCountError) as error:
            self.is_damaged |= is_corruption(error)
            self.failed_write_at = time.monotonic()
            raise OSError(f"{self.database.path}: {error}") from error
        finally:
            if self.state is not state:
                self._write_mark()

    async def execute(self, function: Callable[[Database], T]) -> T:
        """Call function in the database thread, which serializes every call."""
        loop = asyncio.get_running_loop()
        return await loop.run_in_executor(self._executor, self._execute, function)

    async def update_state(self, **changes: object) -> None:
        def update(database: Database) -> None:
            self._etcd_identity = read_etcd_identity(self.directory)
            database.update_state(**changes)

        await self.execute(update)

    async def reset_database(self) -> None:
        def reset(database: Database) -> None:
            write_count = database.state.write_count + 1
            database.close()
            self._replace_database()
            self.database.update_state(
                owner=self._owner,
                write_count=write_count,
                **self._read_file_identities(),
            )
            self._delete_unsupported_snapshots()
            self.is_damaged = False

        await self.execute(reset)

    def check_fence(self, fence: Fence) -> None:
        if fence.generation != self.state.generation:
            raise Unavailable(f"{self._owner} is not in generation {fence.generation!r}")
        if fence.term is not None and fence.term < self.state.term:
            raise LeadershipLost(f"term {fence.term} is below the promised {self.state.term}")

    async def _write_fenced(self, fence: Fence, function: Callable[[Database], T]) -> T:
        def write(database: Database) -> T:
            self.check_fence(fence)
            return function(database)

        return await self.execute(write)

    async def promise_term(self, fence: Fence) -> None:
        """Refuse the writes of lower terms from now on. Each term is promised at most once."""

        def promise(database: Database) -> None:
            if fence.term is None or fence.term == database.state.term:
                raise Unavailable(f"term {fence.term} is already promised")
            database.update_state(term=fence.term)

        await self._write_fenced(fence, promise)

    async def append_entries(
        self, fence: Fence, entries: Sequence[Entry], allows_missing_blobs: bool = False
    ) -> None:
        loop = asyncio.get_running_loop()

        def append(database: Database) -> None:
            stream = entries[0].stream
            first = get_index(database.heads.get(stream)) + 1
            first = max(first, database.pruned_before.get(stream, 0))
            for entry in entries:
                if entry.index >= first and not allows_missing_blobs:
                    self._check_blobs_exist(entry.blobs)
            database.append_entries(entries)
            loop.call_soon_threadsafe(self._publish_entries, entries)

        await self._write_fenced(fence, append)
        pruned_before = self.database.pruned_before.get(entries[0].stream, 0)
        pruned_entries = [entry for entry in entries if entry.index < pruned_before]
        await self.delete_unused_blobs([blob for entry in pruned_entries for blob in entry.blobs])

    def _check_blobs_exist(self, digests: Iterable[str]) -> None:
        """Call in the database thread, which also runs every deletion."""
        for digest in digests:
            if not self.files.has_blob(digest):
                raise Unavailable(f"blob {digest} is missing in {self.directory}")

    def mark_saved(self, entry: Entry) -> None:
        self.saved_indices[entry.stream] = max(self.saved_indices.get(entry.stream, 0), entry.index)

    def _publish_entries(self, entries: Sequence[Entry]) -> None:
        self.release_blobs(digest for entry in entries for digest in entry.blobs)
        self.head_changed.set()
        self.head_changed.clear()

    async def merge_notes(self, fence: Fence, notes: Sequence[Note]) -> None:
        await self._write_fenced(fence, lambda database: database.merge_notes(notes))

    async def add_pins(self, fence: Fence, use_times: Mapping[str, float]) -> None:
        """Pin the blobs whose digests are the keys of use_times."""

        def add(database: Database) -> None:
            self._check_blobs_exist(use_times)
            self._mark_pins_used(use_times)
            for digest in database.find_unpinned(list(use_times)):
                self.files.set_use_time(digest, use_times[digest])
            database.add_pins(list(use_times))

        await self._write_fenced(fence, add)
        self.release_blobs(use_times)

    def _mark_pins_used(self, use_times: Mapping[str, float]) -> list[str]:
        marked_digests = []
        for digest in use_times.keys() - self.database.find_unpinned(list(use_times)):
            if (used_at := self.files.get_use_time(digest)) is not None:
                marked_digests.append(digest)
                if used_at < use_times[digest]:
                    self.files.set_use_time(digest, use_times[digest])
        return marked_digests

    async def mark_pins_used(self, use_times: Mapping[str, float]) -> list[str]:
        """Advance the use times of pinned blobs. Return the digests of those that exist."""
        return await self.execute(lambda _: self._mark_pins_used(use_times))

    async def delete_pins(
        self, digests: Sequence[str], is_unused: Callable[[str, float], bool]
    ) -> None:
        """Delete the pinned blobs for whose digest and use time is_unused returns True."""

        def unpin(database: Database) -> list[str]:
            get_use_time = self.files.get_use_time
            unused = [digest for digest in digests if is_unused(digest, get_use_time(digest) or 0)]
            if unused:
                database.remove_pins(unused)
            return unused

        await self.delete_unused_blobs(await self.execute(unpin))

    async def read_entries(self, request: EntryRange) -> dict[int, Entry]:
        return await self.execute(
            lambda database: database.read_entries(request.stream, request.first, request.last)
        )

    async def find_unpinned(self, digests: Sequence[str]) -> list[str]:
        return await self.execute(lambda database: database.find_unpinned(digests))

    async def find_unreferenced(self, digests: Sequence[str]) -> list[str]:
        return await self.execute(lambda database: database.find_unreferenced(digests))

    async def list_pins(self, offset: int, count: int) -> PinPage:
        def read_page(database: Database) -> PinPage:
            digests = database.list_pins(offset, count)
            use_times = {digest: self.files.get_use_time(digest) for digest in digests if digest}
            return PinPage(len(digests), use_times)

        return await self.execute(read_page)

    def retain_blob(self, digest: str, expiry: Expiry | None = None) -> None:
        """Keep a blob that exists after this call at least until expiry."""
        with self._deletion_lock:
            previous = self._expiries.pop(digest, None)
            if expiry and digest not in self.staged_digests:
                self._expiries[digest] = expiry
            elif expiry and previous and previous.stream == expiry.stream:
                self._expiries[digest] = max(expiry, previous)
            self.staged_digests[digest] = time.monotonic()

    def release_blobs(self, digests: Iterable[str]) -> None:
        """Undo retain_blob."""
        for digest in digests:
            self._expiries.pop(digest, None)
            self.staged_digests.pop(digest, None)

    async def delete_unused_blobs(self, digests: Sequence[str]) -> None:
        """Delete those of digests that are neither referenced, pinned nor staged.

        No other code deletes a blob. The check and the rename run in the database thread under
        the deletion lock, so that no writer comes between them.
        """

        def move_to_trash(batch: Sequence[str], database: Database) -> list[str]:
            trash_paths = []
            for digest in database.find_unreferenced(batch):
                with self._deletion_lock, suppress(KeyError):  # KeyError: a corrupt digest.
                    if digest not in self.staged_digests:
                        trash_paths.append(self.files.move_blob_to_trash(digest))
            return trash_paths

        for start in range(0, len(digests), DELETION_BATCH_SIZE):
            batch = digests[start : start + DELETION_BATCH_SIZE]
            for path in await self.execute(partial(move_to_trash, batch)):
                self._trash_executor.submit(delete_file, path)

    async def wait_for_deletions(self) -> None:
        """Return once the space of every deleted blob is free."""
        await asyncio.wrap_future(self._trash_executor.submit(lambda: None))

    async def delete_expired_blobs(self, stream: str, last_index: float) -> None:
        """Delete the blobs that were staged for entries up to last_index but never appended."""
        expired = [
            digest
            for digest, expiry in self._expiries.items()
            if expiry.stream == stream and expiry.last_index <= last_index
        ]
        self.release_blobs(expired)
        await self.delete_unused_blobs(expired)

    def estimate_staging_bytes(self, size: int, expiry: Expiry | None) -> int:
        """Return the space for the entry of a blob of size bytes, and for the missing ones before.

        A commit that counted on a replica without that space could not be recorded on a majority.
        """
        if expiry is None:
            return size
        head = self.database.heads.get(expiry.stream)
        missing_count = max(expiry.last_index - STAGING_ENTRY_COUNT - get_index(head), 0)
        return (missing_count + 1) * size * max(len(head.blobs) if head else 0, 1)

    async def write_blob(
        self,
        digest: str,
        chunks: Iterable[Buffer],
        expiry: Expiry | None = None,
        size: int | None = None,
        uses_reserve: bool = False,
        is_cached: bool = True,
    ) -> None:
        """Raise DiskFull if the blob does not fit. Without size, chunks is iterated twice."""
        blob_size = sum(memoryview(chunk).nbytes for chunk in chunks) if size is None else size
        uses_reserve |= is_control_blob(expiry)

        def write() -> None:
            required_bytes = self.estimate_staging_bytes(blob_size, expiry)
            self.space.check_blob_space(blob_size if uses_reserve else required_bytes, uses_reserve)
            with self.space.admit_write(chunks, blob_size, uses_reserve) as buffers:
                self.files.write_blob(digest, buffers, is_cached)

        self.retain_blob(digest, expiry)
        try:
            await asyncio.to_thread(write)
        except OSError as error:
            if not isinstance(error, DiskFull):
                self.failed_write_at = time.monotonic()
            raise

    async def write_snapshot(
        self,
        stream: str,
        index: int,
        buffers: Iterable[Buffer],
        keeps_older: bool = True,
        size: int | None = None,
        uses_reserve: bool = False,
    ) -> None:
        """See FileStore.write_snapshot, and write_blob for size. An estimate suffices for it."""
        total_size = sum(memoryview(buffer).nbytes for buffer in buffers) if size is None else size
        base_index = self.database.pruned_before.get(stream, 0) - 1

        def write() -> None:
            with self.space.admit_write(buffers, total_size, uses_reserve) as admitted_buffers:
                self.files.write_snapshot(stream, index, admitted_buffers, keeps_older, base_index)

        await asyncio.to_thread(write)

    async def write_local_blob(self, digest: str, chunks: Sequence[Buffer], expiry: Expiry) -> None:
        write = self.local_writes[digest] = asyncio.create_task(
            self.write_blob(digest, chunks, expiry, is_cached=False)  # Its values are in memory.
        )
        if len(self.local_writes) > MAX_LOCAL_WRITE_COUNT:
            del self.local_writes[next(iter(self.local_writes))]
        await asyncio.shield(write)

    async def confirm_local_blob(self, digest: str, expiry: Expiry | None) -> bool:
        """Return whether write_local_blob has made a blob durable. It then stays until expiry."""
        if (write := self.local_writes.get(digest)) is None:
            return False
        await asyncio.wait([write])
        self.retain_blob(digest, expiry)
        is_written = not write.cancelled() and write.exception() is None
        return is_written and self.files.has_blob(digest)

    async def prune_blobs(self, stream: str, before_index: int) -> None:
        """Delete the blobs of entries below before_index, and the snapshots that need them."""
        prune = partial(Database.prune_references, stream=stream, before_index=before_index)
        digests = await self.execute(prune)
        # An upload that arrives after its entry has staged the blob again.
        expiries = {digest: self._expiries[digest] for digest in self._expiries.keys() & digests}
        self.release_blobs(digest for digest, item in expiries.items() if item.stream == stream)
        await self.delete_unused_blobs(digests)
        await asyncio.to_thread(self.files.delete_snapshots_before, stream, before_index - 1)
        await self.wait_for_deletions()
