"""Refuses or reports each hook of a new Lightning job that is not called."""

import ast
import logging
from collections.abc import Iterator
from importlib import import_module
from types import NoneType
from typing import Any

from gradcode.errors import InputError
from gradcode.tasks.pytorch.forecasting_libraries import LOSS_TYPES
from gradcode.tasks.pytorch.interface import Training, WindowDataset
from gradcode.tasks.pytorch.lightning import LIGHTNING_PACKAGES, LightningLoss, is_overridden
from gradcode.tasks.pytorch.side_effects import (
    IMMUTABLE_TYPES,
    SideEffectFinder,
    find_definition,
    list_read_attributes,
)

logger = logging.getLogger("gradcode.data")

LIBRARY_PACKAGES = tuple(LOSS_TYPES)  # Their uncalled hooks only log.
STARTING_HOOKS = ("configure_model", "on_fit_start", "on_train_start", "prepare_data", "setup")
PASS_METHODS = (
    *("on_before_batch_transfer", "transfer_batch_to_device", "on_after_batch_transfer"),
    *("training_step", "validation_step", "predict_step", "forward", "train", "eval"),
    *("train_dataloader", "val_dataloader"),
)
# These do not run in Trainer.fit, or after its model is complete.
INACTIVE_PREFIXES = (
    *("on_test", "test_", "predict_dataloader", "teardown", "on_exception"),
    *("on_load_checkpoint", "on_save_checkpoint", "load_state_dict", "state_dict"),
)
# The Trainer calls these in evaluation mode, and restores the modes after the last one.
EVALUATION_PREFIXES = (
    *("on_validation_start", "on_validation_epoch", "on_validation_batch", "on_validation_end"),
    "on_predict",
)
# The optimizer applies the gradient of a backward pass in these.
GRADIENT_HOOKS = ("on_after_backward", "on_before_backward", "on_before_optimizer_step")
# The job file replaces these classes of Lightning's callbacks package.
REPORTING_CALLBACKS = (
    *("Checkpoint", "DeviceStatsMonitor", "EarlyStopping", "LearningRateMonitor", "ModelSummary"),
    *("ProgressBar", "ThroughputMonitor", "Timer"),
)
ADVICE = (
    "a job does not call it; delete it if it only reports, or else do the same in training_step, "
    "with a scheduler, or in the factory"
)


def _list_uncalled_hooks(loss: LightningLoss) -> Iterator[tuple[Any, str]]:
    """The names come from the installed Lightning, so a hook of a later release is checked too."""
    hooks = import_module(f"{loss.package}.core.hooks")
    classes = hooks.CheckpointHooks, hooks.DataHooks, hooks.ModelHooks
    names = {name for item in classes for name in vars(item) if not name.startswith("_")}
    names -= {*STARTING_HOOKS, *PASS_METHODS}
    module_names = {"configure_callbacks", "lr_scheduler_step", "test_step"} | (
        {"predict_step", "validation_step"} - set(loss.called_steps)
    )
    for owner, own_names in [
        (loss.module, module_names),
        (loss.trainer.datamodule, {"load_state_dict", "on_exception", "state_dict"}),
    ]:
        for name in sorted(names | own_names):
            if is_overridden(owner, name, LIBRARY_PACKAGES):
                yield owner, name


def _check_hook(owner: Any, name: str, read_attributes: set[str], is_root_training: bool) -> None:
    packages = (*LIGHTNING_PACKAGES, *LIBRARY_PACKAGES)
    is_evaluating = name.startswith(EVALUATION_PREFIXES)
    finder = SideEffectFinder(
        read_attributes, packages, is_evaluating, name in GRADIENT_HOOKS, is_root_training
    )
    if statement := finder.find_statement(getattr(owner, name)):
        subject = f"{type(owner).__name__}.{name}"
        raise InputError(f"{subject} may change the training with `{statement}`, but {ADVICE}")


