"""The bodies of the requests and replies between replicas."""

from typing import Annotated

from msgspec import Meta, Struct

from gradcode.schema.position import LogPosition
from gradcode.storage.entry import DIGEST_PATTERN, MAX_BLOB_SIZE, Entry, Expiry, Note, get_index

# A replica of 0.2.0 uses /v1/. As the leader, it would drop the control state's newer fields.
PATH_PREFIX = "/v2/"
PROBE_PATH = "probe"
PROBE_SIZE = 10_000  # More than a jumbo frame, and less than TCP's initial window.
MAX_WARNING_LENGTH = 240  # Of Status.warning, which is in each reply to a poll.


class LinkHealth(Struct, frozen=True):
    """A coordinator's recent replication traffic. Rates are in bytes per second."""

    waiting_fraction: float = 0.0  # Of the time: no peer had acknowledged one of its blobs.
    disk_fraction: float = 0.0  # Of the same time: a write waited for the disk.
    sent_rate: float = 0.0  # Of its host's network interfaces, to any destination.
    received_rate: float = 0.0  # Of the blobs that were uploaded to it.
    blob_count: int = 0  # The mean number of unacknowledged blobs while it waited.
    blob_size: int = 0  # Their mean size.
    probe_rate: float = 0.0  # To the other follower; 0 without a recent probe.


class Health(Struct, frozen=True):
    """How well a coordinator is placed to lead the running job. Fractions are of recent time."""

    reached_count: int  # The workers and separate relays that it has heard from.
    is_eligible: bool = True  # It could continue the job at once.
    is_in_cooldown: bool = False  # It has led recently.
    disk_fraction: float = 0.0  # A write waited for the disk.
    paused_fraction: float = 0.0  # The process was stopped.
    starved_fraction: float = 0.0  # The application's thread waited for a CPU.
    cpu_slowdown: float = 1.0  # That thread's runnable time divided by its running time.
    steal_fraction: float = 0.0  # The hypervisor withheld the host's CPUs.
    steal_share: float = 0.0  # Steal time divided by the sum of steal time and busy time.
    link: LinkHealth | None = None
    colluder_count: int = 0  # So many nodes may choose which coordinators hear from them.
    required_count: int = 0  # With fewer nodes, the job waits.


class Status(Struct, frozen=True):
    name: str
    incarnation: str
    history: str = ""  # Empty until the replica has adopted one.
    generation: str = ""  # Empty if the replica has no etcd member, and so accepts no write.
    term: int = 0
    pin_count: int = 0
    has_data: bool = False
    is_complete: bool = False
    is_copy: bool = False  # See ReplicaState.
    lost_position: LogPosition | None = None  # Likewise.
    is_joining: bool = False
    unjoinable_generation: str = ""  # That cluster's version is above that of this replica's etcd.
    is_halted: bool = False  # Its log contradicts a committed entry.
    has_quorum: bool = False
    bootstrap: bool = False
    accept_data_loss: bool = False
    health: Health | None = None  # None unless a job is running.
    free_bytes: int | None = None
    available_bytes: int = 0  # See DiskSpace.get_available_bytes.
    is_reserve_withheld: bool = False  # Its etcd member may be stopped until it has space.
    warning: str = ""  # From the application; see CoordinatorStatus.
    linked_names: tuple[str, ...] = ()  # See progress.py.
    time_factor: float = 1.0  # See starvation.py.
    unix_time: float = 0.0  # Of its machine's own clock.


class Inventory(Struct, frozen=True):
    status: Status
    heads: dict[str, Entry]
    notes: dict[str, Note]
    position: LogPosition | None = None  # From the credentials directory.


class Fence(Struct, frozen=True):
    """A replica acknowledges a write only in this generation, and before it promises more."""

    generation: str
    term: int | None = None  # None for writes that need no leader.


class EntryWrite(Struct, frozen=True):
    fence: Fence
    entry: Entry
    uses_reserve: bool = False  # For the blobs that the receiver lacks; see Copier.advance_log.


class NoteWrite(Struct, frozen=True):
    fence: Fence
    note: Note


class BlobUpload(Struct, frozen=True):
    """Announces the next bytes of a stream of upload.py."""

    digest: Annotated[str, Meta(pattern=f"^{DIGEST_PATTERN}$")]
    size: Annotated[int, Meta(ge=0, le=MAX_BLOB_SIZE)]
    expiry: Expiry | None
    stream_secret: bytes
    is_new_stream: bool
    is_probe: bool = False  # The receiver discards the blob.


class HolderRequest(Struct, frozen=True):
    """Asks whether a replica has computed a blob itself. Status 410 means that it never will."""

    digest: str
    entry_index: int  # Of the entry of expiry.stream that will name the blob.
    expiry: Expiry


class EntryRange(Struct, frozen=True):
    stream: str
    first: int
    last: int


class PinPage(Struct, frozen=True):
    count: int  # Of positions, including those of removed pins.
    use_times: dict[str, float | None]  # Unix times by digest; None if the file is missing.


class StreamListing(Struct, frozen=True):
    """What one replica holds of one stream."""

    pruned_before: int
    snapshots: list[tuple[int, str]]  # Index and digest, newest first.
    head: Entry | None
    head_blob_bytes: int
    control_head: Entry | None  # It records the deletion of a stream.

    def keeps_blobs(self, index: int) -> bool:
        return self.pruned_before <= index <= get_index(self.head)
