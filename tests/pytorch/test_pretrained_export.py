"""Exports load with from_pretrained. No test downloads a model."""

from importlib.util import find_spec
from pathlib import Path

import pytest
import torch
from torch_jobs import prepare_job, train_job

from gradcode.errors import InputError
from gradcode.torch import read_state_dict

pytestmark = [pytest.mark.long, pytest.mark.skipif(not find_spec("peft"), reason="needs peft")]
LORA_FILE = Path(__file__).parents[2] / "examples" / "peft_lora" / "model.py"
FACTORY = """
import torch, transformers

def create_model(base):
    model = transformers.AutoModelForCausalLM.from_pretrained(base)
    return model, None, [dict(input_ids=row, labels=row) for row in torch.randint(50, (99, 8))]
"""
TRAINING = {"steps": 3, "batch_size": 16, "warmup_steps": 0, "learning_rate": 0.05}


def save_base_model(directory, seed=0):
    import transformers

    torch.manual_seed(seed)
    config = transformers.GPT2Config(vocab_size=400, n_embd=32, n_layer=1, n_head=2)
    transformers.GPT2LMHeadModel(config).save_pretrained(directory)
    transformers.ByT5Tokenizer().save_pretrained(directory)
    return transformers.AutoModelForCausalLM.from_pretrained(directory)


def compute_loss(model, task):
    return model.eval()(**task.load_batch(1, 0).values).loss.item()


def test_transformers_export_loads_with_its_tied_weights(tmp_path):
    base = save_base_model(tmp_path / "base")
    (file := tmp_path / "model.py").write_text(FACTORY)
    arguments = {"base": str(tmp_path / "base")}
    spec = prepare_job(tmp_path, "create_model", arguments, file=file, training=TRAINING)
    task, _ = train_job(spec, tmp_path / "model")
    from transformers import AutoModelForCausalLM

    model = AutoModelForCausalLM.from_pretrained(tmp_path / "model")
    assert model.lm_head.weight is model.transformer.wte.weight
    initial_loss = compute_loss(base, task)
    base.load_state_dict(read_state_dict(tmp_path / "model"))
    assert compute_loss(model, task) == compute_loss(base, task) < initial_loss


def train_modified_model(directory, statement, omits_frozen_parameters=False, files=()):
    """Return the logits after training a model that the factory changes by statement."""
    source = FACTORY.replace("    return", f"    import peft; {statement}\n    return")
    (file := directory / "model.py").write_text(source)
    model = {
        "factory": f"{file}:create_model",
        "arguments": {"base": str(directory / "base")},
        "omit_frozen_parameters": omits_frozen_parameters,
        "files": files,
    }
    spec = prepare_job(directory, "create_model", model=model, training=TRAINING)
    task, weights = train_job(spec, directory / "model")
    with task._runner.load_state(weights):
        return compute_logits(task._training.model)


def compute_logits(model):
    return model.eval()(input_ids=torch.arange(8)[None]).logits.detach()


def load_export(directory):
    from transformers import AutoModelForCausalLM

    return AutoModelForCausalLM.from_pretrained(directory / "model")


LORA = "peft.LoraConfig(task_type='CAUSAL_LM', r=4, fan_in_fan_out=True)"
UNFREEZING = "model.transformer.ln_f.requires_grad_(); model.transformer.h[0].attn.requires_grad_()"


@pytest.mark.parametrize(
    "statement",
    [
        f"model.add_adapter({LORA})",
        f"model.add_adapter({LORA}, 'lanes'); {UNFREEZING}",
        f"model = peft.get_peft_model(model, {LORA}); {UNFREEZING}",
        f"model = peft.get_peft_model(model, {LORA}); model.transformer.wte.requires_grad_()",
    ],
    ids=["added", "added_with_base_layers", "peft_with_base_layers", "peft_with_tied_table"],
)
def test_export_of_an_adapter_gives_the_trained_logits(tmp_path, statement):
    import peft

    base = save_base_model(tmp_path / "base")
    expected = train_modified_model(tmp_path, statement)
    assert not torch.allclose(compute_logits(base), expected, atol=1e-3)
    for model in (load_export(tmp_path), peft.PeftModel.from_pretrained(base, tmp_path / "model")):
        torch.testing.assert_close(compute_logits(model), expected)


