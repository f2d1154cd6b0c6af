"""A job's copy of the few dataset blobs that restoring and exporting its versions read.

They are packed, so that no read of a training step finds them: a leader that read them during an
outage of the dataset's store would take the workers' reports of that outage for lies.
"""

from collections.abc import Callable
from functools import cache
from pathlib import Path

import msgspec
from msgspec.structs import replace

from gradcode.common.hashing import Buffer
from gradcode.jobs.inputs import run_trial_export
from gradcode.schema.job import JobInputs, JobSpec
from gradcode.schema.task import BlobReader
from gradcode.stores.blobs import MAX_BLOB_SIZE, open_input_reader, read_chunks, write_chunks
from gradcode.tasks.registry import create_task, list_blobs


def add_export_archive(spec: JobSpec, work_directory: Path) -> JobSpec:
    """Write the archive to work_directory, which holds the job's own blobs."""
    if spec.inputs.dataset_location is None:
        return spec
    read_blob = open_input_reader(replace(spec.inputs, location=str(work_directory)))
    data = _encode_archive(
        spec, read_blob, lambda digest: (work_directory / "blobs" / digest).exists(), work_directory
    )
    chunks = tuple(write_chunks(str(work_directory), data))
    return replace(spec, inputs=replace(spec.inputs, export_archive=chunks))


def create_archive_chunks(
    spec: JobSpec, read_blob: BlobReader, work_directory: Path
) -> list[bytes]:
    """Return the archive of a job that is stored without one, as the blobs to store."""
    uploaded_digests = {spec.inputs.manifest}.union(*list_blobs(spec.inputs, read_blob))
    data = _encode_archive(spec, read_blob, uploaded_digests.__contains__, work_directory)
    return [data[offset : offset + MAX_BLOB_SIZE] for offset in range(0, len(data), MAX_BLOB_SIZE)]


def _encode_archive(
    spec: JobSpec, read_blob: BlobReader, is_job_blob: Callable[[str], bool], work_directory: Path
) -> bytes:
    blobs: dict[str, Buffer] = {}

    def record_read(digest: str) -> Buffer:
        data = read_blob(digest)
        if not is_job_blob(digest):
            blobs[digest] = data
        return data

    task = create_task(spec, record_read)
    task.load_batch(1, 0)  # The state of version 0 depends on its gradient.
    run_trial_export(task, work_directory)
    return msgspec.msgpack.encode(blobs, order="sorted")


def open_export_reader(inputs: JobInputs, read_blob: BlobReader) -> BlobReader:
    """Return a reader that tries the archive of inputs before read_blob."""

    @cache
    def load_archive() -> dict[str, bytes]:
        data = read_chunks(read_blob, list(inputs.export_archive))
        return msgspec.msgpack.decode(data, type=dict[str, bytes]) if data else {}

    return lambda digest: load_archive().get(digest) or read_blob(digest)
