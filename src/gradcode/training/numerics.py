"""The arithmetic of a training step, as pure functions of the job's specification."""

from collections.abc import Sequence
from copy import copy
from dataclasses import dataclass, field
from math import fsum, sqrt

import numpy as np
from numpy.typing import NDArray

from gradcode._native.arrays import fill_vector, require_vector
from gradcode.common.hashing import Buffer
from gradcode.compression.axes import add_rows
from gradcode.compression.axis_rule import AxisRule, AxisState
from gradcode.compression.packing import pack_integer_parts, unpack_integers
from gradcode.compression.quantized_shard import QuantizedShard
from gradcode.compression.quantizer import NonFiniteGradient, QuantizationOverflow, Quantizer
from gradcode.compression.reference import advance_reference, round_reference
from gradcode.compression.scales import MAX_REFINEMENT_COUNT, ScaleRule, ScaleState
from gradcode.schema.gradient_metadata import MetadataFormat
from gradcode.schema.job import JobSpec
from gradcode.schema.task import FloatArray
from gradcode.training.moments import Moments
from gradcode.training.optimizer import Optimizer, OptimizerStep, PackedRange, Update
from gradcode.training.serialization import (
    BufferStream,
    create_stream,
    decode_sections,
    encode_sections,
    read_array,
    stream_sections,
    view_array,
)

__all__ = [
    "NonFiniteGradient",
    "Numerics",
    "PackedPayload",
    "Payload",
    "QuantizationOverflow",
    "QuantizedShard",
    "TrainingState",
    "Update",
]

# With clipping, a spike counts no more than any other step, and the steps after it need their usual
# precision. So factors and scales follow a norm above training.max_gradient_norm at this rate.
MAX_NORM_GROWTH = 4
MAX_PROBE_NORM_RATIO = 64  # To training.max_gradient_norm. The probe shard may be a spike too.


@dataclass(frozen=True, eq=False)
class TrainingState:
    """Everything that later steps depend on. Its arrays must not be modified."""

    version: int
    weights: FloatArray
    moments: Moments  # Error feedback and optimizer moments.
    scale_state: ScaleState
    references: tuple[FloatArray, ...]  # One per group in DIANA mode, else empty.
    axis_state: AxisState  # From the totals before that of this version.
    line_mean_squares: NDArray[np.float64]  # Of this version's total.
    # With clipping and axis factors: that total's norm, and the same within MAX_NORM_GROWTH.
    gradient_norm: float = 0.0
    limited_norm: float = 0.0
    # The number of steps in which the optimizer has skipped each of its skippable_indexes.
    skipped_counts: dict[int, int] = field(default_factory=dict, kw_only=True)


@dataclass(frozen=True, eq=False)
class Payload:
    """The verified result of a step, from which the next state follows."""

    scales: FloatArray
    total: NDArray[np.int32]
    group_ratios: FloatArray
    group_sums: list[NDArray[np.int32]] | None = None  # DIANA mode only.
    metadata: bytes = b""  # The sum of the shards' GradientMetadata.


@dataclass(frozen=True, eq=False)
class PackedPayload:
    """A Payload whose total is in the format of pack_integers."""

    scales: FloatArray
    total: memoryview
    group_ratios: FloatArray
    group_sums: list[NDArray[np.int32]] | None
    metadata: bytes


