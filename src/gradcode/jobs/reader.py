"""Reading a job's saved versions from a log, and restoring its state at one of them."""

import asyncio
import logging
import threading
from collections.abc import Callable
from typing import Protocol, TypeVar

import msgspec

from gradcode.common.hashing import Buffer, compute_parallel_digest
from gradcode.common.parallel import cancel_on
from gradcode.errors import GradcodeError
from gradcode.jobs.blobs import read_job_blob
from gradcode.jobs.export_archive import open_export_reader
from gradcode.schema.job import JobInputs, JobSpec
from gradcode.schema.records import (
    RECORD_FORMAT,
    VersionRecord,
)
from gradcode.schema.task import BlobReader, FloatArray, Task
from gradcode.storage.entry import Entry
from gradcode.tasks.registry import create_task
from gradcode.training.chain import (
    Checkpoint,
    advance_checkpoint,
    create_checkpoint,
    decode_checkpoint,
)
from gradcode.training.numerics import Numerics, Payload

logger = logging.getLogger(__name__)
RETENTION_CAUSES = "storage.keep_versions, storage.keep_jobs or a lack of disk space"
Result = TypeVar("Result")
RecordType = TypeVar("RecordType", bound=msgspec.Struct)


class Log(Protocol):
    """The read methods of storage.replica.Replica."""

    async def read_head(self, stream: str) -> Entry | None: ...

    async def read_entries(self, stream: str, first: int, last: int) -> list[Entry]: ...

    async def read_blob(self, digest: str) -> Buffer: ...

    async def read_snapshot(self, stream: str, max_index: int) -> tuple[int, Buffer] | None: ...


class HistoryError(GradcodeError):
    """The stored history is incomplete or contradicts itself."""


class _FormatHeader(msgspec.Struct):
    format: int


def decode_entry(entry: Entry, record_type: type[RecordType]) -> RecordType:
    """Return the body of entry, refusing an unknown format."""
    name = f"entry {entry.index} of stream {entry.stream}"
    try:
        found_format = msgspec.msgpack.decode(entry.body, type=_FormatHeader).format
        if found_format != RECORD_FORMAT:
            raise HistoryError(f"{name} has format {found_format}; expected {RECORD_FORMAT}")
        return msgspec.msgpack.decode(entry.body, type=record_type)
    except msgspec.DecodeError as error:
        raise HistoryError(f"{name} is malformed: {error}") from error


async def read_records(log: Log, job_id: str, first: int, last: int) -> list[VersionRecord]:
    """Return the records of the saved versions from first to last, both included."""
    head = await log.read_head(job_id)
    last = min(last, head.index if head else 0)
    entries = await log.read_entries(job_id, first, last) if first <= last else []
    return [decode_entry(entry, VersionRecord) for entry in entries]


async def read_payload(numerics: Numerics, log: Log, entry: Entry) -> Payload:
    return await _process_payload(log, entry, numerics.decode_payload)


async def apply_entry(
    numerics: Numerics, log: Log, checkpoint: Checkpoint, entry: Entry
) -> Checkpoint:
    """Return the version of entry, given its parent. The total is never unpacked as a whole."""

    def apply_payload(data: Buffer) -> Checkpoint:
        return advance_checkpoint(numerics, checkpoint, numerics.decode_packed_payload(data))

    return await _process_payload(log, entry, apply_payload)


async def _process_payload(log: Log, entry: Entry, process: Callable[[Buffer], Result]) -> Result:
    """Call process, in a thread, on the concatenation of the blobs of entry."""
    try:
        blobs = await asyncio.gather(*map(log.read_blob, entry.blobs))
        data = await asyncio.to_thread(b"".join, blobs) if len(blobs) != 1 else blobs[0]
        blobs.clear()
        return await asyncio.to_thread(process, data)
    except (KeyError, OSError, ValueError) as error:
        raise HistoryError(
            f"the payload of version {entry.index} is corrupt, missing, or was removed by "
            f"{RETENTION_CAUSES}: {error}"
        ) from error


def check_checkpoint(checkpoint: Checkpoint, record: VersionRecord) -> None:
    """Raise HistoryError unless checkpoint is the state that record describes."""
    state = checkpoint.state
    actual = (state.version, checkpoint.weights_id, compute_parallel_digest(state.weights.data))
    if actual != (record.version, record.weights_id, record.model_digest):
        raise HistoryError(
            f"the weights of version {state.version} have digest {actual[2]} and id {actual[1]}, "
            f"but the record of version {record.version} states {record.model_digest} and "
            f"{record.weights_id}"
        )


