"""What gradcode.nodes.coordinator does around the leader's and an owner's state machines."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import TYPE_CHECKING

import numpy as np

from gradcode.common.hashing import Buffer
from gradcode.nodes.coordinator import follower, sessions, standby
from gradcode.pki.credentials import Identity
from gradcode.protocol.channels import PeerOutput, RelayOutput, WorkerOutput
from gradcode.protocol.environment import Executor
from gradcode.protocol.leader.control import ControlWriter
from gradcode.protocol.leader.core import JobStart, LeaderCore
from gradcode.protocol.leader.events import EventLog
from gradcode.protocol.messages import (
    LEADER,
    Blob,
    BlobRequest,
    CopyOffer,
    Message,
    OwnerOrder,
    RelayAddress,
    Term,
    Total,
)
from gradcode.protocol.owner.core import OwnerCore
from gradcode.schema.records import ControlState, VersionRecord
from gradcode.training.chain import Checkpoint
from simulation.processes import Connection, Process

if TYPE_CHECKING:
    from simulation.cluster import Simulation

COORDINATOR_NAMES = ("coordinator-0", "coordinator-1", "coordinator-2")
TYPES_BY_ROLE = {"worker": WorkerOutput, "relay": RelayOutput, "coordinator": PeerOutput}
SILENCE_CHECK_SECONDS = 0.25


@dataclass
class Storage:
    """What survives a leader."""

    control: ControlState
    checkpoints: list[Checkpoint]  # By version.
    notes: dict[str, bytes] = field(default_factory=dict)
    evidence: list[bytes] = field(default_factory=list)


class CoordinatorProcess(Process):
    """A follower, until start_term. It leads at most one term."""

    core: LeaderCore

    def __init__(self, simulation: "Simulation", identity: Identity) -> None:
        super().__init__(simulation, identity)
        self.term = 0
        self.audit_thread_count = simulation.schedule.audit_thread_count
        self._storage = simulation.storage
        self._checkpoint = self._storage.checkpoints[-1]
        self.owner = OwnerCore(
            self, simulation.job.numerics, self.name, lambda: self._checkpoint, is_follower=True
        )
        for name in COORDINATOR_NAMES:
            if name != self.name:
                self.call_later(0, partial(self.add_link, name))
        self.call_later(0, self._run_follower_tick)
        self.call_later(standby.POLL_SECONDS * self.random.random(), self._follow_log)

    def start_term(self, term: int) -> None:
        simulation, storage = self.simulation, self._storage
        self.term = term
        while self._checkpoint.state.version < len(storage.checkpoints) - 1:
            self._adopt_version(may_wait=False)
        self.control, self.events = ControlWriter(self, storage.control), EventLog(self.get_time)
        fields = (self._checkpoint, simulation.probe_scales, dict(storage.notes), term > 1)
        start = JobStart(simulation.job, *fields)
        self.core = LeaderCore(self, self.name, term, self.control, self.events, start)
        self._check_silence()
        for connection in list(self.sessions.values()):
            self.handle_join(connection)
        self._schedule_leader_tick()

    # protocol.environment.LeaderEnvironment.

    def get_unix_time(self) -> float:
        return self.clock.now

    def take_traffic(self) -> tuple[int, int]:
        return 0, 0

    def count_threads(self, executor: Executor) -> int:
        return self.audit_thread_count if executor == "audit" else super().count_threads(executor)

    def submit(self, executor, function, callback) -> None:
        """A follower's environment is closed when its term starts."""
        term = self.term
        if executor in ("gradient", "audit"):
            self.simulation.history.record_recomputation(*function.args[:2])
        super().submit(executor, function, lambda result: self.term == term and callback(result))

    def send(self, name: str, message: Message, payload: Buffer = b"") -> None:
        connection = self.sessions.get(name)
        if not self.term and (name or self.simulation.leader.name) in self.links:
            connection = self.find_link_connection(name or self.simulation.leader.name)
        if connection:
            connection.send(self, message, payload)

    def connect_relays(self, addresses) -> None:
        """A coordinator dials no relay."""

    def stage_payload(self, buffers, is_shared: bool) -> None:
        """Writes are simulated by their duration alone."""

    def load_weights(self, version, weights_id, callback) -> None:
        saved = self._storage.checkpoints[version]
        weights = saved.state.weights if saved.weights_id == weights_id else None
        self.call_later(self.simulation.schedule.write_seconds, partial(callback, weights))

    def save_version(
        self,
        record: VersionRecord,
        payload: list[memoryview],
        checkpoint: Checkpoint,
        callback: Callable[[], None],
    ) -> None:
        history = self.simulation.history
        commit = history.create_commit(self.core.pipeline.steps[0], record, b"".join(payload))

        def append_version() -> None:
            self._storage.checkpoints.append(checkpoint)
            history.commits.append(commit)

        self._write(append_version, callback)
        self.simulation.reach_phase("save", record.version)

    def save_control(
        self, state: ControlState, blobs: list[bytes], callback: Callable[[], None]
    ) -> None:
        def store_state() -> None:
            self._storage.control = state
            self._storage.evidence += blobs

        self._write(store_state, callback)

    def save_note(self, key: str, value: bytes, callback: Callable[[], None]) -> None:
        self._write(partial(self._storage.notes.update, {key: value}), callback)

    def _write(self, apply: Callable[[], None], callback: Callable[[], None]) -> None:
        """A crash may come before the write, or between the write and its callback."""
        simulation, schedule = self.simulation, self.simulation.schedule
        seconds = schedule.write_seconds * (1 + schedule.jitter * self.random.random())

        def apply_write() -> None:
            if simulation.leader is self:
                apply()
                self.call_later(seconds / 2, callback)

        self.call_later(seconds / 2, apply_write)

    # Sessions.

    def handle_join(self, connection: Connection) -> None:
        identity = connection.client.identity
        if self.term and identity.role != "coordinator":
            address = RelayAddress(identity.name, identity.host, 1)
            self.core.handle_join(identity, address if identity.role == "relay" else None)

    def handle_leave(self, name: str) -> None:
        if self.term:
            self.core.handle_leave(name)

    def handle_frame(self, connection: Connection, message: Message, payload: Buffer) -> None:
        sender = connection.get_peer(self)
        if connection.client is self:
            if not self.term:
                self._handle_owner_frame(LEADER, message, payload)
        elif not isinstance(message, TYPES_BY_ROLE[sender.identity.role]):
            connection.close(self)
        elif isinstance(message, BlobRequest):
            get_blob = self.core.get_blob if self.term else self.owner.updates.get_blob
            for digest in message.digests[: sessions.MAX_REQUEST_DIGESTS]:
                data = get_blob(digest)
                connection.send(self, Blob(digest, data is not None), data or b"")
        elif not self.term:
            self._handle_owner_frame(sender.name, message, payload)
        elif sender.identity.role == "coordinator":
            self.core.handle_peer_message(sender.name, message, payload)
        else:
            self.simulation.history.record_receipt(self, sender, message)
            self.core.handle_message(sender.name, message, payload)

    def _check_silence(self) -> None:
        now, timeout, names = self.clock.now, self.simulation.schedule.failure_timeout, set()
        for name, connection in self.sessions.items() if timeout else ():
            silent_seconds = now - (connection.client.silent_since or now)
            if silent_seconds > sessions.UNREACHABLE_SECONDS:
                names.add(name)
            if silent_seconds > timeout + 1:
                connection.close(self)
        self._unreachable_names = frozenset(names)
        self.call_later(SILENCE_CHECK_SECONDS, self._check_silence)

    def _schedule_leader_tick(self) -> None:
        """After a pause, the tick runs before the frames that have arrived meanwhile."""

        def run_tick() -> None:
            self.core.set_unreachable_names(self._unreachable_names)
            self.core.handle_tick()
            self._schedule_leader_tick()

        self.call_later(self.core.tick_seconds, run_tick)

    # The follower.

    def _handle_owner_frame(self, source: str, message: Message, payload: Buffer) -> None:
        if isinstance(message, Term):
            self.owner.handle_term(source, message, payload)
        elif isinstance(message, Total | CopyOffer):
            self.owner.handle_total(source, message, payload)
        elif isinstance(message, OwnerOrder):
            self.owner.handle_order(message)

    def _run_follower_tick(self) -> None:
        if not self.term:
            self.owner.handle_tick()
            seconds = follower.TICK_SECONDS if self.owner.steps else follower.IDLE_TICK_SECONDS
            self.call_later(seconds, self._run_follower_tick)

    def _follow_log(self) -> None:
        if self.term:
            return
        is_behind = self._checkpoint.state.version < len(self._storage.checkpoints) - 1
        if is_behind:
            self._adopt_version(may_wait=True)
        seconds = standby.ADOPTION_POLL_SECONDS if is_behind else standby.POLL_SECONDS
        self.call_later(seconds, self._follow_log)

    def _adopt_version(self, may_wait: bool) -> None:
        """Continue from this coordinator's own candidate if it has one, as the standby does."""
        saved = self._storage.checkpoints[self._checkpoint.state.version + 1]
        self.owner.keep_saved_parents()
        step = self.owner.find_verified(saved.state.version)
        if step and step.candidate and step.candidate.weights_id == saved.weights_id:
            ratios = np.frombuffer(step.verified.ratios, np.float32)
            state, previous_ratios = step.candidate.state, self._checkpoint.ratios
            saved = Checkpoint(state, saved.weights_id, ratios, previous_ratios)
        elif step and not step.candidate and may_wait and step.is_being_built:
            return
        self._checkpoint = saved
