"""Keeps the training state of the latest saved version in memory on every coordinator.

A follower applies each payload as it arrives, so a failover restores nothing. Snapshots are
local caches of that state and never cross the network in normal operation.
"""

import asyncio
import gc
import logging
import math
import threading
import time
import traceback
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field, replace
from functools import partial
from typing import NamedTuple, TypeVar

import numpy as np

from gradcode.common.formatting import truncate_message
from gradcode.common.hashing import Buffer, compute_parallel_digest
from gradcode.common.parallel import cancel_on
from gradcode.errors import GradcodeError
from gradcode.jobs.reader import (
    HistoryError,
    apply_entry,
    check_checkpoint,
    decode_entry,
    read_input_blob,
    read_records,
    restore_checkpoint,
)
from gradcode.jobs.retention import estimate_snapshot_bytes
from gradcode.nodes.coordinator.audit_pool import OffloadingJobResources
from gradcode.nodes.coordinator.cancellation import OperationCancelled, await_while
from gradcode.nodes.probe import check_coordinator, compute_probe
from gradcode.nodes.runtime import trim_heap, yield_to_steps
from gradcode.protocol.messages import MAX_UNSAVED_STEPS
from gradcode.protocol.owner.core import OwnedStep
from gradcode.redaction import redact_text
from gradcode.schema.job import JobSpec, redact_dataset_location
from gradcode.schema.records import ControlState, JobRecord, VersionRecord
from gradcode.schema.task import BlobReader, FloatArray
from gradcode.storage.entry import Entry
from gradcode.storage.messages import MAX_WARNING_LENGTH
from gradcode.storage.replica import Replica
from gradcode.tasks.registry import create_task, list_blobs
from gradcode.tasks.task_process import ProcessTask
from gradcode.tasks.validation import compute_validation_metrics
from gradcode.training.chain import (
    Checkpoint,
    create_checkpoint,
    stream_checkpoint,
)

logger = logging.getLogger(__name__)
Result = TypeVar("Result")
POLL_SECONDS = 0.2
MAX_INCREMENTAL_VERSIONS = 8  # A larger gap may be shorter to close from a snapshot.
MIN_VALIDATION_INTERVAL_SECONDS = 5.0
VALIDATION_DUTY_CYCLE = 0.1
MAX_STANDBY_LAG_SECONDS = 5.0
ADOPTION_POLL_SECONDS = 0.01


@dataclass
class LoadedJob:
    resources: OffloadingJobResources
    probe_scales: FloatArray
    probe_digest: str
    probe_checks: dict[str, str]
    checkpoint: Checkpoint  # Always of a saved version.
    uploaded_digests: frozenset[str]  # Of the job's inputs on the coordinators.
    # The dataset's blobs that the join test reads, if a worker cannot read them without a secret.
    probe_blobs: dict[str, Buffer] = field(default_factory=dict)
    snapshot_version: int = 0
    released_version: int = -1  # At the last call of release_step_memory.
    current_at: float = -math.inf  # A time at which the log had no version after checkpoint.
    checkpoint_changed: asyncio.Event = field(default_factory=asyncio.Event)

    def update_checkpoint(self, checkpoint: Checkpoint) -> None:
        if checkpoint.state.version > self.checkpoint.state.version:
            self.checkpoint = checkpoint
            self.checkpoint_changed.set()


class LoadProgress(NamedTuple):
    """What workers need to load a job while a coordinator still does."""

    uploaded_digests: frozenset[str]
    probe_scales: bytes = b""  # Empty until they are known.


def load_job(
    spec: JobSpec,
    read_blob: BlobReader,
    on_progress: Callable[[LoadProgress], object] = lambda _: None,
    device: str = "cpu",
) -> LoadedJob:
    started_at = time.monotonic()
    probe_blobs: dict[str, Buffer] = {}
    is_recording = redact_dataset_location(spec) != spec
    uploaded_digests = frozenset[str]().union(*list_blobs(spec.inputs, read_blob))
    on_progress(LoadProgress(uploaded_digests))
    gradient_digest = None

    def record_gradient(gradient: FloatArray) -> None:
        nonlocal gradient_digest
        if not spec.config.model.factory:  # A user's model must also repeat its bits.
            gradient_digest = compute_parallel_digest(gradient.data)

    def read_and_record(digest: str) -> Buffer:
        data = read_blob(digest)
        if is_recording and digest not in uploaded_digests:
            probe_blobs[digest] = data
        return data

    with ExitStack() as on_failure:
        try:
            task = create_task(spec, read_and_record)
            if isinstance(task, ProcessTask):  # A traceback would keep its process alive.
                on_failure.callback(task.close)
            resources = OffloadingJobResources(spec, task, read_blob, device)
            checkpoint = create_checkpoint(resources.numerics, resources.task, record_gradient)
        except GradcodeError:
            raise
        except Exception as error:
            raise GradcodeError(f"shard 0 of version 1: {traceback.format_exc()}") from error
        scales = resources.numerics.get_scales(checkpoint.state, None)
        on_progress(LoadProgress(uploaded_digests, scales.tobytes()))
        probe = compute_probe(resources, checkpoint.state.weights, scales, gradient_digest)
        on_failure.pop_all()
    is_recording = False
    resources.extend_timeout(time.monotonic() - started_at)
    return LoadedJob(
        resources, scales, probe.digest, probe.checks, checkpoint, uploaded_digests, probe_blobs
    )


