"""What gradcode.nodes does around a worker's and a relay's state machines."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import TYPE_CHECKING

from msgspec.structs import replace

from gradcode.common.hashing import Buffer
from gradcode.nodes.worker.node import DRAIN_SECONDS, TICK_SECONDS
from gradcode.pki.credentials import Identity
from gradcode.protocol.channels import RelayClientInput, RelayInput
from gradcode.protocol.messages import (
    HOSTED_RELAY_SUFFIX,
    LEADER,
    Blob,
    BlobRequest,
    CopyRequest,
    Dismissal,
    Drain,
    JobOffer,
    Message,
    Part,
    Probe,
    RelayAddress,
    RelayDirectory,
    RelayOrder,
    SyncReply,
    Term,
    UpdateOffer,
    UpdateSlice,
    WorkerOrder,
)
from gradcode.protocol.relay.blobs import EXPIRY_SECONDS, BlobServer
from gradcode.protocol.relay.core import RelayCore
from gradcode.protocol.worker.fetcher import Fetcher
from gradcode.schema.job import JobSpec
from gradcode.schema.task import Task
from gradcode.testing.effects import Channel
from simulation.coordinator import COORDINATOR_NAMES
from simulation.mutation import mutate_frame
from simulation.processes import Connection, Process
from simulation.task import ScriptedTask

if TYPE_CHECKING:
    from simulation.cluster import Simulation

CANCELLATION_FRACTION = 0.125  # Of a shard's duration: the distance of its cancellation points.
# Returns whether a faulty node's frame is withheld.
FrameFilter = Callable[[Message], bool]


class ClientProcess(Process):
    """A worker or a relay. It has a link to every coordinator."""

    pass_types: tuple[type[Message], ...] = (Dismissal,)  # Accepted from any coordinator.

    def __init__(self, simulation: "Simulation", identity: Identity) -> None:
        super().__init__(simulation, identity)
        self.filters: list[FrameFilter] = []
        self.mutation_rate = 0.0  # The probability of one more mutated copy before a frame.
        self.obeys_dismissal = True
        self._leader_name, self._term = "", 0
        for name in COORDINATOR_NAMES:
            self.add_link(name)

    def find_connection(self, name: str, message: Message) -> Connection | None:
        return self.find_link_connection(name or self._leader_name)

    def send(self, name: str, message: Message, payload: Buffer = b"") -> None:
        connection = self.find_connection(name, message)
        if connection and not any(is_match(message) for is_match in self.filters):
            while self.mutation_rate and self.random.random() < self.mutation_rate:
                connection.send(self, *mutate_frame(message, payload, self.random, self))
            connection.send(self, message, payload)

    def handle_frame(self, connection: Connection, message: Message, payload: Buffer) -> None:
        name = connection.get_peer(self).name
        if name not in COORDINATOR_NAMES:
            self.handle_peer_frame(connection, message, payload)
            return
        leader_connection = self.find_link_connection(self._leader_name)
        if isinstance(message, JobOffer) and (message.term >= self._term or not leader_connection):
            self._leader_name, self._term = name, message.term
        if isinstance(message, Dismissal):
            if self.obeys_dismissal:
                self.simulation.crash_client(self, 0)
        elif name == self._leader_name or isinstance(message, self.pass_types):
            self.handle_message(LEADER if name == self._leader_name else name, message, payload)

    def handle_peer_frame(self, connection: Connection, message: Message, payload: Buffer) -> None:
        raise NotImplementedError

    def handle_message(self, name: str, message: Message, payload: Buffer) -> None:
        raise NotImplementedError


class WorkerProcess(ClientProcess):
    """Also implements effects.WorkerEffects."""

    def __init__(self, simulation: "Simulation", identity: Identity) -> None:
        super().__init__(simulation, identity)
        self.channel: Channel = simulation.channel
        self.fetcher = Fetcher(self, lambda *request: self.core.send_request(*request))
        self.core = simulation.create_worker_core(self)
        capacities, index = simulation.schedule.gradient_capacities, int(self.name.split("-")[-1])
        self.gradient_capacity = self.core.gradient_capacity = capacities[index % len(capacities)]
        self.reported_capacity = self.gradient_capacity
        initial = simulation.initial
        self.core.store.weights[initial.weights_id] = initial.state.weights.copy()
        self._is_tick_scheduled = False
        self._finish_gradient: Callable[[], None] | None = None

    def sleep(self, seconds: float) -> None:
        self.pause()
        self.clock.call_later(seconds, self.resume)

    def reconnect(self) -> None:
        """The frames in flight arrive first."""
        if connection := self.find_link_connection(self._leader_name):
            seconds = 2 * self.simulation.schedule.latency_seconds
            self.call_later(seconds, partial(connection.close, self))

    def create_task(self, spec: JobSpec) -> Task:
        return ScriptedTask(spec, self.simulation.schedule.amplitudes)

    def drain(self) -> None:
        self.send(LEADER, Drain())
        seconds = min(self.simulation.schedule.shard_seconds, DRAIN_SECONDS)
        self.call_later(seconds, partial(self.simulation.crash_client, self, 0))

    def count_gradients(self) -> int:
        steps = self.core.steps.values()
        return len({(id(step.results), shard) for step in steps for shard in step.results})

    def count_threads(self, executor) -> int:
        return 2

    def submit(self, executor, function, callback) -> None:
        if executor == "batch":
            return
        if executor != "gradient":
            super().submit(executor, function, callback)
            return
        is_full = self.count_gradients() >= self.gradient_capacity
        assert not (is_full and self.simulation._is_honest(self.name)), (
            f"{self.name} is out of memory"
        )
        for weights_id, weights in self.core.store.weights.items():
            if weights_id not in self.simulation.weights:  # The worker overwrites its vector.
                self.simulation.weights[weights_id] = weights.copy()

        def finish_gradient() -> None:
            if self._finish_gradient is finish_gradient:
                self._finish_gradient = None
                callback(function())

        self._finish_gradient = finish_gradient
        self.call_later(self.draw_task_seconds(executor), finish_gradient)

    def connect_relays(self, addresses: Sequence[RelayAddress]) -> None:
        names = [address.name for address in addresses]
        for name in [name for name in self.links if name not in (*names, *COORDINATOR_NAMES)]:
            self.remove_link(name)
        for name in names:
            self.add_link(name)

    def handle_peer_frame(self, connection: Connection, message: Message, payload: Buffer) -> None:
        if isinstance(message, RelayClientInput):
            self.handle_message(connection.server.name, message, payload)
        else:
            connection.close(self)

    def handle_message(self, name: str, message: Message, payload: Buffer) -> None:
        match message:
            case UpdateSlice():
                self.core.store.handle_push(name, payload)
            case _ if isinstance(message, WorkerOrder):
                self.core.handle_message(message)
                computation = self.core._computation
                if self._finish_gradient and computation.cancellation.is_set():
                    seconds = CANCELLATION_FRACTION * self.draw_task_seconds("gradient")
                    self.call_later(seconds * self.random.random(), self._finish_gradient)
            case Blob():
                self.fetcher.handle_blob(name, message, payload)
            case BlobRequest():
                self.core.serve_snapshot(name, message)
            case SyncReply():
                self.core.store.handle_sync_reply(message)
            case RelayDirectory():
                self.fetcher.relays = [relay.name for relay in message.relays]
                self.core.set_directory(message.relays)
            case JobOffer():
                self.fetcher.repeat_requests()
                seconds = self.simulation.schedule.shard_seconds
                fields = (self.simulation.spec.job_id, "probe", seconds, "simulated")
                weights_ids = self.core.store.list_known_ids()
                versions = self.core.list_spent_versions()
                probe = Probe(*fields, weights_ids=weights_ids, spent_versions=versions)
                probe = replace(probe, held_shards=self.core.list_held_shards())
                self.send(LEADER, replace(probe, gradient_capacity=self.reported_capacity))
        self._schedule_tick()

    def _schedule_tick(self) -> None:
        def run_tick() -> None:
            self._is_tick_scheduled = False
            self.core.store.handle_tick()
            self.fetcher.handle_tick()
            self._schedule_tick()

        if not self._is_tick_scheduled and (self.fetcher.is_busy or self.core.store.is_busy):
            self._is_tick_scheduled = True
            self.call_later(TICK_SECONDS, run_tick)


class RelayProcess(ClientProcess):
    pass_types = (Dismissal, UpdateSlice, UpdateOffer, CopyRequest, Blob)

    def __init__(self, simulation: "Simulation", identity: Identity) -> None:
        super().__init__(simulation, identity)
        self.core: RelayCore | None = None
        self.blobs = BlobServer(self, COORDINATOR_NAMES, self._select_worker, self._send_blob)
        self._expire_downloads()

    def list_workers(self, sites: tuple[str, ...]) -> list[str]:
        peers = (connection.client.identity for connection in self.sessions.values())
        return [peer.name for peer in peers if peer.site in sites and peer.role == "worker"]

    def connect_relays(self, addresses: Sequence[RelayAddress]) -> None:
        for address in addresses:
            self.add_link(address.name)

    def find_connection(self, name: str, message: Message) -> Connection | None:
        if name in self.sessions and not (isinstance(message, Term) and name in self.links):
            return self.sessions[name]
        return super().find_connection(name, message)

    def handle_peer_frame(self, connection: Connection, message: Message, payload: Buffer) -> None:
        peer = connection.client.identity
        if connection.client is self:
            if self.core and isinstance(message, UpdateSlice):
                self.core.forwarded_slices.handle_root_slice(payload)
            return
        if not isinstance(message, RelayInput) or isinstance(message, Term) != (
            peer.role == "relay"
        ):
            connection.close(self)
        elif isinstance(message, BlobRequest):
            self.blobs.handle_request(peer.name, message)
        elif isinstance(message, Blob):
            self.blobs.handle_blob(message, payload, is_from_worker=True)
        elif self.core and isinstance(message, Part | Term):
            self.core.handle_frame(peer.name, message, payload)

    def handle_message(self, name: str, message: Message, payload: Buffer) -> None:
        match message:
            case _ if self.core and isinstance(message, RelayOrder):
                self.core.handle_order(message)
            case UpdateSlice() if self.core:
                self.core.push_update(message, payload)
                self.blobs.add_update_slice(payload)
            case CopyRequest() if self.core:
                self.core.send_copy(name, message)
            case UpdateOffer() if self.core:
                self.core.forwarded_slices.handle_offer(name, message)
            case Blob():
                if self.core:
                    self.core.forwarded_slices.handle_coordinator_blob(message, payload)
                self.blobs.handle_blob(message, payload, is_from_worker=False)
            case JobOffer():
                previous, self.core = self.core, self.simulation.create_relay_core(self)
                if previous:
                    self.core.budget = previous.budget

    def _select_worker(self, requester: str) -> str | None:
        names = [n for n in (self.core.public_keys if self.core else ()) if n in self.sessions]
        names = sorted(name for name in names if name != requester)
        if (own_name := self.name.removesuffix(HOSTED_RELAY_SUFFIX)) in names:
            return own_name
        return self.random.choice(names) if names else None

    def _send_blob(self, worker: str, header: Blob, data: Buffer, is_joining: bool) -> None:
        if self.core:
            self.core.send_blob(worker, header, data, is_joining)
        else:
            self.send(worker, header, data)

    def _expire_downloads(self) -> None:
        self.blobs.expire_downloads()
        self.call_later(EXPIRY_SECONDS, self._expire_downloads)
