"""The weight of each training window in the loss, from data.weight_column."""

import math

import numpy as np
from msgspec.structs import replace

from gradcode.dataset.covariates import ABSENT_MARKERS, parse_number
from gradcode.dataset.reader import Dataset, Panel
from gradcode.dataset.windows import WindowReader, Windows
from gradcode.errors import InputError
from gradcode.schema.config import DataConfig
from gradcode.tasks.forecaster.features import FeatureSpec, ForecastBatch, LossWeights

MAX_WEIGHT = 100.0  # Times the mean. Keeps one window from dominating the gradient.
SAMPLE_PANEL_COUNT = 128


def _measure_volumes(windows: Windows) -> np.ndarray:
    """Return the mean magnitude of each context. Unlike sum, cumsum has one order everywhere."""
    sums = np.fmax(np.abs(windows.history), 0).cumsum(axis=1, dtype=np.float64)[:, -1]
    return np.asarray(sums / np.maximum((~np.isnan(windows.history)).sum(axis=1), 1))


def _list_static_weights(dataset: Dataset, name: str, column: int) -> list[float]:
    def parse_weights(panel: Panel) -> list[float]:
        weights = []
        for series_id, values in zip(panel.header.ids, panel.header.static_values, strict=True):
            if (text := values[column]).lower() in ABSENT_MARKERS:
                continue
            if (weight := parse_number(text)) is None or weight < 0:
                raise InputError(
                    f"series {series_id!r} has {text!r} in data.weight_column = {name!r}, which is "
                    "not a number of at least 0"
                )
            weights.append(weight)
        return weights

    return [weight for weights in dataset.map_panels(parse_weights) for weight in weights]


def fit_loss_weights(
    config: DataConfig, dataset: Dataset, features: FeatureSpec
) -> LossWeights | None:
    if not (name := config.weight_column):
        return None
    stored, column = dataset.manifest.config, None
    if name in stored.static_columns:
        weights = _list_static_weights(dataset, name, column := stored.static_columns.index(name))
    elif name == stored.target_column:
        reader = WindowReader(dataset, features.context_length, features.horizon)
        parts = reader.iterate_forecast_windows(-(-dataset.panel_count // SAMPLE_PANEL_COUNT))
        weights = np.concatenate(list(map(_measure_volumes, parts))).tolist()
    else:
        raise InputError(
            f"the dataset was prepared without data.weight_column = {name!r}; prepare it again, or "
            f"name its target {stored.target_column!r} or one of {list(stored.static_columns)}"
        )
    if not any(weights):
        raise InputError(f"data.weight_column = {name!r} has no value above 0")
    return LossWeights(column, math.fsum(weights) / len(weights))


def apply_loss_weights(
    loss_weights: LossWeights | None, windows: Windows, batch: ForecastBatch
) -> ForecastBatch:
    """Multiply batch.has_target by each window's weight. An absent weight is the mean."""
    if loss_weights is None:
        return batch
    if (column := loss_weights.static_column) is None:
        values = _measure_volumes(windows)
    else:
        values = np.array([parse_number(row[column]) for row in windows.static_values], np.float64)
    weights = np.nan_to_num(values / loss_weights.mean, nan=1).clip(max=MAX_WEIGHT)
    return replace(batch, has_target=batch.has_target * weights.astype(np.float32)[:, None])
