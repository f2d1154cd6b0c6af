"""A loss with rare masks or weights has plain PyTorch's gradient in every step, or ends the job."""

import numpy as np
import pytest
import torch
from pytorch.test_batch_gradient import SGD, create_reference
from pytorch.test_loss_divisor import advance_stored_step, flatten_tensors
from pytorch.test_user_code import write_files
from torch_jobs import compute_batch_gradient, draw_indices, load_task, prepare_job

from gradcode.errors import InputError
from gradcode.tasks.pytorch.rare_samples import RareSampleFinder
from gradcode.training import chain
from gradcode.training.numerics import Numerics

SOURCE = """
import torch
from torch import nn
from torch.utils.data import TensorDataset

class Model(nn.Module):
    def __init__(self, expression):
        super().__init__()
        self.body, self.head = nn.Linear(4, 3), nn.Parameter(torch.full((1,), 0.5))
        self.register_buffer("step", torch.zeros((), dtype=torch.long))
        self.expression = expression
        if "metric" in expression:
            import torchmetrics
            self.metric = torchmetrics.MeanSquaredError()

    def forward(self, inputs, y, mask):
        x, is_late = self.body(inputs), bool(self.step >= 2)
        self.step += 1
        names = {"x": x, "y": y, "mask": mask, "is_late": is_late, "model": self, "torch": torch}
        names |= {"F": nn.functional, "weight": self.body.weight, "count": mask.sum()}
        names |= {"errors": (x - y).square().sum(1), "delays": (self.head - y[:, 0]).square()}
        names |= {"labels": torch.where(mask, y.argmax(1), -100), "w": 1 + 5000.0 * mask}
        return eval(self.expression, names)

def create_model(expression, period):
    mask = torch.randperm(10_000) % period == 0
    dataset = TensorDataset(torch.randn(10_000, 4), 3 * torch.rand(10_000, 3), mask)
    return Model(expression), None, dataset
"""
STEP_COUNT = 12
TOTAL, DELAY_TOTAL = "(errors * mask).sum()", "(delays * mask).sum()"
MASKED_MEAN, PENALTY = f"{TOTAL} / count.clamp(min=1)", "0.1 * weight.square().sum()"
DICE = "(1 - 2 * (x * y).sum() / (x.square() + y).sum())"
# Those that docs/pytorch.md calls exact.
EXACT_LOSSES = [
    "errors.mean()",
    "(errors * w).mean()",
    "errors.mean() + (delays * mask).mean()",
    "errors.mean() + (delays.mean() if is_late else 0)",
    "errors.mean() + (weight.square().mean() if is_late else 0)",
    "errors.mean() + (model.head.abs().mean() if is_late else 0)",
    f"errors.mean() + {DELAY_TOTAL} / len(x)",
    f"errors.mean() + {DELAY_TOTAL} * (1 / len(x))",
    "(errors * w).sum() / w.sum()",
    f"(errors * w).sum() / w.sum() + {PENALTY}",
    "(errors * ~mask).sum() / (~mask).sum()",
    MASKED_MEAN,
    f"{MASKED_MEAN} + {PENALTY}",
    f"{MASKED_MEAN} + weight.abs().mean()",
    f"{MASKED_MEAN} + ({PENALTY} if is_late else 0)",
    f"{MASKED_MEAN} + (weight.square().mean() if is_late else 0)",
    f"{MASKED_MEAN} + {DELAY_TOTAL} / count.clamp(min=1)",
    f"({TOTAL} + {DELAY_TOTAL}) / count.clamp(min=1) + {PENALTY}",
    f"{TOTAL} / count.clamp(min=8) + {PENALTY}",
    f"{TOTAL} / torch.maximum(count.float(), torch.tensor(3.0)) + weight.norm() / 2",
    f"{TOTAL} / (count + 1e-8) + {PENALTY}",
    f"{TOTAL} / count.float().clamp(min=1e-8) + {PENALTY}",
    f"{TOTAL} / count",
    f"errors[mask].mean() + {PENALTY}",
    "errors[mask].mean() if mask.any() else torch.tensor(0.0)",
    f"(errors[mask].mean() if mask.any() else 0) + {PENALTY}",
    "errors[mask].mean() if mask.any() else 0 * x.sum()",
    f"(errors[mask].sum() / count if count else errors[mask].sum()) + {PENALTY}",
    "F.cross_entropy(x, labels)",
    f"F.cross_entropy(x, labels) + {PENALTY}",
    f"F.cross_entropy(x, labels, torch.tensor([1.0, 0.3, 7.0])) + {PENALTY}",
    "F.cross_entropy(x, 2 * mask.long(), torch.tensor([1.0, 1.0, 5000.0]))",
    "F.binary_cross_entropy_with_logits(x[:, 0], mask.float(), pos_weight=torch.tensor(5000.0))",
]
# The structure of each shard shows these, so no wrong step is computed.
SEVERAL_COUNT_LOSSES = [
    f"errors.mean() + {DELAY_TOTAL} / count.clamp(min=1)",
    f"errors.mean() + 1e-3 * {MASKED_MEAN}",
    "errors.mean() + (delays[mask].mean() if mask.any() else 0)",
    "errors.mean() + ((model.head - y[mask, 0]).abs().mean() if mask.any() else 0)",
    "errors.mean() + (delays[mask].mean() if mask.any() and is_late else 0)",
    "errors.mean() + F.cross_entropy(x, labels)",
    "errors[~mask].mean() + delays.mean()",
    f"errors.mean() + {DELAY_TOTAL}",
    f"errors.mean() + {DELAY_TOTAL} * (1 / count.clamp(min=1))",
    "errors.mean() + (delays.mean() if mask.any() else 0)",
    f"errors.mean() + ({DICE} if is_late else 0)",
    f"{MASKED_MEAN} + ({DICE} if is_late else 0)",
    "errors.mean().sqrt() if is_late else errors.mean()",
    "errors.sum() if is_late else errors.mean()",
    f"({MASKED_MEAN} + 1e-6).sqrt()",
    TOTAL,
    f"{TOTAL} + {PENALTY}",
    f"{TOTAL} / max(count, 1)",
    f"{TOTAL} / max(count.item(), 1) + {PENALTY}",
    f"{TOTAL} / max(count, 8)",
    f"{TOTAL} / (count + 1)",
]
# Only a comparison of gradients on a batch with a rare sample shows these.
NORMALIZED_LOSSES = [
    "(errors * w / w.mean()).mean()",
    "errors.mean() + 1e-3 * (delays * w / w.max()).mean()",
    "F.binary_cross_entropy_with_logits("
    "x[:, 0], mask.float(), pos_weight=(~mask).sum() / count.clamp(min=1))",
]

