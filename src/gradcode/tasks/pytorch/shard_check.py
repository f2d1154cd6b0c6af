"""Computes a shard of a job, and repeats the trial's comparison on the halves of that shard.

The result, an error included, is a function of the weights and the batch, so the leader confirms it
like that of any other pass (journal/design/loss-divisor.md).
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Any

import torch
from msgspec.structs import replace

from gradcode.errors import InputError, find_store_error
from gradcode.schema.gradient_metadata import GradientMetadata
from gradcode.schema.job import JobSpec
from gradcode.schema.task import FloatArray
from gradcode.tasks.pytorch.batches import PartCollator
from gradcode.tasks.pytorch.divisor import (
    SeveralDivisorsError,
    ShardDivisor,
    compute_missing_count,
    index_terms,
    list_sample_terms,
    list_unchecked_terms,
    prepare_divisor,
)
from gradcode.tasks.pytorch.loss_terms import LossTerm
from gradcode.tasks.pytorch.manifest import LossStructure, TorchManifest
from gradcode.tasks.pytorch.numerics import OperatorPolicy, PassContext
from gradcode.tasks.pytorch.passes import Batch, PassRunner
from gradcode.tasks.pytorch.shard_comparison import (
    MAX_RELATIVE_ERROR,
    NOT_ADDITIVE_ADVICE,
    STRICT_RELATIVE_ERROR,
    ShardComparison,
    SplitBatch,
    list_differing_keys,
    list_penalties,
)

MIN_SPLIT_SIZE = 4  # Many models treat a batch of one sample differently.
# Equal halves with one rare weight each would have the mean weight of their shard.
UNEVEN_FRACTION = 0.382
NEW_JOB_ADVICE = (
    ". A resume cannot make these changes, so run `gradcode export` and start a new job with that "
    "model as model.warm_start"
)


@dataclass
class ShardChecker:
    spec: JobSpec
    manifest: TorchManifest
    runner: PassRunner
    policy: OperatorPolicy
    load_batch: Callable[[int, int], Batch]  # By version and shard.
    open_shard: Callable[[Batch, int], PartCollator]  # The batch's samples, and that many others.
    call_job_code: Callable[..., Any]

    def compute_gradient(
        self, weights: FloatArray, batch: Batch, gradient: FloatArray
    ) -> tuple[float, GradientMetadata]:
        """Like PassRunner.compute_gradient. Raise InputError if the shards do not add up."""
        structure = self.manifest.loss_structure
        assert structure is not None
        run_pass = partial(self._run_pass, weights, batch, gradient)
        is_scheduled = self.spec.is_checked_version(batch.step_count + 1)
        result = None
        with suppress(SeveralDivisorsError):  # One may be that of a penalty which starts late.
            result = run_pass(structure)
        has_new_weights = result is not None and result[2].has_unchecked_weights
        if result is None or result[2].unchecked_terms or is_scheduled or has_new_weights:
            comparison = ShardComparison(self.runner, weights, batch.step_count, self.policy)
            halves = self._split_shard(comparison, batch, has_new_weights)
            penalties = set(list_penalties(halves.parts) if halves else ())
            if result is None or not penalties <= set(structure.penalties):
                structure = replace(structure, penalties=(*structure.penalties, *penalties))
                result = run_pass(structure)
            if halves is not None:
                is_comparable = self._is_comparable(comparison, halves, batch.step_count)
                arguments = comparison, halves, structure, is_scheduled, is_comparable
                self.call_job_code(_check_halves, *arguments)
            elif not _are_counted(result[2].unchecked_terms, structure):
                raise InputError(
                    "the loss has a term that the trial did not show to add up over shards, and "
                    f"the model raises on half of a shard; the term may be {NOT_ADDITIVE_ADVICE}"
                    + NEW_JOB_ADVICE
                )
        loss, metadata, divisor = result
        if batch.shard == 0 and divisor.has_penalty:
            divisors = self._iterate_divisors(weights, batch, structure, divisor)
            missing_count, limit = compute_missing_count(divisors)
            if missing_count:
                loss, metadata, _ = run_pass(structure, missing_count)
                metadata = metadata._replace(min_divisor=limit)
        return loss, metadata

    def _is_comparable(
        self, comparison: ShardComparison, halves: SplitBatch, step_count: int
    ) -> bool:
        """Return whether unequal gradients show that the loss is not the one of the trial."""
        structure, layout = self.manifest.loss_structure, self.manifest.layout
        assert structure is not None and layout is not None
        if self.spec.rules.aligns_shards:
            return bool(step_count or not layout.initialized)
        has_batch_statistics = len(layout.averages) > 2 * len(comparison.batch_norms) or not all(
            module.track_running_stats for module in comparison.batch_norms
        )
        return structure.is_comparable and not (
            halves.is_random or halves.is_padded or has_batch_statistics
        )

    def _run_pass(
        self,
        weights: FloatArray,
        batch: Batch,
        gradient: FloatArray,
        structure: LossStructure,
        missing_count: float = 0.0,
    ) -> tuple[float, GradientMetadata, ShardDivisor]:
        divisors = []

        def record_divisor(loss: torch.Tensor, context: PassContext) -> ShardDivisor:
            divisors.append(prepare_divisor(structure, loss, context, missing_count))
            return divisors[0]

        arguments = weights, batch, self.spec.batch_size, self.spec.shard_count, gradient
        compute_gradient = self.runner.compute_gradient
        loss, metadata = self.call_job_code(
            compute_gradient, *arguments, self.policy, record_divisor
        )
        return loss, metadata, divisors[0]

    def _iterate_divisors(
        self, weights: FloatArray, batch: Batch, structure: LossStructure, first: ShardDivisor
    ) -> Iterator[ShardDivisor]:
        """Yield the divisor of each shard of the step. Each but the first costs a forward pass."""

        def read_divisor(other: Batch) -> ShardDivisor:
            with (
                self.runner.load_state(weights, other.step_count),
                self.runner.run_forward(other, self.policy) as loss,
            ):
                return prepare_divisor(structure, loss, self.policy.pass_context)

        yield first
        for shard in range(1, self.spec.shard_count):
            yield self.call_job_code(read_divisor, self.load_batch(batch.step_count + 1, shard))

    def _split_shard(
        self, comparison: ShardComparison, batch: Batch, is_uneven: bool
    ) -> SplitBatch | None:
        """Return None if the model raises, as one may for few samples or samples of one class."""
        size = max(batch.sample_count, MIN_SPLIT_SIZE)
        first_size = max(int(size * UNEVEN_FRACTION), 2) if is_uneven else size // 2
        try:
            collate_part = self.open_shard(batch, size - batch.sample_count)
            sizes = first_size, size - first_size
            return self.call_job_code(comparison.split_batch, collate_part, sizes)
        except Exception as error:
            if find_store_error(error):
                raise
        return None


def _are_counted(terms: Sequence[LossTerm], structure: LossStructure) -> bool:
    """Return whether prepare_divisor has checked a count of each of terms."""
    return all(structure.per_sample is not None and term.has_count for term in terms)


def _check_halves(
    comparison: ShardComparison,
    batch: SplitBatch,
    structure: LossStructure,
    is_scheduled: bool,
    is_comparable: bool,
) -> None:
    """Raise InputError if the halves do not add up, or if nothing shows that a new term does."""
    terms = list_unchecked_terms(batch.whole.terms, structure)
    are_counted = _are_counted(terms, structure)
    keys = [
        index_terms(list_sample_terms(x.terms, structure.penalties)).keys() for x in batch.parts
    ]
    has_other_weights = any(list_differing_keys(x, batch.whole, structure) for x in batch.shards)
    has_known_terms = not terms or (are_counted and keys[0] == keys[1] == keys[2])
    if has_known_terms and not (is_scheduled or has_other_weights):
        return
    if is_scheduled and comparison.depends_on_metric_state(batch):
        raise InputError(
            "the loss depends on earlier updates of a torchmetrics object, which are not carried "
            "between steps; use its functional form, or keep the state in a persistent buffer"
        )
    if not is_comparable and (are_counted or not comparison.has_term_gradient(batch.whole, terms)):
        return
    tolerance = MAX_RELATIVE_ERROR if are_counted else STRICT_RELATIVE_ERROR
    if comparison.compare_shards(batch, structure, tolerance) is False:
        raise InputError(
            "the gradients of the halves of a shard do not add up to that of the shard, "
            + NOT_ADDITIVE_ADVICE
            + NEW_JOB_ADVICE
        )
