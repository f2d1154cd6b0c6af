"""Judges an adversarial run by the single-process computation and the coalition's own record.

It uses neither the verification rule nor the leader's fingerprint check.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import filterfalse
from math import inf

import numpy as np

from gradcode.common.hashing import Buffer, compute_digest
from gradcode.protocol.evidence.proofs import AttestedShard, SentPart, Statement
from gradcode.protocol.messages import Message, Plan, StepContext
from gradcode.training.chain import advance_checkpoint, compute_step
from simulation import promises
from simulation.adversary.coalition import Coalition
from simulation.cluster import Simulation
from simulation.coordinator import CoordinatorProcess
from simulation.history import History
from simulation.processes import Connection, Process

# Evidence is durable after the write that is in progress and its own.
WRITE_COUNT = 2


class PlanHistory(History):
    """Records no trace and no sizes, unless lines is set."""

    def record_send(
        self, sender: Process, receiver: Process, message: Message, payload: Buffer
    ) -> None:
        if self.lines is not None:
            super().record_send(sender, receiver, message, payload)
        elif sender.identity.role != "relay":
            self.record_order(message)


@dataclass
class Contradiction:
    """A false statement that a leader has seen contradicted."""

    signer: str
    kind: str
    context: StepContext
    leader: CoordinatorProcess
    seen_at: float


@dataclass
class ReplannedPart:
    """A false part in the complete sum that an honest relay held at a replan."""

    signer: str
    context: StepContext
    leader: CoordinatorProcess
    is_kept: Callable[[], bool]  # Whether its relay has been connected without a break.


class EvidenceLog:
    def __init__(self, coalition: Coalition) -> None:
        self._coalition = coalition
        self.contradictions: dict[object, Contradiction] = {}
        self.replanned_parts: list[ReplannedPart] = []
        self._crashed_at: dict[CoordinatorProcess, float] = {}

    def observe_leader(self, leader: CoordinatorProcess) -> None:
        disputes = leader.core._disputes
        add_statements = disputes.add_statements

        def observe_statements(context, statements, *arguments) -> None:
            for statement in statements if not leader.core.pipeline.is_ended else ():
                if kind := self._find_false_kind(statement):
                    found = Contradiction(
                        statement.signer.name, kind, context, leader, leader.clock.now
                    )
                    self.contradictions.setdefault((leader, statement), found)
            add_statements(context, statements, *arguments)

        disputes.add_statements = observe_statements
        pipeline = leader.core.pipeline
        add_event = pipeline._add_event

        def observe_event(kind: str, version: int, message: str) -> None:
            if kind == "replan":
                step = next(step for step in pipeline.steps if step.version == version)
                self._record_replan(leader, step.attempt.plan)
            add_event(kind, version, message)

        pipeline._add_event = observe_event

    def _record_replan(self, leader: CoordinatorProcess, plan: Plan) -> None:
        simulation = self._coalition.simulation
        relays = [(leader.core._relay, lambda: True)]
        for name in filterfalse(simulation.is_corrupt, simulation.schedule.relay_names):
            if connection := leader.sessions.get(name):
                is_kept = partial(_is_connected, leader, connection)
                relays.append((connection.client.core, is_kept))
        for core, is_kept in relays:
            step = core and core.steps.get(plan.step_id)
            self.replanned_parts += [
                ReplannedPart(part.sender, plan.context, leader, is_kept)
                for item in (step.sums.values() if step else ())
                if item.packed
                for parts in item.adder.used_parts.values()
                for part in parts
                if part.header.signature in self._coalition.false_signatures
            ]

    def list_untraced_names(self) -> list[str]:
        """Return the signers of replanned_parts that the saved attempt could have contradicted."""
        simulation = self._coalition.simulation
        contexts = [commit.plan.context for commit in simulation.history.commits]
        saved = {(context.parent_id, context.scales) for context in contexts}
        names = {
            part.signer
            for part in self.replanned_parts
            if part.leader is simulation.leader and part.is_kept()
            if (part.context.parent_id, part.context.scales) in saved
        }
        return sorted(names - simulation.storage.control.exclusions.keys())

    def record_crash(self, leader: CoordinatorProcess) -> None:
        self._crashed_at.setdefault(leader, leader.clock.now)

    def list_unexcluded(self) -> list[Contradiction]:
        """Leave out statements about an unsaved parent, which no leader can recompute."""
        storage = self._coalition.simulation.storage
        saved_ids = {checkpoint.weights_id for checkpoint in storage.checkpoints}
        return [
            found
            for found in self.contradictions.values()
            if found.context.parent_id in saved_ids
            and found.signer not in storage.control.exclusions
        ]

    def is_erased(self, found: Contradiction) -> bool:
        """Return whether its leader crashed before the contradiction could be durable."""
        schedule = self._coalition.simulation.schedule
        window_seconds = WRITE_COUNT * schedule.write_seconds * (1 + schedule.jitter)
        return self._crashed_at.get(found.leader, inf) < found.seen_at + window_seconds

    def count_lost(self) -> int:
        return len({found.signer for found in self.list_unexcluded() if self.is_erased(found)})

    def _find_false_kind(self, statement: Statement) -> str | None:
        coalition = self._coalition
        if isinstance(statement, AttestedShard):
            is_false = (statement.key, statement.shard, statement.digest) in coalition.false_digests
            return "attestation" if is_false else None
        if isinstance(statement, SentPart):
            return "part" if statement.part.header.signature in coalition.false_signatures else None
        return "error report" if statement.signature in coalition.false_signatures else None


def _is_connected(leader: CoordinatorProcess, connection: Connection) -> bool:
    client = connection.client
    return leader.sessions.get(client.name) is connection and client.silent_since is None


def find_forgery(simulation: Simulation) -> str | None:
    """Describe the first saved version that differs from the computation in one process."""
    numerics, parent = simulation.job.numerics, simulation.initial
    for commit in simulation.history.commits:
        payload, loss, _ = compute_step(numerics, simulation.job.task, parent)
        parent, record = advance_checkpoint(numerics, parent, payload), commit.record
        saved = numerics.decode_payload(commit.payload)
        comparisons = {
            "number": record.version == parent.state.version,
            "scales": np.array_equal(saved.scales, payload.scales),
            "gradient": np.array_equal(saved.total, payload.total),
            "payload": commit.payload == numerics.encode_payload(payload),
            "weights": record.model_digest == compute_digest(parent.state.weights.data),
            "weights_id": record.weights_id == parent.weights_id,
            "loss": record.metrics.loss == loss,
        }
        if wrong := [name for name, is_equal in comparisons.items() if not is_equal]:
            return f"forgery: version {record.version} has a wrong {wrong[0]}"
    return None


def list_violations(simulation: Simulation, evidence: EvidenceLog) -> Iterator[str]:
    if forgery := find_forgery(simulation):
        yield forgery
        return
    exclusions, record = simulation.storage.control.exclusions, simulation.record
    for name in sorted(exclusions.keys() - simulation.liar_names):
        yield f"false exclusion: {name} signed nothing false, but it {exclusions[name].reason}"
    missed = {(c.signer, c.kind) for c in evidence.list_unexcluded() if not evidence.is_erased(c)}
    for name, kind in sorted(missed):
        yield f"missed exclusion: the leader saw a false {kind} of {name} contradicted"
    saved_count = len(simulation.history.commits)
    if (record.state, saved_count) != ("finished", record.target_version):
        reason = record.message or promises.describe_wait(simulation)
        yield f"unfinished job: it is {record.state} at version {saved_count}: {reason}"
    else:
        yield from promises.check_versions(simulation)
        for name in evidence.list_untraced_names():
            yield f"missed trace: a relay had added a false part of {name} before a replan"
    for name in sorted(simulation.deadlocked_names):
        yield f"deadlock: the memory limit of {name} has stalled the oldest step"
    yield from promises.check_budgets(simulation, simulation.is_corrupt)
