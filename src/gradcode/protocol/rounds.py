"""Turns a contributor matrix into a round and each worker's linear combination."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from gradcode.coding import compute_coefficients
from gradcode.common.hashing import compute_identifier
from gradcode.protocol.leader.fleet import Member
from gradcode.protocol.messages import Round


@dataclass(frozen=True)
class Combination:
    shards: tuple[int, ...]
    coefficients: NDArray[np.uint16]  # [shard, stripe]


@dataclass(frozen=True)
class CodedRound:
    header: Round
    members: dict[str, Member]
    combinations: dict[str, Combination]


def create_round(
    step_id: bytes,
    group: int,
    kind: Literal["first", "patch", "terminal", "repair"],
    contributors: Mapping[int, Sequence[Member]],
    prime: int,
    stripe_count: int,
    *,
    parity_count: int = 0,
    patched: tuple[str, Combination] | None = None,
    segments: tuple[int, ...] = (),
) -> CodedRound:
    """Return a round that decodes to the sum of the shards in contributors.

    With patched = (worker, combination), it decodes to that worker's message instead.
    """
    members = {member.name: member for holders in contributors.values() for member in holders}
    names = tuple(sorted(members))
    indexes = {name: index for index, name in enumerate(names)}
    shards = np.array(list(contributors))
    matrix = np.zeros((len(names), len(shards)), dtype=bool)
    for column, holders in enumerate(contributors.values()):
        matrix[[indexes[member.name] for member in holders], column] = True
    coefficients = compute_coefficients(matrix, stripe_count, prime).astype(np.int64)
    patched_worker = ""
    if patched is not None:
        patched_worker, inner = patched
        product = coefficients[:, :, :, None] * inner.coefficients[None, :, None, :]
        coefficients = product.reshape(len(names), len(shards), -1) % prime
    narrow = coefficients.astype(np.uint16)
    combinations = {
        name: Combination(tuple(shards[row].tolist()), narrow[index][row])
        for index, (name, row) in enumerate(zip(names, matrix, strict=True))
    }
    dimension = len(names) - min(map(len, contributors.values())) + stripe_count
    fields = (group, kind, prime, stripe_count, names, dimension, parity_count, patched_worker)
    round_id = compute_identifier(step_id, fields, segments, shards.tolist(), narrow.tobytes())
    return CodedRound(Round(step_id, round_id, *fields, segments), members, combinations)
