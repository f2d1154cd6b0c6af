"""Turns a table into a prepared dataset, or appends it to one, in bounded memory.

The stages are scan, write and commit; ingest/split_prepare.py runs them on several machines. The
result depends on the set of rows, not on their format, their order or their split into appends.
"""

import logging
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import cache

import numpy as np
from msgspec.structs import replace

from gradcode.calendars.frequency import Frequency
from gradcode.dataset.manifest import DATASET_FORMAT_VERSION
from gradcode.errors import InputError, MalformedTableError, TableError
from gradcode.ingest import added_files
from gradcode.ingest.added_files import AddedFile
from gradcode.ingest.calendar_plan import CalendarPlan, find_group_starts, plan_calendar
from gradcode.ingest.dataset_copies import convert_dataset
from gradcode.ingest.dataset_writer import PartSummary, PartWriter, WritePlan, write_manifest
from gradcode.ingest.group_writer import merge_time_spans
from gradcode.ingest.night_delivery import NightDelivery
from gradcode.ingest.omitted_zeros import check_omitted_zeros
from gradcode.ingest.overlap import (
    REPLACING_RULES,
    UNSUMMED_ADVICE,
    OverlapPlan,
    TargetRange,
    merge_target_ranges,
)
from gradcode.ingest.planned_rows import check_planned_rows, find_stored_plan
from gradcode.ingest.pointer_update import create_pointer, merge_static_spellings
from gradcode.ingest.prepare_context import PrepareContext
from gradcode.ingest.prepare_options import PreparedTable, PrepareOptions
from gradcode.ingest.row_sources import TableSource
from gradcode.ingest.similar_ids import report_similar_ids
from gradcode.ingest.sources import describe_incomplete_periods
from gradcode.ingest.summed_table import SummedTable, find_stored_times
from gradcode.ingest.table_errors import attribute_errors_to_table
from gradcode.ingest.table_scan import Part, TableScanner, TableSummary
from gradcode.ingest.unchanged_files import FORMAT_KEYS, TableUnchanged
from gradcode.schema.config import DataConfig
from gradcode.stores.blobs import is_remote_location

logger = logging.getLogger("gradcode.data")


