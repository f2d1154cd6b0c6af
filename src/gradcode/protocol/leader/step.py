"""One attempt at a version, as the leader sees it.

collecting -> checking -> auditing -> verified. A sum that fails its check leads to correcting, and
from there to checking under a new key. The optimizer runs on each slice during the first phase.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Literal

from gradcode.protocol.dispatch_messages import Blockage, GroupReport
from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.candidate import CandidateStream, find_wrong_segments
from gradcode.protocol.leader.collection import Collection
from gradcode.protocol.leader.disputes import Verdict
from gradcode.protocol.leader.relay_sums import PartialSum
from gradcode.protocol.leader.verifier import Verifier
from gradcode.protocol.messages import Release
from gradcode.schema.task import FloatArray
from gradcode.training.numerics import TrainingState
from gradcode.training.step_builder import Candidate
from gradcode.verification.check import Check
from gradcode.verification.summary import Claims

Phase = Literal["collecting", "checking", "auditing", "correcting", "verified"]
WrongSums = list[tuple[PartialSum, tuple[int, ...]]]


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
        self._wrong_segments: set[int] = set()
        self._right_sums: set[PartialSum] = set()  # Under the revision of the check below.
        self._diagnosed_revision = 0
        self._recomputing_groups: set[int] = set()
        self._is_busy = False  # A check or a diagnosis runs.

    @property
    def candidate(self) -> Candidate | None:
        return self._stream.candidate if self._stream else None

    @property
    def is_verified(self) -> bool:
        """Whether every shard is verified, and the sum has exactly those fingerprints."""
        check, match = self.check, self.match
        return bool(check and match and not check.unverified and match.revision == check.revision)

    def handle_report(self, report: GroupReport, now: float) -> None:
        self.traffic[report.group] = (report.sender_count, report.sender_bytes, report.max_bytes)
        self.is_over_budget |= report.is_over_budget
        if report.blockage:
            self.blockages[report.group] = (report.blockage, now)
        if self.phase == "collecting" and any(r.header.kind == "first" for r in report.rounds):
            self.milestones["compute"] = now
        self.collection.handle_report(report, now)

    def advance(self, is_parent_verified: bool, may_build: bool) -> None:
        """may_build is whether the memory for one more candidate is free."""
        attempt, collection, now = (
            self.attempt,
            self.collection,
            self.attempt.environment.get_time(),
        )
        if is_parent_verified:
            self.open_disputes()
        if self.phase == "correcting":
            self._correct_sum()
        if self.phase == "collecting" and collection.is_complete:
            if "upload" not in self.milestones:
                self.milestones["upload"] = now
                collection.relays.record_timings(now)
            if is_parent_verified:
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
                self.verifier.is_closed = True
                collection.sums.by_slice = [[] for _ in attempt.slices]
                attempt.send_to_all_groups(Release(attempt.plan.step_id, is_final=True))
        if self.phase == "checking":
            self._start_check()

    def open_disputes(self) -> None:
        self.verifier.open_disputes()
        self.verifier.exclude(self.collection.relays.proofs)
        self._recompute_disputed_groups()

    def awaits_workers(self, group: int) -> bool:
        sums = self.collection.sums
        is_disputed = group in sums.disputed_groups or group in self._recomputing_groups
        return not is_disputed and bool(sums.list_missing_slices(group))

    def cancel(self) -> None:
        if self._stream:
            self._stream.cancel()
        self.verifier.is_closed = True

    def _is_settled(self) -> bool:
        return self.verifier.is_settled and not self.collection.sums.disputed_groups

    def _get_claims(self) -> Claims | None:
        """Return the accepted summaries, if nothing that is known may still change them."""
        check = self.check
        if check is None or check.unaccepted or check.conflicts or self._is_busy:
            return None
        return check.get_claims(self.attempt.layout)

    def _start_check(self) -> None:
        attempt, candidate, check = self.attempt, self.candidate, self.check
        if candidate is None or check is None or (claims := self._get_claims()) is None:
            return
        self._is_busy, revision = True, check.revision

        def check_sum() -> set[int] | Match:
            if wrong_segments := find_wrong_segments(attempt, candidate, claims):
                return wrong_segments
            compute_ratios = attempt.job.numerics.compute_group_ratios
            ratios = compute_ratios(candidate.total_energies, claims.energies)
            candidate.encode_payload(ratios)  # The candidate caches the result.
            return Match(claims, revision, ratios)

        def accept_result(result: set[int] | Match) -> None:
            self._is_busy = False
            if isinstance(result, Match):
                self.phase, self.match = "auditing", result
                attempt.environment.stage_payload(candidate.encode_payload(result.ratios))
                self.milestones["fingerprints"] = attempt.environment.get_time()
                attempt.send_to_all_groups(Release(attempt.plan.step_id, is_final=False))
            elif revision == check.revision:
                self.phase, self._stream, self._wrong_segments = "correcting", None, result
                self._right_sums, self._diagnosed_revision = set(), revision
                self.rejected_count += 1
                self._prefetch_lying_groups()
            self._advance()

        attempt.environment.submit("check", check_sum, accept_result)

    def _find_lying_groups(self) -> set[int]:
        names = self.verifier.liar_names
        groups = enumerate(self.attempt.groups)
        return {group for group, placement in groups if not names.isdisjoint(placement.by_name)}

    def _prefetch_lying_groups(self) -> None:
        """A worker that signed a wrong fingerprint has probably sent a wrong message too."""
        for group in sorted(self._find_lying_groups()):
            rounds = self.collection.sums.evidence[group].rounds.values()
            if any(not self.verifier.liar_names.isdisjoint(r.combinations) for r in rounds):
                self.verifier.recomputer.prefetch(self.attempt.spec.get_group_shards(group))

    def _correct_sum(self) -> None:
        """Find the wrong partial sums. The old key may reject, but only a new one accepts."""
        attempt, collection, check = self.attempt, self.collection, self.check
        if collection.relays.is_tracing or check is None or self._is_busy:
            return
        if check.revision != self._diagnosed_revision:
            self._right_sums, self._diagnosed_revision = set(), check.revision
            self._wrong_segments = set(range(attempt.layout.segment_count))
        unchecked = [
            partial_sum
            for index, segments in enumerate(attempt.slices)
            if not self._wrong_segments.isdisjoint(segments)
            for partial_sum in collection.sums.by_slice[index]
            if partial_sum not in self._right_sums
        ]
        if not unchecked:
            if collection.is_complete:
                self.phase = "collecting"
                self.milestones["correction"] = attempt.environment.get_time()
        elif claims := self._get_claims():
            self._is_busy = True
            diagnose = partial(self._diagnose, unchecked, claims)
            attempt.environment.submit("check", diagnose, partial(self._reject_sums, claims))

    def _diagnose(self, partial_sums: list[PartialSum], claims: Claims) -> WrongSums:
        results = []
        for partial_sum in partial_sums:
            segments = self.attempt.slices[partial_sum.slice_index]
            values = partial_sum.unpack_values(self.attempt.layout.get_length(segments))
            results.append(
                (partial_sum, claims.find_wrong_segments(values, partial_sum.groups, segments))
            )
        return results

    def _reject_sums(self, claims: Claims, results: WrongSums) -> None:
        self._is_busy, now = False, self.attempt.environment.get_time()
        lying_groups = self._find_lying_groups()
        for partial_sum, segments in results:
            if not segments:
                self._right_sums.add(partial_sum)
            elif partial_sum in self.collection.sums.by_slice[partial_sum.slice_index]:
                may_repair = lying_groups.isdisjoint(partial_sum.groups)
                self.collection.reject_sum(partial_sum, segments, claims, may_repair, now)
        self._advance()

    def _recompute_disputed_groups(self) -> None:
        sums = self.collection.sums
        for group in sorted(sums.disputed_groups - self._recomputing_groups):
            sums.disputed_groups.remove(group)
            self._recomputing_groups.add(group)
            self.verifier.recompute_group(
                sums.take_evidence(group), partial(self._accept_group, group)
            )

    def _accept_group(self, group: int, verdict: Verdict) -> None:
        self._recomputing_groups.remove(group)
        accuser = self.collection.relays.accusers.pop(group, None)
        if accuser and not verdict.proofs and group not in self._find_lying_groups():
            now = self.attempt.environment.get_time()
            self.attempt.fleet.add_penalty(accuser, now, 2, "it reported a false parity error")
        if verdict.group_sums and not self.verifier.is_closed:
            self.collection.accept_recomputed_sums(group, verdict.group_sums)
