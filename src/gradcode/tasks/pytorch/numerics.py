"""Makes PyTorch produce the same bits on every machine (journal/design/pytorch-numerics.md).

Importing this module selects one code path in ATen and in MKL for the whole process. Both
libraries read their setting at the first operator, so no operator may have run before.
"""

import os
import platform
import random
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import cache, partial
from typing import Any, Literal, NamedTuple

import numpy as np
import torch
from torch.nn.attention import SDPBackend, sdpa_kernel
from torch.utils._pytree import tree_leaves

from gradcode.common.hashing import compute_digest
from gradcode.errors import GradcodeError, InputError
from gradcode.schema.job_rules import JOB_REVISION, get_job_rules
from gradcode.tasks.pytorch import convolution, gru, kernels, lstm, operators
from gradcode.tasks.pytorch.dispatch import get_current_handler, intercept_operators
from gradcode.tasks.pytorch.recurrent import run_unmodified

CPU_CAPABILITY = "avx2" if platform.machine() == "x86_64" else "default"
os.environ.update(ATEN_CPU_CAPABILITY=CPU_CAPABILITY, MKL_CBWR="COMPATIBLE")

Portability = Literal["portable", "c_library", "unknown"]

aten = torch.ops.aten
LOSS_OPERATORS = {aten.nll_loss_forward.default, aten.nll_loss2d_forward.default}
MEAN_REDUCTION, SUM_REDUCTION = 1, 2
# The random generators and backend switches belong to the process, not to a thread.
_lock = threading.RLock()


def get_torch_version() -> str:
    return str(torch.__version__).partition("+")[0]  # msgspec cannot encode a subclass of str.


def is_audited_release(revision: int) -> bool:
    """Return whether this PyTorch's portable operators are known not to call the C library."""
    return operators.AUDITED_RELEASES.get(get_torch_version(), revision + 1) <= revision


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
            "gradcode.tasks.pytorch.inputs before running any PyTorch operator"
        )


_REPLACEMENTS: dict[Any, Callable[..., torch.Tensor]] = {
    aten.mm.default: kernels.run_mm,
    aten.addmm.default: kernels.run_addmm,
    aten.bmm.default: kernels.run_bmm,
    aten.bernoulli_.float: kernels.fill_bernoulli,
}
# After revision 1.
_LATER_REPLACEMENTS: dict[Any, Callable[..., Any]] = {
    aten.native_batch_norm.default: kernels.run_batch_norm,
    aten.normal_.default: kernels.fill_normal,
    aten.exponential_.default: kernels.fill_exponential,
}
# From revision 4.
_LAYER_REPLACEMENTS: dict[Any, Callable[..., Any]] = {
    aten.bmm.default: partial(kernels.run_bmm, takes_small_matrices=True),
    aten.convolution.default: convolution.run_convolution,
    aten.convolution_backward.default: convolution.run_convolution_backward,
}


@cache
def get_operator_name(operator: Any) -> str:
    name = operator.overloadpacket.__name__
    if operator.namespace != "aten":
        return f"{operator.namespace}::{name}"
    return name if name.endswith("__") else name.removesuffix("_")


def _list_output_names(operator: Any) -> list[str]:
    return [item.name for item in operator._schema.arguments if item.is_out]


@cache
def _select_first_revision(operator: Any) -> Callable[..., Any]:
    is_listed = get_operator_name(operator) in operators.FLOAT64_OPERATORS
    if is_listed and not _list_output_names(operator):
        return partial(kernels.run_in_float64, operator)
    return _REPLACEMENTS.get(operator, operator)


def _run_function(operator: Any, function: Any, *arguments: Any, **options: Any) -> Any:
    """Give function, which returns new tensors, the in-place or out= form that operator has."""
    outputs = [options.pop(name) for name in _list_output_names(operator)]
    result = function(*arguments, **options)
    if operator.overloadpacket.__name__.endswith("_"):
        return arguments[0].copy_(result)
    for output, value in zip(outputs, tree_leaves(result), strict=False):
        output.resize_(value.shape).copy_(value)
    return result if not outputs else outputs[0] if len(outputs) == 1 else tuple(outputs)


@cache
def _select_replacement(operator: Any, revision: int) -> Callable[..., Any] | None:
    name, rules = get_operator_name(operator), get_job_rules(revision)
    if rules.replaces_layer_kernels and operator in _LAYER_REPLACEMENTS:
        return _LAYER_REPLACEMENTS[operator]
    if rules.replaces_layer_kernels and name in kernels.HYPERBOLIC_FUNCTIONS:
        return partial(_run_function, operator, kernels.HYPERBOLIC_FUNCTIONS[name])
    if replacement := _REPLACEMENTS.get(operator) or _LATER_REPLACEMENTS.get(operator):
        return replacement
    if name in kernels.FUNCTIONS:
        return partial(_run_function, operator, kernels.FUNCTIONS[name])
    if name in operators.VECTORIZED_OPERATORS:
        return partial(
            _run_function, operator, partial(kernels.run_vectorized, getattr(aten, name))
        )
    return None


