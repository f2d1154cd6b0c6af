"""Reads panels and their stored planes from each format of a dataset. Thread-safe."""

from bisect import bisect_right
from collections.abc import Iterable, Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from functools import partial
from itertools import accumulate

import msgspec
import numpy as np

from gradcode.calendars.frequency import IntegerArray
from gradcode.dataset.blocks import Block, PlaneLayout, Planes
from gradcode.dataset.groups import (
    DIGEST_SIZE,
    Group,
    GroupEntry,
    list_group_blobs,
    read_group,
    read_group_block,
    read_page,
    read_series_list,
    split_digests,
)
from gradcode.dataset.manifest import PANEL_SIZE, Manifest, Panel, PanelHeader, get_plane_layout
from gradcode.schema.task import BlobReader, FloatArray
from gradcode.stores.cache import BoundedCache

BLOCK_CACHE_SIZE = 32 << 20  # Bytes.
GROUP_CACHE_SERIES_COUNT = 1 << 15
PAGE_CACHE_COUNT = 16
FORMAT_1_BLOCK_LENGTH = 256

Span = tuple[Panel, int, int]  # A panel, and a start and a stop time index.


class GroupStore:
    """Format 2. A panel is a range of the series of one or more groups."""

    def __init__(self, manifest: Manifest, read_blob: BlobReader) -> None:
        self._manifest, self._read_blob = manifest, read_blob
        self.layout = get_plane_layout(manifest.config, manifest.frequency)
        self._page_starts = [0, *accumulate(page.series_count for page in manifest.pages)]
        self._pages = BoundedCache(self._load_page, PAGE_CACHE_COUNT)
        self._groups = BoundedCache(
            self._load_group, GROUP_CACHE_SERIES_COUNT, lambda g: len(g.ids)
        )
        self._blocks = BoundedCache(self._load_block, BLOCK_CACHE_SIZE, lambda block: block.size)

    def _load_page(self, page_index: int) -> tuple[list[GroupEntry], list[int]]:
        entries = read_page(self._read_blob, self._manifest.pages[page_index])
        counts = (entry.series_count for entry in entries)
        return entries, list(accumulate(counts, initial=self._page_starts[page_index]))

    def _find_group(self, series: int) -> tuple[GroupEntry, int]:
        """Return the group that contains series, and the index of that group's first series."""
        entries, starts = self._pages.get_value(bisect_right(self._page_starts, series) - 1)
        index = bisect_right(starts, series) - 1
        return entries[index], starts[index]

    def _load_group(self, entry: GroupEntry) -> Group:
        """Read the series list and the header concurrently, in one storage round trip."""
        digests = split_digests(entry.series_digests + entry.header_digests)
        with ThreadPoolExecutor(len(digests)) as executor:
            blobs = dict(zip(digests, executor.map(self._read_blob, digests), strict=True))
        return read_group(blobs.__getitem__, entry)

    def _load_block(self, key: tuple[GroupEntry, int]) -> Block:
        group = self._groups.get_value(key[0])
        return read_group_block(self._read_blob, group, group.blocks[key[1]])

    def _iterate_groups(self, start: int, stop: int) -> Iterator[tuple[GroupEntry, slice]]:
        """Yield each group that holds some of the series start..stop, with their rows in it."""
        while start < stop:
            entry, first_series = self._find_group(start)
            rows = slice(start - first_series, min(stop - first_series, entry.series_count))
            yield entry, rows
            start = first_series + rows.stop

    def _list_blocks(self, entry: GroupEntry, start: int, stop: int) -> range:
        blocks = self._groups.get_value(entry).blocks
        first = bisect_right(blocks, start, key=lambda block: block.stop)
        return range(first, bisect_right(blocks, stop - 1, first, key=lambda block: block.start))

    def _iterate_panel_groups(self, panel: Panel) -> Iterator[tuple[GroupEntry, slice]]:
        return self._iterate_groups(panel.first_series, panel.first_series + len(panel.ends))

    def find_group_series(self, series: int) -> range:
        """Return the series of the group that contains series."""
        entry, first_series = self._find_group(series)
        return range(first_series, first_series + entry.series_count)

    def read_header(self, series: range) -> tuple[PanelHeader, list[bool]]:
        """Return the header of a panel, and whether each series has a negative target."""
        header, is_signed = PanelHeader([], [], [], []), []
        for entry, rows in self._iterate_groups(series.start, series.stop):
            group = self._groups.get_value(entry)
            header.ids.extend(group.ids[rows])
            header.starts.extend(group.starts[rows].tolist())
            header.ends.extend(group.ends[rows].tolist())
            header.static_values.extend(
                [column[row] for column in group.static_values]
                for row in range(rows.start, rows.stop)
            )
            is_signed += (group.negative_counts[rows] > 0).tolist()
        return header, is_signed

    def prefetch_spans(self, spans: Iterable[Span]) -> None:
        self._blocks.prefetch_keys(
            (entry, index)
            for panel, start, stop in spans
            for entry, _ in self._iterate_panel_groups(panel)
            for index in self._list_blocks(entry, start, stop)
        )

    def copy_planes(self, output: Planes, panel: Panel, first_row: int, start: int) -> None:
        series, position = panel.first_series + first_row, 0
        for entry, rows in self._iterate_groups(series, series + output.shape[1]):
            part = output[:, position : position + rows.stop - rows.start]
            for index in self._list_blocks(entry, start, start + output.shape[2]):
                self._blocks.get_value((entry, index)).copy_values(part, rows.start, start)
            position += part.shape[1]

    def gather_planes(self, output: Planes, series: IntegerArray, start: int) -> None:
        """As copy_planes, for any series of one group."""
        entry, first_series = self._find_group(int(series[0]))
        for index in self._list_blocks(entry, start, start + output.shape[2]):
            block = self._blocks.get_value((entry, index))
            block.gather_values(output, series - first_series, start)

    def list_time_ranges(self, panel: Panel) -> list[tuple[int, int]]:
        """Return ranges that may overlap and that cover every stored value of panel."""
        groups = (self._groups.get_value(entry) for entry, _ in self._iterate_panel_groups(panel))
        return [(block.start, block.stop) for group in groups for block in group.blocks]

    def list_series_ids(self, executor: Executor) -> list[str]:
        entries = (e for page in self._manifest.pages for e in read_page(self._read_blob, page))
        series_lists = executor.map(partial(read_series_list, self._read_blob), entries)
        return [name for series in series_lists for name in series.ids]

    def list_root_blobs(self) -> list[str]:
        return [page.digest for page in self._manifest.pages]

    def list_panel_blobs(self, panel: Panel) -> list[str]:
        """Return the digests of the groups that start in panel."""
        entries = (entry for entry, rows in self._iterate_panel_groups(panel) if rows.start == 0)
        blobs = (list_group_blobs(entry, self._groups.get_value(entry).blocks) for entry in entries)
        return [digest for digests in blobs for digest in digests]


