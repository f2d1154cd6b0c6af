"""Writes the many blobs of one prepare, with few system calls."""

import ctypes
import os
import secrets
from contextlib import suppress
from pathlib import Path

from gradcode.common.atomic_files import create_parents
from gradcode.stores.blobs import convert_to_os_error, open_location, write_immutable_file


class BlobBatch:
    """A blob is durable after sync_blobs. A blob that was durable before stays so.

    With defers_sync, new local blobs are synced at once, with their whole file system. A power
    loss can then leave them truncated, but nothing refers to them, and a later run rewrites them.
    """

    def __init__(self, location: str, defers_sync: bool) -> None:
        self._location, self._defers_sync = location, defers_sync
        self._filesystem, root = open_location(location)
        self._directory, self._suffix = f"{root}/blobs", secrets.token_hex(8)
        self._is_local = getattr(self._filesystem, "local_file", False)
        if self._is_local:
            create_parents(Path(self._directory, "blob"))

    def has_blob(self, digest: str) -> bool:
        """Return True if in doubt, since the caller may delete a blob that it found absent."""
        try:
            with convert_to_os_error(self._directory):
                # Over HTTP, info raises FileNotFoundError for every failure.
                self._filesystem.cat_file(f"{self._directory}/{digest}", start=0, end=1)
        except OSError as error:
            return not isinstance(error, FileNotFoundError)
        return True

    def write_blob(self, digest: str, data: bytes) -> None:
        """No two threads may write the same digest."""
        path = f"{self._directory}/{digest}"
        if not self._is_local:
            write_immutable_file(self._location, f"blobs/{digest}", data)
            return
        temporary_path, view = f"{self._directory}/.{digest}.{self._suffix}", memoryview(data)
        descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT, 0o666)
        try:
            while view:
                view = view[os.write(descriptor, view) :]
            if self._defers_sync and not os.path.exists(path):
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)  # Starts the writeback.
            else:
                os.fsync(descriptor)
            os.replace(temporary_path, path)
        except BaseException:
            with suppress(OSError):
                os.unlink(temporary_path)
            raise
        finally:
            os.close(descriptor)

    def sync_blobs(self) -> None:
        if not self._is_local:
            return
        descriptor = os.open(self._directory, os.O_RDONLY)
        try:
            if self._defers_sync and ctypes.CDLL(None, use_errno=True).syncfs(descriptor):
                raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), self._directory)
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
