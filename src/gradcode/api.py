"""The planner's commands as functions, with Arrow or pandas tables. See docs/python-api.md."""

import json
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet

from gradcode.backtest import runner as backtest_runner
from gradcode.backtest.runner import BacktestOptions
from gradcode.common.hash_seed import call_with_fixed_hash_seed
from gradcode.common.parallel import get_core_count, get_thread_count, set_thread_count
from gradcode.common.paths import parse_local_path
from gradcode.errors import InputError
from gradcode.job_file import load_job_config, load_job_settings
from gradcode.night.options import convert_night_options
from gradcode.night.runner import Night, NightResult
from gradcode.schema.config import JobConfig
from gradcode.tasks.forecast_model import is_torch_export
from gradcode.tasks.forecast_predict import PredictOptions, compute_forecasts, write_forecasts
from gradcode.tasks.prediction.output_files import OutputFile
from gradcode.tasks.registry import load_forecaster

# A path, a URL, or whatever pyarrow.table accepts, such as an Arrow table or a pandas DataFrame.
TableLike = Any


@contextmanager
def _use_all_cores() -> Iterator[None]:
    thread_count = get_thread_count()
    set_thread_count(get_core_count())
    try:
        yield
    finally:
        set_thread_count(thread_count)


def _store_table(table: TableLike, name: str, directory: str) -> str:
    """Return the location of table. One in memory becomes a file, whose name errors mention."""
    if isinstance(table, str | Path):
        return str(table)
    try:
        pyarrow.parquet.write_table(pa.table(table), path := f"{directory}/{name}.parquet")
    except (pa.ArrowException, TypeError, ValueError) as error:
        raise InputError(
            f"{name} is neither a path nor an Arrow or pandas table: {error}"
        ) from None
    return path


def _store_tables(tables: Sequence[TableLike], name: str, directory: str) -> list[str]:
    tables = tables if isinstance(tables, list | tuple) else [tables]
    return [_store_table(table, f"{name}-{index}", directory) for index, table in enumerate(tables)]


def _list_overrides(
    settings: Sequence[str], covariates: Sequence[TableLike] | None, directory: str
) -> list[str]:
    if isinstance(settings, str):
        raise InputError(f"settings = {settings!r} must be a list of KEY=VALUE strings")
    if covariates is None:
        return list(settings)
    paths = _store_tables(covariates, "covariates", directory)
    return [*settings, f"data.covariate_paths={json.dumps(paths, ensure_ascii=False)}"]


def _list_columns(columns: str | Sequence[str]) -> tuple[str, ...]:
    return (columns,) if isinstance(columns, str) else tuple(columns)


def _run_prediction(
    model: str, table: str, output: OutputFile | None, options: PredictOptions, runs_code: bool
) -> pa.Table | None:
    with _use_all_cores():
        forecaster = load_forecaster(model, runs_code)
        if output is None:
            return compute_forecasts(forecaster, table, options)
        write_forecasts(forecaster, table, output, options)
    return None


def run_night(
    job: str | Path | None,
    state_directory: str | Path,
    data: Sequence[TableLike] = (),
    *,
    cluster: str | Path | None = None,
    dataset: str | Path | None = None,
    settings: Sequence[str] = (),
    covariates: Sequence[TableLike] | None = None,
    group_by: str | Sequence[str] = (),
    **options: Any,
) -> NightResult:
    """Run `gradcode night`. options are the other fields of NightOptions."""
    options = {k: v.item() if isinstance(v, np.generic) else v for k, v in options.items()}
    with tempfile.TemporaryDirectory(prefix="gradcode-tables-") as directory:
        fields = {
            "job_file": None if job is None else Path(job),
            "state_directory": Path(state_directory),
            "cluster": None if cluster is None else Path(cluster),
            "dataset": None if dataset is None else str(dataset),
            "tables": _store_tables(data, "data", directory),
            "overrides": _list_overrides(settings, covariates, directory),
            "group_columns": _list_columns(group_by),
            "temporary_directory": directory,
        }
        if names := fields.keys() & options.keys():
            raise InputError(f"run_night has no option {min(names)}")
        return Night(convert_night_options(fields | options)).run_stages()


def _run_backtest(config: JobConfig, options: BacktestOptions, output: Path | None) -> pa.Table:
    with _use_all_cores():
        return backtest_runner.run_backtest(config, options, output)


def run_backtest(
    job: str | Path | None,
    data: TableLike | None = None,
    output_directory: str | Path | None = None,
    *,
    settings: Sequence[str] = (),
    covariates: Sequence[TableLike] | None = None,
    cutoffs: Sequence[object] = (),
    cutoff_count: int = BacktestOptions().cutoff_count,
    cutoff_step: int | None = None,
    group_by: str | Sequence[str] = (),
    cluster: str | Path | None = None,
    worker_count: int | None = None,
) -> pa.Table:
    """Return the metrics of `gradcode backtest`. A cutoff is a date, a time or its text."""
    if min(cutoff_count, 1 if cutoff_step is None else cutoff_step) < 1:
        raise InputError("cutoff_count and cutoff_step must be at least 1")
    if worker_count is not None and worker_count < 1:
        raise InputError(f"worker_count = {worker_count} must be at least 1")
    options = BacktestOptions(
        cutoffs=tuple(map(str, [cutoffs] if isinstance(cutoffs, str) else cutoffs)),
        cutoff_count=cutoff_count,
        cutoff_step=cutoff_step,
        group_columns=_list_columns(group_by),
        cluster=None if cluster is None else Path(cluster),
        worker_count=worker_count,
    )
    with tempfile.TemporaryDirectory(prefix="gradcode-tables-") as directory:
        overrides = _list_overrides(settings, covariates, directory)
        if data is not None:
            overrides.append(f"data.path={_store_table(data, 'data', directory)}")
        config = load_job_config(job, overrides)
        output = None if output_directory is None else parse_local_path(output_directory)
        run = partial(_run_backtest, config, options, output)
        return call_with_fixed_hash_seed(run) if config.model.factory else run()


def predict(
    model: str | Path,
    data: TableLike,
    output: str | Path | None = None,
    *,
    job: str | Path | None = None,
    settings: Sequence[str] = (),
    covariates: Sequence[TableLike] | None = None,
    group_by: str | Sequence[str] = (),
    include_ended: bool = False,
    fallback: bool = True,
    run_model_code: bool = False,
) -> pa.Table | None:
    """Return the forecasts of `gradcode predict`, or write them to output and return None."""
    output_file = None if output is None else OutputFile(output)
    with tempfile.TemporaryDirectory(prefix="gradcode-tables-") as directory:
        loaded = load_job_settings(job, _list_overrides(settings, covariates, directory))
        options = PredictOptions(
            loaded.config.data,
            loaded.explicit_keys,
            includes_ended=include_ended,
            replaces_flagged=fallback,
            group_columns=_list_columns(group_by),
        )
        table = _store_table(data, "data", directory)
        run = partial(_run_prediction, str(model), table, output_file, options, run_model_code)
        is_user_code = run_model_code and is_torch_export(str(model))
        return call_with_fixed_hash_seed(run) if is_user_code else run()
