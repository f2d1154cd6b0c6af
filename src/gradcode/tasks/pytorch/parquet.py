"""A dataset over Parquet files that need not fit in memory (journal/design/parquet-datasets.md)."""

import io
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from contextvars import ContextVar
from http import HTTPStatus
from itertools import takewhile
from os import PathLike, fspath
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import torch

from gradcode.common.hashing import compute_digest, compute_object_digest, derive_seed
from gradcode.errors import InputError
from gradcode.redaction import redact_text
from gradcode.schema.config import DataConfig
from gradcode.stores.blobs import (
    call_store,
    convert_to_os_error,
    convert_to_store_error,
    is_http_url,
    is_remote_location,
)
from gradcode.stores.cache import BoundedCache
from gradcode.tables.table_files import TableFile, list_table_files
from gradcode.tasks.pytorch.manifest import FileVersion

# A shard draws the rows of up to this many steps, and of this size, from one read of a row group.
MAX_REUSE_COUNT, MAX_DRAW_BYTES = 32, 8 << 20
MAX_IDLE_STEPS = 8  # Then a shard's draws are freed.
DECODED_ROW_COUNT = 16_384  # At a time, so that no whole row group is decoded in memory.
FOOTER_THREAD_COUNT = 16
SCAN_BLOCK_BYTES = 32 << 20
MAGIC = b"PAR1"
ABSENT_STATUSES = (HTTPStatus.NOT_FOUND, HTTPStatus.GONE)
FILE_ERROR_TYPES = (InputError, FileNotFoundError, pa.ArrowInvalid)
TAG_KEYS = ("ETag", "etag", "mtime", "Last-Modified")  # Of fsspec's info, by preference.

Result = TypeVar("Result")
_deferred_errors: ContextVar[list[Exception] | None] = ContextVar("deferred errors", default=None)


@contextmanager
def defer_file_errors() -> Iterator[list[Exception]]:
    """Collect the errors of new ParquetDatasets' files, which an export does not read."""
    token = _deferred_errors.set(errors := list[Exception]())
    try:
        yield errors
    finally:
        _deferred_errors.reset(token)


class _RowGroup(NamedTuple):
    file_index: int
    footer_digest: str
    group_index: int
    row_count: int


def _call_file_store(file: TableFile, operation: Callable[[Any], Result]) -> Result:
    """Return operation(filesystem), with renewed credentials and the file's current ETag."""

    def run_operation(filesystem: Any, _: str) -> Result:
        filesystem.invalidate_cache(file.path)  # s3fs sends the ETag of a listing with each read.
        with convert_to_os_error(file.name):
            try:
                return operation(filesystem)
            except FileNotFoundError as error:
                # fsspec raises this from any failure of an HTTP request for a file's size.
                cause = error.__cause__ if is_http_url(file.location) else None
                if cause is None or getattr(cause, "status", None) in ABSENT_STATUSES:
                    raise
                raise cause from None

    with convert_to_store_error(file.name):
        return call_store(file.location, "", run_operation)


def _read_info(filesystem: Any, file: TableFile) -> dict[str, Any]:
    if (info := filesystem.info(file.path)).get("mimetype") == "text/html":
        raise OSError(f"{file.name}: the server answers with the content type text/html")
    return info


def _open_stream(filesystem: Any, file: TableFile) -> Any:
    """Over HTTP, fsspec would take the length of a maintenance page for the file's size."""
    options = {"size": _read_info(filesystem, file)["size"]} if is_http_url(file.location) else {}
    return filesystem.open(file.path, "rb", cache_type="none", **options)


@contextmanager
def _open_file(file: TableFile) -> Iterator[tuple[Any, bytes, int]]:
    """Yield the stream, its footer as the bytes of a Parquet file without rows, and its size."""

    def read_tail(filesystem: Any) -> tuple[Any, int, bytes]:
        stream = stack.enter_context(_open_stream(filesystem, file))
        stream.seek(max((size := stream.seek(0, io.SEEK_END)) - 8, 0))
        return stream, size, stream.read(8)

    with ExitStack() as stack:
        stream, size, tail = _call_file_store(file, read_tail)
        if tail[4:] != MAGIC or (length := int.from_bytes(tail[:4], "little") + 8) > size:
            raise InputError(f"{file.name} is not a Parquet file")
        with convert_to_store_error(file.name):
            stream.seek(size - length)
            footer = MAGIC + stream.read(length)
        yield stream, footer, size


