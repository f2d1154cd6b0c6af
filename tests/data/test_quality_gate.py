"""The holdout, the defaults for small tables, and the verdict of the quality gate."""

import numpy as np
import pytest
from data.data_fixtures import (
    build_rows,
    create_spec,
    export_model,
    get_date,
    open_task,
    prepare_table,
    read_csv,
    run_command,
    train_weights,
    write_csv,
)

from gradcode.client.provenance import Provenance
from gradcode.client.submission import create_job_record
from gradcode.common.hashing import compute_digest
from gradcode.dataset.windows import WindowReader
from gradcode.schema.config import TrainingConfig
from gradcode.schema.quality import judge_quality
from gradcode.tasks.forecast_model import load_model
from gradcode.tasks.forecaster.features import build_batch
from gradcode.tasks.validation import compute_validation_metrics

GATED = TrainingConfig(quality_gate=True)


def list_targets(windows):
    return {int(value) for value in windows.targets[~np.isnan(windows.targets)]}


@pytest.mark.parametrize(
    ("day_count", "expected_windows"),
    [
        (27, []),
        (28, [range(7, 14)]),
        (60, [range(32, 46)]),
        (140, [range(112, 126), range(98, 112)]),
        (600, [range(572, 586), range(558, 572), range(544, 558)]),
    ],
)
def test_every_day_is_either_a_training_or_a_validation_target(
    tmp_path, day_count, expected_windows
):
    table = write_csv(tmp_path / "table.csv", build_rows(["a"], range(day_count)))
    reader = WindowReader(prepare_table(table, tmp_path), 56, 14)
    validated = [list_targets(windows) for _, windows in reader.iterate_validation_windows(2)]
    assert validated == [set(days) for days in expected_windows]
    batches = [reader.sample_windows(range(1), 500, seed, 2) for seed in range(10)]
    assert not any(np.isnan(batch.targets[:, 0]).any() for batch in batches)
    trained = set().union(*map(list_targets, batches))
    assert trained == set(range(1, day_count)).difference(*validated)


def test_the_last_day_changes_the_model(tmp_path):
    rows = build_rows()
    tables = {"plain": rows, "changed": [*rows[:-1], (*rows[-1][:2], 0)]}
    first, second = (
        train_weights(create_spec(tmp_path / name, write_csv(tmp_path / f"{name}.csv", rows)), 2)
        for name, rows in tables.items()
    )
    assert first.tobytes() != second.tobytes()


def test_revision_1_keeps_its_weights_and_its_export(tmp_path):
    """The digests are those of the first release."""
    table = write_csv(tmp_path / "table.csv", build_rows("ab", range(300)))
    spec = create_spec(tmp_path / "run", table, model={"precision": "int16"}, revision=1)
    weights = export_model(spec, tmp_path / "model")
    assert (
        compute_digest(weights.data)
        == "c962e4e18509ba0b298e9e2e0bf1d2d465bb60a3ca2e8701023d5ae401e64fbd"
    )
    assert (
        compute_digest((tmp_path / "model/model.json").read_bytes())
        == "8bae3356e7c4217cf05fc6f08901569e5b13d08a4aa595ff50cf0b372c00b47a"
    )


@pytest.mark.parametrize(("revision", "expected_scale"), [(1, 10), (3, 100)])
def test_least_scale_of_a_small_table_depends_on_the_revision(tmp_path, revision, expected_scale):
    table = write_csv(tmp_path / "table.csv", [("a", get_date(day), 1000) for day in range(99)])
    spec = create_spec(tmp_path / "run", table, revision=revision)
    assert np.allclose(open_task(spec).load_batch(1, 0).scales, expected_scale)
    export_model(spec, tmp_path / "model")
    description = load_model(str(tmp_path / "model")).description
    assert description.format_version == revision
    assert 1000 * description.architecture.features.min_relative_scale == expected_scale


@pytest.fixture(scope="module")
def stores():
    """Weekly sales, [store, week], with a yearly pattern and shocks that all stores share."""
    generator, weeks = np.random.default_rng(1), np.arange(143)
    pattern = 0.04 * np.sin(weeks / 52 * 2 * np.pi) + 0.5 * (weeks % 52 == 46)
    pattern += 0.02 * generator.standard_normal(143)
    noise = 0.025 * generator.standard_normal((45, 143))
    return generator.uniform(500, 2000, (45, 1)) * (1 + pattern + noise)


