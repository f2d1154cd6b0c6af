"""A part: one slice of the codeword of a bundle's sum, at one evaluation point.

Every sender holds the whole sum and packs it to the same bytes, which are then coded. A DIANA job
codes residues instead, since only the decoder knows the reference around which the sum lies.
"""

from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import combinations
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradcode.coding import POINT_COUNT, get_message_size, is_codeword
from gradcode.coding.byte_code import decode_bytes, derive_message, encode_bytes
from gradcode.common.hashing import Buffer
from gradcode.compression.layout import Layout
from gradcode.compression.packing import (
    get_max_packed_size,
    pack_integers,
    strip_padding,
    unpack_integers,
)
from gradcode.protocol.messages import Part
from gradcode.protocol.residue_parts import decode_residues, encode_residues
from gradcode.schema.job import JobSpec
from gradcode.training.numerics import QuantizedShard

IntegerArray = NDArray[np.int32]
# Longer vectors are sampled for an estimate of their size, one packed block for 4,096 values.
MAX_UNSAMPLED_LENGTH, SAMPLE_STRIDE = 1 << 18, 16


class ReceivedPart(NamedTuple):
    sender: str
    header: Part
    payload: Buffer


def add_shards(layout: Layout, shards: Sequence[QuantizedShard], segments: range) -> NDArray:
    """Return the sum of shards in segments. That of a single shard may be a view."""
    vectors = [shard.gather_segments(layout, segments) for shard in shards]
    if len(vectors) == 1:
        return vectors[0]
    is_narrow = len(vectors) < 256 and all(vector.dtype == np.int8 for vector in vectors)
    total: NDArray[np.signedinteger] = vectors[0].astype(np.int16 if is_narrow else np.int32)
    for vector in vectors[1:]:
        total += vector
    return total


def has_packed_parts(spec: JobSpec) -> bool:
    return spec.config.compression.reference != "diana"


def encode_part(
    spec: JobSpec, layout: Layout, shards: Sequence[QuantizedShard], point: int, segments: range
) -> Buffer:
    total = add_shards(layout, shards, segments)
    if has_packed_parts(spec):
        return encode_bytes(pack_integers(total), spec.code.stripe_count, point)
    return encode_residues(spec.code, total, point)


def estimate_message_size(spec: JobSpec, layout: Layout, shards: Sequence[QuantizedShard]) -> int:
    """Return the size of the packed parts of all slices, from a sample of the sum of shards."""
    stride = SAMPLE_STRIDE if layout.padded_length > MAX_UNSAMPLED_LENGTH else 1
    total = np.sum([shard.sample_values(stride) for shard in shards], axis=0, dtype=np.int32)
    return stride * len(pack_integers(np.asarray(total))) // spec.code.stripe_count


def is_header_valid(layout: Layout, header: Part) -> bool:
    (start, stop), wide = header.segments, header.wide_segments
    if not (0 <= start < stop <= layout.segment_count and 0 <= header.point < POINT_COUNT):
        return False
    return not wide or (list(wide) == sorted(set(wide)) and start <= wide[0] and wide[-1] < stop)


def is_part_well_formed(spec: JobSpec, layout: Layout, header: Part, payload_size: int) -> bool:
    if not is_header_valid(layout, header) or header.wide_segments:
        return False
    code, length = spec.code, _get_length(layout, *header.segments)
    if not has_packed_parts(spec):
        return payload_size == get_message_size(length, code.stripe_count, code.prime)
    shard_count = header.bundle[1] - header.bundle[0]  # Each shard's integers fit in 16 bits.
    max_size = get_max_packed_size(length, min(16 + (shard_count - 1).bit_length(), 32))
    return 0 < payload_size <= -(-max_size // code.stripe_count)


def list_decodable_subsets(
    parts: Sequence[ReceivedPart], stripe_count: int
) -> Iterator[list[ReceivedPart]]:
    """Yield sets of parts with equal sizes and distinct points that include the last of parts.

    The others are among the stripe_count latest, so one false part blocks no bundle, and the
    work for each part is bounded.
    """
    last = parts[-1]
    by_point: dict[int, ReceivedPart] = {}
    for part in reversed(parts):
        if len(part.payload) == len(last.payload) and len(by_point) <= stripe_count:
            by_point.setdefault(part.header.point, part)
    for others in combinations(list(by_point.values())[:0:-1], stripe_count - 1):
        yield [*others, last]


def decode_parts(
    spec: JobSpec,
    layout: Layout,
    parts: Sequence[ReceivedPart],
    reference: IntegerArray | None = None,
    add_to: IntegerArray | None = None,
) -> IntegerArray | None:
    """Return the bundle's sum from a result of list_decodable_subsets, plus add_to in place.

    Return None and leave add_to unchanged if the bytes do not unpack. One part is then false.
    """
    messages = {part.header.point: part.payload for part in parts}
    length = _get_length(layout, *parts[0].header.segments)
    if not has_packed_parts(spec):
        return decode_residues(spec.code, messages, length, reference, add_to)
    packed = strip_padding(decode_bytes(messages), length, len(parts) - 1)
    return None if packed is None else unpack_integers(packed, length, add_to)


def are_parts_consistent(
    spec: JobSpec, layout: Layout, parts: Sequence[ReceivedPart], spare: ReceivedPart
) -> bool:
    """Return whether spare belongs to the codeword that parts determine."""
    messages, point = {part.header.point: part.payload for part in parts}, spare.header.point
    if point in messages:
        return bytes(messages[point]) == bytes(spare.payload)
    if has_packed_parts(spec):
        return bytes(derive_message(messages, point)) == bytes(spare.payload)
    code, length = spec.code, _get_length(layout, *spare.header.segments)
    return is_codeword(messages | {point: spare.payload}, code.stripe_count, code.prime, length)


@lru_cache(maxsize=1024)
def _get_length(layout: Layout, start: int, stop: int) -> int:
    return int(layout.offsets[stop] - layout.offsets[start])
