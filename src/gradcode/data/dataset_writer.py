"""The second pass over a table: writes the groups of one machine's part, and then the manifest."""

import math
from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from functools import partial

import msgspec
import numpy as np
from msgspec import Struct

from gradcode.common.hashing import compute_digest
from gradcode.common.parallel import get_core_count
from gradcode.data.blob_batch import BlobBatch
from gradcode.data.blobs import (
    MAX_BLOB_SIZE,
    open_blob_reader,
    write_blob,
    write_chunks,
)
from gradcode.data.chunks import Chunk
from gradcode.data.covariates import fit_numeric_covariate, fit_static_covariate
from gradcode.data.dataset import IO_THREAD_COUNT, Dataset, clip_extents
from gradcode.data.frequency import Frequency
from gradcode.data.group_writer import GroupWriter, NewRows, WriteSettings
from gradcode.data.groups import (
    NO_END,
    NO_START,
    PAGE_GROUP_COUNT,
    Group,
    GroupEntry,
    Page,
    list_group_blobs,
    read_group,
    read_page,
)
from gradcode.data.manifest import DATASET_FORMAT_VERSION, SCHEMA_KEYS, Manifest
from gradcode.data.row_sources import RowSource, SplitKey, SplitParser, map_splits
from gradcode.data.table_scan import Part, TableSummary, compute_memory_size
from gradcode.data.tile_sort import SortedTile
from gradcode.data.tiles import Tile, compute_time_indices, plan_tiles, select_tile_rows
from gradcode.errors import InputError
from gradcode.schema.config import DataConfig


class WritePlan(Struct, frozen=True):
    """What all machines agree on before they write."""

    location: str
    config: DataConfig
    frequency: Frequency
    first_incomplete: int | None  # The time indices of periods that the rows cover only in part.
    last_incomplete: int | None
    replaces_values: bool = False  # Whether a new value replaces a stored sum.


class GroupSummary(Struct, frozen=True, array_like=True):
    entry: GroupEntry
    start: int
    end: int
    max_series_length: int
    target_count: int
    is_signed: bool  # Whether each series has a negative target.
    moments: list[float]


class PartSummary(Struct, frozen=True):
    groups: list[GroupSummary]
    static_counts: list[dict[str, int]]  # Per column, the number of series with each value.


def _summarize_group(entry: GroupEntry, group: Group, plan: WritePlan) -> GroupSummary:
    if len(rows := np.flatnonzero(group.ends == NO_END)):
        target_column = plan.config.target_column
        raise InputError(f"series {group.ids[rows[0]]!r} has no value in {target_column!r}")
    start = NO_END if plan.first_incomplete is None else plan.first_incomplete + 1
    end = NO_START if plan.last_incomplete is None else plan.last_incomplete
    starts, ends = clip_extents(group.starts, group.ends, start, end)
    return GroupSummary(
        entry,
        int(starts.min()),
        int(ends.max()),
        int((ends - starts).max()),
        sum(block.target_count for block in group.blocks),
        bool(group.negative_counts.all()),
        list(map(math.fsum, zip(*(block.moments for block in group.blocks), strict=True))),
    )


