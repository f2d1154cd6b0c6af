"""A float32 gradient has the same bits whether its products skip zeros or not."""

from math import inf

import numpy as np
import pytest
from data.data_fixtures import create_spec, open_task, run_command

from gradcode.schema.task import FactoredMatrix
from gradcode.tasks.forecaster import branches, sparsity
from gradcode.training.shard import JobResources, ShardResult


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    directory = tmp_path_factory.mktemp("sparse")
    run_command("generate", directory / "history.parquet", "--series", 40, "--days", 300)
    model = {"parameters": 500_000}
    spec = create_spec(directory / "inputs", directory / "history.parquet", model=model)
    return JobResources(spec, open_task(spec))


def compute_results(job, weights, scale):
    gradient, loss = job.compute_gradient(weights, 1, 0)
    result = job.compute_shard(weights, 1, 0, np.full(job.layout.segment_count, scale, np.float32))
    if isinstance(result, ShardResult):
        result = result.quantized.values.tobytes(), result.quantized.energies.tobytes()
    return gradient.tobytes(), loss.hex(), result


def assert_equal_results(job, weights, monkeypatch, scale=1e-5):
    results = []
    for limit in -inf, inf:
        limits = sparsity.DensityLimits(*[limit] * len(sparsity.DensityLimits._fields))
        monkeypatch.setattr(sparsity, "get_density_limits", lambda *_, limits=limits: limits)
        monkeypatch.setattr(sparsity, "get_screen_limit", lambda *_, limit=limit: limit)
        with np.errstate(all="ignore"):
            results.append(compute_results(job, weights, scale))
    assert [dense == sparse for dense, sparse in zip(*results, strict=True)] == [True] * 3


@pytest.mark.parametrize("scale", [1e-4, 1e-5, 1e-6, 1e-7, 1e-10])
def test_narrow_wide_and_overflowing_shards_are_equal(job, monkeypatch, scale):
    assert_equal_results(job, job.task.create_weights(), monkeypatch, scale)


@pytest.mark.parametrize("value", [np.inf, np.nan, 3e38, -0.0])
@pytest.mark.parametrize("name", ["block0.up", "block0.down", "block1.up", "block1.down"])
def test_special_weight_of_an_inactive_unit_gives_equal_results(job, monkeypatch, name, value):
    weights = job.task.create_weights()
    matrices = job.task.network.split_weights(weights)
    matrices["block0.up"][:, 5] = matrices["block1.up"][:, 5] = 0
    matrices["output"] *= 1e8  # The state gradient times 3e38 then overflows.
    matrices[name][5, 5] = value
    assert_equal_results(job, weights, monkeypatch, 1e3)


@pytest.mark.parametrize("factor", [0, 1e-20, 1e-36, 1e-39, 1e-42])
@pytest.mark.parametrize("name", ["input", "block0.up", "block1.down", "output"])
def test_underflowing_products_give_equal_results(job, monkeypatch, name, factor):
    weights = job.task.create_weights()
    job.task.network.split_weights(weights)[name] *= np.float32(factor)
    assert_equal_results(job, weights, monkeypatch)


@pytest.mark.parametrize("tolerance_factor", [1, 10, 1000])
@pytest.mark.parametrize("has_cancelling_rows", [False, True])
def test_screening_keeps_every_tie(job, monkeypatch, tolerance_factor, has_cancelling_rows):
    """A larger tolerance puts more arguments near the limit, which depends on omitted values."""
    monkeypatch.setattr(branches, "TIE_TOLERANCE", tolerance_factor * branches.TIE_TOLERANCE)
    weights, network = job.task.create_weights(), job.task.network
    matrices = network.split_weights(weights)
    if has_cancelling_rows:
        state = network.run_forward(matrices, job.task.load_batch(1, 0), "float32")[1][3]
        basis, _ = np.linalg.qr(state[:8].T)
        matrices["block1.up"] -= 0.9 * basis @ (basis.T @ matrices["block1.up"])
    assert_equal_results(job, weights, monkeypatch)


def test_later_shards_of_a_version_reuse_its_cache(job, monkeypatch):
    monkeypatch.setattr(sparsity, "get_screen_limit", lambda *_: inf)
    monkeypatch.setattr(job.task.network, "fuses_input_layer", lambda _: True)
    weights, cache = job.task.create_weights(), {}
    scales = np.full(job.layout.segment_count, 1e-5, np.float32)
    job.compute_shard(weights, 1, 0, scales, cache)
    entries, result = dict(cache), job.compute_shard(weights, 1, 1, scales, cache)
    assert {"fused input", "block1.up screen"} <= entries.keys() == cache.keys()
    assert all(cache[key] is value for key, value in entries.items())
    expected = job.compute_shard(weights, 1, 1, scales)
    assert np.array_equal(result.quantized.values, expected.quantized.values)


def test_dense_gradients_that_stay_factored_give_equal_results(job, monkeypatch):
    weights, results, factored_counts = job.task.create_weights(), [], []
    monkeypatch.setattr(sparsity, "get_density_limits", lambda *_: [-inf] * 3)
    for ratio in inf, 0:
        monkeypatch.setattr(sparsity, "MIN_FACTORED_RATIO", ratio)
        results.append(compute_results(job, weights, 1e-6))
        parts, _ = job.task.compute_gradient_parts(weights, job.task.load_batch(1, 0))
        factored_counts.append(sum(isinstance(part, FactoredMatrix) for part in parts))
    assert factored_counts == [0, 4]
    assert results[0] == results[1]
