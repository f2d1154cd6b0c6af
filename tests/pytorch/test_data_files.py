"""Which files beside a model's code reach the nodes, and the errors for those that do not."""

import fcntl
import json
import os
import shutil
import sys
import tempfile
from functools import partial
from math import inf

import pytest
from pytorch.test_user_code import compute_mean_loss, write_files
from torch_jobs import load_task, prepare_job, write_history

from gradcode.errors import GradcodeError, InputError
from gradcode.tasks.forecast_predict import predict_table
from gradcode.tasks.pytorch import files as pytorch_files
from gradcode.tasks.pytorch.inputs import load_torch_model
from gradcode.tasks.registry import prepare_inputs

FACTORY = """
import importlib.resources, json, os, pkgutil, torch
from importlib.resources import files
from pathlib import Path
import team

HERE = Path(__file__).resolve().parent

class Net(torch.nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs) * 0 + {scale}

def create():
    model = Net(1, 1)
    model.scale = float({expression})
    return model, torch.nn.L1Loss(), [(torch.ones(1), torch.zeros(1))]
"""
UNREAD_FILES = {"team/__init__.py": "", "notes.txt": "", ".env": "A=1", "team/best.pt": ""}


@pytest.fixture(autouse=True)
def temporary_directory(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))


def prepare_reader(directory, expression, data_files, scale="self.scale", **options):
    source = FACTORY.format(expression=expression, scale=scale)
    write_files(directory / "source", UNREAD_FILES | data_files | {"model.py": source})
    return prepare_job(directory, "create", file=directory / "source/model.py", **options)


def list_shipped_data_files(directory, spec):
    """Also check that a node without the original files computes with the value 3."""
    shutil.rmtree(directory / "source")
    shutil.rmtree(directory / f"gradcode-models-{os.getuid()}")
    task = load_task(spec)
    assert compute_mean_loss(task) == pytest.approx(3)
    task.export(task.create_weights(), directory / "model")
    paths = json.loads((directory / "model/torch_model.json").read_text())["module_files"]
    assert all((directory / "model" / path).is_file() for path in paths)
    return sorted(path for path in paths if not path.endswith(".py"))


@pytest.mark.parametrize(
    ("expression", "path", "text"),
    [
        ("json.load(open(HERE / 'config.json'))['password']", "config.json", '{"password": 3}'),
        ("open(os.path.dirname(team.__file__) + '/../a/b.yaml').read()", "a/b.yaml", "3"),
        ("files('team').joinpath('tokens.txt').read_text()", "team/tokens.txt", "3"),
        ("(importlib.resources.files(team) / 'tokenizer.json').read_text()",
         "team/tokenizer.json", "3"),
        ("pkgutil.get_data('team', 'vocab.txt')", "team/vocab.txt", "3"),
        ("next(Path(team.__path__[0]).glob('*.toml')).read_text()", "team/a.toml", "3"),
    ],
)  # fmt: skip
def test_only_the_listed_file_is_shipped(tmp_path, expression, path, text):
    spec = prepare_reader(tmp_path, expression, {path: text}, files=[path])
    assert list_shipped_data_files(tmp_path, spec) == [path]


@pytest.mark.parametrize("path", [".env", "aws/credentials.json", "config.yaml", "weights.pt"])
def test_other_file_is_named_and_shipped_only_on_request(tmp_path, path):
    arguments = tmp_path, f"(HERE / {path!r}).read_text()[0]", {path: "3\ntoken: hf_abc"}
    with pytest.raises(InputError, match=f"{path} is not shipped.*\n.*model.files"):
        prepare_reader(*arguments)
    assert list_shipped_data_files(tmp_path, prepare_reader(*arguments, files=[path])) == [path]


def test_no_blob_has_the_content_of_an_opened_file_that_is_not_listed(tmp_path):
    expression = "[[path.read_text() for path in HERE.glob('config.yaml')], 3][1]"
    spec = prepare_reader(tmp_path, expression, {"config.yaml": "wandb_key: 0123abcd"})
    blobs = [path.read_bytes() for path in (tmp_path / "blobs").iterdir()]
    assert blobs
    assert not any(b"0123abcd" in blob for blob in blobs)
    assert list_shipped_data_files(tmp_path, spec) == []


