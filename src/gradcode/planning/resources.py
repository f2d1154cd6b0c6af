"""The memory and disk space that each role needs."""

import shutil
from math import ceil
from pathlib import Path

import psutil
from msgspec import Struct

from gradcode.common.formatting import format_bytes
from gradcode.compression.quantizer import choose_storage_type
from gradcode.errors import InputError
from gradcode.history.retention import MAX_SNAPSHOT_COUNT, estimate_payload_bytes
from gradcode.planning.costs import COSTS, Costs
from gradcode.planning.fleet import COORDINATOR_COUNT, Fleet
from gradcode.planning.workload import Workload, measure_workload
from gradcode.protocol.group.scheduler import MAX_RETAINED_BYTES, MIN_RETAINED_COUNT
from gradcode.protocol.leader.recomputer import MAX_CACHED_BYTES
from gradcode.protocol.leader.weight_retention import (
    count_retained_snapshots,
    count_retained_updates,
)
from gradcode.schema.job import JobSpec

# A step starts while the previous one is audited and saved.
STEPS_IN_FLIGHT = 2
WEIGHT_BUFFER_COUNT = 2


class Resources(Struct, frozen=True):
    """Bytes per node. A worker's relay is not included in the worker's figure."""

    worker_memory_bytes: int
    relay_memory_bytes: int
    leader_memory_bytes: int
    follower_memory_bytes: int
    coordinator_disk_bytes: int  # Without the dataset.


def _estimate_worker_bytes(spec: JobSpec, work: Workload, costs: Costs) -> float:
    parameter_count = spec.inputs.parameter_count
    shard_bytes = choose_storage_type(spec).itemsize * parameter_count
    # Audits stop at the retention limit, but the shards of a coded message do not.
    retained_count = min(
        STEPS_IN_FLIGHT * ceil(work.copies_per_worker),
        max(MIN_RETAINED_COUNT, MAX_RETAINED_BYTES // shard_bytes),
    )
    critical_count = ceil(work.critical_per_worker)
    shard_count = max(retained_count, critical_count) + critical_count
    # The forecaster's gradient is quantized as it is computed; a PyTorch model's is stored.
    vector_count = WEIGHT_BUFFER_COUNT + (2 if spec.config.model.factory else 0)
    stream_bytes = STEPS_IN_FLIGHT * (work.message_bytes + costs.update_bytes * parameter_count)
    return vector_count * 4 * parameter_count + shard_count * shard_bytes + stream_bytes


def estimate_resources(
    spec: JobSpec, fleet: Fleet, work: Workload, steps: int, costs: Costs = COSTS
) -> Resources:
    """Return the peak use of each role while the job saves `steps` more versions."""
    config, parameter_count = spec.config, spec.inputs.parameter_count
    payload_bytes = estimate_payload_bytes(spec)
    reference_count = spec.group_count if config.compression.reference == "diana" else 0
    state_bytes = (costs.state_bytes + 4 * reference_count) * parameter_count
    framework_bytes = costs.torch_base_bytes if config.model.factory else 0
    worker_bytes = _estimate_worker_bytes(spec, work, costs)

    # Whoever decodes the messages keeps each group's sum until its step is verified.
    received_bytes = work.sender_count * work.message_bytes
    received_bytes += STEPS_IN_FLIGHT * spec.group_count * 2 * parameter_count
    update_bytes, relay_bytes = ceil(costs.update_bytes * parameter_count), 0.0
    retained_bytes = count_retained_updates(update_bytes) * update_bytes
    sum_bytes = STEPS_IN_FLIGHT * costs.site_sum_bytes * parameter_count
    if work.relay_count:
        cached_bytes = work.relay_set_count * retained_bytes
        if work.sum_count < work.relay_set_count:  # Relays keep the inputs of a merged sum.
            received_bytes += work.relay_set_count * sum_bytes
        relay_bytes = costs.relay_base_bytes + (received_bytes + cached_bytes) / work.relay_count
        received_bytes = work.sum_count * sum_bytes
    base_bytes = costs.coordinator_base_bytes + framework_bytes
    base_bytes += work.dispatcher_count * costs.dispatcher_bytes
    follower_bytes = base_bytes + costs.follower_state_count * state_bytes
    leader_bytes = base_bytes + costs.leader_state_count * state_bytes + received_bytes
    leader_bytes += STEPS_IN_FLIGHT * payload_bytes + retained_bytes
    weight_bytes = 4 * parameter_count
    leader_bytes += count_retained_snapshots(weight_bytes) * weight_bytes
    recomputed_bytes = min(work.trusted_count * 2 * parameter_count, MAX_CACHED_BYTES)
    leader_bytes += STEPS_IN_FLIGHT * recomputed_bytes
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
    fleet = Fleet(worker_count, relay_count)
    resources = estimate_resources(spec, fleet, measure_workload(spec, fleet), steps)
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
