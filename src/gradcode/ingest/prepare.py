"""Turns a table into a prepared dataset, or appends it to one, in bounded memory.

The stages are scan, write and commit; ingest/split_prepare.py runs them on several machines. The
result depends on the set of rows, not on their format, their order or their split into appends.
"""

import logging
import re
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import cache, cached_property
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from msgspec import UNSET, Struct
from msgspec.structs import replace

from gradcode.calendars.calendar_check import check_absent_dates, check_shifted_dates
from gradcode.calendars.calendar_inference import (
    TimestampError,
    extend_frequency,
    infer_frequency,
    keep_clock_times,
    match_frequency,
)
from gradcode.calendars.closing_times import ClosingTimes, find_closing_times, merge_closing_times
from gradcode.calendars.day_bounds import find_day_bounds, has_long_sums, has_times_of_day
from gradcode.calendars.frequency import DAY, Frequency, IntegerArray
from gradcode.calendars.time_range import (
    check_outliers,
    find_incomplete_periods,
    parse_declared_bounds,
)
from gradcode.calendars.timestamps import (
    TimeSummary,
    decode_time_summary,
    encode_time_summary,
    fill_utc_offsets,
    get_clock_times,
    merge_time_summaries,
    pack_timestamps,
)
from gradcode.calendars.trailing_dates import (
    StoredDays,
    check_trailing_dates,
    estimate_daily_row_count,
)
from gradcode.calendars.weekly_profile import merge_weekly_profiles
from gradcode.common.limits import get_available_memory
from gradcode.common.parallel import get_core_count
from gradcode.dataset.block_schedule import GroupStarts, merge_group_starts, select_earliest_starts
from gradcode.dataset.groups import NO_START
from gradcode.dataset.manifest import (
    COMPLETENESS_KEYS,
    DATASET_FORMAT_VERSION,
    POINTER_KEYS,
    Pointer,
)
from gradcode.dataset.pointer_file import PointerFile, lock_dataset
from gradcode.dataset.reader import Dataset, read_pointer
from gradcode.errors import (
    DatasetError,
    InputError,
    MalformedTableError,
    SettingsError,
    TableError,
    UnsupportedTableError,
)
from gradcode.ingest import added_files
from gradcode.ingest.absent_offsets import check_absent_offsets, check_stored_offsets
from gradcode.ingest.added_files import AddedFile, IdenticalFiles
from gradcode.ingest.covariate_tables import select_history_columns
from gradcode.ingest.dataset_writer import PartSummary, PartWriter, WritePlan, write_manifest
from gradcode.ingest.group_writer import TimeSpans, merge_time_spans
from gradcode.ingest.omitted_zeros import check_omitted_zeros
from gradcode.ingest.overlap import (
    REPLACING_RULES,
    UNSUMMED_ADVICE,
    OverlapPlan,
    TargetRange,
    check_overlap_settings,
    merge_target_ranges,
)
from gradcode.ingest.planned_rows import check_planned_rows, find_stored_plan
from gradcode.ingest.row_sources import DatasetSource, TableSource
from gradcode.ingest.similar_ids import report_similar_ids
from gradcode.ingest.sources import describe_incomplete_periods, is_key_set, merge_covariate_config
from gradcode.ingest.summed_table import SummedTable, find_stored_times, find_widest_day_bounds
from gradcode.ingest.table_errors import attribute_errors_to_table, is_table_readable
from gradcode.ingest.table_scan import (
    Part,
    TableScanner,
    TableSummary,
    describe_timestamp_error,
)
from gradcode.ingest.unchanged_files import (
    FORMAT_KEYS,
    NightTable,
    TableRecord,
    TableUnchanged,
    read_table_records,
    write_table_records,
)
from gradcode.schema.config import DataConfig
from gradcode.stores.blobs import (
    is_http_url,
    is_remote_location,
    open_blob_reader,
    read_chunks,
    write_chunks,
)
from gradcode.tables.chunks import list_conventions
from gradcode.tables.conventions import EarlierColumn, update_earlier_column
from gradcode.tables.label_spellings import MAX_SPELLING_COUNT, check_label_spellings
from gradcode.tables.table_columns import UNAMBIGUOUS_TIME_COLUMNS
from gradcode.tables.table_files import TableFile, is_served_table, list_table_files

logger = logging.getLogger("gradcode.data")
MEMORY_PER_CORE = 256 << 20
MEMORY_FRACTION = 0.25  # Of the available memory.


