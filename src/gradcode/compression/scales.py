"""The scale rule: the finest scales at which group sums rarely wrap modulo the prime.

Every input is a verified integer, and every operation is correctly rounded, so all replicas
derive the same scales. journal/design/scale-rule.md has the measurements behind the constants.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from gradcode.common.parallel import run_in_ranges
from gradcode.compression.quantizer import NonFiniteGradient, Quantizer, measure_energies
from gradcode.schema.task import FloatArray

Variances = NDArray[np.float64]

# The half range of a residue, in predicted standard deviations of a group sum.
HEADROOM = 12.0
# Gradient norms spike, so a scale shrinks slowly while it is within HOLD_FACTOR of the predicted
# one. Above that (the first steps, or after an overflow) it shrinks fast.
HOLD_FACTOR = 3.0
SLOW_DECAY = 0.98
FAST_DECAY = 0.7
# Axis factors follow a spike two steps later, and the scale then has to return.
FAST_DECAY_WITH_AXES = 0.25
# Axis factors give a total an RMS near 1 whenever its lines have a gradient.
MIN_VARIANCE_WITH_AXES = 2.0**-8
OVERFLOW_FACTOR = 16
# With axis factors, a scale is coarse above this multiple of that for a total with an RMS of 1.
# The lines that need it get larger factors, so it is temporary and may overshoot further.
COARSE_SCALE_RATIO = 64
COARSE_OVERFLOW_FACTOR = 256
MIN_SCALE = 2.0**-80
MAX_SCALE = 2.0**100
# The noise in a total is below its bound, so at this ratio of the total's norm to the bound, the
# true gradient's norm exceeds twice the bound (journal/design/scale-refinement.md).
MIN_NORM_TO_BOUND = 2.4
# Variances far below the dither's cannot be measured, so one refinement divides by at most this.
MAX_REFINEMENT_FACTOR = 8
MAX_REFINEMENT_COUNT = 8
# Of the largest scale. The bound of a segment of inactive ReLU units must still cover the float32
# error of one that is barely active (journal/design/mixed-precision.md).
MIN_SCALE_FRACTION = 2.0**-20
# From revision 4, a fraction of the RMS of the largest segment, whatever the prime. A float32 sum
# of 4,096 terms errs by about 2^-19 of the size that it has without cancellation.
MIN_SCALE_TO_RMS = 2.0**-15
MIN_SEGMENTS_PER_THREAD = 16


@dataclass(frozen=True, eq=False)
class ScaleState:
    """Per-segment statistics of the last steps. Variances exclude dither noise."""

    scales: FloatArray  # Of the last step; at version 0, of the first step.
    variances: Variances  # Of the last total.
    previous_variances: Variances  # Of the total before it.
    # Largest over the groups' last sums less their references; zero without references.
    residual_variances: Variances


class ScaleRule:
    def __init__(self, quantizer: Quantizer, version: int) -> None:
        """version selects the floor of the scales that this rule returns."""
        self._spec = spec = quantizer.spec.get_step_spec(version)
        self._layout = quantizer.layout
        self._quantizer = quantizer
        self._value_limit = quantizer.value_limit
        self._has_axes = quantizer.axes.line_count > 0
        is_strict = spec.has_strict_bound and not self._has_axes
        self._has_rounding_floor = is_strict and spec.rules.has_rounding_floor
        self._has_reference = spec.config.compression.reference == "diana"
        group_size, shard_count = spec.shards_per_group, spec.shard_count
        # The fraction of all pairs of shards that lie in one given group.
        self._pair_fraction = group_size * (group_size - 1) / (shard_count * (shard_count - 1))
        # For a total with an RMS of 1, which axis factors aim at.
        self.unit_scale = self._convert_to_scales(np.array([1 / spec.group_count]))[0]

    def find_coarse_segments(self, scales: FloatArray) -> NDArray[np.bool_]:
        """Return whether each segment's noise hides gradients of the size of their factors."""
        is_large = scales[: self._layout.segment_count] > COARSE_SCALE_RATIO * self.unit_scale
        return np.logical_and(is_large, self._has_axes)

    def enlarge_scales(self, scales: FloatArray, segments: Sequence[int]) -> FloatArray:
        """Return the scales with which to retry after a QuantizationOverflow in segments."""
        enlarged, indexes = scales.copy(), list(segments)
        is_coarse = self.find_coarse_segments(scales)[indexes]
        enlarged[indexes] *= np.where(is_coarse, COARSE_OVERFLOW_FACTOR, OVERFLOW_FACTOR)
        if enlarged.max() > MAX_SCALE:
            raise NonFiniteGradient(f"the gradient needs a scale above {MAX_SCALE:.3g}")
        # Only whole factors keep the final scales independent of the order of the overflows.
        floor = self._compute_rounding_floor(enlarged) if self._has_rounding_floor else 0
        while (is_below_floor := enlarged < floor).any():
            enlarged[is_below_floor] *= OVERFLOW_FACTOR
        return enlarged

    def _compute_rounding_floor(self, scales: NDArray) -> np.float32:
        max_rms = float(scales.max()) * self._spec.code.prime / (2 * HEADROOM)
        return np.float32(MIN_SCALE_TO_RMS * max_rms)

    def _convert_to_scales(self, group_variances: Variances) -> FloatArray:
        scales = 2 * HEADROOM / self._spec.code.prime * np.sqrt(group_variances)
        if self._has_rounding_floor:
            scales = np.maximum(scales, self._compute_rounding_floor(scales))
        elif self._spec.has_strict_bound:
            scales = np.maximum(scales, MIN_SCALE_FRACTION * scales.max())
        return np.clip(scales, MIN_SCALE, MAX_SCALE).astype(np.float32)

    def _estimate_variances(self, energies: Variances, noise_variance: float) -> Variances:
        """Return variances in squared scale units: a quarter of the noise's or more."""
        variances = energies / self._layout.lengths
        return np.maximum(variances - noise_variance, noise_variance / 4)

    def create_state(self, probe_gradient: FloatArray) -> ScaleState:
        """Bound the first group sums by assuming that all shards equal the probe shard."""
        segments = np.split(probe_gradient, self._layout.weight_offsets[1:-1])
        energies = np.empty(len(segments))

        def measure_segments(start: int, stop: int) -> None:
            for index in range(start, stop):
                # A cumulative sum has one order of additions on every CPU.
                energies[index] = np.square(segments[index], dtype=np.float64).cumsum()[-1]

        run_in_ranges(measure_segments, len(segments), MIN_SEGMENTS_PER_THREAD)
        variances = energies / self._layout.lengths
        # Other shards, or the next step, may have a gradient where the probe has none.
        variances[variances == 0] = variances.max() or 1e-12
        zeros = np.zeros_like(variances)
        scales = self._convert_to_scales(variances * self._spec.shards_per_group**2)
        return ScaleState(scales, zeros, zeros, zeros)

    def advance_state(
        self,
        state: ScaleState,
        total_energies: Variances,
        scales: FloatArray,
        residuals: Sequence[NDArray[np.int32]],
    ) -> ScaleState:
        """Record a step. residuals holds each group's sum less its reference, if there is one."""
        units = np.square(scales, dtype=np.float64)
        variances = self._estimate_variances(total_energies, self._spec.shard_count / 12)
        residual_variances = np.zeros_like(variances)
        for residual in residuals:
            energies = measure_energies(self._layout, residual)
            measured = self._estimate_variances(energies, self._spec.shards_per_group / 6)
            residual_variances = np.maximum(residual_variances, measured)
        return ScaleState(scales, variances * units, state.variances, residual_variances * units)

    @staticmethod
    def discount_spike(previous: ScaleState, state: ScaleState, ratio: float) -> ScaleState:
        """Return state as if its total were ratio times as large, but not below the previous."""
        variances = previous.variances.clip(ratio * ratio * state.variances, state.variances)
        scales = previous.scales.clip(np.float32(ratio) * state.scales, state.scales)
        return replace(state, scales=scales, variances=variances)

    def compute_group_ratios(self, total_energies: Variances, energies: FloatArray) -> FloatArray:
        """Return the variance that the scale must cover, divided by the total's variance."""
        spec = self._spec
        total_variances = self._estimate_variances(total_energies, spec.shard_count / 12)
        shard_variances = np.maximum(energies / self._layout.lengths - 1 / 6, 0)
        # At this variance the largest shard has the same headroom below the value limit.
        range_ratio = spec.code.prime / (2 * self._value_limit)
        required = shard_variances.max(axis=0) * (range_ratio * range_ratio)
        if not self._has_reference:
            by_group = shard_variances.reshape(spec.group_count, spec.shards_per_group, -1)
            own_variances = by_group.cumsum(axis=1)[:, -1]
            covariances = total_variances - own_variances.cumsum(axis=0)[-1]
            estimates = own_variances.max(axis=0) + self._pair_fraction * covariances
            required = np.maximum(required, estimates)
        return (required / total_variances).astype(np.float32)

    def _compute_bound(self, scales: FloatArray) -> float:
        return math.sqrt(math.fsum(np.square(self._quantizer.compute_error_bounds(scales))))

    def refine_scales(
        self,
        scales: FloatArray,
        total_energies: Variances,
        group_ratios: FloatArray,
        refinement_count: int,
    ) -> FloatArray | None:
        """Return finer scales with which to compute a step again, or None to accept the step.

        A step is refined if its error bound may exceed half the gradient's norm, and scales at
        which group sums do not wrap would at least halve the bound. total_energies and
        group_ratios must be those of the fully verified sum: a refinement changes the model.

        refinement_count is the number of earlier refinements of this step. A step terminates
        because it is limited, and each overflow in between moves a scale toward MAX_SCALE.
        """
        if not self._spec.rules.refines_scales or refinement_count >= MAX_REFINEMENT_COUNT:
            return None
        units, bound = np.square(scales, dtype=np.float64), self._compute_bound(scales)
        if math.sqrt(math.fsum(total_energies * units)) >= MIN_NORM_TO_BOUND * bound:
            return None
        variances = self._estimate_variances(total_energies, self._spec.shard_count / 12)
        required = self._convert_to_scales(group_ratios * variances * units)
        refined = required.clip(scales / MAX_REFINEMENT_FACTOR, scales)
        return refined if self._compute_bound(refined) <= bound / 2 else None

    def _raise_embedding_variances(self, variances: Variances, scales: FloatArray) -> Variances:
        """Prepare each segment of a table for the energy of a typical one that a batch has used.

        A batch uses few rows of a large table, so a segment's past does not predict its next sum.
        """
        variances, lengths = variances.copy(), self._layout.lengths
        energies, is_used = variances * lengths, variances > np.square(scales, dtype=np.float64)
        for table in self._layout.embedding_segments:
            if len(used := np.sort(energies[table][is_used[table]])):
                typical_energy = used[(len(used) - 1) // 2]
                variances[table] = np.maximum(variances[table], typical_energy / lengths[table])
        return variances

    def get_scales(
        self, state: ScaleState, version: int, previous_ratios: FloatArray | None
    ) -> FloatArray:
        """Return the scales of step version + 1. previous_ratios belong to step version - 1."""
        if version == 0:
            return state.scales
        lagged = 0 if previous_ratios is None else previous_ratios * state.previous_variances
        if self._has_reference:
            predicted = np.maximum(state.residual_variances, lagged)
        elif previous_ratios is None:
            predicted = state.variances / self._spec.group_count
        else:
            # The shards' own variance is one step old; their covariance is current.
            own_variances = np.maximum(lagged - self._pair_fraction * state.previous_variances, 0)
            predicted = own_variances + self._pair_fraction * state.variances
        if self._spec.rules.raises_embedding_variances:
            predicted = self._raise_embedding_variances(predicted, state.scales)
        if self._has_axes:
            predicted = np.maximum(predicted, MIN_VARIANCE_WITH_AXES / self._spec.group_count)
        needed = self._convert_to_scales(predicted)
        fast_decay = FAST_DECAY_WITH_AXES if self._has_axes else FAST_DECAY
        held = (HOLD_FACTOR * needed).clip(fast_decay * state.scales, SLOW_DECAY * state.scales)
        return np.maximum(needed, held)
