"""Translates a torch.optim optimizer and its scheduler into the settings of regions.

Neither object runs during training (journal/design/pytorch-optimizer.md).
"""

import warnings
from bisect import bisect_left
from collections.abc import Mapping
from itertools import zip_longest
from math import inf, isclose
from typing import Any

import torch
from msgspec.structs import replace
from torch import optim
from torch.optim.lr_scheduler import ReduceLROnPlateau

from gradcode.errors import InputError
from gradcode.schema.config import TrainingConfig
from gradcode.schema.job import OptimizerSettings, PlateauSettings
from gradcode.tasks.pytorch.interface import StepLoss, Training
from gradcode.tasks.pytorch.schedule_inputs import refuse_state_reads

# A schedule is recorded past training.steps, up to both limits, so that a resume can raise that.
MIN_SCHEDULE_LENGTH = 20_000
MIN_SCHEDULE_PAIR_COUNT = 256
# Of the piecewise linear rate: relative to it, plus relative to the initial rate or a lower peak.
RELATIVE_TOLERANCE, ABSOLUTE_TOLERANCE = 1e-3, 1e-6
OPTIMIZER_KEYS = (
    "optimizer",
    "learning_rate",
    "betas",
    "epsilon",
    "momentum",
    "weight_decay",
    "warmup_steps",
    "decay_steps",
    "decay_schedule",
)
TRANSLATED_OPTIONS = {"lr", "betas", "eps", "weight_decay", "momentum", "nesterov"}
TRANSLATED_OPTIONS |= {"decoupled_weight_decay"}
KERNEL_OPTIONS = {"foreach", "fused", "capturable"}  # They do not change the algorithm.

Schedulers = list[tuple[Any, int]]  # Each with the number of steps between its calls.


def _read_optimizer(training: Training, steps: int) -> tuple[optim.Optimizer | None, Schedulers]:
    optimizer = training.optimizer
    schedulers: Schedulers = [] if training.scheduler is None else [(training.scheduler, 1)]
    if isinstance(training.loss, StepLoss) and optimizer is None and not schedulers:
        optimizer, schedulers = training.loss.configure_optimizer(steps)
    for scheduler, _ in schedulers:
        if not isinstance(scheduler, optim.lr_scheduler.LRScheduler):
            raise InputError(
                f"the scheduler {type(scheduler).__name__} is not supported; pass a "
                "torch.optim.lr_scheduler.LRScheduler"
            )
        if optimizer not in (None, scheduler.optimizer):
            raise InputError("the scheduler belongs to another optimizer than Training.optimizer")
        optimizer = scheduler.optimizer
    if optimizer is not None and type(optimizer) not in (optim.AdamW, optim.Adam, optim.SGD):
        raise InputError(
            f"the optimizer {type(optimizer).__name__} is not supported; pass an instance of "
            "torch.optim.AdamW, Adam or SGD"
        )
    return optimizer, schedulers


def _read_plateau(schedulers: Schedulers, config: TrainingConfig) -> list[PlateauSettings]:
    """Return the settings of each group, or none if no ReduceLROnPlateau can act in the job."""
    scheduler, period = schedulers[0]
    if len(schedulers) > 1 or type(scheduler) is not ReduceLROnPlateau:
        raise InputError("ReduceLROnPlateau must be the only scheduler, and not a subclass")
    if config.validation_interval is None and (scheduler.patience + 1) * period >= config.steps:
        return []
    if config.validation_interval is None:
        example = f", such as {period} for each epoch" if period > 1 else ""
        raise InputError(f"ReduceLROnPlateau needs training.validation_interval{example}")
    if scheduler.mode != "min":
        raise InputError("ReduceLROnPlateau follows validation_loss, so it needs mode='min'")
    return [
        PlateauSettings(
            float(scheduler.factor),
            min(max(float(min_rate), scheduler.eps), float(group["lr"])),
            scheduler.patience,
            scheduler.cooldown,
            float(scheduler.threshold),
            scheduler.threshold_mode == "rel",
        )
        for group, min_rate in zip(scheduler.optimizer.param_groups, scheduler.min_lrs, strict=True)
    ]


