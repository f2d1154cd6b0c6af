"""The committed state of a cluster, as clients read it."""

from msgspec import Struct

from gradcode.errors import GradcodeError, InputError
from gradcode.schema.records import (
    Exclusion,
    JobRecord,
    JobState,
    Readmission,
    ValidationRecord,
    VersionRecord,
)

CA_FILE_HEADER = "Gradcode-Ca-File"  # In the response to a ping: ca.pem, as Base64.
RESERVE_RELEASE_PATH = "/v1/reserve-release"
LEADER_HEADER = "Gradcode-Leader"  # In a follower's 421 response: the name of the leader.
DIGEST_PAGE_SIZE = 500
RECORD_PAGE_SIZE = 1000  # The most version records in one response.


class JobListing(Struct, frozen=True):
    job_id: str
    state: JobState
    submitted_at: float | None  # Unix time.
    saved_version: int
    target_version: int
    model_digest: str | None
    quality_gate: str | None
    # These two describe the coordinator that answers.
    first_exportable_version: int
    stored_bytes: int  # Payloads and snapshots.
    name: str = ""
    owner: str = ""
    message: str = ""  # Why the job has ended, unless it has finished.


class Ledger(Struct, frozen=True):
    job: JobRecord | None = None
    head: VersionRecord | None = None  # The latest saved version of job.
    exclusions: tuple[Exclusion, ...] = ()
    revoked: tuple[str, ...] = ()
    readmissions: tuple[Readmission, ...] = ()
    validation: ValidationRecord | None = None  # The latest stored one of job.

    @property
    def saved_version(self) -> int:
        return self.head.version if self.head else 0

    def get_job(self) -> JobRecord:
        if self.job is None:
            raise InputError("no job has been submitted")
        return self.job

    def get_validation_metrics(self, version: int) -> dict[str, float] | None:
        """Return the metrics of version if it is the latest validated one."""
        record = self.validation
        return record.metrics if record and record.version == version else None

    def get_best_version(self) -> int:
        spec = self.get_job().spec
        if spec.config.training.validation_interval is None:
            raise InputError(f"job {spec.job_id} does not set training.validation_interval")
        if self.validation is None:
            raise InputError(f"job {spec.job_id} has no validated version")
        return self.validation.best_version

    def check_saved(self, version: int | None) -> int:
        """Return version, by default the latest. Raise InputError if it is not saved."""
        job_id = self.get_job().spec.job_id
        if self.head is None:
            raise InputError(f"job {job_id} has no saved version")
        if version is not None and not 1 <= version <= self.head.version:
            raise InputError(
                f"version {version} is not saved: job {job_id} has versions 1 to "
                f"{self.head.version}"
            )
        return version or self.head.version

    def check_exportable(self, version: int | None) -> int:
        """Like check_saved, but also refuse a version that a late conflict has proved wrong."""
        job, version = self.get_job(), self.check_saved(version)
        if job.invalid_version is not None and version >= job.invalid_version:
            raise GradcodeError(
                f"versions from {job.invalid_version} on are invalid: {job.message}"
            )
        return version
