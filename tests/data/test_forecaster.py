"""The forecaster's gradient, size and accuracy."""

import os
import subprocess
import sys

import msgspec
import numpy as np
import pytest
from data.data_fixtures import (
    build_rows,
    create_spec,
    get_date,
    open_task,
    run_command,
    train_weights,
    write_csv,
)

from gradcode._native import get_instruction_set
from gradcode.errors import InputError
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.forecaster import network as forecast_network
from gradcode.tasks.forecaster.features import forecast_seasonal_naive
from gradcode.tasks.forecaster.network import Network, choose_architecture
from gradcode.tasks.forecaster.plot import get_validation_examples
from gradcode.tasks.registry import create_task, list_blobs
from gradcode.training.shard import JobResources

COVARIATES = {"static_columns": ("region",), "future_columns": ("promotion",)}
REVISIONS = {"float32": 4, "mixed": 3, "int16": 3}  # The newest that has each precision.
DEFAULT_BATCH = {"batch_size": 2048}


@pytest.fixture(scope="module")
def table(tmp_path_factory):
    path = tmp_path_factory.mktemp("history") / "history.parquet"
    run_command("generate", path, "--series", 100, "--days", 300, "--covariates")
    return path


def compute_reference_loss(network, weights, batch, batch_size):
    """The documented model in float64, without the native matrix product or a backward pass."""
    matrices, deviation = network.split_weights(weights), forecast_network.WEIGHT_DEVIATION
    embeddings = forecast_network.EMBEDDING_MULTIPLIER * matrices["embedding"][batch.series]

    def apply_layer(inputs, name):
        return inputs @ matrices[name] / (deviation * len(matrices[name]))

    state = apply_layer(np.hstack([batch.features, embeddings]), "input")
    for block in range(network.architecture.block_count):
        hidden = np.maximum(apply_layer(state, f"block{block}.up"), 0)
        state = state + forecast_network.BLOCK_GAIN * apply_layer(hidden, f"block{block}.down")
    outputs = apply_layer(state, "output") * forecast_network.OUTPUT_GAIN / state.shape[1] ** 0.5
    errors = batch.targets[:, :, None] - outputs.reshape(*batch.targets.shape, -1)
    quantiles = np.array(network.architecture.quantiles)
    losses = np.maximum(quantiles * errors, (quantiles - 1) * errors) * batch.has_target[:, :, None]
    return losses.mean(axis=(1, 2)).sum() / batch_size


# With int16, a ReLU or pinball loss whose argument is near zero can switch its slope. The error
# along a random direction is about the relative error of the layer's gradient.
@pytest.mark.parametrize(
    ("precision", "loss_tolerance", "gradient_tolerance"),
    [("float32", 1e-6, 1e-4), ("mixed", 1e-6, 3e-3), ("int16", 1e-4, 5e-2)],
)
def test_gradient_matches_finite_differences_of_an_independent_loss(
    table, tmp_path, precision, loss_tolerance, gradient_tolerance
):
    model, revision = {"parameters": 120_000, "precision": precision}, REVISIONS[precision]
    task = open_task(create_spec(tmp_path, table, model=model, revision=revision, **COVARIATES))
    network, weights, batch = task.network, task.create_weights(), task.load_batch(1, 0)
    gradient = np.full_like(weights, np.nan)
    loss = task.compute_gradient(weights, batch, gradient)
    expected_loss = compute_reference_loss(network, weights.astype(float), batch, 256)
    assert loss == pytest.approx(expected_loss, rel=loss_tolerance)
    generator = np.random.default_rng(0)
    for name in network.shapes:
        for _ in range(3):
            direction = np.zeros(len(weights))
            network.split_weights(direction)[name][:] = generator.normal(size=network.shapes[name])
            upper, lower = (
                compute_reference_loss(network, weights + step * direction, batch, 256)
                for step in (1e-9, -1e-9)
            )
            norm = float(np.linalg.norm(network.split_weights(gradient)[name]))
            tolerance = gradient_tolerance * norm
            assert gradient @ direction == pytest.approx((upper - lower) / 2e-9, abs=tolerance)


