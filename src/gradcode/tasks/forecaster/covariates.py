"""Joins the covariates that a job or a forecast declares, and refuses ambiguous ones."""

import math
from pathlib import Path
from typing import Any

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from gradcode.dataset.covariate_join import CovariateJoin, JoinedColumn, JoinedDataset
from gradcode.dataset.covariates import compute_moments, fit_numeric_covariate
from gradcode.dataset.reader import Dataset, Panel
from gradcode.dataset.windows import WindowReader, Windows
from gradcode.errors import InputError
from gradcode.ingest.sources import merge_covariate_config
from gradcode.schema.config import DataConfig
from gradcode.schema.task import FloatArray
from gradcode.stores.blobs import open_blob_reader
from gradcode.tasks.forecaster.features import FeatureSpec

MAX_GAP_FRACTION = 0.05  # Of a table's targets.
MAX_SERIES_GAP_FRACTION = 0.5  # Of one context.
MAX_CLOSED_ACTIVITY = 0.2  # The share of nonzero targets in a closure, over that outside it.
SAMPLE_PANEL_COUNT = 16
SAMPLE_LENGTH = 1024  # Time steps of each panel, if there are at least SAMPLE_PANEL_COUNT.


def _find_trained_substeps(trained: FeatureSpec | None, name: str) -> bool | None:
    """Return ColumnRules.had_substeps."""
    columns = trained.covariate_join.columns if trained and trained.covariate_join else ()
    sources = [source for column in columns if column.name == name for source in column.sources]
    flags = {source.substep_count > 1 for source in sources if source.parts}
    return flags.pop() if len(flags) == 1 else None


def create_join(
    config: DataConfig,
    dataset: Dataset,
    season_length: int,
    location: str,
    trained: FeatureSpec | None = None,
) -> CovariateJoin:
    """Write the tables of config to location. trained describes the model of a forecast."""
    names, past_names, sources = config.covariate_columns, config.past_columns or (), {}
    if config.open_column in past_names:
        raise InputError(f"data.open_column = {config.open_column!r} is in data.past_columns")
    defaults: dict[str, Any] = dict.fromkeys(past_names, "previous")
    defaults |= config.future_defaults or {}
    for name, default in defaults.items():
        if name not in names:
            raise InputError(
                f"data.future_defaults has {name!r}, which is neither in data.future_columns nor "
                "data.past_columns, and is not data.open_column"
            )
        if default != "previous" and not math.fabs(default) < 1e30:
            raise InputError(f"data.future_defaults has {name} = {default}, which is not finite")
    if config.covariate_paths:
        from gradcode.ingest.covariate_tables import write_covariate_tables
        from gradcode.ingest.covariate_times import ColumnRules

        rules = {
            name: ColumnRules(
                defaults.get(name),
                is_open_column=name == config.open_column,
                had_substeps=_find_trained_substeps(trained, name),
            )
            for name in names
        }
        sources = write_covariate_tables(config, dataset, rules, location, trained is None)
    columns = [JoinedColumn(n, defaults.get(n), tuple(sources.get(n, ()))) for n in names]
    for column in columns:
        if not column.sources and column.name not in dataset.manifest.config.future_columns:
            raise InputError(
                f"neither the dataset nor a table of data.covariate_paths has {column.name!r}"
            )
    open_index = names.index(config.open_column) if config.open_column else None
    return CovariateJoin(
        tuple(columns), season_length, open_index, tuple(sorted(map(names.index, set(past_names))))
    )


def describe_gap_remedy(name: str) -> str:
    return (
        "add a table with those values to data.covariate_paths, or give data.future_defaults an "
        f'entry for {name!r}: a number or "previous"'
    )


def check_forecast_windows(dataset: JoinedDataset, windows: Windows) -> None:
    """Refuse a series whose level the covariates leave unknown. windows has its gaps unfilled."""
    length, is_nonzero = windows.history.shape[1], np.abs(windows.history) > 0
    is_current = windows.origins > dataset.manifest.end - windows.targets.shape[1]
    for index, column in enumerate(dataset.join.columns):
        context, horizon = np.hsplit(windows.covariates[:, index], [length])
        if column.default is None:
            counts = (np.isnan(context) & is_nonzero).sum(axis=1) * is_current
            if counts.max() > MAX_SERIES_GAP_FRACTION * length:
                raise InputError(
                    f"series {windows.ids[counts.argmax()]!r} has no {column.name!r} for "
                    f"{counts.max()} of its last {length} time steps; "
                    + describe_gap_remedy(column.name)
                )
        if (value := column.closure_value) is not None:
            has_open_step = [(np.abs(part - value) > 0).any(axis=1) for part in (context, horizon)]
            reopens = (context == value).any(axis=1) & ~has_open_step[0] & has_open_step[1]
            if (reopens := reopens & is_current).any():
                raise InputError(
                    f"most targets are zero where {column.name!r} is {value:g}, as it is in the "
                    f"whole context of series {windows.ids[reopens.argmax()]!r}, but not in its "
                    "horizon; set data.open_column to a column that is 0 while a series is "
                    'closed, or to "" if this is no closure'
                )


