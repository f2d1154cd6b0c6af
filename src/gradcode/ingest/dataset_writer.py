"""The second pass over a table: writes the groups of one machine's part, and then the manifest."""

import math
from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Sequence
from functools import partial
from itertools import compress

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gradcode.calendars.frequency import Frequency
from gradcode.calendars.timestamps import compute_time_indices
from gradcode.common.hashing import compute_digest
from gradcode.dataset.block_schedule import GroupStarts, compute_span_starts
from gradcode.dataset.covariates import fit_numeric_covariate, fit_static_covariate
from gradcode.dataset.groups import (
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
from gradcode.dataset.manifest import (
    DATASET_FORMAT_VERSION,
    Covariate,
    Manifest,
    create_manifest_config,
)
from gradcode.dataset.reader import IO_THREAD_COUNT, Dataset, clip_extents
from gradcode.errors import InputError
from gradcode.ingest.group_writer import GroupWriter, TimeSpans, WriteSettings
from gradcode.ingest.overlap import OverlapPlan
from gradcode.ingest.row_sources import RowSource, SplitKey, SplitParser, map_splits
from gradcode.ingest.similar_ids import has_invisible_characters
from gradcode.ingest.sorted_chunks import SortedChunk, collect_rows, sort_chunk
from gradcode.ingest.table_scan import Part, TableSummary
from gradcode.ingest.tiles import Tile, plan_tiles, select_tile_rows
from gradcode.ingest.worker_pool import WorkerPool, choose_worker_count
from gradcode.schema.config import DataConfig
from gradcode.stores.blob_batch import BlobBatch
from gradcode.stores.blobs import (
    MAX_BLOB_SIZE,
    delete_blobs,
    is_remote_location,
    open_blob_reader,
    write_blob,
    write_chunks,
)
from gradcode.tables.chunks import compute_chunk_digest

GROUP_SECONDS, ROW_SECONDS = 0.004, 2.5e-8  # Rough costs, which set the number of workers.
MIN_DEFERRED_GROUP_COUNT = 64


class WritePlan(Struct, frozen=True):
    """What all machines agree on before they write."""

    location: str
    config: DataConfig
    frequency: Frequency
    first_incomplete: int | None  # The time indices of periods that the rows cover only in part.
    last_incomplete: tuple[int, ...]
    overlap: OverlapPlan = OverlapPlan()
    group_starts: GroupStarts | None = None  # As in Manifest.
    is_exclusive: bool = True  # False: another command may need the blobs that this one wrote.
    allows_empty_columns: bool = False  # A forecast uses its model's encoding of the covariates.
    records_replacements: bool = False  # In PartSummary.replaced_spans.
    requires_targets: bool = True  # In each series.
    stores_plans: bool = True  # False: with sums, a row without a target has no covariates.


class GroupSummary(Struct, frozen=True, array_like=True):
    entry: GroupEntry
    start: int
    end: int
    max_series_length: int
    target_count: int
    is_signed: bool  # Whether each series has a negative target.
    moments: list[float]
    has_invisible_characters: bool  # In an id.


class PartSummary(Struct, frozen=True):
    groups: list[GroupSummary]
    static_counts: list[dict[str, int]]  # Per column, the number of series with each value.
    replaced_spans: list[TimeSpans] = []  # As in GroupWriter.


class _GroupResult(Struct, frozen=True):
    entry: GroupEntry
    provisional_digests: set[str]  # Blobs that this run created, and that later tiles may replace.
    summary: GroupSummary | None  # After the group's last tile.
    static_counts: list[Counter[str]]
    replaced_spans: TimeSpans


def _summarize_group(entry: GroupEntry, group: Group, plan: WritePlan) -> GroupSummary:
    if plan.requires_targets and len(rows := np.flatnonzero(group.ends == NO_END)):
        target_column = plan.config.target_column
        raise InputError(f"series {group.ids[rows[0]]!r} has no value in {target_column!r}")
    start = NO_END if plan.first_incomplete is None else plan.first_incomplete + 1
    end = min(plan.last_incomplete, default=NO_START)
    starts, ends = clip_extents(group.starts, group.ends, start, end)
    return GroupSummary(
        entry,
        int(starts.min()),
        int(ends.max()),
        int((ends - starts).max()),
        sum(block.target_count for block in group.blocks),
        bool(group.negative_counts.all()),
        list(map(math.fsum, zip(*(block.moments for block in group.blocks), strict=True))),
        has_invisible_characters(group.ids),
    )


class PartWriter:
    """Writes the groups of a part, tile by tile. base has format 2 and the plan's frequency."""

    def __init__(
        self, source: RowSource, summary: TableSummary, base: Dataset | None, plan: WritePlan
    ) -> None:
        self._source, self._summary, self._plan = source, summary, plan
        config, read_blob = plan.config, open_blob_reader(plan.location)
        span_starts = compute_span_starts(plan.group_starts, plan.frequency)
        has_new_spans = base is not None and span_starts != compute_span_starts(
            base.manifest.group_starts, plan.frequency
        )
        self._rewrites_all_groups = bool(
            has_new_spans or plan.overlap.cleared_bounds or plan.overlap.stored_plan
        )
        self._settings = WriteSettings(
            config,
            plan.frequency,
            plan.overlap,
            bool(base),
            read_blob,
            span_starts,
            plan.records_replacements,
        )
        pages = base.manifest.pages if base else ()
        self._base_entries = [entry for page in pages for entry in read_page(read_blob, page)]
        self._keys = sorted(
            {"", *summary.group_starts, *(entry.key for entry in self._base_entries)}
        )
        self._defers_sync = len(self._keys) >= MIN_DEFERRED_GROUP_COUNT
        self._written: dict[int, _GroupResult] = {}  # By group index, after an earlier tile.

    def _read_old_group(self, index: int) -> tuple[GroupEntry | None, Group, slice]:
        """Return the stored group that covers the key at index, and the rows of this group."""
        key, entry = (
            self._keys[index],
            self._written[index].entry if index in self._written else None,
        )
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
        self, blobs: BlobBatch, known_digests: set[str], created: set[str] | None, data: bytes
    ) -> bytes:
        """Add the digest of data to created, if that is given and the blob does not exist yet."""
        if len(data) > MAX_BLOB_SIZE:
            return bytes.fromhex("".join(write_chunks(self._plan.location, data)))
        if (digest := compute_digest(data)) not in known_digests:
            if created is not None and not blobs.has_blob(digest):
                created.add(digest)
            blobs.write_blob(digest, data)
        return bytes.fromhex(digest)

    def _write_group(
        self, index: int, chunks: list[SortedChunk], tile: Tile
    ) -> _GroupResult | None:
        plan, key, is_final = self._plan, self._keys[index], tile.stop == NO_START
        next_key = self._keys[index + 1] if index + 1 < len(self._keys) else None
        new = collect_rows(chunks, key, next_key, plan.config, plan.frequency, plan.stores_plans)
        entry, group, rows = self._read_old_group(index)
        if not new.ids and rows.start == rows.stop:
            return None
        created = set(self._written[index].provisional_digests if index in self._written else ())
        replaced_spans: TimeSpans = {}
        if (
            entry is None
            or new.ids
            or self._rewrites_all_groups
            or rows != slice(0, len(group.ids))
        ):
            blobs = BlobBatch(plan.location, self._defers_sync)
            known_digests = set(list_group_blobs(entry, group.blocks) if entry else ())
            provisional = created if plan.is_exclusive and not is_final else None
            write_data = partial(self._write_data, blobs, known_digests, provisional)
            settings = replace(
                self._settings, overlap=plan.overlap.clip_bounds(tile.start, tile.stop)
            )
            writer = GroupWriter(key, group, rows, new, settings, write_data)
            entry, group = writer.write_group()
            replaced_spans = writer.replaced_spans
            if replaced_digests := created.difference(list_group_blobs(entry, group.blocks)):
                delete_blobs(plan.location, replaced_digests)
                created -= replaced_digests
        if not is_final:
            return _GroupResult(entry, created, None, [], replaced_spans)
        static_counts = list(map(Counter, group.static_values))
        summary = _summarize_group(entry, group, plan)
        return _GroupResult(entry, set(), summary, static_counts, replaced_spans)

    def _read_chunks(self, tile: Tile) -> list[SortedChunk]:
        splits, frequency = {split.key: split for split in tile.splits}, self._plan.frequency

        def read_split(key: SplitKey, parse: SplitParser) -> list[SortedChunk]:
            split, chunks, digests, row_count = splits[key], [], [], 0
            for chunk in filter(None, (batch.chunk for batch in parse(split.conventions))):
                row_count += len(chunk.series_codes)
                if split.chunk_digests:
                    digests.append(compute_chunk_digest(chunk))
                rows = select_tile_rows(chunk, tile, self._keys, frequency)
                if rows and len(rows.series_codes):
                    chunks.append(sort_chunk(rows))
            if (row_count, digests) != (split.row_count, split.chunk_digests):
                name = self._source.file_names[key[0]]
                raise InputError(f"{name} changed after its scan; repeat every --scan")
            return chunks

        file_indices = sorted({file_index for file_index, _ in splits})
        results = map_splits(self._source, file_indices, splits.__contains__, read_split)
        if len(results) < len(splits):
            raise InputError(
                "a file of the table became shorter after its scan; repeat every --scan"
            )
        return [chunk for chunks in results for chunk in chunks]

    def _write_tile(self, tile: Tile, chunks: list[SortedChunk], part: PartSummary) -> None:
        id_ranges = [[chunk.ids[index].as_py() for index in (0, -1)] for chunk in chunks]
        group_ranges = np.array(
            [bisect_right(self._keys, name) - 1 for pair in id_ranges for name in pair]
        )

        def write_group(index: int) -> _GroupResult | None:
            is_overlap = (group_ranges[::2] <= index) & (index <= group_ranges[1::2])
            overlapping = list(compress(chunks, is_overlap))
            return self._write_group(index, overlapping, tile)

        row_count = sum(len(chunk.time_codes) for chunk in chunks)
        cpu_seconds = len(tile.groups) * GROUP_SECONDS + row_count * ROW_SECONDS
        # More workers than cores hide the latency of an object store.
        least_count = IO_THREAD_COUNT if is_remote_location(self._plan.location) else 1
        worker_count = min(max(choose_worker_count(cpu_seconds), least_count), len(tile.groups))
        with WorkerPool(write_group, worker_count, cpu_seconds) as pool:
            results = pool.collect_results(list(map(pool.submit, tile.groups)))
        for index, result in zip(tile.groups, results, strict=True):
            if result and result.replaced_spans:
                part.replaced_spans.append(result.replaced_spans)
            if result and result.summary:
                part.groups.append(result.summary)
                for counts, counter in zip(part.static_counts, result.static_counts, strict=True):
                    counts.update({text: counts.get(text, 0) + n for text, n in counter.items()})
            elif result:
                self._written[index] = result

    def write_part(
        self, part: Part, memory_limit: int, cached: dict[SplitKey, list[SortedChunk]] | None = None
    ) -> PartSummary:
        """cached has the chunks of the whole table, if they fit in memory_limit bytes."""
        splits, frequency = self._summary.splits, self._plan.frequency
        result = PartSummary([], [{} for _ in self._plan.config.static_columns])
        if cached is not None:
            chunks = [chunk for split in splits for chunk in cached[split.key]]
            self._write_tile(Tile(range(len(self._keys)), NO_END, NO_START, splits), chunks, result)
        else:
            indices = np.unique(
                compute_time_indices(self._summary.decode_times().timestamps, frequency)
            )
            for tile in plan_tiles(splits, self._keys, indices, frequency, part, memory_limit):
                self._write_tile(tile, self._read_chunks(tile), result)
        BlobBatch(self._plan.location, self._defers_sync).sync_blobs()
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
    has_tables = plan.allows_empty_columns or bool(config.covariate_paths)

    def fit_static_column(name: str, counts: Counter[str]) -> Covariate:
        return fit_static_covariate(name, counts, plan.allows_empty_columns)

    def fit_future_column(name: str, moments: list[float]) -> Covariate:
        allows_empty = has_tables or name in (config.future_defaults or {})
        return fit_numeric_covariate(name, moments, allows_empty)

    incomplete_indices = (plan.first_incomplete, *plan.last_incomplete)
    manifest = Manifest(
        DATASET_FORMAT_VERSION,
        create_manifest_config(config),
        plan.frequency,
        tuple(map(fit_static_column, config.static_columns, counters)),
        tuple(map(fit_future_column, config.future_columns, np.reshape(moments, (-1, 3)).tolist())),
        sum(page.series_count for page in pages),
        max(group.max_series_length for group in groups),
        max(group.end for group in groups),
        all(group.is_signed for group in groups),
        pages=tuple(pages),
        start=min(group.start for group in groups),
        target_count=sum(group.target_count for group in groups),
        incomplete_indices=tuple(index for index in incomplete_indices if index is not None),
        group_starts=plan.group_starts,
    )
    digest = write_blob(plan.location, msgspec.json.encode(manifest))
    return Dataset(digest, open_blob_reader(plan.location), plan.location)
