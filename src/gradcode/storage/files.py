"""Immutable, content-addressed files: blobs and snapshots. Every function blocks."""

import os
import re
import secrets
import shutil
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from io import BufferedWriter
from pathlib import Path

import numpy as np
from blake3 import blake3

from gradcode._native.pool import ArrayPool
from gradcode.common.atomic_files import sync_directory
from gradcode.common.hashing import Buffer, compute_digest
from gradcode.common.spans import measure_span
from gradcode.storage.direct_writes import gather_blocks, write_block
from gradcode.storage.entry import DIGEST_PATTERN, check_stream_name
from gradcode.storage.health import BusyTimer

RETAINED_SNAPSHOT_COUNT = 2
SnapshotId = tuple[int, str]  # Index and digest.


class CorruptFile(OSError):
    """The content of a file does not match its digest."""


def create_directory(directory: Path) -> None:
    """Create directory and its parents, and make their names durable."""
    if not directory.parent.is_dir():
        create_directory(directory.parent)
    directory.mkdir(mode=0o700, exist_ok=True)
    sync_directory(directory.parent)


def delete_file(path: str) -> None:
    with suppress(FileNotFoundError):
        os.unlink(path)


def sum_file_sizes(paths: Iterable[Path | str]) -> int:
    total_size = 0
    for path in paths:
        with suppress(FileNotFoundError):
            total_size += os.stat(path).st_size
    return total_size


def check_content(path: Path | str, data: Buffer, digest: str) -> None:
    if compute_digest(data) != digest:
        raise CorruptFile(f"the content of {path} does not match its digest")


def read_checked(path: Path | str, digest: str) -> bytes:
    with open(path, "rb") as file:
        data = file.read()
    check_content(path, data, digest)
    return data


def check_chunks(chunks: Iterable[Buffer], digest: str) -> Iterator[Buffer]:
    """Yield chunks, then raise ValueError unless their concatenation has this digest."""
    hasher = blake3()
    for chunk in chunks:
        if (view := memoryview(chunk)).nbytes:
            hasher.update(view.cast("B"))
            yield view
    if hasher.hexdigest() != digest:
        raise ValueError(f"the data does not have the digest {digest}")


