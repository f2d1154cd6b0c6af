"""Lookup of a job's input blobs, which are at the job's locations or on the coordinators."""

from contextlib import suppress

from gradcode.data.blobs import open_input_reader
from gradcode.hashing import Buffer
from gradcode.job import JobInputs
from gradcode.tasks.base import BlobReader


def read_job_blob(read_cluster_blob: BlobReader, inputs: JobInputs, digest: str) -> Buffer:
    """The locations come first, because a miss on the coordinators waits for all three."""
    try:
        return open_input_reader(inputs)(digest)
    except OSError:
        with suppress(KeyError):
            return read_cluster_blob(digest)
        raise
