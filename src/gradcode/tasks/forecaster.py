"""The built-in task: a quantile forecaster trained on windows of a prepared dataset."""

from collections.abc import Iterator
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gradcode.common.hashing import compute_digest
from gradcode.data.blobs import read_chunks
from gradcode.data.dataset import FORMAT_VERSION, Dataset
from gradcode.data.sources import merge_dataset_config
from gradcode.data.windows import WindowReader, Windows, merge_windows
from gradcode.schema.job import JobSpec
from gradcode.schema.task import BlobReader, FloatArray, GradientPart
from gradcode.tasks.forecast_features import ForecastBatch, build_batch
from gradcode.tasks.forecast_inputs import read_manifest
from gradcode.tasks.forecast_model import (
    ForecastModel,
    ModelDescription,
    forecast_windows,
    save_model,
)
from gradcode.tasks.forecast_network import Network
from gradcode.tasks.forecast_reference import add_reference_gradient


def forecast_seasonal_naive(history: FloatArray, season_length: int, horizon: int) -> FloatArray:
    """Repeat the last season. An absent value is taken from the latest season that has it, else
    from the latest value of the history, else is 0."""
    last_season = np.full((len(history), season_length), np.nan, np.float32)
    for stop in range(history.shape[1], season_length - 1, -season_length):
        np.copyto(last_season, history[:, stop - season_length : stop], where=np.isnan(last_season))
    latest = history[np.arange(len(history)), -1 - np.isnan(history[:, ::-1]).argmin(axis=1)]
    np.copyto(last_season, np.nan_to_num(latest)[:, None], where=np.isnan(last_season))
    return last_season[:, np.arange(horizon) % season_length]


class ForecastTask:
    """Implements tasks.base.Task."""

    def __init__(self, spec: JobSpec, read_blob: BlobReader) -> None:
        self._spec, self._read_blob = spec, read_blob
        self._manifest = read_manifest(spec.inputs, read_blob)
        self.features = self._manifest.architecture.features
        self.network = Network(self._manifest.architecture)
        self.dataset = Dataset(self._manifest.dataset, read_blob)
        self._reader = WindowReader(
            self.dataset, self.features.context_length, self.features.horizon
        )

    def create_weights(self) -> FloatArray:
        if chunks := self._manifest.initial_weights:
            return np.frombuffer(read_chunks(self._read_blob, chunks), np.float32).copy()
        return self.network.create_weights(self._spec.config.seed)

    def load_batch(self, version: int, shard: int) -> ForecastBatch:
        return build_batch(self.features, self._reader.sample_batch(self._spec, version, shard))

    def compute_gradient(
        self, weights: FloatArray, batch: ForecastBatch, gradient: FloatArray
    ) -> float:
        batch_size, precision = self._spec.config.training.batch_size, self._spec.precision
        return self.network.compute_gradient(weights, batch, gradient, batch_size, precision)

    def compute_gradient_parts(
        self, weights: FloatArray, batch: ForecastBatch
    ) -> tuple[list[GradientPart], float]:
        batch_size, precision = self._spec.config.training.batch_size, self._spec.precision
        return self.network.compute_gradient_parts(weights, batch, batch_size, precision)

    def add_reference_gradient(
        self, weights: FloatArray, batch: ForecastBatch, gradient: NDArray[np.float64]
    ) -> None:
        batch_size = self._spec.config.training.batch_size
        add_reference_gradient(self.network, weights, batch, gradient, batch_size)

    def iterate_validation_forecasts(
        self, weights: FloatArray
    ) -> Iterator[tuple[Windows, FloatArray]]:
        """Yield validation windows with their forecasts, as [sample, horizon, quantile]."""
        has_negative_target = self.dataset.manifest.has_negative_target
        for windows in merge_windows(self._reader.iterate_validation_windows()):
            yield windows, forecast_windows(self.network, weights, windows, has_negative_target)

    def evaluate(self, weights: FloatArray) -> dict[str, float]:
        """Return the WAPE of the median and of seasonal naive, and the outer quantiles' coverage.

        If every validation target is zero, the errors are divided by the number of targets.
        """
        median_index = self.network.architecture.quantiles.index(0.5)
        totals = np.zeros(5)
        for windows, forecasts in self.iterate_validation_forecasts(weights):
            targets, features = windows.targets, self.features
            naive = forecast_seasonal_naive(
                windows.history, features.season_length, features.horizon
            )
            is_covered = (forecasts[:, :, 0] <= targets) & (targets <= forecasts[:, :, -1])
            is_present = ~np.isnan(targets)
            terms = [forecasts[:, :, median_index] - targets, naive - targets, targets]
            terms += [is_covered, is_present]
            totals += [np.abs(term[is_present]).sum(dtype=np.float64) for term in terms]
        error, naive_error, volume, covered_count, target_count = totals.tolist()
        target_count = max(target_count, 1)
        return {
            "validation_wape": error / (volume or target_count),
            "seasonal_naive_wape": naive_error / (volume or target_count),
            "validation_coverage": covered_count / target_count,
        }

    def export(self, weights: FloatArray, output_directory: Path) -> None:
        config = self._spec.config
        description = ModelDescription(
            FORMAT_VERSION,
            config.model.parameters,
            self.network.architecture,
            replace(merge_dataset_config(self.dataset, config.data), path=None),
            self.dataset.manifest.has_negative_target,
            compute_digest(weights.data),
            self.dataset.list_series_ids(),
        )
        save_model(ForecastModel(description, self.network, weights), str(output_directory))
