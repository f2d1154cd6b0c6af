"""The requests of every client, with failover and retries."""

import logging
import re
import secrets
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar
from urllib.parse import quote

import msgspec
from msgspec.structs import replace

from gradcode.client.remote import (
    TRANSFER_TIMEOUT_SECONDS,
    ClusterUnavailable,
    RemoteCluster,
    RevocationsMissing,
)
from gradcode.client.upload import upload_missing_blobs
from gradcode.common.hashing import Buffer, compute_digest
from gradcode.common.paths import parse_local_path
from gradcode.errors import GradcodeError, InputError
from gradcode.pki.credentials import CERTIFICATE_FILE
from gradcode.schema.job import JobSpec, redact_source_paths
from gradcode.schema.ledger import JobListing, Ledger
from gradcode.schema.records import Exclusion, JobRecord, ValidationRecord, VersionRecord
from gradcode.schema.status import ClusterStatus, CoordinatorStatus
from gradcode.schema.trace import ClusterTrace
from gradcode.storage.run_directory import RunDirectory

if TYPE_CHECKING:
    from gradcode.client.stored import StoredCluster
    from gradcode.pki.authority import Authority
    from gradcode.schema.task import BlobReader, FloatArray

logger = logging.getLogger(__name__)
Result = TypeVar("Result")
MAX_RESTORE_RETRIES = 20
RETRY_SECONDS = 0.1
MAX_VERSION = 2**62


def _check_job_id(job_id: str) -> None:
    if not re.fullmatch("[A-Za-z0-9_-]+", job_id):
        raise InputError(f"there is no job {job_id!r}")


def create_request_id() -> str:
    return secrets.token_hex(8)


