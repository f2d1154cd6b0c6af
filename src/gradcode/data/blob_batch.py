"""Writes many blobs from many threads, with the fewest system calls that are still atomic."""

import os
import secrets
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from gradcode.common.atomic_files import create_parents, sync_directory
from gradcode.data.blobs import convert_to_os_error, open_location


class BlobBatch:
    """A blob is whole or absent at any time, and durable after sync_blobs. Thread-safe."""

    def __init__(self, location: str) -> None:
        self._filesystem, root = open_location(location)
        self._directory, self._suffix = f"{root}/blobs", secrets.token_hex(8)
        self._is_local = getattr(self._filesystem, "local_file", False)
        if self._is_local:
            create_parents(Path(self._directory, "blob"))

    def has_blob(self, digest: str) -> bool:
        with convert_to_os_error(self._directory):
            return bool(self._filesystem.exists(f"{self._directory}/{digest}"))

    def write_blob(self, digest: str, data: bytes) -> None:
        """No two threads may write the same digest."""
        path = f"{self._directory}/{digest}"
        if not self._is_local:
            with convert_to_os_error(path):
                self._filesystem.pipe_file(path, data)
            return
        temporary_path, view = f"{self._directory}/.{digest}.{self._suffix}", memoryview(data)
        descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_SYNC, 0o666)
        try:
            while view:
                view = view[os.write(descriptor, view) :]
            os.replace(temporary_path, path)
        except BaseException:
            with suppress(OSError):
                os.unlink(temporary_path)
            raise
        finally:
            os.close(descriptor)

    def delete_blobs(self, digests: Iterable[str]) -> None:
        with convert_to_os_error(self._directory):
            self._filesystem.rm([f"{self._directory}/{digest}" for digest in digests])

    def sync_blobs(self) -> None:
        if self._is_local:
            sync_directory(Path(self._directory))