def _check_callbacks(loss: LightningLoss) -> None:
    package, result = import_module(f"{loss.package}.callbacks"), loss.module.configure_callbacks()
    reporting_types = tuple(getattr(package, x) for x in REPORTING_CALLBACKS if hasattr(package, x))
    names = [name for name in vars(package.Callback) if name.startswith(("on_", "setup"))]
    for callback in result if isinstance(result, list | tuple) else filter(None, [result]):
        for name in [name for name in names if not name.startswith(INACTIVE_PREFIXES)]:
            function = getattr(getattr(callback, name), "__func__", None)
            is_skipped = isinstance(callback, reporting_types) and not is_overridden(callback, name)
            if function is not getattr(package.Callback, name) and not is_skipped:
                _check_hook(callback, name, set(), loss.module.training)


def _logs_name(hook: Any, name: str | None) -> bool:
    nodes = ast.walk(find_definition(hook) or ast.Pass())
    calls = [x for x in nodes if isinstance(x, ast.Call) and ast.unparse(x.func)[:8] == "self.log"]
    name_nodes: list[ast.expr] = []
    for call in calls:
        keywords = [x.value for x in call.keywords if x.arg in ("name", "dictionary")]
        for node in [*call.args[:1], *keywords]:
            name_nodes += filter(None, node.keys) if isinstance(node, ast.Dict) else [node]
    return name is not None and any(repr(name) in ast.unparse(node) for node in name_nodes)


def _list_submodule_aliases(module: Any) -> set[str]:
    """Return the attributes of module whose object is also an attribute of a submodule."""
    ids = {id(x) for item in module.modules() if item is not module for x in vars(item).values()}
    return {
        name
        for name, value in vars(module).items()
        if id(value) in ids and not isinstance(value, (*IMMUTABLE_TYPES, NoneType, tuple))
    }


def _iterate_schedule_functions(schedulers: list[Any]) -> Iterator[Any]:
    """Yield the user's functions that compute a rate."""
    for scheduler in filter(None, schedulers):
        yield from getattr(scheduler, "lr_lambdas", ())
        yield from _iterate_schedule_functions(getattr(scheduler, "_schedulers", []))
        if is_overridden(scheduler, "get_lr", ("torch",)):
            yield scheduler.get_lr


def has_starting_hooks(training: Training) -> bool:
    """Return whether the user's code runs in LightningLoss.start_training."""
    return isinstance(training.loss, LightningLoss) and any(
        is_overridden(training.model, name, LIBRARY_PACKAGES)
        for name in ("on_fit_start", "on_train_start")
    )


def check_lightning_hooks(training: Training) -> None:
    """Raise InputError if an uncalled hook may change the weights, a rate or a forecast."""
    if not isinstance(loss := training.loss, LightningLoss):
        return
    # What only validation_step reads affects no weight, unless a scheduler monitors it.
    readers = [name for name in PASS_METHODS if name != "validation_step" or loss.monitored_name]
    functions = [*_iterate_schedule_functions([training.scheduler, *loss.list_schedulers()])]
    for item in loss.module.modules():
        functions += [*item._forward_pre_hooks.values(), *item._forward_hooks.values()]
    owners = [loss.module, loss.trainer.datamodule]
    read_attributes = list_read_attributes(owners, readers, functions)
    read_attributes |= _list_submodule_aliases(loss.module)
    has_forecasts = isinstance(training.dataset, WindowDataset)
    inactive_prefixes: tuple[str, ...] = (*INACTIVE_PREFIXES, "validation_step")
    inactive_prefixes += () if has_forecasts else ("on_predict",)
    for owner, name in _list_uncalled_hooks(loss):
        subject = f"{type(owner).__name__}.{name}"
        if name == "configure_callbacks":
            _check_callbacks(loss)
        elif name == "lr_scheduler_step":
            if training.scheduler is not None:  # LightningLoss checks the module's own schedulers.
                raise InputError("an override of lr_scheduler_step is not supported")
        elif name == "predict_step":
            if has_forecasts and training.forecast is None:
                raise InputError(f"{subject} is not called for this library; override forward")
        elif not name.startswith(inactive_prefixes):
            _check_hook(owner, name, read_attributes, loss.module.training)
            if _logs_name(getattr(owner, name), loss.monitored_name):
                raise InputError(
                    f"{subject} logs {loss.monitored_name}, which ReduceLROnPlateau monitors, but "
                    "a job does not call it; log that value only in validation_step"
                )
        logger.warning("%s is not called.", subject)
