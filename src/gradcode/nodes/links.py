"""Outgoing connections that reconnect by themselves."""

import asyncio
import logging
import random
import secrets
import time
from collections.abc import Callable, Iterable, Sequence
from typing import Any

from msgspec.structs import replace

from gradcode.common.hashing import Buffer
from gradcode.nodes.allowances import Allowances
from gradcode.nodes.coordinator_trust import CoordinatorTrust
from gradcode.nodes.span_replies import answer_span_request
from gradcode.pki.credentials import Credentials
from gradcode.protocol.channels import CoordinatorOutput, RelayClientInput
from gradcode.protocol.messages import (
    LEADER,
    Denylist,
    Dismissal,
    Heartbeat,
    Hello,
    JobOffer,
    Message,
    RelayAddress,
    SpanRequest,
)
from gradcode.release import VERSION
from gradcode.schema.position import SignedPosition
from gradcode.transport.connection import Connection, FrameLimits, connect
from gradcode.transport.handshake import connect_socket, perform_handshake
from gradcode.transport.openssl import get_certificate_context

logger = logging.getLogger(__name__)
HEARTBEAT_SECONDS = 1.0
MAX_SILENT_SECONDS = 10.5
CONNECT_TIMEOUT_SECONDS = 10.0
MIN_RETRY_SECONDS, MAX_RETRY_SECONDS = 0.05, 1.0
MAX_PENDING_FRAMES = 256
PEER_STREAM_COUNT = 8  # Between coordinators, since networks may limit each TCP flow.
MAX_KEPT_LINK_COUNT = 256
RELAY_LIMITS = FrameLimits(max_header_size=4096, max_payload_size=16 << 20)
COORDINATOR_LIMITS = FrameLimits(max_header_size=16 << 20, max_frames_per_second=1e6)

FrameHandler = Callable[[str, Any, Buffer], None]


def cancel_frames(
    connections: Iterable[Connection], is_obsolete: Callable[[Message], bool]
) -> None:
    """Each frame's tag is its header."""
    for connection in connections:
        if connection.queued_bytes:
            connection.cancel(is_obsolete)


def charge_frame(
    allowances: Allowances, connection: Connection, message: Message, size: int, wire_size: int
) -> None:
    """Pause the peer if message, with a payload of size bytes, exceeds its allowance."""
    peer, now = connection.peer, time.monotonic()
    if seconds := allowances.charge_frame(peer.name, peer.role, message, size, wire_size, now):
        connection.pause_peer(seconds)


async def check_reachability(credentials: Credentials, relay: RelayAddress) -> None:
    """Raise OSError unless the holder of the relay's public key answers at its address."""
    async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
        tcp_socket = await connect_socket(relay.host, relay.port)
        context = get_certificate_context(credentials, is_pinned=True)
        session, _ = await perform_handshake(tcp_socket, context, relay.public_key)
    session.socket.close()


