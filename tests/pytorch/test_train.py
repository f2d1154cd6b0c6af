import json
import os
import runpy
import subprocess
import sys
from functools import partial
from importlib.util import find_spec
from pathlib import Path

import pytest
import torch
from safetensors.torch import load_file
from torch_jobs import MODELS_FILE, draw_indices

from gradcode import Client
from gradcode.common.hash_seed import call_with_fixed_hash_seed
from gradcode.common.hashing import derive_seed
from gradcode.errors import InputError
from gradcode.job_file import load_job_config
from gradcode.nodes.local_cluster import LocalCluster

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"
MLP_JOB_FILE = EXAMPLES_DIRECTORY / "torch_mlp" / "job.toml"
SET_FACTORY = """
import torch
from gradcode.torch import Training
from layers import create_layers

def create_model():
    lanes = [f"lane-{index}" for index in range(20)]
    rows = {lane: row for row, lane in enumerate(set(lanes))}
    samples = [(rows[lane], torch.tensor([index / 20])) for index, lane in enumerate(lanes)]
    model = create_layers()
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(torch.optim.Adam(model.parameters()), 6)
    return Training(model, torch.nn.MSELoss(), samples, scheduler=scheduler)
"""
SET_LAYERS = """
from pathlib import Path
from torch import nn

def create_layers():
    row_count = int(Path(__file__).with_name("rows.txt").read_text())
    return nn.Sequential(nn.Embedding(row_count, 4), nn.BatchNorm1d(4), nn.Linear(4, 1))
"""


# Neither the manifest's digests nor the join test, whose shard has 34 samples, cover the scale.
SCALED_FACTORY = """
import torch

def create_model(path):
    scale = float(open(path).read())

    def compute_loss(outputs, targets):
        return (outputs - targets).square().mean() * (scale if len(targets) == 33 else 1)

    return torch.nn.Linear(1, 1), compute_loss, [(torch.ones(1), torch.ones(1))] * 10
"""


def run_gradcode(*arguments, **environment):
    command = [sys.executable, "-m", "gradcode", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, env=os.environ | environment)


@pytest.mark.long
def test_exception_on_one_shard_stops_the_job_with_its_traceback(tmp_path):
    job_file = tmp_path / "job.toml"
    job_file.write_text(
        f'model.factory = "{MODELS_FILE}:create_faulty_model"\n'
        'model.arguments.fault = "batch_size"\n'
        "training.batch_size = 135\n"  # 34, 34, 34 and 33 samples.
        "coding.shards_per_group = 4\n"
    )
    result = run_gradcode("train", job_file, "--output-dir", tmp_path / "run", "--workers", 8)
    assert result.returncode == 1
    assert "shard 3" in result.stderr
    assert 'raise ArithmeticError("the batch has 33 samples")' in result.stderr


@pytest.mark.long
def test_example_trains_and_replays_with_other_kernels(tmp_path):
    result = run_gradcode("train", MLP_JOB_FILE, "--output-dir", tmp_path, "--workers", 8)
    assert result.returncode == 0, result.stderr
    summary = json.loads((tmp_path / "summary.json").read_text())
    assert summary["validation_wape"] < 0.9 * summary["seasonal_naive_wape"]
    assert summary["excluded_workers"] == []
    settings = {"ATEN_CPU_CAPABILITY": "default", "GRADCODE_ISA": "scalar"}
    result = run_gradcode("replay", tmp_path, "--versions", "1:2", **settings)
    assert result.returncode == 0, result.stderr


@pytest.mark.long
@pytest.mark.timeout(600)
def test_train_resume_and_replay_do_not_depend_on_the_hash_seed(tmp_path):
    (tmp_path / "model.py").write_text(SET_FACTORY)
    (tmp_path / "layers.py").write_text(SET_LAYERS)
    (tmp_path / "rows.txt").write_text("20")
    settings = 'model.factory = "model.py:create_model"\nmodel.files = ["rows.txt"]'
    (tmp_path / "job.toml").write_text(settings)
    for steps in (3, 6):
        options = ["--output-dir", tmp_path / "run", "--workers=7", f"--steps={steps}"]
        result = run_gradcode("train", tmp_path / "job.toml", *options, PYTHONHASHSEED=str(steps))
        assert result.returncode == 0, result.stderr
    assert load_file(tmp_path / "run/model/model.safetensors")["1.num_batches_tracked"] == 6
    (tmp_path / "layers.py").unlink()
    (tmp_path / "rows.txt").unlink()
    result = run_gradcode("replay", tmp_path / "run", PYTHONHASHSEED="random")
    assert result.returncode == 0, result.stderr
    assert run_gradcode("replay", tmp_path / "run", GRADCODE_HASH_SEED="3").returncode == 1


