"""Trains a LightningModule without its Trainer (journal/design/lightning.md).

Nothing here imports Lightning, which has two package names.
"""

import logging
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from importlib import import_module
from math import nan
from types import SimpleNamespace
from typing import Any

import torch
from torch.utils.data import DataLoader

from gradcode.errors import InputError
from gradcode.tasks.pytorch.interface import StepLoss, Training, WindowDataset

logger = logging.getLogger("gradcode.data")

PACKAGES = ("lightning.pytorch", "pytorch_lightning")
DEFAULT_EPOCH_LENGTH = 100  # In steps, without a DataLoader that has a length.
VALIDATION_LOSS_NAMES = ("val_loss", "val/loss", "valid_loss", "validation_loss")
BATCH_HOOKS = ("on_before_batch_transfer", "on_after_batch_transfer")
# These replace a part of the step that the coordinators compute.
REFUSED_HOOKS = ("backward", "configure_gradient_clipping", "optimizer_step", "optimizer_zero_grad")
UNCALLED_HOOKS = (
    "configure_callbacks",
    "on_after_backward",
    "on_before_backward",
    "on_before_optimizer_step",
    "on_before_zero_grad",
    "on_train_batch_end",
    "on_train_batch_start",
    "on_train_epoch_end",
    "on_train_epoch_start",
)
# The UNCALLED_HOOKS of these packages only log.
LOGGING_HOOK_PACKAGES = ("neuralforecast", "pytorch_forecasting")


def find_package(value: object, class_name: str = "LightningModule") -> str | None:
    """Return the item of PACKAGES whose class_name value is an instance of."""
    modules = [item.__module__ for item in type(value).__mro__ if item.__name__ == class_name]
    return next((name for name in PACKAGES for item in modules if item.startswith(name)), None)


def is_overridden(value: object, method_name: str, packages: tuple[str, ...] = ()) -> bool:
    """Return whether code outside Lightning and packages defines the method."""
    method = getattr(value, method_name, None)
    package = str(getattr(method, "__module__", "")).partition(".")[0]
    return method is not None and package not in ("lightning", "pytorch_lightning", *packages)


