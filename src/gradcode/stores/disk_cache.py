"""A bounded cache of blobs on disk, which the processes of one user on one host share."""

import fcntl
import logging
import math
import os
import shutil
from contextlib import suppress
from pathlib import Path

import psutil

from gradcode.common.hashing import Buffer, compute_digest
from gradcode.errors import InputError

logger = logging.getLogger("gradcode.block_cache")  # Commands print what gradcode.data logs.
DIRECTORY_VARIABLE = "GRADCODE_BLOCK_CACHE_DIR"
SIZE_VARIABLE = "GRADCODE_BLOCK_CACHE_GB"
BUCKET_COUNT = 256  # By the first two digits of a digest. Each has an equal part of the capacity.
DEFAULT_DISK_FRACTION = 0.25
MIN_FREE_BYTES = 2 * 10**9
# A kubelet starts to evict pods when less than 15% of its image file system is free.
MIN_FREE_FRACTION = 0.2
MEMORY_FILE_SYSTEMS = ("tmpfs", "ramfs")
EVICTION_FRACTION = 0.1  # Of a bucket. Each eviction lists the bucket, so it removes a batch.
ALLOCATION_SIZE = 4096
SIZE_FILE, PARTIAL_FILE = ".size", ".partial"


def _get_allocated_size(size: int) -> int:
    return -(-size // ALLOCATION_SIZE) * ALLOCATION_SIZE


class DiskCache:
    """Evicts the least recently used blobs. Thread-safe.

    Every read checks the digest, so writes need no fsync. No call waits for another process or
    raises OSError: a locked bucket and a full or read-only disk only cause misses.
    """

    def __init__(self, directory: Path, capacity: int | None = None) -> None:
        """capacity is in bytes. None selects DEFAULT_DISK_FRACTION of the file system."""
        self._directory, self._capacity = directory, capacity
        self._has_warned = False

    def read_blob(self, digest: str) -> bytes | None:
        path = self._directory / digest[:2] / digest
        with suppress(OSError):
            if compute_digest(data := path.read_bytes()) == digest:
                os.utime(path)
                return data
        return None

    def add_blob(self, digest: str, data: Buffer) -> None:
        try:
            if self._capacity != 0:
                self._write_blob(digest, data)
        except BlockingIOError:  # Another process writes to the bucket.
            pass
        except OSError as error:
            if not self._has_warned:
                logger.warning("cannot cache blocks; set %s: %s", DIRECTORY_VARIABLE, error)
            self._has_warned = True

    def _write_blob(self, digest: str, data: Buffer) -> None:
        bucket, size = self._directory / digest[:2], _get_allocated_size(len(data))
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        usage = shutil.disk_usage(self._directory)
        limit = (self._capacity or DEFAULT_DISK_FRACTION * usage.total) / BUCKET_COUNT
        if size > limit:
            return
        bucket.mkdir(mode=0o700, exist_ok=True)
        with open(os.open(bucket / SIZE_FILE, os.O_RDWR | os.O_CREAT, 0o600), "r+b", 0) as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            used_size = int.from_bytes(file.read(8))
            reserved_size = max(MIN_FREE_BYTES, MIN_FREE_FRACTION * usage.total)
            if (shortage := reserved_size + size - usage.free) > 0:
                limit = max(min(limit, used_size - shortage / BUCKET_COUNT), 0)
            if used_size + size > limit:
                used_size = _evict_blobs(bucket, (1 - EVICTION_FRACTION) * limit - size)
            # The size is written first, so that it is an upper bound after a crash.
            os.pwrite(file.fileno(), (used_size + size).to_bytes(8), 0)
            if size <= limit:
                (bucket / PARTIAL_FILE).write_bytes(data)
                (bucket / PARTIAL_FILE).replace(bucket / digest)


def _evict_blobs(bucket: Path, max_size: float) -> int:
    """Delete the oldest blobs until at most max_size bytes remain, and return that size."""
    files = [(path.stat(), path) for path in bucket.iterdir() if not path.name.startswith(".")]
    used_size = sum(_get_allocated_size(stat.st_size) for stat, _ in files)
    for stat, path in sorted(files, key=lambda file: file[0].st_mtime_ns):
        if used_size <= max_size:
            break
        path.unlink()
        used_size -= _get_allocated_size(stat.st_size)
    return used_size


def _is_in_memory(directory: Path) -> bool:
    types = {Path(mount.mountpoint): mount.fstype for mount in psutil.disk_partitions(all=True)}
    path = directory.resolve()
    return next((types[p] for p in (path, *path.parents) if p in types), "") in MEMORY_FILE_SYSTEMS


def open_block_cache() -> DiskCache:
    """Return the cache that the environment variables describe."""
    cache_home = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    directory = Path(os.environ.get(DIRECTORY_VARIABLE) or f"{cache_home}/gradcode/blocks")
    if not (text := os.environ.get(SIZE_VARIABLE)):
        # A pod cannot read its ephemeral-storage limit, and is evicted if it exceeds it. Files in
        # memory count against a container's memory limit.
        is_limited = "KUBERNETES_SERVICE_HOST" in os.environ or _is_in_memory(directory)
        return DiskCache(directory, 0 if is_limited else None)
    with suppress(ValueError):
        if 0 <= float(text) < math.inf:
            return DiskCache(directory, int(float(text) * 10**9))
    raise InputError(f"{SIZE_VARIABLE} = {text!r} is not a number of gigabytes")
