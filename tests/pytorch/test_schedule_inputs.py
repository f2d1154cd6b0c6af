"""A schedule is recorded without passes or optimizer steps, so it may not depend on them."""

import pytest
from torch_jobs import prepare_job

from gradcode.errors import InputError

FACTORY = """
import torch
from gradcode.torch import Training

class Model(torch.nn.Linear):
    def forward(self, inputs):
        self.step += 1
        return super().forward(inputs)

def create_model():
    model = Model(1, 1)
    model.register_buffer("step", torch.tensor(0))
    model.register_buffer("warmup_steps", torch.tensor(20))
    optimizer = torch.optim.Adam(model.parameters())
    scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: min(1, {}))
    dataset = torch.utils.data.TensorDataset(torch.randn(50, 1), torch.randn(50, 1))
    return Training(model, torch.nn.MSELoss(), dataset, scheduler=scheduler)
"""


def prepare_schedule(directory, factor):
    (file := directory / "model.py").write_text(FACTORY.format(factor))
    return prepare_job(directory, "create_model", file=file)


@pytest.mark.parametrize(
    "factor",
    ["(int(model.step) + 1) / 20", "optimizer.state.get(model.bias, {}).get('step', 1) / 20"],
)
def test_scheduler_that_reads_changing_state_is_refused(tmp_path, factor):
    with pytest.raises(InputError, match="from the scheduler's own step"):
        prepare_schedule(tmp_path, factor)


@pytest.mark.parametrize(
    "statement",
    [
        "model.warmup_steps.fill_(step)",
        "setattr(model, 'warmup_steps', torch.tensor(step))",
        "model.bias.data.mul_(0.5)",
    ],
)
def test_scheduler_that_changes_a_tensor_is_refused(tmp_path, statement):
    with pytest.raises(InputError, match=r"the scheduler changes (warmup_steps|bias)"):
        prepare_schedule(tmp_path, f"[{statement}, 1][1]")


def test_scheduler_may_read_a_constant_buffer(tmp_path):
    spec = prepare_schedule(tmp_path, "(step + 1) / int(model.warmup_steps)")
    assert spec.inputs.regions[0].optimizer.rate_schedule == ((1, 0.05), (20, 1))
