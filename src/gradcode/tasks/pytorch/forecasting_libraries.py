"""Passes windows of the history to the models of neuralforecast and pytorch-forecasting.

Their own steps, scalers and losses run, in the data's units (journal/design/lightning.md).
"""

import inspect
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
import torch
from msgspec.structs import replace

from gradcode.errors import InputError
from gradcode.schema.job_rules import JobRules
from gradcode.tasks.forecaster.features import MIN_RELATIVE_SCALE
from gradcode.tasks.pytorch.covariates import (
    TARGET_NAME,
    encode_static_covariates,
    encode_temporal_covariates,
    list_static_names,
)
from gradcode.tasks.pytorch.interface import Training, WindowBatch, WindowDataset
from gradcode.tasks.pytorch.lightning import LightningLoss, StepResult, adapt_lightning_training

# A window with fewer values has no loss, because a library's scaler would find no deviation.
MIN_CONTEXT_FRACTION = 0.25
SAMPLED_PATH_COUNT = 100  # Of an autoregressive model's forecast; the default of its predict.


class UnscaledWindows(WindowDataset):
    """A batch is [past, covariates, static covariates, targets]. Absent targets are NaN."""

    def __init__(self, windows: WindowDataset, standardizes_covariates: bool) -> None:
        clips_constants = windows._clips_constants and standardizes_covariates
        super().__init__(windows._dataset, windows.features, (), clips_constants)
        self._standardizes_covariates = standardizes_covariates

    def build_tensors(self, batch: WindowBatch) -> list[torch.Tensor]:
        windows, features = batch.windows, batch.feature_spec
        temporal, static = features.future_covariates, features.static_covariates
        if not self._standardizes_covariates:
            temporal = tuple(replace(x, mean=0.0, deviation=1.0) for x in temporal)
            static = tuple(replace(x, mean=0.0, deviation=1.0) for x in static)
        has_context = (~np.isnan(windows.history)).mean(1, keepdims=True) >= MIN_CONTEXT_FRACTION
        arrays = [
            windows.history,
            encode_temporal_covariates(temporal, windows, self._clips_constants),
            encode_static_covariates(static, windows, self._clips_constants),
            np.where(has_context & (batch.has_target != 0), windows.targets, np.float32("nan")),
        ]
        return [torch.from_numpy(array.copy()) for array in arrays]


class LibraryLoss(LightningLoss):
    """The validation loss is the training loss in evaluation mode; the gate scores forecasts."""

    library_package: str
    loss_names: tuple[str, ...]  # Tests compare their forecasts with the library's.
    standardizes_covariates: bool
    library_steps: tuple[str, ...] = ()  # See called_steps.
    ignored_hooks: tuple[str, ...]  # Like model.ignored_hooks, for the library's own methods.

    def bind_windows(self, windows: WindowDataset) -> None:
        """Raise InputError if the model does not fit windows."""
        raise NotImplementedError

    def check_model(self, windows: WindowDataset) -> None:
        """Raise InputError if a new job's forecasts could differ from the library's own."""
        package = self.library_package
        classes = [x for x in type(self.module.loss).__mro__ if x.__module__.startswith(package)]
        if classes and classes[0].__name__ not in self.loss_names:
            raise InputError(
                f"the loss {classes[0].__name__} of {package} is not supported; pass one of "
                + ", ".join(self.loss_names)
            )

    def convert_batch(self, tensors: list[torch.Tensor], stage: str) -> Any:
        raise NotImplementedError

    def predict_quantiles(self, batch: Any) -> torch.Tensor:
        """Return [sample, horizon, quantile] in the order of the loss's quantiles."""
        raise NotImplementedError

    def list_quantiles(self) -> list[float]:
        levels = getattr(self.module.loss, "quantiles", None)
        return [0.5] if levels is None else [round(float(level), 6) for level in levels]

    def run_training_step(self, batch: Any, stage: str = "train") -> StepResult:
        if batch[-1].isnan().all():  # neuralforecast would raise.
            return StepResult(torch.zeros(()))
        return super().run_training_step(self.convert_batch(batch, stage), stage)

    def compute_validation_loss(self, batch: Any) -> torch.Tensor:
        return self.run_training_step(batch, "validate").loss

    def forecast_windows(self, tensors: list[torch.Tensor]) -> torch.Tensor:
        self.trainer.set_stage("predict")
        targets = torch.full_like(tensors[-1], torch.nan)
        batch = self.convert_batch([*tensors[:-1], targets], "predict")
        if self.runs_all_hooks:
            batch = self.apply_batch_hooks("predict", batch)
        return self.predict_quantiles(batch)[..., np.argsort(self.list_quantiles())]


def _check_names(subject: str, names: list[str], available: list[str]) -> None:
    if unknown := [name for name in names if name not in available]:
        raise InputError(f"{subject} has {unknown}, which are not among {available}")


