"""The shards' gradients and the saved model are those of plain PyTorch on the whole batch."""

import runpy
import sys
from copy import deepcopy

import numpy as np
import pytest
import torch
from pytorch.test_user_code import write_files
from safetensors.torch import load_file
from torch.utils.data import default_collate
from torch_jobs import (
    compute_batch_gradient,
    compute_gradient,
    draw_indices,
    load_task,
    prepare_job,
    train_job,
    write_history,
)

from gradcode.common.hashing import derive_seed
from gradcode.errors import InputError
from gradcode.tasks.pytorch.loop_limit import MAX_LINE_COUNT, limit_loops
from gradcode.tasks.pytorch.source import PACKAGE_PREFIX
from gradcode.torch import Training
from gradcode.training import chain
from gradcode.training.numerics import Numerics

SOURCE = """
import random, torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset, default_collate
from gradcode.torch import Training, mask_loss

def create_tied_model(is_transposed, is_frozen):
    model = nn.Sequential(nn.Linear(8, 8), nn.Tanh(), nn.Linear(8, 8))
    model[2].weight.data = model[0].weight.data.T if is_transposed else model[0].weight.data
    model[2].weight.requires_grad_(not is_frozen)
    inputs = torch.rand(500, 8) - 0.5
    return model, nn.MSELoss(), TensorDataset(inputs, 3 * inputs)

def create_classifier(is_spatial, smoothing):
    labels = (torch.arange(5000) % 50 == 0).long()
    inputs, weight = torch.rand(5000, 2) + labels[:, None], torch.tensor([1.0, 49.0])

    def compute_spatial_loss(outputs, labels):
        return cross_entropy(outputs[..., None], labels[..., None])

    cross_entropy = nn.CrossEntropyLoss(weight, label_smoothing=smoothing)
    loss = compute_spatial_loss if is_spatial else cross_entropy
    return nn.Linear(2, 2), loss, TensorDataset(inputs, labels)

def create_smoothed_classifier():
    return create_classifier(False, 0.1)

def create_two_head_classifier(loss, labels, returns_loss):
    model = RecordingModel(1, 4)
    model.compute_loss = loss
    return model, None if returns_loss else loss, TensorDataset(torch.zeros(4000, 1), labels)

def create_classifier_with_two_labels(returns_loss):
    index, criterion = torch.arange(4000), nn.CrossEntropyLoss(torch.tensor([1.0, 5.0]))
    labels = torch.stack([index % 2, torch.where(index % 10 < 3, 0, -100)], 1)
    loss = lambda x, y: sum(criterion(x.chunk(2, 1)[head], y[:, head]) for head in range(2))
    return create_two_head_classifier(loss, labels, returns_loss)

def create_classifier_with_skipped_call(returns_loss):
    index, criterion = torch.arange(4000), nn.CrossEntropyLoss(torch.tensor([1.0, 5.0]))
    labels = torch.stack([torch.where(index % 10 == 0, 0, -100), torch.ones_like(index)], 1)

    def compute_loss(x, y):
        heads = [head for head in range(2) if (y[:, head] >= 0).any()]
        return sum(criterion(x.chunk(2, 1)[head], y[:, head]) for head in heads)

    return create_two_head_classifier(compute_loss, labels, returns_loss)

class SeparateHeads(nn.ModuleList):
    def forward(self, inputs):
        return [head(inputs) for head in self]

def create_classifier_with_rare_labels(style, period):
    index, weight = torch.arange(4000), torch.tensor([1.0, 5.0])
    criterion = nn.CrossEntropyLoss(weight, label_smoothing=0.1 * (style == "smoothed"))
    labels = torch.stack([torch.where(index % period == 0, 0, -100), torch.ones_like(index)], 1)

    def compute_term(logits, targets):
        return criterion(logits, targets) if (targets >= 0).any() else 0 * logits.sum()

    def compute_loss(x, y):
        copies = [column.clone() for column in y.unbind(1)]
        if style == "lines":
            first = compute_term(x[0], copies[0])
            return first + 0.1 * compute_term(x[0], copies[1])
        if style == "columns":
            return sum(0.1**head * compute_term(x[0], y[:, head]) for head in range(2))
        if style == "unseen" and len(y) not in (4, 1024):  # No trial batch has these sizes.
            return compute_term(x[1], copies[1])
        if style == "slices":
            x = [torch.cat(x, 1)[:, start : start + 2] for start in (0, 2)]
        if style == "random" and len(y) < 4096:  # The whole batch gets the expected value.
            first = 2 * compute_term(x[0], y[:, 0]) if random.random() < 0.5 else 0
            return first + compute_term(x[1], y[:, 1])
        return sum(map(compute_term, x, copies))

    head_count = 1 if style in ("lines", "columns", "single") else 2
    model = SeparateHeads(nn.Linear(1, 2) for _ in range(head_count))
    return model, compute_loss, TensorDataset(torch.zeros(4000, 1), labels)

def create_tagger(style):
    criterion = nn.CrossEntropyLoss(torch.tensor([1.0, 10.0]))

    def pad_samples(samples):
        labels = nn.utils.rnn.pad_sequence(samples, batch_first=True, padding_value=-100)
        return torch.ones(*labels.shape, 1), labels

    def compute_loss(x, y):
        if style == "selected":
            return criterion(x[y >= 0], y[y >= 0])
        if style == "pairs":
            return criterion((x[:, None, 0] + x[:, 0]).flatten(0, 1), y[:, 0].repeat(len(y)))
        if style == "chunks":
            return torch.stack([*map(criterion, x[:, 0].split(64), y[:, 0].split(64))]).mean()
        loss = 0 if style == "samples" else criterion(x.flatten(0, 1), y.flatten())
        return loss if style == "padded" else loss + torch.stack([*map(criterion, x, y)]).mean()

    samples = [torch.ones(40) if index % 10 == 0 else torch.zeros(4) for index in range(2000)]
    samples = [sample.long() for sample in samples]
    return Training(nn.Linear(1, 2), compute_loss, samples, collate_fn=pad_samples)

class ReweightingModel(nn.Linear):
    def __init__(self, style):
        super().__init__(1, 4)
        self.style = style
        self.register_buffer("step", torch.zeros((), dtype=torch.long))

    def forward(self, inputs, labels):
        is_late, weight = 100 <= self.step < 1000, torch.tensor([1.0, 9.0])
        self.step += 1
        first, second = super().forward(inputs).chunk(2, 1)
        if self.style == "deferred":
            return nn.functional.cross_entropy(first, labels, weight if is_late else None)
        loss = nn.functional.cross_entropy(first, labels, weight) if is_late else 0
        return loss + nn.functional.cross_entropy(second, torch.ones_like(labels), weight)

def create_reweighting_model(style):
    labels = (torch.arange(5000) % 10 == 0).long()
    return ReweightingModel(style), None, TensorDataset(1 + labels[:, None].float(), labels)

def create_self_training_model():
    def compute_loss(logits, _):
        confidence, targets = logits.detach().softmax(1).max(1)
        targets = targets.masked_fill(confidence < 0.9, -100)
        loss = nn.functional.cross_entropy(logits, targets, torch.tensor([1.0, 2.0]))
        return loss if (targets >= 0).any() else 0 * logits.sum()

    model, inputs = nn.Linear(1, 2, bias=False), torch.linspace(0, 10, 2000)[:, None]
    model.weight.data = torch.tensor([[0.0], [0.225]])  # Confident on 2% of the inputs.
    return model, compute_loss, TensorDataset(inputs, inputs)

class CurriculumModel(nn.Linear):
    def __init__(self, style):
        super().__init__(1, 2)
        self.style = style
        self.register_buffer("step", torch.zeros((), dtype=torch.long))

    def forward(self, difficulty, labels):
        logits, is_kept = super().forward(difficulty), difficulty[:, 0] < 0.25 + 0.01 * self.step
        self.step += 1
        if self.style == "selected":
            logits, labels = logits[is_kept], labels[is_kept]
        else:
            labels = labels.masked_fill(~is_kept, -100)
        return nn.functional.cross_entropy(logits, labels, torch.tensor([1.0, 2.0]))

def create_curriculum_model(style):
    labels = (torch.arange(5000) % 10 == 0).long()
    return CurriculumModel(style), None, TensorDataset(torch.rand(5000, 1), labels)

def create_grouped_model():
    def compute_loss(logits, labels):
        loss, weight = 0, torch.tensor([1.0, 2.0])
        if (mask := labels == 0).any():
            loss += nn.functional.cross_entropy(logits[mask], labels[mask], weight) * mask.sum()
        if (mask := labels == 1).any():
            loss += nn.functional.cross_entropy(logits[mask], labels[mask], weight) * mask.sum()
        return loss / len(labels)

    labels = (torch.arange(5000) % 5 == 0).long()
    return nn.Linear(2, 2, bias=False), compute_loss, TensorDataset(torch.eye(2)[labels], labels)

def create_mining_model():
    def compute_loss(logits, labels):
        is_easy = logits.detach().softmax(1).gather(1, labels[:, None])[:, 0] > 0.7
        labels = labels.masked_fill(is_easy, -100)
        return nn.functional.cross_entropy(logits, labels, torch.linspace(1, 2, 10))

    labels = torch.arange(2000) % 10
    model = nn.Linear(10, 10, bias=False)
    return model, compute_loss, TensorDataset(torch.eye(10)[labels], labels)

def create_triplet_model(has_class_weights):
    def draw_negative(labels, anchor):
        for _ in range(10**6):  # Stands for a loop without a limit.
            if labels[index := random.randrange(len(labels))] != labels[anchor]:
                return index
        raise KeyboardInterrupt("draw_negative was not interrupted")

    def compute_loss(outputs, labels):
        negatives = [draw_negative(labels.tolist(), anchor) for anchor in range(len(labels))]
        weight = torch.linspace(1, 2, 4) if has_class_weights else None
        return nn.functional.cross_entropy(outputs - outputs[negatives], labels, weight)

    labels = torch.arange(400) % 4
    return nn.Linear(4, 4), compute_loss, TensorDataset(torch.eye(4)[labels], labels)

class MixupModel(nn.Linear):
    def forward(self, inputs):
        return super().forward(0.6 * inputs + 0.4 * inputs.flip(0))

def create_mixup_model():
    model, inputs = MixupModel(1, 1, bias=False), torch.randn(5000, 1)
    nn.init.constant_(model.weight, 3)
    loss = lambda x, y: (0.6 * (x - y) ** 2 + 0.4 * (x - y.flip(0)) ** 2).mean()
    return model, loss, TensorDataset(inputs, 3 * inputs)

def create_wape_model():
    targets = 1 + 99 * (torch.arange(5000)[:, None] % 50 == 0).float()
    loss = lambda outputs, targets: (outputs - targets).abs().sum() / targets.sum()
    return nn.Linear(1, 1), loss, TensorDataset(targets / 100, targets)

class RecordingModel(nn.Linear):
    def forward(self, inputs, targets=None):
        self.outputs = super().forward(inputs)
        return self.outputs if targets is None else self.compute_loss(self.outputs, targets)

def create_expression_model(expression, returns_loss=False):
    model, targets = RecordingModel(2, 1), create_wape_model()[2].tensors[1]
    model.compute_loss = lambda x, y: eval(expression, {"x": x, "y": y, "model": model})
    dataset = TensorDataset(torch.rand(5000, 2) + targets / 10, targets)
    loss = None if returns_loss else model.compute_loss
    return Training(model, loss, dataset)

def create_percentage_model():
    targets = torch.tensor([[2.0, float("nan")]])
    loss = mask_loss(lambda outputs, targets: (outputs - targets).abs() / targets)
    return nn.Linear(1, 2), loss, TensorDataset(torch.zeros(1, 1), targets)

class SkippingModel(nn.Sequential):
    def forward(self, inputs):  # No trial batch has 32 or 64 samples.
        return self[1](self[0](inputs) if len(inputs) in (32, 64) else inputs)

def create_skipping_model(momentum):
    model = SkippingModel(nn.BatchNorm1d(1, momentum=momentum or None), nn.Linear(1, 1))
    return model, nn.MSELoss(), TensorDataset(20 + torch.randn(500, 1), torch.randn(500, 1))

class NormalizedForecaster(nn.Sequential):
    def forward(self, past, series):
        return super().forward(past)

def create_normalized_forecaster(history):
    model = NormalizedForecaster(nn.BatchNorm1d(28), nn.Linear(28, history.horizon))
    loss = mask_loss(nn.L1Loss(reduction="none"))
    return model, loss, history.create_windows(28, ["past", "series"])

class TwoHeads(nn.Module):
    def __init__(self, condition):
        super().__init__()
        self.first, self.second, self.condition = nn.Linear(8, 8), nn.Linear(8, 8), condition
        self.second.requires_grad_("requires_grad" not in condition)
        self.register_buffer("step", torch.zeros((), dtype=torch.long))

    def forward(self, inputs):
        is_used = eval(self.condition, {"step": int(self.step), "head": self.second})
        self.step += int(self.training)
        return torch.cat([self.first(inputs), self.second(inputs) if is_used else inputs], 1)

def create_two_heads(condition, algorithm):
    model, inputs = TwoHeads(condition), torch.rand(500, 8) - 0.5
    options = {"weight_decay": 0.1} | ({"momentum": 0.9} if algorithm == "SGD" else {})
    optimizer = getattr(torch.optim, algorithm)(model.parameters(), 0.02, **options)
    dataset = TensorDataset(inputs, 1 + 3 * inputs.repeat(1, 2))
    return Training(model, nn.MSELoss(), dataset, optimizer=optimizer)

class ExpertModel(nn.ModuleList):
    def __init__(self, width, count):
        super().__init__(nn.Linear(1, width) for _ in range(count))
        self.register_buffer("threshold", torch.tensor(0.5))

    def forward(self, inputs):
        outputs, is_routed = self[0](inputs), inputs > self.threshold
        for expert in list(self)[1:] if is_routed.any() else ():
            outputs = outputs + is_routed * expert(inputs)
        return outputs

def create_experts(width, count):
    model, inputs = ExpertModel(width, count), torch.rand(500, 1)
    # No trial batch has 32, 33 or 65 samples, so only shards and their halves skip later experts.
    model.register_forward_pre_hook(lambda _, x: x[0] / (2 if len(x[0]) in (32, 33, 65) else 1))
    return model, lambda x, y: (x - y).square().mean(), TensorDataset(inputs, inputs)

def create_augmenting_loader():
    samples = [(torch.zeros(1), torch.zeros(1))]
    collate_fn = lambda batch: [tensor + 1 for tensor in default_collate(batch)]
    loaders = DataLoader(samples, collate_fn=collate_fn), DataLoader(samples)
    return nn.Linear(1, 1, bias=False), nn.MSELoss(), *loaders

class ScalingLoader(DataLoader):
    def __iter__(self):
        return ((inputs / 255, targets) for inputs, targets in super().__iter__())

def create_scaling_loader():
    return nn.Linear(1, 1), nn.MSELoss(), ScalingLoader([(torch.ones(1), torch.ones(1))])

def create_cumulative_model():
    inputs = (torch.randn(4000, 4) + 3) * torch.tensor([2e4, 30, 0.02, 0.01])
    model = nn.Sequential(nn.BatchNorm1d(4, momentum=None), nn.Linear(4, 1))
    return model, nn.MSELoss(), TensorDataset(inputs, torch.randn(4000, 1))

def create_scripted_model():
    source = '''
def activate(x, bias):
    x = x + bias
    return x * 0.5 * (1.0 + torch.tanh(0.79788456 * x * (1 + 0.044715 * x * x))) / torch.sigmoid(x)
'''
    activate, model = torch.jit.CompilationUnit(source).activate, nn.Linear(8, 64)
    loss = lambda outputs, targets: (activate(outputs, model.bias) - targets).square().mean()
    return model, loss, TensorDataset(torch.randn(100, 8), torch.randn(100, 64))
"""
SGD = {"optimizer": "sgd", "warmup_steps": 0, "decay_steps": 10**9, "weight_decay": 0}
SMALL_SHARDS = {"training": {"batch_size": 256}, "coding": {"shards_per_group": 16}}
SEVERAL_DIVISORS = r"several divisors.*model\.loss_reduction"


