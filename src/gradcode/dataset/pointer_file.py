"""Replaces the pointer of a dataset, and prunes its blobs, safely beside other prepare commands.

In a directory, the commands hold a file lock. On S3 and over HTTP, the write of the pointer is
conditional. On other stores, a command announces that write with a marker file.
"""

import fcntl
import logging
import os
import re
import secrets
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from gradcode.common.atomic_files import create_parents
from gradcode.dataset.manifest import POINTER_FILE, Pointer
from gradcode.errors import GradcodeError, InputError
from gradcode.stores.blobs import (
    PROTECTED_SUFFIX,
    call_store,
    convert_to_os_error,
    delete_blobs,
    is_http_url,
    is_remote_location,
    list_blob_digests,
    open_blob_reader,
    open_location,
    read_file,
    write_file,
)

logger = logging.getLogger("gradcode.data")
POINTER_PATTERN = re.compile(rb'\{"format_version":\d+,"manifest":')  # Of a damaged one too.
LOCK_FILE = ".lock"
COMMIT_MARKER_PREFIX = ".commit-"
PRUNE_BATCH_SIZE = 1000
PRUNE_TIMEOUT_SECONDS = 60.0  # A prune that starts no batch for this long was interrupted.
PRUNE_POLL_SECONDS = 0.5
DIGEST_PREFIX_LENGTH = 8  # A collision only costs a needless copy.


@contextmanager
def lock_dataset(location: str, is_exclusive: bool) -> Iterator[None]:
    """Wait for the lock of the dataset in the directory location."""
    create_parents(path := Path(open_location(location)[1], LOCK_FILE))
    # NFS needs write access for an exclusive lock; a local file of another user does not.
    is_read_only = path.exists() and not os.access(path, os.W_OK)
    descriptor = os.open(path, os.O_RDONLY if is_read_only else os.O_RDWR | os.O_CREAT, 0o666)
    operation = fcntl.LOCK_EX if is_exclusive else fcntl.LOCK_SH
    try:
        try:
            fcntl.flock(descriptor, operation | fcntl.LOCK_NB)
        except BlockingIOError:
            logger.info("Waiting for another prepare of %s.", location)
            fcntl.flock(descriptor, operation)
        yield
    finally:
        os.close(descriptor)


@contextmanager
def _exclude_other_commits(location: str) -> Iterator[None]:
    """Each command writes its marker before it lists them, so one of any two sees the other's.

    A marker never expires, because its command may only be paused.
    """
    filesystem, root = open_location(location)
    own_name = COMMIT_MARKER_PREFIX + secrets.token_hex(8)
    try:
        write_file(location, own_name, own_name.encode())
        with convert_to_os_error(location):
            filesystem.invalidate_cache()
            names = [path.rpartition("/")[2] for path in filesystem.ls(root, detail=False)]
        for name in names:
            if name.startswith(COMMIT_MARKER_PREFIX) and name != own_name:
                raise GradcodeError(
                    f"another prepare is changing {location}; repeat this command. If no other "
                    f"prepare is running, first delete the file {name} there"
                )
        yield
    finally:
        with suppress(FileNotFoundError):
            call_store(location, own_name, lambda store, path: store.rm_file(path))


