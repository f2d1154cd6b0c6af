"""A coordinator's incoming connections: roles, limits, heartbeats and blob requests."""

import asyncio
import logging
from collections import deque
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from itertools import chain, count
from typing import Protocol

from msgspec.structs import replace

from gradcode.common.hashing import Buffer
from gradcode.errors import GradcodeError
from gradcode.nodes.downloads import MAX_REQUEST_DIGESTS, BlobCache
from gradcode.nodes.links import COORDINATOR_LIMITS, HEARTBEAT_SECONDS, check_reachability
from gradcode.pki.credentials import Credentials
from gradcode.protocol.channels import CoordinatorInput
from gradcode.protocol.messages import (
    DISPATCHER_INFIX,
    HOSTED_RELAY_SUFFIX,
    PROTOCOL_VERSION,
    Blob,
    BlobRequest,
    Denylist,
    Dismissal,
    Heartbeat,
    Hello,
    Message,
    RelayAddress,
)
from gradcode.schema.records import ControlState
from gradcode.storage.replica import Replica
from gradcode.transport.connection import Connection, FrameLimits

logger = logging.getLogger(__name__)
LIMITS_BY_ROLE = {
    "worker": FrameLimits(64 << 10, max_payload_size=16 << 20, max_frames_per_second=2000),
    "relay": FrameLimits(1 << 20, max_payload_size=32 << 20, max_frames_per_second=10_000),
    "coordinator": COORDINATOR_LIMITS,
}
INPUT_CACHE_BYTES = 256 << 20
MAX_QUEUED_REQUESTS = 4096
EMPTY_DENYLIST = Denylist(())
MAX_HOST_LENGTH = 253
CHECKS_PER_HEARTBEAT = 4
UNREACHABLE_SECONDS = 1.5 * HEARTBEAT_SECONDS
MAX_CONNECTIONS_WITHOUT_HELLO = 4  # For each identity.


def _list_aliases(name: str) -> tuple[str, str]:
    """Return the names that share the credentials of name: a worker's and its relay's."""
    worker_name = name.removesuffix(HOSTED_RELAY_SUFFIX)
    return worker_name, worker_name + HOSTED_RELAY_SUFFIX


@dataclass(eq=False)
class Session:
    connection: Connection
    address: RelayAddress | None
    release: str = ""
    silent_seconds: float = 0.0  # Counted, so a pause of this process adds nothing.
    denylist: Denylist = EMPTY_DENYLIST
    is_syncing: bool = False
    requested_digests: deque[str] = field(default_factory=deque)
    blob_task: asyncio.Task[None] | None = None

    @property
    def name(self) -> str:
        return self.connection.peer.name


class SessionHandler(Protocol):
    def handle_join(self, session: Session) -> None: ...

    def handle_leave(self, session: Session) -> None: ...

    def handle_message(
        self, session: Session, message: CoordinatorInput, payload: Buffer, wire_size: int
    ) -> None: ...

    def get_blob(self, digest: str) -> Buffer | None: ...


