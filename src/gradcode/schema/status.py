"""The live state of a cluster, as the leader reports it."""

from typing import Literal

from msgspec import Struct, field
from msgspec.structs import replace

from gradcode.redaction import redact_struct, redact_text
from gradcode.schema.profile import PathTotals, StepProfile
from gradcode.schema.quality import QualityVerdict
from gradcode.schema.records import Exclusion, JobRecord

NodeState = Literal[
    "joining", "syncing", "active", "slow", "probation", "hung", "gone", "incompatible", "excluded"
]
HEALTHY_STATES = ("leader", "follower")  # Of a coordinator.
# The message of such an event starts with the name of a node.
INCIDENT_KINDS = ("gone", "slow", "probation", "hung")


class NodeStatus(Struct):
    name: str
    role: Literal["worker", "relay"]
    site: str
    state: NodeState
    group: int | None = None
    detail: str = ""
    shard_seconds: float | None = None


class Event(Struct):
    time: float  # Unix time.
    kind: str  # "refusal", "exclusion", "deadline_warning", "correction", "leader", ...
    version: int
    message: str


class CoordinatorStatus(Struct):
    name: str
    site: str
    # No leader reports "leaderless", and only a stored run "stopped".
    state: Literal["leader", "follower", "recovering", "unreachable", "leaderless", "stopped"]
    free_bytes: int | None = None  # On the file system of its data directory.
    warning: str = ""  # A clause without secrets of URLs, such as "cannot load the job: ...".


class Incident(Struct):
    """All events of one of INCIDENT_KINDS about one node."""

    name: str
    kind: str
    count: int
    last_version: int
    last_reason: str
    # Of "slow": the longest recorded time of a shard. None if the worker finished none.
    shard_seconds: float | None = None


class ClusterStatus(Struct):
    leader: str
    term: int
    job: JobRecord | None
    saved_version: int
    activity: str  # One sentence: what the cluster does now or, if it waits, why.
    waiting: bool = False
    loss: float | None = None
    steps_per_hour: float | None = None  # Over recent versions.
    projected_finish: float | None = None  # Unix time.
    bits_per_parameter: float | None = None
    validation_version: int | None = None
    validation: dict[str, float] = field(default_factory=dict)
    quality_gate: QualityVerdict | None = None  # Of saved_version, once the job has ended.
    nodes: list[NodeStatus] = field(default_factory=list)
    exclusions: list[Exclusion] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)  # The job's most recent, oldest first.
    event_counts: dict[str, int] = field(default_factory=dict)  # Of the whole job, by kind.
    incidents: list[Incident] = field(default_factory=list)
    coordinators: list[CoordinatorStatus] = field(default_factory=list)
    stalled_seconds: float | None = None  # Since the last saved version, if that is unusually long.
    is_deadline_at_risk: bool = False  # By the latest rate, which a stall does not reset.
    recent_profile: StepProfile = StepProfile()
    job_profile: StepProfile = StepProfile()
    path_history: list[PathTotals] = field(default_factory=list)  # Earlier values of job_profile.


def describe_job_state(status: ClusterStatus) -> str:
    """The stored state of a job stays "running" while its cluster is down."""
    state = status.job.state if status.job else ""
    return "interrupted" if state == "running" and not status.leader else state


def redact_status(status: ClusterStatus) -> ClusterStatus:
    """Return status without the secrets of URLs."""
    return replace(
        status,
        job=status.job and redact_struct(status.job),
        activity=redact_text(status.activity),
        nodes=[replace(node, detail=redact_text(node.detail)) for node in status.nodes],
        events=[replace(event, message=redact_text(event.message)) for event in status.events],
        incidents=[
            replace(item, last_reason=redact_text(item.last_reason)) for item in status.incidents
        ],
    )
