"""The bytes that each signature covers."""

import msgspec

from gradcode.common.hashing import compute_short_digest
from gradcode.protocol.messages import MergedSum, SliceSum, Trace, TracedGroup


def encode_part_statement(round_id: bytes, slice_index: int, digest: bytes) -> bytes:
    return msgspec.msgpack.encode(("part", round_id, slice_index, digest))


def encode_attestation_statement(
    step_id: bytes, key: bytes, shards: tuple[int, ...], digests: tuple[bytes, ...]
) -> bytes:
    return msgspec.msgpack.encode(("attestation", step_id, key, shards, digests))


def encode_error_statement(step_id: bytes, shard: int, kind: str) -> bytes:
    return msgspec.msgpack.encode(("error", step_id, shard, kind))


def encode_sum_statement(message: SliceSum | MergedSum) -> bytes:
    unsigned = msgspec.structs.replace(message, signature=b"")
    return msgspec.msgpack.encode(("sum", unsigned))


def encode_trace_statement(trace: Trace, groups: tuple[TracedGroup, ...]) -> bytes:
    trace_digest = compute_short_digest(msgspec.msgpack.encode(trace))
    return msgspec.msgpack.encode(("trace", trace.step_id, trace.slice_index, trace_digest, groups))