async def restore_checkpoint(
    numerics: Numerics,
    task: Task,
    log: Log,
    job_id: str,
    version: int,
    start: Checkpoint | None = None,
) -> Checkpoint:
    """Return the state at the saved version, checked against its record.

    The payloads are applied to the newest usable state: start (a saved version that the caller
    already holds), the log's snapshot, or version 0.
    """
    checkpoint = start if start is not None and start.state.version <= version else None
    if version > (checkpoint.state.version if checkpoint else 0):
        first = checkpoint.state.version + 1 if checkpoint else 1
        checkpoint = await _read_snapshot(numerics, log, job_id, first, version) or checkpoint
    if checkpoint is None:
        checkpoint = await asyncio.to_thread(create_checkpoint, numerics, task)
    starts, checkpoint = [checkpoint], None
    return await _apply_payloads(numerics, log, job_id, starts, version)


async def _apply_payloads(
    numerics: Numerics, log: Log, job_id: str, starts: list[Checkpoint], version: int
) -> Checkpoint:
    """Remove the first version from starts, so that the caller does not retain a third state."""
    checkpoint = starts.pop()
    if checkpoint.state.version == version:
        return checkpoint
    entries = await log.read_entries(job_id, checkpoint.state.version + 1, version)
    if not entries or entries[-1].index != version:
        raise HistoryError(f"job {job_id} has no saved version {version}")
    for entry in entries:
        checkpoint = await apply_entry(numerics, log, checkpoint, entry)
    await asyncio.to_thread(check_checkpoint, checkpoint, decode_entry(entries[-1], VersionRecord))
    return checkpoint


async def restore_weights(
    spec: JobSpec, read_blob: BlobReader, log: Log, version: int
) -> FloatArray:
    return (await restore_version(spec, read_blob, log, version)).state.weights


async def restore_version(
    spec: JobSpec, read_blob: BlobReader, log: Log, version: int
) -> Checkpoint:
    """Like restore_checkpoint, for a job that is not loaded."""
    numerics, job_id = Numerics(spec), spec.job_id
    checkpoint = await _read_snapshot(numerics, log, job_id, 1, version)
    if checkpoint is None:  # Only version 0 needs the model's code and data.
        read_blob = open_export_reader(spec.inputs, read_blob)

        @cancel_on(cancellation := threading.Event())
        def create_first_checkpoint() -> Checkpoint:
            return create_checkpoint(numerics, create_task(spec, read_blob))

        try:
            checkpoint = await asyncio.to_thread(create_first_checkpoint)
        finally:
            cancellation.set()
    while True:
        next_version = checkpoint.state.version + 1
        starts, checkpoint = [checkpoint], None
        try:
            return await _apply_payloads(numerics, log, job_id, starts, version)
        except HistoryError:  # A newer snapshot may have replaced the payloads meanwhile.
            checkpoint = await _read_snapshot(numerics, log, job_id, next_version, version)
            if checkpoint is None:
                raise


def read_input_blob(
    log: Log, loop: asyncio.AbstractEventLoop, inputs: JobInputs, digest: str
) -> Buffer:
    """Return a blob from the locations of inputs, else from log. Call outside loop's thread."""

    def read_log_blob(digest: str) -> Buffer:
        return asyncio.run_coroutine_threadsafe(log.read_blob(digest), loop).result()

    return read_job_blob(read_log_blob, inputs, digest)


async def _read_snapshot(
    numerics: Numerics, log: Log, job_id: str, first: int, last: int
) -> Checkpoint | None:
    """Return the log's snapshot if its version is in [first, last] and matches its record."""
    snapshot = await log.read_snapshot(job_id, last)
    if snapshot is None or snapshot[0] < first:
        return None
    version, data = snapshot
    (entry,) = await log.read_entries(job_id, version, version)
    try:
        checkpoint = await asyncio.to_thread(decode_checkpoint, numerics, data)
        await asyncio.to_thread(check_checkpoint, checkpoint, decode_entry(entry, VersionRecord))
    except (ValueError, GradcodeError) as error:
        logger.warning("ignoring the snapshot of version %d: %s", version, error)
        return None
    return checkpoint
