"""A read of a dataset that blocks while a job is prepared."""

import pytest

from gradcode.errors import GradcodeError
from gradcode.job_file import load_job_config
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.pytorch.manifest import read_manifest
from gradcode.tasks.registry import prepare_inputs

FACTORY = """
import threading, torch

class BlockingDataset(torch.utils.data.Dataset):
    def __init__(self, first_index):
        self.first_index, self.inputs = first_index, torch.randn(20_000, 2)

    def __len__(self):
        return len(self.inputs)

    def __getitem__(self, index):
        while index >= self.first_index:
            try:
                threading.Event().wait()
            except Exception:
                pass
        return self.inputs[index], self.inputs[index]

def create_model(first_index):
    return torch.nn.Linear(2, 2), torch.nn.MSELoss(), BlockingDataset(first_index)
"""


def prepare_job(directory, first_blocked_index):
    (directory / "model.py").write_text(FACTORY)
    settings = [f"model.factory={directory}/model.py:create_model", "training.batch_size=8"]
    settings.append(f"model.arguments={{first_index={first_blocked_index}}}")
    return prepare_inputs(load_job_config(None, settings), directory / "inputs")


def test_blocked_read_cancels_only_the_scan(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr("gradcode.tasks.pytorch.dataset_digest.READ_TIMEOUT_SECONDS", 1.0)
    monkeypatch.setattr("gradcode.tasks.pytorch.dataset_digest.MIN_SCAN_FRACTION", 100)
    inputs = prepare_job(tmp_path, 19_999)
    manifest = read_manifest(inputs, open_input_reader(inputs))
    assert manifest.sample_digest and not manifest.scan_digest
    assert "sample 19999 of the dataset has not returned" in caplog.text


def test_blocked_read_of_the_trial_fails_and_names_the_sample(tmp_path, monkeypatch):
    monkeypatch.setattr("gradcode.tasks.registry.TRIAL_READ_TIMEOUT_SECONDS", 0.1)
    with pytest.raises(GradcodeError, match=r"sample \d+ of the dataset has not returned in 0.1 s"):
        prepare_job(tmp_path, 0)
