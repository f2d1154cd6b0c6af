"""Lists and opens the CSV and Parquet files of a file, an archive, a directory or a URL."""

import csv
import io
import logging
import os
import re
import zipfile
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from lzma import LZMAError
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import pyarrow as pa
from msgspec import Struct
from msgspec.structs import replace

from gradcode.common.hashing import compute_joint_digest
from gradcode.dataset.manifest import POINTER_FILE
from gradcode.errors import InputError, MalformedTableError, StoreUnavailable
from gradcode.redaction import MASK, redact_text
from gradcode.schema.config import DataConfig
from gradcode.stores.blobs import (
    PROTECTED_SUFFIX,
    convert_to_store_error,
    is_http_url,
    is_listable_directory,
    is_path_error,
    is_remote_location,
    open_location,
)
from gradcode.tables.csv_files import iterate_csv_splits, read_csv_header
from gradcode.tables.hadoop_checksums import get_checksum_path, verify_checksums
from gradcode.tables.parquet_files import iterate_parquet_splits, read_parquet_header
from gradcode.tables.table_columns import SplitReader, TableBatch, find_column, list_columns
from gradcode.tables.table_logs import (
    check_databricks_commits,
    check_transaction_logs,
    iterate_log_directories,
)
from gradcode.tables.xz_streams import XzReader

logger = logging.getLogger("gradcode.data")
HTTP_IDLE_TIMEOUT_SECONDS = 300
DOWNLOAD_THREAD_COUNT = 4
URL_LIST_SUFFIX = ".urls"
HIVE_NULL = "__HIVE_DEFAULT_PARTITION__"
_CODECS = {"gz": "gzip", "gzip": "gzip", "bz2": "bz2", "zst": "zstd", "lz4": "lz4"}
_VERSION_KEYS = ("size", "mtime", "ino", "ETag", "etag")  # Of fsspec's info.
_ZIP_ENCRYPTION_FLAG = 0x1
_HIDDEN_NAME = re.compile(r"(^|/)(?!\.\.?/)[._]")
_DATASET_FILE = re.compile(
    rf"/({re.escape(POINTER_FILE)}|blobs/[0-9a-f]{{64}}({re.escape(PROTECTED_SUFFIX)})?"
    r"|parts/(scan|write)-\d+-of-\d+)$"
)
_DOCUMENT_NAME = re.compile(r"(/(readme|license)(\.txt)?|\.(md|toml|ya?ml|crc))$", re.IGNORECASE)


class TableFile(Struct, frozen=True):
    name: str  # For messages: a path or URL without secrets, and the member of an archive.
    location: str  # Selects the file system, which a forked process must open again.
    path: str
    member: str | None = None
    has_checksum_file: bool = False
    table_name: str = ""  # The start of name that is the table's own path.
    other_encoding: str | None = None  # Applies if the file is not UTF-8.
    earlier_time_format: str | None = None  # Of the data that the table continues.

    @property
    def plain_name(self) -> str:
        """The name without the query string and the percent-encoding of an HTTP URL."""
        name = self.name.replace(f"?{MASK}", "")
        if not is_http_url(name):
            return name
        # _parse_partitions decodes a literal NAME=VALUE; the URL has escaped Hive's "%" again.
        return "/".join(
            part.replace("%25", "%") if "=" in part else unquote(part) for part in name.split("/")
        )

    @property
    def partitions(self) -> dict[str, str | None]:
        return _parse_partitions(self.plain_name)

    @property
    def absolute_name(self) -> str:
        has_scheme = "://" in self.name or not is_remote_location(self.location)
        return ("" if has_scheme else f"{self.location.partition('://')[0]}://") + self.plain_name


