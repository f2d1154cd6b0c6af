"""State that a forward pass changes is carried into the export, or the job is refused."""

import runpy
from pathlib import Path

import numpy as np
import pytest
import torch
from safetensors.torch import load_file
from torch_jobs import compute_gradient, draw_indices, load_task, prepare_job, train_job

from gradcode.errors import InputError

FILE = Path(__file__).with_name("state_models.py")
FACTORIES = runpy.run_path(FILE)
COUNTER = "self.register_buffer('count', torch.tensor(0))"
PEAK = "self.register_buffer('peak', torch.tensor({}.0))"
MEAN = "self.register_buffer('mean', torch.zeros(8))"


def prepare_script(directory, setup="", update="", always="", **sections):
    arguments = {"setup": setup, "update": update, "always": always}
    return prepare_job(directory, "create_scripted_model", arguments, file=FILE, **sections)


def train_with_pytorch(spec, model, loss, dataset):
    config = spec.config.training
    optimizer = torch.optim.Adam([*model.parameters(), *loss.parameters()], betas=(0.9, 0.99))
    for version in range(1, config.steps + 1):
        factor = float(np.interp(version, [0, 20, 200], [0, 1, 0.1]))
        optimizer.param_groups[0]["lr"] = config.learning_rate * factor
        inputs, targets = dataset[draw_indices(spec, version, len(dataset))]
        optimizer.zero_grad()
        loss(model(inputs), targets).backward()
        optimizer.step()


@pytest.mark.long
@pytest.mark.parametrize(
    "kind",
    [
        "slow_momentum",
        "cumulative",
        "unscaled_inputs",
        "spectral_norm",
        "spectral_norm_hook",
        "averaged_teacher",
    ],
)
def test_export_is_as_accurate_as_plain_pytorch(tmp_path, kind):
    training = {"steps": 600, "batch_size": 256, "learning_rate": 0.05}
    training |= {"warmup_steps": 20, "decay_steps": 180}
    spec = prepare_job(tmp_path, "create_model", {"kind": kind}, file=FILE, training=training)
    task, weights = train_job(spec, tmp_path / "model")
    model, loss, dataset, validation = FACTORIES["create_model"](kind)
    inputs, targets = validation.tensors
    train_with_pytorch(spec, model, loss, dataset)
    expected_loss = loss(model.eval()(inputs), targets).item()
    model.load_state_dict(load_file(tmp_path / "model" / "model.safetensors"))
    actual_loss = loss(model(inputs), targets).item()
    assert actual_loss < expected_loss + 0.002  # The untrained models have a loss above 10.
    assert task.evaluate(weights)["validation_loss"] == pytest.approx(actual_loss, abs=1e-5)


def test_averages_and_counters_follow_the_steps(tmp_path):
    setup = f"{MEAN}; {COUNTER}; self.register_buffer('is_ready', torch.tensor(False))"
    setup += "; self.register_buffer('time', torch.tensor(5.0))"
    setup += "; self.register_buffer('mask', torch.tensor([0.1, -torch.inf]))"
    update = "self.mean = 0.9 * self.mean + 0.1 * x.mean(0); self.count += 3; self.time -= 1"
    update += "; self.is_ready.fill_(True)"
    spec = prepare_script(tmp_path, setup, update, training={"steps": 12, "batch_size": 64})
    train_job(spec, tmp_path / "model")
    inputs, expected_mean = FACTORIES["create_data"](2000, 0).tensors[0], 0
    for version in range(1, 13):
        batch_mean = inputs[draw_indices(spec, version, 2000)].mean(0)
        expected_mean = 0.9 * expected_mean + 0.1 * batch_mean
    tensors = load_file(tmp_path / "model" / "model.safetensors")
    assert torch.allclose(tensors["mean"], expected_mean, rtol=0.02)
    assert [tensors[name].item() for name in ("count", "time", "is_ready")] == [36, -7, True]
    assert torch.equal(tensors["mask"], torch.tensor([0.1, -torch.inf]))