# The period of the mask, and whether the trial gets the rare samples of a scan.
CASES = [(5000, False), pytest.param(5000, True, marks=pytest.mark.long)]


def prepare_loss(directory, expression, period, training=None):
    """Return a job with batches of 4,096 samples."""
    write_files(directory, {"model.py": SOURCE})
    return prepare_job(
        directory,
        "create_model",
        {"expression": expression, "period": period},
        file=directory / "model.py",
        training={"batch_size": 4096, "steps": STEP_COUNT} | (training or {}),
        coding={"shards_per_group": 4},
    )


def hide_rare_samples(monkeypatch):
    """The trial of a stream, of Parquet files or of a slow dataset has no scan of all samples."""
    monkeypatch.setattr(RareSampleFinder, "list_indices", lambda _: [])


def iterate_steps(spec):
    """Yield the job's gradient, plain PyTorch's, and the number of masked samples."""
    task, (model, _, dataset) = load_task(spec), create_reference(spec)
    for version in range(1, spec.config.training.steps + 1):
        model.zero_grad()
        batch = dataset[draw_indices(spec, version, len(dataset))]
        if (loss := model(*batch)).requires_grad:
            loss.backward()
        gradients = [x.grad if x.grad is not None else 0 * x for x in model.parameters()]
        expected = np.nan_to_num(flatten_tensors(gradients))  # Of 0 / 0, without targets.
        actual = compute_batch_gradient(spec, task, version=version)[1][: len(expected)]
        yield actual, expected, int(batch[2].sum())


def assert_exact_steps(spec):
    counts = []
    for actual, expected, count in iterate_steps(spec):
        assert actual == pytest.approx(expected, rel=1e-4, abs=1e-5 * float(np.abs(expected).max()))
        counts.append(count)
    return counts


@pytest.mark.parametrize(
    ("period", "has_scan"),
    CASES,
)
@pytest.mark.parametrize("expression", EXACT_LOSSES)
def test_exact_loss_has_the_gradient_of_plain_pytorch(
    tmp_path, monkeypatch, expression, period, has_scan
):
    if not has_scan:
        hide_rare_samples(monkeypatch)
    counts = assert_exact_steps(prepare_loss(tmp_path, expression, period))
    assert max(counts) > 1 and min(counts) == 0


@pytest.mark.parametrize(
    ("period", "has_scan"),
    CASES,
)
@pytest.mark.parametrize("expression", SEVERAL_COUNT_LOSSES)
def test_loss_with_other_counts_ends_the_job_before_a_wrong_step(
    tmp_path, monkeypatch, expression, period, has_scan
):
    if not has_scan:
        hide_rare_samples(monkeypatch)
    with pytest.raises(InputError, match=r'model\.loss_reduction = "shard_mean"'):
        assert_exact_steps(prepare_loss(tmp_path, expression, period))


@pytest.mark.parametrize("period", [300, 5000])
@pytest.mark.parametrize("expression", NORMALIZED_LOSSES)
def test_weights_that_the_batch_normalizes_are_refused(tmp_path, expression, period):
    with pytest.raises(InputError, match=r'model\.loss_reduction = "shard_mean"'):
        prepare_loss(tmp_path, expression, period)


