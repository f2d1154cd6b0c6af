"""Runs one schedule: a fleet of real state machines, and the faults that it suffers."""

from collections import defaultdict
from collections.abc import Callable
from functools import partial
from random import Random

from blake3 import blake3

from gradcode.common.hashing import Buffer
from gradcode.pki.credentials import Identity, Role
from gradcode.protocol.messages import Message
from gradcode.protocol.relay.core import RelayCore
from gradcode.protocol.worker.core import WorkerCore
from gradcode.schema.records import ControlState, JobRecord
from gradcode.testing.effects import MemoryChannel
from gradcode.testing.faults import FaultFile, Forgery
from gradcode.testing.faulty_relay import FaultyRelayCore
from gradcode.testing.faulty_worker import FaultyWorkerCore
from gradcode.training.chain import create_checkpoint
from simulation.history import History
from simulation.nodes import (
    ClientProcess,
    DispatcherProcess,
    LeaderProcess,
    RelayProcess,
    Storage,
    WorkerProcess,
)
from simulation.processes import Clock, Process, use_hash_signatures
from simulation.schedule import Fault, Phase, Schedule
from simulation.task import ScriptedTask, SharedJobResources

# A job that has not ended this long after its last fault is stuck.
LIVENESS_TIMEOUT_SECONDS = 300.0
AUTOSCALER_INTERVAL_SECONDS = 3.0
SLOWDOWN_FACTOR = 5
MUTATION_RATE = 0.6
RELAY_LIES = ("add_prime", "wrong_sum", "wrong_sum_without_trace", "wrong_merge")


