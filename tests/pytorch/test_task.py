import csv
import runpy
import shutil
import traceback
from pathlib import Path

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from safetensors.torch import load_file
from torch_jobs import MODELS_FILE, compute_gradient, load_task, prepare_job, write_history

from gradcode.cli.main import main
from gradcode.common.parallel import get_thread_count, set_thread_count
from gradcode.errors import InputError
from gradcode.job_file import load_job_config
from gradcode.tasks.forecast_predict import predict_table
from gradcode.tasks.pytorch.inputs import load_torch_model
from gradcode.tasks.registry import prepare_inputs
from gradcode.torch import mask_loss, read_state_dict, write_forecasts

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"


def export_task(task, weights, directory):
    directory.mkdir()
    task.export(weights, directory)
    return load_file(directory / "model.safetensors")


def test_nodes_need_only_the_blobs(tmp_path):
    file = shutil.copy(MODELS_FILE, tmp_path)
    spec = prepare_job(tmp_path / "first", "create_mlp", file=file)
    Path(file).unlink()
    assert prepare_job(tmp_path / "second", "create_mlp").inputs.manifest == spec.inputs.manifest
    assert prepare_job(tmp_path, "create_mlp", seed=1).inputs.manifest != spec.inputs.manifest
    task = load_task(spec)
    assert np.isfinite(compute_gradient(task, task.create_weights())[1]).all()


@pytest.mark.parametrize("is_fixed", [False, True])
def test_batches_depend_on_version_unless_fixed(tmp_path, is_fixed):
    training = {"batch_size": 65, "fixed_batches": is_fixed}
    task = load_task(prepare_job(tmp_path, "create_mlp", training=training))
    first, second, other = (task.load_batch(*key).values[0] for key in [(1, 0), (2, 0), (1, 1)])
    assert (len(first), len(other)) == (33, 32)
    assert torch.equal(first, second) == is_fixed
    assert not torch.equal(first[:32], other)


def test_export_loads_and_has_the_validation_loss(tmp_path):
    task = load_task(prepare_job(tmp_path, "create_mlp"))
    weights = task.create_weights() * 2
    tensors = export_task(task, weights, tmp_path / "model")
    model, loss, _, _ = runpy.run_path(tmp_path / "model" / "models.py")["create_mlp"]()
    model.load_state_dict(tensors)
    parameters = torch.nn.utils.parameters_to_vector(model.parameters()).detach()
    assert np.array_equal(parameters, weights[: len(parameters)])
    assert model[1].running_var.tolist() == [2] * 32
    inputs, targets = task._training.validation.tensors
    expected_loss = loss(model.eval()(inputs), targets).item()
    assert task.evaluate(weights) == {"validation_loss": pytest.approx(expected_loss, rel=1e-5)}


def test_export_of_revision_3_has_calibrated_buffers(tmp_path):
    spec = prepare_job(tmp_path, "create_mlp")
    task = load_task(replace(spec, inputs=prepare_inputs(spec.config, tmp_path, 3), revision=3))
    tensors = export_task(task, task.create_weights() * 2, tmp_path / "model")
    inputs = task._training.dataset.tensors[0]
    expected_mean = (inputs @ tensors["0.weight"].T + tensors["0.bias"]).mean(0)
    assert torch.allclose(tensors["1.running_mean"], expected_mean, atol=0.15)
    assert tensors["1.num_batches_tracked"] == 64


def test_evaluation_and_export_do_not_change_gradients(tmp_path):
    task = load_task(prepare_job(tmp_path, "create_mlp", {"dropout": 0.5}))
    weights = task.create_weights()
    expected = compute_gradient(task, weights)[1]
    task.evaluate(weights + 1)
    export_task(task, weights + 1, tmp_path / "model")
    assert np.array_equal(compute_gradient(task, weights)[1], expected)


