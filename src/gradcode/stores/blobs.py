"""Content-addressed blobs at LOCATION/blobs/DIGEST, in a directory or at an fsspec URL."""

import errno
import math
import re
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from http import HTTPStatus
from pathlib import Path
from typing import Any, TypeVar

from gradcode.common.atomic_files import write_atomically
from gradcode.common.hashing import Buffer, compute_digest
from gradcode.errors import InputError, StoreUnavailable
from gradcode.redaction import MASK, redact_log_records, redact_text
from gradcode.schema.job import JobInputs
from gradcode.schema.task import BlobReader

MAX_BLOB_SIZE = 8 << 20
BLOB_TIMEOUT_SECONDS = 30
RETRY_DELAYS_SECONDS = (0.0, 0.05)  # An object store fails single requests in normal operation.
MAX_RETRIED_READ_SECONDS = 3.0  # A slower failure includes the retries of the store's client.
OBJECT_STORE_SCHEMES = ("s3", "s3a", "gs", "gcs")
MIN_RENEWAL_INTERVAL_SECONDS = 1.0
PROTECTED_SUFFIX = ".protected"  # Of the copy of a blob that a stalled prune may still delete.
_DIGEST_PATTERN = re.compile("[0-9a-f]{64}")
_renewal_times: dict[type, float] = {}  # By the class of a file system.

Result = TypeVar("Result")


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
    from fsspec.implementations.local import LocalFileSystem, make_path_posix

    if "://" not in location:  # url_to_fs would split it at "::", as a chain of URLs.
        return LocalFileSystem(), make_path_posix(location).rstrip("/")
    _check_user_information(location)
    redact_log_records()
    try:
        filesystem, path = url_to_fs(location)
    except (ImportError, ValueError) as error:
        raise InputError(f"cannot open {location}: {error}") from error
    return filesystem, path.rstrip("/")


@contextmanager
def convert_to_store_error(path: str) -> Iterator[None]:
    """Raise StoreUnavailable for a failed storage call, unless the path itself is wrong."""
    try:
        with convert_to_os_error(path):
            yield
    except OSError as error:
        if isinstance(error, StoreUnavailable) or is_path_error(error):
            raise
        cause = str(error).removeprefix(f"{redact_text(path)}: ")
        raise StoreUnavailable(f"cannot read {path}: {cause}") from error


def is_path_error(error: OSError) -> bool:
    is_absent = isinstance(error, FileNotFoundError | NotADirectoryError | IsADirectoryError)
    return is_absent or error.errno in (errno.ELOOP, errno.ENAMETOOLONG)


def _may_be_absent(error: OSError, location: str) -> bool:
    """S3 answers a missing key with AccessDenied, unless the policy allows s3:ListBucket."""
    response = getattr(error.__cause__, "response", None)  # Of botocore.
    code = response.get("Error", {}).get("Code") if isinstance(response, dict) else "403"
    is_denied = isinstance(error, PermissionError) and code in ("AccessDenied", "403")
    return is_denied and is_remote_location(location)


def _hides_absent_files(location: str, relative_path: str) -> bool:
    """Return whether the store also denies a file beside relative_path that does not exist."""
    try:
        call_store(location, f"{relative_path}.absent", lambda store, path: store.cat_file(path))
    except OSError as error:
        return _may_be_absent(error, location)
    return False


def call_store(
    location: str, relative_path: str, operation: Callable[[Any, str], Result]
) -> Result:
    """Return operation(filesystem, path), or raise OSError.

    fsspec caches a file system with the credentials that it first loaded. After a failure the
    operation is repeated on a new one, which loads them again.
    """

    def run_operation() -> Result:
        filesystem, root = open_location(location)
        with convert_to_os_error(path := f"{root}/{relative_path}"):
            return operation(filesystem, path)

    try:
        return run_operation()
    except OSError as error:
        has_credentials = is_remote_location(location) and not is_http_url(location)
        is_overloaded = isinstance(error, TimeoutError) or error.errno == errno.EBUSY
        if not has_credentials or is_overloaded or is_path_error(error):
            raise
        filesystem_type, now = type(open_location(location)[0]), time.monotonic()
        if now - _renewal_times.get(filesystem_type, -math.inf) >= MIN_RENEWAL_INTERVAL_SECONDS:
            _renewal_times[filesystem_type] = now
            filesystem_type.clear_instance_cache()
    return run_operation()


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