def test_int16_gradient_has_no_systematic_error_in_any_layer(table, tmp_path):
    """The finite differences would accept a layer whose gradient is scaled by a few percent."""
    gradients = []
    for precision in ("float32", "int16"):
        model = {"parameters": 120_000, "precision": precision}
        spec = create_spec(tmp_path / precision, table, model=model, revision=3, **COVARIATES)
        task = open_task(spec)
        weights = task.create_weights()
        # One shard's random error is about as large as the tolerance; that of a sum is smaller.
        shard_gradients = np.full((16, len(weights)), np.nan, np.float32)
        for version, gradient in enumerate(shard_gradients, 1):
            task.compute_gradient(weights, task.load_batch(version, 0), gradient)
        gradients.append(task.network.split_weights(shard_gradients.sum(axis=0, dtype=float)))
    expected, actual = gradients
    for name, layer in expected.items():
        assert np.vdot(actual[name], layer) == pytest.approx(np.vdot(layer, layer), rel=3e-3)


def test_reference_gradient_agrees_with_the_float32_gradient(table, tmp_path):
    model = {"parameters": 120_000, "precision": "float32"}
    task = open_task(create_spec(tmp_path, table, model=model, **COVARIATES))
    weights, batch = task.create_weights(), task.load_batch(1, 0)
    gradient, reference = np.empty_like(weights), np.zeros(len(weights))
    task.compute_gradient(weights, batch, gradient)
    task.add_reference_gradient(weights, batch, reference)
    for name, errors in task.network.split_weights(gradient - reference).items():
        expected = task.network.split_weights(reference)[name]
        assert np.linalg.norm(errors) <= 1e-5 * np.linalg.norm(expected)


@pytest.mark.parametrize("precision", REVISIONS)
def test_shard_equals_the_quantized_stored_gradient(table, tmp_path, precision):
    model = {"parameters": 300_000, "precision": precision}
    spec = create_spec(tmp_path, table, model=model, revision=REVISIONS[precision])
    job = JobResources(spec, open_task(spec))
    weights, scales = job.task.create_weights(), np.full(job.layout.segment_count, 1e-4, np.float32)
    for shard in range(2):
        result = job.compute_shard(weights, 1, shard, scales)
        gradient, loss = job.compute_gradient(weights, 1, shard)
        expected = job.numerics.quantize(gradient, 1, shard, scales)
        assert expected.values.any() and result.loss == loss
        assert np.array_equal(result.quantized.values, expected.values)


GRADIENT_SCRIPT = """
import sys, msgspec
from gradcode.stores.blobs import open_input_reader
from gradcode.common.hashing import compute_digest
from gradcode.schema.job import JobSpec
from gradcode.common.parallel import set_thread_count
from gradcode.tasks.registry import create_task
set_thread_count(int(sys.argv[1]))
spec = msgspec.json.decode(sys.stdin.read(), type=JobSpec)
task = create_task(spec, open_input_reader(spec.inputs))
weights = task.create_weights()
gradient = weights.copy()
loss = task.compute_gradient(weights, task.load_batch(3, 1), gradient)
assert not {"pyarrow", "safetensors", "torch", "aiohttp"} & set(sys.modules)
print(compute_digest(gradient.data), loss)
"""


@pytest.mark.parametrize(
    "precision", ["float32", "mixed", pytest.param("int16", marks=pytest.mark.long)]
)
def test_gradient_bits_are_the_same_for_every_instruction_set_and_thread_count(
    table, tmp_path, precision
):
    model, training = {"parameters": 500_000, "precision": precision}, {"batch_size": 1000}
    options = {"model": model, "training": training, "revision": REVISIONS[precision]}
    spec = create_spec(tmp_path, table, **options, **COVARIATES)
    simd_targets = np.show_config("dicts")["SIMD Extensions"].get("found", [])
    settings = [(get_instruction_set(), [], 1), (get_instruction_set(), [], 3)]
    settings.append(("scalar", simd_targets, 1))
    if get_instruction_set().startswith("avx512"):
        settings.append(("avx2", [t for t in simd_targets if "512" in t or t == "X86_V4"], 2))
    outputs = {
        subprocess.check_output(
            [sys.executable, "-c", GRADIENT_SCRIPT, str(thread_count)],
            input=msgspec.json.encode(spec),
            env={
                **os.environ,
                "GRADCODE_ISA": name,
                "NPY_DISABLE_CPU_FEATURES": " ".join(disabled),
            },
        )
        for name, disabled, thread_count in settings
    }
    assert len(outputs) == 1


@pytest.mark.parametrize("series_count", [1, 1000, 1_000_000])
def test_parameter_count_is_near_model_parameters(table, tmp_path, series_count):
    features = open_task(create_spec(tmp_path, table)).features
    for parameters in (10_000, 100_000, 2_000_000, 10_000_000, 200_000_000):
        network = Network(choose_architecture(features, series_count, 730, parameters))
        tolerance = 0.03 if parameters >= 2_000_000 else 0.25
        assert network.parameter_count == pytest.approx(parameters, rel=tolerance)
        assert network.parameter_count == sum(region.size for region in network.regions)