@pytest.mark.parametrize("relative_path", ["", "model", "model/model.safetensors"])
def test_warm_start_restores_every_tensor(tmp_path, relative_path):
    task = load_task(prepare_job(tmp_path, "create_mixed_model"))
    weights = task.create_weights() * 0.5
    tensors = export_task(task, weights, tmp_path / "model")
    spec = prepare_job(tmp_path, "create_mixed_model", warm_start=tmp_path / relative_path, seed=1)
    task = load_task(spec)
    assert np.array_equal(task.create_weights(), weights)
    assert torch.equal(task._model.module.frozen, tensors["frozen"])
    name = "convolution.1.running_var"
    assert torch.equal(task._model.module.get_buffer(name), tensors[name])


def test_unusable_warm_start_is_refused(tmp_path):
    with pytest.raises(InputError, match=r"model\.warm_start.*has no model\.safetensors"):
        prepare_job(tmp_path, "create_mlp", warm_start=tmp_path)
    task = load_task(prepare_job(tmp_path, "create_mlp"))
    export_task(task, task.create_weights(), tmp_path / "model")
    with pytest.raises(InputError, match=r"size mismatch for 0\.weight"):
        prepare_job(tmp_path, "create_mlp", {"width": 5}, warm_start=tmp_path)


def test_warm_start_matches_embedding_rows_by_series_id(tmp_path):
    data = write_history(tmp_path / "old.csv", ["b", "c", "d"])
    task = load_task(prepare_job(tmp_path, "create_series_model", data=data))
    old_table = export_task(task, task.create_weights() + 9, tmp_path / "old")["embedding.weight"]
    data = write_history(tmp_path / "new.csv", ["a", "aa", "b", "d"])
    spec = prepare_job(tmp_path, "create_series_model", data=data, warm_start=tmp_path / "old")
    task = load_task(spec)
    new_table = export_task(task, task.create_weights(), tmp_path / "new")["embedding.weight"]
    assert torch.equal(new_table[2:], old_table[[0, 2]])
    assert new_table[:2].abs().max() < 5


@pytest.mark.parametrize(
    "example",
    [
        "torch_mlp",
        pytest.param("torch_lstm", marks=pytest.mark.long),
        pytest.param("gluonts_patch_tst", marks=pytest.mark.long),
    ],
)
def test_example_learns_to_beat_seasonal_naive(tmp_path, example):
    factory = load_job_config(EXAMPLES_DIRECTORY / example / "job.toml", []).model.factory
    file, _, function = factory.rpartition(":")
    data = write_history(tmp_path / "history.csv", range(20))
    task = load_task(prepare_job(tmp_path, function, {"width": 32}, file=file, data=data))
    weights, momentum = task.create_weights(), 0
    for version in range(1, 121):
        momentum = 0.9 * momentum + compute_gradient(task, weights, version, version % 2)[1]
        weights -= 0.5 * momentum / max(np.linalg.norm(momentum), 1) * min(1, 30 / version)
    metrics = task.evaluate(weights)
    assert metrics["validation_wape"] < metrics["seasonal_naive_wape"]


def test_newest_rows_in_a_wrong_unit_raise_the_forecast_level_ratio(tmp_path):
    data = write_history(tmp_path / "history.csv", ["a"], absent_fraction=0)
    lines = Path(data["path"]).read_text().splitlines()
    lines[-5:] = [f"{line.rpartition(',')[0]},1000000" for line in lines[-5:]]
    Path(data["path"]).write_text("\n".join(lines))
    task = load_task(prepare_job(tmp_path / "run", "create_series_model", data=data))
    assert task.evaluate(task.create_weights())["forecast_level_ratio"] > 4


