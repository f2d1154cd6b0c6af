"""The retention policy, as pure functions. docs/retention.md states it."""

from collections.abc import Mapping, Sequence
from math import ceil, log2, sqrt

from msgspec import Struct

from gradcode.common.formatting import format_bytes
from gradcode.errors import InputError
from gradcode.schema.job import JobSpec
from gradcode.schema.records import JobRecord
from gradcode.schema.status import CoordinatorStatus
from gradcode.storage.decisions import MAJORITY
from gradcode.storage.retention import StreamUsage

RESERVED_BYTES = 500 * 10**6  # For etcd, the database and their logs.
STATE_BYTES_PER_PARAMETER = 12  # Weights, two optimizer moments and error feedback.
PAYLOAD_EXTRA_BITS = -0.5  # Measured, per parameter, beyond the bits of a symbol.
MAX_SNAPSHOT_COUNT = 3  # Two snapshots are kept while a third is written.


class RetentionPlan(Struct, frozen=True):
    expired_job_ids: set[str]  # These keep their final model and the inputs that its export reads.
    compacted_job_ids: set[str]  # These keep no payload. It includes expired_job_ids.
    prunes_latest_job: bool  # The most recent job keeps only the payloads after its snapshots.


def _count_references(spec: JobSpec) -> int:
    return spec.group_count if spec.config.compression.reference == "diana" else 0


def estimate_payload_bytes(spec: JobSpec) -> float:
    """Return the stored size of one version: the integer sum and, for DIANA, each group's sum."""
    group_bits = log2(spec.code.prime) + PAYLOAD_EXTRA_BITS
    total_bits = group_bits + log2(sqrt(spec.group_count))
    return spec.inputs.parameter_count * (total_bits + _count_references(spec) * group_bits) / 8


def estimate_required_bytes(spec: JobSpec, step_count: int) -> int:
    """Return the disk space, without inputs, that a coordinator needs for step_count versions."""
    storage = spec.config.storage
    kept_count = storage.keep_versions or (0 if _is_prunable(spec) else step_count)
    # Payloads are pruned after each snapshot, and only those before the older snapshot.
    kept_count = max(kept_count, storage.snapshot_interval) + storage.snapshot_interval
    snapshot_count = min(MAX_SNAPSHOT_COUNT, ceil(step_count / storage.snapshot_interval))
    state_bytes = STATE_BYTES_PER_PARAMETER + 4 * _count_references(spec)
    return int(
        RESERVED_BYTES
        + min(kept_count, step_count) * estimate_payload_bytes(spec)
        + snapshot_count * state_bytes * spec.inputs.parameter_count
    )


def _is_prunable(spec: JobSpec) -> bool:
    """A job of revision 1 was submitted under the rule that nothing is deleted by default."""
    return spec.revision > 1


def _is_compactable(job: JobRecord) -> bool:
    """The last version of a job with an invalid version is not its final model."""
    return _is_prunable(job.spec) and job.invalid_version is None


def plan_retention(
    jobs: Sequence[JobRecord], usages: Mapping[str, StreamUsage], free_bytes: int
) -> RetentionPlan:
    """Decide what one coordinator drops. jobs are the undeleted jobs, oldest first.

    Payloads may use half of the space that is available to them, and none that the running job
    needs. Beyond that they are dropped, those of the oldest job first.
    """
    if not jobs:
        return RetentionPlan(set(), set(), False)
    *earlier_jobs, latest = jobs
    spec, storage = latest.spec, latest.spec.config.storage
    usage = usages.get(spec.job_id, StreamUsage())
    sizes = {
        job.spec.job_id: usages.get(job.spec.job_id, StreamUsage()).blob_bytes
        for job in filter(_is_compactable, earlier_jobs)
    }
    expired = sizes.keys() & {job.spec.job_id for job in jobs[: -storage.keep_jobs]}
    payload_bytes, needed_bytes = sum(sizes.values()) + usage.blob_bytes, RESERVED_BYTES
    if latest.state == "running":
        required_bytes = estimate_required_bytes(spec, latest.target_version - usage.last_index)
        needed_bytes = max(required_bytes, needed_bytes)
    compacted = set()
    for job_id, size in sizes.items():
        if job_id in expired or free_bytes < max(payload_bytes, needed_bytes):
            compacted.add(job_id)
            payload_bytes, free_bytes = payload_bytes - size, free_bytes + size
    # Once version 1 is pruned, no payload before the older snapshot can be applied any more.
    is_short = free_bytes < max(payload_bytes, needed_bytes) or usage.pruned_before > 1
    is_automatic = storage.keep_versions is None and _is_compactable(latest)
    return RetentionPlan(expired, compacted, is_short and is_automatic)


def check_disk_space(
    job: JobRecord,
    stored_jobs: Sequence[JobRecord],
    usages: Mapping[str, StreamUsage],
    coordinators: Sequence[CoordinatorStatus],
) -> None:
    """Raise InputError unless job fits on a majority. An unknown free space counts as enough."""
    spec = job.spec
    step_count = job.target_version - usages.get(spec.job_id, StreamUsage()).last_index
    required_bytes = estimate_required_bytes(spec, step_count) if step_count > 0 else 0
    reclaimable_bytes = sum(
        usages.get(stored.spec.job_id, StreamUsage()).blob_bytes
        for stored in filter(_is_compactable, stored_jobs)
    )
    shortages = [
        f"{item.name} has {format_bytes(item.free_bytes + reclaimable_bytes)}"
        for item in coordinators
        if item.free_bytes is not None and item.free_bytes + reclaimable_bytes < required_bytes
    ]
    if len(coordinators) - len(shortages) < MAJORITY:
        raise InputError(
            f"{step_count:,} steps need about {format_bytes(required_bytes)} of disk space on "
            f"each coordinator, but {' and '.join(shortages)}; lower storage.keep_versions or "
            "storage.snapshot_interval, or free space with `gradcode jobs --delete ID`"
        )
