"""What coordinators store in the replicated log. docs/formats.md describes the layout."""

from typing import Literal

from msgspec import Struct, field
from msgspec.structs import replace

from gradcode.schema.job import JobSpec
from gradcode.schema.quality import QualityVerdict

RECORD_FORMAT = 1
# Each entry of this stream is a whole ControlState. Each job has a stream named by its job_id,
# whose entry N is the VersionRecord of version N, with one blob: the payload.
CONTROL_STREAM = "control"
REVOCATION_STREAM = "keys"  # The additions to the cluster's RevocationSet.
TIMELINE_SUFFIX = ".timeline"  # After a job_id, it names the stream of the job's events.
VALIDATION_SUFFIX = ".validation"  # Likewise, of its ValidationRecords.

JobState = Literal["queued", "running", "finished", "stopped", "deadline", "failed", "cancelled"]


class StepMetrics(Struct, frozen=True):
    """Measurements. They never influence the model."""

    saved_at: float  # Unix time at which the leader started the commit.
    loss: float
    refused_count: int  # Refused attempts at this version.
    worker_count: int
    bits_mean: float  # Per parameter, over the workers that sent a coded message.
    bits_max: float
    ingress_bytes: int  # All coordinators together, since the previous version.
    egress_bytes: int
    phase_seconds: dict[str, float]
    event_counts: dict[str, int]  # Hedges, corrections, recomputations, ...
    # The most bits per parameter that one worker and its relay sent, counted at the socket.
    machine_bits_max: float | None = None
    # What all workers and relays have reported sending for joins, since the previous version.
    joining_bytes: int = 0


class VersionRecord(Struct, frozen=True):
    version: int
    term: int
    model_digest: str  # Digest of the float32 weights.
    weights_id: str  # Hash chain over the updates, by which workers name these weights.
    error_bound: float  # Stated L2 bound on the quantization error of the whole gradient.
    metrics: StepMetrics
    format: int = RECORD_FORMAT


class ValidationRecord(Struct, frozen=True):
    """With training.validation_interval, the blobs of a new best version are its weights."""

    version: int
    metrics: dict[str, float]
    best_version: int  # Among this record and the earlier ones.
    best_index: int  # Of that version's entry in this stream.
    format: int = RECORD_FORMAT


class Exclusion(Struct, frozen=True, omit_defaults=True):
    name: str
    job_id: str
    version: int
    reason: str
    # Digest of a JSON blob: the proof with the signed statement, or a list of those of several
    # signers.
    evidence: str
    # "incompatible": the worker's machine can explain the contradiction. It is not reported as a
    # liar, and is denied only until the next submission.
    state: Literal["excluded", "incompatible"] = "excluded"


class Readmission(Struct, frozen=True):
    exclusion: Exclusion  # The lifted one. No warm start brings it back.
    operator: str
    time: float  # Unix time.
    request_id: str = ""  # A repeated request has the same.
    saved_version: int = 0  # Of the exclusion's job, at that time.