def test_forecasts_of_the_export_reproduce_the_validation_error(tmp_path):
    data = write_history(tmp_path / "history.csv", ["a", "b", "c"], absent_fraction=0)
    task = load_task(prepare_job(tmp_path / "run", "create_series_model", data=data))
    weights = task.create_weights()
    expected_wape = task.evaluate(weights)["window_0_validation_wape"]
    export_task(task, weights, tmp_path / "model")
    shutil.rmtree(tmp_path / "run")
    header, *lines = Path(data["path"]).read_text().splitlines()
    past = [line for index, line in enumerate(lines) if index % 200 < 172]
    (tmp_path / "past.csv").write_text("\n".join([header, *past, "0-new,2024-07-04,5"]))
    write_forecasts(tmp_path / "model", tmp_path / "past.csv", tmp_path / "forecast.csv")
    actual = {(name, date): float(value) for name, date, value in csv.reader(lines)}
    _, *rows = csv.reader((tmp_path / "forecast.csv").read_text().splitlines())
    pairs = np.array([(float(row[2]), actual[*row[:2]]) for row in rows if row[0] != "0-new"])
    assert (len(rows), len(pairs)) == (4 * 14, 3 * 14)
    assert np.abs(np.diff(pairs)).sum() / pairs[:, 1].sum() == pytest.approx(expected_wape, 1e-4)


def test_predict_runs_the_code_of_an_export_only_on_request(tmp_path, capsys):
    data = write_history(tmp_path / "history.csv", ["a", "b"])
    task = load_task(prepare_job(tmp_path / "run", "create_series_model", data=data))
    model, output, marker = tmp_path / "model", tmp_path / "forecast.csv", tmp_path / "marker"
    export_task(task, task.create_weights(), model)
    predict_table(load_torch_model(str(model)), data["path"], tmp_path / "expected.csv")
    with (model / "models.py").open("a") as file:
        file.write(f"open({str(marker)!r}, 'w').close()\n")
    arguments = ["predict", str(model), f"--data={data['path']}", f"--output={output}"]
    thread_count = get_thread_count()
    assert main(arguments) == 2
    assert "--run-model-code" in capsys.readouterr().err
    assert not marker.exists()
    assert main([*arguments, "--run-model-code"]) == 0
    set_thread_count(thread_count)
    assert marker.exists()
    assert output.read_text() == (tmp_path / "expected.csv").read_text()


def test_window_inputs_are_scaled_and_masked(tmp_path):
    data = write_history(tmp_path / "history.csv", ["a", "b"], absent_fraction=0.3)
    data["missing"] = "mask"
    file = EXAMPLES_DIRECTORY / "torch_lstm" / "model.py"
    spec = prepare_job(tmp_path, "create_model", {"width": 8}, file=file, data=data)
    task = load_task(spec)
    past, observed, series, targets = (item.numpy() for item in task.load_batch(1, 1).values)
    windows = task._training.dataset.reader.sample_batch(spec, 1, 1)
    centered = windows.history - np.nanmean(windows.history, axis=1, keepdims=True)
    scales = np.nanmean(np.abs(centered), axis=1, keepdims=True)
    assert np.allclose(past * scales, np.nan_to_num(centered), atol=1e-3)
    assert np.array_equal(observed, ~np.isnan(windows.history))
    assert np.array_equal(np.isnan(targets), np.isnan(windows.targets))
    assert set(series) == {1}


def test_masked_loss_ignores_absent_targets():
    outputs, targets = torch.zeros(4, requires_grad=True), torch.tensor([2, torch.nan, -2, 4])
    loss = mask_loss(torch.nn.MSELoss(reduction="none"))(outputs, targets)
    assert loss.item() == 6
    assert torch.autograd.grad(loss, outputs)[0].tolist() == [-1, 0, 1, -2]
    with pytest.raises(ValueError, match="reduction='none'"):
        mask_loss(torch.nn.MSELoss())(outputs, targets)


