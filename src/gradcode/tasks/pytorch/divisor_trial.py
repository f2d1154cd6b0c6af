"""The trial that derives the divisor of a loss, and checks that shards add up to their batch."""

from collections.abc import Callable, Sequence
from functools import partial
from math import fsum, isclose

import numpy as np
from msgspec.structs import replace

from gradcode.errors import InputError, find_store_error
from gradcode.schema.task import FloatArray
from gradcode.tasks.pytorch.batches import BatchSource, PartCollator
from gradcode.tasks.pytorch.divisor import (
    DECLARATION_ADVICE,
    SeveralDivisorsError,
    are_counts_equal,
    describe_several_divisors,
    has_one_count,
    index_terms,
    is_sample_multiple,
    list_counted_terms,
    list_sample_terms,
)
from gradcode.tasks.pytorch.loss_weights import has_changed_weights, list_varied_keys
from gradcode.tasks.pytorch.manifest import LossStructure, ModelLayout
from gradcode.tasks.pytorch.numerics import OperatorPolicy
from gradcode.tasks.pytorch.passes import PassRunner
from gradcode.tasks.pytorch.shard_comparison import (
    MAX_RELATIVE_ERROR,
    NOT_ADDITIVE_ADVICE,
    STRICT_RELATIVE_ERROR,
    Part,
    ShardComparison,
    SplitBatch,
    list_differing_keys,
    list_penalties,
)

# The shard sizes of each batch. The last suits a model that raises for a few samples.
SHARD_SIZES = ((2, 2, 3, 9), (2, 2, 2, 2, 3, 5), (8, 16))
RARE_SHARD_SIZES, MAX_RARE_BATCH_COUNT = (3, 5, 8), 3
NOT_ADDITIVE_MESSAGE = (
    "the gradients of a trial batch's shards do not add up to that of the whole batch, "
    + NOT_ADDITIVE_ADVICE
)

Penalties = tuple[str, ...]


def _list_ratios(part: Part, penalties: Penalties) -> list[float]:
    """Return the distinct counts of the part's terms, divided by its sample count."""
    ratios: list[float] = []
    for count in sorted(term.unclamped_count for term in list_counted_terms(part.terms, penalties)):
        if not ratios or not are_counts_equal(ratios[-1], count / part.sample_count):
            ratios.append(count / part.sample_count)
    return ratios


def _derive_ratios(parts: list[Part], penalties: Penalties) -> tuple[float, ...]:
    """Return LossStructure.per_sample."""
    rows = [ratios for part in parts if (ratios := _list_ratios(part, penalties))]
    if all(
        is_sample_multiple(term, part.sample_count)
        for part in parts
        for term in list_counted_terms(part.terms, penalties)
    ):
        return tuple(sorted({ratio for row in rows for ratio in row}))
    is_proportional = all(rows[0]) and all(
        len(row) == len(rows[0]) and all(map(are_counts_equal, row, rows[0])) for row in rows
    )
    return tuple(rows[0]) if is_proportional else ()


def _have_equal_counts(
    parts: list[Part], whole: Part, penalties: Penalties, max_term_count: int | None = None
) -> bool:
    tables = [list_counted_terms(x.terms, penalties)[:max_term_count] for x in (whole, *parts)]
    expected = fsum(term.unclamped_count for term in tables[0])
    actual = fsum(term.unclamped_count for terms in tables[1:] for term in terms)
    return isclose(actual, expected, rel_tol=MAX_RELATIVE_ERROR, abs_tol=MAX_RELATIVE_ERROR)


def _check_alignment(
    comparison: ShardComparison, batch: SplitBatch, structure: LossStructure
) -> SplitBatch:
    """Remove the aligned shards of batch if they would hide another count or another weight."""
    if batch.aligned_shards is None:
        return batch
    if not batch.has_random_collation:
        is_valid = _have_equal_counts(batch.shards, batch.whole, structure.penalties)
        return batch if is_valid else batch._replace(aligned_shards=None)
    if any(list_differing_keys(shard, batch.whole, structure) for shard in batch.shards):
        return batch._replace(aligned_shards=None)
    # Only the counts of the aligned shards can add up.
    return batch._replace(shards=[*map(comparison.read_part, batch.aligned_shards)])


def _add_checked_keys(
    comparison: ShardComparison, parts: list[Part], structure: LossStructure
) -> LossStructure:
    """Every pass checks the counts of per_sample. Any other term must have had a gradient."""
    keys: set[str] = set()
    for part in parts:
        for key, terms in index_terms(list_sample_terms(part.terms, structure.penalties)).items():
            is_counted = structure.per_sample is not None and terms[0].has_count
            if key not in keys and (is_counted or comparison.has_term_gradient(part, terms)):
                keys.add(key)
        if structure.per_sample is not None:  # A factor of 0 may grow in later steps.
            keys.update(index_terms([term for term in part.terms if term.has_count]))
    return replace(structure, checked_keys=tuple(sorted(keys)))


def _has_unchecked_operators(parts: list[Part], structure: LossStructure) -> bool:
    """Return whether a term has had no target or no gradient in any of parts."""
    terms = (x for part in parts for x in list_counted_terms(part.terms, structure.penalties))
    digests = {key.partition("#")[0] for key in structure.checked_keys}
    return any(term.operator_digest not in digests for term in terms)


