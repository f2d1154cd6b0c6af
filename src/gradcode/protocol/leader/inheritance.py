"""The disputes of earlier leaders: those that they stored, and those that nodes send again."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Any

import msgspec
import numpy as np

from gradcode.pki.credentials import Identity
from gradcode.protocol.dispatch_messages import MAX_UNSAVED_STEPS, StepStatements
from gradcode.protocol.environment import LeaderEnvironment
from gradcode.protocol.leader.adjudicator import Adjudicator, Case
from gradcode.protocol.leader.control import ControlWriter
from gradcode.protocol.leader.disputes import Dispute, GroupEvidence, Verdict, create_dispute
from gradcode.protocol.leader.recomputer import Recomputer
from gradcode.protocol.messages import PartDigest, Plan, TraceReply
from gradcode.training.shard import JobResources
from gradcode.verification.check import SignedAttestation

MAX_TRACE_BYTES = 1 << 20  # From one relay in one term.
Cell = tuple[bytes, int]  # A key and a shard, or a step_id and a group.


class InheritedDisputes:
    """They are judged one at a time, since no step waits for them."""

    def __init__(
        self,
        environment: LeaderEnvironment,
        job: JobResources,
        control: ControlWriter,
        adjudicator: Adjudicator,
        stored: Iterable[Dispute],
    ) -> None:
        self._environment, self._job = environment, job
        self._control, self._adjudicator = control, adjudicator
        self._waiting: list[Case] = []
        self._running: Case | None = None
        self._attestations: defaultdict[Cell, dict[str, SignedAttestation]] = defaultdict(dict)
        self._statements: dict[Cell, StepStatements] = {}
        self._parts: defaultdict[Cell, list[PartDigest]] = defaultdict(list)  # In no case yet.
        self._trace_bytes: Counter[str] = Counter()  # By relay.
        self._cases: dict[Cell, Case] = {}  # The open ones that were not stored before.
        for dispute in stored:
            if dispute.job_id == job.spec.job_id:
                self._add_case(dispute)

    def handle_statements(self, message: StepStatements) -> None:
        if message.job_id != self._job.spec.job_id:
            return
        plan, cells = message.plan, dict[Cell, None]()
        self._statements[plan.step_id, message.group] = message
        self._dispute_parts((plan.step_id, message.group))
        for name, report in message.error_reports.items():
            signer = message.members[name]
            if report.kind in ("overflow", "non_finite") and not self._is_readmitted(signer, plan):
                self._open_dispute(plan, (report.shard,), error_report=(signer, report))
        for attestation in message.attestations:
            if self._is_readmitted(attestation.signer, plan):
                continue
            for shard in attestation.shards:
                self._attestations[attestation.key, shard][attestation.signer.name] = attestation
                cells[attestation.key, shard] = None
        for key, shard in cells:
            attestations = list(self._attestations[key, shard].values())
            if case := self._cases.get((key, shard)):
                case.dispute.attestations = attestations
                self._adjudicator.update_case(case)
            elif len({attestation.get_digest(shard) for attestation in attestations}) > 1:
                case = self._open_dispute(plan, (shard,), key=key, attestations=attestations)
                self._cases[key, shard] = case

    def handle_trace(self, relay_name: str, reply: TraceReply) -> None:
        """Only the workers' signatures in reply count, so the relay need not be trusted."""
        self._trace_bytes[relay_name] += len(msgspec.msgpack.encode(reply))
        for traced in reply.groups if self._trace_bytes[relay_name] <= MAX_TRACE_BYTES else ():
            self._parts[reply.step_id, traced.group] += traced.parts
            self._dispute_parts((reply.step_id, traced.group))

    def start_next_case(self, saved_version: int) -> None:
        """Start a dispute whose parent may be a saved version."""
        for case in [] if self._running else list(self._waiting):
            if self._is_resolved(case.dispute):
                self._dismiss_case(case)
            elif case.dispute.version <= saved_version + 1 and not self._running:
                self._waiting.remove(case)
                self._running = case
                self._adjudicator.start_case(case)

    def _dispute_parts(self, cell: Cell) -> None:
        if (message := self._statements.get(cell)) is None:
            return
        plan, members, case = message.plan, message.members, self._cases.get(cell)
        parts = [
            part
            for part in self._parts.pop(cell, ())
            if part.worker in members and not self._is_readmitted(members[part.worker], plan)
        ]
        if case and case in self._waiting and case.dispute.group:
            case.dispute.group.parts += parts
            self._adjudicator.update_case(case)
        elif parts:
            shards = tuple(self._job.spec.get_group_shards(message.group))
            evidence = GroupEvidence(message.group, members, message.rounds, parts)
            self._cases[cell] = self._open_dispute(plan, shards, group=evidence)

    def _is_readmitted(self, signer: Identity, plan: Plan) -> bool:
        """Return whether an operator has lifted an exclusion that may postdate plan."""
        exclusions = (readmission.exclusion for readmission in self._control.latest.readmissions)
        return any(
            (exclusion.name, exclusion.job_id) == (signer.name, self._job.spec.job_id)
            and plan.version <= exclusion.version + MAX_UNSAVED_STEPS
            for exclusion in exclusions
        )

    def _is_resolved(self, dispute: Dispute) -> bool:
        """Return whether every signer that may have lied is already excluded."""
        excluded_names = self._adjudicator.excluded_names
        if dispute.error_report:
            return dispute.error_report[0].name in excluded_names
        remaining = [a for a in dispute.attestations if a.signer.name not in excluded_names]
        digests = {attestation.get_digest(dispute.shards[0]) for attestation in remaining}
        has_honest_signer = len(remaining) >= self._job.spec.config.coding.signer_count
        return not dispute.group and (not digests or (len(digests) == 1 and has_honest_signer))

    def _open_dispute(self, plan: Plan, shards: tuple[int, ...], **evidence: Any) -> Case:
        return self._add_case(create_dispute(self._job.spec.job_id, plan, shards, **evidence))

    def _add_case(self, dispute: Dispute) -> Case:
        case = self._adjudicator.add_case(dispute, self._get_recomputer(dispute), self._finish_case)
        self._waiting.append(case)
        return case

    def _get_recomputer(self, dispute: Dispute) -> Recomputer:
        """The disputes of one attempt restore its parent once."""
        for case in self._waiting:
            if (case.dispute.parent_id, case.dispute.scales) == (dispute.parent_id, dispute.scales):
                return case.recomputer
        context = (dispute.version, dispute.parent_id, np.frombuffer(dispute.scales, np.float32))
        return Recomputer(self._environment, self._job, self._adjudicator.capacity, *context, None)

    def _finish_case(self, verdict: Verdict) -> None:
        assert self._running is not None
        claim = _get_error_claim(self._running.dispute)
        self._forget_case(self._running)
        self._running = None
        # Every worker that computed the shard repeats a true report.
        for case in list(self._waiting) if claim and not verdict.proofs else ():
            if _get_error_claim(case.dispute) == claim:
                self._dismiss_case(case)

    def _dismiss_case(self, case: Case) -> None:
        self._waiting.remove(case)
        self._forget_case(case)
        self._adjudicator.dismiss_case(case)

    def _forget_case(self, case: Case) -> None:
        self._cases = {cell: other for cell, other in self._cases.items() if other is not case}


def _get_error_claim(dispute: Dispute) -> tuple[object, ...] | None:
    if dispute.error_report is None:
        return None
    return dispute.parent_id, dispute.scales, dispute.shards, dispute.error_report[1].kind
