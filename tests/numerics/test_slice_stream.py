"""Slices that a quantizer announces before the shard is complete."""

import numpy as np
import pytest
from numerics_fixtures import create_spec

from gradcode.compression.quantized_shard import SliceStream
from gradcode.compression.quantizer import QuantizationOverflow, Quantizer
from gradcode.schema.job import Region


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("outlier_deviation", [3, 50, 1e6])
def test_announced_slices_have_their_final_integers(rng, order, outlier_deviation):
    quantizer = Quantizer(create_spec([Region("dense", 40 * 65536)], prime=251, shards_per_group=1))
    layout, scales = quantizer.layout, np.ones(quantizer.scale_count, np.float32)
    slices, announced = layout.split_slices(20)[::order], {}
    gradient = 3 * rng.standard_normal(layout.parameter_count, np.float32)
    outlier = range(slices[5].start, slices[5].start + 1)
    gradient[layout.get_weight_slice(outlier)] *= outlier_deviation / 3

    def record_slice(shard, index):
        assert index not in announced
        announced[index] = shard.gather_segments(layout, slices[index]).copy()

    arguments = [gradient], 1, 0, scales, SliceStream(slices, record_slice)
    if outlier_deviation > quantizer.value_limit:
        with pytest.raises(QuantizationOverflow):
            quantizer.quantize_parts(*arguments)
        assert set(announced) == set(range(20)) - {5}
        return
    result, expected = (
        quantizer.quantize_parts(*arguments),
        quantizer.quantize(gradient, 1, 0, scales),
    )
    assert bool(expected.wide_segments) == (outlier_deviation == 50)
    assert np.array_equal(result.values, expected.values)
    assert np.array_equal(result.energies, expected.energies)
    for index, segments in enumerate(slices):
        assert np.array_equal(announced[index], expected.gather_segments(layout, segments))
