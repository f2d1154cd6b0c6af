"""Each hook of Lightning is run, refused unless the job lists it, or unused by Trainer.fit."""

import re
import runpy
import textwrap
import tomllib
from functools import wraps
from importlib.util import find_spec
from itertools import product
from pathlib import Path

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch_jobs import (
    compute_batch_gradient,
    draw_indices,
    load_task,
    prepare_job,
    train_job,
    write_history,
)

from gradcode.client.submission import merge_stored_config
from gradcode.errors import InputError
from gradcode.job_file import load_job_settings
from gradcode.schema.job_rules import JOB_REVISION
from gradcode.schema.records import JobRecord
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.pytorch.lightning_hooks import check_lightning_hooks
from gradcode.tasks.pytorch.model import call_factory
from gradcode.tasks.pytorch.numerics import OperatorPolicy
from gradcode.tasks.pytorch.predict import write_torch_forecasts
from gradcode.tasks.pytorch.resume import describe_torch_change
from gradcode.tasks.pytorch.source import Factory
from gradcode.tasks.registry import prepare_inputs
from gradcode.torch import read_state_dict

pytestmark = pytest.mark.skipif(not find_spec("lightning"), reason="needs lightning")
SOURCE = """
import lightning, numpy as np, torch
from torch.utils.data import DataLoader
from gradcode.torch import Training, mask_loss

SAMPLES = [torch.ones(1)] * 64

class Base(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.bias, self.layer = torch.nn.Parameter(torch.zeros(())), torch.nn.Linear(14, 14)

    def get_weight(self):
        return 1.0

    def training_step(self, batch):
        return -(self.get_weight() * self.bias * batch).mean()

    def configure_optimizers(self):
        return torch.optim.SGD([self.bias], lr=0.1)

class Module(Base):
{module}

class Data(lightning.LightningDataModule):
    def train_dataloader(self):
        return DataLoader(SAMPLES, 8)

    def val_dataloader(self):
        return DataLoader(SAMPLES, 8)

{data}

def create_model({parameters}):
    module = Module()
    return {result}
"""


def create_source(module="pass", data="", result="module, Data()", parameters=""):
    module, data = (textwrap.indent(textwrap.dedent(text), "    ") for text in (module, data))
    return SOURCE.format(module=module, data=data, result=result, parameters=parameters)


def check_hooks(ignored_hooks=(), **parts):
    factory = Factory("model.py", "create_model", create_source(**parts).encode(), {})
    policy = OperatorPolicy()
    training = call_factory(factory.load_function(policy), {}, None, 0, policy, 10)
    check_lightning_hooks(training, ignored_hooks, has_warm_start=False)
    return training


def prepare_module(directory, history=None, ignored_hooks=(), **parts):
    (file := directory / "model.py").write_text(create_source(**parts))
    sections = {
        "training": {"batch_size": 64, "steps": 10},
        **({"data": history} if history else {}),
    }
    return prepare_job(
        directory, "create_model", file=file, ignored_hooks=ignored_hooks, **sections
    )


def list_hooks():
    """Return the methods of the hook classes, and those that the Trainer's source calls by name."""
    import lightning.pytorch as package
    from lightning.pytorch.core import hooks

    text = "".join(path.read_text() for path in Path(package.__file__).parent.rglob("*.py"))
    names = {*re.findall(r'_call_(?:lightning_\w+|strategy)_hook\(\s*[\w.]+,\s*"(\w+)"', text)}
    names |= {*re.findall(r"^    def ([a-z]\w+)\(", Path(hooks.__file__).read_text(), re.M)}
    names |= {*re.findall(r'is_overridden\("(\w+)"', text), "predict_step", "test_step"}
    return [
        (owner, name)
        for owner, base in [
            ("module", package.LightningModule),
            ("data", package.LightningDataModule),
        ]
        for name in sorted(names)
        if callable(getattr(base, name, None))
        if owner == "data" or not hasattr(torch.nn.Module, name)
    ]


