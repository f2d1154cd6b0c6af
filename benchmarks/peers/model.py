"""The built-in forecaster as an ordinary torch module."""

import torch

from gradcode.schema.task import FloatArray
from gradcode.tasks.forecaster.features import ForecastBatch
from gradcode.tasks.forecaster.network import EMBEDDING_MULTIPLIER, Network


class Forecaster(torch.nn.Module):
    """Returns the mean pinball loss of a batch. Parameters are in the order of the flat weights."""

    def __init__(self, network: Network, weights: FloatArray) -> None:
        super().__init__()
        self.network = network
        self.quantiles = torch.tensor(network.architecture.quantiles)
        matrices = network.split_weights(weights).values()
        self.matrices = torch.nn.ParameterList(torch.tensor(matrix) for matrix in matrices)

    def forward(self, batch: ForecastBatch) -> torch.Tensor:
        network = self.network
        input_matrix, *blocks, output_matrix, embedding = self.matrices
        rows = torch.nn.functional.embedding(torch.from_numpy(batch.series), embedding)
        inputs = torch.cat([torch.from_numpy(batch.features), rows * EMBEDDING_MULTIPLIER], dim=1)
        state = (inputs * network.input_multiplier) @ input_matrix
        for up, down in zip(blocks[::2], blocks[1::2], strict=True):
            hidden = (state @ up).relu_()
            state = torch.add(state, hidden @ down, alpha=network.block_multiplier)
        outputs = (state @ output_matrix) * network.output_multiplier
        outputs = outputs.view(len(outputs), -1, len(self.quantiles))
        errors = outputs - torch.from_numpy(batch.targets)[:, :, None]
        slopes = (errors > 0).float() - self.quantiles
        return (errors * (slopes * torch.from_numpy(batch.has_target)[:, :, None])).mean()
