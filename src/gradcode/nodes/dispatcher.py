"""A dispatcher process: a child of a coordinator, which passes it the nodes' connections."""

import asyncio
import socket
import sys
from functools import partial
from pathlib import Path

from gradcode.common.hashing import Buffer
from gradcode.monitoring.logs import configure_logging
from gradcode.nodes.fork_server import exit_with_parent
from gradcode.nodes.links import HEARTBEAT_SECONDS, MAX_SILENT_HEARTBEATS, CoordinatorLinks
from gradcode.nodes.probe import RELEASE_DIGEST
from gradcode.nodes.runtime import NodeEnvironment, run_node, wait_for_tick
from gradcode.pki.credentials import Credentials
from gradcode.protocol.channels import DispatcherClientInput
from gradcode.protocol.dispatch_messages import DispatchOrder, Ping
from gradcode.protocol.group.service import DispatcherService
from gradcode.protocol.messages import (
    DISPATCHER_INFIX,
    HOSTED_RELAY_SUFFIX,
    LEADER,
    PROTOCOL_VERSION,
    Heartbeat,
    Hello,
    JobOffer,
    Message,
    Receipt,
)
from gradcode.transport.connection import Connection, FrameLimits, accept_from

CLIENT_LIMITS = FrameLimits(256 << 10, max_payload_size=16 << 20, max_frames_per_second=2000)
MAX_CLIENT_QUEUE_BYTES = 16 << 20
CHECKS_PER_HEARTBEAT = 4
SILENT_CHECK_COUNT = 7  # A client is silent after this many checks without a frame.


class DispatcherNode:
    def __init__(self, credentials: Credentials, index: int, channel: socket.socket) -> None:
        self._credentials, self._index, self._channel = credentials, index, channel
        self._connections: dict[str, Connection] = {}
        self._clients: dict[Connection, tuple[str, bool]] = {}  # The name, and if it is a relay's.
        self._new_connections: dict[str, list[Connection]] = {}  # Those without a Hello so far.
        self._silent_checks: dict[Connection, int] = {}

    async def run(self) -> None:
        environment = self._environment = NodeEnvironment(self._credentials, self._send_frame, {})
        self._service = DispatcherService(environment)
        hello = Hello(PROTOCOL_VERSION, release=RELEASE_DIGEST, dispatcher_index=self._index)
        self._coordinators = CoordinatorLinks(self._credentials, hello, self._handle_order, ())
        accept_from(self._credentials, self._channel, DispatcherClientInput, self, CLIENT_LIMITS)
        watcher = asyncio.create_task(self._watch_clients())
        while not (environment.failure.done() or watcher.done()):
            await wait_for_tick(self._service.tick_seconds)
            self._service.handle_tick()
        await (watcher if watcher.done() else environment.failure)

    async def _watch_clients(self) -> None:
        """Counting, unlike a clock, does not blame the clients for this process's own pause."""
        while True:
            await asyncio.sleep(HEARTBEAT_SECONDS / CHECKS_PER_HEARTBEAT)
            counts = {client: self._silent_checks.get(client, 0) + 1 for client in self._clients}
            self._silent_checks = counts
            silent = [client for client, count in counts.items() if count >= SILENT_CHECK_COUNT]
            self._service.set_silent_names(frozenset(self._clients[c][0] for c in silent))
            for client in silent:
                if counts[client] > MAX_SILENT_HEARTBEATS * CHECKS_PER_HEARTBEAT:
                    client.close()

    def handle_open(self, connection: Connection) -> None:
        connection.max_queued_bytes = MAX_CLIENT_QUEUE_BYTES
        # One for a worker and one for its relay.
        connections = self._new_connections.setdefault(connection.peer.name, [])
        connections.append(connection)
        if len(connections) > 2 and (oldest := connections.pop(0)) not in self._clients:
            oldest.close()

    def handle_close(self, connection: Connection) -> None:
        name, _ = self._clients.pop(connection, ("", False))
        if self._connections.get(name) is connection:
            del self._connections[name]
            self._environment.run_event(partial(self._service.handle_detach, name))

    def handle_frame(
        self,
        connection: Connection,
        message: DispatcherClientInput,
        payload: Buffer,
        wire_size: int,
    ) -> None:
        client = self._clients.get(connection)
        self._silent_checks.pop(connection, None)
        if isinstance(message, Heartbeat):
            connection.send(message)
        elif isinstance(message, Hello):
            if client is None:
                self._attach_client(connection, message)
        elif client and isinstance(message, Receipt) == client[1]:
            self._service.handle_message(client[0], message, payload, wire_size)

    def _attach_client(self, connection: Connection, hello: Hello) -> None:
        peer = connection.peer
        is_hosted_relay = peer.role == "worker" and hello.port != 0
        name = peer.name + HOSTED_RELAY_SUFFIX * is_hosted_relay
        if previous := self._connections.get(name):
            previous.close()
        self._connections[name] = connection
        self._clients[connection] = (name, is_hosted_relay or peer.role == "relay")
        self._environment.run_event(partial(self._service.handle_attach, name))

    def _handle_order(self, name: str, message: Message, payload: Buffer) -> None:
        if isinstance(message, JobOffer | Ping | DispatchOrder):
            self._environment.run_event(partial(self._service.handle_leader_message, message))

    def _send_frame(self, name: str, message: Message, payload: Buffer) -> None:
        if name == LEADER:
            self._coordinators.send_to_leader(message, payload)
        elif connection := self._connections.get(name):
            connection.send(message, payload)


def main() -> None:
    index, descriptor, parent_pid = map(int, sys.argv[2:])
    exit_with_parent(parent_pid)
    credentials = Credentials.load(Path(sys.argv[1]))
    configure_logging(f"{credentials.identity.name}{DISPATCHER_INFIX}{index}")
    run_node(DispatcherNode(credentials, index, socket.socket(fileno=descriptor)))


if __name__ == "__main__":
    main()
