"""Turns forecasts into Arrow tables: a row per series and time, or a total per group and time."""

from collections.abc import Iterable, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import UNSET

from gradcode.calendars.frequency import DAY, Frequency
from gradcode.dataset.forecast_dates import ForecastDates
from gradcode.tasks.forecast_model import ModelDescription
from gradcode.tasks.prediction.inputs import PredictionInputs
from gradcode.tasks.prediction.predictor import FLAG_VALUES, Forecasts

# A spreadsheet evaluates a cell that starts with one of these, unless it is a plain number.
_FORMULA_PATTERN = r"^[=@]|^[+-].*[^0-9.]"
MIN_MERGED_ROW_COUNT = 1 << 16


def escape_formulas(texts: pa.Array) -> tuple[pa.Array, int]:
    """Return texts with an apostrophe before each formula, and the number of formulas."""
    is_formula = pc.match_substring_regex(texts, _FORMULA_PATTERN)
    escaped = pc.if_else(is_formula, pc.binary_join_element_wise("'", texts, ""), texts)
    return escaped, is_formula.true_count


def _format_dates(frequency: Frequency, dates: ForecastDates) -> pa.Array:
    times, inverse = np.unique(dates.times[dates.is_open], return_inverse=True)
    texts = pa.array(frequency.format_times(times), pa.string()).take(inverse)
    if dates.utc_offsets is None:
        return texts
    offsets, inverse = np.unique(dates.utc_offsets[dates.is_open] // 60, return_inverse=True)
    suffixes = [f"{'-' if m < 0 else '+'}{abs(m) // 60:02}:{abs(m) % 60:02}" for m in offsets]
    return pc.binary_join_element_wise(texts, pa.array(suffixes, pa.string()).take(inverse), "")


def choose_time_type(frequency: Frequency) -> pa.DataType:
    if frequency.unit == "integer":
        return pa.int64()
    if frequency.utc_offset is not UNSET:
        return pa.timestamp("s", "UTC")
    has_dates = frequency.unit == "month" or frequency.step % DAY == frequency.offset % DAY == 0
    return pa.date32() if has_dates and not frequency.has_shifts else pa.timestamp("s")


def compute_instants(dates: ForecastDates) -> np.ndarray:
    """Return the time of each output row, in UTC if the table has offsets."""
    offsets = 0 if dates.utc_offsets is None else dates.utc_offsets
    return np.asarray((dates.times - offsets)[dates.is_open])


def convert_instants(instants: np.ndarray, time_type: pa.DataType) -> pa.Array:
    is_date = time_type == pa.date32()
    return pa.array((instants // DAY).astype(np.int32) if is_date else instants, time_type)


class ForecastColumns:
    """With is_text, times are ISO 8601 strings. With escapes_formulas, see escape_formulas."""

    def __init__(
        self,
        description: ModelDescription,
        inputs: PredictionInputs,
        group_columns: Sequence[str] = (),
        is_text: bool = False,
        escapes_formulas: bool = False,
    ) -> None:
        manifest, levels = inputs.dataset.manifest, description.architecture.quantiles
        self._frequency, self._escapes_formulas = manifest.frequency, escapes_formulas
        self._time_type = pa.string() if is_text else choose_time_type(manifest.frequency)
        self._group_indices = list(map(manifest.config.static_columns.index, group_columns))
        self._quantile_indices = [levels.index(0.5), *range(len(levels))]
        self._has_flags = description.series_check is not None
        time_field = inputs.time_column, self._time_type
        if group_columns:
            fields = [*((name, pa.string()) for name in group_columns), time_field]
            fields += [("mean", pa.float64()), ("series_count", pa.int64())]
        else:
            names = ["forecast", *(f"q{100 * level:g}" for level in levels), "mean"]
            fields = [(inputs.id_column, pa.string()), time_field]
            fields += [(name, pa.float32()) for name in names]
            fields += [("flag", pa.string())] * self._has_flags
        self.schema = pa.schema(fields)

    def _create_time_column(self, dates: ForecastDates) -> pa.Array:
        if self._time_type == pa.string():
            return _format_dates(self._frequency, dates)
        return convert_instants(compute_instants(dates), self._time_type)

    def create_series_table(self, forecasts: Forecasts) -> pa.Table:
        """Also counts the escaped ids in forecasts.summary."""
        is_open, ids = forecasts.dates.is_open, pa.array(forecasts.windows.ids, pa.string())
        if self._escapes_formulas:
            ids, forecasts.summary.escaped_id_count = escape_formulas(ids)
        samples = np.nonzero(is_open)[0]
        columns = [ids.take(samples), self._create_time_column(forecasts.dates)]
        columns += [forecasts.quantiles[:, :, index][is_open] for index in self._quantile_indices]
        columns.append(forecasts.means[is_open])
        if self._has_flags:
            columns.append(pa.array(FLAG_VALUES).take(forecasts.flags[samples]))
        return pa.Table.from_arrays(columns, schema=self.schema)

    def create_partial_totals(self, forecasts: Forecasts) -> pa.Table:
        """Return an argument of merge_totals."""
        is_open, static_values = forecasts.dates.is_open, forecasts.windows.static_values
        samples = np.nonzero(is_open)[0]
        columns = {
            f"group_{index}": pa.array([row[index] for row in static_values]).take(samples)
            for index in self._group_indices
        }
        columns["instant"] = compute_instants(forecasts.dates)
        columns["mean"] = forecasts.means[is_open].astype(np.float64)
        columns["count"] = np.ones(len(samples), np.int64)
        offsets = forecasts.dates.utc_offsets
        columns["offset"] = (
            np.zeros(len(samples), np.int64) if offsets is None else offsets[is_open]
        )
        return _sum_rows([pa.table(columns)])

    def merge_totals(self, partial_totals: Iterable[pa.Table]) -> pa.Table:
        tables: list[pa.Table] = []
        for table in partial_totals:
            tables.append(table)
            if sum(map(len, tables[1:])) > max(len(tables[0]), MIN_MERGED_ROW_COUNT):
                tables = [_sum_rows(tables)]
        if not tables:
            return self.schema.empty_table()
        totals = _sum_rows(tables)
        totals = totals.sort_by([(name, "ascending") for name in totals.column_names[:-3]])
        *columns, instants, means, counts, offsets = totals.combine_chunks().columns
        instants, offsets = instants.to_numpy()[:, None], offsets.to_numpy()[:, None]
        has_offsets = self._frequency.utc_offset is not UNSET
        is_open = np.ones(instants.shape, bool)
        dates = ForecastDates(instants + offsets, offsets if has_offsets else None, is_open)
        columns += [self._create_time_column(dates), means, counts]
        for index in range(len(self._group_indices) * self._escapes_formulas):
            columns[index] = escape_formulas(columns[index].combine_chunks())[0]
        return pa.Table.from_arrays(columns, schema=self.schema)


def _sum_rows(tables: list[pa.Table]) -> pa.Table:
    """Add the means and counts by group and instant in a fixed order; keep the least offset."""
    names = tables[0].column_names
    groups = pa.concat_tables(tables).group_by(names[:-3], use_threads=False)
    aggregates = [("mean", "sum"), ("count", "sum"), ("offset", "min")]
    return groups.aggregate(aggregates).rename_columns(names)
