"""Calls a Python function in place of each PyTorch operator (journal/design/pytorch-layers.md).

A dispatch mode works in every release, but each view or addition then costs a call into Python.
The fallback of an otherwise unused dispatch key does the same, and those operators can skip it.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, Protocol, cast

import torch
from torch.utils._python_dispatch import TorchDispatchMode, _get_current_dispatch_mode

from gradcode.schema.job_rules import JobRules

KEY_NAME = "Fake"  # The only free key between autograd and the selection of a backend.
# The releases in which nothing else uses the key, and the operator audit passes with it.
KEY_RELEASES = ("2.13.0", "2.14.1")
# These skip the key. They are portable for every dtype, and so are the operators that they call.
_NATIVE_NAMES = """
    _local_scalar_dense _reshape_alias _to_copy _unsafe_view add alias all any as_strided cat clone
    contiguous copy detach div empty empty_like empty_strided eq expand fill full full_like ge gt
    index isnan le lift_fresh lt masked_fill mean mul narrow ne neg new_empty new_empty_strided
    new_ones new_zeros ones ones_like permute reshape resize rsub scalar_tensor select
    select_backward slice slice_backward split split_with_sizes squeeze stack sub sum t to transpose
    unbind unsafe_split unsqueeze view where zero zeros zeros_like
"""
NATIVE_OPERATORS = frozenset(_NATIVE_NAMES.split())


class Handler(Protocol):
    rules: JobRules

    def is_decomposed(self, operator: Any) -> bool: ...

    def run_operator(self, operator: Any, arguments: Any, options: dict[str, Any]) -> Any: ...


class _Mode(TorchDispatchMode):
    def __init__(self, handler: Handler) -> None:
        super().__init__()
        self.handler = handler

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # The default wrapper imports torch._dynamo, which is large.

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if self.handler.is_decomposed(func):
            with self:
                return func.decompose(*args, **(kwargs or {}))
        return self.handler.run_operator(func, args, kwargs or {})


class _KeyFallback:
    """The registrations affect only a thread that includes the key."""

    def __init__(self) -> None:
        self.key = cast(torch.DispatchKey, torch._C._parse_dispatch_key(KEY_NAME))
        self.handlers: list[Handler] = []
        later_keys = torch._C._dispatch_keyset_full_after(self.key)
        self._passed_keys = torch._C._dispatch_keyset_full() - later_keys
        self._fallback_library = torch.library.Library("_", "IMPL")
        self._fallback_library.fallback(self._run_operator, KEY_NAME)
        self.native_library = torch.library.Library("aten", "IMPL")
        for name in torch._C._dispatch_get_all_op_names():
            if name.removeprefix("aten::").partition(".")[0].removesuffix("_") in NATIVE_OPERATORS:
                self.native_library.impl(name, torch.library.fallthrough_kernel, KEY_NAME)

    def _run_operator(self, operator: Any, /, *arguments: Any, **options: Any) -> Any:
        handler = self.handlers[-1]
        if handler.is_decomposed(operator):
            return operator.decompose(*arguments, **options)
        with torch._C._ExcludeDispatchKeyGuard(self._passed_keys):
            return handler.run_operator(operator, arguments, options)


_fallback = _KeyFallback() if torch.__version__.partition("+")[0] in KEY_RELEASES else None


def get_current_handler() -> Handler | None:
    """Return the handler of this thread's operators."""
    if _fallback and torch._C._dispatch_tls_is_dispatch_key_included(_fallback.key):
        return _fallback.handlers[-1]
    mode = _get_current_dispatch_mode()
    return mode.handler if isinstance(mode, _Mode) else None


@contextmanager
def intercept_operators(handler: Handler) -> Iterator[None]:
    """Pass this thread's operators to handler. Only one thread at a time may be in the block."""
    # Under a mode, PyTorch decomposes some operators differently, so older jobs need it.
    if not handler.rules.uses_dispatch_fallback or _fallback is None:
        with _Mode(handler):
            yield
        return
    _fallback.handlers.append(handler)
    try:
        with torch._C._IncludeDispatchKeyGuard(_fallback.key):
            yield
    finally:
        _fallback.handlers.pop()
