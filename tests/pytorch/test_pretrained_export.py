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