def test_missing_file_that_the_code_tolerates_is_refused_if_it_changes_the_model(tmp_path):
    expression = "(HERE / 'a.csv').read_text() if (HERE / 'a.csv').exists() else 1"
    with pytest.raises(InputError, match=r"a\.csv is not shipped"):
        prepare_reader(tmp_path, expression, {"a.csv": "3"})


CORRECTING_FACTORY = """
import pathlib, torch

def create():
    targets = torch.ones(20_000, 1)
    for path in pathlib.Path(__file__).parent.glob("corrections/*"):
        targets[{index}] = 2
    dataset = torch.utils.data.TensorDataset(targets, targets)
    return torch.nn.Linear(1, 1), torch.nn.L1Loss(), dataset
"""


@pytest.mark.parametrize(
    ("index", "scan_timeout"),
    [("int(path.read_text())", inf), ("int(path.read_text())", 0), ("path.stat().st_size", inf)],
)
def test_missing_file_that_changes_one_sample_is_refused(
    tmp_path, monkeypatch, index, scan_timeout
):
    prepare = partial(prepare_inputs, scan_timeout=scan_timeout)
    monkeypatch.setattr("torch_jobs.prepare_inputs", prepare)
    files = {"model.py": CORRECTING_FACTORY.format(index=index), "corrections/a": "1"}
    write_files(tmp_path / "source", files)
    with pytest.raises(InputError, match=r"(?s)different samples.*model\.files"):
        prepare_job(tmp_path, "create", file=tmp_path / "source/model.py")
    prepare_job(tmp_path, "create", file=tmp_path / "source/model.py", files=["corrections"])


def test_missing_file_that_changes_an_array_of_the_model_is_refused(tmp_path):
    expression = "setattr(model, 'rates', [len(p.read_text()) for p in HERE.glob('*.csv')]) or 3"
    with pytest.raises(InputError, match=r"different arrays\na\.csv is not shipped"):
        prepare_reader(tmp_path, expression, {"a.csv": "3"})


def test_dataset_of_many_text_files_is_shipped_only_on_request(tmp_path):
    paths = [f"rows/{index:02}.txt" for index in range(17)]
    expression = "max(path.read_text() for path in HERE.glob('rows/[0-9]*'))"
    arguments = tmp_path, expression, dict.fromkeys([*paths, "rows/.token"], "3")
    with pytest.raises(InputError, match=r"rows/04.txt is not shipped.*\n12 more"):
        prepare_reader(*arguments)
    for pattern in ("rows", "*/[0-9]*.txt"):
        spec = prepare_reader(*arguments, files=[pattern])
        assert list_shipped_data_files(tmp_path, spec) == paths


def test_file_that_only_a_pass_reads_must_be_listed(tmp_path):
    arguments = tmp_path, "0", {"a.txt": "3"}, "float((HERE / 'a.txt').read_text())"
    with pytest.raises(InputError, match=r"FileNotFoundError.*a\.txt'\n.*model\.files"):
        prepare_reader(*arguments)
    spec = prepare_reader(*arguments, files=["a.txt"])
    assert list_shipped_data_files(tmp_path, spec) == ["a.txt"]


def test_module_from_an_extended_import_path_must_be_listed(tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "path", sys.path.copy())
    expression = "os.sys.path.insert(0, str(HERE / 'lib')) or __import__('lane_scale').SCALE"
    arguments = tmp_path, expression, {"lib/lane_scale.py": "SCALE = 3"}
    with pytest.raises(InputError, match=r"No module named 'lane_scale'\n.*model\.files"):
        prepare_reader(*arguments)
    prepare_reader(*arguments, files=["lib"])
    assert "gradcode-models-" in sys.modules.pop("lane_scale").__file__


@pytest.mark.parametrize(
    ("pattern", "reason"),
    [
        ("absent*", "matches no file"),
        ("", "matches no file"),
        ("../*", "is outside"),
        ("large.bin", "and the limit is"),
        ("model.safetensors", "an export has a file of that name"),
    ],
)
def test_bad_pattern_is_refused(tmp_path, monkeypatch, pattern, reason):
    monkeypatch.setattr(pytorch_files, "MAX_LISTED_BYTES", 3)
    with pytest.raises(InputError, match=reason):
        prepare_reader(
            tmp_path, "3", {"large.bin": "1234", "model.safetensors": ""}, files=[pattern]
        )


