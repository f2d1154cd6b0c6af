"""The backend for each device type, "cpu" or "cuda".

No command passes "cuda", because the backend has run only in an emulator. Add `--device` once
tests/gpu and benchmarks/gpu_shard.py pass on a GPU (journal/design/gpu-backend.md).
"""

import logging
from functools import cache

from gradcode.errors import DeviceError, DeviceMemoryError, InputError
from gradcode.gpu.backend import CudaBackend, check_job_support
from gradcode.gpu.device import Device
from gradcode.gpu.fallback import FallbackBackend
from gradcode.gpu.memory import CONTEXT_BYTES, check_free_memory, estimate_device_bytes
from gradcode.schema.job import JobSpec
from gradcode.schema.task import Task
from gradcode.training.backend import ComputeBackend
from gradcode.training.numerics import Numerics

logger = logging.getLogger(__name__)


@cache
def open_device() -> Device:
    """Return this process's GPU. Raise InputError if it has none that works."""
    try:
        device = Device()
    except DeviceError as error:
        raise InputError(f"--device cuda: {error}") from error
    logger.info("using the GPU %s", device.name)
    return device


def describe_device(device_type: str) -> str:
    return open_device().name if device_type == "cuda" else "CPU"


def check_local_workers(spec: JobSpec, worker_count: int) -> None:
    """Raise InputError unless that many new processes can compute the job on this machine's GPU."""
    check_job_support(spec)
    required_bytes = worker_count * (estimate_device_bytes(spec) + CONTEXT_BYTES)
    try:
        check_free_memory(open_device(), required_bytes, f"--workers {worker_count}")
    except DeviceMemoryError as error:
        raise InputError(f"--device cuda: {error}") from error


def create_worker_backend(device_type: str, numerics: Numerics, task: Task) -> ComputeBackend:
    """Raise InputError if the device does not support the job, or DeviceError."""
    if device_type == "cpu":
        return ComputeBackend(numerics, task)
    return CudaBackend(numerics, task, open_device(), keeps_shards=True)


def create_replay_backend(device_type: str, numerics: Numerics, task: Task) -> ComputeBackend:
    """Raise InputError if the device cannot compute the job."""
    if device_type == "cpu":
        return ComputeBackend(numerics, task)
    try:
        return FallbackBackend(numerics, task, open_device())
    except DeviceError as error:
        raise InputError(f"--device cuda: {error}") from error


def create_coordinator_backend(device_type: str, numerics: Numerics, task: Task) -> ComputeBackend:
    """A coordinator must load every job, whatever its device supports."""
    try:
        return create_replay_backend(device_type, numerics, task)
    except InputError as error:
        logger.warning("recomputing job %s on the CPU: %s", numerics.spec.job_id, error)
        return ComputeBackend(numerics, task)
