from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from numerics_fixtures import apply_total, create_spec

from gradcode._native.pool import MIN_POOLED_SIZE, ArrayPool
from gradcode.common.hashing import compute_digest
from gradcode.compression.packing import locate_segments, pack_integers
from gradcode.schema.job import Region
from gradcode.training.numerics import Numerics, Payload
from gradcode.training.step_builder import StepBuilder
from gradcode.verification.fingerprint import compute_fingerprints, expand_key


@pytest.fixture(scope="module")
def job():
    """Return numerics, a state, scales and three terms, with more segments than one tile has."""
    rng = np.random.default_rng(0)
    regions = [Region(f"layer{index}", 9000 + 1500 * index) for index in range(20)]
    numerics = Numerics(create_spec(regions=regions))
    weights = rng.standard_normal(numerics.layout.parameter_count, np.float32)
    terms = rng.integers(-300, 300, (3, numerics.layout.padded_length), np.int32)
    terms[0, :5000], terms[1, 7000] = -terms[1:, :5000].sum(axis=0), 2**30
    scales = np.full(numerics.layout.segment_count, 0.01, np.float32)
    return numerics, numerics.create_state(weights, weights), scales, terms


@pytest.mark.parametrize("range_count", [1, 2, 7, 1000])
def test_result_does_not_depend_on_ranges_order_or_packing(job, rng, range_count):
    numerics, state, scales, terms = job
    layout, total = numerics.layout, terms.sum(axis=0, dtype=np.int32)
    builder = StepBuilder(numerics, state, "parent", scales)

    def apply_range(segments):
        first, *others = (layout.gather_segments(term, segments) for term in terms)
        chunks = builder.apply_range(segments, [first, *map(pack_integers, others)])
        return [(index, bytes(chunk)) for index, chunk in chunks]

    ranges = layout.split_slices(range_count)
    rng.shuffle(ranges)
    with ThreadPoolExecutor(3) as executor:
        chunks = [chunk for chunks in executor.map(apply_range, ranges) for chunk in chunks]
    candidate, expected = builder.finish(), apply_total(numerics, state, total, scales)
    assert sorted(chunks) == list(enumerate(expected.chunks))
    assert candidate.chunk_digests == tuple(map(compute_digest, expected.chunks))
    assert candidate.weights_id == expected.weights_id
    assert numerics.encode_state(candidate.state) == numerics.encode_state(expected.state)
    assert candidate.compute_model_digest() == compute_digest(expected.state.weights.data)
    payload = numerics.encode_payload(Payload(scales, total, 2 * scales))
    assert b"".join(candidate.encode_payload(2 * scales)) == payload
    fingerprints = candidate.compute_fingerprints(expand_key(bytes(32)))
    np.testing.assert_array_equal(fingerprints, compute_fingerprints(bytes(32), total, layout))
    energies = np.add.reduceat(total.astype(float) ** 2, layout.offsets[:-1])
    np.testing.assert_allclose(candidate.total_energies, energies)


@pytest.mark.parametrize("range_count", [1, 3])
def test_total_in_stored_form_gives_the_same_candidate_without_a_copy(job, range_count):
    numerics, state, scales, (total, *_) = job
    layout, builder = numerics.layout, StepBuilder(numerics, state, "parent", scales)
    for segments in layout.split_slices(range_count):
        data = bytes(pack_integers(layout.gather_segments(total, segments)))
        with pytest.raises(ValueError, match="integers"):
            builder.apply_range(segments, [data + b"\0"], is_stored_form=True)
        builder.apply_range(segments, [data], is_stored_form=True)
        assert all(part.obj is data for part in builder.read_range(segments).total_parts)
    candidate, expected = builder.finish(), apply_total(numerics, state, total, scales)
    assert candidate.weights_id == expected.weights_id
    assert b"".join(candidate.encode_payload(scales)) == b"".join(expected.encode_payload(scales))
    fingerprints = candidate.compute_fingerprints(expand_key(bytes(32)))
    np.testing.assert_array_equal(fingerprints, compute_fingerprints(bytes(32), total, layout))


def test_malformed_term_is_refused_and_its_range_can_be_applied_again(job):
    numerics, state, scales, (total, *_) = job
    segments, data = range(numerics.layout.segment_count), pack_integers(total)
    builder = StepBuilder(numerics, state, "parent", scales)
    for malformed in (b"", data[:-1], data + b"\0", b"\x21" + data[1:]):
        with pytest.raises(ValueError, match="integers"):
            builder.apply_range(segments, [total, malformed])
        with pytest.raises(ValueError, match="integers"):
            locate_segments(malformed, numerics.layout, segments)
    with pytest.raises(ValueError, match="expected int32"):
        builder.apply_range(segments, [total[:-1]])
    with pytest.raises(RuntimeError, match="segment 0 has not been applied"):
        builder.finish()
    builder.apply_total(data)
    assert builder.finish().weights_id == apply_total(numerics, state, total, scales).weights_id


def test_pool_recycles_memory_only_after_the_last_view_is_gone():
    pool = ArrayPool(MIN_POOLED_SIZE, np.uint8)
    view = pool.allocate_array()[10:].data[5:]
    view[0] = 7
    other = pool.allocate_array()
    assert not np.shares_memory(other, np.asarray(view))
    del view
    assert pool.allocate_array()[15] == 7


def test_pool_frees_the_arrays_beyond_max_retained_count():
    pool = ArrayPool(MIN_POOLED_SIZE, np.uint8, max_idle_count=3)
    pool.max_retained_count = 2
    arrays = [pool.allocate_array() for _ in range(3)]
    while arrays:
        arrays.pop()[0] = 7
    arrays = [pool.allocate_array() for _ in range(3)]
    assert [array[0] for array in arrays] == [7, 7, 0]  # New memory is zeroed.
