"""Reads the timestamps of the rows of a prepared dataset."""

from gradcode.calendars.time_converter import TimeConverter
from gradcode.calendars.timestamps import compute_time_indices, decode_time_summary
from gradcode.dataset.reader import Dataset, read_pointer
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


def load_time_converter(dataset: Dataset) -> TimeConverter:
    manifest = dataset.manifest
    timestamps = decode_time_summary(read_time_summary(dataset)).target_timestamps
    is_known = compute_time_indices(timestamps, manifest.frequency) < manifest.end
    return TimeConverter(manifest.frequency, timestamps[is_known])
