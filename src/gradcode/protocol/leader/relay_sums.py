"""The leader's reading of a relay's signed sum, and of its trace."""

from dataclasses import dataclass, field
from typing import Literal

import numpy as np

from gradcode.common.hashing import Buffer, compute_short_digest
from gradcode.compression.layout import Layout
from gradcode.compression.packing import locate_segments, unpack_integers
from gradcode.pki.credentials import Identity, verify_signature
from gradcode.protocol.decoder import IntegerArray
from gradcode.protocol.leader.disputes import FaultProof
from gradcode.protocol.leader.fleet import Member
from gradcode.protocol.messages import SliceSum, Trace, TraceReply
from gradcode.protocol.statements import encode_sum_statement, encode_trace_statement
from gradcode.training.optimizer import Term
from gradcode.verification.summary import Claims


@dataclass(eq=False)
class PartialSum:
    """The claimed sum of one slice over some groups."""

    slice_index: int
    groups: tuple[int, ...]
    values: Term
    source: "RelayTask | Literal['decoded', 'repaired', 'recomputed']"

    def unpack_values(self, length: int) -> IntegerArray:
        values = self.values
        return values if isinstance(values, np.ndarray) else unpack_integers(values, length)


@dataclass(eq=False)
class OpenTrace:
    request: Trace
    claims: Claims
    rejected: PartialSum
    sent_at: float
    reply: TraceReply | None = None
    payloads: dict[int, Buffer] = field(default_factory=dict)  # By group.


@dataclass(eq=False)
class RelayTask:
    """One slice of several groups, which one relay decodes and sums."""

    relay: Member
    slice_index: int
    groups: list[int] = field(default_factory=list)
    is_replacement: bool = False
    state: Literal["collecting", "reading", "delivered", "tracing", "abandoned"] = "collecting"
    delivered_at: float | None = None
    sum_statement: tuple[bytes, bytes] = (b"", b"")  # With its signature.
    trace: OpenTrace | None = None


@dataclass(frozen=True)
class TraceResult:
    wrong_sums: dict[int, IntegerArray]  # By group.
    remainder: IntegerArray  # The sum of the other groups.
    proof: FaultProof | None


def read_sum_statement(
    signer: Identity, header: SliceSum, payload: Buffer, layout: Layout, segments: range
) -> bytes | None:
    """Return the signed statement, or None unless the sum is signed and well-formed."""
    statement = encode_sum_statement(header, compute_short_digest(payload))
    if not verify_signature(signer.public_key, header.signature, statement):
        return None
    try:
        locate_segments(payload, layout, segments)
    except ValueError:
        return None
    return statement


def read_trace(
    task: RelayTask, trace: OpenTrace, segments: range, length: int, prime: int
) -> TraceResult | None:
    """Subtract the groups that the relay calls wrong. Return None if its reply is malformed."""
    reply, payloads, signer = trace.reply, trace.payloads, task.relay.identity
    assert reply is not None
    statement = encode_trace_statement(trace.request, reply.groups)
    if not verify_signature(signer.public_key, reply.signature, statement) or any(
        compute_short_digest(payloads[traced.group]) != traced.digest for traced in reply.groups
    ):
        return None
    try:
        wrong_sums = {group: unpack_integers(data, length) for group, data in payloads.items()}
    except ValueError:
        return None
    remainder = trace.rejected.unpack_values(length).copy()
    for group, values in wrong_sums.items():
        remainder -= values
        # No parts decode to such a value, and a repair would mistake it for a wraparound.
        if (magnitude := max(int(values.max()), -int(values.min()))) > prime // 2:
            reason = f"signed a sum of slice {task.slice_index} that is no residue modulo {prime}"
            details = {"group": group, "largest_magnitude": magnitude}
            proof = FaultProof(signer, reason, statement, reply.signature, details)
            return TraceResult(wrong_sums, remainder, proof)
    other_groups = [group for group in trace.rejected.groups if group not in wrong_sums]
    if not trace.claims.find_wrong_segments(remainder, other_groups, segments):
        return TraceResult(wrong_sums, remainder, None)
    # Fingerprints are linear, so this follows from the relay's two statements alone.
    proof = FaultProof(
        signer,
        f"signed a sum of slice {task.slice_index} that its signed trace contradicts",
        *task.sum_statement,
        {"trace_statement": statement, "trace_signature": reply.signature, "trace": trace.request},
    )
    return TraceResult(wrong_sums, remainder, proof)