def is_listable_directory(location: str) -> bool:
    """Return False also if the policy of an object store allows reads but no listing."""
    filesystem, root = open_location(location)
    try:
        return bool(filesystem.isdir(root))
    except PermissionError as error:
        if _may_be_absent(error, location):
            return False
        raise


def _read_blob_file(filesystem: Any, path: str) -> bytes:
    options = {"timeout": BLOB_TIMEOUT_SECONDS} if filesystem.async_impl else {}
    data: bytes = filesystem.cat_file(path, start=0, end=MAX_BLOB_SIZE, **options)
    return data


def _read_blob_or_copy(location: str, digest: str) -> bytes:
    try:
        return call_store(location, f"blobs/{digest}", _read_blob_file)
    except OSError as error:
        if isinstance(error, FileNotFoundError) or _may_be_absent(error, location):
            with suppress(FileNotFoundError, PermissionError):
                return call_store(location, f"blobs/{digest}{PROTECTED_SUFFIX}", _read_blob_file)
        raise


def open_blob_reader(location: str) -> BlobReader:
    """Return a reader that raises FileNotFoundError for a missing blob, OSError for a bad one."""

    def read_blob(digest: str) -> bytes:
        if not _DIGEST_PATTERN.fullmatch(digest):
            raise FileNotFoundError(f"{digest!r} is not a blob digest")
        data = _read_blob_or_copy(location, digest)
        if compute_digest(data) != digest:
            raise OSError(redact_text(f"blob {location}/blobs/{digest} does not match its digest"))
        return data

    def read_with_retries(digest: str) -> bytes:
        deadline = time.monotonic() + MAX_RETRIED_READ_SECONDS
        for delay in RETRY_DELAYS_SECONDS:
            try:
                return read_blob(digest)
            except (FileNotFoundError, PermissionError, TimeoutError):
                raise
            except OSError:
                if time.monotonic() > deadline:
                    raise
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
        call_store(location, relative_path, lambda store, key: store.pipe_file(key, bytes(data)))


def write_blob(location: str, data: Buffer) -> str:
    """Store data under its digest and return the digest."""
    size = memoryview(data).nbytes
    if size > MAX_BLOB_SIZE:
        raise ValueError(f"blob of {size} bytes exceeds MAX_BLOB_SIZE = {MAX_BLOB_SIZE}")
    digest = compute_digest(data)
    write_file(location, f"blobs/{digest}", data)
    return digest


def list_blob_digests(location: str) -> set[str]:
    filesystem, root = open_location(location)
    with convert_to_os_error(location):
        filesystem.invalidate_cache()
        names = (path.rpartition("/")[2] for path in filesystem.ls(f"{root}/blobs", detail=False))
        return set(filter(_DIGEST_PATTERN.fullmatch, names))


def delete_blobs(location: str, digests: Iterable[str]) -> None:
    filesystem, root = open_location(location)
    with convert_to_os_error(location):
        filesystem.rm([f"{root}/blobs/{digest}" for digest in digests])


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


def read_file(location: str, relative_path: str, is_expected: bool = False) -> bytes | None:
    """Return the content of a file under location, or None if there is no such file.

    A store that denies access to absent files does not tell whether the file exists. That gives
    None as well, unless is_expected. Set it wherever None would be reported as bad input.
    """
    try:
        data: bytes = call_store(location, relative_path, lambda store, path: store.cat_file(path))
    except (FileNotFoundError, NotADirectoryError):
        return None
    except OSError as error:
        may_be_absent = not is_expected and _may_be_absent(error, location)
        if may_be_absent and _hides_absent_files(location, relative_path):
            return None
        error_type = InputError if is_path_error(error) else StoreUnavailable
        raise error_type(f"cannot read {relative_path} at {location}: {error}") from error
    return data


def find_file(directories: Sequence[str], name: str) -> tuple[str, bytes] | None:
    """Return the first of directories that has the file name, and the content of that file."""
    for is_expected in (False, True):
        for directory in directories:
            if (data := read_file(directory, name, is_expected)) is not None:
                return directory, data
    return None
