"""The partial sums that an attempt has so far, and the evidence behind those in doubt."""

from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.disputes import GroupEvidence
from gradcode.protocol.leader.relay_sums import PartialSum


class PartialSums:
    def __init__(self, attempt: Attempt) -> None:
        group_count = len(attempt.groups)
        self.by_slice: list[list[PartialSum]] = [[] for _ in attempt.slices]
        self.missing = [set(range(group_count)) for _ in attempt.slices]  # Groups, by slice.
        self.incomplete_slices = set(range(len(attempt.slices)))
        self.disputed_groups: set[int] = set()  # Only a recomputation can settle these.
        self.withdrawn_groups: set[int] = set()  # No worker or relay must supply their sums.
        # The groups that had a wrong sum, with whether their evidence has changed since its store.
        self.suspect_groups: dict[int, bool] = {}
        self.evidence = [
            GroupEvidence(group, {m.name: m.identity for m in placement.members}, {})
            for group, placement in enumerate(attempt.groups)
        ]

    def add_sum(self, partial_sum: PartialSum) -> None:
        """Add it to an incomplete slice, in place of any sums of its single groups."""
        index, groups = partial_sum.slice_index, set(partial_sum.groups)
        if not groups <= self.missing[index]:
            self.by_slice[index] = [s for s in self.by_slice[index] if groups.isdisjoint(s.groups)]
        self.by_slice[index].append(partial_sum)
        self.missing[index] -= groups
        if not self.missing[index]:
            self.incomplete_slices.remove(index)

    def remove_sum(self, partial_sum: PartialSum) -> None:
        index = partial_sum.slice_index
        self.by_slice[index].remove(partial_sum)
        self.missing[index].update(partial_sum.groups)
        self.incomplete_slices.add(index)

    def list_missing_slices(self, group: int) -> list[int]:
        return [index for index in sorted(self.incomplete_slices) if group in self.missing[index]]

    def reset_evidence(self, group: int) -> None:
        """Leave the statements so far to the dispute that holds them."""
        evidence = self.evidence[group]
        self.evidence[group] = GroupEvidence(group, evidence.members, dict(evidence.rounds))