@pytest.mark.parametrize("later_update", ["pass", "self.rows.lerp_(x.mean(0), 1e-6)"])
def test_state_that_the_first_pass_sets_is_exact_and_from_one_batch(tmp_path, later_update):
    setup = f"{COUNTER}; self.register_buffer('variance', torch.ones(2))"
    setup += "; self.register_buffer('rows', torch.zeros(8, 8))"
    update = "self.count += 1\nif self.count == 1: self.rows.copy_(x[:8])"
    update += f"; self.variance.copy_(torch.tensor([1e6, 1e-6]))\nelse: {later_update}"
    spec = prepare_script(tmp_path, setup, update, training={"steps": 4, "batch_size": 64})
    train_job(spec, tmp_path / "model")
    state = load_file(tmp_path / "model" / "model.safetensors")
    assert state["variance"].tolist() == pytest.approx([1e6, 1e-6], rel=1e-6)
    samples = FACTORIES["create_data"](2000, 0).tensors[0]
    assert (state["rows"][:, None] - samples).abs().amax(2).amin(1).max() < 1e-3


@pytest.mark.parametrize("is_frozen", [False, True])
def test_single_change_of_requires_grad_stops_the_job_with_the_name(tmp_path, is_frozen):
    setup = f"{COUNTER}; self.bias.requires_grad_({not is_frozen})"
    update = f"self.count += 1\nif self.count == 9: self.bias.requires_grad_({is_frozen})"
    task = load_task(prepare_script(tmp_path, setup, update))
    expected = compute_gradient(task, weights := task.create_weights())[1]
    with pytest.raises(InputError, match="requires_grad of bias"):
        compute_gradient(task, weights, 9)
    assert np.array_equal(compute_gradient(task, weights)[1], expected)


def test_mask_in_a_float_buffer_is_exact(tmp_path):
    setup = f"{COUNTER}; self.register_buffer('mask', torch.ones(16, 32))"
    update = "self.count += 1\nif self.count % 5 == 0: "
    update += "self.mask.copy_((torch.arange(32) + self.count) % 4 > 1)"
    spec = prepare_script(tmp_path, setup, update, training={"steps": 20, "batch_size": 64})
    train_job(spec, tmp_path / "model")
    mask = load_file(tmp_path / "model/model.safetensors")["mask"]
    assert mask.tolist() == [[0, 0, 1, 1] * 8] * 16


@pytest.mark.parametrize(("step_count", "shift"), [(6, "self.count"), (6, "0"), (7, "0"), (9, "0")])
def test_warm_start_between_periodic_updates_carries_the_mask(tmp_path, step_count, shift):
    setup = f"{COUNTER}; self.register_buffer('mask', torch.ones(16, 32))"
    update = "self.count += 1\nif self.count % 5 == 0: "
    update += f"self.mask.copy_((torch.arange(32) + ({shift} if self.count != 10 else 2)) % 4 > 1)"
    training = {"steps": step_count, "batch_size": 64}
    train_job(prepare_script(tmp_path, setup, update, training=training), tmp_path / "model")
    training["steps"] = 10 - step_count
    spec = prepare_script(tmp_path, setup, update, training=training, warm_start=tmp_path)
    train_job(spec, tmp_path / "second")
    mask = load_file(tmp_path / "second/model.safetensors")["mask"]
    assert mask.tolist() == [[1, 1, 0, 0] * 8] * 16


@pytest.mark.parametrize("condition", ["True", "self.count % 10 == 0"])
def test_random_mask_is_refused_by_name(tmp_path, condition):
    setup = f"{COUNTER}; self.register_buffer('mask', torch.ones(100))"
    update = f"self.count += 1\nif {condition}: self.mask.copy_(torch.rand(100) < 0.2)"
    with pytest.raises(InputError, match=r"changes mask by (a rule|integers)"):
        prepare_script(tmp_path, setup, update)


@pytest.mark.parametrize(
    "condition", ["count == 2", "count % 25 == 0", "9 < count and count % 25 == 1"]
)
def test_requires_grad_that_later_passes_inherit_is_refused_by_name(tmp_path, condition):
    setup = f"{COUNTER}; self.bias.requires_grad_(False)"
    update = f"count = self.count.add_(1)\nif {condition}: self.bias.requires_grad_(True)"
    with pytest.raises(InputError, match="requires_grad of bias"):
        prepare_script(tmp_path, setup, update)