class Link:
    """Sends hello first on each connection. A link to a coordinator also exchanges heartbeats.

    With public_key, the server is authenticated by that key and not by its name.
    """

    def __init__(
        self,
        credentials: Credentials,
        name: str,
        address: tuple[str, int],
        message_type: Any,
        limits: FrameLimits,
        handle_frame: FrameHandler,
        hello: Hello,
        public_key: bytes = b"",
    ) -> None:
        self.name = name
        self.address = address
        self.public_key = public_key
        self.is_down = False  # The last connection or connection attempt has failed.
        self._handle_frame = handle_frame
        self.hello, self._role = hello, credentials.identity.role
        self._connection: Connection | None = None
        self._pending: list[tuple[Message, Buffer]] = []  # Sent during the first handshake.
        self._silent_seconds = 0.0
        self._task = asyncio.create_task(self._maintain(credentials, message_type, limits))

    @property
    def is_connected(self) -> bool:
        return self._connection is not None

    def send(self, message: Message, payload: Buffer = b"") -> None:
        if self._connection is not None:
            self._connection.send(message, payload, message)
        elif not self.is_down and len(self._pending) < MAX_PENDING_FRAMES:
            self._pending.append((message, payload))

    def list_connections(self) -> list[Connection]:
        return [self._connection] if self._connection else []

    def close(self) -> None:
        self._task.cancel()
        del self._task  # Its exception refers to this link.
        if self._connection is not None:
            self._connection.close()

    def handle_open(self, connection: Connection) -> None:
        self._connection, self.is_down, self._silent_seconds = connection, False, 0.0
        if connection.peer.role == "coordinator" == self._role:
            connection.stream_count = PEER_STREAM_COUNT
        connection.send(self.hello)
        for message, payload in self._pending:
            connection.send(message, payload, message)
        self._pending = []

    def handle_frame(self, connection: Connection, message: Any, payload: Buffer, _: int) -> None:
        self._silent_seconds = 0.0
        if isinstance(message, SpanRequest):
            answer_span_request(connection, message)
        else:
            self._handle_frame(self.name, message, payload)

    def handle_close(self, connection: Connection) -> None:
        if connection is self._connection:
            self._connection, self.is_down = None, True

    async def _maintain(
        self, credentials: Credentials, message_type: Any, limits: FrameLimits
    ) -> None:
        retry_seconds, last_error = MIN_RETRY_SECONDS, ""
        while True:
            started_at = time.monotonic()
            try:
                connection = await connect(
                    credentials,
                    *self.address,
                    self.public_key or self.name,
                    message_type,
                    self,
                    limits,
                    CONNECT_TIMEOUT_SECONDS,
                )
                await self._send_heartbeats(connection)
                error = connection.close_reason
            except OSError as connect_error:
                error = str(connect_error) or type(connect_error).__name__
            if error != last_error:
                logger.info("no connection to %s at %s:%d: %s", self.name, *self.address, error)
            self.is_down, self._pending, last_error = True, [], error
            if time.monotonic() - started_at > CONNECT_TIMEOUT_SECONDS:
                retry_seconds = MIN_RETRY_SECONDS
            await asyncio.sleep(retry_seconds * random.SystemRandom().uniform(0.5, 1))
            retry_seconds = min(2 * retry_seconds, MAX_RETRY_SECONDS)

    async def _send_heartbeats(self, connection: Connection) -> None:
        """Any frame without a payload counts as a heartbeat."""
        if connection.peer.role != "coordinator":
            await connection.wait_closed()
        while not connection.is_closed:
            sent_at = connection.control_sent_at
            seconds = max(sent_at + HEARTBEAT_SECONDS - asyncio.get_running_loop().time(), 0)
            try:
                async with asyncio.timeout(seconds):
                    await connection.wait_closed()
            except TimeoutError:
                if connection.control_sent_at == sent_at:
                    connection.send(Heartbeat())
                # Adding, unlike a clock, does not blame the peer for this process's own pause.
                self._silent_seconds += seconds
                if self._silent_seconds > MAX_SILENT_SECONDS:
                    connection.close()


class LinkSet:
    links: dict[str, Link]

    def list_connections(self) -> list[Connection]:
        return [
            connection for link in self.links.values() for connection in link.list_connections()
        ]

    def cancel_frames(self, is_obsolete: Callable[[Message], bool]) -> None:
        cancel_frames(self.list_connections(), is_obsolete)


class RelayLinks(LinkSet):
    def __init__(self, credentials: Credentials, hello: Hello, handle_frame: FrameHandler) -> None:
        self._credentials, self._hello, self._handle_frame = credentials, hello, handle_frame
        self.links = {}

    def connect_relays(self, addresses: Sequence[RelayAddress], keeps_others: bool = False) -> None:
        """Link to these relays. The last address of a name counts."""
        expected = {relay.name: ((relay.host, relay.port), relay.public_key) for relay in addresses}
        keeps_others = keeps_others and len(self.links) < MAX_KEPT_LINK_COUNT
        for name, link in list(self.links.items()):
            is_kept = keeps_others and name not in expected and not link.is_down
            if not is_kept and expected.get(name) != (link.address, link.public_key):
                self.links.pop(name).close()
        for name in expected.keys() - self.links.keys():
            address, public_key = expected[name]
            arguments = (
                RelayClientInput,
                RELAY_LIMITS,
                self._handle_frame,
                self._hello,
                public_key,
            )
            self.links[name] = Link(self._credentials, name, address, *arguments)


