"""Writes the rows of a dataset again, in the current format or with another calendar."""

import logging

import numpy as np
from msgspec.structs import replace

from gradcode.calendars.calendar_inference import TimestampError, match_frequency
from gradcode.calendars.frequency import Frequency
from gradcode.calendars.timestamps import get_clock_times
from gradcode.dataset.reader import Dataset
from gradcode.errors import InputError
from gradcode.ingest.dataset_writer import PartWriter, WritePlan, write_manifest
from gradcode.ingest.prepare_options import PrepareOptions
from gradcode.ingest.row_sources import DatasetSource
from gradcode.ingest.table_scan import Part, TableScanner, TableSummary

logger = logging.getLogger("gradcode.data")


def convert_dataset(
    source: DatasetSource, plan: WritePlan, memory_limit: int, scanned: TableSummary | None = None
) -> Dataset:
    """Write the rows of source in the current format, with the frequency of plan."""
    summary = scanned or TableScanner(source, plan.config, 0).scan_table((), Part())
    part = PartWriter(source, summary, None, plan).write_part(Part(), memory_limit)
    dataset = write_manifest([part], plan)
    return Dataset(dataset.digest, dataset.read_blob, source.dataset.pointer_location)


def adapt_dataset(dataset: Dataset, expected: Frequency, location: str) -> Dataset:
    """Return dataset with the slots of expected, written to location if it has others."""
    config, frequency = dataset.manifest.config, dataset.manifest.frequency
    if frequency.slots == expected.slots:
        return dataset
    summary = TableScanner(DatasetSource(dataset), config, 0).scan_table((), Part())
    try:
        new_frequency = match_frequency(summary.decode_times(), config, expected)
    except TimestampError as error:
        raise InputError(describe_dataset_error(error)) from error
    if new_frequency.slots == expected.slots:
        return copy_dataset(dataset, new_frequency, location, summary)
    copy = copy_dataset(dataset, replace(new_frequency, slots=expected.slots), location)
    logger.warning(
        "Left out the times of the week that the model was trained without: %d targets, and %d "
        "series that have no others. A new training includes them.",
        dataset.manifest.target_count - copy.manifest.target_count,
        dataset.manifest.series_count - copy.manifest.series_count,
    )
    return copy


def copy_dataset(
    dataset: Dataset, new_frequency: Frequency, location: str, summary: TableSummary | None = None
) -> Dataset:
    """Write dataset to location with new_frequency and the longest blocks."""
    config, frequency = dataset.manifest.config, dataset.manifest.frequency
    indices = np.array(dataset.manifest.incomplete_indices, np.int64)
    new_indices = new_frequency.compute_indices(frequency.compute_times(indices))
    is_first = indices < dataset.manifest.start
    first, last = (
        next(iter(new_indices[is_first].tolist()), None),
        tuple(new_indices[~is_first].tolist()),
    )
    plan = WritePlan(location, config, new_frequency, first, last, allows_empty_columns=True)
    memory_limit = PrepareOptions().choose_memory_limit()
    return convert_dataset(
        DatasetSource(dataset, calendar=new_frequency), plan, memory_limit, summary
    )


def describe_dataset_error(error: TimestampError) -> str:
    time = get_clock_times(np.array([error.timestamp])).astype("datetime64[s]")[0]
    return f"the dataset's time {time} {error}"
