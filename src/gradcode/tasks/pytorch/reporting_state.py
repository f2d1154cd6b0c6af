"""State that passes write only for reporting: torchmetrics objects and logging lists.

It is discarded, so that a pass stays a function of its weights and its batch.
"""

import sys
from collections.abc import Iterable, Mapping
from typing import Any, NoReturn

import torch
from torch.utils._pytree import tree_map_only

from gradcode.errors import InputError

Modules = Mapping[str, torch.nn.Module]


class WriteOnlyList:
    """Replaces a list that passes append to. It is no list, so no C function can read it."""

    def __init__(self, path: str) -> None:
        self._path = path

    def append(self, _: object) -> None:
        pass

    extend = append

    def __iadd__(self, _: object) -> "WriteOnlyList":
        return self

    def _refuse_read(self, *_: object) -> NoReturn:
        raise InputError(
            f"a pass appends to {self._path} and reads it, but state outside the persistent "
            "buffers cannot be carried between steps; keep it in a buffer (register_buffer)"
        )

    __len__ = __iter__ = __getitem__ = clear = copy = pop = _refuse_read


def _is_metric(module: torch.nn.Module) -> bool:
    return isinstance(module, getattr(sys.modules.get("torchmetrics"), "Metric", ()))


def read_list_lengths(modules: Modules) -> dict[tuple[str, str], int]:
    """Return the length of each list attribute, by the names of its module and itself."""
    return {
        (module_name, name): len(value)
        for module_name, module in modules.items()
        for name, value in vars(module).items()
        if type(value) is list and not _is_metric(module)
    }


def replace_logging_lists(modules: Modules, keys: Iterable[tuple[str, str]]) -> None:
    for module_name, name in keys:
        path = ".".join(filter(None, ["model", module_name, name]))
        vars(modules[module_name])[name] = WriteOnlyList(path)


def list_empty_metrics(modules: Modules) -> list[Any]:
    """Return the torchmetrics objects that the factory has not updated."""
    return [item for item in modules.values() if _is_metric(item) and not item.update_called]


def copy_metric_state(metric: Any) -> dict[str, Any]:
    """Return the attributes that updates have changed, without their graph."""
    state = {name: getattr(metric, name) for name in [*metric._defaults, "_update_count"]}
    return tree_map_only(torch.Tensor, lambda tensor: tensor.detach().clone(), state)
