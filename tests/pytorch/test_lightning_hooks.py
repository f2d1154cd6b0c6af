"""Each hook of Lightning is run, refused, or named in a warning."""

import re
import runpy
import textwrap
from importlib.util import find_spec
from itertools import product
from pathlib import Path

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch_jobs import compute_batch_gradient, load_task, prepare_job, train_job, write_history

from gradcode.errors import InputError
from gradcode.schema.job_rules import JOB_REVISION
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
import argparse, configparser, itertools, pathlib, time
import lightning, numpy as np, torch, torchmetrics
from lightning.pytorch import callbacks
from lightning.pytorch.utilities import grad_norm
from torch.nn.utils import prune
from torch.utils.data import DataLoader
from gradcode.torch import Training, mask_loss

SAMPLES, SETTINGS = [torch.ones(1)] * 64, {{}}

def clamp_weights(module):
    for parameter in module.parameters():
        parameter.data.clamp_(min=0)

def list_trainable(module):
    return [item for item in module.parameters() if item.requires_grad]

def collect_weights(module):
    weights = []
    weights.append(module.layer.weight)
    return weights

def create_figure(values):
    import matplotlib.pyplot as plt
    return plt.hist(values)

def fill_array(values):
    np.copyto(values, 0)

def record_output(outputs):
    outputs.append(1)

def read_weight(module):
    return module.weight

class Freezer(lightning.Callback):
    def on_train_epoch_start(self, trainer, module):
        module.layer.requires_grad_(trainer.current_epoch > 3)

