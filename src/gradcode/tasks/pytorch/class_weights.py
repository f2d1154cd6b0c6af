"""Makes a mean loss with class weights additive over shards.

PyTorch divides it by the sum of its targets' weights, which cancels the weight of a rare class in
a small shard. A job divides by the expected sum
(journal/bugs/pytorch/y11-class-weights-per-shard.md).
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from math import fsum, isfinite
from typing import Any, NamedTuple

from msgspec.structs import replace

from gradcode.common.hashing import compute_object_digest
from gradcode.tasks.pytorch.call_identity import list_caller_lines, locate_logits, locate_targets
from gradcode.tasks.pytorch.call_sites import COPY_COUNT, SITE_BATCH_SIZE, SiteClassifier
from gradcode.tasks.pytorch.loop_limit import limit_loops
from gradcode.tasks.pytorch.manifest import ClassWeightMeans
from gradcode.tasks.pytorch.numerics import (
    MEAN_REDUCTION,
    SUM_REDUCTION,
    PassContext,
    compute_tensor_digest,
)

# Targets whose weights add up to this many largest weights give a standard error of at most 7%.
MIN_WEIGHT_SUM_RATIO = 200
BATCH_SIZE, MIN_BATCH_COUNT, MAX_BATCH_COUNT = 48, 32, 256
SMALL_BATCH_SIZE = 2  # Such a batch often lacks the targets that a shard rarely lacks.
MIN_CALLING_BATCH_COUNT = 4  # A key that fewer batches have gets no estimate.
# With a larger fraction of targets that are not ignore_index, 99% of the batches have one.
MAX_SPARSE_FRACTION = 0.1
FACTOR_BATCH_COUNT, FACTOR_TOLERANCE = 8, 0.002  # Of the test for a mean times its target count.
MAX_LATER_ESTIMATE_COUNT = 4  # Class weights that change in every step would need one for each.

# Takes the positions of the batch's samples in the sequence of sample_seed, that, pass_seed,
# and optionally is_perturbed, which selects other model weights. Returns the loss.
RunPass = Callable[..., float]


class _LossCall(NamedTuple):
    weight_sum: float
    target_count: int
    unignored_count: int
    sample_count: int
    weight: Any
    target_location: tuple[int, ...]


class _CallSize(NamedTuple):
    target_count: float
    unignored_count: float


_CallsByBatch = dict[int, list[_LossCall]]


def _identify_site(*arguments: Any) -> str | None:
    """Return a name for the class weights and the source lines of a weighted mean, else None."""
    _, _, weight, reduction, _ = arguments
    if weight is None or reduction != MEAN_REDUCTION:
        return None
    return compute_object_digest([compute_tensor_digest(weight), list_caller_lines()])[:16]


def _register_call(context: PassContext, *arguments: Any) -> list[str]:
    """Count a weighted mean, and return its keys in the order in which their estimates apply.

    The last key is that of all calls with these class weights. "KEY#N" is the Nth call with KEY.
    """
    inputs, targets, weight, _, _ = arguments
    digest, tensors = compute_tensor_digest(weight), context.tensors
    identity = [
        locate_targets(targets, tensors),
        locate_logits(inputs, tensors),
        list_caller_lines(),
    ]
    keys = [f"{digest} {compute_object_digest(identity[:length])[:16]}" for length in (3, 2, 1)]
    context.loss_call_counts.update(counted_keys := [digest, keys[0]])
    return [*(f"{key}#{context.loss_call_counts[key]}" for key in counted_keys), *keys, digest]


def run_weighted_loss(
    means: ClassWeightMeans, context: PassContext, operator: Any, *arguments: Any
) -> Any:
    """Run nll_loss_forward with the divisor of the call's first key that has an estimate."""
    inputs, targets, weight, _, ignore_index = arguments
    if (site := _identify_site(*arguments)) is None or site in means.unchanged_sites:
        return operator(*arguments)
    mean_weights, count = means.per_target, targets.numel()
    if site in means.ragged_sites:
        mean_weights, count = means.per_sample, context.sample_count
    keys = _register_call(context, *arguments)
    if not (mean_weight := next(filter(None, map(mean_weights.get, keys)), None)):
        return operator(*arguments)
    total, weight_sum = operator(inputs, targets, weight, SUM_REDUCTION, ignore_index)
    weight_sum.fill_(mean_weight * count)  # The backward pass divides by it too.
    return total / weight_sum, weight_sum


