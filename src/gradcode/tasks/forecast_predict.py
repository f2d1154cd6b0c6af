"""Forecasts every series of a table with an exported model, into a file or an Arrow table."""

import logging
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pyarrow as pa
from msgspec import Struct

from gradcode.errors import InputError
from gradcode.ingest.table_scan import Part
from gradcode.schema.config import DataConfig
from gradcode.tasks.forecast_model import ForecastModel
from gradcode.tasks.prediction.columns import ForecastColumns
from gradcode.tasks.prediction.inputs import open_prediction_inputs
from gradcode.tasks.prediction.output_files import OutputFile
from gradcode.tasks.prediction.predictor import Forecasts, PredictionSummary, Predictor

logger = logging.getLogger("gradcode.data")


class PredictOptions(Struct, frozen=True):
    config: DataConfig = DataConfig()
    explicit_keys: frozenset[str] = frozenset()  # That the user set, possibly to their defaults.
    escapes_formulas: bool = True  # In CSV.
    includes_ended: bool = False
    replaces_flagged: bool = True  # Otherwise every series keeps the model's forecast.
    group_columns: tuple[str, ...] = ()  # Static columns, whose totals replace the series' rows.
    part: Part | None = None  # The range of the series that this machine forecasts.


@contextmanager
def _generate_tables(
    model: ForecastModel,
    table: str,
    options: PredictOptions,
    is_text: bool,
    encode_table: Callable[[pa.Table], Any],
    summary: PredictionSummary,
) -> Iterator[tuple[pa.Schema, Iterator[Any]]]:
    """Yield the output's schema and its encoded tables, whose iteration updates summary."""
    group_columns = tuple(dict.fromkeys(options.group_columns))
    with tempfile.TemporaryDirectory(prefix="gradcode-predict-") as work_directory:
        inputs = open_prediction_inputs(
            model, table, options.config, options.explicit_keys, group_columns, work_directory
        )
        escapes_formulas = is_text and options.escapes_formulas
        columns = ForecastColumns(
            model.description, inputs, group_columns, is_text, escapes_formulas
        )
        predictor = Predictor(
            model, inputs.dataset, options.includes_ended, options.replaces_flagged
        )

        def convert_forecasts(forecasts: Forecasts) -> tuple[Any, PredictionSummary]:
            if group_columns:
                return columns.create_partial_totals(forecasts), forecasts.summary
            return encode_table(columns.create_series_table(forecasts)), forecasts.summary

        def record_summary(result: tuple[Any, PredictionSummary]) -> Any:
            summary.add_summary(result[1])
            return result[0]

        with predictor.map_forecasts(convert_forecasts, options.part) as results:
            tables: Iterator[Any] = map(record_summary, results)
            if group_columns:
                tables = iter([encode_table(columns.merge_totals(tables))])
            yield columns.schema, tables


def write_forecasts(
    model: ForecastModel, table: str, output: OutputFile, options: PredictOptions
) -> PredictionSummary:
    """table may also be a prepared dataset."""
    if Path(output.location).resolve() == Path(table).resolve():
        raise InputError(f"--output {output.location} would overwrite --data")
    summary = PredictionSummary()
    arguments = output.is_text, output.encode_table, summary
    with _generate_tables(model, table, options, *arguments) as (schema, tables):
        output.write_tables(schema, tables)
    return summary


def compute_forecasts(model: ForecastModel, table: str, options: PredictOptions) -> pa.Table:
    """Return the table that write_forecasts writes as Parquet."""
    arguments = False, lambda table: table, PredictionSummary()
    with _generate_tables(model, table, options, *arguments) as (schema, tables):
        return pa.concat_tables([schema.empty_table(), *tables])


def score_holdout(model: ForecastModel, table: str, options: PredictOptions) -> dict[str, float]:
    """Return the result of Predictor.score_holdout, or {} if model does not fit table."""
    with tempfile.TemporaryDirectory(prefix="gradcode-predict-") as directory:
        settings = options.config, options.explicit_keys
        try:
            inputs = open_prediction_inputs(model, table, *settings, (), directory)
        except InputError as error:  # Unlike an error of the model's code, this is no failure.
            logger.warning("The model does not fit the holdout: %s", error)
            return {}
        return Predictor(model, inputs.dataset).score_holdout()


def predict_table(
    model: ForecastModel,
    table: str,
    output_path: str | Path,
    config: DataConfig | None = None,
    escapes_formulas: bool = True,
    includes_ended: bool = False,
    explicit_keys: frozenset[str] = frozenset(),
    replaces_flagged: bool = True,
) -> PredictionSummary:
    """write_forecasts, with the fields of PredictOptions as parameters."""
    options = PredictOptions(
        config or DataConfig(), explicit_keys, escapes_formulas, includes_ended, replaces_flagged
    )
    return write_forecasts(model, table, OutputFile(output_path), options)
