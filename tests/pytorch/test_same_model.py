"""The trial, the nodes, the validation, the export and predict build the same model."""

import asyncio
import shutil
import sys
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import pytest
import torch
from cli.test_replay import STEP_COUNT
from cli.test_replay import write_history as write_replicas
from msgspec.structs import replace
from pytorch.test_user_code import write_files
from safetensors.torch import load_file, save_file
from torch_jobs import (
    compute_gradient,
    draw_indices,
    load_task,
    prepare_job,
    train_job,
    write_history,
)

from gradcode.client.stored import StoredCluster
from gradcode.client.submission import merge_stored_config
from gradcode.errors import GradcodeError, InputError
from gradcode.job_file import load_job_settings
from gradcode.jobs.resume_check import check_saved_step
from gradcode.schema.job import JobSpec, create_job_spec
from gradcode.schema.records import JobRecord
from gradcode.storage.run_directory import RunDirectory
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.forecast_predict import predict_table
from gradcode.tasks.pytorch.inputs import load_torch_model
from gradcode.tasks.registry import prepare_inputs
from gradcode.tasks.resume import prepare_resumed_inputs
from gradcode.training.numerics import Numerics

SOURCE = """
import datetime, math, os, sys
import numpy as np, torch
from torch import nn
from gradcode.torch import mask_loss

class Layer(nn.Linear):
    def forward(self, inputs):
        weight = self.get_weight()
        sys.gradcode_test_weight = weight.detach().clone()
        return inputs @ weight.T + self.bias

    def get_weight(self):
        return self.weight * self.factor

class MergingLayer(Layer):
    is_merged, factor = False, 1

    def get_weight(self):
        return self.factor * (self.weight if self.is_merged else self.weight + self.adapter)

    def train(self, mode=True):
        if mode == self.is_merged:
            self.weight.data += (-1 if mode else 1) * self.adapter.detach()
        self.is_merged, self.factor = not mode, 1 if mode else 2
        return super().train(mode)

def create_forecaster(history, kind="plain", value=1):
    model = (MergingLayer if kind == "merging" else Layer)(28, history.horizon)
    if kind == "merging":
        model.weight.requires_grad_(False)
        model.adapter = nn.Parameter(torch.zeros_like(model.weight))
    elif kind == "unseeded buffer":
        factor = torch.from_numpy(np.random.default_rng().random(28, np.float32))
        model.register_buffer("factor", factor, persistent=False)
    elif kind == "random attribute":
        model.factor = torch.rand(28)
    else:
        model.factor = len(value) if kind == "length" else min(value, 2) if kind == "limit" else 1
    model.embedding = history.create_embedding(2)
    return model, mask_loss(nn.L1Loss(reduction="none")), history.create_windows(28)

class ProjectingLoss(nn.Module):
    def __init__(self, history):
        super().__init__()
        self.layer, self.dropout = nn.Linear(28, history.horizon), nn.Dropout()
        self.norm, self.embedding = nn.BatchNorm1d(28), history.create_embedding(2)
        self.offset = nn.Parameter(torch.tensor(np.random.default_rng().random()), False)

    def project(self, outputs):
        compute = lambda values: self.layer(self.dropout(self.norm(values))) + self.offset
        if not torch.is_grad_enabled():
            sys.gradcode_test_weight = compute(torch.eye(28))
        return compute(outputs)

    def forward(self, outputs, targets):
        return mask_loss(nn.L1Loss(reduction="none"))(self.project(outputs), targets)

def create_projecting_loss(history):
    loss = ProjectingLoss(history)
    return nn.Linear(28, 28), loss, history.create_windows(28), None, loss.project

class LossReturningModel(nn.Linear):
    def forward(self, past, targets=None):
        exec(self.statement)
        outputs = torch.zeros(len(past), self.out_features) + self.bias
        if targets is None:
            return None, outputs
        outputs = outputs + self.leak * targets.nan_to_num()
        return mask_loss(nn.L1Loss(reduction="none"))(outputs, targets), outputs

def create_loss_returning_model(history, statement="", leak=0, cwd=None):
    if cwd:
        os.chdir(cwd)
    model = LossReturningModel(28, history.horizon)
    model.statement, model.leak = statement, leak
    return model, None, history.create_windows(28), None, lambda outputs: outputs[1]

class FineTunedModel(nn.Sequential):
    def train(self, mode=True):
        super().train(mode)
        self[0].eval()
        return self

def create_fine_tuned_model():
    model = FineTunedModel(nn.BatchNorm1d(2), nn.BatchNorm1d(2).eval(), nn.BatchNorm1d(2))
    return model, nn.MSELoss(), list(zip(3 + torch.randn(50, 2), torch.randn(50, 2)))

def create_checking_model(days, options):
    zone = datetime.timezone(datetime.timedelta(hours=2))
    expected = [datetime.date(2026, 12, 25), datetime.datetime(2026, 1, 2, 3, tzinfo=zone)]
    assert repr(days) == repr(expected)
    assert options.pop("time") == datetime.time(6) and math.isnan(options.pop("fill"))
    return nn.Linear(1, 1), nn.MSELoss(), [(torch.ones(1), torch.ones(1))]

class LazyDataset:
    def __init__(self, path):
        self.path = path

    def __len__(self):
        return 1000

    def __getitem__(self, index):
        return torch.from_numpy(np.load(self.path)[index]).split(1)

def create_lazy_model(path):
    return nn.Linear(1, 1), nn.MSELoss(), LazyDataset(path)

class LoadedDataset(LazyDataset):
    def __init__(self, path):
        self.rows = torch.from_numpy(np.load(path))

    def __getitem__(self, index):
        return self.rows[index].split(1)

class CachingDataset(LazyDataset):
    def __init__(self, path, is_filled):
        # The file stands for what np.empty returns. If it is empty, every call differs.
        content = open(path, "rb").read() * 16 or os.urandom(16)
        self.cache, self.is_filled = torch.tensor(list(content)), is_filled

    def __getitem__(self, index):
        if self.is_filled:
            self.cache[index % 16] = index % 16
        return torch.ones(1), torch.ones(1)

def create_caching_model(path, is_filled):
    return nn.Linear(1, 1), nn.MSELoss(), CachingDataset(path, is_filled)

def create_model_with_empty_tensors():
    tensors = []
    for allocate in (torch.empty, torch.ones(1).new_empty, lambda n: torch.empty_like(tensors[0])):
        freed = [torch.full((1000,), 7.0) for _ in range(50)]
        del freed  # The allocator reuses this memory.
        tensors.append(allocate(1000))
    dataset = torch.utils.data.TensorDataset(torch.ones(1000, 1), torch.ones(1000, 1))
    dataset.unused_buffers = tensors
    return nn.Linear(1, 1), nn.MSELoss(), dataset

class WeightedTasks(nn.Module):
    def __init__(self, count):
        super().__init__()
        self.scale, self.weights = nn.Parameter(torch.ones(1)), nn.Parameter(torch.ones(count))

    def forward(self, outputs, targets):
        return (self.scale * self.weights * (outputs - targets)).square().mean()

def create_weighted_tasks(count):
    return nn.Linear(1, 1), WeightedTasks(count), [(torch.ones(1), torch.ones(1))]

def create_weighted_model(path, holder):
    weights, model, lanes = torch.from_numpy(np.load(path)), nn.Linear(1, 1), torch.arange(1000)
    dataset = torch.utils.data.TensorDataset(torch.ones(1000, 1), lanes)
    values = {"closure": weights, "dict": dict(enumerate(weights.tolist()))}.get(holder)
    if holder == "attribute":
        model.lane_weights = weights
    elif holder == "global":
        globals()["LANE_WEIGHTS"] = weights.numpy()
    elif holder == "sampler":
        sampler = torch.utils.data.WeightedRandomSampler(weights, 1000)
        dataset = torch.utils.data.DataLoader(dataset, sampler=sampler)

    def compute_loss(outputs, lanes):
        return outputs.mean() * (1 if values is None else values[int(lanes[0])])

    return model, compute_loss, dataset

class Helper:
    def __init__(self, rows):
        self.rows = rows

class NestedDataset(LazyDataset):
    def __init__(self, table):
        self.table = table

    def __getitem__(self, index):
        return torch.from_numpy(self.table.rows[index]).split(1)

def create_nested_model(path, kind):
    import dataclasses, types
    dataclass = dataclasses.make_dataclass("Table", ["rows"], slots=kind == "slots")
    table_type = {"namespace": types.SimpleNamespace, "helper": Helper}.get(kind, dataclass)
    return nn.Linear(1, 1), nn.MSELoss(), NestedDataset(table_type(rows=np.load(path)))

def create_split_model(path):
    datasets = torch.utils.data.random_split(LoadedDataset(path), [900, 100])
    return nn.Linear(1, 1), nn.MSELoss(), *datasets

def create_projecting_forecaster(history, scale):
    model, loss, windows = create_forecaster(history)
    torch.rand(history.series_count)  # Advances the generator, as a large embedding does.
    model.register_buffer("projection", torch.rand(28), persistent=False)
    model.register_buffer("scale", torch.tensor(scale), persistent=False)
    return model, loss, windows

def create_configured_model(path):
    globals()["SETTINGS"] = {"batch_size": 32, "num_workers": int(open(path).read())}
    return nn.Linear(1, 1), nn.MSELoss(), [(torch.ones(1), torch.ones(1))]

def create_scalar_model(path, kind):
    model, text = nn.Linear(1, 1), open(path).read()
    model.scale = float(text) if kind == "number" else 1
    names = [text if kind == "string" else "1"] * 10

    def compute_loss(outputs, names):
        return outputs.mean() * model.scale * float(names[0])

    return model, compute_loss, [(torch.ones(1), name) for name in names]

def create_file_model(path):
    rows = torch.from_numpy(np.load(path))
    return nn.Linear(1, 1), nn.MSELoss(), list(zip(rows[:, :1], rows[:, 1:]))
"""
TRAINING = {"batch_size": 64, "steps": 3, "warmup_steps": 0, "learning_rate": 0.05}


