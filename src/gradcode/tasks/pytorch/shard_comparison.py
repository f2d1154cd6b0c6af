"""Compares the gradient of a batch with the sum of its shards (journal/design/loss-divisor.md)."""

import random
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from copy import copy
from dataclasses import replace
from functools import partial
from itertools import accumulate, pairwise
from math import fsum
from operator import ne
from typing import Any, NamedTuple, TypeVar

import numpy as np
import torch
from torch.autograd.graph import GradientEdge
from torch.nn.modules.batchnorm import _BatchNorm

from gradcode.errors import find_store_error
from gradcode.schema.task import FloatArray
from gradcode.tasks.pytorch.batch_statistics import (
    CallSite,
    RankingRecorder,
    RankingTable,
    ReductionRecorder,
    ReductionTable,
    select_batch_statistics,
    select_sample_rankings,
)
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
    are_weights_equal,
    has_changed_weights,
    has_other_weights,
    has_unit_weights,
    read_loss_weights,
    sort_weights,
)
from gradcode.tasks.pytorch.manifest import LossStructure, ModelLayout
from gradcode.tasks.pytorch.model import split_vector
from gradcode.tasks.pytorch.numerics import OperatorPolicy, aten, seed_generators
from gradcode.tasks.pytorch.passes import Batch, PassRunner, compute_state_digest, list_state
from gradcode.tasks.pytorch.reporting_state import copy_metric_state, list_empty_metrics

MAX_RELATIVE_ERROR = 2e-3  # It covers rounding, and a few ReLU units that rounding switches.
# For a loss whose counts do not show that it adds up. A small term must not hide in the tolerance.
STRICT_RELATIVE_ERROR = 2e-5
# The limit of one tensor is this multiple of its own, plus this fraction of that of all tensors.
TENSOR_ERROR_FACTOR, TENSOR_ERROR_FLOOR = 10, 0.005
# Rounding decides a gradient at a kink or at an exact fit. So a difference counts only if it
# persists in this many comparisons, at parameters with this relative change.
PERTURBATION_COUNT, PERTURBATION_SIZE = 2, 1e-3
# The data alone determines a weight that is equal under this many other seeds and model weights.
# The changes grow by this factor, until they exceed the weights and so flip the sign of any error.
WEIGHT_PROBE_COUNT, WEIGHT_PROBE_FACTOR = 8, 4
NOT_ADDITIVE_ADVICE = (
    "as with RMSE, Dice, a sum, weights that are normalized by the batch, Python's max(count, 1), "
    "or a loss that compares or ranks samples; return a sum divided by one count, such as "
    f"mask.sum().clamp(min=1), or {DECLARATION_ADVICE}"
)

Result = TypeVar("Result")


def _fill_normal(_context: Any, operator: Any, *arguments: Any, **options: Any) -> Any:
    state = torch.default_generator.get_state()
    result = operator(*arguments, **options).fill_(0.5)
    torch.default_generator.set_state(state)
    return result


# Dropout and Gaussian noise become constants, so that a sample has one loss in any batch.
NOISE_OVERRIDES: dict[Any, Any] = {
    aten.bernoulli_.float: lambda _context, _operator, mask, p=0.5, **_: mask.fill_(p),
    **dict.fromkeys(
        [aten.normal_.default, aten.randn.default, aten.randn_like.default], _fill_normal
    ),
}


class Part(NamedTuple):
    values: Any
    sample_count: int
    terms: list[LossTerm]  # Without their graph.
    loss_weights: WeightTable  # Of the terms with a count.
    samples: slice = WHOLE_BATCH  # Its argument of SplitBatch.collate_part.

    @property
    def shapes(self) -> list[torch.Size]:
        return [tensor.shape for tensor in list_tensors(self.values) if not tensor.is_nested]


class RecordedPass(NamedTuple):
    reductions: ReductionTable
    loss_weights: WeightTable
    call_count: int  # Of PyTorch's functions.
    model_digests: list[Any]  # Of the layers' inputs, and of the carried averages after the pass.


