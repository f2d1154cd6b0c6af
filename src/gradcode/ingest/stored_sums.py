"""Compares the sums of appended rows with the stored ones, on a sample of the series.

This finds a restatement that no record of a file identifies, such as a sliding window.
"""

from bisect import bisect_left
from collections.abc import Iterable, Sequence
from functools import lru_cache

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct

from gradcode.calendars.frequency import IntegerArray
from gradcode.calendars.timestamps import compute_time_indices
from gradcode.dataset.reader import BLOCK_LENGTH, PANEL_SIZE, Dataset
from gradcode.tables.chunks import Chunk

MAX_RANGE_COUNT = 4  # Of PANEL_SIZE consecutive series each.
BLOCK_CACHE_COUNT = 256
RELATIVE_TOLERANCE = 2e-7  # Format 1 stored its sums as float32.


class PeriodSums(Struct, frozen=True):
    cells: IntegerArray  # [cell, 2]: the index of a series and a time index; sorted and distinct.
    sums: np.ndarray


def merge_period_sums(parts: Sequence[PeriodSums]) -> PeriodSums:
    cells = np.concatenate([part.cells for part in parts])
    cells, codes = np.unique(cells, axis=0, return_inverse=True)
    return PeriodSums(cells, np.bincount(codes.ravel(), np.concatenate([p.sums for p in parts])))


def select_changed_sums(sums: PeriodSums, added: PeriodSums) -> PeriodSums:
    """Return sums, which include added, in the cells of added, unless it adds 0 to other rows."""
    codes = np.unique(np.concatenate([added.cells, sums.cells]), axis=0, return_inverse=True)[1]
    totals = sums.sums[codes.ravel()[: len(added.cells)]]
    is_selected = (added.sums != 0) | (totals == 0)
    return PeriodSums(added.cells[is_selected], totals[is_selected])


class StoredSums:
    """The sample consists of the series of dataset that follow some of first_ids."""

    def __init__(self, dataset: Dataset, first_ids: Iterable[str]) -> None:
        self._dataset, ids = dataset, dataset.list_series_ids()
        starts = sorted({bisect_left(ids, series_id) for series_id in first_ids})
        starts = starts[:: -(-len(starts) // MAX_RANGE_COUNT)]
        series = sorted({i for start in starts for i in range(len(ids))[start:][:PANEL_SIZE]})
        self._series = np.array([*series, -1])
        self._ids = pa.array([ids[index] for index in series], pa.string())
        self._read_block = lru_cache(BLOCK_CACHE_COUNT)(self._load_block)

    def _load_block(self, panel_index: int, block_index: int) -> np.ndarray:
        panel, start = self._dataset.read_panel(panel_index), block_index * BLOCK_LENGTH
        planes = self._dataset.read_planes(panel, slice(None), start, start + BLOCK_LENGTH)
        return np.array(planes[0])

    def sum_chunk(self, chunk: Chunk) -> PeriodSums:
        positions = pc.index_in(chunk.ids, self._ids).fill_null(-1).to_numpy()
        series = self._series[positions].take(chunk.series_codes)
        rows = np.flatnonzero((series >= 0) & ~np.isnan(chunk.values[0]))
        indices = compute_time_indices(chunk.timestamps, self._dataset.manifest.frequency)
        cells = np.column_stack([series[rows], indices.take(chunk.time_codes[rows])])
        return merge_period_sums([PeriodSums(cells, chunk.values[0][rows])])

    def is_restated(self, new: PeriodSums) -> bool:
        """Return whether new equals the stored sums across most of the changes of either.

        A window may cover only a part of each series' first and last period.
        """
        stored = np.empty(len(new.sums))
        blocks, offsets = np.divmod(new.cells, (PANEL_SIZE, BLOCK_LENGTH))
        for block in np.unique(blocks, axis=0).tolist():
            is_in_block = (blocks == block).all(axis=1)
            stored[is_in_block] = self._read_block(*block)[tuple(offsets[is_in_block].T)]
        pairs = np.array([stored, new.sums])[:, ~np.isnan(stored)]
        is_boundary = np.diff(new.cells[~np.isnan(stored), 0], prepend=-1, append=-1) != 0
        is_inner = ~(is_boundary[1:] | is_boundary[:-1])
        return _are_mostly_equal(pairs) or _are_mostly_equal(pairs[:, is_inner])


def _are_mostly_equal(pairs: np.ndarray) -> bool:
    """Equal values without a change prove nothing, because every shipment may count as 1."""
    is_equal = np.isclose(pairs[0], pairs[1], RELATIVE_TOLERANCE, 0)
    is_change = np.diff(pairs).any(axis=0)
    return bool(2 * (is_change & is_equal[1:] & is_equal[:-1]).sum() > is_change.sum())