@contextmanager
def _override_attributes(module: Any, **values: Any) -> Iterator[None]:
    """Bypass Module.__setattr__, so that a submodule is hidden and not removed."""
    original = vars(module).copy()
    vars(module).update(values)
    try:
        yield
    finally:
        for name in values:
            del vars(module)[name]
        vars(module).update({name: original[name] for name in values.keys() & original})


class NeuralForecastLoss(LibraryLoss):
    """Presents each window as a series that has room for exactly one window."""

    library_package = "neuralforecast"
    loss_names = (
        *("BasePointLoss", "FreDF", "HuberLoss", "MAE", "MAPE", "MASE", "MSE", "RMSE", "SMAPE"),
        *("TukeyLoss", "HuberQLoss", "QuantileLoss", "HuberIQLoss", "IQLoss", "HuberMQLoss"),
        *("MQLoss", "DistributionLoss", "GMM", "NBMM", "PMM"),
    )
    standardizes_covariates = False
    library_steps = ("predict_step",)
    ignored_hooks = ("on_fit_start", "on_validation_epoch_end", "predict_step", "validation_step")

    def bind_windows(self, windows: WindowDataset) -> None:
        import pandas

        model, features = self.module, windows.features
        if model.MULTIVARIATE:
            raise InputError(f"{type(model).__name__} is multivariate, but a window has one series")
        if model.h != features.horizon:
            raise InputError(f"the model has h = {model.h}, but data.horizon = {features.horizon}")
        if model.input_size > features.context_length:
            raise InputError(f"the model needs history.create_windows({model.input_size})")
        names = [covariate.name for covariate in features.future_covariates]
        _check_names("futr_exog_list", model.futr_exog_list, windows.future_columns)
        _check_names("hist_exog_list", model.hist_exog_list, names)
        _check_names("stat_exog_list", model.stat_exog_list, windows.static_columns)
        self._columns = {
            "temporal_cols": pandas.Index([TARGET_NAME, *names, "available_mask"]),
            "static_cols": pandas.Index(windows.static_columns),
        }

    def check_model(self, windows: WindowDataset) -> None:
        super().check_model(windows)
        model = self.module
        if names := getattr(model, "cat_exog_list", None):
            raise InputError(
                f"cat_exog_list = {names} is not supported, because windows have no category "
                "codes; remove it, and pass a column of 0 or 1 for each category"
            )
        if (length := self._get_inference_length()) > windows.context_length:
            raise InputError(f"inference_input_size needs history.create_windows({length})")
        if (level := getattr(model.loss, "q", 0.5)) != 0.5:
            raise InputError(
                f"{type(model.loss).__name__} has q = {level}, but the gate and predict need the "
                f"median; pass MQLoss(quantiles={sorted([0.5, level])})"
            )

    def _get_inference_length(self) -> int:
        """Only a recurrent model has an inference_input_size."""
        return getattr(self.module, "inference_input_size", self.module.input_size)

    def convert_batch(self, tensors: list[torch.Tensor], stage: str) -> Any:
        past, covariates, static, targets = tensors
        values = torch.cat([past, targets], 1)[:, None]
        temporal = torch.cat([values.nan_to_num(), covariates.mT, ~values.isnan()], 1)
        length = self._get_inference_length() if stage == "predict" else self.module.input_size
        length += targets.shape[1]
        return {"temporal": temporal[..., -length:], "static": static, "y_idx": 0, **self._columns}

    def run_training_step(self, batch: Any, stage: str = "train") -> StepResult:
        past, *covariates, targets = batch
        has_past = ~past[:, -self.module.input_size :].isnan().all(1, keepdim=True)
        batch = [past, *covariates, targets.where(has_past, torch.nan)]
        with _override_attributes(
            self.module,
            windows_batch_size=None,
            padder_train=lambda series: series,
            val_size=0,
            test_size=0,
        ):
            return super().run_training_step(batch, stage)

    def predict_quantiles(self, batch: Any) -> torch.Tensor:
        model = self.module
        # IQLoss would draw a level, as in training. The library's predict selects the median.
        is_implicit = hasattr(model.loss, "q") and hasattr(model.loss, "has_predicted")
        with (
            _override_attributes(
                model, test_size=model.h, predict_step_size=1, inference_windows_batch_size=-1
            ),
            _override_attributes(
                model.loss, **{"q": 0.5, "has_predicted": True} if is_implicit else {}
            ),
        ):
            outputs = model.predict_step(batch, 0).reshape(len(batch["temporal"]), model.h, -1)
        start = int(model.loss.is_distribution_output)  # The mean precedes the quantiles.
        return outputs[..., start : start + len(self.list_quantiles())]


