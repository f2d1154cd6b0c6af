"""The files with which from_pretrained of transformers or peft loads an export.

from_pretrained initializes an absent tensor at random and only logs it. So an export has these
files only if they give the trained model.
"""

import logging
import re
import sys
import tempfile
from collections.abc import Callable, Mapping
from contextlib import suppress
from copy import deepcopy
from pathlib import Path
from typing import Any, NamedTuple

import safetensors.torch
import torch
from torch.utils._pytree import tree_leaves

from gradcode.errors import InputError
from gradcode.tasks.pytorch.model import Tensors, copy_tensors
from gradcode.tasks.pytorch.numerics import (
    OperatorPolicy,
    compute_reproducibly,
    compute_tensor_digest,
)

logger = logging.getLogger("gradcode.data")

ADAPTER_FILE = "adapter_model.safetensors"
ADAPTER_KEY_PREFIX = "base_model.model."  # Of the names of a transformers model in ADAPTER_FILE.
LOADING_ADVICE = "load gradcode.torch.read_state_dict(DIRECTORY) into the factory's model"
OUTPUT_TOLERANCE = 1e-4  # Relative to the largest value of an output.


class ModelCall(NamedTuple):
    """A call of the trained model in evaluation mode, which the loaded one must repeat."""

    inputs: tuple[tuple[Any, ...], dict[str, Any]]
    outputs: list[torch.Tensor]
    unlabeled_call: "ModelCall | None"  # For a loaded model whose own loss rejects the labels.


def _is_instance(module: object, package: str, class_name: str) -> bool:
    return package in sys.modules and isinstance(module, getattr(sys.modules[package], class_name))


def _has_added_adapter(module: Any) -> bool:
    """Return whether module is a transformers model after add_adapter or load_adapter."""
    is_pretrained = _is_instance(module, "transformers", "PreTrainedModel")
    return is_pretrained and getattr(module, "_hf_peft_config_loaded", False)


def _has_adapter(module: Any) -> bool:
    return _is_instance(module, "peft", "PeftModel") or _has_added_adapter(module)


def _compute_outputs(module: Any, inputs: Any) -> list[torch.Tensor]:
    arguments, options = deepcopy(inputs)
    with compute_reproducibly(0, OperatorPolicy()), torch.no_grad():
        outputs = module(*arguments, **options)
    if isinstance(outputs, Mapping):  # The user may have replaced the model's loss function.
        outputs = [value for key, value in outputs.items() if key != "loss"]
    return [
        item.float().nan_to_num(0, 0, 0) for item in tree_leaves(outputs) if torch.is_tensor(item)
    ]


def has_exported_config(module: Any) -> bool:
    return _is_instance(module, "transformers", "PreTrainedModel") and not _has_adapter(module)


def record_model_call(module: Any, run_batch: Callable[[], object]) -> ModelCall | None:
    """Return module's first call in run_batch, or else one with the library's dummy inputs."""
    calls = []

    def record_inputs(_: Any, *inputs: Any) -> None:
        calls.append(deepcopy(inputs))

    # An export needs no readable dataset.
    with suppress(Exception), module.register_forward_pre_hook(record_inputs, with_kwargs=True):
        run_batch()
    call = None
    with suppress(Exception):
        arguments, options = calls[0] if calls else ((), module.dummy_inputs)
        unlabeled_options = {key: value for key, value in options.items() if key != "labels"}
        for inputs in [(arguments, unlabeled_options), (arguments, options)]:
            with suppress(Exception):  # A decoder may need the labels.
                call = ModelCall(inputs, _compute_outputs(module, inputs), call)
    return call


def _has_equal_outputs(module: Any, call: ModelCall) -> bool:
    with suppress(Exception):
        return all(
            torch.allclose(actual, expected, 0, OUTPUT_TOLERANCE * float(expected.abs().max()))
            for actual, expected in zip(
                _compute_outputs(module, call.inputs), call.outputs, strict=True
            )
            if expected.numel()
        )
    return call.unlabeled_call is not None and _has_equal_outputs(module, call.unlabeled_call)


def check_shipped_config(module: Any, files: Mapping[str, bytes], omits_parameters: bool) -> None:
    """Raise InputError if from_pretrained would load another model with a shipped config.json."""
    has_adapter, config = _has_adapter(module), files.get("config.json")
    if config is None or not (
        has_adapter or _is_instance(module, "transformers", "PreTrainedModel")
    ):
        return
    if has_adapter or omits_parameters or re.search(rb'dtype"\s*:\s*"b?float16"', config):
        raise InputError(
            "config.json cannot be shipped, because from_pretrained would then load the export "
            "with other weights; rename it or move it to a subdirectory"
        )


