"""A coordinator's incoming connections: roles, limits, heartbeats and blob requests."""

import asyncio
import logging
import time
from collections import deque
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from functools import cached_property
from itertools import chain, count
from typing import Any, Protocol

from msgspec.msgpack import Decoder
from msgspec.structs import replace

from gradcode.common.hashing import Buffer
from gradcode.errors import GradcodeError
from gradcode.nodes.allowances import Allowances
from gradcode.nodes.coordinator.denials import UNMERGED, Denial, list_aliases
from gradcode.nodes.coordinator.duplicates import Contest
from gradcode.nodes.coordinator.node_authorization import NodeAuthorizer
from gradcode.nodes.coordinator.position import PositionSigner, list_position_streams
from gradcode.nodes.coordinator.revocations import CoordinatorRevocations
from gradcode.nodes.coordinator.span_collector import SpanCollector
from gradcode.nodes.links import (
    COORDINATOR_LIMITS,
    HEARTBEAT_SECONDS,
    PEER_STREAM_COUNT,
    cancel_frames,
    charge_frame,
    check_reachability,
)
from gradcode.nodes.runtime import Network
from gradcode.pki.credentials import CA_FILE, Credentials, Identity
from gradcode.protocol.buffers import BlobCache, ByteQuota
from gradcode.protocol.channels import CoordinatorInput, PeerOutput, RelayOutput, WorkerOutput
from gradcode.protocol.messages import (
    HOSTED_RELAY_SUFFIX,
    PROTOCOL_VERSION,
    Blob,
    BlobRequest,
    Denylist,
    Dismissal,
    Heartbeat,
    Hello,
    Message,
    Plan,
    RelayAddress,
    ReplacedKeys,
    RevocationList,
    SpanReply,
    SumOrder,
)
from gradcode.schema.position import LogPosition, SignedPosition
from gradcode.schema.records import ControlState
from gradcode.storage.replica import Replica
from gradcode.transport.connection import AccessControl, Connection, FrameLimits

logger = logging.getLogger(__name__)
LIMITS_BY_ROLE = {
    "worker": FrameLimits(64 << 10, max_payload_size=16 << 20, max_frames_per_second=2000),
    "relay": FrameLimits(1 << 20, max_payload_size=32 << 20, max_frames_per_second=10_000),
    "coordinator": COORDINATOR_LIMITS,
}
DECODERS_BY_ROLE: dict[str, Decoder[Any]] = {
    "worker": Decoder(WorkerOutput),
    "relay": Decoder(RelayOutput),
    "coordinator": Decoder(PeerOutput),
}
INPUT_CACHE_BYTES = 256 << 20
# The blobs that one identity is sent. Beyond that, its requests wait.
REPLY_BURST_BYTES, REPLY_BYTES_PER_SECOND = 1 << 30, 32 << 20
MAX_REQUEST_DIGESTS, MAX_QUEUED_REPLY_BYTES = 256, 4 << 20
MAX_QUEUED_REQUESTS = 4096
CHECKS_PER_HEARTBEAT = 4
HEARTBEATS_PER_REPLY = 3  # A link waits for MAX_SILENT_SECONDS.
IDLE_SECONDS = 2.8  # A more recent frame replaces a heartbeat.
UNREACHABLE_SECONDS = 1.5 * HEARTBEAT_SECONDS
MAX_CONNECTIONS_WITHOUT_HELLO = 4  # For each identity.
POSITION_RETRY_SECONDS = 0.1


@dataclass(eq=False)
class Session:
    connection: Connection
    address: RelayAddress | None
    release: str = ""
    silent_seconds: float = 0.0  # Counted, so a pause of this process adds nothing.
    denylist: Denylist | None = None
    key_generations: dict[str, int] = field(default_factory=dict)  # Those that a relay was sent.
    # Each with NodeAuthorizer.started_read_count at its arrival.
    requested_digests: deque[tuple[str, int]] = field(default_factory=deque)
    blob_task: asyncio.Task[None] | None = None
    sent_position: SignedPosition | None = None
    # From its Hello. The leader does not use the node until the log is known to have them.
    unchecked_positions: dict[str, LogPosition] = field(default_factory=dict)

    @property
    def name(self) -> str:
        return self.connection.peer.name


class SessionHandler(Protocol):
    def handle_join(self, session: Session) -> None: ...

    def handle_leave(self, session: Session) -> None: ...

    def handle_message(self, session: Session, message: Message, payload: Buffer) -> None: ...

    def get_blob(self, digest: str) -> Buffer | None: ...


