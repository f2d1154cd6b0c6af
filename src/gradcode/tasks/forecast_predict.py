"""Forecasts every series of a table with an exported model, and writes the result as CSV."""

import csv
import io
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
from msgspec import Struct
from msgspec.structs import replace

from gradcode.common.atomic_files import open_atomically
from gradcode.data.dataset import SCHEMA_KEYS, Dataset, find_dataset
from gradcode.data.frequency import IntegerArray
from gradcode.data.prepare import prepare_dataset
from gradcode.data.windows import WindowReader, Windows, merge_windows
from gradcode.errors import GradcodeError, InputError
from gradcode.schema.config import DataConfig
from gradcode.schema.task import FloatArray
from gradcode.tasks.forecast_features import FeatureSpec
from gradcode.tasks.forecast_model import ForecastModel, forecast_windows
from gradcode.tasks.forecast_network import Architecture

# A spreadsheet evaluates a cell that starts with one of these, unless it is a plain number.
_FORMULA_PATTERN = r"^[=@]|^[+-].*[^0-9.]"


class PredictionSummary(Struct):
    series_count: int = 0
    unknown_series_count: int = 0  # Series that the model has no embedding for.
    escaped_id_count: int = 0


def _inherit_config(config: DataConfig, trained: DataConfig) -> DataConfig:
    """Fill the schema keys that config leaves at their defaults from the training job."""
    keys = [*SCHEMA_KEYS, *(["time_format"] if trained.time_format == "integer" else [])]
    unset_keys = [key for key in keys if getattr(config, key) == getattr(DataConfig(), key)]
    return replace(config, **{key: getattr(trained, key) for key in unset_keys})


def _check_dataset(dataset: Dataset, model: ForecastModel) -> None:
    manifest, description = dataset.manifest, model.description
    frequency = description.architecture.features.frequency
    if str(manifest.frequency) != str(frequency):
        raise InputError(f"the data has an interval of {manifest.frequency}, the model {frequency}")
    for key in ("static_columns", "future_columns"):
        value, expected = getattr(manifest.config, key), getattr(description.data, key)
        if value != expected:
            raise InputError(f"data.{key} is {list(value)}, but the model needs {list(expected)}")


def _check_future_covariates(features: FeatureSpec, windows: Windows) -> None:
    absent = np.argwhere(np.isnan(windows.covariates[:, :, -features.horizon :]))
    if len(absent):
        sample, column, offset = absent[0]
        [time] = features.frequency.format_indices(windows.origins[sample : sample + 1] + offset)
        raise InputError(
            f"series {windows.ids[sample]!r} has no {features.future_covariates[column].name!r} "
            f"for {time}; add {features.horizon} rows with an empty target after its last target"
        )


def _list_quantile_columns(architecture: Architecture) -> dict[str, int]:
    quantiles = architecture.quantiles
    columns = {f"q{100 * quantile:g}": index for index, quantile in enumerate(quantiles)}
    return {"forecast": quantiles.index(0.5), **columns}


def _build_rows(
    architecture: Architecture, ids: pa.Array, origins: IntegerArray, forecasts: FloatArray
) -> pa.Table:
    horizon, frequency = architecture.features.horizon, architecture.features.frequency
    indices, inverse = np.unique(origins[:, None] + np.arange(horizon), return_inverse=True)
    times = pa.array(frequency.format_indices(indices)).take(inverse.reshape(-1))
    columns = {"id": ids.take(np.arange(len(ids)).repeat(horizon)), "time": times}
    for name, index in _list_quantile_columns(architecture).items():
        columns[name] = forecasts[:, :, index].reshape(-1)
    return pa.table(columns)


def _write_forecasts(
    model: ForecastModel, dataset: Dataset, file: io.BufferedWriter, escapes_formulas: bool
) -> PredictionSummary:
    description, summary = model.description, PredictionSummary()
    architecture = description.architecture
    features = architecture.features
    rows = {series_id: row for row, series_id in enumerate(description.series_ids)}
    reader = WindowReader(dataset, features.context_length, features.horizon)
    for windows in merge_windows(reader.iterate_forecast_windows()):
        _check_future_covariates(features, windows)
        windows = replace(windows, series=np.array([rows.get(name, -1) for name in windows.ids]))
        forecasts = forecast_windows(
            model.network, model.weights, windows, description.has_negative_target
        )
        if len(invalid := np.argwhere(~np.isfinite(forecasts))):
            raise GradcodeError(f"the forecast of {windows.ids[invalid[0, 0]]!r} is not finite")
        ids = pa.array(windows.ids)
        if escapes_formulas:
            is_formula = pc.match_substring_regex(ids, _FORMULA_PATTERN)
            ids = pc.if_else(is_formula, pc.binary_join_element_wise("'", ids, ""), ids)
            summary.escaped_id_count += is_formula.true_count
        table = _build_rows(architecture, ids, windows.origins, forecasts)
        pyarrow.csv.write_csv(table, file, pyarrow.csv.WriteOptions(include_header=False))
        summary.series_count += len(ids)
        summary.unknown_series_count += int((windows.series < 0).sum())
    return summary


def predict_table(
    model: ForecastModel,
    table: str,
    output_path: Path,
    config: DataConfig | None = None,
    escapes_formulas: bool = True,
) -> PredictionSummary:
    """Write the forecast of every series in table, which may also be a prepared dataset."""
    config = _inherit_config(config or DataConfig(), model.description.data)
    architecture = model.description.architecture
    if config.horizon not in (DataConfig().horizon, architecture.features.horizon):
        raise InputError(
            f"data.horizon = {config.horizon}, but the model forecasts "
            f"{architecture.features.horizon} time steps"
        )
    with tempfile.TemporaryDirectory(prefix="gradcode-predict-") as dataset_directory:
        if dataset := find_dataset(table):
            names = [dataset.manifest.config.id_column, dataset.manifest.config.time_column]
        else:
            frequency = architecture.features.frequency
            prepared = prepare_dataset(table, dataset_directory, config, frequency=frequency)
            dataset, names = prepared.dataset, prepared.column_names[:2]
        _check_dataset(dataset, model)
        header = io.StringIO()
        csv.writer(header, lineterminator="\n").writerow(
            [*names, *_list_quantile_columns(architecture)]
        )
        with open_atomically(output_path) as file:
            file.write(header.getvalue().encode())
            return _write_forecasts(model, dataset, file, escapes_formulas)
