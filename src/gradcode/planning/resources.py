"""The memory and disk space that each role needs."""

import shutil
from math import ceil, sqrt
from pathlib import Path

from msgspec import Struct

from gradcode.common.formatting import format_bytes
from gradcode.common.limits import get_available_memory
from gradcode.errors import InputError
from gradcode.jobs.retention import (
    count_kept_files,
    estimate_best_weights_space,
    estimate_payload_bytes,
)
from gradcode.planning.costs import COSTS, Costs
from gradcode.planning.fleet import COORDINATOR_COUNT, Fleet
from gradcode.planning.workload import Workload, measure_workload
from gradcode.protocol.evidence.recomputer import MAX_CACHED_BYTES
from gradcode.protocol.leader.scheduler import MAX_HELD_SHARES
from gradcode.protocol.manifests import count_retained_updates
from gradcode.protocol.messages import MAX_UNSAVED_STEPS, MIN_GRADIENT_CAPACITY
from gradcode.protocol.worker.memory import estimate_gradient_bytes, estimate_required_bytes
from gradcode.protocol.worker.versions import VECTOR_COUNT
from gradcode.schema.job import JobSpec
from gradcode.tasks.forecaster.network import choose_block_count
from gradcode.training.optimizer import count_resident_vectors


class Resources(Struct, frozen=True):
    """Bytes per node. A worker's relay is not included in the worker's figure."""

    worker_memory_bytes: int
    least_worker_memory_bytes: int  # With its relay. It then signs its audits in waves.
    relay_memory_bytes: int
    leader_memory_bytes: int
    follower_memory_bytes: int
    coordinator_disk_bytes: int  # Without the dataset.


def _estimate_worker_bytes(spec: JobSpec, work: Workload, gradient_bytes: float) -> float:
    parameter_count = spec.inputs.parameter_count
    vector_count = VECTOR_COUNT + (4 if spec.config.model.factory else 0)
    # Two messages, and three updates: two as undo logs, and one that is arriving.
    stream_bytes = 2 * work.message_bytes + MAX_UNSAVED_STEPS * work.update_bytes
    join_test_bytes = 3 * 4 * parameter_count  # Two copies of the weights, and a float gradient.
    return max(vector_count * 4 * parameter_count + gradient_bytes + stream_bytes, join_test_bytes)


def _count_held_gradients(work: Workload) -> int:
    """Return a full quota of the audited step, and the next step's bundle."""
    critical_count = ceil(work.critical_per_worker)
    return max(ceil(MAX_HELD_SHARES * work.copies_per_worker) + 1, critical_count) + critical_count


def _estimate_least_worker_bytes(spec: JobSpec, work: Workload, relay_bytes: float) -> float:
    """Return the memory with which a worker reports room for its bundle and one audit."""
    gradient_count = ceil(work.critical_per_worker) + 1
    if gradient_count <= MIN_GRADIENT_CAPACITY:
        gradient_bytes = estimate_gradient_bytes(spec, MIN_GRADIENT_CAPACITY)
        return _estimate_worker_bytes(spec, work, gradient_bytes) + relay_bytes
    vector_count = 1 + (4 if spec.config.model.factory else 0)  # After the join test.
    required_bytes = estimate_required_bytes(spec, gradient_count)
    return vector_count * 4 * spec.inputs.parameter_count + required_bytes


def _estimate_activation_bytes(spec: JobSpec, costs: Costs) -> float:
    """Return the memory of one shard's passes. Each coordinator computes the join test's shard."""
    if spec.config.model.factory:
        return spec.get_sample_count(0) * spec.inputs.sample_activation_bytes
    parameter_count = spec.inputs.parameter_count
    # Each block has two square matrices.
    hidden_unit_count = sqrt(parameter_count * choose_block_count(parameter_count) / 2)
    return spec.get_sample_count(0) * (
        costs.sample_bytes + costs.hidden_unit_bytes * hidden_unit_count
    )