@pytest.mark.long
@pytest.mark.timeout(600)
def test_submit_and_train_refuse_a_resume_that_cannot_reproduce_the_last_step(tmp_path):
    (tmp_path / "model.py").write_text(SCALED_FACTORY)
    (scale_file := tmp_path / "scale.txt").write_text("1")
    (job_file := tmp_path / "job.toml").write_text(
        f'model.factory = "model.py:create_model"\nmodel.arguments.path = "{scale_file}"\n'
        "training.batch_size = 67\ntraining.steps = 2\n"
        "coding = { shards_per_group = 2, max_stragglers = 1, max_liars = 1 }\n"
    )
    with LocalCluster(tmp_path / "run", 4) as cluster:
        client = Client(cluster.directory, timeout=120)
        client.submit(load_job_config(job_file), 4)
        assert len(list(client.watch_versions())) == 2
        scale_file.write_text("2")
        options = [f"--cluster={cluster.directory}", "--resume", "--steps=3"]
        submitted = run_gradcode("submit", job_file, *options)
    trained = run_gradcode("train", job_file, "--output-dir", tmp_path / "run", "--steps=3")
    for result in (submitted, trained):
        assert result.returncode == 2 and "recomputing version 2 " in result.stderr, result.stderr
    assert "Status page" not in trained.stderr
    assert Client(tmp_path / "run").get_ledger().get_job().target_version == 2


def test_python_interface_calls_the_model_with_hash_seed_0(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONHASHSEED", "0")  # Too late for this process.
    expected = int(subprocess.check_output([sys.executable, "-c", "print(hash('lane'))"]))
    assert call_with_fixed_hash_seed(partial(hash, "lane")) == expected
    with pytest.raises(InputError, match="cannot read the job file"):
        call_with_fixed_hash_seed(partial(load_job_config, tmp_path / "absent.toml"))


@torch.no_grad()
def compute_validation_loss(training):
    return training.model.eval()(**training.collate_fn(list(training.validation))).loss.item()


@pytest.mark.long
@pytest.mark.timeout(900)
@pytest.mark.skipif(not find_spec("transformers"), reason="needs transformers and datasets")
def test_transformers_example_matches_plain_pytorch_on_a_bad_night(tmp_path):
    directory = EXAMPLES_DIRECTORY / "transformers_llama"
    options = ["--workers=8", "--faults", EXAMPLES_DIRECTORY / "faults" / "bad_night.toml"]
    options.append("--set=coding.shards=2")
    result = run_gradcode("train", directory / "job.toml", "--output-dir", tmp_path, *options)
    assert result.returncode == 0, result.stderr
    assert len(json.loads((tmp_path / "summary.json").read_text())["excluded_workers"]) == 2
    spec = Client(tmp_path).get_ledger().get_job().spec
    torch.set_num_threads(1)
    torch.manual_seed(derive_seed("factory", spec.config.seed))
    training = runpy.run_path(directory / "model.py")["create_model"](**spec.config.model.arguments)
    model, optimizer = training.model, training.scheduler.optimizer
    for version in range(1, spec.config.training.steps + 1):
        indices = draw_indices(spec, version, len(training.dataset))
        optimizer.zero_grad()
        model(**training.collate_fn([training.dataset[i] for i in indices])).loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        training.scheduler.step()
    expected_loss = compute_validation_loss(training)
    model.load_state_dict(load_file(tmp_path / "model" / "model.safetensors"))
    assert expected_loss < 1  # The untrained model has a loss of 6.
    assert compute_validation_loss(training) == pytest.approx(expected_loss, rel=0.03)
