"""Cuts a table that exceeds the memory limit into tiles, and sorts a tile's rows into groups.

A tile is a range of groups or a range of times. It is read from the splits that overlap it, so
the table needs no temporary copy.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from concurrent.futures import Executor
from itertools import pairwise

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import UNSET, Struct

from gradcode.data.chunks import Chunk, describe_static_conflict
from gradcode.data.frequency import DAY, Frequency, IntegerArray
from gradcode.data.group_writer import NewRows, Records
from gradcode.data.groups import NO_END, NO_START
from gradcode.data.table_scan import Part, SplitSummary
from gradcode.data.timestamps import compute_shifts, convert_to_times
from gradcode.errors import InputError
from gradcode.schema.config import DataConfig

TIME_TILE_COST = 2  # Relative to reading the same rows once: later tiles rewrite short blocks.
UNIQUE_FAN_IN = 8


class Tile(Struct, frozen=True):
    groups: range
    start: int  # The range of time indices.
    stop: int
    splits: list[SplitSummary]


def compute_time_indices(timestamps: IntegerArray, frequency: Frequency) -> IntegerArray:
    return frequency.compute_indices(convert_to_times(timestamps, frequency))


def _spread_rows(ranges: IntegerArray, row_counts: np.ndarray, size: int) -> np.ndarray:
    """Return the rows at each of size positions, if each split's rows fill its range evenly."""
    densities = row_counts / (ranges[:, 1] - ranges[:, 0])
    changes = np.bincount(ranges[:, 0], densities, size + 1)
    return np.cumsum(changes - np.bincount(ranges[:, 1], densities, size + 1))[:size]


def _cut_positions(row_counts: np.ndarray, max_row_count: float) -> list[int]:
    """Return the bounds of consecutive ranges that have about max_row_count rows or fewer."""
    totals = np.cumsum(row_counts) - row_counts / 2
    tiles = totals // (max(row_counts.sum(), 1) / np.ceil(max(row_counts.sum(), 1) / max_row_count))
    return [0, *(np.flatnonzero(np.diff(tiles)) + 1).tolist(), len(row_counts)]