@pytest.mark.parametrize("flag", ["self.count > 9", "self.count % 2 == 0"])
def test_requires_grad_that_every_pass_sets_is_accepted(tmp_path, flag):
    update = f"self.count += 1; self.bias.requires_grad_(bool({flag}))"
    task = load_task(prepare_script(tmp_path, COUNTER, update))
    gradients = [compute_gradient(task, task.create_weights(), version)[1] for version in (9, 10)]
    assert [bool(gradient[8]) for gradient in gradients] == [False, True]


def test_single_call_of_eval_in_a_pass_applies_to_later_steps(tmp_path):
    setup = f"{COUNTER}; self.norm = nn.BatchNorm1d(8)"
    update = "self.count += 1\nif self.count == 6: self.norm.eval()\nx = self.norm(x)"
    spec = prepare_script(tmp_path, setup, update, training={"steps": 20, "batch_size": 64})
    train_job(spec, tmp_path / "model")
    mean = load_file(tmp_path / "model/model.safetensors")["norm.running_mean"].mean()
    assert mean.item() == pytest.approx(2 * (1 - 0.9**5), rel=0.2)


@pytest.mark.parametrize(("first_step", "prime"), [(4, 61), (100, 4093)])
def test_each_module_keeps_its_mode_between_two_changes(tmp_path, first_step, prime):
    setup = f"{COUNTER}; self.layers = nn.ModuleList(nn.Dropout() for _ in range(100))"
    update = f"""
step = self.count.add_(1).item() - {first_step}
for index, layer in enumerate(self.layers):
    start, stop = index % 3, 5 + index % 7
    assert len(x) != 32 or layer.training != (start < step <= stop)  # Not in the trial.
    if step in (start, stop): layer.train(step == stop)"""
    training = {"steps": first_step + 15, "batch_size": 64}
    spec = prepare_script(tmp_path, setup, update, training=training, compression={"prime": prime})
    train_job(spec, tmp_path / "model")
    assert load_file(tmp_path / "model/model.safetensors")["count"] == first_step + 15


def test_validation_does_not_use_the_cache_of_an_earlier_validation(tmp_path):
    always = "if not self.training and self.cache is None: self.cache = self.bias.clone()"
    always += "\nx = x + (self.bias if self.training else self.cache)"
    spec = prepare_script(tmp_path, "self.cache = None", "self.cache = None", always)
    task = load_task(spec)
    task.evaluate(weights := task.create_weights())
    expected = load_task(spec).evaluate(weights + 1)["validation_loss"]
    assert task.evaluate(weights + 1)["validation_loss"] == expected


def test_periodic_update_is_carried_and_spares_other_state(tmp_path):
    setup = f"{MEAN}; {COUNTER}; self.register_buffer('copy', torch.zeros(8))"
    update = "self.count += 1; self.mean.lerp_(torch.ones(8), 0.5)\n"
    update += "if self.count % 40 == 0: self.copy.copy_(self.count * 25.01)"
    spec = prepare_script(tmp_path, setup, update, training={"steps": 40, "batch_size": 64})
    train_job(spec, tmp_path / "model")
    tensors = load_file(tmp_path / "model" / "model.safetensors")
    assert tensors["copy"].tolist() == pytest.approx([1000.4] * 8, rel=0.05)
    assert tensors["mean"].tolist() == pytest.approx([1] * 8, rel=1e-3)


@pytest.mark.parametrize(("batch_size", "reduction"), [(64, "shard_mean"), (128, None)])
def test_normalization_in_a_branch_that_the_trial_missed_is_carried(
    tmp_path, batch_size, reduction
):
    setup = "self.norm, self.unused = nn.BatchNorm1d(8), nn.BatchNorm1d(8)"
    update = "if len(x) in (32, 64): x = self.norm(x)"  # A shard, or half of one.
    training = {"steps": 20, "batch_size": batch_size}
    spec = prepare_script(tmp_path, setup, update, training=training, loss_reduction=reduction)
    train_job(spec, tmp_path / "model")
    tensors = load_file(tmp_path / "model" / "model.safetensors")
    assert tensors["norm.running_mean"].mean().item() == pytest.approx(2 * (1 - 0.9**20), rel=0.1)
    assert tensors["unused.running_var"].tolist() == [1] * 8


