"""A float buffer that counts steps stays exact after the warm starts of many jobs."""

import torch
from safetensors.torch import load_file, save_file
from torch_jobs import prepare_job, train_job

FACTORY = """
import torch

class Model(torch.nn.Linear):
    def forward(self, inputs):
        self.step += self.training
        if self.training and self.step % 5 == 0:
            self.target_bias.copy_(self.bias.detach())
        return super().forward(inputs)

def create_model():
    (model := Model(2, 1)).register_buffer("step", torch.zeros(()))
    model.register_buffer("target_bias", torch.zeros(1))
    dataset = torch.utils.data.TensorDataset(torch.randn(99, 2), torch.randn(99, 1))
    return model, torch.nn.MSELoss(), dataset
"""


def test_large_float_counter_of_a_warm_start_stays_exact(tmp_path):
    (file := tmp_path / "model.py").write_text(FACTORY)
    tensors = {"weight": torch.ones(1, 2), "bias": torch.ones(1), "target_bias": torch.ones(1)}
    save_file(tensors | {"step": torch.tensor(70_000.0)}, path := tmp_path / "old.safetensors")
    training = {"batch_size": 64, "steps": 7}
    spec = prepare_job(tmp_path, "create_model", warm_start=path, file=file, training=training)
    train_job(spec, tmp_path / "export")
    assert load_file(tmp_path / "export/model.safetensors")["step"] == 70_007