def plan_tiles(
    splits: Sequence[SplitSummary],
    group_keys: list[str],
    time_indices: IntegerArray,
    frequency: Frequency,
    part: Part,
    max_row_count: float,
) -> list[Tile]:
    """Return the tiles of part, along the axis that needs the fewest rows to be read.

    time_indices are the sorted, distinct indices of the table.
    """
    row_counts = np.array([split.row_count for split in splits], float)
    id_ranges = [[bisect_right(group_keys, name) for name in split.id_range] for split in splits]
    group_ranges = np.array(id_ranges, np.int64).reshape(-1, 2)
    group_ranges[:, 0] -= 1
    group_rows = _spread_rows(group_ranges, row_counts, len(group_keys))
    parts = (np.cumsum(group_rows + 1) - 1) * part.count // (group_rows + 1).sum()
    low, high = parts.searchsorted([part.index, part.index + 1]).tolist()
    if low == high:
        return []
    overlaps = np.diff(group_ranges.clip(low, high))[:, 0] / np.diff(group_ranges)[:, 0]
    timestamps = np.array([split.timestamp_range for split in splits], np.int64).reshape(-1, 2)
    index_ranges = compute_time_indices(timestamps, frequency)
    if (
        frequency.utc_offset is not UNSET
    ):  # The first clock time of a split need not be its first instant.
        index_ranges = index_ranges + np.array([-1, 1]) * (2 * DAY // frequency.step)

    def create_tile(groups: range, start: int, stop: int) -> Tile:
        is_read = (group_ranges[:, 0] < groups.stop) & (group_ranges[:, 1] > groups.start)
        is_read &= (index_ranges[:, 0] < stop) & (index_ranges[:, 1] >= start)
        return Tile(
            groups, start, stop, [splits[index] for index in np.flatnonzero(is_read).tolist()]
        )

    def count_rows(tiles: list[Tile]) -> int:
        return sum(split.row_count for tile in tiles for split in tile.splits)

    bounds = pairwise(_cut_positions(group_rows[low:high], max_row_count))
    group_tiles = [create_tile(range(low + a, low + b), NO_END, NO_START) for a, b in bounds]
    if group_rows[low:high].sum() <= max_row_count:
        return group_tiles
    time_ranges = time_indices.searchsorted(index_ranges).clip(max=len(time_indices) - 1)
    time_ranges[:, 1] += 1
    time_rows = _spread_rows(time_ranges, row_counts * overlaps, len(time_indices))
    cuts = time_indices[_cut_positions(time_rows, max_row_count)[1:-1]].tolist()
    time_tiles = [create_tile(range(low, high), *b) for b in pairwise([NO_END, *cuts, NO_START])]
    if (group_rows[low:high].max() > max_row_count) != (time_rows.max() > max_row_count):
        return group_tiles if time_rows.max() > max_row_count else time_tiles
    is_cheaper = TIME_TILE_COST * count_rows(time_tiles) < count_rows(group_tiles)
    return time_tiles if is_cheaper else group_tiles


def select_tile_rows(
    chunk: Chunk, tile: Tile, group_keys: list[str], frequency: Frequency
) -> Chunk | None:
    has_id = pc.greater_equal(chunk.ids, group_keys[tile.groups.start])
    if tile.groups.stop < len(group_keys):
        has_id = pc.and_(has_id, pc.less(chunk.ids, group_keys[tile.groups.stop]))
    has_id, indices = np.asarray(has_id), compute_time_indices(chunk.timestamps, frequency)
    has_time = (tile.start <= indices) & (indices < tile.stop)
    if has_id.all() and has_time.all():
        return chunk
    rows = np.flatnonzero(has_id.take(chunk.series_codes) & has_time.take(chunk.time_codes))
    if not len(rows):
        return None
    new_codes = (np.cumsum(has_id) - 1).astype(chunk.series_codes.dtype)
    return Chunk(
        chunk.ids.filter(has_id),
        chunk.timestamps,
        new_codes.take(chunk.series_codes.take(rows)),
        chunk.time_codes.take(rows),
        [values.take(rows) for values in chunk.values],
        [values[has_id] for values in chunk.static_values],
    )


def _sort_distinct_ids(arrays: list[pa.Array], executor: Executor) -> pa.Array:
    def merge_arrays(parts: list[pa.Array]) -> pa.Array:
        return pc.unique(pa.chunked_array([part.cast(pa.large_string()) for part in parts]))

    while True:
        batches = [arrays[i : i + UNIQUE_FAN_IN] for i in range(0, len(arrays), UNIQUE_FAN_IN)]
        if len(arrays := list(executor.map(merge_arrays, batches))) == 1:
            return arrays[0].sort()


class _SortedChunk(Struct, frozen=True):
    series: IntegerArray  # The index in the tile of each of the chunk's ids.
    static_values: list[np.ndarray]
    first_group: int
    bounds: list[int]  # Of the records of each group from first_group on.
    records: Records


class SortedTile:
    """The rows of a tile by group. It consumes chunks, so that their memory is freed."""

    def __init__(
        self,
        chunks: list[Chunk],
        group_keys: list[str],
        config: DataConfig,
        frequency: Frequency,
        executor: Executor,
    ) -> None:
        self._config, self._frequency = config, frequency
        id_arrays = [chunk.ids for chunk in chunks] or [pa.array([], pa.string())]
        self._id_array = _sort_distinct_ids(id_arrays, executor)
        self._ids: list[str] = self._id_array.to_pylist()
        starts = [bisect_left(self._ids, key) for key in group_keys]
        self._group_starts = np.array([*starts, len(self._ids)])
        futures = [executor.submit(self._sort_chunk, chunks.pop()) for _ in range(len(chunks))]
        # Sums are added in the order of the files.
        self._chunks = [future.result() for future in reversed(futures)]
        self._chunks_by_group: list[list[_SortedChunk]] = [[] for _ in group_keys]
        for chunk in self._chunks:
            for offset in np.flatnonzero(np.diff(chunk.bounds)).tolist():
                self._chunks_by_group[chunk.first_group + offset].append(chunk)
        self._static_values = list(
            executor.map(self._merge_static, range(len(config.static_columns)))
        )

    def _sort_chunk(self, chunk: Chunk) -> _SortedChunk:
        low, high = (
            bisect_left(self._ids, name) for name in pc.min_max(chunk.ids).as_py().values()
        )
        ids = chunk.ids.cast(pa.large_string())
        series = pc.index_in(ids, self._id_array[low : high + 1]).to_numpy().astype(np.int64) + low
        groups = self._group_starts.searchsorted(series, side="right") - 1
        rows = series - self._group_starts[groups]
        first_group, group_count = int(groups.min()), int(np.ptp(groups)) + 1
        # The narrowest type gets NumPy's radix sort, which covers up to 16 bits.
        keys = (
            (groups - first_group).astype(np.min_scalar_type(group_count)).take(chunk.series_codes)
        )
        series_codes, time_codes, values = chunk.series_codes, chunk.time_codes, chunk.values
        if (keys[1:] < keys[:-1]).any():
            order = np.argsort(keys, kind="stable")
            keys, series_codes, time_codes = (
                a.take(order) for a in (keys, series_codes, time_codes)
            )
            values = [column.take(order) for column in values]
        indices = compute_time_indices(chunk.timestamps, self._frequency)
        index_type = np.int32 if np.abs(indices).max() < 2**30 else np.int64
        shifts = None
        if self._frequency.has_shifts:
            shifts = compute_shifts(chunk.timestamps, self._frequency).astype("f4").take(time_codes)
        records = Records(
            rows.astype(np.min_scalar_type(rows.max())).take(series_codes),
            indices.astype(index_type).take(time_codes),
            values,
            shifts,
        )
        bounds = keys.searchsorted(np.arange(group_count + 1, dtype=keys.dtype)).tolist()
        return _SortedChunk(series, chunk.static_values, first_group, bounds, records)

    def _merge_static(self, column: int) -> np.ndarray:
        result = np.full(len(self._ids), "", object)
        for chunk in self._chunks:
            has_value = chunk.static_values[column] != ""
            series, values = chunk.series[has_value], chunk.static_values[column][has_value]
            result[series] = np.where(result[series] == "", values, result[series])
            if len(conflicts := np.flatnonzero(result[series] != values)):
                index, name = series[conflicts[0]], self._config.static_columns[column]
                reason = describe_static_conflict(name, result[index], values[conflicts[0]])
                raise InputError(f"series {self._ids[index]!r}: {reason}")
        return result

    def collect_rows(self, group: int) -> NewRows:
        """Return the rows of the group at this index of group_keys."""
        parts = []
        for chunk in self._chunks_by_group[group]:
            offset = group - chunk.first_group
            parts.append(chunk.records.select_records(slice(*chunk.bounds[offset : offset + 2])))
        if not parts:
            codes, values = np.zeros(0, np.int64), np.zeros(0, np.float32)
            channels = [values] * (1 + len(self._config.future_columns))
            parts = [
                Records(codes, codes, channels, values if self._frequency.has_shifts else None)
            ]
        shifts = [part.shifts for part in parts if part.shifts is not None]
        records = Records(
            np.concatenate([part.rows for part in parts]),
            np.concatenate([part.indices for part in parts]),
            [np.concatenate(arrays) for arrays in zip(*(p.values for p in parts), strict=True)],
            np.concatenate(shifts) if shifts else None,
        )
        series = slice(*self._group_starts[group : group + 2].tolist())
        static_values = [values[series].tolist() for values in self._static_values]
        return NewRows(self._ids[series], static_values, records)
