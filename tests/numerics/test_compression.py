import numpy as np
import pytest
from numerics_fixtures import create_spec

from gradcode.compression.layout import Layout
from gradcode.compression.packing import pack_integers, unpack_integers
from gradcode.compression.quantizer import NonFiniteGradient, QuantizationOverflow, Quantizer
from gradcode.errors import InputError
from gradcode.schema.job import Region


def transform_hadamard(values):
    length, stride = len(values), 1
    while stride < length:
        low, high = values.reshape(-1, 2, stride).transpose(1, 0, 2)
        values, stride = np.stack([low + high, low - high], axis=1).ravel(), 2 * stride
    return values / np.sqrt(length)


def rotate_gradient(quantizer, gradient):
    indices = np.arange(65536)
    bits = quantizer.signs[indices // 512 * 16 + indices % 16] >> (31 - indices // 16 % 32) & 1
    segments = []
    for _, length, start, count, *_ in quantizer.layout.table:
        padded = np.pad(gradient[start : start + count].astype(float), (0, length - count))
        segments.append(transform_hadamard(padded * (1 - 2 * bits[:length])))
    return np.concatenate(segments)


def create_scales(quantizer, scale=1):
    return np.full(quantizer.layout.segment_count, scale, np.float32)


def test_segments_cover_each_region_and_slices_cover_the_segments(rng):
    for _ in range(50):
        sizes = rng.choice([0, 1, 4096, 61441, 65536, 70000, 1_000_000], 4).tolist()
        layout = Layout([Region("region", size) for size in sizes])
        assert layout.parameter_count == sum(sizes) > layout.padded_length - 4 * 4096
        assert set(layout.lengths) <= {4096, 8192, 16384, 32768, 65536}
        assert set(np.cumsum(sizes)) <= set(layout.weight_offsets)
        for count in 1, 3, 16, 1000:
            slices = layout.split_slices(count)
            assert len(slices) == min(count, layout.segment_count) and all(slices)
            assert [index for part in slices for index in part] == list(range(len(layout.table)))
            assert max(map(layout.get_length, slices)) <= layout.padded_length / count + 65536


@pytest.mark.parametrize("bits", range(33))
def test_packing_round_trips_at_every_width(rng, bits):
    values = (rng.integers(0, 2**bits, 4096) - 2**bits // 2).astype(np.int32)
    data = pack_integers(values)
    assert len(data) == 16 + 512 * bits
    np.testing.assert_array_equal(unpack_integers(data, 4096), values)


def test_malformed_packing_is_rejected(rng):
    data = pack_integers(rng.integers(-9, 9, 4096).astype(np.int32))
    for malformed in b"", data[:-1], data + b"\0", b"\x21" + data[1:], b"\x20" * 2000:
        with pytest.raises(ValueError):
            unpack_integers(malformed, 4096)
    with pytest.raises(ValueError):
        unpack_integers(data, 2**50)


def test_quantization_matches_the_numpy_rotation(rng):
    quantizer = Quantizer(create_spec([Region("dense", 131072 - 4096 - 5), Region("b", 65536)]))
    layout, scales = quantizer.layout, create_scales(quantizer, 0.001)
    gradient = rng.standard_normal(layout.parameter_count, np.float32)
    shard = quantizer.quantize(gradient, 1, 0, scales)
    assert np.abs(shard.values - rotate_gradient(quantizer, gradient) / 0.001).max() < 1.01
    energies = np.add.reduceat(shard.values.astype(np.int64) ** 2, layout.offsets[:-1])
    np.testing.assert_array_equal(shard.energies, energies.astype(np.float32))
    restored = quantizer.dequantize(shard.values.astype(np.int32), 1, scales)
    np.testing.assert_allclose(restored, gradient, atol=0.003)


@pytest.mark.parametrize("case", ["large", "small", "common", "worst", "zero"])
@pytest.mark.parametrize("shard_count", [2, 64])
def test_error_is_within_the_stated_bound(rng, case, shard_count):
    quantizer = Quantizer(create_spec(group_count=1, shards_per_group=shard_count))
    layout, scales = quantizer.layout, create_scales(quantizer)
    # Rotated values of one quarter give each pair of shards the largest possible variance.
    worst = quantizer.dequantize(np.ones(layout.padded_length, np.int32), 1, scales) / 4
    common = 0.15 * rng.standard_normal(layout.parameter_count, np.float32)
    mean = {"common": common, "worst": worst}.get(case, 0)
    deviation = {"large": 10, "small": 0.1}.get(case, 0)
    total, true_gradient = np.zeros(layout.padded_length, np.int32), 0
    for shard in range(shard_count):
        gradient = mean + deviation * rng.standard_normal(layout.parameter_count, np.float32)
        total += quantizer.quantize(gradient, 7, shard, scales).values
        true_gradient += gradient.astype(float)
    errors = quantizer.measure_errors(total, 7, scales, true_gradient)
    largest_ratio = (errors / quantizer.compute_error_bounds(scales)).max()
    expected_ratio = {"large": 1 / 1.3, "worst": 1.5**0.5 / 1.3, "zero": 0}.get(case)
    assert largest_ratio < 1
    assert expected_ratio is None or largest_ratio == pytest.approx(expected_ratio, abs=0.02)


def test_dither_is_independent_between_pairs_and_versions():
    quantizer = Quantizer(create_spec())
    gradient = quantizer.dequantize(
        np.ones(quantizer.layout.padded_length, np.int32), 1, create_scales(quantizer, 0.5)
    )
    segment = quantizer.layout.lengths.argmax()
    outcomes = [
        quantizer.layout.gather_segments(
            quantizer.quantize(gradient, version, shard, create_scales(quantizer)).values, [segment]
        )
        for version in range(1, 6)
        for shard in range(0, 8, 2)
    ]
    outcomes += [np.roll(outcomes[0], shift) for shift in (1, 2, 3, 16, 4096)]
    assert np.abs(np.corrcoef(outcomes) - np.eye(len(outcomes))).max() < 0.02


@pytest.mark.parametrize("prime", [61, 251, 4093])
def test_overflow_names_its_segments_and_keeps_sums_repairable(prime):
    spec = create_spec(prime=prime, shards_per_group=48)
    quantizer = Quantizer(spec)
    assert 48 * quantizer.value_limit <= prime * spec.code.repair_prime // 2
    gradient = np.zeros(quantizer.layout.parameter_count, np.float32)
    gradient[0] = (quantizer.value_limit - 2) * np.sqrt(quantizer.layout.lengths[0])
    values = quantizer.quantize(gradient, 1, 0, create_scales(quantizer)).values
    assert quantizer.value_limit - 3 <= np.abs(values).max() <= quantizer.value_limit
    gradient[0] *= 1.1
    gradient[-1] = 1e30
    with pytest.raises(QuantizationOverflow) as overflow:
        quantizer.quantize(gradient, 1, 0, create_scales(quantizer))
    assert overflow.value.segments == [0, quantizer.layout.segment_count - 1]


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
def test_non_finite_gradient_is_reported(value):
    quantizer = Quantizer(create_spec())
    gradient = np.zeros(quantizer.layout.parameter_count, np.float32)
    gradient[-1] = value
    with pytest.raises(NonFiniteGradient, match="shard 3"):
        quantizer.quantize(gradient, 1, 3, create_scales(quantizer))


def test_too_many_shards_for_the_prime_are_rejected():
    with pytest.raises(InputError, match="shards_per_group = 1024"):
        Quantizer(create_spec(prime=61, shards_per_group=1024))
