"""Applies data.overlap: what an append does with the sums that a dataset already has. No I/O.

No decision depends on the value of a target (journal/design/declared-ingest-rules.md).
"""

from collections.abc import Iterable

import numpy as np
from msgspec import UNSET, Struct
from msgspec.structs import replace

from gradcode.calendars.frequency import WEEK, Frequency, IntegerArray
from gradcode.calendars.timestamps import (
    MAX_OFFSET_AGE,
    compute_time_indices,
    convert_to_instants,
    convert_to_times,
    get_clock_times,
    get_offset_codes,
    get_resolution,
    get_utc_offsets,
    match_concurrent_ends,
    match_utc_offsets,
)
from gradcode.dataset.groups import NO_START
from gradcode.errors import InputError
from gradcode.schema.config import DataConfig, OverlapRule

OVERLAP_ADVICE = (
    'set data.overlap to "add" if all rows of the appended files are new, to "replace" if their '
    'sums replace the stored ones, or to "replace_periods" if they have every row of every series '
    "from their first date to their last"
)
CLEARING_ADVICE = (
    'the dataset remembers data.overlap = "replace_periods", which would set it to 0. Set that '
    "rule for this append if the table has every row of every series from its first date to its "
    'last, or else "replace" or "add"'
)
CONTINUATION_ADVICE = (
    'that file lies beyond the stored rows, but beside corrections data.overlap = "replace" would '
    "drop the stored rows of that sum. To add its rows, first append such files without the "
    "corrections. Or pass --replace if the table has every row of that sum"
)
OFFSET_ADVICE = (
    "they lie beyond the stored rows as instants but not by the clock, and have another UTC "
    'offset. Set data.overlap = "add" if they are new, or pass --replace if they correct the sums'
)
UNSUMMED_ADVICE = (
    'the dataset remembers a data.overlap that needs data.duplicates = "sum"; set data.overlap = '
    '"replace" to replace stored values'
)
STORED_PLAN_ADVICE = (
    "an append removes the planned rows that release 0.4.1 or earlier stored, so first list a "
    "table with that column in data.covariate_paths. It may have no rows"
)
MIXED_PERIOD_ADVICE = (
    "release 0.4.1 or earlier stored them. Run `gradcode prepare TABLE DATASET --append --replace "
    "--job JOB.toml` once, with a TABLE that has all rows of that period so far"
)
WHOLE_DAY_ADVICE = (
    '. If each table has whole days, set data.first_complete and data.last_complete to "day". '
    "Releases up to 0.4.0 stored no hours, so a row that they summed may have any hour of its day"
)
REPLACING_RULES = ("replace", "replace_periods")
MAX_ZONE_AGE = 5 * WEEK  # A time zone without rows for this long is no longer in use.


class ContinuedPeriod(Struct, frozen=True):
    """A stored period with targets of a file that follows or precedes all stored targets."""

    file_name: str
    # Of the series that have a target there in another kind of file. No other sum is replaced.
    corrected_id_hashes: IntegerArray


class StoredPlan(Struct, frozen=True):
    """The time indices with planned rows of release 0.4.1 or earlier, which an append removes."""

    start: int
    table_columns: list[str]  # Those of data.covariate_paths.
    stop: int = NO_START


class OverlapPlan(Struct, frozen=True):
    rule: OverlapRule = "replace"  # For a cell that has a new and a stored target.
    # The start and the stop of the time indices whose stored sums become 0 without a new target.
    cleared_bounds: tuple[int, int] | None = None
    file_name: str = ""  # For messages: the first file that overlaps the dataset.
    is_remembered: bool = False  # The rule is the dataset's, and so may clear no sum other than 0.
    advice: str = OVERLAP_ADVICE  # For a cell that the rule "error" refuses.
    continued_periods: dict[int, ContinuedPeriod] = {}  # By time index.
    # By file index, the start and the stop of the time indices that add despite a replacing rule.
    added_bounds: dict[int, tuple[int, int]] = {}
    stored_plan: StoredPlan | None = None

    def match_replaced_indices(self, indices: IntegerArray) -> np.ndarray:
        """Return whether a new sum replaces the stored one at each of the time indices."""
        is_replaced = np.full(len(indices), self.rule in REPLACING_RULES)
        for start, stop in self.added_bounds.values():
            is_replaced &= (indices < start) | (indices >= stop)
        return is_replaced

    def clip_bounds(self, start: int, stop: int) -> "OverlapPlan":
        """Return the plan for the time indices from start to stop."""
        plan = self.stored_plan
        if plan:
            plan = replace(plan, start=max(start, plan.start), stop=min(stop, plan.stop))
        low, high = self.cleared_bounds or (0, 0)
        start, stop = max(start, low), min(stop, high)
        bounds = (start, stop) if start < stop else None
        return replace(self, cleared_bounds=bounds, stored_plan=plan)


