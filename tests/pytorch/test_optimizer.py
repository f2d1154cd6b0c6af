"""A torch.optim optimizer and its scheduler train as in plain PyTorch, or are refused by name."""

import re
import runpy

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from safetensors.torch import load_file
from torch_jobs import draw_indices, load_task, prepare_job, train_job

from gradcode.errors import InputError
from gradcode.jobs.validation import decide_rate_reduction
from gradcode.schema.records import ValidationRecord
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.resume import prepare_resumed_inputs
from gradcode.training import chain
from gradcode.training.numerics import Numerics
from gradcode.training.step_settings import compute_region_step

SOURCE = """
import torch
from torch import nn
from torch.optim import *
from torch.optim.lr_scheduler import *
from gradcode.torch import Training

def create():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(8, 16), nn.Tanh(), nn.Linear(16, 1))
    inputs = torch.randn(500, 8)
    dataset = torch.utils.data.TensorDataset(inputs, 3 * inputs[:, :1] - inputs[:, 1:2] + 2)
    first, last, every = (list(item.parameters()) for item in (model[0], model[2], model))
    optimizer = {optimizer}
    return Training(model, nn.MSELoss(), dataset, optimizer=optimizer, scheduler={scheduler})
"""


def prepare_optimizer(directory, optimizer, scheduler=None, **training):
    (file := directory / "model.py").write_text(
        SOURCE.format(optimizer=optimizer, scheduler=scheduler)
    )
    training = {"steps": 30, "batch_size": 128} | training
    spec = prepare_job(directory, "create", file=file, training=training)
    return spec, runpy.run_path(file)["create"]()


@pytest.mark.parametrize(
    ("optimizer", "scheduler", "max_norm"),
    [
        ("AdamW([dict(params=first, lr=0.004, weight_decay=2), dict(params=last)], "
         "0.02, (0.5, 0.9))",
         "CosineAnnealingLR(optimizer, 30)", None),
        ("Adam(every, 0.02, eps=0.1, weight_decay=0.5)", None, None),
        ("SGD(every, 0.01, momentum=0.9, weight_decay=0.3)", "StepLR(optimizer, 10, 0.3)", None),
        ("SGD(last, 0.1, momentum=0.5, nesterov=True)", None, 0.2),
        ("SGD(every, 0.01)", "OneCycleLR(optimizer, 0.02, 30, base_momentum=0.1)", None),
        ("AdamW(every)", "OneCycleLR(optimizer, 0.03, 30)", None),
    ],
)  # fmt: skip
def test_weights_follow_plain_pytorch(tmp_path, optimizer, scheduler, max_norm):
    spec, training = prepare_optimizer(tmp_path, optimizer, scheduler, max_gradient_norm=max_norm)
    train_job(spec, tmp_path / "export")
    model, optimizer = training.model, training.optimizer
    initial_state = {name: tensor.clone() for name, tensor in model.state_dict().items()}
    parameters = [item for group in optimizer.param_groups for item in group["params"]]
    for version in range(1, 31):
        inputs, targets = training.dataset[draw_indices(spec, version, 500)]
        optimizer.zero_grad()
        training.loss(model(inputs), targets).backward()
        torch.nn.utils.clip_grad_norm_(parameters, max_norm or np.inf)
        optimizer.step()
        if training.scheduler:
            training.scheduler.step()
    actual = load_file(tmp_path / "export" / "model.safetensors")
    for name, expected in model.state_dict().items():
        assert (actual[name] - expected).norm() <= 0.05 * (expected - initial_state[name]).norm()


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize(
    "scheduler",
    [
        "OneCycleLR(optimizer, [0.1, 0.5], 1000, cycle_momentum=False)",
        "LambdaLR(optimizer, [lambda i: min(i / 10, (1000 - i) / 990), lambda i: (i + 1) ** -0.5])",
        "SequentialLR(optimizer, [LinearLR(optimizer), "
        "CosineAnnealingWarmRestarts(optimizer, 300)], [5])",
    ],
)  # fmt: skip
def test_schedule_has_the_rate_of_every_step(tmp_path, scheduler):
    optimizer = "SGD([dict(params=first, lr=0.3), dict(params=last)], 0.02)"
    spec, training = prepare_optimizer(tmp_path, optimizer, scheduler, steps=1000)
    assert all(len(region.optimizer.rate_schedule) < 500 for region in spec.inputs.regions)
    for version in range(1, 1001):
        for region, group in zip(spec.inputs.regions, training.optimizer.param_groups, strict=True):
            factor = np.interp(version, *zip(*region.optimizer.rate_schedule, strict=True))
            rate = spec.config.training.learning_rate * region.optimizer.rate_factor * factor
            assert rate == pytest.approx(group["lr"], rel=1.1e-3, abs=4e-7)
        if version < 1000:
            training.scheduler.step()


