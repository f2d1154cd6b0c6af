"""The list of all jobs of a cluster, and the ledger of one."""

import heapq
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from gradcode.errors import InputError
from gradcode.jobs.control_entry import read_control_state
from gradcode.jobs.reader import Log, decode_entry
from gradcode.jobs.timeline import read_timeline
from gradcode.redaction import redact_text
from gradcode.schema.ledger import JobListing, Ledger
from gradcode.schema.quality import QualityVerdict
from gradcode.schema.records import (
    CONTROL_STREAM,
    VALIDATION_SUFFIX,
    ControlState,
    JobRecord,
    ValidationRecord,
    VersionRecord,
)
from gradcode.schema.status import ClusterStatus, redact_status
from gradcode.storage.entry import Entry, Unavailable, get_index
from gradcode.storage.retention import StreamUsage

READ_BATCH_SIZE = 64


def _get_submission_time(job: JobRecord) -> float:
    return job.submitted_at or 0.0


def _mark_old_verdict(ledger: Ledger) -> Ledger:
    """A pass without stored metrics does not show that the model passes today's stricter gate."""
    job = ledger.get_job()
    if job.spec.rules.stores_metrics or ledger.get_validation_metrics(ledger.saved_version):
        return ledger
    if job.quality_gate is None or job.quality_gate.result != "passed":
        return ledger
    reason = f"it passed the gate of a release that stored no metrics: {job.quality_gate.reason}"
    return replace(ledger, job=replace(job, quality_gate=QualityVerdict("unchecked", reason)))


class JobIndex:
    """Reads each entry of the control stream once."""

    def __init__(self, log: Log, is_offline: bool = False) -> None:
        self._is_offline = is_offline
        # The last record of each job that has started, in the order of their latest starts.
        self.jobs: dict[str, JobRecord] = {}
        self._dequeued_jobs: dict[str, JobRecord] = {}
        self.control = ControlState()
        self.submitted_job_ids: dict[str, str] = {}  # By JobRecord.submission_id.
        self.log, self._index = log, 0
        self._final_heads: dict[str, tuple[JobRecord, Ledger]] = {}

    async def read_control(self, last_index: int) -> None:
        while (first := self._index + 1) <= last_index:
            last = min(first + READ_BATCH_SIZE - 1, last_index)
            if not (entries := await self.log.read_entries(CONTROL_STREAM, first, last)):
                raise Unavailable(f"the local log lacks entry {first} of {CONTROL_STREAM!r}")
            for entry in entries:
                control = await read_control_state(self.log, entry)
                if entry.index > self._index:  # A concurrent call may have read it.
                    self.control, self._index = control, entry.index
                    if job := self.control.job:
                        self.jobs.pop(job.spec.job_id, None)  # A resumed job moves to the end.
                        self.jobs[job.spec.job_id] = job
                    if (amendment := self.control.amendment) and amendment.job_id in self.jobs:
                        job_id = amendment.job_id
                        self.jobs[job_id] = amendment.amend_job(self.jobs[job_id])
                    self._dequeued_jobs |= {job.spec.job_id: job for job in self.control.dequeued}
                    for job in self.control.list_jobs():
                        self.submitted_job_ids[job.submission_id] = job.spec.job_id

    def find_job(self, job_id: str | None) -> JobRecord | None:
        """Return the last record of job_id, by default of the most recent undeleted job."""
        if job_id is None:
            return next(reversed(self.list_undeleted_jobs()), None)
        return self.jobs.get(job_id) or self._dequeued_jobs.get(job_id)

    def list_job_ids(self) -> set[str]:
        """Return the id of every job that was ever accepted."""
        return {*self.jobs, *self._dequeued_jobs, *(job.spec.job_id for job in self.control.queue)}

    def get_last_submission_time(self) -> float:
        """Return the latest submitted_at of the jobs that have started or left the queue."""
        jobs = [*self.jobs.values(), *self._dequeued_jobs.values()]
        return max(map(_get_submission_time, jobs), default=0.0)

    def list_undeleted_jobs(self) -> list[JobRecord]:
        deleted_ids = set(self.control.deleted_job_ids)
        return [job for key, job in self.jobs.items() if key not in deleted_ids]

    async def list_jobs(self, usages: Mapping[str, StreamUsage]) -> list[JobListing]:
        """Return the jobs that are not deleted, with their usage on one replica.

        The oldest is first, and the queued jobs are last. States and versions are linearizable.
        """
        while True:
            await self.read_control(get_index(await self.log.read_head(CONTROL_STREAM)))
            index, started_jobs = self._index, list(self.jobs.values())
            listings = await self._list_known_jobs(usages)
            # This read also saves an entry that another caller has added to the index.
            if not await has_resumed_job(self.log, index, started_jobs):
                return listings

    async def _list_known_jobs(self, usages: Mapping[str, StreamUsage]) -> list[JobListing]:
        dequeued = sorted(self._dequeued_jobs.values(), key=_get_submission_time)
        ended = heapq.merge(self.jobs.values(), dequeued, key=_get_submission_time)
        jobs, deleted_job_ids = [*ended, *self.control.queue], set(self.control.deleted_job_ids)
        listings = []
        for job in jobs:
            if (job_id := job.spec.job_id) in deleted_job_ids:
                continue
            usage, ledger = usages.get(job_id, StreamUsage()), await self._read_last_version(job)
            job, head, version = ledger.get_job(), ledger.head, ledger.saved_version
            listings.append(
                JobListing(
                    job_id,
                    job.state,
                    job.submitted_at,
                    version,
                    job.target_version,
                    head.model_digest if head else None,
                    job.quality_gate.result if job.quality_gate else None,
                    max(usage.first_contiguous_index, min(version, 1)),
                    usage.blob_bytes + usage.snapshot_bytes,
                    job.name,
                    job.owner,
                    redact_text(job.message),
                )
            )
        return listings

    async def _read_last_version(self, job: JobRecord) -> Ledger:
        """The last version of an ended job changes only after its record has."""
        known_job, ledger = self._final_heads.get(job.spec.job_id, (None, Ledger()))
        if not job.has_ended or known_job != job:
            ledger = await self.read_job_heads(job)
            self._final_heads[job.spec.job_id] = job, ledger
        return ledger

    async def read_job_heads(self, job: JobRecord) -> Ledger:
        """Return a ledger with only job, its last version and its last validation."""
        if job.state == "queued":  # It may have started since, and saved versions.
            return Ledger(job)
        validation = None
        if job.has_ended or job.spec.config.training.validation_interval:
            last = await self.log.read_head(job.spec.job_id + VALIDATION_SUFFIX)
            validation = decode_entry(last, ValidationRecord) if last else None
        # The head is read after the job's state, so that of a finished job is its last version.
        head = await self.log.read_head(job.spec.job_id)
        expected_version = max(
            job.target_version * (job.state == "finished"), validation.version if validation else 0
        )
        if get_index(head) < expected_version:
            job, validation = self._describe_incomplete_job(job, get_index(head)), None
        record = decode_entry(head, VersionRecord) if head else None
        return _mark_old_verdict(Ledger(job, record, validation=validation))

    def _describe_incomplete_job(self, job: JobRecord, version: int) -> JobRecord:
        """A replica copies the control stream first, so it can have a job's end but not its model.

        In a running cluster, only a recovery with accept_data_loss leaves that state.
        """
        if job.state in ("running", "failed"):
            return job
        if self._is_offline:
            return replace(job, state="running", message="", quality_gate=None)
        message = f"a recovery with --accept-data-loss has lost the versions after {version}"
        return replace(job, state="failed", message=message, quality_gate=None)


