"""What a PyTorch model factory receives and returns. Users import it from gradcode.torch."""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from msgspec.structs import replace

from gradcode.dataset.reader import Dataset
from gradcode.dataset.windows import WindowReader
from gradcode.tasks.forecaster.features import FeatureSpec, ForecastBatch

Loss = Callable[[Any, Any], torch.Tensor]
WINDOW_INPUTS = ("past", "observed", "features", "series")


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


class StepLoss(torch.nn.Module):
    """A loss that takes the whole batch and calls the model itself, as a library's step does."""

    def configure_optimizer(self, steps: int) -> tuple[Any, list[tuple[Any, int]]]:
        """Return an optimizer or None, and each scheduler with the steps between its calls."""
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


class WindowDataset:
    """The windows of a history, each scaled by the mean and the deviation of its own past."""

    def __init__(
        self, dataset: Dataset | None, features: FeatureSpec, inputs: Sequence[str]
    ) -> None:
        self._dataset, self.features, self.inputs = dataset, features, tuple(inputs)
        self.context_length, self.feature_count = features.context_length, features.feature_count

    @property
    def reader(self) -> WindowReader:
        if self._dataset is None:
            raise ValueError("an exported model has no training history")
        return WindowReader(self._dataset, self.context_length, self.features.horizon)

    def build_tensors(self, batch: ForecastBatch) -> list[torch.Tensor]:
        """Return [*inputs, targets]."""
        length = self.context_length
        arrays: dict[str, np.ndarray] = {
            "past": batch.features[:, :length],
            "observed": 1 - batch.features[:, length : 2 * length],
            "features": batch.features,
            "series": batch.series,
        }
        targets = np.where(batch.has_target, batch.targets, np.float32("nan"))
        selected = [*(arrays[name] for name in self.inputs), targets]
        return [torch.from_numpy(array.copy()) for array in selected]


class History:
    """The job's data.path. A factory receives it if it has a parameter named history."""

    def __init__(self, dataset: Dataset | None, features: FeatureSpec, series_count: int) -> None:
        self._dataset, self._features = dataset, features
        self.horizon = features.horizon
        self.season_length = features.season_length
        self.series_count = series_count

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
        return WindowDataset(self._dataset, features, inputs)

    def create_embedding(self, width: int) -> SeriesEmbedding:
        """Return an embedding table for the "series" input."""
        return SeriesEmbedding(self.series_count, width)