def check_overlap_settings(config: DataConfig, has_identical_files_rule: bool) -> None:
    """Refuse the settings that only sums obey; any other append replaces the stored values."""
    if config.duplicates == "sum":
        return
    if config.overlap and config.overlap != "replace":
        raise InputError(
            f'data.overlap = "{config.overlap}" needs a dataset that was prepared with '
            'data.duplicates = "sum". Without it, appended values replace the stored ones; set '
            'data.overlap = "replace" to accept that'
        )
    if has_identical_files_rule:
        raise InputError(
            '--identical-files needs a dataset that was prepared with data.duplicates = "sum"'
        )


class TargetRange(Struct, frozen=True, array_like=True):
    """For each UTC offset, and for none, the first and the last timestamp that have a target."""

    timestamps: tuple[int, ...]

    def get_timestamps(self) -> IntegerArray:
        return np.array(self.timestamps, np.int64)

    def get_last_timestamp(self) -> int:
        """Return that of the last instant."""
        timestamps = self.get_timestamps()
        return int(timestamps[convert_to_instants(timestamps).argmax()])

    def compute_index_bounds(self, frequency: Frequency) -> tuple[int, int]:
        indices = compute_time_indices(self.get_timestamps(), frequency)
        return int(indices.min()), int(indices.max()) + 1

    def _get_ends(self, sign: int) -> IntegerArray:
        """Return the last timestamp of each offset, or with a sign of -1 the first."""
        timestamps = self.get_timestamps()[::-sign]
        return timestamps[np.unique(get_offset_codes(timestamps), return_index=True)[1]]

    def lies_beyond(self, other: "TargetRange", frequency: Frequency, sign: int) -> bool:
        """Return whether all targets follow those of other, or with a sign of -1 precede them.

        Two timestamps are compared as instants if both have an offset.
        """
        timestamps, others = self.get_timestamps()[:, None], other.get_timestamps()
        gaps = np.where(
            match_utc_offsets(timestamps) & match_utc_offsets(others),
            convert_to_instants(timestamps) - convert_to_instants(others),
            convert_to_times(timestamps, frequency) - convert_to_times(others, frequency),
        )
        return bool((sign * gaps > 0).all())

    def intersects_range(self, other: "TargetRange", frequency: Frequency) -> bool:
        return not any(self.lies_beyond(other, frequency, sign) for sign in (1, -1))

    def may_restate_rows(
        self,
        stored: "TargetRange",
        stored_timestamps: IntegerArray,
        frequency: Frequency,
        resolution: int,
    ) -> bool:
        """Return whether targets that lie beyond stored may be stored ones with another offset.

        They are if their clock times do not lie beyond, and stored has none of their offsets at
        that end. stored_timestamps are rounded to resolution.
        """
        timestamps, sign = (
            self.get_timestamps(),
            1 if self.lies_beyond(stored, frequency, 1) else -1,
        )
        ends = stored._get_ends(sign)
        gaps = convert_to_times(timestamps[:, None], frequency) - convert_to_times(ends, frequency)
        instants = sign * (convert_to_instants(ends) - get_clock_times(ends) % resolution)
        ages = instants.max() - instants
        is_concurrent = match_concurrent_ends(ends, stored_timestamps, resolution, sign)
        is_current = (ages < MAX_OFFSET_AGE) | (is_concurrent & (ages < MAX_ZONE_AGE))
        codes = get_offset_codes(ends[is_current & match_utc_offsets(ends)])
        return not ((sign * gaps > 0).all() or np.isin(get_offset_codes(timestamps), codes).any())