@pytest.mark.parametrize("architecture", ["Llama", "Qwen2"])
def test_bfloat16_base_with_rotary_embeddings_is_exported_as_float32(tmp_path, architecture):
    import transformers

    sizes = dict(hidden_size=32, intermediate_size=32, num_attention_heads=2, num_key_value_heads=2)
    config = getattr(transformers, f"{architecture}Config")(
        vocab_size=50, num_hidden_layers=1, **sizes
    )
    base = transformers.AutoModelForCausalLM.from_config(config)
    base.to(torch.bfloat16).save_pretrained(tmp_path / "base")
    expected = train_modified_model(tmp_path, "model.float()")
    torch.testing.assert_close(compute_logits(load_export(tmp_path)), expected)


@pytest.mark.parametrize(
    ("statement", "omits_frozen_parameters"),
    [
        ("model.transformer.h[0].requires_grad_(False)", True),
        ("model.lm_head = torch.nn.Sequential(torch.nn.Linear(32, 400))", False),
        ("model.transformer.h[0].mlp.act = torch.nn.Tanh()", False),
        ("model.transformer.h[0].ln_1.eps = 1e-3", False),
        ("model.transformer.ln_f.register_forward_hook(lambda _, x, y: 2 * y)", False),
        (f"peft.inject_adapter_in_model({LORA}, model)", False),
        (f"[model.add_adapter({LORA}, x) for x in 'ab']; model.set_adapter(['a', 'b'])", False),
    ],
    ids=[
        "omitted_layer",
        "other_head",
        "other_activation",
        "other_epsilon",
        "hook",
        "injected_adapter",
        "two_adapters",
    ],
)
def test_from_pretrained_fails_if_it_would_build_another_model(
    tmp_path, caplog, statement, omits_frozen_parameters
):
    save_base_model(tmp_path / "base")
    train_modified_model(tmp_path, statement, omits_frozen_parameters)
    assert "no config.json" in caplog.text or "cannot load the adapters" in caplog.text
    with pytest.raises((OSError, ValueError)):
        load_export(tmp_path)


@pytest.mark.parametrize(
    "statement",
    [
        "model.config.pad_token_id = 3; model.config.use_cache = False",
        "model.resize_token_embeddings(408, mean_resizing=False); model.transformer.drop.p = 0.3",
        "model.loss_function = lambda logits, labels, **_: (logits[..., 0] - labels).abs().mean(); "
        "rows = torch.randint(50, (99, 8)); "
        "return model, None, [dict(input_ids=row, labels=row / 50) for row in rows]",
        "model.gradient_checkpointing_enable(); model.set_attn_implementation('eager')",
    ],
)
def test_edit_that_keeps_the_function_keeps_the_config(tmp_path, statement):
    save_base_model(tmp_path / "base")
    expected = train_modified_model(tmp_path, statement)
    torch.testing.assert_close(compute_logits(load_export(tmp_path)), expected)


@pytest.mark.parametrize(
    ("statement", "dtype"), [(f"model.add_adapter({LORA})", "float32"), ("pass", "bfloat16")]
)
def test_shipped_config_that_would_load_other_weights_is_refused(tmp_path, statement, dtype):
    save_base_model(tmp_path / "base")
    (tmp_path / "config.json").write_text(f'{{"model_type": "gpt2", "dtype": "{dtype}"}}')
    with pytest.raises(InputError, match=r"config\.json cannot be shipped"):
        train_modified_model(tmp_path, statement, files=["config.json"])


def test_lora_export_is_small_and_needs_its_base(tmp_path):
    import peft

    base = save_base_model(tmp_path / "base")
    model = {
        "factory": f"{LORA_FILE}:create_model",
        "arguments": {"base": str(tmp_path / "base")},
        "omit_frozen_parameters": True,
    }
    spec = prepare_job(tmp_path, "create_model", model=model, training=TRAINING)
    task, weights = train_job(spec, directory := tmp_path / "model")
    assert all("lora_" in name for name in read_state_dict(directory))
    initial_loss = compute_loss(base, task)
    actual = compute_loss(peft.PeftModel.from_pretrained(base, directory), task)
    with task._runner.load_state(weights):
        assert actual == pytest.approx(compute_loss(task._training.model, task), rel=1e-5)
    assert actual < initial_loss
    model["warm_start"] = str(directory)
    warm_task, _ = train_job(
        prepare_job(tmp_path, "", model=model, training=TRAINING), tmp_path / "m"
    )
    assert (warm_task.create_weights() == weights).all()
    save_base_model(tmp_path / "base", seed=1)
    with pytest.raises(InputError, match="omits the frozen parameter"):
        prepare_job(tmp_path, "", model=model)
