"""The comparison with the previous model, after a change of a PyTorch model's code."""

import json
import shutil

import pytest
from data.data_fixtures import build_rows, create_spec, open_task, prepare_table, write_csv
from night.scripted_nights import ScriptedNights

from gradcode.cli.main import main
from gradcode.client.submission import create_job_record
from gradcode.schema.quality import judge_quality
from gradcode.tasks.validation import compute_validation_metrics

pytest.importorskip("torch")

FACTORY = """
import torch
from gradcode.torch import mask_loss

class Model(torch.nn.Linear):
    def forward(self, past):
        return past[:, -14:] + 0 * super().forward(past) - {}

def create_model(history):
    return Model(28, 14), mask_loss(torch.nn.L1Loss(reduction="none")), history.create_windows(28)
"""


def export_model(directory, name, offset, **model):
    """Return the job of a model whose forecast is too low by offset, and its WAPE."""
    (file := directory / "model.py").write_text(FACTORY.format(offset))
    model["factory"] = f"{file}:create_model"
    task = open_task(spec := create_spec(directory / f"run-{name}", directory / "d", model=model))
    task.export(weights := task.create_weights(), directory / name)
    return spec, task.evaluate(weights)["validation_wape"]


@pytest.fixture
def previous_wape(tmp_path):
    prepare_table(write_csv(tmp_path / "table.csv", build_rows(days=range(150))), tmp_path / "d")
    return export_model(tmp_path, "old", 1)[1]


def create_nights(directory, monkeypatch):
    """The current model is directory/old, and each job exports directory/new."""
    nights = ScriptedNights(directory, monkeypatch)
    (nights.state / "current").symlink_to(directory / "old")
    write_results = nights._write_results

    def write_torch_results(job, args):
        status = write_results(job, args)
        shutil.copytree(directory / "new", args.output_dir / "model", dirs_exist_ok=True)
        return status

    nights._write_results = write_torch_results
    nights.run_predict = lambda _: main(["predict", *nights.predict_arguments])
    return nights


@pytest.mark.parametrize("has_warm_start", [True, False])
@pytest.mark.parametrize(("offset", "expected_status"), [(0.5, 0), (2, 3)])
def test_night_scores_the_previous_model_with_its_own_code(
    tmp_path, monkeypatch, previous_wape, offset, expected_status, has_warm_start
):
    wape = export_model(tmp_path, "new", offset)[1]
    nights = create_nights(tmp_path, monkeypatch)
    nights.metrics = dict.fromkeys(
        ["validation_wape", *["previous_model_wape"] * has_warm_start], wape
    )
    assert nights.run_night(1, f"--dataset={tmp_path / 'd'}") == expected_status
    assert ((nights.state / "current").resolve() == tmp_path / "old") == bool(expected_status)
    summary = json.loads((nights.state / "nights/2030-01-01/summary.json").read_text())
    assert summary["previous_model_wape"] == pytest.approx(previous_wape, rel=1e-4)


@pytest.mark.usefixtures("previous_wape")
def test_night_does_not_publish_if_the_previous_models_code_fails(tmp_path, monkeypatch):
    nights, option = create_nights(tmp_path, monkeypatch), f"--dataset={tmp_path / 'd'}"
    nights.metrics = {"validation_wape": export_model(tmp_path, "new", 2)[1]}
    (tmp_path / "old/model.py").write_text("import absent_package")
    assert nights.run_night(1, option) == 1
    current = nights.state / "current"
    assert current.resolve() == tmp_path / "old"
    assert "delete the link" in (nights.state / "nights/2030-01-01/report.html").read_text()
    current.unlink()
    assert (nights.run_night(1, option), current.exists()) == (0, True)


@pytest.mark.usefixtures("previous_wape")
def test_night_publishes_if_the_previous_model_does_not_fit_the_dataset(tmp_path, monkeypatch):
    rows = [("a", f"{2010 + month // 12}-{month % 12 + 1:02}-01", month) for month in range(150)]
    prepare_table(write_csv(tmp_path / "table.csv", rows), tmp_path / "d")
    nights = create_nights(tmp_path, monkeypatch)
    nights.metrics = {"validation_wape": export_model(tmp_path, "new", 2)[1]}
    assert nights.run_night(1, f"--dataset={tmp_path / 'd'}") == 0
    assert (nights.state / "current").resolve() != tmp_path / "old"


@pytest.mark.parametrize("offset", [1, 2])
def test_job_has_a_previous_model_wape_only_with_that_models_code(tmp_path, previous_wape, offset):
    spec, wape = export_model(tmp_path, "new", offset, warm_start=str(tmp_path / "old"))
    job, task = create_job_record(spec, 16, None, None), open_task(spec)
    metrics = compute_validation_metrics(job, task, task.create_weights())
    names = ["previous_model_wape", "initial_weights_wape"]
    expected = [pytest.approx(previous_wape), None] if offset == 1 else [None, pytest.approx(wape)]
    assert [metrics.get(name) for name in names] == expected
    metrics |= {"validation_wape": 2 * wape, "seasonal_naive_wape": 2 * wape}
    assert judge_quality(spec.config.training, 1000, metrics).result == "failed"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only night runs the previous model's own code"
)
def test_gate_of_a_job_with_changed_code_compares_with_the_previous_model(tmp_path, previous_wape):
    spec, wape = export_model(tmp_path, "new", 2, warm_start=str(tmp_path / "old"))
    if wape <= previous_wape * (1 + spec.config.training.quality_margin):
        pytest.fail(f"WAPE {wape} is within training.quality_margin of {previous_wape}")
    job, task = create_job_record(spec, 16, None, None), open_task(spec)
    metrics = compute_validation_metrics(job, task, task.create_weights())
    for key in [key for key in metrics if key.endswith("seasonal_naive_wape")]:
        metrics[key] = metrics[key.replace("seasonal_naive", "validation")]  # It must not decide.
    assert judge_quality(spec.config.training, 1000, metrics).result == "failed"


@pytest.mark.usefixtures("previous_wape")
@pytest.mark.parametrize("name", ["old", "new"])
@pytest.mark.parametrize("statement", ["import torch", "return past"])
def test_night_does_not_publish_if_a_model_fails_to_load_or_to_forecast(
    tmp_path, monkeypatch, name, statement
):
    nights = create_nights(tmp_path, monkeypatch)
    nights.metrics = {"validation_wape": export_model(tmp_path, "new", 2)[1]}
    file = tmp_path / name / "model.py"
    file.write_text(file.read_text().replace(statement, f"import absent_package; {statement}"))
    assert nights.run_night(1, f"--dataset={tmp_path / 'd'}") == 1
    assert (nights.state / "current").resolve() == tmp_path / "old"
