"""Replacements for the PyTorch operators whose bits depend on the CPU or on the C library."""

from collections.abc import Callable
from typing import Any

import numpy as np
import torch

from gradcode._native.adaptive import multiply_adaptively
from gradcode._native.batches import multiply_batches
from gradcode.schema.task import FloatArray

# MKL is faster for a batch of matrices with fewer multiply-adds each, if a product also has fewer
# rows or columns than MIN_BATCHED_WIDTH. Before revision 4 only the first limit applies.
MIN_BATCHED_OPERATIONS, MIN_BATCHED_WIDTH = 1 << 16, 12
# ATen's loops call the C library only for the elements after the last whole block of this size.
VECTOR_BLOCK_SIZE = 32
LN_2, LN_10, LOG10_2 = 0.6931471805599453, 2.302585092994046, 0.3010299956639812
MEAN_REDUCTION, SUM_REDUCTION = 1, 2


def is_dense_float32(*tensors: torch.Tensor) -> bool:
    return all(
        tensor.dtype is torch.float32 and tensor.layout is torch.strided and tensor.numel()
        for tensor in tensors
    )


def get_array(tensor: torch.Tensor) -> FloatArray:
    """The result is for reading. from_pretrained maps tensors at any offset of their file."""
    array = tensor.numpy(force=True)
    return array if array.flags.aligned else array.copy(order="K")


def _is_native_product(a: torch.Tensor, b: torch.Tensor, rank: int) -> bool:
    """Return False also for invalid shapes, so that PyTorch raises its usual error."""
    is_valid = a.ndim == b.ndim == rank and a.shape[-1] == b.shape[-2]
    return is_valid and a.shape[:-2] == b.shape[:-2] and is_dense_float32(a, b)


def run_mm(a: torch.Tensor, b: torch.Tensor) -> torch.Tensor:
    if not _is_native_product(a, b, 2):
        return torch.mm(a, b)
    result = torch.empty(a.shape[0], b.shape[1], dtype=torch.float32)
    multiply_adaptively(get_array(a), get_array(b), result.numpy())
    return result


def run_addmm(bias: torch.Tensor, a: torch.Tensor, b: torch.Tensor, **scales: Any) -> torch.Tensor:
    if scales or not (_is_native_product(a, b, 2) and is_dense_float32(bias)):
        return torch.addmm(bias, a, b, **scales)
    if bias.shape != b.shape[1:]:
        return run_mm(a, b).add_(bias)
    result = torch.empty(a.shape[0], b.shape[1], dtype=torch.float32)
    multiply_adaptively(get_array(a), get_array(b), result.numpy(), bias=get_array(bias))
    return result


def run_bmm(a: torch.Tensor, b: torch.Tensor, takes_small_matrices: bool = False) -> torch.Tensor:
    if not _is_native_product(a, b, 3):
        return torch.bmm(a, b)
    is_wide = takes_small_matrices and min(a.shape[1], b.shape[2]) >= MIN_BATCHED_WIDTH
    if not is_wide and a.shape[1:].numel() * b.shape[2] < MIN_BATCHED_OPERATIONS:
        return torch.bmm(a, b)
    result = torch.empty(*a.shape[:2], b.shape[2], dtype=torch.float32)
    multiply_batches(get_array(a), get_array(b), result.numpy())
    return result


