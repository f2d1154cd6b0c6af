"""Time one forward and backward pass under gradcode's operators and under plain PyTorch.

Each runs on one thread, in a process of its own, because gradcode fixes PyTorch's kernels for the
whole process. The two take turns. The TFT needs: pip install 'gluonts[torch]'.
"""

import argparse
import multiprocessing
import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import cache

import torch
from torch import nn

from gradcode.nodes.runtime import configure_allocator
from gradcode.schema.job_rules import JOB_REVISION

CONTEXT_LENGTH, HORIZON = 56, 14


class TemporalConvolutionNetwork(nn.Module):
    def __init__(self, width, kernel_size):
        super().__init__()
        self.layers = nn.ModuleList(
            nn.Conv1d(width if i else 1, width, kernel_size, 1, (kernel_size - 1) << i, 1 << i)
            for i in range(5)
        )
        self.head = nn.Linear(width, HORIZON)

    def forward(self, past):
        states = past[:, None]
        for layer in self.layers:
            states = states + layer(states)[:, :, :CONTEXT_LENGTH].relu()
        return self.head(states[:, :, -1])


class RecurrentNetwork(nn.Module):
    def __init__(self, layer_type, width):
        super().__init__()
        self.layers = layer_type(1, width, 2, batch_first=True)
        self.head = nn.Linear(width, HORIZON)

    def forward(self, past):
        return self.head(self.layers(past[:, :, None])[0][:, -1])


class FusionTransformer(nn.Module):
    def __init__(self, width):
        from gluonts.torch.model.tft import TemporalFusionTransformerModel

        super().__init__()
        self.model = TemporalFusionTransformerModel(
            CONTEXT_LENGTH, HORIZON, d_hidden=width, d_var=width
        )

    def forward(self, past):
        static, dynamic = past[:, :1], past.new_ones(len(past), CONTEXT_LENGTH + HORIZON, 1)
        categories = torch.zeros_like(static, dtype=torch.int64)
        return self.model(past, torch.ones_like(past), static, categories, dynamic)[0][0]


def create_image_network():
    layers = [nn.Unflatten(1, (1, 7, 8)), nn.Upsample(scale_factor=2), nn.Conv2d(1, 32, 3, 1, 1)]
    layers += [nn.ReLU(), nn.Conv2d(32, 64, 3, 2, 1), nn.ReLU(), nn.Conv2d(64, 64, 3, 1, 1)]
    return nn.Sequential(*layers, nn.Flatten(), nn.Linear(64 * 56, HORIZON))


def create_separable_network():
    layers = [nn.Unflatten(1, (1, CONTEXT_LENGTH)), nn.Conv1d(1, 64, 1)]
    for _ in range(2):
        layers += [nn.Conv1d(64, 64, 7, padding=3, groups=64), nn.Conv1d(64, 64, 1), nn.GELU()]
    return nn.Sequential(*layers, nn.Flatten(), nn.Linear(64 * CONTEXT_LENGTH, HORIZON))


def create_transformer():
    layers = [nn.TransformerEncoderLayer(64, 4, 128, batch_first=True) for _ in range(2)]
    return nn.Sequential(nn.Unflatten(1, (28, 2)), nn.Linear(2, 64), *layers)


MODELS = {
    "tcn": lambda: TemporalConvolutionNetwork(128, 2),
    "tcn-narrow": lambda: TemporalConvolutionNetwork(32, 3),
    "lstm": lambda: RecurrentNetwork(nn.LSTM, 128),
    "lstm-narrow": lambda: RecurrentNetwork(nn.LSTM, 32),
    "gru": lambda: RecurrentNetwork(nn.GRU, 128),
    "tft": lambda: FusionTransformer(64),
    "cnn": create_image_network,
    "separable": create_separable_network,
    "transformer": create_transformer,
}


@cache
def get_model(name):
    return MODELS[name]()


def time_gradient(name, sample_count, revision):
    """Return CPU seconds. A revision of None selects plain PyTorch."""
    configure_allocator()
    context = nullcontext()
    if revision is not None:
        from gradcode.tasks.pytorch.numerics import OperatorPolicy, compute_reproducibly

        context = compute_reproducibly(0, OperatorPolicy(revision, "refuse"))
    torch.set_num_threads(1)
    model, past = get_model(name), torch.randn(sample_count, CONTEXT_LENGTH)
    model.zero_grad()
    start_time = time.process_time()
    with context:
        model(past).square().mean().backward()
    return time.process_time() - start_time


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("models", nargs="*", metavar="MODEL", help=", ".join(MODELS))
    parser.add_argument("--samples", type=int, default=256)
    parser.add_argument("--repeats", type=int, default=9)
    parser.add_argument("--revision", type=int, default=JOB_REVISION)
    options = parser.parse_args()
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(1, context) as plain, ProcessPoolExecutor(1, context) as gradcode:
        for name in options.models or MODELS:
            rounds = [
                [
                    executor.submit(time_gradient, name, options.samples, revision).result()
                    for executor, revision in [(plain, None), (gradcode, options.revision)]
                ]
                for _ in range(options.repeats + 2)
            ]
            expected, actual = (1e3 * statistics.median(x) for x in zip(*rounds[2:], strict=True))
            print(
                f"{name}: PyTorch {expected:.1f} ms, gradcode {actual:.1f} ms, "
                f"ratio {actual / expected:.2f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
