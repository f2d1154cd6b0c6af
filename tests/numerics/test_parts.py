"""Seeded properties of protocol.parts, against sums that NumPy computes in 64 bits."""

from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace
from numerics_fixtures import create_spec

from gradcode.coding import POINT_COUNT
from gradcode.coding.byte_code import encode_bytes
from gradcode.compression.layout import Layout
from gradcode.compression.packing import pack_integers
from gradcode.compression.quantized_shard import QuantizedShard
from gradcode.compression.quantizer import compute_value_limit
from gradcode.protocol import parts
from gradcode.protocol.messages import Part
from gradcode.schema.job import Region

LAYOUT = Layout([Region(f"region{size}", size) for size in (300, 1000, 5000, 256, 1500)])
PRIMES, STRIPE_COUNTS = [61, 127, 251, 509, 4093], [1, 2, 3, 16]


def create_code_spec(prime, stripe_count, **options):
    spec = create_spec(prime=prime, **options)
    return replace(spec, code=replace(spec.code, stripe_count=stripe_count))


def draw_vectors(rng, spec):
    """Return a bundle's shards. Each segment's sum is small, near half the prime, or extreme."""
    shard_count, half = rng.integers(1, spec.shards_per_group + 1), spec.code.prime // 2
    vectors = np.zeros((shard_count, LAYOUT.padded_length), np.int16)
    limit = compute_value_limit(spec)
    for segment in np.split(vectors, LAYOUT.offsets[1:-1], axis=1):
        if rng.random() < 0.3:
            segment[:] = rng.integers(-limit, limit + 1, segment.shape)
            segment[:, 0], segment[:, -1] = limit, -limit
        else:
            segment[0] = rng.integers(-half, half + 1, segment.shape[1])
            segment[0, rng.choice([0, -1])] = rng.choice([-half - 1, -half, half, half + 1])
    return vectors


def draw_segments(rng):
    return range(*sorted(rng.permutation(LAYOUT.segment_count + 1)[:2].tolist()))


def create_part(spec, vectors, point, segments):
    shards = [QuantizedShard(vector, np.zeros(0, np.float32)) for vector in vectors]
    payload = parts.encode_part(spec, LAYOUT, shards, point, segments)
    header = Part(b"", (0, len(shards)), point, (segments.start, segments.stop), (), b"")
    assert parts.is_part_well_formed(spec, LAYOUT, header, len(payload))
    return parts.ReceivedPart("worker", header, payload)


def add_vectors(vectors, segments):
    total = np.sum(vectors, axis=0, dtype=np.int64)
    return total[LAYOUT.offsets[segments.start] : LAYOUT.offsets[segments.stop]]


@pytest.mark.parametrize("prime", PRIMES)
@pytest.mark.parametrize("stripe_count", STRIPE_COUNTS)
def test_every_sufficient_subset_decodes_the_exact_sum(rng, prime, stripe_count):
    spec = create_code_spec(prime, stripe_count)
    for _ in range(12):
        vectors, segments = draw_vectors(rng, spec), draw_segments(rng)
        points = rng.permutation(POINT_COUNT)[: stripe_count + 1 + (stripe_count < 16)].tolist()
        received = [create_part(spec, vectors, point, segments) for point in points]
        expected = add_vectors(vectors, segments)
        assert len({len(part.payload) for part in received}) == 1
        for subset in combinations(received, stripe_count):
            np.testing.assert_array_equal(parts.decode_parts(spec, LAYOUT, subset), expected)
        total = np.ones(len(expected), np.int32)
        parts.decode_parts(spec, LAYOUT, received[:stripe_count], add_to=total)
        np.testing.assert_array_equal(total, expected + 1)


@pytest.mark.parametrize("shard_count", [1, 2, 255, 256, 257, 300])
@pytest.mark.parametrize("value", [-128, 127])
def test_sum_of_int8_shards_does_not_overflow(shard_count, value):
    spec, segments = create_code_spec(509, 2), range(2)
    vectors = np.full((shard_count, LAYOUT.padded_length), value, np.int8)
    received = [create_part(spec, vectors, point, segments) for point in range(2)]
    assert set(parts.decode_parts(spec, LAYOUT, received)) == {shard_count * value}


@pytest.mark.parametrize("prime", PRIMES)
@pytest.mark.parametrize("stripe_count", STRIPE_COUNTS)
def test_spare_part_exposes_an_error_of_one_unit_or_one_prime(rng, prime, stripe_count):
    spec = create_code_spec(prime, stripe_count)
    for error in 3 * [1, -1, prime, -prime]:
        vectors, segments = draw_vectors(rng, spec), draw_segments(rng)
        points = rng.permutation(POINT_COUNT)[: stripe_count + 1].tolist()
        if rng.random() < 0.25:
            points[-1] = points[0]
        received = [create_part(spec, vectors, point, segments) for point in points]
        assert parts.are_parts_consistent(spec, LAYOUT, received[:-1], received[-1])
        coordinate = rng.integers(*LAYOUT.offsets[[segments.start, segments.stop]])
        is_outward = error * int(vectors[0, coordinate]) > 2**13 * abs(error)
        vectors[0, coordinate] += -error if is_outward else error
        index = rng.choice([0, -1]) if points[-1] == points[0] else rng.integers(len(points))
        received[index] = create_part(spec, vectors, points[index], segments)
        decodable = next(parts.list_decodable_subsets(received[:-1], stripe_count), None)
        assert not decodable or not parts.are_parts_consistent(
            spec, LAYOUT, decodable, received[-1]
        )


