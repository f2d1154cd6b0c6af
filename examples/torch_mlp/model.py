"""A multilayer perceptron that maps the last 56 time steps of a series to the next ones."""

from torch import nn

from gradcode.torch import mask_loss


def create_model(history, width=512):
    model = nn.Sequential(
        nn.Linear(56, width),
        nn.ReLU(),
        nn.Dropout(0.1),
        nn.Linear(width, width),
        nn.ReLU(),
        nn.Linear(width, history.horizon),
    )
    return model, mask_loss(nn.L1Loss(reduction="none")), history.create_windows(56)
