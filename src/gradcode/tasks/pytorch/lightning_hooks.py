"""Refuses each overridden hook that a new Lightning job would not call, unless the job lists it."""

import logging
from collections.abc import Iterator
from importlib import import_module
from typing import Any

from gradcode.errors import InputError
from gradcode.tasks.pytorch.forecasting_libraries import LOSS_TYPES
from gradcode.tasks.pytorch.interface import Training, WindowDataset
from gradcode.tasks.pytorch.lightning import (
    BATCH_HOOKS,
    LightningLoss,
    get_method_package,
    is_overridden,
)

logger = logging.getLogger("gradcode.data")

# A Trainer calls these after it has loaded a checkpoint, but a job before its warm start.
STARTING_HOOKS = ("on_fit_start", "on_train_start")
CALLED_HOOKS = (
    *("configure_model", "prepare_data", "setup", "train_dataloader", "val_dataloader"),
    *STARTING_HOOKS,
    *BATCH_HOOKS,
)
MODULE_HOOKS = (
    *("configure_callbacks", "lr_scheduler_step", "predict_step", "test_step", "validation_step"),
)
DATA_MODULE_HOOKS = ("load_state_dict", "on_exception", "state_dict")
# Trainer.fit does not call these, so no weight depends on them.
UNUSED_PREFIXES = ("on_test", "test_", "predict_")


def _list_uncalled_names(loss: LightningLoss) -> set[str]:
    """The names come from the installed Lightning, so a hook of a later release is checked too."""
    hooks = import_module(f"{loss.package}.core.hooks")
    classes = hooks.CheckpointHooks, hooks.DataHooks, hooks.ModelHooks
    names = {name for item in classes for name in vars(item) if not name.startswith("_")}
    return names - set(CALLED_HOOKS)


def _needs_declaration(owner: Any, name: str) -> bool:
    library = LOSS_TYPES.get(get_method_package(owner, name) or "")
    return is_overridden(owner, name) and not (library and name in library.ignored_hooks)


def _iterate_uncalled_hooks(loss: LightningLoss) -> Iterator[tuple[Any, str]]:
    for owner, own_names in [
        (loss.module, set(MODULE_HOOKS) - set(loss.called_steps)),
        (loss.trainer.datamodule, set(DATA_MODULE_HOOKS)),
    ]:
        for name in sorted(_list_uncalled_names(loss) | own_names):
            if _needs_declaration(owner, name):
                yield owner, name


def _describe_key(ignored_hooks: tuple[str, ...], names: list[str]) -> str:
    items = ", ".join(f'"{name}"' for name in dict.fromkeys([*ignored_hooks, *names]))
    return f"model.ignored_hooks = [{items}]"


def _check_ignored_names(loss: LightningLoss, ignored_hooks: tuple[str, ...]) -> None:
    names = {*_list_uncalled_names(loss), *MODULE_HOOKS, *DATA_MODULE_HOOKS, *STARTING_HOOKS}
    for name in sorted(set(ignored_hooks) - (names - set(loss.called_steps))):
        raise InputError(
            f"model.ignored_hooks has {name!r}, which is not a hook that a job leaves uncalled"
        )


def check_lightning_hooks(
    training: Training, ignored_hooks: tuple[str, ...], has_warm_start: bool
) -> None:
    """Raise InputError for a hook outside ignored_hooks that does not run as under a Trainer."""
    if not isinstance(loss := training.loss, LightningLoss):
        if ignored_hooks:
            raise InputError("model.ignored_hooks is set, but the job calls no training_step")
        return
    _check_ignored_names(loss, ignored_hooks)
    has_forecasts = isinstance(training.dataset, WindowDataset)
    unused_prefixes = UNUSED_PREFIXES + (() if has_forecasts else ("on_predict",))
    refused: dict[str, str] = {}
    for owner, name in _iterate_uncalled_hooks(loss):
        subject = f"{type(owner).__name__}.{name}"
        if name == "lr_scheduler_step" and training.scheduler is not None:
            # LightningLoss checks the module's own schedulers.
            raise InputError("an override of lr_scheduler_step is not supported")
        if name == "predict_step" and has_forecasts and training.forecast is None:
            raise InputError(f"{subject} is not called for this library; override forward")
        if name in ignored_hooks:
            continue
        if name.startswith(unused_prefixes):
            logger.warning("%s is not called.", subject)
        else:
            refused[subject] = name
    if refused:
        monitor_note = f"; ReduceLROnPlateau gets {loss.monitored_name} only from validation_step"
        raise InputError(
            f"a job does not call {', '.join(refused)}; move whatever changes a tensor, a "
            "gradient, a mode, a rate or a value that a step reads to training_step, a scheduler "
            f"or the factory, and then set {_describe_key(ignored_hooks, [*refused.values()])}"
            + monitor_note
            * bool(loss.monitored_name)
        )
    names = [x for x in STARTING_HOOKS if x not in ignored_hooks]
    if has_warm_start and (names := [x for x in names if _needs_declaration(loss.module, x)]):
        raise InputError(
            f"a job calls {' and '.join(names)} before it loads model.warm_start; if the module "
            "reads its weights there, remove that key and load the weights in the factory, or "
            f"else set {_describe_key(ignored_hooks, names)}"
        )
