"""Frame headers. A docstring that names a payload describes the raw bytes after the header."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from gradcode.schema.job import JobSpec
from gradcode.schema.position import SignedPosition
from gradcode.schema.revocations import RevocationRecord
from gradcode.schema.trace import ProcessUsage, Time

PROTOCOL_VERSION = 3
LEADER = ""  # As a destination: the leader, which is also an owner and the relay of last resort.
HOSTED_RELAY_SUFFIX = "/relay"  # After a worker's name, it names the relay on that machine.
KEY_PREFIX_SIZE = 8
DIGEST_SIZE = 16
# One step computes while its parent is verified and its grandparent is saved.
MAX_UNSAVED_STEPS = 3
# The join test takes as much memory: a float32 gradient, and a quantized one.
MIN_GRADIENT_CAPACITY = 5
BUDGETED_JOB_COUNT = 1024  # A worker or a relay keeps the byte counts of this many jobs.

Bounds = tuple[int, int]  # The start and the stop of a range.


class Message(Struct, frozen=True, tag=True, array_like=True, gc=False):
    pass


# Sessions


class Hello(Message, frozen=True):
    protocol_version: int
    host: str = ""  # Relays only. The certificate's host replaces the source address.
    port: int = 0  # With a worker's credentials, a port makes the session that of its relay.
    release: str = ""  # The digest of the source code.
    positions: tuple[SignedPosition, ...] = ()  # To a coordinator: the last one from each of them.
    process_id: bytes = b""  # To a coordinator. It is random, so it shows a copy of credentials.


class Heartbeat(Message, frozen=True):
    """Only a coordinator sets the fields."""

    is_follower: bool = False
    position: SignedPosition | None = None  # If it has changed since the previous heartbeat.


class RevocationList(Message, frozen=True):
    """A coordinator's first frame to a worker or a relay."""

    ca_file: bytes  # Its ca.pem, with the signed list of replaced coordinators' certificates.


class Drain(Message, frozen=True):
    """The worker is about to exit. It finishes the uploads that it has started."""


class Dismissal(Message, frozen=True):
    """The node is excluded, revoked or incompatible. It must exit if the leader says so."""

    reason: str
    term: int = 0  # In which the sender leads, or 0 if it does not.
    needs_majority: bool = False  # A readmission may have ended it after the sender's term.
    answers_probe: bool = False  # A worker whose own load of the job has failed then stays.


class JobOffer(Message, frozen=True):
    """The sender leads in term. Without spec, no job is running."""

    term: int
    spec: JobSpec | None = None
    probe_scales: bytes = b""  # Empty while the leader loads the job. Another offer follows.
    has_masked_arguments: bool = False  # A preliminary Probe is answered with model.arguments.


class Probe(Message, frozen=True):
    """The digest of a known quantized gradient, which shows that a worker computes equal bits."""

    job_id: str
    digest: str
    seconds: float
    platform: str
    error: str = ""
    checks: dict[str, str] = {}  # The other values of the join test; see nodes/probe.py.
    is_unavailable: bool = False  # The job's inputs cannot be read now. Another probe will follow.
    machine: dict[str, str] = {}  # JobResources.machine, which may differ from the leader's.
    weights_ids: tuple[str, ...] = ()  # The weights that the worker holds.
    gradient_capacity: int = MIN_GRADIENT_CAPACITY  # How many quantized shards it can hold.
    spent_versions: tuple[int, ...] = ()  # For which it has sent VersionBudgetSpent.
    held_shards: tuple[int, ...] = ()  # That an earlier leader assigned it in its oldest step.

    @property
    def is_preliminary(self) -> bool:
        """Whether it has only the checks that need no model."""
        return not (self.digest or self.error)


class RelayAddress(Struct, frozen=True, array_like=True):
    name: str
    host: str
    port: int
    public_key: bytes = b""  # Hosted relays only: a worker's certificate is not a server's.


class RelayDirectory(Message, frozen=True):
    """The relays that serve the worker's site. The worker stays connected to them."""

    relays: tuple[RelayAddress, ...]


class Roster(Message, frozen=True):
    """Changes to the workers whose parts a relay accepts. An empty key removes the name."""

    public_keys: dict[str, bytes]


