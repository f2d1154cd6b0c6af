"""The trial that derives the divisor of a loss, and checks that shards add up to their batch."""

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from copy import deepcopy
from dataclasses import replace
from functools import reduce
from itertools import accumulate, pairwise
from math import fsum, isclose
from operator import and_
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.autograd.graph import GradientEdge
from torch.nn.modules.batchnorm import _BatchNorm

from gradcode.errors import InputError, find_store_error
from gradcode.schema.task import FloatArray
from gradcode.tasks.pytorch.batches import BatchSource, list_tensors
from gradcode.tasks.pytorch.divisor import (
    SHARD_MEAN_ADVICE,
    are_counts_equal,
    describe_several_divisors,
    has_one_count,
    is_sample_multiple,
    list_batch_terms,
    prepare_divisor,
)
from gradcode.tasks.pytorch.loop_limit import limit_loops
from gradcode.tasks.pytorch.loss_terms import LossTerm, list_loss_terms
from gradcode.tasks.pytorch.manifest import LossCounts, ModelLayout
from gradcode.tasks.pytorch.numerics import OperatorPolicy, aten, compute_reproducibly
from gradcode.tasks.pytorch.passes import PassRunner

# The shard sizes of each batch. The last suits a model that raises for a few samples.
SHARD_SIZES = ((2, 2, 3, 9), (2, 2, 2, 2, 3, 5), (8, 16))
MAX_RELATIVE_ERROR = 2e-3  # It covers rounding, and a few ReLU units that rounding switches.


def _fill_normal(_context: Any, operator: Any, *arguments: Any, **options: Any) -> Any:
    return operator(*arguments, **options).fill_(0.5)


# Dropout and Gaussian noise become constants, so that a sample has one loss in any batch.
NOISE_OVERRIDES: dict[Any, Any] = {
    aten.bernoulli_.float: lambda _context, _operator, mask, p=0.5, **_: mask.fill_(p),
    **dict.fromkeys(
        [aten.normal_.default, aten.randn.default, aten.randn_like.default], _fill_normal
    ),
}


class _Part(NamedTuple):
    values: Any
    sample_count: int
    terms: list[LossTerm]  # Without their graph.


class _SplitBatch(NamedTuple):
    whole: _Part
    shards: list[_Part]
    reseeded_values: Any  # The whole batch, collated with another seed.


def _are_gradients_close(actual: FloatArray, expected: FloatArray, term_norm: float = 0) -> bool:
    limit = MAX_RELATIVE_ERROR * (np.linalg.norm(expected) + 0.01 * term_norm)
    return bool(np.linalg.norm(actual - expected) <= limit)