def _check_optimizer(optimizer: optim.Optimizer, config: TrainingConfig) -> None:
    for key in OPTIMIZER_KEYS:
        if getattr(config, key) != getattr(TrainingConfig(), key):
            raise InputError(f"training.{key} has no effect, because the factory has an optimizer")
    if optimizer.state:
        raise InputError("the optimizer has state from earlier steps, which cannot be loaded")
    if optimizer._optimizer_step_pre_hooks or optimizer._optimizer_step_post_hooks:
        raise InputError("the optimizer has a step hook, which is not supported")
    for group in optimizer.param_groups:
        for option in sorted(set(optimizer.defaults) - TRANSLATED_OPTIONS - KERNEL_OPTIONS):
            if group[option]:
                raise InputError(f"the optimizer's {option}={group[option]!r} is not supported")
        if not 0 <= group.get("momentum", 0) < 1:
            raise InputError(f"the optimizer's momentum={group['momentum']} is not below 1")


def _read_settings(group: dict[str, Any]) -> OptimizerSettings:
    """Return the settings of a parameter group, without its rate."""
    settings = OptimizerSettings(
        weight_decay=float(group["weight_decay"]),
        is_decay_decoupled=group.get("decoupled_weight_decay", False),
    )
    if "betas" in group:
        betas = float(group["betas"][0]), float(group["betas"][1])
        return replace(settings, algorithm="adam", betas=betas, epsilon=float(group["eps"]))
    momentum = float(group["momentum"])
    return replace(settings, algorithm="sgd", momentum=momentum, is_nesterov=group["nesterov"])


def _get_base_rate(group: dict[str, Any]) -> float:
    return float(group.get("initial_lr", group["lr"])) or 1.0


def _get_momentum(group: dict[str, Any]) -> float:
    return float(group["betas"][0] if "betas" in group else group["momentum"])


def _list_constants(group: dict[str, Any]) -> list[Any]:
    return [group.get(key) for key in ("weight_decay", "eps", "nesterov")] + [
        *group.get("betas", ())[1:]
    ]


def _record_schedules(
    training: Training, optimizer: optim.Optimizer, schedulers: Schedulers, steps: int
) -> list[list[tuple[float, float]]]:
    """Return the rate and the momentum of each group, from the first step."""
    groups = optimizer.param_groups
    schedules: list[list[tuple[float, float]]] = [[] for _ in groups]
    constants = [_list_constants(group) for group in groups]
    for index in range(max(steps, MIN_SCHEDULE_LENGTH) if schedulers else 1):
        try:
            for scheduler, period in schedulers if index else ():
                if isinstance(training.loss, StepLoss):
                    training.loss.advance_scheduler(scheduler, period, index)
                else:
                    scheduler.step()
            values = [(float(group["lr"]), _get_momentum(group)) for group in groups]
            if not all(0 <= rate < inf and 0 <= momentum < 1 for rate, momentum in values):
                raise ValueError(f"the rates and momenta are {values}")
        except Exception as error:
            if index >= steps:
                break
            raise InputError(
                f"the scheduler fails at step {index + 1} of training.steps = {steps}: {error}"
            ) from error
        if [_list_constants(group) for group in groups] != constants:
            raise InputError("a scheduler may change only the rate, the momentum and betas[0]")
        for schedule, value in zip(schedules, values, strict=True):
            schedule.append(value)
    return schedules


def _compute_absolute_tolerance(factors: list[float], steps: int) -> float:
    return ABSOLUTE_TOLERANCE * min(max(factors[:steps]), 1)


