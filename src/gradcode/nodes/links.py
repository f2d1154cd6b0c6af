"""Outgoing connections that reconnect by themselves."""

import asyncio
import logging
import random
import time
from collections.abc import Callable, Sequence
from typing import Any

from gradcode.common.hashing import Buffer
from gradcode.pki.credentials import Credentials
from gradcode.protocol.channels import CoordinatorOutput, DispatcherOutput
from gradcode.protocol.messages import (
    DISPATCHER_INFIX,
    LEADER,
    DispatcherDirectory,
    Heartbeat,
    Hello,
    JobOffer,
    Message,
    RelayAddress,
)
from gradcode.transport.connection import Connection, FrameLimits, connect
from gradcode.transport.handshake import connect_socket, perform_handshake
from gradcode.transport.openssl import get_certificate_context

logger = logging.getLogger(__name__)
HEARTBEAT_SECONDS = 1.0
MAX_SILENT_HEARTBEATS = 10
CONNECT_TIMEOUT_SECONDS = 10.0
MIN_RETRY_SECONDS, MAX_RETRY_SECONDS = 0.05, 1.0
MAX_PENDING_FRAMES = 256
COORDINATOR_LIMITS = FrameLimits(max_header_size=16 << 20, max_frames_per_second=1e6)

FrameHandler = Callable[[str, Any, Buffer], None]


async def check_reachability(credentials: Credentials, relay: RelayAddress) -> None:
    """Raise OSError unless the holder of the relay's public key answers at its address."""
    async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
        tcp_socket = await connect_socket(relay.host, relay.port)
        context = get_certificate_context(credentials, is_pinned=True)
        session, _ = await perform_handshake(tcp_socket, context, relay.public_key)
    session.socket.close()


class Link:
    """With hello, the link sends it first and exchanges heartbeats.

    With public_key, the server is authenticated by that key and not by its name. A dispatcher is
    reached through its coordinator's port, and has its credentials.
    """

    def __init__(
        self,
        credentials: Credentials,
        name: str,
        address: tuple[str, int],
        message_type: Any,
        limits: FrameLimits,
        handle_frame: FrameHandler,
        hello: Hello | None = None,
        public_key: bytes = b"",
    ) -> None:
        self.name = name
        self.address = address
        self.public_key = public_key
        self.is_down = False  # The last connection or connection attempt has failed.
        self._handle_frame = handle_frame
        self._hello = hello
        self._connection: Connection | None = None
        self._pending: list[tuple[Message, Buffer]] = []  # Sent during the first handshake.
        self._silent_heartbeats = 0
        self._task = asyncio.create_task(self._maintain(credentials, message_type, limits))

    @property
    def is_connected(self) -> bool:
        return self._connection is not None

    @property
    def peer_site(self) -> str | None:
        """The site in the server's certificate, or None without a connection."""
        return self._connection.peer.site if self._connection else None

    def send(self, message: Message, payload: Buffer = b"") -> None:
        if self._connection is not None:
            self._connection.send(message, payload)
        elif not self.is_down and len(self._pending) < MAX_PENDING_FRAMES:
            self._pending.append((message, payload))

    def close(self) -> None:
        self._task.cancel()
        if self._connection is not None:
            self._connection.close()

    def handle_open(self, connection: Connection) -> None:
        self._connection, self.is_down, self._silent_heartbeats = connection, False, 0
        if self._hello:
            connection.send(self._hello)
        for frame in self._pending:
            connection.send(*frame)
        self._pending = []

    def handle_frame(self, connection: Connection, message: Any, payload: Buffer, _: int) -> None:
        self._silent_heartbeats = 0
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
            server_name, _, child_index = self.name.partition(DISPATCHER_INFIX)
            try:
                connection = await connect(
                    credentials,
                    *self.address,
                    self.public_key or server_name,
                    message_type,
                    self,
                    limits,
                    CONNECT_TIMEOUT_SECONDS,
                    int(child_index) if child_index else None,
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
        while not connection.is_closed:
            try:
                async with asyncio.timeout(HEARTBEAT_SECONDS if self._hello else None):
                    await connection.wait_closed()
            except TimeoutError:
                connection.send(Heartbeat())
                # Counting, unlike a clock, does not blame the peer for this process's own pause.
                self._silent_heartbeats += 1
                if self._silent_heartbeats > MAX_SILENT_HEARTBEATS:
                    connection.close()


class CoordinatorLinks:
    """A link to every coordinator, so that a failover needs no handshake.

    Only the frames of the leader, the sender of the offer with the highest term, are passed on,
    and those of pass_types from any coordinator.
    """

    def __init__(
        self,
        credentials: Credentials,
        hello: Hello,
        handle_frame: FrameHandler,
        pass_types: tuple[type[Message], ...],
    ) -> None:
        self._credentials, self._hello = credentials, hello
        self._handle_frame = handle_frame
        self._dispatchers: dict[str, Link] = {}
        self._pass_types = pass_types
        self.leader: Link | None = None
        self._term = 0
        self.links = {
            address.name: Link(
                credentials,
                address.name,
                (address.host, address.node_port),
                CoordinatorOutput,
                COORDINATOR_LIMITS,
                self._filter_frame,
                hello,
            )
            for address in credentials.cluster.coordinators
            if address.name != credentials.identity.name or hello.dispatcher_index is not None
        }

    def send_to_leader(self, message: Message, payload: Buffer = b"") -> None:
        if self.leader is not None:
            self.leader.send(message, payload)

    def send_frame(self, name: str, message: Message, payload: Buffer = b"") -> None:
        """Send to the leader or to a dispatcher."""
        if link := self.leader if name == LEADER else self._dispatchers.get(name):
            link.send(message, payload)

    def connect_dispatchers(self, names: Sequence[str]) -> None:
        """Add links to these dispatchers; one that is down tries again at once. () closes all.

        Other links stay open, since a new leader may already count on them.
        """
        for name, link in list(self._dispatchers.items()):
            if not names or link.is_down:
                self._dispatchers.pop(name).close()
        for name in set(names) - self._dispatchers.keys():
            address = self._credentials.cluster.get_coordinator(name.partition(DISPATCHER_INFIX)[0])
            self._dispatchers[name] = Link(
                self._credentials,
                name,
                (address.host, address.node_port),
                DispatcherOutput,
                COORDINATOR_LIMITS,
                self._handle_frame,
                self._hello,
            )

    def close(self) -> None:
        for link in (*self.links.values(), *self._dispatchers.values()):
            link.close()

    def _filter_frame(self, name: str, message: Message, payload: Buffer) -> None:
        link = self.links[name]
        if isinstance(message, JobOffer) and (
            message.term >= self._term or self.leader is None or not self.leader.is_connected
        ):
            self.leader, self._term = link, message.term
        if link is self.leader and isinstance(message, DispatcherDirectory):
            self.connect_dispatchers(message.names)
        elif link is self.leader and isinstance(message, JobOffer) and message.spec is None:
            self.connect_dispatchers(())
            self._handle_frame(name, message, payload)
        elif link is self.leader or isinstance(message, self._pass_types):
            self._handle_frame(name, message, payload)
