"""Chooses the cutoffs of a backtest, and writes the dataset that was known at each.

An origin is the time index after a cutoff.
"""

from collections.abc import Sequence
from contextlib import suppress
from datetime import datetime, timedelta, timezone

import numpy as np
from msgspec import UNSET, json
from msgspec.structs import replace

from gradcode.calendars.calendar_inference import TimestampError, infer_frequency
from gradcode.calendars.frequency import Frequency
from gradcode.calendars.time_converter import TimeConverter
from gradcode.calendars.timestamps import pack_timestamps
from gradcode.dataset.blocks import Planes
from gradcode.dataset.manifest import DATASET_FORMAT_VERSION, POINTER_FILE, Pointer
from gradcode.dataset.reader import Dataset, Panel
from gradcode.errors import InputError
from gradcode.ingest.dataset_copies import convert_dataset
from gradcode.ingest.dataset_times import (
    load_time_converter,
    read_time_summary,
    read_weekly_profile,
)
from gradcode.ingest.dataset_writer import WritePlan
from gradcode.ingest.prepare_options import PrepareOptions
from gradcode.ingest.row_sources import DatasetSource
from gradcode.ingest.table_scan import Part, TableScanner
from gradcode.schema.config import DataConfig
from gradcode.stores.blobs import write_blob, write_chunks, write_file
from gradcode.tables.chunks import Chunk
from gradcode.tables.time_parsing import pack_time


def _parse_cutoff(text: str, converter: TimeConverter) -> int:
    """Return the origin after the time step that contains text. A date covers its whole day."""
    frequency = converter.frequency
    is_integer = frequency.unit == "integer"
    try:
        timestamp = (
            pack_timestamps(int(text)) if is_integer else pack_time(datetime.fromisoformat(text))
        )
    except ValueError:
        timestamp = None
    if timestamp is None:
        expected = "an integer" if is_integer else "an ISO 8601 date or time"
        raise InputError(f"--cutoff {text!r} is not {expected}")
    timestamps = np.array([timestamp])
    try:
        if not is_integer and len(text) <= len("YYYY-MM-DD"):
            return int(converter.compute_index_bounds(timestamps, are_dates=True)[1][0])
        times = converter.convert_timestamps(timestamps)
    except TimestampError as error:
        raise InputError(f"--cutoff {text!r} {error}") from error
    return int((frequency.compute_indices(times) + frequency.match_slots(times))[0])


def format_cutoff(dataset: Dataset, origin: int) -> str:
    """Return the value of --cutoff that gives origin."""
    frequency = dataset.manifest.frequency
    times = frequency.compute_times(np.array([origin - 1]))
    if frequency.utc_offset is UNSET:
        return frequency.format_times(times)[0]
    instants = times - frequency.utc_offset
    offset = int(load_time_converter(dataset).find_utc_offsets(instants)[0])
    return datetime.fromtimestamp(int(instants[0]), timezone(timedelta(seconds=offset))).isoformat()


def choose_origins(
    dataset: Dataset, horizon: int, cutoffs: Sequence[str], count: int, step: int | None
) -> list[int]:
    """Without cutoffs, return count origins, of which the last is one horizon before the end."""
    manifest = dataset.manifest
    converter = load_time_converter(dataset)
    origins = sorted({_parse_cutoff(text, converter) for text in cutoffs})
    origins = (
        origins or [manifest.end - horizon - i * (step or horizon) for i in range(count)][::-1]
    )
    start = manifest.start
    if manifest.format_version == 1:  # It does not store its first time index.
        start = min(dataset.map_panels(lambda panel: int(panel.starts.min())))
    for origin in origins:
        if not start + 2 * horizon <= origin < manifest.end:
            first, last = (format_cutoff(dataset, i) for i in (start + 1, manifest.end))
            raise InputError(
                f"the cutoff {format_cutoff(dataset, origin)} needs {2 * horizon} time steps up to "
                f"it (twice data.horizon) and one after it, but the data is from {first} to "
                f"{last}; change --cutoff, --cutoff-count or --cutoff-step"
            )
    return origins


