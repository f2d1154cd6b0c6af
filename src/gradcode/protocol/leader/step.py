"""One attempt at a version, as the leader sees it.

collecting -> checking -> auditing -> verified. A sum that fails its check leads to correcting, and
from there to checking under a new key. The optimizer runs on each slice during the first phase.
"""

from collections.abc import Callable, Set
from dataclasses import dataclass
from functools import partial
from typing import Literal

from gradcode.protocol.dispatch_messages import Blockage, GroupReport
from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.candidate import CandidateStream, find_wrong_segments
from gradcode.protocol.leader.collection import Collection
from gradcode.protocol.leader.correction import Correction
from gradcode.protocol.leader.disputes import Verdict
from gradcode.protocol.leader.verifier import Verifier
from gradcode.protocol.messages import Release
from gradcode.schema.task import FloatArray
from gradcode.training.numerics import TrainingState
from gradcode.training.step_builder import Candidate
from gradcode.verification.check import Check
from gradcode.verification.summary import Claims

Phase = Literal["collecting", "checking", "auditing", "correcting", "verified"]
DEPLETED_FRACTION = 0.25  # Of a group's members, excluded during an attempt.
# A small model's key is drawn after the optimizer, which the attestations would delay. The workers
# of a large one need the check early, since it frees their gradients.
MAX_LATE_KEY_LENGTH = 1 << 24


@dataclass(frozen=True)
class Match:
    """The candidate's sum has the fingerprints of these claims."""

    claims: Claims
    revision: int  # Of the check.
    ratios: FloatArray


