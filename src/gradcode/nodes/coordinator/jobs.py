"""The leader's work around jobs: the queue, stored validations and the quality verdict.

Everything that is due follows from the saved state, so the next leader continues it.
journal/design/job-queue.md and journal/design/stored-validation.md give the reasons.
"""

import asyncio
import logging
import threading
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from functools import partial
from typing import Any
from weakref import WeakValueDictionary

import msgspec
from msgspec.structs import replace

from gradcode.common.cluster_clock import get_cluster_time
from gradcode.common.parallel import cancel_on
from gradcode.errors import GradcodeError, InputError, find_store_error
from gradcode.jobs import queue
from gradcode.jobs.catalog import JobIndex
from gradcode.jobs.reader import decode_entry, read_input_blob, restore_weights
from gradcode.jobs.retention import NEW_BEST_WEIGHTS_COPY_COUNT, describe_shortage
from gradcode.jobs.validation import (
    RANKING_METRICS,
    create_validation_record,
    decide_early_stop,
    decide_rate_reduction,
    read_validation_entries,
    read_validations,
)
from gradcode.nodes.coordinator.cancellation import OperationCancelled, await_while
from gradcode.nodes.coordinator.leader import SPACE_POLL_SECONDS, Leader
from gradcode.nodes.coordinator.retention import Retention
from gradcode.nodes.coordinator.revocations import has_all_records
from gradcode.nodes.coordinator.standby import Standby
from gradcode.redaction import redact_text
from gradcode.schema.quality import QualityVerdict, judge_missing_validation, judge_quality
from gradcode.schema.records import (
    CONTROL_STREAM,
    VALIDATION_SUFFIX,
    JobAmendment,
    JobRecord,
    JobState,
    ValidationRecord,
)
from gradcode.schema.task import FloatArray
from gradcode.storage.entry import get_index
from gradcode.storage.replica import Leadership, LeadershipLost, Replica, Unavailable
from gradcode.storage.space import DiskFull
from gradcode.stores.blobs import has_remote_dataset
from gradcode.tasks.validation import compute_validation_metrics
from gradcode.training.numerics import TrainingState

logger = logging.getLogger(__name__)
POLL_SECONDS = 0.02
RETRY_SECONDS = 5.0
SUBMISSION_POLL_SECONDS = 2.0
SUBMISSION_TIMEOUT_SECONDS = 30.0  # Since the last request of its client.
# How long an outage of one job's store may delay the jobs behind it.
OUTAGE_TIMEOUT_SECONDS = 600.0
# How long the validation of a job that cannot ship, as it has not finished, may delay them.
UNFINISHED_VERDICT_TIMEOUT_SECONDS = 30.0
DEFERRED_VERDICT_TIMEOUT_SECONDS = 6 * 3600.0
WEIGHTS_BLOB_SIZE = 32 << 20
MAX_MESSAGE_LENGTH = 2000
ARCHIVE_RETRY_SECONDS = 3600.0


class RestoreError(GradcodeError):
    """This coordinator cannot restore a version of a job that has run, but another one may."""


def _is_transient(error: Exception) -> bool:
    return isinstance(error, Unavailable | RestoreError) or find_store_error(error) is not None


def _needs_deferral(job: JobRecord) -> bool:
    """No job waits for the validation of a failed one, but retention must keep its inputs."""
    is_exportable = job.state == "failed" and job.invalid_version is None
    return is_exportable and job.quality_gate is None and not job.is_verdict_deferred