def prepare_model(directory, function, arguments=None, **sections):
    write_files(directory, {"model.py": SOURCE})
    return prepare_job(directory, function, arguments, file=directory / "model.py", **sections)


def create_reference(spec):
    path, _, function = spec.config.model.factory.rpartition(":")
    torch.manual_seed(derive_seed("factory", spec.config.seed))
    return runpy.run_path(path)[function](**spec.config.model.arguments)


def run_reference_pass(spec, version, model, loss, dataset):
    inputs, targets = dataset[draw_indices(spec, version, len(dataset))]
    model.zero_grad()
    loss(model(inputs), targets).backward()


@pytest.mark.parametrize(("is_transposed", "is_frozen"), [(0, 0), (1, 0), (0, 1)])
def test_parameters_that_share_storage_get_the_updates_of_both(tmp_path, is_transposed, is_frozen):
    arguments = {"is_transposed": is_transposed, "is_frozen": is_frozen}
    training = SGD | {"steps": 30, "batch_size": 64, "learning_rate": 0.2}
    spec = prepare_model(tmp_path, "create_tied_model", arguments, training=training)
    train_job(spec, tmp_path / "export")
    model, loss, dataset = create_reference(spec)
    initial, optimizer = model[0].weight.detach().clone(), torch.optim.SGD(model.parameters(), 0.2)
    for version in range(1, 31):
        run_reference_pass(spec, version, model, loss, dataset)
        optimizer.step()
    state, change = load_file(tmp_path / "export/model.safetensors"), model[0].weight - initial
    for name, expected in model.state_dict().items():
        assert (state[name] - expected).norm() < 0.03 * change.norm()


