"""Trial passes on a model as a node builds it: whether a gradient is a pure function."""

from contextlib import suppress
from copy import deepcopy
from typing import Any, NamedTuple

import numpy as np
import torch

from gradcode.common.hashing import compute_parallel_digest
from gradcode.errors import InputError
from gradcode.schema.task import FloatArray
from gradcode.tasks.pytorch.batches import (
    BatchSource,
    list_tensors,
    run_model,
)
from gradcode.tasks.pytorch.divisor import ShardDivisor, get_declared_divisor
from gradcode.tasks.pytorch.inspection import list_changed_paths, list_clock_calls, read_values
from gradcode.tasks.pytorch.loss_terms import list_loss_terms
from gradcode.tasks.pytorch.numerics import OperatorPolicy, PassContext
from gradcode.tasks.pytorch.passes import (
    Batch,
    PassRunner,
    compute_state_digest,
)
from gradcode.tasks.pytorch.trial import OTHER_BATCH_SIZE, TRIAL_BATCH_SIZE

DATASET_TRIAL_SIZE = 256
PURITY_ADVICE = (
    "take random numbers only from the global generators of torch, numpy and random, read no "
    "clock, and keep state only in persistent buffers (register_buffer)"
)


def compute_trial_digest(
    runner: PassRunner,
    source: BatchSource,
    weights: FloatArray,
    policy: OperatorPolicy,
    sample_count: int = TRIAL_BATCH_SIZE,
    seed: int = 0,
) -> str:
    """Draw a batch, and return a digest of its loss and its gradient."""
    gradient = np.empty_like(weights)
    batch = Batch(source.draw_batch(sample_count, seed, policy), 1, seed)
    counts: list[float] = []

    def record_counts(loss: torch.Tensor, context: PassContext) -> ShardDivisor:
        if context.declared_count is None:
            counts.extend(term.clamped_count for term in list_loss_terms(loss, context))
        return get_declared_divisor(loss, context)

    loss = runner.compute_gradient(weights, batch, 1, 1, gradient, policy, record_counts)[0]
    # A masked mean is 0 / 0 in a batch without targets. A declared count of 0 gives zeros.
    if all(counts) and not (np.isfinite(loss) and np.isfinite(gradient).all()):
        raise InputError(
            f"the first loss ({loss}) or its gradient is not finite; if targets can be NaN, "
            "wrap the loss in gradcode.torch.mask_loss"
        )
    return f"{loss.hex()} {compute_parallel_digest(gradient.data)}"


def _compute_tree_digests(tree: Any) -> list[Any]:
    return list(map(compute_state_digest, list_tensors(tree)))


def _compute_output_digests(runner: PassRunner, weights: FloatArray, values: Any) -> list[Any]:
    """Return digests of the outputs in evaluation mode, which a model need not support."""
    outputs, values = None, deepcopy(values)
    with suppress(Exception), runner.load_for_evaluation(weights, OperatorPolicy()):
        outputs = run_model(runner.model.training, values)[0]
    return _compute_tree_digests(outputs)


class TrialDigests(NamedTuple):
    gradient: str
    outputs: list[Any] | None  # In evaluation mode. Only if the model has reporting state.


def compute_first_digests(
    runner: PassRunner,
    source: BatchSource,
    weights: FloatArray,
    policy: OperatorPolicy,
    has_reporting_state: bool,
) -> TrialDigests:
    gradient_digest = compute_trial_digest(runner, source, weights, policy)
    if not has_reporting_state:
        return TrialDigests(gradient_digest, None)
    values = source.draw_batch(TRIAL_BATCH_SIZE, 0, policy)
    return TrialDigests(gradient_digest, _compute_output_digests(runner, weights, values))


def check_purity(
    runner: PassRunner,
    source: BatchSource,
    weights: FloatArray,
    policy: OperatorPolicy,
    expected: TrialDigests,
) -> None:
    """Raise InputError unless a pass is a function of only the weights and the batch's seed.

    expected is of another instance of the model, after other batches.
    """

    def compute_digest(sample_count: int = TRIAL_BATCH_SIZE, seed: int = 0) -> str:
        return compute_trial_digest(runner, source, weights, policy, sample_count, seed)

    def take_snapshot() -> dict[str, Any]:
        return read_values(runner.model, [source], summarizes=True)

    def refuse(problem: str, *snapshots: dict[str, Any]) -> InputError:
        paths = ", ".join(list_changed_paths(*snapshots)) if snapshots else ""
        cause = f"; a pass changes {paths}" if paths else ""
        return InputError(f"{problem}{cause}; {PURITY_ADVICE}")

    initial_snapshot = take_snapshot()
    values = source.draw_batch(TRIAL_BATCH_SIZE, 0, policy)
    initial_outputs = _compute_output_digests(runner, weights, values)
    first_digest = compute_digest()
    compute_digest(OTHER_BATCH_SIZE, seed=1)
    outputs = _compute_output_digests(runner, weights, values)
    second_digest, second_snapshot = compute_digest(), take_snapshot()
    clock_calls, third_snapshot = list_clock_calls(compute_digest), take_snapshot()
    if clock_calls:
        raise refuse(f"a pass calls {clock_calls[0]}, which differs between workers")
    if list_changed_paths(second_snapshot, third_snapshot):
        problem = "state outside the persistent buffers cannot be carried between steps"
        raise refuse(problem, second_snapshot, third_snapshot)
    if first_digest != second_digest:
        problem = "two passes over one batch gave different gradients"
        raise refuse(problem, initial_snapshot, third_snapshot)
    if outputs != initial_outputs or expected.outputs not in (None, outputs):
        problem = "the outputs in evaluation mode depend on earlier passes, which no export records"
        raise refuse(problem, initial_snapshot, third_snapshot)
    batches = [source.draw_batch(DATASET_TRIAL_SIZE, 2, policy) for _ in range(2)]
    if _compute_tree_digests(batches[0]) != _compute_tree_digests(batches[1]):
        raise refuse("two reads of the same samples differ", third_snapshot, take_snapshot())
    if first_digest != expected.gradient:
        problem = "the models of two calls of the function gave different gradients on one batch"
        raise refuse(problem, initial_snapshot, third_snapshot)