class Format1Store:
    """A header per panel, and blocks of float32 [channel, series, FORMAT_1_BLOCK_LENGTH]."""

    def __init__(self, manifest: Manifest, read_blob: BlobReader) -> None:
        self._manifest, self._read_blob = manifest, read_blob
        self.layout = PlaneLayout(1 + len(manifest.future_covariates), False, False)
        self._blocks = BoundedCache(self._load_block, BLOCK_CACHE_SIZE, lambda block: block.nbytes)

    def _load_block(self, digest: str) -> FloatArray:
        values = np.frombuffer(self._read_blob(digest), "<f4")
        return values.reshape(self.layout.channel_count, -1, FORMAT_1_BLOCK_LENGTH)

    def _list_blocks(self, panel: Panel, start: int, stop: int) -> list[tuple[int, str]]:
        """Return the first time index and the digest of each block that overlaps start..stop."""
        length, blocks = FORMAT_1_BLOCK_LENGTH, panel.header.blocks
        indices = range(start // length, (stop - 1) // length + 1)
        return [(index * length, blocks[index]) for index in indices if index in blocks]

    def read_header(self, series: range) -> tuple[PanelHeader, list[bool]]:
        offset = series.start // PANEL_SIZE * DIGEST_SIZE
        data = self._read_blob(self._manifest.panel_digests[offset : offset + DIGEST_SIZE].hex())
        header = msgspec.msgpack.decode(data, type=PanelHeader)
        return header, [False] * len(header.ids)

    def prefetch_spans(self, spans: Iterable[Span]) -> None:
        self._blocks.prefetch_keys(key for span in spans for _, key in self._list_blocks(*span))

    def copy_planes(self, output: Planes, panel: Panel, first_row: int, start: int) -> None:
        rows, stop = slice(first_row, first_row + output.shape[1]), start + output.shape[2]
        for offset, digest in self._list_blocks(panel, start, stop):
            low, high = max(start, offset), min(stop, offset + FORMAT_1_BLOCK_LENGTH)
            # A block that predates an appended series has fewer rows than its panel.
            block = self._blocks.get_value(digest)[:, rows, low - offset : high - offset]
            output[:, : block.shape[1], low - start : high - start] = block

    def list_time_ranges(self, panel: Panel) -> list[tuple[int, int]]:
        length = FORMAT_1_BLOCK_LENGTH
        return [(index * length, (index + 1) * length) for index in panel.header.blocks]

    def list_root_blobs(self) -> list[str]:
        return split_digests(self._manifest.panel_digests)

    def list_panel_blobs(self, panel: Panel) -> list[str]:
        return list(panel.header.blocks.values())