class Sessions(Network):
    """One session per node. `handler` is the leader of a term, or else the follower."""

    def __init__(
        self,
        credentials: Credentials,
        replica: Replica,
        get_control: Callable[[], ControlState | None],
        failure_timeout: float | None,
        revocations: CoordinatorRevocations,
    ) -> None:
        self.revocations = revocations
        self._credentials = credentials
        self._replica = replica
        self._authorizer = NodeAuthorizer(replica, revocations)
        self._get_control = get_control
        self._failure_timeout = failure_timeout
        self._input_cache = BlobCache(INPUT_CACHE_BYTES)
        self._reply_quota = ByteQuota(REPLY_BURST_BYTES, REPLY_BYTES_PER_SECOND)
        self._allowances = Allowances()
        self._connections: dict[str, Connection] = {}
        self._new_connections: dict[str, list[Connection]] = {}  # Those without a Hello so far.
        self._hellos: dict[str, Hello] = {}  # Of each of _connections.
        self._contests: dict[str, Contest] = {}  # By name.
        self._waiting_names: set[str] = set()  # They get a session once the authority has merged.
        self._relay_checks: dict[Connection, asyncio.Task[None]] = {}
        self._unreachable_names: set[str] = set()  # Each is logged once.
        self._has_unchecked_positions = asyncio.Event()
        self._enforced_inputs: tuple[object, ...] = ()
        self._recorded_order: Message | None = None
        self.by_name: dict[str, Session] = {}
        self._silent_names: frozenset[str] = frozenset()  # At the last check.
        self._lost_names: frozenset[str] = frozenset()  # Their heartbeats have stopped.
        self.is_uploaded_input: Callable[[str], bool] = lambda _: False
        self.handler: SessionHandler | None = None
        self.leader_term = 0  # Nonzero while this coordinator leads.
        self.access = AccessControl(self._find_dismissal)
        self.spans = SpanCollector(
            credentials.identity, lambda: (session.connection for session in self.by_name.values())
        )

    @property
    def unreachable_names(self) -> frozenset[str]:
        """The nodes whose frames do not arrive. A pause affects both names of an identity."""
        paused_names = self._allowances.list_paused_names(time.monotonic())
        return self._lost_names.union(*map(list_aliases, paused_names))

    @cached_property
    def _revocation_list(self) -> RevocationList:
        return RevocationList((self._credentials.directory / CA_FILE).read_bytes())

    @cached_property
    def _position_signer(self) -> PositionSigner:
        return PositionSigner(self._credentials)

    def send_frame(self, name: str, message: Message, payload: Buffer = b"") -> None:
        if isinstance(message, SumOrder):
            self.record_order(message, name)
        elif isinstance(message, Plan) and message is not self._recorded_order:
            self._recorded_order = message  # Every worker gets the same one.
            self.record_order(message)
        if session := self.by_name.get(name):
            session.connection.send(message, payload, message)

    def record_order(self, order: Message, receiver: str = "") -> None:
        """Let workers and relays send the frames that the leader has ordered."""
        if (control := self._get_control()) and control.job:
            self._allowances.record_order(order, receiver, control.job.spec)

    def cancel_frames(self, is_obsolete: Callable[[Message], bool]) -> None:
        cancel_frames((session.connection for session in self.by_name.values()), is_obsolete)

    def handle_open(self, connection: Connection) -> None:
        peer = connection.peer
        if peer.role not in LIMITS_BY_ROLE:
            connection.close()
            return
        connection.limits = LIMITS_BY_ROLE[peer.role]
        connections = self._new_connections.setdefault(peer.name, [])
        connections.append(connection)
        if len(connections) > MAX_CONNECTIONS_WITHOUT_HELLO:
            connections.pop(0).close()

    def handle_close(self, connection: Connection) -> None:
        name = connection.peer.name
        self._remove_new_connection(connection)
        if check := self._relay_checks.pop(connection, None):
            check.cancel()
        if self._connections.get(name) is connection:
            del self._connections[name], self._hellos[name]
            self._waiting_names.discard(name)
            self._remove_session(name)
            self._check_contest(name, 0.0)

    def handle_frame(
        self, connection: Connection, message: CoordinatorInput, payload: Buffer, wire_size: int
    ) -> None:
        if connection.peer.role != "coordinator":
            charge_frame(self._allowances, connection, message, len(payload), wire_size)
        session = self.by_name.get(connection.peer.name)
        if session is None or session.connection is not connection:
            if isinstance(message, Hello) and self._remove_new_connection(connection):
                self._handle_hello(connection, message)
            return
        session.silent_seconds = 0.0
        if isinstance(message, BlobRequest):
            self._serve_blobs(session, message.digests[:MAX_REQUEST_DIGESTS])
        elif isinstance(message, SpanReply):
            self.spans.handle_reply(connection, message, payload)
        elif self.handler and not isinstance(message, (Heartbeat, Hello)):
            self.handler.handle_message(session, message, payload)

    async def run(self) -> None:
        try:
            for index in count(1):
                await asyncio.sleep(HEARTBEAT_SECONDS / CHECKS_PER_HEARTBEAT)
                self._check_silence()
                for name in list(self._contests):
                    self._check_contest(name, HEARTBEAT_SECONDS / CHECKS_PER_HEARTBEAT)
                if index % CHECKS_PER_HEARTBEAT == 0:
                    self._check_denials()
                    self._allowances.remove_idle_names(time.monotonic())
                    self._send_heartbeats(index // CHECKS_PER_HEARTBEAT % HEARTBEATS_PER_REPLY)
        finally:
            contests, self._contests = self._contests.values(), {}
            others = (*self._new_connections.values(), *(item.hellos for item in contests))
            for connection in chain(self._connections.values(), *others):
                connection.close()

    def _send_heartbeats(self, phase: int) -> None:
        idle_since, signed = asyncio.get_running_loop().time() - IDLE_SECONDS, None
        if self._replica.is_ready:
            position = self._replica.get_position(list_position_streams(self._get_control()))
            signed = self._position_signer.sign_position(position)
        for session in list(self.by_name.values())[phase::HEARTBEATS_PER_REPLY]:
            if (connection := session.connection).control_sent_at < idle_since:
                is_due = connection.peer.role != "coordinator" and not session.unchecked_positions
                new_position = signed if is_due and signed != session.sent_position else None
                session.sent_position = new_position or session.sent_position
                connection.send(Heartbeat(not self.leader_term, new_position))

    async def check_positions(self) -> None:
        """Let each node join once the log has its positions. A lost one stops the replicas."""
        while await self._has_unchecked_positions.wait():
            try:
                await self._replica.wait_until_ready()
                self._has_unchecked_positions.clear()
                sessions = [item for item in self.by_name.values() if item.unchecked_positions]
                positions = {k: v for item in sessions for k, v in item.unchecked_positions.items()}
                for position in positions.values():
                    await self._replica.check_position(position)
            except (GradcodeError, OSError):
                self._has_unchecked_positions.set()
                await asyncio.sleep(POSITION_RETRY_SECONDS)
                continue
            for session in sessions:
                session.unchecked_positions = {}
                if self.handler and self.by_name.get(session.name) is session:
                    self.handler.handle_join(session)

    def enforce_denials(self) -> None:
        """End the sessions of excluded and revoked nodes, here and at the relays."""
        self.access.enforce_denials()
        for session in list(self.by_name.values()):
            if denial := self._find_denial(session.connection.peer):
                self._remove_session(session.name)
                if denial is UNMERGED:
                    self._waiting_names.add(session.name)
        self.admit_waiting_nodes()
        self._inform_relays()

    def _check_denials(self) -> None:
        """Each session was checked when it started, so only a change of these inputs can end it."""
        if not (self._connections or self._new_connections):
            return
        replica, records = self._replica, self.revocations.records
        inputs = (self._get_control(), records, replica.founding_id, replica.data_loss_id)
        if inputs == self._enforced_inputs:
            self.admit_waiting_nodes()
            self._inform_relays()
        else:
            self._enforced_inputs = inputs
            self.enforce_denials()

    def _inform_relays(self) -> None:
        control = self._get_control()
        denied_names = (*control.exclusions, *control.revoked) if control else ()
        denylist = Denylist(tuple(alias for name in denied_names for alias in list_aliases(name)))
        for session in self.by_name.values():
            if session.address and session.denylist != denylist:
                session.denylist = denylist
                session.connection.send(denylist)
        if self.leader_term:
            self._send_key_generations(self.revocations.records.key_generations)

    def admit_waiting_nodes(self) -> None:
        names, self._waiting_names = self._waiting_names, set()
        for name in sorted(names):
            if connection := self._connections.get(name):
                self._admit_node(connection, self._hellos[name])

    def _send_key_generations(self, generations: dict[str, int]) -> None:
        """generations is replaced, never modified, so most sessions share the earlier one."""
        earlier, changes = generations, dict[str, int]()
        for session in list(self.by_name.values()):
            if session.address and session.key_generations is not generations:
                if session.key_generations is not earlier:
                    earlier = session.key_generations
                    changes = {k: n for k, n in generations.items() if n > earlier.get(k, 0)}
                session.key_generations = generations
                if changes:
                    session.connection.send(ReplacedKeys(changes))

    def _check_silence(self) -> None:
        for session in self.by_name.values():
            session.silent_seconds += HEARTBEAT_SECONDS / CHECKS_PER_HEARTBEAT
        if not self._failure_timeout:
            return
        silent = [s for s in self.by_name.values() if s.silent_seconds >= UNREACHABLE_SECONDS]
        names = frozenset(session.name for session in silent)
        # Nodes that were lost together are reported together, once no further one falls silent.
        is_complete, self._silent_names = names <= self._silent_names, names
        self._lost_names = names if is_complete else names & self._lost_names
        for session in silent:
            if session.silent_seconds > self._failure_timeout + HEARTBEAT_SECONDS:
                logger.info("%s sent nothing for %.0f s", session.name, session.silent_seconds)
                session.connection.close()

    def _find_denial(self, peer: Identity) -> Denial | None:
        return self.revocations.find_denial(peer, self._get_control() or ControlState())

    def _find_dismissal(self, peer: Identity) -> Dismissal | None:
        if (denial := self._find_denial(peer)) is None or denial is UNMERGED:
            return None
        return Dismissal(denial.reason, self.leader_term, needs_majority=denial.kind == "excluded")

    def _check_admission(self, connection: Connection) -> bool:
        """Return whether connection may have a session. If not, dismiss it or let it wait."""
        if (denial := self._find_denial(connection.peer)) is UNMERGED:
            self._waiting_names.add(connection.peer.name)
        elif dismissal := self._find_dismissal(connection.peer):
            connection.send(dismissal)
        return denial is None

    def _remove_new_connection(self, connection: Connection) -> bool:
        connections = self._new_connections.get(connection.peer.name, [])
        if is_new := connection in connections:
            connections.remove(connection)
            if not connections:
                del self._new_connections[connection.peer.name]
        return is_new

    def _handle_hello(self, connection: Connection, hello: Hello) -> None:
        peer = connection.peer
        if peer.role == "worker" and hello.port != 0:
            peer = connection.peer = replace(
                peer, name=peer.name + HOSTED_RELAY_SUFFIX, role="relay"
            )
            connection.limits = LIMITS_BY_ROLE["relay"]
        elif peer.role == "coordinator":
            connection.stream_count = PEER_STREAM_COUNT
        connection.decoder = DECODERS_BY_ROLE[peer.role]
        self._route_connection(connection, hello)

    def _route_connection(self, connection: Connection, hello: Hello) -> None:
        """Another process with the same key waits while the holder of the session is heard."""
        holder = self._find_live_session((peer := connection.peer).name)
        if (
            holder
            and peer.role != "coordinator"
            and holder.connection.peer.public_key == peer.public_key
            and self._hellos[peer.name].process_id != hello.process_id
        ):
            self._contests.setdefault(peer.name, Contest()).add_connection(connection, hello)
        else:
            self._replace_connection(connection, hello)

    def _find_live_session(self, name: str) -> Session | None:
        session = self.by_name.get(name)
        return session if session and session.silent_seconds < UNREACHABLE_SECONDS else None

    def _check_contest(self, name: str, elapsed_seconds: float) -> None:
        """Admit a waiting process once the holder of name is gone or silent, or dismiss it."""
        if (contest := self._contests.get(name)) is None:
            return
        if holder := self._find_live_session(name):
            for connection in contest.advance(elapsed_seconds):
                reason = (
                    f"a duplicate: a process at {holder.connection.remote_host} already uses the "
                    f"credentials of {name}; enroll each one under its own name"
                )
                logger.warning("%s at %s is %s", name, connection.remote_host, reason)
                connection.send(Dismissal(reason, self.leader_term))
        else:
            hellos, contest.hellos = contest.hellos, {}
            del self._contests[name]
            for connection, hello in hellos.items():
                if not connection.is_closed:
                    self._route_connection(connection, hello)
        if not contest.hellos and self._contests.get(name) is contest:
            del self._contests[name]

    def _replace_connection(self, connection: Connection, hello: Hello) -> None:
        peer = connection.peer
        if previous := self._connections.get(peer.name):
            previous.close()
        self._remove_session(peer.name)
        self._waiting_names.discard(peer.name)
        self._connections[peer.name], self._hellos[peer.name] = connection, hello
        reason = None
        if hello.protocol_version != PROTOCOL_VERSION:
            reason = f"incompatible: protocol {hello.protocol_version}, not {PROTOCOL_VERSION}"
        elif peer.role == "relay" and not 0 < hello.port < 2**16:
            reason = "incompatible: its port is invalid"
        if reason:
            connection.send(Dismissal(reason, self.leader_term))
        else:
            self._admit_node(connection, hello)

    def _admit_node(self, connection: Connection, hello: Hello) -> None:
        if not self._check_admission(connection):
            return
        if (peer := connection.peer).role != "coordinator":
            connection.send(self._revocation_list)
        # Other nodes dial this host, so only the certificate can replace the source address.
        host = peer.host if hello.host == peer.host else connection.remote_host
        address = RelayAddress(peer.name, host, hello.port)
        if peer.name.endswith(HOSTED_RELAY_SUFFIX):
            check = self._admit_hosted_relay(
                connection, replace(address, public_key=peer.public_key), hello.release
            )
            self._relay_checks[connection] = asyncio.create_task(check)
        else:
            relay_address = address if peer.role == "relay" else None
            self._add_session(Session(connection, relay_address, hello.release))

    async def _admit_hosted_relay(
        self, connection: Connection, address: RelayAddress, release: str
    ) -> None:
        """An unreachable relay gets no heartbeats, so it reconnects and is checked again."""
        try:
            await check_reachability(self._credentials, address)
        except (OSError, ValueError) as error:
            if address.name not in self._unreachable_names:
                self._unreachable_names.add(address.name)
                location = f"{address.host}:{address.port}"
                logger.info(
                    "not using %s, which is unreachable at %s: %r", address.name, location, error
                )
            return
        if not connection.is_closed and self._check_admission(connection):
            self._add_session(Session(connection, address, release))

    def _add_session(self, session: Session) -> None:
        self.by_name[session.name] = session
        if positions := self._hellos[session.name].positions:
            session.unchecked_positions = self._position_signer.select_valid_positions(positions)
        if session.unchecked_positions:
            self._has_unchecked_positions.set()
        elif self.handler:
            self.handler.handle_join(session)

    def _remove_session(self, name: str) -> None:
        if session := self.by_name.pop(name, None):
            if session.blob_task:
                session.blob_task.cancel()
            if self.handler:
                self.handler.handle_leave(session)

    def _serve_blobs(self, session: Session, digests: Collection[str]) -> None:
        if len(session.requested_digests) < MAX_QUEUED_REQUESTS:
            read_count = self._authorizer.started_read_count
            session.requested_digests.extend(
                (digest, read_count) for digest in digests if len(digest) <= 64
            )
        if session.blob_task is None or session.blob_task.done():
            session.blob_task = asyncio.create_task(self._send_blobs(session))

    async def _send_blobs(self, session: Session) -> None:
        connection, name = session.connection, list_aliases(session.name)[0]
        while session.requested_digests and not connection.is_closed:
            if delay := self._reply_quota.get_delay(name, time.monotonic()):
                await asyncio.sleep(delay)
            digest, read_count = session.requested_digests.popleft()
            data = await self._read_blob(digest)
            if data is not None and not await self._authorizer.is_authorized(
                connection.peer, read_count
            ):
                data = None
            self._reply_quota.charge_bytes(name, len(data or b""), time.monotonic())
            reply, role = Blob(digest, found=data is not None), connection.peer.role
            self._allowances.record_sent_frame(session.name, role, reply, time.monotonic())
            connection.send(reply, data or b"")
            if connection.queued_bytes > MAX_QUEUED_REPLY_BYTES:
                await connection.flush()

    async def _read_blob(self, digest: str) -> Buffer | None:
        """A digest that the replica lacks would cost a request to each of the other replicas."""
        data = self.handler.get_blob(digest) if self.handler else None
        if data is not None or not self.is_uploaded_input(digest):
            return data
        if (data := self._input_cache.get_blob(digest)) is None:
            try:
                data = await self._replica.read_blob(digest)
            except (KeyError, GradcodeError):
                return None
            self._input_cache.add_blob(digest, data)
        return data
