"""A column that was constant in training has no deviation to scale a later change by."""

import numpy as np
import pytest
from msgspec.structs import replace
from torch_jobs import load_task, prepare_job

FACTORY = """
import torch
from gradcode.torch import mask_loss

class Model(torch.nn.Linear):
    def forward(self, future, static):
        return super().forward(future[:, -7:, 0])

def create_model(history):
    windows = history.create_windows(14, ["future_covariates", "static_covariates"])
    return Model(7, 7), mask_loss(torch.nn.L1Loss(reduction="none")), windows
"""


@pytest.mark.parametrize(("revision", "expected"), [(5, 100), (6, 6)])
def test_later_change_of_a_constant_column_is_a_bounded_input(tmp_path, revision, expected):
    lines = ["unique_id,ds,y,price,event,size"]
    for day in range(200):
        event = {50: 3, 60: 1}.get(day, 0)
        lines.append(f"a,{np.datetime64('2024-01-01') + day},{10 + day % 7},2000,{event},500")
    (tmp_path / "table.csv").write_text("\n".join(lines))
    (file := tmp_path / "model.py").write_text(FACTORY)
    data = {"path": str(tmp_path / "table.csv"), "horizon": 7}
    data |= {"future_columns": ["price", "event"], "static_columns": ["size"]}
    spec = replace(prepare_job(tmp_path, "create_model", file=file, data=data), revision=revision)
    dataset = load_task(spec)._training.dataset
    windows = dataset.reader.sample_windows(range(1), 1, 0)
    windows.covariates[0, :, -1] = 1900, 3
    batch = dataset.build_batch(replace(windows, static_values=[["600"]]))
    future, static, _ = dataset.build_tensors(batch)
    assert (future[0, -1, 0], static[0, 0]) == (-expected, expected)
    assert future[0, -1, 1] > 13  # A rare event has been trained on, and keeps its size.


@pytest.fixture
def start_from_export(tmp_path):
    """Return a function that warm-starts on new_prices from a model of old_prices."""

    def load_model(prices, **options):
        lines = ["unique_id,ds,y,price"]
        for day in range(200):
            date = np.datetime64("2024-01-01") + day
            lines.append(f"a,{date},{10 + day % 7},{prices[day % len(prices)]}")
        (tmp_path / "table.csv").write_text("\n".join(lines))
        data = {"path": str(tmp_path / "table.csv"), "horizon": 7, "future_columns": ["price"]}
        return load_task(prepare_job(tmp_path, "create_model", file=file, data=data, **options))

    def load_second_model(old_prices, new_prices):
        first = load_model(old_prices)
        first.export(first.create_weights(), tmp_path / "export")
        return load_model(new_prices, warm_start=tmp_path / "export")

    (file := tmp_path / "model.py").write_text(FACTORY)
    return load_second_model


def test_warm_start_rescales_a_column_that_has_begun_to_vary(start_from_export):
    task = start_from_export([2000], [2000, 1980, 1900])
    assert len(task.load_batch(1, 0).values[0].unique()) == 3
    # The previous model is scored with its own encoding, in which both discounts are equal.
    inputs = []
    task._training.model.register_forward_hook(lambda _, items, __: inputs.append(items[0]))
    task.evaluate_previous_model()
    assert inputs[-1].unique().tolist() == [-6, 0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The column keeps the deviation 1.")
def test_warm_start_rescales_a_column_that_varies_by_small_amounts(start_from_export):
    task = start_from_export([2000], [2000] * 4 + [1999.875])
    assert task.load_batch(1, 0).values[0].min() < -0.9


def test_warm_start_keeps_the_clip_of_a_column_that_has_moved(start_from_export):
    task = start_from_export([2000], [1900, 1899.875])
    assert task.load_batch(1, 0).values[0].unique().tolist() == [-6]


def test_planned_value_after_two_small_values_is_a_bounded_input(start_from_export):
    dataset = start_from_export([0], [0] * 150 + [0.01, 0.02] + [0] * 48)._training.dataset
    windows = dataset.reader.sample_windows(range(1), 1, 0)
    windows.covariates[0, 0, -1] = 2
    assert 2 <= dataset.build_tensors(dataset.build_batch(windows))[0][0, -1, 0] <= 6


@pytest.mark.parametrize(("usual", "rare"), [(0, 1), (10, 9)])
def test_third_value_does_not_rescale_a_trained_column(start_from_export, usual, rare):
    prices = [usual] * 19 + [rare]
    task = start_from_export(prices, [(usual + rare) / 2, *prices[1:]])
    assert task._manifest.features.future_covariates[0].deviation == 1