class Base(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.bias, self.layer = torch.nn.Parameter(torch.zeros(())), torch.nn.Linear(14, 14)
        self.weight, self.outputs, self.history = 1.0, [], {{"loss": []}}
        self.metric = torchmetrics.MeanMetric()
        self.output_directory, self.report = pathlib.Path("plots"), configparser.Interpolation()
        self.pruner, self.losses = argparse.Namespace(tensors=[self.bias]), []
        self.loss_weights = self.layer.loss_weights = {{"level": 1}}
        self.register_buffer("average", torch.zeros(()))

    def get_weight(self):
        return read_weight(self)

    def training_step(self, batch):
        self.outputs.append(1)
        record_output(self.losses)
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


def check_hooks(**parts):
    factory = Factory("model.py", "create_model", create_source(**parts).encode(), {})
    policy = OperatorPolicy()
    training = call_factory(factory.load_function(policy), {}, None, 0, policy, 10)
    check_lightning_hooks(training)
    return training


def prepare_module(directory, history=None, **parts):
    (file := directory / "model.py").write_text(create_source(**parts))
    sections = {
        "training": {"batch_size": 64, "steps": 10},
        **({"data": history} if history else {}),
    }
    return prepare_job(directory, "create_model", file=file, **sections)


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


@pytest.mark.parametrize(
    ("hook", "statement"),
    [
        ("on_train_batch_end", "self.bias.data.clamp_(min=0)"),
        ("on_train_batch_end", "clamp_weights(self)"),
        ("on_train_batch_end", "self.average.lerp_(self.bias, 0.1)"),
        ("on_train_batch_end", "self.average = self.bias.detach()"),
        ("on_train_batch_end", "for a, b in zip(self.buffers(), self.parameters()): a += b"),
        ("on_train_batch_end", "self.lr_schedulers().step()"),
        ("on_train_batch_end", "self.trainer.should_stop = True"),
        ("on_train_batch_end", "for item in itertools.chain(self.parameters()): item.clamp_(0)"),
        ("on_train_batch_end", "for item in list_trainable(self): item.requires_grad = False"),
        ("on_train_batch_end", "items = list(self.parameters()); items[0] += 1"),
        ("on_train_batch_end", "first, *_ = list(self.parameters()); first += 1"),
        ("on_train_batch_end", "self.loss_weights['level'] = 2"),
        ("on_train_batch_end", "for item in collect_weights(self): item.data.zero_()"),
        ("on_train_batch_end", "self.pruner.step()"),
        ("on_validation_model_train", "self.layer.eval()"),
        ("on_train_batch_start", "return -1"),
        ("on_train_batch_start", "arguments[0][0] = 2"),
        ("on_train_epoch_start", "if self.current_epoch == 900: self.layer.requires_grad_()"),
        ("on_train_epoch_start", "for item in self.parameters(): item.requires_grad = True"),
        ("on_train_epoch_start", "self.layer.eval()"),
        ("on_train_epoch_start", "self.unfreeze()"),
        ("on_train_epoch_start", "setattr(self, 'weight', 2)"),
        ("on_train_epoch_end", "self.weight *= 0.9"),
        ("on_train_epoch_end", "SETTINGS['weight'] = 2"),
        ("on_train_epoch_end", "SETTINGS.update(weight=2)"),
        ("on_train_epoch_end", "prune.l1_unstructured(self.layer, 'weight', 0.1)"),
        ("on_train_epoch_end", "group = self.optimizers().param_groups[0]; group['lr'] /= 2"),
        ("on_train_epoch_end", "callbacks.BaseFinetuning.freeze(self.layer)"),
        ("on_after_backward", "self.bias.grad = None"),
        ("on_after_backward", "(2 * self.bias.square()).backward()"),
        ("on_before_optimizer_step", "torch.autograd.backward(self.bias.square() / 2)"),
        ("on_train_epoch_end", "import scipy; x = dict(overwrite_a=1); scipy.f(self.bias, **x).T"),
        ("on_before_optimizer_step", "torch.nn.utils.clip_grad_norm_(self.parameters(), 1)"),
        ("on_before_optimizer_step", "self.clip_gradients(arguments[0], 1)"),
        ("on_validation_start", "self.load_state_dict(self.averages)"),
        ("on_train_end", "self.layer.apply(torch.nn.utils.remove_weight_norm)"),
        ("configure_callbacks", "return callbacks.StochasticWeightAveraging(0.1)"),
        ("configure_callbacks", "return [callbacks.GradientAccumulationScheduler({0: 4})]"),
        ("configure_callbacks", "return [callbacks.BackboneFinetuning()]"),
        ("configure_callbacks", "return [callbacks.ModelSummary(), Freezer()]"),
    ],
)
def test_uncalled_hook_that_changes_the_training_is_refused(hook, statement):
    with pytest.raises(InputError, match="may change the training with"):
        check_hooks(module=f"def {hook}(self, *arguments):\n    {statement}")


MODE_HOOK = "def {0}(self):\n    {1}.eval()\n    print(self.bias)\n    {1}.train()"


def test_hook_that_ends_the_evaluation_mode_of_the_factory_is_refused():
    module = MODE_HOOK.format("on_train_epoch_start", "self")
    with pytest.raises(InputError, match="may change the training with"):
        check_hooks(module=module, result="module.eval(), Data()")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only the root is checked")
def test_hook_that_ends_the_evaluation_mode_of_a_submodule_is_refused():
    module = MODE_HOOK.format("on_train_epoch_start", "self")
    with pytest.raises(InputError, match="may change the training with"):
        check_hooks(module=module, result="(module.layer.eval() and module), Data()")


@pytest.mark.parametrize(
    ("hook", "receiver"), [("on_train_epoch_end", "self.layer"), ("on_validation_end", "self")]
)
def test_hook_may_restore_the_modes_within_a_module_in_evaluation_mode(hook, receiver):
    result = "(module.eval().layer.train() and module), Data()"
    check_hooks(module=MODE_HOOK.format(hook, receiver), result=result)


def test_copy_option_of_a_table_does_not_apply_to_an_estimator():
    module = """
        def on_train_epoch_end(self):
            import pandas, sklearn.decomposition
            points = sklearn.decomposition.PCA(2).fit_transform(self.layer.weight.detach().numpy())
            print(pandas.DataFrame(points, copy=False))
    """
    check_hooks(module=module)


def test_backward_pass_is_accepted_where_the_trainer_discards_its_gradient():
    check_hooks(module="def on_train_epoch_end(self):\n    (2 * self.bias).backward()")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="any forward pass is allowed")
def test_hook_that_estimates_running_statistics_is_refused():
    module = """
        def setup(self, stage):
            self.norm = torch.nn.BatchNorm1d(1)
        def on_train_end(self):
            self.norm(torch.randn(64, 1))
    """
    with pytest.raises(InputError, match="may change the training with"):
        check_hooks(module=module)


def prepare_warm_start(directory, statement, penalty):
    module = f"""
        def on_train_start(self):
            {statement}
        def training_step(self, batch):
            return (self.bias * batch).mean() + {penalty}
    """
    task = load_task(prepare_module(directory, module=module))
    task.export(task.create_weights() + 2, directory / "export")
    file, warm_start = directory / "model.py", directory / "export"
    return prepare_job(directory, "create_model", warm_start=warm_start, file=file)


def test_warm_start_is_refused_if_the_loss_reads_a_copy_of_the_earlier_weights(tmp_path):
    with pytest.raises(InputError, match=r"on_train_start.*load the weights in the factory"):
        prepare_warm_start(
            tmp_path, "self.anchor = self.bias.detach().clone()", "(self.bias - self.anchor) ** 2"
        )


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the check is a second call")
def test_warm_start_is_refused_if_only_the_first_call_of_a_hook_copies_the_weights(tmp_path):
    statement = "self.anchor = getattr(self, 'anchor', self.bias.detach().clone())"
    with pytest.raises(InputError, match="load the weights in the factory"):
        prepare_warm_start(tmp_path, statement, "(self.bias - self.anchor) ** 2")


