"""Convolutions as products of the native kernel (journal/design/pytorch-layers.md).

A chunk of samples is unfolded into columns that stay in the cache. The order of each sum depends
only on the shapes and on the constants below, so changing one changes the digests of stored jobs.
"""

from collections.abc import Iterator, Sequence
from itertools import product
from math import prod
from typing import Any, NamedTuple

import numpy as np
import torch

from gradcode._native.batches import multiply_batches
from gradcode._native.depthwise import DepthwiseLayer
from gradcode.schema.task import FloatArray
from gradcode.tasks.pytorch.kernels import get_array, is_dense_float32

CHUNK_VALUE_COUNT = 1 << 18  # Of the unfolded columns.
MIN_CHUNK_SAMPLES = 16
# A shorter row of an image is too short to copy efficiently, so the samples become the last axis.
MIN_ROW_LENGTH = 24

aten = torch.ops.aten


def _find_overlap(offset: int, stride: int, input_size: int, output_size: int) -> tuple[slice, ...]:
    """Return the outputs whose input at stride * output + offset exists, and those inputs."""
    start = max(-(offset // stride), 0)
    count = max(min((input_size - 1 - offset) // stride + 1, output_size) - start, 0)
    first_input = start * stride + offset
    return slice(start, start + count), slice(first_input, first_input + count * stride, stride)


class _Convolution(NamedTuple):
    input_shape: Sequence[int]  # [sample, channel, *space]
    output_shape: Sequence[int]
    weight: torch.Tensor
    axes: Sequence[Sequence[int]]  # The stride, padding and dilation of each axis of the space.
    group_count: int

    def get_weight_matrices(self) -> FloatArray:
        rows = len(self.weight) // self.group_count
        return get_array(self.weight).reshape(self.group_count, rows, -1)

    def iterate_chunks(self) -> Iterator[tuple[slice, "_Chunk"]]:
        sample_count, channel_count, *space = self.output_shape
        row_count = max(self.group_count * self.weight[0].numel(), channel_count)
        has_long_rows = self.axes[-1][0] == 1 and (len(space) == 1 or space[-1] >= MIN_ROW_LENGTH)
        size = max(CHUNK_VALUE_COUNT // (row_count * prod(space)), 1)
        has_samples_last = not has_long_rows and 4 * size >= MIN_CHUNK_SAMPLES
        size = max(size, MIN_CHUNK_SAMPLES * has_samples_last)
        for start in range(0, sample_count, size):
            count = min(size, sample_count - start)
            if start == 0 or count < size:
                chunk = _Chunk(self, count, has_samples_last)
            yield slice(start, start + count), chunk

    def compute_outputs(self, inputs: torch.Tensor) -> torch.Tensor:
        result = torch.empty(self.output_shape, dtype=torch.float32)
        source, outputs, weights = get_array(inputs), result.numpy(), self.get_weight_matrices()
        for samples, chunk in self.iterate_chunks():
            multiply_batches(weights, chunk.unfold(source[samples]), chunk.outputs.matrices)
            outputs[samples] = chunk.outputs.array
        return result

    def compute_slopes(
        self, output_slopes: torch.Tensor, inputs: torch.Tensor | None, needs_input_slopes: bool
    ) -> tuple[torch.Tensor | None, torch.Tensor | None]:
        """Return the slopes of the inputs if needed, and of the weights if inputs is given."""
        slopes, weights = get_array(output_slopes), self.get_weight_matrices()
        source = None if inputs is None else get_array(inputs)
        transposed_weights = np.ascontiguousarray(weights.mT)
        weight_slopes = np.zeros(weights.shape, np.float32)
        result = torch.empty(self.input_shape if needs_input_slopes else 0, dtype=torch.float32)
        for samples, chunk in self.iterate_chunks():
            chunk.outputs.array[...] = slopes[samples]
            if source is not None:
                columns = chunk.unfold(source[samples])
                multiply_batches(chunk.outputs.matrices, columns.mT, weight_slopes, accumulate=True)
            if needs_input_slopes:
                multiply_batches(transposed_weights, chunk.outputs.matrices, chunk.slopes.matrices)
                result.numpy()[samples] = chunk.fold_slopes()
        return (
            result if needs_input_slopes else None,
            None if inputs is None else torch.from_numpy(weight_slopes).view(self.weight.shape),
        )


class _DepthwiseConvolution(_Convolution):
    """Each group has one input and one output channel, and each stride is 1."""

    def _create_layer(self) -> DepthwiseLayer:
        _, paddings, dilations = zip(*self.axes, strict=True)
        return DepthwiseLayer(get_array(self.weight), self.input_shape[2:], paddings, dilations)

    def compute_outputs(self, inputs: torch.Tensor) -> torch.Tensor:
        result = torch.empty(self.output_shape, dtype=torch.float32)
        self._create_layer().compute_outputs(get_array(inputs), result.numpy())
        return result

    def compute_slopes(
        self, output_slopes: torch.Tensor, inputs: torch.Tensor | None, needs_input_slopes: bool
    ) -> tuple[torch.Tensor | None, torch.Tensor | None]:
        layer, slopes = self._create_layer(), get_array(output_slopes.contiguous())
        input_slopes = weight_slopes = None
        if needs_input_slopes:
            input_slopes = torch.empty(self.input_shape, dtype=torch.float32)
            layer.compute_input_slopes(slopes, input_slopes.numpy())
        if inputs is not None:
            weight_slopes = torch.from_numpy(layer.compute_weight_slopes(get_array(inputs), slopes))
        return input_slopes, weight_slopes


class _Buffer(NamedTuple):
    array: FloatArray  # [sample, row, *space]
    matrices: FloatArray  # The same memory as [group, row, column].


class _Chunk:
    """The buffers of sample_count samples. A row of the columns is one channel at one tap."""

    def __init__(self, layer: _Convolution, sample_count: int, has_samples_last: bool) -> None:
        def allocate_buffer(row_count: int, *space: int) -> _Buffer:
            shape, axis = [row_count, *space], len(space) + 1 if has_samples_last else 1
            shape.insert(axis, sample_count)
            array = np.zeros(shape, np.float32)
            matrices = array.reshape(layer.group_count, row_count // layer.group_count, -1)
            return _Buffer(np.moveaxis(array, axis, 0), matrices)

        input_space, output_space = layer.input_shape[2:], layer.output_shape[2:]
        taps = list(product(*map(range, layer.weight.shape[2:])))
        self._columns = allocate_buffer(layer.input_shape[1] * len(taps), *output_space)
        self.slopes = allocate_buffer(layer.input_shape[1] * len(taps), *output_space)
        self.outputs = allocate_buffer(*layer.output_shape[1:])
        self._inputs = allocate_buffer(*layer.input_shape[1:]).array
        self._has_samples_last = has_samples_last
        self._overlaps = []  # For each tap: an index of the columns, and one of the inputs.
        for index, tap in enumerate(taps):
            axes = zip(tap, layer.axes, input_space, output_space, strict=True)
            pairs = [_find_overlap(k * d - p, s, *sizes) for k, (s, p, d), *sizes in axes]
            outputs, inputs = zip(*pairs, strict=True)
            rows = slice(index, None, len(taps))
            self._overlaps.append(((slice(None), rows, *outputs), (..., *inputs)))

    def unfold(self, inputs: FloatArray) -> FloatArray:
        """Return the columns as matrices. Those in the padding are never written, and stay zero."""
        if self._has_samples_last:
            self._inputs[...] = inputs
            inputs = self._inputs
        for column_index, input_index in self._overlaps:
            self._columns.array[column_index] = inputs[input_index]
        return self._columns.matrices

    def fold_slopes(self) -> FloatArray:
        self._inputs.fill(0)
        for column_index, input_index in self._overlaps:
            self._inputs[input_index] += self.slopes.array[column_index]
        return self._inputs


def _describe_layer(
    inputs: torch.Tensor, weight: torch.Tensor, *settings: Any
) -> _Convolution | None:
    """Return the convolution, or for a transposed one that of which it is the input gradient.

    Return None for arguments that ATen must handle, if only to raise its usual error.
    """
    *lists, is_transposed, output_padding, group_count = settings
    rank = weight.ndim - 2
    lists = [list(x) * rank if len(x) == 1 else x for x in (*lists, output_padding)]
    if not is_dense_float32(inputs, weight) or {inputs.ndim - 2, *map(len, lists)} != {rank}:
        return None
    strides, paddings, dilations, extras = lists
    if min(*strides, *dilations, group_count) < 1 or min(*paddings, *extras) < 0:
        return None
    channel_counts = [weight.shape[1] * group_count, len(weight)][:: -1 if is_transposed else 1]
    shape = [len(inputs), channel_counts[1]]
    for size, k, s, p, d, extra in zip(inputs.shape[2:], weight.shape[2:], *lists, strict=True):
        span = d * (k - 1) + 1 - 2 * p
        shape.append((size - 1) * s + span + extra if is_transposed else (size - span) // s + 1)
    if inputs.shape[1] != channel_counts[0] or len(weight) % group_count or min(shape) < 1:
        return None
    shapes = (shape, inputs.shape) if is_transposed else (inputs.shape, shape)
    axes = list(zip(strides, paddings, dilations, strict=True))
    is_depthwise = weight.shape[:2] == (group_count, 1) and max(strides) == 1 and not any(extras)
    layer_type = _DepthwiseConvolution if is_depthwise else _Convolution
    return layer_type(shapes[0], shapes[1], weight, axes, group_count)


def run_convolution(inputs: torch.Tensor, weight: torch.Tensor, bias: Any, *settings: Any) -> Any:
    layer, is_transposed = _describe_layer(inputs, weight, *settings), settings[3]
    channel_count = layer and (layer.input_shape if is_transposed else layer.output_shape)[1]
    has_valid_bias = bias is None or (is_dense_float32(bias) and bias.shape == (channel_count,))
    if layer is None or not has_valid_bias:
        return aten.convolution(inputs, weight, bias, *settings)
    outputs: Any = (
        layer.compute_slopes(inputs, None, True)[0]
        if is_transposed
        else layer.compute_outputs(inputs)
    )
    return outputs if bias is None else outputs.add_(bias.view(-1, *[1] * len(layer.axes)))


def run_convolution_backward(
    slopes: torch.Tensor, inputs: torch.Tensor, weight: torch.Tensor, bias_shape: Any, *rest: Any
) -> Any:
    *settings, (needs_input, needs_weight, needs_bias) = rest
    layer, is_transposed = _describe_layer(inputs, weight, *settings), settings[3]
    if layer is None or not is_dense_float32(slopes):
        return aten.convolution_backward(slopes, inputs, weight, bias_shape, *rest)
    if is_transposed:
        input_slopes = layer.compute_outputs(slopes) if needs_input else None
        weight_slopes = layer.compute_slopes(inputs, slopes, False)[1] if needs_weight else None
    else:
        source = inputs if needs_weight else None
        input_slopes, weight_slopes = layer.compute_slopes(slopes, source, needs_input)
    return input_slopes, weight_slopes, slopes.sum(0).flatten(1).sum(1) if needs_bias else None