def list_base_digests(module: Any) -> dict[str, str]:
    """If module has an adapter, return a digest of each tensor outside its adapters."""
    if not _has_adapter(module):
        return {}
    return {
        name: compute_tensor_digest(item)
        for name, item in module.state_dict().items()
        if isinstance(item, torch.Tensor) and module.peft_config.keys().isdisjoint(name.split("."))
    }


def _save_peft_model(module: Any, directory: Path, changed_tensors: Tensors) -> None:
    module.save_pretrained(str(directory))
    (directory / "README.md").unlink(missing_ok=True)  # An empty model card.
    for path in directory.rglob(ADAPTER_FILE) if changed_tensors else ():
        tensors = changed_tensors | safetensors.torch.load(path.read_bytes())
        safetensors.torch.save_file(copy_tensors(tensors), path, {"format": "pt"})


def _save_added_adapter(module: Any, directory: Path, changed_tensors: Tensors) -> None:
    """Unlike save_pretrained, this does not validate the generation config, which is unused."""
    if len(names := module.active_adapters()) != 1:
        logger.warning("from_pretrained cannot load the adapters %s; %s.", names, LOADING_ADVICE)
        return
    module.peft_config[names[0]].save_pretrained(str(directory))
    tensors = changed_tensors | module.get_adapter_state_dict(names[0])
    tensors = {ADAPTER_KEY_PREFIX + name: item for name, item in tensors.items()}
    safetensors.torch.save_file(copy_tensors(tensors), directory / ADAPTER_FILE, {"format": "pt"})


def _set_float32(config: Any) -> None:
    """from_pretrained casts to the config's dtype, which is that of the base checkpoint."""
    config.dtype = torch.float32
    for item in vars(config).values():
        if _is_instance(item, "transformers", "PretrainedConfig"):
            _set_float32(item)


def _find_loading_difference(
    module: Any, config: Any, tensors: Tensors, call: ModelCall | None
) -> str | None:
    """Return the submodule, the tensor or the function that from_pretrained builds differently."""
    library_logging = sys.modules["transformers"].logging
    has_progress_bar = library_logging.is_progress_bar_enabled()
    library_logging.disable_progress_bar()
    try:
        loaded = type(module).from_pretrained(None, config=config, state_dict=copy_tensors(tensors))
    except Exception:  # The user's call fails too, or passes arguments that the class needs.
        return None
    finally:
        if has_progress_bar:
            library_logging.enable_progress_bar()
    submodules = dict(module.named_modules(remove_duplicate=False))
    for name, item in loaded.named_modules():
        # Each parametrized module has a class of its own, so only the names can be equal.
        if type(item).__name__ not in ("Dropout", type(submodules.get(name)).__name__):
            return name
    for name, item in loaded.state_dict().items():
        if isinstance(item, torch.Tensor) and not (
            name in tensors and torch.equal(item, tensors[name].to(item.dtype))
        ):
            return name
    if call and not _has_equal_outputs(loaded, call):
        return "function of the inputs, as after a layer's setting was changed outside the config"
    return None


def _save_config(module: Any, directory: Path, tensors: Tensors, call: ModelCall | None) -> None:
    if tensors.keys() < {x for x, item in module.state_dict().items() if torch.is_tensor(item)}:
        logger.warning("The export omits frozen parameters, so it has no config.json.")
        return
    config = deepcopy(module.config)
    config.architectures = [type(module).__name__]
    _set_float32(config)
    if (name := _find_loading_difference(module, deepcopy(config), tensors, call)) is not None:
        message = "The export has no config.json, because from_pretrained builds another %s; %s."
        logger.warning(message, name, LOADING_ADVICE)
        return
    config.save_pretrained(directory)
    if module.can_generate():
        module.generation_config.to_json_file(directory / "generation_config.json")


def list_pretrained_files(
    module: Any, tensors: Tensors, base_digests: Mapping[str, str], call: ModelCall | None
) -> dict[str, bytes]:
    """Return an adapter, or the configuration for a model.safetensors that has tensors.

    An adapter's file also gets the tensors that differ from base_digests, which are the factory's.
    """
    state = module.state_dict()
    changed_tensors = {
        name: state[name]
        for name, digest in base_digests.items()
        if compute_tensor_digest(state[name]) != digest
    }
    with tempfile.TemporaryDirectory() as directory:
        if _is_instance(module, "peft", "PeftModel"):
            _save_peft_model(module, Path(directory), changed_tensors)
        elif _has_added_adapter(module):
            _save_added_adapter(module, Path(directory), changed_tensors)
        elif has_exported_config(module):
            _save_config(module, Path(directory), tensors, call)
        paths = [path for path in sorted(Path(directory).rglob("*")) if path.is_file()]
        return {str(path.relative_to(directory)): path.read_bytes() for path in paths}