class Step:
    def __init__(
        self,
        attempt: Attempt,
        parent: TrainingState,
        verifier: Verifier,
        advance: Callable[[], None],
    ) -> None:
        self.attempt, self.verifier = attempt, verifier
        self.version = attempt.plan.version
        self.phase: Phase = "collecting"
        self.collection = Collection(attempt, parent, advance)
        self.check: Check | None = None
        self.match: Match | None = None
        self.rejected_count = 0
        self.has_final_scales = False  # It is verified, and its error bound is useful.
        self.is_over_budget = False
        self.blockages: dict[int, tuple[Blockage, float]] = {}  # By group, with the report's time.
        self.traffic: dict[int, tuple[int, int, int]] = {}  # By group, as in GroupReport.
        self.milestones: dict[str, float] = {}  # When each phase last ended.
        self._parent = parent
        self._advance = advance
        self._stream: CandidateStream | None = None
        self._correction: Correction | None = None
        self._judged_groups: set[int] = set()  # A verdict on their messages is pending.
        self._ordered_copies: set[tuple[str, int]] = set()  # By worker and shard.
        self._false_copies: set[tuple[str, int]] = set()
        self._is_checking = False

    @property
    def candidate(self) -> Candidate | None:
        return self._stream.candidate if self._stream else None

    @property
    def is_verified(self) -> bool:
        """Whether every shard is verified, and the sum has exactly those fingerprints."""
        check, match = self.check, self.match
        return bool(check and match and not check.unverified and match.revision == check.revision)

    @property
    def is_tracing(self) -> bool:
        """Whether a check or a trace may still expose the signer of a wrong sum."""
        is_correcting = self._correction and not self._correction.is_idle
        return bool(self._is_checking or is_correcting or self.collection.sums.disputed_groups)

    def handle_report(self, report: GroupReport, now: float) -> None:
        self.traffic[report.group] = (report.sender_count, report.sender_bytes, report.max_bytes)
        self.is_over_budget |= report.is_over_budget
        if report.blockage:
            self.blockages[report.group] = (report.blockage, now)
        if self.phase == "collecting" and report.is_cut:
            self.milestones["compute"] = now
            self.verifier.recomputer.prefetch(sorted(self.verifier.deal.trusted))
        self.collection.handle_report(report, now)
        self._ordered_copies.update(report.ordered_copies)
        for coded in report.rounds:
            for name in coded.header.rejected_workers:
                self._ordered_copies.discard((name, coded.combinations[name].shards[0]))
        self._recompute_false_sums()
        for shard, checksums in report.checksums.items():
            self.verifier.judge_checksums(shard, checksums, partial(self._add_false_copies, shard))
            recomputer, shards = (
                self.verifier.recomputer,
                self.attempt.spec.get_group_shards(report.group),
            )
            if (
                sum(map(recomputer.has_started, shards)) > 1
            ):  # Two liars may have agreed on a shard.
                recomputer.prefetch(shards)

    def handle_exclusion(self, name: str, excluded_names: Set[str]) -> None:
        """Take the work of a depleted group from it, since the whole fleet would wait for it."""
        for group, placed in enumerate(() if self.verifier.is_closed else self.attempt.groups):
            remaining_names = placed.by_name.keys() - excluded_names
            is_depleted = len(remaining_names) <= (1 - DEPLETED_FRACTION) * len(placed.members)
            if is_depleted and name in placed.by_name:
                self.verifier.move_audits(group, remaining_names)
                if self.awaits_workers(group) and group not in self.collection.relays.decodable_at:
                    self._recompute_group(group)

    def advance(self, is_parent_verified: bool, may_build: bool) -> None:
        """may_build is whether the memory for one more candidate is free."""
        attempt, collection, now = (
            self.attempt,
            self.collection,
            self.attempt.environment.get_time(),
        )
        if is_parent_verified:
            self.open_disputes()
        if self._correction:
            self._correction.diagnose_sums()
            if self._correction.is_finished:
                self.phase, self._correction = "collecting", None
                self.milestones["correction"] = now
        if self.phase == "collecting" and collection.is_complete:
            if "upload" not in self.milestones:
                self.milestones["upload"] = now
                collection.relays.record_timings(now)
            is_small = attempt.layout.padded_length <= MAX_LATE_KEY_LENGTH
            if is_parent_verified and (self.candidate or not (is_small and may_build)):
                self.phase, self.check = "checking", self.verifier.draw_key()
        if self.phase in ("collecting", "checking") and may_build:
            if not self._stream and len(collection.sums.incomplete_slices) < len(attempt.slices):
                self._stream = CandidateStream(
                    attempt, self._parent, collection.sums, self._advance
                )
            if self._stream:
                self._stream.apply_complete_slices()
        if self.candidate:
            self.milestones.setdefault("optimizer", now)
        if self.phase == "auditing" and self.check and self.match:
            if self.match.revision != self.check.revision:
                self.phase, self.match = "checking", None
            elif self.is_verified and self._is_settled():
                self.phase = "verified"
                self.milestones["audit"] = now
                self.verifier.close()
                collection.free_sums()
                while collection.sums.suspect_groups:
                    self.verifier.release_evidence(collection.sums.suspect_groups.popitem()[0])
                attempt.send_to_all_groups(Release(attempt.plan.step_id, is_final=True))
        if self.phase == "checking":
            self._start_check()

    def open_disputes(self) -> None:
        self.verifier.open_disputes()
        self.verifier.exclude(self.collection.relays.proofs)
        sums = self.collection.sums
        # No repair will explain these wrong sums.
        sums.disputed_groups |= sums.suspect_groups.keys() & sums.withdrawn_groups
        for group in sorted(sums.disputed_groups - self._judged_groups):
            self._recompute_group(group)
            self._judge_group(group)
        for group, has_changed in sums.suspect_groups.items():
            if has_changed:
                sums.suspect_groups[group] = False
                self.verifier.hold_evidence(sums.evidence[group])

    def continue_traces(self) -> None:
        """Call after cancel, in place of advance, while is_tracing."""
        self.open_disputes()
        if self._correction:
            self._correction.diagnose_sums()

    def awaits_workers(self, group: int) -> bool:
        sums = self.collection.sums
        is_disputed = group in sums.disputed_groups or group in sums.withdrawn_groups
        return not is_disputed and bool(sums.list_missing_slices(group))

    def cancel(self) -> None:
        if self._stream:
            self._stream.cancel()
        self.verifier.close()
        # No sum is needed any more, so none is repaired or rerouted.
        self.collection.sums.withdrawn_groups.update(range(len(self.attempt.groups)))

    def _is_settled(self) -> bool:
        return self.verifier.is_settled and not self.collection.sums.disputed_groups

    def _get_claims(self) -> Claims | None:
        """Return the accepted summaries, if nothing that is known may still change them."""
        check = self.check
        if check is None or check.unaccepted or check.conflicts or self._is_checking:
            return None
        return check.get_claims(self.attempt.layout)

    def _start_check(self) -> None:
        attempt, candidate, check = self.attempt, self.candidate, self.check
        if candidate is None or check is None or (claims := self._get_claims()) is None:
            return
        self._is_checking, revision = True, check.revision

        def check_sum() -> set[int] | Match:
            if wrong_segments := find_wrong_segments(attempt, candidate, claims):
                return wrong_segments
            compute_ratios = attempt.job.numerics.compute_group_ratios
            ratios = compute_ratios(candidate.total_energies, claims.energies)
            candidate.encode_payload(ratios)  # The candidate caches the result.
            return Match(claims, revision, ratios)

        def accept_result(result: set[int] | Match) -> None:
            self._is_checking = False
            if isinstance(result, Match):
                if self.verifier.is_closed:
                    return
                self.phase, self.match = "auditing", result
                attempt.environment.stage_payload(candidate.encode_payload(result.ratios))
                self.milestones["fingerprints"] = attempt.environment.get_time()
                attempt.send_to_all_groups(Release(attempt.plan.step_id, is_final=False))
            elif revision == check.revision:
                self.phase, self._stream = "correcting", None
                self._correction = Correction(
                    attempt, self.collection, check, result, self._advance
                )
                self.rejected_count += 1
                self._recompute_lying_groups(check)
            self._advance()

        attempt.environment.submit("check", check_sum, accept_result)

    def _recompute_lying_groups(self, check: Check) -> None:
        """A worker that signed a wrong fingerprint has probably sent a wrong message too."""
        for shard, signers in sorted(check.signers.items()):
            wrong = (names for digest, names in signers.items() if digest != check.accepted[shard])
            self._add_false_copies(shard, [name for names in wrong for name in names])

    def _add_false_copies(self, shard: int, names: list[str]) -> None:
        self._false_copies.update((name, shard) for name in names)
        self._recompute_false_sums()

    def _recompute_false_sums(self) -> None:
        for _, shard in () if self.match else sorted(self._false_copies & self._ordered_copies):
            self._recompute_group(shard // self.attempt.spec.shards_per_group)

    def _recompute_group(self, group: int) -> None:
        def accept_sums(verdict: Verdict) -> None:
            if verdict.group_sums and not self.verifier.is_closed:
                self.collection.accept_recomputed_sums(group, verdict.group_sums)

        if group not in self.collection.sums.withdrawn_groups:
            self.attempt.event_counts["recomputed_groups"] += 1
            self.collection.withdraw_group(group)
            self.verifier.compute_group_sums(group, accept_sums)

    def _judge_group(self, group: int) -> None:
        sums, check = self.collection.sums, self.check

        def close_evidence(results: object) -> None:
            """The traces that arrived during the recomputation need no second one."""
            sums.reset_evidence(group)
            sums.suspect_groups.pop(group, None)
            self.verifier.release_evidence(group)
            if self.check is check:
                sums.disputed_groups.discard(group)

        evidence = sums.evidence[group]
        sums.disputed_groups.remove(group)
        self._judged_groups.add(group)
        if group in sums.suspect_groups:
            sums.suspect_groups[group] = False
        self.verifier.recomputer.request(self.attempt.spec.get_group_shards(group), close_evidence)
        self.verifier.judge_group(evidence, partial(self._accept_group, group))

    def _accept_group(self, group: int, verdict: Verdict) -> None:
        self._judged_groups.remove(group)
        accuser = self.collection.relays.accusers.pop(group, None)
        has_liar = not self.verifier.liar_names.isdisjoint(self.attempt.groups[group].by_name)
        if accuser and not verdict.proofs and not has_liar:
            now = self.attempt.environment.get_time()
            self.attempt.fleet.add_penalty(accuser, now, 2, "it reported a false parity error")
