"""Content-addressed blobs at LOCATION/blobs/DIGEST, in a directory or at an fsspec URL."""

import base64
import errno
import hashlib
import math
import re
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import Any, TypeVar

from gradcode.common.atomic_files import write_atomically
from gradcode.common.hashing import Buffer, compute_digest
from gradcode.errors import InputError, StoreUnavailable
from gradcode.redaction import MASK, redact_log_records, redact_text
from gradcode.schema.job import JobInputs
from gradcode.schema.task import BlobReader
from gradcode.stores.remote_requests import (
    NO_CACHE_HEADERS,
    create_http_options,
    merge_headers,
    read_s3_object,
    send_http_request,
)
from gradcode.stores.responses import UnexpectedResponse, register_s3_checks

MAX_BLOB_SIZE = 8 << 20
BLOB_TIMEOUT_SECONDS = 30
RETRY_DELAYS_SECONDS = (0.0, 0.05)  # An object store fails single requests in normal operation.
READ_BACK_DELAYS_SECONDS = (0.1, 0.5)  # For a replica that lags.
MAX_RETRIED_READ_SECONDS = 3.0  # A slower failure includes the retries of the store's client.
OBJECT_STORE_SCHEMES = ("s3", "s3a", "gs", "gcs")
MIN_RENEWAL_INTERVAL_SECONDS = 1.0
DELETE_THREAD_COUNT = 16
MAX_PUT_SIZE = 5 << 30  # Of S3. The parts of a multipart upload would have no Content-MD5.
MAX_BUFFERED_UPLOAD_SIZE = 128 << 20
PROTECTED_SUFFIX = ".protected"  # Of the copy of a blob that a stalled prune may still delete.
_DIGEST_PATTERN = re.compile("[0-9a-f]{64}")
_renewal_times: dict[type, float] = {}  # By the class of a file system.

Result = TypeVar("Result")


class ReadDenied(StoreUnavailable):
    """The store answered 403, which does not tell whether the file exists."""


def is_http_url(location: str) -> bool:
    return location.startswith(("http://", "https://"))


def is_s3_url(location: str) -> bool:
    return location.startswith(("s3://", "s3a://"))


def has_conditional_put(location: str) -> bool:
    return is_http_url(location) or is_s3_url(location)


@contextmanager
def convert_to_os_error(path: str) -> Iterator[None]:
    """Raise OSError for a failed storage call; each fsspec backend has its own exceptions."""
    try:
        yield
    except TimeoutError:
        raise TimeoutError(redact_text(f"{path}: the request timed out")) from None
    except UnexpectedResponse as error:
        raise OSError(redact_text(f"{path}: {error}")) from None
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
        filesystem, path = url_to_fs(
            location, **create_http_options() if is_http_url(location) else {}
        )
    except (ImportError, ValueError) as error:
        raise InputError(f"cannot open {location}: {error}") from error
    if is_s3_url(location):
        with convert_to_store_error(location):
            register_s3_checks(filesystem.s3)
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


def _get_http_status(error: Exception) -> int | None:
    response = getattr(error.__cause__, "response", None) or {}  # Of botocore.
    return response.get("ResponseMetadata", {}).get(
        "HTTPStatusCode", getattr(error, "status", None)
    )


def _check_stored_data(location: str, relative_path: str, data: bytes) -> None:
    """A gateway in front of an HTTP store may confirm a PUT that it has not forwarded."""
    for delay in (0.0, *READ_BACK_DELAYS_SECONDS):
        time.sleep(delay)
        if read_file(location, relative_path) == data:
            return
    raise StoreUnavailable(f"{location} confirmed a PUT of {relative_path}, but does not serve it")


def put_object(
    location: str, relative_path: str, data: bytes, condition: dict[str, str] | None = None
) -> bool:
    """Send a PUT to S3 or an HTTP server. Return False if it rejects the headers in condition.

    Without Content-MD5, SeaweedFS stores an empty object if the connection ends before the body.
    """
    checksum = base64.b64encode(hashlib.md5(data, usedforsecurity=False).digest()).decode()
    headers = {"Content-MD5": checksum, **(condition or {})}

    def send_request(filesystem: Any, path: str) -> bool:
        try:
            if is_http_url(location):
                send_http_request(filesystem, "PUT", path, headers, data)
            else:
                parameters = {name.replace("-", ""): value for name, value in headers.items()}
                filesystem.pipe_file(path, data, chunksize=MAX_PUT_SIZE, **parameters)
        except Exception as error:
            # S3 answers 409 to a conditional write that races with another write.
            rejections = (HTTPStatus.PRECONDITION_FAILED, HTTPStatus.CONFLICT)
            if condition and _get_http_status(error) in rejections:
                return False
            raise
        return True

    is_accepted = call_store(location, relative_path, send_request)
    if is_accepted and is_http_url(location):
        _check_stored_data(location, relative_path, data)
    return is_accepted


