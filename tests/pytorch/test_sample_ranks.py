"""Rankings of the samples in models with padding or random numbers."""

import pytest
from pytorch.test_loss_weights import REFUSAL, assert_whole_batch_gradient
from pytorch.test_user_code import write_files
from torch_jobs import compute_batch_gradient, load_task, prepare_job

from gradcode.errors import InputError

SOURCE = """
import torch
from torch import nn
from torch.nn.utils.rnn import pack_padded_sequence, pad_sequence
from gradcode.torch import Training

class Model(nn.Module):
    def __init__(self, statements, kind):
        super().__init__()
        self.layer, self.head, self.gru = nn.Linear(3, 3), nn.Linear(3, 3), nn.GRU(3, 3)
        self.experts = nn.Parameter(torch.randn(3, 3, 3))
        self.statements, self.kind, self.is_mining = statements, kind, False

    def forward(self, sequences, y, lengths):
        tokens = self.layer(sequences)
        x = tokens.mean(1)  # It includes the padding.
        if self.kind == "random":
            x = x * torch.rand_like(x)
        names = {"x": x, "y": y, "errors": (x - y).square().sum(1), "n": len(x), "model": self}
        names |= {"tokens": tokens, "lengths": lengths, "pack": pack_padded_sequence}
        exec(self.statements, names := names | {"torch": torch, "F": nn.functional})
        return names["loss"], names.get("count")

def pad_samples(samples):
    sequences, targets = zip(*samples)
    lengths = torch.tensor([len(item) for item in sequences])
    return pad_sequence(sequences, batch_first=True), torch.stack(targets), lengths

def create_model(statements, kind, is_declared):
    lengths = torch.randint(2, 9, [300]) if kind == "padded" else [4] * 300
    samples = [(torch.randn(length, 3), torch.rand(3)) for length in lengths]
    training = Training(Model(statements, kind), None, samples, collate_fn=pad_samples)
    return training._replace(count_targets=lambda x, _: x[1]) if is_declared else training
"""
KINDS = ["random", "padded"]
SELECTIONS = {
    "topk": "loss = (x - y).square().flatten().topk(n).values.mean()",
    "smallest": "loss = torch.topk(errors, n // 2, largest=False)[0].sum() / n",
    "sort": "loss = (x - y).abs().view(-1).sort(descending=True)[0][:n].mean()",
    "argsort": "loss = errors[errors.detach().argsort()[n // 2 :]].sum() / n",
    "mask": "loss = (errors * (errors.argsort().argsort() >= n // 2)).mean()",
    "columns": "loss = (x - y).square().topk(n // 2, dim=0).values.sum() / n",
    "targets": "loss = errors[y[:, 0].topk(n // 2).indices].sum() / n",
    "rank_weights": "loss = (errors.msort() * torch.linspace(0, 1, n)).mean()",
    "second_term": "loss = errors.mean() + (x - y).abs().flatten().topk(n)[0].mean()",
    "later_head": "loss = errors.topk(n // 2)[0].sum() / n + (model.head(x) - y).square().mean()",
    "tokens": "loss = tokens.square().flatten().topk(2 * n).values.mean()",
}
VALID_RANKINGS = {
    "logged_accuracy": "(x.topk(2).indices == y.argmax(1, True)).sum(); loss = errors.mean()",
    "logged_errors": "errors.topk(2).values.mean().item(); loss = errors.mean()",
    "token_routing": """
gates, indices = model.head(flat := tokens.flatten(0, 1)).softmax(1).topk(2)
outputs = torch.einsum("ti,tkij,tk->tj", flat, model.experts[indices], gates)
loss = (outputs.view_as(tokens).mean(1) - y).square().mean()
""",
    "tokens_sorted_by_expert": """
experts, order = model.head(flat := tokens.flatten(0, 1)).argmax(1).float().sort()
parts = flat[order].split(experts.long().bincount(minlength=3).tolist())
outputs = torch.cat([part @ model.experts[index] for index, part in enumerate(parts)])
loss = (outputs[order.argsort()].view_as(tokens).mean(1) - y).square().mean()
""",
    "sorted_lengths": """
lengths, order = lengths.sort(descending=True)
states = model.gru(pack(tokens[order], lengths, batch_first=True))[1][0]
loss = (states + x[order] - y[order]).square().mean()
""",
    "unsorted_lengths": """
states = model.gru(pack(tokens, lengths, batch_first=True, enforce_sorted=False))[1][0]
loss = (states + x - y).square().mean()
""",
    "sorted_quantiles": "loss = (x.sort(-1).values - y).abs().mean()",
    "sorted_quantiles_first": "loss = (x.T.sort(0).values - y.T).abs().mean()",
    "largest_errors_of_a_sample": "loss = (x - y).square().topk(2, 1).values.mean()",
    "pooling_over_time": "loss = (tokens.topk(2, dim=1).values.mean(1) - y).square().mean()",
    "loop_over_samples": """
loss = sum(item[:length].flatten().topk(2)[0].mean() for item, length in zip(tokens, lengths)) / n
""",
    "pooling_in_rare_samples": """
loss = errors.mean() + tokens[y[:, 0] > 0.92].square().topk(2, dim=1)[0].sum() / n
""",
    "complete_sort": "loss = errors.sort().values.mean()",
    "segment_offsets": """
keys = (x.detach().sigmoid() + torch.arange(n)[:, None]).flatten()
loss = (x - y).flatten()[keys.argsort()[2::3]].square().mean()
""",
    "stable_segment_sort": """
values, order = x.flatten().sort()
loss = (values[(order // 3).argsort(stable=True)[2::3]] - y[:, 0]).square().mean()
""",
    "neighbors_in_a_sample": """
samples, flat = torch.arange(3 * n) // 3, x.flatten()
distances = (flat[:, None] - y.flatten()).square() + 1e6 * (samples[:, None] != samples)
loss = distances.topk(1, largest=False).values.mean()
""",
}
# The model relates samples, or gives a sample other random numbers than in the whole batch.
DECLARED_RANKINGS = {
    "relative_lengths": """
order = (lengths / 10).argsort(descending=True)
loss = (model.head(x[order]) * torch.rand_like(x) - y[order]).square().mean()
""",
    "mixup": """
order = torch.rand(n).argsort()
loss = (model.head(x.lerp(x[order], 0.3)) - y.lerp(y[order], 0.3)).square().mean()
""",
    "output_mixup": """
order = torch.randn(n).argsort()
loss = (x.lerp(x[order], 0.3) - y.lerp(y[order], 0.3)).square().mean()
""",
    "random_subset": "loss = (x - y).square().flatten()[torch.rand(3 * n).topk(n)[1]].mean()",
    "input_quantile": """
loss = (model.head(x / y.flatten().sort().values[-2:].mean()) - y).square().mean()
""",
}


