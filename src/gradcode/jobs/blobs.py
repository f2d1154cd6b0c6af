"""Lookup of a job's input blobs, which are at the job's locations or on the coordinators."""

import threading
import time
from concurrent.futures import Future, wait
from contextlib import suppress

from msgspec.structs import replace

from gradcode.common.hashing import Buffer
from gradcode.schema.job import JobInputs
from gradcode.schema.task import BlobReader
from gradcode.stores.blobs import create_store_error, has_remote_dataset, open_input_reader

MIN_STORE_TIMEOUT_SECONDS = 2.0


def start_read(read_blob: BlobReader, digest: str) -> Future[Buffer]:
    """Read in a thread that does not delay the process's exit."""
    future: Future[Buffer] = Future()

    def run_read() -> None:
        try:
            future.set_result(read_blob(digest))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_read, daemon=True).start()
    return future


def _read_with_timeout(read_blob: BlobReader, digest: str, timeout: float) -> Buffer:
    future = start_read(read_blob, digest)
    if not wait([future], min(timeout, threading.TIMEOUT_MAX / 2)).done:
        raise TimeoutError(f"no answer in the {timeout:.1f} s that training.deadline leaves")
    return future.result()


def read_job_blob(
    read_cluster_blob: BlobReader,
    inputs: JobInputs,
    digest: str,
    store_deadline: float | None = None,
) -> Buffer:
    """The locations come first, because a miss on the coordinators waits for all three.

    A read from a URL fails at the Unix time store_deadline, but not within
    MIN_STORE_TIMEOUT_SECONDS.
    """
    if digest in (inputs.manifest, *inputs.export_archive):  # The dataset's store may hang.
        inputs = replace(inputs, dataset_location=None)
    try:
        if store_deadline and has_remote_dataset(inputs):
            timeout = max(store_deadline - time.time(), MIN_STORE_TIMEOUT_SECONDS)
            return _read_with_timeout(open_input_reader(inputs), digest, timeout)
        return open_input_reader(inputs)(digest)
    except OSError as error:
        with suppress(KeyError):
            return read_cluster_blob(digest)
        raise create_store_error(inputs, error) from error
