"""The retention policy, as pure functions. docs/retention.md states it."""

from collections.abc import Mapping, Sequence
from math import ceil, log2, sqrt

from msgspec import Struct, msgpack

from gradcode.common.formatting import format_bytes
from gradcode.errors import InputError
from gradcode.jobs.control_entry import ReadBlob, read_deletion_pages
from gradcode.schema.config import StorageConfig
from gradcode.schema.job import JobSpec
from gradcode.schema.records import VALIDATION_SUFFIX, JobRecord, ValidationRecord
from gradcode.schema.status import CoordinatorStatus
from gradcode.storage.copier import RESERVED_BYTES
from gradcode.storage.decisions import MAJORITY
from gradcode.storage.entry import Entry
from gradcode.storage.retention import StreamUsage
from gradcode.storage.space import DiskFull, compute_extra_reserve

STATE_BYTES_PER_PARAMETER = 12  # Weights, two optimizer moments and error feedback.
PAYLOAD_EXTRA_BITS = -0.5  # Measured, per parameter, beyond the bits of a symbol.
PAYLOAD_MARGIN = 1.25  # Of one payload over the estimate of their mean size.
MAX_SNAPSHOT_COUNT = 3  # Two snapshots are kept while a third is written.
NEW_BEST_WEIGHTS_COPY_COUNT = 2  # A new best version is stored once this many copies would fit.


class RetentionPlan(Struct, frozen=True):
    compacted_job_ids: set[str]  # These keep their final model and the inputs of its export.
    prunes_current_job: bool  # The current job keeps only the payloads after its snapshots.


class _Deletions(Struct):
    """A part of ControlState, which is quicker to decode."""

    deleted_job_ids: frozenset[str] = frozenset()
    deletion_digests: tuple[str, ...] = ()


async def find_first_kept_index(
    head: Entry, control_head: Entry | None, read_blob: ReadBlob
) -> int | None:
    """See RetentionRules. A deleted job keeps no blob, and a validation only the best weights."""
    deletions = msgpack.decode(control_head.body, type=_Deletions) if control_head else _Deletions()
    earlier_ids = await read_deletion_pages(read_blob, deletions.deletion_digests)
    job_id = head.stream.removesuffix(VALIDATION_SUFFIX)
    if job_id in deletions.deleted_job_ids or job_id in earlier_ids:
        return head.index + 1
    if head.stream.endswith(VALIDATION_SUFFIX):
        return msgpack.decode(head.body, type=ValidationRecord).best_index
    return None


class _Uploads(Struct):
    """Like _Deletions."""

    uploads: dict[str, float] = {}


def find_min_use_time(control_head: Entry) -> float:
    """See RetentionRules. A block is uploaded or reused after its upload was registered."""
    return max(msgpack.decode(control_head.body, type=_Uploads).uploads.values(), default=0.0)


def _count_references(spec: JobSpec) -> int:
    return spec.group_count if spec.config.compression.reference == "diana" else 0


def estimate_payload_bytes(spec: JobSpec) -> float:
    """Return the stored size of one version: the integer sum and, for DIANA, each group's sum."""
    group_bits = log2(spec.code.prime) + PAYLOAD_EXTRA_BITS
    total_bits = group_bits + log2(sqrt(spec.group_count))
    return spec.inputs.parameter_count * (total_bits + _count_references(spec) * group_bits) / 8


def estimate_max_entry_bytes(spec: JobSpec) -> int:
    """Return a bound on the blobs of one entry: a version's payload, or the best weights."""
    return max(int(PAYLOAD_MARGIN * estimate_payload_bytes(spec)), _get_best_weights_bytes(spec))


def _get_best_weights_bytes(spec: JobSpec) -> int:
    return 4 * spec.inputs.parameter_count if spec.config.training.validation_interval else 0


def estimate_best_weights_space(spec: JobSpec) -> int:
    """Return the space of the stored best weights, and of the room that new ones wait for."""
    return (1 + NEW_BEST_WEIGHTS_COPY_COUNT) * _get_best_weights_bytes(spec)


def estimate_snapshot_bytes(spec: JobSpec) -> int:
    return (STATE_BYTES_PER_PARAMETER + 4 * _count_references(spec)) * spec.inputs.parameter_count


def count_kept_files(storage: StorageConfig, step_count: int) -> tuple[int, int]:
    """Return the most payloads and snapshots that a job keeps on a disk with enough space."""
    interval, payload_count, snapshot_count = (
        storage.snapshot_interval,
        step_count,
        MAX_SNAPSHOT_COUNT,
    )
    if storage.keep_versions:  # Payloads are pruned after each snapshot, up to an earlier one.
        interval_count = ceil(storage.keep_versions / interval)
        payload_count = min(step_count, (interval_count + 1) * interval)
        snapshot_count += interval_count - 1
    return payload_count, min(snapshot_count, ceil(step_count / interval))