class Denylist(Message, frozen=True):
    """The excluded and revoked names, which a relay does not serve."""

    names: tuple[str, ...]


class ReplacedKeys(Message, frozen=True):
    """Changes to the key generations of names. A relay serves no earlier key."""

    generations: dict[str, int]


class JoiningUsage(Message, frozen=True):
    """What a worker or a relay has sent for joining workers. A measurement only."""

    sent_bytes: Annotated[int, Meta(ge=0)]  # Since the previous report.


class FollowerReport(Message, frozen=True):
    received_bytes: int  # Since the previous report.
    sent_bytes: int
    job_id: str = ""
    validation_version: int | None = None
    validation: dict[str, float] | None = None
    lost_revocations: tuple[RevocationRecord, ...] = ()  # In the follower's file, but not its log.


class StatusRequest(Message, frozen=True):
    pass


class StatusReply(Message, frozen=True):
    """Payload: a ClusterStatus."""


class SpanRequest(Message, frozen=True):
    request_id: int
    since: float  # On the receiver's monotonic clock.
    is_summary: bool


class SpanReply(Message, frozen=True):
    """Payload: a list of ReportedSpan."""

    request_id: int
    time: Time  # The sender's monotonic clock.
    usage: ProcessUsage | None = None  # Unless the request is for a summary.


# Downloads. Every payload is identified by its digest, so its source needs no trust.


class BlobRequest(Message, frozen=True):
    """Asks for inputs of the job by their full digests, or for weights by their short ones."""

    digests: tuple[str, ...]
    # Set if the blobs are these pieces of a snapshot, which any holder of the weights can supply.
    snapshot_id: str = ""
    piece_indexes: tuple[int, ...] = ()


class Blob(Message, frozen=True):
    """Payload: the content, if found."""

    digest: str
    found: bool = True


class UpdateSlice(Message, frozen=True):
    """Payload: one slice of the update that produces version, for the workers of sites."""

    version: int
    sites: tuple[str, ...] = ()
    children: tuple[str, ...] = ()  # To a root: the relays to which it forwards the slice.


class UpdateOffer(Message, frozen=True):
    """To a child relay: its root forwards the UpdateSlice that has this short digest."""

    version: int
    sites: tuple[str, ...]
    digest: str


class UpdateManifest(Struct, frozen=True, array_like=True):
    """How the weights weights_id derive from the weights parent_id."""

    weights_id: str
    parent_id: str
    slice_bounds: tuple[int, ...]  # In segments.
    digests: bytes  # The short digest of each slice.


class SyncRequest(Message, frozen=True):
    known_ids: tuple[str, ...]


class SyncReply(Message, frozen=True):
    """A path to the parent of the newest plan: updates, after a snapshot if one is needed."""

    updates: tuple[UpdateManifest, ...]
    snapshot_id: str = ""
    snapshot_digests: bytes = b""  # The short digest of each piece.


# Between the leader and workers


class StepContext(Struct, frozen=True, array_like=True):
    """Everything that a shard's quantized gradient depends on. Its digest is the step_id."""

    job_id: str
    version: int
    parent_id: str
    scales: bytes
    nonce: bytes  # No two attempts share a step_id.


class Plan(Message, frozen=True):
    step_id: bytes
    context: StepContext
    update: UpdateManifest | None  # That produces the parent.
    slice_bounds: tuple[int, ...]  # In segments.
    live_steps: tuple[bytes, ...]  # Every other step is forgotten.
    saved_id: str  # The weights on which a new leader would plan, which workers therefore keep.
    slack_seconds: float  # See health.lateness.


class Ready(Message, frozen=True):
    """The worker holds the parent of a step in which it has no task."""

    step_id: bytes


class Task(Struct, frozen=True, array_like=True, gc=False):
    step_id: bytes
    shard: int
    is_audit: bool  # No message waits for it.


class Assign(Message, frozen=True):
    """Replaces the worker's queue. The first task whose parent it holds runs next."""

    tasks: tuple[Task, ...]
    live_steps: tuple[bytes, ...]
    # The gradients that it may drop to make room: by step_id and shard, and those of whole steps.
    released: tuple[tuple[bytes, int], ...] = ()
    ended_steps: tuple[bytes, ...] = ()