def release_idle_memory(job: LoadedJob) -> None:
    """Return the buffers of a load, a restore or a term as leader, which no step reuses."""
    gc.collect()
    trim_heap()
    job.resources.numerics.release_idle_shards()
    job.resources.numerics.optimizer.reserve_states()


def release_step_memory(job: LoadedJob) -> None:
    """Free all but the last version of an ended job. A restore for an export needs the memory."""
    job.checkpoint.state.moments.apply_obsolete_steps()
    job.resources.numerics.optimizer.release_idle_states()
    trim_heap()


def release_memory_for_restore(job: LoadedJob) -> None:
    """A restore holds the snapshot's file and its state: 24 GB at 1B parameters."""
    optimizer, state = job.resources.numerics.optimizer, job.checkpoint.state
    if state.version == 0:
        state = replace(state, moments=optimizer.map_initial_moments(state.weights))
        job.checkpoint = replace(job.checkpoint, state=state)
    optimizer.release_idle_states()


class Standby:
    def __init__(
        self, replica: Replica, get_control: Callable[[], ControlState | None], device: str = "cpu"
    ) -> None:
        self._replica, self._device = replica, device
        self._get_control = get_control
        self._job: LoadedJob | None = None
        self._loading_digests = frozenset[str]()  # The uploaded inputs of the latest load.
        self._lock = asyncio.Lock()
        self._next_validation_at = -math.inf
        self._validation_executor = ThreadPoolExecutor(1, "validation", yield_to_steps)
        self._load_failure: tuple[JobSpec, str] | None = None  # Of the last load as a follower.
        self._has_led = False  # At the last poll.
        self.is_following = True  # The leader stores its checkpoints in LoadedJob itself.
        self.led_job: LoadedJob | None = None  # It outlives _job if the load of a resume fails.
        self.find_verified: Callable[[int], OwnedStep | None] = lambda _: None
        self.drop_version: Callable[[int], None] = lambda _: None
        self.validation: tuple[str, int, dict[str, float]] | None = None

    async def get_job(
        self, spec: JobSpec, on_progress: Callable[[bytes], None] = lambda _: None
    ) -> LoadedJob:
        """A load calls on_progress once its inputs are served, and again with probe_scales."""

        loop = asyncio.get_running_loop()

        def report_progress(progress: LoadProgress) -> None:
            loop.call_soon_threadsafe(accept_progress, progress)

        def accept_progress(progress: LoadProgress) -> None:
            self._loading_digests = progress.uploaded_digests
            on_progress(progress.probe_scales)

        async with self._lock:
            if self._job is None or self._job.resources.spec != spec:
                self._job = None
                read_blob = partial(read_input_blob, self._replica, loop, spec.inputs)
                load = partial(load_job, spec, read_blob, report_progress, self._device)
                self._job = await self._run_job_code(spec, load)
                await asyncio.to_thread(release_idle_memory, self._job)
            return self._job

    async def _run_job_code(
        self,
        spec: JobSpec,
        function: Callable[[], Result],
        executor: ThreadPoolExecutor | None = None,
    ) -> Result:
        """Call function in executor. It may block, so cancel it once another job is submitted."""

        def get_current_spec() -> JobSpec | None:
            control = self._get_control()
            return control.job.spec if control and control.job else None

        cancellation, allowed_specs = threading.Event(), (spec, get_current_spec(), None)
        loop = asyncio.get_running_loop()
        result = loop.run_in_executor(executor, cancel_on(cancellation)(function))
        try:
            while not (await asyncio.wait([result], timeout=POLL_SECONDS))[0]:
                if get_current_spec() not in allowed_specs:
                    raise GradcodeError(f"job {spec.job_id} has been replaced")
            return result.result()
        finally:
            result.cancel()
            cancellation.set()

    async def advance_job(self, job: LoadedJob, version: int) -> None:
        """Bring job.checkpoint to at least the saved version."""
        resources = job.resources
        numerics, job_id = resources.numerics, resources.spec.job_id
        async with self._lock:
            # A leader's append sets job.checkpoint without the lock, at any await.
            checkpoint = job.checkpoint
            gap = version - checkpoint.state.version
            is_pruned = self._replica.get_pruned_before(job_id) > checkpoint.state.version + 1
            if gap > MAX_INCREMENTAL_VERSIONS or (gap > 0 and is_pruned):
                index = await self._replica.find_snapshot_index(job_id)
                if index > checkpoint.state.version:
                    release_memory_for_restore(job)
                    checkpoint = job.checkpoint
                    checkpoint = await restore_checkpoint(
                        numerics, resources.task, self._replica, job_id, index, checkpoint
                    )
                    job.update_checkpoint(checkpoint)
                    await asyncio.to_thread(release_idle_memory, job)
            first = checkpoint.state.version + 1
            for entry in await self._replica.read_entries(job_id, first, version):
                adopted = await self._adopt_candidate(checkpoint, entry)
                if not adopted and numerics.optimizer.count_spare_weight_vectors() <= 0:
                    self.drop_version(entry.index)
                    await asyncio.to_thread(checkpoint.state.moments.apply_obsolete_steps)
                checkpoint = adopted or await apply_entry(
                    numerics, self._replica, checkpoint, entry
                )
                if resources.spec.has_plateau_schedule and (
                    checkpoint.weights_id != decode_entry(entry, VersionRecord).weights_id
                ):
                    raise GradcodeError(f"version {entry.index} needs a later rate reduction")
                job.update_checkpoint(checkpoint)

    async def find_weights(self, job_id: str, version: int) -> FloatArray | None:
        """Return a saved version if it is in memory, or soon will be. That saves a restore."""
        job = self.led_job or self._job
        if job is None or job.resources.spec.job_id != job_id:
            return None
        if not (version and 0 <= version - job.checkpoint.state.version <= MAX_UNSAVED_STEPS):
            return None
        with suppress(HistoryError):  # The restore reports what is wrong.
            if version > job.checkpoint.state.version:
                await self.advance_job(job, version)
            checkpoint = job.checkpoint
            if checkpoint.state.version == version:
                for record in await read_records(self._replica, job_id, version, version):
                    await asyncio.to_thread(check_checkpoint, checkpoint, record)
                    return checkpoint.state.weights
        return None

    def is_uploaded_input(self, digest: str) -> bool:
        return digest in self._loading_digests or any(
            job and digest in job.uploaded_digests for job in (self._job, self.led_job)
        )

    def find_followed_job(self) -> LoadedJob | None:
        """Return the running job if this coordinator follows it and is compatible with it."""
        control = self._get_control()
        record = control.job if control and self.is_following else None
        job = self._find_loaded_job(record) if record and record.state == "running" else None
        return job if job and job.current_at > -math.inf else None

    async def _adopt_candidate(self, parent: Checkpoint, entry: Entry) -> Checkpoint | None:
        """Return the version of entry if this coordinator has built it as an owner.

        The payload is stored by now, so this waits for the optimizer but never for the network.
        """
        while (step := self.find_verified(entry.index)) and step.verified:
            if candidate := step.candidate:
                ratios = np.frombuffer(step.verified.ratios, np.float32)
                checkpoint = Checkpoint(
                    candidate.state, candidate.weights_id, ratios, parent.ratios
                )
                is_saved = decode_entry(entry, VersionRecord).weights_id == candidate.weights_id
                return checkpoint if is_saved else None
            if not (self.is_following and step.is_being_built):
                break
            await asyncio.sleep(ADOPTION_POLL_SECONDS)
        return None

    def get_loaded_version(self, record: JobRecord) -> int:
        """Return the version of the job that is in memory, or 0."""
        job = self._find_loaded_job(record)
        return job.checkpoint.state.version if job else 0

    def describe_load_failure(self) -> str:
        """Return why this follower cannot load the running job, or ""."""
        control, failure = self._get_control(), self._load_failure
        job = control.job if control and self.is_following else None
        return (
            failure[1] if failure and job and not job.has_ended and job.spec == failure[0] else ""
        )

    def is_prepared(self, record: JobRecord) -> bool:
        """Return whether this coordinator could continue the job without a long catch-up."""
        job = self._find_loaded_job(record)
        return job is not None and time.monotonic() - job.current_at < MAX_STANDBY_LAG_SECONDS

    async def run(self, is_validator: Callable[[], bool]) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._repeat(self._follow_job))
            tasks.create_task(self._repeat(self._write_snapshot, self._wait_for_checkpoint))
            tasks.create_task(self._repeat(partial(self._validate_model, is_validator)))

    async def _repeat(
        self,
        action: Callable[[JobRecord], Awaitable[None]],
        wait: Callable[[float], Awaitable[None]] = asyncio.sleep,
    ) -> None:
        last_error = ""
        while True:
            control = self._get_control()
            try:
                if control and control.job and self._replica.is_ready:
                    await action(control.job)
            except Exception as error:  # This state is a cache, so any failure is retried.
                if str(error) != last_error:
                    logger.warning("the standby will retry: %s", last_error := str(error))
                await asyncio.sleep(10 * POLL_SECONDS)
            await wait(POLL_SECONDS)

    async def _wait_for_checkpoint(self, timeout: float) -> None:
        """With storage.keep_versions, a skipped snapshot would delay the pruning of payloads."""
        control = self._get_control()
        record = control.job if control else None
        is_pruned = record and not record.has_ended and record.spec.config.storage.keep_versions
        if record and is_pruned and (job := self._find_loaded_job(record)):
            with suppress(TimeoutError):
                async with asyncio.timeout(timeout):
                    await job.checkpoint_changed.wait()
            job.checkpoint_changed.clear()
        else:
            await asyncio.sleep(timeout)

    def _find_loaded_job(self, record: JobRecord) -> LoadedJob | None:
        job = self.led_job or self._job
        return job if job and job.resources.spec.job_id == record.spec.job_id else None

    def _is_load_needed(self) -> bool:
        """A blocked load from before this coordinator's term would hold _lock for every submit."""
        control = self._get_control()
        return self.is_following or bool(control and control.job and not control.job.has_ended)

    async def _follow_job(self, record: JobRecord) -> None:
        if self._has_led and self.is_following and self._job:
            await asyncio.to_thread(release_idle_memory, self._job)
        self._has_led = not self.is_following
        if not self.is_following or not (
            record.state == "running" or self._find_loaded_job(record)
        ):
            return
        try:
            job = await await_while(
                self._is_load_needed, self.get_job(record.spec), "the job's load"
            )
            check_coordinator("this coordinator", record, job.probe_digest, job.probe_checks)
        except Exception as error:
            if not isinstance(error, OperationCancelled):
                last_line = redact_text(str(error)).strip().rpartition("\n")[2]
                cause = truncate_message(last_line, MAX_WARNING_LENGTH)
                self._load_failure = record.spec, f"cannot load the job: {cause}"
            raise
        self._load_failure = None
        while self.is_following:
            head, read_at = self._replica.get_local_head(record.spec.job_id), time.monotonic()
            if head is None or head.index <= job.checkpoint.state.version:
                job.current_at = read_at
                return
            await self.advance_job(job, head.index)
            job.current_at = read_at

    async def _write_snapshot(self, record: JobRecord) -> None:
        job, storage = self._find_loaded_job(record), record.spec.config.storage
        if job is None:
            return
        job_id = record.spec.job_id
        version, interval = job.checkpoint.state.version, storage.snapshot_interval
        is_due = version // interval > job.snapshot_version // interval
        if version > job.snapshot_version and (is_due or record.state != "running"):
            buffers = stream_checkpoint(job.resources.numerics, job.checkpoint)
            await self._replica.write_snapshot(
                job_id,
                version,
                buffers,
                keeps_older=storage.keep_versions is not None,
                size=estimate_snapshot_bytes(record.spec),
            )
            job.snapshot_version = version
            if storage.keep_versions is not None:
                await self._replica.prune_blobs(job_id, version - storage.keep_versions + 1)
        if record.has_ended and job.released_version < version:
            job.released_version = version
            await asyncio.to_thread(release_step_memory, job)

    async def _validate_model(self, is_validator: Callable[[], bool], record: JobRecord) -> None:
        job = self._find_loaded_job(record)
        if job is None or record.state != "running" or not is_validator():
            return
        version, started_at = job.checkpoint.state.version, time.monotonic()
        if version > 0 and started_at >= self._next_validation_at:
            # No variable refers to the state, which would keep it from being recycled.
            task = job.resources.task
            metrics = await self._run_job_code(
                record.spec,
                partial(compute_validation_metrics, record, task, job.checkpoint.state.weights),
                self._validation_executor,
            )
            self.validation = (record.spec.job_id, version, metrics)
            seconds = (time.monotonic() - started_at) / VALIDATION_DUTY_CYCLE
            seconds = max(seconds, MIN_VALIDATION_INTERVAL_SECONDS)
            self._next_validation_at = time.monotonic() + seconds
