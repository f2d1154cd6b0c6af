"""The integer codec, against a decoder that follows docs/formats.md one bit at a time."""

import numpy as np
import pytest

from gradcode.common.hashing import compute_short_digest
from gradcode.compression.packing import (
    add_packed_vectors,
    get_max_packed_size,
    pack_integers,
    unpack_integers,
)

LENGTH = 4096
DEVIATIONS = [0.1, 0.5, 1, 1.5, 2, 3.3, 11, 57, 93, 5000, 1e6, 1e8]


def decode_planes(data, width):
    values, shift = np.zeros(256, np.int64), 0
    for plane in [8] * (width // 8) + [bits for bits in (4, 2, 1) if width & bits]:
        words = np.frombuffer(data, "<u4", 8 * plane, 32 * shift).astype(np.int64)
        parts, indexes = np.divmod(np.arange(256), 8 * plane)
        values |= (words[indexes] >> parts * plane & 2**plane - 1) << shift
        shift += plane
    return values


def decode_block(data):
    """Return the values and the rest of data."""
    head_bits, shift = divmod(data[0], 64)
    start = 2 if head_bits else 1
    values, stop = decode_planes(data[start:], shift + head_bits), start + 32 * (shift + head_bits)
    if head_bits:
        digits = iter(
            np.unpackbits(np.frombuffer(data, np.uint8, data[1], stop), bitorder="little")
        )
        indexes, stop = np.flatnonzero(values >> shift == 2**head_bits - 1), stop + data[1]
        for _ in range(32):
            indexes = [index for index in indexes if next(digits, 0)]
            values[indexes] += 2**shift
    return np.where(values % 2, -(values + 1) // 2, values // 2), data[stop:]


def decode_vector(data):
    blocks = []
    while data:
        values, data = decode_block(data)
        blocks.append(values)
    return np.concatenate(blocks)


def draw_gaussian(rng, deviation, length=LENGTH):
    return np.rint(rng.normal(0, deviation, length)).astype(np.int32)


@pytest.mark.parametrize("deviation", DEVIATIONS)
@pytest.mark.parametrize("outlier_count", [0, 16, 500])
def test_packing_is_lossless_and_has_the_documented_format(rng, deviation, outlier_count):
    values = draw_gaussian(rng, deviation)
    outliers = rng.integers(-(2**31), 2**31, outlier_count) >> rng.integers(32, size=outlier_count)
    values[rng.integers(LENGTH, size=outlier_count)] = outliers
    data = pack_integers(values)
    np.testing.assert_array_equal(decode_vector(data), values)
    np.testing.assert_array_equal(unpack_integers(data, LENGTH), values)
    bits = int(np.maximum(values, ~values).max()).bit_length() + 1
    assert len(data) <= get_max_packed_size(LENGTH, bits)


@pytest.mark.parametrize("deviation", [1, 1.2, 1.5, 2, 3.3, 11, 57, 70, 93, 120, 5000])
def test_gaussian_values_take_at_most_a_fifth_of_a_bit_more_than_their_entropy(rng, deviation):
    values = draw_gaussian(rng, deviation, 16 * LENGTH)
    entropy = np.log2(2 * np.pi * np.e * (deviation**2 + 1 / 12)) / 2
    assert 8 * len(pack_integers(values)) / len(values) < entropy + 0.2


@pytest.mark.parametrize("dtype", [np.int8, np.int16])
def test_packing_does_not_depend_on_the_item_size(rng, dtype):
    limits = np.iinfo(dtype)
    values = np.concatenate([draw_gaussian(rng, deviation) for deviation in DEVIATIONS])
    values = values.clip(limits.min, limits.max)
    assert pack_integers(values.astype(dtype)) == pack_integers(values)


def test_the_encoder_gives_the_bytes_that_stored_evidence_is_judged_by():
    indexes = np.arange(64 * LENGTH, dtype=np.int64)
    uniform = (indexes**2 * 2654435761 >> 7) % 65521
    amplitudes = (16 + indexes // 512 % 16 << indexes // 8192) >> 12
    values = (uniform + np.roll(uniform, 1) - 65521) * amplitudes >> 15
    assert (
        compute_short_digest(pack_integers(values.astype(np.int32))).hex()
        == "31463f67d5e36d9fc77e3ce6ece06854"
    )


@pytest.mark.parametrize("head_bits", [1, 2])
@pytest.mark.parametrize("tail_size", [0, 1, 40, 255])
def test_any_tail_decodes_as_documented(rng, head_bits, tail_size):
    for shift, fill in (0, None), (5, None), (23, None), (23, b"\xff"):
        size = 32 * (shift + head_bits) + tail_size
        data = bytes([64 * head_bits + shift, tail_size]) + (
            fill * size if fill else rng.bytes(size)
        )
        np.testing.assert_array_equal(unpack_integers(data, 256), decode_vector(data))


def test_packed_vectors_add_up(rng):
    length = LENGTH + 256
    vectors = [draw_gaussian(rng, deviation, length) for deviation in DEVIATIONS]
    packed = list(map(pack_integers, vectors))
    assert add_packed_vectors(packed, length) == pack_integers(sum(vectors))
    for malformed in packed[3][:-1], packed[3] + b"\0":
        with pytest.raises(ValueError):
            add_packed_vectors([*packed, malformed], length)
