"""Trains a LightningModule without its Trainer (journal/design/lightning.md).

Nothing here imports Lightning, which has two package names.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from copy import deepcopy
from functools import partial
from importlib import import_module
from math import nan
from numbers import Real
from types import SimpleNamespace
from typing import Any, NamedTuple

import torch
from torch.utils.data import DataLoader

from gradcode.errors import InputError
from gradcode.schema.job_rules import JobRules
from gradcode.tasks.pytorch.batches import copy_batch, list_tensors
from gradcode.tasks.pytorch.interface import StepLoss, Training, WindowDataset

PACKAGES = ("lightning.pytorch", "pytorch_lightning")
LIGHTNING_PACKAGES = ("lightning", "pytorch_lightning")  # The top-level names of PACKAGES.
DEFAULT_EPOCH_LENGTH = 100  # In steps, without a DataLoader that has a length.
VALIDATION_LOSS_NAMES = ("val_loss", "val/loss", "valid_loss", "validation_loss")
TRANSFER_HOOK = "transfer_batch_to_device"
BATCH_HOOKS = ("on_before_batch_transfer", TRANSFER_HOOK, "on_after_batch_transfer")
# These replace a part of the step that the coordinators compute.
REFUSED_HOOKS = ("backward", "configure_gradient_clipping", "optimizer_step", "optimizer_zero_grad")


def find_package(value: object, class_name: str = "LightningModule") -> str | None:
    """Return the item of PACKAGES whose class_name value is an instance of."""
    modules = [item.__module__ for item in type(value).__mro__ if item.__name__ == class_name]
    return next((name for name in PACKAGES for item in modules if item.startswith(name)), None)


def get_method_package(value: object, method_name: str) -> str | None:
    """Return the top-level package that defines the method, or None if there is no such method."""
    method = getattr(value, method_name, None)
    return None if method is None else str(getattr(method, "__module__", "")).partition(".")[0]


def is_overridden(value: object, method_name: str) -> bool:
    return get_method_package(value, method_name) not in (None, *LIGHTNING_PACKAGES)


class TrainerStub:
    """The attributes of a Trainer that are equal on every node, and in every resume."""

    logger = log_dir = progress_bar_callback = gradient_clip_val = None
    loggers = callbacks = ()
    world_size = num_devices = num_nodes = accumulate_grad_batches = 1
    global_rank = local_rank = 0
    is_global_zero, sanity_checking, testing = True, False, False
    precision = "32-true"

    def __init__(self, package: str, datamodule: Any, runs_all_hooks: bool) -> None:
        self.datamodule, self._runs_all_hooks = datamodule, runs_all_hooks
        self.train_dataloader: DataLoader[Any] | None = None
        self.global_step = 0
        self.is_step_finished = False  # global_step includes the step, but the epoch goes on.
        self.job_steps: int | None = None  # Only in configure_optimizers; a resume can change it.
        # A rate is available for logging. In the loss it would fail the trial.
        self.optimizers: list[Any] = [SimpleNamespace(param_groups=[{"lr": nan}])]
        self._states = import_module(f"{package}.trainer.states")
        self.state = self._states.TrainerState(fn=self._states.TrainerFn.FITTING)

    def __getattr__(self, name: str) -> Any:
        raise AttributeError(f"trainer.{name} is not available, because no Trainer runs")

    def set_stage(self, name: str) -> None:
        self.state.stage = self._states.RunningStage(name)
        is_predicting = name == "predict" and self._runs_all_hooks
        self.state.fn = self._states.TrainerFn("predict" if is_predicting else "fit")

    @property
    def predicting(self) -> bool:
        return self.state.fn == "predict"

    @property
    def training(self) -> bool:
        return self.state.stage == "train"

    @property
    def validating(self) -> bool:
        return self.state.stage == "validate"

    @property
    def loader_length(self) -> int | None:
        loader = self.train_dataloader
        return len(loader) if loader is not None and hasattr(loader.dataset, "__len__") else None

    @property
    def num_training_batches(self) -> int:
        return DEFAULT_EPOCH_LENGTH if (length := self.loader_length) is None else length

    @property
    def current_epoch(self) -> int:
        return (self.global_step - self.is_step_finished) // self.num_training_batches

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


def _count_first_values(batch: Any) -> int:
    return sum(tensor.numel() for tensor in list_tensors(batch)[:1])


def _count_inputs(batch: Sequence[Any], probe_batch: Sequence[Any]) -> int:
    """Return the number of leading items that are equal in probe_batch, which has other targets."""
    for index, (item, probe_item) in enumerate(zip(batch, probe_batch, strict=False)):
        try:
            torch.testing.assert_close(item, probe_item, rtol=0, atol=0, equal_nan=True)
        except AssertionError:
            return index
    return len(batch)


@contextmanager
def _discard_appended_items(module: torch.nn.Module) -> Iterator[None]:
    """Truncate the module's lists, as its hook at the end of an epoch would."""
    lengths = [(item, len(item)) for item in vars(module).values() if type(item) is list]
    try:
        yield
    finally:
        for item, length in lengths:
            del item[length:]


