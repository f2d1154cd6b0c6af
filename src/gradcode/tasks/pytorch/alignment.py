"""Gives a shard the padding and the random numbers that its samples have in the whole batch.

Their gradients can then be compared (journal/design/loss-divisor.md). A wrong alignment only makes
the gradients differ, which refuses the loss.
"""

from collections import defaultdict
from collections.abc import Sequence
from copy import deepcopy
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import torch

from gradcode.tasks.pytorch.batches import WHOLE_BATCH, list_tensors
from gradcode.tasks.pytorch.numerics import aten
from gradcode.tasks.pytorch.passes import compute_state_digest

_RANDOM_NAMES = """
    _sample_dirichlet _standard_gamma bernoulli bernoulli_ binomial cauchy_ exponential_ geometric_
    log_normal_ multinomial normal normal_ poisson rand rand_like randint randint_like randn
    randn_like random_ uniform_
"""
# By operator: the index of the first argument that can be a parameter of the distribution.
RANDOM_OPERATORS = {
    getattr(getattr(aten, name), overload): int(name.endswith(("_", "_like")))
    for name in _RANDOM_NAMES.split()
    for overload in getattr(aten, name).overloads()
}
PARAMETER_TOLERANCE = 1e-3  # It covers the rounding of a parameter that the model computes.


class Draw(NamedTuple):
    operator: Any
    parameters: list[Any]  # Of the distribution: numbers and tensors.
    result: torch.Tensor


class RandomDraws:
    """The random tensors of the last pass of a batch, of which each shard's pass gets its part."""

    def __init__(self, batch_size: int) -> None:
        self._batch_size = batch_size
        self._draws: list[Draw] = []
        self._next_index = 0
        # By the id of a tensor in _draws, and by the index of a shard's first sample.
        self._shard_shapes: defaultdict[int, dict[int, torch.Size]] = defaultdict(dict)

    def start_pass(self, samples: slice) -> dict[Any, Any]:
        """Return the OperatorPolicy.overrides for a pass of these samples."""
        self._next_index = 0
        if samples == WHOLE_BATCH:
            self._draws.clear()
            self._shard_shapes.clear()
        return {item: partial(self._run_operator, item, samples) for item in RANDOM_OPERATORS}

    def _run_operator(
        self, operator: Any, samples: slice, _: Any, function: Any, *arguments: Any, **options: Any
    ) -> torch.Tensor:
        parameters = [
            item.detach().clone() if isinstance(item, torch.Tensor) else item
            for item in arguments[RANDOM_OPERATORS[operator] :]
            if isinstance(item, torch.Tensor | int | float)
        ]
        result, index = function(*arguments, **options), self._next_index
        self._next_index += 1
        if samples == WHOLE_BATCH:
            self._draws.append(Draw(operator, parameters, result.detach().clone()))
        elif index < len(self._draws) and (draw := self._draws[index]).operator == operator:
            pairs = zip(draw.parameters, parameters, strict=False)
            part = self._select_part(draw.result, result, samples)
            if part is not None and all(self._is_part(*pair, samples) for pair in pairs):
                result.copy_(part)
        return result

    def _is_part(self, whole: Any, shard: Any, samples: slice) -> bool:
        if not isinstance(whole, torch.Tensor):
            return bool(whole == shard)
        part = self._select_part(whole, shard, samples)
        return part is not None and torch.allclose(part, shard, PARAMETER_TOLERANCE, 1e-6)

    def _select_part(
        self, whole: torch.Tensor, shard: torch.Tensor, samples: slice
    ) -> torch.Tensor | None:
        """Call this for the shards in their order. Each continues where the previous one ends.

        The samples are along the first axis that is proportional to their count. If the model has
        dropped some, they are along the first axis that is shorter than the batch's.
        """
        if whole.ndim != shard.ndim:
            return None
        (shapes := self._shard_shapes[id(whole)])[samples.start] = shard.shape
        totals, sizes = np.array(whole.shape, int), np.array(shard.shape, int)
        is_proportional = sizes * self._batch_size == totals * (samples.stop - samples.start)
        starts = np.zeros_like(sizes)
        for axis in [*np.flatnonzero(is_proportional), *np.flatnonzero(sizes < totals)][:1]:
            starts[axis] = sum(x[axis] for start, x in shapes.items() if start < samples.start)
        if (starts + sizes > totals).any():
            return None
        return whole[tuple(map(slice, starts.tolist(), (starts + sizes).tolist()))]


def _list_dense_tensors(values: Any) -> list[torch.Tensor]:
    return [x for x in list_tensors(values) if x.layout is torch.strided and not x.is_nested]


def find_random_tensors(values: Any, reseeded_values: Any) -> list[bool]:
    """Return whether each tensor of a batch differs under another seed of the collate function."""
    pairs = zip(_list_dense_tensors(values), _list_dense_tensors(reseeded_values), strict=False)
    return [compute_state_digest(first) != compute_state_digest(second) for first, second in pairs]


def _has_new_values(shards: Sequence[torch.Tensor], whole: torch.Tensor) -> bool:
    """Return whether shards have a value more often than whole. Padding only adds to whole."""
    arrays = [item.numpy(force=True).reshape(-1) for item in (whole, *shards)]
    signs = np.repeat([-1, 1], [len(arrays[0]), sum(map(len, arrays[1:]))])
    indices = np.unique(np.concatenate(arrays), return_inverse=True)[1]
    return bool((np.bincount(indices, signs) > 0).any())


def align_shards(
    whole: Any, shards: Sequence[Any], slices: Sequence[slice], is_random: Sequence[bool]
) -> list[Any] | None:
    """Return copies of collated shards in which each tensor of samples is a slice of whole's.

    Return None if that would hide a value that the collate function computes from the batch.
    is_random is the result of find_random_tensors.
    """
    aligned = [deepcopy(item) for item in shards]
    tables = [_list_dense_tensors(item) for item in (whole, *aligned)]
    if any(len(table) != len(is_random) for table in tables):
        return None
    counts = [slices[-1].stop, *(item.stop - item.start for item in slices)]
    for has_noise, source, *targets in zip(is_random, *tables, strict=True):
        sizes = zip(*(item.shape for item in (source, *targets)), strict=False)
        axis = next((index for index, row in enumerate(sizes) if list(row) == counts), None)
        if axis is None:
            continue
        if not has_noise and _has_new_values(targets, source):
            return None
        for target, samples in zip(targets, slices, strict=True):
            target.data = source.detach()[(slice(None),) * axis + (samples,)].clone()
    return aligned
