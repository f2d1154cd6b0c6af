"""Packages, data loaders and batch formats as users write them for plain PyTorch."""

import csv
import shutil
import sys
from collections import Counter

import numpy as np
import pytest
from torch_jobs import compute_gradient, load_task, prepare_job, write_history

from gradcode.errors import InputError
from gradcode.tasks.forecast_predict import predict_table
from gradcode.tasks.pytorch.inputs import load_torch_model

IMPORTS = """
import torch
from torch import nn
from torch.utils.data import *
from gradcode.torch import Training, mask_loss
"""
LAYERS = """
import torch

class Net(torch.nn.Linear):
    def forward(self, inputs):
        {lazy_import}
        return super().forward(inputs) * 0 + SCALE
"""
FACTORY = """
def create():
    return Net(1, 1), nn.L1Loss(), [(torch.ones(1), torch.zeros(1))]
"""
SEQUENCES = """
class Net(nn.Linear):
    def __init__(self):
        super().__init__(1, 1)
    def forward({signature}):
        {statement}

SAMPLES = [torch.arange(1.0, 2 + index % 4) for index in range(20)]

def pad(samples):
    values = nn.utils.rnn.pad_sequence(samples, batch_first=True)
    return {{"values": values, "target": values.sum(1, keepdim=True) + 2}}

def create():
    return {result}
"""
SUM = "values.sum(1, keepdim=True) + 0 * self.bias"


def write_files(directory, files):
    for name, text in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)


def prepare_source(directory, source, **sections):
    write_files(directory, {"model.py": IMPORTS + source})
    return prepare_job(directory, "create", file=directory / "model.py", **sections)


def compute_mean_loss(task):
    return sum(compute_gradient(task, task.create_weights(), 1, shard)[0] for shard in range(2))


@pytest.mark.parametrize(
    ("entry", "first_line", "layers_file", "lazy_import", "constants_file"),
    [
        ("main.py", "from layers import Net", "layers.py", "from scale import SCALE", "scale.py"),
        ("main.py", "import nets.deep.layers; Net = nets.deep.layers.Net", "nets/deep/layers.py",
         "from ..scale import SCALE", "nets/scale.py"),
        ("team/main.py", "from .layers import Net", "team/layers.py",
         "from team.types import SCALE; import types; types.ModuleType", "team/types.py"),
        ("team/main.py", "from team import Net", "team/__init__.py",
         "from . import scale; SCALE = scale.SCALE", "team/scale.py"),
        ("main.py", "import importlib; Net = importlib.import_module(f'nets.{\"a\"}').Net",
         "nets/a.py", "from nets.scale import SCALE", "nets/scale.py"),
    ],
)  # fmt: skip
def test_imported_files_are_shipped_and_isolated_between_jobs(
    tmp_path, entry, first_line, layers_file, lazy_import, constants_file
):
    tasks, source_directory = [], tmp_path / "source"
    for scale in (3, 5):
        files = {"team/__init__.py": "", "secrets_file.py": "", "torch/notes.py": ""}
        files[entry] = first_line + IMPORTS + FACTORY
        files[layers_file] = LAYERS.format(lazy_import=lazy_import)
        write_files(source_directory, files | {constants_file: f"SCALE = {scale}"})
        spec = prepare_job(tmp_path, "create", file=source_directory / entry)
        shutil.rmtree(source_directory)
        tasks.append(load_task(spec))
    assert [compute_mean_loss(task) for task in tasks] == pytest.approx([3, 5])
    assert not {"layers", "nets", "team", "scale"} & set(sys.modules)
    tasks[0].export(tasks[0].create_weights(), tmp_path / "model")
    exported = {
        str(path.relative_to(tmp_path / "model")) for path in tmp_path.glob("model/**/*.py")
    }
    assert exported - {"team/__init__.py"} == {entry, layers_file, constants_file} - {
        "team/__init__.py"
    }


def test_error_in_a_shipped_file_shows_its_line(tmp_path):
    write_files(tmp_path, {"layers.py": "raise KeyError('no layer')"})
    with pytest.raises(InputError, match=r"""layers\.py", line 1.*\n +raise KeyError\('no layer"""):
        prepare_source(tmp_path, "import layers")


@pytest.mark.parametrize(
    ("signature", "statement", "result"),
    [
        ("self, values", f"return {SUM}",
         "Training(Net(), nn.L1Loss(), SAMPLES, SAMPLES, collate_fn=pad)"),
        ("self, values", f"return {SUM}",
         "Net(), lambda outputs, batch: (batch['target'] - outputs).mean(), "
         "DataLoader(SAMPLES, 4, True, collate_fn=pad), SAMPLES"),
        ("self, batch", f"values = batch['values']; return (batch['target'] - ({SUM})).mean()",
         "Training(Net(), None, SAMPLES, DataLoader(SAMPLES, 7), collate_fn=pad)"),
        ("self, values, **others", f"return {{'loss': (others['target'] - ({SUM})).mean()}}",
         "Net(), None, *[DataLoader(SAMPLES, collate_fn=pad)] * 2"),
        ("self, values, mask", f"assert mask is None; return {SUM}",
         "Net(), nn.L1Loss(), *[[(torch.ones(3), None, torch.tensor([5.0]))]] * 2"),
        ("self, values, mask", f"assert mask is None; return {SUM}",
         "Net(), nn.L1Loss(), "
         "*[[dict(values=torch.ones(3), mask=None, y=torch.tensor([5.0]))]] * 2"),
    ],
)  # fmt: skip
def test_batch_formats_give_the_expected_loss(tmp_path, signature, statement, result):
    source = SEQUENCES.format(signature=signature, statement=statement, result=result)
    task = load_task(prepare_source(tmp_path, source))
    assert compute_mean_loss(task) == pytest.approx(2)
    assert task.evaluate(task.create_weights()) == {"validation_loss": pytest.approx(2)}


