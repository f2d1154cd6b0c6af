"""Loss weights in models whose gradient for a sample differs between a shard and the batch."""

import pytest
from pytorch.test_user_code import write_files
from torch_jobs import compute_batch_gradient, load_task, prepare_job

from gradcode.errors import InputError

SOURCE = """
import numpy as np, torch
from torch import nn
from torch.utils.checkpoint import checkpoint
from gradcode.torch import Training

class Model(nn.Module):
    def __init__(self, expression, kind):
        super().__init__()
        self.layer, self.expression, self.kind = nn.Linear(3, 3), expression, kind
        if kind == "batch_statistics":
            self.register_buffer("average", torch.ones(3))

    def compute_norm(self, weights):
        return 1

    def forward(self, sequences, y, w):
        x = self.layer(sequences).mean(1)  # It includes the padding.
        if self.kind == "random":
            x = x * torch.rand_like(x) + float(np.random.rand())
        if self.kind == "batch_statistics":
            self.average = 0.9 * self.average + 0.1 * y.mean(0)
            x = x - x.mean(0)
        names = {"x": x, "y": y, "w": w, "errors": (x - y).square().sum(1), "model": self}
        names |= {"torch": torch, "F": nn.functional, "labels": y.argmax(1), "np": np}
        return eval(self.expression, names | {"checkpoint": checkpoint, "sequences": sequences})

def pad_samples(samples):
    sequences, *others = zip(*samples)
    return nn.utils.rnn.pad_sequence(sequences, batch_first=True), *map(torch.stack, others)

def create_model(expression, kind):
    lengths = torch.randint(1, 9, [300]) if kind == "padded" else [2] * 300
    weights = 1 + 9.0 * (torch.arange(300) < 60)
    samples = [(torch.randn(n, 3), torch.rand(3), w) for n, w in zip(lengths, weights)]
    return Training(Model(expression, kind), None, samples, collate_fn=pad_samples)
"""
KINDS = ["random", "padded", "batch_statistics"]


def prepare_loss(directory, expression, kind):
    write_files(directory, {"model.py": SOURCE})
    arguments = {"expression": expression, "kind": kind}
    return prepare_job(directory, "create_model", arguments, file=directory / "model.py")


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(
    "expression",
    [
        "(errors * (w / w.mean())).mean()",
        "(errors * w / w.max()).mean()",
        "(errors * w).mean() * (1 / w.mean().item())",
        "(errors * (w / w.mean())).index_put([errors.isnan()], torch.tensor(0.0)).mean()",
        "torch.maximum(z := (x - y)[:, 0] * (w / w.mean()), -0.1 * z).clamp(max=99).mean()",
        "((x - y) / y.std()).square().mean()",
        "F.cross_entropy(x, labels, 1 / (1 + labels.bincount(minlength=3)))",
    ],
)
def test_weights_that_depend_on_the_batch_are_refused(tmp_path, expression, kind):
    with pytest.raises(InputError, match="weights that are normalized by the batch"):
        prepare_loss(tmp_path, expression, kind)


@pytest.mark.parametrize(
    ("expression", "kind"),
    [
        *(("(errors * w).sum() / w.sum()", kind) for kind in KINDS),
        *(("(errors * errors.detach().sigmoid()).mean()", kind) for kind in KINDS),
        *(("F.cross_entropy(x, labels, torch.tensor([1, 2, 7.0]))", kind) for kind in KINDS),
        # The shards' errors are smaller than their batch's, as if by less padding.
        ("((0.95 - ((z := x[:, 0] + 0.2 * len(x) - 2) < 0).float()) * z).mean()", "padded"),
        ("(errors * w * torch.rand_like(w)).mean()", "random"),
        ("(errors * torch.lerp(w, w.flip(0), np.random.beta(1, 1))).mean()", "random"),
        ("(errors * int(torch.randint(1, 3, ()))).mean()", "random"),
        ("sum((x[i] - y[i]).square().mean() for i in range(len(x))) / len(x)", "padded"),
        ("checkpoint(torch.mul, errors, w, use_reentrant=False).mean()", "padded"),
        ("((x - y) / model.average).square().mean()", "batch_statistics"),
        *(("(errors * (r := torch.rand_like(w))).sum() / r.sum()", kind) for kind in KINDS),
        *(("((x - y).square() * x.detach().softmax(1)).mean()", kind) for kind in KINDS),
        ("((z := (x - x.max().detach()).exp()) / z.sum(1, True) - y).square().mean()", "padded"),
        ("(errors * (m := torch.rand_like(w) < 0.2)).sum() / m.sum().clamp(min=1)", "random"),
        ("errors[m].mean() if (m := torch.rand_like(w) < 0.2).sum() else 0 * x.sum()", "random"),
        ("sum((e * (r := torch.rand(3)) / r.sum()).mean() for e in errors) / len(x)", "padded"),
        ("(errors / sequences.shape[1]).mean()", "padded"),
        ("(errors / sequences.any(2).float().sum(1).max()).mean()", "padded"),
        ("(errors * (r := torch.arange(sequences.shape[1]) + 1.0)[-1] / r.sum()).mean()", "padded"),
    ],
)
def test_weights_of_single_samples_pass_the_trial_and_a_checked_step(tmp_path, expression, kind):
    task = load_task(spec := prepare_loss(tmp_path, expression, kind))
    assert compute_batch_gradient(spec, task, version=4)[1].any()


