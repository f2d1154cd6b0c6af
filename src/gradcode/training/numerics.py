"""The arithmetic of a training step, as pure functions of the job's specification."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from gradcode._native.arrays import fill_vector, require_vector
from gradcode.common.hashing import Buffer
from gradcode.compression.packing import pack_integer_parts, unpack_integers
from gradcode.compression.quantized_shard import QuantizedShard
from gradcode.compression.quantizer import NonFiniteGradient, QuantizationOverflow, Quantizer
from gradcode.compression.reference import advance_reference, round_reference
from gradcode.compression.scales import ScaleRule, ScaleState, enlarge_scales
from gradcode.schema.job import JobSpec
from gradcode.schema.task import FloatArray
from gradcode.training.optimizer import Optimizer, OptimizerStep, Update
from gradcode.training.serialization import decode_sections, encode_sections, read_array, view_array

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


@dataclass(frozen=True, eq=False)
class TrainingState:
    """Everything that later steps depend on. Its arrays must not be modified."""

    version: int
    weights: FloatArray
    moments: NDArray[np.uint32]  # Error feedback and optimizer moments.
    scale_state: ScaleState
    references: tuple[FloatArray, ...]  # One per group in DIANA mode, else empty.


@dataclass(frozen=True, eq=False)
class Payload:
    """The verified result of a step, from which the next state follows."""

    scales: FloatArray
    total: NDArray[np.int32]
    group_ratios: FloatArray
    group_sums: list[NDArray[np.int32]] | None = None  # DIANA mode only.


@dataclass(frozen=True, eq=False)
class PackedPayload:
    """A Payload whose total is in the format of pack_integers."""

    scales: FloatArray
    total: memoryview
    group_ratios: FloatArray
    group_sums: list[NDArray[np.int32]] | None


class Numerics(Quantizer):
    """Adds the scale rule, the optimizer and the stored formats to a job's Quantizer."""

    def __init__(self, spec: JobSpec) -> None:
        super().__init__(spec)
        self._scale_rule = ScaleRule(self)
        self.optimizer = Optimizer(self)
        self._reference_count = spec.group_count * (spec.config.compression.reference == "diana")
        self.refine_scales = self._scale_rule.refine_scales
        self.chunk_sizes = self.optimizer.chunk_sizes

    def create_state(self, weights: FloatArray, probe_gradient: FloatArray) -> TrainingState:
        """Return version 0. probe_gradient is the gradient of shard 0 for version 1."""
        layout = self.layout
        scale_state = self._scale_rule.create_state(probe_gradient)
        own_weights, moments = self.optimizer.allocate_state()
        weights = require_vector("weights", weights, np.float32, layout.parameter_count)
        fill_vector(own_weights, weights)
        fill_vector(moments, 0)
        return TrainingState(
            0,
            own_weights,
            moments,
            scale_state,
            (np.zeros(layout.padded_length, np.float32),) * self._reference_count,
        )

    def get_scales(self, state: TrainingState, previous_ratios: FloatArray | None) -> FloatArray:
        """Return the scales of step state.version + 1, given the ratios of state.version - 1."""
        return self._scale_rule.get_scales(state.scale_state, state.version, previous_ratios)

    def compute_group_ratios(
        self, total_energies: NDArray[np.float64], energies: FloatArray
    ) -> FloatArray:
        """Summarize energies[shard, segment] for the scale rule."""
        shard_energies = np.asarray(energies, np.float32)
        return self._scale_rule.compute_group_ratios(total_energies, shard_energies)

    enlarge_scales = staticmethod(enlarge_scales)

    def get_reference(
        self, state: TrainingState, group: int, scales: FloatArray
    ) -> NDArray[np.int32] | None:
        """Return the integers around which the next sum of group is lifted, if not zeros."""
        return round_reference(self, state.references[group], scales) if state.references else None

    def advance_state(
        self,
        state: TrainingState,
        step: OptimizerStep,
        group_sums: Sequence[NDArray[np.int32]] | None,
    ) -> TrainingState:
        """Return the state after step, whose ranges are all optimized."""
        scales, energies = step.scales, step.energies
        residuals, references = [], []
        if state.references:
            for reference, group_sum in zip(state.references, group_sums or (), strict=True):
                residuals.append(group_sum - round_reference(self, reference, scales))
                references.append(advance_reference(self, reference, group_sum, scales))
        scale_state = self._scale_rule.advance_state(state.scale_state, energies, scales, residuals)
        return TrainingState(
            state.version + 1, step.new_weights, step.new_moments, scale_state, tuple(references)
        )

    def apply_update(self, weights: FloatArray, update: Sequence[Buffer]) -> FloatArray:
        """Return new weights, with the same bits as those of the candidate that has this update."""
        return self.optimizer.apply_update(weights, update)

    def encode_payload_parts(
        self,
        scales: FloatArray,
        ratios: FloatArray,
        total_parts: Sequence[Buffer],
        group_sums: Sequence[NDArray[np.int32]] | None,
    ) -> list[memoryview]:
        """Return buffers to be stored back to back. total_parts make up the packed total."""
        vectors = group_sums or () if self._reference_count else ()
        sections: list[Sequence[Buffer | NDArray]] = [[scales], [ratios], total_parts]
        return encode_sections(b"payload", [*sections, *map(pack_integer_parts, vectors)])

    def encode_payload(self, payload: Payload) -> bytes:
        total_parts = pack_integer_parts(payload.total)
        return b"".join(
            self.encode_payload_parts(
                payload.scales, payload.group_ratios, total_parts, payload.group_sums
            )
        )

    def decode_packed_payload(self, data: Buffer) -> PackedPayload:
        """Like decode_payload, but leave the total packed and unchecked."""
        layout = self.layout
        sections = decode_sections(b"payload", data, 3 + self._reference_count)
        scales, ratios = (read_array(s, np.float32, layout.segment_count) for s in sections[:2])
        group_sums = [unpack_integers(s, layout.padded_length) for s in sections[3:]]
        return PackedPayload(self.check_scales(scales), sections[2], ratios, group_sums or None)

    def decode_payload(self, data: Buffer) -> Payload:
        """Invert encode_payload. Raise ValueError if data is malformed."""
        packed = self.decode_packed_payload(data)
        total = unpack_integers(packed.total, self.layout.padded_length)
        return Payload(packed.scales, total, packed.group_ratios, packed.group_sums)

    def encode_state(self, state: TrainingState) -> list[memoryview]:
        scale_state = state.scale_state
        arrays: list[NDArray] = [
            np.array([state.version], np.int64),
            state.weights,
            state.moments,
            scale_state.scales,
            scale_state.variances,
            scale_state.previous_variances,
            scale_state.residual_variances,
            *state.references,
        ]
        return encode_sections(b"state", [[array] for array in arrays])

    def decode_state(self, data: Buffer) -> TrainingState:
        """Invert encode_state. Raise ValueError if data is malformed."""
        layout = self.layout
        sections = decode_sections(b"state", data, 7 + self._reference_count)
        weights, moments = self.optimizer.allocate_state()
        weights[:] = view_array(sections[1], np.float32, len(weights))
        moments[:] = view_array(sections[2], np.uint32, len(moments))
        return TrainingState(
            int(read_array(sections[0], np.int64, 1)[0]),
            weights,
            moments,
            ScaleState(
                read_array(sections[3], np.float32, layout.segment_count),
                *(read_array(s, np.float64, layout.segment_count) for s in sections[4:7]),
            ),
            tuple(read_array(s, np.float32, layout.padded_length) for s in sections[7:]),
        )
