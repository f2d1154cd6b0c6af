"""Reads the terms of a loss, and the count that divides each, from its autograd graph."""

from collections.abc import Callable, Sequence
from math import prod
from typing import Any, NamedTuple

import numpy as np
import torch

from gradcode.common.hashing import compute_object_digest
from gradcode.schema.gradient_metadata import NEGLIGIBLE_DIVISOR
from gradcode.tasks.pytorch.numerics import (
    LOSS_OPERATORS,
    MEAN_REDUCTION,
    ClampedScalar,
    PassContext,
    aten,
)

# These are linear in each input. A node's kind is its name without "Backward" and a number.
_LINEAR_NAMES = """
    Add Alias Clone Expand Mul NanToNum Neg Rsub Squeeze Sub ToCopy Unsqueeze View Where
"""
LINEAR_KINDS = frozenset(_LINEAR_NAMES.split())
# The digests of a term cover this many of the nodes that are nearest to it.
OPERATOR_NODE_COUNT, SHAPE_NODE_COUNT = 6, 24


class Division(NamedTuple):
    node: Any
    divisor: float
    unclamped_divisor: float
    is_float32: bool  # Then it is no Python number.


class LossTerm(NamedTuple):
    """A scalar in which the loss is linear."""

    edge: tuple[Any, int]  # Its node and output index.
    mean_count: float | None  # The divisor within that node, if it is a mean.
    divisions: tuple[Division, ...]  # Between the node and the loss.
    has_zero_factor: bool
    is_weighted: bool = False  # Its count is a sum of weights, and not the size of a tensor.
    scale: float = 1.0  # The product of its factors and inverse divisors, except its count.
    operator_digest: str = ""  # This and shape_digest are set by identify_term.
    shape_digest: str | None = None

    @property
    def has_count(self) -> bool:
        return self.mean_count is not None or bool(self.divisions)

    @property
    def unclamped_count(self) -> float:
        return self._multiply_count([item.unclamped_divisor for item in self.divisions])

    @property
    def clamped_count(self) -> float:
        return self._multiply_count([item.divisor for item in self.divisions])

    def _multiply_count(self, factors: list[float]) -> float:
        return prod(factors, start=1.0 if self.mean_count is None else self.mean_count)


def _record_clamp(context: PassContext, operator: Any, *arguments: Any, **options: Any) -> Any:
    """A count has no graph, so its value before a lower limit is recorded in the forward pass."""
    if arguments[0].numel() != 1 or arguments[0].requires_grad:
        return operator(*arguments, **options)
    value = arguments[0].item()
    result = operator(*arguments, **options)
    if result.numel() == 1 and value <= result.item():
        context.clamped_scalars.append(ClampedScalar(result, value))
    return result


def _run_nll_loss(context: PassContext, operator: Any, *arguments: Any) -> Any:
    """Give a mean over no targets the value 0, not NaN, since other shards may have targets."""
    loss, weight_sum = operator(*arguments)
    if arguments[3] == MEAN_REDUCTION and not weight_sum.item():
        return loss.zero_(), weight_sum.fill_(NEGLIGIBLE_DIVISOR)
    return loss, weight_sum


_CLAMPS = [aten.clamp, aten.clamp_, aten.clamp_min, aten.clamp_min_]
# The OperatorPolicy.overrides of a pass whose loss list_loss_terms reads.
COUNT_OVERRIDES: dict[Any, Callable[..., Any]] = {
    **{overload: _record_clamp for item in _CLAMPS for overload in (item.default, item.Tensor)},
    aten.maximum.default: _record_clamp,
    **dict.fromkeys(LOSS_OPERATORS, _run_nll_loss),
}


def get_node_kind(node: Any) -> str:
    return node.name().partition("Backward")[0]


def read_saved_value(value: Any) -> np.ndarray:
    """No intercepted operator, item() included, accepts the tensor that holds a Python number."""
    return np.array(value.tolist() if isinstance(value, torch.Tensor) else value, np.float64)


def _is_scalar(node: Any, output_index: int) -> bool:
    return prod(node._input_metadata[output_index].shape) == 1


def _is_stack_of_scalars(node: Any) -> bool:
    """Return whether node stacks scalar losses, or multiplies such a stack by their weights."""
    edges = [edge for edge in node.next_functions if edge[0] is not None]
    if get_node_kind(node) == "Mul":
        return len(edges) == 1 and _is_stack_of_scalars(edges[0][0])
    return get_node_kind(node) in ("Stack", "Cat") and all(_is_scalar(*edge) for edge in edges)


