"""The extra state of modules: what get_extra_state returns, which safetensors cannot hold."""

from typing import Any

import msgspec
import safetensors.torch
import torch

from gradcode.common.hashing import Buffer
from gradcode.errors import InputError

EXTRA_STATE_KEY = "_extra_state"  # The last component of its key in a state dict.
TENSOR_CODE = 1


def is_extra_state_key(key: str) -> bool:
    return key.rpartition(".")[2] == EXTRA_STATE_KEY


def read_extra_state(module: torch.nn.Module) -> dict[str, Any]:
    return {key: value for key, value in module.state_dict().items() if is_extra_state_key(key)}


def _encode_tensor(value: object) -> msgspec.msgpack.Ext:
    if not isinstance(value, torch.Tensor):
        raise InputError(
            f"get_extra_state returns a value of type {type(value).__name__}, which cannot be "
            "exported; use dicts, lists, numbers, strings, bytes and tensors"
        )
    tensor = value.detach().clone(memory_format=torch.contiguous_format)
    return msgspec.msgpack.Ext(TENSOR_CODE, safetensors.torch.save({"value": tensor}))


def encode_extra_state(state: dict[str, Any]) -> bytes:
    return msgspec.msgpack.encode(state, enc_hook=_encode_tensor)


def decode_extra_state(data: Buffer) -> dict[str, Any]:
    def decode_tensor(code: int, content: memoryview) -> torch.Tensor:
        return safetensors.torch.load(bytes(content))["value"]

    try:
        return msgspec.msgpack.decode(data, type=dict[str, Any], ext_hook=decode_tensor)
    except (msgspec.DecodeError, safetensors.SafetensorError, KeyError) as error:
        raise InputError(f"the model's extra state is malformed: {error}") from error


def select_loadable_state(module: torch.nn.Module, state: dict[str, Any]) -> dict[str, Any]:
    """Return state without the extra state of the modules that have no set_extra_state."""
    read_only_keys = {
        f"{prefix}.{EXTRA_STATE_KEY}".removeprefix(".")
        for prefix, item in module.named_modules(remove_duplicate=False)
        if type(item).set_extra_state is torch.nn.Module.set_extra_state
    }
    return {key: value for key, value in state.items() if key not in read_only_keys}
