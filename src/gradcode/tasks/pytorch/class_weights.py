"""Applies the estimated divisors in the manifest of a job of revision 4, which no new job has."""

from typing import Any

from gradcode.common.hashing import compute_object_digest
from gradcode.tasks.pytorch.call_identity import list_caller_lines, locate_logits, locate_targets
from gradcode.tasks.pytorch.manifest import ClassWeightMeans
from gradcode.tasks.pytorch.numerics import (
    MEAN_REDUCTION,
    SUM_REDUCTION,
    PassContext,
    compute_tensor_digest,
)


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
