"""Cuts a table that exceeds the memory limit into tiles.

A tile is a range of groups or a range of times. It is read from the splits that overlap it, so
the table needs no temporary copy.
"""

from bisect import bisect_right
from collections.abc import Sequence
from itertools import pairwise

import numpy as np
import pyarrow.compute as pc
from msgspec import UNSET, Struct

from gradcode.calendars.frequency import DAY, Frequency, IntegerArray
from gradcode.calendars.timestamps import compute_time_indices
from gradcode.dataset.groups import NO_END, NO_START
from gradcode.ingest.table_scan import Part, SplitSummary
from gradcode.tables.chunks import Chunk

TIME_TILE_COST = 2  # Relative to reading the same rows once: later tiles rewrite short blocks.


class Tile(Struct, frozen=True):
    groups: range
    start: int  # The range of time indices.
    stop: int
    splits: list[SplitSummary]


def _spread_sizes(ranges: IntegerArray, sizes: np.ndarray, count: int) -> np.ndarray:
    """Return the bytes at each of count positions, if each split fills its range evenly."""
    densities = sizes / (ranges[:, 1] - ranges[:, 0])
    changes = np.bincount(ranges[:, 0], densities, count + 1)
    return np.cumsum(changes - np.bincount(ranges[:, 1], densities, count + 1))[:count]


def _cut_positions(sizes: np.ndarray, max_size: float) -> list[int]:
    """Return the bounds of consecutive ranges that have about max_size bytes or fewer."""
    totals = np.cumsum(sizes) - sizes / 2
    tiles = totals // (max(sizes.sum(), 1) / np.ceil(max(sizes.sum(), 1) / max_size))
    return [0, *(np.flatnonzero(np.diff(tiles)) + 1).tolist(), len(sizes)]


def plan_tiles(
    splits: Sequence[SplitSummary],
    group_keys: list[str],
    time_indices: IntegerArray,
    frequency: Frequency,
    part: Part,
    max_size: float,
) -> list[Tile]:
    """Return the tiles of part, along the axis that needs the fewest rows to be read.

    time_indices are the sorted, distinct indices of the table.
    """
    sizes = np.array([split.memory_size for split in splits], float)
    id_ranges = [[bisect_right(group_keys, name) for name in split.id_range] for split in splits]
    group_ranges = np.array(id_ranges, np.int64).reshape(-1, 2)
    group_ranges[:, 0] -= 1
    group_sizes = _spread_sizes(group_ranges, sizes, len(group_keys))
    parts = (np.cumsum(group_sizes + 1) - 1) * part.count // (group_sizes + 1).sum()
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

    def sum_sizes(tiles: list[Tile]) -> int:
        return sum(split.memory_size for tile in tiles for split in tile.splits)

    bounds = pairwise(_cut_positions(group_sizes[low:high], max_size))
    group_tiles = [create_tile(range(low + a, low + b), NO_END, NO_START) for a, b in bounds]
    if group_sizes[low:high].sum() <= max_size:
        return group_tiles
    time_ranges = time_indices.searchsorted(index_ranges).clip(max=len(time_indices) - 1)
    time_ranges[:, 1] += 1
    time_sizes = _spread_sizes(time_ranges, sizes * overlaps, len(time_indices))
    cuts = time_indices[_cut_positions(time_sizes, max_size)[1:-1]].tolist()
    time_tiles = [create_tile(range(low, high), *b) for b in pairwise([NO_END, *cuts, NO_START])]
    if (group_sizes[low:high].max() > max_size) != (time_sizes.max() > max_size):
        return group_tiles if time_sizes.max() > max_size else time_tiles
    is_cheaper = TIME_TILE_COST * sum_sizes(time_tiles) < sum_sizes(group_tiles)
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