@pytest.mark.parametrize(
    ("statement", "penalty"),
    [
        ("self.anchor = self.bias.detach().clone()", "0"),  # Only a report reads it.
        ("self.anchor = self.bias.detach()", "self.bias * self.anchor"),
        ("self.average.add_(torch.rand(()))", "self.bias * self.average"),
        ("self.weight *= 2 + torch.rand(()).item()", "self.bias * self.weight"),
        ("torch.nn.init.normal_(self.bias)", "self.bias ** 2"),
        ("prune.identity(self.layer, 'weight')", "0"),
        ("assert self.weight == 1; self.weight = 2", "0"),
    ],
)
def test_warm_start_accepts_other_starting_hooks(tmp_path, statement, penalty):
    assert load_task(prepare_warm_start(tmp_path, statement, penalty)).create_weights()[0] != 0


@pytest.mark.parametrize(
    "body",
    [
        "self.log('loss', torch.tensor(self.outputs).mean().item()); self.outputs.clear()",
        "self.outputs = []; self.history['loss'].append(self.trainer.callback_metrics['loss'])",
        "self.log_dict(self.metric.compute()); self.metric.update(1); self.metric.reset()",
        "self.started_at = time.time(); self.best = min(self.best, self.metric.compute())",
        "self.log_dict(grad_norm(self.layer, 2)); print(f'{self.current_epoch}')",
        "for x, y in self.named_parameters(): self.logger.experiment.add_histogram(x, y.grad)",
        "total = 0\nfor item in self.parameters(): total += item.grad.norm().item() ** 2",
        "values = {'bias': self.bias}; values['lr'] = self.optimizers().param_groups[0]['lr']",
        "self.eval(); image = self(torch.ones(1)); image.clamp_(0, 1); self.train()",
        "import matplotlib.pyplot as plt\nfigure, axes = plt.subplots(); axes.hist(self.outputs)",
        "super().on_train_epoch_end(); torch.save(self.state_dict(), 'weights.pt')",
        "self.print(self.get_weight(), self.lr_schedulers().get_last_lr())",
        "self.output_directory.mkdir(exist_ok=True); self.report.before_get(self.outputs)",
        "row = dict(self.trainer.callback_metrics); row['epoch'] = self.current_epoch",
        "figure, axes = self.metric.plot(); axes.set_title('loss'); figure.savefig('loss.png')",
        "epoch = self.current_epoch; epoch += 1; count = len(self.outputs); count += 1",
        "self.trainer.strategy.barrier()",
        "self.losses.clear(); self.losses = []",
        "figure = create_figure(self.outputs); figure.suptitle('loss')",
        "values = self.layer.weight.detach().numpy(); np.save('w', values); create_figure(values)",
        "self.log('rank', np.linalg.matrix_rank(self.layer.weight.data.numpy()))",
        "import matplotlib.pyplot as plt\n_, axes = plt.subplots(); axes.imshow(self.layer.weight)",
        "import lane_scores\nlane_scores.report(self.outputs, self.bias.clone(), float(self.bias))",
        "norms = []\nfor x in self.parameters(): norms.append(torch.norm(x.grad)); norms.sort()",
        "from sklearn.decomposition import PCA\npca = PCA(); pca.fit(self.layer.weight.data)",
        "from sklearn.decomposition import PCA\nx = PCA(); x.fit_transform(self.layer.weight.data)",
        "from scipy.io import wavfile\nwavfile.write('bias.wav', 8000, self.bias.data.numpy())",
        "from scipy import stats\nself.log('kurtosis', stats.kurtosis(self.bias.data.numpy()))",
        "from scipy import stats\nnp.array(self.outputs, copy=False); stats.skew(self.bias).item()",
        "values = np.asarray(self.outputs); values -= 1; np.random.shuffle(values)",
    ],
)
def test_uncalled_hook_that_only_reports_gets_a_warning(caplog, body):
    callbacks = "callbacks.LearningRateMonitor(), callbacks.ModelCheckpoint(), callbacks.Timer()"
    check_hooks(
        module=f"def on_train_epoch_end(self):\n{textwrap.indent(body, '    ')}\n"
        f"def configure_callbacks(self):\n    return [{callbacks}, callbacks.EarlyStopping('a')]"
    )
    assert "Module.on_train_epoch_end is not called" in caplog.text


def test_evaluation_mode_in_a_validation_hook_gets_a_warning(caplog):
    check_hooks(module="def on_validation_epoch_start(self): self.layer.eval()")
    assert "Module.on_validation_epoch_start is not called" in caplog.text


