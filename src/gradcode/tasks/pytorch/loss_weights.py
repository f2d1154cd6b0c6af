"""Reads the weights of a loss's elements from its autograd graph (journal/design/loss-divisor.md).

A weight is an operand without a gradient. One that differs between a shard and its batch starts a
comparison of their gradients.
"""

from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import torch

from gradcode.tasks.pytorch.loss_terms import (
    LINEAR_KINDS,
    SHAPE_NODE_COUNT,
    LossTerm,
    get_node_kind,
    read_saved_value,
)

# The search for weights continues through these nodes, and ends at any other.
_TRAVERSED_NAMES = """
    Abs Cat Clamp ClampMax ClampMin Div Gather HuberLoss Index IndexPut IndexSelect Log Log1P
    MaskedFill MaskedSelect Maximum Mean Minimum MseLoss Nansum Permute Pow Relu ReshapeAlias Select
    Slice SmoothL1Loss Softplus Sqrt Stack Sum T Transpose UnsafeView
"""
TRAVERSED_KINDS = LINEAR_KINDS | frozenset(_TRAVERSED_NAMES.split())
MAX_WEIGHT_COUNT = 1 << 20  # Of one operand. A larger one is not read.
WEIGHT_TOLERANCE = 1e-4  # Relative. It covers the rounding of a sample's own weight.

# The operands by a key that is equal in batches of any size. None is one that was not read.
WeightTable = dict[str, list[np.ndarray | None]]


def _read_operand(node: Any, name: str) -> np.ndarray | None:
    # Under torch.utils.checkpoint, a read would repeat the forward pass.
    if getattr(getattr(node, f"_raw_saved_{name}", None), "unpack_hook", None):
        return None
    value = getattr(node, f"_saved_{name}", None)
    if not isinstance(value, torch.Tensor) or value.is_complex():
        return np.array(value, np.float64) if isinstance(value, int | float) else None
    if value.is_nested or value.layout is not torch.strided or value.numel() > MAX_WEIGHT_COUNT:
        return None
    return value.double().numpy(force=True).copy() if value.dim() else read_saved_value(value)


def _iterate_node_weights(node: Any) -> Iterator[np.ndarray | None]:
    kind, parents = get_node_kind(node), [edge[0] for edge in node.next_functions]
    if kind in ("Mul", "Div") and not (len(parents) == 2 and all(parents)):
        yield _read_operand(node, "other" if parents[0] else "self")
    elif kind.startswith("NllLoss") and (weights := _read_operand(node, "weight")) is not None:
        if (targets := _read_operand(node, "target")) is None:
            yield None
        else:
            yield weights[targets[(targets >= 0) & (targets < len(weights))].astype(np.int64)]
    elif kind.startswith("BinaryCrossEntropy"):
        yield _read_operand(node, "weight")
        if (weights := _read_operand(node, "pos_weight")) is not None:
            targets = _read_operand(node, "target")
            yield None if targets is None else weights * targets


@np.errstate(all="ignore")
def read_loss_weights(terms: Sequence[LossTerm]) -> WeightTable:
    """Return the weights of identified terms. Call this before the backward pass."""
    table: WeightTable = {}
    for term in terms:
        nodes = [term.edge[0]]
        for node in nodes:
            if get_node_kind(node) in TRAVERSED_KINDS and len(nodes) < SHAPE_NODE_COUNT:
                nodes += [edge[0] for edge in node.next_functions if edge[0] is not None]
        operands = [item for node in nodes for item in _iterate_node_weights(node)]
        for index, values in enumerate([np.array(term.scale), *operands]):
            key = f"{term.operator_digest}@{index}"
            table.setdefault(key, []).append(values if values is None else np.nan_to_num(values))
    return table


@np.errstate(all="ignore")
def list_varied_keys(table: WeightTable) -> set[str]:
    """Return the keys of the weights that differ along their first dimension, as by sample."""
    return {
        key
        for key, operands in table.items()
        for values in operands
        if values is not None and values.ndim
        if (np.abs(values - values[:1]) > WEIGHT_TOLERANCE * np.abs(values)).any()
    }


@np.errstate(all="ignore")
def has_changed_weights(first: WeightTable, second: WeightTable) -> bool:
    """Return whether two passes with the same samples and the same graph have other weights."""
    return any(
        not np.allclose(old, new, WEIGHT_TOLERANCE, 0)
        for key in first.keys() & second.keys()
        for old, new in zip(first[key], second[key], strict=False)
        if old is not None and new is not None and old.shape == new.shape
    )


def sort_weights(table: WeightTable, key: str, includes_scalars: bool) -> np.ndarray | None:
    """Return the absolute values of key's nonzero weights, or None if they are not all known."""
    operands = [values for values in table.get(key, ()) if values is not None]
    if not operands or len(operands) < len(table[key]):
        return None
    operands = [values.reshape(-1) for values in operands if values.ndim or includes_scalars]
    values = np.abs(np.concatenate([np.empty(0), *operands]))
    return np.sort(values[values > 0])


def _count_neighbors(values: np.ndarray, centers: np.ndarray, tolerance: float) -> np.ndarray:
    stops = values.searchsorted(centers * (1 + tolerance), side="right")
    return stops - values.searchsorted(centers * (1 - tolerance))


@np.errstate(all="ignore")
def has_other_weights(shard: np.ndarray, whole: np.ndarray) -> bool:
    """Return whether shard has a weight more often than whole, as results of sort_weights.

    Padding and the other shards only add weights to whole. A mask of 0 and 1 is not compared.
    """
    if (whole == 1).all() and (shard == 1).all():
        return False
    actual = _count_neighbors(shard, shard, WEIGHT_TOLERANCE)
    return bool((actual > _count_neighbors(whole, shard, 2 * WEIGHT_TOLERANCE)).any())
