"""Runs one schedule: a fleet of real state machines, and the faults that it suffers."""

from collections import defaultdict
from collections.abc import Callable
from functools import partial
from random import Random
from unittest.mock import patch

from blake3 import blake3

from gradcode.common.hashing import Buffer
from gradcode.pki.credentials import Identity, Role
from gradcode.protocol.leader import placement
from gradcode.protocol.messages import HOSTED_RELAY_SUFFIX, Message
from gradcode.protocol.relay.core import RelayCore
from gradcode.protocol.worker.core import WorkerCore
from gradcode.schema.records import ControlState, JobRecord
from gradcode.testing.effects import MemoryChannel
from gradcode.testing.faults import FaultFile, Forgery
from gradcode.testing.faulty_relay import FaultyRelayCore
from gradcode.testing.faulty_worker import FaultyWorkerCore
from gradcode.training.chain import create_checkpoint
from simulation.coordinator import COORDINATOR_NAMES, CoordinatorProcess, Storage
from simulation.history import History
from simulation.nodes import ClientProcess, RelayProcess, WorkerProcess
from simulation.processes import Clock, Process, use_hash_signatures
from simulation.schedule import FOLLOWER_ALIASES, Fault, Phase, Schedule
from simulation.task import ScriptedTask, SharedJobResources

# A job that has not ended this long after its last fault is stuck. A larger fleet has more time,
# since all of its messages may have to pass the leader's interface.
LIVENESS_TIMEOUT_SECONDS, LIVENESS_WORKER_COUNT = 300.0, 48
AUTOSCALER_INTERVAL_SECONDS = 3.0
SLOWDOWN_FACTOR = 5
MUTATION_RATE = 0.6
DEPOSED_SECONDS = 1.0  # How long a leader that has lost its term goes on sending.


