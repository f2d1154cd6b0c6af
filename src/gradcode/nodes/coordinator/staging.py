"""Stores a payload as several blobs, which may be replicated before its version is verified."""

import asyncio
import weakref
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

from gradcode.training.serialization import starts_container

# Each blob is hashed, written and sent by its own threads: 8 streams per peer at 200M parameters.
BLOB_SIZE = 32 << 20


@dataclass(frozen=True)
class StagedBlob:
    buffers: list[weakref.ref[memoryview]]  # Weak, so that a refused payload is freed.
    digest: asyncio.Future[str]

    def is_prefix_of(self, buffers: Sequence[memoryview]) -> bool:
        pairs = zip(self.buffers, buffers, strict=False)
        return len(self.buffers) <= len(buffers) and all(own() is other for own, other in pairs)


def split_blobs(buffers: Sequence[memoryview]) -> Iterator[list[memoryview]]:
    """Yield runs of buffers that have at least BLOB_SIZE bytes each, and then the remainder."""
    blob, size = [], 0
    for buffer in buffers:
        blob.append(buffer)
        size += buffer.nbytes
        if size >= BLOB_SIZE:
            yield blob
            blob, size = [], 0
    if blob:
        yield blob


class PayloadStager:
    """Recognizes a staged buffer by its identity, so that no byte is hashed or sent twice."""

    def __init__(
        self, start_staging: Callable[[list[memoryview], bool], asyncio.Future[str]]
    ) -> None:
        """start_staging gets a blob's buffers and is_shared, and returns its future digest."""
        self._start_staging = start_staging
        self._staged: dict[int, StagedBlob] = {}  # By the id of the first buffer.

    def stage_early(self, buffers: Sequence[memoryview], is_shared: bool = False) -> None:
        """Start to replicate a payload, or consecutive buffers of one."""
        # Less than one blob waits for the payload's header, and then shares a file with it.
        size = sum(buffer.nbytes for buffer in buffers)
        if is_shared:  # The followers write the same blob.
            self._start_blob(list(buffers), is_shared)
        elif size >= BLOB_SIZE or (size and starts_container(b"payload", buffers[0])):
            self.stage_buffers(buffers)

    def stage_buffers(self, buffers: Sequence[memoryview]) -> list[asyncio.Future[str]]:
        """Return the digests of blobs whose concatenation is that of buffers."""
        self._staged = {
            key: blob for key, blob in self._staged.items() if blob.buffers[0]() is not None
        }
        digests: list[asyncio.Future[str]] = []
        unstaged_start = index = 0
        while index < len(buffers):
            blob = self._staged.get(id(buffers[index]))
            if blob and blob.is_prefix_of(buffers[index:]):
                digests += [*self._start_blobs(buffers[unstaged_start:index]), blob.digest]
                unstaged_start = index = index + len(blob.buffers)
            else:
                index += 1
        return [*digests, *self._start_blobs(buffers[unstaged_start:])]

    def _start_blobs(self, buffers: Sequence[memoryview]) -> list[asyncio.Future[str]]:
        return [self._start_blob(run, is_shared=False) for run in split_blobs(buffers)]

    def _start_blob(self, buffers: list[memoryview], is_shared: bool) -> asyncio.Future[str]:
        digest = self._start_staging(buffers, is_shared)
        self._staged[id(buffers[0])] = StagedBlob(list(map(weakref.ref, buffers)), digest)
        return digest
