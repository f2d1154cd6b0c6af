"""The relay process: connections around protocol.relay."""

import asyncio
import random
import time
from collections.abc import Callable, Iterable, Sequence
from functools import lru_cache

from msgspec.structs import replace

from gradcode.common.hashing import Buffer
from gradcode.common.parallel import get_core_count
from gradcode.errors import GradcodeError
from gradcode.nodes.allowances import Allowances
from gradcode.nodes.coordinator_trust import CoordinatorTrust
from gradcode.nodes.joining import JoiningMeter
from gradcode.nodes.links import CoordinatorLinks, RelayLinks, cancel_frames, charge_frame
from gradcode.nodes.probe import RELEASE_DIGEST
from gradcode.nodes.runtime import Network, NodeEnvironment
from gradcode.pki.credentials import Credentials, Identity
from gradcode.protocol.channels import RelayInput
from gradcode.protocol.messages import (
    BUDGETED_JOB_COUNT,
    HOSTED_RELAY_SUFFIX,
    PROTOCOL_VERSION,
    Blob,
    BlobRequest,
    CopyRequest,
    Denylist,
    Dismissal,
    Hello,
    JobOffer,
    Message,
    Part,
    RelayAddress,
    RelayOrder,
    ReplacedKeys,
    SumOrder,
    Term,
    UpdateOffer,
    UpdateSlice,
)
from gradcode.protocol.relay.blobs import EXPIRY_SECONDS, BlobServer
from gradcode.protocol.relay.budget import RelayBudget
from gradcode.protocol.relay.core import RelayCore
from gradcode.schema.job import JobSpec
from gradcode.transport.connection import AccessControl, Connection, FrameLimits, listen

CLIENT_LIMITS = FrameLimits(32 << 10, max_payload_size=16 << 20, max_frames_per_second=2000)
MAX_CLIENT_QUEUE_BYTES = 256 << 20
MAX_DECODER_THREADS = 4
MAX_NEW_CONNECTIONS = 2  # For each identity: those of a worker and of its hosted relay.