@pytest.mark.parametrize("expression", NORMALIZED_LOSSES)
def test_weights_that_the_batch_normalizes_stop_a_job_without_a_scan(
    tmp_path, monkeypatch, expression
):
    hide_rare_samples(monkeypatch)
    spec = prepare_loss(tmp_path, expression, 5000, {"steps": 64})
    with pytest.raises(InputError, match="halves of a shard"):
        list(iterate_steps(spec))


@pytest.mark.parametrize("expression", NORMALIZED_LOSSES)
@pytest.mark.parametrize("factor", ["1", "(1 + torch.rand(()))"])
def test_normalized_weights_stop_a_job_before_its_first_rare_sample(
    tmp_path, monkeypatch, expression, factor
):
    hide_rare_samples(monkeypatch)
    spec = prepare_loss(tmp_path, f"({expression}) * {factor}", 5000, {"steps": 100})
    task, dataset = load_task(spec), create_reference(spec)[2]
    versions = [x for x in range(1, 100) if dataset[draw_indices(spec, x, len(dataset))][2].any()]
    for version in [x for x in versions if not spec.is_checked_version(x)][:10]:
        with pytest.raises(InputError, match="halves of a shard"):
            compute_batch_gradient(spec, task, version=version)


def test_metric_state_that_enters_the_loss_late_stops_the_job(tmp_path):
    pytest.importorskip("torchmetrics")
    expression = "(model.metric.update(x, y) or errors.mean() * model.metric.compute())"
    expression += " if model.step == 4 else errors.mean()"
    task = load_task(spec := prepare_loss(tmp_path, expression, 1))
    with pytest.raises(InputError, match="earlier updates of a torchmetrics object"):
        compute_batch_gradient(spec, task, version=4)


def test_exact_fit_does_not_stop_the_job(tmp_path):
    """Rounding decides the signs of the errors, and differs between a shard and its halves."""
    rounding = "1e-7 * (-1) ** len(x).bit_length()"
    errors = f"model.head - 0.5 + {rounding} + 0 * x if model.step == 4 else x - y"
    task = load_task(spec := prepare_loss(tmp_path, f"({errors}).abs().mean()", 1))
    assert abs(compute_batch_gradient(spec, task, version=4)[1][0]) == pytest.approx(1)


@pytest.mark.parametrize("count", ["count.clamp(min=1)", "(count + 1e-8)", "count.clamp(min=8)"])
def test_training_with_a_penalty_and_steps_without_targets_follows_plain_pytorch(tmp_path, count):
    training = SGD | {"learning_rate": 0.02, "steps": 20}
    spec = prepare_loss(tmp_path, f"{TOTAL} / {count} + 10 * {PENALTY}", 5000, training)
    task, numerics, (model, _, dataset) = load_task(spec), Numerics(spec), create_reference(spec)
    checkpoint, initial = (
        chain.create_checkpoint(numerics, task),
        flatten_tensors(model.parameters()),
    )
    optimizer = torch.optim.SGD(model.parameters(), 0.02)
    for version in range(1, 21):
        checkpoint, loss = advance_stored_step(numerics, task, checkpoint)
        model.zero_grad()
        batch = dataset[draw_indices(spec, version, len(dataset))]
        (expected_loss := model(*batch)).backward()
        optimizer.step()
        assert batch[2].any() or loss == pytest.approx(expected_loss.item(), rel=0.05)
    expected = flatten_tensors(model.parameters())
    error = checkpoint.state.weights[: len(expected)] - expected
    assert np.linalg.norm(error) < 0.02 * np.linalg.norm(expected - initial)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it counts the other shards' targets")
def test_first_shard_with_a_penalty_runs_no_more_passes_than_its_deadline_covers(tmp_path):
    """The leader calls a worker slow whose tasks take over twice the median."""
    task = load_task(prepare_loss(tmp_path, f"{MASKED_MEAN} + {PENALTY}", 5000))
    passes, weights = [], task.create_weights()
    task._training.model.register_forward_hook(lambda *_: passes.append(1))
    versions = [version for version in range(1, STEP_COUNT) if version % 4]
    for version in versions:
        task.compute_gradient(weights, task.load_batch(version, 0), weights.copy())
    assert len(passes) <= 2 * len(versions)


def test_finder_keeps_extremes_absent_values_and_the_rarest_class():
    values, labels = torch.zeros(1000, 40), torch.arange(1000) % 2 * 2
    values[123, 7], values[345, 39], values[567, 0], labels[789] = 5, -5, torch.nan, 1
    finder = RareSampleFinder()
    for indices in torch.arange(1000).split(256):
        finder.add_batch(indices.tolist(), {"values": values[indices], "labels": labels[indices]})
    assert {123, 345, 567, 789} <= set(finder.list_indices()) <= {0, 1, 123, 345, 567, 789}