class Progress(Message, frozen=True):
    step_id: bytes
    shard: int
    # Of the quantized shard, with its metadata. Senders are chosen among copies that agree on it.
    checksum: bytes
    fetched_slices: tuple[int, ...] = ()  # Those of the parent's update that no relay pushed.
    is_reused: bool = False  # An earlier attempt computed it, so its time is no measurement.
    earlier_bytes: int = 0  # That the worker has sent in other attempts at this version.
    is_sending: bool = False  # It executes an Encode of this shard's bundle.
    seconds: float = 0.0  # Of the computation.


class BudgetSpent(Message, frozen=True):
    """The worker has dropped a part, because it exceeds the rest of the budget."""

    step_id: bytes
    sent_bytes: int  # For this step so far. A measurement only.


class VersionBudgetSpent(Message, frozen=True):
    """The worker has dropped a report, and sends nothing more in any attempt at version."""

    version: int
    sent_bytes: int  # In all attempts. A measurement only.


class ErrorReport(Message, frozen=True):
    """The shard has no quantized gradient. Only "overflow" and "non_finite" can be lies."""

    step_id: bytes
    shard: int
    kind: Literal["overflow", "non_finite", "error", "unavailable"]
    detail: str
    signature: bytes


class Encode(Message, frozen=True):
    """Orders the codeword symbols at point of the sum of a bundle's shards."""

    step_id: bytes
    bundle: Bounds
    point: int
    # The slices for each relay, in the order of sending. If empty, they take turns as in the
    # worker's directory; see manifests.assign_round_robin.
    routes: dict[str, tuple[int, ...]]
    addresses: tuple[RelayAddress, ...] = ()  # Of relays that are not in the worker's directory.
    is_standing: bool = False  # It precedes the bundle's tasks.


class CancelEncode(Message, frozen=True):
    """Withdraws a standing order. A worker that has reported the bundle ignores it."""

    step_id: bytes
    bundle: Bounds


class AttestationRequest(Message, frozen=True):
    """Asks for the fingerprints of every shard of the step that the worker has or will compute."""

    step_id: bytes
    key: bytes
    group: int  # The worker's own.
    group_count: int  # Of this attempt.


class Attestation(Message, frozen=True):
    """Payload: the summaries of those shards that belong to the worker's own group."""

    step_id: bytes
    key_prefix: bytes
    shards: tuple[int, ...]
    digests: tuple[bytes, ...]  # Of each shard's summary.
    signature: bytes
    sent_bytes: int  # For this step so far. A measurement only.


# To and from relays


class Part(Message, frozen=True):
    """Payload: one slice of a coded message; see protocol.parts."""

    step_id: bytes
    bundle: Bounds
    point: int
    segments: Bounds
    wide_segments: tuple[int, ...]  # Empty, except in the stored evidence of releases up to 0.3.0.
    signature: bytes


class SignedPart(Struct, frozen=True, array_like=True):
    """A part without its payload. That suffices as evidence, since a coordinator re-encodes it."""

    sender: str
    header: Part
    digest: bytes


class SumTask(Struct, frozen=True, array_like=True):
    slice_index: int
    segments: Bounds
    epoch: int
    owner: str
    # With coding.routing = "merged", a child has a root, and a root the relay of each other lane.
    root: RelayAddress | None = None
    children: dict[int, str] = {}


class SumOrder(Message, frozen=True):
    """Orders the sum of a lane's bundles for some slices. A task replaces an earlier one."""

    step_id: bytes
    version: int
    live_steps: tuple[bytes, ...]
    byte_budget: int  # For all that the relay sends in the attempts at version. 0 is no limit.
    lane: int
    bundles: tuple[Bounds, ...]
    banned_senders: tuple[str, ...]
    tasks: tuple[SumTask, ...]


class Term(Message, frozen=True):
    """Payload: the packed integer sum of one slice of these lanes."""

    step_id: bytes
    slice_index: int
    epoch: int
    lanes: tuple[int, ...]


class CopyRequest(Message, frozen=True):
    """From any coordinator: asks for the term that the relay has sent to the slice's owner."""

    step_id: bytes
    slice_index: int
    epoch: int


class BacklogRequest(Message, frozen=True):
    step_id: bytes
    lane: int


