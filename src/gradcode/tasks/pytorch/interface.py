"""What a PyTorch model factory receives and returns. Users import it from gradcode.torch."""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from msgspec.structs import asdict, replace

from gradcode.dataset.reader import Dataset
from gradcode.dataset.windows import WindowReader, Windows
from gradcode.schema.job_rules import JobRules
from gradcode.tasks.forecaster.features import FeatureSpec, ForecastBatch, build_batch
from gradcode.tasks.pytorch.covariates import (
    create_time_series_dataset,
    encode_static_covariates,
    encode_temporal_covariates,
    list_static_names,
    list_temporal_indices,
    list_temporal_names,
)

Loss = Callable[[Any, Any], torch.Tensor]
WINDOW_INPUTS: tuple[str, ...] = ("past", "observed", "features", "series")
WINDOW_INPUTS += ("future_covariates", "past_covariates", "static_covariates")


class Training(NamedTuple):
    """The result of a factory; a plain tuple of the first three or more fields also works.

    The mean loss of a batch (*inputs, targets) is loss(model(*inputs), targets), and that of a
    dictionary is loss(model(**batch), batch).
    """

    model: torch.nn.Module
    loss: Loss | None  # None: the model takes the whole batch and returns the loss.
    dataset: Any  # A map-style dataset or a DataLoader, as is validation.
    validation: Any = None
    # For a WindowDataset: turns the model's outputs into a point forecast, [sample, horizon], or
    # with quantiles into [sample, horizon, quantile].
    forecast: Callable[[Any], torch.Tensor] | None = None
    collate_fn: Callable[[list[Any]], Any] | None = None
    optimizer: torch.optim.Optimizer | None = None  # None: the job's training.* keys apply.
    scheduler: torch.optim.lr_scheduler.LRScheduler | None = None  # Advanced once a step.
    quantiles: Sequence[float] | None = None  # Increasing, with 0.5.
    # Takes the model's outputs and the batch, and returns the number that divides the batch's loss.
    # A step then has the mean of its shards' gradients, weighted by these counts.
    count_targets: Callable[[Any, Any], Any] | None = None


class StepLoss(torch.nn.Module):
    """A loss that takes the whole batch and calls the model itself, as a library's step does."""

    def configure_optimizer(self, steps: int) -> tuple[Any, list[tuple[Any, int]]]:
        """Return an optimizer or None, and each scheduler with the steps between its calls."""
        raise NotImplementedError

    def advance_scheduler(self, scheduler: Any, period: int, step_count: int) -> None:
        """Call scheduler if it is due after step_count steps. It may read that in the model."""
        raise NotImplementedError


def mask_loss(loss: Loss) -> Loss:
    """Return the mean of an elementwise loss, in which a NaN target contributes zero."""

    def compute_masked_loss(outputs: Any, targets: torch.Tensor) -> torch.Tensor:
        losses = loss(outputs, targets.nan_to_num())
        if losses.shape != targets.shape:
            raise ValueError(
                f"mask_loss needs one loss per target, shape {list(targets.shape)}, but got shape "
                f"{list(losses.shape)}; pass reduction='none'"
            )
        is_absent = targets.isnan()
        if (is_absent & ~losses.isfinite()).any():
            # The loss is singular at a target of 0, where masking would leave a gradient of 0 / 0.
            present = targets[~is_absent]
            losses = loss(outputs, targets.nan_to_num(present[0].item() if len(present) else 1))
        return losses.masked_fill(is_absent, 0).mean()

    return compute_masked_loss


class SeriesEmbedding(torch.nn.Embedding):
    """One row per series. A warm start matches rows by series id; an unknown series gets zeros."""

    def forward(self, input: torch.Tensor) -> torch.Tensor:
        return super().forward(input.clamp(min=0)) * (input >= 0).unsqueeze(-1)


class WindowBatch(ForecastBatch, frozen=True, kw_only=True):
    windows: Windows
    feature_spec: FeatureSpec


