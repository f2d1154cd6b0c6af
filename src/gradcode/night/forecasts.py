"""Writes the forecast files of a night with the current model, and moves their links."""

import json
from collections.abc import Callable
from functools import partial
from pathlib import Path

from gradcode.errors import ExitStatus
from gradcode.night import commands
from gradcode.night.commands import logger, retry_on_failure
from gradcode.night.options import OUTPUT_FORMATS, NightOptions
from gradcode.night.state import StateDirectory
from gradcode.schema.config import DataConfig
from gradcode.schema.quality import MAX_LEVEL_RATIO


def run_predict(
    options: NightOptions,
    data: DataConfig,
    model: Path,
    dataset: str,
    output: Path,
    *extra_arguments: str,
    on_error: Callable[[str], None],
) -> int:
    # The model's code, if it has any, is the job's own.
    arguments = [model, "--run-model-code", "--output", output]
    if data.covariate_paths or data.future_defaults or data.open_column:
        arguments += options.job_arguments
    arguments += ["--data", dataset, "--use-model-settings", *extra_arguments]
    return commands.run_command("predict", *arguments, on_error=on_error)


def compute_forecast_level(path: Path) -> float:
    """Return the mean magnitude of the column `forecast`, in bounded memory."""
    import pyarrow as pa
    import pyarrow.compute as pc
    from pyarrow import csv, dataset

    file_format = dataset.ParquetFileFormat()
    if path.suffix == ".csv":
        types = csv.ConvertOptions(column_types={"forecast": pa.float64()})
        file_format = dataset.CsvFileFormat(csv.ParseOptions(newlines_in_values=True), None, types)
    total, row_count = 0.0, 0
    for batch in dataset.dataset(path, format=file_format).to_batches(columns=["forecast"]):
        total += pc.sum(pc.abs(batch[0]), min_count=0).as_py()
        row_count += len(batch)
    return total / max(row_count, 1)


class ForecastWriter:
    def __init__(self, options: NightOptions, data: DataConfig, state: StateDirectory) -> None:
        self._options, self._data, self._state = options, data, state
        self.forecast_file: Path | None = None  # Set once its link has moved.
        self.failure_cause = ""

    def _run_predict(self, dataset: str, output: Path, *extra_arguments: str) -> int:
        inputs = self._options, self._data, self._state.current_model, dataset
        on_error = partial(setattr, self, "failure_cause")
        run_attempt = partial(run_predict, *inputs, output, *extra_arguments, on_error=on_error)
        return retry_on_failure(self._options, "predict", run_attempt)

    def _list_links(self, stem: str) -> list[Path]:
        paths = (self._state.path / f"{stem}.{suffix}" for suffix in OUTPUT_FORMATS)
        return list(filter(Path.is_symlink, paths))

    def _has_gate_refused_level(self) -> bool:
        path = self._state.night.summary_file
        summary = json.loads(path.read_bytes()) if path.exists() else {}
        ratio = summary.get("forecast_level_ratio") or 0
        return ratio > MAX_LEVEL_RATIO and summary["decision"] != "ship"

    def _write_series_forecast(self, dataset: str, output: Path) -> int:
        """The gate's forecast_level_ratio blames the new weights or the newest rows. It is the rows
        if they also raise the forecast of the current model that far."""
        previous_file = next(filter(Path.exists, self._list_links("forecast")), None)
        if previous_file is None or not self._has_gate_refused_level():
            return self._run_predict(dataset, output)
        if status := self._run_predict(dataset, held_file := output.with_stem("held-forecast")):
            return status
        level, previous_level = map(compute_forecast_level, (held_file, previous_file))
        if level > MAX_LEVEL_RATIO * previous_level:
            self.failure_cause = (
                f"the newest rows raise the mean forecast from {previous_level:.4g} to "
                f"{level:.4g}, so check their unit; {previous_file.name} stays, and {held_file} "
                "has the new forecast"
            )
            logger.warning("night: %s", self.failure_cause)
            return ExitStatus.MISSED
        held_file.replace(output)
        return ExitStatus.DONE

    def write_forecasts(self, dataset: str) -> int:
        state, columns = self._state, self._options.group_columns
        if not state.current_model.exists():
            logger.warning(
                "night: no forecast is written, because %s does not exist", state.current_model
            )
            self.failure_cause = "no model has been published"
            return ExitStatus.FAILED
        forecast = state.night.path / f"forecast.{self._options.output_format}"
        if status := self._write_series_forecast(dataset, forecast):
            return status
        state.update_link(forecast.name, forecast)
        self.forecast_file, totals = forecast, forecast.with_stem("totals")
        for link in (*self._list_links("forecast"), *self._list_links("totals")):
            if link.name != forecast.name and not (columns and link.name == totals.name):
                link.unlink()  # An earlier --format or --group-by has created it.
        if not columns:
            return ExitStatus.DONE
        group_options = (f"--group-by={name}" for name in columns)
        if not (status := self._run_predict(dataset, totals, *group_options)):
            state.update_link(totals.name, totals)
        return status