class JobRecord(Struct, frozen=True):
    spec: JobSpec
    target_version: int
    expected_worker_count: int  # The first step waits briefly for this many workers.
    deadline: float | None = None  # Unix time.
    state: JobState = "running"
    message: str = ""  # Why the job is no longer running.
    # From the warm-start model. submit_job adds them to ControlState.exclusions.
    inherited_exclusions: tuple[Exclusion, ...] = ()
    probe_digest: str = ""  # Set by the leader. A machine that computes another is incompatible.
    probe_checks: dict[str, str] = {}  # Likewise. A resume sets them anew.
    invalid_version: int | None = None  # A saved version that a late conflict proved wrong.
    data_loss_id: int = 0  # Set by the leader. A later recovery with data loss changes its own.
    # The gate also compares with the warm start. A model of revision 1 was trained on the holdout.
    has_previous_model: bool = False
    quality_gate: QualityVerdict | None = None  # Set by the leader soon after the job has ended.
    submitted_at: float | None = None  # Unix time of the latest submit or resume, on the leader.
    name: str = ""  # Chosen by the operator, and not unique.
    owner: str = ""  # The name in the certificate of the operator who submitted the job.
    validated_version: int = 0  # Set by the leader. No validation up to it is outstanding.
    # Only to resume an earlier job: the most recent job when its upload began, or "" for none.
    previous_job_id: str | None = None
    export_deadline: float | None = None  # The Unix time of training.deadline, after deadline.
    submission_id: str = ""  # Of the latest submit or resume. A repeated request has the same.
    # The next job did not wait for the store. An idle leader validates this one later.
    is_verdict_deferred: bool = False
    failed_leaders: tuple[str, ...] = ()  # Of a queued job: the leader of each load that failed.
    keeps_stop: bool = False  # Only in a request to resume: it is refused for a stopped job.

    @property
    def version_limit(self) -> int:
        """The last version that may be saved before the next validation is stored."""
        if (interval := self.spec.config.training.validation_interval) is None:
            return self.target_version
        return min(self.target_version, (self.validated_version // interval + 1) * interval)

    @property
    def has_ended(self) -> bool:
        return self.state not in ("queued", "running")

    @property
    def needs_verdict(self) -> bool:
        """Whether the verdict is due before the next job starts."""
        is_missing = self.has_ended and self.state != "failed" and self.quality_gate is None
        return is_missing and not self.is_verdict_deferred


class JobAmendment(Struct, frozen=True):
    """Additions to the record of an ended job, which later control entries may not contain."""

    job_id: str
    submitted_at: float | None  # Of that record. A resume changes it.
    quality_gate: QualityVerdict | None = None
    export_archive: tuple[str, ...] = ()

    def amend_job(self, job: JobRecord) -> JobRecord:
        if (job.spec.job_id, job.submitted_at) != (self.job_id, self.submitted_at):
            return job
        if self.quality_gate:
            job = replace(job, quality_gate=self.quality_gate, is_verdict_deferred=False)
        if self.export_archive:
            inputs = replace(job.spec.inputs, export_archive=self.export_archive)
            job = replace(job, spec=replace(job.spec, inputs=inputs))
        return job


class ControlState(Struct, frozen=True):
    job: JobRecord | None = None
    groups: dict[str, int] = field(default_factory=dict)  # Stored apart from the entry.
    home_groups: dict[str, int] = field(default_factory=dict)  # Likewise. No move changes them.
    # Likewise. Each worker's group before each move of workers since it joined, newest first.
    former_groups: dict[str, tuple[int, ...]] = field(default_factory=dict)
    exclusions: dict[str, Exclusion] = field(default_factory=dict)
    # The names of the revoked_name records, so that one read of this entry authorizes a request.
    revoked: tuple[str, ...] = ()
    # Replica.founding_id and Replica.data_loss_id when the authority last merged its records.
    revocations_founding_id: str = ""
    revocations_data_loss_id: int | None = None
    deleted_job_ids: tuple[str, ...] = ()
    readmissions: tuple[Readmission, ...] = ()
    # Only in an entry: the blob that has exclusions, revoked and readmissions, if they are large.
    # jobs.control_entry.read_control_state resolves it.
    denials_digest: str = ""
    # Likewise: the blobs with the earlier of deleted_job_ids, and a long queue in zlib's format.
    deletion_digests: tuple[str, ...] = ()
    compressed_queue: bytes = b""
    queue: tuple[JobRecord, ...] = ()  # In the order in which they start.
    dequeued: tuple[JobRecord, ...] = ()  # The last jobs that left the queue without a start.
    # By job id: the Unix time at which a client began to upload the job's inputs.
    uploads: dict[str, float] = field(default_factory=dict)
    upload_cancelled_at: float = 0.0  # The Unix time at which an upload last ended without a job.
    amendment: JobAmendment | None = None  # The latest one. JobIndex applies each.
    format: int = RECORD_FORMAT

    def list_jobs(self) -> list[JobRecord]:
        return [*filter(None, [self.job]), *self.queue, *self.dequeued]

    def get_liar_exclusions(self) -> dict[str, Exclusion]:
        return {name: item for name, item in self.exclusions.items() if item.state == "excluded"}
