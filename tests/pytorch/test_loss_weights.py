"""Loss weights in models with padding, random numbers or statistics of the batch."""

import runpy

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from pytorch.test_user_code import write_files
from torch_jobs import compute_batch_gradient, draw_indices, load_task, prepare_job

from gradcode.common.hashing import derive_seed
from gradcode.errors import InputError
from gradcode.tasks.pytorch.alignment import align_shards
from gradcode.tasks.pytorch.numerics import OperatorPolicy, compute_reproducibly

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

def create_model(expression, kind, is_declared):
    lengths = torch.randint(1, 9, [300]) if kind == "padded" else [2] * 300
    weights = 1 + 9.0 * (torch.arange(300) < 60)
    samples = [(torch.randn(n, 3), torch.rand(3), w) for n, w in zip(lengths, weights)]
    training = Training(Model(expression, kind), None, samples, collate_fn=pad_samples)
    return training._replace(count_targets=lambda x, _: x[1]) if is_declared else training
"""
KINDS = ["random", "padded"]
REFUSAL = r'do not add up.*Training\.count_targets.*model\.loss_reduction = "shard_mean"'


def prepare_loss(directory, expression, kind, count=None, source=SOURCE):
    write_files(directory, {"model.py": source})
    expression = f"{expression}, {count}" if count else expression
    arguments = {"expression": expression, "kind": kind, "is_declared": bool(count)}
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
        *(("((0.95 - ((z := F.dropout(x) - y) < 0).float()) * z).mean()", x) for x in KINDS),
        ("(errors * torch.distributions.Beta(1.0, 2.0).sample([len(x)])).mean()", "padded"),
        ("(errors * (1 + torch.randint(5, [len(x)]))).mean()", "random"),
        ("(errors * torch.bernoulli(y[:, 0])).mean()", "random"),
        ("((z := errors[y[:, 0] > 0.3]) * torch.rand_like(z)).sum() / len(x)", "plain"),
        ("(x + torch.randn_like(sequences.transpose(0, 1))[0] - y).square().mean()", "padded"),
        ("(errors * w * torch.rand_like(w)).mean()", "random"),
        ("(errors * int(torch.randint(1, 3, ()))).mean()", "random"),
        ("sum((x[i] - y[i]).square().mean() for i in range(len(x))) / len(x)", "padded"),
        ("checkpoint(torch.mul, errors, w, use_reentrant=False).mean()", "padded"),
        *(("(errors * (r := torch.rand_like(w))).sum() / r.sum()", kind) for kind in KINDS),
        *(("((x - y).square() * x.detach().softmax(1)).mean()", kind) for kind in KINDS),
        ("((z := (x - x.max().detach()).exp()) / z.sum(1, True) - y).square().mean()", "padded"),
        ("(errors * (m := torch.rand_like(w) < 0.2)).sum() / m.sum().clamp(min=1)", "random"),
        ("errors[m].mean() if (m := torch.rand_like(w) < 0.2).sum() else 0 * x.sum()", "random"),
        ("sum((e * (r := torch.rand(3)) / r.sum()).mean() for e in errors) / len(x)", "padded"),
        ("(errors / sequences.shape[1]).mean()", "padded"),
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


@pytest.mark.parametrize(
    ("is_packed", "expression"),
    [
        (False, "(F.dropout(h, 0.1) - y).square().mean()"),
        (False, "((0.9 - (y < h).float()) * (y - h)).mean()"),
        (False, "((h - y).square() * h.detach().sigmoid()).mean()"),
        (True, "(F.dropout(h, 0.1) - y).square().mean()"),
        (True, "((0.9 - (y < h).float()) * (y - h)).mean()"),
    ],
)
def test_loss_weights_after_the_dropout_of_recurrent_layers_pass(tmp_path, is_packed, expression):
    """The rows of that dropout mask are ordered by time step, not by sample."""
    layers = "self.gru = nn.GRU(3, 3, 2, batch_first=True, dropout=0.3)"
    source = SOURCE.replace("super().__init__()", f"super().__init__(); {layers}")
    lengths = "sequences.any(2).sum(1)"
    pack = f"torch.nn.utils.rnn.pack_padded_sequence(sequences, {lengths}, True, False)"
    state = f"model.gru({pack if is_packed else 'sequences'})[1][-1]"
    spec = prepare_loss(tmp_path, f"[h := {state}, {expression}][1]", "padded", source=source)
    assert compute_batch_gradient(spec, load_task(spec), version=4)[1].any()


def test_dropout_mask_that_the_batch_normalizes_is_refused(tmp_path):
    expression = "(errors * (r := 1 + F.dropout(torch.ones_like(w))) / r.mean()).mean()"
    with pytest.raises(InputError, match=REFUSAL):
        prepare_loss(tmp_path, expression, "plain")


@pytest.mark.parametrize(
    ("expression", "kind"),
    [
        ("(x - y).square().flatten().topk(len(x)).values.mean()", "padded"),
        ("errors[np.argsort(errors.tolist())[len(x) // 2 :]].sum() / len(x)", "padded"),
        ("sum(sorted(errors)[len(x) // 2 :]) / len(x)", "random"),
        ("(errors * (errors > np.median(errors.tolist()))).mean()", "padded"),
        ("errors[labels.argsort()[len(x) // 2 :]].sum() / len(x)", "padded"),
        ("model.layer(x[errors.topk(len(x) // 2).indices]).sum() / len(x)", "random"),
        *(("F.cross_entropy(x @ y.T, torch.arange(len(x)))", kind) for kind in KINDS),
        ("(errors * torch.bernoulli(y[:, 0] / y[:, 0].max())).mean()", "random"),
        ("(errors * torch.lerp(w, w.flip(0), np.random.beta(1, 1))).mean()", "random"),
        ("(errors / sequences.any(2).float().sum(1).max()).mean()", "padded"),
        ("errors.mean()", "batch_statistics"),
    ],
)
def test_loss_that_relates_samples_needs_a_declaration(tmp_path, expression, kind):
    with pytest.raises(InputError, match=REFUSAL):
        prepare_loss(tmp_path, expression, kind)
    task = load_task(spec := prepare_loss(tmp_path, expression, kind, "len(x)"))
    assert compute_batch_gradient(spec, task, version=4)[1].any()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no comparison includes it")
@pytest.mark.parametrize(
    "expression",
    [
        "errors.topk(min(len(x), 40)).values.mean()",  # A shard has 33 samples, and a batch 65.
        "errors.mean().sqrt() if np.random.rand() < 0.3 else errors.mean()",
    ],
)
def test_relation_in_a_large_batch_or_in_a_random_branch_is_refused(tmp_path, expression):
    with pytest.raises(InputError, match=REFUSAL):
        prepare_loss(tmp_path, expression, "plain")


def assert_whole_batch_gradient(spec):
    """Plain PyTorch gets the concatenation of the shards' random numbers."""
    task, draws = load_task(spec), []
    path = spec.config.model.factory.rpartition(":")[0]
    with compute_reproducibly(derive_seed("factory", spec.config.seed), OperatorPolicy()):
        reference = runpy.run_path(path)["create_model"](**spec.config.model.arguments)
    samples = [reference.dataset[index] for index in draw_indices(spec, 2, 300)]
    assert compute_batch_gradient(spec, task, version=4)[1].any()  # This step may be checked.
    with pytest.MonkeyPatch.context() as patch:
        for owner, name in [(np.random, "rand"), (torch, "randn_like")]:
            function = getattr(owner, name)
            patch.setattr(owner, name, lambda x, f=function: draws.append(f(x)) or draws[-1])
        actual = compute_batch_gradient(spec, task, version=2)[1]
        values = [np.asarray(item) for item in draws]
        patch.setattr(np.random, "rand", lambda _: np.concatenate(values))
        patch.setattr(torch, "randn_like", lambda _: torch.tensor(np.concatenate(values)))
        outputs = reference.model(*reference.collate_fn(samples))
    (outputs[0] if isinstance(outputs, tuple) else outputs).backward()
    gradients = [x.grad if x.grad is not None else 0 * x for x in reference.model.parameters()]
    expected = torch.cat([item.detach().flatten() for item in gradients])
    np.testing.assert_allclose(actual, expected, rtol=1e-4, atol=1e-6)