class PointerFile:
    """The pointer at location, which is replaced only if it is still the one that was read."""

    def __init__(self, location: str, is_expected: bool) -> None:
        self._location, self._is_expected = location, is_expected
        self._data = self._read_data()
        is_pointer = self.decode_pointer().manifest or POINTER_PATTERN.match(self._data or b"")
        if self._data and not is_pointer:
            raise InputError(
                f"{location}/{POINTER_FILE} exists and is not the pointer of a dataset, so it is "
                "not replaced; move it or choose another location"
            )
        if is_remote_location(location):
            self._wait_for_prune()

    def _read_data(self) -> bytes | None:
        return read_file(self._location, POINTER_FILE, self._is_expected)

    def _wait_for_prune(self) -> None:
        """A running prune would delete an unreferenced blob that this command writes again."""
        deadline = time.monotonic() + PRUNE_TIMEOUT_SECONDS
        while self.decode_pointer().is_pruning and time.monotonic() < deadline:
            time.sleep(PRUNE_POLL_SECONDS)
            if (data := self._read_data()) != self._data:
                self._data, deadline = data, time.monotonic() + PRUNE_TIMEOUT_SECONDS

    def decode_pointer(self) -> Pointer:
        """Return a pointer without a manifest if the file is absent or malformed."""
        with suppress(msgspec.DecodeError):
            return msgspec.json.decode(self._data or b"", type=Pointer)
        return Pointer(0, "")

    def _read_write_condition(self) -> dict[str, Any]:
        """Return the options of pipe_file that make it fail if the pointer changes from now on."""
        if is_http_url(self._location):
            if self._data is None:
                return {"headers": {"If-None-Match": "*"}}
            info = call_store(self._location, POINTER_FILE, lambda store, url: store.info(url))
            is_strong = info.get("ETag", "").startswith('"')  # A weak ETag never matches.
            return {"headers": {"If-Match": info["ETag"]}} if is_strong else {}
        if self._data is None:
            return {"IfNoneMatch": "*"}
        info = call_store(self._location, POINTER_FILE, lambda s3, key: s3.info(key, refresh=True))
        return {"IfMatch": info["ETag"]}

    def _check_data(self, data: bytes | None) -> None:
        if data != self._data:
            raise GradcodeError(f"another prepare changed {self._location}; repeat this command")

    def replace_pointer(self, pointer: Pointer) -> None:
        location, data = self._location, msgspec.json.encode(pointer)
        if not (location.startswith(("s3://", "s3a://")) or is_http_url(location)):
            is_remote = is_remote_location(location)
            with _exclude_other_commits(location) if is_remote else nullcontext():
                self._check_data(self._read_data())
                write_file(location, POINTER_FILE, data)
        else:
            condition = self._read_write_condition()
            self._check_data(self._read_data())  # After the ETag, which thus belongs to self._data.
            try:
                call_store(
                    location,
                    POINTER_FILE,
                    lambda store, key: store.pipe_file(key, data, **condition),
                )
            except OSError:
                # The retry of a write whose response was lost fails its condition.
                if (stored_data := self._read_data()) != data:
                    self._check_data(stored_data)
                    raise
        self._data = data

    def protect_blobs(self, list_digests: Callable[[], list[str]]) -> None:
        """Copy those blobs of the next state that a prune, if it is only stalled, will delete."""
        if prefixes := set(self.decode_pointer().pending_deletions):
            read_blob = open_blob_reader(self._location)
            for digest in list_digests():
                if digest[:DIGEST_PREFIX_LENGTH] in prefixes:
                    path = f"blobs/{digest}{PROTECTED_SUFFIX}"
                    write_file(self._location, path, read_blob(digest))

    def prune_blobs(self, kept_digests: set[str]) -> int:
        """Delete every blob but kept_digests, and return how many were deleted.

        Each batch changes the pointer, so no command or stage that started earlier can commit.
        """
        old = self.decode_pointer()

        def record_batch(batch: list[str]) -> None:
            pending = {*old.pending_deletions, *(digest[:DIGEST_PREFIX_LENGTH] for digest in batch)}
            pointer = replace(old, prune_id=secrets.token_hex(8), is_pruning=bool(batch))
            self.replace_pointer(replace(pointer, pending_deletions=tuple(sorted(pending))))

        digests = sorted(list_blob_digests(self._location) - kept_digests)
        for start in range(0, len(digests), PRUNE_BATCH_SIZE):
            record_batch(batch := digests[start : start + PRUNE_BATCH_SIZE])
            delete_blobs(self._location, batch)
        if digests:
            record_batch([])
        return len(digests)