def _merge_calls(batches: _CallsByBatch) -> _LossCall:
    calls = [call for batch in batches.values() for call in batch]
    return calls[0]._replace(
        weight_sum=fsum(call.weight_sum for call in calls),
        target_count=sum(call.target_count for call in calls),
        unignored_count=sum(call.unignored_count for call in calls),
        sample_count=sum(call.sample_count for call in calls),
    )


def _has_sparse_targets(batches: _CallsByBatch) -> bool:
    total = _merge_calls(batches)
    return total.unignored_count < MAX_SPARSE_FRACTION * max(total.target_count, total.sample_count)


class ClassWeightEstimator:
    def __init__(self) -> None:
        self._call_counts: Counter[str] = Counter()  # Of all trial passes, by key.
        self._pass_calls: defaultdict[str, list[_LossCall]] = defaultdict(list)
        self._batches: defaultdict[str, _CallsByBatch] = defaultdict(dict)
        self._digests: dict[str, str] = {}  # Of the class weights, by key.
        self._batch_count = self._sample_count = 0
        self._sites: set[str] = set()  # Of all trial passes.
        self._pass_target_counts: defaultdict[str, list[int]] = defaultdict(list)  # By site.
        self._pass_weight_sums: defaultdict[str, float] = defaultdict(float)
        self._pass_unignored_counts: Counter[str] = Counter()
        self._classifier = SiteClassifier()
        self._unchanged_sites: list[str] = []
        self._offset_site: str | None = None  # Its first call of a pass returns its loss plus 1.

    def record_loss(self, context: PassContext, operator: Any, *arguments: Any) -> Any:
        result, (_, targets, weight, _, ignore_index) = operator(*arguments), arguments
        if (site := _identify_site(*arguments)) and site not in self._unchanged_sites:
            self._sites.add(site)
            self._pass_target_counts[site].append(targets.numel())
            self._pass_weight_sums[site] += result[1].item()
            keys = _register_call(context, *arguments)
            call = _LossCall(
                result[1].item(),
                targets.numel(),
                int((targets != ignore_index).sum()),
                self._sample_count,
                weight,
                tuple(locate_targets(targets, context.tensors)),
            )
            self._pass_unignored_counts[site] += call.unignored_count
            self._call_counts.update(keys)
            for key in keys:
                self._pass_calls[key].append(call)
                self._digests[key] = keys[-1]
            if site == self._offset_site and len(self._pass_target_counts[site]) == 1:
                return result[0] + 1, result[1]
        return result

    def has_calls(self) -> bool:
        return bool(self._sites)

    def list_call_keys(self, run_pass: RunPass) -> set[str]:
        """Return the keys of the calls on the first batch of estimate_means."""
        return set(self._record_pass(run_pass, 1, 1))

    def compute_call_sizes(self) -> dict[str, _CallSize]:
        """Return the size of each site's mean call in the last pass."""
        return {
            site: _CallSize(
                sum(counts) / len(counts), self._pass_unignored_counts[site] / len(counts)
            )
            for site, counts in self._pass_target_counts.items()
        }

    def _classify_sites(self, run_pass: RunPass) -> None:
        positions = list(range(SITE_BATCH_SIZE))
        for seed in range(1, 1 + MIN_BATCH_COUNT):
            with suppress(Exception, SystemExit):  # A model may need more, or distinct, samples.
                counts = self._count_targets(run_pass, positions, seed, seed)
                weight_sums = self._pass_weight_sums
                with suppress(Exception, SystemExit):  # A model may reject the perturbed weights.
                    self._count_targets(partial(run_pass, is_perturbed=True), positions, seed, seed)
                    self._classifier.compare_divisors(weight_sums, self._pass_weight_sums)
                copied_counts = self._count_targets(run_pass, positions * COPY_COUNT, seed, seed)
                self._classifier.add_pair(counts, copied_counts)
            if all(map(self._classifier.is_settled, self._sites)):
                break
        self._unchanged_sites = self._classifier.list_unchanged_sites()

    def estimate_means(self, run_pass: RunPass) -> ClassWeightMeans:
        """run_pass must call record_loss."""
        self._classify_sites(run_pass)
        for seed in range(1, 1 + MIN_BATCH_COUNT):
            with suppress(Exception, SystemExit), limit_loops():  # A model may need more samples.
                self._record_pass(run_pass, seed, seed, SMALL_BATCH_SIZE)
        for seed in range(1, 1 + MAX_BATCH_COUNT):
            self._batch_count = seed
            for key, calls in self._record_pass(run_pass, seed, seed).items():
                self._batches[key][seed] = calls
            if seed % MIN_BATCH_COUNT == 0 and all(map(self._is_settled, self._batches)):
                break
        totals = {
            key: _merge_calls(batches)
            for key, batches in self._batches.items()
            if len(batches) >= MIN_CALLING_BATCH_COUNT
            and self._has_fixed_weights(key)
            and not self._is_ambiguous(key)
        }
        fractions = self._estimate_labeled_fractions(run_pass, list(totals))
        sums = {key: fractions.get(key, 1) * total.weight_sum for key, total in totals.items()}
        ragged_sites = self._classifier.list_ragged_sites()
        return ClassWeightMeans(
            {key: sums[key] / max(total.target_count, 1) for key, total in totals.items()},
            {key: sums[key] / total.sample_count for key, total in totals.items()},
            tuple(site for site in ragged_sites if not self._is_scaled_by_count(run_pass, site)),
            tuple(self._unchanged_sites),
        )

    def _is_scaled_by_count(self, run_pass: RunPass, site: str) -> bool:
        """Return whether the loss multiplies the site's mean by its target count."""
        counts, factors = set(), []
        for seed in range(1, 1 + FACTOR_BATCH_COUNT):
            with suppress(Exception, SystemExit):  # A model may reject the offset.
                self._offset_site = None
                loss = self._run_pass(run_pass, list(range(BATCH_SIZE)), seed, seed)
                count, self._offset_site = self._pass_target_counts[site][0], site
                change = self._run_pass(run_pass, list(range(BATCH_SIZE)), seed, seed) - loss
                if count and isfinite(change):
                    counts.add(count)
                    factors.append(change / count)
        self._offset_site = None
        return (
            bool(counts)
            and max(counts) > (1 + 2 * FACTOR_TOLERANCE) * min(counts)
            and max(factors) - min(factors) < FACTOR_TOLERANCE * abs(factors[0])
        )

    def _count_targets(
        self, run_pass: RunPass, positions: list[int], sample_seed: int, pass_seed: int
    ) -> Mapping[str, list[int]]:
        self._run_pass(run_pass, positions, sample_seed, pass_seed)
        return self._pass_target_counts

    def _run_pass(
        self, run_pass: RunPass, positions: list[int], sample_seed: int, pass_seed: int
    ) -> float:
        self._pass_calls, self._pass_target_counts = defaultdict(list), defaultdict(list)
        self._sample_count, self._pass_weight_sums = len(positions), defaultdict(float)
        self._pass_unignored_counts = Counter()
        return run_pass(positions, sample_seed, pass_seed)

    def _record_pass(
        self, run_pass: RunPass, sample_seed: int, pass_seed: int, sample_count: int = BATCH_SIZE
    ) -> Mapping[str, list[_LossCall]]:
        counts = self._count_targets(run_pass, list(range(sample_count)), sample_seed, pass_seed)
        self._classifier.add_pass(counts, sample_count)
        return self._pass_calls

    def _has_fixed_weights(self, key: str) -> bool:
        """Return False for class weights that may have been computed from a batch."""
        batches = self._batches[self._digests[key]]
        addresses = {calls[0].weight.data_ptr() for calls in batches.values()}
        is_reused = len(addresses) < len(batches) or len(batches) == 1
        return 2 * len(batches) > self._batch_count or (is_reused and _has_sparse_targets(batches))

    def _is_settled(self, key: str) -> bool:
        total = _merge_calls(self._batches[key])
        is_accurate = total.weight_sum >= MIN_WEIGHT_SUM_RATIO * total.weight.max().item()
        return is_accurate or not self._has_fixed_weights(key)

    def _is_ambiguous(self, key: str) -> bool:
        """Return whether the N of "KEY#N" belongs to different calls in different passes."""
        counted_key, _, index = key.partition("#")
        if not index:
            return False
        pass_count = self._call_counts[f"{counted_key}#1"]
        calls_per_pass = self._call_counts[counted_key] // pass_count
        batches = self._batches[key]
        return (
            f"{counted_key}#{calls_per_pass + 1}" in self._call_counts
            or (counted_key == self._digests[key] and len(batches) < self._batch_count)
            or len({calls[0].target_location for calls in batches.values()}) > 1
        )

    def _estimate_labeled_fractions(self, run_pass: RunPass, keys: list[str]) -> dict[str, float]:
        """Return the fraction of the batches that have a target, for calls that others skip.

        A call that is skipped at random keeps its divisor, so each batch gets a second pass_seed.
        """
        repeat_counts = {
            key: 0
            for key in keys
            if len(self._batches[key]) < self._batch_count
            and _has_sparse_targets(self._batches[key])
        }
        for seed in sorted({seed for key in repeat_counts for seed in self._batches[key]}):
            repeated_calls = self._record_pass(run_pass, seed, MAX_BATCH_COUNT + seed)
            for key in repeat_counts:
                repeat_counts[key] += key in repeated_calls and seed in self._batches[key]
        return {
            key: min(len(self._batches[key]) ** 2 / (repeat_count * self._batch_count), 1)
            for key, repeat_count in repeat_counts.items()
            if repeat_count
        }


