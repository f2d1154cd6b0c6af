"""Stacked, bidirectional and packed recurrent layers (journal/design/pytorch-layers.md).

Without oneDNN, PyTorch dispatches about 50 operators for each time step and layer.
"""

from collections.abc import Callable, Sequence
from itertools import accumulate
from typing import Any, NamedTuple

import torch

from gradcode.tasks.pytorch.kernels import is_dense_float32


def run_unmodified(operator: Any, *arguments: Any) -> Any:
    """Call ATen's composite kernel. operator.decompose prefers one in Python, with other bits."""
    return operator._op_dk(torch.DispatchKey.CompositeImplicitAutograd, *arguments)


def differentiate_unrolled(
    unroll_layer: Callable[..., Any], steps: list[slice], tensors: Any, slopes: Any
) -> tuple[Any, ...]:
    """Return the result of a layer's backward, for a caller that needs its gradient too."""
    leaves = [x.view_as(x) if x.requires_grad else x.detach().requires_grad_() for x in tensors]
    outputs = unroll_layer(steps, *leaves)
    return None, *torch.autograd.grad(outputs, leaves, slopes, create_graph=True)


class Cell(NamedTuple):
    operator: Any  # Its overloads are input and data.
    gate_count: int
    state_count: int
    # Of the steps, inputs, states and parameters of one direction; returns the outputs and states.
    run_layer: Callable[..., Any]

    def _list_states(self, states: Any) -> list[torch.Tensor]:
        return [states] if self.state_count == 1 else list(states)

    def _is_supported(
        self,
        inputs: torch.Tensor,
        sample_count: int,
        states: Sequence[torch.Tensor],
        parameters: Sequence[torch.Tensor],
        settings: Sequence[Any],
    ) -> bool:
        """Return False for projections, other dtypes, torch.func, and shapes that ATen refuses."""
        has_biases, layer_count, _, _, is_bidirectional = settings
        direction_count = 1 + is_bidirectional
        if torch._C._are_functorch_transforms_active() or len(states) != self.state_count:
            return False
        if not is_dense_float32(inputs, *states, *parameters) or states[0].ndim != 3:
            return False
        width = states[0].shape[2]
        expected = [(layer_count * direction_count, sample_count, width)] * self.state_count
        size = self.gate_count * width
        for input_width in [inputs.shape[-1], *[direction_count * width] * (layer_count - 1)]:
            shapes: list[Any] = [(size, input_width), (size, width), *[(size,)] * 2 * has_biases]
            expected += shapes * direction_count
        return [tensor.shape for tensor in (*states, *parameters)] == expected

    def _run_layers(
        self,
        inputs: torch.Tensor,
        sample_counts: list[int],
        states: Sequence[torch.Tensor],
        parameters: Sequence[torch.Tensor],
        settings: Sequence[Any],
    ) -> tuple[torch.Tensor, ...]:
        """inputs has sample_counts[t] rows for each time step t, as in a PackedSequence."""
        has_biases, layer_count, dropout, is_training, is_bidirectional = settings
        stops = zip(sample_counts, accumulate(sample_counts), strict=True)
        steps = [slice(stop - count, stop) for count, stop in stops]
        # With an axis of samples, RandomDraws can give a shard its part of the dropout mask.
        is_padded = len(set(sample_counts)) == 1
        row_shape = (len(steps), sample_counts[0]) if is_padded else (len(inputs),)
        results: list[Any] = []
        group_size = 4 if has_biases else 2
        for layer in range(layer_count):
            if layer and dropout and is_training:
                mask = torch.dropout(inputs.new_ones(*row_shape, inputs.shape[1]), dropout, True)
                inputs = inputs * mask.view_as(inputs)
            for ordered_steps in [steps, steps[::-1]][: 1 + is_bidirectional]:
                index = len(results)
                group = list(parameters[index * group_size :][:group_size])
                initial_states = [state[index] for state in states]
                results.append(self.run_layer(ordered_steps, inputs, initial_states, group))
            outputs, *final_states = zip(*results, strict=True)
            inputs = torch.cat(outputs[-2:], 1) if is_bidirectional else outputs[-1]
        return inputs, *map(torch.stack, final_states)

    def run_padded(self, inputs: torch.Tensor, state: Any, parameters: Any, *rest: Any) -> Any:
        (*settings, is_batch_first), states = rest, self._list_states(state)
        sequences = inputs.transpose(0, 1) if is_batch_first else inputs
        if inputs.ndim != 3 or not self._is_supported(
            inputs, sequences.shape[1], states, parameters, settings
        ):
            return run_unmodified(self.operator.input, inputs, state, parameters, *rest)
        sample_counts = [sequences.shape[1]] * len(sequences)
        rows, *states = self._run_layers(
            sequences.flatten(0, 1), sample_counts, states, parameters, settings
        )
        outputs = rows.unflatten(0, sequences.shape[:2])
        return outputs.transpose(0, 1) if is_batch_first else outputs, *states

    def run_packed(
        self, inputs: torch.Tensor, counts: Any, state: Any, parameters: Any, *settings: Any
    ) -> Any:
        sample_counts, states = counts.tolist(), self._list_states(state)
        is_valid = inputs.ndim == 2 and 0 < len(inputs) == sum(sample_counts)
        if is_valid and self._is_supported(
            inputs, max(sample_counts), states, parameters, settings
        ):
            return self._run_layers(inputs, sample_counts, states, parameters, settings)
        return run_unmodified(self.operator.data, inputs, counts, state, parameters, *settings)