class PytorchForecastingLoss(LibraryLoss):
    """Builds the batches of the TimeSeriesDataSet that create_time_series_dataset describes."""

    library_package = "pytorch_forecasting"
    loss_names = (
        *("MultiHorizonMetric", "MAE", "MAPE", "PoissonLoss", "RMSE", "SMAPE", "TweedieLoss"),
        *("QuantileLoss", "DistributionLoss", "ImplicitQuantileNetworkDistributionLoss"),
        "NormalDistributionLoss",
    )
    standardizes_covariates = True
    ignored_hooks = (
        *("on_after_backward", "on_fit_end", "on_load_checkpoint", "on_save_checkpoint"),
        *("on_test_epoch_end", "on_train_epoch_end", "on_validation_epoch_end", "predict_step"),
        *("test_step", "validation_step"),
    )

    def bind_windows(self, windows: WindowDataset) -> None:
        self._features = features = windows.features
        if type(self.module.loss).__name__ == "MASE":
            raise InputError("MASE cannot mask absent targets; pass another loss, such as MAE()")
        parameters = self.module.dataset_parameters or {}
        actual = [parameters.get(key) for key in ("target", "max_encoder_length")]
        if actual != [TARGET_NAME, features.context_length]:
            raise InputError(
                f"create the model with {type(self.module).__name__}.from_dataset("
                "windows.create_time_series_dataset(), ...)"
            )

    def convert_batch(self, tensors: list[torch.Tensor], stage: str) -> Any:
        past, covariates, static, targets = tensors
        features, settings = self._features, self.module.hparams
        sample_count, length, horizon = *past.shape, targets.shape[1]
        counts = (~past.isnan()).sum(1, keepdim=True)
        centers = past.nansum(1, keepdim=True) / counts.clamp(min=1)
        variances = (past - centers).square().nansum(1, keepdim=True) / (counts - 1).clamp(min=1)
        scales = torch.maximum(variances.sqrt(), MIN_RELATIVE_SCALE * centers.abs())
        scales = scales.where(scales > 0, 1)
        values = torch.cat([past, targets], 1)
        values = values.where(~values.isnan(), centers)
        columns = {
            TARGET_NAME: (values - centers) / scales,
            "relative_time_idx": torch.arange(-length, horizon) / length,
        }
        for index, covariate in enumerate(features.future_covariates):
            columns[covariate.name] = covariates[..., index]
        widths = [len(list_static_names([item])) for item in features.static_covariates]
        for covariate, part in zip(
            features.static_covariates, static.split(widths, 1) if widths else (), strict=True
        ):
            if labels := settings.get("embedding_labels", {}).get(covariate.name):
                codes = torch.tensor([labels[name] for name in covariate.categories])
                part = (part.long() * codes).sum(1, keepdim=True)  # 0 is the unknown category.
            columns[covariate.name] = part

        def stack_columns(names: list[str], dtype: torch.dtype) -> torch.Tensor:
            parts = [columns[name].expand(values.shape)[..., None] for name in names]
            return torch.cat([torch.empty(*values.shape, 0, dtype=dtype), *parts], -1)

        inputs = {
            "decoder_time_idx": torch.arange(length, length + horizon).expand(targets.shape),
            "groups": torch.zeros(sample_count, 1, dtype=torch.int64),
            "target_scale": torch.cat([centers, scales], 1),
        }
        for name, tensor in [
            ("cont", stack_columns(settings.get("x_reals", [TARGET_NAME]), torch.float32)),
            ("cat", stack_columns(settings.get("x_categoricals", []), torch.int64)),
            ("target", values),
        ]:
            inputs[f"encoder_{name}"], inputs[f"decoder_{name}"] = tensor.split(
                [length, horizon], 1
            )
        inputs["encoder_lengths"] = torch.full((sample_count,), length)
        inputs["decoder_lengths"] = torch.full((sample_count,), horizon)
        return inputs, (inputs["decoder_target"], (~targets.isnan()).float())

    def predict_quantiles(self, batch: Any) -> torch.Tensor:
        model = self.module
        draws_paths = "n_samples" in inspect.signature(model.predict).parameters
        if draws_paths and model.loss.quantiles is not None:
            return model.to_quantiles(model(batch[0], SAMPLED_PATH_COUNT), use_metric=False)
        if model.loss.quantiles is None:
            return model.to_prediction(model(batch[0]))[..., None]
        return model.to_quantiles(model(batch[0]))


LOSS_TYPES = {item.library_package: item for item in (NeuralForecastLoss, PytorchForecastingLoss)}


def adapt_library_training(training: Training, rules: JobRules, steps: int) -> Training:
    """Like adapt_lightning_training, but give a forecasting library's model its own batches."""
    packages = [item.__module__.partition(".")[0] for item in type(training.model).__mro__]
    loss_type = next((LOSS_TYPES[name] for name in packages if name in LOSS_TYPES), None)
    if loss_type is None or not isinstance(windows := training.dataset, WindowDataset):
        return adapt_lightning_training(training, rules, steps)
    training = adapt_lightning_training(training, rules, steps, loss_type)
    loss = training.loss
    assert isinstance(loss, LibraryLoss)
    loss.called_steps = loss.library_steps
    loss.bind_windows(windows)
    if rules.checks_library_models:
        loss.check_model(windows)
    dataset = UnscaledWindows(windows, loss.standardizes_covariates)
    return training._replace(dataset=dataset, quantiles=sorted(loss.list_quantiles()))