class FileStore:
    """Paths that occur in every step are strings, because pathlib interns each file name.

    That reallocates a table of 2 MB and fragments the heap (journal/design/control-log.md).
    """

    def __init__(self, data_directory: Path) -> None:
        self._blob_directory = data_directory / "blobs"
        self._snapshot_directory = data_directory / "snapshots"
        self._temporary_directory = data_directory / "tmp"
        self.sync_timer = BusyTimer()  # Runs while any thread waits for the disk.
        self.corrupt_digests: set[str] = set()  # Of the blobs whose last read raised CorruptFile.

    def prepare_directories(self) -> None:
        """Remove partial files, and make the renames of a crashed process durable."""
        shutil.rmtree(self._temporary_directory, ignore_errors=True)
        for directory in self._blob_directory, self._snapshot_directory, self._temporary_directory:
            create_directory(directory)
            sync_directory(directory)

    def create_temporary_path(self) -> str:
        return f"{self._temporary_directory}/{secrets.token_hex(8)}"

    def write_atomically(self, path: Path | str, buffers: Iterable[Buffer]) -> None:
        with self._open_temporary_file() as file:
            file.writelines(buffers)
            self._publish_file(file, path)

    @contextmanager
    def _open_temporary_file(self) -> Iterator[BufferedWriter]:
        path = self.create_temporary_path()
        try:
            with open(path, "wb") as file:
                yield file
        except Exception:
            delete_file(path)
            raise

    def _publish_file(self, file: BufferedWriter, path: Path | str) -> None:
        file.flush()
        with self.sync_timer, measure_span("fsync", 0):
            os.fsync(file.fileno())
            os.replace(file.name, path)
            sync_directory(Path(os.path.dirname(path)))

    def _format_blob_path(self, digest: str) -> str:
        if not re.fullmatch(DIGEST_PATTERN, digest):
            raise KeyError(digest)
        return f"{self._blob_directory}/{digest}"

    def get_blob_path(self, digest: str) -> Path:
        return Path(self._format_blob_path(digest))

    def has_blob(self, digest: str) -> bool:
        return os.path.exists(self._format_blob_path(digest))

    def measure_blobs(self, digests: Iterable[str]) -> int:
        return sum_file_sizes(map(self._format_blob_path, digests))

    def move_blob_to_trash(self, digest: str) -> str:
        """Remove a blob by a rename, which is quick. Return the path that the caller unlinks."""
        path, trash_path = self._format_blob_path(digest), self.create_temporary_path()
        try:
            os.rename(path, trash_path)
        except OSError:  # A full disk may have no room for the new name.
            delete_file(path)
        return trash_path

    def get_use_time(self, digest: str) -> float | None:
        """Return the modification time of a blob, or None if it is missing."""
        with suppress(FileNotFoundError, KeyError):
            return os.stat(self._format_blob_path(digest)).st_mtime
        return None

    def set_use_time(self, digest: str, used_at: float) -> None:
        os.utime(self._format_blob_path(digest), (used_at, used_at))

    def write_blob(self, digest: str, chunks: Iterable[Buffer], is_cached: bool = True) -> None:
        """Without is_cached, the write takes less CPU time, and a read must wait for the disk."""
        if is_cached:
            self.write_atomically(self._format_blob_path(digest), chunks)
        else:
            with self._open_temporary_file() as file:
                for block in gather_blocks(chunks):
                    with self.sync_timer, measure_span("fsync", 0):
                        write_block(file.fileno(), block)
                self._publish_file(file, self._format_blob_path(digest))
        self.corrupt_digests.discard(digest)

    def read_blob(self, digest: str) -> bytes:
        try:
            data = read_checked(self._format_blob_path(digest), digest)
        except CorruptFile:
            self.corrupt_digests.add(digest)
            raise
        self.corrupt_digests.discard(digest)
        return data

    def list_blobs(self) -> Iterator[str]:
        names = os.listdir(self._blob_directory)
        return (name for name in names if re.fullmatch(DIGEST_PATTERN, name))

    def get_snapshot_path(self, stream: str, snapshot: SnapshotId) -> Path:
        check_stream_name(stream)
        return self._snapshot_directory / stream / f"{snapshot[0]:012d}-{snapshot[1]}"

    def list_snapshots(self, stream: str) -> list[SnapshotId]:
        """Return the snapshots of stream, newest first."""
        check_stream_name(stream)
        names = (path.name for path in (self._snapshot_directory / stream).glob("*"))
        matches = (re.fullmatch(rf"(\d+)-({DIGEST_PATTERN})", name) for name in names)
        return sorted(((int(match[1]), match[2]) for match in matches if match), reverse=True)

    def write_snapshot(
        self,
        stream: str,
        index: int,
        buffers: Iterable[Buffer],
        keeps_older: bool = False,
        base_index: int = -1,
    ) -> None:
        """Consume buffers at the speed of the disk.

        Without keeps_older, only the newest RETAINED_SNAPSHOT_COUNT snapshots of stream stay, and
        that of base_index.
        """
        hasher = blake3()
        with self._open_temporary_file() as file:
            for block in gather_blocks(buffers):
                hasher.update(block)
                write_block(file.fileno(), block)
            snapshot = (index, hasher.hexdigest())
            path = self.get_snapshot_path(stream, snapshot)
            create_directory(path.parent)
            self._publish_file(file, path)
        snapshots = self.list_snapshots(stream)
        retained = [other for other in snapshots if other == snapshot or other[0] != index]
        if not keeps_older:
            base = [other for other in retained if other[0] == base_index]
            retained = retained[:RETAINED_SNAPSHOT_COUNT] + base
        for other in set(snapshots) - set(retained):
            self.get_snapshot_path(stream, other).unlink(missing_ok=True)

    def delete_snapshots_before(self, stream: str, index: float) -> None:
        for snapshot in self.list_snapshots(stream):
            if snapshot[0] < index:
                self.get_snapshot_path(stream, snapshot).unlink(missing_ok=True)

    def delete_snapshots_after(self, last_indices: Mapping[str, int]) -> None:
        """Delete the snapshots beyond last_indices[stream]; an absent stream keeps none."""
        for stream in os.listdir(self._snapshot_directory):
            for snapshot in self.list_snapshots(stream):
                if snapshot[0] > last_indices.get(stream, -1):
                    self.get_snapshot_path(stream, snapshot).unlink()

    def read_snapshot(self, stream: str, snapshot: SnapshotId) -> memoryview:
        """The result has its own mapping, since a node's heap would keep its gigabytes for good."""
        with open(path := self.get_snapshot_path(stream, snapshot), "rb") as file:
            pool = ArrayPool(os.fstat(file.fileno()).st_size, np.uint8, max_idle_count=0)
            data = pool.allocate_array().data
            data = data[: file.readinto(data)]
        check_content(path, data, snapshot[1])
        return data