def has_real_types(values: Any) -> bool:
    """Return whether no tensor or dtype among values is complex, quantized or a narrow float."""
    for value in values:
        if isinstance(value, torch.Tensor) and value.dtype is torch.float32:  # Most arguments.
            continue
        if isinstance(value, (list, tuple)):
            if not has_real_types(value):
                return False
        elif isinstance(dtype := getattr(value, "dtype", value), torch.dtype):
            if dtype.is_complex or (dtype.is_floating_point and dtype.itemsize < 4):
                return False
        elif isinstance(value, complex):
            return False
    return True


def _computes_only_shape(operator: Any, arguments: Any) -> bool:
    """A random replacement advances the generator for a meta tensor, and stored jobs rely on it."""
    has_meta_tensor = any(getattr(item, "is_meta", False) for item in arguments)
    return has_meta_tensor and torch.Tag.nondeterministic_seeded not in operator.tags


def select_implementation(
    operator: Any, arguments: Any, options: dict[str, Any], revision: int = JOB_REVISION
) -> tuple[Callable[..., Any], Portability]:
    name, replacement = get_operator_name(operator), _select_replacement(operator, revision)
    if name in operators.GENERIC_OPERATORS and replacement is None:
        return operator, "portable"
    if not has_real_types((*arguments, *options.values())):
        is_complex = isinstance(arguments[0], torch.Tensor) and arguments[0].is_complex()
        is_listed = is_complex and name in operators.COMPLEX_OPERATORS
        return operator, "c_library" if is_listed else "unknown"
    if replacement is not None and _computes_only_shape(operator, arguments):
        return operator, "portable"
    if replacement is not None or name in operators.REAL_OPERATORS:
        return replacement or operator, "portable"
    return operator, "c_library" if name in operators.C_LIBRARY_OPERATORS else "unknown"


class ClampedScalar(NamedTuple):
    result: torch.Tensor
    unclamped_value: float


@dataclass
class PassContext:
    tensors: list[torch.Tensor] = field(default_factory=list)  # The parameters and the batch.
    sample_count: int = 0
    declared_count: float | None = None  # The result of Training.count_targets.
    loss_call_counts: Counter[str] = field(default_factory=Counter)
    clamped_scalars: list[ClampedScalar] = field(default_factory=list)


@dataclass
class OperatorPolicy:
    """How a job treats the operators that are not portable, and a record of their use."""

    revision: int = JOB_REVISION
    # "digest" records their results for the join test; it is for code that runs only once.
    action: Literal["allow", "digest", "refuse"] = "allow"
    allows_c_library: bool = True
    has_used_c_library: bool = False
    result_digests: list[str] = field(default_factory=list)
    # By operator. Each takes pass_context, the operator's implementation and its arguments.
    overrides: dict[Any, Callable[..., Any]] = field(default_factory=dict)
    pass_context: PassContext = field(default_factory=PassContext)

    def __post_init__(self) -> None:
        self.rules = get_job_rules(self.revision)

    def is_decomposed(self, operator: Any) -> bool:
        """Autograd normally decomposes a composite operator, but not in torch.inference_mode."""
        return self.rules.checks_operator_portability and _is_composite(operator)

    def run_operator(self, operator: Any, arguments: Any, options: dict[str, Any]) -> Any:
        if not self.rules.checks_operator_portability:
            return _select_first_revision(operator)(*arguments, **options)
        implementation, portability = select_implementation(
            operator, arguments, options, self.revision
        )
        if override := self.overrides.get(operator):
            implementation = partial(override, self.pass_context, implementation)
        if portability == "portable" or self.action == "allow":
            return implementation(*arguments, **options)
        if any(getattr(item, "is_meta", False) for item in arguments):  # Computes only a shape.
            return implementation(*arguments, **options)
        if self.action == "refuse":
            self._check_operator(operator, arguments, portability)
        result = implementation(*arguments, **options)
        if self.action == "digest":
            tensors = [item for item in tree_leaves(result) if isinstance(item, torch.Tensor)]
            self.result_digests += map(compute_tensor_digest, tensors)
        return result

    def _check_operator(self, operator: Any, arguments: Any, portability: Portability) -> None:
        if portability == "c_library" and self.allows_c_library:
            self.has_used_c_library = True
            return
        dtypes = {str(item.dtype) for item in tree_leaves(arguments) if hasattr(item, "dtype")}
        reason = (
            "depends on the C library, but the trial batch before the job did not use it"
            if portability == "c_library"
            else "is not known to give the same bits on every machine"
        )
        raise InputError(
            f"the operator {operator} on {', '.join(sorted(dtypes)) or 'no tensor'} {reason}, so "
            "honest workers could disagree; express it with other operators (docs/pytorch.md)"
        )


