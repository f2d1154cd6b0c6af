"""A sample of a file's targets, which identifies a partial copy whatever else its sums contain."""

import zlib
from collections.abc import Sequence

import numpy as np

from gradcode.calendars.frequency import IntegerArray
from gradcode.calendars.timestamps import convert_to_instants
from gradcode.tables.chunks import Chunk, mix_bits

# [cell, 3]: the hash of an id, an instant, and a hash of the targets of that series and instant.
# Sorted, with the latest instant of each series first.
Cells = IntegerArray
MAX_SERIES_COUNT = 16
MAX_SERIES_CELL_COUNT = 32
MAX_CELL_COUNT = 128
TARGET_HASH_COUNT = 1 << 16
# Of distinct targets within a series that both files have: 6 in one series, or 3 in each of 5.
MIN_PAIR_COUNT = 15
MIN_DISTINCT_COUNT = 3  # Two depots may ship one quantity on the same weekdays.
MIN_EQUAL_FRACTION = 2 / 3
_NO_CELLS: Cells = np.zeros((0, 3), np.int64)


def merge_cells(parts: Sequence[Cells]) -> Cells:
    cells = np.concatenate([_NO_CELLS, *parts])
    cells = cells[np.lexsort((-cells[:, 1], cells[:, 0]))]
    starts = np.flatnonzero(np.diff(cells[:, :2], axis=0, prepend=-1).any(axis=1))
    hashes = np.add.reduceat(cells[:, 2], starts) % TARGET_HASH_COUNT
    return np.column_stack([cells[starts, :2], hashes])


def _hash_cells(chunk: Chunk, id_hashes: IntegerArray, is_selected: np.ndarray) -> Cells:
    """The hashes of the targets are part of the format."""
    rows = np.flatnonzero(is_selected & ~np.isnan(chunk.values[0]))
    bits = (chunk.values[0][rows] + 0).astype(np.float32).view(np.uint32).astype(np.uint64)
    hashes = (mix_bits(bits + np.uint64(1)) % np.uint64(TARGET_HASH_COUNT)).astype(np.int64)
    instants = convert_to_instants(chunk.timestamps)[chunk.time_codes[rows]]
    return merge_cells([np.column_stack([id_hashes[chunk.series_codes[rows]], instants, hashes])])


def _limit_cells(cells: Cells) -> Cells:
    """Keep the latest cells of the series with the lowest hashes."""
    _, starts, codes = np.unique(cells[:, 0], return_index=True, return_inverse=True)
    is_recent = np.arange(len(cells)) - starts[codes] < MAX_SERIES_CELL_COUNT
    return np.array(cells[is_recent & (codes < MAX_SERIES_COUNT)][:MAX_CELL_COUNT])


def _encode_cells(cells: Cells) -> bytes:
    return zlib.compress(np.diff(cells.T, prepend=0).astype("<i8").tobytes()) if len(cells) else b""


def _decode_cells(sample: bytes) -> Cells:
    deltas = np.frombuffer(sample and zlib.decompress(sample), "<i8")
    return deltas.reshape(3, -1).cumsum(axis=1).T


def sample_chunk(chunk: Chunk, id_hashes: IntegerArray) -> bytes:
    has_target = np.zeros(len(id_hashes), bool)
    has_target[chunk.series_codes[~np.isnan(chunk.values[0])]] = True
    is_sampled = id_hashes <= np.sort(id_hashes[has_target])[:MAX_SERIES_COUNT].max(initial=0)
    cells = _hash_cells(chunk, id_hashes, is_sampled.take(chunk.series_codes))
    return _encode_cells(_limit_cells(cells))


def merge_samples(samples: Sequence[bytes]) -> bytes:
    """The result is a function of the set of rows, whatever their split into chunks."""
    return _encode_cells(_limit_cells(merge_cells(list(map(_decode_cells, samples)))))


def _count_distinct_pairs(cells: Cells) -> int:
    series = np.unique(cells[:, [0, 2]], axis=0)[:, 0]
    counts = np.unique(series, return_counts=True)[1]
    counts = counts[counts >= MIN_DISTINCT_COUNT]
    return int((counts * (counts - 1) // 2).sum())


def can_identify_copy(sample: bytes) -> bool:
    """A sample of one day, or of constant targets, is not worth storing."""
    return _count_distinct_pairs(_decode_cells(sample)) >= MIN_PAIR_COUNT


def _is_copy(cells: Cells, other_hashes: IntegerArray) -> bool:
    """Only changes within a series count, because a series may always ship the same quantity."""
    is_equal = cells[:, 2] == other_hashes
    is_change = np.diff([cells[:, 2], other_hashes]).any(axis=0) & (np.diff(cells[:, 0]) == 0)
    equal_count = (is_change & is_equal[1:] & is_equal[:-1]).sum()
    is_mostly_equal = bool(equal_count > MIN_EQUAL_FRACTION * is_change.sum())
    return is_mostly_equal and _count_distinct_pairs(cells[is_equal]) >= MIN_PAIR_COUNT


def _compute_keys(cells: Cells) -> np.ndarray:
    return mix_bits(cells[:, 1].astype(np.uint64)) ^ cells[:, 0].astype(np.uint64)


class SampleMatcher:
    """Compares rows with the samples of earlier files."""

    def __init__(self, samples: Sequence[bytes]) -> None:
        parts = list(map(_decode_cells, samples))
        self._cells = np.concatenate([_NO_CELLS, *parts])
        self._sample_indices = np.arange(len(parts)).repeat(list(map(len, parts)))
        self._keys = _compute_keys(self._cells)
        self._series, self._instants = (np.unique(column) for column in self._cells.T[:2])

    def select_cells(self, chunk: Chunk, id_hashes: IntegerArray) -> Cells:
        """Return the cells of chunk that a sample may have."""
        is_series = np.isin(id_hashes, self._series, kind="sort")
        is_instant = np.isin(convert_to_instants(chunk.timestamps), self._instants, kind="sort")
        is_selected = is_series.take(chunk.series_codes) & is_instant.take(chunk.time_codes)
        return _hash_cells(chunk, id_hashes, is_selected)

    def find_copied_sample(self, cells: Cells) -> int | None:
        """Return the index of a sample that cells repeat where they overlap it."""
        if not len(cells):
            return None
        order = (keys := _compute_keys(cells)).argsort()
        matches = order[keys.searchsorted(self._keys, sorter=order) % len(keys)]
        common = np.flatnonzero(keys[matches] == self._keys)
        for rows in np.split(common, np.flatnonzero(np.diff(self._sample_indices[common])) + 1):
            if _is_copy(self._cells[rows], cells[matches[rows], 2]):
                return int(self._sample_indices[rows[0]])
        return None
