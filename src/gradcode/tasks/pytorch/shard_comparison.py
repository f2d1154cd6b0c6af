"""Compares the gradient of a batch with the sum of its shards (journal/design/loss-divisor.md)."""

import random
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from functools import partial
from itertools import accumulate, pairwise, zip_longest
from math import fsum
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.autograd.graph import GradientEdge
from torch.nn.modules.batchnorm import _BatchNorm

from gradcode.errors import find_store_error
from gradcode.schema.task import FloatArray
from gradcode.tasks.pytorch.alignment import RandomDraws, align_shards, find_random_tensors
from gradcode.tasks.pytorch.batches import WHOLE_BATCH, PartCollator, list_tensors
from gradcode.tasks.pytorch.divisor import (
    DECLARATION_ADVICE,
    DivisorFunction,
    ShardDivisor,
    compute_missing_count,
    get_declared_divisor,
    list_counted_terms,
    prepare_divisor,
)
from gradcode.tasks.pytorch.loop_limit import limit_loops
from gradcode.tasks.pytorch.loss_terms import LossTerm, identify_term, list_loss_terms
from gradcode.tasks.pytorch.loss_weights import (
    WeightTable,
    has_other_weights,
    read_loss_weights,
    sort_weights,
)
from gradcode.tasks.pytorch.manifest import LossStructure
from gradcode.tasks.pytorch.model import split_vector
from gradcode.tasks.pytorch.numerics import OperatorPolicy, aten, seed_generators
from gradcode.tasks.pytorch.passes import Batch, PassRunner
from gradcode.tasks.pytorch.reporting_state import copy_metric_state, list_empty_metrics

MAX_RELATIVE_ERROR = 2e-3  # It covers rounding, and a few ReLU units that rounding switches.
# For a loss whose counts do not show that it adds up. A small term must not hide in the tolerance.
STRICT_RELATIVE_ERROR = 2e-5
# The limit of one tensor is this multiple of its own, plus this fraction of that of all tensors.
TENSOR_ERROR_FACTOR, TENSOR_ERROR_FLOOR = 10, 0.005
# Rounding decides a gradient at a kink or at an exact fit. So a difference counts only if it
# persists in this many comparisons, at parameters with this relative change.
PERTURBATION_COUNT, PERTURBATION_SIZE = 2, 1e-3
# A sample whose augmentation differs between a shard and its batch keeps both results under another
# seed with a probability of at most 1/4. These seeds are tried only until the shards are aligned.
MAX_COLLATION_SEED_COUNT = 16
NOT_ADDITIVE_ADVICE = (
    "as with RMSE, Dice, a sum, weights that are normalized by the batch, Python's max(count, 1), "
    "a model or a loss that compares or ranks samples, or random numbers from NumPy or Python; "
    "return a sum divided by one count, such as mask.sum().clamp(min=1), or " + DECLARATION_ADVICE
)
# A constant mask gives a sample one loss in any batch, whatever the layout of the activations.
CONSTANT_DROPOUT: dict[Any, Any] = {
    aten.bernoulli_.float: lambda _context, _operator, mask, p=0.5, **_: mask.fill_(p)
}


class Part(NamedTuple):
    """A batch, or one of its shards."""

    values: Any
    sample_count: int
    samples: slice  # Within the batch.
    draws: RandomDraws  # Shared by the batch and its shards.
    terms: list[LossTerm]  # Without their graph.
    loss_weights: WeightTable  # Of the terms with a count.


class SplitBatch(NamedTuple):
    whole: Part
    shards: list[Part]  # Each is collated by itself, as in a job.
    is_random: bool  # The collate function or a pass has advanced a global generator.
    aligned_shards: list[Part] | None = None  # Slices of whole, if the collated shards are not.
    has_random_collation: bool = False

    @property
    def parts(self) -> list[Part]:
        return [self.whole, *self.shards]

    @property
    def is_padded(self) -> bool:
        whole_size, *sizes = (
            sum(tensor.numel() for tensor in list_tensors(part.values)) for part in self.parts
        )
        return whole_size != sum(sizes)


def _read_generator_states() -> tuple[Any, ...]:
    _, numpy_keys, *numpy_state = np.random.get_state()
    torch_state = torch.default_generator.get_state().numpy().tobytes()
    return torch_state, np.asarray(numpy_keys).tobytes(), numpy_state, random.getstate()


def list_penalties(parts: Sequence[Part]) -> tuple[str, ...]:
    """Return LossStructure.penalties for parts of different sizes."""
    digests = [{term.shape_digest for term in part.terms if term.shape_digest} for part in parts]
    return tuple(sorted(set.intersection(*digests)))


