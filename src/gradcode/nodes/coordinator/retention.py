"""Applies the retention policy to this coordinator's disk. Each coordinator does so by itself."""

import asyncio
import logging
import math
import sqlite3
import threading
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from gradcode.common.atomic_files import write_atomically
from gradcode.common.hashing import Buffer, compute_object_digest
from gradcode.common.parallel import cancel_on
from gradcode.errors import GradcodeError, InputError
from gradcode.jobs.catalog import JobIndex
from gradcode.jobs.export_archive import create_archive_chunks
from gradcode.jobs.inputs import (
    list_export_inputs,
    list_irreproducible_inputs,
    list_training_inputs,
)
from gradcode.jobs.queue import MAX_CLOCK_SKEW_SECONDS, MAX_UPLOAD_SECONDS, list_open_uploads
from gradcode.jobs.reader import (
    RETENTION_CAUSES,
    HistoryError,
    read_input_blob,
    restore_version,
)
from gradcode.jobs.retention import (
    check_disk_space,
    estimate_max_entry_bytes,
    find_first_kept_index,
    find_min_use_time,
    list_reclaimable_jobs,
    plan_retention,
)
from gradcode.nodes.coordinator.cancellation import OperationCancelled, await_while
from gradcode.schema.job import JobSpec
from gradcode.schema.ledger import JobListing
from gradcode.schema.records import CONTROL_STREAM, VALIDATION_SUFFIX, JobRecord
from gradcode.schema.task import BlobReader
from gradcode.storage.entry import Unavailable, get_index
from gradcode.storage.pins import PinPolicy
from gradcode.storage.replica import Replica
from gradcode.storage.retention import (
    StreamUsage,
    inspect_streams,
    measure_streams,
    merge_peer_usages,
)
from gradcode.storage.rules import RetentionRules
from gradcode.stores.blobs import has_remote_dataset, open_blob_reader, open_input_reader
from gradcode.tasks.registry import list_blobs
from gradcode.training.chain import encode_checkpoint
from gradcode.training.numerics import Numerics

logger = logging.getLogger(__name__)
PASS_SECONDS = 1.0
RETRY_SECONDS = 30.0
SWEEP_SECONDS = 3600.0  # The precision of MAX_UPLOAD_SECONDS.
TRIAL_WAIT_SECONDS = 5.0  # After this, a trial export continues in the background.
TRIAL_TIMEOUT_SECONDS = 600.0
RESTORE_WAIT_SECONDS = 5.0  # After this, the restore of a compaction continues in the background.
RESTORE_TIMEOUT_SECONDS = 600.0  # It applies only while another job awaits its restore.


@dataclass
class Restore:
    job_id: str
    started_at: float
    is_preempted: bool = False