class _TruncatedSource(DatasetSource):
    """The rows before origin, and the future columns of their series before stop."""

    def __init__(
        self,
        dataset: Dataset,
        config: DataConfig,
        origin: int,
        stop: int,
        calendar: Frequency | None,
    ) -> None:
        super().__init__(dataset, calendar=calendar)
        self._origin, self._stop = origin, stop
        self._static_count, layout = len(config.static_columns), dataset.store.layout
        names = enumerate(dataset.manifest.config.future_columns, 1)
        channels = [channel for channel, name in names if name in (config.past_columns or ())]
        count_planes = [channel + layout.channel_count - 1 for channel in channels]
        self._hidden_planes = [0, *channels, *count_planes * layout.has_sums]

    def _read_chunk(self, panel: Panel, start: int, stop: int) -> Chunk | None:
        """The static columns after those of the job only group the results."""
        static_values = [row[: self._static_count] for row in panel.header.static_values]
        header = replace(panel.header, static_values=static_values)
        return super()._read_chunk(replace(panel, header=header), start, stop)

    def _read_planes(self, panel: Panel, start: int, stop: int) -> Planes:
        planes = super()._read_planes(panel, start, stop)
        planes[self._hidden_planes, :, max(self._origin - start, 0) :] = np.nan
        planes[:, :, max(self._stop - start, 0) :] = np.nan
        planes[:, np.array(panel.header.starts) >= self._origin] = np.nan
        return planes


def truncate_dataset(
    dataset: Dataset, origin: int, job_config: DataConfig, location: str
) -> Dataset:
    """Write a dataset whose encodings, lengths and weekdays owe nothing to the later rows."""
    manifest = dataset.manifest
    config = replace(manifest.config, static_columns=job_config.static_columns)
    frequency, stop, calendar = manifest.frequency, origin + job_config.horizon, None
    if frequency.weekly_period_count:
        source = _TruncatedSource(dataset, job_config, origin, origin, None)
        summary = TableScanner(source, config, 0).scan_table((), Part())
        with suppress(InputError, TimestampError):  # The earlier rows alone may be ambiguous.
            inferred = infer_frequency(summary.decode_times(), config)
            if inferred != frequency and replace(inferred, slots=frequency.slots) == frequency:
                new_origin = inferred.compute_indices(frequency.compute_times(np.array([origin])))
                stop_time = inferred.compute_times(new_origin + job_config.horizon)
                stop, calendar = int(frequency.compute_indices(stop_time)[0]), inferred
    frequency = calendar or frequency
    first_incomplete = None
    if indices := [index for index in manifest.incomplete_indices if index < manifest.start]:
        times = manifest.frequency.compute_times(np.array(indices))
        first_incomplete = int(frequency.compute_indices(times)[0])
    plan = WritePlan(location, config, frequency, first_incomplete, ())
    source = _TruncatedSource(dataset, job_config, origin, stop, calendar)
    truncated = convert_dataset(source, plan, PrepareOptions().choose_memory_limit())
    end = int(frequency.compute_indices(manifest.frequency.compute_times(np.array([origin])))[0])
    if config.missing == "zero" and truncated.manifest.end < end:  # The last zeros have no rows.
        digest = write_blob(location, json.encode(replace(truncated.manifest, end=end)))
        truncated = Dataset(digest, truncated.read_blob, truncated.pointer_location)
    # Covariate tables need the UTC offsets of the rows, which only a pointer may have.
    time_summary = tuple(write_chunks(location, read_time_summary(dataset)))
    pointer = Pointer(DATASET_FORMAT_VERSION, truncated.digest, time_summary)
    pointer = replace(pointer, weekly_profile=read_weekly_profile(dataset))
    write_file(location, POINTER_FILE, json.encode(pointer))
    return truncated
