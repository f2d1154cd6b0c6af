"""Local files that are complete or absent after a crash, and durable once written."""

import os
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from io import BufferedWriter
from pathlib import Path

from gradcode.common.hashing import Buffer


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _create_parents(path: Path) -> None:
    if not path.parent.is_dir():
        _create_parents(path.parent)
        path.parent.mkdir(exist_ok=True)
        sync_directory(path.parent.parent)


@contextmanager
def open_atomically(path: Path) -> Iterator[BufferedWriter]:
    """Yield a file that replaces path, unless the block raises. Creates the parents of path."""
    _create_parents(path)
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