def write_file(location: str, relative_path: str, data: Buffer) -> None:
    """Write a durable file that readers see either whole or not at all."""
    from fsspec.implementations.local import LocalFileSystem

    filesystem, root = open_location(location)
    if isinstance(filesystem, LocalFileSystem):
        write_atomically(Path(f"{root}/{relative_path}"), data)
    elif has_conditional_put(location):
        put_object(location, relative_path, bytes(data))
    else:
        call_store(location, relative_path, lambda store, key: store.pipe_file(key, bytes(data)))


def upload_file(path: Path, url: str) -> None:
    """Copy a local file to url, in bounded memory. See put_object for the checksum.

    The file is not read back, because a signed URL may allow only the PUT.
    """
    (location, _, name), size = url.rpartition("/"), path.stat().st_size
    if is_http_url(url):
        with path.open("rb") as file:
            digest = hashlib.file_digest(file, partial(hashlib.md5, usedforsecurity=False)).digest()
            headers = {
                "Content-Length": str(size),
                "Content-MD5": base64.b64encode(digest).decode(),
            }
            file.seek(0)
            call_store(
                location,
                name,
                lambda store, key: send_http_request(store, "PUT", key, headers, file),
            )
    elif size <= MAX_BUFFERED_UPLOAD_SIZE:
        write_file(location, name, path.read_bytes())
    else:
        call_store(location, name, lambda store, key: store.put_file(str(path), key))


def write_immutable_file(location: str, relative_path: str, data: Buffer) -> None:
    """As write_file, but a remote file that exists is replaced only if it differs from data."""
    if is_remote_location(location):
        data, condition = bytes(data), {"If-None-Match": "*"}
        if has_conditional_put(location) and put_object(location, relative_path, data, condition):
            return
        if read_file(location, relative_path) == data:
            return
    write_file(location, relative_path, data)


def write_blob(location: str, data: Buffer) -> str:
    """Store data under its digest and return the digest."""
    size = memoryview(data).nbytes
    if size > MAX_BLOB_SIZE:
        raise ValueError(f"blob of {size} bytes exceeds MAX_BLOB_SIZE = {MAX_BLOB_SIZE}")
    digest = compute_digest(data)
    write_immutable_file(location, f"blobs/{digest}", data)
    return digest


def list_blob_digests(location: str) -> set[str]:
    filesystem, root = open_location(location)
    with convert_to_os_error(location):
        filesystem.invalidate_cache()
        names = (path.rpartition("/")[2] for path in filesystem.ls(f"{root}/blobs", detail=False))
        return set(filter(_DIGEST_PATTERN.fullmatch, names))


def delete_file(location: str, relative_path: str) -> None:
    def send_request(filesystem: Any, path: str) -> None:
        if is_http_url(location):
            send_http_request(filesystem, "DELETE", path, {})
        else:
            filesystem.rm_file(path)  # fsspec's rm would expand wildcards in location.

    with suppress(FileNotFoundError):
        call_store(location, relative_path, send_request)


def delete_files(location: str, relative_paths: Iterable[str]) -> None:
    with ThreadPoolExecutor(DELETE_THREAD_COUNT if is_remote_location(location) else 1) as executor:
        list(executor.map(partial(delete_file, location), relative_paths))


def delete_blobs(location: str, digests: Iterable[str]) -> None:
    delete_files(location, (f"blobs/{digest}" for digest in digests))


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
    """Return the content of a file under location, or None if the store reports it absent."""

    def send_request(filesystem: Any, path: str) -> bytes:
        if not is_http_url(location):
            return bytes(filesystem.cat_file(path))
        return bytes(filesystem.cat_file(path, headers=merge_headers(filesystem, NO_CACHE_HEADERS)))

    return _read_existing_file(location, relative_path, send_request)


def read_file_with_etag(location: str, relative_path: str) -> tuple[bytes, str] | None:
    """As read_file, on S3 or over HTTP. The ETag is that of the same response, even a stale one."""

    def send_request(filesystem: Any, path: str) -> tuple[bytes, str]:
        if is_http_url(location):
            return send_http_request(filesystem, "GET", path, NO_CACHE_HEADERS)
        return read_s3_object(filesystem, path)

    return _read_existing_file(location, relative_path, send_request)


def _read_existing_file(
    location: str, relative_path: str, operation: Callable[[Any, str], Result]
) -> Result | None:
    try:
        return call_store(location, relative_path, operation)
    except (FileNotFoundError, NotADirectoryError):
        return None
    except OSError as error:
        message = f"cannot read {relative_path} at {location}: {error}"
        if _may_be_absent(error, location):
            raise ReadDenied(
                f"{message}. For an absent file the store must answer 404, which on S3 needs the "
                "permission s3:ListBucket"
            ) from error
        raise (InputError if is_path_error(error) else StoreUnavailable)(message) from error


def is_readable_file(location: str) -> bool:
    filesystem, path = open_location(location)
    return not location.endswith("/") and bool(filesystem.isfile(path))


def find_file(directories: Sequence[str], name: str) -> tuple[str, bytes] | None:
    """Return the one of directories that has the file name, and the content of that file."""
    denial = None
    for directory in directories:
        try:
            if (data := read_file(directory, name)) is not None:
                return directory, data
        except ReadDenied as error:
            denial = denial or error
    if denial:
        raise denial
    return None
