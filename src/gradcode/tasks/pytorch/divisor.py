"""Weights a shard's loss by its divisor, so that shards add up (journal/design/loss-divisor.md)."""

from collections import Counter
from collections.abc import Iterable, Sequence
from functools import partial
from math import isclose, prod
from typing import Any, NamedTuple

import torch

from gradcode.errors import InputError
from gradcode.schema.gradient_metadata import NEGLIGIBLE_DIVISOR
from gradcode.tasks.pytorch.loss_terms import LossTerm, list_loss_terms
from gradcode.tasks.pytorch.manifest import LossCounts
from gradcode.tasks.pytorch.numerics import PassContext

COUNT_TOLERANCE = 1e-5  # Relative. Two float32 sums of the same class weights differ by less.
SHARD_MEAN_ADVICE = (
    'or set model.loss_reduction = "shard_mean" to average the shards\' own losses, as '
    "DistributedDataParallel does"
)


class ShardDivisor(NamedTuple):
    divisor: float  # This and min_divisor are those of GradientMetadata.
    min_divisor: float
    gradient_weight: float  # Of the backward pass. It is not zero, since 0 / 0 would be NaN.
    loss_weight: float


def _create_divisor(divisor: float) -> ShardDivisor:
    return ShardDivisor(divisor, 0.0, divisor, divisor)


def are_counts_equal(first: float, second: float) -> bool:
    return isclose(first, second, rel_tol=COUNT_TOLERANCE)


def is_sample_multiple(term: LossTerm, sample_count: int) -> bool:
    count = term.unclamped_count
    return not term.is_weighted and 0 < count == term.clamped_count and not count % sample_count


def list_batch_terms(terms: Sequence[LossTerm], constants: Iterable[float]) -> list[LossTerm]:
    """Return the terms with a count and a gradient, except one for each of constants."""
    remaining, batch_terms = Counter(constants), []
    for term in reversed([term for term in terms if term.has_count]):  # A penalty usually is last.
        if term.unclamped_count == term.clamped_count and remaining[term.clamped_count]:
            remaining[term.clamped_count] -= 1
        elif not term.has_zero_factor:
            batch_terms.append(term)
    return batch_terms[::-1]


def has_one_count(terms: Sequence[LossTerm]) -> bool:
    return all(
        are_counts_equal(term.unclamped_count, terms[0].unclamped_count)
        and are_counts_equal(term.clamped_count, terms[0].clamped_count)
        for term in terms
    )


def describe_several_divisors(terms: Sequence[LossTerm], sample_count: int) -> str:
    counts = list(dict.fromkeys(f"{term.clamped_count:g}" for term in terms))[:4]
    return (
        f"the loss has several divisors ({', '.join(counts)} for {sample_count} samples), so its "
        "shards do not add up to the whole batch; divide each term by the same count or by the "
        f"number of samples, {SHARD_MEAN_ADVICE}"
    )


def _divide_gradient(divisor: float, gradients: Any, output_gradients: Any) -> tuple[Any, ...]:
    gradient = (output_gradients[0] / divisor).reshape(gradients[0].shape)
    return gradient.to(gradients[0].dtype), *gradients[1:]


def _remove_clamps(term: LossTerm) -> float:
    """Make the backward pass divide term by its unclamped, nonzero count, and return that."""
    divisors = [1.0 if term.mean_count is None else term.mean_count or NEGLIGIBLE_DIVISOR]
    for division in term.divisions:
        divisors.append(division.unclamped_divisor or NEGLIGIBLE_DIVISOR)
        if divisors[-1] != division.divisor:
            division.node.register_hook(partial(_divide_gradient, divisors[-1]))
    return prod(divisors)


def prepare_divisor(
    loss: torch.Tensor, context: PassContext, counts: LossCounts | None
) -> ShardDivisor:
    """Return the divisor of a shard's loss, and adapt its graph to it.

    Without counts, the divisor is the sample count. Raise InputError if there are several.
    """
    sample_count = context.sample_count
    if counts is None:
        return _create_divisor(sample_count)
    terms = list_batch_terms(list_loss_terms(loss, context), counts.constants)
    if len(counts.per_sample) <= 1 and has_one_count(terms):
        if not terms:  # The loss has skipped its mean, since the shard has no targets.
            return _create_divisor(NEGLIGIBLE_DIVISOR)
        unit = counts.per_sample[0] if counts.per_sample else 1.0
        count, clamped_count = terms[0].unclamped_count / unit, terms[0].clamped_count / unit
        gradient_weight = max(map(_remove_clamps, terms)) / unit
        min_divisor = clamped_count if clamped_count != count else 0.0
        return ShardDivisor(count, min_divisor, gradient_weight, count and clamped_count)
    for term in terms:
        ratio = term.unclamped_count / sample_count
        if not counts.per_sample or not (
            is_sample_multiple(term, sample_count)
            or any(are_counts_equal(ratio, item) for item in counts.per_sample)
            # A penalty on a parameter may start after the steps of the trial.
            or any(term.clamped_count == item.numel() for item in context.tensors)
        ):
            raise InputError(describe_several_divisors(terms, sample_count))
    return _create_divisor(sample_count)