def _count_added_snapshots(storage: StorageConfig, usage: StreamUsage, write_count: int) -> int:
    """Return the most snapshots beyond those of usage that exist during write_count writes."""
    interval, indices = storage.snapshot_interval, sorted(usage.snapshot_indices)
    start, kept_count = usage.last_index // interval * interval, storage.keep_versions or 1
    max_count = write_count - len(indices)
    for deleted_count, successor in enumerate([*indices[1:], start + interval]):
        # A snapshot is deleted after the first write whose kept versions follow its successor.
        write_number = max(ceil((successor + kept_count - start) / interval), 1)
        max_count = max(max_count, min(write_number, write_count) - deleted_count)
    return max_count


def _count_required_payloads(spec: JobSpec, step_count: int) -> int:
    """Return how many payloads of step_count versions no lack of space may drop."""
    storage = spec.config.storage
    if spec.rules.is_prunable and not storage.keep_versions:
        return min(step_count, 2 * storage.snapshot_interval)
    return count_kept_files(storage, step_count)[0]


def estimate_required_bytes(
    spec: JobSpec, step_count: int, usage: StreamUsage | None = None
) -> int:
    """Return the disk space, without inputs, that a coordinator needs for step_count versions.

    The space of the snapshots in usage is reused once they are replaced.
    """
    storage = spec.config.storage
    snapshot_count = count_kept_files(storage, step_count)[1]
    if usage and usage.snapshot_indices:
        snapshot_count = _count_added_snapshots(storage, usage, snapshot_count)
    return int(
        RESERVED_BYTES
        + compute_extra_reserve(estimate_max_entry_bytes(spec))
        + _count_required_payloads(spec, step_count) * estimate_payload_bytes(spec)
        + snapshot_count * estimate_snapshot_bytes(spec)
        + estimate_best_weights_space(spec)
    )


def _is_compactable(job: JobRecord) -> bool:
    """The last version of a job with an invalid version is not its final model."""
    return job.spec.rules.is_prunable and job.invalid_version is None


def _list_recent_ids(jobs: Sequence[JobRecord]) -> set[str]:
    """Return the jobs that storage.keep_jobs covers: their own, or that of their owner's later job.

    So a later job can lengthen the retention of an earlier one, but never shorten it.
    """
    recent_ids, counts_by_owner = set(), dict[str, int]()
    for rank, job in enumerate(reversed(jobs), 1):
        for owner in (job.owner, ""):  # A job of a release up to 0.2.0 has no owner.
            count = max(counts_by_owner.get(owner, 0), job.spec.config.storage.keep_jobs)
            counts_by_owner[owner] = count
        if rank <= counts_by_owner[job.owner]:
            recent_ids.add(job.spec.job_id)
    return recent_ids


def list_reclaimable_jobs(jobs: Sequence[JobRecord], current: JobRecord | None) -> list[JobRecord]:
    """Return the jobs whose payloads current may displace: not those that asked to keep them."""

    def is_reserved(job: JobRecord, rank: int) -> bool:
        storage = job.spec.config.storage
        is_explicit = storage.keep_versions or storage.keep_jobs > StorageConfig().keep_jobs
        return bool(is_explicit) and rank <= storage.keep_jobs and job != current

    return [
        job
        for index, job in enumerate(jobs)
        if _is_compactable(job) and not is_reserved(job, len(jobs) - index)
    ]


def plan_retention(
    jobs: Sequence[JobRecord],
    current: JobRecord | None,
    usages: Mapping[str, StreamUsage],
    free_bytes: int,
) -> RetentionPlan:
    """Decide what one coordinator drops.

    jobs are the undeleted jobs, oldest first, and current is the one that can run or resume.
    Payloads may use half of the space that is available to them, and none that the running job
    needs. Beyond that they are dropped, those of the oldest job first.
    """

    def get_usage(job: JobRecord) -> StreamUsage:
        return usages.get(job.spec.job_id, StreamUsage())

    prunable_jobs = list_reclaimable_jobs(jobs, current)
    payload_bytes = sum(get_usage(job).blob_bytes for job in prunable_jobs)
    needed_bytes = RESERVED_BYTES
    if current and current.state == "running":
        step_count = current.target_version - get_usage(current).last_index
        needed_bytes = estimate_required_bytes(current.spec, max(step_count, 0))
    recent_ids = _list_recent_ids(jobs)
    # A deletion can bring a compacted job back within its storage.keep_jobs, but not its inputs.
    compacted_ids = {
        job.spec.job_id
        for job in filter(_is_compactable, jobs)
        if job != current and get_usage(job).pruned_before > get_usage(job).last_index
    }
    for job in prunable_jobs:
        usage, is_short = get_usage(job), free_bytes < max(payload_bytes, needed_bytes)
        if job != current and (job.spec.job_id not in recent_ids or is_short):
            compacted_ids.add(job.spec.job_id)
            payload_bytes -= usage.blob_bytes
            free_bytes += usage.blob_bytes
    if not (current and _is_compactable(current)) or current.spec.config.storage.keep_versions:
        return RetentionPlan(compacted_ids, False)
    return RetentionPlan(compacted_ids, free_bytes < max(payload_bytes, needed_bytes))