class _DivisorTrial:
    def __init__(self, runner: PassRunner, weights: FloatArray, policy: OperatorPolicy) -> None:
        self._runner, self._weights, self._batch_policy = runner, weights, policy
        self._policy = replace(policy, overrides=policy.overrides | NOISE_OVERRIDES)
        modules = runner.model.list_modules().values()
        self.batch_norms = [module for module in modules if isinstance(module, _BatchNorm)]

    @contextmanager
    def _run_forward(self, values: Any, sample_count: int, seed: int = 0) -> Iterator[torch.Tensor]:
        with self._runner.load_state(self._weights, 0):
            for module in self.batch_norms:  # load_state restores the mode.
                module.training = False
            values = deepcopy(values)
            with compute_reproducibly(seed, self._policy), torch.enable_grad():
                self._policy.pass_context.sample_count = sample_count
                yield self._runner.compute_training_loss(values, self._policy)

    def read_part(self, values: Any, sample_count: int, seed: int = 0) -> _Part:
        with self._run_forward(values, sample_count, seed) as loss:
            terms = [
                term._replace(
                    edge=(None, 0), divisions=tuple(x._replace(node=None) for x in term.divisions)
                )
                for term in list_loss_terms(loss, self._policy.pass_context)
            ]
        return _Part(values, sample_count, terms)

    def split_batch(self, source: BatchSource, sizes: tuple[int, ...], seed: int) -> _SplitBatch:
        collate_part = source.draw_samples(sum(sizes), seed, self._batch_policy)
        whole = self.read_part(collate_part(slice(None), 0), sum(sizes))
        with limit_loops():
            shards = [
                self.read_part(collate_part(slice(start, stop), 0), stop - start)
                for start, stop in pairwise([0, *accumulate(sizes)])
            ]
        return _SplitBatch(whole, shards, collate_part(slice(None), 1))

    def _add_gradients(
        self, parts: list[_Part], counts: LossCounts | None, seed: int = 0
    ) -> tuple[FloatArray, float]:
        """Return the gradient of a step whose shards are parts, and the sum of their norms."""
        total, gradient = np.zeros_like(self._weights), np.zeros_like(self._weights)
        divisors, norm = [], 0.0
        for part in parts:
            with self._run_forward(part.values, part.sample_count, seed) as loss:
                divisors.append(prepare_divisor(loss, self._policy.pass_context, counts))
                if loss.requires_grad:
                    (loss * divisors[-1].gradient_weight).backward()
                self._runner.model.move_gradient(gradient)
            total += gradient
            norm += float(np.linalg.norm(gradient))
        limits = [item.min_divisor for item in divisors if item.min_divisor > 0]
        divisor = max([fsum(item.divisor for item in divisors), *limits]) or np.inf
        return total / np.float32(divisor), norm / abs(divisor)

    def compute_gradient(self, part: _Part, seed: int = 0) -> FloatArray:
        return self._add_gradients([part], None, seed)[0]

    def has_gradient(
        self, shards: list[_Part], counts: LossCounts | None, expected: FloatArray
    ) -> bool:
        actual, term_norm = self._add_gradients(shards, counts)
        return _are_gradients_close(actual, expected, term_norm)

    def compute_penalty_gradient(self, part: _Part, constants: tuple[float, ...]) -> FloatArray:
        """Return the gradient of the terms that no count of the batch divides."""
        gradient = np.zeros_like(self._weights)
        with self._run_forward(part.values, part.sample_count) as loss:
            terms = list_loss_terms(loss, self._policy.pass_context)
            batch_terms = list_batch_terms(terms, constants)
            edges = [x.edge for x in terms if x not in batch_terms and not x.has_zero_factor]
            outputs = [node._input_metadata[index] for node, index in edges]
            ones = [torch.ones(item.shape, dtype=item.dtype) for item in outputs]
            torch.autograd.backward([GradientEdge(*edge) for edge in edges], ones)
            self._runner.model.move_gradient(gradient)
        return np.nan_to_num(gradient)


def _list_ratios(part: _Part, constants: tuple[float, ...]) -> list[float]:
    """Return the distinct counts of the part's terms, divided by its sample count."""
    ratios: list[float] = []
    for count in sorted(term.unclamped_count for term in list_batch_terms(part.terms, constants)):
        if not ratios or not are_counts_equal(ratios[-1], count / part.sample_count):
            ratios.append(count / part.sample_count)
    return ratios


def _classify_counts(parts: list[_Part]) -> LossCounts:
    count_sets = (
        Counter(x.unclamped_count for x in part.terms if x.has_count and x.unclamped_count)
        for part in parts
    )
    constants = tuple(sorted(reduce(and_, count_sets).elements()))
    rows = [ratios for part in parts if (ratios := _list_ratios(part, constants))]
    if all(
        is_sample_multiple(term, part.sample_count)
        for part in parts
        for term in list_batch_terms(part.terms, constants)
    ):
        return LossCounts(tuple(sorted({ratio for row in rows for ratio in row})), constants)
    is_proportional = all(rows[0]) and all(
        len(row) == len(rows[0]) and all(map(are_counts_equal, row, rows[0])) for row in rows
    )
    return LossCounts(tuple(rows[0]) if is_proportional else (), constants)


