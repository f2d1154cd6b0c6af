"""Digests of the C library's mathematical functions, which PyTorch calls in some operators."""

import ctypes
import platform
from collections.abc import Iterable
from functools import cache

import numpy as np

from gradcode.common.hashing import compute_digest, compute_object_digest

# Too many operators call these to replace them all, so every machine of a job must agree on them.
COMMON_FUNCTIONS = ("exp", "expf", "log", "logf", "pow", "powf")
OTHER_FUNCTIONS = tuple(
    name + suffix
    for name in """
    acos acosh asin asinh atan atan2 atanh cos cosh erf erfc exp exp2 expm1 hypot lgamma log log10
    log1p log2 pow sin sinh tan tanh tgamma
    """.split()  # noqa: SIM905
    for suffix in ("", "f")
    if name + suffix not in COMMON_FUNCTIONS
)
SAMPLE_COUNT = 4096


def _compute_function_digest(name: str) -> str:
    is_float32 = name.endswith("f") and name != "erf"
    c_type = ctypes.c_float if is_float32 else ctypes.c_double
    # The extra argument of a unary function stays unread in its register.
    function = ctypes.CFUNCTYPE(c_type, c_type, c_type)((name, ctypes.CDLL(None)))
    fractions = np.random.PCG64(0).random_raw((2, SAMPLE_COUNT)) / 2**64
    first, second = (fractions * np.resize([1, 4, 16, -4], SAMPLE_COUNT)).tolist()
    return compute_digest(np.nan_to_num(list(map(function, first, second))).data)


def _compute_functions_digest(names: Iterable[str]) -> str:
    return compute_object_digest(list(map(_compute_function_digest, names)))


@cache
def describe_c_library(includes_all_functions: bool) -> str:
    """Return a text that is equal on machines whose C libraries give the same results."""
    if not includes_all_functions:
        return _compute_functions_digest(COMMON_FUNCTIONS)[:16]
    digest = _compute_functions_digest(COMMON_FUNCTIONS + OTHER_FUNCTIONS)
    return f"{' '.join(platform.libc_ver())} {digest[:16]}"
