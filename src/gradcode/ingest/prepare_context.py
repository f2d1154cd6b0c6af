"""Resolves the settings and the files of one prepare, and reads the state that it appends to."""

import re
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import cached_property
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from gradcode.calendars.day_bounds import has_long_sums
from gradcode.calendars.frequency import DAY, Frequency, IntegerArray
from gradcode.calendars.time_range import parse_declared_bounds
from gradcode.calendars.timestamps import (
    TimeSummary,
    decode_time_summary,
    fill_utc_offsets,
    get_clock_times,
)
from gradcode.dataset.manifest import COMPLETENESS_KEYS, POINTER_KEYS, Pointer
from gradcode.dataset.pointer_file import PointerFile, lock_dataset
from gradcode.dataset.reader import Dataset, read_pointer
from gradcode.errors import InputError, MalformedTableError, SettingsError
from gradcode.ingest import added_files
from gradcode.ingest.added_files import AddedFile
from gradcode.ingest.covariate_tables import select_history_columns
from gradcode.ingest.overlap import check_overlap_settings
from gradcode.ingest.prepare_options import PrepareOptions
from gradcode.ingest.row_sources import DatasetSource
from gradcode.ingest.sources import is_key_set, merge_covariate_config
from gradcode.ingest.summed_table import find_widest_day_bounds
from gradcode.ingest.table_errors import attribute_errors_to_table, is_table_readable
from gradcode.ingest.table_scan import Part, TableScanner, TableSummary
from gradcode.schema.config import DataConfig
from gradcode.stores.blobs import is_http_url, is_remote_location, open_blob_reader, read_chunks
from gradcode.tables.chunks import list_conventions
from gradcode.tables.conventions import EarlierColumn
from gradcode.tables.table_columns import UNAMBIGUOUS_TIME_COLUMNS
from gradcode.tables.table_files import TableFile, is_served_table, list_table_files