class CoordinatorLinks(LinkSet):
    """A link to every coordinator, so that a failover needs no handshake.

    Only the frames of the leader, the sender of the offer with the highest term, are passed on,
    under the name LEADER, and those of pass_types from any coordinator. A term counts only
    while its connection lasts, because a restored cluster has lower terms.
    """

    def __init__(
        self,
        credentials: Credentials,
        hello: Hello,
        handle_frame: FrameHandler,
        pass_types: tuple[type[Message], ...],
        trust: CoordinatorTrust | None = None,
    ) -> None:
        hello = replace(hello, release=hello.release or VERSION, process_id=secrets.token_bytes(8))
        self._trust = trust
        self._handle_frame = handle_frame
        self._pass_types = pass_types
        self.leader: Link | None = None
        self._term = 0
        self._leader_connections: list[Connection] = []  # On which _term was announced.
        self._denylists: dict[str, Denylist] = {}  # The latest one of each coordinator.
        self._refusals: dict[str, str] = {}  # The last logged reason of each follower.
        self._dismissing_names: set[str] = set()  # Their last frame was a dismissal.
        self._positions: dict[str, SignedPosition] = {}  # The latest one of each coordinator.
        self._is_leader_deposed = False
        self.links = {
            address.name: Link(
                credentials,
                address.name,
                (address.host, address.node_port),
                CoordinatorOutput,
                COORDINATOR_LIMITS,
                self._check_trust,
                hello,
            )
            for address in credentials.cluster.coordinators
            if address.name != credentials.identity.name
        }

    @property
    def has_leader(self) -> bool:
        """Whether the last leader is still connected, and has not reported its term's end."""
        return self._is_leader_connected() and not self._is_leader_deposed

    def send_frame(self, name: str, message: Message, payload: Buffer = b"") -> None:
        if link := self.leader if name == LEADER else self.links.get(name):
            link.send(message, payload)

    def close(self) -> None:
        for link in self.links.values():
            link.close()

    def _check_trust(self, name: str, message: Message, payload: Buffer) -> None:
        if self._trust is None:
            self._filter_frame(name, message, payload)
            return
        for connection in self.links[name].list_connections():
            for frame in self._trust.filter_frame(connection, message, payload):
                self._filter_frame(*frame)

    def _filter_frame(self, name: str, message: Message, payload: Buffer) -> None:
        link = self.links[name]
        if isinstance(message, Dismissal):
            self._dismissing_names.add(name)
            if message.needs_majority and 2 * len(self._dismissing_names) <= len(self.links):
                return  # The leader repeats it on the next connection.
        else:
            self._dismissing_names.discard(name)
        if isinstance(message, JobOffer | Dismissal) and self._is_current_term(message.term):
            self.leader, self._term = link, message.term
            self._leader_connections, self._is_leader_deposed = link.list_connections(), False
            if denylist := self._denylists.get(name):
                self._handle_frame(LEADER, denylist, b"")
        elif isinstance(message, Dismissal):
            if self._refusals.get(name) != message.reason:
                logger.warning("%s does not lead, and refuses this node: %s", name, message.reason)
            self._refusals[name] = message.reason
            return
        elif isinstance(message, Denylist):
            self._denylists[name] = message
        elif isinstance(message, Heartbeat):
            self._handle_heartbeat(link, message)
        if link is self.leader or isinstance(message, self._pass_types):
            self._handle_frame(LEADER if link is self.leader else name, message, payload)

    def _handle_heartbeat(self, sender: Link, heartbeat: Heartbeat) -> None:
        if sender is self.leader:
            self._is_leader_deposed = heartbeat.is_follower
        if heartbeat.position:
            self._positions[sender.name] = heartbeat.position
            for link in self.links.values():
                link.hello = replace(link.hello, positions=tuple(self._positions.values()))

    def _is_current_term(self, term: int) -> bool:
        return term > 0 and (term >= self._term or not self._is_leader_connected())

    def _is_leader_connected(self) -> bool:
        return any(not connection.is_closed for connection in self._leader_connections)
