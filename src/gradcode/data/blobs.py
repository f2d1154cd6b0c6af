"""Content-addressed blobs at LOCATION/blobs/DIGEST, in a directory or at an fsspec URL."""

import re
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http import HTTPStatus
from pathlib import Path
from typing import Any

from gradcode.common.atomic_files import write_atomically
from gradcode.common.hashing import Buffer, compute_digest
from gradcode.errors import InputError, StoreUnavailable
from gradcode.redaction import MASK, redact_text
from gradcode.schema.job import JobInputs
from gradcode.schema.task import BlobReader

MAX_BLOB_SIZE = 8 << 20
BLOB_TIMEOUT_SECONDS = 30
RETRY_DELAYS_SECONDS = (0.0, 0.05)  # An object store fails single requests in normal operation.
OBJECT_STORE_SCHEMES = ("s3", "s3a", "gs", "gcs")
_DIGEST_PATTERN = re.compile("[0-9a-f]{64}")


def is_http_url(location: str) -> bool:
    return location.startswith(("http://", "https://"))


@contextmanager
def convert_to_os_error(path: str) -> Iterator[None]:
    """Raise OSError for a failed storage call; each fsspec backend has its own exceptions."""
    try:
        yield
    except TimeoutError:
        raise TimeoutError(redact_text(f"{path}: the request timed out")) from None
    except OSError:
        raise
    except Exception as error:
        status = getattr(error, "status", None)
        cause = f"HTTP status {status}" if status else f"{type(error).__name__}: {error}"
        error_type = PermissionError if status == HTTPStatus.FORBIDDEN else OSError
        raise error_type(redact_text(f"{path}: {cause}")) from None


def open_location(location: str) -> tuple[Any, str]:
    """Return the fsspec file system of a path or URL, and the path within it."""
    from fsspec.core import url_to_fs

    _check_user_information(location)
    try:
        filesystem, path = url_to_fs(location)
    except (ImportError, ValueError) as error:
        raise InputError(f"cannot open {location}: {error}") from error
    return filesystem, path.rstrip("/")


def _check_user_information(location: str) -> None:
    """Refuse credentials that a backend would treat as a host or a path, and then print."""
    scheme, _, remainder = location.rpartition("::")[2].partition("://")
    if f"://{MASK}@" not in redact_text(location):
        return
    user_information = re.split("[/?#]", remainder)[0].rpartition("@")[0]
    if not user_information:
        raise InputError(f"{location}: percent-encode '/', '?' and '#' in the password")
    if ":" in user_information and scheme in OBJECT_STORE_SCHEMES:
        raise InputError(f"{location}: {scheme}:// takes its credentials from the environment")


def is_remote_location(location: str) -> bool:
    return "://" in location and not location.startswith("file://")


def has_remote_dataset(inputs: JobInputs) -> bool:
    return is_remote_location(inputs.dataset_location or inputs.location)


def is_listable_directory(filesystem: Any, path: str) -> bool:
    """Return False also if the policy of an object store allows reads but no listing."""
    try:
        return bool(filesystem.isdir(path))
    except PermissionError:
        return False


def _read_object(filesystem: Any, path: str, **options: int) -> bytes:
    """Return the content of path. Raise FileNotFoundError if it may be absent, else OSError."""
    try:
        with convert_to_os_error(path):
            data: bytes = filesystem.cat_file(path, **options)
    except PermissionError as error:
        if getattr(filesystem, "local_file", False):
            raise
        # S3 answers 403 for a missing key unless the policy also allows s3:ListBucket.
        raise FileNotFoundError(redact_text(f"{path} is absent or forbidden: {error}")) from None
    return data