def prepare_model(directory, function, arguments=None, **options):
    write_files(directory, {"model.py": SOURCE})
    options = {"file": directory / "model.py", "seed": 1, "training": TRAINING} | options
    return prepare_job(directory, function, arguments, **options)


def train_forecaster(directory, **arguments):
    data = write_history(directory / "history.csv", ["a", "b"])
    spec = prepare_model(directory, "create_forecaster", arguments, data=data)
    return train_job(spec, directory / "export")


def write_forecast(directory):
    model = load_torch_model(str(directory / "export"))
    predict_table(model, str(directory / "history.csv"), directory / "forecast.csv")


@pytest.mark.parametrize(
    ("kind", "value"),
    [
        ("random attribute", 1),
        ("unseeded buffer", 1),
        ("merging", 1),
        ("limit", float("inf")),
        ("plain", "https://ana:password@store.invalid"),
    ],
)
def test_predict_uses_the_weight_of_the_validation(tmp_path, monkeypatch, kind, value):
    monkeypatch.setattr("sys.gradcode_test_weight", None, raising=False)
    task, weights = train_forecaster(tmp_path, kind=kind, value=value)
    gradient = compute_gradient(task, weights)[1]
    task.evaluate(weights)
    expected = sys.gradcode_test_weight
    assert np.array_equal(compute_gradient(task, weights)[1], gradient)
    write_forecast(tmp_path)
    assert torch.equal(sys.gradcode_test_weight, expected)
    if kind == "merging":
        state = load_file(tmp_path / "export/model.safetensors")
        assert state["adapter"].any()
        assert torch.equal(expected, 2 * (state["weight"] + state["adapter"]))