def _is_linear(node: Any) -> bool:
    """Return whether node only combines terms. Its result is a scalar or a stack of them."""
    if (kind := get_node_kind(node)) in ("Sum", "Mean"):
        parent, index = node.next_functions[0]
        return not parent._input_metadata[index].shape or _is_stack_of_scalars(parent)
    return kind in LINEAR_KINDS or _is_stack_of_scalars(node)


def _read_mean_count(node: Any) -> float | None:
    if get_node_kind(node) == "Mean":
        return float(node._saved_self_sym_numel)
    if getattr(node, "_saved_reduction", None) != MEAN_REDUCTION:
        return None
    if hasattr(node, "_saved_total_weight"):
        weight_sum = node._saved_total_weight.item()
        return 0.0 if weight_sum == NEGLIGIBLE_DIVISOR else weight_sum
    return float(node._saved_self.numel())


def _read_division(node: Any, clamped_scalars: Sequence[ClampedScalar]) -> Division:
    saved = node._saved_other
    divisor = read_saved_value(saved).item()
    address = saved.data_ptr() if isinstance(saved, torch.Tensor) else None
    is_float32 = getattr(saved, "dtype", None) is torch.float32
    for result, value in reversed(clamped_scalars):
        # An integer count is usually converted before the division, which copies it.
        is_copy = not result.is_floating_point() and result.item() == divisor
        if is_copy or result.data_ptr() == address:
            return Division(node, divisor, float(value), is_float32)
    return Division(node, divisor, divisor, is_float32)


def _create_term(
    edge: Any, divisions: tuple[Division, ...], has_zero_factor: bool, scale: float
) -> LossTerm:
    """divisions start with the innermost. After the first count, only a float32 tensor is one."""
    node, mean_count = edge[0], _read_mean_count(edge[0])
    counts = tuple(
        item
        for index, item in enumerate(divisions)
        if (index == 0 and mean_count is None) or item.is_float32
    )
    is_weighted = any(item.is_float32 for item in counts) or (
        hasattr(node, "_saved_total_weight")
        and mean_count not in (None, node._saved_target.numel())
    )
    scale /= prod(item.divisor for item in divisions if item not in counts) or 1.0
    return LossTerm(edge, mean_count, counts, has_zero_factor, is_weighted, scale)


def list_loss_terms(loss: torch.Tensor, context: PassContext) -> list[LossTerm]:
    """Call this before the backward pass, which frees the graph's saved values."""
    terms: list[LossTerm] = []
    visited: set[Any] = set()
    pending: list[Any] = [((loss.grad_fn, loss.output_nr), (), False, 1.0)]
    while pending:
        edge, divisions, has_zero_factor, scale = pending.pop()
        if (node := edge[0]) is None or (entry := (edge, divisions, has_zero_factor)) in visited:
            continue
        visited.add(entry)
        kind, parents = get_node_kind(node), [item for item in node.next_functions if item[0]]
        if kind == "Mul" and len(parents) == 1:
            factor = node._saved_other if node.next_functions[0][0] else node._saved_self
            has_zero_factor |= not (values := read_saved_value(factor)).any()
            scale *= values.item() if values.size == 1 else 1.0
        if kind == "Div":
            numerator, *denominators = node.next_functions
            if denominators and denominators[0][0]:  # A trained value is no count.
                terms.append(LossTerm(denominators[0], None, (), has_zero_factor))
            else:
                divisions = (_read_division(node, context.clamped_scalars), *divisions)
            pending.append((numerator, divisions, has_zero_factor, scale))
        elif _is_linear(node):
            pending += [(parent, divisions, has_zero_factor, scale) for parent in reversed(parents)]
        else:
            terms.append(_create_term(edge, divisions, has_zero_factor, scale))
    return terms


def identify_term(term: LossTerm) -> LossTerm:
    """Add a digest of the term's last operators, and one that also covers its shapes and count.

    A term whose shape_digest is equal in batches of different sizes is a penalty on the parameters.
    The shape_digest is None if the term selects no sample.
    """
    edges = [term.edge]
    for node, _ in edges:
        if len(edges) >= SHAPE_NODE_COUNT:
            break
        edges += [edge for edge in node.next_functions if edge[0] is not None]
    names = [node.name() for node, _ in edges]
    shapes = [list(node._input_metadata[index].shape) for node, index in edges]
    operators = [names[:OPERATOR_NODE_COUNT], term.has_count]
    shape_digest = None
    if term.unclamped_count and all(map(all, shapes)):
        shape_digest = compute_object_digest([names, shapes, term.unclamped_count])[:16]
    return term._replace(
        operator_digest=compute_object_digest(operators)[:16], shape_digest=shape_digest
    )
