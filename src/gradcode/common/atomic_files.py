"""Local files that are complete or absent after a crash, and durable once written."""

import ctypes
import errno
import os
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from io import BufferedWriter
from pathlib import Path

from gradcode.common.hashing import Buffer

AT_FDCWD, RENAME_EXCHANGE = -100, 2  # Of renameat2(2).


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_parents(path: Path) -> None:
    if not path.parent.is_dir():
        create_parents(path.parent)
        path.parent.mkdir(exist_ok=True)
        sync_directory(path.parent.parent)


@contextmanager
def open_atomically(path: Path) -> Iterator[BufferedWriter]:
    """Yield a file that replaces path, unless the block raises. Creates the parents of path."""
    create_parents(path)
    temporary_path = path.with_name(f".{uuid.uuid4().hex}.tmp")
    try:
        with temporary_path.open("wb") as file:
            yield file
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(path)
    except BaseException:
        temporary_path.unlink(missing_ok=True)
        raise
    sync_directory(path.parent)


def write_atomically(path: Path, data: Buffer) -> None:
    with open_atomically(path) as file:
        file.write(data)


def _exchange_paths(first: Path, second: Path) -> bool:
    """Swap two paths in one step. Return False if the file system cannot, as NFS."""
    rename = getattr(ctypes.CDLL(None, use_errno=True), "renameat2", None)
    if rename is None:
        return False
    if rename(AT_FDCWD, bytes(first), AT_FDCWD, bytes(second), RENAME_EXCHANGE) == 0:
        return True
    if (code := ctypes.get_errno()) in (errno.EINVAL, errno.ENOSYS, errno.EOPNOTSUPP):
        return False
    raise OSError(code, os.strerror(code), str(second))


def replace_directory(source: Path, target: Path) -> None:
    """Move the directory source to target. The old content of target, if any, ends at source.

    Without an atomic exchange, a crash can leave the old content at TARGET.previous-*.
    """
    if not target.exists():
        source.rename(target)
    elif not _exchange_paths(source, target):
        backup = target.with_name(f"{target.name}.previous-{uuid.uuid4().hex[:8]}")
        try:
            target.rename(backup)
            source.rename(target)
        finally:
            if backup.exists():
                backup.rename(source if target.exists() else target)
    sync_directory(target.parent)
