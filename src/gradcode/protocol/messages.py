"""Frame headers. A docstring that names a payload describes the raw bytes after the header."""

from typing import Literal

from msgspec import Struct

from gradcode.schema.job import JobSpec

PROTOCOL_VERSION = 2
LEADER = ""  # As a destination: the leader, which is also a relay and a dispatcher.
HOSTED_RELAY_SUFFIX = "/relay"  # After a worker's name, it names the relay on that machine.
DISPATCHER_INFIX = "/dispatcher-"  # Between the name of a coordinator and the index.
KEY_PREFIX_SIZE = 8


class Message(Struct, frozen=True, tag=True, array_like=True, gc=False):
    pass


# Sessions


class Hello(Message, frozen=True):
    protocol_version: int
    host: str = ""  # Relays only: where workers connect. Empty selects the source address.
    port: int = 0  # With a worker's credentials, a port makes the session that of its relay.
    release: str = ""  # The digest of the source code. A worker's is in its Probe instead.
    dispatcher_index: int | None = None  # With a coordinator's, it is that of this child process.


class Heartbeat(Message, frozen=True):
    pass


class Dismissal(Message, frozen=True):
    """The node is excluded, revoked or incompatible, and must exit."""

    reason: str


class JobOffer(Message, frozen=True):
    """The sender leads in term. Without spec, no job is running."""

    term: int
    spec: JobSpec | None = None
    probe_scales: bytes = b""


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


class RelayAddress(Struct, frozen=True, array_like=True):
    name: str
    host: str
    port: int
    public_key: bytes = b""  # Hosted relays only: a worker's certificate is not a server's.


class RelayDirectory(Message, frozen=True):
    """The relays from which a worker downloads; see chunk_routes."""

    relays: tuple[RelayAddress, ...]


class DispatcherDirectory(Message, frozen=True):
    """The dispatchers to which a worker or a relay keeps a connection."""

    names: tuple[str, ...]


class FollowerReport(Message, frozen=True):
    received_bytes: int  # Since the previous report.
    sent_bytes: int
    job_id: str = ""
    validation_version: int | None = None
    validation: dict[str, float] | None = None


class StatusRequest(Message, frozen=True):
    pass


class StatusReply(Message, frozen=True):
    """Payload: a ClusterStatus."""


# Downloads


class BlobRequest(Message, frozen=True):
    digests: tuple[str, ...]


class BlockRequest(Message, frozen=True):
    """Asks a hosted relay for a blob of the job's remote dataset. The reply is a Blob."""

    digest: str


class Blob(Message, frozen=True):
    """Payload: the content, if found."""

    digest: str
    found: bool = True


class Subscription(Message, frozen=True):
    """Asks for these chunks of the update of parent_id, and of later ones within a byte window."""

    parent_id: str
    indexes: tuple[int, ...]


class UpdateChunk(Message, frozen=True):
    """Payload: the chunk. It is unverified until a plan's manifest has its digest."""

    parent_id: str
    index: int


class UpdateManifest(Struct, frozen=True, array_like=True):
    parent_id: str
    chunks: tuple[str, ...]


class SyncRequest(Message, frozen=True):
    weights_id: str
    known_ids: tuple[str, ...]


class SyncReply(Message, frozen=True):
    """A path to weights_id: base_id, as known weights or as a snapshot, followed by updates."""

    weights_id: str
    base_id: str  # Empty if weights_id is no longer in use.
    snapshot_chunks: tuple[str, ...] = ()
    updates: tuple[UpdateManifest, ...] = ()


# Steps. step_id is a digest of the job, the plan and a random value, so no two attempts share it.


class Plan(Message, frozen=True):
    step_id: bytes
    version: int
    parent_id: str
    update: UpdateManifest | None  # How the parent derives from its own parent.
    scales: bytes
    slice_count: int
    live_steps: tuple[bytes, ...]  # Every other step is forgotten.
    issued_at: tuple[int, float] = (0, 0.0)  # The term and the leader's clock, which order plans.
    dispatcher: str = LEADER  # Receives the worker's reports.


class Ready(Message, frozen=True):
    step_id: bytes
    download_request_bytes: int


class Assign(Message, frozen=True):
    """Replaces the worker's queue. Its first critical_count shards precede every audit."""

    step_id: bytes
    shards: tuple[int, ...]
    critical_count: int = 0


class Progress(Message, frozen=True):
    step_id: bytes
    shard: int
    seconds: float  # Zero if an earlier attempt computed the shard. No timeout depends on it.
    checksum: bytes = b""  # Of the quantized shard. A cut prefers copies that agree on it.


class ErrorReport(Message, frozen=True):
    """The shard has no quantized gradient. Only "overflow" and "non_finite" can be lies."""

    step_id: bytes
    shard: int
    kind: Literal["overflow", "non_finite", "error", "unavailable"]
    detail: str
    signature: bytes


