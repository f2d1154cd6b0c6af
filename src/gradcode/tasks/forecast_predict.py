"""Forecasts every series of a table with an exported model, and writes the result as CSV."""

import csv
import io
import tempfile
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
from msgspec import UNSET, Struct, field
from msgspec.structs import replace

from gradcode.calendars.frequency import DAY, NAMED_FREQUENCIES, Frequency
from gradcode.common.atomic_files import open_atomically
from gradcode.dataset.covariate_join import JoinedDataset
from gradcode.dataset.covariates import normalize_label
from gradcode.dataset.forecast_dates import ForecastDates, plan_forecast_dates
from gradcode.dataset.groups import NO_END
from gradcode.dataset.manifest import COMPLETENESS_KEYS
from gradcode.dataset.partial_periods import PartialPeriodEstimator
from gradcode.dataset.reader import SCHEMA_KEYS, Dataset, find_dataset
from gradcode.dataset.windows import WindowReader, Windows, merge_windows
from gradcode.errors import GradcodeError, InputError
from gradcode.ingest.prepare import PreparedTable, PrepareOptions, adapt_dataset, prepare_dataset
from gradcode.ingest.sources import is_key_set, merge_dataset_config
from gradcode.schema.config import DataConfig
from gradcode.schema.task import FloatArray
from gradcode.stores.blobs import open_blob_reader
from gradcode.tasks.forecast_model import ForecastModel, forecast_windows
from gradcode.tasks.forecaster.closures import add_earlier_evidence
from gradcode.tasks.forecaster.covariates import (
    check_forecast_windows,
    create_join,
    describe_gap_remedy,
)
from gradcode.tasks.forecaster.features import FeatureSpec
from gradcode.tasks.forecaster.network import Architecture
from gradcode.tasks.forecaster.series_check import SeriesChecker, replace_forecasts

# A spreadsheet evaluates a cell that starts with one of these, unless it is a plain number.
_FORMULA_PATTERN = r"^[=@]|^[+-].*[^0-9.]"
MAX_EXAMPLE_COUNT = 5
FLAG_COLUMN = "flag"
FLAG_VALUES = ("ok", "too_high", "too_low", "replaced")
READING_KEYS = ("time_format", "decimal_mark", "encoding", "max_gap_days")


class PredictionSummary(Struct):
    series_count: int = 0
    unknown_series_count: int = 0  # Series that the model has no embedding for.
    escaped_id_count: int = 0
    ended_series_count: int = 0  # Series whose whole forecast lies in the past of the others.
    ended_examples: list[tuple[str, str]] = field(default_factory=list)  # An id and its last time.
    omitted_series_count: int = 0  # Of the ended series.
    closed_row_count: int = 0  # Rows at a time of the week that their series skips.
    partial_series_count: int = 0  # Series that have only the incomplete last period.
    flagged_series_count: int = 0
    flagged_examples: list[str] = field(default_factory=list)
    replaced_series_count: int = 0  # Of the flagged series.


def _inherit_config(
    config: DataConfig, trained: DataConfig, keys: Sequence[str], explicit_keys: frozenset[str]
) -> DataConfig:
    """Fill the keys that the user has not set from the training job."""
    unset_keys = [key for key in keys if not is_key_set(config, key, explicit_keys)]
    return replace(config, **{key: getattr(trained, key) for key in unset_keys})


def _prepare_table(
    table: str,
    location: str,
    config: DataConfig,
    model: ForecastModel,
    explicit_keys: frozenset[str],
) -> PreparedTable:
    """The training job's READING_KEYS apply only to a table that is unreadable without them.

    Its decimal mark also settles each number that the table itself leaves ambiguous, and its time
    format precedes any other reading of the times.
    """
    trained, frequency = model.description.data, model.description.architecture.features.frequency
    options = PrepareOptions(
        frequency=frequency, expects_appends=False, earlier_decimal_mark=trained.decimal_mark
    )
    if trained.time_format and not config.time_format:
        with suppress(InputError):
            preferred = replace(options, earlier_time_format=trained.time_format)
            return prepare_dataset(table, location, config, preferred)
    try:
        return prepare_dataset(table, location, config, options)
    except InputError as error:
        if (inherited := _inherit_config(config, trained, READING_KEYS, explicit_keys)) == config:
            raise
        try:
            return prepare_dataset(table, location, inherited, options)
        except InputError as second_error:
            if str(second_error) == str(error):
                raise
            raise InputError(f"{error}. With the training job's settings: {second_error}") from None