def compute_first_gradients(spec):
    """Return the sum of the shards' gradients, and plain PyTorch's gradient of the whole batch."""
    task, (model, loss, dataset, *_) = load_task(spec), create_reference(spec)
    total = compute_batch_gradient(spec, task)[1]
    run_reference_pass(spec, 1, model, loss or model.compute_loss, dataset)
    return total, torch.cat([item.grad.flatten() for item in model.parameters()]).numpy()


@pytest.mark.parametrize("smoothing", [0, 0.1])
@pytest.mark.parametrize("is_spatial", [False, True])
def test_class_weights_are_not_normalized_for_each_shard(tmp_path, is_spatial, smoothing):
    arguments = {"is_spatial": is_spatial, "smoothing": smoothing}
    sections = {"training": {"batch_size": 4096}, "coding": {"shards_per_group": 256}}
    spec = prepare_model(tmp_path, "create_classifier", arguments, **sections)
    total, expected = compute_first_gradients(spec)
    assert total == pytest.approx(expected, rel=1e-3)


@pytest.mark.parametrize("returns_loss", [False, True])
@pytest.mark.parametrize(
    "function", ["create_classifier_with_two_labels", "create_classifier_with_skipped_call"]
)
def test_weighted_calls_with_different_divisors_are_refused(tmp_path, function, returns_loss):
    with pytest.raises(InputError, match=SEVERAL_DIVISORS):
        prepare_model(tmp_path, function, {"returns_loss": returns_loss})


