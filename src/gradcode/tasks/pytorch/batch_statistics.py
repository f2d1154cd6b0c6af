"""Records the reductions of a pass, and replaces their results (journal/design/loss-divisor.md).

A shard can then repeat its pass with the statistics of the whole batch. Both passes have the same
padding and random numbers, so only those statistics can change a loss weight. A ranking of the
samples has no such statistic, so the whole batch repeats its pass with another ranking.
"""

import inspect
from collections.abc import Mapping, Sequence
from functools import partial, wraps
from pathlib import Path
from types import CodeType
from typing import Any, NamedTuple

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from gradcode.tasks.pytorch.passes import compute_state_digest

_REDUCTION_NAMES = """
    amax amin aminmax bincount count_nonzero histc kthvalue linalg_norm linalg_vector_norm logsumexp
    max mean median min mode nanmean nanmedian nanquantile nansum norm prod quantile std std_mean
    sum var var_mean
"""
REDUCTION_NAMES = frozenset(_REDUCTION_NAMES.split())
NORMALIZATION_NAMES = ("softmax", "log_softmax", "normalize")
RANKING_NAMES = ("argsort", "msort", "sort", "topk")
INTERNAL_PATHS = (__file__, f"{Path(torch.__file__).parent}/")

CallSite = tuple[CodeType, int]  # The calling function, and the offset of its instruction.


class Reduction(NamedTuple):
    input_shape: torch.Size
    results: list[torch.Tensor]


ReductionTable = Mapping[CallSite, Sequence[Reduction]]


class Ranking(NamedTuple):
    row_count: int  # Each row is ranked by itself.
    row_length: int
    key_digest: Any


RankingTable = Mapping[CallSite, Sequence[Ranking]]


def _get_call_site() -> CallSite:
    frame: Any = inspect.currentframe()
    while frame.f_code.co_filename.startswith(INTERNAL_PATHS):
        frame = frame.f_back
    return frame.f_code, frame.f_lasti


def _has_weight_matrix(arguments: Any) -> bool:
    leaves = tree_leaves(arguments)
    return any(isinstance(item, torch.nn.Parameter) and item.ndim > 1 for item in leaves)


def _compute_input_digest(tensor: torch.Tensor) -> tuple[torch.Size, str]:
    """Remove the wrappers of torch.func.grad and vjp, which have no storage.

    A batched tensor of vmap raises, so its pass is skipped: its reductions cannot be read.
    """
    while torch._C._functorch.is_gradtrackingtensor(tensor):
        tensor = torch._C._functorch.get_unwrapped(tensor)
    if torch._C._functorch.is_batchedtensor(tensor):
        raise RuntimeError("a batched tensor of vmap has no digest")
    with torch._C._DisableFuncTorch():
        return compute_state_digest(tensor)


def _get_address(tensor: torch.Tensor) -> int:
    return tensor.untyped_storage().data_ptr() if tensor.layout is torch.strided else 0


class ReductionRecorder(TorchFunctionMode):
    """The reductions at a call site of replacements return the results that it lists."""

    def __init__(self, replacements: ReductionTable) -> None:
        super().__init__()
        self._replacements = replacements
        self.reductions: dict[CallSite, list[Reduction]] = {}
        self.call_count = 0  # Of all functions. It differs if a replacement selects another branch.
        self.layer_digests: list[Any] = []  # Of the input of each call that gets a weight matrix.
        # By the address of a sorted result: the input, and that result, which keeps the address.
        self._sorts: dict[int, tuple[torch.Tensor, torch.Tensor]] = {}

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        self.call_count += 1
        name, kwargs = getattr(func, "__name__", ""), kwargs or {}
        result = func(*args, **kwargs)
        if not args or not isinstance(values := args[0], torch.Tensor) or values.is_nested:
            return result
        if values.is_floating_point() and _has_weight_matrix((args[1:], kwargs)):
            self.layer_digests.append(_compute_input_digest(values))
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


class RankingRecorder(ReductionRecorder):
    """At each call site of boundaries, the keys from that call's boundary on get other ranks.

    They keep their order, and rank above all other keys if direction is 1, or below if it is -1.
    """

    def __init__(self, boundaries: Mapping[CallSite, Sequence[int]], direction: int = 1) -> None:
        super().__init__({})
        self._boundaries, self._direction = boundaries, direction
        self.rankings: dict[CallSite, list[Ranking]] = {}

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if getattr(func, "__name__", "") in RANKING_NAMES and args:
            func = wraps(func)(partial(self._rank_keys, func))
        return super().__torch_function__(func, types, args, kwargs)

    def _rank_keys(self, func: Any, keys: torch.Tensor, *args: Any, **kwargs: Any) -> Any:
        result, name = func(keys, *args, **kwargs), func.__name__
        # Whole numbers, such as lengths, labels and the indices of experts, only group the samples.
        if not (keys.ndim and keys.is_floating_point() and keys.frac().nan_to_num().any()):
            return result
        options = args[1:] if name == "topk" else args
        dim = 0 if name == "msort" else kwargs.get("dim", kwargs.get("axis", [*options, -1][0]))
        rankings, length = self.rankings.setdefault(site := _get_call_site(), []), keys.shape[dim]
        rankings.append(Ranking(keys.numel() // length, length, compute_state_digest(keys)))
        if site not in self._boundaries:
            return result
        ranks = keys.argsort(dim=dim, stable=True).argsort(dim)
        boundary = self._boundaries[site][len(rankings) - 1]
        ranks.movedim(dim, 0)[boundary:] += self._direction * length
        if name == "argsort":
            return func(ranks, *args, **kwargs)
        if name == "msort":
            return keys.gather(0, ranks.argsort(0))
        indices = func(ranks, *args, **kwargs).indices
        return type(result)((keys.gather(dim, indices), indices))


def select_sample_rankings(
    tables: Sequence[RankingTable], last_shard_fraction: float
) -> dict[CallSite, list[int]]:
    """Return, for the call sites that rank across samples, the index of the last shard's first key.

    tables starts with that of the whole batch.
    """
    boundaries = {}
    for site, rankings in tables[0].items():
        shards = [table.get(site, ()) for table in tables[1:]]
        if any(len(calls) != len(rankings) for calls in shards):
            continue  # The calls belong to single samples.
        row_counts = [[item.row_count for item in x] for x in (rankings, *shards)]
        lengths = [[item.row_length for item in x] for x in (rankings, *shards)]
        # A ranking within each sample has fewer rows in a shard, and one of a padded axis has the
        # batch's length in one of its shards.
        if row_counts[0] in row_counts[1:] and lengths[0] not in lengths[1:]:
            boundaries[site] = [
                total - (parts[-1] if sum(parts) == total else round(total * last_shard_fraction))
                for total, *parts in zip(*lengths, strict=True)
            ]
    return boundaries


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