class PrepareOptions(Struct, frozen=True):
    appends: bool = False
    replaces_values: bool = False  # Under data.duplicates = "sum", in place of adding them.
    identical_files: IdenticalFiles | None = None
    memory_limit: int | None = None  # Bytes for the rows that are sorted at once.
    frequency: Frequency | None = None  # The interval and the slots that the table must have.
    expects_appends: bool = True  # False: the longest blocks, whatever the number of groups.
    stores_plans: bool = False  # With sums and expects_appends, as release 0.4.1 or earlier did.
    prunes_blobs: bool = False  # Of earlier states, after the commit.
    prunes_retained: bool = False  # Also the blobs of Pointer.retained_blob_list.
    has_single_writer: bool = False  # The store need not enforce conditional writes.
    is_parallel_stage: bool = False  # --scan or --write, beside the other parts of that stage.
    explicit_keys: frozenset[str] = frozenset()  # As in JobSettings.
    earlier_decimal_mark: str | None = None  # For numbers that the table itself leaves ambiguous.
    earlier_time_format: str | None = None  # For a table whose times all fit it.
    night_table_keys: tuple[str, ...] = ()  # The table_keys of NightTable, for such a table.
    night_table_index: int = 0
    skips_restoration: bool = False  # Append only its changed files, and keep its replaced_spans.
    restoration_step_count: int = 0  # If positive, only this many last steps remain.
    # No run has appended all its tables yet, so the dataset may have that table unrecorded.
    may_be_unrecorded: bool = False
    later_tables: tuple[str, ...] = ()  # Those that the night appends after this one.
    # For a job of release 0.4.0 or earlier: without the later rules for times and last periods.
    reads_as_release_4: bool = False

    def choose_memory_limit(self) -> int:
        available_size = int(MEMORY_FRACTION * get_available_memory())
        return self.memory_limit or min(MEMORY_PER_CORE * get_core_count(), available_size)


class PreparedTable(Struct, frozen=True):
    dataset: Dataset
    file_count: int
    row_count: int
    column_names: list[str]  # The id, time and target columns as the table spells them.
    pointer: Pointer
    pruned_blob_count: int = 0

    def list_blobs(self) -> list[str]:
        file_lists = *self.pointer.file_lists, *self.pointer.night_file_lists
        times = *self.pointer.time_summary, *self.pointer.day_bounds
        return [*self.dataset.list_blobs(), *times, *file_lists]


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
        raise InputError(_describe_dataset_error(error)) from error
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


def _describe_dataset_error(error: TimestampError) -> str:
    time = get_clock_times(np.array([error.timestamp])).astype("datetime64[s]")[0]
    return f"the dataset's time {time} {error}"