class JobManager:
    """For one term."""

    def __init__(
        self,
        leader: Leader,
        leadership: Leadership,
        replica: Replica,
        standby: Standby,
        retention: Retention,
        index: JobIndex,
    ) -> None:
        self._leader, self._control, self._leadership = leader, leader.control, leadership
        self._replica, self._standby, self._retention = replica, standby, retention
        self._load_lock = asyncio.Lock()  # The standby holds one job at a time.
        self._queue_lock = asyncio.Lock()  # A repeated request waits for the write of the first.
        self._index = index
        self._submissions: dict[str, asyncio.Task[str]] = {}  # By JobRecord.submission_id.
        self._polled_at: dict[str, float] = {}  # Likewise.
        # Likewise. A direct and a queued submission with one id exclude each other.
        self._submission_locks = WeakValueDictionary[str, asyncio.Lock]()
        # By job id and submitted_at, because a resume may read another store.
        self._outage_started_at: dict[tuple[str, float | None], float] = {}
        self._archive_retry_times: dict[str, float] = {}  # By job id.

    async def run(self) -> None:
        while True:
            await asyncio.sleep(POLL_SECONDS)
            try:
                await self._perform_due_work()
            except Exception as error:
                if not _is_transient(error):
                    raise
                logger.warning("a validation or the start of a queued job must wait: %s", error)
                await asyncio.sleep(RETRY_SECONDS)

    async def enforce_deadlines(self) -> None:
        """Runs apart from run, which waits for loads and validations."""
        while True:
            await asyncio.sleep(POLL_SECONDS)
            if job := queue.find_expired_job(self._control.latest, get_cluster_time()):
                await self._dequeue_job(job, "deadline", "the deadline came while it was queued")
            await self._leader.end_expired_job()

    async def register_upload(self, job_id: str) -> None:
        """Protect the blobs that are uploaded from now on, until job_id is submitted."""
        times, now = await self._retention.read_submission_times(), time.time()
        uploads = queue.list_open_uploads(self._control.latest, times, now)
        await self._update_control(uploads={job_id: now} | uploads)

    async def cancel_upload(self, job_id: str) -> None:
        """Let retention delete the blobs that were uploaded only for job_id."""
        uploads = {key: at for key, at in self._control.latest.uploads.items() if key != job_id}
        await self._update_control(uploads=uploads, upload_cancelled_at=time.time())

    @asynccontextmanager
    async def _cancel_upload_if_refused(self, job_id: str) -> AsyncIterator[None]:
        """An open upload keeps its own blobs and those of every later job for a day."""
        try:
            yield
        except InputError:
            if job_id in self._control.latest.uploads:
                await self.cancel_upload(job_id)
            raise

    async def _check_storage(self, record: JobRecord) -> None:
        await self._retention.check_job_fits(record)
        await self._retention.check_inputs_are_stored(record.spec)

    async def submit_job(self, record: JobRecord) -> str | None:
        """Start or resume a job now, or raise InputError. Return its id, or None while it loads.

        A further call with the same submission_id returns the outcome of the first.
        """
        if (key := record.submission_id) not in self._submissions:
            self._submissions[key] = asyncio.create_task(self._start_job_once(record))
        task, self._polled_at[key] = self._submissions[key], time.monotonic()
        await asyncio.wait([task], timeout=SUBMISSION_POLL_SECONDS)
        if not task.done():
            return None
        if self._submissions.get(key) is task:
            del self._submissions[key], self._polled_at[key]
        return task.result()

    def _has_client(self, submission_id: str) -> bool:
        return time.monotonic() - self._polled_at[submission_id] < SUBMISSION_TIMEOUT_SECONDS

    async def find_submitted_job(self, submission_id: str) -> str | None:
        """Return the id of the job that the saved state has for submission_id."""
        await self._index.read_control(get_index(await self._replica.read_head(CONTROL_STREAM)))
        return self._index.submitted_job_ids.get(submission_id) if submission_id else None

    def _get_submission_lock(self, submission_id: str) -> asyncio.Lock:
        return self._submission_locks.setdefault(submission_id, asyncio.Lock())

    async def _start_job_once(self, record: JobRecord) -> str:
        async with (
            self._get_submission_lock(record.submission_id),
            self._cancel_upload_if_refused(record.spec.job_id),
        ):
            submitted_id = await self.find_submitted_job(record.submission_id)
            return submitted_id or await self._start_job(record)

    async def _start_job(self, record: JobRecord) -> str:
        job_id, operator = record.spec.job_id, record.owner
        queue.check_direct_start(self._control.latest, job_id)
        async with self._load_lock:
            queue.check_direct_start(self._control.latest, job_id)
            stored, earlier = self._control.latest.job, None
            if not (stored and stored.spec.job_id == job_id):
                jobs = await self._retention.read_started_jobs()
                stored = earlier = queue.find_earlier_job(self._control.latest, jobs, record)
                await self._store_or_defer_verdict()
            if stored:
                name, owner = record.name or stored.name, stored.owner or record.owner
                record = replace(record, name=name, owner=owner)
            state = self._control.latest
            queue.check_record_size(record, state.queue + state.dequeued)
            queue.check_start_size(state, record)
            await self._check_storage(record)
            has_client = partial(self._has_client, record.submission_id)
            if stored and job_id not in state.deleted_job_ids:
                await self._store_missing_best_weights(stored, record, has_client)
            record = replace(record, previous_job_id=None)
            await self._leader.submit_job(record, operator, earlier, has_client)
        return job_id

    async def enqueue_job(self, record: JobRecord) -> str | None:
        """Return the job's id, or None while a direct submission with its submission_id loads.

        Repeating the call changes nothing, even if the job has run since.
        """
        if (task := self._submissions.get(record.submission_id)) and not task.done():
            await asyncio.wait([task], timeout=SUBMISSION_POLL_SECONDS)
            return None
        async with (
            self._get_submission_lock(record.submission_id),
            self._queue_lock,
            self._cancel_upload_if_refused(record.spec.job_id),
        ):
            if submitted_id := await self.find_submitted_job(record.submission_id):
                return submitted_id
            if record.spec.job_id not in await self._retention.read_submission_times():
                await self._check_storage(record)
                state = self._control.latest
                queue.check_record_size(record, state.list_jobs())
                queue.check_control_size(replace(state, queue=(*state.queue, record)))
                record = replace(record, data_loss_id=self._replica.data_loss_id or 0)
                await self._update_control(queue=queue.append_job(state.queue, record, time.time()))
        return record.spec.job_id

    async def stop_job(self, job_id: str, submission_id: str, operator: str) -> None:
        """Cancel job_id if it is queued, and stop it if it runs, unless it was resumed since."""
        job = self._control.latest.job
        is_current = job and (job.spec.job_id, job.submission_id) == (job_id, submission_id)
        if queued_job := queue.find_queued_job(self._control.latest, job_id):
            await self._dequeue_job(queued_job, "cancelled", f"{operator} cancelled the job")
        elif job and is_current and job.state == "running":
            await self._leader.stop_job()
        else:
            await self._update_control()

    async def _update_control(self, **changes: Any) -> None:
        is_saved = asyncio.get_running_loop().create_future()
        self._control.update(lambda: is_saved.set_result(None), **changes)
        is_lost = asyncio.ensure_future(self._leadership.lost.wait())
        try:
            await asyncio.wait([is_saved, is_lost], return_when="FIRST_COMPLETED")
        finally:
            is_lost.cancel()
        if not is_saved.done():
            raise LeadershipLost("the term ended")

    async def _dequeue_job(self, job: JobRecord, state: JobState, message: str) -> None:
        latest, saved = self._control.latest, self._control.saved
        if queue.find_queued_job(latest, job.spec.job_id):
            # A job leaves `dequeued` only after an entry of the log has recorded it.
            unsaved = [item for item in latest.dequeued if item not in saved.dequeued]
            await self._update_control(
                queue=queue.remove_job(latest.queue, job.spec.job_id),
                dequeued=(
                    *unsaved,
                    replace(
                        job, state=state, message=message, quality_gate=queue.UNSTARTED_VERDICT
                    ),
                ),
            )

    async def _perform_due_work(self) -> None:
        async with self._load_lock:
            await self._validate_running_job()
            has_next_job, job = bool(self._control.latest.queue), self._control.latest.job
            if has_next_job and job and job.needs_verdict and job.state != "finished":
                await self._store_or_defer_verdict()
            await self._store_verdict(OUTAGE_TIMEOUT_SECONDS if has_next_job else float("inf"))
            state = self._control.saved
            if state is self._control.latest and (job := queue.find_next_job(state)):
                await self._start_queued_job(job)
            elif self._is_idle():
                await self._amend_ended_jobs()

    def _has_next_job(self) -> bool:
        return bool(self._control.latest.queue) or any(map(self._has_client, self._polled_at))

    def _is_idle(self) -> bool:
        job = self._control.latest.job
        return not (self._has_next_job() or (job and (job.needs_verdict or not job.has_ended)))

    def _can_amend(self, job: JobRecord) -> bool:
        return self._is_idle() and job.spec.job_id not in self._control.latest.deleted_job_ids

    async def _amend_ended_jobs(self) -> None:
        """Store the deferred verdicts, and the export archives that releases up to 0.2.0 lack."""
        for job in list(reversed((await self._retention.read_started_jobs()).values())):
            if job.is_verdict_deferred and self._can_amend(job):
                judgment = self._judge_deferred_job(job)
                with suppress(OperationCancelled):
                    is_needed = partial(self._can_amend, job)
                    verdict = await await_while(is_needed, judgment, "the validation")
                    await self._amend_job(job, quality_gate=verdict)
            if self._is_archive_due(job) and self._can_amend(job):
                await self._store_export_archive(job)

    async def _judge_deferred_job(self, job: JobRecord) -> QualityVerdict | None:
        end_time = time.monotonic() + DEFERRED_VERDICT_TIMEOUT_SECONDS
        return await self._judge_job(
            job, lambda: time.monotonic() < end_time, OUTAGE_TIMEOUT_SECONDS
        )

    async def _amend_job(self, job: JobRecord, **additions: Any) -> None:
        if self._can_amend(job):
            amendment = JobAmendment(job.spec.job_id, job.submitted_at, **additions)
            current = self._control.latest.job
            current = current and amendment.amend_job(current)
            await self._update_control(job=current, amendment=amendment)

    def _is_archive_due(self, job: JobRecord) -> bool:
        spec = job.spec
        return (
            not spec.rules.archives_export_inputs
            and not spec.inputs.export_archive
            and time.monotonic() >= self._archive_retry_times.get(spec.job_id, 0)
            and has_remote_dataset(spec.inputs)
        )

    async def _store_export_archive(self, job: JobRecord) -> None:
        operation = self._retention.store_export_archive(job.spec)
        try:
            digests = await await_while(partial(self._can_amend, job), operation, "the copy")
        except OperationCancelled:
            return
        except Exception as error:  # The job's own code can raise anything.
            logger.warning("an export of job %s needs its dataset: %s", job.spec.job_id, error)
            self._archive_retry_times[job.spec.job_id] = time.monotonic() + ARCHIVE_RETRY_SECONDS
        else:
            await self._amend_job(job, export_archive=digests)

    def _describe_failure(self, job: JobRecord, error: Exception, outage_timeout: float) -> str:
        """Return the cause of a permanent failure, or raise error for a retry."""
        if isinstance(error, LeadershipLost | Unavailable):
            raise error
        if _is_transient(error):
            key = job.spec.job_id, job.submitted_at
            started_at = self._outage_started_at.setdefault(key, time.monotonic())
            if time.monotonic() - started_at < outage_timeout:
                raise error
        if not isinstance(error, OperationCancelled):
            logger.warning("job %s:", job.spec.job_id, exc_info=error)
        return redact_text(str(error) or repr(error))[-MAX_MESSAGE_LENGTH:]

    async def _start_queued_job(self, job: JobRecord) -> None:
        previous = self._control.latest.job
        if job.deadline and get_cluster_time() >= job.deadline:
            return  # enforce_deadlines removes it.
        if previous and (previous.needs_verdict or _needs_deferral(previous)):
            return  # It has ended since the last call of _store_verdict.
        if not has_all_records(self._replica, self._control.saved):
            return  # Its owner may be revoked.

        def is_queued() -> bool:
            return queue.find_queued_job(self._control.latest, job.spec.job_id) is not None

        is_accepted = False
        try:
            if job.data_loss_id != (self._replica.data_loss_id or 0):
                raise InputError("it may have run before a recovery with --accept-data-loss")
            queue.check_start_size(self._control.latest, job)
            await self._retention.check_job_fits(job)
            is_accepted = True
            await self._leader.submit_job(job, job.owner, is_needed=is_queued)
        except Exception as error:  # The job's own code can raise anything.
            cause = self._describe_failure(job, error, OUTAGE_TIMEOUT_SECONDS)
            is_accepted &= job.owner not in self._control.latest.revoked  # Also during the load.
            if is_accepted and is_queued() and not _is_transient(error):
                await self._request_another_leader(job, cause)
            await self._dequeue_job(job, "failed", f"it cannot start: {cause}")
        self._outage_started_at.clear()

    async def _request_another_leader(self, job: JobRecord, cause: str) -> None:
        """End the term by an exception, unless the failed loads show that job is at fault."""
        name = self._replica.leader_name or ""
        failed = replace(job, failed_leaders=(*job.failed_leaders, name))
        if not queue.is_load_failure_final(failed):
            jobs = tuple(failed if item == job else item for item in self._control.latest.queue)
            await self._update_control(queue=jobs)
            raise GradcodeError(f"another leader must try to load job {job.spec.job_id}: {cause}")

    async def _validate_running_job(self) -> None:
        """If the job has reached its version_limit, validate that version and move the limit."""
        job = self._control.saved.job
        interval = job and job.spec.config.training.validation_interval
        if job is None or not interval or job.state != "running" or job != self._control.latest.job:
            return
        job_id = job.spec.job_id
        if (
            not job.version_limit
            <= get_index(self._replica.get_local_head(job_id))
            < job.target_version
        ):
            return
        version, reason = get_index(await self._replica.read_head(job_id)), None

        def is_running() -> bool:
            return self._control.latest.job is not None and not self._control.latest.job.has_ended

        if version % interval == 0:  # A resumed job can start between two multiples.
            try:
                records = await self._store_validation(job, version, is_running)
                if not any(key in records[-1].metrics for key in RANKING_METRICS):
                    raise InputError("training.validation_interval needs a validation dataset")
            except Exception as error:
                cause = self._describe_failure(job, error, float("inf"))
                await self._leader.stop_job("failed", f"cannot validate version {version}: {cause}")
                return
            reason = decide_early_stop(job.spec.config.training, records)
            if not reason and (spec := decide_rate_reduction(job.spec, records)):
                await self._leader.reduce_rate(job, spec, version)
                return
        if (latest := self._control.latest.job) and latest.state == "running":
            if reason:
                self._leader.events.add_event("early_stop", version, reason)
            target_version = version if reason else latest.target_version
            await self._update_control(
                job=replace(latest, validated_version=version, target_version=target_version)
            )

    async def _store_or_defer_verdict(self) -> None:
        """Defer the verdict after a transient error, so that the next job awaits no retry."""
        try:
            await self._store_verdict(float("inf"))
        except (LeadershipLost, Unavailable):
            raise
        except Exception as error:
            if not _is_transient(error):
                raise
            if (job := self._control.latest.job) and job.needs_verdict:
                logger.warning("job %s will be validated later: %s", job.spec.job_id, error)
                await self._update_control(job=replace(job, is_verdict_deferred=True))
        self._outage_started_at.clear()

    async def _store_verdict(self, outage_timeout: float) -> None:
        """Store the quality verdict of the current job if it has ended without one."""
        job = self._control.latest.job
        if job and _needs_deferral(job) and self._has_next_job():
            await self._update_control(job=replace(job, is_verdict_deferred=True))
        if job is None or not job.needs_verdict:
            return
        has_finished = job.state == "finished"
        timeout = OUTAGE_TIMEOUT_SECONDS if has_finished else UNFINISHED_VERDICT_TIMEOUT_SECONDS
        deadline = time.monotonic() + timeout

        def is_needed() -> bool:
            is_overdue = self._has_next_job() and time.monotonic() > deadline
            return self._control.latest.job == job and not is_overdue

        verdict = await self._judge_job(job, is_needed, outage_timeout)
        if self._control.latest.job == job:  # It may have been deleted meanwhile.
            judged = replace(job, quality_gate=verdict, is_verdict_deferred=verdict is None)
            await self._update_control(job=judged)

    async def _judge_job(
        self, job: JobRecord, is_needed: Callable[[], bool], outage_timeout: float
    ) -> QualityVerdict | None:
        """Return the verdict of an ended job, or None to defer it. Raise for a retry."""
        training = job.spec.config.training
        version = get_index(await self._replica.read_head(job.spec.job_id))
        try:
            records = await self._store_validation(job, version, is_needed) if version else []
            return judge_quality(training, version, records[-1].metrics if records else {})
        except Exception as error:
            can_defer = has_remote_dataset(job.spec.inputs) and not job.is_verdict_deferred
            if can_defer and isinstance(error, OperationCancelled):
                return None  # A read from a silent store may not have timed out yet.
            cause = self._describe_failure(job, error, outage_timeout)
            return judge_missing_validation(training, version, cause)

    async def _store_validation(
        self, job: JobRecord, version: int, is_needed: Callable[[], bool]
    ) -> list[ValidationRecord]:
        """Validate version, the job's head, unless that is stored. Return all its validations."""
        records = await read_validations(self._replica, job.spec.job_id)
        if records and records[-1].version == version:
            return records
        validation = self._validate_version(job, version)
        metrics, state = await await_while(is_needed, validation, "the validation")
        entries = await read_validation_entries(self._replica, job.spec.job_id)
        record, weights = create_validation_record(entries, version, metrics), None
        if record.best_version == version and job.spec.config.training.validation_interval:
            if job.has_ended:
                # Retention keeps a job's last version, so only a resume needs the copy.
                with suppress(DiskFull):
                    await self._check_weights_fit(job)
                    weights = state.weights
            else:
                await await_while(is_needed, self._wait_for_space(job), "the wait for disk space")
                weights = state.weights
        await self._append_validation(job, record, weights)
        self._outage_started_at.pop((job.spec.job_id, job.submitted_at), None)
        return [*records, record]

    async def _store_missing_best_weights(
        self, stored: JobRecord, resumed: JobRecord, is_needed: Callable[[], bool]
    ) -> None:
        """If the last version is the best one, store its weights before the job moves past it."""
        spec = stored.spec
        if not resumed.spec.config.training.validation_interval:
            return
        head = await self._replica.read_head(spec.job_id + VALIDATION_SUFFIX)
        if head is None or head.blobs:
            return
        record = decode_entry(head, ValidationRecord)
        version = get_index(await self._replica.read_head(spec.job_id))
        if not record.best_version == version < resumed.target_version:
            return
        read_blob = partial(read_input_blob, self._replica, asyncio.get_running_loop(), spec.inputs)
        restore = restore_weights(spec, read_blob, self._replica, version)
        weights = await await_while(is_needed, restore, "the restore of the best weights")
        try:
            await self._check_weights_fit(stored)
        except DiskFull as error:
            raise InputError(
                f"job {spec.job_id} cannot be resumed before its best weights are stored: "
                f"{describe_shortage(error)}"
            ) from None
        await self._append_validation(stored, replace(record, best_index=head.index + 1), weights)

    async def _append_validation(
        self, job: JobRecord, record: ValidationRecord, weights: FloatArray | None
    ) -> None:
        data = memoryview(b"") if weights is None else weights.data.cast("B")
        offsets = range(0, len(data), WEIGHTS_BLOB_SIZE)
        blobs = [data[offset : offset + WEIGHTS_BLOB_SIZE] for offset in offsets]
        body = msgspec.msgpack.encode(record)
        await self._leadership.append(job.spec.job_id + VALIDATION_SUFFIX, body, blobs)

    async def _check_weights_fit(self, job: JobRecord) -> None:
        """An append that does not fit would end this term and the next, and so block `stop`."""
        weights_bytes = 4 * job.spec.inputs.parameter_count
        await self._leadership.check_space(NEW_BEST_WEIGHTS_COPY_COUNT * weights_bytes)

    async def _wait_for_space(self, job: JobRecord) -> None:
        try:
            while True:
                try:
                    return await self._check_weights_fit(job)
                except DiskFull as error:
                    self._leader.space_shortage = error
                await asyncio.sleep(SPACE_POLL_SECONDS)
        finally:
            self._leader.space_shortage = None

    async def _validate_version(
        self, job: JobRecord, version: int
    ) -> tuple[dict[str, float], TrainingState]:
        try:
            loaded = await self._standby.get_job(job.spec)
            await self._standby.advance_job(loaded, version)
        except Exception as error:
            raise RestoreError(f"cannot restore version {version}: {error}") from error
        state = loaded.checkpoint.state  # The reference keeps its buffers from being recycled.
        assert state.version == version
        compute_metrics = cancel_on(cancellation := threading.Event())(compute_validation_metrics)
        try:
            task = loaded.resources.task
            return await asyncio.to_thread(compute_metrics, job, task, state.weights), state
        finally:
            cancellation.set()