class SplitBatch(NamedTuple):
    whole: Part
    shards: list[Part]
    collate_part: PartCollator
    is_random: bool  # The collate function or a pass has advanced a global generator.

    @property
    def parts(self) -> list[Part]:
        return [self.whole, *self.shards]

    @property
    def is_padded(self) -> bool:
        whole_size, *sizes = (
            sum(tensor.numel() for tensor in list_tensors(part.values)) for part in self.parts
        )
        return whole_size != sum(sizes)

    def list_equally_padded_shards(self) -> list[Part]:
        """Return the shards whose tensors differ from the batch's only along one axis each."""
        return [
            shard
            for shard in self.shards
            if all(
                sum(map(ne, *shapes)) <= 1
                for shapes in zip(shard.shapes, self.whole.shapes, strict=False)
            )
        ]


def _read_generator_states() -> tuple[Any, ...]:
    _, numpy_keys, *numpy_state = np.random.get_state()
    torch_state = torch.default_generator.get_state().numpy().tobytes()
    return torch_state, np.asarray(numpy_keys).tobytes(), numpy_state, random.getstate()


def _call_or_skip(function: Callable[..., Result], *arguments: Any) -> Result | None:
    """Return None if the job's code raises, as it may with the statistics of other samples."""
    try:
        with limit_loops():
            return function(*arguments)
    except (Exception, SystemExit) as error:
        if find_store_error(error):
            raise
    return None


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