@pytest.mark.parametrize(
    ("sampler", "expected_fractions"),
    [
        ("SubsetRandomSampler([1, 3])", {1: 0.5, 3: 0.5}),
        ("WeightedRandomSampler([0, 1, 0, 3], 9)", {1: 0.25, 3: 0.75}),
        ("None", {0: 0.25, 1: 0.25, 2: 0.25, 3: 0.25}),
    ],
)
def test_sampler_of_a_loader_selects_the_samples(tmp_path, sampler, expected_fractions):
    source = f"""
def create():
    dataset = TensorDataset(*[torch.arange(4.0)[:, None]] * 2)
    return nn.Linear(1, 1), nn.L1Loss(), DataLoader(dataset, sampler={sampler})
"""
    sections = {"training": {"batch_size": 8000}, "coding": {"shards": 2}}
    task = load_task(prepare_source(tmp_path, source, **sections))
    counts = Counter(task.load_batch(1, 0).values[1].flatten().tolist())
    fractions = {value: count / 4000 for value, count in counts.items()}
    assert fractions == pytest.approx(expected_fractions, abs=0.03)


@pytest.mark.parametrize(
    ("dataset", "reason"),
    [
        ("[(x, x) for x in SAMPLES]", "cannot be stacked.*collate_fn"),
        ("[(None, 1), (torch.ones(1), 1)]", "cannot be stacked.*collate_fn"),
        ("DataLoader(SAMPLES, batch_sampler=[[0]])", "batch_sampler"),
        ("DataLoader(SAMPLES, sampler=DistributedSampler(SAMPLES, 2, 0))", "DistributedSampler"),
        ("DataLoader(SAMPLES, sampler=WeightedRandomSampler([1], 1, False))", "replacement=False"),
        ("[(torch.ones(1), torch.ones(1))], [(x, x) for x in SAMPLES]", "cannot be stacked"),
        ("open(__file__ + '.csv')", r"FileNotFoundError.*model\.py\.csv"),
        ("DataLoader(ChainDataset([]))", "ChainDataset, an IterableDataset that cannot"),
        ("[dict(values=torch.ones(1), a=1, b=2)]", r"those are \['a', 'b'\]"),
    ],
)
def test_unusable_dataset_is_refused_by_name(tmp_path, dataset, reason):
    result = f"Net(), nn.L1Loss(), {dataset}"
    source = SEQUENCES.format(signature="self, values", statement=f"return {SUM}", result=result)
    with pytest.raises(InputError, match=reason):
        prepare_source(tmp_path, source)


QUANTILE_FACTORY = """
from heads import QuantileHead

def create(history):
    loss = mask_loss(lambda outputs, targets: (outputs[..., 1] - targets).abs())
    return Training(QuantileHead(), loss, history.create_windows(28), quantiles={quantiles})
"""
QUANTILE_HEAD = """
import torch

class QuantileHead(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.offsets = torch.nn.Parameter(torch.tensor([-1.0, 0, 2]))

    def forward(self, past):
        return self.offsets.expand(len(past), 14, 3)
"""


def test_predict_writes_each_quantile(tmp_path):
    data = write_history(tmp_path / "history.csv", ["a"], absent_fraction=0)
    write_files(tmp_path, {"heads.py": QUANTILE_HEAD})
    source = QUANTILE_FACTORY.format(quantiles=[0.05, 0.5, 0.975])
    task = load_task(prepare_source(tmp_path, source, data=data))
    (tmp_path / "heads.py").unlink()
    assert 0 < task.evaluate(task.create_weights())["validation_wape"] < 0.3
    task.export(task.create_weights(), tmp_path / "export")
    predict_table(load_torch_model(str(tmp_path / "export")), data["path"], tmp_path / "out.csv")
    header, first_row, *_ = csv.reader((tmp_path / "out.csv").read_text().splitlines())
    past = np.loadtxt(data["path"], delimiter=",", skiprows=1, usecols=2)[-28:]
    expected = past.mean() + np.abs(past - past.mean()).mean() * np.array([0, -1, 0, 2])
    assert header[2:] == ["forecast", "q5", "q50", "q97.5", "mean", "flag"]
    assert list(map(float, first_row[2:-2])) == pytest.approx(expected, rel=1e-4)


@pytest.mark.parametrize(
    ("quantiles", "reason"),
    [([0.1, 0.9], r"include 0\.5"), ([0.9, 0.5], "must increase"), ([0.1, 0.5], r"14, 2\]")],
)
def test_wrong_quantiles_are_refused_before_training(tmp_path, quantiles, reason):
    data = write_history(tmp_path / "history.csv", ["a"])
    write_files(tmp_path, {"heads.py": QUANTILE_HEAD})
    with pytest.raises(InputError, match=reason):
        prepare_source(tmp_path, QUANTILE_FACTORY.format(quantiles=quantiles), data=data)


def test_parameters_are_matched_by_name_if_their_order_differs(tmp_path, monkeypatch):
    source = """
import os

class Net(nn.Module):
    def forward(self, inputs):
        return inputs * self.a + self.b

def create():
    model = Net()
    for name in os.environ["NAME_ORDER"]:
        setattr(model, name, nn.Parameter(torch.tensor(float(ord(name)))))
    return model, nn.L1Loss(), [(torch.tensor(2.0), torch.tensor(0.0))]
"""
    monkeypatch.setenv("NAME_ORDER", "ab")
    spec = prepare_source(tmp_path, source)
    monkeypatch.setenv("NAME_ORDER", "ba")
    assert compute_mean_loss(load_task(spec)) == pytest.approx(2 * 97 + 98)