def find_target_range(timestamps: IntegerArray) -> TargetRange | None:
    codes = get_offset_codes(timestamps)
    groups = (timestamps[codes == code] for code in np.unique(codes))
    bounds = {int(bound) for group in groups for bound in (group.min(), group.max())}
    return TargetRange(tuple(sorted(bounds))) if bounds else None


def merge_target_ranges(ranges: Iterable[TargetRange | None]) -> TargetRange | None:
    bounds = [timestamp for item in ranges if item for timestamp in item.timestamps]
    return find_target_range(np.array(bounds, np.int64))


def _match_outside_times(times: IntegerArray, bounds: IntegerArray, resolution: int) -> np.ndarray:
    """Return whether each of times, which are rounded down, lies outside the range of bounds."""
    return np.asarray((times + resolution <= bounds.min()) | (times > bounds.max()))


def _match_outside_instants(
    timestamps: IntegerArray, bounds: IntegerArray, resolution: int
) -> np.ndarray:
    """A timestamp without an offset may have any that bounds have at their nearer end."""
    if not match_utc_offsets(bounds).all():
        return np.zeros(len(timestamps), bool)
    instants, offsets = convert_to_instants(bounds), get_utc_offsets(bounds, 0)
    first_offset = int(offsets[instants - instants.min() < MAX_OFFSET_AGE].max())
    last_offset = int(offsets[instants.max() - instants < MAX_OFFSET_AGE].min())
    earliest, latest = (
        get_clock_times(timestamps) - get_utc_offsets(timestamps, default)
        for default in (first_offset, last_offset)
    )
    return np.asarray((earliest + resolution <= instants.min()) | (latest > instants.max()))


def group_overlapping_files(bounds: dict[int, tuple[int, int]]) -> list[list[int]]:
    """Return the runs of files that share periods, given each one's start and stop time index."""
    runs, run_stop = list[list[int]](), 0
    for index, (start, stop) in sorted(bounds.items(), key=lambda item: item[1]):
        if not runs or start >= run_stop:
            runs.append([])
            run_stop = stop
        runs[-1].append(index)
        run_stop = max(run_stop, stop)
    return runs


def check_replaced_periods(
    table: TargetRange,
    stored_timestamps: IntegerArray,
    frequency: Frequency,
    config: DataConfig,
    file_name: str,
    resolution: int,
) -> None:
    """Refuse to replace a sum that has rows outside table, among the rounded stored_timestamps.

    An export of several time zones may be cut at an instant or at a clock time, so a stored row is
    inside table only if both say so.
    """
    bounds, (start, stop) = table.get_timestamps(), table.compute_index_bounds(frequency)
    indices = compute_time_indices(stored_timestamps, frequency)
    is_replaced = (start <= indices) & (indices < stop)
    clock_times = get_clock_times(stored_timestamps)
    is_outside_clock = is_replaced & _match_outside_times(
        clock_times, get_clock_times(bounds), resolution
    )
    is_outside = is_replaced & _match_outside_instants(stored_timestamps, bounds, resolution)
    if frequency.utc_offset is UNSET:
        is_outside |= is_outside_clock
    else:
        times = (convert_to_times(item, frequency) for item in (stored_timestamps, bounds))
        is_outside = is_replaced & _match_outside_times(next(times), next(times), resolution)
    if is_outside.any():
        [time] = frequency.format_indices(indices[is_outside][:1])
        advice = WHOLE_DAY_ADVICE * (resolution < get_resolution(config.frequency))
        raise InputError(
            f"{file_name}: the appended rows span only a part of the period of {time}, and "
            f'data.overlap = "{config.overlap}" would drop the stored rows of the other part. '
            "Append whole periods, or pass --replace if the table has every row of that period"
            + advice
        )
    if config.overlap == "replace_periods" and is_outside_clock.any():
        [time] = frequency.format_times(get_clock_times(stored_timestamps[is_outside_clock][:1]))
        raise InputError(
            f"{file_name}: a stored row of {time} lies between the first and the last instant of "
            'the table, but outside its clock times, and data.overlap = "replace_periods" would '
            "drop it. Start and end the table at the same instants in all time zones, or set "
            'data.overlap = "replace"'
        )