def test_each_hook_is_run_refused_or_named(caplog):
    hooks, ignored = list_hooks(), []
    assert len(hooks) > 65
    for owner, name in hooks:
        caplog.clear()
        result = "module, Data()"
        if (owner, name) in [("module", "train_dataloader"), ("module", "val_dataloader")]:
            result = "module" if name == "train_dataloader" else "module, DataLoader(SAMPLES)"
        method = f"def {name}(self, *_, **__):\n    raise KeyError('{name} has run')"
        try:
            loss = check_hooks(**{owner: method}, result=result).loss
            loss.train()(torch.ones(1))
            loss.eval()(torch.ones(1))
            message = caplog.text
        except (InputError, KeyError) as error:
            message = str(error)
        ignored += [(owner, name)] * (name not in message)
    assert ignored == []


@pytest.mark.filterwarnings("ignore")
def test_each_hook_that_a_trainer_calls_in_fit_is_run_or_refused():
    import lightning

    def record_calls(owner):
        for name in {name for _, name in list_hooks() if hasattr(owner, name)}:
            method = getattr(owner, name)
            recorder = wraps(method)(lambda *x, f=method, n=name, **y: names.add(n) or f(*x, **y))
            setattr(owner, name, recorder)
        return owner

    exec(create_source("def validation_step(self, batch): pass"), namespace := {})
    names, (module, data) = set(), namespace["create_model"]()
    lightning.Trainer(max_epochs=1, barebones=True).fit(record_calls(module), record_calls(data))
    assert {"on_train_batch_end", "on_validation_end", "teardown"} <= names
    for name in names - {"train_dataloader", "val_dataloader"}:
        with pytest.raises((InputError, KeyError), match=name):
            loss = check_hooks(module=f"def {name}(*_, **__): raise KeyError('{name}')").loss
            loss.train()(torch.ones(1))
            loss.eval()(torch.ones(1))


@pytest.mark.parametrize(
    ("hook", "statement"),
    [
        ("on_train_batch_end", "self.bias.data.clamp_(min=0)"),
        ("on_train_epoch_start", "self.eval(); print(self.bias); self.train()"),
        ("on_train_end", "self.norm(torch.randn(64, 1))"),
        ("on_validation_epoch_end", "self.log('bias', self.bias)"),
        ("configure_callbacks", "return lightning.callbacks.StochasticWeightAveraging(0.1)"),
    ],
)
def test_uncalled_hook_is_refused_unless_the_job_lists_it(caplog, hook, statement):
    module = f"def {hook}(self, *_):\n    {statement}"
    with pytest.raises(InputError, match=rf'Module\.{hook};.*ignored_hooks = \["{hook}"\]$'):
        check_hooks(module=module)
    check_hooks([hook], module=module)
    assert "is not called" not in caplog.text


def test_refusal_names_all_hooks_and_the_complete_list(tmp_path):
    parts = {
        "module": "def on_train_end(self): 1 / 0\ndef on_fit_end(self): 1 / 0",
        "data": "def teardown(self, stage): 1 / 0",
    }
    hooks = ["on_train_end", "on_fit_end", "teardown"]
    with pytest.raises(InputError, match=r"call Module\.on_fit_end, Data\.teardown;") as info:
        prepare_module(tmp_path, ignored_hooks=hooks[:1], **parts)
    assert tomllib.loads(str(info.value).partition("then set ")[2]) == {
        "model": {"ignored_hooks": hooks}
    }
    weights = train_job(prepare_module(tmp_path, ignored_hooks=hooks, **parts), tmp_path / "m")[1]
    assert weights[0] == pytest.approx(1, rel=0.03, abs=0)


def test_resume_may_add_the_list(tmp_path):
    settings = load_job_settings(None, ['model.ignored_hooks=["on_fit_end"]'])
    config = merge_stored_config(JobRecord(prepare_module(tmp_path), 3, 16), settings)
    assert config.model.ignored_hooks == ("on_fit_end",)


def test_hook_that_a_trainer_does_not_call_in_fit_gets_a_warning(caplog):
    check_hooks(module="def test_step(self): pass\ndef on_test_end(self): pass")
    assert "Module.test_step is not called" in caplog.text


@pytest.mark.parametrize("name", ["on_epoch_end", "setup", "training_step", "validation_step"])
def test_list_may_have_only_uncalled_hooks(name):
    with pytest.raises(InputError, match=f"model.ignored_hooks has '{name}'"):
        check_hooks([name])


