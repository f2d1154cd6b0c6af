"""Model factories for the tests."""

import random

import numpy as np
import torch
from torch import nn
from torch.nn import functional
from torch.utils.data import TensorDataset

from gradcode.torch import mask_loss


def create_regression_data(sample_count):
    inputs = torch.randn(sample_count, 8) + 3
    return TensorDataset(inputs, inputs[:, :2] * inputs[:, 2:4])


def create_mlp(width=32, dropout=0.0, sample_count=300):
    model = nn.Sequential(
        nn.Linear(8, width), nn.BatchNorm1d(width), nn.Dropout(dropout), nn.Linear(width, 2)
    )
    return model, nn.MSELoss(), create_regression_data(sample_count), create_regression_data(300)


class MixedModel(nn.Module):
    """Embedding, convolution, recurrence, attention, and tied, frozen and unused parameters."""

    def __init__(self, dropout):
        super().__init__()
        self.embedding = nn.Embedding(130, 36, sparse=True)
        self.frozen = nn.Parameter(torch.randn(36), requires_grad=False)
        self.unused = nn.Parameter(torch.ones(3))
        self.register_buffer("positions", torch.randn(45, 36), persistent=False)
        self.convolution = nn.Sequential(nn.Conv1d(36, 36, 3, padding=1), nn.BatchNorm1d(36))
        self.lstm = nn.LSTM(36, 36, batch_first=True)
        self.attention = nn.TransformerEncoderLayer(36, 1, 50, dropout, "gelu", batch_first=True)
        self.first = nn.Linear(36, 36)
        self.second = nn.Linear(36, 36, bias=False)
        self.second.weight = self.first.weight
        self.head = nn.Sequential(nn.ELU(inplace=True), nn.Linear(36, 5))

    def forward(self, tokens, noise):
        states = self.embedding(tokens) * self.frozen + self.positions + noise.mul_(0.1)
        states = self.attention(functional.mish(self.convolution(states.mT)).mT)
        states = self.first(self.lstm(states[:, -5:])[0].mean(1))
        return self.head(self.second((functional.softplus(states) + 1).sqrt()))


class AugmentedDataset:
    def __len__(self):
        return 100

    def __getitem__(self, index):
        tokens = np.random.randint(130, size=45)
        return tokens, torch.randn(45, 36), index % 5


def create_mixed_model(dropout=0.1):
    return MixedModel(dropout), nn.CrossEntropyLoss(), AugmentedDataset()


class SeriesModel(nn.Module):
    def __init__(self, history, feature_count):
        super().__init__()
        self.embedding = history.create_embedding(history.horizon)
        self.linear = nn.Linear(feature_count, history.horizon)

    def forward(self, features, series):
        return self.linear(features) + 0.01 * self.embedding(series)


def create_series_model(history):
    windows = history.create_windows(28, inputs=["features", "series"])
    loss = mask_loss(nn.L1Loss(reduction="none"))
    return SeriesModel(history, windows.feature_count), loss, windows


def create_faulty_model(fault):
    model, loss, dataset, _ = create_mlp()

    def raise_on_one_batch_size(outputs, targets):
        if len(targets) == 33:
            raise ArithmeticError("the batch has 33 samples")
        return loss(outputs, targets)

    return {
        "no_tuple": model,
        "no_module": (len, loss, dataset),
        "iterator": (model, loss, iter(dataset)),
        "empty_dataset": (model, loss, []),
        "no_targets": (model, loss, dataset.tensors[0]),
        "float64": (nn.Linear(8, 2).double(), loss, dataset),
        "no_parameters": (nn.ReLU(), loss, dataset),
        "wrong_shape": (nn.Linear(9, 2), loss, dataset),
        "vector_loss": (model, nn.MSELoss(reduction="none"), dataset),
        "nan_loss": (model, lambda *batch: loss(*batch) * torch.nan, dataset),
        "own_generator": (model, lambda *batch: loss(*batch) * random.Random().random(), dataset),
        "raising_loss": (model, lambda *batch: loss(*batch) + {}["missing"], dataset),
        "batch_size": (model, raise_on_one_batch_size, dataset),
    }[fault]


class RootModel(nn.Linear):
    def forward(self, inputs):
        outputs = super().forward(inputs)
        return outputs / torch.sqrt(outputs.square().mean(1, keepdim=True) + inputs[:, :2].square())


class TransformedDataset:
    def __init__(self, function):
        self.function, self.samples = function, create_regression_data(300)

    def __len__(self):
        return len(self.samples)

    def __getitem__(self, index):
        inputs, targets = self.samples[index]
        return self.function(inputs - 3), targets


def create_root_model():
    """Stock PyTorch gives it other bits with another CPU vendor, instruction set or C library."""
    dataset = TransformedDataset(lambda x: functional.gelu(x) + functional.softplus(x))
    return nn.Sequential(nn.Linear(8, 64), RootModel(64, 2)), nn.MSELoss(), dataset


class NumpyDataset:
    """One sample exposes the last bits of NumPy's exp, which depend on the CPU."""

    def __init__(self):
        self.samples = create_regression_data(300)

    def __len__(self):
        return len(self.samples)

    def __getitem__(self, index):
        inputs, targets = self.samples[index]
        if index == 0:
            last_bits = np.exp(np.arange(1000) / 100).view(np.int64) % 16
            inputs = inputs + float(last_bits @ np.arange(1000) % 101) / 100
        return inputs, targets


def create_numpy_model():
    return nn.Linear(8, 2), nn.MSELoss(), NumpyDataset()


def create_model_with_operator(expression, location):
    def apply_expression(x):
        return x + eval(expression, {"random": random, "torch": torch, "x": x})

    model, loss, dataset, _ = create_mlp()
    if location == "factory":
        apply_expression(dataset.tensors[0])
    elif location == "dataset":
        dataset = TransformedDataset(apply_expression)
    else:
        model.register_forward_hook(lambda module, inputs, outputs: apply_expression(outputs))
    return model, loss, dataset


class StatefulModel(nn.Linear):
    def __init__(self, state):
        super().__init__(8, 2)
        self.state = state

    def forward(self, inputs):
        return super().forward(inputs) * self.state["scale"]

    def get_extra_state(self):
        return self.state

    def set_extra_state(self, state):
        self.state = state


def create_stateful_model(scale, has_object=False):
    state = {"scale": scale, 7: [torch.arange(3), None, object() if has_object else "text"]}
    return nn.Sequential(StatefulModel(state)), nn.MSELoss(), create_regression_data(300)