@pytest.mark.parametrize(
    ("parameters", "shard_count"),
    [
        (20_000, 10),
        pytest.param(20_000, 1000, marks=[pytest.mark.long, pytest.mark.timeout(1800)]),
        pytest.param(2_000_000, 10, marks=pytest.mark.long),
    ],
)
def test_default_job_beats_seasonal_naive(tmp_path, parameters, shard_count):
    model = {"parameters": parameters}
    spec = create_spec(tmp_path, shard_count=shard_count, model=model, training=DEFAULT_BATCH)
    metrics = open_task(spec).evaluate(train_weights(spec, 200))
    assert metrics["validation_wape"] <= 0.9 * metrics["seasonal_naive_wape"]
    assert 0.7 <= metrics["validation_coverage"] <= 0.9


@pytest.mark.long
def test_future_covariate_lowers_the_error(table, tmp_path):
    specs = [
        create_spec(tmp_path, table, seed=seed, training={"learning_rate": 5e-3}, **columns)
        for columns in ({}, COVARIATES)
        for seed in range(3)
    ]
    errors = [open_task(s).evaluate(train_weights(s, 300))["validation_wape"] for s in specs]
    assert max(np.divide(errors[3:], errors[:3])) < 0.95


def test_spikes_and_zero_series_give_a_finite_loss(tmp_path):
    generator = np.random.default_rng(0)
    rows = [
        (f"lane-{lane}", get_date(day), 10 ** generator.integers(0, 12) * (lane > 0) * is_spike)
        for lane in range(4)
        for day, is_spike in enumerate(generator.random(200) < 0.02)
    ]
    # Shard 0, whose gradient sets the first scales, holds only the series of zeros.
    spec = create_spec(tmp_path, write_csv(tmp_path / "table.csv", rows), shard_count=8)
    weights = train_weights(spec, 30)
    assert np.isfinite(weights).all()
    assert np.isfinite(list(open_task(spec).evaluate(weights).values())).all()


def test_history_shorter_than_two_horizons_is_refused(tmp_path):
    table = write_csv(tmp_path / "table.csv", build_rows(days=range(27)))
    with pytest.raises(InputError, match=r"data\.horizon = 14 .* longest has 27"):
        create_spec(tmp_path, table)


def test_seasonal_naive_fills_absent_values():
    history = np.array([[1, 2, 3, 4, np.nan, 6], [np.nan] * 4 + [5, np.nan], [np.nan] * 6])
    assert forecast_seasonal_naive(history, 3, 4).tolist() == [[4, 2, 6, 4], [5] * 4, [0] * 4]


def test_wape_of_seasonal_naive(tmp_path):
    task = open_task(create_spec(tmp_path, write_csv(tmp_path / "table.csv", build_rows(["a"]))))
    expected = (7 * 7 + 7 * 14) / sum(range(32, 46))
    assert task.evaluate(task.create_weights())["seasonal_naive_wape"] == pytest.approx(expected)


def test_manifest_depends_on_content_and_lists_every_blob(table, tmp_path):
    run_command("prepare", table, tmp_path / "dataset")
    spec = create_spec(tmp_path / "first", tmp_path / "dataset")
    run_command("prepare", table, copy := tmp_path / "copy")
    assert spec.inputs.manifest == create_spec(tmp_path / "second", copy).inputs.manifest
    read_blob = open_input_reader(spec.inputs)
    job_blobs, dataset_blobs = list_blobs(spec.inputs, read_blob)
    assert job_blobs == [path.name for path in (tmp_path / "first" / "blobs").iterdir()]
    blobs = {digest: read_blob(digest) for digest in job_blobs + dataset_blobs}
    task = create_task(spec, blobs.__getitem__)
    for version in range(1, 20):
        assert np.isfinite(task.load_batch(version, version % 4).features).all()


def test_validation_examples_align_dates_and_values(tmp_path):
    spec = create_spec(tmp_path, write_csv(tmp_path / "table.csv", build_rows()))
    weights = open_task(spec).create_weights()
    [example] = get_validation_examples(spec, open_input_reader(spec.inputs), weights, 1)
    start = example["forecast_start"]
    assert (example["series"], example["dates"][start]) == ("b", str(get_date(32)))
    assert example["actual"] == [None] * 24 + list(range(1000, 1046))
    assert len(example["dates"]) - start == len(example["median"]) == 14
    assert (np.diff([example[key] for key in ("lower", "median", "upper")], axis=0) >= 0).all()