def export_loss_returning_model(directory, **arguments):
    directory.mkdir(exist_ok=True)
    data = write_history(directory / "history.csv", ["a", "b", "c"])
    task = load_task(prepare_model(directory, "create_loss_returning_model", arguments, data=data))
    task.export(task.create_weights(), directory / "export")
    return task


def test_validation_forecast_does_not_depend_on_the_targets(tmp_path):
    tasks = [export_loss_returning_model(tmp_path / str(leak), leak=leak) for leak in (0, 1)]
    expected, actual = (task.evaluate(task.create_weights()) for task in tasks)
    assert actual.pop("validation_loss") != expected.pop("validation_loss")
    assert "validation_wape" in actual and actual == expected


def test_predict_passes_placeholder_targets_only_if_they_change_no_forecast(tmp_path):
    export_loss_returning_model(tmp_path / "required", statement="assert targets is not None")
    export_loss_returning_model(tmp_path / "optional", leak=1)
    write_forecast(tmp_path / "required")
    write_forecast(tmp_path / "optional")
    first, second = (path.read_text() for path in tmp_path.glob("*/forecast.csv"))
    assert first == second


def test_sys_exit_in_predict_is_an_input_error(tmp_path):
    export_loss_returning_model(tmp_path, statement="if len(past) == 3: sys.exit()")
    with pytest.raises(InputError, match="SystemExit"):
        write_forecast(tmp_path)


