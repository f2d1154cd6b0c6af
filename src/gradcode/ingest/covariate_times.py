"""Finds the resolution of a covariate table, and the cells that its rows cover. No I/O."""

from typing import Literal, NamedTuple

import numpy as np
from msgspec import Struct

from gradcode.calendars.calendar_inference import TimestampError
from gradcode.calendars.frequency import DAY, IntegerArray
from gradcode.calendars.substeps import (
    compute_period_starts,
    convert_to_periods,
    get_max_period_length,
)
from gradcode.calendars.time_converter import TimeConverter

MAX_SUBSTEP_COUNT = 96  # In a day, or in a shorter time step.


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
    substep_count: int  # As in TableColumn.
    indices: IntegerArray  # [timestamp, cell]
    exists: np.ndarray  # [timestamp, cell]


class TableTimes:
    """The distinct timestamps of one table. Raises TimestampError for an ambiguous one.

    is_declared tells whether data.frequency has set the periods.
    """

    def __init__(self, timestamps: IntegerArray, converter: TimeConverter, is_declared: bool):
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
        if self._is_long and frequency.step > 1 and not (is_declared or frequency.has_shifts):
            is_inside = frequency.compute_times(self._starts) != self._step_times
            if is_inside.any():
                raise TimestampError(
                    timestamps[is_inside.argmax()],
                    "lies between two times of the history, which may be the starts or the ends "
                    "of their periods; use the history's times, or set data.frequency",
                )

    def _locate_times(self, times: IntegerArray) -> tuple[IntegerArray, IntegerArray]:
        """Return the period of each time, and its offset in a period of the greatest length."""
        periods = self._frequency.compute_periods(times)
        offsets = self._max_length + times - compute_period_starts(self._frequency, periods + 1)
        return periods, offsets - offsets % DAY * self._has_days

    def _compute_day_phases(self, times: IntegerArray) -> tuple[IntegerArray, IntegerArray]:
        """Return the day of each time, counted from the start and from the end of its period."""
        periods, offsets = self._locate_times(times)
        return (times - compute_period_starts(self._frequency, periods)) // DAY, offsets // DAY

    def _has_period_labels(self, codes: IntegerArray, are_closures: bool) -> bool:
        """Return whether each date stands for its whole period, and not for one day."""
        converter = self._converter
        history_times = converter.convert_to_step_times(converter.history_timestamps, False)
        phases, history_phases = map(
            self._compute_day_phases, (self._step_times[codes], history_times)
        )
        periods = self._frequency.compute_periods(history_times)
        has_finer_history = self._is_declared and bool(
            np.unique([periods, history_phases[0]], axis=1).shape[1] > len(np.unique(periods))
        )
        if phases[0].any():
            pairs = zip(phases, history_phases, strict=True)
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
        self, codes: IntegerArray, gaps: IntegerArray, rules: ColumnRules
    ) -> int:
        """Return the length of a substep below a day or a time step. gaps lie within those."""
        offsets = self._offsets[codes] % self._unit
        resolution = int(np.gcd.reduce(offsets, initial=self._unit))
        if rules.has_numeric_default:
            resolution = int(gaps.min(initial=self._unit + 1))
            if self._unit % resolution or np.ptp(offsets % resolution):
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
        gaps = np.diff(offsets)[is_in_unit & (np.diff(offsets) > 0)]
        lists_closures = rules.is_open_column and rules.has_numeric_default and not values.any()
        has_closed_hours = self._is_declared and np.ptp(offsets % self._unit) > 0
        if len(gaps) or (lists_closures and has_closed_hours):
            return self._choose_short_resolution(codes, gaps, rules)
        if not self._is_long or (is_in_period & ~is_in_unit).any() or rules.had_substeps:
            return self._unit
        return (
            self._max_length if self._has_period_labels(np.unique(codes), lists_closures) else DAY
        )

    def locate_rows(
        self, keys: IntegerArray, codes: IntegerArray, values: np.ndarray, rules: ColumnRules
    ) -> CellIndices:
        """The rows are sorted by key and time, and codes has the index of their timestamps."""
        counts = self._stops - self._starts
        steps = np.arange(max(counts.max(), 1))
        cells = CellIndices(0, self._starts[:, None] + steps, steps < counts[:, None])
        if not (len(codes) and rules.allows_substeps):
            return cells
        resolution = self._choose_resolution(keys, codes, values, rules)
        if (substep_count := self._max_length // resolution) > 1:
            indices = (self._periods * substep_count + self._offsets // resolution)[:, None]
            return CellIndices(substep_count, indices, np.ones(indices.shape, bool))
        if rules.default != "previous" or counts[codes].all():
            return cells
        # A change outside Frequency.slots applies from the next time step.
        periods = convert_to_periods(self._frequency, cells.indices)
        periods[counts == 0, 0] = self._periods[counts == 0]
        return CellIndices(1, periods, cells.exists | (steps == 0))
