"""The leader's reading of a relay's signed sum, and its own decoding of the same parts."""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Literal

import msgspec
import numpy as np

from gradcode.common.hashing import Buffer, compute_short_digest
from gradcode.compression.packing import unpack_integers
from gradcode.pki.credentials import Identity, verify_signature
from gradcode.protocol.decoder import (
    Inputs,
    IntegerArray,
    SignedPart,
    compute_input_digest,
    decode_group_sum,
)
from gradcode.protocol.leader.fleet import Member
from gradcode.protocol.leader.recompute import Conviction
from gradcode.protocol.messages import Round, SliceSum, encode_sum_statement


@dataclass(frozen=True)
class SignedSum:
    signer: Identity
    header: SliceSum
    statement: bytes
    values: IntegerArray


@dataclass
class RelayTask:
    """One slice of several groups, which one relay decodes and sums."""

    relay: Member
    slice_index: int
    groups: list[int] = field(default_factory=list)
    state: Literal["collecting", "reading", "closed", "tracing", "retracing"] = "collecting"
    insufficient_groups: set[int] = field(default_factory=set)
    waiting_since: float | None = None  # Set while only the relay's own work is outstanding.
    signed_sum: SignedSum | None = None
    traced_parts: dict[tuple[bytes, str], tuple[SignedPart, Buffer]] = field(default_factory=dict)


@dataclass(frozen=True)
class TraceResult:
    sums: dict[int, tuple[IntegerArray, bool] | None]  # By group, as decode_group_sum returns.
    conviction: Conviction | None


def read_signed_sum(
    signer: Identity, header: SliceSum, payload: Buffer, length: int
) -> SignedSum | None:
    statement = encode_sum_statement(header, compute_short_digest(payload))
    if not verify_signature(signer.public_key, header.signature, statement):
        return None
    try:
        return SignedSum(signer, header, statement, unpack_integers(payload, length))
    except ValueError:
        return None


def decode_traced_parts(
    signed_sum: SignedSum,
    parts: list[tuple[SignedPart, Buffer]],
    headers: Mapping[bytes, Round],
    max_liars: int,
) -> TraceResult | None:
    """Repeat the relay's work. Return None unless parts are the sufficient inputs it signed."""
    if compute_input_digest(part for part, _ in parts) != signed_sum.header.input_digest:
        return None
    sums = {}
    for group in signed_sum.header.groups:
        group_parts = [entry for entry in parts if headers[entry[0].header.round_id].group == group]
        senders: defaultdict[bytes, set[str]] = defaultdict(set)
        for part, _ in group_parts:
            senders[part.header.round_id].add(part.signer.name)
        rounds = sorted((headers[key] for key in senders), key=lambda h: h.kind != "first")
        if not rounds or rounds[0].kind != "first":
            return None
        senders[rounds[0].round_id].update(patch.patched_worker for patch in rounds[1:])
        if any(len(senders[header.round_id]) < header.dimension for header in rounds):
            return None
        inputs = Inputs(tuple(rounds), tuple(group_parts))
        sums[group] = decode_group_sum(inputs, len(signed_sum.values), max_liars)
    decoded = [entry[0] for entry in sums.values() if entry is not None]
    if len(decoded) == len(sums) and np.array_equal(sum(decoded), signed_sum.values):
        return TraceResult(sums, None)
    conviction = Conviction(
        signed_sum.signer,
        f"signed a sum of slice {signed_sum.header.slice_index} that its signed inputs contradict",
        signed_sum.statement,
        signed_sum.header.signature,
        {
            "sum": msgspec.structs.asdict(signed_sum.header),
            "inputs": [(p.signer.name, p.header.round_id, p.digest.hex()) for p, _ in parts],
        },
    )
    return TraceResult(sums, conviction)
