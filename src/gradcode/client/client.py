"""The synchronous client of a cluster. docs/python-api.md describes it."""

import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING
from urllib.parse import quote

import msgspec
from msgspec.structs import replace

from gradcode.client.base import BaseClient, create_request_id
from gradcode.client.outage import retry_during_outage
from gradcode.client.remote import ClusterUnavailable
from gradcode.common.paths import parse_local_path
from gradcode.errors import GradcodeError, InputError
from gradcode.schema.job import redact_source_paths
from gradcode.schema.records import JobRecord, VersionRecord

if TYPE_CHECKING:
    from gradcode.schema.config import JobConfig

__all__ = ["Client", "ClusterUnavailable"]


class Client(BaseClient):
    """Adds submissions and exports, which load a job's task, to the requests of BaseClient."""

    def export(
        self, output_directory: str | Path, version: int | None = None, job_id: str | None = None
    ) -> VersionRecord:
        """Write the model of version (default: the latest) and return the version's record."""
        from gradcode.client.export import (
            cancel_validation_at,
            export_model,
            judge_version,
            load_export_task,
        )
        from gradcode.client.export_directory import check_export_directory

        check_export_directory(directory := parse_local_path(output_directory))
        ledger = self.get_ledger(job_id)
        ledger, weights = self._restore_version(ledger, version)
        spec, version = ledger.get_job().spec, ledger.check_exportable(version)
        (record,) = self.list_versions(version, version, spec.job_id)
        task = load_export_task(self, spec)
        with cancel_validation_at(None):
            validation, verdict = judge_version(self, ledger, version, task, weights)
        export_model(self, task, weights, ledger, record, validation, verdict, directory)
        return record

    def submit(
        self,
        job: "JobConfig | JobRecord",
        worker_count: int | None = None,
        *,
        name: str = "",
        queue: bool = False,
        submission_id: str | None = None,
    ) -> JobRecord:
        """Start a job, or with queue let it wait for the earlier jobs, and return its record.

        For a JobConfig, this prepares the inputs, uploads those that are not at a URL, and fixes
        the shards for worker_count workers (default: the connected workers). Of several calls
        with the same submission_id, at most one takes effect.
        """
        if isinstance(job, JobRecord):
            return self._send_job(job, name, queue, submission_id)
        from gradcode.client.submission import prepare_remote_job

        if (job_id := self._find_submitted_job(submission_id)) is None:
            try:
                record = prepare_remote_job(self, job, worker_count, queue=queue)
                job_id = self._send_job(record, name, queue, submission_id).spec.job_id
            except InputError:  # A concurrent call may have started the job meanwhile.
                if (job_id := self._find_submitted_job(submission_id)) is None:
                    raise
        return self.get_ledger(job_id).get_job()

    def _find_submitted_job(self, submission_id: str | None) -> str | None:
        """Return the id of the job that the cluster has accepted for submission_id."""
        if not submission_id:
            return None
        path = f"/v1/submission?id={quote(submission_id, safe='')}"
        reply = self._retry(lambda source: self._require_running(source).send_request("GET", path))
        job_id: str | None = msgspec.msgpack.decode(reply)
        return job_id

    def _send_job(
        self, job: JobRecord, name: str, queue: bool, submission_id: str | None
    ) -> JobRecord:
        """Return the record as it was sent, or the stored one if submission_id has another job."""
        job = replace(job, spec=redact_source_paths(job.spec), name=name or job.name)
        job = replace(job, submission_id=submission_id or create_request_id())
        path = "/v1/jobs?queue" if queue else "/v1/jobs"
        send_job = partial(self._send_write, path, msgspec.msgpack.encode(job))
        inputs = job.spec.inputs
        while not (job_id := msgspec.msgpack.decode(retry_during_outage(inputs, send_job))):
            if job.export_deadline and time.time() > job.export_deadline:
                raise GradcodeError(
                    f"training.deadline has passed while the leader loads job {job.spec.job_id}"
                )
        return job if job_id == job.spec.job_id else self.get_ledger(job_id).get_job()

    def _handle_first_reply(self) -> None:
        """The authority may have replaced a key while the cluster was unreachable."""
        if self._run is not None:  # No other machine has the credentials of a local run.
            return
        from gradcode.pki.authority import AUTHORITY_DIRECTORY, MERGE_LOCK_DIRECTORY
        from gradcode.pki.files import is_directory_locked

        with suppress(GradcodeError, OSError, msgspec.DecodeError):  # The next client retries.
            # A running enroll-server merges, and has already verified its many records.
            if not is_directory_locked(self.directory / AUTHORITY_DIRECTORY / MERGE_LOCK_DIRECTORY):
                self._merge_revocations(timeout=0)

    def _supply_revocations(self) -> bool:
        return self._merge_revocations(self.timeout)

    def _merge_revocations(self, timeout: float) -> bool:
        from gradcode.client.authority_sync import AuthorityClient

        if authority := self._find_authority():
            AuthorityClient(authority, timeout).merge_revocations()
        return authority is not None