def _merge_means(first: ClassWeightMeans, later: ClassWeightMeans) -> ClassWeightMeans:
    """Add the calls of later. An index among all calls of their class weights is then ambiguous."""

    def merge_values(values: dict[str, float], later_values: dict[str, float]) -> dict[str, float]:
        digests = {key for key in later_values if " " not in key and "#" not in key}
        return {
            key: value
            for key, value in (later_values | values).items()
            if key in digests or key.partition("#")[0] not in digests
        }

    return ClassWeightMeans(
        merge_values(first.per_target, later.per_target),
        merge_values(first.per_sample, later.per_sample),
        tuple(sorted({*first.ragged_sites, *later.ragged_sites})),
        tuple(sorted({*first.unchanged_sites, *later.unchanged_sites})),
    )


def _reclassify_scheduled_sites(
    means: ClassWeightMeans, sizes: Mapping[str, set[_CallSize]]
) -> ClassWeightMeans:
    """sizes are those of one batch in several steps. They differ in a curriculum.

    A site that selects other targets uses per_target. One that ignores others keeps its divisor.
    """
    selecting_sites = {
        site for site in sizes if len({size.target_count for size in sizes[site]}) > 1
    }
    ignoring_sites = {site for site in sizes if len(sizes[site]) > 1} - selecting_sites
    return replace(
        means,
        ragged_sites=tuple(site for site in means.ragged_sites if site not in selecting_sites),
        unchanged_sites=tuple(sorted({*means.unchanged_sites, *ignoring_sites})),
    )