class Simulation:
    history_type = History
    worker_type = WorkerProcess

    def __init__(
        self, schedule: Schedule, faulty_core_type: type[FaultyWorkerCore] = FaultyWorkerCore
    ) -> None:
        self._faulty_core_type = faulty_core_type
        self.schedule = schedule
        self.random = Random(schedule.seed)
        self.clock = Clock()
        self.history = self.history_type(self)
        self.spec = schedule.create_spec()
        self.job = SharedJobResources(self.spec, ScriptedTask(self.spec, schedule.amplitudes))
        self.initial = create_checkpoint(self.job.numerics, self.job.task)
        self.probe_scales = self.job.numerics.get_scales(self.initial.state, None)
        self.weights = {self.initial.weights_id: self.initial.state.weights}  # By weights_id.
        worker_count = len(schedule.worker_names)
        record = JobRecord(self.spec, schedule.step_count, worker_count, probe_digest="probe")
        self.storage = Storage(ControlState(record), self.initial)
        self.channel = MemoryChannel()
        self._fault_file = FaultFile(schedule.seed, schedule.behaviors)
        self._faulty_names = {name for b in schedule.behaviors for name in b.get_names() or ()}
        self.liar_names = {
            name
            for behavior in schedule.behaviors
            if isinstance(behavior, Forgery) or getattr(behavior, "behavior", "") in RELAY_LIES
            for name in behavior.get_names() or ()
        }
        self.clients: dict[str, ClientProcess] = {}
        self.leaders: list[LeaderProcess] = []
        self._faults: defaultdict[tuple[Phase, int], list[Fault]] = defaultdict(list)
        for fault in schedule.faults:
            self._faults[fault.phase, fault.version].append(fault)
        self._faults_end_at = self.clock.now
        self._start_leader()
        for name in (*schedule.dispatcher_names, *schedule.relay_names, *schedule.worker_names):
            self.start_client(name)
        self.clock.call_later(AUTOSCALER_INTERVAL_SECONDS, self._run_autoscaler)

    @property
    def leader(self) -> LeaderProcess:
        return self.leaders[-1]

    @property
    def record(self) -> JobRecord:
        assert self.storage.control.job is not None
        return self.storage.control.job

    def run_until(self, condition: Callable[[], object] = lambda: False) -> None:
        """Run until condition holds, the job has ended, or the job is stuck."""
        with use_hash_signatures():
            while (
                self.record.state == "running"
                and self.clock.now < self._faults_end_at + LIVENESS_TIMEOUT_SECONDS
                and not condition()
            ):
                self.clock.run_next_event()

    def run_until_saved(self, version: int) -> None:
        self.run_until(lambda: len(self.history.commits) >= version)

    def create_worker_core(self, process: WorkerProcess) -> WorkerCore:
        if process.name not in self._faulty_names:
            return WorkerCore(process, self.job, process.name)
        if process.name in self.liar_names:
            process.compute_factor = self.schedule.liar_compute_factor
        names = self.schedule.worker_names
        return self._faulty_core_type(
            process, self.job, process.name, self._fault_file, names, process
        )

    def create_relay_core(self, process: RelayProcess) -> RelayCore:
        if process.name not in self._faulty_names:
            return RelayCore(process, self.spec)
        names = self.schedule.relay_names
        return FaultyRelayCore(process, self.spec, process.name, self._fault_file, names, process)

    def draw_latency(
        self, sender: Process, receiver: Process, message: Message, payload: Buffer
    ) -> float:
        seconds = self.schedule.latency_seconds * sender.latency_factor
        return seconds * (1 + self.schedule.jitter * sender.random.expovariate(1))

    def reach_phase(self, phase: Phase, version: int) -> None:
        for fault in self._faults.pop((phase, version), ()):
            self.clock.call_later(fault.delay_seconds, partial(self.inject_fault, fault))

    def start_client(self, name: str) -> None:
        if name in self.clients and self.clients[name].is_alive:
            return
        role, process_type = {
            "worker": ("worker", self.worker_type),
            "relay": ("relay", RelayProcess),
            "dispatcher": ("coordinator", DispatcherProcess),
        }[name.partition("-")[0]]
        self.clients[name] = process_type(self, self._create_identity(name, role))
        self.clients[name].connect()

    def crash_client(self, client: ClientProcess, detection_seconds: float) -> None:
        client.is_alive = False
        client.disconnect(detection_seconds)
        self._close_dispatcher_connections(client, detection_seconds)

    def inject_fault(self, fault: Fault) -> None:
        if fault.kind == "failover":
            if self.leader.is_alive:
                self.leader.is_alive = False
                for client in self.clients.values():
                    client.disconnect(0)
                self._end_fault(fault, self._start_leader)
        elif fault.kind == "pause_leader":
            self.leader.pause()
            self._end_fault(fault, self.leader.resume)
        elif fault.kind == "join":
            for _ in fault.names:
                self._add_worker()
        else:
            for name in fault.names:
                self._inject_client_fault(fault, self.clients[name])

    def _inject_client_fault(self, fault: Fault, client: ClientProcess) -> None:
        # A power loss, unlike the end of a process, closes no connection.
        detection_seconds = self.random.choice((0, 0, 1, 20)) * self.schedule.shard_seconds
        match fault.kind:
            case "leave":
                self.crash_client(client, detection_seconds)
            case "crash":
                self.crash_client(client, detection_seconds)
                self._end_fault(fault, partial(self.start_client, client.name))
            case "disconnect":
                self._drop_connections(client, detection_seconds)
                self._end_fault(fault, partial(client.run_event, client.connect))
            case "pause":
                client.pause()
                self._end_fault(fault, client.resume)
                timeout = self.schedule.failure_timeout
                if timeout and fault.seconds > timeout:
                    client.disconnect_later(timeout)
            case "slow_compute":
                client.compute_factor = SLOWDOWN_FACTOR
                self._end_fault(fault, partial(setattr, client, "compute_factor", 1))
            case "slow_network":
                client.latency_factor = SLOWDOWN_FACTOR**2
                self._end_fault(fault, partial(setattr, client, "latency_factor", 1))
            case "mutate":
                self.liar_names.add(client.name)
                client.mutation_rate = MUTATION_RATE
                self._end_fault(fault, partial(setattr, client, "mutation_rate", 0))
            case "withhold":

                def is_withheld(message: Message) -> bool:
                    return type(message).__name__ == fault.message_type

                client.filters.append(is_withheld)
                self._end_fault(fault, partial(client.filters.remove, is_withheld))

    def _drop_connections(self, client: ClientProcess, detection_seconds: float) -> None:
        client.disconnect(detection_seconds)
        self._close_dispatcher_connections(client, detection_seconds)
        for other in self.clients.values():
            for connection in other.relay_connections.values():
                connection.is_closed |= client in (other, connection.server)

    def _close_dispatcher_connections(self, client: ClientProcess, seconds: float) -> None:
        connections = [*client.dispatcher_connections.values()]
        connections += client.sessions.values() if isinstance(client, DispatcherProcess) else ()
        for connection in filter(None, connections):
            connection.is_closed = True
            server = connection.server
            server.call_later(seconds, partial(server.close_connection, connection))

    def _end_fault(self, fault: Fault, undo: Callable[[], None]) -> None:
        if fault.seconds < float("inf"):
            self._faults_end_at = max(self._faults_end_at, self.clock.now + fault.seconds)
            self.clock.call_later(fault.seconds, undo)

    def _create_identity(self, name: str, role: Role) -> Identity:
        site = int(name.rpartition("-")[2]) % self.schedule.site_count
        return Identity(name, role, f"site-{site}", f"{name}.host", blake3(name.encode()).digest())

    def _start_leader(self) -> None:
        term = len(self.leaders) + 1
        identity = self._create_identity(f"coordinator-{term}", "coordinator")
        self.leaders.append(LeaderProcess(self, identity, term))
        for client in self.clients.values():
            client.run_event(client.connect)

    def _add_worker(self) -> None:
        count = sum(isinstance(client, WorkerProcess) for client in self.clients.values())
        self.start_client(f"worker-{count}")

    def _run_autoscaler(self) -> None:
        """Keep the least number of honest workers with which no group waits."""
        honest_count = sum(
            isinstance(client, WorkerProcess) and client.is_alive and name not in self._faulty_names
            for name, client in self.clients.items()
        )
        for _ in range(self.spec.group_count * self.spec.min_group_size - honest_count):
            self._add_worker()
        self.clock.call_later(AUTOSCALER_INTERVAL_SECONDS, self._run_autoscaler)