def prepare_loss(directory, statements, kind, **options):
    write_files(directory, {"model.py": SOURCE})
    arguments = {"statements": statements, "kind": kind, "is_declared": "count =" in statements}
    return prepare_job(directory, "create_model", arguments, file=directory / "model.py", **options)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("name", SELECTIONS)
def test_ranking_of_the_samples_in_the_loss_is_refused(tmp_path, name, kind):
    with pytest.raises(InputError, match=r"do not add up.*shard_mean"):
        prepare_loss(tmp_path, SELECTIONS[name], kind)


@pytest.mark.parametrize("name", DECLARED_RANKINGS)
def test_ranking_in_the_model_needs_a_declaration(tmp_path, name):
    with pytest.raises(InputError, match=REFUSAL):
        prepare_loss(tmp_path, DECLARED_RANKINGS[name], "padded")
    spec = prepare_loss(tmp_path, f"{DECLARED_RANKINGS[name]}\ncount = n", "padded")
    assert compute_batch_gradient(spec, load_task(spec), version=4)[1].any()


def test_shard_mean_accepts_a_ranking_of_the_samples(tmp_path):
    spec = prepare_loss(tmp_path, SELECTIONS["topk"], "padded", loss_reduction="shard_mean")
    assert compute_batch_gradient(spec, load_task(spec), version=4)[1].any()


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("name", VALID_RANKINGS)
def test_other_rankings_pass_the_trial_and_checked_steps(tmp_path, name, kind):
    task = load_task(spec := prepare_loss(tmp_path, VALID_RANKINGS[name], kind))
    for version in (4, 8):
        assert compute_batch_gradient(spec, task, version=version)[1].any()


