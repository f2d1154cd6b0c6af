"""What the leader exchanges with dispatchers. Both run on coordinators, so both are trusted."""

from typing import Literal

from msgspec import Struct, field

from gradcode.pki.credentials import Identity
from gradcode.protocol.messages import ErrorReport, Message, Plan, Receipt, Release, Withdraw
from gradcode.protocol.rounds import CodedRound
from gradcode.protocol.timing import Latencies
from gradcode.verification.check import SignedAttestation

# One step computes while its parent is audited and its grandparent is saved.
MAX_UNSAVED_STEPS = 3
LATE_STEP_COUNT = 32  # A statement is read until this many later attempts have ended.


class GroupOrder(Struct, frozen=True, array_like=True):
    group: int
    members: tuple[Identity, ...]
    holders: tuple[tuple[str, ...], ...]  # For each shard of the group, in order.
    relays: tuple[str, ...]  # Slice i goes to relay i modulo their count.
    # By shard, the group's own or another's: how many members must sign it.
    signer_counts: dict[int, int]


class GroupPlan(Message, frozen=True):
    plan: Plan
    latencies: Latencies
    groups: tuple[GroupOrder, ...]


class KeyOrder(Message, frozen=True):
    """The sum is fixed."""

    step_id: bytes
    key: bytes


class AuditOrder(Message, frozen=True):
    """Replaces entries of GroupOrder.signer_counts."""

    step_id: bytes
    group: int
    signer_counts: dict[int, int]


class Reroute(Message, frozen=True):
    step_id: bytes
    group: int
    destinations: dict[int, str]  # By slice.


class RepairOrder(Message, frozen=True):
    step_id: bytes
    group: int
    slice_index: int
    segments: tuple[int, ...]


class Departure(Message, frozen=True):
    """The worker takes no further part in the steps that are planned so far."""

    name: str
    is_excluded: bool = False  # Other workers must also replace its signatures.


class Penalty(Struct, frozen=True, array_like=True):
    name: str
    weight: float
    reason: str


class Blockage(Struct, frozen=True, array_like=True):
    """Why a group makes no progress."""

    missing_names: tuple[str, ...]
    is_final: bool  # No hedge is left within this attempt.
    awaits_update: bool = False  # Most members have not acknowledged the plan.


class WorkerMeasurement(Struct, frozen=True, array_like=True):
    name: str
    is_ready: bool
    shard_seconds: float | None
    overdue_share: float  # Of its recent tasks.


class GroupMeasurement(Struct, frozen=True, array_like=True):
    """Medians over the members, by the dispatcher's clock."""

    seconds: dict[Literal["ready", "shard", "part", "attestation"], float]
    workers: tuple[WorkerMeasurement, ...]


class GroupReport(Struct, array_like=True):
    """What has happened in a group since its previous report."""

    step_id: bytes
    group: int
    rounds: list[CodedRound] = field(default_factory=list)
    is_cut: bool = False  # Enough messages have been ordered.
    is_decodable: bool = False  # By their receipts, the relays have enough parts of every slice.
    suspect_relays: list[str] = field(default_factory=list)
    failed_repairs: list[int] = field(default_factory=list)  # Slices.
    is_over_budget: bool = False
    blockage: Blockage | None = None
    # The worker and the shard of each copy in a coded message.
    ordered_copies: list[tuple[str, int]] = field(default_factory=list)
    # By shard and worker, for shards whose copies disagree.
    checksums: dict[int, dict[str, bytes]] = field(default_factory=dict)
    attestations: list[SignedAttestation] = field(default_factory=list)
    summaries: list[bytes] = field(default_factory=list)
    shortfalls: dict[int, int] = field(default_factory=dict)  # Unobtainable signers, by shard.
    error_reports: list[tuple[str, ErrorReport]] = field(default_factory=list)
    penalties: list[Penalty] = field(default_factory=list)
    event_counts: dict[str, int] = field(default_factory=dict)
    measurement: GroupMeasurement | None = None
    # Totals of the attempt.
    sender_count: int = 0
    sender_bytes: int = 0
    max_bytes: int = 0


class Reports(Message, frozen=True):
    groups: tuple[GroupReport, ...]


class StepStatements(Message, frozen=True):
    """What one group has signed in an attempt of an earlier leader."""

    job_id: str  # Two jobs can share a parent_id.
    plan: Plan
    group: int
    members: dict[str, Identity]
    rounds: dict[bytes, CodedRound]  # A relay's trace cites parts of these.
    attestations: tuple[SignedAttestation, ...]
    error_reports: dict[str, ErrorReport]  # By worker.


class Ping(Message, frozen=True):
    pinged_at: float


class DispatcherStatus(Message, frozen=True):
    """Answers a Ping, or announces a change."""

    pinged_at: float | None
    attached: tuple[str, ...] | None  # The connected workers and relays, if they have changed.


DispatcherReport = Reports | DispatcherStatus | StepStatements
DispatchOrder = (
    GroupPlan
    | KeyOrder
    | AuditOrder
    | Reroute
    | RepairOrder
    | Withdraw
    | Release
    | Departure
    | Receipt
)
