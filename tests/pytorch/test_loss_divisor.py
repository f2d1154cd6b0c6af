"""A loss has the gradient of plain PyTorch on the whole batch, or is refused."""

import numpy as np
import pytest
import torch
from pytorch.test_batch_gradient import SGD, create_reference
from pytorch.test_user_code import write_files
from torch_jobs import compute_batch_gradient, draw_indices, load_task, prepare_job

from gradcode.errors import InputError
from gradcode.training import chain
from gradcode.training.numerics import Numerics

SOURCE = """
import torch
from torch import nn
from torch.utils.data import TensorDataset

class ExpressionModel(nn.Sequential):
    def forward(self, inputs, y, rank):
        x = super().forward(inputs)
        names = {"x": x, "y": y, "rank": rank, "errors": (x - y).square(), "mask": rank < 0.15}
        names |= {"weight": self[0].weight, "torch": torch, "F": nn.functional}
        names["labels"] = torch.where(rank[:, 0] < 0.2, y.argmax(1), -100)
        return eval(self.expression, names)

def create_model(expression, layers):
    model = ExpressionModel(nn.Linear(4, 3), *eval(layers))
    model.expression, rank = expression, torch.rand(2000, 3)
    return model, None, TensorDataset(torch.randn(2000, 4), 3 * torch.rand(2000, 3), rank)
"""
MASKED_SUM = "(errors * mask).sum()"
RMSE, DICE = "errors.mean().sqrt()", "1 - 2 * (x * y).sum() / (x.square() + y).sum()"
RANDOM_MEAN = "(errors * torch.rand_like(x)).mean()"
NOISY_LAYERS = "[nn.BatchNorm1d(3), nn.Dropout(0.3), nn.Linear(3, 3)]"


def prepare_loss(directory, expression, layers="[]", training=None, **sections):
    """Return a job with 16 shards of 4 samples."""
    write_files(directory, {"model.py": SOURCE})
    sections["training"] = {"batch_size": 64} | (training or {})
    sections["coding"] = {"shards_per_group": 16}
    arguments = {"expression": expression, "layers": layers}
    return prepare_job(
        directory, "create_model", arguments, file=directory / "model.py", **sections
    )


def flatten_tensors(tensors):
    return torch.cat([tensor.detach().flatten() for tensor in tensors]).numpy()


@pytest.mark.parametrize(
    "expression",
    [
        f"{MASKED_SUM} / mask.sum()",
        f"{MASKED_SUM} / mask.sum().item()",
        f"{MASKED_SUM} / (mask.sum() + 1e-8)",
        f"{MASKED_SUM} / mask.sum().clamp(min=1)",
        f"{MASKED_SUM} / mask.sum().clamp(min=8)",
        f"{MASKED_SUM} / mask.sum().clamp(min=1000)",
        f"{MASKED_SUM} / mask.sum().clamp_min(8).float() / 2",
        f"{MASKED_SUM} / mask.float().sum().clamp_(min=8)",
        f"{MASKED_SUM} / torch.max(mask.float().sum(), torch.tensor(8.0))",
        "errors.sum() / (y * mask).sum()",
        "(errors * mask).mean() / mask.float().mean()",
        "errors[mask].mean()",
        "errors[mask].mean() + weight.square().mean() + weight.norm() / 2",
        "errors[mask].mean() if mask.any() else 0 * x.mean()",
        "errors[mask].mean() if mask.any() else torch.tensor(0.0)",
        "F.smooth_l1_loss(x[mask], y[mask]) + x[mask].abs().mean() / 3",
        "errors.masked_fill(~mask, torch.nan).nanmean()",
        "F.cross_entropy(x, labels)",
        "F.cross_entropy(x, labels, label_smoothing=0.1)",
        "F.cross_entropy(x, labels, torch.tensor([0.0, 0.3, 7.0]), label_smoothing=0.1)",
        "torch.stack([F.cross_entropy(x * factor, labels) for factor in (1, 2)]).mean()",
        "F.cross_entropy(x, labels) * (-weight[0, 0]).exp() + weight[0, 0]",
        "errors.mean() + x[:, 0].abs().mean() / 0.07 + weight.abs().mean()",
        "errors.mean(0).sum()",
        "errors.sum() * (1 / len(x))",
        "((errors * mask).sum(1) / mask.sum(1).clamp(min=1)).mean()",
    ],
)
def test_shards_add_up_to_the_gradient_of_the_whole_batch(tmp_path, expression):
    spec = prepare_loss(tmp_path, expression)
    model, _, dataset = create_reference(spec)
    model(*dataset[draw_indices(spec, 1, len(dataset))]).backward()
    expected = flatten_tensors(item.grad for item in model.parameters())
    assert compute_batch_gradient(spec, load_task(spec))[1] == pytest.approx(expected, 1e-4, 1e-6)