def list_differing_keys(shard: Part, whole: Part, structure: LossStructure) -> list[str]:
    """Return the keys under which shard has a loss weight that its batch, whole, lacks."""
    # Unless the counts weight the shards, a scalar may be the true count.
    sort_values = partial(sort_weights, includes_scalars=structure.per_sample is not None)
    return [
        key
        for key in shard.loss_weights
        if (actual := sort_values(shard.loss_weights, key)) is not None
        if (expected := sort_values(whole.loss_weights, key)) is not None
        if has_other_weights(actual, expected)
    ]


def _add_aligned_shards(batch: SplitBatch, collate_part: PartCollator) -> SplitBatch:
    """A tensor that a rare augmentation changes may be equal under several seeds."""
    whole, shards, slices = batch.whole, batch.shards, [shard.samples for shard in batch.shards]
    is_random = find_random_tensors(whole.values, collate_part(WHOLE_BATCH, 1))
    align_values = partial(align_shards, whole.values, [shard.values for shard in shards], slices)
    for seed in range(1, 1 + MAX_COLLATION_SEED_COUNT):
        if values := align_values(is_random):
            aligned = [x._replace(values=item) for x, item in zip(shards, values, strict=True)]
            return batch._replace(aligned_shards=aligned, has_random_collation=any(is_random))
        for part in batch.parts:
            flags = find_random_tensors(part.values, collate_part(part.samples, seed))
            is_random = [any(pair) for pair in zip_longest(is_random, flags)]
    return batch._replace(has_random_collation=any(is_random))