def prepare_rare_labels(directory, style, period):
    arguments = {"style": style, "period": period}
    sections = {"training": {"batch_size": 1024}, "coding": {"shards_per_group": 256}}
    return prepare_model(directory, "create_classifier_with_rare_labels", arguments, **sections)


def sum_shard_gradients(spec, version):
    return compute_batch_gradient(spec, load_task(spec), version=version)[1]


def test_weighted_call_that_most_shards_skip_has_the_divisor_of_the_whole_batch(tmp_path):
    total, expected = compute_first_gradients(prepare_rare_labels(tmp_path, "single", 80))
    assert total == pytest.approx(expected, rel=1e-4)


@pytest.mark.parametrize(
    ("style", "period"),
    [
        *((style, 5) for style in ["heads", "slices", "columns", "lines", "smoothed", "unseen"]),
        ("heads", 80),
        ("random", 16),
    ],
)
def test_second_divisor_that_shards_skip_gives_no_step(tmp_path, style, period):
    with pytest.raises(InputError, match=SEVERAL_DIVISORS):
        sum_shard_gradients(prepare_rare_labels(tmp_path, style, period), 1)


def prepare_tagger(directory, style, shard_count=128):
    sections = {"training": {"batch_size": 1024}, "coding": {"shards_per_group": shard_count}}
    return prepare_model(directory, "create_tagger", {"style": style}, **sections)