def _check_dataset(dataset: Dataset, model: ForecastModel) -> None:
    manifest, description = dataset.manifest, model.description
    frequency = description.architecture.features.frequency
    if str(manifest.frequency) != str(frequency):
        raise InputError(f"the data has an interval of {manifest.frequency}, the model {frequency}")
    _check_columns("static_columns", manifest.config.static_columns, model)


def _check_columns(key: str, columns: tuple[str, ...], model: ForecastModel) -> None:
    if columns != (expected := getattr(model.description.data, key)):
        raise InputError(f"data.{key} is {list(columns)}, but the model needs {list(expected)}")


def _check_covariate_paths(features: FeatureSpec, config: DataConfig) -> None:
    """Without its tables, a column's default would silently replace the events of the horizon."""
    columns = features.covariate_join.columns if features.covariate_join else ()
    if config.covariate_paths is UNSET and (names := [c.name for c in columns if c.sources]):
        raise InputError(
            f"the model was trained with {names} from data.covariate_paths; pass the current "
            "tables with --job JOB.toml or --set, or set that key to [] if --data has all values"
        )


def _join_covariates(
    dataset: Dataset, model: ForecastModel, config: DataConfig, location: str
) -> Dataset:
    features = model.description.architecture.features
    if not config.covariate_paths and not features.covariate_join:
        _check_columns("future_columns", dataset.manifest.config.future_columns, model)
        if not (config.future_defaults or config.open_column):
            return dataset
    columns = config.future_columns or model.description.data.future_columns
    config = replace(merge_dataset_config(dataset, config), future_columns=columns)
    _check_columns("future_columns", config.covariate_columns, model)
    join = create_join(config, dataset, features.season_length, location, requires_match=False)
    if features.covariate_join and config.open_column is UNSET:
        pairs = zip(join.columns, features.covariate_join.columns, strict=True)
        join = replace(
            join, columns=tuple(replace(new, closure_value=old.closure_value) for new, old in pairs)
        )
    return JoinedDataset(dataset, join, open_blob_reader(location))


def _check_future_covariates(
    features: FeatureSpec, dataset: Dataset, windows: Windows, dates: ForecastDates
) -> None:
    """windows has its gaps unfilled."""
    values = windows.covariates[:, :, -features.horizon :]
    is_absent = np.isnan(values)
    if isinstance(dataset, JoinedDataset):
        check_forecast_windows(dataset, windows)
        if dataset.join.open_index is not None:
            is_absent &= values[:, [dataset.join.open_index]] != 0
    if len(absent := np.argwhere(is_absent & dates.is_open[:, None])):
        sample, column, offset = absent[0]
        [time] = features.frequency.format_times(dates.times[sample, offset : offset + 1])
        name = features.future_covariates[column].name
        raise InputError(
            f"series {windows.ids[sample]!r} has no {name!r} for {time}; add {features.horizon} "
            f"rows with an empty target after its last target, {describe_gap_remedy(name)}"
        )


def _escape_formulas(texts: pa.Array) -> tuple[pa.Array, pa.Array]:
    """Return texts with an apostrophe before each formula, and which of them are formulas."""
    is_formula = pc.match_substring_regex(texts, _FORMULA_PATTERN)
    return pc.if_else(is_formula, pc.binary_join_element_wise("'", texts, ""), texts), is_formula


