"""Judges an adversarial run by the single-process computation and the coalition's own record.

It uses neither the verification rule nor the leader's fingerprint check.
"""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial

import numpy as np

from gradcode.common.hashing import Buffer, compute_digest
from gradcode.protocol.messages import LEADER, Message, Plan
from gradcode.training.chain import advance_checkpoint, compute_step
from gradcode.training.shard import ShardResult
from simulation.adversary.coalition import Coalition
from simulation.cluster import Simulation
from simulation.history import History
from simulation.nodes import LeaderProcess
from simulation.processes import Process

# Evidence is durable after the write that is in progress and its own.
WRITE_COUNT = 2


class PlanHistory(History):
    """Records only plans and commits, unless lines is set. That halves the time of a run."""

    def record_send(
        self, sender: Process, receiver: Process, message: Message, payload: Buffer
    ) -> None:
        if self.lines is not None:
            super().record_send(sender, receiver, message, payload)
        elif isinstance(message, Plan):
            self.plans[message.step_id] = message

    def observe_reports(self, pipeline) -> None:
        """EvidenceLog observes them."""


@dataclass
class Contradiction:
    """A false statement that a leader has read, together with something that contradicts it."""

    signer: str
    kind: str
    leader: LeaderProcess
    seen_at: float


class EvidenceLog:
    def __init__(self, coalition: Coalition) -> None:
        self._coalition = coalition
        self.contradictions: dict[object, Contradiction] = {}
        self.lost_count = 0  # Contradictions that a crash has erased before they were durable.
        # By leader, key and shard, the signers of each digest. None stands for the leader's own.
        self._signers: defaultdict[tuple, defaultdict[bytes | None, set[str]]]
        self._signers = defaultdict(partial(defaultdict, set))
        # What dispatchers outside the leader have read: digests by key, shard and signer.
        self._dispatched_digests: defaultdict[tuple, dict[str, bytes]] = defaultdict(dict)
        self._dispatched_errors: set[bytes] = set()
        self._observed_steps: set[bytes] = set()

    def observe_leader(self, leader: LeaderProcess) -> None:
        pipeline = leader.core.pipeline
        handle_report, add_case = pipeline._handle_report, pipeline._adjudicator.add_case

        def observe_report(attempt, verifier, report, now) -> None:
            if attempt.dispatcher_names[report.group] != LEADER:
                self._record_dispatched(report)
            self._record_report(leader, attempt.plan, report)
            handle_report(attempt, verifier, report, now)

        def observe_dispute(dispute, recomputer, callback):
            def observe_verdict(verdict) -> None:
                for shard in verdict.summaries:
                    self._record_digest(leader, dispute.key, shard, None, "")
                callback(verdict)

            return add_case(dispute, recomputer, observe_verdict)

        pipeline._handle_report, pipeline._adjudicator.add_case = observe_report, observe_dispute

    def record_crash(self, leader: LeaderProcess) -> None:
        schedule = leader.simulation.schedule
        window_seconds = WRITE_COUNT * schedule.write_seconds * (1 + schedule.jitter)
        for key, found in list(self.contradictions.items()):
            is_recent = leader.clock.now - found.seen_at < window_seconds
            if found.leader is leader and is_recent and not self._is_at_dispatchers(key, found):
                del self.contradictions[key]
                self.lost_count += found.signer not in leader.simulation.storage.control.exclusions

    def _is_at_dispatchers(self, key, found: Contradiction) -> bool:
        """Return whether the statement, and any that contradicts it, survive the leader."""
        if found.kind != "attestation":
            return key in self._dispatched_errors
        digests = self._dispatched_digests[key[:2]]
        return found.signer in digests and len(set(digests.values())) > 1

    def _add_contradiction(self, key, signer, kind, leader) -> None:
        if not leader.core.pipeline.is_ended:
            self.contradictions.setdefault(
                key, Contradiction(signer, kind, leader, leader.clock.now)
            )

    def _record_dispatched(self, report) -> None:
        self._dispatched_errors.update(error.signature for _, error in report.error_reports)
        for attestation in report.attestations:
            for shard, digest in zip(attestation.shards, attestation.digests, strict=True):
                self._dispatched_digests[attestation.key, shard][attestation.signer.name] = digest

    def _record_report(self, leader: LeaderProcess, plan: Plan, report) -> None:
        simulation = leader.simulation
        for attestation in report.attestations:
            for shard, digest in zip(attestation.shards, attestation.digests, strict=True):
                self._record_digest(leader, attestation.key, shard, digest, attestation.signer.name)
        if (step := leader.core.pipeline.steps_by_id.get(plan.step_id)) is None:
            return
        # No leader can recompute a shard of a parent that is never saved.
        is_parent_saved = plan.parent_id == simulation.storage.checkpoint.weights_id
        for name, error in report.error_reports if is_parent_saved else ():
            if error.signature in self._coalition.false_signatures and error.kind != "unavailable":
                self._add_contradiction(error.signature, name, "error report", leader)
        if plan.step_id not in self._observed_steps:
            self._observed_steps.add(plan.step_id)
            reject_sum = step.collection.reject_sum

            def observe_rejection(rejected, *arguments) -> None:
                self._record_rejection(leader, step, rejected)
                reject_sum(rejected, *arguments)

            step.collection.reject_sum = observe_rejection

    def _record_digest(self, leader, key: bytes, shard: int, digest: bytes | None, name) -> None:
        signers = self._signers[leader, key, shard]
        signers[digest].add(name)
        for other, names in signers.items() if len(signers) > 1 else ():
            for signer in names if (key, shard, other) in self._coalition.false_digests else ():
                self._add_contradiction((key, shard, signer), signer, "attestation", leader)

    def _record_rejection(self, leader: LeaderProcess, step, rejected) -> None:
        """The false parts of one group's sum are contradicted, unless it only wrapped around."""
        if not isinstance(rejected.source, str):
            return
        coalition, attempt, (group,) = self._coalition, step.attempt, rejected.groups
        plot, segments = (
            coalition.get_plot(attempt.plan.step_id),
            attempt.slices[rejected.slice_index],
        )
        error = rejected.unpack_values(attempt.layout.get_length(segments)).astype(np.int64)
        for shard in attempt.spec.get_group_shards(group):
            if not isinstance(result := coalition.compute_shard(plot, shard), ShardResult):
                return
            error -= attempt.layout.gather_segments(result.quantized.values, segments)
        if (error % attempt.spec.code.prime).any():
            for part in _list_parts(step.collection.sums.evidence[group]):
                is_input = part.slice_index == rejected.slice_index
                if is_input and part.signature in coalition.false_signatures:
                    self._add_contradiction(part.signature, part.worker, "part", leader)


def _list_parts(evidence) -> list:
    return [*evidence.parts, *(part for claim in evidence.relay_claims for part in claim.parts)]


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
    missed = {(c.signer, c.kind) for c in evidence.contradictions.values()}
    for name, kind in sorted(missed):
        if name not in exclusions:
            yield f"missed exclusion: the leader saw a false {kind} of {name} contradicted"
    saved_count = len(simulation.history.commits)
    if (record.state, saved_count) != ("finished", record.target_version):
        reason = record.message or simulation.leader.core.describe_activity()[0]
        yield f"unfinished job: it is {record.state} at version {saved_count}: {reason}"
