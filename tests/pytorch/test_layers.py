"""The native convolution, LSTM and GRU against unmodified PyTorch in float64."""

import copy
import random
import subprocess
import sys

import pytest
import torch
from torch import nn
from torch.nn.utils import rnn
from torch.utils._pytree import tree_leaves
from torch.utils.checkpoint import checkpoint

from gradcode.tasks.pytorch import convolution as pytorch_convolution
from gradcode.tasks.pytorch.numerics import OperatorPolicy, compute_reproducibly


def compute_results(module, inputs, run, order):
    """Return the outputs and the gradients, up to order, of a weighted sum of them."""
    inputs = [tensor.detach().requires_grad_() for tensor in inputs]
    results = values = tree_leaves(run(module, *inputs))
    leaves = [*inputs, *(item for item in module.parameters() if item.requires_grad)]
    for remaining in reversed(range(order)):
        loss = sum((x * (torch.arange(x.numel()).view(x.shape) % 5 - 1.5)).sum() for x in values)
        values = torch.autograd.grad(
            loss, leaves, None, True, remaining > 0, materialize_grads=True
        )
        results = [*results, *values]
    return results


def assert_matches_pytorch(module, inputs, run=nn.Module.__call__, order=1):
    with compute_reproducibly(0, OperatorPolicy(action="refuse", allows_c_library=False)):
        actual = compute_results(module, inputs, run, order)
    wide_inputs = [tensor.double() for tensor in inputs]
    expected = compute_results(copy.deepcopy(module).double(), wide_inputs, run, order)
    for values, reference in zip(actual, expected, strict=True):
        tolerance = 1e-5 * max(reference.abs().max().item(), 1)
        torch.testing.assert_close(
            values, reference.float(), rtol=0, atol=tolerance, msg=str(module)
        )


def draw_convolution(seed, is_depthwise=False):
    """Return a layer and its inputs."""
    generator, rank, is_transposed = random.Random(seed), 1 + seed % 3, seed % 4 == 0

    def draw_sizes(low, high):
        return [generator.randint(low, high) for _ in range(rank)]

    group_count, strides = generator.choice([1, 1, 2, 5]), draw_sizes(1, 3)
    channel_counts = [group_count * generator.randint(1, 4) for _ in range(2)]
    if is_depthwise:
        channel_counts, strides = [group_count] * 2, [1] * rank
    options = {"dilation": draw_sizes(1, 3), "groups": group_count, "bias": seed % 5 > 0}
    if is_transposed:
        options["output_padding"] = [generator.randrange(stride) for stride in strides]
    layer_type = getattr(nn, f"Conv{'Transpose' * is_transposed}{rank}d")
    layer = layer_type(*channel_counts, draw_sizes(1, 3), strides, draw_sizes(0, 3), **options)
    layer.weight.requires_grad_(seed % 7 > 0)
    space = [*draw_sizes(7, 9)[1:], generator.choice([7, 30])]
    inputs = torch.randn(generator.choice([1, 3, 19]), *space, channel_counts[0])
    return layer, inputs.movedim(-1, 1) if seed % 2 else inputs.movedim(-1, 1).contiguous()


@pytest.mark.parametrize("chunk_value_count", [1 << 11, pytorch_convolution.CHUNK_VALUE_COUNT])
def test_convolutions_match_pytorch(monkeypatch, chunk_value_count):
    monkeypatch.setattr(pytorch_convolution, "CHUNK_VALUE_COUNT", chunk_value_count)
    torch.manual_seed(0)
    for seed in range(60):
        layer, inputs = draw_convolution(seed)
        assert_matches_pytorch(layer, [inputs], order=1 + (seed > 50))


def test_depthwise_convolutions_match_pytorch_without_unfolding(monkeypatch):
    monkeypatch.delattr(pytorch_convolution, "_Chunk")
    torch.manual_seed(0)
    for seed in range(40):
        layer, inputs = draw_convolution(seed, is_depthwise=True)
        assert_matches_pytorch(layer, [inputs])


def test_depthwise_transposed_convolution_with_output_padding_matches_pytorch():
    torch.manual_seed(0)
    layer = nn.ConvTranspose2d(3, 3, 3, output_padding=1, groups=3, dilation=2)
    inputs = torch.randn(2, 3, 5, 6)
    with compute_reproducibly(0, OperatorPolicy()):
        actual = layer(inputs)
    torch.testing.assert_close(actual, layer.double()(inputs.double()).float())


def test_convolution_with_taps_wholly_in_the_padding_matches_pytorch():
    torch.manual_seed(0)
    assert_matches_pytorch(nn.Conv1d(2, 3, 3, padding=8, dilation=8), [torch.randn(2, 2, 5)])
    assert_matches_pytorch(nn.Conv1d(2, 2, 3, 1, 8, 8, groups=2), [torch.randn(2, 2, 5)])


