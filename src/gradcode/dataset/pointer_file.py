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

import msgspec
from msgspec.structs import replace

from gradcode.common.atomic_files import create_parents
from gradcode.dataset.groups import split_digests
from gradcode.dataset.manifest import POINTER_FILE, Pointer
from gradcode.errors import GradcodeError, InputError, StoreUnavailable
from gradcode.stores.blobs import (
    PROTECTED_SUFFIX,
    convert_to_os_error,
    delete_blobs,
    delete_file,
    has_conditional_put,
    is_remote_location,
    list_blob_digests,
    open_blob_reader,
    open_location,
    put_object,
    read_chunks,
    read_file,
    write_chunks,
    write_file,
    write_immutable_file,
)
from gradcode.stores.write_conditions import is_condition_enforced, read_write_condition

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
        delete_file(location, own_name)


class PointerFile:
    """The pointer at location, which is replaced only if it is still the one that was read."""

    def __init__(self, location: str, has_single_writer: bool = False) -> None:
        self._location, self._has_single_writer = location, has_single_writer
        self._data = self._read_data()
        is_pointer = self.decode_pointer().manifest or POINTER_PATTERN.match(self._data or b"")
        if self._data and not is_pointer:
            raise (StoreUnavailable if is_remote_location(location) else InputError)(
                f"{location}/{POINTER_FILE} exists and is not the pointer of a dataset, so it is "
                "not replaced; move it or choose another location"
            )
        if is_remote_location(location):
            self._wait_for_prune()

    def _read_data(self) -> bytes | None:
        return read_file(self._location, POINTER_FILE)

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

    def _check_data(self, data: bytes | None) -> None:
        if data != self._data:
            raise GradcodeError(f"another prepare changed {self._location}; repeat this command")

    def _put_conditionally(self, data: bytes, has_single_writer: bool) -> None:
        location = self._location
        stored_data, condition = read_write_condition(location, POINTER_FILE)
        self._check_data(stored_data)
        if not (has_single_writer or is_condition_enforced(location, condition)):
            raise GradcodeError(
                f"{location} does not enforce If-Match and If-None-Match with strong ETags, or "
                "aiobotocore is older than 2.16, so concurrent commits could lose rows. Nothing "
                "was committed. If only one prepare runs at a time, pass --single-writer once"
            )
        try:
            if not put_object(location, POINTER_FILE, data, condition):
                raise OSError(f"the store rejected the PUT of {POINTER_FILE} with {condition}")
        except OSError:
            # The retry of a write whose response was lost fails its condition.
            if (stored_data := self._read_data()) != data:
                self._check_data(stored_data)
                raise

    def _write_pointer(self, pointer: Pointer) -> None:
        location, data = self._location, msgspec.json.encode(pointer)
        if has_conditional_put(location):
            self._put_conditionally(data, pointer.has_single_writer)
        else:
            with (
                _exclude_other_commits(location) if is_remote_location(location) else nullcontext()
            ):
                self._check_data(self._read_data())
                write_file(location, POINTER_FILE, data)
        self._data = data

    def replace_pointer(self, pointer: Pointer) -> None:
        """Commit a new state. The fields that describe the location carry over to it."""
        old = self.decode_pointer()
        self._write_pointer(
            replace(
                pointer,
                has_single_writer=self._has_single_writer or old.has_single_writer,
                retained_blob_list=() if self._data is None else old.retained_blob_list,
            )
        )

    def protect_blobs(self, list_digests: Callable[[], list[str]]) -> None:
        """Copy those blobs of the next state that a prune, if it is only stalled, will delete."""
        if prefixes := set(self.decode_pointer().pending_deletions):
            read_blob = open_blob_reader(self._location)
            for digest in list_digests():
                if digest[:DIGEST_PREFIX_LENGTH] in prefixes:
                    path = f"blobs/{digest}{PROTECTED_SUFFIX}"
                    write_immutable_file(self._location, path, read_blob(digest))

    def _retain_blobs(self, stored_digests: set[str]) -> set[str]:
        """Return the blobs that may belong to a state of an earlier release, and their list.

        A job of release 0.2.0 or earlier has no export archive, and its export can read any blob
        of its state. The first prune after the upgrade records stored_digests as that list.
        """
        pointer = self.decode_pointer()
        if (chunks := pointer.retained_blob_list) is None:
            new_chunks = write_chunks(
                self._location, bytes.fromhex("".join(sorted(stored_digests)))
            )
            self.protect_blobs(lambda: new_chunks)
            chunks = tuple(new_chunks)
            self._write_pointer(replace(pointer, retained_blob_list=chunks))
        digests = split_digests(read_chunks(open_blob_reader(self._location), list(chunks)))
        if digests:
            logger.warning(
                "Retained the %d blobs that %s had at its first prune after the upgrade: the "
                "export of a job of 0.2.0 or earlier may need them. --prune-all releases them.",
                len(digests),
                self._location,
            )
        return {*chunks, *digests}

    def prune_blobs(self, kept_digests: set[str], prunes_retained: bool = False) -> int:
        """Delete every blob but kept_digests and the retained ones; return how many were deleted.

        Each batch changes the pointer, so no command or stage that started earlier can commit.
        """
        stored_digests = list_blob_digests(self._location)
        if prunes_retained:
            self._write_pointer(replace(self.decode_pointer(), retained_blob_list=()))
        digests = sorted(stored_digests - kept_digests - self._retain_blobs(stored_digests))
        old = self.decode_pointer()

        def record_batch(batch: list[str]) -> None:
            pending = {*old.pending_deletions, *(digest[:DIGEST_PREFIX_LENGTH] for digest in batch)}
            pointer = replace(old, prune_id=secrets.token_hex(8), is_pruning=bool(batch))
            self._write_pointer(replace(pointer, pending_deletions=tuple(sorted(pending))))

        for start in range(0, len(digests), PRUNE_BATCH_SIZE):
            record_batch(batch := digests[start : start + PRUNE_BATCH_SIZE])
            delete_blobs(self._location, batch)
        if digests:
            record_batch([])
        return len(digests)
