"""Reads a prepared dataset of any format, as panels of series and ranges of their values.

Values are float32 [channel, series, time]. Channel 0 is the target, the others are
data.future_columns, and NaN marks a value that is absent.
"""

import re
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from gradcode.calendars.frequency import IntegerArray
from gradcode.common.hashing import compute_digest
from gradcode.dataset.blocks import Planes, Rows
from gradcode.dataset.manifest import (
    DATASET_FORMAT_VERSION,
    FORMAT_VERSION,
    PANEL_SIZE,
    POINTER_FILE,
    SCHEMA_KEYS,
    Covariate,
    Manifest,
    Panel,
    Pointer,
    decode_document,
)
from gradcode.dataset.panel_stores import Format1Store, GroupStore, Span
from gradcode.errors import InputError, StoreUnavailable
from gradcode.schema.config import DataConfig
from gradcode.schema.job import JobInputs
from gradcode.schema.task import BlobReader, FloatArray
from gradcode.stores.blobs import (
    ReadDenied,
    has_remote_dataset,
    is_http_url,
    is_readable_file,
    is_remote_location,
    open_blob_reader,
    read_file,
)
from gradcode.stores.cache import BoundedCache

__all__ = [
    "BLOCK_LENGTH",
    "FORMAT_VERSION",
    "PANEL_SIZE",
    "SCHEMA_KEYS",
    "Covariate",
    "Dataset",
    "Panel",
    "decode_document",
    "find_dataset",
]

BLOCK_LENGTH = 256  # The time steps that one draw of training windows spans.
PANEL_CACHE_COUNT = 128
IO_THREAD_COUNT = 16

Result = TypeVar("Result")


def clip_extents(
    starts: IntegerArray, ends: IntegerArray, start: int, end: int
) -> tuple[IntegerArray, IntegerArray]:
    """Limit each series to the complete periods start..end; it keeps at least one time step."""
    ends = ends.clip(start + 1, end)
    return np.minimum(np.maximum(starts, start), ends - 1), ends