def test_path_in_the_working_directory_is_named_and_not_shipped(tmp_path, monkeypatch, caplog):
    write_files(tmp_path, {"a.txt": "3"})
    monkeypatch.chdir(tmp_path)
    spec = prepare_reader(tmp_path, "open('a.txt').read()", {"a.txt": "4"})
    assert "opens a.txt relative to the working directory" in caplog.text
    assert list_shipped_data_files(tmp_path, spec) == []


def test_changed_copy_is_restored_and_a_shared_directory_is_refused(tmp_path):
    spec = prepare_reader(tmp_path, "(HERE / 'a.txt').read_text()", {"a.txt": "3"}, files=["a.txt"])
    (copy,) = tmp_path.glob("gradcode-models-*/*/a.txt")
    copy.write_text("4")
    assert compute_mean_loss(load_task(spec)) == pytest.approx(3)
    copy.parents[1].chmod(0o777)
    with pytest.raises(GradcodeError, match="not a private directory"):
        load_task(spec)


def test_code_does_not_see_a_file_that_an_earlier_job_wrote_beside_it(tmp_path):
    spec = prepare_reader(tmp_path, "3 + (HERE / 'cache.pt').exists()", {})
    (copy,) = tmp_path.glob("gradcode-models-*/*/model.py")
    copy.with_name("cache.pt").touch()
    assert compute_mean_loss(load_task(spec)) == pytest.approx(3)


def test_only_copies_without_a_live_process_are_deleted(tmp_path):
    spec = prepare_reader(tmp_path, "3", {})
    (parent,) = tmp_path.glob("gradcode-models-*")
    write_files(parent, {"live/model.py": "", "killed/model.py": ""})
    fcntl.flock(descriptor := os.open(parent / "live", os.O_RDONLY), fcntl.LOCK_EX)
    load_task(spec)
    os.close(descriptor)
    assert (parent / "live/model.py").exists() and not (parent / "killed").exists()


def test_process_that_is_paused_while_it_copies_files_blocks_no_other(tmp_path, monkeypatch):
    """The second load runs inside the first one's deletion of an ended process's copy."""
    spec = prepare_reader(tmp_path, "3", {})
    (parent,) = tmp_path.glob("gradcode-models-*")
    write_files(parent, {"killed/model.py": ""})
    lock_file, remove_tree, losses = fcntl.flock, shutil.rmtree, []

    def load_and_remove(path, **options):
        if path.name == "killed":
            losses.append(compute_mean_loss(load_task(spec)))
        remove_tree(path, **options)

    # A wait for the lock raises, instead of blocking the test.
    monkeypatch.setattr(fcntl, "flock", lambda file, flags: lock_file(file, flags | fcntl.LOCK_NB))
    monkeypatch.setattr(shutil, "rmtree", load_and_remove)
    losses.append(compute_mean_loss(load_task(spec)))
    assert losses == pytest.approx([3, 3])


def test_export_predicts_with_its_data_files(tmp_path):
    source = """
import pathlib, torch
from gradcode.torch import mask_loss

def create(history):
    length = int(pathlib.Path(__file__).with_name("length.txt").read_text())
    loss = mask_loss(torch.nn.L1Loss(reduction="none"))
    return torch.nn.Linear(length, 14), loss, history.create_windows(length)
"""
    write_files(tmp_path / "source", {"model.py": source, "length.txt": "28"})
    data = write_history(tmp_path / "history.csv", ["a"])
    options = {"file": tmp_path / "source/model.py", "files": ["length.txt"], "data": data}
    task = load_task(prepare_job(tmp_path, "create", **options))
    task.export(task.create_weights(), tmp_path / "export")
    shutil.rmtree(tmp_path / "source")
    shutil.rmtree(tmp_path / f"gradcode-models-{os.getuid()}")
    predict_table(load_torch_model(str(tmp_path / "export")), data["path"], tmp_path / "out.csv")
    assert len((tmp_path / "out.csv").read_text().splitlines()) == 15