VMAP_ERRORS = "(z := torch.vmap(lambda a, b: (a - b).square().sum(-1))(x, y))"


@pytest.mark.parametrize(
    ("expression", "count"),
    [
        ("(errors * torch.tensor((r := np.random.rand(len(x))) / r.mean())).mean()", "r.sum()"),
        ("(errors * torch.tensor((r := errors.detach().numpy()) / r.mean())).mean()", "r.sum()"),
        (f"({VMAP_ERRORS} * len(x) * z.detach().softmax(0)).mean()", "z.exp().sum()"),
        ("sum(z.sum() for z in (errors * w).split(2)) / w.sum()", "w.sum()"),
    ],
)
def test_refused_weights_are_exact_with_their_declared_sum(tmp_path, expression, count):
    with pytest.raises(InputError, match=REFUSAL):
        prepare_loss(tmp_path, expression, "padded")
    assert_whole_batch_gradient(prepare_loss(tmp_path, expression, "padded", count))


def test_job_of_revision_6_does_not_compare_the_gradients_of_random_halves(tmp_path):
    task = load_task(spec := replace(prepare_loss(tmp_path, "errors.mean()", "random"), revision=6))
    task._training.model.expression = "(errors * torch.tensor(np.random.rand(len(x)))).mean()"
    assert compute_batch_gradient(spec, task, version=4)[1].any()