@pytest.mark.parametrize("kind", KINDS)
def test_ranking_that_starts_after_the_trial_stops_the_job(tmp_path, kind):
    statements = "loss = (x - y).square().flatten().topk(n * (3 - 2 * model.is_mining))[0].mean()"
    task = load_task(spec := prepare_loss(tmp_path, statements, kind))
    assert compute_batch_gradient(spec, task, version=4)[1].any()
    task._training.model.is_mining = True
    with pytest.raises(InputError, match="halves of a shard"):
        compute_batch_gradient(spec, task, version=4)


TRANSFORMS = {
    "grad": "slopes = torch.func.grad(lambda z: model.head(z).sum())(x)",
    "vjp": "slopes = torch.func.vjp(model.head, x)[1](torch.ones_like(x))[0]",
}


@pytest.mark.parametrize("name", TRANSFORMS)
@pytest.mark.parametrize(
    "loss", ["(n * errors.detach().softmax(0) * errors).mean()", "errors.topk(n // 2)[0].sum() / n"]
)
def test_function_transform_does_not_disable_the_checks(tmp_path, name, loss):
    statements = f"{TRANSFORMS[name]}; errors = errors + slopes.square().sum(1); loss = {loss}"
    with pytest.raises(InputError, match="do not add up"):
        prepare_loss(tmp_path, statements, "padded")


@pytest.mark.parametrize("name", TRANSFORMS)
def test_function_transform_of_reordered_samples_is_accepted(tmp_path, name):
    statements = f"""
order = (lengths / 10).argsort(descending=True)
x, y = x[order], y[order]
{TRANSFORMS[name]}
loss = (x + slopes - y).square().mean()
"""
    task = load_task(spec := prepare_loss(tmp_path, statements, "padded"))
    assert compute_batch_gradient(spec, task, version=4)[1].any()


VMAP_ERRORS = """
slopes = torch.vmap(torch.func.grad(lambda z: model.head(z).sum()))(x)
errors = errors + slopes.square().sum(1)
"""


def test_weighted_mean_with_vmap_is_accepted(tmp_path):
    statements = f"{VMAP_ERRORS}loss = (errors * y[:, 0]).sum() / y[:, 0].sum()"
    task = load_task(spec := prepare_loss(tmp_path, statements, "padded"))
    assert compute_batch_gradient(spec, task, version=4)[1].any()


def test_normalized_weights_with_vmap_are_exact_only_with_a_declaration(tmp_path):
    statements = f"{VMAP_ERRORS}loss = (n * errors.detach().softmax(0) * errors).mean()"
    with pytest.raises(InputError, match=REFUSAL):
        prepare_loss(tmp_path, statements, "padded")
    spec = prepare_loss(tmp_path, f"{statements}; count = errors.exp().sum()", "padded")
    assert_whole_batch_gradient(spec)


@pytest.mark.parametrize("declaration", ["", "count = n"])
def test_ranking_within_each_sample_may_have_transposed_keys(tmp_path, declaration):
    statements = """
values, order = x.T.flatten().sort()
loss = (values[(order % n).argsort(stable=True)[2::3]] - y[:, 0]).square().mean()
"""
    assert_whole_batch_gradient(prepare_loss(tmp_path, statements + declaration, "padded"))