@pytest.mark.long
def test_loss_parameter_is_trained_exported_and_warm_started(tmp_path):
    training = {"steps": 15, "batch_size": 64, "learning_rate": 0.05}
    training |= {"warmup_steps": 20, "decay_steps": 180}
    arguments = {"kind": "learnable_loss"}
    spec = prepare_job(tmp_path, "create_model", arguments, file=FILE, training=training)
    _, weights = train_job(spec, tmp_path / "model")
    model, loss, dataset, _ = FACTORIES["create_model"](**arguments)
    train_with_pytorch(spec, model, loss, dataset)
    expected = loss.log_variance.item()
    model.load_state_dict(load_file(tmp_path / "model" / "model.safetensors"))
    loss.load_state_dict(load_file(tmp_path / "model" / "loss.safetensors"))
    assert expected > 0.2
    assert loss.log_variance.item() == pytest.approx(expected, rel=0.05)
    spec = prepare_job(tmp_path, "create_model", arguments, tmp_path, FILE)
    assert np.array_equal(load_task(spec).create_weights(), weights)


@pytest.mark.parametrize(
    ("setup", "update", "always", "reason"),
    [
        ("self.calls = 0", "self.calls += 1", "", r"model\.calls"),
        ("self.log = []", "self.log.append(1)", "x = x * (len(self.log) < 99)", r"model\.log"),
        ("self.log = []", "self.log.append(1)", "x = x if self.training else x * len(self.log)",
         "evaluation mode depend on earlier passes"),
        ("self.mean = 0", "self.mean = 0.9 * self.mean + x.mean()", "", r"model\.mean"),
        (MEAN[:-1] + ", persistent=False)", "self.mean += x.mean(0)", "", r"model\.mean"),
        ("self.last = 1.0", "self.last = x.mean()", "x = x - self.last", r"evaluation.*\.last"),
        ("self.first = None", "if self.first is None: self.first = x.mean()\nx = x - self.first",
         "", r"model\.first"),
        ("", "self.weight.data.clamp_(-9, 9)", "", "trained parameter weight"),
        ("", "self.weight.data = self.weight.data * 1", "", "trained parameter weight"),
        (COUNTER, "self.count += len(x)", "", "changes count by integers"),
        (COUNTER, "self.count = (self.count + 1) % 1000", "", "changes count by integers"),
        (MEAN, "self.mean += len(x)", "", "changes mean by integers"),
        (MEAN, "self.mean += x.sum(0)", "", "mean by a rule that is not an average"),
        (f"{MEAN}; {COUNTER}", "self.count += 1\nif self.count > 10: self.mean += x.sum(0)", "",
         "mean by a rule"),
        (COUNTER, "if not self.count: self.bias.data.copy_(x.mean())\nself.count.fill_(1)", "",
         "trained parameter bias"),
        (MEAN, "self.mean = self.mean.maximum(x.amax(0))", "", "mean by a rule"),
        (PEAK.format(0), "self.peak = self.peak.maximum(x.max())", "", "peak by a rule"),
        (PEAK.format(99), "self.peak = self.peak.maximum(x.max())", "", "peak by a rule"),
        (PEAK.format(-99), "self.peak.clamp_(max=x.min())", "", "peak by a rule"),
        ("self.register_buffer('queue', torch.zeros(99, 8))",
         "self.queue = torch.cat([x, self.queue])[:99]", "", "queue by a rule"),
        ("self.register_buffer('bank', torch.zeros(9999))",
         "self.bank[(x[:, 0] * 100).long()] = x[:, 1]", "", "bank by a rule"),
        (MEAN, "self.mean = x[:, 0]", "", "the shape of mean"),
        (MEAN + "; self.mean += torch.inf", "self.mean.clamp_(max=x.min())", "", "mean, whose"),
        ("self.register_buffer('mean', None)", "self.mean = x.mean(0)", "", "or removes mean"),
        ("self.layers = [nn.Linear(8, 8)]", "", "x = self.layers[0](x)", r"model\.layers\[0\]\."),
    ],
)  # fmt: skip
def test_state_that_cannot_be_carried_is_refused_by_name(tmp_path, setup, update, always, reason):
    with pytest.raises(InputError, match=reason):
        prepare_script(tmp_path, setup, update, always)


