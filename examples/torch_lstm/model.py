"""An LSTM that reads one season per step, with an embedding for each series."""

import torch
from torch import nn

from gradcode.torch import mask_loss

SEASON_COUNT = 8


class RecurrentForecaster(nn.Module):
    def __init__(self, history, width):
        super().__init__()
        self.lstm = nn.LSTM(2 * history.season_length, width, 2, batch_first=True, dropout=0.1)
        self.embedding = history.create_embedding(8)
        self.head = nn.Linear(width + 8, history.horizon)

    def forward(self, past, observed, series):
        seasons = torch.stack([past, observed], dim=-1).reshape(len(past), SEASON_COUNT, -1)
        states, _ = self.lstm(seasons)
        return self.head(torch.cat([states[:, -1], 0.1 * self.embedding(series)], dim=-1))


def create_model(history, width=128):
    context_length = SEASON_COUNT * history.season_length
    windows = history.create_windows(context_length, inputs=["past", "observed", "series"])
    return RecurrentForecaster(history, width), mask_loss(nn.L1Loss(reduction="none")), windows
