"""Weights a shard's loss by its divisor, so that shards add up (journal/design/loss-divisor.md)."""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from math import isclose, prod
from typing import Any, NamedTuple

import torch

from gradcode.errors import InputError
from gradcode.schema.gradient_metadata import NEGLIGIBLE_DIVISOR
from gradcode.tasks.pytorch.loss_terms import LossTerm, identify_term, list_loss_terms
from gradcode.tasks.pytorch.loss_weights import list_varied_keys, read_loss_weights
from gradcode.tasks.pytorch.manifest import LossCounts, LossStructure
from gradcode.tasks.pytorch.numerics import PassContext

COUNT_TOLERANCE = 1e-5  # Relative. Two float32 sums of the same class weights differ by less.
MAX_EMPTY_COUNT = 1e-4  # The epsilon of mask.sum() + 1e-8 is no target.
MAX_KEY_INDEX = 8  # Later terms with equal operators share a key, as in a loop over the samples.
DECLARATION_ADVICE = (
    "declare the number that divides a batch's loss with Training.count_targets, or set "
    'model.loss_reduction = "shard_mean"; a step then averages its shards\' own losses, weighted '
    "by that number or by their samples (docs/pytorch.md)"
)


class ShardDivisor(NamedTuple):
    divisor: float  # This and min_divisor are those of GradientMetadata.
    min_divisor: float
    gradient_weight: float  # Only a declared count can be zero, which skips the backward pass.
    loss_weight: float
    has_penalty: bool = False  # Only set if the divisor is a count of the loss.
    unchecked_terms: Sequence[LossTerm] = ()  # Their keys are not in LossStructure.checked_keys.
    has_unchecked_weights: bool = False  # Weights vary whose key is not in varied_keys.


# Returns the divisor of a shard's loss, and adapts its graph to it.
DivisorFunction = Callable[[torch.Tensor, PassContext], ShardDivisor]


class SeveralDivisorsError(InputError):
    pass


def _create_divisor(divisor: float) -> ShardDivisor:
    return ShardDivisor(divisor, 0.0, divisor, divisor)


def are_counts_equal(first: float, second: float) -> bool:
    return isclose(first, second, rel_tol=COUNT_TOLERANCE)


def is_sample_multiple(term: LossTerm, sample_count: int) -> bool:
    count = term.unclamped_count
    return not term.is_weighted and 0 < count == term.clamped_count and not count % sample_count


def list_sample_terms(terms: Sequence[LossTerm], penalties: Sequence[str]) -> list[LossTerm]:
    """Return the terms that have a gradient and are no penalty."""
    return [x for x in terms if not x.has_zero_factor and x.shape_digest not in penalties]


def list_counted_terms(terms: Sequence[LossTerm], penalties: Sequence[str]) -> list[LossTerm]:
    return [term for term in list_sample_terms(terms, penalties) if term.has_count]


def index_terms(terms: Sequence[LossTerm]) -> dict[str, list[LossTerm]]:
    """Return the terms that have targets, by a key that is equal in batches of any size."""
    indices: Counter[str] = Counter()
    result: dict[str, list[LossTerm]] = {}
    for term in terms:
        digest = term.operator_digest
        indices[digest] = min(indices[digest] + 1, MAX_KEY_INDEX)
        if abs(term.unclamped_count) > MAX_EMPTY_COUNT:
            result.setdefault(f"{digest}#{indices[digest]}", []).append(term)
    return result


def list_unchecked_terms(terms: Sequence[LossTerm], structure: LossStructure) -> list[LossTerm]:
    table = index_terms(list_sample_terms(terms, structure.penalties))
    return [term for key in table if key not in structure.checked_keys for term in table[key]]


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
        f"number of samples, or {DECLARATION_ADVICE}"
    )


def _divide_gradient(divisor: float, gradients: Any, output_gradients: Any) -> tuple[Any, ...]:
    gradient = (output_gradients[0] / divisor).reshape(gradients[0].shape)
    return gradient.to(gradients[0].dtype), *gradients[1:]


def _remove_clamps(term: LossTerm, missing_count: float) -> float:
    """Make the backward pass divide term by its unclamped, nonzero count, and return that.

    missing_count is added to the count.
    """
    divisors = [1.0 if term.mean_count is None else term.mean_count or NEGLIGIBLE_DIVISOR]
    divisors += [division.unclamped_divisor or NEGLIGIBLE_DIVISOR for division in term.divisions]
    divisors[-1] *= 1 + missing_count / prod(divisors)
    for division, divisor in zip(term.divisions, divisors[1:], strict=True):
        if divisor != division.divisor:
            division.node.register_hook(partial(_divide_gradient, divisor))
    return prod(divisors)


