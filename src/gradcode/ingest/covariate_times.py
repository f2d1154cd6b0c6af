"""Finds the resolution of a covariate table, and the cells that its rows cover. No I/O."""

from functools import cached_property
from typing import Literal, NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gradcode.calendars.calendar_inference import TimestampError
from gradcode.calendars.frequency import DAY, HOUR, NAMED_FREQUENCIES, WEEK, Frequency, IntegerArray
from gradcode.calendars.substeps import (
    compute_period_starts,
    get_max_period_length,
)
from gradcode.calendars.time_converter import TimeConverter
from gradcode.calendars.timestamps import convert_to_instants
from gradcode.calendars.weekly_profile import WeeklyProfile

MAX_SUBSTEP_COUNT = 96  # In a day, or in a shorter time step.
WEEKEND, MONDAY = (2, 3), 4  # In days since a Thursday.
MIN_ACTIVE_FRACTION = 0.25  # Of the history's dates for the busiest weekday or hour of the day.
MIN_ROW_FRACTION = 0.1  # Of its nonzero rows. Among many series, some have a row on every date.


class ColumnRules(Struct, frozen=True):
    default: float | Literal["previous"] | None = None
    is_open_column: bool = False
    has_other_sources: bool = False  # The history or another table.
    # Of a forecast: whether the model's job read this column in substeps. None: unknown.
    had_substeps: bool | None = None

    @property
    def has_numeric_default(self) -> bool:
        return self.default not in (None, "previous")

    @property
    def allows_substeps(self) -> bool:
        """Otherwise the mean of a time step's rows is its value."""
        if self.had_substeps is False and self.has_numeric_default and not self.is_open_column:
            return False  # The model has learned the effect of that mean.
        return self.default is not None or self.has_other_sources


class CellIndices(NamedTuple):
    rows: IntegerArray  # [cell]: the row that gives its value.
    indices: IntegerArray  # [cell]
    substep_count: int = 0  # As in TableColumn, like idle_hours.
    idle_hours: tuple[int, ...] = ()


def _expand_ranges(starts: IntegerArray, counts: IntegerArray) -> CellIndices:
    rows = np.arange(len(starts)).repeat(counts)
    return CellIndices(rows, np.arange(len(rows)) + (starts + counts - counts.cumsum())[rows])


def _find_rare_phases(phases: IntegerArray, row_counts: IntegerArray) -> np.ndarray:
    counts = np.bincount(phases % len(row_counts), minlength=len(row_counts))
    has_few_rows = row_counts < MIN_ROW_FRACTION * row_counts.max()
    return np.asarray(has_few_rows | (counts < MIN_ACTIVE_FRACTION * counts.max()))