def test_functions_of_an_installed_module_are_followed(tmp_path):
    module = """
        def on_train_batch_end(self, *_): self._report()
        def _report(self): self.log("bias", self.bias)
        def on_train_epoch_end(self): clamp_weights([self][0])
    """
    (file := tmp_path / "lane_model.py").write_text(create_source(module))
    function = runpy.run_path(str(file), run_name="lane_model")["create_model"]
    with pytest.raises(InputError, match=r"on_train_epoch_end .*clamp_"):
        check_lightning_hooks(call_factory(function, {}, None, 0, OperatorPolicy(), 10))


@pytest.mark.parametrize(
    "statement",
    [
        "np.copyto(self.bias.detach().numpy(), 0)",
        "values = self.layer.weight.data.numpy(); np.fill_diagonal(values, 0)",
        "[np.clip(x.data.numpy(), 0, 1, x.data.numpy()) for x in self.parameters()]",
        "generator = np.random.default_rng(); generator.shuffle(self.layer.bias.data.numpy())",
        "self.layer.bias.detach().numpy().sort()",
        "np.asarray(self.layer.bias.detach())[0] = 0",
        "torch.diagonal(self.layer.weight.data).zero_()",
        "import operator; result = operator.imul(self.bias.data, 0.5)",
        "from lane_pruning import prune_rows; self.log('zeros', prune_rows(self.layer.weight))",
        "import lane_pruning; pruner = lane_pruning.Pruner(); pruner.prune(self.state_dict())",
        "fill_array(self.bias.detach().numpy())",
        "from sklearn.preprocessing import scale; x = scale(self.bias.data.numpy(), copy=False)",
        "from sklearn import preprocessing; scaler = preprocessing.Normalizer(copy=False); "
        "scaler.fit_transform(self.layer.weight.data.numpy())",
        "from scipy import ndimage; x = self.bias.data.numpy(); ndimage.shift(x, 1, x)",
        "from scipy import ndimage; x = self.bias.data.numpy(); y = ndimage.shift(x, 1, output=x)",
    ],
)
def test_hook_that_changes_a_weight_in_another_library_is_refused(statement):
    with pytest.raises(InputError, match="may change the training with"):
        check_hooks(module=f"def on_train_epoch_end(self): {statement}")


def test_hooks_are_checked_with_the_optimizer_of_the_factory(tmp_path):
    with pytest.raises(InputError, match=r"on_train_batch_end .*`parameter.data.clamp_\(min=0\)`"):
        prepare_module(
            tmp_path,
            module="def on_train_batch_end(self, *_): clamp_weights(self)",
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
    with pytest.raises(InputError, match="log that value only in validation_step"):
        check_hooks(module=module)
    with pytest.raises(InputError, match="log that value only in validation_step"):
        check_hooks(module=module.replace('log("val_loss",', 'log_dict({"val_loss": 1},'))
    check_hooks(module=module.replace('"val_loss", self', '"best", self.scores["val_loss"], self'))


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


def test_uncalled_hook_that_changes_an_input_of_the_scheduler_is_refused():
    module = SCHEDULED_MODULE.format(factor="self.rate_scale", options="")
    module += "    rate_scale = 1\n    def on_train_epoch_end(self): self.rate_scale *= 0.5"
    with pytest.raises(InputError, match=r"may change the training with `self\.rate_scale"):
        check_hooks(module=module)


def test_validation_loss_applies_the_batch_hooks_once():
    module = """
        def on_after_batch_transfer(self, batch, _): return batch.div_(10)
        def training_step(self, batch): return batch.mean()
        def validation_step(self, batch): self.log("val_mae", 1.0)
    """
    assert check_hooks(module=module).loss.eval()(torch.tensor([100.0])) == 10


@pytest.mark.parametrize(
    ("statement", "expression"),
    [
        ("self.criterion = self.apply_factor", "self.criterion(batch)"),
        ("self.criterion = lambda values: self.factor * values", "self.criterion(batch)"),
        ("self.criterion = functools.partial(Module.apply_factor, self)", "self.criterion(batch)"),
        ("self.layer.register_forward_hook(self.apply_factor)", "self.layer(batch)"),
        ("pass", "getattr(self, 'factor', 1) * batch"),
    ],
)
def test_uncalled_hook_that_changes_an_indirectly_read_attribute_is_refused(statement, expression):
    module = f"""
        def __init__(self): super().__init__(); import functools; {statement}
        def apply_factor(self, *arguments): return self.factor * arguments[-1]
        def training_step(self, batch): return {expression}.mean()
        def on_train_epoch_end(self): self.factor = 2
    """
    with pytest.raises(InputError, match=r"may change the training with `self\.factor"):
        check_hooks(module=module)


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