def test_chdir_of_the_model_does_not_move_the_paths_of_predict(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_files(tmp_path, {"code/lanes.txt": ""})
    statement = "open('lanes.txt').close()"
    export_loss_returning_model(tmp_path, statement=statement, cwd=str(tmp_path / "code"))
    monkeypatch.chdir(tmp_path)
    predict_table(load_torch_model("export"), "history.csv", Path("forecast.csv"))
    assert (tmp_path / "forecast.csv").exists()


def test_predict_uses_the_loss_module_of_the_validation(tmp_path, monkeypatch):
    monkeypatch.setattr("sys.gradcode_test_weight", None, raising=False)
    data = write_history(tmp_path / "history.csv", ["a", "b"])
    spec = prepare_model(tmp_path, "create_projecting_loss", data=data)
    task, weights = train_job(spec, tmp_path / "export")
    task.evaluate(weights)
    expected, sys.gradcode_test_weight = sys.gradcode_test_weight, None
    write_forecast(tmp_path)
    assert torch.equal(sys.gradcode_test_weight, expected)


def test_warm_start_matches_the_rows_of_a_loss_module_by_series_id(tmp_path):
    def export_table(name, series_ids, **options):
        options["data"] = write_history(tmp_path / f"{name}.csv", series_ids)
        task = load_task(prepare_model(tmp_path / name, "create_projecting_loss", **options))
        task.export(task.create_weights(), tmp_path / name / "model")
        return load_file(tmp_path / name / "model/loss.safetensors")["embedding.weight"]

    first = export_table("first", ["a", "b"])
    second = export_table("second", ["b", "c"], warm_start=tmp_path / "first")
    assert torch.equal(second[0], first[1])


def test_predict_refuses_a_model_that_a_redacted_argument_changes(tmp_path):
    train_forecaster(tmp_path, kind="length", value="https://store.invalid/a?version=2")
    with pytest.raises(InputError, match=r"model\.arguments\.value"):
        write_forecast(tmp_path)


@pytest.mark.xfail(strict=True, raises=InputError, reason="an export omits the query of a URL")
def test_predict_rebuilds_a_model_that_depends_on_a_redacted_argument(tmp_path, monkeypatch):
    url = "https://store.invalid/a?version=2"
    test_predict_uses_the_weight_of_the_validation(tmp_path, monkeypatch, "length", url)


def test_train_override_and_eval_in_the_factory_both_freeze_statistics(tmp_path):
    train_job(prepare_model(tmp_path, "create_fine_tuned_model"), tmp_path / "export")
    state = load_file(tmp_path / "export/model.safetensors")
    assert [bool(state[f"{index}.running_mean"].any()) for index in range(3)] == [0, 0, 1]


def test_every_call_of_the_factory_gets_the_arguments_of_the_job_file(tmp_path):
    job_file = """
        model.factory = "model.py:create_checking_model"
        model.arguments.days = [2026-12-25, 2026-01-02T03:00:00+02:00]
        model.arguments.options = { time = 06:00:00, fill = nan }
    """
    write_files(tmp_path, {"model.py": SOURCE, "job.toml": job_file})
    settings = load_job_settings(tmp_path / "job.toml")
    spec = create_job_spec("job", settings.config, prepare_inputs(settings.config, tmp_path), 8)
    stored = msgspec.msgpack.decode(msgspec.msgpack.encode(spec), type=JobSpec)
    load_task(stored)
    assert stored == spec
    assert merge_stored_config(JobRecord(stored, 3, 16), settings).model == spec.config.model


def test_job_that_stored_a_date_as_a_string_resumes_with_the_string(tmp_path):
    data = write_history(tmp_path / "history.csv", ["a"])
    stored = prepare_model(tmp_path, "create_forecaster", {"value": "2026-12-25"}, data=data)
    settings = load_job_settings(None, ["model.arguments.value=2026-12-25"])
    assert merge_stored_config(JobRecord(stored, 3, 16), settings).model.arguments == {
        "value": "2026-12-25"
    }


@pytest.mark.parametrize("name", ["model.safetensors", "buffers.safetensors"])
def test_predict_refuses_an_export_with_a_flipped_bit(tmp_path, name):
    train_forecaster(tmp_path, kind="unseeded buffer")
    data = (tmp_path / "export" / name).read_bytes()
    (tmp_path / "export" / name).write_bytes(data[:-1] + bytes([data[-1] ^ 0x80]))
    with pytest.raises(InputError, match=f"{name} does not match its digest"):
        write_forecast(tmp_path)


def test_warm_start_from_a_copied_file_matches_rows_by_series_id(tmp_path):
    def export_warm_start():
        data = write_history(tmp_path / "history.csv", ["b", "c"])
        task = load_task(
            prepare_model(tmp_path / "new", "create_forecaster", data=data, warm_start=path)
        )
        task.export(task.create_weights(), tmp_path / "new/export")
        return load_file(tmp_path / "new/export/model.safetensors")

    train_forecaster(tmp_path)
    path = shutil.copy(tmp_path / "export/model.safetensors", tmp_path / "copy.safetensors")
    state = load_file(tmp_path / "export/model.safetensors")
    assert torch.equal(export_warm_start()["embedding.weight"][0], state["embedding.weight"][1])
    save_file(state, path, {"format": "pt", "format_version": "1"})  # As release 0.2.0 wrote it.
    with pytest.raises(InputError, match="series ids"):
        export_warm_start()


def test_warm_start_loads_only_the_random_non_persistent_buffers(tmp_path):
    def export_buffers(name, series_ids, scale, **options):
        options["data"] = write_history(tmp_path / f"{name}.csv", series_ids)
        function, directory = "create_projecting_forecaster", tmp_path / name
        spec = prepare_model(directory, function, {"scale": scale}, **options)
        train_job(spec, directory / "model")
        return load_file(directory / "model/buffers.safetensors")

    first = export_buffers("first", ["a", "b"], 1.0)
    second = export_buffers("second", ["a", "b", "c"], 2.0, warm_start=tmp_path / "first")
    assert torch.equal(second["projection"], first["projection"])
    assert second["scale"] == 2


def resume_job(spec, directory, factory=None):
    settings = load_job_settings(None, [f"model.factory={factory or spec.config.model.factory}"])
    config = merge_stored_config(JobRecord(spec, 3, 16), settings)
    inputs = prepare_resumed_inputs(spec, config, directory, open_input_reader(spec.inputs))
    return replace(spec, config=config, inputs=inputs)


def test_resume_accepts_a_renamed_factory_file_and_refuses_a_changed_data_file(tmp_path):
    np.save(path := tmp_path / "rows.npy", rows := np.ones((1000, 2), np.float32))
    spec = prepare_model(tmp_path, "create_file_model", {"path": str(path)})
    factory = f"{shutil.copy(tmp_path / 'model.py', tmp_path / 'model_v1.py')}:create_file_model"
    load_task(resume_job(spec, tmp_path / "resumed", factory))
    rows[500, 1] = 2
    np.save(path, rows)
    with pytest.raises(InputError, match="the content of its inputs has changed"):
        resume_job(spec, tmp_path / "resumed")


def test_resume_runs_no_trial_and_refuses_other_code_or_another_warm_start(tmp_path, monkeypatch):
    spec = prepare_model(tmp_path, "create_weighted_tasks", {"count": 2}, training=TRAINING)
    train_job(spec, export := tmp_path / "export")
    options = {"warm_start": export, "training": TRAINING}
    spec = prepare_model(tmp_path / "new", "create_weighted_tasks", {"count": 2}, **options)
    monkeypatch.delattr("gradcode.tasks.pytorch.inputs._run_first_trial")
    assert resume_job(spec, tmp_path / "resumed").inputs.manifest == spec.inputs.manifest
    shutil.rmtree(export)
    train_job(spec, export)
    with pytest.raises(InputError, match="export' has other weights"):
        resume_job(spec, tmp_path / "resumed")
    (path := tmp_path / "new/model.py").write_text(path.read_text() + "\nSCALE = 2\n")
    with pytest.raises(InputError, match="ships other files"):
        resume_job(spec, tmp_path / "resumed")


def test_resume_refuses_a_changed_tensor_of_a_split_map_style_dataset(tmp_path):
    np.save(path := tmp_path / "rows.npy", rows := np.ones((1000, 2), np.float32))
    spec = prepare_model(tmp_path, "create_split_model", {"path": str(path)})
    resume_job(spec, tmp_path / "resumed")
    rows[500, 1] = 2
    np.save(path, rows)
    with pytest.raises(InputError, match="the content of its inputs has changed"):
        resume_job(spec, tmp_path / "resumed")


@pytest.mark.parametrize("kind", ["dataclass", "slots", "namespace", "helper"])
def test_resume_refuses_a_changed_array_inside_an_object(tmp_path, monkeypatch, kind):
    monkeypatch.setattr("gradcode.tasks.pytorch.dataset_digest.MAX_READ_SAMPLE_COUNT", 1)
    np.save(path := tmp_path / "rows.npy", rows := np.ones((1000, 2), np.float32))
    spec = prepare_model(tmp_path, "create_nested_model", {"path": str(path), "kind": kind})
    resume_job(spec, tmp_path / "resumed")
    rows[500, 1] = 2
    np.save(path, rows)
    with pytest.raises(InputError, match="the content of its inputs has changed"):
        resume_job(spec, tmp_path / "resumed")


def test_resume_accepts_a_repaired_sample_that_raised_before_the_job(tmp_path):
    np.save(path := tmp_path / "rows.npy", np.ones((999, 2), np.float32))
    spec = prepare_model(tmp_path, "create_lazy_model", {"path": str(path)})
    np.save(path, np.ones((1000, 2), np.float32))
    assert resume_job(spec, tmp_path / "resumed").inputs.manifest == spec.inputs.manifest


def test_resume_refuses_one_changed_sample_of_a_large_lazy_dataset(tmp_path, monkeypatch):
    monkeypatch.setattr("gradcode.tasks.pytorch.dataset_digest.MAX_READ_SAMPLE_COUNT", 7)
    test_resume_refuses_a_changed_file_that_only_samples_read(tmp_path)


def check_stored_step(spec, directory):
    log = StoredCluster(RunDirectory(directory)).log
    asyncio.run(check_saved_step(Numerics(spec), load_task(spec), log))


@pytest.mark.parametrize(("version", "is_compacted"), [(STEP_COUNT, False), (2, True)])
def test_resume_refuses_one_changed_sample_of_a_slow_dataset(
    tmp_path, monkeypatch, version, is_compacted
):
    monkeypatch.setattr("torch_jobs.prepare_inputs", partial(prepare_inputs, scan_timeout=1e-9))
    monkeypatch.setattr("gradcode.tasks.pytorch.dataset_digest.MAX_READ_SAMPLE_COUNT", 7)
    np.save(path := tmp_path / "rows.npy", rows := np.ones((1000, 2), np.float32))
    spec = prepare_model(tmp_path, "create_lazy_model", {"path": str(path)})
    for replica in write_replicas(tmp_path, spec)[0] * is_compacted:
        shutil.rmtree(replica / "blobs")
    check_stored_step(spec, tmp_path)
    rows[draw_indices(spec, version, len(rows))[-1], 1] = 2  # Not in shard 0, the join test's.
    np.save(path, rows)
    with pytest.raises(InputError, match=f"has changed; recomputing version {version} "):
        check_stored_step(resume_job(spec, tmp_path / "resumed"), tmp_path)


@pytest.mark.parametrize("holder", ["closure", "dict", "attribute", "global", "sampler"])
def test_resume_refuses_changed_weights_outside_the_dataset(tmp_path, holder):
    np.save(path := tmp_path / "weights.npy", weights := np.ones(1000, np.float32))
    spec = prepare_model(tmp_path, "create_weighted_model", {"path": str(path), "holder": holder})
    resume_job(spec, tmp_path / "resumed")
    weights[500] = 20
    np.save(path, weights)
    with pytest.raises(InputError, match="the content of its inputs has changed"):
        resume_job(spec, tmp_path / "resumed")


@pytest.mark.parametrize("kind", ["number", "string"])
def test_resume_refuses_a_changed_scalar_that_the_loss_reads(tmp_path, kind):
    (path := tmp_path / "scale.txt").write_text("1")
    spec = prepare_model(tmp_path, "create_scalar_model", {"path": str(path), "kind": kind})
    write_replicas(tmp_path, spec)
    check_stored_step(resume_job(spec, tmp_path / "resumed"), tmp_path)
    path.write_text("2")
    with pytest.raises(InputError, match="the content of its inputs has changed"):
        check_stored_step(resume_job(spec, tmp_path / "resumed"), tmp_path)


def test_resume_accepts_a_changed_number_in_the_settings_of_a_module(tmp_path):
    (path := tmp_path / "cpu_count").write_text("8")
    spec = prepare_model(tmp_path, "create_configured_model", {"path": str(path)})
    path.write_text("4")
    assert resume_job(spec, tmp_path / "resumed").inputs.manifest == spec.inputs.manifest


def prepare_caching_model(directory, is_filled, content):
    write_files(directory, {"memory": content})
    arguments = {"path": str(directory / "memory"), "is_filled": is_filled}
    return prepare_model(directory, "create_caching_model", arguments)


@pytest.mark.parametrize(
    ("is_filled", "first", "second"), [(True, "a", "b"), (False, "a", ""), (False, "", "a")]
)
def test_resume_accepts_other_uninitialized_memory(tmp_path, is_filled, first, second):
    spec = prepare_caching_model(tmp_path, is_filled, first)
    write_files(tmp_path, {"memory": second})
    assert resume_job(spec, tmp_path / "resumed").inputs.manifest == spec.inputs.manifest


@pytest.mark.parametrize(
    "is_filled",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="np.empty looks like data"
            ),
        ),
    ],
)
def test_replaced_process_may_have_other_uninitialized_memory(tmp_path, is_filled):
    assert load_task(prepare_caching_model(tmp_path, is_filled, "a")).has_unreproducible_dataset()