class TrainerStub:
    """The attributes of a Trainer that are equal on every node, and in every resume."""

    logger = log_dir = progress_bar_callback = gradient_clip_val = None
    loggers = callbacks = ()
    world_size = num_devices = num_nodes = accumulate_grad_batches = 1
    global_rank = local_rank = 0
    is_global_zero, sanity_checking, testing, predicting = True, False, False, False
    precision = "32-true"

    def __init__(self, package: str, datamodule: Any) -> None:
        self.datamodule = datamodule
        self.train_dataloader: DataLoader[Any] | None = None
        self.global_step = 0
        self.job_steps: int | None = None  # Only in configure_optimizers; a resume can change it.
        # A rate is available for logging. In the loss it would fail the trial.
        self.optimizers = [SimpleNamespace(param_groups=[{"lr": nan}])]
        self._states = import_module(f"{package}.trainer.states")
        self.state = self._states.TrainerState(fn=self._states.TrainerFn.FITTING)

    def __getattr__(self, name: str) -> Any:
        raise AttributeError(f"trainer.{name} is not available, because no Trainer runs")

    def set_stage(self, name: str) -> None:
        self.state.stage = self._states.RunningStage(name)

    @property
    def training(self) -> bool:
        return self.state.stage == "train"

    @property
    def validating(self) -> bool:
        return self.state.stage == "validate"

    @property
    def num_training_batches(self) -> int:
        loader = self.train_dataloader
        return (
            len(loader)
            if loader is not None and hasattr(loader.dataset, "__len__")
            else DEFAULT_EPOCH_LENGTH
        )

    @property
    def current_epoch(self) -> int:
        return self.global_step // self.num_training_batches

    @property
    def max_steps(self) -> int:
        if self.job_steps is None:
            raise InputError(
                "the trainer's number of steps or epochs is available only in "
                "configure_optimizers, because a resume can change it; pass it in model.arguments"
            )
        return self.job_steps

    estimated_stepping_batches = max_steps

    @property
    def max_epochs(self) -> int:
        return -(-self.max_steps // self.num_training_batches)


def _read_loss(result: Any) -> torch.Tensor | None:
    loss = result.get("loss") if isinstance(result, Mapping) else result
    return loss if isinstance(loss, torch.Tensor) and loss.numel() == 1 else None


@contextmanager
def _discard_appended_items(module: torch.nn.Module) -> Iterator[None]:
    """Truncate the module's lists, as its hook at the end of an epoch would."""
    lengths = [(item, len(item)) for item in vars(module).values() if type(item) is list]
    try:
        yield
    finally:
        for item, length in lengths:
            del item[length:]


class LightningLoss(StepLoss):
    """Calls the step methods of a LightningModule. Its buffer carries the global step."""

    global_step: torch.Tensor

    def __init__(self, module: Any, datamodule: Any = None) -> None:
        super().__init__()
        self.register_buffer("global_step", torch.zeros((), dtype=torch.int64))
        self.package = str(find_package(module))
        self.trainer = TrainerStub(self.package, datamodule)
        self._modules_with_steps = (module,)  # Not a submodule, so its tensors keep their names.
        self._logged_values: dict[str, Any] = {}
        self.attach_trainer()

    def attach_trainer(self) -> None:
        for item in filter(find_package, self.module.modules()):
            item.trainer, item.log = self.trainer, self._record_value
            item.optimizers = lambda *_, **__: self.trainer.optimizers[0]

    @property
    def module(self) -> Any:
        return self._modules_with_steps[0]

    def _record_value(self, name: str, value: Any, *_: Any, **__: Any) -> None:
        if name in VALIDATION_LOSS_NAMES and self.trainer.validating:
            self._logged_values[name] = value

    def call_step(self, stage: str, method_name: str, batch: Any) -> Any:
        trainer, method = self.trainer, getattr(self.module, method_name)
        trainer.global_step = int(self.global_step)
        trainer.set_stage(stage)
        for name in BATCH_HOOKS:
            owner = trainer.datamodule if is_overridden(trainer.datamodule, name) else self.module
            batch = getattr(owner, name)(batch, 0)
        index = trainer.global_step % trainer.num_training_batches if stage == "train" else 0
        signatures = import_module(f"{self.package}.utilities.signature_utils")
        takes_index = signatures.is_param_in_hook_signature(method, "batch_idx", min_args=2)
        if stage == "train":
            return method(*(batch, index)[: 1 + takes_index])
        with _discard_appended_items(self.module):
            return method(*(batch, index)[: 1 + takes_index])

    def compute_training_loss(self, batch: Any, stage: str = "train") -> torch.Tensor:
        if (loss := _read_loss(self.call_step(stage, "training_step", batch))) is None:
            raise InputError('training_step must return a scalar tensor, or a dict with "loss"')
        return loss

    def compute_validation_loss(self, batch: Any) -> torch.Tensor:
        if is_overridden(self.module, "validation_step"):
            result = self.call_step("validate", "validation_step", batch)
            values, self._logged_values = self._logged_values, {}
            for value in [*values.values(), result]:
                if isinstance(value, float):
                    return torch.tensor(value)
                if compute_metric := getattr(value, "compute", None):  # Of torchmetrics.
                    return compute_metric()
                if (loss := _read_loss(value)) is not None:
                    return loss
        return self.compute_training_loss(batch, "validate")

    def forward(self, batch: Any) -> torch.Tensor:
        if not self.training:
            return self.compute_validation_loss(batch)
        loss = self.compute_training_loss(batch)
        self.global_step += 1
        return loss

    def configure_optimizer(self, steps: int) -> tuple[Any, list[tuple[Any, int]]]:
        for name in UNCALLED_HOOKS:
            if is_overridden(self.module, name, LOGGING_HOOK_PACKAGES):
                logger.warning("%s.%s is not called.", type(self.module).__name__, name)
        self.trainer.job_steps = steps
        try:
            has_method = is_overridden(self.module, "configure_optimizers")
            result = self.module.configure_optimizers() if has_method else None
        finally:
            self.trainer.job_steps = None
        if result is None:
            return None, []
        parse_result = import_module(f"{self.package}.core.optimizer")._configure_optimizers
        optimizers, schedulers, monitor = parse_result(result)
        if len(optimizers) != 1:
            raise InputError(f"configure_optimizers returns {len(optimizers)} optimizers, not one")
        if schedulers and is_overridden(self.module, "lr_scheduler_step"):
            raise InputError("an override of lr_scheduler_step is not supported")
        pairs = []
        for item in filter(None, schedulers):
            config = item if isinstance(item, dict) else {"scheduler": item, "monitor": monitor}
            is_plateau = isinstance(config["scheduler"], torch.optim.lr_scheduler.ReduceLROnPlateau)
            if is_plateau and config.get("monitor") not in VALIDATION_LOSS_NAMES:
                raise InputError(
                    f"ReduceLROnPlateau can monitor only one of {VALIDATION_LOSS_NAMES}"
                )
            is_by_step = config.get("interval") == "step"
            period = 1 if is_by_step else self.trainer.num_training_batches
            pairs.append((config["scheduler"], period * config.get("frequency", 1)))
        return optimizers[0], pairs


def _read_loader(owner: Any, method_name: str) -> Any:
    loader = getattr(owner, method_name)() if is_overridden(owner, method_name) else None
    if isinstance(loader, list | tuple | dict):
        if len(loader) > 1:
            raise InputError(f"{method_name} returns {len(loader)} loaders; return one DataLoader")
        return next(iter(loader.values() if isinstance(loader, dict) else loader), None)
    return loader


def expand_lightning_result(result: Any) -> Any:
    """Turn a factory's (module[, dataset[, validation]]) into the fields of Training."""
    items = result if isinstance(result, tuple) else (result,)
    if not items or not find_package(module := items[0]):
        return result
    if len(items) > 2 and (items[1] is None or callable(items[1])):
        return result
    return module, module.training_step, *(items[1:] or [None])


def is_lightning_training(training: Training) -> bool:
    model: Any = training.model
    return find_package(model) is not None and training.loss == model.training_step


def adapt_lightning_training(
    training: Training, loss_type: type[LightningLoss] = LightningLoss
) -> Training:
    """Run the hooks with which Trainer.fit begins, and return the loss and the loaders."""
    module: Any = training.model
    dataset, validation = training.dataset, training.validation
    if not module.automatic_optimization:
        raise InputError("automatic_optimization = False is not supported")
    for name in filter(partial(is_overridden, module), REFUSED_HOOKS):
        raise InputError(
            f"an override of {name} is not supported, because the coordinators apply the "
            "gradient; to clip it, set training.max_gradient_norm"
        )
    datamodule = dataset if find_package(dataset, "LightningDataModule") else None
    loss = loss_type(module, datamodule)
    owners = [module] if datamodule is None else [datamodule, module]
    for owner in owners:
        owner.trainer = loss.trainer
        owner.prepare_data()
    for owner in owners:
        owner.setup(stage=loss.trainer.state.fn)
    module.configure_model()
    loss.attach_trainer()  # The hooks may have created submodules.
    if dataset is None or datamodule is not None:
        owner = datamodule if is_overridden(datamodule, "train_dataloader") else module
        if (dataset := _read_loader(owner, "train_dataloader")) is None:
            raise InputError("return (module, loader), or define train_dataloader")
    if validation is None and not isinstance(dataset, WindowDataset):
        owner = datamodule if is_overridden(datamodule, "val_dataloader") else module
        validation = _read_loader(owner, "val_dataloader")
    loss.trainer.train_dataloader = dataset if isinstance(dataset, DataLoader) else None
    module.on_fit_start()
    module.on_train_start()
    return training._replace(loss=loss, dataset=dataset, validation=validation)
