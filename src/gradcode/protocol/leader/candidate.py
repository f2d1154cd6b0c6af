"""The version that a claimed sum would produce. The next step may start on it; readers may not."""

from collections.abc import Sequence

import numpy as np

from gradcode.common.parallel import run_in_ranges
from gradcode.protocol.decoder import IntegerArray
from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.collection import Piece
from gradcode.schema.task import FloatArray
from gradcode.training.step_builder import Candidate, StepBuilder
from gradcode.verification.check import Claims


def add_pieces(attempt: Attempt, pieces: Sequence[Piece]) -> IntegerArray:
    total = np.empty(attempt.layout.padded_length, np.int32)

    def add_slices(start: int, stop: int) -> None:
        for index in range(start, stop):
            output = attempt.layout.gather_segments(total, attempt.slices[index])
            first, *others = (piece.values for piece in pieces if piece.slice_index == index)
            np.add(first, others[0] if others else 0, out=output)
            for values in others[1:]:
                output += values

    run_in_ranges(add_slices, len(attempt.slices))
    return total


def create_candidate(attempt: Attempt, pieces: Sequence[Piece]) -> Candidate:
    builder = StepBuilder(
        attempt.job.numerics, attempt.parent, attempt.plan.parent_id, attempt.scales
    )

    def apply_slices(start: int, stop: int) -> None:
        for index in range(start, stop):
            terms = [piece.values for piece in pieces if piece.slice_index == index]
            builder.apply_range(attempt.slices[index], terms)

    run_in_ranges(apply_slices, len(attempt.slices))
    group_sums = None
    if attempt.spec.config.compression.reference == "diana":
        group_sums = [
            add_pieces(attempt, [piece for piece in pieces if piece.groups == (group,)])
            for group in range(attempt.spec.group_count)
        ]
    return builder.finish(group_sums)


def check_candidate(attempt: Attempt, candidate: Candidate, claims: Claims) -> FloatArray | None:
    """Return the group ratios if every sum that the version stores matches claims, else None."""
    segments = range(attempt.layout.segment_count)
    if not claims.matches_total(candidate.compute_fingerprints):
        return None
    for group, values in enumerate(candidate.group_sums or ()):
        if claims.find_wrong_segments(values, [group], segments):
            return None
    return attempt.job.numerics.compute_group_ratios(candidate.total_energies, claims.energies)