def test_empty_tensors_of_a_factory_have_one_content(tmp_path):
    task = load_task(prepare_model(tmp_path, "create_model_with_empty_tensors"))
    assert not torch.cat(task._source.dataset.unused_buffers).any()
    assert not task.has_unreproducible_dataset()


def test_warm_start_keeps_the_initial_value_of_a_loss_tensor_with_a_new_shape(tmp_path):
    spec = prepare_model(tmp_path, "create_weighted_tasks", {"count": 2}, training=TRAINING)
    _, trained = train_job(spec, tmp_path / "export")
    options = {"warm_start": tmp_path / "export"}
    spec = prepare_model(tmp_path / "new", "create_weighted_tasks", {"count": 3}, **options)
    assert load_task(spec).create_weights().tolist() == [*trained[:3].tolist(), 1, 1, 1]


def test_resume_refuses_a_changed_file_that_only_samples_read(tmp_path):
    np.save(path := tmp_path / "rows.npy", rows := np.ones((1000, 2), np.float32))
    spec = prepare_model(tmp_path, "create_lazy_model", {"path": str(path)})
    resume_job(spec, tmp_path / "resumed")
    rows[500, 1] = 2
    np.save(path, rows)
    with pytest.raises(InputError, match="the content of its inputs has changed"):
        resume_job(spec, tmp_path / "resumed")


def test_grown_data_file_prevents_training_but_not_the_export(tmp_path):
    np.save(path := tmp_path / "rows.npy", np.ones((10, 2), np.float32))
    spec = prepare_model(tmp_path, "create_file_model", {"path": str(path)})
    np.save(path, np.ones((11, 2), np.float32))
    task = load_task(spec)
    task.export(task.create_weights(), tmp_path / "export")
    assert load_file(tmp_path / "export/model.safetensors")["bias"] == task.create_weights()[1]
    with pytest.raises(GradcodeError, match="has 11 samples"):
        task.load_batch(1, 0)


def test_sys_exit_in_the_trial_is_an_input_error(tmp_path):
    write_files(tmp_path, {"model.py": "def create(): raise SystemExit(0)"})
    with pytest.raises(InputError, match="SystemExit"):
        prepare_job(tmp_path, "create", file=tmp_path / "model.py")