class ShardComparison:
    """Runs passes at one version of the weights, with running statistics and without dropout."""

    def __init__(
        self,
        runner: PassRunner,
        weights: FloatArray,
        step_count: int,
        policy: OperatorPolicy,
        keeps_dropout: bool = False,
    ) -> None:
        self._runner, self._weights, self._step_count = runner, weights, step_count
        self._overrides = policy.overrides | ({} if keeps_dropout else CONSTANT_DROPOUT)
        self._policy = replace(policy)
        modules = runner.model.list_modules().values()
        self.batch_norms = [module for module in modules if isinstance(module, _BatchNorm)]

    @contextmanager
    def _run_forward(self, part: Part) -> Iterator[torch.Tensor]:
        with self._runner.load_state(self._weights, self._step_count), ExitStack() as stack:
            for module in self.batch_norms:  # load_state restores the mode.
                module.training = False
                if module.running_mean is None:  # It would use the batch's statistics anyway.
                    stack.enter_context(module.register_forward_hook(lambda _, x, y: x[0].clone()))
            self._policy.overrides = part.draws.start_pass(part.samples) | self._overrides
            batch = Batch(part.values, part.sample_count, 0)
            with self._runner.run_forward(batch, self._policy) as loss:
                yield loss

    def read_part(self, part: Part) -> Part:
        """Return part with its terms and its loss_weights."""
        with self._run_forward(part) as loss:
            terms = [*map(identify_term, list_loss_terms(loss, self._policy.pass_context))]
            weights = read_loss_weights(list_counted_terms(terms, ()))
        for index, term in enumerate(terms):
            divisions = tuple(item._replace(node=None) for item in term.divisions)
            terms[index] = term._replace(edge=(None, 0), divisions=divisions)
        return part._replace(terms=terms, loss_weights=weights)

    def split_batch(self, collate_part: PartCollator, sizes: Sequence[int]) -> SplitBatch:
        states, draws = [], RandomDraws(sum(sizes))

        def read_slice(samples: slice, sample_count: int) -> Part:
            with seed_generators(0):
                random.seed(0)
                states.append(_read_generator_states())
                values = collate_part(samples, 0)
                states.append(_read_generator_states())
                result = self.read_part(Part(values, sample_count, samples, draws, [], {}))
                states.append(_read_generator_states())
            return result

        whole = read_slice(WHOLE_BATCH, sum(sizes))
        with limit_loops():
            shards = [
                read_slice(slice(start, stop), stop - start)
                for start, stop in pairwise([0, *accumulate(sizes)])
            ]
        batch = SplitBatch(whole, shards, any(item != states[0] for item in states))
        if not (self._policy.rules.aligns_shards and (batch.is_random or batch.is_padded)):
            return batch
        if states[0::3] == states[1::3] and not batch.is_padded:  # The collation drew no number.
            return batch
        return _add_aligned_shards(batch, collate_part)

    def _write_gradient(
        self, part: Part, function: DivisorFunction, gradient: FloatArray
    ) -> ShardDivisor:
        with self._run_forward(part) as loss:
            divisor = function(loss, self._policy.pass_context)
            self._runner.model.write_gradient(loss, divisor.gradient_weight, gradient)
        return divisor

    def compute_gradient(self, part: Part) -> FloatArray:
        gradient = np.zeros_like(self._weights)
        self._write_gradient(part, get_declared_divisor, gradient)
        gradient /= np.float32(part.sample_count)
        return gradient

    def has_term_gradient(self, part: Part, terms: Sequence[LossTerm]) -> bool:
        """Return whether the sum of these items of part.terms has a gradient other than NaN."""
        gradient = np.zeros_like(self._weights)
        with self._run_forward(part) as loss:
            pairs = zip(list_loss_terms(loss, self._policy.pass_context), part.terms, strict=False)
            edges = [term.edge for term, stored in pairs if any(stored is x for x in terms)]
            outputs = [node._input_metadata[index] for node, index in edges]
            ones = [torch.ones(item.shape, dtype=item.dtype) for item in outputs]
            torch.autograd.backward([GradientEdge(*edge) for edge in edges], ones)
            self._runner.model.move_gradient(gradient)
        return bool(np.nan_to_num(gradient, copy=False).any())

    def _measure_norms(self, vector: FloatArray) -> np.ndarray:
        pairs = split_vector(self._runner.model.parameters, vector)
        return np.array([np.linalg.norm(view) for _, view in pairs], np.float64)

    def _are_gradients_close(
        self, actual: FloatArray, expected: FloatArray, shard_norms: np.ndarray, tolerance: float
    ) -> bool:
        """An optimizer may rescale a tensor with a small gradient, so each has a limit too."""
        errors = self._measure_norms(actual - expected)
        limits = tolerance * (self._measure_norms(expected) + 0.01 * shard_norms)
        limit = np.linalg.norm(limits)
        tensor_limits = TENSOR_ERROR_FACTOR * limits + TENSOR_ERROR_FLOOR * limit
        return bool(np.linalg.norm(errors) <= limit and (errors <= tensor_limits).all())

    def _add_gradients(
        self, parts: list[Part], structure: LossStructure, missing_count: float = 0.0
    ) -> tuple[FloatArray, np.ndarray]:
        """Return the gradient of a step whose shards are parts, and its tensors' summed norms."""
        total, gradient = np.zeros_like(self._weights), np.zeros_like(self._weights)
        # Any shard may be a job's first, so all parts share missing_count.
        function = partial(prepare_divisor, structure, missing_count=missing_count / len(parts))
        divisors, norms = [], []
        for part in parts:
            divisors.append(self._write_gradient(part, function, gradient))
            total += gradient
            norms.append(self._measure_norms(gradient))
        needs_count = divisors[0].has_penalty and not missing_count
        if needs_count and (count := compute_missing_count(divisors)[0]):
            return self._add_gradients(parts, structure, count)
        limits = [item.min_divisor for item in divisors if item.min_divisor > 0]
        divisor = max([fsum(item.divisor for item in divisors) + missing_count, *limits]) or np.inf
        total /= np.float32(divisor)
        return total, np.sum(norms, axis=0) / abs(divisor)

    def _iterate_sums(
        self, batch: SplitBatch, structure: LossStructure
    ) -> Iterator[tuple[FloatArray, np.ndarray]]:
        """Yield the result of _add_gradients for the collated shards and for the aligned ones."""
        if not (batch.has_random_collation and batch.aligned_shards):
            yield self._add_gradients(batch.shards, structure)
        if batch.aligned_shards:
            try:
                yield self._add_gradients(batch.aligned_shards, structure)
            except Exception as error:  # A model may expect no more padding than it needs.
                if find_store_error(error):
                    raise

    @np.errstate(all="ignore")  # A shard without targets may have NaN under the wrong divisor.
    def compare_shards(
        self, batch: SplitBatch, structure: LossStructure, tolerance: float = MAX_RELATIVE_ERROR
    ) -> bool | None:
        """Return whether the shards add up, or None if the whole batch's gradient is not finite."""
        weights = self._weights
        try:
            for seed in range(1 + PERTURBATION_COUNT):
                if seed:
                    self._weights = self._perturb_parameters(weights, seed)
                if not np.isfinite(expected := self.compute_gradient(batch.whole)).all():
                    return False if seed else None
                if any(
                    self._are_gradients_close(actual, expected, norms, tolerance)
                    for actual, norms in self._iterate_sums(batch, structure)
                ):
                    return True
        finally:
            self._weights = weights
        return False

    def _perturb_parameters(self, weights: FloatArray, seed: int) -> FloatArray:
        generator, result = np.random.default_rng(seed), weights.copy()
        for _, view in split_vector(self._runner.model.parameters, result):
            view *= 1 + PERTURBATION_SIZE * (2 * generator.random(view.shape, np.float32) - 1)
        return result

    def depends_on_metric_state(self, batch: SplitBatch) -> bool:
        """Return whether the updates of torchmetrics objects change the next pass's gradient."""
        if not (metrics := list_empty_metrics(self._runner.model.list_modules())):
            return False
        with self._run_forward(batch.shards[0]):
            states = [copy_metric_state(metric) for metric in metrics]
        expected = self.compute_gradient(batch.whole)
        for metric, state in zip(metrics, states, strict=True):
            vars(metric).update(state)  # The next pass resets it.
        return not np.array_equal(self.compute_gradient(batch.whole), expected, equal_nan=True)
