"""Selects the files that a night's `--data` table delivers, and records them after the append."""

from collections.abc import Mapping
from contextlib import suppress

import numpy as np

from gradcode.calendars.frequency import Frequency
from gradcode.dataset.manifest import POINTER_KEYS
from gradcode.dataset.reader import Dataset
from gradcode.errors import InputError
from gradcode.ingest.added_files import AddedFile
from gradcode.ingest.group_writer import TimeSpans
from gradcode.ingest.prepare_context import PrepareContext
from gradcode.ingest.table_errors import attribute_errors_to_table
from gradcode.ingest.table_scan import TableSummary
from gradcode.ingest.unchanged_files import (
    FORMAT_KEYS,
    NightTable,
    TableRecord,
    TableUnchanged,
    read_table_records,
    write_table_records,
)
from gradcode.tables.table_files import TableFile


class NightDelivery:
    """Any other table delivers all its files, and has no night_table."""

    def __init__(self, context: PrepareContext) -> None:
        self._context, self.files = context, context.files
        self._file_lists = context.old_pointer.night_file_lists if context.base else ()
        self.night_table: NightTable | None = None
        self._is_overwritten = False  # An earlier table of the night has replaced some of its rows.
        # If it has any, self.files are only those that are to replace sums again. This append
        # writes the file indices of the first step.
        self.restoration_steps: list[set[int]] = []
        self.restoration_refusal = ""
        self.unchanged_indices = set[int]()
        if context.options.night_table_keys:
            with attribute_errors_to_table(context.table_error_types):
                self.unchanged_indices = self._list_unchanged_files()

    def _create_night_table(
        self, files: list[TableFile], records: Mapping[str, TableRecord], offset: int
    ) -> NightTable:
        """offset is 0 for the appended table, and 1 for the night's next one."""
        context = self._context
        keys, index = (
            context.options.night_table_keys[offset:],
            context.options.night_table_index + offset,
        )
        return NightTable(
            files, context.config, context.list_earlier_columns(), records, keys, index
        )

    def _check_later_restorations(
        self,
        records: Mapping[str, TableRecord],
        file_records: list[AddedFile],
        frequency: Frequency,
    ) -> None:
        """Refuse to replace sums that an ambiguous file of a later `--data` may have corrected."""
        context = self._context
        if all(record.has_replaced_sums is not None for record in file_records):
            return
        later_count = len(context.options.night_table_keys) - 1
        for offset, location in enumerate(context.options.later_tables[:later_count], 1):
            refusal = ""  # The table's own append reports an InputError.
            with suppress(InputError), context.open_table(location) as files:
                table = self._create_night_table(files, records, offset)
                overwritten = table.list_overwritten_files(frequency)
                _, refusal = table.list_restored_files(overwritten, file_records, frequency)
            if refusal:
                raise InputError(f"{context.table} is not appended: {refusal}")

    def list_other_digests(self) -> set[str]:
        """Return each AddedFile.digest of the night's other `--data` tables."""
        context = self._context
        records = read_table_records(context.location, self._file_lists)
        keys = records.keys() - context.options.night_table_keys[:1]
        digests = {file.summed_digest for key in keys for file in records[key].files}
        later_count = len(context.options.night_table_keys) - 1
        for offset, location in enumerate(context.options.later_tables[:later_count], 1):
            with suppress(InputError), context.open_table(location) as files:
                digests |= self._create_night_table(files, records, offset).compute_summed_digests()
        return digests

    def _list_unchanged_files(self) -> set[int]:
        """Return the indices of the files of a night's table that deliver no values."""
        context = self._context
        config, records = context.config, read_table_records(context.location, self._file_lists)
        self.night_table = table = self._create_night_table(self.files, records, 0)
        if context.base is None:
            return set()
        with context.attribute_errors_to_keys(self.files, FORMAT_KEYS):
            overwritten = table.list_overwritten_files(context.base.manifest.frequency)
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
                overwritten, context.stored_file_records, context.base.manifest.frequency
            )
            if steps and not context.options.skips_restoration:
                steps = steps[-context.options.restoration_step_count :]
                restored = sorted(index for step in steps for index in step)
                positions = {index: position for position, index in enumerate(restored)}
                self.restoration_steps = [{positions[index] for index in step} for step in steps]
                self.files = [self.files[index] for index in restored]
                self.restoration_refusal = refusal
                return set()
            has_new_keys = any(
                (getattr(config, k) or None) != getattr(context.old_pointer, k)
                for k in POINTER_KEYS
            )
        indices = table.list_known_files() - reformatted - overwritten
        if len(indices) == len(self.files) and not (has_new_keys or table.record.replaced_spans):
            raise TableUnchanged
        return indices

    def may_revert_corrections(self) -> bool:
        """A dataset of sums has always recorded its files."""
        context = self._context
        if not context.base or context.old_pointer.records_night_tables:
            return False
        table, is_due = self.night_table, context.declares_overlap or self._is_overwritten
        is_unknown = context.options.may_be_unrecorded and table and not table.record.files
        return bool(is_unknown) and not (is_due or context.config.duplicates == "sum")

    def check_unrecorded_table(
        self, summary: TableSummary, dataset: Dataset, replaced_spans: TimeSpans
    ) -> None:
        """Only a target that the dataset lacked shows that a file has not been appended before."""
        if not (self._context.base and replaced_spans and self.may_revert_corrections()):
            return
        stored = self._context.base.manifest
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

    def write_records(
        self,
        digests: Mapping[int, str],
        file_records: list[AddedFile],
        replaced_spans: TimeSpans,
        frequency: Frequency,
    ) -> tuple[str, ...]:
        """Return Pointer.night_file_lists. digests has each AddedFile.digest by file index."""
        if not (table := self.night_table):
            return self._file_lists
        steps = self.restoration_steps
        is_restoration_due = self._context.options.skips_restoration or len(steps) > 1
        record = TableRecord(
            table.record.files if steps else table.list_file_records(digests),
            table.record.replaced_spans if is_restoration_due else {},
        )
        records = table.update_records(record, replaced_spans)
        if replaced_spans:
            self._check_later_restorations(records, file_records, frequency)
        return write_table_records(self._context.location, records)