def prepare_collator(directory, expression, weights, targets="y", kind="padded"):
    """The collate function replaces the samples' weights, w, and their targets, y."""
    old = "*map(torch.stack, others)"
    source = SOURCE.replace(old, f"*(lambda y, w: ({targets}, {weights}))({old})")
    return prepare_loss(directory, expression, kind, source=f"import random\n{source}")


@pytest.mark.parametrize(
    ("draws", "kind"),
    [
        ("torch.rand_like(w)", "plain"),
        ("torch.rand_like(w)", "padded"),
        ("torch.tensor([random.random() for _ in w])", "plain"),
    ],
)
def test_rare_augmentation_of_the_collate_function_passes_every_check(tmp_path, draws, kind):
    """It often changes a half of a shard, but not the whole shard under two seeds."""
    targets = f"y + 5 * (({draws} < 0.3) & (y[:, 0] < 0.05))[:, None]"
    task = load_task(spec := prepare_collator(tmp_path, "errors.mean()", "w", targets, kind))
    for version in range(64, 64 * 11, 64):
        assert compute_batch_gradient(spec, task, version=version)[1].any()


@pytest.mark.parametrize("weights", ["torch.rand_like(w) < 0.3", "np.random.rand(len(w)) < 0.3"])
def test_collate_function_may_draw_a_mask(tmp_path, weights):
    expression = "(errors * w).sum() / w.sum().clamp(min=1)"
    spec = prepare_collator(tmp_path, expression, f"torch.as_tensor({weights})")
    assert compute_batch_gradient(spec, load_task(spec), version=4)[1].any()
    with pytest.raises(InputError, match=REFUSAL):
        prepare_collator(tmp_path, f"({expression} + 1).sqrt()", f"torch.as_tensor({weights})")


@pytest.mark.parametrize(
    "weights", ["w / w.mean()", "w / w.max()", "(r := torch.rand_like(w)) / r.mean()"]
)
def test_weights_that_the_collate_function_normalizes_are_refused(tmp_path, weights):
    with pytest.raises(InputError, match=REFUSAL):
        prepare_collator(tmp_path, "(errors * w).mean()", weights)


def test_alignment_does_not_hide_a_normalization_by_the_maximum():
    weights, slices = torch.tensor([10.0, 1, 1, 1]), [slice(0, 2), slice(2, 4)]
    assert align_shards(weights, [weights[x] for x in slices], slices, [False]) is not None
    shards = [weights[x] / weights[x].max() for x in slices]
    assert align_shards(weights / 10, shards, slices, [False]) is None
