"""The scales of a step leave room for its group sums."""

from itertools import permutations

import numpy as np
from msgspec.structs import replace
from numerics_fixtures import create_spec

from gradcode.schema.job import Region
from gradcode.schema.job_rules import JOB_REVISION
from gradcode.training import chain
from gradcode.training.numerics import Numerics

ROW_LENGTH, ROW_COUNT, BATCH_ROW_COUNT = 16, 33_000, 64


class SparseTask:
    """Each shard has a gradient in a random range of the table's rows."""

    def create_weights(self):
        return np.zeros(ROW_COUNT * ROW_LENGTH, np.float32)

    def load_batch(self, version, shard):
        return version, shard

    def compute_gradient(self, weights, batch, gradient):
        generator = np.random.default_rng(batch)
        start = generator.integers(ROW_COUNT - BATCH_ROW_COUNT) * ROW_LENGTH
        values = generator.standard_normal(BATCH_ROW_COUNT * ROW_LENGTH)
        gradient[:] = 0
        gradient[start : start + len(values)] = values
        return 1.0


def count_wrapped_steps(revision):
    regions = [Region("table", ROW_COUNT * ROW_LENGTH, ROW_LENGTH)]
    spec = replace(create_spec(regions, group_count=1, shards_per_group=2), revision=revision)
    numerics, task, wrapped_count = Numerics(spec), SparseTask(), 0
    checkpoint = chain.create_checkpoint(numerics, task)
    for _ in range(25):
        payload = chain.compute_step(numerics, task, checkpoint)[0]
        wrapped_count += np.abs(payload.total).max() > spec.code.prime // 2
        checkpoint = chain.advance_checkpoint(numerics, checkpoint, payload)
    return wrapped_count


def test_scales_after_overflows_do_not_depend_on_the_order_of_the_shards():
    regions = [Region(f"region-{index}", 4096) for index in range(6)]
    spec = replace(create_spec(regions, prime=4093), revision=JOB_REVISION)
    numerics, generator = Numerics(spec), np.random.default_rng(0)

    def remove_overflows(scales, shard_requirements):
        for required_scales in shard_requirements:
            while segments := np.flatnonzero(scales < required_scales).tolist():
                scales = numerics.enlarge_scales(1, scales, segments)
        return scales

    for _ in range(50):
        scales = np.exp2(generator.uniform(0, 7, 6)).astype(np.float32)
        requirements = np.exp2(generator.uniform(-10, 16, (3, 6)))
        expected = remove_overflows(scales, [requirements.max(axis=0)])
        assert expected.min() > 0.005 * expected.max()  # The rounding floor at this prime.
        for order in permutations(requirements):
            assert np.array_equal(remove_overflows(scales, order), expected)


def test_rarely_used_segments_of_an_embedding_table_do_not_wrap():
    assert count_wrapped_steps(JOB_REVISION) == 0
    assert count_wrapped_steps(1) > 5