@pytest.mark.parametrize(
    ("fault", "reason"),
    [
        ("no_tuple", r"must return \(model, loss, dataset"),
        ("no_module", r"not a torch\.nn\.Module"),
        ("iterator", "not a map-style dataset"),
        ("empty_dataset", "dataset is empty"),
        ("no_targets", r"must be a tuple \(\*inputs, targets\)"),
        ("float64", r"parameter weight is torch\.float64"),
        ("no_parameters", "no trainable parameter"),
        ("wrong_shape", "16x8 and 9x2"),
        ("vector_loss", "scalar tensor"),
        ("nan_loss", "not finite"),
        ("own_generator", "different gradients"),
        ("raising_loss", r'(?s)models\.py", line \d+.*\{\}\["missing"\].*KeyError'),
    ],
)
def test_faulty_model_is_refused_before_training(tmp_path, fault, reason):
    with pytest.raises(InputError, match=reason):
        prepare_job(tmp_path, "create_faulty_model", {"fault": fault})


@pytest.mark.parametrize(
    ("options", "reason"),
    [
        ({"function": ""}, r"FILE\.py:FUNCTION"),
        ({"function": "absent"}, "no function 'absent'"),
        ({"function": "create_mlp", "file": "absent.py"}, r"cannot read absent\.py"),
        ({"function": "create_mlp", "arguments": {"depth": 3}}, r"model\.arguments.*'depth'"),
        ({"function": "create_mlp", "data": {"path": "a.csv"}}, "no parameter named history"),
    ],
)
def test_invalid_setting_is_named(tmp_path, options, reason):
    with pytest.raises(InputError, match=reason):
        prepare_job(tmp_path, **options)


def test_exception_during_training_shows_the_source_line(tmp_path):
    task = load_task(prepare_job(tmp_path, "create_faulty_model", {"fault": "batch_size"}))
    with pytest.raises(ArithmeticError) as caught:
        compute_gradient(task, task.create_weights())
    text = "".join(traceback.format_exception(caught.value))
    assert 'raise ArithmeticError("the batch has 33 samples")' in text


def test_extra_state_survives_export_and_warm_start(tmp_path):
    task = load_task(prepare_job(tmp_path, "create_stateful_model", {"scale": 3}))
    weights = task.create_weights()
    assert set(export_task(task, weights, tmp_path / "model")) == {"0.weight", "0.bias"}
    model = runpy.run_path(MODELS_FILE)["create_stateful_model"](scale=1)[0]
    model.load_state_dict(read_state_dict(tmp_path / "model"))
    tensor, *others = model[0].state[7]
    assert (model[0].state["scale"], tensor.tolist(), others) == (3, [0, 1, 2], [None, "text"])
    spec = prepare_job(tmp_path, "create_stateful_model", {"scale": 1}, warm_start=tmp_path)
    assert compute_gradient(load_task(spec), weights)[0] == compute_gradient(task, weights)[0]


def test_extra_state_that_cannot_be_exported_is_refused_before_training(tmp_path):
    with pytest.raises(InputError, match="get_extra_state returns a value of type object"):
        prepare_job(tmp_path, "create_stateful_model", {"scale": 1, "has_object": True})


def test_version_without_a_local_label_is_accepted(tmp_path, monkeypatch):
    monkeypatch.setattr(torch, "__version__", type(torch.__version__)("2.13.0"))
    task = load_task(prepare_job(tmp_path, "create_mlp"))
    assert np.isfinite(compute_gradient(task, task.create_weights())[1]).all()


FINITE_LOSS_SOURCE = """
from torch import nn
from gradcode.torch import Training

class Model(nn.Linear):
    def forward(self, past, targets):
        outputs, is_present = super().forward(past), ~targets.isnan()
        loss = (outputs[is_present] - targets[is_present]).abs().mean()
        assert loss.isfinite(), "the loss is not finite"
        return loss, outputs

def create_model(history):
    windows = history.create_windows(28)
    return Training(Model(28, history.horizon), None, windows, forecast=lambda outputs: outputs[1])
"""


def test_model_that_asserts_a_finite_loss_is_validated(tmp_path):
    (file := tmp_path / "model.py").write_text(FINITE_LOSS_SOURCE)
    data = write_history(tmp_path / "history.csv", ["a", "b"], absent_fraction=0)
    task = load_task(prepare_job(tmp_path / "run", "create_model", file=file, data=data))
    assert "validation_wape" in task.evaluate(task.create_weights())