class StepResult(NamedTuple):
    loss: torch.Tensor
    outputs: Any = None  # Of training_step. None if a batch without targets has skipped it.
    batch: Any = None  # As training_step has received it, if LightningLoss.keeps_batch.


def _count_step_targets(count_targets: Callable[[Any, Any], Any], step: StepResult, _: Any) -> Any:
    return 0 if step.outputs is None else count_targets(step.outputs, step.batch)


class LightningLoss(StepLoss):
    """Calls the step methods of a LightningModule. Its buffer carries the global step."""

    global_step: torch.Tensor

    def __init__(self, module: Any, datamodule: Any, runs_all_hooks: bool) -> None:
        """runs_all_hooks is JobRules.runs_lightning_hooks."""
        super().__init__()
        self.runs_all_hooks = runs_all_hooks
        self.called_steps: tuple[str, ...] = ("validation_step",)  # Besides training_step.
        self.monitored_name: str | None = None  # By ReduceLROnPlateau.
        self.keeps_batch = False  # For Training.count_targets.
        self.configured_steps = 0  # The trainer's max_steps in start_training.
        self._configuration: tuple[Any, list[tuple[Any, int]]] = None, []
        self._step_schedulers: list[Any] = []  # Those whose interval is "step".
        self._optimizers: list[Any] = []  # Those whose options the module can reach.
        self.register_buffer("global_step", torch.zeros((), dtype=torch.int64))
        self.package = str(find_package(module))
        self.trainer = TrainerStub(self.package, datamodule, runs_all_hooks)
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

    @contextmanager
    def _refuse_option_changes(self, subject: str) -> Iterator[None]:
        """The coordinators apply the stored rates, so an assignment to one would be lost."""
        groups = [(item, item.copy()) for x in self._optimizers for item in x.param_groups]
        yield
        for group, original in groups:
            if group != original:
                group.clear()
                group.update(original)  # A repeated pass fails again.
                raise InputError(
                    f"{subject} changes the optimizer's param_groups, which has no effect on a "
                    "job; return a scheduler, such as LambdaLR, from configure_optimizers"
                )

    def apply_batch_hooks(self, stage: str, batch: Any) -> Any:
        trainer = self.trainer
        trainer.global_step = int(self.global_step)
        trainer.set_stage(stage)
        for name in BATCH_HOOKS:
            owner = trainer.datamodule if is_overridden(trainer.datamodule, name) else self.module
            if name != TRANSFER_HOOK:
                batch = getattr(owner, name)(batch, 0)
            elif self.runs_all_hooks and is_overridden(owner, name):
                batch = getattr(owner, name)(batch, torch.device("cpu"), 0)
        return batch

    def _call_step(self, stage: str, method_name: str, batch: Any) -> tuple[Any, Any]:
        """Return the method's result, and StepResult.batch. The method may modify its batch."""
        with self._refuse_option_changes(method_name):
            batch = self.apply_batch_hooks(stage, batch)
            kept_batch = copy_batch(batch) if self.keeps_batch and stage == "train" else None
            return self._call_method(stage, method_name, batch), kept_batch

    def _call_method(self, stage: str, method_name: str, batch: Any) -> Any:
        trainer, method = self.trainer, getattr(self.module, method_name)
        index = trainer.global_step % trainer.num_training_batches if stage == "train" else 0
        signatures = import_module(f"{self.package}.utilities.signature_utils")
        takes_index = signatures.is_param_in_hook_signature(method, "batch_idx", min_args=2)
        if stage == "train":
            return method(*(batch, index)[: 1 + takes_index])
        with _discard_appended_items(self.module):
            return method(*(batch, index)[: 1 + takes_index])

    def run_training_step(self, batch: Any, stage: str = "train") -> StepResult:
        outputs, batch = self._call_step(stage, "training_step", batch)
        if (loss := _read_loss(outputs)) is None:
            raise InputError('training_step must return a scalar tensor, or a dict with "loss"')
        return StepResult(loss, outputs, batch)

    def compute_validation_loss(self, batch: Any) -> torch.Tensor:
        if is_overridden(self.module, "validation_step"):
            # The hooks and the step may modify the batch, which training_step may need.
            step_batch = deepcopy(batch) if self.runs_all_hooks else batch
            result = self._call_step("validate", "validation_step", step_batch)[0]
            values, self._logged_values = self._logged_values, {}
            for value in [*values.values(), result]:
                if isinstance(value, Real if self.runs_all_hooks else float):
                    return torch.tensor(value if isinstance(value, float) else float(value))
                if compute_metric := getattr(value, "compute", None):  # Of torchmetrics.
                    return compute_metric()
                if (loss := _read_loss(value)) is not None:
                    return loss
            if values and self.runs_all_hooks:
                raise InputError(f"validation_step must log a scalar as {next(iter(values))}")
        return self.run_training_step(batch, "validate").loss

    def predict_outputs(self, batch: list[torch.Tensor]) -> Any:
        """Return the module's outputs for the windows (*inputs, targets), as Trainer.predict."""
        *inputs, targets = batch

        def apply_hooks(value: float) -> Any:
            items = [*(item.clone() for item in inputs), torch.full_like(targets, value)]
            with torch.random.fork_rng(devices=[]):
                return self.apply_batch_hooks("predict", items)

        result, probe_result = apply_hooks(nan), apply_hooks(1)
        if _count_first_values(result) < _count_first_values(probe_result):
            result, probe_result = probe_result, apply_hooks(2)  # A hook drops absent targets.
        if "predict_step" in self.called_steps:
            with self._refuse_option_changes("predict_step"):
                return self._call_method("predict", "predict_step", result)
        input_count = len(inputs)
        if isinstance(result, list | tuple) and len(result) != input_count + 1:
            input_count = _count_inputs(result, probe_result)
        if not isinstance(result, list | tuple) or not input_count:
            raise InputError(
                "the batch hooks do not return (*inputs, targets); define predict_step"
            )
        return self.module(*result[:input_count])

    def forward(self, batch: Any) -> torch.Tensor | StepResult:
        if not self.training:
            return self.compute_validation_loss(batch)
        result = self.run_training_step(batch)
        self.global_step += 1
        return result

    def start_training(self, training: Training, steps: int) -> None:
        """Call the last hooks before the first step. They may change the module and the rates."""
        stub_optimizers = self.trainer.optimizers
        if self.runs_all_hooks:
            self._optimizers += stub_optimizers
            optimizer = training.optimizer or getattr(training.scheduler, "optimizer", None)
            if optimizer is None:
                self._configuration, self.configured_steps = self.configure_optimizer(steps), steps
                optimizer = self._configuration[0]
            self.trainer.optimizers = stub_optimizers if optimizer is None else [optimizer]
        with self._refuse_option_changes("on_fit_start or on_train_start"):
            self.module.on_fit_start()
            self.module.on_train_start()
        if self.trainer.optimizers is not stub_optimizers:
            self._optimizers += self.trainer.optimizers
            self.trainer.optimizers = stub_optimizers

    def advance_scheduler(self, scheduler: Any, period: int, step_count: int) -> None:
        trainer, original = self.trainer, self.trainer.global_step
        if self.runs_all_hooks:
            trainer.global_step, trainer.is_step_finished = step_count, True
            if period > 1 and scheduler in self._step_schedulers and trainer.loader_length:
                step_count = (step_count - 1) % trainer.loader_length + 1  # Within the epoch.
        try:
            if step_count % period == 0:
                scheduler.step()
        finally:
            trainer.global_step, trainer.is_step_finished = original, False

    def configure_optimizer(self, steps: int) -> tuple[Any, list[tuple[Any, int]]]:
        if steps == self.configured_steps:
            return self._configuration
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
            if is_plateau:
                self.monitored_name = config["monitor"]
            is_by_step = config.get("interval") == "step"
            self._step_schedulers += [config["scheduler"]] * is_by_step
            period = 1 if is_by_step else self.trainer.num_training_batches
            pairs.append((config["scheduler"], period * config.get("frequency", 1)))
        return optimizers[0], pairs