class PartWriter:
    """Writes the groups of a part, tile by tile. base has format 2 and the plan's frequency."""

    def __init__(
        self, source: RowSource, summary: TableSummary, base: Dataset | None, plan: WritePlan
    ) -> None:
        self._source, self._summary, self._plan = source, summary, plan
        config, read_blob = plan.config, open_blob_reader(plan.location)
        adds_values = config.duplicates == "sum" and not plan.replaces_values
        self._settings = WriteSettings(config, plan.frequency, adds_values, bool(base), read_blob)
        self._blobs = BlobBatch(plan.location)
        pages = base.manifest.pages if base else ()
        self._base_entries = [entry for page in pages for entry in read_page(read_blob, page)]
        self._keys = sorted({"", *summary.group_keys, *(entry.key for entry in self._base_entries)})
        self._entries: dict[int, GroupEntry] = {}  # By group index, after an earlier tile.
        # By group index: blobs that this run created, and that later tiles may replace.
        self._provisional_digests: dict[int, set[str]] = {}

    def _read_old_group(self, index: int) -> tuple[GroupEntry | None, Group, slice]:
        """Return the stored group that covers the key at index, and the rows of this group."""
        key, entry = self._keys[index], self._entries.get(index)
        if entry is None and (count := bisect_right(self._base_entries, key, key=lambda e: e.key)):
            entry = self._base_entries[count - 1]
        if entry is None:
            empty, columns = np.zeros(0, np.int64), self._plan.config.static_columns
            return (
                None,
                Group(key, [], [[] for _ in columns], empty, empty, empty, empty, []),
                slice(0, 0),
            )
        group = read_group(self._settings.read_blob, entry)
        is_last = index + 1 == len(self._keys)
        stop = len(group.ids) if is_last else bisect_left(group.ids, self._keys[index + 1])
        return entry, group, slice(bisect_left(group.ids, key), stop)

    def _write_data(
        self, index: int, is_final: bool, known_digests: set[str], data: bytes
    ) -> bytes:
        if len(data) > MAX_BLOB_SIZE:
            return bytes.fromhex("".join(write_chunks(self._plan.location, data)))
        if (digest := compute_digest(data)) not in known_digests:
            if not is_final and not self._blobs.has_blob(digest):
                self._provisional_digests.setdefault(index, set()).add(digest)
            self._blobs.write_blob(digest, data)
        return bytes.fromhex(digest)

    def _delete_replaced_blobs(self, index: int, entry: GroupEntry, group: Group) -> None:
        provisional_digests = self._provisional_digests.get(index, set())
        if digests := provisional_digests.difference(list_group_blobs(entry, group.blocks)):
            provisional_digests -= digests
            self._blobs.delete_blobs(digests)

    def _write_group(
        self, index: int, new: NewRows, is_final: bool
    ) -> tuple[GroupEntry, Group] | None:
        entry, group, rows = self._read_old_group(index)
        if not new.ids and rows.start == rows.stop:
            return None
        if entry is None or new.ids or rows != slice(0, len(group.ids)):
            known_digests = set(list_group_blobs(entry, group.blocks) if entry else ())
            write_data = partial(self._write_data, index, is_final, known_digests)
            writer = GroupWriter(self._keys[index], group, rows, new, self._settings, write_data)
            entry, group = writer.write_group()
            self._delete_replaced_blobs(index, entry, group)
        self._entries[index] = entry
        return entry, group

    def _read_chunks(self, tile: Tile, cached: dict[SplitKey, list[Chunk]] | None) -> list[Chunk]:
        splits, frequency = {split.key: split for split in tile.splits}, self._plan.frequency
        if cached is not None:
            return [chunk for key in splits for chunk in cached.pop(key)]

        def read_split(key: SplitKey, parse: SplitParser) -> list[Chunk | None]:
            chunks, row_count = [], 0
            for batch in parse(splits[key].conventions):
                if batch.chunk is not None:
                    row_count += len(batch.chunk.series_codes)
                    chunks.append(select_tile_rows(batch.chunk, tile, self._keys, frequency))
            return chunks if row_count == splits[key].row_count else _refuse_change(key)

        def _refuse_change(key: SplitKey) -> list[Chunk | None]:
            raise InputError(f"{self._source.file_names[key[0]]} changed while it was being read")

        file_indices = sorted({file_index for file_index, _ in splits})
        results = map_splits(self._source, file_indices, splits.__contains__, read_split)
        if len(results) < len(splits):
            raise InputError("a file of the table became shorter while it was being read")
        return [chunk for chunks in results for chunk in chunks if chunk is not None]

    def _write_tile(
        self, tile: Tile, chunks: list[Chunk], part: PartSummary, executor: Executor
    ) -> None:
        plan, keys = self._plan, self._keys[tile.groups.start : tile.groups.stop]
        rows, is_final = (
            SortedTile(chunks, keys, plan.config, plan.frequency, executor),
            tile.stop == NO_START,
        )

        def write_group(offset: int) -> tuple[GroupSummary, list[Counter[str]]] | None:
            result = self._write_group(tile.groups[offset], rows.collect_rows(offset), is_final)
            if result is None or not is_final:
                return None
            return _summarize_group(*result, plan), list(map(Counter, result[1].static_values))

        for summary, counters in filter(None, executor.map(write_group, range(len(keys)))):
            part.groups.append(summary)
            for counts, counter in zip(part.static_counts, counters, strict=True):
                counts.update({text: counts.get(text, 0) + n for text, n in counter.items()})

    def write_part(
        self, part: Part, memory_limit: int, cached: dict[SplitKey, list[Chunk]] | None = None
    ) -> PartSummary:
        """cached has the chunks of the whole table, if they fit in memory_limit bytes."""
        plan, summary = self._plan, self._summary
        time_indices = np.unique(
            compute_time_indices(summary.decode_times().timestamps, plan.frequency)
        )
        max_row_count = memory_limit / compute_memory_size(1, plan.config)
        if cached is not None:
            tiles = [Tile(range(len(self._keys)), NO_END, NO_START, summary.splits)]
        else:
            tiles = plan_tiles(
                summary.splits, self._keys, time_indices, plan.frequency, part, max_row_count
            )
        result = PartSummary([], [{} for _ in plan.config.static_columns])
        # The additional threads wait for storage.
        with ThreadPoolExecutor(get_core_count() + IO_THREAD_COUNT // 2) as executor:
            for tile in tiles:
                self._write_tile(tile, self._read_chunks(tile, cached), result, executor)
        self._blobs.sync_blobs()
        return result


def write_manifest(parts: Sequence[PartSummary], plan: WritePlan) -> Dataset:
    config, groups = plan.config, [group for part in parts for group in part.groups]
    pages = []
    for start in range(0, len(groups), PAGE_GROUP_COUNT):
        entries = [group.entry for group in groups[start : start + PAGE_GROUP_COUNT]]
        digest = write_blob(plan.location, msgspec.msgpack.encode(entries))
        pages.append(Page(digest, sum(entry.series_count for entry in entries)))
    static_counts = zip(*(part.static_counts for part in parts), strict=True)
    counters = [sum(map(Counter, counts), Counter[str]()) for counts in static_counts]
    moments = list(map(math.fsum, zip(*(group.moments for group in groups), strict=True)))
    incomplete_indices = (plan.first_incomplete, plan.last_incomplete)
    manifest = Manifest(
        DATASET_FORMAT_VERSION,
        DataConfig(**{key: getattr(config, key) for key in SCHEMA_KEYS}),
        plan.frequency,
        tuple(map(fit_static_covariate, config.static_columns, counters)),
        tuple(
            map(fit_numeric_covariate, config.future_columns, np.reshape(moments, (-1, 3)).tolist())
        ),
        sum(page.series_count for page in pages),
        max(group.max_series_length for group in groups),
        max(group.end for group in groups),
        all(group.is_signed for group in groups),
        pages=tuple(pages),
        start=min(group.start for group in groups),
        target_count=sum(group.target_count for group in groups),
        incomplete_indices=tuple(index for index in incomplete_indices if index is not None),
    )
    digest = write_blob(plan.location, msgspec.json.encode(manifest))
    return Dataset(digest, open_blob_reader(plan.location))
