"""The GPU memory that a job needs."""

from math import isqrt

from gradcode.compression.layout import Layout
from gradcode.errors import DeviceMemoryError
from gradcode.gpu.device import Device
from gradcode.gpu.stream import get_size_class
from gradcode.schema.job import JobSpec

WEIGHT_VERSION_COUNT = 2  # The parents of the step that is audited and of the one that is computed.
SCRATCH_BYTES = 128 << 20  # For small arrays, conversions and the rows of ties.
# For each sample, times the square root of the parameter count. The layers have fewer than four
# times that many units, each with an activation and a gradient, in up to two size classes.
ACTIVATION_BYTES = 80
CONTEXT_BYTES = 600 << 20  # That the driver takes for each process.
# A shard stays on the device only while this much remains for other arrays and processes.
MIN_FREE_BYTES = 1 << 30


def estimate_device_bytes(spec: JobSpec) -> int:
    """Return the memory of one CudaBackend that keeps no shard on the device."""
    length = Layout(spec.inputs.regions).padded_length
    vector_bytes = (WEIGHT_VERSION_COUNT + 1) * get_size_class(4 * length)
    activation_bytes = ACTIVATION_BYTES * spec.get_sample_count(0) * isqrt(length)
    return vector_bytes + get_size_class(2 * length) + activation_bytes + SCRATCH_BYTES


def check_free_memory(device: Device, required_bytes: int, consumer: str) -> None:
    if (free_bytes := device.get_free_bytes()) < required_bytes:
        raise DeviceMemoryError(
            f"{consumer} needs {required_bytes >> 20:,} MiB of GPU memory, but {device.name} has "
            f"{free_bytes >> 20:,} MiB free"
        )
