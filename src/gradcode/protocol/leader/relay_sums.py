"""The leader's reading of a relay's signed sum, of its trace, and of a root's merged sum."""

from dataclasses import dataclass, field
from typing import Literal

import numpy as np

from gradcode.common.hashing import Buffer, compute_short_digest
from gradcode.compression.packing import add_packed_integers, pack_integers, unpack_integers
from gradcode.pki.credentials import verify_signature
from gradcode.protocol.decoder import IntegerArray
from gradcode.protocol.leader.disputes import FaultProof
from gradcode.protocol.leader.fleet import Member
from gradcode.protocol.messages import MergedSum, SliceSum, Trace, TraceReply
from gradcode.protocol.statements import encode_sum_statement, encode_trace_statement
from gradcode.training.optimizer import Term
from gradcode.verification.summary import Claims

MIN_REPLY_TIMEOUT_SECONDS = 1.0  # Of a Trace and of a SumRequest.
# A wrong sum without a usable trace proves nothing, but costs up to ten steps. The probation that
# this penalty starts lasts a hundred times as long.
UNEXPLAINED_SUM_PENALTY = 10
# In a merged slice, a header without its payload makes a task "announced". It is "merged" once the
# root's sum is accepted, and "requested" once the leader needs the payload.
TaskState = Literal[
    "collecting", "announced", "merged", "requested", "reading", "delivered", "tracing", "abandoned"
]


@dataclass(eq=False)
class PartialSum:
    """The claimed sum of one slice over some groups."""

    slice_index: int
    groups: tuple[int, ...]
    values: Term
    source: "RelayTask | Merge | Literal['decoded', 'repaired', 'recomputed']"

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
    state: TaskState = "collecting"
    delivered_at: float | None = None
    requested_at: float = 0.0
    header: SliceSum | None = None
    trace: OpenTrace | None = None


@dataclass(eq=False)
class Merge:
    """The tasks of one slice, whose sums root adds."""

    slice_index: int
    root: Member
    tasks: dict[str, RelayTask]  # By relay.
    state: Literal["waiting", "reading", "accepted", "direct"] = "waiting"
    announced_at: float | None = None  # When the last header of tasks arrived.
    finished_at: float | None = None  # When frame arrived or timed out.
    is_late: bool = False
    frame: tuple[MergedSum, Buffer] | None = None
    input_payloads: dict[str, Buffer] = field(default_factory=dict)  # By relay, in a dispute.


@dataclass(frozen=True)
class TraceResult:
    remainder: bytes  # The packed sum of the other groups.
    proof: FaultProof | None


def prove_false_merge(merge: Merge, length: int) -> FaultProof | None:
    """Compare the root's sum with its inputs, whose payloads have the digests that it signed."""
    assert merge.frame is not None
    header, payload = merge.frame
    expected = add_packed_integers(list(merge.input_payloads.values()), length)
    if np.array_equal(unpack_integers(payload, length), expected):
        return None
    reason = f"signed a merged sum of slice {merge.slice_index} that is not the sum of its inputs"
    details = {"expected_digest": compute_short_digest(pack_integers(expected))}
    statement = encode_sum_statement(header)
    return FaultProof(merge.root.identity, reason, statement, header.signature, details)


def read_trace(
    task: RelayTask, trace: OpenTrace, segments: range, length: int, prime: int
) -> TraceResult | None:
    """Subtract the groups that the relay calls wrong. Return None if its reply is malformed."""
    reply, payloads, signer = trace.reply, trace.payloads, task.relay.identity
    assert reply is not None and task.header is not None
    statement = encode_trace_statement(trace.request, reply.groups)
    if not verify_signature(signer.public_key, reply.signature, statement) or any(
        compute_short_digest(payloads[traced.group]) != traced.digest for traced in reply.groups
    ):
        return None
    remainder = trace.rejected.unpack_values(length).copy()
    for group, payload in payloads.items():
        try:
            values = unpack_integers(payload, length)
        except ValueError:
            return None
        remainder -= values
        # No parts decode to such a value, and a repair would mistake it for a wraparound.
        if (magnitude := max(int(values.max()), -int(values.min()))) > prime // 2:
            reason = f"signed a sum of slice {task.slice_index} that is no residue modulo {prime}"
            details = {"group": group, "largest_magnitude": magnitude}
            proof = FaultProof(signer, reason, statement, reply.signature, details)
            return TraceResult(b"", proof)
    other_groups = [group for group in trace.rejected.groups if group not in payloads]
    if not trace.claims.find_wrong_segments(remainder, other_groups, segments):
        return TraceResult(pack_integers(remainder), None)
    # Fingerprints are linear, so this follows from the relay's two statements alone.
    proof = FaultProof(
        signer,
        f"signed a sum of slice {task.slice_index} that its signed trace contradicts",
        encode_sum_statement(task.header),
        task.header.signature,
        {"trace_statement": statement, "trace_signature": reply.signature, "trace": trace.request},
    )
    return TraceResult(b"", proof)
