"""Finds the state that a scheduler reads or writes. A job stores only the recorded rates."""

from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from typing import Any

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from gradcode.errors import InputError
from gradcode.tasks.pytorch.passes import compute_state_digest

SCHEDULER_ADVICE = "compute the rate from the scheduler's own step"


class BufferReadRecorder(TorchFunctionMode):
    def __init__(self, buffers: Mapping[str, torch.Tensor]) -> None:
        super().__init__()
        self._names = {id(buffer): name for name, buffer in buffers.items()}
        self._read_names: set[str] = set()

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        ids = map(id, tree_leaves((args, kwargs)))
        self._read_names.update(self._names[item] for item in ids if item in self._names)
        return func(*args, **(kwargs or {}))

    def check_reads(self, changing_names: list[str]) -> None:
        for name in sorted(self._read_names.intersection(changing_names)):
            raise InputError(f"the scheduler reads {name}, which passes change; {SCHEDULER_ADVICE}")


@contextmanager
def refuse_tensor_writes(list_tensors: Callable[[], Mapping[str, torch.Tensor]]) -> Iterator[None]:
    def compute_digests() -> dict[str, Any]:
        return {name: compute_state_digest(tensor) for name, tensor in list_tensors().items()}

    expected = compute_digests()
    yield
    for name, digest in compute_digests().items():
        if digest != expected.get(name):
            raise InputError(
                f"the scheduler changes {name}, but a job stores only its rates and momenta; "
                "compute that value in the forward pass, from a buffer that counts the steps"
            )


class _UnreadableState(Mapping[Any, Any]):
    def _refuse_read(self, *_: Any) -> Any:
        raise InputError(f"it reads optimizer.state, which stays empty; {SCHEDULER_ADVICE}")

    __getitem__ = __iter__ = __len__ = _refuse_read


@contextmanager
def refuse_state_reads(optimizer: Any) -> Iterator[None]:
    original, optimizer.state = optimizer.state, _UnreadableState()
    try:
        yield
    finally:
        optimizer.state = original
