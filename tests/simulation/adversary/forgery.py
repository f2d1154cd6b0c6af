"""A simulation whose adversary controls some workers, their relays, every dedicated relay, the
network and crashes."""

import sys
from collections import Counter, defaultdict
from functools import partial
from random import Random

from msgspec.structs import replace

from gradcode.common.hashing import Buffer
from gradcode.protocol.leader.placement import Placement
from gradcode.protocol.messages import (
    HOSTED_RELAY_SUFFIX,
    Attestation,
    AttestationRequest,
    Encode,
    Message,
    Part,
    Plan,
    Trace,
    UpdateSlice,
)
from simulation.adversary.attack import MAX_CRASH_COUNT, Attack
from simulation.adversary.checker import EvidenceLog, PlanHistory
from simulation.adversary.coalition import Coalition, Plot
from simulation.adversary.relay import corrupt_relay
from simulation.adversary.tactics import Interruption, Tactic, Trigger
from simulation.adversary.worker import corrupt_worker
from simulation.cluster import Simulation
from simulation.coordinator import COORDINATOR_NAMES
from simulation.history import History
from simulation.nodes import RelayProcess, WorkerProcess
from simulation.processes import Process
from simulation.schedule import Fault


class ForgerySimulation(Simulation):
    history_type = PlanHistory
    liveness_worker_count = float("inf")  # The timeout does not grow with the fleet.

    def __init__(self, attack: Attack) -> None:
        self.attack = attack
        self.coalition = Coalition(self, self._choose_tactic)
        self.evidence = EvidenceLog(self.coalition)
        self.colluder_names = self.coalition.worker_names
        self._attack_random = Random(attack.schedule.seed)
        self._attempt_count = 0
        self._departing_names: list[str] = []
        self._churned: set[tuple[int, Trigger]] = set()  # By the id of the plot.
        self._arrival_count = attack.arrival_count
        self._cut_until: dict[str, float] = {}  # The frames from and to these nodes are delayed.
        self._rules = {rule.message_type: rule for rule in attack.delay_rules}
        # Of its own nodes, by message type, so that a rare type is repeated as often as any other.
        self._sent_frames = defaultdict[type, list[tuple[str, str, Message, Buffer]]](list)
        self._idle_since: dict[tuple[bytes, str], float] = {}  # By step_id and worker.
        self.deadlocked_names: set[str] = set()
        if attack.checks_budgets:
            self.history_type = History
        super().__init__(attack.schedule)
        if attack.reported_capacities:
            self.clock.call_later(0, self._check_hidden_audits)
        if attack.spare_vector_counts:
            self.job.numerics.optimizer.count_spare_weight_vectors = self._get_spare_vector_count
        self._attack_end_at = self._faults_end_at = self.clock.now + attack.seconds
        if not attack.withholds_forever:
            end_withholding = partial(setattr, self.coalition, "is_withholding", False)
            self.clock.call_at(self._attack_end_at, end_withholding)
        if attack.replayed_frame_count:
            self._replay_frames()

    def is_corrupt(self, name: str) -> bool:
        is_dedicated_relay = name.startswith("relay")
        return is_dedicated_relay or name.removesuffix(HOSTED_RELAY_SUFFIX) in self.colluder_names

    def create_worker_core(self, process: WorkerProcess):
        core = super().create_worker_core(process)
        if self.is_corrupt(process.name):
            corrupt_worker(process, core, self.coalition)
            process.obeys_dismissal = not self.attack.replayed_frame_count
        return core

    def start_process(self, name: str) -> None:
        super().start_process(name)
        if name in self.colluder_names:
            self._falsify_capacity(self.clients[name])

    def create_relay_core(self, process: RelayProcess):
        core = super().create_relay_core(process)
        return corrupt_relay(core, self.coalition) if self.is_corrupt(process.name) else core

    def reach_phase(self, phase, version: int) -> None:
        if phase == "plan" and not self.colluder_names:
            self.clock.call_later(0, self._corrupt_workers)
        elif phase == "save":
            self._trigger_oldest_step("save")
            self.clock.call_later(0, partial(self._change_fleet, version))
            # Then each version has the time of a whole job.
            if self.attack.withholds_forever or self.attack.churns_forever:
                self._faults_end_at = max(self._faults_end_at, self.clock.now)

    def draw_latency(
        self, sender: Process, receiver: Process, message: Message, payload: Buffer
    ) -> float:
        if isinstance(message, Plan | Encode | Part | AttestationRequest | Attestation | Trace):
            self.clock.call_later(0, partial(self._observe_frame, sender.name, message))
        if self.is_corrupt(sender.name) and not isinstance(message, UpdateSlice):
            self._sent_frames[type(message)].append((sender.name, receiver.name, message, payload))
        if sender.name in self.colluder_names or receiver.name in self.colluder_names:
            return 0.0
        seconds, now = super().draw_latency(sender, receiver, message, payload), self.clock.now
        if now >= self._attack_end_at:
            return seconds
        cut_until = max(self._cut_until.get(process.name, now) for process in (sender, receiver))
        delay = max(cut_until - now, 0)
        rule = self._rules.get(type(message).__name__)
        if rule and self._attack_random.random() < rule.probability:
            delay += rule.max_seconds * self._attack_random.random()
        if isinstance(message, Attestation) and not self.is_corrupt(sender.name):
            plot = self.coalition.get_plot(message.step_id)
            policy = plot.tactic.delayed_attestations
            if policy == "all" or (policy == "target" and plot.shard in message.shards):
                delay += self.attack.delay_seconds
        return seconds + min(delay, self._attack_end_at - now)

    def _start_leader(self) -> None:
        super()._start_leader()
        leader, save_note = self.leader, self.leader.save_note
        self.evidence.observe_leader(leader)

        def observe_note(*arguments) -> None:
            save_note(*arguments)
            self._trigger_oldest_step("note")

        leader.save_note = observe_note

    def _choose_tactic(self, plan: Plan, placement: Placement) -> tuple[Tactic, int]:
        """Target the bundle with the most colluders in its group, and then in its team."""
        votes: Counter[int] = Counter()
        for bundle in placement.list_bundles():
            for members, weight in ((placement.groups[bundle.group], 1), (bundle.team, 0.01)):
                votes[bundle.shards[0]] += weight * sum(self.is_corrupt(m.name) for m in members)
        ((shard, _),) = votes.most_common(1)
        if plan.context.version < self.attack.first_version:
            return Tactic(), shard
        self._attempt_count += 1
        return self.attack.tactics[(self._attempt_count - 1) % len(self.attack.tactics)], shard

    def _corrupt_workers(self) -> None:
        steps, members = self.leader.core.pipeline.steps, []
        if self.colluder_names or not steps:
            return
        placement = steps[-1].attempt.placement
        if len(placement.groups) < self.attack.corrupted_group_count:
            return
        teams = [bundle.team for bundle in placement.list_bundles()]
        if self.attack.placement == "team":
            members = [*teams[0], *placement.groups[0]]
        elif self.attack.placement == "spread":
            members = [*teams[0], *(team[0] for team in teams)]
        names = [member.name for member in members]
        names += self._attack_random.sample(
            self.schedule.worker_names, len(self.schedule.worker_names)
        )
        names = list(dict.fromkeys(names))[: self.attack.colluder_count]
        groups = [[member.name for member in group] for group in placement.groups]
        if self.attack.placement == "each_group":
            count = self.schedule.coding.max_liars
            names = [name for group in groups for name in self._attack_random.sample(group, count)]
        self.colluder_names += names
        for group, share in zip(groups, self.attack.departed_shares, strict=False):
            honest_names = list(filter(self._is_honest, group))
            self._departing_names += honest_names[: round(share * len(honest_names))]
        for name in self.colluder_names:
            worker, relay = self.clients[name], self.clients.get(name + HOSTED_RELAY_SUFFIX)
            corrupt_worker(worker, worker.core, self.coalition)
            worker.obeys_dismissal = not self.attack.replayed_frame_count
            self._falsify_capacity(worker)
            if relay and relay.core:
                corrupt_relay(relay.core, self.coalition)

    def _falsify_capacity(self, worker: WorkerProcess) -> None:
        if capacities := self.attack.reported_capacities:
            worker.reported_capacity = self._attack_random.choice(capacities)
            worker.core.gradient_capacity = sys.maxsize

    def _get_spare_vector_count(self) -> int:
        counts = self.attack.spare_vector_counts
        return counts[int(self.clock.now / self.schedule.shard_seconds) % len(counts)]

    def _check_hidden_audits(self) -> None:
        """Record the workers that owe the oldest step an audit, and get no task for a stall."""
        core, now, idle_since = self.leader.core, self.clock.now, {}
        steps = [step for step in core.pipeline.steps if not step.is_final][:1]
        for step in filter(lambda step: step.verifier.round and self.leader.is_alive, steps):
            for name, queue in core._scheduler._queues.items():
                if not queue.is_busy and any(e.step is step.attempt.tasks for e in queue.entries):
                    key = step.step_id, name
                    idle_since[key] = self._idle_since.get(key, max(now, self._attack_end_at))
                    if now > idle_since[key] + step.attempt.timings.stall_seconds:
                        self.deadlocked_names.add(name)
        self._idle_since = idle_since
        self.clock.call_later(self.schedule.shard_seconds / 4, self._check_hidden_audits)

    def _change_fleet(self, version: int) -> None:
        for _ in range(sum(self.attack.growth_counts[version - 1 : version])):
            self.add_worker()
        if names := tuple(self._departing_names):
            self._departing_names = []
            self.inject_fault(Fault("leave", 0, "plan", names))
        while version > 3 and self._arrival_count and self.colluder_names:
            self._arrival_count -= 1
            self.add_worker()

    def _is_honest(self, name: str) -> bool:
        return name not in self.colluder_names

    def _replay_frames(self) -> None:
        """Repeat one frame of each type, to the same relay or to the current leader.

        They take no time on a link: the allowances that bound a flood's bytes are not simulated.
        """
        seconds_per_byte, self.seconds_per_byte = self.seconds_per_byte, 0
        for frames in list(self._sent_frames.values()):
            name, receiver, *frame = self._attack_random.choice(frames)
            destination = self.leader.name if receiver in COORDINATOR_NAMES else receiver
            frame_count = len(frames)
            self.clients[name].run_event(partial(self.clients[name].send, destination, *frame))
            del frames[frame_count:]
        self.seconds_per_byte = seconds_per_byte
        seconds = self.schedule.shard_seconds / self.attack.replayed_frame_count
        self.clock.call_later(seconds, self._replay_frames)

    def _observe_frame(self, sender: str, message: Message) -> None:
        if message.step_id not in self.history.plans:
            return
        plot = self.coalition.get_plot(message.step_id)
        match message:
            case Plan():
                self._trigger(plot, "plan")
            case Encode(is_standing=False) | Part():
                self._trigger(plot, "encode")
            case AttestationRequest():
                plot.key = message.key
                self._trigger(plot, "key")
            case Attestation() if sender in self.liar_names:
                self._trigger(plot, "lie")
            case Trace():
                self._trigger(plot, "trace")

    def _trigger_oldest_step(self, trigger: Trigger) -> None:
        for step in self.leader.core.pipeline.steps[:1]:
            if plot := self.coalition.plots.get(step.step_id):
                self._trigger(plot, trigger)

    def _churn_fleet(self) -> None:
        random = self._attack_random
        share = self.attack.churned_share * (self.clock.now < self._attack_end_at)
        names = [
            n for n in self.schedule.worker_names if self.is_corrupt(n) or random.random() < share
        ]
        seconds = self.schedule.shard_seconds * random.choice((0.5, 2, 10))
        faults_end_at = self._faults_end_at
        self.inject_fault(
            Fault(random.choice(("disconnect", "crash")), 0, "plan", tuple(names), seconds)
        )
        if self.clock.now >= self._attack_end_at:  # Endless churn must not extend the timeout.
            self._faults_end_at = faults_end_at

    def _trigger(self, plot: Plot, trigger: Trigger) -> None:
        is_churning = self.attack.churns_forever or self.clock.now < self._attack_end_at
        is_due = is_churning and trigger in self.attack.churn_triggers
        is_due &= len(self._churned) < self.attack.max_churn_count
        if is_due and (id(plot), trigger) not in self._churned:
            self._churned.add((id(plot), trigger))
            self._churn_fleet()
        if plot.tactic.trigger == trigger and plot.tactic.interruption and not plot.is_interrupted:
            plot.is_interrupted, schedule = True, self.schedule
            scale = self._attack_random.choice((0, schedule.write_seconds, schedule.shard_seconds))
            seconds = 3 * scale * self._attack_random.random()
            self.clock.call_later(seconds, partial(self._interrupt, plot.tactic.interruption))

    def _interrupt(self, interruption: Interruption) -> None:
        random, schedule = self._attack_random, self.schedule
        if self.clock.now >= self._attack_end_at or not self.colluder_names:
            return
        names = random.sample(self.colluder_names, random.randint(1, len(self.colluder_names)))
        relay_names = list(filter(self.is_corrupt, schedule.relay_names))
        seconds = schedule.shard_seconds * random.choice((0.01, 1, 5))
        match interruption:
            case "crash_leader" | "depose_leader" if len(self.leaders) <= MAX_CRASH_COUNT:
                self.evidence.record_crash(self.leader)
                kind = "failover" if interruption == "crash_leader" else "depose"
                self.inject_fault(Fault(kind, 0, "plan", seconds=seconds))
            case "reconnect" | "restart":
                kind = "disconnect" if interruption == "reconnect" else "crash"
                self.inject_fault(Fault(kind, 0, "plan", tuple(names), seconds))
            case "flood":
                self.inject_fault(Fault("mutate", 0, "plan", (*names, *relay_names), 4 * seconds))
            case "replace_keys":
                for worker in map(self.clients.__getitem__, names):
                    worker.identity = replace(worker.identity, public_key=random.randbytes(32))
                    worker.drop_connections()
            case "stop_heartbeats":
                self.inject_fault(Fault("pause", 0, "plan", (*names, *relay_names), 2 + seconds))
            case "cut_followers" | "cut_honest_workers":
                share = random.choice((0.3, 0.7, 1))
                victims = [follower.name for follower in self.list_followers()]
                victims = schedule.worker_names if interruption == "cut_honest_workers" else victims
                victims = [name for name in victims if random.random() < share]
                self._cut_until |= dict.fromkeys(
                    victims, self.clock.now + self.attack.delay_seconds
                )