class Simulation:
    history_type = History
    worker_type = WorkerProcess
    liveness_worker_count: float = LIVENESS_WORKER_COUNT

    def __init__(self, schedule: Schedule) -> None:
        self.schedule = schedule
        self.random = Random(schedule.seed)
        self.clock = Clock()
        self.history = self.history_type(self)
        self.spec = schedule.create_spec()
        self.job = SharedJobResources(self.spec, ScriptedTask(self.spec, schedule.amplitudes))
        self.initial = create_checkpoint(self.job.numerics, self.job.task)
        self.probe_scales = self.job.numerics.get_scales(self.initial.state, None)
        self.weights = {self.initial.weights_id: self.initial.state.weights}  # By weights_id.
        self.seconds_per_byte = schedule.transfer_seconds / self.job.layout.padded_length
        worker_count = len(schedule.worker_names) + schedule.absent_worker_count
        record = JobRecord(self.spec, schedule.step_count, worker_count, probe_digest="probe")
        self.storage = Storage(ControlState(record), [self.initial])
        self.channel = MemoryChannel()
        self._fault_file = FaultFile(schedule.seed, schedule.behaviors)
        self._faulty_names = {name for b in schedule.behaviors for name in b.get_names() or ()}
        self.liar_names = {
            name
            for behavior in schedule.behaviors
            if isinstance(behavior, Forgery)
            for name in behavior.get_names() or ()
        }
        self.clients: dict[str, ClientProcess] = {}
        self.processes: dict[str, Process] = {}  # The clients and the coordinators.
        self.leaders: list[CoordinatorProcess] = []
        self._faults: defaultdict[tuple[Phase, int], list[Fault]] = defaultdict(list)
        for fault in schedule.faults:
            self._faults[fault.phase, fault.version].append(fault)
        self._faults_end_at = self.clock.now
        for name in COORDINATOR_NAMES:
            self.start_process(name)
        self._start_leader()
        for name in (*schedule.dedicated_relay_names, *schedule.worker_names):
            self.start_process(name)
        self.clock.call_later(AUTOSCALER_INTERVAL_SECONDS, self._run_autoscaler)

    @property
    def leader(self) -> CoordinatorProcess:
        return self.leaders[-1]

    @property
    def record(self) -> JobRecord:
        assert self.storage.control.job is not None
        return self.storage.control.job

    def run_until(self, condition: Callable[[], object] = lambda: False) -> None:
        """Run until condition holds, the job has ended, or the job is stuck."""
        timeout = LIVENESS_TIMEOUT_SECONDS * max(
            len(self.schedule.worker_names) / self.liveness_worker_count, 1
        )
        threshold = 0 if self.schedule.shares_slices else placement.MIN_STREAMED_PARAMETER_COUNT
        with (
            use_hash_signatures(),
            patch.object(placement, "MIN_STREAMED_PARAMETER_COUNT", threshold),
        ):
            while (
                self.record.state == "running"
                and self.clock.now < self._faults_end_at + timeout
                and not condition()
            ):
                self.clock.run_next_event()

    def run_until_saved(self, version: int) -> None:
        self.run_until(lambda: len(self.history.commits) >= version)

    def run_for_seconds(self, seconds: float) -> None:
        ends_at = self.clock.now + seconds
        self.run_until(lambda: self.clock.now >= ends_at)

    def create_worker_core(self, process: WorkerProcess) -> WorkerCore:
        arguments = (process, self.job, process.name, process.fetcher)
        if process.name not in self._faulty_names:
            return WorkerCore(*arguments)
        if process.name in self.liar_names:
            process.compute_factor = self.schedule.liar_compute_factor
        return FaultyWorkerCore(*arguments, self._fault_file, self.schedule.worker_names, process)

    def create_relay_core(self, process: RelayProcess) -> RelayCore:
        arguments = (process, self.spec, process.list_workers)
        if process.name not in self._faulty_names:
            return RelayCore(*arguments)
        names = self.schedule.relay_names
        return FaultyRelayCore(*arguments, process.name, self._fault_file, names, process)

    def draw_latency(
        self, sender: Process, receiver: Process, message: Message, payload: Buffer
    ) -> float:
        schedule = self.schedule
        is_local = sender.identity.site == receiver.identity.site
        seconds = schedule.latency_seconds * (1 if is_local else schedule.remote_latency_factor)
        seconds *= sender.interface.slowdown_factor
        return seconds * (1 + schedule.jitter * sender.random.expovariate(1))

    def reach_phase(self, phase: Phase, version: int) -> None:
        for fault in self._faults.pop((phase, version), ()):
            self.clock.call_later(fault.delay_seconds, partial(self.inject_fault, fault))

    def start_process(self, name: str) -> None:
        """Start the node unless it is running. A worker also starts its hosted relay."""
        if name in self.processes and self.processes[name].is_alive:
            return
        worker_name = name.removesuffix(HOSTED_RELAY_SUFFIX)
        role = "relay" if worker_name != name else name.partition("-")[0]
        if worker_name != name and not self.clients[worker_name].is_alive:
            return
        process_type = {
            "worker": self.worker_type,
            "relay": RelayProcess,
            "coordinator": CoordinatorProcess,
        }[role]
        self.processes[name] = process = process_type(self, self._create_identity(name, role))
        if role != "coordinator":
            self.clients[name] = process
        if worker_name != name:
            process.interface = self.clients[worker_name].interface
        elif role == "worker" and self.schedule.has_hosted_relays:
            self.start_process(name + HOSTED_RELAY_SUFFIX)

    def crash_client(self, client: Process, detection_seconds: float) -> None:
        client.crash(detection_seconds)
        if relay := self.clients.get(client.name + HOSTED_RELAY_SUFFIX):
            relay.crash(detection_seconds)

    def list_followers(self) -> list[CoordinatorProcess]:
        return [self.processes[name] for name in COORDINATOR_NAMES if name != self.leader.name]

    def inject_fault(self, fault: Fault) -> None:
        leader = self.leader
        if fault.kind in ("failover", "depose"):
            if leader.is_alive and not self._is_electing:
                self._is_electing = True
                if fault.kind == "depose":
                    self.clock.call_later(fault.seconds + DEPOSED_SECONDS, leader.crash)
                else:
                    leader.crash()
                self._end_fault(fault, self._start_leader)
                restart = partial(self.start_process, leader.name)
                self.clock.call_later(2 * (fault.seconds + DEPOSED_SECONDS), restart)
        elif fault.kind == "pause_leader":
            leader.pause()
            self._end_fault(fault, leader.resume)
        elif fault.kind == "join":
            for _ in fault.names:
                self.add_worker()
        else:
            followers = dict(zip(FOLLOWER_ALIASES, self.list_followers(), strict=True))
            for name in fault.names:
                self._inject_node_fault(fault, followers.get(name) or self.clients[name])

    def add_worker(self) -> WorkerProcess:
        count = sum(isinstance(client, WorkerProcess) for client in self.clients.values())
        self.start_process(f"worker-{count}")
        return self.clients[f"worker-{count}"]

    def _inject_node_fault(self, fault: Fault, process: Process) -> None:
        # A power loss, unlike the end of a process, closes no connection.
        detection_seconds = self.random.choice((0, 0, 1, 20)) * self.schedule.shard_seconds
        match fault.kind:
            case "drain" if isinstance(process, WorkerProcess):
                process.run_event(process.drain)
            case "leave" | "drain":
                self.crash_client(process, detection_seconds)
            case "crash":
                self.crash_client(process, detection_seconds)
                self._end_fault(fault, partial(self.start_process, process.name))
            case "disconnect":
                process.is_offline = True
                process.drop_connections(detection_seconds)
                self._end_fault(fault, partial(setattr, process, "is_offline", False))
            case "pause":
                process.pause()
                self._end_fault(fault, process.resume)
            case "slow_compute":
                process.compute_factor = SLOWDOWN_FACTOR
                self._end_fault(fault, partial(setattr, process, "compute_factor", 1))
            case "slow_network":
                process.interface.slowdown_factor = SLOWDOWN_FACTOR**2
                self._end_fault(fault, partial(setattr, process.interface, "slowdown_factor", 1))
            case "mutate":
                self.liar_names.add(process.name)
                process.mutation_rate = MUTATION_RATE
                self._end_fault(fault, partial(setattr, process, "mutation_rate", 0))
            case "withhold":

                def is_withheld(message: Message) -> bool:
                    return type(message).__name__ == fault.message_type

                process.filters.append(is_withheld)
                self._end_fault(fault, partial(process.filters.remove, is_withheld))

    def _end_fault(self, fault: Fault, undo: Callable[[], None]) -> None:
        if fault.seconds < float("inf"):
            self._faults_end_at = max(self._faults_end_at, self.clock.now + fault.seconds)
            self.clock.call_later(fault.seconds, undo)

    def _create_identity(self, name: str, role: Role) -> Identity:
        machine = name.removesuffix(HOSTED_RELAY_SUFFIX)
        site = int(machine.rpartition("-")[2]) % self.schedule.site_count
        key = blake3(machine.encode()).digest()
        return Identity(name, role, f"site-{site}", f"{machine}.host", key)

    def _start_leader(self) -> None:
        """A running follower wins the election; without one, a follower restarts."""
        names = [p.name for p in self.list_followers()] if self.leaders else COORDINATOR_NAMES
        name = min(names, key=lambda name: self.processes[name].silent_since is not None)
        if self.processes[name].term:
            self.processes[name].crash()
        self.start_process(name)
        self.leaders.append(leader := self.processes[name])
        self._is_electing = False
        leader.start_term(len(self.leaders))

    def _is_honest(self, name: str) -> bool:
        return name not in self._faulty_names

    def _run_autoscaler(self) -> None:
        """Keep the least number of honest workers with which no step waits."""
        honest_count = sum(
            isinstance(client, WorkerProcess) and client.is_alive and self._is_honest(name)
            for name, client in self.clients.items()
        )
        for _ in range(self.spec.group_count * self.spec.min_group_size - honest_count):
            self.add_worker()
        if "have the memory" in (self.leader.core.pipeline.wait_reason or ""):
            self.add_worker()
        self.clock.call_later(AUTOSCALER_INTERVAL_SECONDS, self._run_autoscaler)
