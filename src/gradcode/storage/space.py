"""Keeps disk space for etcd and the database, so that a full disk still takes control entries.

Blobs and snapshots leave MIN_FREE_BYTES unused. A part of that is allocated to a reserve file,
which other programs cannot take (journal/bugs/storage/full-disk-stops-the-cluster.md).
"""

import errno
import math
import os
import shutil
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from gradcode.common.formatting import format_bytes
from gradcode.common.hashing import Buffer
from gradcode.storage.etcd_process import ETCD_DIRECTORY, WAL_DIRECTORY
from gradcode.storage.files import sum_file_sizes

RESERVE_FILE = f"{ETCD_DIRECTORY}/reserve"  # It is deleted with the member, for the next one.
NEXT_LOG_FILE = f"{WAL_DIRECTORY}/0.tmp"  # Each start of etcd preallocates it.
ETCD_LOG_BYTES = 64 * 10**6
ETCD_BYTES = 2 * ETCD_LOG_BYTES  # A new member preallocates its log file and the next one.
MIN_FREE_BYTES = 160 << 20  # Including the reserve file.
HARD_MIN_FREE_BYTES = 48 << 20  # The same limit for a write with uses_reserve.
RESERVE_FILE_BYTES = 96 << 20
# The file shrinks by one step at a time, because the other program may still be writing.
RESERVE_STEP_BYTES = 16 << 20
# After this many steps, the rest of the file waits for an operator's command.
AUTOMATIC_RELEASE_COUNT = 2
MIN_RESERVE_BYTES_AFTER_READS = 2 * RESERVE_STEP_BYTES  # For the commands that free space.
MIN_UNALLOCATED_BYTES = 4 << 20
MIN_NEW_MEMBER_BYTES = ETCD_LOG_BYTES + 2 * RESERVE_STEP_BYTES
RECENT_REFUSAL_S = 10.0
# A write with uses_reserve fits the blobs of an entry of this size. A larger one adds its excess.
BASE_ENTRY_BYTES = RESERVE_FILE_BYTES - HARD_MIN_FREE_BYTES


def compute_extra_reserve(max_entry_bytes: int) -> int:
    """Return the bytes by which such entries raise RESERVE_FILE_BYTES and MIN_FREE_BYTES."""
    return max(max_entry_bytes - BASE_ENTRY_BYTES, 0)


class DiskFull(OSError):
    """A write was refused before it had started. The disk has not failed."""

    def __init__(self, message: str) -> None:
        super().__init__(errno.ENOSPC, message)

    def __str__(self) -> str:
        return str(self.strerror)


