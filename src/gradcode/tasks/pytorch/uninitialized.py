"""Gives torch.empty one content while a factory runs, so that its dataset has one digest."""

from contextlib import AbstractContextManager, nullcontext
from typing import Any

import torch
from torch.overrides import TorchFunctionMode

from gradcode.schema.job_rules import JobRules

MAX_DIGESTED_BYTES = 1 << 30  # A larger array may be a mapped file, too slow to read whole.
ALLOCATORS = (torch.empty, torch.empty_like, torch.empty_strided, torch.Tensor.new_empty)


class _ZeroingMode(TorchFunctionMode):
    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **(kwargs or {}))
        if func in ALLOCATORS and type(result) is torch.Tensor:
            is_plain = result.is_cpu and result.layout is torch.strided and not result.is_nested
            if is_plain and result.untyped_storage().nbytes() <= MAX_DIGESTED_BYTES:
                result.untyped_storage().fill_(0)  # type: ignore[attr-defined]
        return result


def zero_empty_tensors(rules: JobRules) -> AbstractContextManager[Any]:
    return _ZeroingMode() if rules.zeroes_empty_tensors else nullcontext()