class Preparation:
    """The stages of one prepare. A stage on one machine needs only the results of earlier ones."""

    def __init__(
        self,
        table: str,
        location: str,
        config: DataConfig,
        options: PrepareOptions,
        resources: ExitStack,
    ) -> None:
        self._table, self.location, self.options = table, location, options
        self._resources, self.memory_limit = resources, options.choose_memory_limit()
        self._pointer_file: PointerFile | None = None
        self._base_times: TimeSummary | None = None
        self.base, self._declares_missing = None, config.missing is not None
        self._declares_overlap = bool(config.overlap)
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
            declared = replace(config, overlap=config.overlap if self._declares_overlap else None)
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
        self._night_file_lists = self.old_pointer.night_file_lists if self.base else ()
        self._night_table: NightTable | None = None
        self._is_overwritten = False  # An earlier table of the night has replaced some of its rows.
        # If it has any, self.files are only those that are to replace sums again. This append
        # writes the file indices of the first step.
        self.restoration_steps: list[set[int]] = []
        self._restoration_refusal = ""
        self._unchanged_indices = set[int]()
        if options.night_table_keys:
            with attribute_errors_to_table(self.table_error_types):
                self._unchanged_indices = self._list_unchanged_files()
        # An empty cell keeps the stored value. An append to sums skips known files itself.
        is_summed = config.duplicates == "sum"
        self.source = TableSource(self.files, config, () if is_summed else self._unchanged_indices)
        self._base_scan: tuple[DatasetSource, TableSummary] | None = None
        self._file_records: list[AddedFile] = []
        self._summed_digests: dict[int, str] = {}  # AddedFile.digest by file index.
        self._static_spellings: tuple[tuple[str, ...], ...] = ()
        self._target_range: TargetRange | None = None
        self._closing_times = ClosingTimes()

    def _list_files(self, table: str, download_directory: Path) -> list[TableFile]:
        files = list_table_files(table, self.config, download_directory, self.location)
        if self.base and not is_key_set(self.config, "encoding", self.options.explicit_keys):
            files = [replace(file, other_encoding=self.old_pointer.encoding) for file in files]
        # Without records_time_format, an earlier release began the dataset.
        if self.base and not self.old_pointer.records_time_format:
            _check_escaped_partitions(files)
        time_format = self._list_earlier_columns()[0].convention
        return [replace(file, earlier_time_format=time_format) for file in files]

    def _create_night_table(
        self, files: list[TableFile], records: Mapping[str, TableRecord], offset: int
    ) -> NightTable:
        """offset is 0 for the appended table, and 1 for the night's next one."""
        keys, index = (
            self.options.night_table_keys[offset:],
            self.options.night_table_index + offset,
        )
        return NightTable(files, self.config, self._list_earlier_columns(), records, keys, index)

    @cached_property
    def _stored_file_records(self) -> list[AddedFile]:
        digests = self.old_pointer.file_lists if self.base else ()
        return added_files.read_added_files(self.location, digests) if digests else []

    def _check_later_restorations(
        self, records: Mapping[str, TableRecord], frequency: Frequency
    ) -> None:
        """Refuse to replace sums that an ambiguous file of a later `--data` may have corrected."""
        if all(record.has_replaced_sums is not None for record in self._file_records):
            return
        later_count = len(self.options.night_table_keys) - 1
        for offset, location in enumerate(self.options.later_tables[:later_count], 1):
            refusal = ""  # The table's own append reports an InputError.
            with suppress(InputError), TemporaryDirectory(prefix="gradcode-download-") as directory:
                files = self._list_files(location, Path(directory))
                table = self._create_night_table(files, records, offset)
                overwritten = table.list_overwritten_files(frequency)
                _, refusal = table.list_restored_files(overwritten, self._file_records, frequency)
            if refusal:
                raise InputError(f"{self._table} is not appended: {refusal}")

    def _list_other_digests(self) -> set[str]:
        """Return each AddedFile.digest of the night's other `--data` tables."""
        records = read_table_records(self.location, self._night_file_lists)
        keys = records.keys() - self.options.night_table_keys[:1]
        digests = {file.summed_digest for key in keys for file in records[key].files}
        later_count = len(self.options.night_table_keys) - 1
        for offset, location in enumerate(self.options.later_tables[:later_count], 1):
            with suppress(InputError), TemporaryDirectory(prefix="gradcode-download-") as directory:
                files = self._list_files(location, Path(directory))
                digests |= self._create_night_table(files, records, offset).compute_summed_digests()
        return digests

    def _list_unchanged_files(self) -> set[int]:
        """Return the indices of the files of a night's table that deliver no values."""
        config, records = self.config, read_table_records(self.location, self._night_file_lists)
        self._night_table = table = self._create_night_table(self.files, records, 0)
        if self.base is None:
            return set()
        with self._attribute_errors_to_keys(FORMAT_KEYS):
            overwritten = table.list_overwritten_files(self.base.manifest.frequency)
        self._is_overwritten = bool(overwritten)
        reformatted, has_new_keys = table.list_reformatted_files(), False
        if config.duplicates == "sum":
            if reformatted:
                raise InputError(
                    f"the dataset sums {self.files[min(reformatted)].name} as it was read with "
                    "another data.time_format, data.decimal_mark or data.encoding. Prepare the "
                    "dataset again if those sums are wrong, or else remove that file from --data"
                )
            steps, refusal = table.list_restored_files(
                overwritten, self._stored_file_records, self.base.manifest.frequency
            )
            if steps and not self.options.skips_restoration:
                steps = steps[-self.options.restoration_step_count :]
                restored = sorted(index for step in steps for index in step)
                positions = {index: position for position, index in enumerate(restored)}
                self.restoration_steps = [{positions[index] for index in step} for step in steps]
                self.files = [self.files[index] for index in restored]
                self._restoration_refusal = refusal
                return set()
            has_new_keys = any(
                (getattr(config, k) or None) != getattr(self.old_pointer, k) for k in POINTER_KEYS
            )
        indices = table.list_known_files() - reformatted - overwritten
        if len(indices) == len(self.files) and not (has_new_keys or table.record.replaced_spans):
            raise TableUnchanged
        return indices

    def _may_revert_corrections(self) -> bool:
        """A dataset of sums has always recorded its files."""
        if not self.base or self.old_pointer.records_night_tables:
            return False
        table, is_due = self._night_table, self._declares_overlap or self._is_overwritten
        is_unknown = self.options.may_be_unrecorded and table and not table.record.files
        return bool(is_unknown) and not (is_due or self.config.duplicates == "sum")

    def _check_unrecorded_table(
        self, summary: TableSummary, dataset: Dataset, replaced_spans: TimeSpans
    ) -> None:
        """Only a target that the dataset lacked shows that a file has not been appended before."""
        if not (self.base and replaced_spans and self._may_revert_corrections()):
            return
        stored = self.base.manifest
        new_indices = {
            split.key[0]
            for split in summary.splits
            if split.target_range
            and split.target_range.compute_index_bounds(stored.frequency)[1] > stored.end
        }
        if new_indices == {split.key[0] for split in summary.splits}:
            return
        if len(self.files) == 1 and dataset.manifest.target_count > stored.target_count:
            return
        series_id, (time, _) = min(replaced_spans.items())
        frequency = dataset.manifest.frequency
        [text] = frequency.format_indices(frequency.compute_indices(np.array([time])))
        raise InputError(
            f"{self.files[0].table_name} would change the stored row of series {series_id!r} for "
            f"{text}, which may be a correction: no night has recorded whether the dataset already "
            "has this table. If it has, remove the table from --data or data.path. To append "
            "it, run this night with --set data.overlap=replace, and with a copy of each later "
            "correction in incoming/"
        )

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
            self._attribute_errors_to_keys(["encoding"]),
        ):
            return select_history_columns(self.config, self.files, self.base)

    @contextmanager
    def _attribute_errors_to_keys(self, keys: Sequence[str]) -> Iterator[None]:
        """In an append, raise SettingsError if the table is readable with the defaults of keys."""
        try:
            yield
        except InputError as error:
            keys = [key for key in keys if is_key_set(self.config, key, ())]
            keys = [key for key in keys if not self._is_stored_format(key)]
            config = replace(self.config, **{key: getattr(DataConfig(), key) for key in keys})
            if self.base and keys:
                config = _inherit_integer_format(config, self.base.manifest.frequency)
                files = [replace(f, other_encoding=self.old_pointer.encoding) for f in self.files]
                if is_table_readable(files, config, self._list_earlier_columns()):
                    names = " and ".join(f"data.{key}" for key in keys)
                    raise SettingsError(
                        f"{error}. The table is readable without {names}"
                    ) from error
            raise

    def _open_pointer_file(self) -> PointerFile:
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
        return self._open_pointer_file().decode_pointer()

    def _read_base_times(self, base: Dataset) -> TimeSummary:
        if self._base_times is None:
            if digests := list(self.old_pointer.time_summary):
                data = read_chunks(base.read_blob, digests)
            else:
                scanner = TableScanner(DatasetSource(base), self.config, 0)
                data = scanner.scan_table((), Part()).time_summary
            self._base_times = decode_time_summary(data)
        return self._base_times

    def _read_day_bounds(self) -> IntegerArray:
        if self.base is None or not has_long_sums(self.config):
            return np.zeros(0, np.int64)
        if not self.old_pointer.records_day_bounds:
            timestamps = self._read_base_times(self.base).target_timestamps
            return find_widest_day_bounds(self.old_pointer, self.config, timestamps)
        digests = list(self.old_pointer.day_bounds)
        return np.frombuffer(read_chunks(self.base.read_blob, digests) if digests else b"", "<i8")

    def _write_day_bounds(self, summary: TableSummary) -> tuple[str, ...]:
        if not has_times_of_day(bounds := np.array(summary.day_bounds, np.int64)):
            if self.base and self.old_pointer.records_day_bounds:
                return self.old_pointer.day_bounds
            bounds = bounds[:0]
        bounds = find_day_bounds(np.append(self._read_day_bounds(), bounds))
        data = bounds.astype("<i8").tobytes()
        return tuple(write_chunks(self.location, data)) if data else ()

    def _get_last_converted_time(self) -> int | None:
        return self.old_pointer.last_converted_time if self.base else None

    def _list_earlier_columns(self) -> list[EarlierColumn]:
        column_count = len(list_conventions(self.config))
        if self.base is None:
            number_column = EarlierColumn(self.options.earlier_decimal_mark)
            return [
                EarlierColumn(self.options.earlier_time_format),
                *[number_column] * (column_count - 1),
            ]
        times = get_clock_times(self._read_base_times(self.base).target_timestamps)
        pointer, (first_day, last_day) = self.old_pointer, (times[[0, -1]] // DAY).tolist()
        unknown_days = range(0) if pointer.records_time_format else range(first_day, last_day + 1)
        return [
            EarlierColumn(convention, index in pointer.mixed_columns, last_day, unknown_days)
            for index, convention in enumerate(pointer.conventions or [None] * column_count)
        ]

    def scan_part(self, scanner: TableScanner, part: Part) -> TableSummary:
        with self._attribute_errors_to_keys(FORMAT_KEYS):
            summary = scanner.scan_table(self._list_earlier_columns(), part)
        if self.config.duplicates != "sum":
            return summary
        digests = self.source.compute_file_digests(range(part.index, len(self.files), part.count))
        return replace(summary, file_digests=digests)

    def _scan_base(
        self, base: Dataset, frequency: Frequency, summary: TableSummary
    ) -> tuple[DatasetSource, TableSummary]:
        """Return the rows of base, to be written with frequency and the rows of summary."""
        if self._base_scan is None:
            timestamps = None
            if base.manifest.frequency.utc_offset is UNSET and frequency.utc_offset is not UNSET:
                # Format 1 stored no offsets, so its rows continue into the first that has one.
                timestamps = fill_utc_offsets(
                    self._read_base_times(base).timestamps, summary.decode_times().timestamps
                )
            source = DatasetSource(base, timestamps)
            self._base_scan = source, TableScanner(source, self.config, 0).scan_table((), Part())
        return self._base_scan

    def _check_id_column(self, base: Dataset, summary: TableSummary) -> None:
        """The series of a table without an id column is named after its target."""
        name, file = self.config.target_column, self.source.file_names[summary.splits[0].key[0]]
        if not summary.column_names[0] and name not in base.list_series_ids():
            raise InputError(f"{file} has no id column, but the tables of the dataset have one")

    def _merge_static_spellings(self, summary: TableSummary) -> tuple[tuple[str, ...], ...]:
        """Return Pointer.static_spellings, or raise InputError for two spellings of a number."""
        names, columns = self.config.static_columns, []
        stored = (self.base and self.old_pointer.static_spellings) or [()] * len(names)
        list_ids = cache(lambda: set(self.base.list_series_ids() if self.base else ()))
        for name, new, old in zip(names, summary.static_spellings, stored, strict=True):
            check_label_spellings(f"the static column {name!r}", new, set(old), list_ids)
            columns.append(tuple(sorted({*old, *new})[:MAX_SPELLING_COUNT]))
        return tuple(columns) if any(columns) else ()

    def _find_group_starts(self, summary: TableSummary, frequency: Frequency) -> GroupStarts:
        """Return Manifest.group_starts for the rows of the table and of the dataset before it."""

        def convert_to_indices(starts: GroupStarts) -> GroupStarts:
            keys = [key for key, timestamp in starts.items() if timestamp != NO_START]
            # Without its UTC offset, the least timestamp has the least index.
            times = get_clock_times(np.array([starts[key] for key in keys], np.int64))
            return dict(zip(keys, frequency.compute_indices(times).tolist(), strict=True))

        parts = [convert_to_indices(summary.group_starts)]
        if base := self.base:
            base_starts = base.manifest.group_starts
            if base_starts is None or base.manifest.frequency != frequency:
                base_starts = convert_to_indices(
                    self._scan_base(base, frequency, summary)[1].group_starts
                )
            parts.append(base_starts)
        return select_earliest_starts(merge_group_starts(parts))

    def _count_later_targets(self, days: range, frequency: Frequency) -> Counter[int]:
        """Return the targets that the night's valid later tables have on each of days."""
        counts = Counter[int]()
        for table in self.options.later_tables:
            # The table's own append reports such an error.
            with suppress(InputError), TemporaryDirectory(prefix="gradcode-download-") as directory:
                source = TableSource(self._list_files(table, Path(directory)), self.config)
                scanner = TableScanner(source, self.config, 0)
                summary = scanner.scan_table(self._list_earlier_columns(), Part())
                new_counts = {d: n for d, n in summary.daily_target_counts.items() if d in days}
                if new_counts:  # Only a writer finds duplicate rows.
                    plan = WritePlan(f"{directory}/dataset", self.config, frequency, None, ())
                    plan = replace(plan, requires_targets=False)
                    PartWriter(source, summary, None, plan).write_part(Part(), self.memory_limit)
                counts.update(new_counts)
        return counts

    def _check_rows(self, summary: TableSummary, times: TimeSummary, frequency: Frequency) -> None:
        """Refuse the rows of the table that frequency would store in the wrong cells."""
        stored = None
        if self.base:
            base_times = self._read_base_times(self.base)
            days = np.unique(get_clock_times(base_times.target_timestamps) // DAY)
            count = max(
                self.old_pointer.daily_row_count, self.base.manifest.target_count / len(days)
            )
            stored = StoredDays(int(days[-1]), count)
            check_stored_offsets(
                base_times.timestamps, times.timestamps, self.base.manifest, frequency
            )
        try:
            check_absent_offsets(times.timestamps, frequency, self.base is not None)
            counts, arguments = summary.daily_target_counts, (stored, self.config, frequency)
            try:
                check_trailing_dates(counts, times.target_timestamps, *arguments)
            except TimestampError:
                if not (stored and self.options.later_tables):
                    raise
                later_counts = self._count_later_targets(
                    range(stored.last_day + 1, max(counts) + 1), frequency
                )
                counts = Counter(counts) + later_counts
                check_trailing_dates(counts, times.target_timestamps, *arguments)
        except TimestampError as error:
            message = describe_timestamp_error(error, self.source, summary, self.config)
            raise UnsupportedTableError(message or _describe_dataset_error(error)) from error

    def _find_closing_times(self, summary: TableSummary) -> ClosingTimes:
        pointer, name = self.old_pointer if self.base else None, self.config.frequency
        stored = pointer.closing_times if pointer else None
        if pointer and name and not stored and pointer.last_target_timestamp is not None:
            # Release 0.4.0 stored only this time, which stands for the six days before it too.
            timestamps = pointer.last_target_timestamp - pack_timestamps(DAY * np.arange(7))
            stored = find_closing_times(timestamps, name)
        return merge_closing_times([summary.closing_times, stored or ClosingTimes()])

    def plan_dataset(self, summary: TableSummary) -> tuple[TableSummary, WritePlan, TimeSummary]:
        """Return summary without repeated files, the plan, and the times of the new dataset."""
        config, expected = self.config, self.options.frequency
        if not summary.splits:
            raise MalformedTableError(f"{self._table} has no data rows")
        self._static_spellings = self._merge_static_spellings(summary)
        times = new_times = summary.decode_times()
        try:
            if self.base:
                self._check_id_column(self.base, summary)
                times = merge_time_summaries([self._read_base_times(self.base), new_times])
            check_outliers(times, config)
            if self.base:
                stored = self.base.manifest.frequency
                frequency = extend_frequency(new_times, times, config, stored)
                frequency = keep_clock_times(frequency, stored, self._read_base_times(self.base))
            elif expected:
                frequency = match_frequency(times, config, expected)
            else:
                frequency = infer_frequency(times, config)
        except TimestampError as error:
            message = describe_timestamp_error(error, self.source, summary, config)
            raise (
                InputError(message) if message else DatasetError(_describe_dataset_error(error))
            ) from error
        if not self.options.reads_as_release_4:
            self._check_rows(summary, new_times, frequency)
            self._closing_times = self._find_closing_times(summary)
        # An append that keeps the calendar is not refused for the rows of earlier nights.
        if config.frequency is None and not (
            self.base and self.base.manifest.frequency == frequency
        ):
            check_shifted_dates(times, frequency)
            if config.missing == "mask" and not expected:
                check_absent_dates(times, frequency)
        first, last = find_incomplete_periods(
            times, frequency, config, self._closing_times, self._get_last_converted_time()
        )
        options = self.options
        starts = self._find_group_starts(summary, frequency) if options.expects_appends else None
        is_exclusive = not (options.is_parallel_stage or is_remote_location(self.location))
        overlap, stores_plans = OverlapPlan(), options.stores_plans or not options.expects_appends
        if config.duplicates == "sum":
            summary, overlap = self._plan_sums(summary, frequency)
            if not stores_plans:
                check_planned_rows(self.source, summary.splits, summary.file_digests, config)
            if self.base and config.future_columns and not self.old_pointer.omits_plans:
                stored_plan = find_stored_plan(self._read_base_times(self.base), frequency, config)
                overlap = replace(overlap, stored_plan=stored_plan)
        elif self.base and (config.overlap or "replace") != "replace":  # Release 0.4.0 stored it.
            overlap = OverlapPlan("error", file_name=self._table, advice=UNSUMMED_ADVICE)
        plan = WritePlan(
            self.location,
            config,
            frequency,
            first,
            last,
            overlap,
            starts,
            is_exclusive,
            # A column of the dataset that is empty has been accepted before.
            allows_empty_columns=bool(expected or self.base),
            records_replacements=len(options.night_table_keys) > 1
            or self._may_revert_corrections(),
            stores_plans=stores_plans,
        )
        return summary, plan, times

    def _plan_sums(
        self, summary: TableSummary, frequency: Frequency
    ) -> tuple[TableSummary, OverlapPlan]:
        if self._restoration_refusal:
            raise InputError(self._restoration_refusal)
        options, stored = self.options, None
        if self.base:
            timestamps = self._read_base_times(self.base).target_timestamps
            day_bounds = self._read_day_bounds()
            stored = find_stored_times(self.old_pointer, self.base.manifest, timestamps, day_bounds)
        rereads_files = options.replaces_values or bool(self.restoration_steps)
        rules = options.replaces_values, options.identical_files, rereads_files
        night_table = None if rereads_files else self._night_table
        changed_files = night_table.find_changed_files() if night_table else {}
        previous_digests = night_table.find_previous_digests() if night_table else {}
        table = SummedTable(
            self.source,
            self.files,
            self.config,
            *rules,
            changed_files,
            previous_digests,
            self._unchanged_indices,
            night_table.list_unrecorded_files() if night_table else set(),
            cache(self._list_other_digests),
        )
        files = added_files.list_added_files(summary, self.files)
        self._summed_digests = {index: file.digest for index, file in files.items()}
        skipped, records = table.find_skipped_files(summary, self._stored_file_records)
        skipped = skipped.union(*self.restoration_steps[1:])
        splits = [split for split in summary.splits if split.key[0] not in skipped]
        ranges = [stored.target_range if stored else None, *(s.target_range for s in splits)]
        self._target_range = merge_target_ranges(ranges)
        if self.restoration_steps:
            steps, is_first_step = self.restoration_steps, not options.restoration_step_count
            table.check_restoration(
                summary, stored, frequency, steps, self._stored_file_records, is_first_step
            )
            overlap = OverlapPlan()
        else:
            overlap = table.plan_overlap(summary, skipped, stored, frequency)
        summary = replace(summary, splits=splits)
        if self.restoration_steps:  # A renamed file is no further copy.
            records = self._stored_file_records
        elif self.base and overlap.rule in REPLACING_RULES:
            timestamp = self._target_range.get_last_timestamp() if self._target_range else None
            replacing = {i: files[i] for i in files.keys() - skipped - overlap.added_bounds.keys()}
            records = added_files.mark_replacing_files(records, replacing.values(), timestamp)
        self._file_records = records
        return summary, replace(overlap, is_remembered=not self._declares_overlap)

    def create_writer(self, summary: TableSummary, plan: WritePlan) -> PartWriter:
        """Return the writer of the new files. A base of another calendar or format is rewritten."""
        self._open_pointer_file()
        base = self.base
        if base and (
            base.manifest.format_version != DATASET_FORMAT_VERSION
            or base.manifest.frequency != plan.frequency
        ):
            source, base_summary = self._scan_base(base, plan.frequency, summary)
            base_plan = replace(plan, stores_plans=True)
            base = convert_dataset(source, base_plan, self.memory_limit, base_summary)
        return PartWriter(self.source, summary, base, plan)

    def commit_dataset(
        self,
        summary: TableSummary,
        plan: WritePlan,
        times: TimeSummary,
        parts: Sequence[PartSummary],
    ) -> PreparedTable:
        """summary is the result of plan_dataset."""
        pointer_file, dataset = self._open_pointer_file(), write_manifest(parts, plan)
        replaced_spans = merge_time_spans(spans for part in parts for spans in part.replaced_spans)
        self._check_unrecorded_table(summary, dataset, replaced_spans)
        if table := self._night_table:
            digests, steps = self._summed_digests, self.restoration_steps
            is_restoration_due = self.options.skips_restoration or len(steps) > 1
            record = TableRecord(
                table.record.files if steps else table.list_file_records(digests),
                table.record.replaced_spans if is_restoration_due else {},
            )
            records = table.update_records(record, replaced_spans)
            if replaced_spans:
                self._check_later_restorations(records, plan.frequency)
            self._night_file_lists = write_table_records(self.location, records)
        if checks_gaps := not (self.base or self._declares_missing):
            check_omitted_zeros(dataset, self._table)
        if self.options.frequency:  # predict prints no description of the dataset.
            for text in describe_incomplete_periods(dataset):
                logger.warning("In the table, %s.", text)
        if any(group.has_invisible_characters for part in parts for group in part.groups):
            report_similar_ids(dataset.list_series_ids())
        columns = [
            update_earlier_column(column, [split.conventions[index] for split in summary.splits])
            for index, column in enumerate(self._list_earlier_columns())
        ]
        encoding = self.config.encoding if is_key_set(self.config, "encoding", ()) else None
        profiles = [self.old_pointer.weekly_profile] if self.base else []
        # Short tables that restate their days, such as a week to date, would favor some weekdays.
        may_repeat_days = self.base and self.config.overlap in REPLACING_RULES
        if (profile := summary.weekly_profile) and summary.splits:
            profiles += [profile] if profile.get_row_counts().any() or not may_repeat_days else []
        has_unrecorded_change = (
            not self._night_table and self.old_pointer.manifest != dataset.digest
        )
        pointer = Pointer(
            DATASET_FORMAT_VERSION,
            dataset.digest,
            tuple(write_chunks(self.location, encode_time_summary(times))),
            tuple(column.convention for column in columns),
            added_files.write_added_files(
                self.location, self.old_pointer.file_lists if self.base else (), self._file_records
            ),
            tuple(index for index, column in enumerate(columns) if column.is_mixed),
            self.config.max_gap_days or None,
            self.config.overlap or None,
            self.config.first_complete or None,
            self.config.last_complete or None,
            self._declares_missing or bool(self.base and self.old_pointer.declares_missing),
            self._target_range.get_last_timestamp() if self._target_range else None,
            (self.old_pointer.encoding if self.base else None) or encoding,
            self._get_last_converted_time(),
            self.old_pointer.prune_id,
            has_checked_gaps=checks_gaps
            or (self.old_pointer.has_checked_gaps and self.old_pointer.manifest == dataset.digest),
            # In a directory, the lock shows that no prune is running.
            pending_deletions=self.old_pointer.pending_deletions
            if is_remote_location(self.location)
            else (),
            records_time_format=self.base is None or self.old_pointer.records_time_format,
            static_spellings=self._static_spellings,
            day_bounds=self._write_day_bounds(summary),
            records_day_bounds=has_long_sums(self.config),
            omits_plans=self.config.duplicates == "sum" and not plan.stores_plans,
            weekly_profile=merge_weekly_profiles(profiles),
            night_file_lists=self._night_file_lists,
            records_night_tables=self.base is None
            or (self.old_pointer.records_night_tables and not has_unrecorded_change),
            daily_row_count=self.old_pointer.daily_row_count
            if self.base
            else estimate_daily_row_count(summary.daily_target_counts),
            closing_times=self._closing_times if self._closing_times.last_timestamps else None,
        )
        file_count = len({split.key[0] for split in summary.splits})
        prepared = PreparedTable(
            dataset, file_count, summary.row_count, summary.column_names[:3], pointer
        )
        pointer_file.protect_blobs(prepared.list_blobs)
        # The pointer is written last, so an interrupted run leaves the previous dataset readable.
        pointer_file.replace_pointer(pointer)
        if not self.options.prunes_blobs:
            return prepared
        count = pointer_file.prune_blobs(set(prepared.list_blobs()), self.options.prunes_retained)
        return replace(prepared, pruned_blob_count=count)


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


@contextmanager
def start_preparation(
    table: str, location: str, config: DataConfig, options: PrepareOptions
) -> Iterator[Preparation]:
    with ExitStack() as resources:
        yield Preparation(table, location, config, options, resources)


def _run_stages(preparation: Preparation) -> PreparedTable:
    scanner = TableScanner(preparation.source, preparation.config, preparation.memory_limit)
    summary = preparation.scan_part(scanner, Part())
    summary, plan, times = preparation.plan_dataset(summary)
    writer = preparation.create_writer(summary, plan)
    part = writer.write_part(Part(), preparation.memory_limit, scanner.chunks)
    return preparation.commit_dataset(summary, plan, times, [part])


def _run_preparation(
    table: str, location: str, config: DataConfig, options: PrepareOptions
) -> tuple[PreparedTable, int]:
    """Commit once. Also return the number of restoration steps, of which that was the first."""
    step_count = 0
    try:
        with (
            start_preparation(table, location, config, options) as preparation,
            attribute_errors_to_table(preparation.table_error_types),
        ):
            step_count = len(preparation.restoration_steps)
            prepared = _run_stages(preparation)
    except TableError as error:
        if step_count:  # The refusal does not concern the table's changed files.
            try:
                prepare_dataset(table, location, config, replace(options, skips_restoration=True))
            except TableError as other_error:
                raise TableError(f"{error}. Also: {other_error}") from other_error
        raise
    return prepared, step_count


def prepare_dataset(
    table: str, location: str, config: DataConfig, options: PrepareOptions | None = None
) -> PreparedTable:
    """Write the dataset of table to location, on this machine."""
    options = options or PrepareOptions()
    prepared, step_count = _run_preparation(table, location, config, options)
    while step_count > 1:
        step_options = replace(options, restoration_step_count=step_count - 1)
        prepared, step_count = _run_preparation(table, location, config, step_options)
    if step_count:  # The table's changed files follow in an append of their own.
        with suppress(TableUnchanged):
            return prepare_dataset(table, location, config, options)
    return prepared
