"""The attestations of one attempt, and the recomputations that complete or contradict them."""

from collections.abc import Callable, Iterable, Set
from functools import partial
from typing import Any

from gradcode.protocol.dispatch_messages import AuditOrder, GroupReport, KeyOrder
from gradcode.protocol.leader.adjudicator import Adjudicator, Case
from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.audits import AuditDeal
from gradcode.protocol.leader.conflicts import ConflictQueue
from gradcode.protocol.leader.disputes import (
    Dispute,
    FaultProof,
    GroupEvidence,
    Verdict,
    create_dispute,
    prove_false_attestations,
)
from gradcode.protocol.leader.recomputer import Recomputer, Results
from gradcode.protocol.messages import ErrorReport
from gradcode.training.shard import ShardFailure, ShardResult
from gradcode.verification.check import KEY_SIZE, Check
from gradcode.verification.summary import compute_checksum

FALSE_CHECKSUM_PENALTY = 2  # A checksum is not signed, so it proves nothing.


class Verifier:
    """It outlives its step's place in the pipeline, since a late attestation may be evidence."""

    def __init__(
        self, attempt: Attempt, deal: AuditDeal, recomputer: Recomputer, adjudicator: Adjudicator
    ) -> None:
        self._attempt, self._adjudicator = attempt, adjudicator
        self.deal, self.recomputer = deal, recomputer
        self.checks: dict[bytes, Check] = {}
        self.liar_names: set[str] = set()
        self.failure: tuple[int, ShardFailure] | None = None  # By the coordinator's computation.
        self.outage: str | None = None  # Why a worker could not read its batch.
        self.is_closed = False  # No more is recomputed than disputes need.
        self._open_count = 0  # Disputes that must end before the save.
        self._open_report_count = 0
        self._settling: set[tuple[bytes, int]] = set()  # By key and shard.
        signer_count = attempt.spec.config.coding.signer_count
        self._conflicts = ConflictQueue(adjudicator, signer_count, self._add_conflict)
        self._false_checksum_names: set[str] = set()
        self._held_cases: dict[int, Case] = {}  # By group.
        self._error_reports: list[tuple[int, str, ErrorReport]] = []

    @property
    def is_settled(self) -> bool:
        return not self._open_count and not any(check.conflicts for check in self.checks.values())

    @property
    def has_open_cases(self) -> bool:
        """Whether a dispute is open, even one that the save does not wait for."""
        return bool(self._open_count or self._conflicts.open)

    @property
    def has_error_reports(self) -> bool:
        """Whether workers may have stopped because a shard really fails."""
        return bool(self._error_reports or self._open_report_count or self.failure)

    def close(self) -> None:
        self.is_closed = True
        self._penalize_checksums()

    def draw_key(self) -> Check:
        """Call only when the claimed sum is fixed."""
        attempt = self._attempt
        members = [group.by_name.keys() for group in attempt.groups]
        check = Check(attempt.spec, attempt.environment.random.randbytes(KEY_SIZE), members)
        self.checks[check.key] = check
        attempt.send_to_all_groups(KeyOrder(attempt.plan.step_id, check.key))
        self._settle_trusted_shards(sorted(self.deal.trusted))
        return check

    def handle_report(self, report: GroupReport) -> None:
        for key in dict.fromkeys(attestation.key for attestation in report.attestations):
            for summary in report.summaries:
                self.checks[key].add_summary(summary)
        for attestation in report.attestations:
            self.checks[attestation.key].add_attestation(attestation)
        for shard, missing_count in () if self.is_closed else report.shortfalls.items():
            self._send_counts(shard, self.deal.handle_shortfall(report.group, shard, missing_count))
            self._settle_trusted_shards([shard] if shard in self.deal.trusted else [])
        for name, error_report in report.error_reports:
            if error_report.kind == "unavailable":
                self.outage = error_report.detail
            else:
                self._error_reports.append((report.group, name, error_report))

    def trust_shards(self, shards: Iterable[int]) -> None:
        """Stop waiting for workers to sign these."""
        shards = list(shards)
        for shard in shards:
            self._send_counts(shard, self.deal.trust_shard(shard))
        self._settle_trusted_shards(shards)

    def move_audits(self, group: int, remaining_names: Set[str]) -> None:
        """Deal to other groups the foreign shards that remaining_names have not signed."""
        check = next(reversed(self.checks.values()), None)
        counts = self.deal.signer_counts[group]
        for shard in sorted(counts.keys() - self._attempt.spec.get_group_shards(group)):
            signers = {item.signer.name for item in check.attestations[shard]} if check else set()
            if (missing_count := counts[shard] - len(signers & remaining_names)) > 0:
                changed = self.deal.handle_shortfall(group, shard, missing_count)
                self._send_counts(shard, [group, *changed])

    def open_disputes(self) -> None:
        """Call only when the parent is verified, so that any later leader can recompute it."""
        for check in self.checks.values():
            for shard in sorted(check.conflicts):
                if (digest := check.get_recomputed_digest(shard)) is not None:
                    check.conflicts.remove(shard)
                    self.exclude(prove_false_attestations(check.attestations[shard], shard, digest))
        self._conflicts.start_cases(self.checks.values(), self.is_closed)
        while self._error_reports:
            group, name, report = self._error_reports.pop()
            signer = self._attempt.groups[group].by_name[name].identity
            dispute = self._create_dispute((report.shard,), error_report=(signer, report))
            self._open_report_count += 1
            self._submit(dispute, partial(self._overrule_report, name, report))

    def judge_checksums(
        self, shard: int, checksums: dict[str, bytes], callback: Callable[[list[str]], None]
    ) -> None:
        """Recompute shard, and pass callback the workers that reported another checksum."""

        def compare_checksums(results: Results | None) -> None:
            if results and isinstance(result := results[shard], ShardResult):
                expected = compute_checksum(result.quantized)
                names = [name for name, checksum in checksums.items() if checksum != expected]
                self._attempt.event_counts["false_checksums"] += len(names)
                self._false_checksum_names.update(names)
                if self.is_closed:
                    self._penalize_checksums()
                callback(names)

        self._conflicts.suspect_names.update(checksums)
        self.recomputer.request([shard], compare_checksums)

    def compute_group_sums(self, group: int, callback: Callable[[Verdict], None]) -> None:
        shards = tuple(self._attempt.spec.get_group_shards(group))
        self._submit(self._create_dispute(shards, needs_sums=True), callback)

    def hold_evidence(self, evidence: GroupEvidence) -> None:
        """Store the messages of a wrong sum that may prove to be a wraparound."""
        if case := self._held_cases.get(evidence.group):
            self._adjudicator.update_case(case)
        else:
            self._held_cases[evidence.group] = self._adjudicator.add_case(
                self._create_group_dispute(evidence), self.recomputer, lambda verdict: None
            )

    def release_evidence(self, group: int) -> None:
        if case := self._held_cases.pop(group, None):
            self._adjudicator.dismiss_case(case)

    def judge_group(self, evidence: GroupEvidence, callback: Callable[[Verdict], None]) -> None:
        self.release_evidence(evidence.group)
        self._submit(self._create_group_dispute(evidence), callback)

    def exclude(self, proofs: Iterable[FaultProof]) -> None:
        plan = self._attempt.plan
        for proof in proofs:
            if proof.signer.name not in self.liar_names:
                self.liar_names.add(proof.signer.name)
                self._attempt.event_counts["convictions"] += 1
                self._adjudicator.exclude(proof, plan.version, plan.parent_id)

    def _penalize_checksums(self) -> None:
        now, reason = self._attempt.environment.get_time(), "it reported a wrong checksum"
        for name in sorted(self._false_checksum_names - self.liar_names):
            self._attempt.fleet.add_penalty(name, now, FALSE_CHECKSUM_PENALTY, reason)
        self._false_checksum_names.clear()

    def _create_dispute(self, shards: tuple[int, ...], **fields: Any) -> Dispute:
        return create_dispute(self._attempt.spec.job_id, self._attempt.plan, shards, **fields)

    def _create_group_dispute(self, evidence: GroupEvidence) -> Dispute:
        shards = tuple(self._attempt.spec.get_group_shards(evidence.group))
        return self._create_dispute(shards, key=next(reversed(self.checks), None), group=evidence)

    def _send_counts(self, shard: int, groups: Iterable[int]) -> None:
        for group in groups:
            counts = {shard: self.deal.signer_counts[group][shard]}
            self._attempt.send_to_group(
                group, AuditOrder(self._attempt.plan.step_id, group, counts)
            )

    def _settle_trusted_shards(self, shards: list[int]) -> None:
        if (key := next(reversed(self.checks), None)) is None:
            self.recomputer.prefetch(shards)
            return
        for shard in shards:
            is_unverified = shard in self.checks[key].unverified
            if is_unverified and (key, shard) not in self._settling:
                self._settling.add((key, shard))
                self._submit(self._create_dispute((shard,), key=key))

    def _add_conflict(self, check: Check, shard: int) -> Case:
        attestations = check.attestations[shard]
        dispute = self._create_dispute((shard,), key=check.key, attestations=attestations)

        def accept_verdict(verdict: Verdict) -> None:
            del self._conflicts.open[check.key, shard]
            self._apply_verdict(dispute, verdict)

        return self._adjudicator.add_case(dispute, self.recomputer, accept_verdict)

    def _submit(self, dispute: Dispute, callback: Callable[[Verdict], None] | None = None) -> None:
        is_blocking = dispute.has_evidence
        self._open_count += is_blocking

        def accept_verdict(verdict: Verdict) -> None:
            self._open_count -= is_blocking
            self._apply_verdict(dispute, verdict)
            if callback:
                callback(verdict)

        case = self._adjudicator.add_case(dispute, self.recomputer, accept_verdict)
        self._adjudicator.start_case(case)

    def _apply_verdict(self, dispute: Dispute, verdict: Verdict) -> None:
        self.exclude(verdict.proofs)
        if verdict.failure:
            shard, failure = self.failure = verdict.failure
            for check in self.checks.values() if failure.kind != "error" else ():
                self.exclude(prove_false_attestations(check.attestations[shard], shard, b""))
        if dispute.key is not None:
            self._settle_shards(self.checks[dispute.key], dispute, verdict)
        if not (self.is_closed or verdict.failure):  # A cached shard needs no audit under any key.
            shards = [shard for shard in dispute.shards if shard not in self.deal.trusted]
            self.trust_shards(filter(self.recomputer.has_started, shards))

    def _settle_shards(self, check: Check, dispute: Dispute, verdict: Verdict) -> None:
        if not verdict.summaries:  # The step fails, or its parent is lost.
            check.conflicts.difference_update(dispute.shards)
        for shard, summary in verdict.summaries.items():
            check.settle_shard(shard, summary)
            digest = check.get_recomputed_digest(shard) or b""
            self.exclude(prove_false_attestations(check.attestations[shard], shard, digest))

    def _overrule_report(self, name: str, report: ErrorReport, verdict: Verdict) -> None:
        self._open_report_count -= 1
        if report.kind == "error" and not verdict.failure:  # A local fault is not a lie.
            now = self._attempt.environment.get_time()
            self._attempt.fleet.add_penalty(
                name, now, 2, "it failed on a shard that others compute"
            )
