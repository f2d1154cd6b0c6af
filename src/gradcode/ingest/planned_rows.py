"""Keeps planned rows, which have a covariate and no target, out of a dataset of sums.

A cell has one mean of each covariate, which cannot be revised in part. So plans are read from
data.covariate_paths (journal/design/plans-in-covariate-tables.md).
"""

import logging
from collections.abc import Mapping

import numpy as np

from gradcode.calendars.frequency import Frequency
from gradcode.calendars.timestamps import TimeSummary, convert_to_times
from gradcode.errors import SettingsError
from gradcode.ingest.covariate_tables import compute_covariate_file_digests, list_table_columns
from gradcode.ingest.overlap import StoredPlan
from gradcode.ingest.row_sources import RowSource
from gradcode.ingest.table_scan import SplitSummary, describe_first_row, match_planned_rows
from gradcode.schema.config import DataConfig

logger = logging.getLogger("gradcode.data")


def check_planned_rows(
    source: RowSource, splits: list[SplitSummary], digests: Mapping[int, str], config: DataConfig
) -> None:
    """Refuse planned rows that no job would read. digests has those of the files, by index."""
    if not (splits := [split for split in splits if split.planned_row_count]):
        return
    count = sum(split.planned_row_count for split in splits)
    if config.empty_targets != "skip":
        listed_digests = compute_covariate_file_digests(config)
        if unlisted := [split for split in splits if digests[split.key[0]] not in listed_digests]:
            raise SettingsError(
                f"{describe_first_row(source, unlisted, match_planned_rows)} has a covariate and "
                'no target, and a dataset with data.duplicates = "sum" stores no such row. If such '
                "rows are a plan, list this table in data.covariate_paths too (a copy, if night "
                "moves it from incoming/), or move them to a table that is listed there. Otherwise "
                'set data.empty_targets = "skip"'
            )
    logger.info("The dataset does not store the %s rows without a target.", f"{count:,}")


def find_stored_plan(
    times: TimeSummary, frequency: Frequency, config: DataConfig
) -> StoredPlan | None:
    """times are those of a dataset of release 0.4.1 or earlier."""
    last_time = convert_to_times(times.target_timestamps, frequency).max()
    planned_times = convert_to_times(times.timestamps, frequency)
    if not len(planned_times := planned_times[planned_times > last_time]):
        return None
    [start] = frequency.compute_indices(np.array([planned_times.min()])).tolist()
    return StoredPlan(start, list_table_columns(config))