class BaseClient(ABC):
    """Reads and controls a cluster, and fails over among its coordinators. Thread-safe.

    directory holds an operator's credentials, the output of `gradcode init`, a run of
    `gradcode train`, or a coordinator's data. A run that has ended is read from disk.
    A call raises ClusterUnavailable if no coordinator serves it for timeout seconds.
    The job_id parameter of a method defaults to the most recent job.
    single_replica allows reads from fewer than two complete data directories. They may lack saved
    versions, and their last version may not be saved.
    """

    def __init__(
        self, directory: str | Path, timeout: float = 30.0, *, single_replica: bool = False
    ) -> None:
        self._allows_single_replica = single_replica
        self.directory = parse_local_path(directory).absolute()
        self.timeout = timeout
        self._has_reply = False
        self._run: RunDirectory | None = None
        self._remote: RemoteCluster | None = None
        for candidate in (self.directory, self.directory / "operator"):
            if (candidate / CERTIFICATE_FILE).is_file():
                self._remote = RemoteCluster(candidate)
                return
        self._run = RunDirectory(self.directory)
        if not (self._run.exists() or self._run.list_data_directories()):
            raise InputError(
                f"{directory} holds neither an operator's credentials, a run nor a coordinator's "
                "data"
            )

    def get_status(self) -> ClusterStatus:
        return self._retry(lambda source: source.get_status())

    def read_job_status(self, job_id: str) -> ClusterStatus:
        """Return the stored events and node states of any job."""
        _check_job_id(job_id)
        return self._retry(lambda source: source.read_job_status(job_id))

    def get_ledger(self, job_id: str | None = None) -> Ledger:
        """Return the job, its latest saved version and the exclusions. Linearizable."""
        if job_id is not None:
            _check_job_id(job_id)
        return self._retry(lambda source: source.read_ledger(job_id))

    def is_reading_single_replica(self) -> bool:
        """Return whether the answers come from fewer than two complete data directories."""
        source = self._open_source()
        return not (isinstance(source, RemoteCluster) or source.offline_log.has_majority())

    def probe_coordinators(self) -> list[CoordinatorStatus]:
        """Return which coordinators answer. It is for the time in which none of them leads."""
        return self._remote.probe_coordinators() if self._remote else []

    def collect_trace(self, step_count: int = 20) -> ClusterTrace:
        """Return each node's spans since the start of the last step_count steps."""

        def send_request(source: "RemoteCluster | StoredCluster") -> bytes:
            cluster, path = self._require_running(source), f"/v1/trace?steps={step_count}"
            return cluster.send_request("GET", path, None, TRANSFER_TIMEOUT_SECONDS)

        return msgspec.msgpack.decode(self._retry(send_request), type=ClusterTrace)

    def list_jobs(self) -> list[JobListing]:
        """Return every job that has not been deleted, oldest first and then the queue."""
        return self._retry(lambda source: source.list_jobs())

    def request_reserve_release(self, is_for_read: bool = False) -> None:
        """Let coordinators with a full disk use their reserve for an operator's command."""
        if self._run is not None and not self._run.is_running():
            return
        with suppress(ClusterUnavailable):  # The command itself retries.
            if isinstance(source := self._open_source(), RemoteCluster):
                source.request_reserve_release(is_for_read)

    def delete_job(self, job_id: str) -> None:
        """Delete the models, payloads and inputs of a job that has ended."""
        _check_job_id(job_id)
        self.request_reserve_release()
        self._send_write(f"/v1/jobs/{job_id}/deletion")

    def get_latest_version(self, job_id: str | None = None) -> VersionRecord | None:
        """Return the record of the latest saved version, if there is one. Linearizable."""
        return self.get_ledger(job_id).head

    def list_versions(
        self, first: int = 1, last: int | None = None, job_id: str | None = None
    ) -> list[VersionRecord]:
        """Return the records of the saved versions from first to last, both included."""
        ledger = self.get_ledger(job_id)
        first = max(first, 1)
        last = ledger.saved_version if last is None else min(last, ledger.saved_version)
        records: list[VersionRecord] = []
        while first + len(records) <= last:
            records += self._read_records(ledger.get_job(), first + len(records), last, wait=False)
        return records

    def list_validations(self, job_id: str | None = None) -> list[ValidationRecord]:
        """Return the stored validations: at each training.validation_interval, and at each end."""
        job_id = self.get_ledger(job_id).get_job().spec.job_id
        return self._retry(lambda source: source.read_validations(job_id))

    def wait_for_verdict(self, job_id: str | None = None, timeout: float = 600.0) -> Ledger:
        """Return the ledger once an ended job has its last validation, or after timeout seconds."""
        deadline, ledger = time.monotonic() + timeout, self.get_ledger(job_id)
        while (job := ledger.get_job()).needs_verdict and time.monotonic() < deadline:
            if not isinstance(self._open_source(), RemoteCluster):
                break
            time.sleep(RETRY_SECONDS)
            ledger = self.get_ledger(job.spec.job_id)
        return ledger

    def watch_versions(self, first: int = 1, job_id: str | None = None) -> Iterator[VersionRecord]:
        """Yield each version from first on, once and in order, until the job or the run ends.

        Without a job, it waits for one.
        """
        while (ledger := self.get_ledger(job_id)).job is None and self.is_active():
            time.sleep(RETRY_SECONDS)
        if (job := ledger.job) is None:
            return
        first, has_ended = max(first, 1), job.has_ended
        while True:
            if records := self._read_records(job, first, MAX_VERSION, wait=not has_ended):
                yield from records
                first = records[-1].version + 1
            elif has_ended:
                return
            else:
                job = self.get_ledger(job.spec.job_id).get_job()
                has_ended = job.has_ended or not self.is_active()
                time.sleep(0 if has_ended else RETRY_SECONDS)

    def read_weights(self, version: int | None = None, job_id: str | None = None) -> "FloatArray":
        """Return the flat weights of version (default: the latest), checked against its digest."""
        return self._restore_version(self.get_ledger(job_id), version)[1]

    def _restore_version(self, ledger: Ledger, version: int | None) -> tuple[Ledger, "FloatArray"]:
        """Return the weights with their ledger, which is newer if the latest version was pruned."""
        retry_count = MAX_RESTORE_RETRIES if version is None else 0
        while True:
            spec, saved_version = ledger.get_job().spec, ledger.check_exportable(version)
            try:
                return ledger, self.restore_weights(spec, saved_version)
            except GradcodeError as error:
                if not retry_count or "was removed" not in str(error):
                    raise
                ledger, retry_count = self.get_ledger(spec.job_id), retry_count - 1
                if ledger.saved_version <= saved_version:
                    raise

    def restore_weights(self, spec: JobSpec, saved_version: int) -> "FloatArray":
        """Like read_weights. A run that has ended reads its inputs at the locations in spec."""
        weights = self._retry(lambda source: source.read_weights(spec, saved_version))
        (record,) = self.list_versions(saved_version, saved_version, spec.job_id)
        if compute_digest(weights.data) != record.model_digest:
            raise GradcodeError(f"the weights of version {saved_version} do not match their digest")
        return weights

    def read_evidence(self, exclusion: Exclusion) -> Any:
        """Return the decoded JSON evidence of exclusion."""
        evidence = msgspec.json.decode(self.read_blob(exclusion.evidence))
        if isinstance(evidence, list):
            return next(item for item in evidence if item["signer"]["name"] == exclusion.name)
        return evidence

    def read_blob(self, digest: str) -> Buffer:
        """Return a blob that the coordinators store. Raise KeyError if they do not."""
        return self._retry(lambda source: source.read_blob(digest))

    def open_input_reader(self, spec: JobSpec, store_deadline: float | None = None) -> "BlobReader":
        from gradcode.jobs.blobs import read_job_blob

        inputs = self._run.resolve_inputs(spec.inputs) if self._run else spec.inputs
        return partial(read_job_blob, self.read_blob, inputs, store_deadline=store_deadline)

    def register_upload(self, job_id: str) -> None:
        """Keep the blobs that are stored from now on until job_id is submitted, or for a day."""
        self._send_write(f"/v1/jobs/{job_id}/upload")

    def store_blob(self, data: Buffer) -> str:
        """Store data durably on the coordinators and return its digest."""
        return msgspec.msgpack.decode(self._send_write("/v1/blobs", data), type=str)

    def store_missing_blobs(self, digests: Iterable[str], read_blob: "BlobReader") -> int:
        """Store those of digests that are not yet durable, and return how many those were."""
        cluster = self._require_running(self._retry(lambda source: source))
        return upload_missing_blobs(cluster, digests, read_blob, self.store_blob)

    def store_job_inputs(
        self, job: JobRecord, digests: Iterable[str], read_blob: "BlobReader"
    ) -> None:
        """Like store_missing_blobs, but nothing stays if the blobs or job do not fit."""
        job = replace(job, spec=redact_source_paths(job.spec))

        def check_size(size: int) -> None:
            self._send_write("/v1/space-check", msgspec.msgpack.encode((job, size)))

        self.register_upload(job.spec.job_id)
        cluster = self._require_running(self._retry(lambda source: source))
        try:
            upload_missing_blobs(cluster, digests, read_blob, self.store_blob, check_size)
        except InputError:
            self._send_write(f"/v1/jobs/{job.spec.job_id}/upload-cancellation")
            raise

    def stop(self, job_id: str | None = None) -> None:
        """End a running job, whose saved versions stay, or cancel a queued one."""
        self.request_reserve_release()
        # With both ids, a repeated request cannot stop the next job or a resume of this one.
        if job := self.get_ledger(job_id).job:
            self._send_write(
                f"/v1/jobs/{job.spec.job_id}/stop?submission={quote(job.submission_id)}"
            )

    def revoke(self, name: str) -> None:
        """Refuse the credentials of name from now on."""
        from gradcode.pki.authority import check_label

        check_label("name", name := name.removesuffix("/relay"))
        self._send_write(f"/v1/revocations/{name}")
        if authority := self._find_authority():
            try:
                authority.record_revocation(name)
            except OSError as error:
                logger.warning(
                    "%s lacks the revocation of %s until its next merge: %s",
                    authority.directory,
                    name,
                    error,
                )

    def readmit(self, name: str) -> None:
        """Lift the exclusion of name. The ledger's readmissions record who did so, and when."""
        if not name.strip("."):
            raise InputError(f"{name!r} is not the name of a node")
        self._send_write(f"/v1/readmissions/{quote(name, safe='')}?request={create_request_id()}")

    def is_active(self) -> bool:
        """Return whether new versions can appear."""
        return self._run is None or self._run.is_locked()

    def _read_records(
        self, job: JobRecord, first: int, last: int, wait: bool
    ) -> list[VersionRecord]:
        return self._retry(lambda source: source.read_records(job.spec.job_id, first, last, wait))

    def _require_running(self, source: "RemoteCluster | StoredCluster") -> RemoteCluster:
        if not isinstance(source, RemoteCluster):
            raise InputError(f"the cluster of {self.directory} is not running")
        return source

    def _send_write(self, path: str, body: Buffer = b"") -> bytes:
        def send_request(source: "RemoteCluster | StoredCluster") -> bytes:
            cluster = self._require_running(source)
            return cluster.send_request("POST", path, body, TRANSFER_TIMEOUT_SECONDS)

        return self._retry(send_request)

    def _retry(self, operation: Callable[["RemoteCluster | StoredCluster"], Result]) -> Result:
        deadline, has_merged = time.monotonic() + self.timeout, False
        while True:
            try:
                result = operation(self._open_source())
                break
            except ClusterUnavailable as error:
                is_merged = isinstance(error, RevocationsMissing) and self._supply_revocations()
                if is_merged and not has_merged:
                    has_merged = True  # Even a timeout of 0 permits one attempt after a merge.
                    continue
                if time.monotonic() > deadline:
                    raise
            except GradcodeError:  # A refusal, as of a revoked operator, is a reply too.
                self._record_reply()
                raise
            time.sleep(RETRY_SECONDS)
        self._record_reply()
        return result

    def _record_reply(self) -> None:
        if not self._has_reply:
            self._has_reply = True
            self._handle_first_reply()

    @abstractmethod
    def _handle_first_reply(self) -> None:
        """Called once, when the cluster has served or refused a request."""

    @abstractmethod
    def _supply_revocations(self) -> bool:
        """Merge the authority's revocations into the cluster. Return whether there is one."""

    def _find_authority(self) -> "Authority | None":
        from gradcode.pki.authority import AUTHORITY_DIRECTORY, Authority

        directory = self._run.credentials if self._run else self.directory
        return Authority.load(directory) if (directory / AUTHORITY_DIRECTORY).is_dir() else None

    def _open_source(self) -> "RemoteCluster | StoredCluster":
        run = self._run
        if run is not None and not run.is_running():
            from gradcode.client.stored import StoredCluster, check_replicas_are_current

            message = f"the cluster of {self.directory} has not started"
            if run.list_data_directories():
                stored = StoredCluster(run)
                if self._allows_single_replica:
                    return stored
                if stored.offline_log.has_majority():
                    check_replicas_are_current(run)
                    return stored
                message = (
                    f"{self.directory} holds fewer than two complete replicas, so it may lack "
                    "saved versions or end with an unsaved one; read the cluster, or pass "
                    "--single-replica to a reading command (single_replica=True to Client)"
                )
            raise (ClusterUnavailable if run.is_locked() else InputError)(message)
        # Each run has new ports and keys, and so has a coordinator that is replaced.
        if self._remote is not None and self._remote.has_outdated_credentials():
            self._remote = RemoteCluster(self._remote.credentials.directory)
        elif self._remote is None:
            assert run is not None
            self._remote = RemoteCluster(run.credentials / "operator")
        return self._remote
