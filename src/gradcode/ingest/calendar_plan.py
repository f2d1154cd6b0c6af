"""Finds the calendar of a dataset with the rows of a table, and refuses rows that do not fit it."""

from collections import Counter
from contextlib import suppress
from tempfile import TemporaryDirectory

import numpy as np
from msgspec import Struct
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
from gradcode.calendars.frequency import DAY, Frequency
from gradcode.calendars.time_range import check_outliers, find_incomplete_periods
from gradcode.calendars.timestamps import (
    TimeSummary,
    get_clock_times,
    merge_time_summaries,
    pack_timestamps,
)
from gradcode.calendars.trailing_dates import StoredDays, check_trailing_dates
from gradcode.dataset.block_schedule import GroupStarts, merge_group_starts, select_earliest_starts
from gradcode.dataset.groups import NO_START
from gradcode.dataset.reader import Dataset
from gradcode.errors import DatasetError, InputError, UnsupportedTableError
from gradcode.ingest.absent_offsets import check_absent_offsets, check_stored_offsets
from gradcode.ingest.dataset_copies import describe_dataset_error
from gradcode.ingest.dataset_writer import PartWriter, WritePlan
from gradcode.ingest.prepare_context import PrepareContext
from gradcode.ingest.row_sources import TableSource
from gradcode.ingest.table_scan import Part, TableScanner, TableSummary, describe_timestamp_error


class CalendarPlan(Struct, frozen=True):
    frequency: Frequency
    times: TimeSummary  # Of the new dataset.
    first_incomplete: int | None  # As in WritePlan, like last_incomplete.
    last_incomplete: tuple[int, ...]
    closing_times: ClosingTimes


def _check_id_column(base: Dataset, source: TableSource, summary: TableSummary) -> None:
    """The series of a table without an id column is named after its target."""
    name, file = base.manifest.config.target_column, source.file_names[summary.splits[0].key[0]]
    if not summary.column_names[0] and name not in base.list_series_ids():
        raise InputError(f"{file} has no id column, but the tables of the dataset have one")


def _count_later_targets(
    context: PrepareContext, days: range, frequency: Frequency
) -> Counter[int]:
    """Return the targets that the night's valid later tables have on each of days."""
    counts = Counter[int]()
    for table in context.options.later_tables:
        # The table's own append reports such an error.
        with (
            suppress(InputError),
            TemporaryDirectory(prefix="gradcode-check-") as directory,
            context.open_table(table) as files,
        ):
            source = TableSource(files, context.config)
            scanner = TableScanner(source, context.config, 0)
            summary = scanner.scan_table(context.list_earlier_columns(), Part())
            new_counts = {d: n for d, n in summary.daily_target_counts.items() if d in days}
            if new_counts:  # Only a writer finds duplicate rows.
                plan = WritePlan(f"{directory}/dataset", context.config, frequency, None, ())
                plan = replace(plan, requires_targets=False)
                PartWriter(source, summary, None, plan).write_part(Part(), context.memory_limit)
            counts.update(new_counts)
    return counts


def _check_rows(
    context: PrepareContext,
    source: TableSource,
    summary: TableSummary,
    times: TimeSummary,
    frequency: Frequency,
) -> None:
    """Refuse the rows of the table that frequency would store in the wrong cells."""
    stored = None
    if context.base:
        base_times = context.base_times
        days = np.unique(get_clock_times(base_times.target_timestamps) // DAY)
        count = max(
            context.old_pointer.daily_row_count, context.base.manifest.target_count / len(days)
        )
        stored = StoredDays(int(days[-1]), count)
        check_stored_offsets(
            base_times.timestamps, times.timestamps, context.base.manifest, frequency
        )
    try:
        check_absent_offsets(times.timestamps, frequency, context.base is not None)
        counts, arguments = summary.daily_target_counts, (stored, context.config, frequency)
        try:
            check_trailing_dates(counts, times.target_timestamps, *arguments)
        except TimestampError:
            if not (stored and context.options.later_tables):
                raise
            later_counts = _count_later_targets(
                context, range(stored.last_day + 1, max(counts) + 1), frequency
            )
            counts = Counter(counts) + later_counts
            check_trailing_dates(counts, times.target_timestamps, *arguments)
    except TimestampError as error:
        message = describe_timestamp_error(error, source, summary, context.config)
        raise UnsupportedTableError(message or describe_dataset_error(error)) from error


def _find_closing_times(context: PrepareContext, summary: TableSummary) -> ClosingTimes:
    pointer, name = context.old_pointer if context.base else None, context.config.frequency
    stored = pointer.closing_times if pointer else None
    if pointer and name and not stored and pointer.last_target_timestamp is not None:
        # Release 0.4.0 stored only this time, which stands for the six days before it too.
        timestamps = pointer.last_target_timestamp - pack_timestamps(DAY * np.arange(7))
        stored = find_closing_times(timestamps, name)
    return merge_closing_times([summary.closing_times, stored or ClosingTimes()])


def plan_calendar(
    context: PrepareContext, source: TableSource, summary: TableSummary
) -> CalendarPlan:
    config, expected, closing_times = context.config, context.options.frequency, ClosingTimes()
    times = new_times = summary.decode_times()
    try:
        if context.base:
            _check_id_column(context.base, source, summary)
            times = merge_time_summaries([context.base_times, new_times])
        check_outliers(times, config)
        if context.base:
            stored = context.base.manifest.frequency
            frequency = extend_frequency(new_times, times, config, stored)
            frequency = keep_clock_times(frequency, stored, context.base_times)
        elif expected:
            frequency = match_frequency(times, config, expected)
        else:
            frequency = infer_frequency(times, config)
    except TimestampError as error:
        message = describe_timestamp_error(error, source, summary, config)
        raise (
            InputError(message) if message else DatasetError(describe_dataset_error(error))
        ) from error
    if not context.options.reads_as_release_4:
        _check_rows(context, source, summary, new_times, frequency)
        closing_times = _find_closing_times(context, summary)
    # An append that keeps the calendar is not refused for the rows of earlier nights.
    if config.frequency is None and not (
        context.base and context.base.manifest.frequency == frequency
    ):
        check_shifted_dates(times, frequency)
        if config.missing == "mask" and not expected:
            check_absent_dates(times, frequency)
    first, last = find_incomplete_periods(
        times, frequency, config, closing_times, context.last_converted_time
    )
    return CalendarPlan(frequency, times, first, last, closing_times)


def find_group_starts(
    context: PrepareContext, summary: TableSummary, frequency: Frequency
) -> GroupStarts:
    """Return Manifest.group_starts for the rows of the table and of the dataset before it."""

    def convert_to_indices(starts: GroupStarts) -> GroupStarts:
        keys = [key for key, timestamp in starts.items() if timestamp != NO_START]
        # Without its UTC offset, the least timestamp has the least index.
        times = get_clock_times(np.array([starts[key] for key in keys], np.int64))
        return dict(zip(keys, frequency.compute_indices(times).tolist(), strict=True))

    parts = [convert_to_indices(summary.group_starts)]
    if base := context.base:
        base_starts = base.manifest.group_starts
        if base_starts is None or base.manifest.frequency != frequency:
            base_starts = convert_to_indices(
                context.scan_base(base, frequency, summary)[1].group_starts
            )
        parts.append(base_starts)
    return select_earliest_starts(merge_group_starts(parts))
