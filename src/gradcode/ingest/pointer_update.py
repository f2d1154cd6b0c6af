"""Creates the pointer of a new state of a dataset, with what later appends need to know."""

from functools import cache

import numpy as np

from gradcode.calendars.day_bounds import find_day_bounds, has_long_sums, has_times_of_day
from gradcode.calendars.timestamps import encode_time_summary
from gradcode.calendars.trailing_dates import estimate_daily_row_count
from gradcode.calendars.weekly_profile import merge_weekly_profiles
from gradcode.dataset.manifest import DATASET_FORMAT_VERSION, Pointer
from gradcode.dataset.reader import Dataset
from gradcode.ingest import added_files
from gradcode.ingest.added_files import AddedFile
from gradcode.ingest.calendar_plan import CalendarPlan
from gradcode.ingest.overlap import REPLACING_RULES
from gradcode.ingest.prepare_context import PrepareContext
from gradcode.ingest.sources import is_key_set
from gradcode.ingest.table_scan import TableSummary
from gradcode.stores.blobs import is_remote_location, write_chunks
from gradcode.tables.conventions import update_earlier_column
from gradcode.tables.label_spellings import MAX_SPELLING_COUNT, check_label_spellings


def merge_static_spellings(
    context: PrepareContext, summary: TableSummary
) -> tuple[tuple[str, ...], ...]:
    """Return Pointer.static_spellings, or raise InputError for two spellings of a number."""
    names, columns = context.config.static_columns, []
    stored = (context.base and context.old_pointer.static_spellings) or [()] * len(names)
    list_ids = cache(lambda: set(context.base.list_series_ids() if context.base else ()))
    for name, new, old in zip(names, summary.static_spellings, stored, strict=True):
        check_label_spellings(f"the static column {name!r}", new, set(old), list_ids)
        columns.append(tuple(sorted({*old, *new})[:MAX_SPELLING_COUNT]))
    return tuple(columns) if any(columns) else ()


def _write_day_bounds(context: PrepareContext, summary: TableSummary) -> tuple[str, ...]:
    if not has_times_of_day(bounds := np.array(summary.day_bounds, np.int64)):
        if context.base and context.old_pointer.records_day_bounds:
            return context.old_pointer.day_bounds
        bounds = bounds[:0]
    bounds = find_day_bounds(np.append(context.read_day_bounds(), bounds))
    data = bounds.astype("<i8").tobytes()
    return tuple(write_chunks(context.location, data)) if data else ()


def create_pointer(
    context: PrepareContext,
    summary: TableSummary,
    calendar: CalendarPlan,
    dataset: Dataset,
    static_spellings: tuple[tuple[str, ...], ...],
    file_records: list[AddedFile],
    night_file_lists: tuple[str, ...],
    last_target_timestamp: int | None,
) -> Pointer:
    """Write the blobs that the pointer refers to. summary has only the files that were written."""
    base, config, old = context.base, context.config, context.old_pointer
    columns = [
        update_earlier_column(column, [split.conventions[index] for split in summary.splits])
        for index, column in enumerate(context.list_earlier_columns())
    ]
    encoding = config.encoding if is_key_set(config, "encoding", ()) else None
    profiles = [old.weekly_profile] if base else []
    # Short tables that restate their days, such as a week to date, would favor some weekdays.
    may_repeat_days = base and config.overlap in REPLACING_RULES
    if (profile := summary.weekly_profile) and summary.splits:
        profiles += [profile] if profile.get_row_counts().any() or not may_repeat_days else []
    has_unrecorded_change = not context.options.night_table_keys and old.manifest != dataset.digest
    return Pointer(
        DATASET_FORMAT_VERSION,
        dataset.digest,
        tuple(write_chunks(context.location, encode_time_summary(calendar.times))),
        tuple(column.convention for column in columns),
        added_files.write_added_files(
            context.location, old.file_lists if base else (), file_records
        ),
        tuple(index for index, column in enumerate(columns) if column.is_mixed),
        config.max_gap_days or None,
        config.overlap or None,
        config.first_complete or None,
        config.last_complete or None,
        context.declares_missing or bool(base and old.declares_missing),
        last_target_timestamp,
        (old.encoding if base else None) or encoding,
        context.last_converted_time,
        old.prune_id,
        has_checked_gaps=not (base or context.declares_missing)
        or (old.has_checked_gaps and old.manifest == dataset.digest),
        # In a directory, the lock shows that no prune is running.
        pending_deletions=old.pending_deletions if is_remote_location(context.location) else (),
        records_time_format=base is None or old.records_time_format,
        static_spellings=static_spellings,
        day_bounds=_write_day_bounds(context, summary),
        records_day_bounds=has_long_sums(config),
        omits_plans=config.duplicates == "sum" and context.options.omits_plans,
        weekly_profile=merge_weekly_profiles(profiles),
        night_file_lists=night_file_lists,
        records_night_tables=base is None
        or (old.records_night_tables and not has_unrecorded_change),
        daily_row_count=old.daily_row_count
        if base
        else estimate_daily_row_count(summary.daily_target_counts),
        closing_times=calendar.closing_times if calendar.closing_times.last_timestamps else None,
    )