def _split_batches(
    comparison: ShardComparison,
    source: BatchSource,
    rare_indices: Sequence[int],
    policy: OperatorPolicy,
) -> list[SplitBatch]:
    plans: list[tuple[Callable[[], PartCollator], tuple[int, ...]]] = [
        (partial(source.draw_samples, sum(sizes), seed, policy), sizes)
        for seed, sizes in enumerate(SHARD_SIZES)
    ]
    size = sum(RARE_SHARD_SIZES)
    for start in range(0, len(rare_indices), size)[:MAX_RARE_BATCH_COUNT]:
        # Other samples fill the batch, since equal shards would add up under any loss.
        indices = [*rare_indices[start : start + size], *source.draw_indices(size, start)][:size]
        plans.append((partial(source.open_samples, indices, start, policy), RARE_SHARD_SIZES))
    batches = []
    for open_samples, sizes in plans:
        try:
            batches.append(comparison.split_batch(open_samples(), sizes))
        except (Exception, SystemExit) as error:  # A model may need more, or distinct, samples.
            if find_store_error(error):
                raise
            failure = repr(error)
    if not batches:
        raise InputError(
            f"the model raises {failure} on {SHARD_SIZES[-1][0]} samples, so the trial cannot "
            f"derive the divisor of its loss; support such batches, or {DECLARATION_ADVICE}"
        )
    return batches


def _select_structure(comparison: ShardComparison, batches: list[SplitBatch]) -> LossStructure:
    """Return the structure under which the gradients are equal. Modifies batches."""
    parts = [part for batch in batches for part in batch.parts]
    penalties = list_penalties(parts)
    by_counts = LossStructure(_derive_ratios(parts, penalties), penalties)
    by_samples = LossStructure(None, penalties)
    batches[:] = [_check_alignment(comparison, batch, by_counts) for batch in batches]
    part_terms = [(list_counted_terms(x.terms, penalties), x.sample_count) for x in parts]
    conflicts = [x for x in part_terms if not (by_counts.per_sample or has_one_count(x[0]))]
    has_mean_per_sample = all(terms and not len(terms) % count for terms, count in part_terms)
    has_several_divisors = bool(conflicts) and not has_mean_per_sample
    tolerance = STRICT_RELATIVE_ERROR if has_several_divisors else MAX_RELATIVE_ERROR

    def has_equal_gradients(structure: LossStructure) -> bool:
        has_valid_batch = False
        for batch in batches:
            if (result := comparison.compare_shards(batch, structure, tolerance)) is False:
                return False
            has_valid_batch |= result or not all(term.clamped_count for term in batch.whole.terms)
        return has_valid_batch

    # Where no batch has a target, all gradients are zero, and only the counts show max(count, 1).
    has_additive_counts = all(_have_equal_counts(x.shards, x.whole, penalties) for x in batches)
    # A loop may add any number of terms that share one count.
    has_shared_count = all(_have_equal_counts(x.shards, x.whole, penalties, 1) for x in batches)
    is_countable = not conflicts and (
        has_additive_counts or has_shared_count or bool(by_counts.per_sample)
    )
    if is_countable and has_equal_gradients(by_counts):
        return _add_checked_keys(comparison, parts, by_counts)
    if has_equal_gradients(by_samples):
        by_samples = _add_checked_keys(comparison, parts, by_samples)
        if not _has_unchecked_operators(parts, by_samples):
            return by_samples
    if has_several_divisors:
        raise SeveralDivisorsError(describe_several_divisors(*conflicts[0]))
    raise InputError(NOT_ADDITIVE_MESSAGE)


@np.errstate(all="ignore")
def derive_loss_structure(
    runner: PassRunner,
    layout: ModelLayout,
    source: BatchSource,
    rare_indices: Sequence[int],
    weights: FloatArray,
    policy: OperatorPolicy,
) -> LossStructure:
    """Return the argument of prepare_divisor with which the shards add up, or raise InputError."""
    # The first pass initializes state from its batch, but a job takes that state from weights.
    arguments = runner, weights, int(bool(layout.initialized)), policy
    comparison = ShardComparison(*arguments)
    batches = _split_batches(comparison, source, rare_indices, policy)
    structure = _select_structure(comparison, batches)
    # A dropout mask near the loss is a weight too, but the comparison has made it constant.
    comparison = ShardComparison(*arguments, keeps_dropout=True)
    parts = [comparison.read_part(batch.whole) for batch in batches]
    for batch, part in zip(batches, parts, strict=True):
        if not has_changed_weights(batch.whole.loss_weights, part.loss_weights):
            continue
        # A mask that is not ordered by sample cannot be aligned, so the gradients alone may differ.
        shards = map(comparison.read_part, batch.shards)
        has_other_weights = any(list_differing_keys(shard, part, structure) for shard in shards)
        if has_other_weights and comparison.compare_shards(batch, structure) is False:
            raise InputError(NOT_ADDITIVE_MESSAGE)
    varied_keys = {key for part in parts for key in list_varied_keys(part.loss_weights)}
    return replace(structure, varied_keys=tuple(sorted(varied_keys)))
