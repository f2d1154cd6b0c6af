"""Turns a contributor matrix into a round and each worker's linear combination."""

from collections.abc import Mapping, Sequence
from functools import cache
from typing import Literal

import numpy as np
from msgspec import Struct

from gradcode.coding import compute_coefficients
from gradcode.common.hashing import compute_identifier
from gradcode.protocol.messages import Plan, Round


class Combination(Struct, frozen=True, array_like=True):
    shards: tuple[int, ...]
    coefficients: bytes  # uint16[shard, stripe]


class CodedRound(Struct, frozen=True, array_like=True):
    header: Round
    combinations: dict[str, Combination]  # By worker.


def create_round(
    plan: Plan,
    group: int,
    kind: Literal["first", "patch", "terminal", "repair"],
    contributors: Mapping[int, Sequence[str]],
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
    names = tuple(sorted({name for holders in contributors.values() for name in holders}))
    indexes = {name: index for index, name in enumerate(names)}
    shards = np.array(list(contributors))
    matrix = np.zeros((len(names), len(shards)), dtype=bool)
    for column, holders in enumerate(contributors.values()):
        matrix[[indexes[name] for name in holders], column] = True
    coefficients = compute_coefficients(matrix, stripe_count, prime).astype(np.int64)
    patched_worker = ""
    if patched is not None:
        patched_worker, inner = patched
        factors = np.frombuffer(inner.coefficients, np.uint16).reshape(len(shards), -1)
        product = coefficients[:, :, :, None] * factors[None, :, None, :]
        coefficients = product.reshape(len(names), len(shards), -1) % prime
    narrow = coefficients.astype(np.uint16)
    combinations = {
        name: Combination(tuple(shards[row].tolist()), narrow[index][row].tobytes())
        for index, (name, row) in enumerate(zip(names, matrix, strict=True))
    }
    dimension = len(names) - min(map(len, contributors.values())) + stripe_count
    fields = (group, kind, prime, stripe_count, names, dimension, parity_count, patched_worker)
    round_id = compute_identifier(plan.step_id, fields, segments, shards.tolist(), narrow.tobytes())
    header = Round(plan.step_id, round_id, *fields, segments, plan.dispatcher)
    return CodedRound(header, combinations)


def create_shard_rounds(
    plan: Plan, group: int, shards: range, names: tuple[str, ...], prime: int, stripe_count: int
) -> dict[int, CodedRound]:
    """Return a round for each shard, which decodes from any stripe_count of the workers."""
    coefficients = dict(
        zip(names, _list_coefficients(len(names), stripe_count, prime), strict=True)
    )
    kind: Literal["shard"] = "shard"
    fields = (group, kind, prime, stripe_count, names, stripe_count)
    rounds = {}
    for shard in shards:
        round_id = compute_identifier(plan.step_id, fields, shard)
        header = Round(
            plan.step_id, round_id, *fields, dispatcher=plan.dispatcher, shard_count=len(shards)
        )
        combinations = {name: Combination((shard,), row) for name, row in coefficients.items()}
        rounds[shard] = CodedRound(header, combinations)
    return rounds


@cache
def _list_coefficients(worker_count: int, stripe_count: int, prime: int) -> list[bytes]:
    coefficients = compute_coefficients(np.ones((worker_count, 1), bool), stripe_count, prime)
    return [row.astype(np.uint16).tobytes() for row in coefficients]
