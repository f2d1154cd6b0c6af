"""Runs a backtest: a model and a forecast for each cutoff, and then the metrics."""

import logging
import shutil
import tempfile
from collections.abc import Iterator
from itertools import chain
from pathlib import Path

import numpy as np
import pyarrow as pa
from msgspec import Struct
from msgspec.structs import replace

from gradcode.backtest.cutoffs import choose_origins, format_cutoff, truncate_dataset
from gradcode.backtest.report import render_report
from gradcode.backtest.scores import BatchScores, Scoreboard, read_actuals, score_batch
from gradcode.backtest.training import train_in_process, train_on_cluster
from gradcode.client import Client
from gradcode.common.atomic_files import open_atomically, write_atomically
from gradcode.common.limits import get_available_memory
from gradcode.common.parallel import get_thread_count
from gradcode.dataset.reader import PANEL_SIZE, Dataset, find_dataset
from gradcode.errors import InputError
from gradcode.ingest.sources import merge_covariate_config, resolve_dataset
from gradcode.ingest.worker_pool import map_in_processes
from gradcode.schema.config import DataConfig, JobConfig
from gradcode.storage.run_directory import create_output_directory
from gradcode.tasks.forecaster.features import forecast_seasonal_naive
from gradcode.tasks.prediction.columns import ForecastColumns, escape_formulas
from gradcode.tasks.prediction.inputs import check_group_columns, open_prediction_inputs
from gradcode.tasks.prediction.output_files import OutputFile
from gradcode.tasks.prediction.predictor import Forecasts, Predictor
from gradcode.tasks.registry import load_forecaster

logger = logging.getLogger("gradcode.data.backtest")
METRICS_FILE, FORECASTS_FILE, REPORT_FILE = "metrics.csv", "forecasts.parquet", "backtest.html"
TRAINING_BYTES_PER_PARAMETER = 100  # An upper bound for one training in one process.
CLUSTER_TIMEOUT_SECONDS = 600.0


class BacktestOptions(Struct, frozen=True, kw_only=True):
    cutoffs: tuple[str, ...] = ()  # The last visible time of each; they replace the next two.
    cutoff_count: int = 3
    cutoff_step: int | None = None  # In time steps. None: data.horizon.
    group_columns: tuple[str, ...] = ()
    cluster: Path | None = None  # None: the models are trained in processes of this machine.
    worker_count: int | None = None


def _open_dataset(
    config: DataConfig, group_columns: tuple[str, ...], directory: Path
) -> tuple[Dataset, DataConfig]:
    """Return the whole dataset, which has group_columns, and the keys of each cutoff's job."""
    if not (config.path and find_dataset(config.path)):
        config = replace(config, static_columns=config.series_columns)
        columns = tuple(dict.fromkeys([*config.static_columns, *group_columns]))
        dataset = resolve_dataset(replace(config, static_columns=columns), directory)[0]
        return dataset, replace(config, missing=dataset.manifest.config.missing)
    dataset = resolve_dataset(config, directory)[0]
    check_group_columns(group_columns, dataset.manifest.config.static_columns)
    return dataset, merge_covariate_config(dataset, config)