class _StoreStream(io.RawIOBase):
    """Raises StoreUnavailable for a failed read, which would look like the error of a decoder."""

    def __init__(self, stream: Any, name: str) -> None:
        self._stream, self._name = stream, name

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        with convert_to_store_error(self._name):
            self._stream.seek(offset, whence)
            return int(self._stream.tell())

    def readinto(self, buffer: Any) -> int:
        with convert_to_store_error(self._name):
            data = self._stream.read(len(buffer))
        buffer[: len(data)] = data
        return len(data)


@contextmanager
def _convert_read_errors(name: str, config: DataConfig) -> Iterator[None]:
    try:
        yield
    except StoreUnavailable:
        raise
    except FileNotFoundError as error:
        raise InputError(f"{name} does not exist") from error
    except (UnicodeError, LookupError) as error:
        raise InputError(
            f"{name} is neither Parquet nor text in data.encoding = {config.encoding!r}; set "
            f'data.encoding, such as "cp1252" or "utf-16" ({error})'
        ) from error
    except (OSError, EOFError, csv.Error, pa.ArrowException) as error:
        # A decoder reports malformed content as an OSError without an errno.
        if isinstance(error, OSError) and error.errno and not is_path_error(error):
            raise StoreUnavailable(f"cannot read {name}: {error}") from error
        is_decoder_error = type(error) in (OSError, EOFError) and not getattr(error, "errno", None)
        error_type = MalformedTableError if is_decoder_error else InputError
        raise error_type(f"cannot read {name}: {error}") from error
    except (zipfile.BadZipFile, zlib.error, LZMAError, NotImplementedError) as error:
        raise MalformedTableError(f"cannot decompress {name}: {error}") from error


def _discover_files(filesystem: Any, root: str) -> list[str]:
    """Return the files below root, except names that start with "." or "_"."""
    import pyarrow.dataset

    is_local = getattr(filesystem, "local_file", False)
    dataset = pyarrow.dataset.dataset(
        root, pa.schema([]), "csv", filesystem=None if is_local else filesystem
    )
    return sorted(dataset.files)


def _identify_local_file(path: str) -> tuple[str, object]:
    """Return the real directory of path, and a key of its file."""
    info = os.stat(path)  # Without hard links, a file system's inode numbers may repeat.
    key = (info.st_dev, info.st_ino) if info.st_nlink > 1 else os.path.realpath(path)
    return os.path.realpath(os.path.dirname(path)), key


def _drop_linked_paths(paths: list[str], config: DataConfig) -> list[str]:
    """Keep one of the paths to each file, or one for each partition that links to it."""
    partitions = {path: _parse_partitions(path) for path in paths}
    identities = {path: _identify_local_file(path) for path in paths}

    def is_other_partition(path: str, other_path: str) -> bool:
        others = partitions[other_path]
        names = [name for name, text in partitions[path].items() if others.get(name, text) != text]
        if identities[path][0] == identities[other_path][0]:
            # A linked directory, such as version=latest, has other rows only as a column's value.
            return any(find_column(names, name) for _, name in list_columns(config))
        return bool(names)

    kept_paths = defaultdict[object, list[str]](list)
    for path in sorted(paths, key=lambda path: -len(partitions[path])):
        links = kept_paths[identities[path][1]]
        if same_path := next((link for link in links if not is_other_partition(path, link)), None):
            logger.info("Skipped %s, which is the same file as %s.", path, same_path)
        else:
            links.append(path)
    return sorted(path for links in kept_paths.values() for path in links)


def _list_all_files(filesystem: Any, root: str) -> list[str]:
    """Return the files below root, hidden ones too, and the logs of a table that contains root."""
    if getattr(filesystem, "local_file", False):
        walk = os.walk(root, followlinks=True)
        paths = [f"{directory}/{name}" for directory, _, names in walk for name in names]
        root = os.path.realpath(root)
    else:
        paths = filesystem.find(root)
    for log_directory in iterate_log_directories(root):
        with suppress(FileNotFoundError, PermissionError):  # A policy may cover only root.
            paths += filesystem.ls(log_directory, detail=False)
    return paths


