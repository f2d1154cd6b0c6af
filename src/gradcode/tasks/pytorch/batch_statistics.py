"""Records the reductions of a pass, and replaces their results (journal/design/loss-divisor.md).

A shard can then repeat its pass with the statistics of the whole batch. Both passes have the same
padding and random numbers, so only those statistics can change a loss weight.
"""

import inspect
from collections.abc import Mapping, Sequence
from pathlib import Path
from types import CodeType
from typing import Any, NamedTuple

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

_REDUCTION_NAMES = """
    amax amin aminmax bincount count_nonzero histc kthvalue linalg_norm linalg_vector_norm logsumexp
    max mean median min mode nanmean nanmedian nanquantile nansum norm prod quantile std std_mean
    sum var var_mean
"""
REDUCTION_NAMES = frozenset(_REDUCTION_NAMES.split())
NORMALIZATION_NAMES = ("softmax", "log_softmax", "normalize")
INTERNAL_PATHS = (__file__, f"{Path(torch.__file__).parent}/")

CallSite = tuple[CodeType, int]  # The calling function, and the offset of its instruction.


class Reduction(NamedTuple):
    input_shape: torch.Size
    results: list[torch.Tensor]


ReductionTable = Mapping[CallSite, Sequence[Reduction]]


def _get_call_site() -> CallSite:
    frame: Any = inspect.currentframe()
    while frame.f_code.co_filename.startswith(INTERNAL_PATHS):
        frame = frame.f_back
    return frame.f_code, frame.f_lasti


def _has_weight_matrix(arguments: Any) -> bool:
    leaves = tree_leaves(arguments)
    return any(isinstance(item, torch.nn.Parameter) and item.ndim > 1 for item in leaves)


def _get_address(tensor: torch.Tensor) -> int:
    return tensor.untyped_storage().data_ptr() if tensor.layout is torch.strided else 0


class ReductionRecorder(TorchFunctionMode):
    """The reductions at a call site of replacements return the results that it lists."""

    def __init__(self, replacements: ReductionTable) -> None:
        super().__init__()
        self._replacements = replacements
        self.reductions: dict[CallSite, list[Reduction]] = {}
        self.call_count = 0  # Of all functions. It differs if a replacement selects another branch.
        self.layer_norms: list[str] = []  # Of the input of each call that gets a weight matrix.
        # By the address of a sorted result: the input, and that result, which keeps the address.
        self._sorts: dict[int, tuple[torch.Tensor, torch.Tensor]] = {}

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        self.call_count += 1
        name, kwargs = getattr(func, "__name__", ""), kwargs or {}
        result = func(*args, **kwargs)
        if not args or not isinstance(values := args[0], torch.Tensor) or values.is_nested:
            return result
        if values.is_floating_point() and _has_weight_matrix((args[1:], kwargs)):
            self.layer_norms.append(float(values.detach().abs().sum()).hex())
        if name in ("sort", "topk"):
            self._sorts[_get_address(result[0])] = values, result[0]
        elif name == "__getitem__" and self._sorts and not result.ndim:
            if source := self._sorts.get(_get_address(values)):  # The result is a quantile.
                self._record_reduction(source[0], [result := result.clone()])
        elif name in REDUCTION_NAMES:
            self._record_reduction(values, result if isinstance(result, tuple) else (result,))
        elif name in NORMALIZATION_NAMES and values.ndim:
            dim = kwargs.get("dim", args[1] if len(args) > 1 else None)
            if dim in (0, -values.ndim):
                self._record_normalization(name, values.detach(), result.data, kwargs.get("p"))
        return result

    def _record_reduction(self, values: torch.Tensor, results: Sequence[torch.Tensor]) -> None:
        if results[0].requires_grad and results[0].numel() > 1:
            return  # A statistic of each channel is that of a normalization layer.
        # Only the first result may be an integer, since a later one is an index.
        outputs = [results[0].data, *(x.data for x in results[1:] if x.is_floating_point())]
        reductions = self.reductions.setdefault(site := _get_call_site(), [])
        if site in self._replacements:
            replacement = self._replacements[site][len(reductions)]
            for output, value in zip(outputs, replacement.results, strict=True):
                output.copy_(value)
        reductions.append(Reduction(values.shape, [output.clone() for output in outputs]))

    def _record_normalization(
        self, name: str, values: torch.Tensor, result: torch.Tensor, norm_order: float | None
    ) -> None:
        """Record the denominator of a normalization along dimension 0, and rescale result."""
        logarithm = values.norm(norm_order, 0).log() if name == "normalize" else values.logsumexp(0)
        self._record_reduction(values, [replaced_logarithm := logarithm.clone()])
        difference = (logarithm - replaced_logarithm).nan_to_num(0.0, 0.0, 0.0)
        if name == "log_softmax":
            result.add_(difference)
        else:
            result.mul_(difference.exp())


def _list_result_shapes(reductions: Sequence[Reduction]) -> list[list[torch.Size]]:
    return [[result.shape for result in item.results] for item in reductions]


def _is_dimension(reductions: Sequence[Reduction], dimensions: set[int]) -> bool:
    results = [result for item in reductions for result in item.results]
    return all(result.numel() == 1 and result.item() in dimensions for result in results)


def select_batch_statistics(
    tables: Sequence[ReductionTable], dimensions: Sequence[set[int]]
) -> list[ReductionTable]:
    """Return, for each shard, the whole batch's results of the reductions over the samples.

    tables and dimensions, the sizes along the axes of the inputs, start with the whole batch.
    """
    selections: list[dict[CallSite, Sequence[Reduction]]] = [{} for _ in tables]
    for site, reductions in tables[0].items():
        shapes = _list_result_shapes(reductions)
        indices = [
            index
            for index, table in enumerate(tables)
            if _list_result_shapes(table.get(site, ())) == shapes
        ]
        inputs = [[item.input_shape for item in tables[index][site]] for index in indices]
        # A reduction over only a padded axis has the batch's input shape in one of its shards.
        covers_samples = inputs[0] not in inputs[1:]
        is_padded_length = all(_is_dimension(tables[x][site], dimensions[x]) for x in indices)
        if covers_samples and not is_padded_length:
            for index in indices:
                selections[index][site] = reductions
    return [*selections[1:]]