def test_list_needs_a_training_step():
    with pytest.raises(InputError, match="calls no training_step"):
        check_hooks(["on_fit_end"], result="module.layer, torch.nn.MSELoss(), SAMPLES")


def prepare_warm_start(directory, module, ignored_hooks=()):
    task = load_task(prepare_module(directory, module=module))
    task.export(task.create_weights() + 2, directory / "export")
    options = {"file": directory / "model.py", "ignored_hooks": ignored_hooks}
    return prepare_job(directory, "create_model", warm_start=directory / "export", **options)


@pytest.mark.parametrize("hook", ["on_fit_start", "on_train_start"])
def test_warm_start_is_refused_if_a_starting_hook_may_copy_the_weights(tmp_path, hook):
    module = f"def {hook}(self): self.anchor = getattr(self, 'anchor', self.bias.detach().clone())"
    with pytest.raises(InputError, match=rf'weights in the factory.*ignored_hooks = \["{hook}"'):
        prepare_warm_start(tmp_path, module)


def test_listed_starting_hook_runs_before_the_warm_start(tmp_path):
    module = "def on_train_start(self): self.get_weight = lambda: 3"
    spec = prepare_warm_start(tmp_path, module, ["on_train_start"])
    assert load_task(spec).create_weights()[0] == 2
    assert compute_bias_gradient(spec)[0] == pytest.approx(-3)


def test_hooks_are_checked_with_the_optimizer_of_the_factory(tmp_path):
    with pytest.raises(InputError, match=r"does not call Module\.on_train_batch_end"):
        prepare_module(
            tmp_path,
            module="def on_train_batch_end(self, *_): self.bias.data.clamp_(min=0)",
            result="Training(module, module.training_step, Data(), "
            "optimizer=module.configure_optimizers())",
        )


def test_plateau_on_a_value_of_an_uncalled_hook_is_refused():
    module = """
        def on_validation_epoch_end(self):
            self.log("val_loss", self.metric.compute())

        def configure_optimizers(self):
            scheduler = torch.optim.lr_scheduler.ReduceLROnPlateau(super().configure_optimizers())
            return dict(optimizer=scheduler.optimizer, lr_scheduler=scheduler, monitor="val_loss")
    """
    with pytest.raises(InputError, match="gets val_loss only from validation_step"):
        check_hooks(module=module)


def test_declared_count_gets_the_step_result_and_the_batch_after_the_hooks(tmp_path):
    module = """
        def on_after_batch_transfer(self, batch, _): return {"x": batch, "mask": batch > 40}
        def training_step(self, batch):
            values = np.ma.masked_array(batch["x"].numpy(), ~batch["mask"].numpy())
            return {"loss": self.bias * float(values.mean()), "width": 2}
    """
    count = "lambda outputs, batch: outputs['width'] * batch['mask'].sum()"
    samples = "list(torch.arange(64.0))"
    result = f"Training(module, module.training_step, {samples}, count_targets={count})"
    spec = prepare_module(tmp_path, module=module, result=result)
    expected = np.mean([index for index in draw_indices(spec, 6, 64) if index > 40])
    assert compute_bias_gradient(spec)[0] == pytest.approx(expected)


@pytest.mark.parametrize("optimizer", ["self.optimizers()", "self.optimizer"])
def test_rate_that_a_step_sets_is_refused(tmp_path, optimizer):
    module = f"""
        def training_step(self, batch):
            {optimizer}.param_groups[0]["lr"] = 0.001 * (self.global_step + 1)
            return super().training_step(batch)

        def configure_optimizers(self):
            self.optimizer = super().configure_optimizers()
            return self.optimizer
    """
    with pytest.raises(InputError, match=r"training_step changes the optimizer's .* LambdaLR"):
        prepare_module(tmp_path, module=module)


def test_rate_that_on_train_start_sets_is_applied(tmp_path):
    module = "def on_train_start(self): self.optimizers().param_groups[0]['lr'] = 0.5"
    train_job(prepare_module(tmp_path, module=module), tmp_path / "model")
    assert read_state_dict(tmp_path / "model")["bias"].item() == pytest.approx(5, rel=0.03, abs=0)