@pytest.mark.parametrize(
    "statistic", ["x.var(0)", "x.std()", "x.abs().mean()", "torch.dropout(x, 0.5, True).mean(0)"]
)
def test_moving_average_of_a_statistic_is_carried(tmp_path, statistic):
    spec = prepare_script(tmp_path, MEAN, f"self.mean.lerp_({statistic}, 0.1)")
    regions = [(region.name, region.kind, region.size) for region in spec.inputs.regions[1:]]
    assert regions == [("state", "state", 8), ("module modes", "state", 2)]


@pytest.mark.parametrize(
    ("setup", "always"),
    [
        ("", "self.mean = x.mean(1, keepdim=True); x = x - self.mean"),
        ("self.cache = {}", "x = x + self.cache.setdefault(len(x), torch.ones(len(x), 1))"),
        ("self.register_buffer('ramp', torch.ones(0), persistent=False)",
         "if len(self.ramp) < len(x): self.ramp = torch.arange(len(x))\n"
         "x = x[self.ramp[:len(x)]]"),
        ("nn.utils.weight_norm(self)", ""),
    ],
)  # fmt: skip
@pytest.mark.filterwarnings("ignore:.*weight_norm")
def test_caches_and_scratch_attributes_are_accepted(tmp_path, setup, always):
    assert_gradient_ignores_earlier_passes(prepare_script(tmp_path, setup, always=always))


def test_cache_that_adds_the_index_within_a_shard_needs_a_declared_shard_mean(tmp_path):
    setup = "self.register_buffer('ramp', torch.ones(0), persistent=False)"
    always = "if len(self.ramp) < len(x): self.ramp = torch.arange(len(x))\n"
    always += "x = x + self.ramp[:len(x), None]"
    with pytest.raises(InputError, match=r"model\.loss_reduction"):
        prepare_script(tmp_path, setup, always=always)
    spec = prepare_script(tmp_path, setup, always=always, loss_reduction="shard_mean")
    assert_gradient_ignores_earlier_passes(spec)


def assert_gradient_ignores_earlier_passes(spec):
    used_task, new_task = load_task(spec), load_task(spec)
    weights = new_task.create_weights()
    used_task.evaluate(weights + 1)
    compute_gradient(used_task, weights + 1, shard=1)
    assert np.array_equal(*(compute_gradient(task, weights)[1] for task in (used_task, new_task)))


@pytest.mark.parametrize("name", ["mean", "bias"])
def test_change_that_the_trial_missed_is_an_error_that_spares_other_shards(tmp_path, name):
    update = f"if len(x) == 33: self.{name}.data += 1"
    task = load_task(prepare_script(tmp_path, MEAN, update, "x = x - self.mean"))
    weights = task.create_weights()
    expected = compute_gradient(task, weights, shard=1)[1]
    with pytest.raises(InputError, match=f"changed {name}, which no trial batch"):
        compute_gradient(task, weights, shard=0)
    assert np.array_equal(compute_gradient(task, weights, shard=1)[1], expected)


@pytest.mark.parametrize(
    ("fault", "reason"),
    [
        ("global_counter", r"state_models\.CALLS\['count'\]"),
        ("closure_counter", r"<lambda>\.counter"),
        ("closure_parameter", r"log_variance of shape \[\] gets a gradient"),
        ("dataset_generator", r"<lambda>\.generator"),
        ("date", r"date\.today\(\) in state_models\.py, line \d+"),
        ("rare_noise", "two reads of the same samples differ"),
        ("factory_noise", "two calls of the function"),
    ],
)
def test_impure_job_is_refused_with_its_cause(tmp_path, fault, reason):
    with pytest.raises(InputError, match=reason):
        prepare_job(tmp_path, "create_impure_model", {"fault": fault}, file=FILE)
