"""A backward hook gets the gradient of its shard's own loss, as in DistributedDataParallel."""

import pytest
from msgspec.structs import replace
from pytorch.test_user_code import write_files
from torch_jobs import compute_batch_gradient, load_task, prepare_job

from gradcode.errors import InputError

SOURCE = """
import torch
from torch import nn
from gradcode.torch import Training

def clip_gradient(gradient):
    return gradient.clamp(-LIMIT, LIMIT)

def clip_in_place(parameter):
    parameter.grad.clamp_(-LIMIT, LIMIT)

class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.bias, self.layer = nn.Parameter(torch.zeros(())), nn.Identity()

    def forward(self, x):
        outputs = self.layer(self.bias * 1)
        if HOOK == "activation" and outputs.requires_grad:
            outputs.register_hook(clip_gradient)
        return (outputs * x).sum() / x.ne(0).sum().clamp(min=1)

def create_model():
    model = Model()
    if HOOK == "parameter":
        model.bias.register_hook(clip_gradient)
    if HOOK == "accumulation":
        model.bias.register_post_accumulate_grad_hook(clip_in_place)
    if HOOK == "module":
        model.layer.register_full_backward_hook(lambda _, x, y: (clip_gradient(x[0]),))
    return Training(model, None, [(torch.tensor(20.0 * (i % PERIOD == 0)),) for i in range(300)])
"""


def compute_bias_gradient(directory, hook, limit, period=1, version=1, **options):
    source = f"HOOK, LIMIT, PERIOD = {hook!r}, {limit}, {period}\n{SOURCE}"
    write_files(directory, {"model.py": source})
    spec = prepare_job(directory, "create_model", file=directory / "model.py", **options)
    return compute_batch_gradient(spec, load_task(spec), version=version)[1][0]


@pytest.mark.parametrize("hook", ["parameter", "accumulation", "module", "activation"])
def test_clip_has_its_own_limit(tmp_path, hook):
    gradient = compute_bias_gradient(tmp_path, hook, 0.5, loss_reduction="shard_mean")
    assert gradient == pytest.approx(0.5)


@pytest.mark.parametrize(("limit", "expected"), [(0.5, 0.5), (25, 20)])
@pytest.mark.parametrize("period", [1, 8])  # Some shards of the trial then have no target.
def test_clip_that_treats_all_shards_equally_passes_the_checks(tmp_path, limit, expected, period):
    gradient = compute_bias_gradient(tmp_path, "parameter", limit, period, version=4)
    assert gradient == pytest.approx(expected)


SAMPLE_SOURCE = """
import torch
from torch import nn

def clip_gradient(gradient):
    return gradient.clamp(-LIMIT, LIMIT)  # A shard of 32 samples has gradients of 1 / 32.

class Model(nn.Module):
    def __init__(self, hook):
        super().__init__()
        self.bias, self.layer, self.hook = nn.Parameter(torch.zeros(())), nn.Identity(), hook
        if hook == "module":
            self.layer.register_full_backward_hook(lambda _, x, y: (clip_gradient(x[0]),))
        else:
            self.bias.register_hook(lambda gradient: None)

    def forward(self, x):
        outputs = self.layer(self.bias + x)
        if self.hook == "activation" and outputs.requires_grad:
            outputs.register_hook(clip_gradient)
        return outputs.mean()

def create_model(hook):
    return Model(hook), None, [(torch.ones(()),)] * 300
"""


@pytest.mark.parametrize("hook", ["module", "activation"])
@pytest.mark.parametrize(("limit", "expected"), [(0.1, 1), (0.02, 0.02 * (33**2 + 32**2) / 65)])
def test_activation_of_a_sample_has_the_gradient_of_its_shard(tmp_path, hook, limit, expected):
    write_files(tmp_path, {"model.py": f"LIMIT = {limit}\n{SAMPLE_SOURCE}"})
    arguments = tmp_path, "create_model", {"hook": hook}
    with pytest.raises(InputError, match="count_targets"):  # The clip depends on the sample count.
        prepare_job(*arguments, file=tmp_path / "model.py")
    spec = prepare_job(*arguments, file=tmp_path / "model.py", loss_reduction="shard_mean")
    assert compute_batch_gradient(spec, load_task(spec))[1][0] == pytest.approx(expected)


def test_job_of_revision_6_keeps_the_scaled_gradient_of_an_activation(tmp_path):
    write_files(tmp_path, {"model.py": f"HOOK, LIMIT, PERIOD = 'activation', 0.5, 1\n{SOURCE}"})
    options = {"file": tmp_path / "model.py", "loss_reduction": "shard_mean"}
    spec = replace(prepare_job(tmp_path, "create_model", **options), revision=6)
    assert compute_batch_gradient(spec, load_task(spec))[1][0] == pytest.approx(1)


SPARSE_SOURCE = """
import torch
from torch import nn

def create_model(statement):
    model = nn.Sequential(nn.Embedding(50, 4, sparse=True), nn.Linear(4, 3))
    exec(statement, {"weight": model[0].weight})
    return model, nn.CrossEntropyLoss(), [(x % 50, x % 3) for x in torch.arange(300)]
"""


@pytest.mark.parametrize(
    "statement",
    [
        "weight.register_hook(lambda gradient: None)",
        "weight.register_hook(lambda gradient: gradient.coalesce())",
        "weight.register_post_accumulate_grad_hook(lambda parameter: None)",
    ],
)
def test_hook_of_a_sparse_embedding_preserves_the_gradient(tmp_path, statement):
    write_files(tmp_path, {"model.py": SPARSE_SOURCE})
    specs = [
        prepare_job(tmp_path, "create_model", {"statement": x}, file=tmp_path / "model.py")
        for x in (statement, "pass")
    ]
    actual, expected = (compute_batch_gradient(x, load_task(x), version=4)[1] for x in specs)
    assert expected[:200].any()
    assert actual == pytest.approx(expected, abs=1e-6)