def compute_tensor_digest(tensor: torch.Tensor) -> str:
    dense = tensor.detach().to_dense().resolve_conj().resolve_neg().reshape(-1)
    packed = dense.clone(memory_format=torch.contiguous_format)
    return compute_digest(packed.view(torch.uint8).numpy().data)


@cache
def _is_composite(operator: Any) -> bool:
    """Return whether operator is unlisted, and PyTorch defines it by other operators."""
    is_listed = select_implementation(operator, (), {})[1] != "unknown"
    key = "CompositeImplicitAutograd"
    return not is_listed and torch._C._dispatch_has_kernel_for_dispatch_key(operator.name(), key)


def _run_composite(operator: Any, replacement: Callable[..., Any], *arguments: Any) -> Any:
    policy = get_current_handler()
    is_replaced = policy is not None and policy.rules.replaces_layer_kernels
    return replacement(*arguments) if is_replaced else run_unmodified(operator, *arguments)


def _run_cross_entropy(
    logits: torch.Tensor,
    targets: torch.Tensor,
    weight: torch.Tensor | None = None,
    reduction: int = MEAN_REDUCTION,
    ignore_index: int = -100,
    label_smoothing: float = 0.0,
) -> Any:
    """Divide the label_smoothing term by the divisor that OperatorPolicy.run_loss gives."""
    run_operator = partial(run_unmodified, aten.cross_entropy_loss.default, logits, targets, weight)
    has_probabilities = logits.shape == targets.shape  # Their mean is over the samples.
    if weight is None or has_probabilities or reduction != MEAN_REDUCTION or not label_smoothing:
        return run_operator(reduction, ignore_index, label_smoothing)
    total = run_operator(SUM_REDUCTION, ignore_index, label_smoothing)
    inputs = logits.reshape(-1, len(weight))  # The divisor depends only on its shape and graph.
    arguments = inputs, targets.reshape(-1), weight, MEAN_REDUCTION, ignore_index
    with torch.no_grad():
        divisor = aten.nll_loss_forward(*arguments)[1]
    return total / divisor


# Autograd decomposes these before a policy sees them. Without a policy they are unchanged.
_library = torch.library.Library("aten", "IMPL")
for _cell in (lstm.CELL, gru.CELL):
    _padded, _packed = _cell.operator.input, _cell.operator.data
    _library.impl(_padded, partial(_run_composite, _padded, _cell.run_padded), "AutogradCPU")
    _library.impl(_packed, partial(_run_composite, _packed, _cell.run_packed), "AutogradCPU")
_loss = aten.cross_entropy_loss.default
_library.impl(_loss, partial(_run_composite, _loss, _run_cross_entropy), "AutogradCPU")


@contextmanager
def seed_generators(seed: int) -> Iterator[None]:
    """Exclude other threads and seed the global generators of PyTorch and NumPy."""
    with _lock:
        torch.set_num_threads(1)  # OpenMP keeps this setting per thread.
        torch.default_generator.manual_seed(seed)
        np.random.seed(seed % 2**32)
        yield


def _return_uncompiled(model: Any = None, **_: Any) -> Any:
    return _return_uncompiled if model is None else model


@contextmanager
def _disable_compilation(is_disabled: bool) -> Iterator[None]:
    """Generated kernels bypass the policy. Unlike set_stance, this does not import the compiler."""
    original = torch.compile
    torch.compile = _return_uncompiled if is_disabled else original  # type: ignore[assignment]
    try:
        yield
    finally:
        torch.compile = original


@contextmanager
def compute_reproducibly(seed: int, policy: OperatorPolicy) -> Iterator[None]:
    """Make the results of PyTorch operators a function of their inputs and of seed only."""
    with (
        seed_generators(seed),
        # oneDNN, NNPACK and fused attention choose their kernels by CPU model.
        torch.backends.mkldnn.flags(enabled=False, allow_tf32=None),
        torch.backends.nnpack.flags(enabled=False),
        sdpa_kernel(SDPBackend.MATH),
        # TorchScript's optimizer replaces a function's operators after its first calls.
        torch.jit.optimized_execution(policy.rules.optimizes_torchscript),
        _disable_compilation(policy.rules.disables_torch_compile),
        intercept_operators(policy),
    ):
        if policy.rules.controls_dataset_code:
            random.seed(seed)  # No other thread of this process may draw from this generator.
        policy.pass_context = PassContext()
        yield