@pytest.mark.parametrize(
    ("layer", "shape", "message"),
    [
        (nn.Conv1d(2, 3, 3), (1, 4, 9), "to have 2 channels"),
        (nn.Conv1d(2, 3, 3), (1, 2, 2), "Kernel size can't be greater"),
    ],
)
def test_invalid_convolution_raises_the_usual_error(layer, shape, message):
    with compute_reproducibly(0, OperatorPolicy()), pytest.raises(RuntimeError, match=message):
        layer(torch.ones(shape))


def run_with_states(layer, inputs, *states):
    return layer(inputs, states if len(states) == 2 else states[0])


def run_packed(layer, inputs, *states):
    packed = rnn.pack_padded_sequence(inputs, [2, 4, 1, 4], layer.batch_first, enforce_sorted=False)
    outputs, states = run_with_states(layer, packed, *states)
    return rnn.pad_packed_sequence(outputs)[0], states


def run_checkpointed(layer, *inputs):
    return checkpoint(run_with_states, layer, *inputs, use_reentrant=False)


@pytest.mark.parametrize(("layer_type", "state_count"), [(nn.LSTM, 2), (nn.GRU, 1)])
@pytest.mark.parametrize("order", [1, 2])
@pytest.mark.parametrize("run", [run_with_states, run_packed, run_checkpointed])
@pytest.mark.parametrize(
    "options",
    [{}, {"num_layers": 2, "bidirectional": True, "batch_first": True}, {"bias": False}],
    ids=str,
)
def test_recurrent_layer_matches_pytorch(options, run, order, layer_type, state_count):
    torch.manual_seed(0)
    layer = layer_type(3, 19, **options)
    states = torch.randn(state_count, layer.num_layers * (1 + layer.bidirectional), 4, 19)
    assert_matches_pytorch(layer, [3 * torch.randn(4, 4, 3), *states], run, order)


def test_lstm_with_saturated_gates_or_a_projection_matches_pytorch():
    torch.manual_seed(0)
    inputs = torch.randn(3, 6, 1) * torch.logspace(-6, 9, 6)[:, None]
    assert_matches_pytorch(nn.LSTM(1, 8).requires_grad_(False), [inputs])
    assert_matches_pytorch(nn.LSTM(1, 8, proj_size=3), [torch.randn(3, 6, 1)])


def test_lstm_propagates_nan_and_applies_dropout_only_in_training():
    lstm, inputs = nn.LSTM(2, 8, 2, dropout=0.5), torch.ones(3, 2, 2)
    inputs[0, 1, 0] = torch.nan
    with compute_reproducibly(0, OperatorPolicy()):
        outputs = [lstm.train(flag)(inputs)[0] for flag in (True, False, False)]
    assert outputs[0][:, 1].isnan().all()
    assert [torch.equal(output[:, 0], outputs[2][:, 0]) for output in outputs] == [
        False,
        True,
        True,
    ]


@pytest.mark.parametrize(("revision", "expected"), [(3, False), (4, True)])
@pytest.mark.parametrize("layer_type", [nn.LSTM, nn.GRU])
def test_only_a_new_job_fuses_a_recurrent_layer(revision, expected, layer_type):
    with compute_reproducibly(0, OperatorPolicy(revision)):
        outputs = layer_type(2, 8)(torch.ones(3, 2, 2))[0]
    nodes = [outputs.grad_fn, *(node for node, _ in outputs.grad_fn.next_functions)]
    assert any("_Layer" in node.name() for node in nodes) == expected


RECURRENT_SCRIPT = """
from gradcode.tasks.pytorch import numerics
import torch

def list_gradients():
    for revision in (1, 3):
        for layer_type in (torch.nn.LSTM, torch.nn.GRU):
            with numerics.compute_reproducibly(0, numerics.OperatorPolicy(revision)):
                layer, inputs = layer_type(3, 8, 2, dropout=0.5), torch.rand(4, 2, 3)
                packed = torch.nn.utils.rnn.pack_padded_sequence(inputs, [4, 2])
                (layer(inputs)[0].sum() + layer(packed)[0].data.sum()).backward()
            yield [parameter.grad.tolist() for parameter in layer.parameters()]

actual = list(list_gradients())
numerics._library._destroy()  # Earlier releases registered no kernel.
assert actual == list(list_gradients())
"""


def test_recurrent_layer_of_an_earlier_job_has_the_bits_of_the_unmodified_operator():
    subprocess.run([sys.executable, "-c", RECURRENT_SCRIPT], check=True)


def test_product_accepts_a_tensor_at_any_offset_of_a_file():
    expected = torch.arange(12.0).reshape(3, 4)
    data = bytearray(b"\0" + expected.numpy().tobytes())
    mapped = torch.frombuffer(data, dtype=torch.float32, offset=1).reshape(3, 4)
    with compute_reproducibly(0, OperatorPolicy()):
        assert torch.equal(torch.eye(3) @ mapped, expected)