def train_on_stores(directory, sales, step_count, model=None, **training):
    """Return the job's spec and the weights that it exports to directory/model."""
    directory.mkdir(exist_ok=True)
    rows = [(f"{store:02}", get_date(7 * week), y) for (store, week), y in np.ndenumerate(sales)]
    table = write_csv(directory / "table.csv", rows)
    model = {"parameters": 60_000, **(model or {})}
    spec = create_spec(directory, table, shard_count=2, model=model, training=training, horizon=8)
    return spec, export_model(spec, directory / "model", step_count)


def judge_model(spec, weights, provenance=None):
    job = create_job_record(spec, 16, None, provenance)
    metrics = compute_validation_metrics(job, open_task(spec), weights)
    return judge_quality(GATED, 1, metrics), metrics


@pytest.mark.parametrize(
    ("training", "expected_result"),
    [({}, "passed"), ({"weight_decay": 0, "learning_rate": 0.008}, "failed")],
)
def test_gate_agrees_with_the_future_on_a_small_table(tmp_path, stores, training, expected_result):
    spec, weights = train_on_stores(tmp_path, stores[:, :-8], 200, **training)
    paths = [tmp_path / name for name in ("model", "table.csv", "out.csv")]
    run_command("predict", paths[0], "--data", paths[1], "--output", paths[2], "--no-fallback")
    forecasts = np.array([row["forecast"] for row in read_csv(paths[2])], float).reshape(45, 8)
    error, naive_error = (np.abs(f - stores[:, -8:]).sum() for f in (forecasts, stores[:, -60:-52]))
    assert (error < naive_error) == (expected_result == "passed")
    assert judge_model(spec, weights)[0].result == expected_result


def test_previous_model_is_scored_on_the_same_windows_unless_it_trained_on_them(tmp_path, stores):
    _, old_metrics = judge_model(*train_on_stores(tmp_path / "old", stores, 30))
    model = {"warm_start": str(tmp_path / "old/model")}
    spec, weights = train_on_stores(tmp_path, stores, 3, model, learning_rate=1, weight_decay=0)
    verdict, metrics = judge_model(spec, weights, Provenance("old", 30, "", (), {}, revision=3))
    assert metrics["previous_model_wape"] == old_metrics["validation_wape"]
    assert (verdict.result, metrics["previous_model_wins"]) == ("failed", 3)
    _, metrics = judge_model(spec, weights, Provenance("old", 30, "", (), {}, revision=1))
    assert "previous_model_wape" not in metrics
    _, metrics = judge_model(spec, weights, provenance=None)
    assert metrics["previous_model_wape"] == old_metrics["validation_wape"]


@pytest.mark.parametrize("baseline", ["seasonal_naive", "previous_model"])
@pytest.mark.parametrize(("win_count", "standard_error"), [(1, 9), (3, 0)])
@pytest.mark.parametrize(
    ("wape", "margin", "expected_result"),
    [
        (1.09, 0.1, "passed"),
        (1.11, 0.1, "failed"),
        (1.3, 0.1, "failed"),
        (1.6, 0.1, "failed"),
        (1.01, 0, "failed"),
        (1.43, 0.5, "passed"),
        (float("nan"), 0.1, "failed"),
    ],
)
def test_gate_fails_beyond_the_margin_whatever_the_windows_say(
    baseline, win_count, standard_error, wape, margin, expected_result
):
    metrics = {"validation_wape": wape, "validation_windows": 3, "seasonal_naive_wape": 2}
    metrics |= {f"{baseline}_wape": 1, f"{baseline}_wins": win_count}
    metrics[f"{baseline}_standard_error"] = standard_error
    config = TrainingConfig(quality_gate=True, quality_margin=margin)
    assert judge_quality(config, 1, metrics).result == expected_result
    assert judge_quality(TrainingConfig(quality_gate=False), 200, metrics).result == "off"


