"""A simulation whose adversary controls some workers, every relay, the network and crashes."""

from collections import Counter
from functools import partial
from random import Random

from gradcode.common.hashing import Buffer
from gradcode.protocol.messages import (
    Attestation,
    AttestationRequest,
    Encode,
    Message,
    Plan,
    Release,
    Trace,
)
from simulation.adversary.attack import MAX_CRASH_COUNT, Attack
from simulation.adversary.checker import EvidenceLog, PlanHistory
from simulation.adversary.coalition import Coalition, Plot
from simulation.adversary.relay import ColludingRelay
from simulation.adversary.tactics import Tactic, Trigger
from simulation.adversary.worker import ColludingWorker
from simulation.cluster import Simulation
from simulation.nodes import RelayProcess, WorkerProcess
from simulation.processes import Process
from simulation.schedule import Fault


class ForgerySimulation(Simulation):
    history_type = PlanHistory

    def __init__(self, attack: Attack) -> None:
        self.attack = attack
        self.coalition = Coalition(self, self._choose_tactic)
        self.evidence = EvidenceLog(self.coalition)
        self.colluder_names: list[str] = []
        self._attack_random = Random(attack.schedule.seed)
        self._attempt_count = 0
        self._cut_until: dict[str, float] = {}  # The frames from and to these nodes are delayed.
        self._rules = {rule.message_type: rule for rule in attack.delay_rules}
        super().__init__(attack.schedule)
        self._attack_end_at = self._faults_end_at = self.clock.now + attack.seconds
        self.clock.call_at(
            self._attack_end_at, partial(setattr, self.coalition, "is_withholding", False)
        )

    def create_worker_core(self, process: WorkerProcess):
        if process.name in self.colluder_names:
            return ColludingWorker(process, self.coalition)
        return super().create_worker_core(process)

    def create_relay_core(self, process: RelayProcess) -> ColludingRelay:
        tactics, index = self.attack.merge_tactics, self.schedule.relay_names.index(process.name)
        return ColludingRelay(process, self.coalition, tactics[index % len(tactics)])

    def reach_phase(self, phase, version: int) -> None:
        if phase == "save":
            self._trigger_oldest_step("save")

    def draw_latency(
        self, sender: Process, receiver: Process, message: Message, payload: Buffer
    ) -> float:
        if step_id := getattr(message, "step_id", None):
            if step_id not in self.history.plans:  # A relay may hear of it before any worker.
                self.history.plans[step_id] = self.leader.core.pipeline.steps[-1].attempt.plan
            plot = self.coalition.get_plot(step_id)
            self._observe_frame(plot, sender, message)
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
        if isinstance(message, Attestation):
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

    def _choose_tactic(self, plan: Plan) -> tuple[Tactic, int]:
        """Target the shard of which the coalition can sign the most copies."""
        steps = self.leader.core.pipeline.steps
        if not self.colluder_names:
            self._corrupt_workers(steps[-1])
        votes: Counter[int] = Counter({0: 0})
        for step in steps[-1:]:
            groups = zip(step.attempt.groups, step.verifier.deal.signer_counts, strict=True)
            for index, (group, signer_counts) in enumerate(groups):
                names = group.by_name.keys() & self.colluder_names
                votes.update(dict.fromkeys(signer_counts, len(names)))
                shards = self.spec.get_group_shards(index)
                for shard, holders in zip(shards, group.holders, strict=True):
                    votes[shard] += len(names.intersection(holders)) / len(holders)
        ((shard, _),) = votes.most_common(1)
        if plan.version < self.attack.first_version:
            return Tactic(), shard
        self._attempt_count += 1
        return self.attack.tactics[(self._attempt_count - 1) % len(self.attack.tactics)], shard

    def _corrupt_workers(self, step) -> None:
        groups, names = step.attempt.groups, []
        if self.attack.placement == "holders":
            names = [*groups[0].holders[0], *groups[0].by_name]
        elif self.attack.placement == "signers":
            for group, counts in zip(groups, step.verifier.deal.signer_counts, strict=True):
                members = dict.fromkeys([*group.holders[0], *group.by_name])
                names += list(members)[: counts.get(0, 0)]
        worker_names = self.schedule.worker_names
        names += self._attack_random.sample(worker_names, len(worker_names))
        self.colluder_names = list(dict.fromkeys(names))[: self.attack.colluder_count]
        self._faulty_names.update(self.colluder_names)
        for name in self.colluder_names:
            self.clients[name].core = ColludingWorker(self.clients[name], self.coalition)

    def _observe_frame(self, plot: Plot, sender: Process, message: Message) -> None:
        match message:
            case Plan():
                self._trigger(plot, "plan")
            case Encode():
                self._trigger(plot, "repair" if message.segments else "encode")
            case AttestationRequest():
                plot.key = message.key
                self._trigger(plot, "key")
            case Attestation() if sender.name in self.liar_names:
                self._trigger(plot, "lie")
            case Trace():
                plot.key = message.key
                self._trigger(plot, "trace")
            case Release():
                self._trigger(plot, "release")

    def _trigger_oldest_step(self, trigger: Trigger) -> None:
        for step in self.leader.core.pipeline.steps[:1]:
            if plot := self.coalition.plots.get(step.attempt.plan.step_id):
                self._trigger(plot, trigger)

    def _trigger(self, plot: Plot, trigger: Trigger) -> None:
        if plot.tactic.trigger == trigger and plot.tactic.interruption and not plot.is_interrupted:
            plot.is_interrupted, schedule = True, self.schedule
            scale = self._attack_random.choice((0, schedule.write_seconds, schedule.shard_seconds))
            seconds = 3 * scale * self._attack_random.random()
            self.clock.call_later(seconds, partial(self._interrupt, plot.tactic.interruption))

    def _interrupt(self, interruption: str) -> None:
        random, schedule = self._attack_random, self.schedule
        if self.clock.now >= self._attack_end_at:
            return
        names = tuple(random.sample(self.colluder_names, random.randint(1, 10)))
        seconds = schedule.shard_seconds * random.choice((0.01, 1, 5))
        if interruption == "crash_leader":
            if self.leader.is_alive and len(self.leaders) <= MAX_CRASH_COUNT:
                self.evidence.record_crash(self.leader)
                self.inject_fault(Fault("failover", 0, "plan", seconds=seconds))
        elif interruption in ("reconnect", "restart"):
            kind = "disconnect" if interruption == "reconnect" else "crash"
            self.inject_fault(Fault(kind, 0, "plan", names, seconds))
        else:
            victims = schedule.dispatcher_names
            if interruption == "cut_honest_workers" or not victims:
                share = random.choice((0.3, 0.7, 1))
                victims = [name for name in schedule.worker_names if random.random() < share]
            self._cut_until |= dict.fromkeys(victims, self.clock.now + self.attack.delay_seconds)
