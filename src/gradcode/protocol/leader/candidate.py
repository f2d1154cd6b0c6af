"""The version that a claimed sum would produce. The next step may start on it; readers may not."""

from collections.abc import Callable
from functools import partial

import numpy as np

from gradcode.protocol.chunk_routes import list_chunk_relays
from gradcode.protocol.decoder import IntegerArray
from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.partial_sums import PartialSums
from gradcode.protocol.leader.relay_sums import PartialSum
from gradcode.training.numerics import TrainingState
from gradcode.training.step_builder import Candidate, StepBuilder
from gradcode.verification.fingerprint import expand_key
from gradcode.verification.summary import Claims


class CandidateStream:
    """Runs the optimizer on each slice as soon as it is complete, and publishes its update."""

    def __init__(
        self,
        attempt: Attempt,
        parent: TrainingState,
        sums: PartialSums,
        advance: Callable[[], None],
    ) -> None:
        self._attempt, self._sums, self._advance = attempt, sums, advance
        self._builder: StepBuilder | None = StepBuilder(
            attempt.job.numerics, parent, attempt.plan.parent_id, attempt.scales
        )
        self._unstarted = set(range(len(attempt.slices)))
        self._applied: dict[int, list[PartialSum]] = {}
        self._relay_sets = list(dict.fromkeys(group.relays for group in attempt.groups))
        self.candidate: Candidate | None = None

    def apply_complete_slices(self) -> None:
        for index in sorted(self._unstarted - self._sums.incomplete_slices):
            assert self._builder is not None
            self._unstarted.remove(index)
            sums = list(self._sums.by_slice[index])
            terms = [partial_sum.values for partial_sum in sums]
            apply = partial(self._builder.apply_range, self._attempt.slices[index], terms)
            self._attempt.environment.submit(
                "optimizer", apply, partial(self._publish, index, sums)
            )

    def cancel(self) -> None:
        self._builder, self._unstarted, self._applied = None, set(), {}

    def _publish(
        self, index: int, sums: list[PartialSum], chunks: list[tuple[int, memoryview]]
    ) -> None:
        attempt, builder = self._attempt, self._builder
        if builder is None:
            return
        chunk_count = len(attempt.job.numerics.optimizer.chunk_sizes)
        for chunk_index, chunk in chunks:
            names = [
                relays[relay_index].name
                for relays in filter(None, self._relay_sets)
                for relay_index in list_chunk_relays(chunk_index, chunk_count, len(relays))
            ]
            attempt.environment.publish_chunk(attempt.plan.parent_id, chunk_index, chunk, names)
        self._applied[index] = sums
        if len(self._applied) < len(attempt.slices):
            return
        if attempt.spec.config.compression.reference == "none":
            self._accept_candidate(builder.finish())
        else:
            finish = partial(self._finish_with_group_sums, builder, self._applied)
            attempt.environment.submit("optimizer", finish, self._accept_candidate)

    def _finish_with_group_sums(
        self, builder: StepBuilder, applied: dict[int, list[PartialSum]]
    ) -> Candidate:
        layout = self._attempt.layout
        group_sums: list[IntegerArray] = [
            np.empty(layout.padded_length, np.int32) for _ in self._attempt.groups
        ]
        for index, sums in applied.items():
            for partial_sum in sums:
                (group,) = partial_sum.groups
                output = layout.gather_segments(group_sums[group], self._attempt.slices[index])
                output[:] = partial_sum.unpack_values(len(output))
        return builder.finish(group_sums)

    def _accept_candidate(self, candidate: Candidate) -> None:
        if self._builder is not None:
            self.cancel()
            self.candidate = candidate
            self._attempt.environment.stage_payload(candidate.list_total_buffers())
            self._advance()


def find_wrong_segments(attempt: Attempt, candidate: Candidate, claims: Claims) -> set[int]:
    """Return the segments in which any sum that the version stores contradicts claims."""
    segments = range(attempt.layout.segment_count)
    fingerprints = candidate.compute_fingerprints(expand_key(claims.key))
    wrong = set(claims.compare_fingerprints(fingerprints, range(len(attempt.groups)), segments))
    for group, values in enumerate(candidate.group_sums or ()):
        wrong.update(claims.find_wrong_segments(values, [group], segments))
    return wrong
