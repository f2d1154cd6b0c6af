"""The prepared dataset: a manifest, one header per panel of series, and blocks of values.

A panel is PANEL_SIZE consecutive series. A block holds the values of one panel for BLOCK_LENGTH
consecutive time indices, as little-endian float32 [channel, series, time]. Channel 0 is the
target, the others are data.future_columns, and NaN marks a value that is absent.
"""

from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

import msgspec
import numpy as np
from msgspec import Struct

from gradcode.common.hashing import Buffer
from gradcode.data.blobs import is_http_url, open_blob_reader, read_file
from gradcode.data.cache import BoundedCache
from gradcode.data.frequency import Frequency, IntegerArray
from gradcode.errors import InputError
from gradcode.schema.config import DataConfig
from gradcode.schema.task import BlobReader, FloatArray

FORMAT_VERSION = 1
POINTER_FILE = "dataset.json"
PANEL_SIZE = 64
BLOCK_LENGTH = 256
BLOCK_CACHE_SIZE = 8 << 20  # Bytes.
PANEL_CACHE_COUNT = 128
IO_THREAD_COUNT = 16
DIGEST_SIZE = 32

Document = TypeVar("Document")
Result = TypeVar("Result")


class Covariate(Struct, frozen=True):
    """The encoding of a column: one-hot over categories, or else (value - mean) / deviation."""

    name: str
    mean: float = 0.0
    deviation: float = 1.0
    categories: tuple[str, ...] = ()


class Manifest(Struct, frozen=True):
    format_version: int
    config: DataConfig  # The keys that define the dataset; see SCHEMA_KEYS.
    frequency: Frequency
    static_covariates: tuple[Covariate, ...]
    future_covariates: tuple[Covariate, ...]
    series_count: int
    max_series_length: int
    end: int  # One past the last time index that has a target.
    has_negative_target: bool
    panel_digests: bytes  # DIGEST_SIZE bytes per panel.


SCHEMA_KEYS = (
    "id_column",
    "time_column",
    "target_column",
    "static_columns",
    "future_columns",
    "frequency",
    "missing",
    "duplicates",
)


class PanelHeader(Struct, frozen=True):
    ids: list[str]
    starts: list[int]  # Per series, the first time index that has a target.
    ends: list[int]  # Per series, one past the last time index that has a target.
    static_values: list[list[str]]  # [series][column]; "" is absent.
    blocks: dict[int, str]  # Digest by time index // BLOCK_LENGTH; empty blocks are omitted.


class Panel(Struct, frozen=True):
    first_series: int
    header: PanelHeader
    starts: IntegerArray
    ends: IntegerArray  # With data.missing = "zero", every series ends with the dataset.


class Pointer(Struct, frozen=True):
    format_version: int
    manifest: str


class _Versioned(Struct):
    format_version: int


def decode_document(
    data: Buffer, document_type: type[Document], name: str, newest_version: int = FORMAT_VERSION
) -> Document:
    """Decode a JSON document, refusing a format_version above newest_version."""
    try:
        version = msgspec.json.decode(data, type=_Versioned).format_version
        if not 1 <= version <= newest_version:
            raise InputError(
                f"{name} has format_version {version}, but this gradcode reads {newest_version}"
            )
        return msgspec.json.decode(data, type=document_type)
    except msgspec.DecodeError as error:
        raise InputError(f"{name} is malformed: {error}") from error


