"""The column mean of a PyTorch model, whose quantiles show no event of a sparse series."""

import numpy as np
import pytest
from data.data_fixtures import HEADER, get_date, write_csv
from torch_jobs import load_task, prepare_job

from gradcode.tasks.forecast_predict import PredictOptions, compute_forecasts
from gradcode.tasks.registry import load_forecaster

FACTORY = """
import torch
from gradcode.torch import mask_loss

class Model(torch.nn.Linear):
    def forward(self, past, covariates):
        return super().forward(past) - 100  # The median of a sparse series is always 0.

def create_model(history):
    windows = history.create_windows(56, ["past", "future_covariates"])
    return Model(56, 14), mask_loss(torch.nn.L1Loss(reduction="none")), windows
"""


@pytest.mark.parametrize(("factor", "is_in_horizon"), [(0, True), (3, True), (0, False)])
def test_mean_of_a_sparse_series_follows_an_event(tmp_path, factor, is_in_horizon):
    (file := tmp_path / "model.py").write_text(FACTORY)
    flags = 1 * ((np.arange(500) + 20 * (not is_in_horizon)) % 100 >= 86)
    is_shipment = np.random.default_rng(0).random((60, 500)) < 0.3
    targets = 100 * is_shipment * np.where(flags, factor, 1)
    rows = [
        (lane, get_date(day), target if day < 486 else "", flags[day])
        for (lane, day), target in np.ndenumerate(targets)
    ]
    table = write_csv(tmp_path / "table.csv", rows, (*HEADER, "event"))
    data = {"path": table, "future_columns": ["event"]}
    task = load_task(prepare_job(tmp_path, "create_model", file=file, data=data))
    task.export(task.create_weights(), tmp_path / "model")
    model = load_forecaster(str(tmp_path / "model"), True)
    forecasts = compute_forecasts(model, table, PredictOptions()).to_pydict()
    assert not any(forecasts["forecast"])
    expected = 30 * factor if is_in_horizon else 30
    assert np.mean(forecasts["mean"]) == pytest.approx(expected, rel=0.15, abs=3)