def _sample_time_steps(dataset: JoinedDataset, stride: int) -> FloatArray:
    """Return [channel, step]: the newest time steps with a target, of every stride-th panel."""
    length = SAMPLE_LENGTH * max(SAMPLE_PANEL_COUNT // dataset.panel_count, 1)

    def read_steps(panel: Panel) -> FloatArray:
        stop = int(panel.ends.max())
        start = max(int(panel.starts.min()), stop - length)
        values = dataset.read_values(panel, slice(None), start, stop)
        return values[:, ~np.isnan(values[0])]

    return np.concatenate(list(dataset.map_panels(read_steps, stride)), axis=1)


def _check_gaps(name: str, values: FloatArray) -> None:
    """The gaps of a column with one value may stand for its other one, however few they are."""
    known = values[~np.isnan(values)]
    if len(known) == len(values):
        return
    fraction = 1 - len(known) / len(values)
    is_constant = len(known) > 0 and known.min() == known.max()
    if fraction > MAX_GAP_FRACTION or is_constant:
        others = f", and is {known[0]:g} in all others" if is_constant else ""
        raise InputError(
            f"{name!r} has no value in {100 * fraction:.3g}% of the time steps{others}; "
            + describe_gap_remedy(name)
        )


def _list_flag_values(values: FloatArray) -> list[float]:
    """Return the distinct values in increasing order if there are two, and otherwise none."""
    levels = [float(reduce(values, initial=np.nan)) for reduce in (np.fmin.reduce, np.fmax.reduce)]
    if not levels[0] < levels[1] or ((levels[0] < values) & (values < levels[1])).any():
        return []
    return levels


def _find_closure_value(
    levels: list[float], values: FloatArray, targets: FloatArray
) -> float | None:
    activities = [float(np.mean(targets[values == level] != 0)) for level in levels]
    is_closure = min(activities) < MAX_CLOSED_ACTIVITY * max(activities)
    return levels[np.argmin(activities)] if is_closure else None


def join_job_covariates(
    config: DataConfig, dataset: Dataset, features: FeatureSpec, work_directory: Path
) -> tuple[Dataset, FeatureSpec]:
    """Return dataset with the covariates that config declares, and features with their encoding."""
    config = merge_covariate_config(dataset, config)
    location = str(work_directory.resolve())
    join = create_join(config, dataset, features.season_length, location)
    if not join.columns:
        return dataset, features
    stride = -(-dataset.panel_count // SAMPLE_PANEL_COUNT)
    joined = JoinedDataset(dataset, join, open_blob_reader(location))
    targets, *channels = _sample_time_steps(joined, stride)
    is_open = slice(None) if join.open_index is None else channels[join.open_index] != 0
    columns, covariates = list(join.columns), list(joined.manifest.future_covariates)
    for index, (column, values) in enumerate(zip(join.columns, channels, strict=True)):
        if column.default is None:
            _check_gaps(column.name, values if index == join.open_index else values[is_open])
        if column.default is not None or column.sources:
            moments = compute_moments(values[None])[:, 0].tolist()
            covariates[index] = fit_numeric_covariate(column.name, moments)
        if levels := _list_flag_values(values):
            # Standardized, a rare flag is the network's largest input, and distorts other days.
            covariates[index] = replace(covariates[index], deviation=levels[1] - levels[0])
        if levels and config.open_column is UNSET and index not in join.past_indices:
            closure_value = _find_closure_value(levels, values, targets)
            columns[index] = replace(column, closure_value=closure_value)
    join = replace(join, columns=tuple(columns))
    joined = JoinedDataset(dataset, join, open_blob_reader(location))
    reader = WindowReader(joined, features.context_length, features.horizon)
    for windows in reader.iterate_unfilled_forecast_windows(stride):
        check_forecast_windows(joined, windows)
    return joined, replace(features, future_covariates=tuple(covariates), covariate_join=join)
