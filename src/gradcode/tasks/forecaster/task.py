"""The built-in task: a quantile forecaster trained on windows of a prepared dataset."""

from collections.abc import Iterator
from copy import copy
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gradcode.common.hashing import compute_digest
from gradcode.dataset.covariate_join import join_dataset
from gradcode.dataset.reader import Dataset
from gradcode.dataset.windows import WindowReader, Windows
from gradcode.ingest.sources import create_export_config
from gradcode.schema.job import JobSpec
from gradcode.schema.task import BlobReader, FloatArray, GradientPart, WeightsCache
from gradcode.stores.blobs import read_chunks
from gradcode.tasks.forecast_model import (
    SERIES_CHECK_VERSION,
    ForecastModel,
    ModelDescription,
    choose_export_version,
    forecast_windows,
    save_model,
)
from gradcode.tasks.forecaster.branches import choose_jump_limit
from gradcode.tasks.forecaster.closures import add_earlier_evidence
from gradcode.tasks.forecaster.features import (
    ForecastBatch,
    build_batch,
    fill_sparse_covariates,
    forecast_seasonal_naive,
)
from gradcode.tasks.forecaster.inputs import PreviousModel, read_manifest
from gradcode.tasks.forecaster.loss_weights import apply_loss_weights
from gradcode.tasks.forecaster.network import WIDTH_MULTIPLE, Network
from gradcode.tasks.forecaster.reference import add_reference_gradient
from gradcode.tasks.validation import ForecastValidation

SEASONAL_NAIVE_WEIGHTS = np.arange(6) / 10  # The candidates. Those above 0.5 gain nothing.