def _list_blocks(panel: Panel, start: int, stop: int) -> list[tuple[int, str]]:
    """Return the first time index and the digest of each block that overlaps start..stop."""
    indices = range(start // BLOCK_LENGTH, (stop - 1) // BLOCK_LENGTH + 1)
    blocks = panel.header.blocks
    return [(index * BLOCK_LENGTH, blocks[index]) for index in indices if index in blocks]


class Dataset:
    """Reads panels and blocks on demand, through bounded caches. Thread-safe."""

    def __init__(self, digest: str, read_blob: BlobReader) -> None:
        self.digest = digest
        self.manifest = decode_document(read_blob(digest), Manifest, "the dataset manifest")
        self.panel_count = len(self.manifest.panel_digests) // DIGEST_SIZE
        self.channel_count = 1 + len(self.manifest.future_covariates)
        self._read_blob = read_blob
        block_size = 4 * self.channel_count * PANEL_SIZE * BLOCK_LENGTH
        self._panels = BoundedCache(self._decode_panel, PANEL_CACHE_COUNT)
        self._blocks = BoundedCache(self._decode_block, max(BLOCK_CACHE_SIZE // block_size, 1))

    def read_panel(self, panel_index: int) -> Panel:
        return self._panels.get_value(panel_index)

    def read_block(self, digest: str) -> FloatArray:
        return self._blocks.get_value(digest)

    def prefetch_panels(self, panel_indices: Iterable[int]) -> None:
        self._panels.prefetch_keys(panel_indices)

    def prefetch_values(self, spans: Iterable[tuple[Panel, int, int]]) -> None:
        """Load the blocks that read_values needs for each (panel, start, stop)."""
        self._blocks.prefetch_keys(digest for span in spans for _, digest in _list_blocks(*span))

    def get_panel_digest(self, panel_index: int) -> str:
        offset = panel_index * DIGEST_SIZE
        return self.manifest.panel_digests[offset : offset + DIGEST_SIZE].hex()

    def _decode_panel(self, panel_index: int) -> Panel:
        data = self._read_blob(self.get_panel_digest(panel_index))
        header = msgspec.msgpack.decode(data, type=PanelHeader)
        starts, ends = np.array([header.starts, header.ends], np.int64)
        if self.manifest.config.missing == "zero":
            ends[:] = self.manifest.end
        return Panel(panel_index * PANEL_SIZE, header, starts, ends)

    def _decode_block(self, digest: str) -> FloatArray:
        values = np.frombuffer(self._read_blob(digest), "<f4")
        return values.reshape(self.channel_count, -1, BLOCK_LENGTH)

    def read_values(self, panel: Panel, rows: slice, start: int, stop: int) -> FloatArray:
        """Return [channel, row, time] for some rows of panel and time indices start..stop."""
        starts, ends = panel.starts[rows], panel.ends[rows]
        values = np.full((self.channel_count, len(starts), stop - start), np.nan, np.float32)
        for offset, digest in _list_blocks(panel, start, stop):
            low, high = max(start, offset), min(stop, offset + BLOCK_LENGTH)
            # A block that predates an appended series has fewer rows than its panel.
            block = self.read_block(digest)[:, rows, low - offset : high - offset]
            values[:, : block.shape[1], low - start : high - start] = block
        if self.manifest.config.missing == "zero":
            indices = np.arange(start, stop)
            is_inside = (starts[:, None] <= indices) & (indices < ends[:, None])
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
        return [name for ids in self.map_panels(lambda panel: panel.header.ids) for name in ids]

    def list_blobs(self) -> list[str]:
        """Return the distinct digests of the manifest, the panel headers and the blocks."""
        digests = [self.digest, *map(self.get_panel_digest, range(self.panel_count))]
        for blocks in self.map_panels(lambda panel: panel.header.blocks):
            digests.extend(blocks.values())
        return list(dict.fromkeys(digests))


def find_dataset(location: str) -> Dataset | None:
    """Return the prepared dataset at location, or None if there is none."""
    if is_http_url(location) and "?" in location:  # A signed URL names one file.
        return None
    data = read_file(location, POINTER_FILE)
    if data is None:
        return None
    pointer = decode_document(data, Pointer, f"{location}/{POINTER_FILE}")
    try:
        return Dataset(pointer.manifest, open_blob_reader(location))
    except OSError as error:
        raise InputError(f"the dataset at {location} is damaged: {error}") from error