def estimate_all_steps(
    estimator: ClassWeightEstimator, run_pass: Callable[..., float], step_counts: Sequence[int]
) -> ClassWeightMeans | None:
    """Estimate the calls of the first step, and those that only passes after step_counts make.

    run_pass takes the estimator that must record it, a step count, and the arguments of RunPass.
    """
    if not estimator.has_calls():
        return None
    means = estimator.estimate_means(partial(run_pass, estimator, 0))
    known_keys: set[str] = set()
    sizes: defaultdict[str, set[_CallSize]] = defaultdict(set)
    estimate_count = 0
    for step_count in [0, *reversed(step_counts)] if step_counts else ():
        estimator = ClassWeightEstimator()
        run_step_pass = partial(run_pass, estimator, step_count)
        with suppress(Exception, SystemExit):  # The job may end before a step that raises.
            new_keys = estimator.list_call_keys(run_step_pass) - known_keys
            known_keys |= new_keys
            for site, size in estimator.compute_call_sizes().items():
                sizes[site].add(size)
            if step_count and new_keys - means.per_target.keys():
                estimate_count += 1
                means = _merge_means(means, estimator.estimate_means(run_step_pass))
        if estimate_count == MAX_LATER_ESTIMATE_COUNT:
            break
    return _reclassify_scheduled_sites(means, sizes)
