"""Relates the planned rows of the files that an append skips to the tracked periods."""

import numpy as np
from msgspec.structs import replace

from gradcode.calendars.timestamps import get_clock_times
from gradcode.ingest.planned_rows import TrackedPeriod
from gradcode.ingest.table_scan import SplitSummary


def attach_table_rows(
    periods: dict[int, TrackedPeriod],
    table_splits: list[SplitSummary],
    written_splits: list[SplitSummary],
) -> dict[int, TrackedPeriod]:
    """Return periods with last_written_time and skipped_times."""
    if not written_splits:
        return periods
    written_keys = {split.key for split in written_splits}
    skipped_splits = [split for split in table_splits if split.key not in written_keys]
    timestamps = np.array([t for split in skipped_splits for t in split.planned_counts], np.int64)
    skipped_times = set(get_clock_times(timestamps).tolist())
    last_timestamps = np.array([split.timestamp_range[1] for split in written_splits])
    last_time = int(get_clock_times(last_timestamps).max())
    return {
        index: replace(period, last_written_time=last_time, skipped_times=skipped_times)
        for index, period in periods.items()
    }