def _read_tag(file: TableFile) -> str:
    info = _call_file_store(file, lambda filesystem: _read_info(filesystem, file))
    return next((f"{key} {info[key]}" for key in TAG_KEYS if info.get(key)), "")


def _read_block_digest(file: TableFile, block_index: int) -> str:
    def read_block(filesystem: Any) -> bytes:
        with _open_stream(filesystem, file) as stream:
            stream.seek(block_index * SCAN_BLOCK_BYTES)
            return stream.read(SCAN_BLOCK_BYTES)

    return compute_digest(_call_file_store(file, read_block))


def _list_group_blocks(group: Any) -> range:
    """Return the indices of the blocks that hold the row group with this metadata."""
    columns = [*map(group.column, range(group.num_columns))]
    starts = [item.dictionary_page_offset or item.data_page_offset for item in columns]
    stop = max(x + item.total_compressed_size for x, item in zip(starts, columns, strict=True))
    return range(min(starts) // SCAN_BLOCK_BYTES, -(-stop // SCAN_BLOCK_BYTES))


def _read_metadata(file: TableFile) -> tuple[str, Any, int]:
    with _open_file(file) as (_, footer, size):
        metadata = pyarrow.parquet.read_metadata(pa.BufferReader(footer))
        return compute_digest(footer), metadata, size


def _convert_column(column: pa.Array) -> Any:
    """Return numbers, and lists of numbers of one fixed size, as a tensor; others as a list."""
    values, shape = column, [len(column)]
    while pa.types.is_fixed_size_list(values.type) and not values.null_count:
        values, shape = values.flatten(), [*shape, values.type.list_size]
    kind = values.type
    if not (pa.types.is_floating(kind) or pa.types.is_integer(kind) or pa.types.is_boolean(kind)):
        return column.to_pylist()
    if pa.types.is_floating(kind):
        values = values.cast(pa.float32(), safe=False)
    elif values.null_count:
        raise InputError("it has a null; store it as floats, whose nulls become NaN")
    return torch.from_numpy(values.to_numpy(zero_copy_only=False).copy()).reshape(shape)


class ParquetDataset:
    """The rows of a Parquet file, or of a directory of them, at a path or a URL.

    A batch is a dictionary of columns, or what transform makes of it.
    """

    def __init__(
        self,
        location: str | PathLike[str],
        columns: Sequence[str] | None = None,
        transform: Callable[[dict[str, Any]], Any] | None = None,
    ) -> None:
        self.transform = transform
        self._reader: RowGroupReader | Exception
        try:
            self._reader = RowGroupReader(fspath(location), columns)
        except FILE_ERROR_TYPES as error:
            if (errors := _deferred_errors.get()) is None:
                raise
            errors.append(error)
            self._reader = error

    @property
    def reader(self) -> "RowGroupReader":
        if isinstance(self._reader, Exception):
            raise self._reader
        return self._reader

    def __len__(self) -> int:
        """A DataLoader needs a positive length, also after a deferred error."""
        return 1 if isinstance(self._reader, Exception) else self._reader.row_count

    def __getitem__(self, index: int) -> Any:
        raise InputError(
            "a ParquetDataset is read by row group, so it cannot be indexed, split or weighted; "
            "put the validation rows in other files"
        )

    def collate_rows(self, rows: pa.Table, collate_fn: Callable[..., Any] | None) -> Any:
        if collate_fn is not None:
            batch = collate_fn(rows.to_pylist())
        else:
            batch = {}
            for name, column in zip(rows.column_names, rows.columns, strict=True):
                try:
                    batch[name] = _convert_column(column.combine_chunks())
                except InputError as error:
                    raise InputError(f"the Parquet column {name!r}: {error}") from error
        return batch if self.transform is None else self.transform(batch)


class RowGroupReader:
    """Runs none of the job's code, so any thread may call it."""

    def __init__(self, location: str, columns: Sequence[str] | None) -> None:
        if is_http_url(location):
            files = [TableFile(redact_text(location), location, location)]
        else:
            files = list_table_files(location, DataConfig(), Path(), output_location="")
        self._groups: list[_RowGroup] = []
        self._files, self._block_counts = files, list[int]()
        self._blocks: list[tuple[int, int]] = []  # The index of the file, and that in the file.
        self._scanned_digests: dict[tuple[int, int], str] = {}  # By block.
        self._expected_versions: Sequence[FileVersion] = ()
        self._matching_blocks: set[tuple[int, int, str]] = set()  # Each with the file's tag.
        digests, byte_count, schema = [], 0, None
        with ThreadPoolExecutor(FOOTER_THREAD_COUNT) as executor:
            self._tags = [*executor.map(_read_tag, files)]
            results = executor.map(_read_metadata, files)
            for file_index, (digest, metadata, size) in enumerate(results):
                file = files[file_index]
                fields = {item.name: item.type for item in metadata.schema.to_arrow_schema()}
                schema = schema or {name: fields.get(name) for name in columns or fields}
                for name, kind in schema.items():
                    if name not in fields:
                        raise InputError(f"{file.name} has no column {name!r}")
                    if fields[name] != kind:
                        raise InputError(
                            f"column {name!r} is {fields[name]} in {file.name}, but {kind} in "
                            f"{files[0].name}"
                        )
                digests.append(digest)
                self._block_counts.append(-(-size // SCAN_BLOCK_BYTES))
                self._blocks += [(file_index, index) for index in range(self._block_counts[-1])]
                for index in range(metadata.num_row_groups):
                    if (group := metadata.row_group(index)).num_rows:
                        self._groups.append(_RowGroup(file_index, digest, index, group.num_rows))
                        byte_count += group.total_byte_size
        if not self._groups:
            raise InputError(f"{redact_text(location)} has no rows")
        self._columns = list(schema or ())
        self.digest = compute_object_digest([self._columns, digests])
        self._group_ends = np.cumsum([group.row_count for group in self._groups])
        self.row_count = int(self._group_ends[-1])
        self._row_bytes = -(-byte_count // self.row_count)
        self._trial_draws = BoundedCache(self._read_draw, 1)
        self._prefetcher = ThreadPoolExecutor(1, "parquet prefetch")
        # By shard: the first and the last version read, and the current and the next draw.
        self._shards: dict[int, tuple[int, int, BoundedCache[tuple[int, int, int], pa.Table]]] = {}

    @property
    def block_count(self) -> int:
        return len(self._blocks)

    def compute_block_digest(self, index: int) -> str:
        """A footer has no checksum of the values, so a scan digests the files' bytes."""
        file_index, block_index = block = self._blocks[index]
        self._scanned_digests[block] = _read_block_digest(self._files[file_index], block_index)
        return self._scanned_digests[block]

    def list_file_versions(self) -> tuple[FileVersion, ...]:
        """Return the files' tags, with the results of compute_block_digest."""
        digests: list[list[str]] = [[] for _ in self._files]
        for file_index, block_index in takewhile(self._scanned_digests.__contains__, self._blocks):
            digests[file_index].append(self._scanned_digests[file_index, block_index])
        return tuple(map(FileVersion, self._tags, map(tuple, digests)))

    def expect_file_versions(self, versions: Sequence[FileVersion]) -> None:
        """Make each later read compare its file with versions, which are of equal footers."""
        self._expected_versions = versions

    def _describe_change(self, file_index: int, tag: str, blocks: range) -> str | None:
        file, expected = self._files[file_index], self._expected_versions[file_index]
        for index in blocks if tag != expected.tag else ():
            if index >= len(expected.block_digests):
                return (
                    f"{file.name} has the {tag}, but had the {expected.tag} at the submission, "
                    "which had no time to digest its content; restore that, or start a new job "
                    "with model.warm_start"
                )
            if (file_index, index, tag) not in self._matching_blocks:
                if _read_block_digest(file, index) != expected.block_digests[index]:
                    return f"{file.name} has changed since the job started"
                self._matching_blocks.add((file_index, index, tag))
        return None

    def describe_changed_file(self) -> str | None:
        """Return how a file differed from expect_file_versions when this reader was created."""
        indices = range(len(self._expected_versions))
        blocks = map(range, self._block_counts)
        return next(filter(None, map(self._describe_change, indices, self._tags, blocks)), None)

    def _check_group(self, file_index: int, blocks: range) -> None:
        file, tag = self._files[file_index], _read_tag(self._files[file_index])
        if tag == self._tags[file_index] and not is_remote_location(file.location):
            # This machine's own copy has another time, so only its digested blocks can differ.
            digest_count = len(self._expected_versions[file_index].block_digests)
            blocks = range(blocks.start, min(blocks.stop, digest_count))
        if change := self._describe_change(file_index, tag, blocks):
            raise InputError(change)

    def _iterate_group(self, group: _RowGroup, batch_size: int) -> Iterator[pa.RecordBatch]:
        with _open_file(file := self._files[group.file_index]) as (stream, footer, _):
            if compute_digest(footer) != group.footer_digest:
                raise InputError(f"{file.name} has changed since the job started")
            metadata = pyarrow.parquet.read_metadata(pa.BufferReader(footer))
            if self._expected_versions:
                blocks = _list_group_blocks(metadata.row_group(group.group_index))
                self._check_group(group.file_index, blocks)
            with convert_to_store_error(file.name):
                reader = pyarrow.parquet.ParquetFile(
                    stream, metadata=metadata, page_checksum_verification=True
                )
                yield from reader.iter_batches(
                    batch_size, [group.group_index], self._columns, use_threads=False
                )

    def _read_rows(self, group: _RowGroup, indices: np.ndarray) -> pa.Table:
        order = np.argsort(indices, kind="stable")
        pending, parts = indices[order], []
        for batch in self._iterate_group(group, DECODED_ROW_COUNT):
            count = int(np.searchsorted(pending, len(batch)))
            parts.append(batch.take(pending[:count]))
            if not len(pending := pending[count:] - len(batch)):
                break
        return pa.Table.from_batches(parts).take(np.argsort(order))

    def _read_draw(self, key: tuple[int, int, int]) -> pa.Table:
        """Return rows of groups that are chosen by their size, so all rows are equally likely."""
        seed, row_count, group_count = key
        numbers = np.random.PCG64(seed).random_raw(group_count + row_count) >> np.uint64(1)
        first_rows, row_numbers = np.split(numbers.astype(np.int64), [group_count])
        indices = self._group_ends.searchsorted(first_rows % self.row_count, side="right")
        parts = [
            self._read_rows(self._groups[index], part % self._groups[index].row_count)
            for index, part in zip(indices, np.array_split(row_numbers, group_count), strict=True)
        ]
        return pa.concat_tables(parts, promote_options="default").combine_chunks()

    def read_shard(self, seed: int, version: int, shard: int, sample_count: int) -> pa.Table:
        """Return a function of the arguments and the files, and prefetch the shard's next draw."""
        group_size = self.row_count // len(self._groups)
        row_limit = min(group_size, MAX_DRAW_BYTES // self._row_bytes)
        reuse_count = min(max(row_limit // sample_count, 1), MAX_REUSE_COUNT)
        period, index = divmod(version + shard, reuse_count)  # Shards read in different steps.
        shape = reuse_count * sample_count, -(-sample_count // group_size)
        key, next_key = ((derive_seed("rows", seed, shard, period + i), *shape) for i in (0, 1))
        first_version, last_version, draws = self._shards.get(shard) or (
            version,
            None,
            BoundedCache(self._read_draw, 2),
        )
        self._shards[shard] = first_version, version, draws
        for other_shard, (_, other_version, _) in self._shards.copy().items():
            if other_version < version - MAX_IDLE_STEPS:
                self._shards.pop(other_shard, None)
        rows = draws.get_value(key).slice(index * sample_count, sample_count)
        # Once for each draw, and not for an auditor, which may not return to the shard.
        if last_version == version - 1 and (index == 0 or version == first_version + 1):
            self._prefetcher.submit(draws.get_value, next_key)
        return rows

    def read_trial_rows(self, indices: list[int]) -> pa.Table:
        """Map any indices to the rows of one draw, so that all trial batches cost one read."""
        row_count = max(min(4096, MAX_DRAW_BYTES // self._row_bytes), 64)
        return self._trial_draws.get_value((0, row_count, 4)).take(np.array(indices) % row_count)

    def iterate_rows(self, batch_size: int) -> Iterator[pa.Table]:
        for group in self._groups:
            for batch in self._iterate_group(group, batch_size):
                yield pa.Table.from_batches([batch])
