"""Reads the timestamps of the rows of a prepared dataset."""

from collections import Counter

import numpy as np
from msgspec.structs import replace

from gradcode.calendars.calendar_inference import TimestampError
from gradcode.calendars.frequency import DAY
from gradcode.calendars.time_converter import TimeConverter
from gradcode.calendars.timestamps import compute_time_indices, decode_time_summary, pack_timestamps
from gradcode.calendars.trailing_dates import check_trailing_dates
from gradcode.calendars.weekly_profile import WeeklyProfile
from gradcode.dataset.reader import Dataset, read_pointer
from gradcode.errors import InputError
from gradcode.ingest.omitted_zeros import SAMPLE_PANEL_COUNT, SAMPLE_STEP_COUNT
from gradcode.ingest.row_sources import DatasetSource
from gradcode.ingest.table_scan import Part, TableScanner
from gradcode.stores.blobs import open_blob_reader, read_chunks


def read_time_summary(dataset: Dataset) -> bytes:
    """Return an encoded TimeSummary. That of an earlier state also has the later rows."""
    location = dataset.pointer_location
    if location and (pointer := read_pointer(location)) and pointer.time_summary:
        return read_chunks(open_blob_reader(location), list(pointer.time_summary))
    scanner = TableScanner(DatasetSource(dataset), dataset.manifest.config, 0)
    return scanner.scan_table((), Part()).time_summary


def read_weekly_profile(dataset: Dataset) -> WeeklyProfile:
    pointer = read_pointer(dataset.pointer_location) if dataset.pointer_location else None
    return (pointer.weekly_profile if pointer else None) or WeeklyProfile()


def load_time_converter(dataset: Dataset) -> TimeConverter:
    manifest = dataset.manifest
    timestamps = decode_time_summary(read_time_summary(dataset)).target_timestamps
    is_known = compute_time_indices(timestamps, manifest.frequency) < manifest.end
    return TimeConverter(manifest.frequency, timestamps[is_known])


def check_dataset_end(dataset: Dataset, max_gap_days: int | None) -> None:
    """Apply check_trailing_dates to a sample of a dataset whose absent steps are to count as 0."""
    manifest, frequency = dataset.manifest, dataset.manifest.frequency
    if frequency.unit == "integer":
        return
    if not max_gap_days and dataset.pointer_location:
        pointer = read_pointer(dataset.pointer_location)
        max_gap_days = pointer.max_gap_days if pointer else None
    indices = np.arange(manifest.end - SAMPLE_STEP_COUNT, manifest.end)
    panel_targets = dataset.map_panels(
        lambda panel: dataset.read_planes(panel, slice(None), int(indices[0]), manifest.end)[0],
        -(-dataset.panel_count // SAMPLE_PANEL_COUNT),
    )
    counts = np.sum([np.count_nonzero(~np.isnan(item), axis=0) for item in panel_targets], axis=0)
    counts[-1] = max(counts[-1], 1)  # The sample may lack the series of the last target.
    times = frequency.compute_times(indices)
    row_counts = Counter((times // DAY).repeat(counts).tolist())
    config = replace(manifest.config, max_gap_days=max_gap_days)
    try:
        check_trailing_dates(row_counts, pack_timestamps(times[-1:]), None, config, frequency)
    except TimestampError as error:
        raise InputError(
            f'the model has data.missing = "zero", and the last time of the dataset, '
            f"{frequency.format_times(times[-1:])[0]}, {error}"
        ) from error
