"""Content digests and seed derivation."""

import msgspec
from blake3 import blake3

Buffer = bytes | bytearray | memoryview


def compute_digest(data: Buffer) -> str:
    """Return the BLAKE3 digest of data as 64 hexadecimal digits."""
    return blake3(memoryview(data).cast("B")).hexdigest()


def compute_object_digest(value: object) -> str:
    """Return the digest of the MessagePack encoding of value."""
    return compute_digest(msgspec.msgpack.encode(value))


def derive_seed(*parts: int | str | bytes) -> int:
    """Return a 64-bit seed that is a pure function of parts."""
    return int(compute_object_digest(parts)[:16], 16)


def compute_short_digest(data: Buffer) -> bytes:
    return bytes.fromhex(compute_digest(data)[:32])


def compute_identifier(*fields: object) -> bytes:
    return bytes.fromhex(compute_object_digest(fields)[:32])