@pytest.mark.parametrize("style", ["samples", "padded", "selected"])
def test_weighted_loss_of_sequences_has_the_gradient_of_the_whole_batch(tmp_path, style):
    spec = prepare_tagger(tmp_path, style)
    total, reference = sum_shard_gradients(spec, 1), create_reference(spec)
    samples = [reference.dataset[index] for index in draw_indices(spec, 1, 2000)]
    inputs, labels = reference.collate_fn(samples)
    reference.loss(reference.model(inputs), labels).backward()
    expected = torch.cat([item.grad.flatten() for item in reference.model.parameters()])
    assert total == pytest.approx(expected.numpy(), rel=1e-4)


@pytest.mark.parametrize("style", ["samples and padded", "pairs", "chunks"])
def test_loss_of_sequences_that_does_not_add_up_gives_no_step(tmp_path, style):
    with pytest.raises(InputError, match=r"model\.loss_reduction"):
        sum_shard_gradients(prepare_tagger(tmp_path, style, 4), 1)


@pytest.mark.parametrize(
    ("function", "arguments"),
    [
        ("create_classifier_with_two_labels", {"returns_loss": False}),
        ("create_classifier_with_two_labels", {"returns_loss": True}),
        ("create_classifier_with_skipped_call", {"returns_loss": False}),
        *(
            ("create_classifier_with_rare_labels", {"style": style, "period": 5})
            for style in ["heads", "slices", "columns", "lines", "smoothed", "unseen"]
        ),
        *(("create_tagger", {"style": s}) for s in ["samples and padded", "pairs", "chunks"]),
    ],
)
def test_refused_loss_has_the_declared_mean_of_its_shard_losses(tmp_path, function, arguments):
    sections = {"training": {"batch_size": 64}, "coding": {"shards_per_group": 16}}
    spec = prepare_model(tmp_path, function, arguments, loss_reduction="shard_mean", **sections)
    reference = create_reference(spec)
    reference = reference if isinstance(reference, Training) else Training(*reference)
    model, dataset = reference.model, reference.dataset
    compute_loss = reference.loss or model.compute_loss
    for indices in np.split(np.array(draw_indices(spec, 1, len(dataset))), spec.shard_count):
        inputs, labels = (reference.collate_fn or default_collate)([dataset[i] for i in indices])
        (compute_loss(model(inputs), labels) / spec.shard_count).backward()
    expected = torch.cat([item.grad.flatten() for item in model.parameters()])
    assert sum_shard_gradients(spec, 1) == pytest.approx(expected.numpy(), rel=1e-4)


