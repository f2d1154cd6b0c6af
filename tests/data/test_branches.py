"""The gradient takes the float64 branch where float32 cannot resolve an argument's sign."""

import numpy as np
import pytest
from data.data_fixtures import create_spec, open_task, run_command
from msgspec.structs import replace

from gradcode._native.arrays import Workspace
from gradcode._native.branches import Ties, multiply_float64, rectify_rows, sum_row_squares
from gradcode.schema.config import CompressionConfig
from gradcode.schema.job import choose_code
from gradcode.tasks.forecaster.network import Network
from gradcode.training import chain
from gradcode.training.numerics import Numerics
from gradcode.training.shard import JobResources, ShardResult


@pytest.fixture(
    scope="module", params=[("mixed", 3), ("float32", 3), ("float32", 4), ("float32", 5)], ids=str
)
def spec(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("branches")
    run_command("generate", directory / "history.parquet", "--series", 40, "--days", 300)
    precision, revision = request.param
    model, table = {"parameters": 500_000, "precision": precision}, directory / "history.parquet"
    return create_spec(directory / "inputs", table, model=model, revision=revision)


@pytest.fixture(autouse=True)
def fuse_small_shards(monkeypatch):
    monkeypatch.setattr(Network, "fuses_input_layer", lambda self, _: self._allows_input_fusion)


def create_pinball_ties(network, matrices, batch):
    outputs, _ = network.run_forward(matrices, batch, "float32")
    batch.targets[:] = outputs[:, :, 1]


def create_relu_ties(network, matrices, batch, sample_count=32, unit_count=32):
    """Make the first units of each block orthogonal to the states of the first samples."""
    for block in range(network.architecture.block_count):
        states = network.run_forward(matrices, batch, "float32")[1][1 + 2 * block]
        basis, _ = np.linalg.qr(states[:sample_count].T.astype(float))
        columns = matrices[f"block{block}.up"][:, :unit_count]
        columns -= basis @ (basis.T @ columns)
        others = matrices[f"block{block}.up"][:, unit_count:]
        others *= -np.sign(states[0] @ others)  # Inactive for sample 0.


@pytest.mark.parametrize("create_ties", [create_pinball_ties, create_relu_ties])
def test_only_a_strict_bound_agrees_with_float64_at_ties(spec, create_ties):
    task, old_task = open_task(spec), open_task(replace(spec, revision=1))
    weights, batch = task.create_weights(), task.load_batch(1, 0)
    create_ties(task.network, task.network.split_weights(weights), batch)

    def measure_error(computing_task, reference_task):
        gradient, reference = np.empty_like(weights), np.zeros(len(weights))
        computing_task.compute_gradient(weights, batch, gradient)
        reference_task.add_reference_gradient(weights, batch, reference)
        return np.linalg.norm(gradient - reference) / np.linalg.norm(reference)

    assert measure_error(task, task) < 1e-3
    assert measure_error(old_task, task) > 3e-2
    assert measure_error(old_task, old_task) < 1e-3


@pytest.mark.parametrize("spec", [("float32", 5)], ids=str, indirect=True)
def test_fused_input_layer_resolves_the_ties_of_a_state_that_cancels(spec):
    """The rounding error of the fused matrix is large relative to such a state."""
    task = open_task(spec)
    weights, batch = task.create_weights(), task.load_batch(1, 0)
    matrices = task.network.split_weights(weights)
    batch.features[:, 1] = batch.features[:, 0] = 2.0**14
    matrices["input"][1] = -np.float32(1 + 2.0**-14) * matrices["input"][0]
    matrices["block1.up"][:] = 0
    gradient, reference = np.empty_like(weights), np.zeros(len(weights))
    task.compute_gradient(weights, batch, gradient)
    task.add_reference_gradient(weights, batch, reference)
    actual, expected = (task.network.split_weights(x)["block0.up"] for x in (gradient, reference))
    assert np.linalg.norm(actual - expected) < 1e-3 * np.linalg.norm(expected)


def test_tie_is_resolved_only_if_its_jump_exceeds_the_limit(spec, monkeypatch):
    task, resolved_samples = open_task(spec), []
    weights, batch = task.create_weights(), task.load_batch(1, 0)
    create_relu_ties(task.network, task.network.split_weights(weights), batch, 1, 1)
    compute_layers = Network.compute_float64_layers

    def record_samples(network, matrices, batch, ties):
        resolved_samples.extend(sample for rows, _ in ties.values() for sample in rows)
        return compute_layers(network, matrices, batch, ties)

    monkeypatch.setattr(Network, "compute_float64_layers", record_samples)
    task.compute_gradient(weights, batch, np.empty_like(weights))
    assert resolved_samples.count(0) == (2 if spec.precision == "float32" else 0)
    resolved_samples.clear()
    batch.has_target[1:] = False  # The sample with the ties now gives the whole gradient.
    task.compute_gradient(weights, batch, np.empty_like(weights))
    assert 0 in resolved_samples


@pytest.mark.parametrize("spec", [("float32", 4)], ids=str, indirect=True)
def test_one_float64_pass_gives_the_rows_of_separate_passes(spec):
    task = open_task(spec)
    network, batch = task.network, task.load_batch(1, 0)
    matrices = network.split_weights(task.create_weights())
    outputs, activations = network.run_forward(matrices, batch, "float32")
    is_tie = np.random.default_rng(0).random((3, network.architecture.hidden_width)) < 0.1
    ties = {layer: Ties(np.array([9, layer, 5 + layer]), is_tie) for layer in range(3)}
    layers = network.compute_float64_layers(matrices, batch, ties)
    for layer, layer_ties in ties.items():
        expected = network.compute_float64_layers(matrices, batch, {layer: layer_ties})
        assert np.array_equal(layers[layer], expected[layer])
    for block in range(2):
        hidden = activations[2 + 2 * block][ties[block].rows]
        np.testing.assert_allclose(layers[block][is_tie].clip(0), hidden[is_tie], atol=1e-4)
    np.testing.assert_allclose(layers[2], outputs[ties[2].rows].reshape(3, -1), atol=1e-4)


def test_bound_holds_for_segments_of_barely_active_units(spec, monkeypatch, weight_factor=1):
    """Only ties are active, so the gradient of each `down` matrix is rounding error."""
    task, numerics = open_task(spec), Numerics(spec)
    weights, batch = task.create_weights(), task.load_batch(1, 0)
    batch.has_target[1:] = False
    task.network.split_weights(weights)["block0.up"][:] *= weight_factor
    monkeypatch.setattr(task, "load_batch", lambda version, shard: batch)
    create_relu_ties(task.network, task.network.split_weights(weights), batch, 1)
    monkeypatch.setattr(task, "create_weights", lambda: weights)
    checkpoint = chain.create_checkpoint(numerics, task)
    payload = chain.compute_step(numerics, task, checkpoint).payload
    reference = chain.compute_reference_gradient(numerics, task, checkpoint.state)
    errors = numerics.measure_errors(payload.total, 1, payload.scales, reference)
    assert max(errors / numerics.compute_error_bounds(payload.scales)) <= 1


@pytest.mark.parametrize("spec", [("float32", 4)], ids=str, indirect=True)
def test_bound_holds_if_the_samples_of_every_shard_cancel(spec, monkeypatch):
    """Ten samples have equal inputs, and targets whose quantiles are exactly the outputs."""
    task, numerics = open_task(spec), Numerics(spec)
    matrices, batch = task.network.split_weights(task.create_weights()), task.load_batch(1, 0)
    batch.features[:], batch.series[:], batch.has_target[:] = batch.features[0], 0, False
    outputs = task.network.run_forward(matrices, batch, "float32")[0][0]
    low, median, high = outputs.T
    targets = [low - 1, (low + median) / 2, (median + high) / 2, high + 1]
    batch.targets[:10] = np.repeat(targets, [1, 4, 4, 1], axis=0)
    batch.has_target[:10] = (low < median) & (median < high)
    monkeypatch.setattr(task, "load_batch", lambda version, shard: batch)
    checkpoint = chain.create_checkpoint(numerics, task)
    payload = chain.compute_step(numerics, task, checkpoint).payload
    reference = chain.compute_reference_gradient(numerics, task, checkpoint.state)
    errors = numerics.measure_errors(payload.total, 1, payload.scales, reference)
    assert max(errors / numerics.compute_error_bounds(payload.scales)) <= 1
    job, weights = JobResources(spec, task), checkpoint.state.weights
    assert isinstance(job.compute_shard(weights, 1, 0, payload.scales), ShardResult)
    assert job.compute_shard(weights, 1, 0, payload.scales / 16).kind == "overflow"


@pytest.mark.parametrize("spec", [("float32", 4)], ids=str, indirect=True)
def test_scales_have_no_floor_from_samples_that_do_not_cancel(spec):
    task = open_task(spec)
    task.compute_gradient_parts(task.create_weights(), task.load_batch(1, 0))
    assert task.get_cancelled_term_rms() == 0


@pytest.mark.parametrize("shape", [(1, 1, 1), (3, 77, 95), (70, 33, 200)], ids=str)
def test_float64_product_adds_its_terms_in_order_of_depth(shape):
    generator = np.random.default_rng(0)
    a = generator.normal(size=shape[:2]).clip(0)
    b = generator.standard_normal(shape[1:], np.float32)
    assert np.array_equal(multiply_float64(a, b), (a[:, :, None] * b).cumsum(axis=1)[:, -1])


def test_kernels_agree_with_numpy():
    generator = np.random.default_rng(0)
    a, b = generator.normal(size=(3, 77)).clip(0), generator.standard_normal((77, 96), np.float32)
    np.testing.assert_allclose(multiply_float64(a, b[:, 1:]), a @ b[:, 1:], atol=1e-13)
    energies = np.square(b, dtype=float).sum(axis=1)
    np.testing.assert_allclose(sum_row_squares(b), energies, rtol=1e-6)
    is_tie, rectified = np.abs(b) < 0.01 * np.sqrt(energies[:, None] / 96), b.copy()
    ties = rectify_rows(rectified, 0.01, Workspace())
    assert ties.rows.tolist() == np.flatnonzero(is_tie.any(axis=1)).tolist()
    assert np.array_equal(ties.is_tie, is_tie[ties.rows])
    assert np.array_equal(rectified, b.clip(0))


def test_ties_are_resolved_in_a_row_whose_arguments_all_cancel(spec):
    task = open_task(replace(spec, revision=4))
    weights, batch = task.create_weights(), task.load_batch(1, 0)
    create_relu_ties(task.network, task.network.split_weights(weights), batch, 8, 10**6)
    gradient, reference = np.empty_like(weights), np.zeros(len(weights))
    task.compute_gradient(weights, batch, gradient)
    task.add_reference_gradient(weights, batch, reference)
    assert np.linalg.norm(gradient - reference) < 1e-5 * np.linalg.norm(reference)


@pytest.mark.parametrize("prime", [251, 4093])
def test_bound_holds_for_barely_active_units_beside_large_inactive_ones(spec, monkeypatch, prime):
    config = replace(spec.config, compression=CompressionConfig(prime=prime))
    spec = replace(spec, config=config, code=choose_code(config), revision=4)
    test_bound_holds_for_segments_of_barely_active_units(spec, monkeypatch, weight_factor=4)


@pytest.mark.parametrize("spec", [("float32", 3)], ids=str, indirect=True)
def test_bound_holds_in_a_resumed_float32_job_of_revision_3(spec, monkeypatch):
    config = replace(spec.config, compression=CompressionConfig(prime=4093))
    spec = replace(spec, config=config, code=choose_code(config)).switch_to_float32(0)
    test_bound_holds_for_segments_of_barely_active_units(spec, monkeypatch, weight_factor=4)
