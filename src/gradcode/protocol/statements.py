"""The bytes that each signature covers. Each starts from a step_id, which binds the context."""

import msgspec

from gradcode.common.hashing import compute_identifier
from gradcode.protocol.messages import Part, StepContext


def compute_step_id(context: StepContext) -> bytes:
    return compute_identifier(context)


def encode_part_statement(header: Part, digest: bytes, kind: str = "part_3") -> bytes:
    """digest also binds the payload's size. kind names its encoding: "part" up to release 0.3.0."""
    fields = (header.bundle, header.point, header.segments, header.wide_segments)
    return msgspec.msgpack.encode((kind, header.step_id, *fields, digest))


def encode_attestation_statement(
    step_id: bytes, key: bytes, shards: tuple[int, ...], digests: tuple[bytes, ...]
) -> bytes:
    return msgspec.msgpack.encode(("attestation", step_id, key, shards, digests))


def encode_error_statement(step_id: bytes, shard: int, kind: str) -> bytes:
    return msgspec.msgpack.encode(("error", step_id, shard, kind))
