"""The learning rate and the other optimizer settings of each segment in one step."""

from bisect import bisect_right
from collections.abc import Mapping, Sequence, Set
from math import inf, pi, sqrt
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gradcode.compression.layout import Layout
from gradcode.schema.config import TrainingConfig
from gradcode.schema.defaults import get_decay_steps
from gradcode.schema.gradient_metadata import TrainedTensor
from gradcode.schema.job import JobSpec, Region
from gradcode.schema.task import FloatArray

FINAL_RATE_FRACTION = 0.1
# An embedding row whose RMS is below this multiple of the dither noise gets a zero gradient.
NOISE_ROW_THRESHOLD = 1.4
# A closed gate passes values while Adam's second moment exceeds this many noise variances.
OPEN_MOMENT_RATIO = 25.0


class SegmentStep(NamedTuple):
    """The SegmentStep of _native/kernels.h."""

    is_adam: bool = False
    is_nesterov: bool = False
    learning_rate: float = 1.0  # This and epsilon include Adam's bias corrections.
    first_decay: float = 0.0  # Adam's first beta, or SGD's momentum.
    second_decay: float = 0.0
    epsilon: float = 0.0
    decay_fraction: float = 0.0  # Of each weight, subtracted in this step.
    coupled_decay: float = 0.0  # Times each weight, added to its gradient.
    noise_deviation: float = 0.0  # Of the dither in a total, in scale units; 0 without a gate.
    row_threshold: float = 0.0  # In scale units.
    open_moment: float = 0.0
    max_gradient_rms: float = inf  # Before revision 4, each segment is clipped by itself.
    gradient_factor: float = 1.0  # Of the total: for clipping and for the loss's divisor.
    is_skipped: bool = False  # Only in the settings of a tensor.


# The TensorStep of _native/kernels.h.
TENSOR_STEP_TYPE = np.dtype(
    [("start", np.int64), ("stop", np.int64), ("step", np.float32, len(SegmentStep._fields))]
)


def _compute_power(base: float, exponent: int) -> float:
    """Return base**exponent by multiplication, since pow differs between C libraries."""
    result = 1.0
    for bit in bin(exponent)[2:]:
        result *= result * (base if bit == "1" else 1)
    return result


def _compute_cosine(angle: float) -> float:
    """Return cos(angle) for angle in [0, pi] by its series; cos differs between C libraries."""
    result = 1.0
    for order in range(30, 0, -2):
        result = 1 - result * angle * angle / (order * (order - 1))
    return result


def compute_learning_rate(config: TrainingConfig, version: int) -> float:
    """Return the rate of the step that produces version.

    It rises linearly for warmup_steps, falls for decay_steps, and then stays constant.
    """
    if version < config.warmup_steps:
        return config.learning_rate * version / config.warmup_steps
    progress = min((version - config.warmup_steps) / get_decay_steps(config), 1)
    if config.decay_schedule == "cosine":
        progress = (1 - _compute_cosine(pi * progress)) / 2
    return config.learning_rate * (1 - (1 - FINAL_RATE_FRACTION) * progress)


def _interpolate_schedule(schedule: tuple[tuple[int, float], ...], version: int) -> float:
    index = bisect_right(schedule, version, key=lambda point: point[0])
    if index in (0, len(schedule)):
        return schedule[max(index - 1, 0)][1]
    (start, first_factor), (stop, last_factor) = schedule[index - 1 : index + 1]
    return first_factor + (last_factor - first_factor) * (version - start) / (stop - start)


def compute_region_step(
    spec: JobSpec,
    region: Region,
    version: int,
    gradient_factor: float = 1.0,
    skipped_count: int = 0,
) -> SegmentStep:
    """Return the settings of region in the step that produces version."""
    config, settings = spec.config.training, region.optimizer
    deviation = sqrt(spec.shard_count / 12)
    if region.kind == "state":
        return SegmentStep(noise_deviation=deviation)
    if settings.rate_schedule:
        rate = config.learning_rate * _interpolate_schedule(settings.rate_schedule, version)
    else:
        rate = compute_learning_rate(config, version)
    rate *= settings.rate_factor
    if plateau := settings.plateau:
        reduction_count = bisect_right(spec.rate_reductions, version)
        rate = max(rate * _compute_power(plateau.factor, reduction_count), plateau.min_rate)
    if settings.momentum_schedule:
        momentum = 1 - _interpolate_schedule(settings.momentum_schedule, version)
        betas = settings.betas and (momentum, settings.betas[1])
        settings = replace(settings, momentum=momentum, betas=betas)
    weight_decay = spec.weight_decay if settings.weight_decay is None else settings.weight_decay
    step = SegmentStep(
        is_nesterov=settings.is_nesterov,
        learning_rate=rate,
        first_decay=config.momentum if settings.momentum is None else settings.momentum,
        decay_fraction=min(rate * weight_decay, 1) if settings.is_decay_decoupled else 0,
        coupled_decay=0 if settings.is_decay_decoupled else weight_decay,
        noise_deviation=deviation,
        row_threshold=NOISE_ROW_THRESHOLD * deviation,
        gradient_factor=gradient_factor,
    )
    if not spec.rules.has_noise_gate:
        step = step._replace(noise_deviation=0)
    if not spec.rules.clips_global_norm:
        max_rms = (config.max_gradient_norm or inf) / sqrt(spec.inputs.parameter_count)
        step = step._replace(max_gradient_rms=max_rms)
    if (settings.algorithm or config.optimizer) == "sgd":
        return step
    first_decay, second_decay = settings.betas or config.betas
    first_correction = 1 - _compute_power(first_decay, version - skipped_count)
    second_correction = 1 - _compute_power(second_decay, version - skipped_count)
    epsilon = settings.epsilon or config.epsilon
    return step._replace(
        is_adam=True,
        learning_rate=rate * sqrt(second_correction) / first_correction,
        first_decay=first_decay,
        second_decay=second_decay,
        epsilon=epsilon * sqrt(second_correction),
        open_moment=OPEN_MOMENT_RATIO * second_correction,
    )


def compute_step_settings(
    spec: JobSpec,
    layout: Layout,
    version: int,
    skipped_counts: Mapping[int, int],
    gradient_factor: float = 1.0,
) -> FloatArray:
    """Return one SegmentStep per segment."""
    settings = np.empty((layout.segment_count, len(SegmentStep._fields)), np.float32)
    for region, segments in zip(spec.inputs.regions, layout.region_segments, strict=True):
        settings[segments] = compute_region_step(spec, region, version, gradient_factor)
        for segment in range(segments.start, segments.stop) if region.is_conditional else ():
            if count := skipped_counts.get(segment):
                settings[segment] = compute_region_step(
                    spec, region, version, gradient_factor, count
                )
    return settings


def compute_tensor_settings(
    spec: JobSpec,
    tensors: Sequence[TrainedTensor],
    version: int,
    skipped_counts: Mapping[int, int],
    unused_tensors: Set[int],
    gradient_factor: float,
) -> NDArray:
    """Return a TENSOR_STEP_TYPE for each tensor that this or an earlier step has not used."""
    rows = []
    for index, (region_index, start, stop) in enumerate(tensors):
        if (count := skipped_counts.get(index, 0)) or index in unused_tensors:
            region = spec.inputs.regions[region_index]
            step = compute_region_step(spec, region, version, gradient_factor, count)
            rows.append((start, stop, step._replace(is_skipped=index in unused_tensors)))
    return np.array(rows, TENSOR_STEP_TYPE)