def test_inputs_do_not_depend_on_the_step_count(tmp_path):
    arguments = tmp_path, "Adam(every)", "LambdaLR(optimizer, lambda i: max(0, 1 - i / 50))"
    short_spec, long_spec = (prepare_optimizer(*arguments, steps=count)[0] for count in (5, 500))
    assert short_spec.inputs == long_spec.inputs
    assert short_spec.inputs.regions[0].optimizer.rate_schedule == ((1, 1), (51, 0))


@pytest.mark.parametrize(
    ("optimizer", "scheduler", "settings", "reason"),
    [
        ("RMSprop(every)", None, {}, "optimizer RMSprop is not supported"),
        ("type('Lookahead', (Adam,), {})(every)", None, {}, "optimizer Lookahead"),
        ("Adam(every, amsgrad=True)", None, {}, "amsgrad=True"),
        ("AdamW([dict(params=first), dict(params=last, maximize=True)])", None, {}, "maximize"),
        ("SGD(every, momentum=0.9, dampening=0.5)", None, {}, r"dampening=0\.5"),
        ("SGD([*every, nn.Parameter(torch.ones(7))])", None, {}, r"shape \[7\] that is not"),
        ("SGD(every); optimizer.register_step_post_hook(print)", None, {}, "step hook"),
        ("Adam(every); model(inputs).sum().backward(); optimizer.step()", None, {}, "has state"),
        ("Adam(every)", "ReduceLROnPlateau(optimizer)", {}, "needs training.validation_interval"),
        ("Adam(every)", "LambdaLR(optimizer, lambda i: 9 - i)", {}, "fails at step 11"),
        ("Adam(every)", "StepLR(SGD(every), 5)", {}, "another optimizer"),
        ("Adam(every)", None, {"learning_rate": 0.5}, r"training\.learning_rate has no effect"),
    ],
)
def test_unsupported_option_is_refused_by_name(tmp_path, optimizer, scheduler, settings, reason):
    with pytest.raises(InputError, match=reason):
        prepare_optimizer(tmp_path, optimizer, scheduler, **settings)


def raise_step_count(spec, step_count, directory):
    config = replace(spec.config, training=replace(spec.config.training, steps=step_count))
    return prepare_resumed_inputs(spec, config, directory, open_input_reader(spec.inputs))


TWO_GROUPS = "SGD([dict(params=first), dict(params=last, lr=0.1)], 0.01, momentum=0.5)"


@pytest.mark.parametrize(
    ("scheduler", "step_count"),
    [
        ("CosineAnnealingWarmRestarts(optimizer, 10)", 600),
        ("StepLR(optimizer, 25_000)", 25_001),
        ("LambdaLR(optimizer, [lambda _: 1, lambda step: 1 + step % 2])", 600),
        ("CyclicLR(optimizer, 0.01, 0.01, 1)", 600),  # Only the momentum changes.
    ],
)
def test_resume_past_a_changing_schedule_is_refused(tmp_path, scheduler, step_count):
    spec, training = prepare_optimizer(tmp_path, TWO_GROUPS, scheduler)
    with pytest.raises(InputError, match=r"set training\.steps to at most") as error:
        raise_step_count(spec, step_count, tmp_path / "resumed")
    limit = int(re.search(r"at most (\d+)", str(error.value))[1])
    assert raise_step_count(spec, limit, tmp_path / "resumed").regions == spec.inputs.regions
    training.optimizer.step()
    for _ in range(limit - 1):
        training.scheduler.step()
    step = compute_region_step(spec, spec.inputs.regions[-1], limit)
    group = training.optimizer.param_groups[-1]
    expected = group["lr"], group["momentum"]
    assert (step.learning_rate, step.first_decay) == pytest.approx(expected, rel=2e-3)


LIGHTNING_SOURCE = """
import lightning, torch

class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(1, 1)

    def training_step(self, batch, _):
        return self.layer(batch[0]).square().mean()

    def configure_optimizers(self):
        optimizer = torch.optim.SGD(self.parameters(), 0.01)
        period = self.trainer.max_steps // 3
        scheduler = torch.optim.lr_scheduler.CosineAnnealingWarmRestarts(optimizer, period)
        return [optimizer], [{"scheduler": scheduler, "interval": "step"}]

def create():
    return Module(), torch.utils.data.DataLoader(torch.utils.data.TensorDataset(torch.ones(9, 1)))
"""