class ShardComparison:
    """Runs passes at one version of the weights, without noise and with running statistics."""

    def __init__(
        self,
        runner: PassRunner,
        layout: ModelLayout,
        weights: FloatArray,
        step_count: int,
        policy: OperatorPolicy,
        keeps_noise: bool = False,
    ) -> None:
        self._runner, self._weights, self._step_count = runner, weights, step_count
        overrides = policy.overrides | ({} if keeps_noise else NOISE_OVERRIDES)
        self._policy, self._noisy_policy = replace(policy, overrides=overrides), replace(policy)
        self._average_names = layout.averages
        self._is_initializing = bool(layout.initialized) and not step_count
        modules = runner.model.list_modules().values()
        self._batch_norms = [module for module in modules if isinstance(module, _BatchNorm)]
        # Then a sample's own loss differs between a shard and the whole batch.
        self.has_batch_statistics = len(layout.averages) > 2 * len(self._batch_norms) or any(
            not module.track_running_stats for module in self._batch_norms
        )

    @contextmanager
    def _run_forward(self, part: Part, seed: int = 0) -> Iterator[torch.Tensor]:
        with self._runner.load_state(self._weights, self._step_count):
            for module in self._batch_norms:  # load_state restores the mode.
                module.training = False
            batch = Batch(part.values, part.sample_count, seed)
            with self._runner.run_forward(batch, self._policy) as loss:
                yield loss

    def read_part(self, values: Any, sample_count: int, seed: int = 0) -> Part:
        with self._run_forward(part := Part(values, sample_count, [], {}), seed) as loss:
            terms = [*map(identify_term, list_loss_terms(loss, self._policy.pass_context))]
            part.loss_weights.update(read_loss_weights(list_counted_terms(terms, ())))
        for term in terms:
            divisions = tuple(item._replace(node=None) for item in term.divisions)
            part.terms.append(term._replace(edge=(None, 0), divisions=divisions))
        return part

    def split_batch(self, collate_part: PartCollator, sizes: Sequence[int]) -> SplitBatch:
        states = []

        def read_slice(part: slice, sample_count: int) -> Part:
            with seed_generators(0):
                random.seed(0)
                states.append(_read_generator_states())
                values = collate_part(part, 0)
                states.append(_read_generator_states())
                result = self.read_part(values, sample_count)
                states.append(_read_generator_states())
            return result._replace(samples=part)

        whole = read_slice(WHOLE_BATCH, sum(sizes))
        with limit_loops():
            shards = [
                read_slice(slice(start, stop), stop - start)
                for start, stop in pairwise([0, *accumulate(sizes)])
            ]
        return SplitBatch(whole, shards, collate_part, any(item != states[0] for item in states))

    def _write_gradient(
        self, part: Part, function: DivisorFunction, gradient: FloatArray, seed: int = 0
    ) -> ShardDivisor:
        with self._run_forward(part, seed) as loss:
            divisor = function(loss, self._policy.pass_context)
            self._runner.model.write_gradient(loss, divisor.gradient_weight, gradient)
        return divisor

    def compute_gradient(self, part: Part, seed: int = 0) -> FloatArray:
        gradient = np.zeros_like(self._weights)
        self._write_gradient(part, get_declared_divisor, gradient, seed)
        gradient /= np.float32(part.sample_count)
        return gradient

    def compute_term_gradient(self, part: Part, is_selected: Callable[[LossTerm], bool]) -> Any:
        """Return the gradient of the sum of the selected items of part.terms, with 0 for NaN."""
        gradient = np.zeros_like(self._weights)
        with self._run_forward(part) as loss:
            pairs = zip(list_loss_terms(loss, self._policy.pass_context), part.terms, strict=False)
            edges = [term.edge for term, stored_term in pairs if is_selected(stored_term)]
            outputs = [node._input_metadata[index] for node, index in edges]
            ones = [torch.ones(item.shape, dtype=item.dtype) for item in outputs]
            torch.autograd.backward([GradientEdge(*edge) for edge in edges], ones)
            self._runner.model.move_gradient(gradient)
        return np.nan_to_num(gradient, copy=False)

    def has_term_gradient(self, part: Part, terms: Sequence[LossTerm]) -> bool:
        return self.compute_term_gradient(part, lambda x: any(x is term for term in terms)).any()

    def _measure_norms(self, vector: FloatArray) -> np.ndarray:
        pairs = split_vector(self._runner.model.parameters, vector)
        return np.array([np.linalg.norm(view) for _, view in pairs], np.float64)

    def are_gradients_close(
        self,
        actual: FloatArray,
        expected: FloatArray,
        shard_norms: Any = 0.0,
        tolerance: float = MAX_RELATIVE_ERROR,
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
                actual, norms = self._add_gradients(batch.shards, structure)
                if self.are_gradients_close(actual, expected, norms, tolerance):
                    return True
        finally:
            self._weights = weights
        return False

    def _perturb_parameters(self, weights: FloatArray, seed: int) -> FloatArray:
        generator, result = np.random.default_rng(seed), weights.copy()
        for _, view in split_vector(self._runner.model.parameters, result):
            view *= 1 + PERTURBATION_SIZE * (2 * generator.random(view.shape, np.float32) - 1)
        return result

    def _iterate_probes(self, batch: SplitBatch, part: Part) -> Iterator[WeightTable]:
        """Yield the loss weights of part under other seeds, parameters and carried state."""
        for seed in range(1, 1 + WEIGHT_PROBE_COUNT):
            noise = np.random.default_rng(seed).random(self._weights.shape, np.float32) - 0.5
            probe, size = copy(self), PERTURBATION_SIZE * WEIGHT_PROBE_FACTOR**seed
            probe._weights = self._weights + size * noise * (1 + np.abs(self._weights))
            values = batch.collate_part(part.samples, seed)
            try:
                table = probe.read_part(values, part.sample_count, seed).loss_weights
            except Exception:  # A model may reject such weights.
                continue
            yield table

    @np.errstate(all="ignore")
    def has_batch_dependent_weights(self, batch: SplitBatch, structure: LossStructure) -> bool:
        """Return whether the data alone gives a shard's samples other weights than in the batch."""
        if self._is_initializing:  # This pass computes state from its batch, unlike later ones.
            return False
        # A factor may depend on the padded length.
        for shard in batch.list_equally_padded_shards():
            keys = list_differing_keys(shard, batch.whole, structure)
            for part in (shard, batch.whole):
                tables = self._iterate_probes(batch, part)
                while keys and (table := next(tables, None)) is not None:
                    keys = [x for x in keys if are_weights_equal(table, part.loss_weights, x)]
            if keys:
                return True
        return False

    def _record_pass(
        self, batch: SplitBatch, part: Part, recorder: ReductionRecorder, seed: int = 0
    ) -> RecordedPass:
        with recorder:
            part = part._replace(values=batch.collate_part(part.samples, seed))
            with self._run_forward(part, seed) as loss:
                call_count, layer_digests = recorder.call_count, recorder.layer_digests.copy()
                terms = [*map(identify_term, list_loss_terms(loss, self._policy.pass_context))]
                weights = read_loss_weights(list_counted_terms(terms, ()), includes_trained=True)
                state = list_state(self._runner.model) if self._average_names else {}
                digests = [compute_state_digest(state[name]) for name in self._average_names]
        return RecordedPass(recorder.reductions, weights, call_count, [*layer_digests, *digests])

    def _has_changed_gradient(
        self, batch: SplitBatch, part: Part, recorder: ReductionRecorder
    ) -> bool:
        gradients = []
        for mode in (recorder, ReductionRecorder({})):
            with mode:
                part = part._replace(values=batch.collate_part(part.samples, 0))
                gradients.append(np.nan_to_num(self.compute_gradient(part)))
        return not self.are_gradients_close(gradients[0], gradients[1])

    @np.errstate(all="ignore")
    def has_normalized_weights(self, batch: SplitBatch, structure: LossStructure) -> bool:
        """Return whether a statistic of the batch, in place of a shard's own, changes its weights.

        A statistic that enters a layer or the carried state is the model's own.
        """

        def record_pass(part: Part, replacements: ReductionTable) -> RecordedPass | None:
            return _call_or_skip(self._record_pass, batch, part, ReductionRecorder(replacements))

        def changes_weights(expected: RecordedPass, actual: RecordedPass) -> bool:
            tables = expected.loss_weights, actual.loss_weights
            return has_changed_weights(*tables, includes_scalars=structure.per_sample is not None)

        whole = None if self._is_initializing else record_pass(batch.whole, {})
        if whole is None or has_unit_weights(whole.loss_weights):
            return False
        passes = [whole, *(record_pass(shard, {}) for shard in batch.shards)]
        tables = [item.reductions if item else {} for item in passes]
        dimensions = [{size for shape in part.shapes for size in shape} for part in batch.parts]
        selections = select_batch_statistics(tables, dimensions)
        for shard, expected, statistics in zip(batch.shards, passes[1:], selections, strict=True):
            if expected is None or not statistics:
                continue
            actual = record_pass(shard, statistics)  # For most losses, this one pass decides.
            is_same_graph = actual and actual.call_count == expected.call_count
            if actual and is_same_graph and not changes_weights(expected, actual):
                continue
            for site, reductions in statistics.items():
                recorder = ReductionRecorder({site: reductions})
                if (
                    (actual := record_pass(shard, {site: reductions}))
                    and actual.call_count == expected.call_count
                    and actual.model_digests == expected.model_digests
                    and changes_weights(expected, actual)
                    and _call_or_skip(self._has_changed_gradient, batch, shard, recorder)
                ):
                    return True
        return False

    def _record_rankings(self, batch: SplitBatch, part: Part, seed: int = 0) -> RankingTable:
        _call_or_skip(self._record_pass, batch, part, recorder := RankingRecorder({}), seed)
        return recorder.rankings

    def _has_random_keys(self, batch: SplitBatch, site: CallSite) -> bool:
        """Return whether the keys depend on the seed but not on the parameters, as in a shuffle."""
        probe = copy(self)
        probe._policy = self._noisy_policy
        keys, reseeded_keys = (probe._record_rankings(batch, batch.whole, x) for x in (0, 1))
        probe._weights = self._perturb_parameters(self._weights, 1)
        perturbed_keys = probe._record_rankings(batch, batch.whole)
        return reseeded_keys.get(site) != keys.get(site) == perturbed_keys.get(site)

    @np.errstate(all="ignore")
    def has_ranked_samples(self, batch: SplitBatch) -> bool:
        """Return whether the gradient depends on the ranks of one shard among the other samples.

        A ranking that changes a layer's input or the carried state is the model's own.
        """
        record_pass = partial(_call_or_skip, self._record_pass, batch, batch.whole)
        expected = None if self._is_initializing else record_pass(recorder := RankingRecorder({}))
        if expected is None or not recorder.rankings:
            return False

        def changes_only_loss(create_recorder: Callable[[], RankingRecorder]) -> bool:
            return bool(
                (actual := record_pass(create_recorder()))
                and actual.call_count == expected.call_count
                and actual.model_digests == expected.model_digests
                and _call_or_skip(self._has_changed_gradient, batch, batch.whole, create_recorder())
            )

        tables = [recorder.rankings, *(self._record_rankings(batch, x) for x in batch.shards)]
        fraction = batch.shards[-1].sample_count / batch.whole.sample_count
        # Keys with an offset for each sample already have one of the two orders.
        return any(
            all(changes_only_loss(partial(RankingRecorder, {site: indices}, x)) for x in (1, -1))
            and not self._has_random_keys(batch, site)
            for site, indices in select_sample_rankings(tables, fraction).items()
        )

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