def _format_dates(frequency: Frequency, dates: ForecastDates) -> pa.Array:
    times, inverse = np.unique(dates.times[dates.is_open], return_inverse=True)
    texts = pa.array(frequency.format_times(times), pa.string()).take(inverse)
    if dates.utc_offsets is None:
        return texts
    offsets, inverse = np.unique(dates.utc_offsets[dates.is_open] // 60, return_inverse=True)
    suffixes = [f"{'-' if m < 0 else '+'}{abs(m) // 60:02}:{abs(m) % 60:02}" for m in offsets]
    return pc.binary_join_element_wise(texts, pa.array(suffixes, pa.string()).take(inverse), "")


def _translate_windows(
    windows: Windows, dataset: Dataset, features: FeatureSpec, rows: dict[str, int]
) -> Windows:
    """Return windows with the model's series indices, time indices and static categories."""
    origins, frequency = windows.origins, dataset.manifest.frequency
    if frequency != features.frequency:
        origins = features.frequency.compute_indices(frequency.compute_times(origins))
    spellings = [
        {normalize_label(text): text for text in reversed(covariate.categories)}
        | {text: text for text in covariate.categories}
        for covariate in features.static_covariates
    ]
    static_values = [
        [
            known.get(text) or known.get(normalize_label(text), text)
            for known, text in zip(spellings, values, strict=True)
        ]
        for values in windows.static_values
    ]
    series = np.array([rows.get(name, -1) for name in windows.ids])
    return replace(windows, series=series, origins=origins, static_values=static_values)


def _find_ended_limits(dataset: Dataset, horizon: int) -> tuple[int, int]:
    """Return the origins below which a series is reported as ended, and gets no forecast."""
    frequency, end = dataset.manifest.frequency, dataset.manifest.end
    counts = dataset.map_panels(lambda panel: np.count_nonzero(panel.ends > end - horizon))
    if frequency.unit == "integer" or 2 * sum(counts) < dataset.manifest.series_count:
        return end - horizon + 1, NO_END  # The series have no common present.
    year_ago = frequency.compute_indices(frequency.compute_times(np.array([end])) - 365 * DAY)
    return end - horizon + 1, min(int(year_ago[0]), end - 2 * horizon)


def _list_quantile_columns(architecture: Architecture) -> dict[str, int]:
    quantiles = architecture.quantiles
    columns = {f"q{100 * quantile:g}": index for index, quantile in enumerate(quantiles)}
    return {"forecast": quantiles.index(0.5), **columns}


def _record_ended_series(
    summary: PredictionSummary, windows: Windows, frequency: Frequency, limits: tuple[int, int]
) -> None:
    rows = np.flatnonzero(windows.origins < limits[0])
    summary.ended_series_count += len(rows)
    summary.omitted_series_count += int((windows.origins < limits[1]).sum())
    rows = rows[: MAX_EXAMPLE_COUNT - len(summary.ended_examples)]
    times = frequency.format_indices(windows.origins[rows] - 1)
    summary.ended_examples += zip([windows.ids[row] for row in rows], times, strict=True)


def _forecast_quantiles(model: ForecastModel, windows: Windows) -> FloatArray:
    is_signed, naive_weight = (
        model.description.has_negative_target,
        model.description.seasonal_naive_weight,
    )
    return forecast_windows(model.network, model.weights, windows, is_signed, naive_weight or 0.0)


def _record_flags(summary: PredictionSummary, ids: list[str], flags: np.ndarray) -> None:
    """flags has an index of FLAG_VALUES for each of ids."""
    rows = np.flatnonzero(flags)
    summary.flagged_series_count += len(rows)
    summary.replaced_series_count += int((flags == FLAG_VALUES.index("replaced")).sum())
    rows = rows[: MAX_EXAMPLE_COUNT - len(summary.flagged_examples)]
    summary.flagged_examples += [ids[row] for row in rows]


def _write_forecasts(
    model: ForecastModel,
    dataset: Dataset,
    file: io.BufferedWriter,
    escapes_formulas: bool,
    includes_ended: bool,
    replaces_flagged: bool,
) -> PredictionSummary:
    description, summary = model.description, PredictionSummary()
    architecture, frequency = description.architecture, dataset.manifest.frequency
    features = architecture.features
    rows = {series_id: row for row, series_id in enumerate(description.series_ids)}
    reader = WindowReader(dataset, features.context_length, features.horizon)
    estimator = PartialPeriodEstimator(dataset)
    report_limit, omit_limit = _find_ended_limits(dataset, features.horizon)
    limits = report_limit, NO_END if includes_ended else omit_limit

    def translate_windows(windows: Windows) -> Windows:
        translate = partial(_translate_windows, dataset=dataset, features=features, rows=rows)
        return add_earlier_evidence(features, dataset, windows, translate)

    def forecast_medians(windows: Windows) -> FloatArray:
        return _forecast_quantiles(model, windows)[:, :, architecture.quantiles.index(0.5)]

    checker = SeriesChecker(features, reader, forecast_medians, translate_windows)
    for windows in merge_windows(reader.iterate_unfilled_forecast_windows()):
        summary.partial_series_count += estimator.fill_histories(windows)
        dates = plan_forecast_dates(dataset, windows.series, windows.origins, features.horizon)
        _record_ended_series(summary, windows, frequency, limits)
        is_current = windows.origins >= limits[1]
        summary.closed_row_count += int((~dates.is_open[is_current]).sum())
        dates.is_open[~is_current] = False
        _check_future_covariates(features, dataset, windows, dates)
        windows = reader.fill_forecast_windows(windows)
        dataset_windows, windows = windows, translate_windows(windows)
        forecasts = _forecast_quantiles(model, windows)
        if len(invalid := np.argwhere(~np.isfinite(forecasts))):
            raise GradcodeError(f"the forecast of {windows.ids[invalid[0, 0]]!r} is not finite")
        medians = forecasts[:, :, architecture.quantiles.index(0.5)]
        medians = np.where(dates.is_open, medians, np.float32(np.nan))
        check = checker.check_forecasts(dataset_windows, windows, medians)
        is_replaced = check.is_baseline_better & replaces_flagged
        replace_forecasts(features, windows, forecasts, architecture.quantiles, is_replaced)
        flags = np.select([is_replaced, check.is_too_low, check.is_too_high], [3, 2, 1])
        _record_flags(summary, windows.ids, flags)
        ids = pa.array(windows.ids)
        if escapes_formulas:
            ids, is_formula = _escape_formulas(ids)
            summary.escaped_id_count += is_formula.true_count
        columns = {
            "id": ids.take(np.nonzero(dates.is_open)[0]),
            "time": _format_dates(frequency, dates),
        }
        for name, index in _list_quantile_columns(architecture).items():
            columns[name] = forecasts[:, :, index][dates.is_open]
        if description.series_check:
            columns[FLAG_COLUMN] = pa.array(FLAG_VALUES).take(flags[np.nonzero(dates.is_open)[0]])
        pyarrow.csv.write_csv(
            pa.table(columns), file, pyarrow.csv.WriteOptions(include_header=False)
        )
        summary.series_count += int(is_current.sum())
        summary.unknown_series_count += int((windows.series[is_current] < 0).sum())
    return summary


def predict_table(
    model: ForecastModel,
    table: str,
    output_path: Path,
    config: DataConfig | None = None,
    escapes_formulas: bool = True,
    includes_ended: bool = False,
    explicit_keys: frozenset[str] = frozenset(),
    replaces_flagged: bool = True,
) -> PredictionSummary:
    """Write the forecast of every series in table, which may also be a prepared dataset.

    explicit_keys has the dotted keys that the user set, possibly to their defaults. Without
    replaces_flagged, every series keeps the model's forecast.
    """
    replaces_flagged &= model.description.series_check == "replace"
    trained, config = model.description.data, config or DataConfig()
    keys = [*SCHEMA_KEYS, *(["time_format"] if trained.time_format == "integer" else [])]
    # A date describes only the training table.
    keys += [key for key in COMPLETENESS_KEYS if getattr(trained, key) in NAMED_FREQUENCIES]
    architecture = model.description.architecture
    is_horizon_set = is_key_set(config, "horizon", explicit_keys)
    if is_horizon_set and config.horizon != architecture.features.horizon:
        raise InputError(
            f"data.horizon = {config.horizon}, but the model forecasts "
            f"{architecture.features.horizon} time steps"
        )
    _check_covariate_paths(architecture.features, config)
    config = _inherit_config(config, trained, ["future_defaults", "open_column"], explicit_keys)
    with tempfile.TemporaryDirectory(prefix="gradcode-predict-") as dataset_directory:
        if dataset := find_dataset(table):
            _check_dataset(dataset, model)
            merge_dataset_config(dataset, config, explicit_keys)
            if not is_key_set(config, "missing", explicit_keys):
                dataset = dataset.apply_missing_rule(trained)
            stored = dataset.manifest.config
            names = [stored.id_column, "ds" if stored.time_column == "ds=" else stored.time_column]
        else:
            config = _inherit_config(config, trained, keys, explicit_keys)
            prepared = _prepare_table(table, dataset_directory, config, model, explicit_keys)
            dataset, names = prepared.dataset, prepared.column_names[:2]
            _check_dataset(dataset, model)
        dataset = adapt_dataset(dataset, architecture.features.frequency, dataset_directory)
        dataset = _join_covariates(dataset, model, config, dataset_directory)
        names[0] = names[0] or DataConfig().id_column
        header = io.StringIO()
        csv.writer(header, lineterminator="\n").writerow(
            [
                *_escape_formulas(pa.array(names))[0].to_pylist(),
                *_list_quantile_columns(architecture),
                *([FLAG_COLUMN] if model.description.series_check else []),
            ]
        )
        with open_atomically(output_path) as file:
            file.write(header.getvalue().encode())
            return _write_forecasts(
                model, dataset, file, escapes_formulas, includes_ended, replaces_flagged
            )
