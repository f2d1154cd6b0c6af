"""Turns the outputs of a model on windows into forecasts in the data's units."""

from typing import Any

import numpy as np
import torch

from gradcode.dataset.windows import Windows
from gradcode.errors import InputError
from gradcode.schema.task import FloatArray
from gradcode.tasks.pytorch.batches import compute_loss
from gradcode.tasks.pytorch.forecasting_libraries import LibraryLoss
from gradcode.tasks.pytorch.interface import StepLoss, Training, WindowBatch
from gradcode.tasks.pytorch.lightning import LightningLoss
from gradcode.tasks.pytorch.numerics import OperatorPolicy, compute_reproducibly
from gradcode.tasks.pytorch.passes import PassRunner


def get_quantiles(training: Training) -> tuple[float, ...]:
    return (0.5,) if training.quantiles is None else tuple(map(float, training.quantiles))


def compute_forecasts(training: Training, outputs: Any, batch: WindowBatch) -> FloatArray | None:
    """Return [sample, horizon, quantile] in the data's units, or None for other outputs."""
    forecast = outputs if training.forecast is None else training.forecast(outputs)
    shape = batch.targets.shape + (() if training.quantiles is None else (len(training.quantiles),))
    if isinstance(forecast, torch.Tensor) and forecast.shape == shape:
        values = forecast.float().numpy(force=True).reshape(*batch.targets.shape, -1)
        return batch.centers[..., None] + batch.scales[..., None] * values
    if training.forecast is not None or training.quantiles is not None:
        subject = "the model" if training.forecast is None else "forecast"
        raise InputError(f"{subject} must return a tensor of shape {list(shape)}")
    return None


def predict_batch(
    training: Training, batch: WindowBatch, policy: OperatorPolicy
) -> FloatArray | None:
    """Return the result of compute_forecasts for a batch whose targets are unknown."""
    if isinstance(training.loss, LibraryLoss):
        with compute_reproducibly(0, policy), torch.no_grad():
            values = training.loss.forecast_windows(training.dataset.build_tensors(batch)).numpy()
        return np.where(batch.scales[..., None] > 0, values, batch.centers[..., None])
    if isinstance(loss := training.loss, LightningLoss) and loss.runs_all_hooks:
        *inputs, targets = training.dataset.build_tensors(batch)
        with compute_reproducibly(0, policy), torch.no_grad():
            outputs = loss.predict_outputs([*inputs, torch.full_like(targets, torch.nan)])
            forecast = compute_forecasts(training, outputs, batch)
        has_horizon = getattr(outputs, "shape", ())[1:] == targets.shape[1:]
        if forecast is None and has_horizon and len(outputs) < len(targets):
            raise InputError(
                f"a forecast has {len(outputs)} rows for {len(targets)} windows; a batch hook must "
                "keep all windows while self.trainer.predicting is true"
            )
        if forecast is None and "predict_step" in loss.called_steps:
            raise InputError(
                f"predict_step must return a tensor of shape {list(targets.shape)}; to forecast "
                "with forward instead, set Training.forecast"
            )
        return forecast

    def run_pass(*target_values: float) -> Any:
        *inputs, targets = training.dataset.build_tensors(batch)
        inputs += [torch.full_like(targets, value) for value in target_values]
        with compute_reproducibly(0, policy), torch.no_grad():
            return compute_forecasts(training, training.model(*inputs), batch)

    # A model that returns its own loss needs targets, but its forecast must not depend on them.
    takes_targets = training.loss is None and training.forecast is not None
    if takes_targets and np.array_equal(forecast := run_pass(1), run_pass(2), equal_nan=True):
        return forecast
    return run_pass()


def evaluate_batch(
    training: Training, batch: WindowBatch, policy: OperatorPolicy
) -> tuple[float, FloatArray | None]:
    """Return the loss, and the result of compute_forecasts."""
    outputs, loss = compute_loss(training, training.dataset.build_tensors(batch))
    if isinstance(training.loss, StepLoss):
        return loss.item(), predict_batch(training, batch, policy)
    forecasts = compute_forecasts(training, outputs, batch)
    if forecasts is not None and training.loss is None:  # The model saw the targets.
        forecasts = predict_batch(training, batch, policy)
    return loss.item(), forecasts


def compute_probe_forecast(training: Training, policy: OperatorPolicy) -> list[float]:
    """Return the forecast of fixed inputs, by which predict recognizes the trained model."""
    features, ones = training.dataset.features, np.ones((2, 1), np.float32)
    inputs = np.arange(2 * features.feature_count, dtype=np.float32).reshape(2, -1) % 11 / 11
    inputs[:, features.context_length : 2 * features.context_length] = 0  # No value is absent.
    targets = np.ones((2, features.horizon), np.float32)
    series, length = np.zeros(2, np.int64), features.context_length
    covariates = np.ones(
        (2, len(features.future_covariates), length + features.horizon), np.float32
    )
    static_values = [[""] * len(features.static_covariates)] * 2
    windows = Windows(
        series, series, inputs[:, :length], targets, covariates, static_values, ["", ""], series > 0
    )
    batch = WindowBatch(
        inputs, series, 0 * ones, ones, targets, targets, windows=windows, feature_spec=features
    )
    forecast = predict_batch(training, batch, policy)
    return [] if forecast is None else np.nan_to_num(forecast).reshape(-1).tolist()


def check_forecasts(runner: PassRunner, weights: FloatArray) -> None:
    """Raise InputError now, not at the job's end, if the outputs lack the declared shape."""
    training = runner.model.training
    reader = training.dataset.reader
    windows = reader.sample_windows(range(reader.dataset.manifest.series_count), 2, 0)
    batch = training.dataset.build_batch(windows)
    with runner.load_for_evaluation(weights, OperatorPolicy()):
        outputs = compute_loss(training, training.dataset.build_tensors(batch))[0]
        if isinstance(training.loss, StepLoss):
            predict_batch(training, batch, OperatorPolicy())
        else:
            compute_forecasts(training, outputs, batch)
