"""Identifies a call of a loss operator, whichever other calls its pass makes or skips.

Each result is equal on all machines, so none contains an address, a path or a bytecode offset.
"""

import inspect
import traceback
from collections.abc import Sequence
from itertools import pairwise
from typing import Any

import torch

from gradcode.tasks.pytorch.source import PACKAGE_PREFIX

INLINED_FUNCTION_NAMES = ("<listcomp>", "<dictcomp>", "<setcomp>")  # From Python 3.12.
INDEX_ATTRIBUTES = {"SelectBackward0": "_saved_index", "SliceBackward0": "_saved_start"}


def locate_targets(targets: torch.Tensor, pass_tensors: Sequence[torch.Tensor]) -> list[int]:
    """Return the index and the column of the tensor that targets is a view of, if there is one."""
    address = targets.untyped_storage().data_ptr()
    for index, tensor in enumerate(pass_tensors):
        if tensor.layout is torch.strided and tensor.untyped_storage().data_ptr() == address:
            return [index, int(targets.storage_offset()) % max((1, *targets.stride()[:1]))]
    return []


def locate_logits(logits: torch.Tensor, pass_tensors: Sequence[torch.Tensor]) -> list[str]:
    """Return the nearest parameters in the graph of logits, and the indices of later views."""
    indices = {id(tensor): index for index, tensor in enumerate(pass_tensors)}
    edges: list[Any] = [(logits.grad_fn, logits.output_nr)]
    views: list[str] = []
    while edges := [edge for edge in dict.fromkeys(edges) if edge[0] is not None]:
        for node, output_index in edges:
            attribute = INDEX_ATTRIBUTES.get(node.name())
            if index := getattr(node, attribute) if attribute else output_index:
                views.append(f"view {index}")
        if leaves := [node.variable for node, _ in edges if hasattr(node, "variable")]:
            return views + [f"parameter {indices.get(id(leaf))}" for leaf in leaves]
        edges = [edge for node, _ in edges for edge in node.next_functions]
    return views


def list_caller_lines() -> list[int]:
    """Return the line numbers of the job's own files on the current stack."""
    return [
        line
        for (callee, _), (frame, line) in pairwise(traceback.walk_stack(inspect.currentframe()))
        if frame.f_code.co_filename.startswith(PACKAGE_PREFIX)
        and callee.f_code.co_name not in INLINED_FUNCTION_NAMES
    ]
