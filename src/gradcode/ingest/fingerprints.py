"""Fingerprints of sets of rows, which depend neither on a file's format nor on its row order."""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gradcode.calendars.frequency import IntegerArray
from gradcode.calendars.timestamps import convert_to_instants
from gradcode.tables.chunks import Chunk, mix_bits

HashArray = NDArray[np.uint64]


class InstantRows(Struct, frozen=True, array_like=True):
    """The rows of a file at one instant."""

    instant: int
    row_count: int
    fingerprint: int


# The rows that have a target, at the first and at the last instant of such rows.
TargetBounds = tuple[InstantRows, InstantRows]


def hash_rows(chunk: Chunk, id_hashes: IntegerArray) -> HashArray:
    """A fingerprint is the sum of these hashes modulo 2**64. They are part of the format."""
    hashes = id_hashes.view(np.uint64).take(chunk.series_codes)
    hashes ^= mix_bits(chunk.timestamps.view(np.uint64)).take(chunk.time_codes)
    for values in chunk.values:
        bits = np.where(np.isnan(values), np.nan, values + 0).astype(np.float32).view(np.uint32)
        hashes = mix_bits(hashes) + bits
    return mix_bits(hashes)


def find_target_bounds(chunk: Chunk, hashes: HashArray) -> TargetBounds | None:
    if not (has_target := ~np.isnan(chunk.values[0])).any():
        return None
    instants = convert_to_instants(chunk.timestamps).take(chunk.time_codes[has_target])
    hashes = hashes[has_target]

    def summarize_rows(instant: int) -> InstantRows:
        selected = hashes[instants == instant]
        return InstantRows(instant, len(selected), int(selected.sum()))

    return summarize_rows(int(instants.min())), summarize_rows(int(instants.max()))


def merge_target_bounds(parts: Sequence[TargetBounds | None]) -> TargetBounds | None:
    def merge_rows(items: Sequence[InstantRows], instant: int) -> InstantRows:
        items = [item for item in items if item.instant == instant]
        fingerprint = sum(item.fingerprint for item in items) % 2**64
        return InstantRows(instant, sum(item.row_count for item in items), fingerprint)

    if not any(parts):
        return None
    firsts, lasts = zip(*filter(None, parts), strict=True)
    return (
        merge_rows(firsts, min(item.instant for item in firsts)),
        merge_rows(lasts, max(item.instant for item in lasts)),
    )


class InstantTotals(Struct, frozen=True):
    instants: IntegerArray  # Sorted and distinct.
    totals: HashArray  # [instant, 2]: the row count and the fingerprint.

    def sum_range(self, first: int, last: int) -> tuple[int, int]:
        """Return the row count and the fingerprint of the instants from first to last."""
        start, stop = self.instants.searchsorted([first, last + 1])
        row_count, fingerprint = self.totals[start:stop].sum(axis=0).tolist()
        return row_count, fingerprint


def _sum_by_instant(instants: IntegerArray, values: HashArray) -> InstantTotals:
    instants, codes = np.unique(instants, return_inverse=True)
    totals = np.zeros((len(instants), 2), np.uint64)
    np.add.at(totals, codes, values)
    return InstantTotals(instants, totals)


def compute_instant_totals(instants: IntegerArray, hashes: HashArray) -> InstantTotals:
    return _sum_by_instant(instants, np.column_stack([np.ones_like(hashes), hashes]))


def merge_instant_totals(parts: Sequence[InstantTotals]) -> InstantTotals:
    instants = np.concatenate([part.instants for part in parts])
    return _sum_by_instant(instants, np.concatenate([part.totals for part in parts]))