@pytest.mark.parametrize(
    ("expression", "layers"),
    [
        (RMSE, "[]"),
        (DICE, "[]"),
        ("errors.sum()", "[]"),
        (f"{MASKED_SUM} / max(mask.sum(), 8)", "[]"),
        (f"{MASKED_SUM} / (mask.sum() + 1)", "[]"),
        ("(errors * rank / rank.mean()).mean()", "[]"),
        ("errors.mean() + F.cross_entropy(x, labels)", "[]"),
        ("F.cross_entropy(x @ y.T, torch.arange(len(x)))", "[]"),
        (f"errors.mean() + {DICE}", NOISY_LAYERS),
        (f"{RANDOM_MEAN}.sqrt()", "[]"),
        (f"{RANDOM_MEAN} + {DICE}", "[]"),
    ],
)
def test_loss_whose_shards_do_not_add_up_is_refused(tmp_path, expression, layers):
    with pytest.raises(InputError, match=r'model\.loss_reduction = "shard_mean"'):
        prepare_loss(tmp_path, expression, layers)


@pytest.mark.parametrize(
    ("expression", "layers"),
    [
        ("errors[mask].mean()", NOISY_LAYERS),
        ("errors[mask].mean()", "[nn.BatchNorm1d(3, track_running_stats=False)]"),
        ("(errors * torch.rand_like(x))[mask].mean() + weight.norm()", "[]"),
    ],
)
def test_noise_and_batch_statistics_do_not_hide_the_divisor(tmp_path, expression, layers):
    spec = prepare_loss(tmp_path, expression, layers)
    task = load_task(spec)
    weights = task.create_weights()
    for shard in range(spec.shard_count):
        task.compute_gradient(weights, batch := task.load_batch(1, shard), weights.copy())
        assert task.get_gradient_metadata().divisor == (batch.values[2] < 0.15).sum()


@pytest.mark.parametrize("expression", [RMSE, DICE, f"{MASKED_SUM} / mask.sum().clamp(min=1)"])
def test_declared_shard_mean_is_the_mean_of_the_shard_losses(tmp_path, expression):
    spec = prepare_loss(tmp_path, expression, loss_reduction="shard_mean")
    model, _, dataset = create_reference(spec)
    shards = torch.tensor(draw_indices(spec, 1, len(dataset))).chunk(spec.shard_count)
    expected_loss = torch.stack([model(*dataset[indices]) for indices in shards]).mean()
    expected_loss.backward()
    loss, gradient = compute_batch_gradient(spec, load_task(spec))
    assert loss == pytest.approx(expected_loss.item(), 1e-5)
    assert gradient == pytest.approx(flatten_tensors(p.grad for p in model.parameters()), 1e-4)


def advance_stored_step(numerics, task, checkpoint):
    """Return the next checkpoint, computed from the stored payload, and the step's loss."""
    payload, loss, _ = chain.compute_step(numerics, task, checkpoint)
    payload = numerics.decode_payload(numerics.encode_payload(payload))
    return chain.advance_checkpoint(numerics, checkpoint, payload), loss


@pytest.mark.parametrize("max_norm", [None, 0.5])
@pytest.mark.parametrize("weights", ["mask", "1e4 * mask", "(rank < 0.004)"])
def test_training_follows_plain_pytorch(tmp_path, weights, max_norm):
    """With the last weights, about half of the steps have no target."""
    expression = f"(errors * {weights}).sum() / ({weights}).sum().clamp(min=1)"
    training = SGD | {"learning_rate": 0.02, "max_gradient_norm": max_norm}
    spec = prepare_loss(tmp_path, expression, training=training)
    task, numerics, (model, _, dataset) = load_task(spec), Numerics(spec), create_reference(spec)
    checkpoint = chain.create_checkpoint(numerics, task)
    optimizer = torch.optim.SGD(model.parameters(), 0.02)
    for version in range(1, 21):
        checkpoint, loss = advance_stored_step(numerics, task, checkpoint)
        model.zero_grad()
        expected_loss = model(*dataset[draw_indices(spec, version, len(dataset))])
        expected_loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), max_norm or np.inf)
        optimizer.step()
        assert loss == pytest.approx(expected_loss.item(), rel=0.01, abs=1e-3)
    expected = flatten_tensors(model.parameters())
    change = np.linalg.norm(expected - task.create_weights())
    assert np.linalg.norm(checkpoint.state.weights - expected) < 0.01 * change


def test_batch_without_targets_has_a_zero_loss_and_a_zero_gradient(tmp_path):
    spec = prepare_loss(tmp_path, "F.cross_entropy(x, labels * 0 - 100)", training=SGD)
    task, numerics = load_task(spec), Numerics(spec)
    checkpoint, loss = advance_stored_step(numerics, task, chain.create_checkpoint(numerics, task))
    assert loss == 0
    assert np.array_equal(checkpoint.state.weights, task.create_weights())