def test_dropout_before_the_loss_causes_no_comparison(tmp_path):
    task = load_task(spec := prepare_loss(tmp_path, "(F.dropout(x) - y).square().mean()", "plain"))
    passes = []
    task._training.model.register_forward_hook(lambda *_: passes.append(1))
    compute_batch_gradient(spec, task, version=2)
    assert len(passes) == spec.shard_count


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(
    "expression",
    [
        "(errors * ((r := w * torch.rand_like(w)) / r.mean())).mean()",
        "(errors * (r := errors.detach().sqrt()) / r.max()).mean()",
        "(errors * (r := torch.rand_like(w))).mean() * (1 / r.mean().item())",
        "(errors * (m := errors.detach() > 1) * (len(x) / m.sum().clamp(min=1))).mean()",
        "(errors * ((r := errors.detach()) - r.mean()) / r.std()).mean()",
        "(errors * (errors.detach().softmax(0) * len(x))).mean()",
        "(errors * (F.normalize(torch.rand_like(w), 1, 0) * len(x))).mean()",
        "(errors * (errors > errors.median())).mean()",
        "(errors * (errors >= errors.detach().sort().values[len(x) // 2])).mean()",
        "(errors * (errors >= errors.kthvalue(1 + len(x) // 2).values)).mean()",
        "(errors * (r := errors.sqrt()) / r.mean()).mean()",
        "((x - y).square() * (r := (x - y).detach().abs()) / r.mean(0)).mean()",
    ],
)
def test_random_weights_that_the_batch_normalizes_are_refused(tmp_path, expression, kind):
    with pytest.raises(InputError, match="weights that are normalized by the batch"):
        prepare_loss(tmp_path, expression, kind)


def test_gaussian_weights_that_the_batch_normalizes_are_refused(tmp_path):
    with pytest.raises(InputError, match="weights that are normalized by the batch"):
        prepare_loss(tmp_path, "(errors * (r := torch.randn_like(w).exp()) / r.mean()).mean()", "")


def test_random_weights_that_are_normalized_after_the_trial_stop_the_job(tmp_path):
    expression = "(errors * (r := torch.rand_like(w)) / model.compute_norm(r)).mean()"
    task = load_task(spec := prepare_loss(tmp_path, expression, "random"))
    assert compute_batch_gradient(spec, task, version=4)[1].any()
    task._training.model.compute_norm = lambda weights: weights.mean()
    with pytest.raises(InputError, match="halves of a shard"):
        compute_batch_gradient(spec, task, version=4)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="NumPy's reductions are not recorded")
def test_random_weights_that_numpy_normalizes_are_refused(tmp_path):
    expression = "(errors * torch.tensor((r := np.random.rand(len(x))) / r.mean())).mean()"
    try:
        prepare_loss(tmp_path, expression, "random")
    except InputError:
        return
    raise AssertionError("the job normalizes the weights of each shard by themselves")


def test_selection_of_samples_by_rank_is_refused(tmp_path):
    try:
        prepare_loss(tmp_path, "(x - y).square().flatten().topk(len(x)).values.mean()", "padded")
    except InputError:
        return
    raise AssertionError("the job selects the largest errors of each shard")