def _read_marker(filesystem: Any, path: str) -> bytes:
    with convert_to_store_error(path):
        return bytes(filesystem.cat_file(path))


def _check_symbolic_links(paths: list[str]) -> None:
    for path in paths:
        if (
            os.path.basename(path)[0] not in "._"
            and os.path.islink(path)
            and not os.path.exists(path)
        ):
            raise InputError(f"{path} is a broken symbolic link")


def _list_directory(filesystem: Any, root: str, output_location: str) -> list[str]:
    with convert_to_store_error(root):
        paths = _discover_files(filesystem, root)
    datasets = [path.rpartition("/")[0] for path in paths if path.endswith(f"/{POINTER_FILE}")]
    directories = {*datasets, open_location(output_location)[1]}
    for path in filter(_DOCUMENT_NAME.search, paths):
        logger.info("Skipped %s, which is not a table.", path)
    return [
        p
        for p in paths
        if not _DOCUMENT_NAME.search(p) and _DATASET_FILE.sub("", p) not in directories
    ]


def _is_table_name(relative_path: str) -> bool:
    return not (_HIDDEN_NAME.search(relative_path) or _DOCUMENT_NAME.search(f"/{relative_path}"))


def _check_path_encodings(root: str, paths: list[str]) -> None:
    """Arrow takes only UTF-8 paths. Python represents other bytes of a path by surrogates."""
    for path in paths:
        if re.search("[\udc80-\udcff]", path) and not _HIDDEN_NAME.search(path.removeprefix(root)):
            raise InputError(f"the path {path!a} is not UTF-8; rename it")


def _open_archive(stream: Any) -> zipfile.ZipFile:
    try:
        return zipfile.ZipFile(stream)
    except pa.ArrowInvalid as error:  # zipfile expects OSError from a seek to a negative offset.
        raise zipfile.BadZipFile("the archive is empty or truncated") from error


def _list_members(file: TableFile) -> list[TableFile]:
    with _open_file(file) as stream, _open_archive(stream) as archive:
        if any(item.flag_bits & _ZIP_ENCRYPTION_FLAG for item in archive.infolist()):
            raise MalformedTableError(f"{file.name} is encrypted; extract it with its password")
        # Some Windows tools separate directories by backslashes.
        pairs = [(member.replace("\\", "/"), member) for member in archive.namelist()]
        names, members = sorted(name for name, _ in pairs if not name.endswith("/")), dict(pairs)
        check_transaction_logs(file.name, names)
        check_databricks_commits(file.name, names, lambda name: archive.read(members[name]))
        if any(item.compress_type == zipfile.ZIP_STORED for item in archive.infolist()) and (
            name := archive.testzip()
        ):
            # From Python 3.12, a seek in an uncompressed member turns its CRC check off.
            raise zipfile.BadZipFile(f"bad CRC-32 for {name!r}")
    known_names, stored_names = Counter(names), set(members.values())
    for name in filter(_is_table_name, names):
        if known_names[name] > 1:  # A later member may replace the earlier one, or continue it.
            raise InputError(
                f"{file.name} has {known_names[name]} members named {name!r}; create it again with "
                "distinct names"
            )
    return [
        replace(
            file,
            name=f"{file.name}/{name}",
            member=members[name],
            has_checksum_file=get_checksum_path(members[name]) in stored_names,
        )
        for name in names
        if _is_table_name(name)
    ]