async def has_resumed_job(log: Log, control_index: int, jobs: Iterable[JobRecord]) -> bool:
    """Return whether a control entry after control_index resumes one of jobs.

    The versions that were read since then may belong to the later record.
    """
    last_index = get_index(await log.read_head(CONTROL_STREAM))
    if last_index <= control_index:
        return False
    times = {job.spec.job_id: job.submitted_at for job in jobs if job.state != "queued"}
    entries = await log.read_entries(CONTROL_STREAM, control_index + 1, last_index)
    later_jobs = filter(None, (decode_entry(entry, ControlState).job for entry in entries))
    return any(
        times.get(job.spec.job_id, job.submitted_at) != job.submitted_at for job in later_jobs
    )


async def read_ledger(index: JobIndex, job_id: str | None = None) -> Ledger:
    """Return the committed state of job_id, by default of the most recent undeleted job."""
    while entry := await index.log.read_head(CONTROL_STREAM):
        ledger = await _read_ledger_at(index, entry, job_id)
        if not (ledger.job and await has_resumed_job(index.log, entry.index, [ledger.job])):
            return ledger
    return Ledger()


async def _read_ledger_at(index: JobIndex, entry: Entry, job_id: str | None) -> Ledger:
    control = await read_control_state(index.log, entry)
    if job_id in control.deleted_job_ids:
        raise InputError(f"job {job_id} has been deleted")
    jobs = {job.spec.job_id: job for job in reversed(control.list_jobs())}
    if (job := control.job if job_id is None else jobs.get(job_id)) is None:
        await index.read_control(entry.index)
        if (job := index.find_job(job_id)) is None and job_id is not None:
            raise InputError(f"there is no job {job_id}")
    return replace(
        await index.read_job_heads(job) if job else Ledger(),
        exclusions=tuple(control.get_liar_exclusions().values()),
        revoked=control.revoked,
        readmissions=control.readmissions,
    )


async def read_job_status(index: JobIndex, job_id: str) -> ClusterStatus:
    """Return the status that the job's stored timeline gives."""
    ledger, timeline = await read_ledger(index, job_id), await read_timeline(index.log, job_id)
    term = ledger.head.term if ledger.head else 0
    status = ClusterStatus("", term, ledger.job, ledger.saved_version, "")
    return redact_status(timeline.extend_status(status))