def test_class_weights_of_later_steps_have_the_divisor_of_the_whole_batch(tmp_path):
    sections = {"training": {"batch_size": 512}, "coding": {"shards_per_group": 128}}
    spec = prepare_model(tmp_path, "create_reweighting_model", {"style": "deferred"}, **sections)
    for version in (1, 501):
        total, (model, _, dataset) = sum_shard_gradients(spec, version), create_reference(spec)
        model.step += version - 1
        model(*dataset[draw_indices(spec, version, len(dataset))]).backward()
        expected = torch.cat([item.grad.flatten() for item in model.parameters()]).numpy()
        assert np.linalg.norm(total[:8] - expected) < 1e-4 * np.linalg.norm(expected)


def test_second_divisor_of_later_steps_stops_the_job(tmp_path):
    spec = prepare_model(tmp_path, "create_reweighting_model", {"style": "second call"})
    assert sum_shard_gradients(spec, 1).any()
    with pytest.raises(InputError, match=SEVERAL_DIVISORS):
        sum_shard_gradients(spec, 501)


def test_weighted_loss_of_pseudo_labels_does_not_keep_the_divisor_of_the_initial_weights(tmp_path):
    spec = prepare_model(tmp_path, "create_self_training_model", training={"batch_size": 1024})
    task, (model, loss, dataset) = load_task(spec), create_reference(spec)
    weights = np.array([0, 1], np.float32)
    total = compute_batch_gradient(spec, task, weights)[1]
    model.weight.data = torch.from_numpy(weights)[:, None]
    run_reference_pass(spec, 1, model, loss, dataset)
    assert total == pytest.approx(model.weight.grad.flatten().numpy(), rel=1e-4)


@pytest.mark.parametrize("style", ["selected", "ignored"])
def test_weighted_loss_of_a_curriculum_does_not_keep_the_divisor_of_step_1(tmp_path, style):
    sections = {"training": {"batch_size": 1024}}
    spec = prepare_model(tmp_path, "create_curriculum_model", {"style": style}, **sections)
    total, (model, _, dataset) = sum_shard_gradients(spec, 101), create_reference(spec)
    model.step += 100
    model(*dataset[draw_indices(spec, 101, len(dataset))]).backward()
    expected = torch.cat([item.grad.flatten() for item in model.parameters()]).numpy()
    assert np.linalg.norm(total[:4] - expected) < 1e-4 * np.linalg.norm(expected)


def test_weighted_loss_times_its_target_count_has_the_gradient_of_the_whole_batch(tmp_path):
    sections = {"training": {"batch_size": 256}, "coding": {"shards_per_group": 64}}
    spec = prepare_model(tmp_path, "create_grouped_model", **sections)
    model, loss, dataset = create_reference(spec)
    run_reference_pass(spec, 1, model, loss, dataset)
    expected = model.weight.grad.flatten().numpy()
    assert sum_shard_gradients(spec, 1) == pytest.approx(expected, rel=1e-4)