def test_decodable_parts_have_distinct_points_and_equal_sizes():
    shapes = [(0, 5), (0, 5), (1, 6), (2, 5), (3, 5), (4, 5)]
    received = [
        parts.ReceivedPart(str(index), Part(b"", (0, 1), point, (0, 3), (), b""), bytes(size))
        for index, (point, size) in enumerate(shapes)
    ]

    def list_senders(count):
        subsets = parts.list_decodable_subsets(received[:count], 2)
        return ["".join(part.sender for part in subset) for subset in subsets]

    assert [list_senders(count) for count in range(2, 7)] == [
        [],
        [],
        ["13"],
        ["14", "34"],
        ["35", "45"],
    ]


def multiply_bytes(values, factor):
    """Multiply in GF(256) by shifts, without tables."""
    values, product = values.astype(np.int64), 0
    for bit in range(8):
        product ^= values * (factor >> bit & 1)
        values = values << 1 ^ (values >> 7) * 0x11D
    return product


@pytest.mark.parametrize("point", [0, 1, 2, 3, POINT_COUNT - 1])
def test_part_is_the_line_through_both_halves_of_the_packed_sum(rng, point):
    spec, segments = create_code_spec(251, 2), range(1, 4)
    vectors = draw_vectors(rng, spec)
    packed = pack_integers(add_vectors(vectors, segments).astype(np.int32))
    low, high = np.frombuffer(packed + bytes(len(packed) % 2), np.uint8).reshape(2, -1)
    payload = create_part(spec, vectors, point, segments).payload
    assert list(payload) == (low ^ multiply_bytes(low ^ high, point ^ POINT_COUNT)).tolist()


def test_message_of_a_large_fleet_takes_less_than_one_and_a_half_bits(rng):
    """A shard of 120 has integers with a deviation of 1 to 1.5."""
    vectors = np.rint(rng.normal(0, 1.5, (1, LAYOUT.padded_length))).astype(np.int8)
    part = create_part(create_code_spec(251, 2), vectors, 2, range(LAYOUT.segment_count))
    assert 8 * len(part.payload) < 1.5 * LAYOUT.padded_length


def test_estimated_message_size_is_close_to_the_real_one(rng):
    spec, layout = create_code_spec(251, 2), Layout([Region("dense", 1_000_000)])
    deviations = np.repeat(rng.uniform(0.5, 9, layout.segment_count), layout.lengths)
    shards = [QuantizedShard(rng.normal(0, deviations).astype(np.int8), None) for _ in range(3)]
    size = len(parts.encode_part(spec, layout, shards, 0, range(layout.segment_count)))
    assert parts.estimate_message_size(spec, layout, shards) == pytest.approx(size, rel=0.01)


@pytest.mark.parametrize(
    ("data", "stripe_count"),
    [(bytes(15), 3), (bytes(18), 2), (bytes(15) + b"\xff", 2), (b"\1" + bytes(47) + b"\1", 7)],
    ids=["short", "long_padding", "bad_block", "nonzero_padding"],
)
def test_bytes_that_do_not_unpack_leave_the_total_unchanged(data, stripe_count):
    spec, total = create_code_spec(251, stripe_count), np.ones(4096, np.int32)
    payloads = [encode_bytes(data, stripe_count, point) for point in range(stripe_count)]
    received = [
        parts.ReceivedPart("worker", Part(b"", (0, 1), point, (0, 1), (), b""), payload)
        for point, payload in enumerate(payloads)
    ]
    assert parts.decode_parts(spec, LAYOUT, received, add_to=total) is None
    assert set(total) == {1}


def test_sum_within_half_the_prime_of_its_reference_decodes_without_quotients(rng):
    spec, segments = create_code_spec(251, 2, reference="diana"), range(1, 4)
    vectors = rng.integers(-1000, 1000, (4, LAYOUT.padded_length), np.int16)
    expected = add_vectors(vectors, segments)
    reference = (expected + rng.integers(-125, 126, len(expected))).astype(np.int32)
    received = [create_part(spec, vectors, point, segments) for point in (7, 3)]
    spare = create_part(spec, vectors, 5, segments)
    assert parts.are_parts_consistent(spec, LAYOUT, received, spare)
    assert not parts.are_parts_consistent(
        spec, LAYOUT, received, create_part(spec, vectors + 1, 5, segments)
    )
    decoded = parts.decode_parts(spec, LAYOUT, received, reference)
    np.testing.assert_array_equal(decoded, expected)


@pytest.mark.parametrize(
    "changes",
    [
        *({"point": point} for point in (-1, POINT_COUNT)),
        *({"segments": bounds} for bounds in [(-1, 2), (2, 2), (3, 1), (1, 10**6)]),
        *({"wide_segments": wide} for wide in [(0,), (1,)]),
    ],
    ids=str,
)
def test_malformed_header_is_refused(changes):
    header, spec = Part(b"", (0, 1), 0, (1, 3), (), b""), create_spec()
    assert parts.is_part_well_formed(spec, LAYOUT, header, 100)
    assert not parts.is_part_well_formed(spec, LAYOUT, replace(header, **changes), 100)


@pytest.mark.parametrize("shard_count", [1, 2, 32])
def test_size_limit_is_that_of_the_largest_sum(shard_count):
    spec, vectors = (
        create_code_spec(251, 2),
        np.full((shard_count, LAYOUT.padded_length), -(2**15), np.int16),
    )
    _, header, payload = create_part(spec, vectors, 0, range(2))
    for size in 0, len(payload) + 1:
        assert not parts.is_part_well_formed(spec, LAYOUT, header, size)
