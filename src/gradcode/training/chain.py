"""The chain of checkpoints, and the reference computation of a step in one process."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradcode._native.arrays import allocate_array
from gradcode.common.hashing import Buffer, compute_parallel_digest
from gradcode.compression.quantizer import is_gradient_zero, measure_energies
from gradcode.schema.task import CancellationTask, FloatArray, ReferenceTask, Task
from gradcode.training.backend import ComputeBackend, read_shard_metadata
from gradcode.training.numerics import (
    Numerics,
    PackedPayload,
    Payload,
    QuantizationOverflow,
    TrainingState,
)
from gradcode.training.serialization import (
    create_stream,
    decode_sections,
    read_array,
    stream_sections,
)
from gradcode.training.step_builder import StepBuilder

MAX_PROBE_COUNT = 16  # A shard without targets does not show the magnitude of the gradient.


@dataclass(frozen=True, eq=False)
class Checkpoint:
    state: TrainingState
    weights_id: str
    ratios: FloatArray | None = None  # The group ratios of step state.version.
    previous_ratios: FloatArray | None = None  # Those of the step before it.


class StepResult(NamedTuple):
    payload: Payload
    loss: float
    unquantized_gradient: NDArray[np.float64]  # The sum of the task's own shard gradients.


def create_checkpoint(
    numerics: Numerics, task: Task, on_gradient: Callable[[FloatArray], object] = lambda _: None
) -> Checkpoint:
    """Return version 0. on_gradient gets the gradient of each shard that this computes."""
    weights = task.create_weights()
    probe_gradient = np.empty_like(weights)
    for shard in range(min(numerics.spec.shard_count, MAX_PROBE_COUNT)):
        task.compute_gradient(weights, task.load_batch(1, shard), probe_gradient)
        on_gradient(probe_gradient)
        metadata = read_shard_metadata(numerics, task)
        if not metadata or numerics.metadata_format.decode_metadata(metadata).has_targets:
            break
    state = numerics.create_state(weights, probe_gradient, metadata)
    return Checkpoint(state, compute_parallel_digest(weights.data))


def advance_checkpoint(
    numerics: Numerics, checkpoint: Checkpoint, payload: Payload | PackedPayload
) -> Checkpoint:
    """Return the version that payload produces. Raise ValueError if its total is malformed."""
    builder = StepBuilder(
        numerics, checkpoint.state, checkpoint.weights_id, payload.scales, payload.metadata
    )
    builder.apply_total(payload.total)
    candidate = builder.finish(payload.group_sums)
    return Checkpoint(
        candidate.state, candidate.weights_id, payload.group_ratios, checkpoint.ratios
    )


def encode_checkpoint(numerics: Numerics, checkpoint: Checkpoint) -> list[memoryview]:
    return list(stream_checkpoint(numerics, checkpoint))


def stream_checkpoint(numerics: Numerics, checkpoint: Checkpoint) -> Iterator[memoryview]:
    """Return a snapshot's buffers. Reading them may take as long as several optimizer steps."""
    ratios = [[] if r is None else [r] for r in (checkpoint.ratios, checkpoint.previous_ratios)]
    state = numerics.stream_state(checkpoint.state)
    sections = [create_stream([checkpoint.weights_id.encode()]), *map(create_stream, ratios)]
    return stream_sections(b"snapshot", [state, *sections]).buffers


def decode_checkpoint(numerics: Numerics, data: Buffer) -> Checkpoint:
    """Invert encode_checkpoint. Raise ValueError if data is malformed."""
    state, weights_id, *sections = decode_sections(b"snapshot", data, 4)
    segment_count = numerics.layout.segment_count
    ratios = (read_array(s, np.float32, segment_count) if len(s) else None for s in sections)
    return Checkpoint(numerics.decode_state(state), str(weights_id, "ascii"), *ratios)


def _sum_shards(
    backend: ComputeBackend, state: TrainingState, scales: FloatArray
) -> tuple[StepResult, bool]:
    """Compute a step at the given scales, or raise the overflows of all of its shards.

    Also return whether every shard's gradient is exactly zero.
    """
    numerics, task = backend.numerics, backend.task
    spec, layout, version = numerics.spec, numerics.layout, state.version + 1
    gradient = allocate_array(layout.parameter_count, np.float32)
    unquantized_gradient = np.zeros(layout.parameter_count)
    sums = [np.zeros(layout.padded_length, np.int32) for _ in range(len(state.references) or 1)]
    energies = np.zeros((spec.shard_count, layout.segment_count), np.float32)
    overflows: set[int] = set()
    loss, shard_metadata = 0.0, []
    for shard in range(spec.shard_count):
        loss += backend.write_gradient(state.weights, task.load_batch(version, shard), gradient)
        shard_metadata.append(read_shard_metadata(numerics, task))
        try:
            if isinstance(task, CancellationTask):
                numerics.check_rounding_floor(scales, task.get_cancelled_term_rms())
            quantized = numerics.quantize(gradient, version, shard, scales)
        except QuantizationOverflow as overflow:
            overflows.update(overflow.segments)
            continue
        unquantized_gradient += gradient
        sums[shard // spec.shards_per_group if state.references else 0] += quantized.values
        energies[shard] = quantized.energies
    if overflows:
        raise QuantizationOverflow(sorted(overflows))
    total = sum(sums[1:], sums[0])
    ratios = numerics.compute_group_ratios(measure_energies(layout, total), energies)
    metadata = numerics.metadata_format.add_metadata(shard_metadata)
    payload = Payload(scales, total, ratios, sums if state.references else None, metadata)
    loss *= numerics.metadata_format.compute_gradient_factor(metadata)
    return StepResult(payload, loss, unquantized_gradient), is_gradient_zero(energies)


def compute_step(
    numerics: Numerics, task: Task, checkpoint: Checkpoint, backend: ComputeBackend | None = None
) -> StepResult:
    """Compute the step after checkpoint, with the same integers as a cluster.

    backend computes the unquantized gradients, by default on the CPU.
    """
    backend = backend or ComputeBackend(numerics, task)
    scales = numerics.get_scales(checkpoint.state, checkpoint.previous_ratios)
    version, refinement_count = checkpoint.state.version + 1, 0
    while True:
        try:
            result, is_zero = _sum_shards(backend, checkpoint.state, scales)
        except QuantizationOverflow as overflow:
            scales = numerics.enlarge_scales(version, scales, overflow.segments)
            continue
        if is_zero:
            return result
        energies = measure_energies(numerics.layout, result.payload.total)
        ratios, mean_squares = result.payload.group_ratios, None
        if numerics.find_coarse_segments(scales).any():
            child = advance_checkpoint(numerics, checkpoint, result.payload)
            mean_squares = child.state.line_mean_squares
        refined = numerics.refine_scales(
            version, scales, energies, ratios, refinement_count, mean_squares
        )
        if refined is None:
            return result
        scales, refinement_count = refined, refinement_count + 1


def compute_reference_gradient(
    numerics: Numerics, task: Task, state: TrainingState
) -> NDArray[np.float64] | None:
    """Return the float64 gradient of the step after state, or None if task cannot compute it."""
    if not isinstance(task, ReferenceTask):
        return None
    gradient = np.zeros(numerics.layout.parameter_count)
    for shard in range(numerics.spec.shard_count):
        batch = task.load_batch(state.version + 1, shard)
        task.add_reference_gradient(state.weights, batch, gradient)
    return gradient
