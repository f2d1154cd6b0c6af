"""The score of a warm start's model depends only on that model and on the table."""

import numpy as np
import pytest
from data.data_fixtures import build_rows, create_spec, export_model, get_date, open_task, write_csv
from data.test_covariate_gaps import write_covariate_table
from msgspec.structs import replace

from gradcode.client.submission import create_job_record
from gradcode.dataset.windows import WindowReader
from gradcode.tasks.forecast_model import forecast_windows, load_model, save_model
from gradcode.tasks.forecaster.features import build_batch
from gradcode.tasks.validation import compute_validation_metrics


@pytest.mark.parametrize("series_ids", ["ab", "abc"])
def test_previous_model_wape_does_not_depend_on_the_seed_of_the_new_job(tmp_path, series_ids):
    old_table = write_csv(tmp_path / "old.csv", build_rows("ab", range(300)))
    export_model(create_spec(tmp_path / "old", old_table), tmp_path / "model", 40)
    table = write_csv(tmp_path / "new.csv", build_rows(series_ids, range(300)))
    model, wapes = {"warm_start": str(tmp_path / "model")}, []
    for seed in (1, 2):
        spec = create_spec(tmp_path / f"seed-{seed}", table, model=model, seed=seed)
        job, task = create_job_record(spec, 16, None, None), open_task(spec)
        metrics = compute_validation_metrics(job, task, task.create_weights())
        wapes.append(metrics["previous_model_wape"])
    assert wapes[0] == wapes[1]


def test_warm_start_trains_if_every_series_is_new(tmp_path):
    old_table = write_csv(tmp_path / "old.csv", build_rows("ab", range(300)))
    export_model(create_spec(tmp_path / "old", old_table), tmp_path / "model")
    table = write_csv(tmp_path / "new.csv", build_rows("cd", range(300)))
    spec = create_spec(tmp_path / "new", table, model={"warm_start": str(tmp_path / "model")})
    weights = export_model(spec, tmp_path / "next")
    assert open_task(spec).network.split_weights(weights)["embedding"].any(axis=1).all()


def test_unused_warm_start_is_no_previous_model(tmp_path, caplog):
    rows = build_rows(days=[day for day in range(138) if day % 7 < 5])
    old_table = write_csv(tmp_path / "old.csv", rows)
    old_spec = create_spec(tmp_path / "old", old_table, model={"context_length": 5})
    export_model(old_spec, tmp_path / "model")
    table = write_csv(tmp_path / "new.csv", rows + build_rows("a", [138]))
    spec = create_spec(tmp_path / "new", table, model={"warm_start": str(tmp_path / "model")})
    job, task = create_job_record(spec, 16, None, None), open_task(spec)
    assert "its weights are unused" in caplog.text
    assert "previous_model_wape" not in compute_validation_metrics(job, task, task.create_weights())


def create_sparse_spec(directory, **options):
    """Return a job whose table has no rows for a random 30% of the days."""
    generator = np.random.default_rng(0)
    flags = generator.integers(2, size=(8, 400))
    rows = [
        (series, get_date(day), 100 + 200 * flag, flag)
        for (series, day), flag in np.ndenumerate(flags)
        if generator.random() > 0.3
    ]
    directory.mkdir(exist_ok=True)
    table = write_csv(directory / "table.csv", rows, ("unique_id", "ds", "y", "x"))
    if "revision" not in options:
        options["covariate_paths"] = write_covariate_table(directory, flags)
    return create_spec(directory, table, future_columns=("x",), missing="zero", **options)


@pytest.mark.parametrize("revision", [1, 4])
def test_previous_model_is_scored_with_the_covariates_that_it_reads(tmp_path, revision):
    old_spec = create_sparse_spec(tmp_path / "old", revision=revision)
    weights, old_task = export_model(old_spec, tmp_path / "model", 40), open_task(old_spec)
    model = {"warm_start": str(tmp_path / "model")}
    spec = create_sparse_spec(tmp_path / "new", model=model)
    job, task = create_job_record(spec, 16, None, None), open_task(spec)
    error_sum = target_sum = 0
    for _, windows, _ in task.iterate_validation_forecasts(weights):
        assert not np.isnan(windows.covariates).any()  # As in predict.
        medians = forecast_windows(old_task.network, weights, windows, False)[:, :, 1]
        error_sum += np.abs(medians - windows.targets).sum()
        target_sum += windows.targets.sum()
    metrics = compute_validation_metrics(job, task, weights)
    assert metrics["previous_model_wape"] == pytest.approx(error_sum / target_sum, rel=1e-5)