def test_weighted_loss_of_hard_examples_does_not_keep_the_divisor_of_all_targets(tmp_path):
    spec = prepare_model(tmp_path, "create_mining_model", training={"batch_size": 1024})
    task, (model, loss, dataset) = load_task(spec), create_reference(spec)
    model.weight.data = torch.diag(10.0 * (torch.arange(10) > 0))  # Only class 0 is hard.
    weights = model.weight.detach().flatten().numpy()
    total = compute_batch_gradient(spec, task, weights)[1]
    run_reference_pass(spec, 1, model, loss, dataset)
    assert total == pytest.approx(model.weight.grad.flatten().numpy(), rel=1e-4)


@pytest.mark.parametrize("has_class_weights", [False, True])
def test_trial_interrupts_a_loop_that_two_samples_cannot_end(tmp_path, has_class_weights):
    arguments, tracer = {"has_class_weights": has_class_weights}, sys.gettrace()
    try:
        with pytest.raises(InputError, match="do not add up"):  # The negatives are in the batch.
            prepare_model(tmp_path, "create_triplet_model", arguments)
    except KeyboardInterrupt as error:
        pytest.fail(str(error))
    spec = prepare_model(tmp_path, "create_triplet_model", arguments, loss_reduction="shard_mean")
    task = load_task(spec)
    assert compute_gradient(task, task.create_weights())[1].any()
    assert sys.gettrace() is tracer


def test_loop_limit_does_not_interrupt_the_read_of_a_sample():
    source, namespace = (
        "def __getitem__(count):\n for index in range(count): pass\n return index",
        {},
    )
    exec(compile(source, f"{PACKAGE_PREFIX}0/model.py", "exec"), namespace)
    with limit_loops():
        assert namespace["__getitem__"](2 * MAX_LINE_COUNT) == 2 * MAX_LINE_COUNT - 1


def test_mixup_loss_has_a_zero_gradient_at_its_optimum(tmp_path):
    total, _ = compute_first_gradients(
        prepare_model(tmp_path, "create_mixup_model", loss_reduction="shard_mean", **SMALL_SHARDS)
    )
    assert total == pytest.approx([0], abs=1e-4)


@pytest.mark.parametrize("function", ["create_wape_model", "create_smoothed_classifier"])
def test_loss_that_divides_by_its_batch_sum_has_the_gradient_of_the_whole_batch(tmp_path, function):
    total, expected = compute_first_gradients(prepare_model(tmp_path, function, **SMALL_SHARDS))
    assert total == pytest.approx(expected, rel=1e-4)


@pytest.mark.parametrize(
    ("expression", "returns_loss"),
    [
        ("(x - y).abs().sum() / y.sum() + model.weight.square().sum()", False),
        ("((x - y).abs().sum() + model.outputs.square().sum()) / len(y)", False),
        ("(x * model.outputs - y).abs().mean()", False),
        ("(x - y).abs().sum() / y.sum()", True),
    ],
    ids=["wape", "attribute_sum", "attribute_rows", "loss_in_model"],
)
def test_shards_add_up_to_the_exact_gradient_of_the_loss(tmp_path, expression, returns_loss):
    arguments = {"expression": expression, "returns_loss": returns_loss}
    spec = prepare_model(tmp_path, "create_expression_model", arguments, **SMALL_SHARDS)
    total, expected = compute_first_gradients(spec)
    assert total == pytest.approx(expected, rel=1e-4)


def test_absent_target_has_a_zero_gradient_under_a_percentage_loss(tmp_path):
    task = load_task(prepare_model(tmp_path, "create_percentage_model"))
    weights = np.zeros(4, np.float32)
    results = [compute_gradient(task, weights, 1, shard) for shard in range(2)]
    assert sum(loss for loss, _ in results) == pytest.approx(0.5)
    assert sum(gradient for _, gradient in results) == pytest.approx([0, 0, -0.25, 0])


@pytest.mark.parametrize("momentum", [0.3, 0])
@pytest.mark.parametrize(("batch_size", "reduction"), [(64, "shard_mean"), (128, None)])
def test_batch_normalization_that_the_trial_skips_has_trained_statistics(
    tmp_path, momentum, batch_size, reduction
):
    arguments, training = {"momentum": momentum}, {"batch_size": batch_size, "steps": 20}
    spec = prepare_model(
        tmp_path, "create_skipping_model", arguments, training=training, loss_reduction=reduction
    )
    train_job(spec, tmp_path / "export")
    state = load_file(tmp_path / "export/model.safetensors")
    assert state["0.running_mean"].item() == pytest.approx(20, abs=0.3)
    assert momentum or state["0.num_batches_tracked"] == 20