def _read_loader(loss: LightningLoss, method_name: str) -> Any:
    datamodule = loss.trainer.datamodule
    owners = [item for item in (datamodule, loss.module) if is_overridden(item, method_name)]
    if loss.runs_all_hooks and method_name in getattr(datamodule, "__dict__", ()):
        owners = [datamodule]  # from_datasets assigns a function of Lightning.
    loader = getattr(owners[0], method_name)() if owners else None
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


def get_configured_steps(training: Training) -> int:
    """Return the max_steps that the module has read, or 0."""
    return training.loss.configured_steps if isinstance(training.loss, LightningLoss) else 0


def adapt_lightning_training(
    training: Training, rules: JobRules, steps: int, loss_type: type[LightningLoss] = LightningLoss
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
    loss = loss_type(module, datamodule, rules.runs_lightning_hooks)
    owners = [module] if datamodule is None else [datamodule, module]
    for owner in owners:
        owner.trainer = loss.trainer
        owner.prepare_data()
    for owner in owners:
        owner.setup(stage=loss.trainer.state.fn)
    module.configure_model()
    loss.attach_trainer()  # The hooks may have created submodules.
    if dataset is None or datamodule is not None:
        dataset = _read_loader(loss, "train_dataloader")
    if dataset is None:
        raise InputError("return (module, loader), or define train_dataloader")
    if not isinstance(dataset, WindowDataset):
        validation = _read_loader(loss, "val_dataloader") if validation is None else validation
    elif training.forecast is None and is_overridden(module, "predict_step"):
        loss.called_steps += ("predict_step",)
    loss.trainer.train_dataloader = dataset if isinstance(dataset, DataLoader) else None
    loss.start_training(training, steps)
    if (count_targets := training.count_targets) is not None:
        loss.keeps_batch = True
        training = training._replace(count_targets=partial(_count_step_targets, count_targets))
    return training._replace(loss=loss, dataset=dataset, validation=validation)
