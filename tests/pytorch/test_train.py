import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
from torch_jobs import MODELS_FILE

MLP_JOB_FILE = Path(__file__).parents[2] / "examples" / "torch_mlp" / "job.toml"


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