def test_resume_past_the_schedule_of_a_lightning_module_is_refused(tmp_path):
    pytest.importorskip("lightning")
    (file := tmp_path / "model.py").write_text(LIGHTNING_SOURCE)
    spec = prepare_job(tmp_path, "create", file=file, training={"steps": 30, "batch_size": 64})
    raise_step_count(spec, 200, tmp_path / "resumed")
    with pytest.raises(InputError, match=r"set training\.steps to at most"):
        raise_step_count(spec, 600, tmp_path / "resumed")


@pytest.mark.parametrize("scheduler", [None, "LinearLR(optimizer, total_iters=20)"])
def test_resume_past_a_schedule_that_has_ended_is_accepted(tmp_path, scheduler):
    spec, _ = prepare_optimizer(tmp_path, TWO_GROUPS, scheduler)
    assert raise_step_count(spec, 30_000, tmp_path / "resumed").regions == spec.inputs.regions


def test_export_has_the_moving_average_of_the_weights(tmp_path):
    (file := tmp_path / "model.py").write_text(
        SOURCE.format(optimizer="SGD(every, 0.02)", scheduler=None)
    )
    model = {"factory": f"{file}:create", "weight_average_decay": 0.9}
    spec = prepare_job(tmp_path, "create", model=model, training={"batch_size": 128})
    task, numerics = load_task(spec), Numerics(spec)
    checkpoint = chain.create_checkpoint(numerics, task)
    module = runpy.run_path(file)["create"]().model
    count = sum(parameter.numel() for parameter in module.parameters())
    expected = checkpoint.state.weights[:count].copy()
    for _ in range(20):
        payload = chain.compute_step(numerics, task, checkpoint).payload
        checkpoint = chain.advance_checkpoint(numerics, checkpoint, payload)
        expected = 0.9 * expected + 0.1 * checkpoint.state.weights[:count]
    task.export(checkpoint.state.weights, tmp_path / "export")
    module.load_state_dict(load_file(tmp_path / "export" / "model.safetensors"))
    actual = torch.nn.utils.parameters_to_vector(module.parameters()).detach().numpy()
    lag = np.linalg.norm(checkpoint.state.weights[:count] - expected)
    assert np.linalg.norm(actual - expected) < 0.02 * lag


@pytest.mark.parametrize(
    "statement", ["model = torch.compile(model)", "model.compile(mode='default')"]
)
def test_compiled_model_has_the_weights_of_the_eager_one(tmp_path, statement):
    source, results = SOURCE.format(optimizer=None, scheduler=None), []
    for text in (source, source.replace("    inputs =", f"    {statement}\n    inputs =")):
        (file := tmp_path / "model.py").write_text(text)
        train_job(prepare_job(tmp_path, "create", file=file, training={"steps": 2}), tmp_path / "m")
        tensors = load_file(tmp_path / "m" / "model.safetensors")
        results.append({name: tensor.tolist() for name, tensor in tensors.items()})
    assert results[0] == results[1]
    assert torch.compile.__module__ == "torch"


@pytest.mark.parametrize(
    "options",
    [
        "patience=1, min_lr=[0.02, 0]",
        "patience=0, cooldown=2, threshold=0.05, threshold_mode='abs'",
    ],
)
def test_rates_follow_reduce_on_plateau_four_steps_later(tmp_path, options):
    spec, training = prepare_optimizer(
        tmp_path,
        "SGD([dict(params=first), dict(params=last, lr=0.3)], 0.1)",
        f"ReduceLROnPlateau(optimizer, factor=0.5, {options})",
        validation_interval=10,
    )
    records, expected = [], [0.1, 0.3]

    def get_rates(version):
        return [compute_region_step(spec, x, version).learning_rate for x in spec.inputs.regions]

    for index, loss in enumerate(np.random.default_rng(0).random(20) + np.linspace(1, 0, 20), 1):
        records.append(ValidationRecord(10 * index - 3, {"validation_loss": 0}, 0, 0))  # A stop.
        records.append(ValidationRecord(10 * index, {"validation_loss": loss}, 0, 0))
        spec = decide_rate_reduction(spec, records) or spec
        assert decide_rate_reduction(spec, records) is None
        assert get_rates(10 * index + 3) == pytest.approx(expected)
        training.scheduler.step(loss)
        expected = [group["lr"] for group in training.optimizer.param_groups]
        assert get_rates(10 * index + 4) == pytest.approx(expected)
    assert len(spec.rate_reductions) > 2
