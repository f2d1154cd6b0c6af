"""Compares the series of the written and the skipped files of a table."""

from collections.abc import Sequence

import numpy as np

from gradcode.calendars.frequency import Frequency, IntegerArray
from gradcode.calendars.timestamps import compute_time_indices
from gradcode.ingest.row_sources import RowSource, SplitKey, SplitParser, map_splits
from gradcode.ingest.table_scan import SplitSummary
from gradcode.tables.chunks import hash_ids


def collect_id_hashes(
    source: RowSource,
    splits: Sequence[SplitSummary],
    indices: list[int],
    frequency: Frequency,
    requires_target: bool = False,
) -> IntegerArray:
    """Return the hashes of the ids that have a row at one of the time indices."""
    empty = np.zeros(0, np.int64)
    conventions = {
        split.key: split.conventions
        for split in splits
        # One period is a margin for the UTC offsets of the split's other timestamps.
        if compute_time_indices(np.array(split.timestamp_range), frequency).max() + 1
        >= min(indices)
    }

    def read_hashes(key: SplitKey, parse: SplitParser) -> IntegerArray:
        hashes = empty
        for chunk in filter(None, (batch.chunk for batch in parse(conventions[key]))):
            is_selected = np.isin(compute_time_indices(chunk.timestamps, frequency), indices)
            is_selected = is_selected[chunk.time_codes]
            if requires_target:
                is_selected &= ~np.isnan(chunk.values[0])
            codes = chunk.series_codes[is_selected]
            hashes = np.union1d(hashes, hash_ids(chunk.ids)[codes])
        return hashes

    file_indices = sorted({file_index for file_index, _ in conventions})
    parts = map_splits(source, file_indices, conventions.__contains__, read_hashes)
    return np.concatenate([empty, *parts])


def has_shared_series(
    source: RowSource,
    splits: Sequence[SplitSummary],
    written_splits: Sequence[SplitSummary],
    indices: list[int],
    frequency: Frequency,
) -> bool:
    """Return whether a series has rows at indices in written_splits and in the rest of splits."""
    written_keys = {split.key for split in written_splits}
    skipped_splits = [split for split in splits if split.key not in written_keys]
    written, skipped = (
        collect_id_hashes(source, part, indices, frequency)
        for part in (written_splits, skipped_splits)
    )
    return bool(np.isin(written, skipped).any())
