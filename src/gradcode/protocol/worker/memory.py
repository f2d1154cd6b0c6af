"""The memory that a worker's gradients take, and how many of them it has room for."""

from gradcode.compression.quantizer import choose_storage_type
from gradcode.protocol.messages import MIN_GRADIENT_CAPACITY
from gradcode.protocol.worker.packed_shards import MAX_UNPACKED_BYTES
from gradcode.schema.job import JobSpec

PACKED_BYTES_PER_PARAMETER = 0.65  # The most that a trained 200M model has taken.
# What a worker allocates after its join test besides gradients: a second vector of weights, two
# messages, three updates, and the buffers of its relay.
RESERVED_BYTES_PER_PARAMETER = 8
GRADIENT_MEMORY_FRACTION = 0.8  # Of the rest, which also has to hold activations and batches.


def _count_unpacked_gradients(spec: JobSpec) -> tuple[int, int]:
    """Also return the bytes of each. One is being packed while the next is computed."""
    size = choose_storage_type(spec).itemsize * spec.inputs.parameter_count
    return MAX_UNPACKED_BYTES // size + 2, size


def estimate_gradient_bytes(spec: JobSpec, gradient_count: int) -> float:
    unpacked_count, size = _count_unpacked_gradients(spec)
    packed_size = PACKED_BYTES_PER_PARAMETER * spec.inputs.parameter_count
    packed_count = max(gradient_count - unpacked_count, 0)
    return (gradient_count - packed_count) * size + packed_count * packed_size


def compute_gradient_capacity(spec: JobSpec, available_bytes: int) -> int:
    """Return how many gradients fit, if available_bytes are free after the join test."""
    parameter_count = spec.inputs.parameter_count
    free_bytes = available_bytes - RESERVED_BYTES_PER_PARAMETER * parameter_count
    free_bytes = int(GRADIENT_MEMORY_FRACTION * free_bytes)
    unpacked_count, size = _count_unpacked_gradients(spec)
    count = min(free_bytes // size, unpacked_count)
    if count == unpacked_count:
        count += int((free_bytes - count * size) / (PACKED_BYTES_PER_PARAMETER * parameter_count))
    return max(count, MIN_GRADIENT_CAPACITY)


def estimate_required_bytes(spec: JobSpec, gradient_count: int) -> float:
    """Return the least available_bytes for which the capacity is gradient_count."""
    reserved_bytes = RESERVED_BYTES_PER_PARAMETER * spec.inputs.parameter_count
    return reserved_bytes + estimate_gradient_bytes(spec, gradient_count) / GRADIENT_MEMORY_FRACTION