class Numerics(Quantizer):
    """Adds the scale rule, the optimizer and the stored formats to a job's Quantizer."""

    def __init__(self, spec: JobSpec) -> None:
        super().__init__(spec)
        # With self, the parts would form a reference cycle that retains the pools' idle vectors.
        quantizer = copy(self)
        self._scale_rule = ScaleRule(quantizer, 1)
        self._float32_scale_rule = ScaleRule(quantizer, spec.first_float32_version or 1)
        self.find_coarse_segments = self._scale_rule.find_coarse_segments
        self.metadata_format = MetadataFormat(spec)
        self.optimizer = Optimizer(quantizer, self.metadata_format)
        self._reference_count = spec.group_count * (spec.config.compression.reference == "diana")
        self._axis_rule = AxisRule(self.axes)
        self.needs_whole_total = spec.clips_globally
        self.chunk_sizes = self.optimizer.chunk_sizes

    def create_state(
        self, weights: FloatArray, probe_gradient: FloatArray, probe_metadata: bytes = b""
    ) -> TrainingState:
        """Return version 0. probe_gradient is the gradient of one shard for version 1."""
        layout = self.layout
        if not np.isfinite(probe_gradient).all():
            raise NonFiniteGradient("the gradient of shard 0 is not finite")
        probe_norm = 0.0
        if self.needs_whole_total and self.axes.line_count:
            probe_gradient = probe_gradient.copy()
            probe_norm = self._limit_probe_norm(probe_gradient, probe_metadata)
        scales, segments = np.ones(self.scale_count, np.float32), range(layout.segment_count)
        for _ in range(2):  # The rows' factors depend on those of the columns.
            mean_squares = self.axes.measure_lines(probe_gradient, scales, segments, np.inf)
            # Between the ratios of a total to one shard for independent and for equal shards.
            mean_squares *= self.spec.shard_count * sqrt(self.spec.shard_count)
            axis_state = self._axis_rule.create_state(mean_squares)
            scales = self._append_factors(scales[: layout.segment_count], axis_state)
        if self.axes.line_count:
            probe_gradient = probe_gradient.copy()
            self.apply_factors(np.divide, probe_gradient, scales, probe_gradient)
        scale_state = self._scale_rule.create_state(probe_gradient)
        own_weights, moments = self.optimizer.allocate_state()
        weights = require_vector("weights", weights, np.float32, layout.parameter_count)
        fill_vector(own_weights, weights)
        fill_vector(moments, 0)
        return TrainingState(
            0,
            own_weights,
            Moments.from_words(layout, own_weights, moments),
            scale_state,
            (np.zeros(layout.padded_length, np.float32),) * self._reference_count,
            axis_state,
            mean_squares,
            probe_norm,
            probe_norm,
        )

    def _limit_probe_norm(self, gradient: FloatArray, metadata: bytes) -> float:
        """Clip the probe shard's gradient in place. Return the norm of a total of such shards."""
        spec, layout = self.spec, self.layout
        parts = np.split(gradient, layout.weight_offsets[1:-1])
        regions = zip(spec.inputs.regions, layout.region_segments, strict=True)
        parts = [part for region, s in regions if region.kind != "state" for part in parts[s]]
        square_sum = fsum(float(add_rows(np.square(part, dtype=np.float64))) for part in parts)
        factor: float = spec.shard_count
        if metadata:
            factor = self.metadata_format.compute_gradient_factor(metadata)
        norm = factor * sqrt(square_sum)
        limit = MAX_PROBE_NORM_RATIO * (spec.config.training.max_gradient_norm or np.inf)
        for part in parts if norm > limit else ():
            part *= np.float32(limit / norm)
        return min(norm, limit)

    def _append_factors(self, segment_scales: FloatArray, axis_state: AxisState) -> FloatArray:
        return np.append(segment_scales, self._axis_rule.compute_factors(axis_state))

    def _get_scale_rule(self, version: int) -> ScaleRule:
        is_switched = self.spec.get_step_spec(version).first_float32_version == 1
        return self._float32_scale_rule if is_switched else self._scale_rule

    def enlarge_scales(
        self, version: int, scales: FloatArray, segments: Sequence[int]
    ) -> FloatArray:
        return self._get_scale_rule(version).enlarge_scales(scales, segments)

    def get_scales(self, state: TrainingState, previous_ratios: FloatArray | None) -> FloatArray:
        """Return the scales of step state.version + 1, given the ratios of state.version - 1."""
        rule = self._get_scale_rule(state.version + 1)
        scales = rule.get_scales(state.scale_state, state.version, previous_ratios)
        return self._append_factors(scales, state.axis_state)

    def predict_scales(
        self,
        parent: TrainingState,
        scales: FloatArray,
        total_square_sums: NDArray[np.float64],
        parent_ratios: FloatArray | None,
    ) -> FloatArray:
        """Return get_scales of the child of parent, before that state exists.

        Not in DIANA mode, nor with needs_whole_total, whose scales depend on the total's norm.
        """
        assert not self.needs_whole_total
        scale_state, axis_state = self._advance_rules(parent, scales, total_square_sums, [])
        rule = self._get_scale_rule(parent.version + 2)
        scales = rule.get_scales(scale_state, parent.version + 1, parent_ratios)
        return self._append_factors(scales, axis_state)

    def refine_scales(
        self,
        version: int,
        scales: FloatArray,
        total_square_sums: NDArray[np.float64],
        group_ratios: FloatArray,
        refinement_count: int,
        line_mean_squares: NDArray[np.float64] | None = None,
    ) -> FloatArray | None:
        """Return the scales with which to compute a verified step again, or None to accept it.

        Lines that have made their segment's scale coarse get larger factors, so that its other
        weights do not receive that noise. Otherwise ScaleRule.refine_scales decides.
        line_mean_squares are those of the step's total, and are required with a coarse segment.
        """
        segment_scales, factors = np.split(scales, [self.layout.segment_count])
        is_coarse = self.find_coarse_segments(scales)
        if is_coarse.any() and refinement_count < MAX_REFINEMENT_COUNT:
            assert line_mean_squares is not None
            if (raised := self._axis_rule.raise_factors(factors, line_mean_squares)) is not None:
                unit_scale = self._scale_rule.unit_scale
                return np.append(np.where(is_coarse, unit_scale, segment_scales), raised)
        refined = self._get_scale_rule(version).refine_scales(
            segment_scales, total_square_sums, group_ratios, refinement_count
        )
        return None if refined is None else np.append(refined, factors)

    def compute_group_ratios(
        self, total_energies: NDArray[np.float64], energies: FloatArray
    ) -> FloatArray:
        """Summarize energies[shard, segment] for the scale rule."""
        shard_energies = np.asarray(energies, np.float32)
        return self._scale_rule.compute_group_ratios(total_energies, shard_energies)

    def get_reference(
        self, state: TrainingState, group: int, scales: FloatArray
    ) -> NDArray[np.int32] | None:
        """Return the integers around which the next sum of group is lifted, if not zeros."""
        return round_reference(self, state.references[group], scales) if state.references else None

    def _predict_mean_squares(self, state: TrainingState, factors: FloatArray) -> NDArray:
        """Return what the levels must cover after the step on state, which had these factors."""
        mean_squares = state.line_mean_squares
        if not self.needs_whole_total:  # Factors that a refinement has raised stay raised.
            raised_levels = self._axis_rule.find_raised_levels(state.axis_state, factors)
            return np.maximum(mean_squares, raised_levels)
        if not state.limited_norm < state.gradient_norm < np.inf:
            return mean_squares
        ratio = state.limited_norm / state.gradient_norm
        return mean_squares * np.where(self.axes.is_state_line, 1, ratio * ratio)

    def _advance_rules(
        self,
        state: TrainingState,
        scales: FloatArray,
        square_sums: NDArray[np.float64],
        residuals: Sequence[NDArray[np.int32]],
    ) -> tuple[ScaleState, AxisState]:
        scales, factors = np.split(scales, [self.layout.segment_count])
        axis_state = state.axis_state
        if state.version and len(factors):
            mean_squares = self._predict_mean_squares(state, factors)
            axis_state = self._axis_rule.advance_state(axis_state, mean_squares)
        scale_state = self._scale_rule.advance_state(
            state.scale_state, square_sums, scales, residuals
        )
        return scale_state, axis_state

    def advance_state(
        self,
        state: TrainingState,
        step: OptimizerStep,
        total: Sequence[PackedRange],
        group_sums: Sequence[NDArray[np.int32]] | None,
        line_mean_squares: NDArray[np.float64],
        gradient_norm: float,
    ) -> TrainingState:
        """Return the state after step, whose ranges are all optimized."""
        scales, max_norm = step.settings.scales, self.spec.config.training.max_gradient_norm or 0.0
        residuals, references = [], []
        if state.references:
            for reference, group_sum in zip(state.references, group_sums or (), strict=True):
                residuals.append(group_sum - round_reference(self, reference, scales))
                references.append(advance_reference(self, reference, group_sum, scales))
        scale_state, axis_state = self._advance_rules(state, scales, step.energies, residuals)
        limited_norm = min(gradient_norm, max(max_norm, MAX_NORM_GROWTH * state.limited_norm))
        if self.axes.line_count and state.version and limited_norm < gradient_norm < np.inf:
            ratio = limited_norm / gradient_norm
            scale_state = self._scale_rule.discount_spike(state.scale_state, scale_state, ratio)
        return TrainingState(
            state.version + 1,
            step.new_weights,
            self.optimizer.create_moments(step, total),
            scale_state,
            tuple(references),
            axis_state,
            line_mean_squares,
            gradient_norm,
            limited_norm,
            skipped_counts=self.optimizer.count_skipped_steps(step),
        )

    def combine_segment_errors(self, errors: NDArray[np.float64], metadata: bytes) -> float:
        """Return the L2 error of a step's gradient, given that of each segment of its total."""
        factors = np.ones(self.layout.segment_count)
        for region, segments in zip(
            self.spec.inputs.regions, self.layout.region_segments, strict=True
        ):
            if region.kind == "parameter":
                factors[segments] = self.metadata_format.compute_gradient_factor(metadata)
        return float(np.sqrt(np.sum(np.square(errors * factors))))

    def apply_update(self, weights: FloatArray, update: Sequence[Buffer]) -> FloatArray:
        """Return new weights, with the same bits as those of the candidate that has this update."""
        return self.optimizer.apply_update(weights, update)

    def encode_payload_parts(
        self,
        scales: FloatArray,
        ratios: FloatArray,
        total_parts: Sequence[Buffer],
        group_sums: Sequence[NDArray[np.int32]] | None,
        metadata: bytes,
    ) -> list[memoryview]:
        """Return buffers to be stored back to back. total_parts make up the packed total."""
        vectors = group_sums or () if self._reference_count else ()
        sections: list[Sequence[Buffer | NDArray]] = [[scales], [ratios], total_parts]
        sections += map(pack_integer_parts, vectors)
        return encode_sections(b"payload", [*sections, [metadata]] if metadata else sections)

    def encode_payload(self, payload: Payload) -> bytes:
        total_parts = pack_integer_parts(payload.total)
        return b"".join(
            self.encode_payload_parts(
                payload.scales,
                payload.group_ratios,
                total_parts,
                payload.group_sums,
                payload.metadata,
            )
        )

    def decode_packed_payload(self, data: Buffer) -> PackedPayload:
        """Like decode_payload, but leave the total packed and unchecked."""
        layout = self.layout
        size = self.metadata_format.size
        sections = decode_sections(b"payload", data, 3 + self._reference_count + bool(size))
        metadata = view_array(sections.pop(), np.uint8, size).tobytes() if size else b""
        scales = read_array(sections[0], np.float32, self.scale_count)
        ratios = read_array(sections[1], np.float32, layout.segment_count)
        group_sums = [unpack_integers(s, layout.padded_length) for s in sections[3:]]
        return PackedPayload(
            self.check_scales(scales), sections[2], ratios, group_sums or None, metadata
        )

    def decode_payload(self, data: Buffer) -> Payload:
        """Invert encode_payload. Raise ValueError if data is malformed."""
        packed = self.decode_packed_payload(data)
        total = unpack_integers(packed.total, self.layout.padded_length)
        return Payload(
            packed.scales, total, packed.group_ratios, packed.group_sums, packed.metadata
        )

    def encode_state(self, state: TrainingState) -> list[memoryview]:
        return list(self.stream_state(state).buffers)

    def stream_state(self, state: TrainingState) -> BufferStream:
        """Return the buffers of encode_state. The stream releases each array once it is read."""
        scale_state = state.scale_state
        arrays: list[NDArray] = [
            np.array([state.version], np.int64),
            state.weights,
            scale_state.scales,
            scale_state.variances,
            scale_state.previous_variances,
            scale_state.residual_variances,
            *state.references,
        ]
        if self.axes.line_count:
            norms = np.array([state.gradient_norm, state.limited_norm])
            arrays.append(np.concatenate([*state.axis_state, state.line_mean_squares, norms]))
        if indexes := self.optimizer.skippable_indexes:
            arrays.append(np.array([state.skipped_counts.get(i, 0) for i in indexes], np.int64))
        sections = [create_stream([array]) for array in arrays]
        sections.insert(2, BufferStream(state.moments.nbytes, state.moments.iterate_tiles()))
        return stream_sections(b"state", sections)

    def decode_state(self, data: Buffer) -> TrainingState:
        """Invert encode_state. Raise ValueError if data is malformed."""
        layout = self.layout
        line_count, axis_count = self.axes.line_count, len(self.axes.line_counts)
        indexes = self.optimizer.skippable_indexes
        section_count = 7 + self._reference_count + bool(line_count) + bool(indexes)
        sections = decode_sections(b"state", data, section_count)
        counts = read_array(sections.pop(), np.int64, len(indexes)).tolist() if indexes else []
        section = sections.pop() if line_count else memoryview(b"")
        lengths = [line_count] * 3 + [axis_count] * 2 + [line_count, 2 * bool(line_count)]
        *axis_arrays, line_mean_squares, norms = np.split(
            read_array(section, np.float64, sum(lengths)), np.cumsum(lengths[:-1])
        )
        weights, moments = self.optimizer.allocate_state()
        weights[:] = view_array(sections[1], np.float32, len(weights))
        moments[:] = view_array(sections[2], np.uint32, len(moments))
        return TrainingState(
            int(read_array(sections[0], np.int64, 1)[0]),
            weights,
            Moments.from_words(layout, weights, moments),
            ScaleState(
                read_array(sections[3], np.float32, layout.segment_count),
                *(read_array(s, np.float64, layout.segment_count) for s in sections[4:7]),
            ),
            tuple(read_array(s, np.float32, layout.padded_length) for s in sections[7:]),
            AxisState(*axis_arrays),
            line_mean_squares,
            *norms.tolist(),
            skipped_counts=dict(zip(indexes, counts, strict=True)),
        )
