"""Finds and replaces the wrong partial sums of a total that has failed its fingerprints.

The key of that check is known. It may reject a sum, but only a new key accepts the corrected one.
"""

from collections.abc import Callable
from functools import partial

from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.collection import Collection
from gradcode.protocol.leader.relay_sums import PartialSum
from gradcode.verification.check import Check
from gradcode.verification.summary import Claims

Diagnosis = tuple[tuple[int, ...], bool]  # The wrong segments, and whether they may have wrapped.


class Correction:
    def __init__(
        self,
        attempt: Attempt,
        collection: Collection,
        check: Check,
        wrong_segments: set[int],
        advance: Callable[[], None],
    ) -> None:
        self._attempt, self._collection, self._check = attempt, collection, check
        self._wrong_segments, self._advance = wrong_segments, advance
        self._revision = check.revision
        self._diagnosed: set[PartialSum] = set()  # Under that revision.
        self._running_count = 0
        self._has_false_claims = False  # A recomputed sum contradicts that revision.

    @property
    def is_idle(self) -> bool:
        """Whether every sum that is left has been diagnosed, and no trace is open."""
        is_waiting = self._running_count or self._collection.relays.is_tracing
        is_current = self._revision == self._check.revision
        return not is_waiting and is_current and not self._list_undiagnosed()

    @property
    def is_finished(self) -> bool:
        return self._collection.is_complete and not self._has_false_claims and self.is_idle

    def diagnose_sums(self) -> None:
        attempt, check = self._attempt, self._check
        if not self._collection.relays.is_tracing:
            self._collection.add_recomputed_sums()
        if check.revision != self._revision:
            self._revision, self._diagnosed, self._has_false_claims = check.revision, set(), False
            self._wrong_segments = set(range(attempt.layout.segment_count))
        if check.conflicts or not (partial_sums := self._list_undiagnosed()):
            return
        claims = check.get_claims(attempt.layout)
        for partial_sum in partial_sums:
            self._diagnosed.add(partial_sum)
            self._running_count += 1
            attempt.environment.submit(
                "check",
                partial(self._diagnose_sum, partial_sum, claims),
                partial(self._accept_diagnosis, partial_sum, claims, check.revision),
            )

    def _list_undiagnosed(self) -> list[PartialSum]:
        return [
            partial_sum
            for index, segments in enumerate(self._attempt.slices)
            if not self._wrong_segments.isdisjoint(segments)
            for partial_sum in self._collection.sums.by_slice[index]
            if partial_sum not in self._diagnosed
        ]

    def _diagnose_sum(self, partial_sum: PartialSum, claims: Claims) -> Diagnosis:
        attempt, groups = self._attempt, partial_sum.groups
        segments = attempt.slices[partial_sum.slice_index]
        values = partial_sum.unpack_values(attempt.layout.get_length(segments))
        wrong_segments = claims.find_wrong_segments(values, groups, segments)
        if not wrong_segments or partial_sum.source != "decoded":
            return wrong_segments, False
        has_reference = attempt.spec.config.compression.reference != "none"
        return wrong_segments, has_reference or claims.may_be_wrapped(values, groups[0], segments)

    def _accept_diagnosis(
        self, partial_sum: PartialSum, claims: Claims, revision: int, diagnosis: Diagnosis
    ) -> None:
        self._running_count -= 1
        wrong_segments, may_repair = diagnosis
        is_present = partial_sum in self._collection.sums.by_slice[partial_sum.slice_index]
        if wrong_segments and is_present and revision == self._check.revision:
            if partial_sum.source == "recomputed":  # The verdict replaces the group's summaries.
                self._has_false_claims = True
                self._collection.sums.disputed_groups.update(partial_sum.groups)
            else:
                self._diagnosed.remove(partial_sum)
                now = self._attempt.environment.get_time()
                self._collection.reject_sum(partial_sum, wrong_segments, claims, may_repair, now)
        self._advance()
