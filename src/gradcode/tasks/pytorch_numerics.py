"""Makes PyTorch produce the same bits on every machine (journal/pytorch-numerics.md).

Importing this module selects one code path in ATen and in MKL for the whole process. Both
libraries read their setting at the first operator, so no operator may have run before.
"""

import os
import platform
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache, partial
from typing import Any

import numpy as np
import torch
from torch.nn.attention import SDPBackend, sdpa_kernel
from torch.utils._python_dispatch import TorchDispatchMode

from gradcode._native import multiply_matrices
from gradcode.errors import GradcodeError
from gradcode.schema.task import FloatArray

CPU_CAPABILITY = "avx2" if platform.machine() == "x86_64" else "default"
os.environ.update(ATEN_CPU_CAPABILITY=CPU_CAPABILITY, MKL_CBWR="COMPATIBLE")

# Operators that call float32 functions of the C library whose rounding differs between releases.
FLOAT64_OPERATORS = frozenset(
    """
    acosh asinh atan2 atanh binary_cross_entropy celu cosh elu gelu gelu_backward igamma igammac
    logaddexp logaddexp2 mish mish_backward polygamma sinh softplus special_chebyshev_polynomial_t
    special_log_ndtr special_shifted_chebyshev_polynomial_t special_shifted_chebyshev_polynomial_u
    special_shifted_chebyshev_polynomial_v special_shifted_chebyshev_polynomial_w special_xlog1py
    """.split()  # noqa: SIM905
)
# Below this many multiply-adds per matrix, a loop over a batch of matrices is slower than MKL.
MIN_BATCHED_OPERATIONS = 1 << 16

aten = torch.ops.aten
# The random generators and backend switches belong to the process, not to a thread.
_lock = threading.RLock()


def get_torch_version() -> str:
    return torch.__version__.partition("+")[0]


def check_numerics(expected_version: str) -> None:
    """Raise GradcodeError if this process cannot reproduce the gradients of other machines."""
    if get_torch_version() != expected_version:
        raise GradcodeError(
            f"this machine has PyTorch {get_torch_version()}, but the job was prepared with "
            f"{expected_version}"
        )
    if (capability := torch.backends.cpu.get_cpu_capability().lower()) != CPU_CAPABILITY:
        raise GradcodeError(
            f"PyTorch already uses {capability} kernels, not {CPU_CAPABILITY}: import "
            "gradcode.tasks.pytorch before running any PyTorch operator"
        )


def _is_dense_float32(*tensors: torch.Tensor) -> bool:
    return all(
        tensor.dtype is torch.float32 and tensor.layout is torch.strided and tensor.numel()
        for tensor in tensors
    )


def _get_array(tensor: torch.Tensor) -> FloatArray:
    return tensor.numpy(force=True)


def _is_native_product(a: torch.Tensor, b: torch.Tensor, rank: int) -> bool:
    """Return False also for invalid shapes, so that PyTorch raises its usual error."""
    is_valid = a.ndim == b.ndim == rank and a.shape[-1] == b.shape[-2]
    return is_valid and a.shape[:-2] == b.shape[:-2] and _is_dense_float32(a, b)


def _run_mm(a: torch.Tensor, b: torch.Tensor) -> torch.Tensor:
    if not _is_native_product(a, b, 2):
        return torch.mm(a, b)
    result = torch.empty(a.shape[0], b.shape[1], dtype=torch.float32)
    multiply_matrices(_get_array(a), _get_array(b), result.numpy())
    return result


def _run_addmm(bias: torch.Tensor, a: torch.Tensor, b: torch.Tensor, **scales: Any) -> torch.Tensor:
    if scales or not (_is_native_product(a, b, 2) and _is_dense_float32(bias)):
        return torch.addmm(bias, a, b, **scales)
    if bias.shape != b.shape[1:]:
        return _run_mm(a, b).add_(bias)
    result = torch.empty(a.shape[0], b.shape[1], dtype=torch.float32)
    multiply_matrices(_get_array(a), _get_array(b), result.numpy(), bias=_get_array(bias))
    return result


def _run_bmm(a: torch.Tensor, b: torch.Tensor) -> torch.Tensor:
    if not _is_native_product(a, b, 3) or a.shape[1:].numel() * b.shape[2] < MIN_BATCHED_OPERATIONS:
        return torch.bmm(a, b)
    result = torch.empty(*a.shape[:2], b.shape[2], dtype=torch.float32)
    for matrices in zip(_get_array(a), _get_array(b), result.numpy(), strict=True):
        multiply_matrices(*matrices)
    return result


def _run_bernoulli(
    tensor: torch.Tensor, p: float = 0.5, generator: torch.Generator | None = None
) -> torch.Tensor:
    """Fill a dropout mask without MKL's generator, which not every build of PyTorch has."""
    if not 0 <= p <= 1:
        raise ValueError(f"probability p = {p} is not between 0 and 1")
    seed = int(torch.randint(2**63 - 1, (), generator=generator))
    numbers = np.random.PCG64(seed).random_raw(tensor.numel() // 2 + 1).view(np.uint32)
    mask = numbers[: tensor.numel()] < round(p * 2**32)
    return tensor.copy_(torch.from_numpy(mask.view(np.uint8)).view(tensor.shape))


def _run_in_float64(operator: Any, *arguments: Any, **options: Any) -> torch.Tensor:
    tensors = [argument for argument in arguments if isinstance(argument, torch.Tensor)]
    if not _is_dense_float32(*tensors):
        return operator(*arguments, **options)
    is_in_place = operator.overloadpacket.__name__.endswith("_")
    widened = [item.double() if isinstance(item, torch.Tensor) else item for item in arguments]
    result = operator(*widened, **options)
    return tensors[0].copy_(result) if is_in_place else result.float()


_REPLACEMENTS: dict[Any, Callable[..., torch.Tensor]] = {
    aten.mm.default: _run_mm,
    aten.addmm.default: _run_addmm,
    aten.bmm.default: _run_bmm,
    aten.bernoulli_.float: _run_bernoulli,
}


@cache
def _select_implementation(operator: Any) -> Callable[..., Any]:
    name = operator.overloadpacket.__name__.removesuffix("_")
    if name in FLOAT64_OPERATORS and not any(item.is_out for item in operator._schema.arguments):
        return partial(_run_in_float64, operator)
    return _REPLACEMENTS.get(operator, operator)


class _ReproducibleMode(TorchDispatchMode):
    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # The default wrapper imports torch._dynamo, which is large.

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        return _select_implementation(func)(*args, **(kwargs or {}))


@contextmanager
def seed_generators(seed: int) -> Iterator[None]:
    """Exclude other threads and seed the global generators of PyTorch and NumPy."""
    with _lock:
        torch.set_num_threads(1)  # OpenMP keeps this setting per thread.
        torch.default_generator.manual_seed(seed)
        np.random.seed(seed % 2**32)
        yield


@contextmanager
def compute_reproducibly(seed: int) -> Iterator[None]:
    """Make the results of PyTorch operators a function of their inputs and of seed only."""
    with (
        seed_generators(seed),
        # oneDNN, NNPACK and fused attention choose their kernels by CPU model.
        torch.backends.mkldnn.flags(enabled=False, allow_tf32=None),
        torch.backends.nnpack.flags(enabled=False),
        sdpa_kernel(SDPBackend.MATH),
        _ReproducibleMode(),
    ):
        yield