class Dataset:
    """Reads panels and blocks on demand, through bounded caches. Thread-safe.

    The pointer at pointer_location summarizes the timestamps of the rows, with their UTC offsets.
    """

    def __init__(
        self, digest: str, read_blob: BlobReader, pointer_location: str | None = None
    ) -> None:
        self.digest, self.read_blob, self.pointer_location = digest, read_blob, pointer_location
        self.manifest = decode_document(
            read_blob(digest), Manifest, "the dataset manifest", DATASET_FORMAT_VERSION
        )
        self.panel_count = -(-self.manifest.series_count // PANEL_SIZE)
        self.channel_count = 1 + len(self.manifest.future_covariates)
        store_type = Format1Store if self.manifest.format_version == 1 else GroupStore
        self.store = store_type(self.manifest, read_blob)
        self._panels = BoundedCache(self._load_panel, PANEL_CACHE_COUNT)

    def apply_missing_rule(self, config: DataConfig) -> "Dataset":
        """Return the same rows under config.missing, which no stored block depends on."""
        if config.missing == self.manifest.config.missing:
            return self
        new_config = replace(self.manifest.config, missing=config.missing)
        data = msgspec.json.encode(replace(self.manifest, config=new_config))
        digest = compute_digest(data)
        return Dataset(
            digest,
            lambda other: data if other == digest else self.read_blob(other),
            self.pointer_location,
        )

    def read_panel(self, panel_index: int) -> Panel:
        return self._panels.get_value(panel_index)

    def prefetch_panels(self, panel_indices: Iterable[int]) -> None:
        self._panels.prefetch_keys(panel_indices)

    def prefetch_values(self, spans: Iterable[Span]) -> None:
        """Load the blocks that read_values needs for each (panel, start, stop)."""
        self.store.prefetch_spans(spans)

    def _load_panel(self, panel_index: int) -> Panel:
        start = panel_index * PANEL_SIZE
        return self.load_series(range(self.manifest.series_count)[start : start + PANEL_SIZE])

    def load_series(self, series: range) -> Panel:
        """Return any range of series as a panel. Format 1 has only the ranges of read_panel."""
        manifest = self.manifest
        header, is_signed = self.store.read_header(series)
        starts, ends = np.array([header.starts, header.ends], np.int64)
        if manifest.incomplete_indices:
            starts, ends = clip_extents(starts, ends, manifest.start, manifest.end)
        if manifest.config.missing == "zero":
            ends[:] = manifest.end
        return Panel(series.start, header, starts, ends, np.array(is_signed))

    def read_planes(self, panel: Panel, rows: Rows, start: int, stop: int) -> Planes:
        """Return the stored planes (dataset/blocks.py). An array of rows must lie in one group."""
        layout, row_count = self.store.layout, len(panel.ends[rows])
        planes = np.full((layout.plane_count, row_count, stop - start), np.nan, layout.value_type)
        if isinstance(rows, slice):
            self.store.copy_planes(planes, panel, rows.start or 0, start)
        else:
            assert isinstance(self.store, GroupStore)
            self.store.gather_planes(planes, panel.first_series + rows, start)
        return planes

    def read_values(self, panel: Panel, rows: Rows, start: int, stop: int) -> FloatArray:
        """Return [channel, row, time] for some rows of panel and time indices start..stop."""
        values = self.store.layout.compute_channels(self.read_planes(panel, rows, start, stop))
        for index in self.manifest.incomplete_indices:
            if start <= index < stop:
                values[0, :, index - start] = np.nan
        if self.manifest.config.missing == "zero":
            indices = np.arange(start, stop)
            is_inside = (panel.starts[rows, None] <= indices) & (indices < panel.ends[rows, None])
            values[0][is_inside & np.isnan(values[0])] = 0
        return values

    def map_panels(self, function: Callable[[Panel], Result], stride: int = 1) -> Iterator[Result]:
        """Yield function(panel) for every stride-th panel, in threads that hide storage latency."""
        indices = range(0, self.panel_count, stride)
        with ThreadPoolExecutor(IO_THREAD_COUNT) as executor:
            for start in range(0, len(indices), PANEL_CACHE_COUNT):
                chunk = indices[start : start + PANEL_CACHE_COUNT]
                yield from executor.map(lambda index: function(self.read_panel(index)), chunk)

    def list_series_ids(self) -> list[str]:
        if isinstance(self.store, GroupStore):
            with ThreadPoolExecutor(IO_THREAD_COUNT) as executor:
                return self.store.list_series_ids(executor)
        return [name for ids in self.map_panels(lambda panel: panel.header.ids) for name in ids]

    def list_blobs(self) -> list[str]:
        """Return the distinct digests of the manifest and of everything that it refers to."""
        digests = [self.digest, *self.store.list_root_blobs()]
        for panel_digests in self.map_panels(self.store.list_panel_blobs):
            digests += panel_digests
        return list(dict.fromkeys(digests))


def list_uploaded_blobs(digest: str | None, inputs: JobInputs, read_blob: BlobReader) -> list[str]:
    """Return the blobs of a job's dataset, unless it is at a URL: listing it reads every group."""
    if digest is None or has_remote_dataset(inputs):
        return []
    return Dataset(digest, read_blob).list_blobs()


def decode_pointer(data: bytes, location: str) -> Pointer:
    """A store may send a sign-in page, or a body that it has cut, in place of the pointer."""
    try:
        return decode_document(data, Pointer, f"{location}/{POINTER_FILE}", DATASET_FORMAT_VERSION)
    except InputError as error:
        if is_remote_location(location) and isinstance(error.__cause__, msgspec.DecodeError):
            raise StoreUnavailable(str(error)) from error
        raise


def read_pointer(location: str) -> Pointer | None:
    if is_http_url(location) and "?" in location:  # A signed URL names one file.
        return None
    if (data := read_file(location, POINTER_FILE)) is None:
        return None
    return decode_pointer(data, location)


def split_state(path: str) -> tuple[str, str | None]:
    """Return the location and the manifest digest of "LOCATION@DIGEST"."""
    match = re.fullmatch(r"(.+)@([0-9a-f]{64})", path)
    return (match[1], match[2]) if match else (path, None)


def find_dataset(path: str) -> Dataset | None:
    """Return the prepared dataset at path, or None if there is none.

    "LOCATION@DIGEST" selects an earlier state.
    """
    location, digest = split_state(path)
    if digest is None:
        try:
            pointer = read_pointer(location)
        except ReadDenied:
            if is_readable_file(location):  # A file cannot contain a pointer.
                return None
            raise
        if pointer is None:
            return None
        digest = pointer.manifest
    try:
        return Dataset(digest, open_blob_reader(location), location)
    except (FileNotFoundError, NotADirectoryError) as error:
        raise InputError(f"the dataset at {path} is damaged or pruned: {error}") from error
    except OSError as error:
        raise StoreUnavailable(f"cannot read the dataset at {path}: {error}") from error
