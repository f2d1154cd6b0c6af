"""The memory and disk space that each role needs."""

import shutil
from math import ceil, log2, sqrt
from pathlib import Path

import psutil
from msgspec import Struct

from gradcode.common.formatting import format_bytes
from gradcode.errors import InputError
from gradcode.planning.costs import COSTS, Costs
from gradcode.planning.fleet import COORDINATOR_COUNT, Fleet
from gradcode.schema.job import JobSpec

# A step starts while the previous one is audited and saved.
STEPS_IN_FLIGHT = 2
# Two snapshots are kept while a third is written.
MAX_SNAPSHOT_COUNT = 3


class Resources(Struct, frozen=True):
    """Bytes per node. Workers and relays write nothing to disk."""

    worker_memory_bytes: int
    relay_memory_bytes: int
    leader_memory_bytes: int
    follower_memory_bytes: int
    coordinator_disk_bytes: int  # Without the dataset.


def get_copy_count(spec: JobSpec, fleet: Fleet) -> int:
    """Return how many holders compute each shard in a step without faults, before the audit."""
    code = spec.code
    copy_count = code.holder_count if spec.config.coding.schedule == "static" else code.copy_count
    return min(copy_count, fleet.worker_count // spec.group_count)


def get_audit_count(spec: JobSpec, fleet: Fleet) -> int:
    """Return how many more workers compute each shard, if the coordinator recomputes none."""
    signer_count = spec.config.coding.signer_count
    if signer_count > fleet.worker_count:
        return 0
    return max(0, signer_count - get_copy_count(spec, fleet))


def compute_shards_per_worker(spec: JobSpec, fleet: Fleet) -> float:
    """Return the mean number of shards that a worker computes per step, before the audit."""
    return spec.shard_count * get_copy_count(spec, fleet) / fleet.worker_count


def compute_message_bytes(spec: JobSpec) -> float:
    """Return the size of a worker's first coded message."""
    return spec.inputs.parameter_count * spec.code.symbol_bits / spec.code.stripe_count / 8


def _count_references(spec: JobSpec) -> int:
    return spec.group_count if spec.config.compression.reference == "diana" else 0


def estimate_payload_bytes(spec: JobSpec, costs: Costs = COSTS) -> float:
    """Return the stored size of one version: the integer sum and, for DIANA, each group's sum."""
    group_bits = log2(spec.code.prime) + costs.payload_extra_bits
    total_bits = group_bits + log2(sqrt(spec.group_count))
    return spec.inputs.parameter_count * (total_bits + _count_references(spec) * group_bits) / 8


def estimate_resources(spec: JobSpec, fleet: Fleet, steps: int, costs: Costs = COSTS) -> Resources:
    """Return the peak use of each role while the job saves `steps` more versions."""
    config, parameter_count = spec.config, spec.inputs.parameter_count
    vector_bytes = 4 * parameter_count
    message_bytes, payload_bytes = compute_message_bytes(spec), estimate_payload_bytes(spec, costs)
    state_bytes = costs.state_bytes * parameter_count + _count_references(spec) * vector_bytes
    framework_bytes = costs.torch_base_bytes if config.model.factory else 0

    shards_per_worker = ceil(compute_shards_per_worker(spec, fleet))
    # Weights, int16 shard gradients and the message of each step; a gradient and an audited shard.
    step_bytes = vector_bytes + shards_per_worker * vector_bytes / 2 + message_bytes
    worker_bytes = STEPS_IN_FLIGHT * step_bytes + 1.5 * vector_bytes

    # Whoever decodes the messages keeps them until their step is verified.
    received_bytes = STEPS_IN_FLIGHT * fleet.worker_count * message_bytes
    relay_bytes = 0.0
    if fleet.relay_count:
        slice_bytes = (received_bytes + 3 * vector_bytes * fleet.site_count) / fleet.relay_count
        relay_bytes = costs.relay_base_bytes + slice_bytes
        received_bytes = STEPS_IN_FLIGHT * fleet.site_count * costs.site_sum_bytes * parameter_count
    base_bytes = costs.coordinator_base_bytes + framework_bytes
    follower_bytes = base_bytes + costs.follower_state_count * state_bytes
    leader_bytes = base_bytes + costs.leader_state_count * state_bytes + received_bytes
    leader_bytes += costs.leader_bytes_per_worker * fleet.worker_count

    storage = config.storage
    kept_version_count = steps
    if storage.keep_versions is not None:
        # Payloads after the older snapshot are never pruned.
        kept_version_count = min(steps, max(storage.keep_versions, 2 * storage.snapshot_interval))
    snapshot_count = min(MAX_SNAPSHOT_COUNT, ceil(steps / storage.snapshot_interval))
    disk_bytes = kept_version_count * payload_bytes + snapshot_count * state_bytes
    return Resources(
        worker_memory_bytes=int(costs.worker_base_bytes + framework_bytes + worker_bytes),
        relay_memory_bytes=int(relay_bytes),
        leader_memory_bytes=int(leader_bytes),
        follower_memory_bytes=int(follower_bytes),
        coordinator_disk_bytes=int(costs.etcd_disk_bytes + disk_bytes),
    )


def check_resources(
    spec: JobSpec, worker_count: int, relay_count: int, steps: int, directory: Path
) -> None:
    """Raise InputError if this machine cannot run all nodes for `steps` more versions."""
    resources = estimate_resources(spec, Fleet(worker_count, relay_count), steps)
    memory_bytes = (
        worker_count * resources.worker_memory_bytes
        + relay_count * resources.relay_memory_bytes
        + resources.leader_memory_bytes
        + (COORDINATOR_COUNT - 1) * resources.follower_memory_bytes
    )
    available_bytes = psutil.virtual_memory().available
    if memory_bytes > available_bytes:
        raise InputError(
            f"--workers {worker_count} with {spec.inputs.parameter_count:,} parameters needs about "
            f"{format_bytes(memory_bytes)} of memory, but {format_bytes(available_bytes)} is "
            "available; lower --workers or the size of the model"
        )
    directory = directory.absolute()
    existing_directory = next(path for path in (directory, *directory.parents) if path.exists())
    free_bytes = shutil.disk_usage(existing_directory).free
    disk_bytes = COORDINATOR_COUNT * resources.coordinator_disk_bytes
    if disk_bytes > free_bytes:
        raise InputError(
            f"{steps:,} steps need about {format_bytes(disk_bytes)} of disk space in {directory}, "
            f"but {format_bytes(free_bytes)} is free; lower --steps or set storage.keep_versions"
        )
