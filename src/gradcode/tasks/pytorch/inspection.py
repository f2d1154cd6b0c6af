"""Finds, by name, the Python variables and the clocks that a user's code changes or reads."""

import itertools
import os
import random
import sys
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from types import FrameType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np
import torch

from gradcode.common.hashing import compute_digest
from gradcode.tasks.pytorch.batches import BatchSource
from gradcode.tasks.pytorch.model import FlatModel
from gradcode.tasks.pytorch.passes import compute_state_digest, list_state
from gradcode.tasks.pytorch.source import PACKAGE_PREFIX

MAX_ITEM_COUNT = 256  # Of one container.
MAX_VALUE_COUNT = 200_000
MAX_DIGESTED_SIZE = 1 << 22
MAX_REPORTED_PATH_COUNT = 5
CLOCK_FUNCTIONS = (time.time, time.time_ns, time.localtime, time.gmtime, os.getpid, os.urandom)
CLOCK_METHODS = ("date.today", "datetime.today", "datetime.now", "datetime.utcnow")
INSPECTED_TYPES = (torch.nn.Module, torch.utils.data.Dataset, SimpleNamespace)


def _is_shipped(value: Any) -> bool:
    name = value.__name__ if isinstance(value, ModuleType) else getattr(value, "__module__", "")
    return str(name).startswith(PACKAGE_PREFIX)


def _iterate_attributes(path: str, attributes: Any) -> Iterator[tuple[str, Any]]:
    for name, value in attributes.items():
        if name in ("_modules", "_buffers", "_parameters") and isinstance(value, dict):
            yield from _iterate_attributes(path, value)
        elif not str(name).startswith("__"):
            yield f"{path}.{name}", value


def _iterate_members(path: str, value: Any) -> Iterator[tuple[str, Any]]:
    if isinstance(value, dict | list | tuple | deque):
        items = value.items() if isinstance(value, dict) else enumerate(value)
        for key, item in itertools.islice(items, MAX_ITEM_COUNT):
            yield f"{path}[{key!r}]", item
    elif isinstance(value, MethodType):
        yield path + ".__self__", value.__self__
        yield path + ".__func__", value.__func__
    elif isinstance(value, partial):
        yield path + ".arguments", (value.func, value.args, value.keywords)
    elif isinstance(value, FunctionType) and _is_shipped(value):
        yield from _iterate_attributes(value.__name__, vars(value))
        yield value.__name__ + ".__defaults__", value.__defaults__
        for name, cell in zip(value.__code__.co_freevars, value.__closure__ or (), strict=True):
            try:
                yield f"{value.__qualname__}.{name}", cell.cell_contents
            except ValueError:  # The variable is unbound.
                continue
    elif isinstance(value, ModuleType | type):
        if _is_shipped(value):
            yield from _iterate_attributes(value.__name__.rpartition(".")[2], vars(value))
    elif isinstance(value, INSPECTED_TYPES) or _is_shipped(type(value)) or path.isidentifier():
        yield from _iterate_attributes(path, getattr(value, "__dict__", {}))
        yield path + ".__class__", type(value)


def _summarize_value(value: Any) -> Any:
    """Return a value that is equal after two passes unless they changed value itself."""
    match value:
        case int() | float() | complex() | np.number() | itertools.count():
            return repr(value)
        case str() | bytes():
            return value
        case torch.Tensor() if value.numel() <= MAX_DIGESTED_SIZE and value.is_cpu:
            return None if value.is_nested or value.is_quantized else compute_state_digest(value)
        case np.ndarray() if value.size <= MAX_DIGESTED_SIZE and not value.dtype.hasobject:
            return compute_digest(value.tobytes())
        case torch.Generator():
            return compute_state_digest(value.get_state())
        case np.random.Generator():
            return repr(value.bit_generator.state)
        case np.random.RandomState():
            return repr(value.get_state())
        case random.Random() if not isinstance(value, random.SystemRandom):
            return value.getstate()
        case dict() | list() | deque() | set():
            return len(value)
    return value is None


def read_values(
    model: FlatModel,
    sources: list[BatchSource],
    summarizes: bool = False,
    package: str | None = PACKAGE_PREFIX,
) -> dict[str, Any]:
    """Return, by path, what the user's objects and modules refer to, except for carried tensors."""
    roots: list[tuple[str, Any]] = [("model", model.module), ("loss", model.training.loss)]
    if model.training.count_targets is not None:
        roots.append(("count_targets", model.training.count_targets))
    for source in sources:
        roots += [("dataset", source.dataset), ("collate_fn", source.collate_fn)]
    if package is not None:
        roots += [item for item in list(sys.modules.items()) if item[0].startswith(package)]
    tensors = [*model.parameters.values(), *list_state(model).values()]
    visited: dict[int, Any] = {id(tensor): tensor for tensor in tensors}
    values: dict[str, Any] = {}
    for root in roots:
        pending = deque([root])
        limit = len(values) + MAX_VALUE_COUNT
        while pending and len(values) < limit:
            path, value = pending.popleft()
            if id(value) not in visited or isinstance(value, int | float | str | None):
                visited[id(value)] = value
                values[path] = _summarize_value(value) if summarizes else value
                pending += _iterate_members(path, value)
    return values


def list_changed_paths(old: dict[str, Any], new: dict[str, Any]) -> list[str]:
    paths = [path for path, value in new.items() if path in old and old[path] != value]
    paths = paths or [path for path in new if path not in old and not path.endswith("__")]
    return paths[:MAX_REPORTED_PATH_COUNT]


def list_clock_calls(run_pass: Callable[[], object]) -> list[str]:
    """Return the calls by shipped code, during run_pass, whose result no seed fixes."""
    calls: list[str] = []

    def record_call(frame: FrameType, event: str, function: Any) -> None:
        if event == "c_call" and (file := frame.f_code.co_filename).startswith(PACKAGE_PREFIX):
            name = function.__qualname__
            if function in CLOCK_FUNCTIONS or name in CLOCK_METHODS:
                calls.append(f"{name}() in {file.partition('/')[2]}, line {frame.f_lineno}")

    def run_profiled_pass() -> None:
        sys.setprofile(record_call)
        try:
            run_pass()
        finally:
            sys.setprofile(None)

    if sys.getprofile() is None:
        run_profiled_pass()  # A dataset may have a connection that belongs to this thread.
    else:  # The hook of cProfile cannot be restored from Python.
        with ThreadPoolExecutor(1) as executor:
            executor.submit(run_profiled_pass).result()
    return calls
