"""The rows of a history file, and its encoding.

A file is one zlib stream of length-prefixed MessagePack batches. Each batch is flushed, so the
file of a killed process is readable. The first row is a Header.
"""

import struct
import threading
import time
import zlib
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from gradcode.common.hashing import compute_object_digest
from gradcode.errors import InputError
from gradcode.schema.records import JobRecord, VersionRecord

HISTORY_FORMAT = 2
SUFFIX = ".history"
PARENT_PREFIX_SIZE = 2
BOOT_ID_FILE = Path("/proc/sys/kernel/random/boot_id")
_LENGTH = struct.Struct("<I")

Source = Literal["reader", "worker", "relay", "disk", "replay", "faults"]
Operation = Literal["ledger", "status", "list", "watch", "weights"]


class Row(Struct, array_like=True):
    pass


class Header(Row, tag=0):
    format: int
    source: Source
    name: str
    started_at: float  # Unix time.
    label: str = ""  # Disk dumps with the same label are compared with each other.
    # Files with one boot_id share a monotonic clock, which orders them even if Unix time steps.
    boot_id: str = ""
    monotonic_seconds: float = 0.0


class Job(Row, tag=1):
    """The following rows belong to this job. Only a disk dump has the record."""

    job_id: str
    record: JobRecord | None = None


class Version(Row, tag=2):
    """A version record, as a reader received it or as a disk holds it."""

    version: int
    record_digest: str
    model_digest: str
    weights_id: str
    term: int
    saved_at: float
    recomputed_count: int  # Shards that a coordinator computed in place of workers.
    is_durable: bool = True  # On a disk: the entry extends the chain and its payload is intact.
    correction_count: int = 0


class Read(Row, tag=3):
    """A successful call. The times are monotonic microseconds since Header.started_at."""

    operation: Operation
    coordinator: str  # Empty for the client that fails over.
    invoked_at: int
    returned_at: int
    version: int  # The highest version in the response.
    is_latest: bool  # The call asked for the latest version, so it must be linearizable.
    exclusion_count: int | None = None


class Failure(Row, tag=4):
    """An outcome that its recorder knows to be wrong."""

    promise: str
    message: str


class Excluded(Row, tag=5):
    name: str
    reason: str


class Planned(Row, tag=6):
    """A worker has received a plan. The steps of a file are numbered from 0 in this order."""

    version: int
    parent_prefix: bytes


class StepTraffic(Row, tag=7):
    """A worker's frames for one step. Frames that are sent later add a second row."""

    step_offset: int = 0  # The number of Planned rows since that of the step.
    sent_frames: int = 0
    sent_bytes: int = 0
    received_frames: int = 0
    received_bytes: int = 0
    vouched_shards: list[int] = []
    audited_shards: list[int] = []
    is_forged: bool = False  # A vouch or an audit was for a wrong gradient.


class Lying(Row, tag=8):
    """The fault file has made this worker a liar."""


class Truncated(Row, tag=9):
    """The file is at its size limit. From here on it has only steps with a new peak of bytes."""


class Replayed(Row, tag=10):
    version: int
    model_digest: str
    error_ratio: float | None  # Quantization error over its bound; None if not recomputed.


class Injected(Row, tag=11):
    kind: str
    victims: list[str]
    recovery_seconds: float  # Until more versions were saved.


class RelayTraffic(Row, tag=12):
    """The terms, update slices and replies of a worker's relay in all attempts at a version."""

    version: int
    sent_bytes: int
    byte_budget: int  # The largest that the leader ordered for it.


AnyRow = (
    Header
    | Job
    | Version
    | Read
    | Failure
    | Excluded
    | Planned
    | StepTraffic
    | Lying
    | Truncated
    | Replayed
    | Injected
    | RelayTraffic
)


def describe_version(record: VersionRecord, is_durable: bool = True) -> Version:
    return Version(
        record.version,
        compute_object_digest(record)[:16],
        record.model_digest[:16],
        record.weights_id[:16],
        record.term,
        record.metrics.saved_at,
        record.metrics.event_counts.get("trusted_shards", 0),
        is_durable,
        record.metrics.event_counts.get("corrections", 0),
    )


class HistoryWriter:
    """Creates a new file in output_directory, so a restart overwrites nothing. Thread-safe."""

    def __init__(self, output_directory: Path, source: Source, name: str, label: str = "") -> None:
        output_directory.mkdir(parents=True, exist_ok=True)
        self.path = output_directory / f"{source}.{name}.{time.time_ns()}{SUFFIX}"
        self.size = 0
        self._file = self.path.open("xb", buffering=0)
        self._compressor = zlib.compressobj(9)
        self._lock = threading.Lock()
        self._job_id: str | None = None
        self._started_at = time.monotonic_ns()
        clock = (BOOT_ID_FILE.read_text().strip(), self._started_at / 1e9)
        self.write_rows([Header(HISTORY_FORMAT, source, name, time.time(), label, *clock)])

    def get_time(self) -> int:
        return (time.monotonic_ns() - self._started_at) // 1000

    def write_rows(self, rows: list[Row], job_id: str | None = None) -> None:
        with self._lock:
            if job_id not in (None, self._job_id):
                rows, self._job_id = [Job(job_id or ""), *rows], job_id
            batch = msgspec.msgpack.encode(rows)
            data = self._compressor.compress(_LENGTH.pack(len(batch)) + batch)
            self.size += self._file.write(data + self._compressor.flush(zlib.Z_SYNC_FLUSH))

    def close(self) -> None:
        self._file.close()


def read_rows(path: Path) -> list[Row]:
    """Return the rows of every complete batch."""
    rows: list[Row] = []
    decoder = msgspec.msgpack.Decoder(list[AnyRow])
    try:
        data, offset = zlib.decompressobj().decompress(path.read_bytes()), 0
        while (start := offset + _LENGTH.size) <= len(data):
            offset = start + _LENGTH.unpack_from(data, offset)[0]
            if offset > len(data):
                break
            rows += decoder.decode(data[start:offset])
            if not isinstance(rows[0], Header) or rows[0].format != HISTORY_FORMAT:
                raise InputError(f"{path} is not a history file of format {HISTORY_FORMAT}")
    except (zlib.error, msgspec.DecodeError) as error:
        raise InputError(f"{path} is not a history file: {error}") from error
    return rows