class Backtest:
    """The constructor validates the data and the options, and writes only to work_directory."""

    def __init__(self, config: JobConfig, options: BacktestOptions, work_directory: Path) -> None:
        if config.model.warm_start:
            logger.warning("model.warm_start is ignored, because it may have seen later rows.")
        self._options, self._work_directory = options, work_directory
        self._client = options.cluster and Client(options.cluster, CLUSTER_TIMEOUT_SECONDS)
        self._dataset, data = _open_dataset(config.data, options.group_columns, work_directory)
        model, training = replace(config.model, warm_start=None), config.training
        self._config = replace(
            config, data=data, model=model, training=replace(training, deadline=None)
        )
        counts = options.cutoff_count, options.cutoff_step
        self._origins = choose_origins(self._dataset, data.horizon, options.cutoffs, *counts)
        ids, manifest = self._dataset.list_series_ids(), self._dataset.manifest
        self._series_indices = dict(zip(ids, range(len(ids)), strict=True))
        self._group_indices = list(map(manifest.config.static_columns.index, options.group_columns))
        self._scoreboard = Scoreboard(ids, data.horizon, bool(options.group_columns))
        self._nominal_coverage = 0.0

    def _train_model(self, origin: int) -> DataConfig:
        """Return the keys with which the model forecasts from origin."""
        directory, data = self._work_directory / f"origin{origin}", self._config.data
        cutoff, location = format_cutoff(self._dataset, origin), str(directory / "dataset")
        logger.info("Training on the rows up to %s.", cutoff)
        dataset = truncate_dataset(self._dataset, origin, data, location)
        config = replace(self._config, data=replace(data, path=f"{location}@{dataset.digest}"))
        worker_count = self._options.worker_count
        try:
            if self._client:
                train_on_cluster(
                    self._client, config, worker_count, f"backtest-{cutoff}", directory
                )
            else:
                train_in_process(config, worker_count, directory)
        except InputError as error:
            raise InputError(f"at the cutoff {cutoff}: {error}") from error
        return config.data

    def _choose_process_count(self) -> int:
        """A PyTorch model and a cluster have their own processes."""
        if self._client or self._config.model.factory:
            return 1
        size = TRAINING_BYTES_PER_PARAMETER * self._config.model.parameters
        return max(min(get_thread_count(), get_available_memory() // size), 1)

    def _score_forecasts(self, origin: int, data: DataConfig) -> Iterator[pa.Table]:
        """Yield the forecast rows of one cutoff, and add their errors to the scoreboard."""
        directory, whole = self._work_directory / f"origin{origin}", self._dataset
        model, cutoff = (
            load_forecaster(str(directory / "model"), True),
            format_cutoff(whole, origin),
        )
        assert data.path is not None
        inputs = open_prediction_inputs(model, data.path, data, frozenset(), (), str(directory))
        columns, architecture = (
            ForecastColumns(model.description, inputs),
            model.description.architecture,
        )
        features, levels = architecture.features, architecture.quantiles
        self._nominal_coverage = levels[-1] - levels[0]

        def score_forecasts(forecasts: Forecasts) -> tuple[pa.Table, BatchScores]:
            windows, is_open = forecasts.windows, forecasts.dates.is_open
            series = np.array([self._series_indices[name] for name in windows.ids])
            steps = windows.origins[:, None] + np.arange(features.horizon)
            times = inputs.dataset.manifest.frequency.compute_times(steps)
            indices = whole.manifest.frequency.compute_indices(times)
            actuals = read_actuals(whole, series, indices)
            actuals[~is_open | (indices < origin)] = np.nan
            naive = forecast_seasonal_naive(
                windows.history, features.season_length, features.horizon
            )
            naive[windows.is_closed] = 0  # The context has no targets of closed time steps.
            values = {"mean": forecasts.means, "naive": naive}
            for name, index in (("lower", 0), ("median", levels.index(0.5)), ("upper", -1)):
                values[name] = forecasts.quantiles[:, :, index]
            table = columns.create_series_table(forecasts)
            table = table.add_column(0, "cutoff", pa.repeat(cutoff, len(table)))
            table = table.append_column("seasonal_naive", pa.array(naive[is_open]))
            table = table.append_column("actual", pa.array(actuals[is_open], from_pandas=True))
            return table, score_batch(series, self._read_labels(series), indices, actuals, values)

        # The history has no covariates for a series that ends within the horizon.
        predictor = Predictor(model, inputs.dataset, requires_covariates=False)
        with predictor.map_forecasts(score_forecasts) as results:
            for table, scores in results:
                self._scoreboard.add_scores(cutoff, scores)
                yield table

    def _read_labels(self, series: np.ndarray) -> list[str]:
        locations = (divmod(index, PANEL_SIZE) for index in series.tolist())
        rows = (self._dataset.read_panel(i).header.static_values[row] for i, row in locations)
        return [" / ".join(row[index] for index in self._group_indices) for row in rows]

    def iterate_forecasts(self) -> Iterator[pa.Table]:
        with map_in_processes(
            self._train_model, self._origins, self._choose_process_count()
        ) as results:
            configs = list(results)
        for origin, data in zip(self._origins, configs, strict=True):
            yield from self._score_forecasts(origin, data)

    def create_metrics(self) -> pa.Table:
        metrics = self._scoreboard.create_table()
        if self._nominal_coverage:
            return metrics
        index = metrics.column_names.index("coverage")  # A point forecast has no interval.
        return metrics.set_column(index, "coverage", pa.nulls(len(metrics), pa.float64()))

    def write_results(self, metrics: pa.Table, directory: Path) -> None:
        keys = escape_formulas(metrics["key"].combine_chunks())[0]
        output = OutputFile(directory / METRICS_FILE)
        output.write_tables(
            metrics.schema, [output.encode_table(metrics.set_column(1, "key", keys))]
        )
        frequency = self._dataset.manifest.frequency
        page = render_report(metrics, self._scoreboard, frequency, self._nominal_coverage)
        write_atomically(directory / REPORT_FILE, page.encode())


def run_backtest(
    config: JobConfig, options: BacktestOptions, output_directory: Path | None
) -> pa.Table:
    """Return the metrics. With output_directory, also write them, the forecasts and the page."""
    if output_directory and output_directory.exists() and not output_directory.is_dir():
        raise InputError(f"--output-dir {output_directory} is not a directory")
    with tempfile.TemporaryDirectory(prefix="gradcode-backtest-") as work_directory:
        backtest = Backtest(config, options, Path(work_directory))
        tables, path = backtest.iterate_forecasts(), Path(work_directory, FORECASTS_FILE)
        first_table = next(tables)
        OutputFile(path).write_tables(first_table.schema, chain([first_table], tables))
        if not len(metrics := backtest.create_metrics()):
            raise InputError("no series that began by a cutoff has a target in its horizon")
        if output_directory is not None:
            create_output_directory(output_directory)
            with (
                path.open("rb") as source,
                open_atomically(output_directory / FORECASTS_FILE) as file,
            ):
                shutil.copyfileobj(source, file)
            backtest.write_results(metrics, output_directory)
    return metrics
