"""The chain of checkpoints, and the reference computation of a step in one process."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradcode._native.arrays import allocate_array
from gradcode.common.hashing import Buffer, compute_digest
from gradcode.compression.quantizer import measure_energies
from gradcode.schema.task import FloatArray, Task
from gradcode.training.numerics import (
    Numerics,
    PackedPayload,
    Payload,
    QuantizationOverflow,
    TrainingState,
)
from gradcode.training.serialization import decode_sections, encode_sections, read_array
from gradcode.training.step_builder import StepBuilder


@dataclass(frozen=True, eq=False)
class Checkpoint:
    state: TrainingState
    weights_id: str
    ratios: FloatArray | None = None  # The group ratios of step state.version.
    previous_ratios: FloatArray | None = None  # Those of the step before it.


class StepResult(NamedTuple):
    payload: Payload
    loss: float
    true_gradient: NDArray[np.float64]


def create_checkpoint(numerics: Numerics, task: Task) -> Checkpoint:
    """Return version 0."""
    weights = task.create_weights()
    probe_gradient = np.empty_like(weights)
    task.compute_gradient(weights, task.load_batch(1, 0), probe_gradient)
    return Checkpoint(numerics.create_state(weights, probe_gradient), compute_digest(weights.data))


def advance_checkpoint(
    numerics: Numerics, checkpoint: Checkpoint, payload: Payload | PackedPayload
) -> Checkpoint:
    """Return the version that payload produces. Raise ValueError if its total is malformed."""
    builder = StepBuilder(numerics, checkpoint.state, checkpoint.weights_id, payload.scales)
    builder.apply_total(payload.total)
    candidate = builder.finish(payload.group_sums)
    return Checkpoint(
        candidate.state, candidate.weights_id, payload.group_ratios, checkpoint.ratios
    )


def encode_checkpoint(numerics: Numerics, checkpoint: Checkpoint) -> list[memoryview]:
    ratios = [[] if r is None else [r] for r in (checkpoint.ratios, checkpoint.previous_ratios)]
    state = numerics.encode_state(checkpoint.state)
    return encode_sections(b"snapshot", [state, [checkpoint.weights_id.encode()], *ratios])


def decode_checkpoint(numerics: Numerics, data: Buffer) -> Checkpoint:
    """Invert encode_checkpoint. Raise ValueError if data is malformed."""
    state, weights_id, *sections = decode_sections(b"snapshot", data, 4)
    segment_count = numerics.layout.segment_count
    ratios = (read_array(s, np.float32, segment_count) if len(s) else None for s in sections)
    return Checkpoint(numerics.decode_state(state), str(weights_id, "ascii"), *ratios)


def _sum_shards(
    numerics: Numerics, task: Task, state: TrainingState, scales: FloatArray
) -> StepResult:
    """Compute a step at the given scales, or raise the overflows of all of its shards."""
    spec, layout, version = numerics.spec, numerics.layout, state.version + 1
    gradient = allocate_array(layout.parameter_count, np.float32)
    true_gradient = np.zeros(layout.parameter_count)
    sums = [np.zeros(layout.padded_length, np.int32) for _ in range(len(state.references) or 1)]
    energies = np.zeros((spec.shard_count, layout.segment_count), np.float32)
    overflows: set[int] = set()
    loss = 0.0
    for shard in range(spec.shard_count):
        loss += task.compute_gradient(state.weights, task.load_batch(version, shard), gradient)
        try:
            quantized = numerics.quantize(gradient, version, shard, scales)
        except QuantizationOverflow as overflow:
            overflows.update(overflow.segments)
            continue
        true_gradient += gradient
        sums[shard // spec.shards_per_group if state.references else 0] += quantized.values
        energies[shard] = quantized.energies
    if overflows:
        raise QuantizationOverflow(sorted(overflows))
    total = sum(sums[1:], sums[0])
    ratios = numerics.compute_group_ratios(measure_energies(layout, total), energies)
    payload = Payload(scales, total, ratios, sums if state.references else None)
    return StepResult(payload, loss, true_gradient)


def compute_step(numerics: Numerics, task: Task, checkpoint: Checkpoint) -> StepResult:
    """Compute the step after checkpoint, with the same integers as a cluster."""
    scales = numerics.get_scales(checkpoint.state, checkpoint.previous_ratios)
    while True:
        try:
            return _sum_shards(numerics, task, checkpoint.state, scales)
        except QuantizationOverflow as overflow:
            scales = numerics.enlarge_scales(scales, overflow.segments)