class Retention:
    def __init__(
        self,
        replica: Replica,
        data_directory: Path,
        get_loaded_version: Callable[[JobRecord], int] = lambda job: job.target_version,
    ) -> None:
        """get_loaded_version returns the version of a job that could be written as a snapshot."""
        self._get_loaded_version = get_loaded_version
        replica.set_retention_rules(
            RetentionRules(find_first_kept_index, self._is_reclaimable, find_min_use_time)
        )
        self._replica, self._data_directory = replica, data_directory
        self._index = JobIndex(replica)
        self._retry_times: dict[str, float] = {}  # By the name of an operation that has failed.
        self._swept_state: object = None
        self._trial_export: asyncio.Task[None] | None = None  # At most one runs at a time.
        self._ended_trial_count = 0
        self._restore: Restore | None = None  # At most one runs at a time.
        self._restore_task: asyncio.Task[None] | None = None
        # The id and submitted_at of a job that has outgrown the disk, and is pruned from then on.
        self._pruned_submission: tuple[str, float | None] | None = None

    async def list_jobs(self) -> list[JobListing]:
        return await self._index.list_jobs(await self._measure_all_replicas())

    async def read_submission_times(self) -> dict[str, float]:
        await self._read_local_control()
        return self._get_submission_times()

    def _get_submission_times(self) -> dict[str, float]:
        """A job that has not started cannot be resumed, so no later upload belongs to it."""
        started = {key: job.submitted_at or 0 for key, job in self._index.jobs.items()}
        return dict.fromkeys(self._index.list_job_ids(), math.inf) | started

    async def read_started_jobs(self) -> dict[str, JobRecord]:
        await self._read_local_control()
        return self._index.jobs

    async def check_job_fits(self, job: JobRecord, upload_bytes: int = 0) -> None:
        await self._read_local_control()
        jobs, usages = self._index.list_undeleted_jobs(), await self._measure_streams()
        coordinators, usages_by_name = (
            self._replica.list_coordinators(),
            {self._replica.name: usages},
        )
        try:
            check_disk_space(job, jobs, usages_by_name, coordinators, upload_bytes)
        except InputError:  # The peers list all their blobs for an answer, so they are asked last.
            usages_by_name |= await self._replica.fetch_peer_usages()
            coordinators = self._replica.list_coordinators()
            check_disk_space(job, jobs, usages_by_name, coordinators, upload_bytes)

    async def check_inputs_are_stored(self, spec: JobSpec) -> None:
        """Raise InputError if an input of spec has been deleted since its upload."""
        inputs, read_input = spec.inputs, self._open_reader(spec)
        if not await self._replica.mark_pins_used([inputs.manifest]):
            with suppress(OSError):
                await asyncio.to_thread(open_blob_reader(inputs.location), inputs.manifest)
                return  # The inputs were not uploaded.
        digests = {inputs.manifest, *inputs.export_archive}

        def read_blob(digest: str) -> Buffer:
            if not has_remote_dataset(inputs):  # A queued job outlasts the outage of a store.
                digests.add(digest)
            return read_input(digest)

        with suppress(GradcodeError, ValueError):  # The load of the job reports another cause.
            digests.update(*await asyncio.to_thread(list_blobs, inputs, read_blob))
        for digest in digests.difference(await self._replica.mark_pins_used(digests)):
            if not await self._is_input_readable(spec, digest):
                raise InputError(
                    f"input {digest} of job {spec.job_id} has been deleted since its upload; "
                    "repeat the command"
                )

    async def _is_input_readable(self, spec: JobSpec, digest: str) -> bool:
        with suppress(OSError):
            await asyncio.to_thread(open_blob_reader(spec.inputs.location), digest)
            return True
        try:
            await self._replica.read_blob(digest)
            return True
        except KeyError as error:
            with suppress(OSError):  # The dataset's store is asked last, because it may hang.
                await asyncio.to_thread(open_input_reader(spec.inputs), digest)
                return True
            if isinstance(error, Unavailable):
                raise
            return False

    async def check_version_is_kept(self, job_id: str, version: int) -> None:
        usage = (await self._measure_all_replicas()).get(job_id, StreamUsage())
        if version < usage.first_restorable_index:
            raise HistoryError(
                f"version {version} was removed by {RETENTION_CAUSES}; the first version of job "
                f"{job_id} that can be exported is {usage.first_restorable_index}"
            )

    async def store_export_archive(self, spec: JobSpec) -> tuple[str, ...]:
        """Store the archive of a job that has none, and return the digests of its chunks."""
        create_chunks = cancel_on(cancellation := threading.Event())(create_archive_chunks)
        read_blob, directory = self._open_reader(spec), self._data_directory / "tmp"
        try:
            chunks = await asyncio.to_thread(create_chunks, spec, read_blob, directory)
        finally:
            cancellation.set()
        return tuple([await self._replica.store_blob(chunk) for chunk in chunks])

    async def run(self) -> None:
        while True:
            await asyncio.sleep(PASS_SECONDS)
            if self._replica.is_ready or self._replica.awaits_space:
                await self._try_operation("apply the retention policy", self.apply_policy)

    async def apply_policy(self) -> None:
        await self._read_local_control()
        control, jobs = self._index.control, self._index.list_undeleted_jobs()
        current, deleted_ids = control.job, control.deleted_job_ids
        is_writing = current and (not current.has_ended or current.needs_verdict)
        entry_bytes = estimate_max_entry_bytes(current.spec) if current and is_writing else 0
        self._replica.set_max_entry_bytes(entry_bytes)
        usages = await self._measure_streams()
        plan = plan_retention(jobs, current, usages, self._replica.get_unused_bytes())
        for job_id in usages.keys() & deleted_ids:
            if (usage := usages[job_id]).snapshot_indices or _has_payloads(usage):
                await self._replica.compact_stream(job_id, keeps_last_snapshot=False)
                logger.info("deleted the payloads and snapshots of job %s", job_id)
        await self._prune_best_weights(usages)
        jobs_by_id = {job.spec.job_id: job for job in jobs}
        for job_id in sorted(usages.keys() & plan.compacted_job_ids):
            usage = usages[job_id]
            if usage.snapshot_indices != (usage.last_index,) or _has_payloads(usage):
                operation = partial(self._compact_job, jobs_by_id[job_id], usage)
                await self._try_operation(_format_compaction_name(job_id), operation)
        if current:
            usage = usages.get(current.spec.job_id, StreamUsage())
            await self._prune_current_job(current, usage, plan.prunes_current_job)
        # Until a job has its last snapshot and its verdict, it may need its inputs to compute them.
        compacted_ids = {
            job_id
            for job_id in plan.compacted_job_ids
            if (job_id not in usages or not _has_payloads(usages[job_id]))
            and not jobs_by_id[job_id].is_verdict_deferred
        }
        if self._index.control is not control:
            return  # A job of compacted_ids may have been resumed.
        if compacted_ids or deleted_ids or control.dequeued or control.upload_cancelled_at:
            operation = partial(self._delete_inputs, compacted_ids)
            await self._try_operation("delete unused inputs", operation)

    async def _prune_current_job(self, job: JobRecord, usage: StreamUsage, is_short: bool) -> None:
        job_id, storage = job.spec.job_id, job.spec.config.storage
        if is_short or (job_id, job.submitted_at) == self._pruned_submission:
            self._pruned_submission = job_id, job.submitted_at
            await self._replica.prune_blobs(job_id, before_index := job.target_version + 1)
        elif storage.keep_versions:  # The standby prunes after each snapshot that it writes.
            before_index = usage.last_index - storage.keep_versions + 1
        else:
            return
        own_index = max([self._get_loaded_version(job), *usage.snapshot_indices])
        if own_index + storage.snapshot_interval < usage.last_index:  # It cannot follow the job.
            operation = partial(self._replica.replace_blobs_by_snapshot, job_id, before_index)
            await self._try_operation(f"copy a snapshot of job {job_id}", operation)

    async def _prune_best_weights(self, usages: dict[str, StreamUsage]) -> None:
        """Keep the weights of each job's best version, until the job is deleted."""
        control_head = self._replica.get_local_head(CONTROL_STREAM)
        for job_id in list(self._index.jobs):
            stream = job_id + VALIDATION_SUFFIX
            has_blobs = stream in usages and _has_payloads(usages[stream])
            if has_blobs and (head := self._replica.get_local_head(stream)):
                read_blob = self._replica.read_blob
                first_kept = await find_first_kept_index(head, control_head, read_blob) or 0
                if usages[stream].pruned_before < first_kept:
                    await self._replica.delete_blobs(stream, first_kept)

    async def _try_operation(self, name: str, operation: Callable[[], Awaitable[None]]) -> None:
        """A failure only keeps data that could be deleted, so it is logged and retried later."""
        if time.monotonic() >= self._retry_times.get(name, 0):
            try:
                await operation()
            except Exception as error:
                logger.warning("cannot %s: %s", name, error)
                self._retry_times[name] = time.monotonic() + RETRY_SECONDS

    async def _read_local_control(self) -> None:
        await self._index.read_control(get_index(self._replica.get_local_head(CONTROL_STREAM)))

    async def _measure_streams(self, checks_blobs: bool = False) -> dict[str, StreamUsage]:
        try:
            if checks_blobs:
                digests = self._replica.get_corrupt_digests()
                return await asyncio.to_thread(inspect_streams, self._data_directory, digests)
            return await asyncio.to_thread(measure_streams, self._data_directory)
        except (OSError, sqlite3.Error) as error:  # A client then asks another coordinator.
            raise Unavailable(f"cannot read {self._data_directory}: {error}") from error

    async def _measure_all_replicas(self) -> dict[str, StreamUsage]:
        """A restore reads the snapshots and payloads that this replica lacks from its peers."""
        usages = await self._measure_streams(checks_blobs=True)
        if not any(item.pruned_before > 1 or item.incomplete_indices for item in usages.values()):
            return usages
        return merge_peer_usages(usages, [*(await self._replica.fetch_peer_usages()).values()])

    async def _is_reclaimable(self, job_id: str) -> bool:
        await self._read_local_control()
        current = self._index.control.job
        if current and current.spec.config.storage.keep_versions:
            current = None  # Its payloads are reserved, like those of an earlier job.
        jobs = list_reclaimable_jobs(self._index.list_undeleted_jobs(), current)
        return any(job.spec.job_id == job_id for job in jobs)

    def _open_reader(self, spec: JobSpec) -> BlobReader:
        return partial(read_input_blob, self._replica, asyncio.get_running_loop(), spec.inputs)

    async def _compact_job(self, job: JobRecord, usage: StreamUsage) -> None:
        """Replace the payloads of an ended job by a snapshot of its last version."""
        job_id = job.spec.job_id
        if self._restore and self._restore.job_id == job_id:
            return
        if (version := get_index(await self._replica.read_head(job_id))) != usage.last_index:
            return  # The local log was still catching up.
        try:
            await self._compact_unless_resumed(job)
        except OSError:
            if self._restore is None:
                self._restore = Restore(job_id, time.monotonic())
                operation = partial(self._restore_and_compact_job, job, version, self._restore)
                self._restore_task = asyncio.create_task(self._run_restore(job_id, operation))
                await asyncio.wait([self._restore_task], timeout=RESTORE_WAIT_SECONDS)
            elif time.monotonic() - self._restore.started_at >= RESTORE_TIMEOUT_SECONDS:
                self._restore.is_preempted = True

    async def _run_restore(self, job_id: str, operation: Callable[[], Awaitable[None]]) -> None:
        try:
            await self._try_operation(_format_compaction_name(job_id), operation)
        finally:
            self._restore = None

    async def _restore_and_compact_job(
        self, job: JobRecord, version: int, restore: Restore
    ) -> None:
        """Without an earlier snapshot, the restore runs the job's code, which may block."""
        spec, job_id = job.spec, job.spec.job_id

        def is_needed() -> bool:
            is_resumed = self._index.jobs[job_id].submitted_at != job.submitted_at
            is_deleted = job_id in self._index.control.deleted_job_ids
            return not (is_resumed or is_deleted or restore.is_preempted)

        operation = restore_version(spec, self._open_reader(spec), self._replica, version)
        try:
            checkpoint = await await_while(is_needed, operation, "the restore")
        except OperationCancelled as error:
            logger.warning("cannot compact job %s: %s", job_id, error)
            if restore.is_preempted:
                retry_time = time.monotonic() + SWEEP_SECONDS
                self._retry_times[_format_compaction_name(job_id)] = retry_time
            return
        buffers = await asyncio.to_thread(encode_checkpoint, Numerics(spec), checkpoint)
        await self._replica.write_snapshot(job_id, version, buffers, uses_reserve=True)
        await self._compact_unless_resumed(job)

    async def _compact_unless_resumed(self, job: JobRecord) -> None:
        """The plan comes from the local control stream, which may lag behind the job's stream."""
        await self._index.read_control(get_index(await self._replica.read_head(CONTROL_STREAM)))
        if self._index.jobs[job_id := job.spec.job_id].submitted_at == job.submitted_at:
            await self._replica.compact_stream(job_id, keeps_last_snapshot=True)
            logger.info("job %s now keeps only its last version", job_id)

    async def _delete_inputs(self, compacted_ids: set[str]) -> None:
        """Delete the uploaded blobs that no job needs and no submission in progress has used."""
        control, now = self._index.control, time.time()
        jobs = [*self._index.list_undeleted_jobs(), *control.queue]
        closed_at = max(self._index.get_last_submission_time(), control.upload_cancelled_at)
        uploads = list_open_uploads(control, self._get_submission_times(), now)
        used_before = max(closed_at, now - MAX_UPLOAD_SECONDS)
        used_before = min([used_before, *(at - MAX_CLOCK_SKEW_SECONDS for at in uploads.values())])
        sweep_index = time.monotonic() // SWEEP_SECONDS
        state = closed_at, len(jobs), uploads, compacted_ids, sweep_index, self._ended_trial_count
        if state == self._swept_state and self._replica.get_pin_policy():
            return
        kept = {exclusion.evidence for exclusion in control.exclusions.values()}
        for job in jobs:
            spec, read_blob = job.spec, self._open_reader(job.spec)
            if spec.job_id in compacted_ids and await self._cache_export_inputs(spec):
                kept |= await asyncio.to_thread(self._load_export_inputs, spec, read_blob)
                kept |= await asyncio.to_thread(list_irreproducible_inputs, spec, read_blob)
            else:
                kept |= await asyncio.to_thread(list_training_inputs, spec, read_blob)
            kept.update(exclusion.evidence for exclusion in job.inherited_exclusions)
        await self._replica.apply_pin_policy(PinPolicy(frozenset(kept), used_before))
        self._swept_state = state

    def _get_export_inputs_path(self, spec: JobSpec) -> Path:
        name = f"{spec.job_id}.{compute_object_digest(spec.inputs)}"  # A resume can change them.
        return self._data_directory / "export-inputs" / name

    async def _cache_export_inputs(self, spec: JobSpec) -> bool:
        """Return whether they are cached. That takes a trial export, whose code may block."""
        path = self._get_export_inputs_path(spec)
        is_due = time.monotonic() >= self._retry_times.get(path.name, 0)
        if is_due and self._trial_export is None and not path.exists():
            self._trial_export = asyncio.create_task(self._run_trial_export(spec, path.name))
            await asyncio.wait([self._trial_export], timeout=TRIAL_WAIT_SECONDS)
        return path.exists()

    async def _run_trial_export(self, spec: JobSpec, operation_name: str) -> None:
        load_inputs = cancel_on(cancellation := threading.Event())(self._load_export_inputs)
        try:
            async with asyncio.timeout(TRIAL_TIMEOUT_SECONDS):
                await asyncio.to_thread(load_inputs, spec, self._open_reader(spec))
        except Exception as error:
            logger.warning("job %s keeps its inputs; its export fails: %r", spec.job_id, error)
        finally:
            cancellation.set()
            self._retry_times[operation_name] = time.monotonic() + SWEEP_SECONDS
            self._trial_export = None
            self._ended_trial_count += 1

    def _load_export_inputs(self, spec: JobSpec, read_blob: BlobReader) -> set[str]:
        """Return list_export_inputs(spec), through a cache on disk."""
        if not (path := self._get_export_inputs_path(spec)).exists():
            try:
                digests = list_export_inputs(spec, read_blob, self._data_directory / "tmp")
            except Exception as error:  # The job's own code can raise anything.
                logger.warning("job %s keeps its inputs; its export fails: %s", spec.job_id, error)
                return list_training_inputs(spec, read_blob)
            write_atomically(path, "\n".join(digests).encode())
        return set(path.read_text().split())


def _format_compaction_name(job_id: str) -> str:
    return f"compact job {job_id}"


def _has_payloads(usage: StreamUsage) -> bool:
    return usage.pruned_before <= usage.last_index