class Round(Message, frozen=True):
    """One codeword of a group. round_id is a digest of the step, these fields and the cut."""

    step_id: bytes
    round_id: bytes
    group: int
    kind: Literal["shard", "first", "patch", "terminal", "repair"]
    prime: int
    stripe_count: int
    workers: tuple[str, ...]
    dimension: int
    parity_count: int = 0  # Messages to await beyond dimension.
    patched_worker: str = ""  # A patch decodes to this worker's message of the first round.
    segments: tuple[int, ...] = ()  # A repair covers these segments of one slice.
    dispatcher: str = LEADER  # Receives the receipts.
    shard_count: int = 0  # This many rounds of kind "shard" add up to the sum of the group.
    # A second header of the round may name workers whose parts must not be decoded.
    rejected_workers: tuple[str, ...] = ()


class Encode(Message, frozen=True):
    """Orders one linear combination of shard stripes for each slice in routes."""

    step_id: bytes
    round_id: bytes
    prime: int
    shards: tuple[int, ...]
    coefficients: bytes  # uint16[shard, stripe]
    routes: dict[int, str]
    segments: tuple[int, ...]


class Part(Message, frozen=True):
    """Payload: one slice of a coded message."""

    step_id: bytes
    round_id: bytes
    slice_index: int
    signature: bytes


class AttestationRequest(Message, frozen=True):
    """Asks for the fingerprints of every shard of the step that the worker has or will compute."""

    step_id: bytes
    key: bytes
    group: int  # The worker's own.


class Attestation(Message, frozen=True):
    """Payload: the summaries of those shards that belong to the worker's own group."""

    step_id: bytes
    key_prefix: bytes
    shards: tuple[int, ...]
    digests: tuple[bytes, ...]  # Of each shard's summary.
    signature: bytes


class Release(Message, frozen=True):
    """The sum has matched, so attested gradients are not needed. With is_final, nothing is."""

    step_id: bytes
    is_final: bool


# Relays


class MergeOrder(Struct, frozen=True, array_like=True):
    """The root adds the sums of its children to its own, and sends the leader the result."""

    root: RelayAddress
    children: tuple[str, ...]  # Empty unless the recipient is the root.


class RelayPlan(Message, frozen=True):
    """A second plan for the same step adds slices."""

    step_id: bytes
    slice_count: int
    groups_by_slice: dict[int, tuple[int, ...]]
    live_steps: tuple[bytes, ...]
    version: int
    merges: dict[int, MergeOrder] = {}  # By slice.


class Denylist(Message, frozen=True):
    """The excluded and revoked names, which a relay does not serve."""

    names: tuple[str, ...]
    readmission_count: int = 0  # Lists with equal counts only grow; a higher count replaces them.


class Withdraw(Message, frozen=True):
    """The leader has the sum of this group in these slices."""

    step_id: bytes
    group: int
    slices: tuple[int, ...]


class Receipt(Message, frozen=True):
    step_id: bytes
    arrivals: tuple[tuple[bytes, int, str], ...]  # round_id, slice_index, worker


class PartDigest(Struct, frozen=True, array_like=True):
    """A part without its payload. That suffices as evidence, since a coordinator re-encodes it."""

    worker: str
    round_id: bytes
    slice_index: int
    digest: bytes
    signature: bytes


class SliceSum(Message, frozen=True):
    """Payload: the packed integer sum of groups. The leader gets none if it went to a root."""

    step_id: bytes
    slice_index: int
    groups: tuple[int, ...]
    suspect_parts: tuple[PartDigest, ...]  # The inputs of groups whose parity showed an error.
    digest: bytes  # Of the packed sum.
    signature: bytes


class MergedSum(Message, frozen=True):
    """Payload: the packed sum of the payloads of inputs."""

    step_id: bytes
    slice_index: int
    inputs: dict[str, SliceSum]  # By relay, in the order of their arrival at the root.
    digest: bytes  # Of the payload.
    signature: bytes


class SumRequest(Message, frozen=True):
    """Cancels the merge of a slice. The relay sends its own sum to the leader."""

    step_id: bytes
    slice_index: int


class MergeFailure(Message, frozen=True):
    """A root's reply to a SumRequest, if it was still waiting for inputs."""

    step_id: bytes
    slice_index: int
    missing_children: tuple[str, ...]


class Trace(Message, frozen=True):
    """Asks a relay which groups' sums lack the expected fingerprints under key."""

    step_id: bytes
    slice_index: int
    key: bytes
    expected: dict[int, bytes]  # By group: uint64[segment].


class TracedGroup(Struct, frozen=True, array_like=True):
    group: int
    digest: bytes  # Of its packed sum.
    parts: tuple[PartDigest, ...]


class TraceReply(Message, frozen=True):
    """The wrong groups. A TracedSum follows for each."""

    step_id: bytes
    slice_index: int
    groups: tuple[TracedGroup, ...]
    signature: bytes


class TracedSum(Message, frozen=True):
    """Payload: the packed integer sum of one group."""

    step_id: bytes
    slice_index: int
    group: int


# What a dispatcher exchanges with workers and relays.
DispatcherInput = Ready | Progress | ErrorReport | Attestation | Receipt
WorkerOrder = Plan | Assign | Encode | AttestationRequest | Release
RelayOrder = RelayPlan | Round | Withdraw | Trace | SumRequest
# What reaches the leader itself.
RelayReply = SliceSum | MergedSum | MergeFailure | TraceReply | TracedSum
SumMessage = Part | RelayReply
StepMessage = DispatcherInput | SumMessage