def fill_bernoulli(
    tensor: torch.Tensor, p: float = 0.5, generator: torch.Generator | None = None
) -> torch.Tensor:
    """Fill a dropout mask without MKL's generator, which not every build of PyTorch has."""
    if not 0 <= p <= 1:
        raise ValueError(f"probability p = {p} is not between 0 and 1")
    seed = int(torch.randint(2**63 - 1, (), generator=generator))
    numbers = np.random.PCG64(seed).random_raw(tensor.numel() // 2 + 1).view(np.uint32)
    mask = numbers[: tensor.numel()] < round(p * 2**32)
    return tensor.copy_(torch.from_numpy(mask.view(np.uint8)).view(tensor.shape))


def run_in_float64(operator: Any, *arguments: Any, **options: Any) -> torch.Tensor:
    tensors = [argument for argument in arguments if isinstance(argument, torch.Tensor)]
    if not is_dense_float32(*tensors):
        return operator(*arguments, **options)
    is_in_place = operator.overloadpacket.__name__.endswith("_")
    widened = [item.double() if isinstance(item, torch.Tensor) else item for item in arguments]
    result = operator(*widened, **options)
    return tensors[0].copy_(result) if is_in_place else result.float()


def run_vectorized(operator: Any, *arguments: Any, **options: Any) -> Any:
    """Run an elementwise operator on whole contiguous blocks, for which ATen has its own code."""
    tensors = [item for item in arguments if isinstance(item, torch.Tensor)]
    shape = torch.broadcast_shapes(*(tensor.shape for tensor in tensors))
    dtype = torch.result_type(tensors[0], tensors[-1])
    count = shape.numel()

    def pad_tensor(tensor: torch.Tensor) -> torch.Tensor:
        flat = tensor.to(dtype).expand(shape).reshape(-1).contiguous()
        padding = -count % VECTOR_BLOCK_SIZE
        return torch.cat([flat, flat.new_ones(padding)]) if padding else flat

    def restore_layout(flat: torch.Tensor) -> torch.Tensor:
        output = flat[:count].view(shape)
        if tensors[0].is_contiguous() or tensors[0].shape != shape:
            return output
        return torch.empty_like(tensors[0], dtype=output.dtype).copy_(output)

    padded = [pad_tensor(item) if isinstance(item, torch.Tensor) else item for item in arguments]
    result = operator(*padded, **options)
    return (
        tuple(map(restore_layout, result)) if isinstance(result, tuple) else restore_layout(result)
    )


def _convert_to_float(x: torch.Tensor) -> torch.Tensor:
    return x if x.is_floating_point() else x.float()


def _widen(function: Callable[[torch.Tensor], torch.Tensor]) -> Callable[..., torch.Tensor]:
    return lambda x: function(x.double()).to(_convert_to_float(x).dtype)


def compute_sqrt(x: torch.Tensor) -> torch.Tensor:
    """Use the CPU's square root instruction, which IEEE 754 defines exactly."""
    result = _convert_to_float(x).detach().clone()
    with np.errstate(invalid="ignore"):
        np.sqrt(result.numpy(), out=result.numpy())
    return result


def _compute_atan2(y: torch.Tensor, x: torch.Tensor) -> torch.Tensor:
    return run_vectorized(torch.atan2, y, x)


def _compute_complement(x: torch.Tensor) -> torch.Tensor:
    return compute_sqrt((1 - x) * (1 + x))


def _compute_logarithm(x: torch.Tensor, log_of_two: float, log_of_base: float) -> torch.Tensor:
    """Return the logarithm of float64 x. log_of_two is in its base, log_of_base is natural."""
    mantissa, exponent = torch.frexp(x)
    is_small = mantissa < 0.75
    mantissa, exponent = torch.where(is_small, 2 * mantissa, mantissa), exponent - is_small.int()
    return torch.log1p(mantissa - 1) / log_of_base + exponent.double() * log_of_two


def compute_log(x: torch.Tensor) -> torch.Tensor:
    return _compute_logarithm(x, LN_2, 1) if x.dtype is torch.float64 else torch.log(x)


def _compute_log10(x: torch.Tensor) -> torch.Tensor:
    result = _compute_logarithm(x, LOG10_2, LN_10)
    exponent = result.round()  # A power of ten must give an integer.
    is_power = run_vectorized(torch.pow, torch.full_like(x, 10), exponent) == x
    return torch.where(is_power, exponent, result)


def compute_power(base: Any, exponent: Any) -> torch.Tensor:
    if isinstance(exponent, torch.Tensor):
        dtype = torch.result_type(base, exponent)
        return run_vectorized(torch.pow, torch.as_tensor(base, dtype=dtype), exponent)
    if exponent == 0.5:
        return compute_sqrt(base)
    if exponent in (-2, -1, -0.5, 0, 1, 2, 3):  # ATen multiplies and divides.
        return torch.pow(base, exponent)
    return run_vectorized(torch.pow, base, exponent)


def compute_logsumexp(x: torch.Tensor, dim: list[int], keepdim: bool = False) -> torch.Tensor:
    if x.dtype is not torch.float64 or not x.numel():
        return torch.logsumexp(x, dim, keepdim)
    maximum = x.amax(dim, keepdim=True).nan_to_num(0, 0, 0)
    result = compute_log((x - maximum).exp().sum(dim, keepdim=True)) + maximum
    return result if keepdim else result.squeeze(dim or list(range(x.ndim)))


def compute_distances(a: torch.Tensor, b: torch.Tensor) -> torch.Tensor:
    """Return the Euclidean distances between the rows of a and of b, by a product as ATen does."""
    squares = a.square().sum(-1, keepdim=True) + b.square().sum(-1).unsqueeze(-2) - 2 * (a @ b.mT)
    return compute_sqrt(squares.clamp(min=0))


def compute_cholesky(
    a: torch.Tensor, upper: bool = False, check_errors: bool = False
) -> tuple[torch.Tensor, torch.Tensor]:
    """Return the factor, and the order of the first minor that is not positive definite, or 0."""
    source, factor = a.mT if upper else a, a.new_zeros(a.shape)
    for index in range(a.shape[-1]):
        products = factor[..., index:, :index] * factor[..., index : index + 1, :index]
        column = source[..., index:, index] - products.sum(-1)
        factor[..., index:, index] = column / compute_sqrt(column[..., :1])
    is_valid = factor.diagonal(dim1=-2, dim2=-1) > 0
    info = ((is_valid.cumprod(-1).sum(-1) + 1) * ~is_valid.all(-1)).int()
    if check_errors:
        torch.ops.aten._linalg_check_errors(info, "linalg.cholesky_ex", is_matrix=a.ndim == 2)
    return factor.mT if upper else factor, info


def solve_triangular(
    a: torch.Tensor, b: torch.Tensor, upper: bool, left: bool = True, unitriangular: bool = False
) -> torch.Tensor:
    if not left:
        return solve_triangular(a.mT, b.mT, not upper, True, unitriangular).mT
    size = a.shape[-1]
    if a.shape[-2] != size or b.shape[-2] != size:
        raise ValueError(f"cannot solve with shapes {list(a.shape)} and {list(b.shape)}")
    result = b.new_empty(*torch.broadcast_shapes(a.shape[:-2], b.shape[:-2]), *b.shape[-2:])
    for index in reversed(range(size)) if upper else range(size):
        known = slice(index + 1, None) if upper else slice(index)
        row = b[..., index, :] - (a[..., index, known, None] * result[..., known, :]).sum(-2)
        result[..., index, :] = row if unitriangular else row / a[..., index, index, None]
    return result


def compute_binary_cross_entropy(
    x: torch.Tensor, target: torch.Tensor, weight: Any = None, reduction: int = MEAN_REDUCTION
) -> torch.Tensor:
    for name, values in [("input", x), ("target", target)]:
        if not ((values >= 0) & (values <= 1)).all():
            raise ValueError(f"all elements of {name} should be between 0 and 1")
    losses = (target - 1) * torch.log1p(-x).clamp(min=-100) - target * compute_log(x).clamp(
        min=-100
    )
    losses = losses if weight is None else losses * weight
    if reduction == MEAN_REDUCTION:
        return losses.mean()
    return losses.sum() if reduction == SUM_REDUCTION else losses


def run_batch_norm(*arguments: Any) -> tuple[torch.Tensor, ...]:
    """With stored statistics, ATen calls MKL's square root unless all are contiguous."""
    *tensors, is_training, momentum, epsilon = arguments
    if not is_training:
        tensors = [None if tensor is None else tensor.contiguous() for tensor in tensors]
    return torch.ops.aten.native_batch_norm(*tensors, is_training, momentum, epsilon)


def fill_normal(
    tensor: torch.Tensor, mean: float = 0, std: float = 1, generator: torch.Generator | None = None
) -> torch.Tensor:
    """ATen draws with the C library unless it fills at least 16 contiguous float32 elements."""
    values = torch.empty(max(tensor.numel(), 16), dtype=torch.float32)
    values.normal_(mean, std, generator=generator)
    return tensor.copy_(values[: tensor.numel()].view(tensor.shape))


def draw_normal(mean: Any, std: Any = 1, size: Any = None, **options: Any) -> torch.Tensor:
    generator = options.pop("generator", None)
    if size is not None:
        return fill_normal(torch.empty(size, **options), mean, std, generator)
    mean_tensor = torch.as_tensor(mean, dtype=torch.result_type(mean, std))
    shape = torch.broadcast_shapes(mean_tensor.shape, torch.as_tensor(std).shape)
    return fill_normal(mean_tensor.new_empty(shape), generator=generator) * std + mean


def _draw_standard(create_empty: Callable[..., torch.Tensor]) -> Callable[..., torch.Tensor]:
    return lambda template, generator=None, **options: fill_normal(
        create_empty(template, **options), generator=generator
    )


def fill_exponential(
    tensor: torch.Tensor, rate: float = 1, generator: torch.Generator | None = None
) -> torch.Tensor:
    uniform = torch.rand(tensor.shape, dtype=torch.float64, generator=generator)
    return tensor.copy_(torch.log1p(-uniform) / -rate)


def draw_bernoulli(x: torch.Tensor, p: Any = None, generator: Any = None) -> torch.Tensor:
    if isinstance(p, int | float):
        return fill_bernoulli(torch.empty_like(x), p, generator)
    return torch.empty_like(x).bernoulli_(x if p is None else p, generator=generator)


# By operator name, for every overload. MKL's versions of the first eight use the approximate
# reciprocal instructions, whose results differ between CPU vendors.
FUNCTIONS: dict[str, Callable[..., Any]] = {
    "sqrt": compute_sqrt,
    "log": compute_log,
    "log2": _widen(lambda x: _compute_logarithm(x, 1, LN_2)),
    "log10": _widen(_compute_log10),
    "tan": _widen(lambda x: x.sin() / x.cos()),
    "atan": _widen(lambda x: _compute_atan2(x, torch.ones_like(x))),
    "asin": _widen(lambda x: _compute_atan2(x, _compute_complement(x))),
    "acos": _widen(lambda x: _compute_atan2(_compute_complement(x), x)),
    "pow": compute_power,
    "logsumexp": compute_logsumexp,
    "binary_cross_entropy": compute_binary_cross_entropy,
    "_euclidean_dist": compute_distances,
    "linalg_cholesky_ex": compute_cholesky,
    "linalg_solve_triangular": solve_triangular,
    "bernoulli": draw_bernoulli,
    "normal": draw_normal,
    "randn": _draw_standard(torch.empty),
    "randn_like": _draw_standard(torch.empty_like),
}
# From revision 4. In PyTorch 2.14, ATen calls the C library for each float32 element of these.
HYPERBOLIC_FUNCTIONS: dict[str, Callable[..., Any]] = {
    "sinh": _widen(lambda x: x.expm1() / 2 - (-x).expm1() / 2),
    "cosh": _widen(lambda x: x.exp() / 2 + (-x).exp() / 2),
}