def _prepare_count(
    terms: Sequence[LossTerm], per_sample: Sequence[float], missing_count: float = 0.0
) -> ShardDivisor:
    """Return the count that terms share, over its usual value for one sample."""
    if not terms:  # The loss has skipped its mean, since the shard has no targets.
        weight = NEGLIGIBLE_DIVISOR + missing_count
        return ShardDivisor(NEGLIGIBLE_DIVISOR, 0.0, weight, weight)
    unit = per_sample[0] if per_sample else 1.0
    count, clamped_count = terms[0].unclamped_count / unit, terms[0].clamped_count / unit
    gradient_weight = max(_remove_clamps(term, missing_count * unit) for term in terms) / unit
    min_divisor = clamped_count if clamped_count != count else 0.0
    loss_weight = count and clamped_count
    if missing_count and count <= MAX_EMPTY_COUNT:  # The loss is only the penalty.
        loss_weight = missing_count
    return ShardDivisor(count, min_divisor, gradient_weight, loss_weight)


def _is_proportional(term: LossTerm, sample_count: int, per_sample: Sequence[float]) -> bool:
    ratio = term.unclamped_count / sample_count
    return bool(per_sample) and (
        is_sample_multiple(term, sample_count)
        or any(are_counts_equal(ratio, item) for item in per_sample)
    )


def get_declared_divisor(loss: torch.Tensor, context: PassContext) -> ShardDivisor:
    """Implements DivisorFunction with Training.count_targets, or else the sample count."""
    count = context.declared_count
    return _create_divisor(context.sample_count if count is None else count)


def prepare_divisor(
    structure: LossStructure, loss: torch.Tensor, context: PassContext, missing_count: float = 0.0
) -> ShardDivisor:
    """Implements DivisorFunction. missing_count is that of compute_missing_count."""
    all_terms = [*map(identify_term, list_loss_terms(loss, context))]
    divisor = _create_divisor(context.sample_count)
    if (per_sample := structure.per_sample) is not None:
        terms = list_counted_terms(all_terms, structure.penalties)
        if len(per_sample) <= 1 and has_one_count(terms):
            has_penalty = any(
                x.shape_digest in structure.penalties and not x.has_zero_factor for x in all_terms
            )
            divisor = _prepare_count(terms, per_sample, missing_count)
            divisor = divisor._replace(has_penalty=has_penalty)
        elif not all(_is_proportional(term, context.sample_count, per_sample) for term in terms):
            raise SeveralDivisorsError(describe_several_divisors(terms, context.sample_count))
    weights = read_loss_weights(list_counted_terms(all_terms, structure.penalties))
    return divisor._replace(
        unchecked_terms=list_unchecked_terms(all_terms, structure),
        has_unchecked_weights=not list_varied_keys(weights).issubset(structure.varied_keys),
    )


def compute_missing_count(divisors: Iterable[ShardDivisor]) -> tuple[float, float]:
    """Return by how much the count of a step is below the step's divisor, and that divisor.

    A penalty is weighted by the counts, so the first shard adds the difference to its weight. This
    consumes the divisors of the step's shards only until their sum reaches the lower limit.
    """
    total, limit, counts, is_empty = 0.0, 0.0, set(), False
    for item in divisors:
        total, limit = total + item.divisor, max(limit, item.min_divisor)
        counts.add(0.0 if item.divisor == NEGLIGIBLE_DIVISOR else item.divisor)
        is_empty = len(counts) == 1 and abs(item.divisor) <= MAX_EMPTY_COUNT
        if not is_empty and (total >= limit or not limit):
            return 0.0, 0.0
    # A tiny divisor would multiply the noise of compression.
    limit = 1.0 if is_empty and limit <= MAX_EMPTY_COUNT else limit
    return limit - total, limit


def _list_batch_terms(terms: Sequence[LossTerm], constants: Iterable[float]) -> list[LossTerm]:
    """Return the terms with a count and a gradient, except one for each of constants."""
    remaining, batch_terms = Counter(constants), []
    for term in reversed([term for term in terms if term.has_count]):  # A penalty usually is last.
        if term.unclamped_count == term.clamped_count and remaining[term.clamped_count]:
            remaining[term.clamped_count] -= 1
        elif not term.has_zero_factor:
            batch_terms.append(term)
    return batch_terms[::-1]


def prepare_revision_5_divisor(
    counts: LossCounts, loss: torch.Tensor, context: PassContext
) -> ShardDivisor:
    """Implements DivisorFunction for a stored job. It identifies a penalty by its count."""
    sample_count = context.sample_count
    terms = _list_batch_terms(list_loss_terms(loss, context), counts.constants)
    if len(counts.per_sample) <= 1 and has_one_count(terms):
        return _prepare_count(terms, counts.per_sample)
    for term in terms:
        if not counts.per_sample or not (
            _is_proportional(term, sample_count, counts.per_sample)
            or any(term.clamped_count == item.numel() for item in context.tensors)
        ):
            raise InputError(describe_several_divisors(terms, sample_count))
    return _create_divisor(sample_count)