class DiskSpace:
    """Thread-safe."""

    def __init__(self, data_directory: Path, has_member: Callable[[], bool]) -> None:
        """has_member returns whether the files of an etcd member are allocated."""
        # Of the blobs of one entry. A committed one must be recorded even on a full disk.
        self.max_entry_bytes: int | None = None  # None until the application has read its job.
        self.released_at = -math.inf  # When a full disk last took a step of the reserve file.
        self._refused_at = -math.inf  # When a blob last did not fit.
        # Of a write that failed although its bytes were free, as without inodes or over a quota.
        self._unwritable_bytes: int | None = None
        self._directory = data_directory
        self._reserve_path = data_directory / RESERVE_FILE
        self._has_member = has_member
        self._pending_bytes = 0  # Admitted, and not yet written.
        self._permitted_release_count = AUTOMATIC_RELEASE_COUNT
        self._pending_lock = threading.Lock()
        self._reserve_lock = threading.Lock()

    def _get_reserve_bytes(self) -> int:
        return sum_file_sizes([self._reserve_path])

    def _get_extra_bytes(self) -> int:
        return compute_extra_reserve(self.max_entry_bytes or 0)

    def _get_free_bytes(self) -> int:
        return shutil.disk_usage(self._directory).free

    def _get_root_free_bytes(self) -> int:
        status = os.statvfs(self._directory)
        return status.f_bfree * status.f_frsize

    def get_unused_bytes(self) -> int:
        """Return the free bytes and those of the reserve file."""
        with suppress(FileNotFoundError):  # Its size lags behind an allocation in progress.
            return self._get_free_bytes() + os.stat(self._reserve_path).st_blocks * 512
        return self._get_free_bytes()

    def get_available_bytes(self, uses_reserve: bool = False) -> int:
        """Return the bytes that further blobs and snapshots may take. It can be negative."""
        available_bytes = self._measure_available_bytes(uses_reserve)
        is_writable = uses_reserve or self._unwritable_bytes is None
        return available_bytes if is_writable else min(available_bytes, 0)

    def _measure_available_bytes(self, uses_reserve: bool) -> int:
        if self._has_member():
            min_bytes = HARD_MIN_FREE_BYTES if uses_reserve else MIN_FREE_BYTES
        else:
            min_bytes = MIN_NEW_MEMBER_BYTES if uses_reserve else MIN_FREE_BYTES + ETCD_BYTES
        min_bytes += 0 if uses_reserve else self._get_extra_bytes()
        return self.get_unused_bytes() - self._pending_bytes - min_bytes

    def is_reserve_withheld(self) -> bool:
        """Return whether the disk has filled again after each permitted release."""
        return not self._permitted_release_count and self._get_free_bytes() < MIN_UNALLOCATED_BYTES

    def permit_release(self, is_for_read: bool = False) -> None:
        if not is_for_read or self._get_reserve_bytes() > MIN_RESERVE_BYTES_AFTER_READS:
            self._permitted_release_count = max(self._permitted_release_count, 1)

    def check_reserve(self) -> None:
        """Raise DiskFull if is_reserve_withheld."""
        if self.is_reserve_withheld():
            raise DiskFull(
                "the disk is full, and has filled again after each release of its reserve; stop "
                "the program that fills it, then repeat the command or restart this coordinator"
            )

    def check_space(self, size: int, uses_reserve: bool = False) -> None:
        self.check_reserve()
        if size > (available_bytes := self.get_available_bytes(uses_reserve)):
            raise DiskFull(
                f"the disk is full: {format_bytes(size)} are needed, and "
                f"{format_bytes(max(available_bytes, 0))} are available"
            )

    def check_blob_space(self, size: int, uses_reserve: bool = False) -> None:
        """Like check_space. A refusal makes this replica the last choice for the lease."""
        try:
            self.check_space(size, uses_reserve)
        except DiskFull:
            self._refused_at = time.monotonic()
            raise

    def has_refused_recently(self) -> bool:
        return time.monotonic() - self._refused_at < RECENT_REFUSAL_S

    @contextmanager
    def admit_write(
        self, buffers: Iterable[Buffer], size: int, uses_reserve: bool = False
    ) -> Iterator[Iterator[Buffer]]:
        """Yield buffers, whose size bytes count as used until they are written. This blocks."""
        pending_bytes = size

        def release_bytes(count: int) -> None:
            nonlocal pending_bytes
            with self._pending_lock:
                count = min(count, pending_bytes)
                pending_bytes -= count
                self._pending_bytes -= count

        def count_buffers() -> Iterator[Buffer]:
            for buffer in buffers:
                yield buffer
                release_bytes(memoryview(buffer).nbytes)

        with self._pending_lock:
            self.check_space(size, uses_reserve)
            self._pending_bytes += size
        try:
            self.release_reserve(self._pending_bytes + MIN_UNALLOCATED_BYTES)
            yield count_buffers()
        except OSError as error:
            if error.errno in (errno.ENOSPC, errno.EDQUOT) and not isinstance(error, DiskFull):
                self._unwritable_bytes = max(size, 1)
            raise
        finally:
            release_bytes(size)

    def probe_failed_write(self) -> None:
        """Admit blobs again once a file like the one that has failed fits. This blocks."""
        if self._unwritable_bytes is None:
            return
        if (size := min(self._unwritable_bytes, self._measure_available_bytes(False))) > 0:
            with suppress(OSError), tempfile.TemporaryFile(dir=self._directory) as file:
                os.posix_fallocate(file.fileno(), 0, size)
                self._unwritable_bytes = None

    def release_reserve(self, required_bytes: int = MIN_UNALLOCATED_BYTES) -> None:
        """Shrink the reserve file until required_bytes are free, unless it is empty or withheld.

        This blocks.
        """
        if self._get_free_bytes() >= required_bytes:
            return
        with self._reserve_lock, suppress(FileNotFoundError):
            free_bytes, size = self._get_free_bytes(), self._get_reserve_bytes()
            if free_bytes >= required_bytes or not size or self.is_reserve_withheld():
                return
            root_free_bytes = self._get_root_free_bytes()
            released_bytes = min(max(required_bytes - free_bytes, RESERVE_STEP_BYTES), size)
            os.truncate(self._reserve_path, size - released_bytes)
            # On ext4, a release may only repay the blocks that are reserved for root.
            gained_bytes = self._get_root_free_bytes() - root_free_bytes
            is_repayment = self._get_free_bytes() < MIN_UNALLOCATED_BYTES <= gained_bytes
            if free_bytes < MIN_UNALLOCATED_BYTES and not is_repayment:
                self._permitted_release_count = max(self._permitted_release_count - 1, 0)
                self.released_at = time.monotonic()

    def resize_reserve(self, may_grow: bool) -> None:
        """Shrink the reserve file on a full disk, or grow it into the free space. This blocks."""
        self.release_reserve()
        if self.get_unused_bytes() >= MIN_FREE_BYTES:
            self._permitted_release_count = AUTOMATIC_RELEASE_COUNT
        if may_grow:
            self._grow_reserve(RESERVE_STEP_BYTES)

    def prepare_new_member(self) -> None:
        """Keep etcd's second log file from taking the database's space. This blocks.

        etcd runs without that file until the first is full, and is then restarted.
        """
        if self._get_free_bytes() < ETCD_BYTES + MIN_UNALLOCATED_BYTES:
            self._grow_reserve(ETCD_LOG_BYTES + RESERVE_STEP_BYTES)

    def prepare_resumed_member(self) -> None:
        """Prevent a preallocation of NEXT_LOG_FILE that cannot succeed. etcd must not be running.

        On ext4, the failed call would keep every free block. With a directory at that path, etcd
        runs as after that failure: until its current log file is full. This blocks.
        """
        next_path = self._directory / NEXT_LOG_FILE
        if next_path.is_dir():
            next_path.rmdir()
        if sum_file_sizes([next_path]) >= ETCD_LOG_BYTES:
            return
        unused_paths = list(next_path.parent.glob("*.tmp"))  # Each log rotation changes the name.
        available_bytes = self._get_free_bytes() + sum_file_sizes(unused_paths)
        for path in unused_paths:
            path.unlink()
        if available_bytes < ETCD_LOG_BYTES:
            with suppress(OSError):
                next_path.mkdir()

    def _grow_reserve(self, kept_bytes: int) -> None:
        with self._reserve_lock:
            is_known = self.max_entry_bytes is not None
            size, max_size = self._get_reserve_bytes(), RESERVE_FILE_BYTES + self._get_extra_bytes()
            if size > max_size and is_known:
                os.truncate(self._reserve_path, max_size)
            if size >= max_size:
                return
            spare_bytes = self._get_free_bytes() - self._pending_bytes - kept_bytes
            if spare_bytes >= RESERVE_STEP_BYTES:
                self._reserve_path.touch(0o600)
                with self._reserve_path.open("r+b") as file:
                    added_bytes = min(spare_bytes, max_size - size)
                    os.posix_fallocate(file.fileno(), size, added_bytes)
