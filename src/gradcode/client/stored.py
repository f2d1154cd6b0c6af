"""Reads from the data directories of coordinators, without a running cluster."""

import asyncio
import shlex
from collections.abc import Coroutine
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cache, partial
from typing import Any, TypeVar

from msgspec.structs import replace

from gradcode.client.provenance import read_provenance
from gradcode.common.hashing import Buffer
from gradcode.errors import InputError
from gradcode.jobs import reader
from gradcode.jobs.blobs import read_job_blob
from gradcode.jobs.catalog import JobIndex, read_job_status, read_ledger
from gradcode.jobs.timeline import read_timeline
from gradcode.jobs.validation import read_best_weights, read_validations
from gradcode.schema.job import JobSpec
from gradcode.schema.ledger import JobListing, Ledger
from gradcode.schema.position import decode_position
from gradcode.schema.records import ValidationRecord, VersionRecord
from gradcode.schema.status import HEALTHY_STATES, ClusterStatus, redact_status
from gradcode.schema.task import BlobReader, FloatArray
from gradcode.storage.entry import DivergedLog, Entry
from gradcode.storage.offline import MAX_INDEX, OfflineLog, UnreadableLog
from gradcode.storage.run_directory import RunDirectory

Result = TypeVar("Result")


class StoredLog:
    """Adapts OfflineLog to history.Log. Each stream is read once, so the view is stable."""

    def __init__(self, offline_log: OfflineLog) -> None:
        self._offline_log = offline_log
        self._read_stream = cache(offline_log.read_stream)

    def list_entries(self, stream: str) -> list[Entry]:
        return self._read_stream(stream).list_entries(1, MAX_INDEX)

    async def read_head(self, stream: str) -> Entry | None:
        index = self._read_stream(stream).last_index
        return next(iter(await self.read_entries(stream, index, index)), None)

    async def read_entries(self, stream: str, first: int, last: int) -> list[Entry]:
        return self._read_stream(stream).list_entries(first, last)

    async def read_blob(self, digest: str) -> Buffer:
        return self._offline_log.read_blob(digest)

    async def read_snapshot(self, stream: str, max_index: int) -> tuple[int, Buffer] | None:
        return self._offline_log.read_snapshot(stream, max_index)


def run_coroutine(coroutine: Coroutine[Any, Any, Result]) -> Result:
    """Run coroutine in its own thread, since that of the caller may have an event loop."""
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(asyncio.run, coroutine).result()


def check_replicas_are_current(run: RunDirectory) -> None:
    """Raise InputError if the credentials of run hold a position that its replicas lack."""
    if not (directories := run.list_data_directories()):
        return
    log, pattern, texts = OfflineLog(directories), "position-*.txt", set()
    for path in run.credentials.rglob(pattern):
        with suppress(OSError):  # A reader may lack the permission.
            texts.add(path.read_text(errors="replace"))
    for position in filter(None, map(decode_position, sorted(texts))):
        with suppress(DivergedLog, UnreadableLog):  # A read of that stream reports it.
            if description := log.describe_lost_entry(position):
                raise InputError(
                    f"{run.replicas} is older than the run's last state: {description}; restore "
                    "the newer replicas, or accept the loss of the later versions with `find "
                    f"{shlex.quote(str(run.credentials))} -name '{pattern}' -delete`"
                )


class StoredCluster:
    """The read methods of RemoteCluster."""

    def __init__(self, run: RunDirectory) -> None:
        self.offline_log = OfflineLog(run.list_data_directories())
        self.log = StoredLog(self.offline_log)
        self._run = run

    def get_status(self) -> ClusterStatus:
        ledger = self.read_ledger(None)
        job, head = ledger.job, ledger.head
        if job is None:
            outcome = "No job has been submitted."
        elif job.state == "running":
            outcome = "The job was interrupted and can be resumed."
        else:
            outcome = job.message
        provenance = read_provenance(str(self._run.model))
        verdict = job.quality_gate if job else None
        if provenance and head and provenance.model_digest == head.model_digest:
            verdict = provenance.quality_gate
        status = ClusterStatus(
            leader="",
            term=head.term if head else 0,
            job=job,
            saved_version=ledger.saved_version,
            activity=f"The cluster is not running. {outcome}".strip(),
            loss=head.metrics.loss if head else None,
            bits_per_parameter=head.metrics.bits_mean if head else None,
            quality_gate=verdict,
            exclusions=list(ledger.exclusions),
        )
        if job is not None:
            status = run_coroutine(read_timeline(self.log, job.spec.job_id)).extend_status(status)
        status.coordinators = [
            replace(item, state="stopped") if item.state in HEALTHY_STATES else item
            for item in status.coordinators
        ]
        return redact_status(status)

    def read_job_status(self, job_id: str) -> ClusterStatus:
        return run_coroutine(read_job_status(JobIndex(self.log, is_offline=True), job_id))

    def read_ledger(self, job_id: str | None) -> Ledger:
        return run_coroutine(read_ledger(JobIndex(self.log, is_offline=True), job_id))

    def list_jobs(self) -> list[JobListing]:
        usages = self.offline_log.measure_streams()
        jobs, status = (
            run_coroutine(JobIndex(self.log, is_offline=True).list_jobs(usages)),
            self.get_status(),
        )
        if status.job is None or status.quality_gate is None:
            return jobs
        # `train` may have validated after its cluster had stopped.
        job_id, result = status.job.spec.job_id, status.quality_gate.result
        return [replace(job, quality_gate=result) if job.job_id == job_id else job for job in jobs]

    def read_records(self, job_id: str, first: int, last: int, wait: bool) -> list[VersionRecord]:
        return run_coroutine(reader.read_records(self.log, job_id, first, last))

    def read_validations(self, job_id: str) -> list[ValidationRecord]:
        return run_coroutine(read_validations(self.log, job_id))

    def read_weights(self, spec: JobSpec, version: int) -> FloatArray:
        if (best := run_coroutine(read_best_weights(self.log, spec.job_id, version))) is not None:
            return best
        read_blob = self.open_input_reader(spec)
        return run_coroutine(reader.restore_weights(spec, read_blob, self.log, version))

    def read_blob(self, digest: str) -> Buffer:
        return self.offline_log.read_blob(digest)

    def open_input_reader(self, spec: JobSpec) -> BlobReader:
        return partial(read_job_blob, self.read_blob, self._run.resolve_inputs(spec.inputs))