class _ColumnNames:
    """The names along the last axis of each input of covariates."""

    def __init__(self, features: FeatureSpec) -> None:
        self.future_columns = list_temporal_names(features, is_past=False)
        self.past_columns = list_temporal_names(features, is_past=True)
        self.static_columns = list_static_names(features.static_covariates)


class WindowDataset(_ColumnNames):
    """The windows of a history, each scaled by the mean and the deviation of its own past."""

    def __init__(
        self,
        dataset: Dataset | None,
        features: FeatureSpec,
        inputs: Sequence[str],
        clips_constants: bool,
    ) -> None:
        super().__init__(features)
        self._dataset, self.features, self.inputs = dataset, features, tuple(inputs)
        self._clips_constants = clips_constants
        self.context_length, self.feature_count = features.context_length, features.feature_count

    @property
    def reader(self) -> WindowReader:
        if self._dataset is None:
            raise ValueError("an exported model has no training history")
        return WindowReader(self._dataset, self.context_length, self.features.horizon)

    def build_batch(self, windows: Windows, features: FeatureSpec | None = None) -> WindowBatch:
        batch = build_batch(features := features or self.features, windows)
        return WindowBatch(**asdict(batch), windows=windows, feature_spec=features)

    def _build_input(self, name: str, batch: WindowBatch) -> np.ndarray:
        features, length = batch.feature_spec, self.context_length
        if name == "static_covariates":
            return encode_static_covariates(
                features.static_covariates, batch.windows, self._clips_constants
            )
        if name in ("future_covariates", "past_covariates"):
            values = encode_temporal_covariates(
                features.future_covariates, batch.windows, self._clips_constants
            )
            is_past = name == "past_covariates"
            return values[
                :, : length if is_past else None, list_temporal_indices(features, is_past)
            ]
        if name == "observed":
            return 1 - batch.features[:, length : 2 * length]
        arrays = {"past": batch.features[:, :length], "features": batch.features}
        return arrays.get(name, batch.series)

    def build_tensors(self, batch: WindowBatch) -> list[torch.Tensor]:
        """Return [*inputs, targets]."""
        targets = np.where(batch.has_target, batch.targets, np.float32("nan"))
        selected = [*(self._build_input(name, batch) for name in self.inputs), targets]
        return [torch.from_numpy(array.copy()) for array in selected]

    def create_time_series_dataset(self, add_relative_time_idx: bool = False) -> Any:
        """Return the argument of from_dataset for a model of pytorch-forecasting."""
        return create_time_series_dataset(self.features, add_relative_time_idx)


class History(_ColumnNames):
    """The job's data.path. A factory receives it if it has a parameter named history."""

    def __init__(self, dataset: Dataset | None, features: FeatureSpec, series_count: int) -> None:
        super().__init__(features)
        self._dataset, self._features = dataset, features
        self.horizon = features.horizon
        self.season_length = features.season_length
        self.series_count = series_count
        self.rules = JobRules()  # call_factory sets those of the job.

    def create_windows(
        self, context_length: int | None = None, inputs: Sequence[str] = ("past",)
    ) -> WindowDataset:
        """Return a dataset whose samples are the named inputs, then the next horizon targets."""
        features = self._features
        if isinstance(inputs, str) or not inputs or not set(inputs) <= set(WINDOW_INPUTS):
            raise ValueError(f"inputs = {inputs!r} is not a list of names from {WINDOW_INPUTS}")
        if context_length is not None:
            # Seasonal naive needs one season, and the future covariates one earlier horizon.
            minimum = max(self.season_length, self.horizon if features.future_covariates else 1)
            if context_length < minimum:
                raise ValueError(f"context_length = {context_length} is below {minimum}")
            features = replace(features, context_length=context_length)
        return WindowDataset(self._dataset, features, inputs, self.rules.clips_constant_covariates)

    def create_embedding(self, width: int) -> SeriesEmbedding:
        """Return an embedding table for the "series" input."""
        return SeriesEmbedding(self.series_count, width)