class Preparation:
    """The stages of one prepare. A stage on one machine needs only the results of earlier ones."""

    def __init__(self, context: PrepareContext) -> None:
        self.context, self.delivery = context, NightDelivery(context)
        self.location, self.config = context.location, context.config
        self.files = self.delivery.files
        # An empty cell keeps the stored value. An append to sums skips known files itself.
        cleared_indices = () if self.config.duplicates == "sum" else self.delivery.unchanged_indices
        self.source = TableSource(self.files, self.config, cleared_indices)
        self._file_records: list[AddedFile] = []
        self._summed_digests: dict[int, str] = {}  # AddedFile.digest by file index.
        self._static_spellings: tuple[tuple[str, ...], ...] = ()
        self._target_range: TargetRange | None = None

    def scan_part(self, scanner: TableScanner, part: Part) -> TableSummary:
        context = self.context
        with context.attribute_errors_to_keys(self.files, FORMAT_KEYS):
            summary = scanner.scan_table(context.list_earlier_columns(), part)
        if context.config.duplicates != "sum":
            return summary
        digests = self.source.compute_file_digests(range(part.index, len(self.files), part.count))
        return replace(summary, file_digests=digests)

    def plan_dataset(self, summary: TableSummary) -> tuple[TableSummary, WritePlan, CalendarPlan]:
        """Return summary without repeated files, the plan, and the calendar of the new dataset."""
        context = self.context
        config, options = context.config, context.options
        if not summary.splits:
            raise MalformedTableError(f"{context.table} has no data rows")
        self._static_spellings = merge_static_spellings(context, summary)
        calendar = plan_calendar(context, self.source, summary)
        frequency = calendar.frequency
        starts = find_group_starts(context, summary, frequency) if options.expects_appends else None
        is_exclusive = not (options.is_parallel_stage or is_remote_location(context.location))
        overlap = OverlapPlan()
        if config.duplicates == "sum":
            summary, overlap = self._plan_sums(summary, frequency)
            if options.omits_plans:
                check_planned_rows(self.source, summary.splits, summary.file_digests, config)
            if context.base and config.future_columns and not context.old_pointer.omits_plans:
                stored_plan = find_stored_plan(context.base_times, frequency, config)
                overlap = replace(overlap, stored_plan=stored_plan)
        elif context.base and (config.overlap or "replace") != "replace":  # As 0.4.0 stored it.
            overlap = OverlapPlan("error", file_name=context.table, advice=UNSUMMED_ADVICE)
        plan = WritePlan(
            context.location,
            config,
            frequency,
            calendar.first_incomplete,
            calendar.last_incomplete,
            overlap,
            starts,
            is_exclusive,
            # A column of the dataset that is empty has been accepted before.
            allows_empty_columns=bool(options.frequency or context.base),
            records_replacements=len(options.night_table_keys) > 1
            or self.delivery.may_revert_corrections(),
            stores_plans=not options.omits_plans,
        )
        return summary, plan, calendar

    def _plan_sums(
        self, summary: TableSummary, frequency: Frequency
    ) -> tuple[TableSummary, OverlapPlan]:
        context, delivery, steps = self.context, self.delivery, self.delivery.restoration_steps
        if delivery.restoration_refusal:
            raise InputError(delivery.restoration_refusal)
        options, stored = context.options, None
        if context.base:
            timestamps = context.base_times.target_timestamps
            day_bounds = context.read_day_bounds()
            stored = find_stored_times(
                context.old_pointer, context.base.manifest, timestamps, day_bounds
            )
        rereads_files = options.replaces_values or bool(steps)
        rules = options.replaces_values, options.identical_files, rereads_files
        night_table = None if rereads_files else delivery.night_table
        changed_files = night_table.find_changed_files() if night_table else {}
        previous_digests = night_table.find_previous_digests() if night_table else {}
        table = SummedTable(
            self.source,
            self.files,
            context.config,
            *rules,
            changed_files,
            previous_digests,
            delivery.unchanged_indices,
            night_table.list_unrecorded_files() if night_table else set(),
            cache(delivery.list_other_digests),
        )
        files = added_files.list_added_files(summary, self.files)
        self._summed_digests = {index: file.digest for index, file in files.items()}
        skipped, records = table.find_skipped_files(summary, context.stored_file_records)
        skipped = skipped.union(*steps[1:])
        splits = [split for split in summary.splits if split.key[0] not in skipped]
        ranges = [stored.target_range if stored else None, *(s.target_range for s in splits)]
        self._target_range = merge_target_ranges(ranges)
        if steps:
            is_first_step = not options.restoration_step_count
            table.check_restoration(
                summary, stored, frequency, steps, context.stored_file_records, is_first_step
            )
            overlap = OverlapPlan()
        else:
            overlap = table.plan_overlap(summary, skipped, stored, frequency)
        summary = replace(summary, splits=splits)
        if steps:  # A renamed file is no further copy.
            records = context.stored_file_records
        elif context.base and overlap.rule in REPLACING_RULES:
            timestamp = self._target_range.get_last_timestamp() if self._target_range else None
            replacing = {i: files[i] for i in files.keys() - skipped - overlap.added_bounds.keys()}
            records = added_files.mark_replacing_files(records, replacing.values(), timestamp)
        self._file_records = records
        return summary, replace(overlap, is_remembered=not context.declares_overlap)

    def create_writer(self, summary: TableSummary, plan: WritePlan) -> PartWriter:
        """Return the writer of the new files. A base of another calendar or format is rewritten."""
        context = self.context
        context.open_pointer_file()
        base = context.base
        if base and (
            base.manifest.format_version != DATASET_FORMAT_VERSION
            or base.manifest.frequency != plan.frequency
        ):
            source, base_summary = context.scan_base(base, plan.frequency, summary)
            base_plan = replace(plan, stores_plans=True)
            base = convert_dataset(source, base_plan, context.memory_limit, base_summary)
        return PartWriter(self.source, summary, base, plan)

    def commit_dataset(
        self,
        summary: TableSummary,
        plan: WritePlan,
        calendar: CalendarPlan,
        parts: Sequence[PartSummary],
    ) -> PreparedTable:
        """summary is the result of plan_dataset."""
        context = self.context
        pointer_file, dataset = context.open_pointer_file(), write_manifest(parts, plan)
        replaced_spans = merge_time_spans(spans for part in parts for spans in part.replaced_spans)
        self.delivery.check_unrecorded_table(summary, dataset, replaced_spans)
        night_file_lists = self.delivery.write_records(
            self._summed_digests, self._file_records, replaced_spans, plan.frequency
        )
        if not (context.base or context.declares_missing):
            check_omitted_zeros(dataset, context.table)
        if context.options.frequency:  # predict prints no description of the dataset.
            for text in describe_incomplete_periods(dataset):
                logger.warning("In the table, %s.", text)
        if any(group.has_invisible_characters for part in parts for group in part.groups):
            report_similar_ids(dataset.list_series_ids())
        pointer = create_pointer(
            context,
            summary,
            calendar,
            dataset,
            self._static_spellings,
            self._file_records,
            night_file_lists,
            self._target_range.get_last_timestamp() if self._target_range else None,
        )
        file_count = len({split.key[0] for split in summary.splits})
        prepared = PreparedTable(
            dataset, file_count, summary.row_count, summary.column_names[:3], pointer
        )
        pointer_file.protect_blobs(prepared.list_blobs)
        # The pointer is written last, so an interrupted run leaves the previous dataset readable.
        pointer_file.replace_pointer(pointer)
        if stored_plan := plan.overlap.stored_plan:
            [time] = plan.frequency.format_indices(np.array([stored_plan.start]))
            logger.warning("The dataset no longer has planned values from %s on.", time)
        if not context.options.prunes_blobs:
            return prepared
        count = pointer_file.prune_blobs(
            set(prepared.list_blobs()), context.options.prunes_retained
        )
        return replace(prepared, pruned_blob_count=count)


@contextmanager
def start_preparation(
    table: str, location: str, config: DataConfig, options: PrepareOptions
) -> Iterator[Preparation]:
    with ExitStack() as resources:
        yield Preparation(PrepareContext(table, location, config, options, resources))


def _run_stages(preparation: Preparation) -> PreparedTable:
    context = preparation.context
    scanner = TableScanner(preparation.source, context.config, context.memory_limit)
    summary = preparation.scan_part(scanner, Part())
    summary, plan, calendar = preparation.plan_dataset(summary)
    writer = preparation.create_writer(summary, plan)
    part = writer.write_part(Part(), context.memory_limit, scanner.chunks)
    return preparation.commit_dataset(summary, plan, calendar, [part])


def _run_preparation(
    table: str, location: str, config: DataConfig, options: PrepareOptions
) -> tuple[PreparedTable, int]:
    """Commit once. Also return the number of restoration steps, of which that was the first."""
    step_count = 0
    try:
        with (
            start_preparation(table, location, config, options) as preparation,
            attribute_errors_to_table(preparation.context.table_error_types),
        ):
            step_count = len(preparation.delivery.restoration_steps)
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
