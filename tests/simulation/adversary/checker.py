"""Judges an adversarial run by the single-process computation and the coalition's own record.

It uses neither the verification rule nor the leader's fingerprint check.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from math import inf

import numpy as np

from gradcode.common.hashing import Buffer, compute_digest
from gradcode.protocol.evidence.proofs import AttestedShard, SentPart, Statement
from gradcode.protocol.messages import Message, StepContext
from gradcode.training.chain import advance_checkpoint, compute_step
from simulation import promises
from simulation.adversary.coalition import Coalition
from simulation.cluster import Simulation
from simulation.coordinator import CoordinatorProcess
from simulation.history import History
from simulation.processes import Process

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


class EvidenceLog:
    def __init__(self, coalition: Coalition) -> None:
        self._coalition = coalition
        self.contradictions: dict[object, Contradiction] = {}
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