class Sessions:
    """One session per node. `handler` is set while this coordinator leads."""

    def __init__(
        self,
        credentials: Credentials,
        replica: Replica,
        get_control: Callable[[], ControlState | None],
        failure_timeout: float | None,
    ) -> None:
        self._credentials = credentials
        self._replica = replica
        self._get_control = get_control
        self._failure_timeout = failure_timeout
        self._input_cache = BlobCache(INPUT_CACHE_BYTES)
        self._connections: dict[str, Connection] = {}
        self._new_connections: dict[str, list[Connection]] = {}  # Those without a Hello so far.
        self._relay_checks: dict[Connection, asyncio.Task[None]] = {}
        self._unreachable_names: set[str] = set()  # Each is logged once.
        self.by_name: dict[str, Session] = {}
        self.unreachable_names: frozenset[str] = frozenset()  # Their heartbeats have stopped.
        self._silent_names: frozenset[str] = frozenset()
        self.handler: SessionHandler | None = None

    def send_frame(self, name: str, message: Message, payload: Buffer = b"") -> None:
        if session := self.by_name.get(name):
            session.connection.send(message, payload)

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
            del self._connections[name]
            self._remove_session(name)

    def handle_frame(
        self, connection: Connection, message: CoordinatorInput, payload: Buffer, wire_size: int
    ) -> None:
        session = self.by_name.get(connection.peer.name)
        if session is None or session.connection is not connection:
            if isinstance(message, Hello) and self._remove_new_connection(connection):
                self._handle_hello(connection, message)
            return
        session.silent_seconds = 0.0
        if isinstance(message, BlobRequest):
            self._serve_blobs(session, message.digests[:MAX_REQUEST_DIGESTS])
        elif self.handler and not isinstance(message, Heartbeat | Hello):
            self.handler.handle_message(session, message, payload, wire_size)

    async def run(self) -> None:
        try:
            for index in count(1):
                await asyncio.sleep(HEARTBEAT_SECONDS / CHECKS_PER_HEARTBEAT)
                self._check_silence()
                if index % CHECKS_PER_HEARTBEAT == 0:
                    self.enforce_denials()
                    for session in self.by_name.values():
                        session.connection.send(Heartbeat())
        finally:
            for connection in chain(self._connections.values(), *self._new_connections.values()):
                connection.close()

    def enforce_denials(self) -> None:
        """End the sessions of excluded and revoked nodes, here and at the relays."""
        control = self._get_control()
        denied_names = (*control.exclusions, *control.revoked) if control else ()
        names = tuple(alias for name in denied_names for alias in _list_aliases(name))
        for name in self.by_name.keys() & names:
            self.send_frame(name, Dismissal(self._find_denial(name) or ""))
            self._remove_session(name)
        denylist = Denylist(names, len(control.readmissions) if control else 0)
        for session in self.by_name.values():
            if session.address and session.denylist != denylist:
                session.denylist = denylist
                session.connection.send(denylist)

    def _check_silence(self) -> None:
        for session in self.by_name.values():
            session.silent_seconds += HEARTBEAT_SECONDS / CHECKS_PER_HEARTBEAT
        if not self._failure_timeout:
            return
        silent = [s for s in self.by_name.values() if s.silent_seconds >= UNREACHABLE_SECONDS]
        names = frozenset(session.name for session in silent)
        # Nodes that were lost together are reported together, once no further one falls silent.
        is_complete, self._silent_names = names <= self._silent_names, names
        self.unreachable_names = names if is_complete else names & self.unreachable_names
        for session in silent:
            if session.silent_seconds > self._failure_timeout + HEARTBEAT_SECONDS:
                logger.info("%s sent nothing for %.0f s", session.name, session.silent_seconds)
                session.connection.close()

    def _find_denial(self, name: str) -> str | None:
        control = self._get_control()
        for alias in _list_aliases(name):
            if control and alias in control.exclusions:
                subject = "it" if alias == name else alias
                exclusion = control.exclusions[alias]
                return f"{exclusion.state}: {subject} {exclusion.reason}"
            if control and alias in control.revoked:
                return "revoked"
        return None

    def _remove_new_connection(self, connection: Connection) -> bool:
        connections = self._new_connections.get(connection.peer.name, [])
        if is_new := connection in connections:
            connections.remove(connection)
        return is_new

    def _handle_hello(self, connection: Connection, hello: Hello) -> None:
        peer = connection.peer
        if is_hosted_relay := peer.role == "worker" and hello.port != 0:
            peer = connection.peer = replace(
                peer, name=peer.name + HOSTED_RELAY_SUFFIX, role="relay"
            )
            connection.limits = LIMITS_BY_ROLE["relay"]
        elif peer.role == "coordinator" and hello.dispatcher_index is not None:
            name = f"{peer.name}{DISPATCHER_INFIX}{hello.dispatcher_index}"
            peer = connection.peer = replace(peer, name=name)
        if previous := self._connections.get(peer.name):
            previous.close()
        self._remove_session(peer.name)
        self._connections[peer.name] = connection
        reason = self._find_denial(peer.name)
        if hello.protocol_version != PROTOCOL_VERSION:
            reason = f"incompatible: protocol {hello.protocol_version}, not {PROTOCOL_VERSION}"
        elif peer.role == "relay" and (
            len(hello.host) > MAX_HOST_LENGTH or not 0 < hello.port < 2**16
        ):
            reason = "incompatible: its address is invalid"
        if reason:
            connection.send(Dismissal(reason))
            return
        address = RelayAddress(peer.name, hello.host or connection.remote_host, hello.port)
        if is_hosted_relay:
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
        if not connection.is_closed and not self._find_denial(address.name):
            self._add_session(Session(connection, address, release))

    def _add_session(self, session: Session) -> None:
        self.by_name[session.name] = session
        if self.handler:
            self.handler.handle_join(session)

    def _remove_session(self, name: str) -> None:
        if session := self.by_name.pop(name, None):
            if session.blob_task:
                session.blob_task.cancel()
            if self.handler:
                self.handler.handle_leave(session)

    def _serve_blobs(self, session: Session, digests: Collection[str]) -> None:
        for digest in digests:
            data = self.handler.get_blob(digest) if self.handler else None
            if data is not None or (data := self._input_cache.get_blob(digest)) is not None:
                session.connection.send(Blob(digest), data)
            elif len(session.requested_digests) < MAX_QUEUED_REQUESTS and len(digest) == 64:
                session.requested_digests.append(digest)
        if session.requested_digests and (session.blob_task is None or session.blob_task.done()):
            session.blob_task = asyncio.create_task(self._send_stored_blobs(session))

    async def _send_stored_blobs(self, session: Session) -> None:
        """Serve job inputs one at a time. Only a holder of the manifest knows their digests."""
        while session.requested_digests and not session.connection.is_closed:
            digest = session.requested_digests.popleft()
            try:
                data = await self._replica.read_blob(digest)
            except (KeyError, GradcodeError):
                session.connection.send(Blob(digest, found=False))
                continue
            self._input_cache.add_blob(digest, data)
            session.connection.send(Blob(digest), data)
            await session.connection.flush()
