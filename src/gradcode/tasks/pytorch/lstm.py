"""One layer of an LSTM as a single autograd node (journal/design/pytorch-layers.md)."""

from typing import Any

import numpy as np
import torch

from gradcode._native import kernels, multiply_matrices
from gradcode.tasks.pytorch.kernels import get_array
from gradcode.tasks.pytorch.recurrent import Cell, differentiate_unrolled


def _unroll_layer(
    steps: list[slice], inputs: torch.Tensor, *tensors: torch.Tensor
) -> tuple[torch.Tensor, ...]:
    """Compute _Layer.forward with PyTorch's operators, which have gradients of every order."""
    hidden, cells, weights, bias = tensors
    outputs = {}
    for rows in steps:
        count = rows.stop - rows.start
        gates = torch.addmm(bias, torch.cat([inputs[rows], hidden[:count]], 1), weights.T)
        input_gate, forget_gate, candidates, output_gate = gates.chunk(4, 1)
        new_cells = forget_gate.sigmoid() * cells[:count] + input_gate.sigmoid() * candidates.tanh()
        outputs[rows.start] = output_gate.sigmoid() * new_cells.tanh()
        hidden = torch.cat([outputs[rows.start], hidden[count:]])
        cells = torch.cat([new_cells, cells[count:]])
    return torch.cat([outputs[start] for start in sorted(outputs)]), hidden, cells


class _Layer(torch.autograd.Function):
    """One direction of one layer. steps has the rows of inputs for each time step, in order."""

    @staticmethod
    def forward(context: Any, steps: list[slice], *tensors: torch.Tensor) -> Any:
        inputs, hidden, cells, weights, bias = map(get_array, tensors)
        (row_count, input_width), width = inputs.shape, hidden.shape[1]
        hidden, cells, weights = hidden.copy(), cells.copy(), weights.T.copy()
        operands = np.empty((row_count, input_width + width + 1), np.float32)  # [input, hidden, 1]
        gates = np.empty((row_count, 4 * width), np.float32)
        old_cells, outputs = (np.empty((row_count, width), np.float32) for _ in range(2))
        for rows in steps:
            count = rows.stop - rows.start
            operands[rows, :input_width], operands[rows, -1] = inputs[rows], 1
            operands[rows, input_width:-1], old_cells[rows] = hidden[:count], cells[:count]
            multiply_matrices(operands[rows, :-1], weights, gates[rows], bias=bias)
            kernels.activate_lstm(width, gates[rows], old_cells[rows], cells[:count], outputs[rows])
            hidden[:count] = outputs[rows]
        context.steps = steps
        context.save_for_backward(*tensors, *map(torch.from_numpy, (operands, gates, old_cells)))
        return tuple(map(torch.from_numpy, (outputs, hidden, cells)))

    @staticmethod
    def backward(context: Any, *slopes: torch.Tensor) -> Any:
        *tensors, operands, gates, old_cells = context.saved_tensors
        if torch.is_grad_enabled():
            return differentiate_unrolled(_unroll_layer, context.steps, tensors, slopes)
        operands, gates, old_cells, weights = map(
            get_array, (operands, gates, old_cells, tensors[3])
        )
        output_slopes = get_array(slopes[0])
        hidden_slopes, cell_slopes = (get_array(x).copy() for x in slopes[1:])
        (sample_count, width), input_width = hidden_slopes.shape, tensors[0].shape[1]
        input_weights, hidden_weights = weights[:, :input_width], weights[:, input_width:]
        needs_input_slopes = context.needs_input_grad[1]
        input_slopes = np.empty((len(gates), input_width), np.float32)
        weight_slopes = np.zeros((operands.shape[1], 4 * width), np.float32)
        gate_slopes = np.empty((sample_count, 4 * width), np.float32)
        for rows in reversed(context.steps):
            count = rows.stop - rows.start
            hidden_slopes[:count] += output_slopes[rows]
            buffers = hidden_slopes[:count], cell_slopes[:count], gate_slopes[:count]
            kernels.propagate_lstm(width, gates[rows], old_cells[rows], *buffers)
            multiply_matrices(gate_slopes[:count], hidden_weights, hidden_slopes[:count])
            multiply_matrices(operands[rows].T, gate_slopes[:count], weight_slopes, accumulate=True)
            if needs_input_slopes:
                multiply_matrices(gate_slopes[:count], input_weights, input_slopes[rows])
        results = hidden_slopes, cell_slopes, weight_slopes[:-1].T, weight_slopes[-1]
        first = torch.from_numpy(input_slopes) if needs_input_slopes else None
        return None, first, *map(torch.from_numpy, results)


def _run_layer(
    steps: list[slice], inputs: torch.Tensor, states: list[Any], parameters: list[torch.Tensor]
) -> Any:
    weights, biases = torch.cat(parameters[:2], 1), parameters[2:]
    bias = biases[0] + biases[1] if biases else inputs.new_zeros(len(weights))
    return _Layer.apply(steps, inputs, *states, weights, bias)


CELL = Cell(torch.ops.aten.lstm, gate_count=4, state_count=2, run_layer=_run_layer)
