"""What a PyTorch model factory receives and returns. See docs/pytorch.md."""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from msgspec.structs import replace

from gradcode.data.dataset import Dataset
from gradcode.data.windows import WindowReader, Windows
from gradcode.tasks.forecast_features import FeatureSpec, ForecastBatch, build_batch

__all__ = ["History", "SeriesEmbedding", "Training", "WindowDataset", "mask_loss"]

Loss = Callable[[Any, Any], torch.Tensor]
WINDOW_INPUTS = ("past", "observed", "features", "series")


class Training(NamedTuple):
    """The result of a factory; a plain tuple of the first three or more fields also works.

    A sample of a dataset is (*inputs, targets), and the mean loss of a batch is
    loss(model(*inputs), targets).
    """

    model: torch.nn.Module
    loss: Loss
    dataset: Any
    validation: Any = None
    # For a WindowDataset: turns the model's outputs into a point forecast, [sample, horizon].
    forecast: Callable[[Any], torch.Tensor] | None = None


def mask_loss(loss: Loss) -> Loss:
    """Return the mean of an elementwise loss, in which a NaN target contributes zero."""

    def compute_masked_loss(outputs: Any, targets: torch.Tensor) -> torch.Tensor:
        losses = loss(outputs, targets.nan_to_num())
        if losses.shape != targets.shape:
            raise ValueError(
                f"mask_loss needs one loss per target, shape {list(targets.shape)}, but got shape "
                f"{list(losses.shape)}; pass reduction='none'"
            )
        return losses.masked_fill(targets.isnan(), 0).mean()

    return compute_masked_loss


class SeriesEmbedding(torch.nn.Embedding):
    """One row per series. A warm start matches rows by series id; an unknown series gets zeros."""

    def forward(self, input: torch.Tensor) -> torch.Tensor:
        return super().forward(input.clamp(min=0)) * (input >= 0).unsqueeze(-1)


class WindowDataset:
    """The windows of a history, each scaled by the mean and the deviation of its own past."""

    def __init__(self, dataset: Dataset, features: FeatureSpec, inputs: Sequence[str]) -> None:
        self.features, self.inputs = features, tuple(inputs)
        self.context_length, self.feature_count = features.context_length, features.feature_count
        self.reader = WindowReader(dataset, features.context_length, features.horizon)

    def build_tensors(self, windows: Windows) -> tuple[list[torch.Tensor], ForecastBatch]:
        """Return [*inputs, targets], and the batch that holds the centers and the scales."""
        batch = build_batch(self.features, windows)
        arrays = {
            "past": batch.features[:, : self.context_length],
            "observed": (~np.isnan(windows.history)).astype(np.float32),
            "features": batch.features,
            "series": batch.series,
        }
        targets = np.where(batch.has_target, batch.targets, np.float32("nan"))
        selected = [*(arrays[name] for name in self.inputs), targets]
        return [torch.from_numpy(array.copy()) for array in selected], batch


class History:
    """The job's data.path. A factory receives it if it has a parameter named history."""

    def __init__(self, dataset: Dataset, features: FeatureSpec, series_count: int) -> None:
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