class Backlog(Message, frozen=True):
    """The bundles that the relay cannot decode in some slice, with the senders that it has."""

    step_id: bytes
    lane: int
    senders_by_bundle: dict[int, dict[str, int]]  # By its first shard: each sender's point.


class Trace(Message, frozen=True):
    """Asks a relay for a bundle of each slice that lacks the expected fingerprints under key."""

    step_id: bytes
    lane: int
    key: bytes
    expected: dict[int, bytes]  # By slice: uint64[bundle, segment].


class Accusation(Message, frozen=True):
    """Each entry holds parts of one bundle and slice, of which at least one is wrong."""

    step_id: bytes
    entries: tuple[tuple[SignedPart, ...], ...]
    traced_lane: int | None = None  # None if the parts contradict each other.


class Usage(Message, frozen=True):
    """The reply to the first order of an attempt. It omits the traffic of joining."""

    step_bytes: int  # Since the previous report. A measurement only.
    step_id: bytes = b""
    earlier_bytes: int = 0  # That the relay has sent in other attempts at this version.


# Between coordinators, which trust each other


class SliceRoute(Struct, frozen=True, array_like=True, gc=False):
    epoch: int  # Each change of the route raises it. A slice has one total in each epoch.
    owner: str
    sources: dict[int, tuple[str, ...]]  # By lane: whose term is accepted. The last is current.


class OwnerPlan(Message, frozen=True):
    step_id: bytes
    context: StepContext
    parent: tuple[bytes, int] | None  # The step_id and the epoch of an unsaved parent.
    slice_bounds: tuple[int, ...]
    live_steps: tuple[bytes, ...]
    sites_by_lane: dict[int, tuple[str, ...]]  # Whose workers get the update from its relays.
    peers: tuple[str, ...]  # The coordinators that get every total.
    has_copies: bool = False  # Whether the peers download a term of all lanes from its relay.
    rate_reduction_count: int = 0  # An owner whose JobSpec has another number ignores the step.


class RouteOrder(Message, frozen=True):
    step_id: bytes
    epoch: int  # Of the step: the highest of any slice.
    routes: tuple[SliceRoute, ...]  # Of every slice, since an owner may have missed an order.
    # The step's gradient metadata. Owners wait while it is None. A change reopens every slice.
    metadata: bytes | None = b""


class SliceReport(Struct, frozen=True, array_like=True, gc=False):
    slice_index: int
    epoch: int
    update_digest: bytes
    chunk_digests: tuple[str, ...]
    square_sums: bytes  # float64[segment], of the total.


class OwnerReport(Message, frozen=True):
    step_id: bytes
    terms: tuple[tuple[Term, str], ...]  # Those that have arrived, each with its source.
    slices: tuple[SliceReport, ...]  # Those that are optimized.


class OwnerStatus(Message, frozen=True):
    job_id: str
    version: int  # Of the newest state that the coordinator holds.


class Total(Message, frozen=True):
    """From a slice's owner: its packed total as the payload. To its owner: a request for that."""

    step_id: bytes
    slice_index: int
    epoch: int


class CopyOffer(Message, frozen=True):
    """From a slice's owner: the term that relay has sent it is the whole total."""

    step_id: bytes
    slice_index: int
    epoch: int
    relay: str
    digest: bytes
    size: int


class TermCheck(Message, frozen=True):
    """Asks an owner which terms lack the expected fingerprints under key."""

    step_id: bytes
    key: bytes
    expected: dict[int, dict[int, bytes]]  # By slice and lane: uint64[segment].


class WrongTerms(Message, frozen=True):
    step_id: bytes
    key_prefix: bytes
    terms: tuple[tuple[Term, str], ...]  # Each with its source.


class Verified(Message, frozen=True):
    """The candidate of this epoch is the next version, and will be saved."""

    step_id: bytes
    epoch: int
    ratios: bytes


WorkerOrder = Plan | Assign | Encode | CancelEncode | AttestationRequest
WorkerReport = Ready | Progress | BudgetSpent | VersionBudgetSpent | ErrorReport | Attestation
RelayOrder = SumOrder | BacklogRequest | Trace | Roster
RelayReport = Backlog | Accusation | Usage
OwnerOrder = OwnerPlan | RouteOrder | TermCheck | Verified
OwnerReply = OwnerReport | OwnerStatus | WrongTerms
