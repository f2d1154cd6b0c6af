"""Training.count_targets weights each shard, without inference and without checked steps."""

import re
import runpy

import numpy as np
import pytest
import torch
from torch_jobs import compute_batch_gradient, draw_indices, load_task, prepare_job, train_job

from gradcode.errors import InputError

SOURCE = """
import numpy as np, torch
from gradcode.torch import Training

def compute_loss(outputs, weights):
    normalized_weights = (weights.numpy() / weights.numpy().sum()).tolist()  # NaN without targets.
    return sum(weight * (item[0] - 1) ** 2 for weight, item in zip(normalized_weights, outputs))

def create_model(count, period):
    model, indices = torch.nn.Linear(2, 1), torch.arange(600)
    inputs = torch.rand(600, 2, generator=torch.Generator().manual_seed(0))
    dataset = torch.utils.data.TensorDataset(inputs, (indices % 7 + 1.0) * (indices % period == 1))
    count_targets = lambda outputs, batch: eval(count, globals(), {"w": batch[1], "x": outputs})
    optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.5, weight_decay=0.1)
    return Training(model, compute_loss, dataset, optimizer=optimizer, count_targets=count_targets)
"""
pytestmark = pytest.mark.filterwarnings("ignore:invalid value")


def prepare_count(directory, count="w.sum()", period=2, source=SOURCE, **sections):
    (file := directory / "model.py").write_text(source)
    arguments = {"count": count, "period": period}
    return prepare_job(directory, "create_model", arguments, file=file, **sections)


def create_reference(directory, spec, weights):
    training = runpy.run_path(directory / "model.py")["create_model"](**spec.config.model.arguments)
    torch.nn.utils.vector_to_parameters(torch.tensor(weights), training.model.parameters())
    return training


@pytest.mark.parametrize(
    "count",
    ["w.sum()", "int(w.sum())", "w.numpy().sum()", "w.sum().long()[None]", "w.sum() + 0 * x[0]"],
)
def test_step_has_the_gradient_of_the_whole_batch(tmp_path, count):
    """Most shards of 4 samples have no target, and so a loss of NaN."""
    sections = {"training": {"batch_size": 64}, "coding": {"shards_per_group": 16}}
    task = load_task(spec := prepare_count(tmp_path, count, 10, **sections))
    model, compute_loss, dataset, *_ = create_reference(tmp_path, spec, task.create_weights())
    inputs, weights = dataset[draw_indices(spec, 1, 600)]
    (expected_loss := compute_loss(model(inputs), weights)).backward()
    loss, gradient = compute_batch_gradient(spec, task)
    assert loss == pytest.approx(expected_loss.item(), rel=1e-5)
    expected = torch.cat([item.grad.flatten() for item in model.parameters()])
    np.testing.assert_allclose(gradient, expected, rtol=1e-5)


def test_step_without_targets_changes_no_parameter(tmp_path):
    spec = prepare_count(tmp_path, period=100, training={"batch_size": 64, "steps": 20})
    initial = load_task(spec).create_weights()
    reference, empty_count = create_reference(tmp_path, spec, initial), 0
    for version in range(1, 21):
        inputs, weights = reference.dataset[draw_indices(spec, version, 600)]
        reference.optimizer.zero_grad()
        if weights.any():
            reference.loss(reference.model(inputs), weights).backward()
        reference.optimizer.step()
        empty_count += not weights.any()
    expected = torch.nn.utils.parameters_to_vector(reference.model.parameters()).detach().numpy()
    error = train_job(spec, tmp_path / "export")[1] - expected
    assert 5 <= empty_count <= 15
    assert np.linalg.norm(error) < 0.03 * np.linalg.norm(expected - initial)


def test_job_has_no_checked_step(tmp_path):
    task, passes = load_task(spec := prepare_count(tmp_path)), []
    task._training.model.register_forward_hook(lambda *_: passes.append(1))
    compute_batch_gradient(spec, task, version=4)
    assert len(passes) == spec.shard_count
    assert not any(map(spec.is_checked_version, range(spec.config.training.steps + 1)))


@pytest.mark.parametrize(
    ("count", "description"),
    [
        ("-w.sum().sign()", "-1.0, not a number from 0"),
        ("np.nan", "nan, not a number from 0"),
        ("w.sum() / 0", "inf, not a number from 0"),
        ("10**20", "1e+20, not a number from 0"),
        ("None", "a NoneType, not one"),
        ("'3'", "a str, not one"),
        ("w.any()", "a Tensor of torch.bool with shape [], not one"),
        ("w", "a Tensor of torch.float32 with shape [16], not one"),
    ],
)
def test_invalid_count_is_refused(tmp_path, count, description):
    with pytest.raises(InputError, match=re.escape(f"count_targets returned {description}")):
        prepare_count(tmp_path, count)


def test_invalid_count_after_the_trial_stops_the_job(tmp_path):
    task = load_task(spec := prepare_count(tmp_path, "-1 if len(w) == 33 else w.sum()"))
    with pytest.raises(InputError, match=r"count_targets returned -1\.0"):
        compute_batch_gradient(spec, task)


def test_count_must_be_a_function(tmp_path):
    with pytest.raises(InputError, match="count_targets is a int, which is not callable"):
        prepare_count(tmp_path, source=SOURCE.replace("=count_targets)", "=16)"))


def test_count_must_be_reproducible(tmp_path):
    with pytest.raises(InputError, match="different gradients"):
        prepare_count(tmp_path, "np.random.default_rng().random()")


def test_count_excludes_shard_mean(tmp_path):
    with pytest.raises(InputError, match=r"count_targets and model\.loss_reduction are set"):
        prepare_count(tmp_path, loss_reduction="shard_mean")


MODIFYING_SOURCE = """
import lightning, torch
from gradcode.torch import Training

def compute_loss(outputs, batch):
    weights = batch.pop("weights")
    weights /= weights.mean()
    return (weights * (outputs[:, 0] - 1).square()).mean()

class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(2, 1)

    def forward(self, inputs):
        return self.layer(inputs)

    def on_after_batch_transfer(self, batch, dataloader_idx):
        return batch | {"unused": 2 * self.layer.bias}  # deepcopy refuses this tensor.

    def training_step(self, batch):
        return compute_loss(self(batch["inputs"]), batch)

def create_model(is_lightning):
    model, inputs = Module(), torch.rand(600, 2, generator=torch.Generator().manual_seed(0))
    dataset = [{"inputs": item, "weights": 100 ** item[0]} for item in inputs]
    loss = model.training_step if is_lightning else compute_loss
    return Training(model, loss, dataset, count_targets=lambda _, batch: batch["weights"].sum())
"""


@pytest.mark.parametrize("is_lightning", [False, True])
def test_count_gets_the_batch_before_the_loss_has_modified_it(tmp_path, is_lightning):
    pytest.importorskip("lightning")
    (file := tmp_path / "model.py").write_text(MODIFYING_SOURCE)
    spec = prepare_job(tmp_path, "create_model", {"is_lightning": is_lightning}, file=file)
    task = load_task(spec)
    model, _, dataset, *_ = create_reference(tmp_path, spec, task.create_weights()[:3])
    samples = [dataset[index] for index in draw_indices(spec, 1, 600)]
    model.training_step(torch.utils.data.default_collate(samples)).backward()
    expected = torch.cat([item.grad.flatten() for item in model.parameters()])
    np.testing.assert_allclose(compute_batch_gradient(spec, task)[1][:3], expected, rtol=1e-5)