class PrepareContext:
    """base is the dataset that the table is appended to, if any."""

    def __init__(
        self,
        table: str,
        location: str,
        config: DataConfig,
        options: PrepareOptions,
        resources: ExitStack,
    ) -> None:
        self.table, self.location, self.options = table, location, options
        self._resources, self.memory_limit = resources, options.choose_memory_limit()
        self._pointer_file: PointerFile | None = None
        self._base_scan: tuple[DatasetSource, TableSummary] | None = None
        self.base, self.declares_missing = None, config.missing is not None
        self.declares_overlap = bool(config.overlap)
        if options.appends:
            if read_pointer(location) is None:
                raise InputError(
                    f"--append needs a prepared dataset at {location}; mount or restore it, or "
                    "create it with `gradcode prepare TABLE DATASET`"
                )
            self.base = Dataset(self.old_pointer.manifest, open_blob_reader(location), location)
            config = _merge_append_config(self.base, config, options)
            _check_appendable_format(self.base, location)
            stored = {key: getattr(self.old_pointer, key) for key in POINTER_KEYS}
            config = replace(config, **{key: getattr(config, key) or stored[key] for key in stored})
            config = _inherit_integer_format(config, self.base.manifest.frequency)
            for key in COMPLETENESS_KEYS:
                parse_declared_bounds(config, key, 0)  # Validates the key.
        else:
            config = replace(config, static_columns=config.series_columns)
        self.config = config = replace(config, missing=config.missing or "mask")
        if options.expects_appends and not options.reads_as_release_4:
            declared = replace(config, overlap=config.overlap if self.declares_overlap else None)
            check_overlap_settings(declared, options.identical_files is not None)
        directory = resources.enter_context(TemporaryDirectory(prefix="gradcode-download-"))
        # A server may answer for a valid file with an error page, or with status 404, so such a
        # table of incoming/ must stay there. One of --data is read again in any case.
        may_be_bad = bool(options.night_table_keys) or not is_served_table(table)
        # Without a dataset, a setting may cause any other error, and no table may overtake --data.
        self.table_error_types: tuple[type[InputError], ...] = ()
        if options.appends:
            self.table_error_types = (InputError,)
        elif may_be_bad and not options.night_table_keys:
            self.table_error_types = (MalformedTableError,)
        with attribute_errors_to_table(self.table_error_types if may_be_bad else ()):
            self.files = self._list_files(table, Path(directory))
        if config.has_other_covariates:
            self.config = config = replace(config, future_columns=self._select_history_columns())

    def _list_files(self, table: str, download_directory: Path) -> list[TableFile]:
        files = list_table_files(table, self.config, download_directory, self.location)
        if self.base and not is_key_set(self.config, "encoding", self.options.explicit_keys):
            files = [replace(file, other_encoding=self.old_pointer.encoding) for file in files]
        # Without records_time_format, an earlier release began the dataset.
        if self.base and not self.old_pointer.records_time_format:
            _check_escaped_partitions(files)
        time_format = self.list_earlier_columns()[0].convention
        return [replace(file, earlier_time_format=time_format) for file in files]

    @contextmanager
    def open_table(self, table: str) -> Iterator[list[TableFile]]:
        """Yield the files of another table, which are read like those of this one."""
        with TemporaryDirectory(prefix="gradcode-download-") as directory:
            yield self._list_files(table, Path(directory))

    def _is_stored_format(self, key: str) -> bool:
        """Return whether the dataset's earlier tables were read with the job's value of key."""
        value = getattr(self.config, key)
        return bool(self.base) and value in (
            *self.old_pointer.conventions,
            self.old_pointer.encoding,
        )

    def _select_history_columns(self) -> tuple[str, ...]:
        with suppress(*self.table_error_types):
            return select_history_columns(self.config, self.files, self.base)
        select_history_columns(self.config, [], self.base)  # Raises for a covariate table or a key.
        with (
            attribute_errors_to_table(self.table_error_types),
            self.attribute_errors_to_keys(self.files, ["encoding"]),
        ):
            return select_history_columns(self.config, self.files, self.base)

    @contextmanager
    def attribute_errors_to_keys(
        self, files: list[TableFile], keys: Sequence[str]
    ) -> Iterator[None]:
        """In an append, raise SettingsError if the table is readable with the defaults of keys."""
        try:
            yield
        except InputError as error:
            keys = [key for key in keys if is_key_set(self.config, key, ())]
            keys = [key for key in keys if not self._is_stored_format(key)]
            config = replace(self.config, **{key: getattr(DataConfig(), key) for key in keys})
            if self.base and keys:
                config = _inherit_integer_format(config, self.base.manifest.frequency)
                files = [replace(f, other_encoding=self.old_pointer.encoding) for f in files]
                if is_table_readable(files, config, self.list_earlier_columns()):
                    names = " and ".join(f"data.{key}" for key in keys)
                    raise SettingsError(
                        f"{error}. The table is readable without {names}"
                    ) from error
            raise

    def open_pointer_file(self) -> PointerFile:
        """The first call takes the lock. It precedes every read and write of a blob."""
        if self._pointer_file is None:
            if self.options.expects_appends and not is_remote_location(self.location):
                lock = lock_dataset(self.location, is_exclusive=not self.options.is_parallel_stage)
                self._resources.enter_context(lock)
            self._pointer_file = PointerFile(self.location, self.options.has_single_writer)
        return self._pointer_file

    @property
    def old_pointer(self) -> Pointer:
        """The state of the location that the commit will replace."""
        return self.open_pointer_file().decode_pointer()

    @cached_property
    def stored_file_records(self) -> list[AddedFile]:
        digests = self.old_pointer.file_lists if self.base else ()
        return added_files.read_added_files(self.location, digests) if digests else []

    @cached_property
    def base_times(self) -> TimeSummary:
        assert self.base is not None
        if digests := list(self.old_pointer.time_summary):
            return decode_time_summary(read_chunks(self.base.read_blob, digests))
        scanner = TableScanner(DatasetSource(self.base), self.config, 0)
        return scanner.scan_table((), Part()).decode_times()

    @property
    def last_converted_time(self) -> int | None:
        return self.old_pointer.last_converted_time if self.base else None

    def read_day_bounds(self) -> IntegerArray:
        if self.base is None or not has_long_sums(self.config):
            return np.zeros(0, np.int64)
        if not self.old_pointer.records_day_bounds:
            timestamps = self.base_times.target_timestamps
            return find_widest_day_bounds(self.old_pointer, self.config, timestamps)
        digests = list(self.old_pointer.day_bounds)
        return np.frombuffer(read_chunks(self.base.read_blob, digests) if digests else b"", "<i8")

    def list_earlier_columns(self) -> list[EarlierColumn]:
        column_count = len(list_conventions(self.config))
        if self.base is None:
            number_column = EarlierColumn(self.options.earlier_decimal_mark)
            return [
                EarlierColumn(self.options.earlier_time_format),
                *[number_column] * (column_count - 1),
            ]
        times = get_clock_times(self.base_times.target_timestamps)
        pointer, (first_day, last_day) = self.old_pointer, (times[[0, -1]] // DAY).tolist()
        unknown_days = range(0) if pointer.records_time_format else range(first_day, last_day + 1)
        return [
            EarlierColumn(convention, index in pointer.mixed_columns, last_day, unknown_days)
            for index, convention in enumerate(pointer.conventions or [None] * column_count)
        ]

    def scan_base(
        self, base: Dataset, frequency: Frequency, summary: TableSummary
    ) -> tuple[DatasetSource, TableSummary]:
        """Return the rows of base, to be written with frequency and the rows of summary."""
        if self._base_scan is None:
            timestamps = None
            if base.manifest.frequency.utc_offset is UNSET and frequency.utc_offset is not UNSET:
                # Format 1 stored no offsets, so its rows continue into the first that has one.
                timestamps = fill_utc_offsets(
                    self.base_times.timestamps, summary.decode_times().timestamps
                )
            source = DatasetSource(base, timestamps)
            self._base_scan = source, TableScanner(source, self.config, 0).scan_table((), Part())
        return self._base_scan


def _check_appendable_format(base: Dataset, location: str) -> None:
    if base.manifest.format_version == 1 and base.manifest.config.duplicates == "sum":
        raise InputError(
            f'cannot append to {location}: with data.duplicates = "sum", format 1 stored neither '
            "the files nor the times of the rows that it summed. Run `gradcode prepare` on all "
            "tables, without --append"
        )


def _check_escaped_partitions(files: Sequence[TableFile]) -> None:
    """Releases up to 0.2.0 decoded such a value once over HTTP, and did not record the source."""
    for file in files:
        if is_http_url(file.name) and re.search(r"=[^/]*%25[^/]*/", file.name):
            raise InputError(
                f"{file.name} has an escaped NAME=VALUE directory, which this dataset of release "
                "0.2.0 or earlier may have stored in its escaped form; prepare the dataset again "
                "from all tables, or append a downloaded copy"
            )


def _merge_append_config(base: Dataset, config: DataConfig, options: PrepareOptions) -> DataConfig:
    """An append may narrow the default data.time_column to one of the columns that it matches."""
    if base.manifest.config.time_column == "ds" and config.time_column in UNAMBIGUOUS_TIME_COLUMNS:
        merged = merge_covariate_config(
            base, replace(config, time_column="ds"), options.explicit_keys
        )
        return replace(merged, time_column=config.time_column)
    return merge_covariate_config(base, config, options.explicit_keys)


def _inherit_integer_format(config: DataConfig, stored: Frequency) -> DataConfig:
    if stored.unit == "integer" and config.time_format is None:
        return replace(config, time_format="integer")
    if (stored.unit == "integer") != (config.time_format == "integer"):
        raise InputError(
            f"data.time_format = {config.time_format!r}, but the dataset's interval is {stored}"
        )
    return config