def _list_stored_files(location: str, config: DataConfig, output_location: str) -> list[TableFile]:
    """Return the file at location, or the files of that directory."""
    filesystem, root = open_location(location)
    filesystem.invalidate_cache()  # fsspec keeps the listings of an earlier call in this process.
    with _convert_read_errors(redact_text(location), config):
        with convert_to_store_error(location):
            paths = all_paths = [root]
            if is_directory := is_listable_directory(location):
                all_paths = _list_all_files(filesystem, root)
            else:
                with suppress(FileNotFoundError, PermissionError):  # A policy may cover only root.
                    # isfile would also return False for a failed request.
                    if filesystem.info(checksum_path := get_checksum_path(root))["type"] == "file":
                        all_paths = [root, checksum_path]
        _check_path_encodings(root, all_paths)
        if is_directory:
            check_transaction_logs(location, all_paths)
            check_databricks_commits(location, all_paths, partial(_read_marker, filesystem))
            is_local = getattr(filesystem, "local_file", False)
            _check_symbolic_links(all_paths if is_local else [])
            paths = _list_directory(filesystem, root, output_location)
            paths = _drop_linked_paths(paths, config) if is_local else paths
    known_paths = set(all_paths)
    return [
        TableFile(path, location, path, None, get_checksum_path(path) in known_paths, root)
        for path in paths
    ]


def _download_file(url: str, path: Path, config: DataConfig) -> TableFile:
    from gradcode.tables.http_tables import download_file

    with _convert_read_errors(name := redact_text(url), config):
        download_file(url, path, HTTP_IDLE_TIMEOUT_SECONDS)
    return TableFile(name, str(path), str(path), table_name=name)


def _download_listed_files(
    list_file: TableFile, location: str, config: DataConfig, download_directory: Path
) -> list[TableFile]:
    from gradcode.tables.http_tables import parse_url_list

    with _convert_read_errors(list_file.name, config), _open_file(list_file) as stream:
        urls = parse_url_list(stream.read().decode("utf-8-sig", "replace"), location)
    paths = [download_directory / str(index) for index in range(len(urls))]
    with ThreadPoolExecutor(DOWNLOAD_THREAD_COUNT) as executor:
        files = executor.map(partial(_download_file, config=config), urls, paths)
        return [replace(file, table_name="") for file in files]


def _is_url_list(location: str) -> bool:
    return location.partition("?")[0].lower().endswith(URL_LIST_SUFFIX)


def is_served_table(location: str) -> bool:
    """Return whether a remote store supplies the files of the table at location."""
    return is_remote_location(location) or _is_url_list(location)


def list_table_files(
    location: str, config: DataConfig, download_directory: Path, output_location: str
) -> list[TableFile]:
    if is_http_url(location):
        sources = [_download_file(location, download_directory / "table", config)]
    else:
        sources = _list_stored_files(location, config, output_location)
    if sources and _is_url_list(location):
        sources = _download_listed_files(sources[0], location, config, download_directory)
    files = []
    for file in sources:
        with _convert_read_errors(file.name, config):
            files += _list_members(file) if file.plain_name.lower().endswith(".zip") else [file]
    if not files:
        raise InputError(f"{location} contains no CSV file, Parquet file or prepared dataset")
    return files


@contextmanager
def _open_file(file: TableFile) -> Iterator[Any]:
    filesystem = open_location(file.location)[0]
    with ExitStack() as stack:
        with convert_to_store_error(file.name):
            if getattr(filesystem, "local_file", False):
                stream = stack.enter_context(pa.OSFile(file.path))
            else:
                stream = stack.enter_context(filesystem.open(file.path, "rb"))
                stream = io.BufferedReader(_StoreStream(stream, file.name))
        if file.member is not None:
            archive = stack.enter_context(zipfile.ZipFile(stream))
            stream = stack.enter_context(archive.open(file.member))
        yield stream


def verify_file(file: TableFile, config: DataConfig) -> None:
    """Raise InputError if file does not match the Hadoop checksum file beside it."""
    if not file.has_checksum_file:
        return
    if file.member is None:
        checksum_file = replace(file, path=get_checksum_path(file.path))
    else:
        checksum_file = replace(file, member=get_checksum_path(file.member))
    with (
        _convert_read_errors(file.name, config),
        _open_file(file) as stream,
        _open_file(checksum_file) as checksum_stream,
    ):
        verify_checksums(stream, checksum_stream, file.name)


