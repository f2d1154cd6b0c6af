"""The log entry, and the exceptions of the storage package."""

import re
from typing import NamedTuple

import msgspec

from gradcode.common.hashing import compute_object_digest
from gradcode.errors import GradcodeError, InputError

MAX_BODY_SIZE = 1 << 20
MAX_NOTE_SIZE = 4 << 20
MAX_BLOB_SIZE = 2 << 30
# A blob that is staged for a stream is kept for this many appends to it.
STAGING_ENTRY_COUNT = 8
STREAM_PATTERN = r"\w[\w.-]{0,127}"
DIGEST_PATTERN = r"[0-9a-f]{64}"
# Reserved. Its value lists the generation of each founding with accept_data_loss. Its version
# grows with each, to at least (0, 1 + the entry count).
DATA_LOSS_NOTE_KEY = "storage/data-loss"
# Reserved. Its value is the generation of the last founding without an intact majority.
FOUNDING_NOTE_KEY = "storage/founding"
RESERVED_NOTE_KEYS = (DATA_LOSS_NOTE_KEY, FOUNDING_NOTE_KEY)


class Unavailable(GradcodeError):
    """Too few replicas answered. The outcome of a write is unknown."""


class BlobUnavailable(Unavailable, KeyError):
    """No reachable replica has the blob, and at least one replica is unreachable."""


class LeadershipLost(GradcodeError):
    """This replica no longer leads. The outcome of the interrupted write is unknown."""


class DivergedLog(GradcodeError):
    """A committed entry contradicts the local log."""


class Entry(msgspec.Struct, frozen=True):
    stream: str
    index: int  # From 1.
    parent: str  # Digest of the previous entry; empty for index 1.
    body: bytes
    blobs: tuple[str, ...]

    @property
    def digest(self) -> str:
        return compute_object_digest(self)


class Note(msgspec.Struct, frozen=True):
    key: str
    version: tuple[int, int]  # Term and sequence number. The highest version of a key wins.
    value: bytes


class Expiry(NamedTuple):
    """A staged blob is garbage once this entry is recorded and no entry references the blob."""

    stream: str
    last_index: int


def get_index(head: Entry | None) -> int:
    return head.index if head else 0


def get_digest(head: Entry | None) -> str:
    return head.digest if head else ""


def check_stream_name(stream: str) -> None:
    if not re.fullmatch(STREAM_PATTERN, stream):
        raise InputError(f"stream name {stream!r} does not match {STREAM_PATTERN}")


def check_size(name: str, size: int, max_size: int) -> None:
    if size > max_size:
        raise InputError(f"{name} has {size} bytes; the limit is {max_size}")