def test_each_shard_of_a_model_with_batch_normalization_draws_from_all_series(tmp_path):
    data = write_history(tmp_path / "history.csv", [f"lane-{index:03}" for index in range(128)])
    task = load_task(prepare_model(tmp_path, "create_normalized_forecaster", data=data))
    for shard in range(2):
        series = task.load_batch(1, shard).values[1]
        assert 0.1 < (series < 64).float().mean() < 0.9


def test_torchscript_function_has_the_same_bits_in_every_call(tmp_path):
    task = load_task(prepare_model(tmp_path, "create_scripted_model"))
    weights = task.create_weights()
    assert len({compute_gradient(task, weights)[1].tobytes() for _ in range(4)}) == 1


@pytest.mark.parametrize(
    ("condition", "algorithm", "max_norm"),
    [
        ("step < 15", "AdamW", None),
        ("step < 15", "SGD", 100),
        ("step % 5 == 1", "AdamW", 100),
        ("step >= 25", "Adam", None),
        ("step < 20 or head.requires_grad_()", "AdamW", None),
        ("not 15 <= step < 100", "AdamW", None),
        ("not 33 <= step < 38", "AdamW", None),
    ],
)
def test_optimizer_skips_a_parameter_without_a_gradient(tmp_path, condition, algorithm, max_norm):
    arguments = {"condition": condition, "algorithm": algorithm}
    training = {"steps": 40, "batch_size": 64, "max_gradient_norm": max_norm}
    spec = prepare_model(tmp_path, "create_two_heads", arguments, training=training)
    task, numerics = load_task(spec), Numerics(spec)
    checkpoint, reference = chain.create_checkpoint(numerics, task), create_reference(spec)
    initial = deepcopy(reference.model.state_dict())
    for version in range(1, 41):
        payload = chain.compute_step(numerics, task, checkpoint).payload
        checkpoint = chain.advance_checkpoint(numerics, checkpoint, payload)
        snapshot = b"".join(chain.encode_checkpoint(numerics, checkpoint))
        checkpoint = chain.decode_checkpoint(numerics, snapshot)
        run_reference_pass(spec, version, *reference[:3])
        reference.optimizer.step()
    task.export(checkpoint.state.weights, tmp_path / "export")
    state = load_file(tmp_path / "export/model.safetensors")
    for name, expected in reference.model.named_parameters():
        assert (state[name] - expected).norm() < 0.03 * (expected - initial[name]).norm()


@pytest.mark.parametrize(("batch_size", "reduction"), [(65, "shard_mean"), (130, None)])
def test_optimizer_skips_a_module_that_every_large_trial_batch_uses(
    tmp_path, batch_size, reduction
):
    training = {"steps": 5, "batch_size": batch_size, "weight_decay": 1, "warmup_steps": 0}
    spec = prepare_model(
        tmp_path,
        "create_experts",
        {"width": 8, "count": 2},
        training=training,
        loss_reduction=reduction,
    )
    task, weights = train_job(spec, tmp_path / "export")
    is_changed = weights != task.create_weights()
    assert is_changed[:16].any() and not is_changed[16:].any()


def test_conditional_modules_add_no_padding_that_needs_a_larger_bit_budget(tmp_path):
    spec = prepare_model(tmp_path, "create_experts", {"width": 4100, "count": 30})
    assert spec.inputs.padding_ratio == 1


def test_validation_loader_does_not_get_the_collate_function_of_the_training_loader(tmp_path):
    task = load_task(prepare_model(tmp_path, "create_augmenting_loader"))
    assert task.evaluate(task.create_weights()) == {"validation_loss": 0}


def test_loader_with_its_own_iteration_is_refused(tmp_path):
    with pytest.raises(InputError, match=r"ScalingLoader\.__iter__"):
        prepare_model(tmp_path, "create_scaling_loader")


def test_cumulative_variances_of_unscaled_inputs_are_accurate(tmp_path):
    training = {"steps": 30, "batch_size": 256}
    train_job(prepare_model(tmp_path, "create_cumulative_model", training=training), tmp_path / "a")
    variances = load_file(tmp_path / "a/model.safetensors")["0.running_var"]
    assert variances.tolist() == pytest.approx([4e8, 900, 4e-4, 1e-4], rel=0.1)
