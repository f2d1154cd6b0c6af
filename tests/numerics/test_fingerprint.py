import numpy as np
import pytest
from numerics_fixtures import REGIONS

from gradcode.compression.layout import Layout
from gradcode.verification.fingerprint import (
    FINGERPRINT_MODULUS,
    add_fingerprints,
    compute_fingerprints,
    expand_key,
)

LAYOUT = Layout(REGIONS)
KEY = bytes(range(32))


def compute_expected_fingerprints(values):
    keys, multipliers = expand_key(KEY)
    fingerprints = []
    for segment in np.split(values.astype(np.int64), LAYOUT.offsets[1:-1]):
        products = (segment.reshape(-1, 2048) @ keys.reshape(7, 2048).T).ravel().astype(object)
        fingerprints.append(products @ multipliers[: len(products)].astype(object))
    return [fingerprint % FINGERPRINT_MODULUS for fingerprint in fingerprints]


@pytest.mark.parametrize("dtype", [np.int16, np.int32])
def test_fingerprints_are_exact_at_extreme_values(rng, dtype):
    low, high, length = np.iinfo(dtype).min, np.iinfo(dtype).max, LAYOUT.padded_length
    aligned_with_key = np.where(np.resize(expand_key(KEY)[0][:2048], length) > 0, low, high)
    uniform = [rng.integers(-limit, limit, length) for limit in (100, 2**15, high)]
    constants = [np.full(length, value) for value in (low, high, 0, -1, 2**15, -(2**15) - 1)]
    for values in aligned_with_key, *uniform, *constants:
        values = values.astype(dtype)
        fingerprints = compute_fingerprints(KEY, values, LAYOUT)
        assert fingerprints.tolist() == compute_expected_fingerprints(values)


def test_fingerprints_of_shards_add_up_to_that_of_their_sum(rng):
    shards = rng.choice(np.array([-(2**15), 2**15 - 1], np.int16), (50, LAYOUT.padded_length))
    fingerprints = np.stack([compute_fingerprints(KEY, shard, LAYOUT) for shard in shards])
    expected = compute_fingerprints(KEY, shards.sum(axis=0, dtype=np.int32), LAYOUT)
    np.testing.assert_array_equal(add_fingerprints(fingerprints), expected)


@pytest.mark.parametrize("error", [1, 251, 2**16, -(2**31)])
def test_one_changed_value_changes_only_its_segment(rng, error):
    for index in [0, LAYOUT.padded_length - 1, *rng.integers(LAYOUT.padded_length, size=100)]:
        values = np.zeros(LAYOUT.padded_length, np.int32)
        values[index] = error
        changed = np.flatnonzero(compute_fingerprints(rng.bytes(32), values, LAYOUT))
        assert changed.tolist() == [LAYOUT.offsets.searchsorted(index, "right") - 1]


@pytest.mark.parametrize("segments", [[], [3, 0], range(1, 3)])
def test_subset_of_segments_has_the_same_fingerprints(rng, segments):
    values = rng.integers(-99, 99, LAYOUT.padded_length).astype(np.int16)
    subset = compute_fingerprints(KEY, LAYOUT.gather_segments(values, segments), LAYOUT, segments)
    np.testing.assert_array_equal(subset, compute_fingerprints(KEY, values, LAYOUT)[list(segments)])
    with pytest.raises(ValueError, match="expected int16"):
        compute_fingerprints(KEY, values, LAYOUT, segments)
