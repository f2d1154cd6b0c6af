"""Validation forecasts for the plot in a run's report."""

import heapq
import math
from typing import Any

import numpy as np

from gradcode.schema.job import JobSpec
from gradcode.schema.task import BlobReader, FloatArray
from gradcode.tasks.forecaster.task import ForecastTask


def get_validation_examples(
    spec: JobSpec, read_blob: BlobReader, weights: FloatArray, count: int
) -> list[dict[str, Any]]:
    """Return the count series with the largest validation volume; [] for a PyTorch task.

    "dates" and "actual" cover the history and the horizon. "median", "lower" and "upper" cover
    the horizon only, which begins at dates[forecast_start].
    """
    if spec.config.model.factory is not None:
        return []
    task = ForecastTask(spec, read_blob)
    features, quantiles = task.features, task.network.architecture.quantiles
    offsets = np.arange(-features.context_length, features.horizon)
    candidates = (
        (volume, windows, index, forecasts[index])
        for window_index, windows, forecasts in task.iterate_validation_forecasts(weights)
        if window_index == 0
        for index, volume in enumerate(np.nansum(np.abs(windows.targets), axis=1).tolist())
    )
    return [
        {
            "series": windows.ids[index],
            "dates": features.frequency.format_indices(windows.origins[index] + offsets),
            "actual": [
                None if math.isnan(value) else value
                for value in windows.history[index].tolist() + windows.targets[index].tolist()
            ],
            "forecast_start": features.context_length,
            "median": forecast[:, quantiles.index(0.5)].tolist(),
            "lower": forecast[:, 0].tolist(),
            "upper": forecast[:, -1].tolist(),
        }
        for _, windows, index, forecast in heapq.nlargest(count, candidates, key=lambda c: c[0])
    ]