def create_promotion_spec(directory, factors, **options):
    """Return a job whose series have the promotion factors in factors, by series id."""
    flags = np.random.default_rng(0).integers(2, size=400)
    rows = [
        (name, get_date(day), (100 + 10 * (day % 7)) * factor**flag, flag)
        for name, factor in factors.items()
        for day, flag in enumerate(flags)
    ]
    directory.mkdir()
    table = write_csv(directory / "table.csv", rows, ("unique_id", "ds", "y", "x"))
    return create_spec(directory, table, future_columns=("x",), **options)


def compute_previous_wape(directory, factors):
    model = {"warm_start": str(directory / "model")}
    spec = create_promotion_spec(directory / "new", factors, model=model)
    job, task = create_job_record(spec, 16, None, None), open_task(spec)
    return compute_validation_metrics(job, task, task.create_weights())["previous_model_wape"]


@pytest.mark.parametrize(
    ("revision", "factor", "naive_weight"),
    [(4, 1, None), (3, 3, None), (3, 1, 0.5)],
    ids=["new_job_has_no_effects", "export_has_no_effects", "seasonal_naive_blend"],
)
def test_previous_model_wape_is_that_of_its_export(tmp_path, revision, factor, naive_weight):
    old_spec = create_promotion_spec(tmp_path / "old", dict.fromkeys("abc", 3), revision=revision)
    export_model(old_spec, tmp_path / "model")
    model = load_model(str(tmp_path / "model"))
    description = replace(model.description, seasonal_naive_weight=naive_weight)
    save_model(replace(model, description=description), str(tmp_path / "model"))
    factors = dict.fromkeys("abc", factor)
    task = open_task(create_promotion_spec(tmp_path / "windows", factors))
    error_sum = target_sum = 0
    for _, windows, _ in task.iterate_validation_forecasts(task.create_weights()):
        forecasts = forecast_windows(model.network, model.weights, windows, False, naive_weight)
        error_sum += np.abs(forecasts[:, :, 1] - windows.targets).sum()
        target_sum += windows.targets.sum()
    wape = compute_previous_wape(tmp_path, factors)
    assert wape == pytest.approx(error_sum / target_sum, rel=1e-5)


def test_effects_of_the_previous_model_are_matched_by_series_id(tmp_path):
    factors = {"a": 9, "b": 0.5, "c": 3, "d": 3, "e": 3}
    export_model(create_promotion_spec(tmp_path / "old", factors), tmp_path / "model", 40)
    del factors["a"]
    assert compute_previous_wape(tmp_path, factors) < 0.05


def test_sparse_covariate_is_an_input_of_a_new_model(tmp_path):
    task = open_task(create_sparse_spec(tmp_path))
    _, windows, _ = next(task.iterate_validation_forecasts(task.create_weights()))
    inputs = []
    for flag in (0, 1):
        windows.covariates[:, :, windows.history.shape[1] :] = flag
        batch = build_batch(task.features, windows)
        inputs.append(np.hstack([batch.features, batch.centers]))
    assert not np.array_equal(*inputs)


def test_sparse_covariate_has_an_effect_on_the_next_day(tmp_path):
    generator = np.random.default_rng(0)
    flags = generator.integers(2, size=(8, 400))
    rows = [
        (series, get_date(day), 100 + 200 * flags[series, day - 1], flag)
        for (series, day), flag in np.ndenumerate(flags)
        if generator.random() > 0.1
    ]
    table = write_csv(tmp_path / "table.csv", rows, ("unique_id", "ds", "y", "x"))
    options = {"missing": "zero", "covariate_paths": write_covariate_table(tmp_path, flags)}
    task = open_task(create_spec(tmp_path, table, future_columns=("x",), **options))
    effects = task.features.covariate_effects
    assert effects and any(term.lag == 1 for term in effects.terms)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="H13: the newest rows are trained on")
def test_warm_start_has_not_trained_on_the_holdout(tmp_path):
    def list_target_times(windows):
        times = windows.origins[:, None] + np.arange(windows.targets.shape[1])
        return set(times[~np.isnan(windows.targets)].tolist())

    specs = [
        create_spec(tmp_path / name, write_csv(tmp_path / f"{name}.csv", build_rows("a", days)))
        for name, days in (("old", range(300)), ("new", range(301)))
    ]
    old_reader, reader = (WindowReader(open_task(spec).dataset, 56, 14) for spec in specs)
    batches = [old_reader.sample_batch(specs[0], version, 0) for version in range(1, 41)]
    trained_times = set().union(*map(list_target_times, batches))
    for _, windows in reader.iterate_validation_windows(specs[1].revision):
        assert not trained_times & list_target_times(windows)
