"""What one coordinator's data directory holds, and the recomputation of its versions."""

import sqlite3
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np

from gradcode.client import Client
from gradcode.common.hashing import compute_digest
from gradcode.errors import InputError
from gradcode.jobs.reader import decode_entry
from gradcode.schema.records import (
    CONTROL_STREAM,
    REVOCATION_STREAM,
    TIMELINE_SUFFIX,
    VALIDATION_SUFFIX,
    ControlState,
    VersionRecord,
)
from gradcode.storage.database import DatabaseReader
from gradcode.storage.entry import Entry, get_digest
from gradcode.storage.files import FileStore
from gradcode.storage.offline import OfflineLog
from gradcode.storage.run_directory import RunDirectory
from gradcode.tasks.registry import create_task
from gradcode.testing.history.rows import (
    Excluded,
    HistoryWriter,
    Job,
    Replayed,
    Row,
    describe_version,
)
from gradcode.training.chain import advance_checkpoint, compute_step, create_checkpoint
from gradcode.training.numerics import Numerics


def _read_streams(data_directory: Path) -> dict[str, tuple[dict[int, Entry], int]]:
    """Return each stream's intact entries and first unpruned index; none if unreadable."""
    try:
        with closing(DatabaseReader(data_directory)) as reader:
            return {
                stream: (reader.read_entries(stream, 1, last), pruned_before)
                for stream, (last, pruned_before) in reader.read_streams().items()
            }
    except sqlite3.Error:
        return {}


def _has_payload(files: FileStore, entry: Entry) -> bool:
    try:
        return all(files.read_blob(digest) for digest in entry.blobs) and bool(entry.blobs)
    except OSError:
        return False


def dump_disk(data_directory: Path, output_directory: Path, name: str, label: str) -> int:
    """Write the jobs, exclusions and versions of data_directory. Return the version count."""
    with closing(HistoryWriter(output_directory, "disk", name, label)) as writer:
        streams, files = _read_streams(data_directory), FileStore(data_directory)
        control_entries, _ = streams.pop(CONTROL_STREAM, ({}, 0))
        streams.pop(REVOCATION_STREAM, None)
        states = [decode_entry(entry, ControlState) for _, entry in sorted(control_entries.items())]
        jobs = {state.job.spec.job_id: state.job for state in states if state.job}
        if states and (digest := states[-1].denials_digest):  # The blob has some of the fields.
            states.append(msgspec.msgpack.decode(files.read_blob(digest), type=ControlState))
        exclusions = states[-1].get_liar_exclusions().values() if states else ()
        rows: list[Row] = [Excluded(item.name, item.reason) for item in exclusions]
        job_streams = {
            stream
            for stream in streams
            if not stream.endswith((TIMELINE_SUFFIX, VALIDATION_SUFFIX))
        }
        for job_id in sorted(jobs.keys() | job_streams):
            rows.append(Job(job_id, jobs.get(job_id)))
            entries, pruned_before = streams.get(job_id, ({}, 0))
            for index, entry in sorted(entries.items()):
                record = decode_entry(entry, VersionRecord)
                is_durable = (
                    record.version == index
                    and entry.parent == get_digest(entries.get(index - 1))
                    and (index < pruned_before or _has_payload(files, entry))
                )
                rows.append(describe_version(record, is_durable))
        writer.write_rows(rows)
    return sum(len(entries) for entries, _ in streams.values())


def replay_job(directory: Path, output_directory: Path, stride: int = 1) -> int:
    """Train the most recent job from version 0 in this process. Return the last version.

    Each version that is a multiple of stride is computed from the data, without a code, a worker
    or a stored payload. The versions between them are the stored payloads, applied in order.
    """
    if not (data_directories := RunDirectory(directory).list_data_directories()):
        raise InputError(f"{directory} holds neither a run nor a coordinator's data")
    client, log = Client(directory, single_replica=True), OfflineLog(data_directories)
    spec = client.get_ledger().get_job().spec
    numerics, task = Numerics(spec), create_task(spec, client.open_input_reader(spec))
    checkpoint = create_checkpoint(numerics, task)
    with closing(HistoryWriter(output_directory, "replay", spec.job_id)) as writer:
        for entry in log.read_entries(spec.job_id):
            error_ratio = None
            if entry.index % stride:
                payload = numerics.decode_payload(b"".join(map(log.read_blob, entry.blobs)))
            else:
                payload, _, gradient = compute_step(numerics, task, checkpoint)
                errors = numerics.measure_errors(
                    payload.total, entry.index, payload.scales, gradient
                )
                stated_bound = decode_entry(entry, VersionRecord).error_bound
                error_ratio = max(
                    float(np.max(errors / numerics.compute_error_bounds(payload.scales))),
                    numerics.combine_segment_errors(errors, payload.metadata) / stated_bound,
                )
            checkpoint = advance_checkpoint(numerics, checkpoint, payload)
            digest = compute_digest(checkpoint.state.weights.data)[:16]
            writer.write_rows([Replayed(entry.index, digest, error_ratio)], spec.job_id)
    return checkpoint.state.version
