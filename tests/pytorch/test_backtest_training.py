import msgspec
import pytest

from gradcode.backtest.training import train_in_process
from gradcode.schema.config import JobConfig
from gradcode.torch import read_state_dict

FACTORY = """
import torch
from gradcode.torch import Training

def create_model():
    model = torch.nn.Linear(1, 1, bias=False).requires_grad_(False)
    model.weight.zero_().requires_grad_()
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    scheduler = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.25, patience=0)
    training, validation = ([(torch.ones(1), torch.tensor([sign]))] * 8 for sign in (-1.0, 1.0))
    return Training(model, lambda x, y: (x * y).mean(), training, validation, scheduler=scheduler)
"""


def test_backtest_reduces_the_rate_as_a_cluster_does(tmp_path):
    """Each step adds its rate to the weight, so the validation at version 8 is worse."""
    (tmp_path / "model.py").write_text(FACTORY)
    document = {
        "model": {"factory": f"{tmp_path}/model.py:create_model"},
        "training": {"batch_size": 64, "steps": 15, "validation_interval": 4},
    }
    train_in_process(msgspec.convert(document, JobConfig), 7, tmp_path)
    expected = 11 + 4 * 0.25  # A reduction applies from the fourth step after its validation.
    assert read_state_dict(tmp_path / "model")["weight"].item() == pytest.approx(expected, abs=0.2)