def _decompress_stream(stream: Any, name: str) -> Any:
    suffix = name.rpartition(".")[2].lower()
    if suffix in _CODECS:
        return pa.CompressedInputStream(stream, _CODECS[suffix])
    return io.BufferedReader(XzReader(stream)) if suffix in ("xz", "lzma") else stream


def _parse_partitions(path: str) -> dict[str, str | None]:
    """Return the values of the NAME=VALUE directories in path, as text."""
    pairs = (part.partition("=") for part in path.split("/")[:-1])
    return {
        unquote(name): None if value == HIVE_NULL else unquote(value)
        for name, separator, value in pairs
        if separator
    }


def _is_utf8(file: TableFile) -> bool:
    with _open_file(file) as stream, suppress(UnicodeDecodeError):
        text = io.TextIOWrapper(_decompress_stream(stream, file.plain_name), "utf-8")
        is_wide = "\0" in text.read(2)  # UTF-16 without a byte order mark.
        while text.read(1 << 20):
            pass
        return not is_wide
    return False


def _select_encoding(file: TableFile, config: DataConfig) -> DataConfig:
    if file.other_encoding and not _is_utf8(file):
        return replace(config, encoding=file.other_encoding)
    return config


def _read_signature(stream: Any, name: str) -> bytes:
    signature = bytes(stream.read(4))
    stream.seek(0)
    if signature in (b"PK\x03\x04", b"\xd0\xcf\x11\xe0"):
        raise MalformedTableError(f"{name} is a workbook or archive; save it as CSV or Parquet")
    return signature


def read_header(file: TableFile, config: DataConfig) -> list[str]:
    """Return the names of the columns and partitions of file; none if it is empty."""
    with _convert_read_errors(file.name, config), _open_file(file) as stream:
        if _read_signature(stream, file.name) == b"PAR1":
            names = read_parquet_header(stream, file.name)
        else:
            text = _decompress_stream(stream, file.plain_name)
            names = read_csv_header(text, _select_encoding(file, config))
    return names and [*names, *file.partitions]


def _list_unguarded_splits(
    file: TableFile, config: DataConfig, allows_empty: bool
) -> Iterator[SplitReader]:
    partitions = file.partitions
    with _open_file(file) as stream:
        signature = _read_signature(stream, file.name)
        if signature == b"PAR1":
            open_file = partial(_open_file, file)
            yield from iterate_parquet_splits(open_file, file.name, partitions, config)
        elif signature or not allows_empty:
            config = _select_encoding(file, config)
            stream = _decompress_stream(stream, file.plain_name)
            yield from iterate_csv_splits(
                stream, file.name, partitions, config, file.earlier_time_format
            )


def iterate_splits(
    file: TableFile, config: DataConfig, allows_empty: bool
) -> Iterator[SplitReader]:
    """Yield the parts of file that can be read in parallel, the same ones on every call."""
    with _convert_read_errors(file.name, config):
        yield from _list_unguarded_splits(file, config, allows_empty)


def read_split(file: TableFile, split: SplitReader, config: DataConfig) -> Iterator[TableBatch]:
    with _convert_read_errors(file.name, config):
        yield from split()


def read_file_version(file: TableFile, config: DataConfig) -> list[object]:
    """Return attributes of file that change if it is written or replaced."""
    with _convert_read_errors(file.name, config), convert_to_store_error(file.name):
        filesystem = open_location(file.location)[0]
        filesystem.invalidate_cache(file.path)
        return list(map(filesystem.info(file.path).get, _VERSION_KEYS))


def compute_file_digest(file: TableFile, config: DataConfig) -> str:
    with _convert_read_errors(file.name, config), _open_file(file) as stream:
        return compute_joint_digest(iter(partial(stream.read, 1 << 20), b""))


def measure_file(file: TableFile, config: DataConfig) -> int:
    with _convert_read_errors(file.name, config), convert_to_store_error(file.name):
        return int(open_location(file.location)[0].size(file.path) or 0)
