"""The modes of the submodules if the factory returns a model in evaluation mode."""

from importlib.util import find_spec

import pytest
import torch
from torch import nn

from gradcode.schema.job_rules import JOB_REVISION
from gradcode.tasks.pytorch.model import FlatModel, call_factory
from gradcode.tasks.pytorch.numerics import OperatorPolicy


def list_modes(model, statements, revision=JOB_REVISION):
    """Return the modes of the backbone's layers and of the head in a training pass."""
    model.backbone, model.head = nn.Sequential(nn.BatchNorm1d(2), nn.Dropout()), nn.Linear(2, 1)
    exec(statements, {"model": model.eval(), "nn": nn})
    result = model, getattr(model, "training_step", None), [torch.ones(2)]
    training = call_factory(lambda: result, {}, None, 0, OperatorPolicy(revision), 1)
    FlatModel(training, revision)
    return [item.training for item in (*model.backbone, model.head)]


LINEAR_PROBE = "model.requires_grad_(False); model.head.requires_grad_(True).train()"


@pytest.mark.parametrize(
    ("statements", "expected"),
    [
        (LINEAR_PROBE, [False, False, True]),
        ("model.backbone.requires_grad_(False).train()", [True, True, True]),
        ("pass", [True, True, True]),  # As from_pretrained returns it.
        ("model.head = nn.Linear(2, 3)", [True, True, True]),
    ],
)
def test_frozen_submodule_keeps_its_mode_beside_a_trained_one(statements, expected):
    assert list_modes(nn.Module(), statements) == expected


def test_job_of_revision_5_trains_every_submodule():
    assert list_modes(nn.Module(), LINEAR_PROBE, 5) == [True, True, True]


@pytest.mark.skipif(not find_spec("lightning"), reason="needs lightning")
@pytest.mark.parametrize(
    ("statements", "expected"),
    [
        (LINEAR_PROBE, [False, False, True]),
        ("model.head.train()", [False, False, True]),
        ("model.freeze(); model.head.requires_grad_(True)", [False, False, False]),
    ],
)
def test_lightning_module_keeps_all_modes(statements, expected):
    import lightning

    assert list_modes(lightning.LightningModule(), statements) == expected
