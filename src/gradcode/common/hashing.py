"""Content digests and seed derivation."""

from collections.abc import Iterable

import msgspec
from blake3 import blake3

from gradcode.common.parallel import get_thread_count

Buffer = bytes | bytearray | memoryview
# Hashing this many bytes takes about ten times as long as starting a thread.
MIN_BYTES_PER_THREAD = 8 << 20


def compute_digest(data: Buffer) -> str:
    """Return the BLAKE3 digest of data as 64 hexadecimal digits."""
    return blake3(memoryview(data).cast("B")).hexdigest()


def compute_joint_digest(buffers: Iterable[Buffer]) -> str:
    """Return the digest of the concatenation of byte buffers."""
    hasher = blake3()
    for buffer in buffers:
        hasher.update(buffer)
    return hasher.hexdigest()


def compute_parallel_digest(data: Buffer) -> str:
    """Return compute_digest(data), computed on the kernels' number of threads."""
    view = memoryview(data).cast("B")
    thread_count = min(get_thread_count(), 1 + len(view) // MIN_BYTES_PER_THREAD)
    return blake3(view, max_threads=thread_count).hexdigest()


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