def _add_counts(parts: list[_Part], counts: LossCounts) -> float:
    terms = (term for part in parts for term in list_batch_terms(part.terms, counts.constants))
    return fsum(term.unclamped_count for term in terms)


def _is_padded(batch: _SplitBatch) -> bool:
    whole_size, *sizes = (
        sum(tensor.numel() for tensor in list_tensors(part.values))
        for part in [batch.whole, *batch.shards]
    )
    return whole_size != sum(sizes)


def _has_additive_structure(
    trial: _DivisorTrial, batches: list[_SplitBatch], counts: LossCounts
) -> bool:
    """Return whether the shards' counts add up, and no other term depends on the samples."""

    def has_count(parts: list[_Part], batch: _SplitBatch) -> bool:
        expected = _add_counts([batch.whole], counts)
        return isclose(_add_counts(parts, counts), expected, rel_tol=MAX_RELATIVE_ERROR)

    if not all(has_count(batch.shards, batch) for batch in batches) and all(
        has_count([trial.read_part(batch.reseeded_values, batch.whole.sample_count, 1)], batch)
        for batch in batches
    ):
        return False  # Only random counts need not add up.
    gradients = [trial.compute_penalty_gradient(x.whole, counts.constants) for x in batches[:2]]
    return _are_gradients_close(gradients[0], gradients[-1])


@np.errstate(all="ignore")  # A shard without targets may have NaN under the wrong divisor.
def derive_loss_counts(
    runner: PassRunner,
    layout: ModelLayout,
    source: BatchSource,
    weights: FloatArray,
    policy: OperatorPolicy,
) -> LossCounts | None:
    """Return the argument of prepare_divisor with which the shards add up, or raise InputError."""
    trial, batches = _DivisorTrial(runner, weights, policy), []
    for seed, sizes in enumerate(SHARD_SIZES):
        try:
            batches.append(trial.split_batch(source, sizes, seed))
        except (Exception, SystemExit) as error:  # A model may need more, or distinct, samples.
            if find_store_error(error):
                raise
            failure = repr(error)
    if not batches:
        raise InputError(
            f"the model raises {failure} on {SHARD_SIZES[-1][0]} samples, so the trial cannot "
            f"derive the divisor of its loss; support such batches, {SHARD_MEAN_ADVICE}"
        )
    parts = [part for batch in batches for part in [batch.whole, *batch.shards]]
    counts = _classify_counts(parts)
    part_terms = [(list_batch_terms(x.terms, counts.constants), x.sample_count) for x in parts]
    conflicts = [item for item in part_terms if not (counts.per_sample or has_one_count(item[0]))]
    expected = [trial.compute_gradient(batch.whole) for batch in batches]
    finite = [pair for pair in zip(batches, expected, strict=True) if np.isfinite(pair[1]).all()]
    for candidate in [None] if conflicts else [counts, None]:
        if finite and all(trial.has_gradient(x.shards, candidate, value) for x, value in finite):
            return candidate
    has_mean_per_sample = all(len(terms) >= sample_count for terms, sample_count in part_terms)
    if conflicts and not has_mean_per_sample:
        raise InputError(describe_several_divisors(*conflicts[0]))
    # In these cases a sample's own loss differs between a shard and the whole batch.
    reseeded = batches[0].whole._replace(values=batches[0].reseeded_values)
    is_inconclusive = (
        any(map(_is_padded, batches))
        or any(not module.track_running_stats for module in trial.batch_norms)
        or len(layout.averages) > 2 * len(trial.batch_norms)
        or not _are_gradients_close(trial.compute_gradient(reseeded, 1), expected[0])
    )
    if is_inconclusive and _has_additive_structure(trial, batches, counts):
        return None if has_mean_per_sample else counts
    raise InputError(
        "the gradients of a trial batch's shards do not add up to that of the whole batch, as with "
        "RMSE, Dice, a sum, or a loss that compares samples; return a sum divided by one count, "
        f"such as mask.sum().clamp(min=1), {SHARD_MEAN_ADVICE}"
    )
