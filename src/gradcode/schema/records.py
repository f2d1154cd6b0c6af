"""What coordinators store in the replicated log. docs/formats.md describes the layout."""

from typing import Literal

from msgspec import Struct, field

from gradcode.schema.job import JobSpec
from gradcode.schema.quality import QualityVerdict

RECORD_FORMAT = 1
# Each entry of this stream is a whole ControlState. Each job has a stream named by its job_id,
# whose entry N is the VersionRecord of version N, with one blob: the payload.
CONTROL_STREAM = "control"
TIMELINE_SUFFIX = ".timeline"  # After a job_id, it names the stream of the job's events.

JobState = Literal["running", "finished", "stopped", "deadline", "failed"]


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
    event_counts: dict[str, int]  # Patches, terminal rounds, repairs, recomputations, ...


class VersionRecord(Struct, frozen=True):
    version: int
    term: int
    model_digest: str  # Digest of the float32 weights.
    weights_id: str  # Hash chain over the updates, by which workers name these weights.
    error_bound: float  # Stated L2 bound on the quantization error of the whole gradient.
    metrics: StepMetrics
    format: int = RECORD_FORMAT


class Exclusion(Struct, frozen=True, omit_defaults=True):
    name: str
    job_id: str
    version: int
    reason: str
    # Digest of a JSON blob: the signed statement and the recomputed value, or a list of those of
    # several signers.
    evidence: str
    # "incompatible": the worker's machine can explain the contradiction. It is not reported as a
    # liar, and is denied only until the next submission.
    state: Literal["excluded", "incompatible"] = "excluded"


class Readmission(Struct, frozen=True):
    exclusion: Exclusion  # The lifted one. No warm start brings it back.
    operator: str
    time: float  # Unix time.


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


class ControlState(Struct, frozen=True):
    job: JobRecord | None = None
    groups: dict[str, int] = field(default_factory=dict)
    exclusions: dict[str, Exclusion] = field(default_factory=dict)
    revoked: tuple[str, ...] = ()
    deleted_job_ids: tuple[str, ...] = ()
    readmissions: tuple[Readmission, ...] = ()
    format: int = RECORD_FORMAT

    def get_liar_exclusions(self) -> dict[str, Exclusion]:
        return {name: item for name, item in self.exclusions.items() if item.state == "excluded"}
