"""The gate scores a warm start's model with the covariates that predict gives it."""

import numpy as np
import pytest
from data.data_fixtures import create_spec, get_date, open_task, write_csv
from data.test_previous_model import create_sparse_spec

from gradcode.client.submission import create_job_record
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.forecaster.features import build_batch
from gradcode.tasks.pytorch.manifest import read_manifest
from gradcode.tasks.validation import compute_validation_metrics

pytest.importorskip("torch")

FACTORY = """
import torch
from gradcode.torch import mask_loss

def create_model(history):
    windows = history.create_windows(inputs=["features"])
    model = torch.nn.Linear(windows.feature_count, history.horizon, bias=False)
    model.weight.data = torch.eye(windows.feature_count)[-history.horizon:].clone()
    return model, mask_loss(torch.nn.L1Loss(reduction="none")), windows
"""


def test_previous_model_reads_a_sparse_covariate(tmp_path):
    """The model's output is the standardized covariate, so hiding it raises the WAPE."""
    (tmp_path / "model.py").write_text(FACTORY)
    model = {"factory": f"{tmp_path}/model.py:create_model"}
    old_task = open_task(create_sparse_spec(tmp_path / "old", model=model, revision=3))
    (export := tmp_path / "export").mkdir()
    old_task.export(old_task.create_weights(), export)
    spec = create_sparse_spec(tmp_path / "new", model=model | {"warm_start": str(export)})
    job, task = create_job_record(spec, 16, None, None), open_task(spec)
    metrics = compute_validation_metrics(job, task, task.create_weights())
    hiding_task = open_task(create_sparse_spec(tmp_path / "hiding", model=model, revision=4))
    hiding_wape = hiding_task.evaluate(hiding_task.create_weights())["validation_wape"]
    assert metrics["previous_model_wape"] == metrics["validation_wape"] < 0.95 * hiding_wape


def test_new_model_reads_a_sparse_covariate(tmp_path):
    (tmp_path / "model.py").write_text(FACTORY)
    model = {"factory": f"{tmp_path}/model.py:create_model"}
    spec = create_sparse_spec(tmp_path / "pytorch", model=model)
    features = read_manifest(spec.inputs, open_input_reader(spec.inputs)).features
    forecaster = open_task(create_sparse_spec(tmp_path / "forecaster"))
    _, windows, _ = next(forecaster.iterate_validation_forecasts(forecaster.create_weights()))
    inputs = []
    for flag in (0, 1):
        windows.covariates[:, :, windows.history.shape[1] :] = flag
        batch = build_batch(features, windows)
        inputs.append(np.hstack([batch.features, batch.centers]))
    assert not np.array_equal(*inputs)


@pytest.mark.long
def test_previous_model_that_keeps_outliers_is_scored_with_them(tmp_path):
    (tmp_path / "model.py").write_text(FACTORY)
    model = {"factory": f"{tmp_path}/model.py:create_model"}
    rows = [("a", get_date(day), 10**5 if day == 330 else 100 + day % 7) for day in range(400)]
    table = write_csv(tmp_path / "table.csv", rows)
    old_task = open_task(create_spec(tmp_path / "old", table, model=model, revision=3))
    (export := tmp_path / "export").mkdir()
    old_task.export(weights := old_task.create_weights(), export)
    spec = create_spec(tmp_path / "new", table, model=model | {"warm_start": str(export)})
    wape = open_task(spec).evaluate_previous_model()["validation_wape"]
    assert wape == pytest.approx(old_task.evaluate(weights)["validation_wape"])


@pytest.mark.parametrize("context_length", [21, 140])
def test_previous_model_is_scored_with_the_context_length_of_its_factory(tmp_path, context_length):
    (tmp_path / "model.py").write_text(f"""
import torch
from gradcode.torch import mask_loss

def create_model(history):
    model = torch.nn.Linear({context_length}, history.horizon)
    loss = mask_loss(torch.nn.L1Loss(reduction="none"))
    return model, loss, history.create_windows({context_length})
""")
    model = {"factory": f"{tmp_path}/model.py:create_model"}
    rows = [("a", get_date(day), 100 + 10 * (day % 7)) for day in range(400)]
    table = write_csv(tmp_path / "table.csv", rows)
    old_task = open_task(create_spec(tmp_path / "old", table, model=model))
    (export := tmp_path / "export").mkdir()
    old_task.export(weights := old_task.create_weights(), export)
    spec = create_spec(tmp_path / "new", table, model=model | {"warm_start": str(export)})
    wape = open_task(spec).evaluate_previous_model()["validation_wape"]
    assert wape == pytest.approx(old_task.evaluate(weights)["validation_wape"])