@pytest.mark.parametrize(
    ("days", "horizon"), [([*range(360), *range(406, 420)], 14), ([0, 1], 1)], ids=["gap", "short"]
)
def test_gate_fails_if_the_holdout_has_no_target(tmp_path, days, horizon):
    table = write_csv(tmp_path / "table.csv", build_rows(days=days))
    spec = create_spec(tmp_path, table, horizon=horizon)
    verdict, metrics = judge_model(spec, open_task(spec).create_weights())
    assert verdict.result == "failed" and "holdout" in verdict.reason
    assert judge_quality(TrainingConfig(), 200, metrics).result == "failed"
    assert judge_quality(TrainingConfig(quality_gate=False), 200, metrics).result == "off"


@pytest.mark.parametrize(("revision", "expected_center"), [(3, 100 - 60 * 96 / 255), (4, 100)])
def test_seasonal_baseline_ignores_outliers_but_not_a_trend(tmp_path, revision, expected_center):
    rows = [("dip", get_date(day), 40 if 79 <= day < 93 else 100) for day in range(100)]
    rows += [("trend", get_date(day), day // 7) for day in range(100)]
    spec = create_spec(tmp_path, write_csv(tmp_path / "table.csv", rows), revision=revision)
    task = open_task(spec)
    [windows] = WindowReader(task.dataset, 56, 14).iterate_forecast_windows()
    dip, trend = build_batch(task.features, windows).centers
    np.testing.assert_allclose(dip, expected_center, rtol=1e-5)
    expected_trend = np.average(windows.history[1].reshape(8, 7), 0, 2 ** np.arange(8))
    np.testing.assert_allclose(trend[:7], expected_trend, rtol=1e-5)


def test_standard_error_agrees_with_a_bootstrap(tmp_path, stores):
    spec, weights = train_on_stores(tmp_path, stores, 2)
    differences, volume = [], 0
    for _, windows, forecasts in open_task(spec).iterate_validation_forecasts(weights):
        medians, naive = forecasts[:, :, 1], windows.history[:, -52:-44]
        errors = np.abs(np.stack([medians, naive]) - windows.targets).sum(axis=2)
        differences.extend(errors[0] - errors[1])
        volume += windows.targets.sum()
    samples = np.random.default_rng(0).choice(differences, (4000, len(differences)))
    standard_error = judge_model(spec, weights)[1]["seasonal_naive_standard_error"]
    assert standard_error == pytest.approx(samples.sum(axis=1).std() / volume, rel=0.05)


@pytest.mark.parametrize(("revision", "expected_weight"), [(1, None), (3, 0.5)])
def test_export_blends_in_seasonal_naive_where_that_validates_better(
    tmp_path, revision, expected_weight
):
    targets = [(50 if day < 60 else 200) + 10 * (day % 7) for day in range(99)]
    rows = [("a", get_date(day), target) for day, target in enumerate(targets)]
    table, model = write_csv(tmp_path / "table.csv", rows), tmp_path / "model"
    export_model(create_spec(tmp_path / "run", table, revision=revision), model)
    assert load_model(str(model)).description.seasonal_naive_weight == expected_weight


def test_metrics_are_those_of_the_export(tmp_path):
    targets = np.array([(50 if day < 60 else 200) + 10 * (day % 7) + day % 3 for day in range(99)])
    rows = [("a", get_date(day), target) for day, target in enumerate(targets)]
    spec = create_spec(tmp_path / "run", write_csv(tmp_path / "table.csv", rows))
    _, metrics = judge_model(spec, export_model(spec, tmp_path / "model"))
    context, output = write_csv(tmp_path / "context.csv", rows[:71]), tmp_path / "out.csv"
    run_command("predict", tmp_path / "model", "--data", context, "--output", output)
    errors = np.array([row["forecast"] for row in read_csv(output)], float) - targets[71:85]
    expected_wape = np.abs(errors).sum() / targets[71:85].sum()
    assert metrics["validation_wape"] == pytest.approx(expected_wape, rel=1e-3)


@pytest.mark.parametrize(("step_count", "expected_result"), [(300, "failed"), (150, "off")])
def test_early_stop_of_a_full_job_does_not_turn_the_gate_off(step_count, expected_result):
    config = TrainingConfig(step_count, validation_interval=20, early_stopping_rounds=3)
    for metrics in {"validation_wape": 9, "seasonal_naive_wape": 1}, {"validation_windows": 0}:
        assert judge_quality(config, 140, metrics).result == expected_result