class ForecastTask:
    """Implements tasks.base.Task."""

    def __init__(self, spec: JobSpec, read_blob: BlobReader) -> None:
        self._spec, self._read_blob = spec, read_blob
        self._manifest = read_manifest(spec.inputs, read_blob)
        self.features = self._manifest.architecture.features
        architecture, jump_limit = self._manifest.architecture, choose_jump_limit(spec)
        self.network = Network(
            architecture, jump_limit, spec.rules.has_rounding_floor, spec.rules.fuses_input_layer
        )
        self.dataset = join_dataset(
            Dataset(self._manifest.dataset, read_blob), self.features.covariate_join
        )
        self._previous_model: PreviousModel | None = None  # Set in the copy that scores it.
        self._reader = WindowReader(
            self.dataset, self.features.context_length, self.features.horizon
        )

    def create_weights(self) -> FloatArray:
        if chunks := self._manifest.initial_weights:
            return np.frombuffer(read_chunks(self._read_blob, chunks), np.float32).copy()
        return self.network.create_weights(self._spec.config.seed)

    def load_batch(self, version: int, shard: int) -> ForecastBatch:
        features, windows = self.features, self._reader.sample_batch(self._spec, version, shard)
        return apply_loss_weights(features.loss_weights, windows, build_batch(features, windows))

    def compute_gradient(
        self, weights: FloatArray, batch: ForecastBatch, gradient: FloatArray
    ) -> float:
        batch_size, precision = self._spec.batch_size, self._spec.precision
        return self.network.compute_gradient(weights, batch, gradient, batch_size, precision)

    def compute_gradient_parts(
        self, weights: FloatArray, batch: ForecastBatch, cache: WeightsCache | None = None
    ) -> tuple[list[GradientPart], float]:
        batch_size, precision = self._spec.batch_size, self._spec.precision
        return self.network.compute_gradient_parts(weights, batch, batch_size, precision, cache)

    def get_cancelled_term_rms(self) -> float:
        return self.network.cancellation_meter.max_term_rms

    def add_reference_gradient(
        self, weights: FloatArray, batch: ForecastBatch, gradient: NDArray[np.float64]
    ) -> None:
        batch_size, is_strict = self._spec.batch_size, self._spec.rules.selects_branches_in_float64
        add_reference_gradient(self.network, weights, batch, gradient, batch_size, is_strict)

    def iterate_validation_forecasts(
        self, weights: FloatArray
    ) -> Iterator[tuple[int, Windows, FloatArray]]:
        """Yield window indices, windows and their forecasts, as [sample, horizon, quantile]."""
        for index, windows in self._reader.iterate_validation_windows(self._spec.revision):
            yield index, windows, self._forecast_windows(weights, windows)

    def _forecast_windows(self, weights: FloatArray, windows: Windows) -> FloatArray:
        features = self.network.architecture.features
        is_signed, naive_weight = self.dataset.manifest.has_negative_target, 0.0
        if (previous := self._previous_model) is not None:
            is_signed, naive_weight = previous.has_negative_target, previous.seasonal_naive_weight
            if not features.hides_sparse_covariates:
                windows = fill_sparse_covariates(windows, features)
        windows = add_earlier_evidence(features, self.dataset, windows)
        return forecast_windows(self.network, weights, windows, is_signed, naive_weight)

    def evaluate(self, weights: FloatArray) -> dict[str, float]:
        """Return the WAPEs of the median and seasonal naive, and the outer quantiles' coverage."""
        levels = self.network.architecture.quantiles
        validation, covered_count, target_count = ForecastValidation(self.features), 0, 0
        for window_index, windows, forecasts in self.iterate_validation_forecasts(weights):
            targets = windows.targets
            validation.add_quantiles(window_index, windows, forecasts, levels)
            is_covered = (forecasts[:, :, 0] <= targets) & (targets <= forecasts[:, :, -1])
            covered_count += int(is_covered.sum())
            target_count += int((~np.isnan(targets)).sum())
        if not target_count:
            return {"validation_windows": 0.0}
        metrics = validation.compute_metrics(
            self._reader,
            lambda windows: self._forecast_windows(weights, windows),
            levels,
            self._spec.rules.checks_series and self._previous_model is None,
        )
        return metrics | {"validation_coverage": covered_count / target_count}

    def evaluate_previous_model(self) -> dict[str, float]:
        task = copy(self)  # It keeps self.features, so that both scores omit the same outliers.
        if (previous := self._manifest.previous_model) is not None:
            task.network = Network(replace(self.network.architecture, features=previous.features))
            task._previous_model = previous
        return task.evaluate(self.create_weights())

    def _fit_seasonal_naive_weight(self, weights: FloatArray) -> float:
        """Return the blend with the least validation error (journal/design/small-tables.md)."""
        features, errors = self.features, np.zeros(len(SEASONAL_NAIVE_WEIGHTS))
        # The gate judges the network alone, so from revision 4 nothing else is exported.
        if not self._spec.rules.blends_seasonal_naive or not features.has_seasonal_baseline:
            return 0.0
        if features.covariate_effects is not None:  # Seasonal naive would undo a part of them.
            return 0.0
        for _, windows, forecasts in self.iterate_validation_forecasts(weights):
            medians = forecasts[:, :, self.network.architecture.quantiles.index(0.5)]
            if not np.isfinite(medians).all():
                return 0.0
            naive = forecast_seasonal_naive(
                windows.history, features.season_length, features.horizon
            )
            blends = medians + SEASONAL_NAIVE_WEIGHTS[:, None, None] * (naive - medians)
            errors += np.nansum(np.abs(blends - windows.targets), axis=(1, 2))
        return float(SEASONAL_NAIVE_WEIGHTS[errors.argmin()])

    def run_trial_export(self, output_directory: Path) -> None:
        architecture, trial = self.network.architecture, copy(self)
        widths = {"width": WIDTH_MULTIPLE, "hidden_width": WIDTH_MULTIPLE, "block_count": 1}
        embedding_width = min(architecture.embedding_width, 1)
        trial.network = Network(replace(architecture, embedding_width=embedding_width, **widths))
        trial.export(trial.network.create_weights(0), output_directory)

    def export(self, weights: FloatArray, output_directory: Path) -> None:
        config, seasonal_naive_weight = self._spec.config, self._fit_seasonal_naive_weight(weights)
        description = ModelDescription(
            choose_export_version(self.features, seasonal_naive_weight),
            config.model.parameters,
            self.network.architecture,
            create_export_config(self.dataset, config.data),
            self.dataset.manifest.has_negative_target,
            compute_digest(weights.data),
            self.dataset.list_series_ids() if self.network.architecture.has_series_ids else [],
            seasonal_naive_weight or None,
        )
        if self._spec.rules.checks_series:
            version = max(description.format_version, SERIES_CHECK_VERSION)
            description = replace(description, format_version=version, series_check="replace")
        save_model(ForecastModel(description, self.network, weights), str(output_directory))