def estimate_resources(
    spec: JobSpec, fleet: Fleet, work: Workload, steps: int, costs: Costs = COSTS
) -> Resources:
    """Return the peak use of each role while the job saves `steps` more versions."""
    config, parameter_count = spec.config, spec.inputs.parameter_count
    payload_bytes = estimate_payload_bytes(spec)
    reference_count = spec.group_count if config.compression.reference == "diana" else 0
    state_bytes = (costs.state_bytes + 4 * reference_count) * parameter_count
    framework_bytes = costs.torch_base_bytes if config.model.factory else 0
    activation_bytes = _estimate_activation_bytes(spec, costs)
    gradient_bytes = estimate_gradient_bytes(spec, _count_held_gradients(work))
    worker_bytes = _estimate_worker_bytes(spec, work, gradient_bytes) + activation_bytes
    worker_base_bytes = costs.worker_base_bytes + framework_bytes

    # Whoever decodes the messages keeps them until their step is verified.
    part_bytes = MAX_UNSAVED_STEPS * work.sender_count * work.message_bytes
    retained_bytes = count_retained_updates(work.update_bytes) * work.update_bytes
    sum_bytes = MAX_UNSAVED_STEPS * costs.site_sum_bytes * parameter_count
    relay_bytes = 0.0
    if work.relay_count:
        # Each lane's term is kept by its relay, and by the root if it is merged.
        term_bytes = (2 * work.relay_set_count - work.sum_count) * sum_bytes
        held_bytes = part_bytes + term_bytes + work.relay_set_count * retained_bytes
        relay_bytes, part_bytes = costs.relay_base_bytes + held_bytes / work.relay_count, 0
        relay_bytes += costs.relay_bytes_per_worker * fleet.worker_count / work.relay_set_count
    # Every coordinator builds each candidate and its payload, and keeps the recent updates.
    base_bytes = costs.coordinator_base_bytes + framework_bytes + retained_bytes
    base_bytes += MAX_UNSAVED_STEPS * payload_bytes + activation_bytes
    base_bytes += max(1, work.sum_count / work.owner_count) * sum_bytes
    weight_bytes = 4 * parameter_count
    moment_bytes = int(costs.state_bytes * parameter_count) - weight_bytes
    weight_count, moment_count = count_resident_vectors(moment_bytes)
    follower_bytes = base_bytes + weight_count * (state_bytes - moment_bytes)
    follower_bytes += moment_count * moment_bytes
    # A validation, a snapshot or a joining worker retains the weights of an older version.
    follower_bytes += weight_bytes * (weight_count <= MAX_UNSAVED_STEPS)
    leader_bytes = follower_bytes + weight_bytes * (weight_count > MAX_UNSAVED_STEPS) + part_bytes
    recomputed_bytes = min(work.trusted_count * 2 * parameter_count, MAX_CACHED_BYTES)
    leader_bytes += MAX_UNSAVED_STEPS * recomputed_bytes
    leader_bytes += costs.leader_bytes_per_worker * fleet.worker_count

    kept_version_count, snapshot_count = count_kept_files(config.storage, steps)
    disk_bytes = kept_version_count * payload_bytes + snapshot_count * state_bytes
    disk_bytes += estimate_best_weights_space(spec)
    least_bytes = _estimate_least_worker_bytes(spec, work, 0 if fleet.relay_count else relay_bytes)
    return Resources(
        worker_memory_bytes=int(worker_base_bytes + worker_bytes),
        least_worker_memory_bytes=int(worker_base_bytes + activation_bytes + least_bytes),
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
    available_bytes = get_available_memory()
    if memory_bytes > available_bytes:
        raise InputError(
            f"--workers {worker_count} with {spec.inputs.parameter_count:,} parameters needs about "
            f"{format_bytes(memory_bytes)} of memory, but {format_bytes(available_bytes)} is "
            "available; lower --workers, training.batch_size or the size of the model"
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
