"""Weights with small, rare or no gradients are trained as they would be without compression."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace
from numerics_fixtures import create_spec

from gradcode.schema.job import Region
from gradcode.schema.job_rules import JOB_REVISION
from gradcode.training import chain
from gradcode.training.numerics import Numerics


class ScriptedTask:
    """A shard's gradient is compute(weights, version, generator), divided by the shard count."""

    def __init__(self, spec, weights, compute):
        self.shard_count, self.weights, self.compute = spec.shard_count, weights, compute

    def create_weights(self):
        return self.weights.astype(np.float32).ravel()

    def load_batch(self, version, shard):
        return version, shard

    def compute_gradient(self, weights, batch, gradient):
        values = self.compute(weights, batch[0], np.random.default_rng(batch))
        gradient[:] = values.ravel() / self.shard_count
        return 0.0


def train(regions, weights, compute, step_count, revision=JOB_REVISION, **options):
    """Return the last weights and the versions that were computed again. Check every bound."""
    spec = create_spec(regions, group_count=1, warmup_steps=0, **options)
    config = replace(spec.config, model=replace(spec.config.model, precision="float32"))
    numerics = Numerics(replace(spec, config=config, revision=revision))
    task, repeated_versions = ScriptedTask(spec, weights, compute), []
    checkpoint = chain.create_checkpoint(numerics, task)
    for version in range(1, step_count + 1):
        payload, _, gradient = chain.compute_step(numerics, task, checkpoint)
        errors = numerics.measure_errors(payload.total, version, payload.scales, gradient)
        assert (errors < numerics.compute_error_bounds(payload.scales)).all()
        planned = numerics.get_scales(checkpoint.state, checkpoint.previous_ratios)
        repeated_versions += [version] * bool((payload.scales != planned).any())
        payload = numerics.decode_payload(numerics.encode_payload(payload))
        checkpoint = chain.advance_checkpoint(numerics, checkpoint, payload)
    return checkpoint.state.weights.reshape(weights.shape), repeated_versions


@pytest.mark.parametrize(("revision", "converges"), [(JOB_REVISION, True), (3, False)])
def test_rows_and_columns_of_unequal_size_all_converge(rng, revision, converges):
    sizes = np.outer(np.geomspace(1, 1e-3, 40), np.geomspace(1, 1e3, 24)).ravel()
    targets = rng.uniform(-1, 1, len(sizes))

    def compute(weights, version, generator):
        return sizes * (weights - targets + 0.1 * generator.standard_normal(len(sizes)))

    regions = [Region("", len(sizes), 0, ((40, 24),))]
    options = {"learning_rate": 0.05, "decay_steps": 100}
    weights, _ = train(regions, np.zeros(len(sizes)), compute, 120, revision, **options)
    assert (np.abs(weights - targets).max() < 0.1) == converges