def open_blob_reader(location: str) -> BlobReader:
    """Return a reader that raises FileNotFoundError for a missing blob, OSError for a bad one."""

    def read_blob(digest: str) -> bytes:
        if not _DIGEST_PATTERN.fullmatch(digest):
            raise FileNotFoundError(f"{digest!r} is not a blob digest")
        filesystem, root = open_location(location)
        path = f"{root}/blobs/{digest}"
        options = {"timeout": BLOB_TIMEOUT_SECONDS} if filesystem.async_impl else {}
        data = _read_object(filesystem, path, start=0, end=MAX_BLOB_SIZE, **options)
        if compute_digest(data) != digest:
            raise OSError(redact_text(f"blob {path} does not match its digest"))
        return data

    def read_with_retries(digest: str) -> bytes:
        for delay in RETRY_DELAYS_SECONDS:
            try:
                return read_blob(digest)
            except (FileNotFoundError, TimeoutError):
                raise
            except OSError:
                time.sleep(delay)
        return read_blob(digest)

    return read_with_retries if is_remote_location(location) else read_blob


def open_input_reader(inputs: JobInputs) -> BlobReader:
    """Return a reader of a job's blobs that tries inputs.location, then inputs.dataset_location."""
    read_job_blob = open_blob_reader(inputs.location)
    if inputs.dataset_location is None:
        return read_job_blob
    read_dataset_blob = open_blob_reader(inputs.dataset_location)

    def read_blob(digest: str) -> Buffer:
        with suppress(OSError):
            return read_job_blob(digest)
        return read_dataset_blob(digest)

    return read_blob


def create_store_error(inputs: JobInputs, error: OSError) -> StoreUnavailable:
    location = inputs.dataset_location or inputs.location
    return StoreUnavailable(
        f"cannot read the job's inputs at {location}: {type(error).__name__}: {error}"
    )


def write_file(location: str, relative_path: str, data: Buffer) -> None:
    """Write a durable file that readers see either whole or not at all."""
    from fsspec.implementations.local import LocalFileSystem

    filesystem, root = open_location(location)
    path = f"{root}/{relative_path}"
    if isinstance(filesystem, LocalFileSystem):
        write_atomically(Path(path), data)
    else:  # An object store's PUT is atomic.
        with convert_to_os_error(path):
            filesystem.pipe_file(path, bytes(data))


def write_blob(location: str, data: Buffer) -> str:
    """Store data under its digest and return the digest."""
    size = memoryview(data).nbytes
    if size > MAX_BLOB_SIZE:
        raise ValueError(f"blob of {size} bytes exceeds MAX_BLOB_SIZE = {MAX_BLOB_SIZE}")
    digest = compute_digest(data)
    write_file(location, f"blobs/{digest}", data)
    return digest


def prune_blobs(location: str, kept_digests: set[str]) -> int:
    """Delete every blob at location but kept_digests, and return how many were deleted."""
    filesystem, root = open_location(location)
    with convert_to_os_error(location):
        filesystem.invalidate_cache()
        names = (path.rpartition("/")[2] for path in filesystem.ls(f"{root}/blobs", detail=False))
        digests = set(filter(_DIGEST_PATTERN.fullmatch, names)) - kept_digests
        if digests:
            filesystem.rm([f"{root}/blobs/{digest}" for digest in digests])
    return len(digests)


def write_chunks(location: str, data: Buffer) -> list[str]:
    """Store data of any size as consecutive blobs and return their digests."""
    view = memoryview(data).cast("B")
    return [
        write_blob(location, view[start : start + MAX_BLOB_SIZE])
        for start in range(0, len(view), MAX_BLOB_SIZE)
    ]


def read_chunks(read_blob: BlobReader, digests: list[str]) -> bytes:
    """Return the data that write_chunks stored."""
    return b"".join(map(read_blob, digests))


def read_file(location: str, relative_path: str) -> bytes | None:
    """Return the content of a file under location, or None if there is no such file."""
    filesystem, root = open_location(location)
    try:
        return _read_object(filesystem, f"{root}/{relative_path}")
    except (FileNotFoundError, NotADirectoryError):
        return None
    except OSError as error:
        error_type = StoreUnavailable if is_remote_location(location) else InputError
        raise error_type(f"cannot read {location}: {error}") from error
