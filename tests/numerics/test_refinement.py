"""Finer scales for a step whose error bound says little about its gradient."""

import numpy as np
import pytest
from msgspec.structs import replace
from numerics_fixtures import QuadraticTask, create_spec

from gradcode.compression.scales import MAX_REFINEMENT_COUNT
from gradcode.schema.job import Region
from gradcode.schema.job_rules import JOB_REVISION
from gradcode.training import chain
from gradcode.training.numerics import Numerics

SPIKE_VERSION = 4


class SpikeTask(QuadraticTask):
    def __init__(self, spec, factor):
        super().__init__(spec)
        self.factor = np.float32(factor)

    def load_batch(self, version, shard):
        return self.targets[shard] * (self.factor if version == SPIKE_VERSION else 1)


def measure_bound_fractions(factor, revision=3, **options):
    """Return each step's error bound over its gradient's norm, and the refined versions."""
    spec = replace(create_spec([Region("dense", 12288)], **options), revision=revision)
    numerics, task = Numerics(spec), SpikeTask(spec, factor)
    checkpoint, fractions, refined_versions = chain.create_checkpoint(numerics, task), [], []
    for version in range(1, 9):
        payload, _, gradient = chain.compute_step(numerics, task, checkpoint)
        bounds = numerics.compute_error_bounds(payload.scales)
        assert (numerics.measure_errors(payload.total, 0, payload.scales, gradient) < bounds).all()
        fractions.append(np.linalg.norm(bounds) / np.linalg.norm(gradient))
        if (
            payload.scales < numerics.get_scales(checkpoint.state, checkpoint.previous_ratios)
        ).any():
            refined_versions.append(version)
        checkpoint = chain.advance_checkpoint(numerics, checkpoint, payload)
    return fractions, refined_versions


@pytest.mark.parametrize("factor", [10, 1e3, 1e6])
@pytest.mark.parametrize(
    "options", [{}, {"prime": 4093}, {"group_count": 8}, {"reference": "diana"}]
)
def test_no_bound_after_a_spike_exceeds_half_the_norm(factor, options):
    assert max(measure_bound_fractions(factor, **options)[0]) < 0.5


def test_revision_1_keeps_its_coarse_scales():
    fractions, refined_versions = measure_bound_fractions(1e3, revision=1)
    assert fractions[SPIKE_VERSION] > 1 and not refined_versions


@pytest.mark.parametrize("prime", [61, 251])
def test_steady_gradient_is_not_refined(prime):
    assert measure_bound_fractions(1, prime=prime)[1] == []


def test_zero_total_is_refined_a_limited_number_of_times():
    numerics = Numerics(replace(create_spec(), revision=3))
    scales = np.ones(numerics.layout.segment_count, np.float32)
    arguments = scales, np.zeros(len(scales)), np.ones_like(scales)
    assert (numerics.refine_scales(1, *arguments, MAX_REFINEMENT_COUNT - 1) < scales).all()
    assert numerics.refine_scales(1, *arguments, MAX_REFINEMENT_COUNT) is None


@pytest.mark.parametrize(
    ("revision", "value", "is_refined"),
    [(JOB_REVISION, 0, False), (JOB_REVISION, 1e-20, True), (5, 0, True)],
)
def test_only_a_gradient_of_exactly_zero_is_not_refined(revision, value, is_refined):
    spec = replace(create_spec([Region("dense", 12288)]), revision=revision)
    numerics, task = Numerics(spec), SpikeTask(spec, 1)
    checkpoint = chain.create_checkpoint(numerics, task)
    task.compute_gradient = lambda weights, batch, gradient: gradient.fill(value) or 0.0
    initial_scales = numerics.get_scales(checkpoint.state, None)
    scales = chain.compute_step(numerics, task, checkpoint).payload.scales
    assert (scales < initial_scales).any() == is_refined