ANNEALING_MODULE = """
    total_steps = 1000

    def get_weight(self):
        return self.global_step / self.total_steps

    def configure_optimizers(self):
        self.total_steps = self.trainer.estimated_stepping_batches
        self.layer.eval()
        return super().configure_optimizers()
"""


def compute_bias_gradient(spec):
    task = load_task(spec)
    weights = task.create_weights()
    return compute_batch_gradient(spec, task, weights, version=6)[1][0], task._training.model


def test_nodes_have_the_effects_of_configure_optimizers_also_after_a_resume(tmp_path):
    spec = prepare_module(tmp_path, module=ANNEALING_MODULE)
    config = replace(spec.config, training=replace(spec.config.training, steps=20))
    resumed = replace(spec, config=config)
    assert describe_torch_change(resumed, None, open_input_reader(spec.inputs)) is None
    for gradient, module in map(compute_bias_gradient, (spec, resumed)):
        assert gradient == pytest.approx(-5 / 10) and not module.layer.training


@pytest.mark.parametrize(("revision", "expected"), [(5, -5 / 1000), (JOB_REVISION, -3 * 5 / 10)])
def test_only_a_new_job_runs_the_transfer_hook_and_configures_nodes(tmp_path, revision, expected):
    data = "def transfer_batch_to_device(self, batch, device, index): return 3 * batch.to(device)"
    spec = prepare_module(tmp_path, module=ANNEALING_MODULE, data=data)
    spec = replace(spec, inputs=prepare_inputs(spec.config, tmp_path, revision), revision=revision)
    assert compute_bias_gradient(spec)[0] == pytest.approx(expected)


@pytest.mark.parametrize("value", ["np.float32(7)", "np.int64(7)", "7"])
def test_validation_loss_may_be_any_number(value):
    module = f"def validation_step(self, batch): self.log('val_loss', {value})"
    assert check_hooks(module=module).loss.eval()(torch.ones(1)).item() == 7


def test_forecast_passes_an_input_that_a_batch_hook_adds():
    module = """
        def on_after_batch_transfer(self, batch, _):
            return batch[0].mul_(2), torch.rand(1), batch[1].nan_to_num(), batch[1].isnan()

        def forward(self, *inputs):
            return inputs
    """
    batch = [torch.ones(1), torch.full([1], torch.nan)]
    inputs = check_hooks(module=module).loss.predict_outputs(batch)
    assert len(inputs) == 2 and inputs[0].item() == 2


def test_validation_loss_that_is_no_number_is_refused(tmp_path):
    module = "def validation_step(self, batch): self.log('val_loss', batch)"
    with pytest.raises(InputError, match="must log a scalar as val_loss"):
        prepare_module(tmp_path, module=module)


def test_data_module_from_datasets_trains_and_validates(tmp_path):
    datasets = "[torch.utils.data.Subset([torch.tensor(x)], [0] * 64) for x in (2.0, 3.0)]"
    result = f"module, lightning.LightningDataModule.from_datasets(*{datasets}, batch_size=8)"
    task, weights = train_job(prepare_module(tmp_path, result=result), tmp_path / "model")
    assert weights[0] == pytest.approx(2, rel=0.03, abs=0)
    assert task.evaluate(weights)["validation_loss"] == pytest.approx(-3 * weights[0])


@pytest.mark.parametrize(
    "methods",
    [
        "def on_after_batch_transfer(self, batch, _): return batch[0] * 0, batch[1]",
        "def predict_step(self, batch): return self(batch[0] * 0)",
        *(
            f"def on_after_batch_transfer(self, batch, _): return {result}"
            for result in [
                "batch[0] * (not self.trainer.predicting), batch[1]",
                "batch[0] * (self.trainer.state.fn != 'predict'), batch[1]",
                "batch[0] * 0, batch[1].nan_to_num(), ~batch[1].isnan()",
                "batch[0] * 0, batch[1], torch.ones_like(batch[1])",
                "[batch[0] * 0] if self.trainer.predicting else batch",
            ]
        ),
    ],
)
def test_forecast_uses_the_batch_hooks_and_predict_step(tmp_path, methods):
    """Each method makes the scaled forecast zero, which is the mean of the context."""
    module = f"""
        {methods}

        def forward(self, past):
            return past * (1 + self.bias)

        def training_step(self, batch):
            return mask_loss(torch.nn.L1Loss(reduction="none"))(self(batch[0]), batch[1])
    """
    history = write_history(tmp_path / "history.csv", "a", absent_fraction=0)
    parts = {"result": "module, history.create_windows(14)", "parameters": "history"}
    train_job(prepare_module(tmp_path, history, module=module, **parts), tmp_path / "model")
    write_torch_forecasts(str(tmp_path / "model"), history["path"], tmp_path / "forecast.csv")
    actual, past = (
        np.loadtxt(tmp_path / name, delimiter=",", skiprows=1, usecols=2)
        for name in ("forecast.csv", "history.csv")
    )
    assert actual == pytest.approx([past[-14:].mean()] * 14, abs=0.01)