def describe_shortage(error: DiskFull) -> str:
    return f"{error}; free space, or delete a job with `gradcode jobs --delete ID`"


def check_upload_space(coordinators: Sequence[CoordinatorStatus], upload_bytes: int) -> None:
    """Raise InputError unless upload_bytes fit on a majority. An unknown free space is enough."""
    required_bytes, free_sizes = RESERVED_BYTES + upload_bytes, [c.free_bytes for c in coordinators]
    if sum(size is None or size > required_bytes for size in free_sizes) < MAJORITY:
        raise InputError(
            "the job's inputs do not fit on the coordinators' disks; put the dataset at a URL, "
            "or free space with `gradcode jobs --delete ID`"
        )


def estimate_reclaimable_bytes(
    job: JobRecord, stored_jobs: Sequence[JobRecord], usages: Mapping[str, StreamUsage]
) -> int:
    """Return the bytes that the coordinator with these usages can free for job."""
    spec = job.spec
    jobs = [*(stored for stored in stored_jobs if stored.spec.job_id != spec.job_id), job]
    best_bytes = usages.get(spec.job_id + VALIDATION_SUFFIX, StreamUsage()).blob_bytes
    total_bytes = min(best_bytes, _get_best_weights_bytes(spec))  # New ones replace them.
    for stored in list_reclaimable_jobs(jobs, job):
        usage = usages.get(stored.spec.job_id, StreamUsage())
        if stored is not job:  # Its compaction needs a snapshot.
            added_bytes = 0 if usage.snapshot_indices else estimate_snapshot_bytes(stored.spec)
            total_bytes += max(usage.blob_bytes - added_bytes, 0)
        elif usage.blob_bytes:  # Of a resumed job, only the payloads that new ones displace.
            stored_count = usage.last_index + 1 - max(usage.pruned_before, 1)
            step_count = max(job.target_version - usage.last_index, 0)
            kept_count = _count_required_payloads(spec, stored_count + step_count)
            kept_count -= _count_required_payloads(spec, step_count)
            total_bytes += usage.blob_bytes * (stored_count - kept_count) // stored_count
    return total_bytes


def check_disk_space(
    job: JobRecord,
    stored_jobs: Sequence[JobRecord],
    usages_by_name: Mapping[str, Mapping[str, StreamUsage]],
    coordinators: Sequence[CoordinatorStatus],
    upload_bytes: int = 0,
) -> None:
    """Raise InputError unless job and upload_bytes of further inputs fit on a majority.

    A coordinator that is absent from usages_by_name has nothing to reclaim.
    """
    if upload_bytes:
        check_upload_space(coordinators, upload_bytes)
    spec = job.spec
    job_usages = [usages.get(spec.job_id, StreamUsage()) for usages in usages_by_name.values()]
    step_count = job.target_version - max((item.last_index for item in job_usages), default=0)
    shortages, max_required_bytes = [], 0
    for item in coordinators:
        if item.free_bytes is None:
            continue
        usages = usages_by_name.get(item.name, {})
        usage, required_bytes = usages.get(spec.job_id, StreamUsage()), 0
        if step_count > 0:  # A coordinator that lags has more versions to store.
            own_count = job.target_version - usage.last_index if usages else step_count
            required_bytes = estimate_required_bytes(spec, own_count, usage)
        size = item.free_bytes + estimate_reclaimable_bytes(job, stored_jobs, usages) - upload_bytes
        if size < required_bytes:
            shortages.append(f"{item.name} has {format_bytes(size)}")
            max_required_bytes = max(max_required_bytes, required_bytes)
    if len(coordinators) - len(shortages) < MAJORITY:
        raise InputError(
            f"{step_count:,} steps need about {format_bytes(max_required_bytes)} of disk space on "
            f"each coordinator, but {' and '.join(shortages)}; lower storage.keep_versions or "
            "storage.snapshot_interval, or free space with `gradcode jobs --delete ID`"
        )