@pytest.mark.parametrize("optimizer", ["adam", "sgd"])
@pytest.mark.parametrize("shapes", [(), ((64, 64),)])
def test_untouched_weights_keep_their_bits(rng, optimizer, shapes):
    """They are single weights of a matrix, and rows of a table, in blocks with trained weights."""
    is_used = np.append(rng.random(4096) < 0.5, np.repeat(rng.random(2000) < 0.5, 4))
    initial = (rng.standard_normal(len(is_used)) * (rng.random(len(is_used)) < 0.8)).astype("f4")

    def compute(weights, version, generator):
        is_sampled = np.repeat(generator.random(len(is_used) // 4) < 0.2, 4)
        return generator.standard_normal(len(is_used)) * is_used * is_sampled

    regions = [Region("", 4096, 0, shapes), Region("", 8000, 4)]
    weights, _ = train(regions, initial, compute, 60, optimizer=optimizer)
    assert np.signbit(initial[initial == 0]).any()
    assert ((weights.view(np.uint32) != initial.view(np.uint32)) == is_used).all()


def test_weights_stop_when_their_gradient_does():
    def compute(weights, version, generator):
        values = generator.standard_normal((64, 64))
        values[::2] *= version < 10
        return values

    arguments = [Region("", 4096, 0, ((64, 64),))], np.zeros((64, 64)), compute
    early, late = (train(*arguments, count, betas=(0.5, 0.9))[0] for count in (80, 120))
    distances = np.abs(late - early)
    assert distances[::2].mean() < 0.01 * distances[1::2].mean()


def test_rows_that_are_rarely_large_do_not_keep_overflowing():
    """Like the rows of rare classes in an output layer, each is tiny until its class occurs."""

    def compute(weights, version, generator):
        sizes = np.full((1000, 1), 1e-5)
        sizes[generator.integers(1000, size=2)] = 1
        return sizes * generator.standard_normal((1000, 8))

    regions = [Region("", 8000, 0, ((1000, 8),))]
    _, repeated_versions = train(regions, np.zeros(8000), compute, 150, prime=4093)
    assert max(repeated_versions, default=0) < 10


def test_tensor_that_starts_late_is_trained(rng):
    def compute(weights, version, generator):
        values = weights.reshape(2, -1) - 1 + 0.1 * generator.standard_normal((2, 512))
        return values * [[1], [1e-3 * (version > 40)]]

    regions = [Region("", 1024, 0, ((32, 16), (32, 16)))]
    weights, repeated_versions = train(regions, np.zeros(1024), compute, 160, learning_rate=0.03)
    assert np.abs(weights - 1).max() < 0.1 and len(repeated_versions) <= 4


@pytest.mark.parametrize("prime", [251, 4093])
def test_state_of_unequal_sizes_follows_its_moving_average(prime):
    variances = np.append(np.geomspace(1e-4, 1e6, 63), 1)

    def compute(weights, version, generator):
        observed = variances * (1 + 0.1 * generator.standard_normal(64) * (variances != 1))
        return 0.1 * (weights - observed)

    expected = np.ones(64)
    for version in range(1, 151):
        generators = (np.random.default_rng((version, shard)) for shard in range(4))
        expected -= np.mean([compute(expected, version, g) for g in generators], axis=0)
    weights, _ = train([Region("", 64, kind="state")], np.ones(64), compute, 150, prime=prime)
    np.testing.assert_allclose(weights, expected, rtol=0.005)
    assert weights[-1] == 1


def test_column_that_wakes_after_a_long_time_does_not_stop_its_tensor():
    def compute(weights, version, generator):
        values = generator.standard_normal((64, 64)) + 1
        values[:, 0] *= version < 5 or version == 250
        return values

    arguments = [Region("", 4096, 0, ((64, 64),))], np.zeros((64, 64)), compute
    early, _ = train(*arguments, 249, prime=4093)
    late, repeated_versions = train(*arguments, 300, prime=4093)
    # Adam's step is about 0.9 times the final rate, 0.0002.
    assert np.mean(early - late) > 0.7 * 51 * 0.0002 and len(repeated_versions) <= 4


@pytest.mark.parametrize("optimizer", ["adam", "sgd"])
@pytest.mark.parametrize("first_version", [30, 300])
def test_tensor_that_starts_late_does_not_disturb_its_segment(optimizer, first_version):
    def compute(weights, version, generator, is_used=True):
        targets = np.sin(version / 20 + np.arange(512))
        values = weights.reshape(2, -1) - targets + 0.1 * generator.standard_normal((2, 512))
        return values * [[1], [is_used and version >= first_version]]

    arguments = [Region("", 1024, 0, ((32, 16), (32, 16)))], np.zeros((2, 512))
    options = {"optimizer": optimizer, "learning_rate": 0.1, "decay_steps": 1000, "prime": 4093}
    expected, _ = train(*arguments, partial(compute, is_used=False), first_version + 30, **options)
    weights, repeated_versions = train(*arguments, compute, first_version + 30, **options)
    np.testing.assert_allclose(weights[0], expected[0], atol=0.005)
    assert np.corrcoef(weights)[0, 1] > 0.9 and repeated_versions == [first_version]


@pytest.mark.parametrize("optimizer", ["adam", "sgd"])
@pytest.mark.parametrize("spike_version", [1, 20])
def test_clipped_spike_does_not_cost_later_steps_their_precision(optimizer, spike_version):
    def compute(weights, version, generator, spike):
        targets = np.sin(version / 10 + np.arange(1024))
        values = weights - targets + 0.1 * generator.standard_normal(1024)
        return values * (spike if version == spike_version else 1)

    arguments = [Region("", 1024, 0, ((32, 32),))], np.zeros(1024)
    options = {"optimizer": optimizer, "learning_rate": 0.1, "max_gradient_norm": 1, "prime": 4093}
    expected, _ = train(*arguments, partial(compute, spike=1), 60, **options)
    weights, repeated_versions = train(*arguments, partial(compute, spike=1e7), 60, **options)
    tolerance = 0.02 if spike_version == 1 else 0.005  # The first scales are estimates.
    assert np.linalg.norm(weights - expected) < tolerance * np.linalg.norm(expected)
    assert repeated_versions == [spike_version]
