"""Lookup of a job's input blobs on an operator's machine."""

from contextlib import suppress
from pathlib import Path

from gradcode.data.blobs import open_blob_reader, open_input_reader
from gradcode.errors import GradcodeError
from gradcode.hashing import Buffer, compute_digest
from gradcode.job import JobInputs
from gradcode.tasks.base import BlobReader


def read_job_blob(
    read_cluster_blob: BlobReader, inputs_directory: Path | None, inputs: JobInputs, digest: str
) -> Buffer:
    """Return a blob from a run's inputs_directory, the coordinators, or the job's locations.

    inputs_directory comes first because a run's inputs.location is a relative path.
    """
    if inputs_directory is not None:
        with suppress(FileNotFoundError):
            return open_blob_reader(str(inputs_directory))(digest)
    try:
        data = read_cluster_blob(digest)
    except KeyError:
        return open_input_reader(inputs)(digest)
    if compute_digest(data) != digest:
        raise GradcodeError(f"the coordinators' blob {digest} does not match its digest")
    return data