class TableTimes:
    """The distinct timestamps of one table. Raises TimestampError for an ambiguous one.

    is_declared tells whether data.frequency has set the periods.
    """

    def __init__(
        self,
        timestamps: IntegerArray,
        converter: TimeConverter,
        is_declared: bool,
        profile: WeeklyProfile,
    ):
        self._row_counts = profile.get_row_counts()
        self._timestamps, self._converter, self._is_declared = timestamps, converter, is_declared
        self._frequency = frequency = converter.frequency
        self._max_length = get_max_period_length(frequency)
        self._has_days = frequency.unit != "integer" and self._max_length % DAY == 0
        self._is_long = self._has_days and self._max_length > DAY
        self._unit = DAY if self._has_days else frequency.step
        self._are_dates = are_dates = converter.are_dates(timestamps)
        self._starts, self._stops = converter.compute_index_bounds(timestamps, are_dates)
        self._step_times = converter.convert_to_step_times(timestamps, are_dates)
        self._periods, self._offsets = self._locate_times(self._step_times)
        self.times = converter.convert_timestamps(timestamps)  # On the history's clock.
        if self._has_days and not are_dates:
            self._offsets += self.times % DAY
        if self._is_long and frequency.step > 1 and not is_declared:
            is_inside = self._find_times_between_rows()
            if is_inside.any():
                raise TimestampError(
                    timestamps[is_inside.argmax()],
                    "lies between two times of the history, which may be the starts or the ends "
                    "of their periods; use the history's times, or set data.frequency",
                )

    def _find_times_between_rows(self) -> np.ndarray:
        """Return whether each time may belong to the history's previous row or to its next."""
        frequency, times = self._frequency, self._step_times
        if not frequency.has_shifts:
            return np.asarray(frequency.compute_times(self._starts) != times)
        # An inferred period starts at the earliest weekday or month that has a row.
        is_monthly = frequency.unit == "month"
        offset = frequency.offset - (0 if is_monthly else frequency.offset % DAY)
        grid = Frequency(frequency.unit, frequency.step, offset, frequency.day)
        if grid in NAMED_FREQUENCIES.values():
            return np.zeros(len(times), bool)
        units = replace(frequency, step=1 if is_monthly else DAY)
        phases, history_phases = (
            units.compute_periods(part) % (frequency.step // units.step)
            for part in (times, self._history_times)
        )
        return np.asarray(phases > history_phases.max())

    def _locate_times(self, times: IntegerArray) -> tuple[IntegerArray, IntegerArray]:
        """Return the period of each time, and its offset in a period of the greatest length."""
        periods = self._frequency.compute_periods(times)
        offsets = self._max_length + times - compute_period_starts(self._frequency, periods + 1)
        return periods, offsets - offsets % DAY * self._has_days

    def _compute_day_phases(self, times: IntegerArray) -> tuple[IntegerArray, IntegerArray]:
        """Return the day of each time, counted from the start and from the end of its period."""
        periods, offsets = self._locate_times(times)
        return (times - compute_period_starts(self._frequency, periods)) // DAY, offsets // DAY

    @cached_property
    def _history_times(self) -> IntegerArray:
        converter = self._converter
        return np.unique(converter.convert_to_step_times(converter.history_timestamps, False))

    @cached_property
    def _has_finer_history(self) -> bool:
        """Whether a period has rows of the history on several days."""
        days = np.unique(self._history_times // DAY)
        periods = np.unique(self._frequency.compute_periods(self._history_times))
        return self._is_declared and len(days) > len(periods)

    def _list_idle_hours(
        self, codes: IntegerArray, is_closure: np.ndarray, resolution: int
    ) -> tuple[int, ...]:
        """Return TableColumn.idle_hours, from the times at which the history has rows."""
        hours, row_days = np.arange(WEEK // HOUR), self._step_times[codes] // DAY
        is_idle = np.zeros(len(hours), bool)
        if self._is_long and self._has_finer_history:
            history_days = np.unique(self._history_times // DAY)
            is_idle = _find_rare_phases(history_days, self._row_counts.sum(axis=1))[hours // 24]
        elif self._is_long and not np.isin(row_days[~is_closure] % 7, WEEKEND).any():
            # The history shows no weekdays. A holiday on a weekend does not show them either.
            mondays = np.unique(row_days[row_days % 7 == MONDAY])
            is_listed = np.isin(mondays[:, None] + np.arange(7), row_days)
            has_working_week = (is_listed[:, :5].all(axis=1) & ~is_listed[:, 6]).any()
            is_idle = np.isin(hours // 24, WEEKEND) & has_working_week
        elif self._has_days and self._is_declared and not self._is_long and resolution < DAY:
            times = self._converter.convert_timestamps(self._converter.history_timestamps)
            is_rare = _find_rare_phases(np.unique(times // HOUR), self._row_counts.sum(axis=0))
            is_idle = is_rare[hours % 24] & (np.count_nonzero(~is_rare) > 2)  # Not one time a day.
        return tuple(hours[is_idle].tolist())

    def _has_period_labels(self, codes: IntegerArray, are_closures: bool) -> bool:
        """Return whether each date stands for its whole period, and not for one day."""
        phases = self._compute_day_phases(self._step_times[codes])
        has_finer_history = self._has_finer_history
        if phases[0].any():
            # Such as the last day of each month. A list of closures may be that of Sundays.
            is_regular = (np.diff(np.unique(self._periods[codes])) == 1).any() and not are_closures
            if is_regular and any(np.ptp(part) == 0 for part in phases):
                return True
            pairs = zip(phases, self._compute_day_phases(self._history_times), strict=True)
            return not has_finer_history and any(np.isin(*pair).all() for pair in pairs)
        if are_closures and has_finer_history:
            raise TimestampError(
                self._timestamps[codes[0]],
                f"may close one day or its whole period of {self._frequency}, because the "
                "table has only closures on the first day of a period; list each closed day and "
                "one open day inside a period, or list the open periods too",
            )
        return True

    def _choose_short_resolution(
        self, codes: IntegerArray, is_pair: np.ndarray, rules: ColumnRules
    ) -> int:
        """Return the length of a substep below a day or a time step.

        is_pair marks the consecutive rows of one key that lie within one of those.
        """
        offsets = self._offsets[codes] % self._unit
        resolution = int(np.gcd.reduce(offsets, initial=self._unit))
        if rules.has_numeric_default:
            # Across a change of the clock, either the times or their instants are evenly spaced.
            for times in (offsets, convert_to_instants(self._timestamps[codes])):
                gaps = np.diff(times)[is_pair]
                resolution = int(gaps[gaps > 0].min(initial=self._unit + 1))
                if not (self._unit % resolution or np.ptp(times % resolution)):
                    break
            else:
                raise TimestampError(
                    self._timestamps[codes[offsets.argmax()]],
                    "is not on a common interval, so it is unknown where its row ends "
                    "and data.future_defaults applies; list evenly spaced times, or one row per "
                    'change with the default "previous"',
                )
        count = min(self._unit // resolution, MAX_SUBSTEP_COUNT)
        return self._unit // next(n for n in range(count, 0, -1) if self._unit % n == 0)

    def _choose_resolution(
        self, keys: IntegerArray, codes: IntegerArray, values: np.ndarray, rules: ColumnRules
    ) -> int:
        """Return the length of the span that one row describes."""
        offsets = self._offsets[codes]
        is_in_period = (np.diff(keys) == 0) & (np.diff(self._periods[codes]) == 0)
        is_in_unit = is_in_period & (np.diff(offsets // self._unit) == 0)
        is_pair = is_in_unit & (np.diff(offsets) > 0)
        lists_closures = rules.is_open_column and rules.has_numeric_default and not values.any()
        has_closed_hours = self._is_declared and np.ptp(offsets % self._unit) > 0
        if is_pair.any() or (lists_closures and has_closed_hours):
            return self._choose_short_resolution(codes, is_pair, rules)
        if not self._is_long or (is_in_period & ~is_in_unit).any() or rules.had_substeps:
            return self._unit
        return (
            self._max_length if self._has_period_labels(np.unique(codes), lists_closures) else DAY
        )

    def locate_rows(
        self, keys: IntegerArray, codes: IntegerArray, values: np.ndarray, rules: ColumnRules
    ) -> CellIndices:
        """The rows are sorted by key and time, and codes has the index of their timestamps."""
        counts = (self._stops - self._starts)[codes]
        if not (len(codes) and rules.allows_substeps):
            return _expand_ranges(self._starts[codes], counts)
        resolution = self._choose_resolution(keys, codes, values, rules)
        periods, offsets = self._periods[codes], self._offsets[codes]
        if (substep_count := self._max_length // resolution) > 1:
            starts = periods * substep_count + offsets // resolution
            # Among times, a date covers its day: a midnight without a further row on that day.
            is_last = (np.diff(keys, append=keys[-1] + 1) != 0) | (
                np.diff(self._step_times[codes] // DAY, append=0) != 0
            )
            is_date = self._has_days & (offsets % DAY == 0) & is_last
            is_date &= rules.default != "previous"
            cells = _expand_ranges(starts, np.where(is_date, self._unit // resolution, 1))
            idle_hours = self._list_idle_hours(
                codes, rules.is_open_column & (values == 0), resolution
            )
            return cells._replace(substep_count=substep_count, idle_hours=idle_hours)
        frequency, covers_days = self._frequency, self._are_dates and self._max_length < DAY
        if rules.default != "previous" or not frequency.slots or (counts.all() and not covers_days):
            return _expand_ranges(self._starts[codes], counts)
        # A change outside Frequency.slots applies from the next time step.
        if covers_days:
            periods = frequency.compute_periods(self._step_times[codes] + frequency.step - 1)
        counts = np.full(len(codes), DAY // frequency.step if covers_days else 1)
        return _expand_ranges(periods, counts)._replace(substep_count=1)
