"""One layer of a GRU as a single autograd node (journal/design/pytorch-layers.md)."""

from typing import Any

import numpy as np
import torch

from gradcode._native import kernels, multiply_matrices
from gradcode.tasks.pytorch.kernels import get_array
from gradcode.tasks.pytorch.recurrent import Cell, differentiate_unrolled


def _unroll_layer(
    steps: list[slice], products: torch.Tensor, *tensors: torch.Tensor
) -> tuple[torch.Tensor, ...]:
    """Compute _Layer.forward with PyTorch's operators, which have gradients of every order."""
    hidden, weights, bias = tensors
    outputs = {}
    for rows in steps:
        old = hidden[: rows.stop - rows.start]
        first, second = products[rows].chunk(3, 1), torch.addmm(bias, old, weights.T).chunk(3, 1)
        candidates = (first[2] + (first[0] + second[0]).sigmoid() * second[2]).tanh()
        outputs[rows.start] = candidates + (first[1] + second[1]).sigmoid() * (old - candidates)
        hidden = torch.cat([outputs[rows.start], hidden[len(old) :]])
    return torch.cat([outputs[start] for start in sorted(outputs)]), hidden


class _Layer(torch.autograd.Function):
    """The recurrence over the products of the inputs. steps has their rows for each time step."""

    @staticmethod
    def forward(context: Any, steps: list[slice], *tensors: torch.Tensor) -> Any:
        gates, hidden, weights, bias = map(get_array, tensors)
        gates, hidden, weights, width = (
            gates.copy(),
            hidden.copy(),
            weights.T.copy(),
            len(weights.T),
        )
        products = np.empty_like(gates)
        old_hidden, outputs = (np.empty((len(gates), width), np.float32) for _ in range(2))
        for rows in steps:
            states = old_hidden[rows] = hidden[: rows.stop - rows.start]
            multiply_matrices(states, weights, products[rows], bias=bias)
            kernels.activate_gru(width, gates[rows], products[rows], states)
            outputs[rows] = states
        context.steps = steps
        context.save_for_backward(*tensors, *map(torch.from_numpy, (gates, products, old_hidden)))
        return torch.from_numpy(outputs), torch.from_numpy(hidden)

    @staticmethod
    def backward(context: Any, *slopes: torch.Tensor) -> Any:
        *tensors, gates, products, old_hidden = context.saved_tensors
        if torch.is_grad_enabled():
            return differentiate_unrolled(_unroll_layer, context.steps, tensors, slopes)
        gates, products, old_hidden = map(get_array, (gates, products, old_hidden))
        output_slopes, hidden_slopes = get_array(slopes[0]), get_array(slopes[1]).copy()
        weights, width = get_array(tensors[2]), hidden_slopes.shape[1]
        gate_slopes, product_slopes = np.empty_like(gates), np.empty_like(gates)
        for rows in reversed(context.steps):
            state_slopes = hidden_slopes[: rows.stop - rows.start]
            state_slopes += output_slopes[rows]
            buffers = old_hidden[rows], state_slopes, gate_slopes[rows], product_slopes[rows]
            kernels.propagate_gru(width, gates[rows], products[rows], *buffers)
            multiply_matrices(product_slopes[rows], weights, state_slopes, accumulate=True)
        results = gate_slopes, hidden_slopes, multiply_matrices(product_slopes.T, old_hidden)
        return None, *map(torch.from_numpy, results), torch.from_numpy(product_slopes).sum(0)


def _run_layer(
    steps: list[slice], inputs: torch.Tensor, states: list[Any], parameters: list[torch.Tensor]
) -> Any:
    input_weights, weights, *biases = parameters
    input_bias, bias = biases or [inputs.new_zeros(len(weights))] * 2
    return _Layer.apply(
        steps, torch.addmm(input_bias, inputs, input_weights.T), *states, weights, bias
    )


CELL = Cell(torch.ops.aten.gru, gate_count=3, state_count=1, run_layer=_run_layer)
