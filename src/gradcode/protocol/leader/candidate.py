"""The version that a claimed sum would produce. The next step may start on it; readers may not."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from gradcode.common.hashing import Buffer, compute_digest
from gradcode.common.parallel import run_in_ranges
from gradcode.protocol.decoder import IntegerArray
from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.collection import Piece
from gradcode.protocol.messages import UpdateManifest
from gradcode.schema.task import FloatArray
from gradcode.training.chain import compute_weights_id
from gradcode.training.numerics import TrainingState
from gradcode.verification.check import Claims


@dataclass(frozen=True)
class Candidate:
    total: IntegerArray
    group_sums: list[IntegerArray] | None  # Only with the DIANA reference.
    state: TrainingState
    weights_id: str
    update: UpdateManifest
    chunks: list[Buffer]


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
    total, group_sums = add_pieces(attempt, pieces), None
    if attempt.spec.config.compression.reference == "diana":
        group_sums = [
            add_pieces(attempt, [piece for piece in pieces if piece.groups == (group,)])
            for group in range(attempt.spec.group_count)
        ]
    state, chunks = attempt.job.numerics.apply_step(
        attempt.parent, total, attempt.scales, group_sums
    )
    update = UpdateManifest(attempt.plan.parent_id, tuple(map(compute_digest, chunks)))
    weights_id = compute_weights_id(update.parent_id, update.chunks)
    return Candidate(total, group_sums, state, weights_id, update, list(chunks))


def check_candidate(attempt: Attempt, candidate: Candidate, claims: Claims) -> FloatArray | None:
    """Return the group ratios if every sum that the version stores matches claims, else None."""
    segments = range(attempt.layout.segment_count)
    if claims.find_wrong_segments(candidate.total, range(attempt.spec.group_count), segments):
        return None
    for group, values in enumerate(candidate.group_sums or ()):
        if claims.find_wrong_segments(values, [group], segments):
            return None
    return attempt.job.numerics.compute_group_ratios(candidate.total, claims.energies)