class Relay(Network):
    def __init__(
        self,
        credentials: Credentials,
        *,
        listen_host: str = "0.0.0.0",
        port: int = 0,
        advertise_host: str | None = None,
    ) -> None:
        self.credentials = credentials
        self._listen_address = (listen_host, port)
        self._advertise_host = advertise_host or ""
        self._core: RelayCore | None = None
        # By job_id: neither a new leader nor a resume renews a budget.
        self._get_budget = lru_cache(BUDGETED_JOB_COUNT)(lambda job_id: RelayBudget())
        self._clients: dict[str, Connection] = {}  # Workers, and the relays whose root this is.
        self._new_connections: dict[str, list[Connection]] = {}  # Without a Hello so far.
        self._denied_names: frozenset[str] = frozenset()
        self._key_generations: dict[str, int] = {}
        self._access = AccessControl(self._is_denied)
        self._allowances = Allowances()
        self._joining_meter = JoiningMeter(self.send_frame)

    def create_core(self, spec: JobSpec) -> RelayCore:
        return RelayCore(self.environment, spec, self.list_workers)

    async def run(self) -> None:
        credentials, thread_count = self.credentials, min(get_core_count(), MAX_DECODER_THREADS)
        self.environment = NodeEnvironment(credentials, self, {"coding": thread_count})
        coordinators = [address.name for address in credentials.cluster.coordinators]
        self._blobs = BlobServer(
            self.environment, coordinators, self._select_worker, self._send_blob
        )
        listener = await listen(
            credentials, *self._listen_address, RelayInput, self, CLIENT_LIMITS, self._access
        )
        hello = Hello(PROTOCOL_VERSION, self._advertise_host, listener.port, RELEASE_DIGEST)
        self._roots = RelayLinks(credentials, hello, self._handle_root_frame)
        pass_types = (UpdateSlice, UpdateOffer, CopyRequest, Blob, ReplacedKeys)
        self._coordinators = CoordinatorLinks(
            credentials,
            hello,
            self._handle_coordinator_frame,
            pass_types,
            trust=CoordinatorTrust(credentials),
        )
        try:
            while not self.environment.failure.done():
                await asyncio.wait([self.environment.failure], timeout=EXPIRY_SECONDS)
                self._blobs.expire_downloads()
                self._allowances.remove_idle_names(time.monotonic())
            await self.environment.failure
        finally:
            listener.close()
            self._coordinators.close()
            self._roots.connect_relays(())
            for connection in list(self._clients.values()):
                connection.close()
            self.environment.close()

    def list_workers(self, sites: tuple[str, ...]) -> Iterable[str]:
        peers = (connection.peer for connection in self._clients.values())
        return [peer.name for peer in peers if peer.site in sites and peer.role == "worker"]

    def send_frame(self, name: str, message: Message, payload: Buffer) -> None:
        if isinstance(message, Term) and (link := self._roots.links.get(name)):
            link.send(message, payload)
        elif connection := self._clients.get(name):
            role = connection.peer.role
            self._allowances.record_sent_frame(name, role, message, time.monotonic())
            connection.send(message, payload, message)
        else:
            self._coordinators.send_frame(name, message, payload)

    def cancel_frames(self, is_obsolete: Callable[[Message], bool]) -> None:
        cancel_frames(self._clients.values(), is_obsolete)
        self._coordinators.cancel_frames(is_obsolete)
        self._roots.cancel_frames(is_obsolete)

    def connect_relays(self, addresses: Sequence[RelayAddress]) -> None:
        self._roots.connect_relays(addresses, keeps_others=True)

    def handle_open(self, connection: Connection) -> None:
        peer = connection.peer
        if peer.role not in ("worker", "relay"):
            connection.close()
            return
        connection.max_queued_bytes = MAX_CLIENT_QUEUE_BYTES
        connections = self._new_connections.setdefault(peer.name, [])
        connections.append(connection)
        if len(connections) > MAX_NEW_CONNECTIONS:
            connections.pop(0).close()

    def handle_close(self, connection: Connection) -> None:
        self._remove_new_connection(connection)
        if self._clients.get(connection.peer.name) is connection:
            del self._clients[connection.peer.name]

    def handle_frame(
        self, connection: Connection, message: RelayInput, payload: Buffer, wire_size: int
    ) -> None:
        peer = connection.peer
        charge_frame(self._allowances, connection, message, len(payload), wire_size)
        if self._clients.get(peer.name) is not connection:
            if isinstance(message, Hello) and self._remove_new_connection(connection):
                self._add_client(connection, is_relay=message.port != 0)
        elif isinstance(message, Hello) or isinstance(message, Term) != (peer.role == "relay"):
            connection.close(f"a {peer.role} may not send {type(message).__name__}")
        elif isinstance(message, BlobRequest):
            self._blobs.handle_request(peer.name, message)
        elif isinstance(message, Blob):
            self._blobs.handle_blob(message, payload, is_from_worker=True)
        elif self._core and isinstance(message, Part | Term):
            self._core.handle_frame(peer.name, message, payload)

    def _is_denied(self, peer: Identity) -> bool:
        is_replaced = peer.key_generation < self._key_generations.get(peer.name, 0)
        return is_replaced or peer.name in self._denied_names

    def _remove_new_connection(self, connection: Connection) -> bool:
        connections = self._new_connections.get(connection.peer.name, [])
        if is_new := connection in connections:
            connections.remove(connection)
            if not connections:
                del self._new_connections[connection.peer.name]
        return is_new

    def _add_client(self, connection: Connection, is_relay: bool) -> None:
        if is_relay and connection.peer.role == "worker":
            name = connection.peer.name + HOSTED_RELAY_SUFFIX
            connection.peer = replace(connection.peer, name=name, role="relay")
        if previous := self._clients.get(connection.peer.name):
            previous.close()
        self._clients[connection.peer.name] = connection

    def _select_worker(self, requester: str) -> str | None:
        """Prefer the worker on this machine."""
        names = [n for n in (self._core.public_keys if self._core else ()) if n in self._clients]
        names = [name for name in names if name != requester]
        if (own_name := self.credentials.identity.name) in names:
            return own_name
        return random.SystemRandom().choice(names) if names else None

    def _send_blob(self, worker: str, header: Blob, data: Buffer, is_joining: bool) -> None:
        if not self._coordinators.has_leader:  # It would not learn of the worker's revocation.
            header, data = Blob(header.digest, found=False), b""
        if is_joining and worker in self._clients:
            self._joining_meter.record_blob(header, data)
        if self._core:
            self._core.send_blob(worker, header, data, is_joining)
        else:
            self.send_frame(worker, header, data)

    def _handle_root_frame(self, name: str, message: Message, payload: Buffer) -> None:
        if self._core and isinstance(message, UpdateSlice):
            self._core.forwarded_slices.handle_root_slice(payload)

    def _handle_coordinator_frame(self, name: str, message: Message, payload: Buffer) -> None:
        match message:
            case _ if self._core and isinstance(message, RelayOrder):
                if isinstance(message, SumOrder):
                    self._allowances.add_step(message.step_id, self._core.spec)
                self._core.handle_order(message)
            case UpdateSlice() if self._core:
                self._core.push_update(message, payload)
                self._blobs.add_update_slice(payload)
            case CopyRequest() if self._core:
                self._core.send_copy(name, message)
            case UpdateOffer() if self._core:
                self._core.forwarded_slices.handle_offer(name, message)
            case Blob():
                if self._core:
                    self._core.forwarded_slices.handle_coordinator_blob(message, payload)
                self._blobs.handle_blob(message, payload, is_from_worker=False)
            case JobOffer():
                self._core = self.create_core(message.spec) if message.spec else None
                if self._core:
                    self._core.budget = self._get_budget(self._core.spec.job_id)
                else:
                    self._roots.connect_relays(())
            case Denylist():
                self._denied_names = frozenset(message.names)
                self._access.enforce_denials()
            case ReplacedKeys():
                for key, generation in message.generations.items():
                    self._key_generations[key] = max(generation, self._key_generations.get(key, 0))
                self._access.enforce_denials()
            case Dismissal():
                self.environment.fail(GradcodeError(f"this relay is {message.reason}"))
