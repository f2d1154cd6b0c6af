"""What gradcode.nodes does around each state machine, on simulated connections and storage."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import TYPE_CHECKING, cast

from gradcode.common.hashing import Buffer
from gradcode.pki.credentials import Identity
from gradcode.protocol.dispatch_messages import DispatcherReport
from gradcode.protocol.environment import Executor
from gradcode.protocol.group.service import DispatcherService
from gradcode.protocol.leader.adjudicator import decode_disputes
from gradcode.protocol.leader.control import ControlWriter
from gradcode.protocol.leader.core import JobStart, LeaderCore
from gradcode.protocol.leader.events import EventLog
from gradcode.protocol.messages import (
    LEADER,
    Dismissal,
    DispatcherDirectory,
    DispatcherInput,
    JobOffer,
    Message,
    Part,
    Probe,
    RelayAddress,
    RelayDirectory,
    RelayOrder,
    SliceSum,
    UpdateManifest,
    WorkerOrder,
)
from gradcode.protocol.relay.core import RelayCore
from gradcode.schema.job import JobSpec
from gradcode.schema.records import ControlState, VersionRecord
from gradcode.schema.task import Task
from gradcode.testing.effects import Channel
from gradcode.training.chain import Checkpoint
from gradcode.transport.frames import get_wire_size
from simulation.mutation import mutate_frame
from simulation.processes import Connection, Process
from simulation.task import ScriptedTask

if TYPE_CHECKING:
    from simulation.cluster import Simulation

RECEIPT_DELAY_SECONDS = 0.005
RECONNECT_SECONDS = 0.5
# Returns whether a faulty node's frame is withheld.
FrameFilter = Callable[[Message], bool]


@dataclass
class Storage:
    """What survives a leader."""

    control: ControlState
    checkpoint: Checkpoint
    notes: dict[str, bytes] = field(default_factory=dict)


class LeaderProcess(Process):
    audit_thread_count = 4

    def __init__(self, simulation: "Simulation", identity: Identity, term: int) -> None:
        super().__init__(simulation, identity)
        self.sessions: dict[str, Connection] = {}
        storage = self._storage = simulation.storage
        self.control = ControlWriter(self, storage.control)
        self.events = EventLog(self.get_time)
        disputes = decode_disputes(storage.notes)
        start = JobStart(
            simulation.job, storage.checkpoint, simulation.probe_scales, disputes, term > 1
        )
        self.core = LeaderCore(self, term, self.control, self.events, start)
        simulation.history.observe_reports(self.core.pipeline)
        self.start_ticks(self.core)

    def get_unix_time(self) -> float:
        return self.clock.now

    def take_traffic(self) -> tuple[int, int]:
        return 0, 0

    def is_parallel(self, executor: Executor) -> bool:
        return executor in ("coding", "check", "audit", "optimizer")

    def send(self, name: str, message: Message, payload: Buffer = b"") -> None:
        if connection := self.sessions.get(name):
            connection.send(self, message, payload)

    def count_held_states(self) -> int:
        return 0

    def publish_chunk(self, parent_id, index, chunk, relay_names) -> None:
        """Downloads are simulated by their duration alone."""

    def stage_payload(self, buffers) -> None:
        """Writes are simulated by their duration alone."""

    def load_weights(self, version, weights_id, callback) -> None:
        saved_ids = [self.simulation.initial.weights_id]
        saved_ids += [commit.record.weights_id for commit in self.simulation.history.commits]
        weights = self.simulation.weights[weights_id] if saved_ids[version] == weights_id else None
        self.call_later(self.simulation.schedule.write_seconds, partial(callback, weights))

    def publish_update(self, weights_id: str, update: UpdateManifest, chunks: list[Buffer]) -> None:
        weights = self.simulation.weights
        if weights_id not in weights:
            numerics = self.simulation.job.numerics
            weights[weights_id] = numerics.apply_update(weights[update.parent_id], chunks)

    def save_version(
        self,
        record: VersionRecord,
        payload: list[memoryview],
        checkpoint: Checkpoint,
        callback: Callable[[], None],
    ) -> None:
        commit = self.simulation.history.record_commit(record, b"".join(payload))

        def append_version() -> None:
            self._storage.checkpoint = checkpoint
            self.simulation.weights.setdefault(checkpoint.weights_id, checkpoint.state.weights)
            self.simulation.history.commits.append(commit)

        self._write(append_version, callback)
        self.simulation.reach_phase("save", record.version)

    def save_control(
        self, state: ControlState, blobs: list[bytes], callback: Callable[[], None]
    ) -> None:
        self._write(partial(setattr, self._storage, "control", state), callback)

    def save_note(self, key: str, value: bytes, callback: Callable[[], None]) -> None:
        self._write(partial(self._storage.notes.update, {key: value}), callback)

    def accept_connection(self, connection: Connection) -> None:
        identity = connection.client.identity
        if previous := self.sessions.get(identity.name):
            self.close_connection(previous)
        if not connection.is_closed:
            self.sessions[identity.name] = connection
            address = RelayAddress(identity.name, identity.host, 1)
            if identity.role == "coordinator":
                self.core.handle_dispatcher_join(identity.name, identity.site)
            else:
                self.core.handle_join(identity, address if identity.role == "relay" else None)

    def close_connection(self, connection: Connection) -> None:
        connection.is_closed = True
        if self.sessions.get(connection.client.name) is connection:
            del self.sessions[connection.client.name]
            self.core.handle_leave(connection.client.name)

    def handle_frame(self, sender: Process, message: Message, payload: Buffer) -> None:
        if isinstance(message, DispatcherReport):
            self.core.handle_dispatcher_message(sender.name, message)
        else:
            wire_size = get_wire_size(message, len(payload))
            self.core.handle_message(sender.name, message, payload, wire_size)

    def _write(self, apply: Callable[[], None], callback: Callable[[], None]) -> None:
        """A crash may come before the write, or between the write and its callback."""
        schedule = self.simulation.schedule
        seconds = schedule.write_seconds * (1 + schedule.jitter * self.random.random())
        self.call_later(seconds / 2, apply)
        self.call_later(seconds, callback)


class ClientProcess(Process):
    """A worker, a relay or a dispatcher."""

    def __init__(self, simulation: "Simulation", identity: Identity) -> None:
        super().__init__(simulation, identity)
        self.connection: Connection | None = None
        self.dispatcher_connections: dict[str, Connection | None] = {}
        self.relay_connections: dict[str, Connection] = {}
        self.filters: list[FrameFilter] = []
        self.mutation_rate = 0.0  # The probability of one more mutated copy before a frame.

    @property
    def is_connected(self) -> bool:
        return self.connection is not None and not self.connection.is_closed

    def connect(self) -> None:
        leader = self.simulation.leader
        if leader.is_alive and not self.is_connected:
            self.connection = Connection(self, leader)
            latency = self.simulation.schedule.latency_seconds * (1 + self.random.random())
            leader.call_later(latency, partial(leader.accept_connection, self.connection))

    def disconnect(self, detection_seconds: float) -> None:
        """Drop the connection to the leader, which notices after detection_seconds."""
        if connection := self.connection:
            connection.is_closed = True
            leader = cast(LeaderProcess, connection.server)
            leader.call_later(detection_seconds, partial(leader.close_connection, connection))

    def disconnect_later(self, seconds: float) -> None:
        """Drop the connection after seconds, and reconnect as soon as the process runs."""

        def close_connection() -> None:
            self.disconnect(0)
            self.run_event(self.connect)

        self.clock.call_later(seconds, close_connection)

    def find_connection(self, name: str) -> Connection | None:
        return self.connection if name == LEADER else self.dispatcher_connections.get(name)

    def connect_relay(self, name: str) -> Connection:
        connection, relay = self.relay_connections.get(name), self.simulation.clients[name]
        if connection is None or connection.is_closed or connection.server is not relay:
            connection = self.relay_connections[name] = Connection(self, relay)
        return connection

    def set_dispatchers(self, names) -> None:
        if not self.dispatcher_connections and names:
            self.call_later(0, self._connect_dispatchers)
        self.dispatcher_connections |= {n: self.dispatcher_connections.get(n) for n in names}

    def _connect_dispatchers(self) -> None:
        for name, connection in self.dispatcher_connections.items():
            server = self.simulation.clients[name]
            if (connection is None or connection.is_closed) and server.is_alive:
                connection = self.dispatcher_connections[name] = Connection(self, server)
                server.run_event(partial(server.accept_connection, connection))
        self.call_later(RECONNECT_SECONDS, self._connect_dispatchers)

    def send(self, name: str, message: Message, payload: Buffer = b"") -> None:
        connection = self.find_connection(name)
        is_withheld = any(is_match(message) for is_match in self.filters)
        if connection and not connection.is_closed and not is_withheld:
            while self.mutation_rate and self.random.random() < self.mutation_rate:
                connection.send(self, *mutate_frame(message, payload, self.random, self))
            connection.send(self, message, payload)


class WorkerProcess(ClientProcess):
    """Also implements effects.WorkerEffects."""

    def __init__(self, simulation: "Simulation", identity: Identity) -> None:
        super().__init__(simulation, identity)
        self.channel: Channel = simulation.channel
        self.core = simulation.create_worker_core(self)
        self._directories: tuple[tuple[RelayAddress, ...], ...] = ((), ())
        self._is_downloading = False

    def sleep(self, seconds: float) -> None:
        self.pause()
        self.clock.call_later(seconds, self.resume)

    def reconnect(self) -> None:
        """The frames in flight arrive first."""
        self.disconnect_later(2 * self.simulation.schedule.latency_seconds)

    def create_task(self, spec: JobSpec) -> Task:
        return ScriptedTask(spec, self.simulation.schedule.amplitudes)

    def find_connection(self, name: str) -> Connection | None:
        if not any(relay.name == name for relays in self._directories for relay in relays):
            return super().find_connection(name)
        return self.connect_relay(name)

    def handle_frame(self, sender: Process, message: Message, payload: Buffer) -> None:
        match message:
            case _ if isinstance(message, WorkerOrder):
                self.core.handle_message(message)
                self._download_weights()
            case DispatcherDirectory():
                self.set_dispatchers(message.names)
            case RelayDirectory():
                self._directories = (self._directories[1], message.relays)
            case JobOffer():
                simulation = self.simulation
                seconds = simulation.schedule.shard_seconds
                self.send(LEADER, Probe(simulation.spec.job_id, "probe", seconds, "simulated"))
            case Dismissal():
                self.simulation.crash_client(self, 0)

    def _download_weights(self) -> None:
        plan = next(iter(self.core.list_plans_without_weights()), None)
        if plan is None or self._is_downloading:
            return
        self._is_downloading = True

        def finish_download() -> None:
            self._is_downloading = False
            if self.is_connected:
                self.core.handle_weights(plan.parent_id, self.simulation.weights[plan.parent_id])
                self._download_weights()

        self.call_later(self.draw_download_seconds(), finish_download)

    def draw_download_seconds(self) -> float:
        schedule = self.simulation.schedule
        seconds = schedule.download_seconds * (1 + schedule.jitter * self.random.random())
        return seconds * self.compute_factor


class RelayProcess(ClientProcess):
    def __init__(self, simulation: "Simulation", identity: Identity) -> None:
        super().__init__(simulation, identity)
        self.core: RelayCore | None = None
        self._is_receipt_scheduled = False

    def is_parallel(self, executor: Executor) -> bool:
        return True

    def find_connection(self, name: str) -> Connection | None:
        is_relay = isinstance(self.simulation.clients.get(name), RelayProcess)
        return self.connect_relay(name) if is_relay else super().find_connection(name)

    def handle_frame(self, sender: Process, message: Message, payload: Buffer) -> None:
        allowed_type = {"worker": Part, "relay": SliceSum}.get(sender.identity.role, Message)
        if not isinstance(message, allowed_type):
            return
        match message:
            case JobOffer():
                previous, self.core = self.core, self.simulation.create_relay_core(self)
                self.core.resend_traces(previous)
                self.core.request_receipts = self._schedule_receipts
            case DispatcherDirectory():
                self.set_dispatchers(message.names)
            case Dismissal():
                self.simulation.crash_client(self, 0)
            case SliceSum() if self.core:
                self.core.merger.handle_input(sender.identity, message, payload)
            case Part() if self.core:
                self.core.handle_part(sender.identity, message, payload)
            case _ if self.core and isinstance(message, RelayOrder):
                self.core.handle_message(message)

    def _schedule_receipts(self) -> None:
        if not self._is_receipt_scheduled:
            self._is_receipt_scheduled = True
            self.call_later(RECEIPT_DELAY_SECONDS, self._send_receipts)

    def _send_receipts(self) -> None:
        self._is_receipt_scheduled = False
        if self.core:
            self.core.send_receipts()


class DispatcherProcess(ClientProcess):
    def __init__(self, simulation: "Simulation", identity: Identity) -> None:
        super().__init__(simulation, identity)
        self.service = DispatcherService(self)
        self.sessions: dict[str, Connection] = {}
        self.start_ticks(self.service)

    def accept_connection(self, connection: Connection) -> None:
        if previous := self.sessions.get(connection.client.name):
            previous.is_closed = True
        self.sessions[connection.client.name] = connection
        self.service.handle_attach(connection.client.name)

    def close_connection(self, connection: Connection) -> None:
        if self.sessions.get(connection.client.name) is connection:
            del self.sessions[connection.client.name]
            self.service.handle_detach(connection.client.name)

    def find_connection(self, name: str) -> Connection | None:
        return self.connection if name == LEADER else self.sessions.get(name)

    def handle_frame(self, sender: Process, message: Message, payload: Buffer) -> None:
        if sender.identity.role == "coordinator":
            self.service.handle_leader_message(message)
        elif isinstance(message, DispatcherInput):
            wire_size = get_wire_size(message, len(payload))
            self.service.handle_message(sender.name, message, payload, wire_size)