SCHEDULED_MODULE = """
    def configure_optimizers(self):
        optimizer = torch.optim.SGD([self.bias], lr=0.01)
        scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: {factor})
        return [optimizer], [dict(scheduler=scheduler, {options})]
"""


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    ("factor", "options"),
    [
        *product(["self.global_step + 1", "3**self.current_epoch"], ["interval='step'", ""]),
        ("2**step", "interval='step', frequency=2"),
        ("2**step", "frequency=2"),
        ("1e-6 * 0.5**step", "interval='step'"),
    ],
)
def test_scheduler_reads_the_counters_of_a_trainer(tmp_path, factor, options):
    import lightning

    parts = {
        "module": SCHEDULED_MODULE.format(factor=factor, options=options),
        "result": "module, DataLoader(SAMPLES, 22)",
    }
    actual = train_job(prepare_module(tmp_path, **parts), tmp_path / "export")[1][0]
    module, loader = runpy.run_path(str(tmp_path / "model.py"))["create_model"]()
    lightning.Trainer(max_steps=10, barebones=True).fit(module, loader)
    assert actual == pytest.approx(module.bias.item(), rel=0.03, abs=0)


def test_validation_loss_applies_the_batch_hooks_once():
    module = """
        def on_after_batch_transfer(self, batch, _): return batch.div_(10)
        def training_step(self, batch): return batch.mean()
        def validation_step(self, batch): self.log("val_mae", 1.0)
    """
    assert check_hooks(module=module).loss.eval()(torch.tensor([100.0])) == 10


FILTERING_MODULE = """
    def forward(self, past): return self.layer(past)
    def training_step(self, batch): return (self(batch[0]) - batch[1]).abs().mean() + self.bias
    def on_after_batch_transfer(self, batch, _):
        past, targets = batch
        is_kept = {}
        return 2 * past[is_kept], targets[is_kept]
"""


def prepare_filtering_module(directory, condition):
    history = write_history(directory / "history.csv", "abcd", absent_fraction=0)
    parts = {"result": "module, history.create_windows(14)", "parameters": "history"}
    return prepare_module(directory, history, module=FILTERING_MODULE.format(condition), **parts)


def test_hook_that_drops_absent_targets_keeps_every_forecast(tmp_path):
    mask, wapes = "~targets.isnan().any(1)", []
    for condition in (mask, f"slice(None) if self.trainer.predicting else {mask}"):
        task = load_task(prepare_filtering_module(tmp_path, condition))
        wapes.append(task.evaluate(task.create_weights())["validation_wape"])
    assert wapes[0] == wapes[1]


def test_hook_that_drops_windows_of_a_forecast_is_refused(tmp_path):
    with pytest.raises(InputError, match="must keep all windows"):
        prepare_filtering_module(
            tmp_path, "~targets.isnan().any(1) & (torch.arange(len(past)) > 0)"
        )


def test_two_calls_of_the_factory_may_share_a_metric(tmp_path, monkeypatch):
    import torchmetrics

    monkeypatch.setattr(torchmetrics, "default_loss", torchmetrics.MeanSquaredError(), False)
    module = """
        def setup(self, stage): self.loss = __import__("torchmetrics").default_loss
        def training_step(self, batch): return self.loss(self.bias * batch, batch)
    """
    assert compute_bias_gradient(prepare_module(tmp_path, module=module))[0] == pytest.approx(-2)