def _fit_schedule(factors: list[float], steps: int) -> tuple[tuple[int, float], ...]:
    """Return few (version, factor) pairs whose interpolation is within the tolerances."""
    # Rounding hides the last bits of the C library's cos and pow, so any machine can resume.
    factors = [float(f"{round(factor, 12):.6g}") for factor in factors]
    tolerance = _compute_absolute_tolerance(factors, steps)
    while len(factors) > 1 and factors[-1] == factors[-2]:
        factors.pop()
    corners, min_slope, max_slope = [0], -inf, inf
    for index in range(1, len(factors)):
        slope = (factors[index] - factors[corners[-1]]) / (index - corners[-1])
        if not min_slope <= slope <= max_slope:
            corners.append(index - 1)
            slope, min_slope, max_slope = factors[index] - factors[index - 1], -inf, inf
        margin = (RELATIVE_TOLERANCE * factors[index] + tolerance) / (index - corners[-1])
        min_slope, max_slope = max(min_slope, slope - margin), min(max_slope, slope + margin)
    corners = sorted({*corners, len(factors) - 1})
    count = max(MIN_SCHEDULE_PAIR_COUNT, bisect_left(corners, steps - 1) + 1)
    return tuple((index + 1, factors[index]) for index in corners[:count])


def translate_optimizer(
    training: Training, config: TrainingConfig
) -> list[tuple[OptimizerSettings, list[torch.Tensor]]] | None:
    """Return the settings and the parameters of each group, or None without an optimizer."""
    optimizer, schedulers = _read_optimizer(training, config.steps)
    if optimizer is None:
        return None
    _check_optimizer(optimizer, config)
    plateaus: list[PlateauSettings] = []
    if any(isinstance(scheduler, ReduceLROnPlateau) for scheduler, _ in schedulers):
        plateaus, schedulers = _read_plateau(schedulers, config), []
    # optimizer.step() is never called.
    with warnings.catch_warnings(action="ignore"), refuse_state_reads(optimizer):
        schedules = _record_schedules(training, optimizer, schedulers, config.steps)
    groups = []
    for group, schedule, plateau in zip_longest(optimizer.param_groups, schedules, plateaus):
        base_rate = _get_base_rate(group)
        settings = replace(
            _read_settings(group),
            rate_factor=base_rate / config.learning_rate,
            rate_schedule=_fit_schedule([rate / base_rate for rate, _ in schedule], config.steps),
            plateau=plateau,
        )
        if len({momentum for _, momentum in schedule}) > 1:
            complements = [1 - momentum for _, momentum in schedule]
            settings = replace(settings, momentum_schedule=_fit_schedule(complements, config.steps))
        groups.append((settings, group["params"]))
    return groups


def check_stored_schedules(
    training: Training,
    settings: Mapping[int, OptimizerSettings],
    configured_steps: int,
    stored_steps: int,
    steps: int,
) -> None:
    """Raise InputError if a rate or a momentum changes after its stored schedule, up to steps.

    settings holds the stored ones by the id of a parameter. configured_steps is training.steps of
    the submission, and stored_steps that of the job before this resume.
    """
    optimizer, schedulers = _read_optimizer(training, configured_steps)
    if optimizer is None or any(isinstance(item, ReduceLROnPlateau) for item, _ in schedulers):
        return
    with warnings.catch_warnings(action="ignore"):
        schedules = _record_schedules(training, optimizer, schedulers, steps)
    last_valid_steps = [steps]
    for group, schedule in zip(optimizer.param_groups, schedules, strict=True):
        for stored in {settings[key] for key in map(id, group["params"]) if key in settings}:
            rates = [rate / _get_base_rate(group) for rate, _ in schedule]
            complements = [1 - momentum for _, momentum in schedule]
            for values, pairs in [
                (rates, stored.rate_schedule),
                (complements, stored.momentum_schedule or [(1, complements[0])]),
            ]:
                last_version, last_value = pairs[-1]
                tolerance = _compute_absolute_tolerance(values, stored_steps)
                last_valid_steps += [
                    index
                    for index in range(max(last_version, stored_steps), min(steps, len(values)))
                    if not isclose(
                        values[index], last_value, rel_tol=RELATIVE_TOLERANCE, abs_tol=tolerance
                    )
                ]
    if (limit := min(last_valid_steps)) < steps:
        raise InputError(
            f"training.steps = {steps} exceeds the job's stored schedule, which follows the "
            f"scheduler up to step {limit}; set training.steps to at most {limit}, or start a new "
            "job with model.warm_start"
        )
