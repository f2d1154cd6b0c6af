import csv
from importlib.util import find_spec
from pathlib import Path

import numpy as np
import pytest
from torch_jobs import load_task, prepare_job, train_job

from gradcode.errors import InputError
from gradcode.job_file import load_job_config
from gradcode.schema.job import create_job_spec
from gradcode.tasks.pytorch.predict import write_torch_forecasts
from gradcode.tasks.registry import prepare_inputs

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"
SERIES_COUNT, DAY_COUNT, HORIZON = 16, 140, 7
FACTORY = """
import torch
from gradcode.torch import mask_loss

class Model(torch.nn.Linear):
    def forward(self, future, static):
        return super().forward(future[:, -7:, 0])

def create_model(history):
    assert history.future_columns == ["promotion"]
    assert history.static_columns == ["region=north", "region=south"]
    windows = history.create_windows(14, ["future_covariates", "static_covariates"])
    return Model(7, 7), mask_loss(torch.nn.L1Loss(reduction="none")), windows
"""
needs_libraries = pytest.mark.skipif(
    not (find_spec("neuralforecast") and find_spec("pytorch_forecasting")),
    reason="needs gradcode[examples]",
)


def write_table(path):
    """Write demand that doubles in a promotion. Return its settings and the horizon's demand."""
    generator, shape = np.random.default_rng(0), (SERIES_COUNT, DAY_COUNT + HORIZON)
    promotions = (generator.random(shape) < 0.3).astype(int)
    demand = generator.uniform(50, 200, (SERIES_COUNT, 1)) * (1 + promotions)
    demand *= generator.normal(1, 0.03, shape)
    lines = ["unique_id,ds,y,promotion,region"]
    for (series, day), value in np.ndenumerate(demand):
        cells = [f"lane-{series:02}", np.datetime64("2024-01-01") + day]
        cells += [value if day < DAY_COUNT else "", promotions[series, day]]
        lines.append(",".join(map(str, [*cells, ["north", "south"][series % 2]])))
    path.write_text("\n".join(lines))
    data = {"path": str(path), "future_columns": ["promotion"], "static_columns": ["region"]}
    return data | {"horizon": HORIZON}, demand[:, DAY_COUNT:].reshape(-1)


def prepare_example(directory, job_file, data, *settings):
    settings = [*settings, *(f"data.{key}={value!r}" for key, value in data.items())]
    config = load_job_config(EXAMPLES_DIRECTORY / job_file, settings)
    return create_job_spec("job", config, prepare_inputs(config, directory), 16)


def test_covariates_are_aligned_with_the_targets(tmp_path):
    (file := tmp_path / "model.py").write_text(FACTORY)
    data = write_table(tmp_path / "table.csv")[0]
    task = load_task(prepare_job(tmp_path, "create_model", file=file, data=data))
    for shard in range(2):
        future, static, targets = task.load_batch(1, shard).values
        assert future.shape == (len(targets), 14 + HORIZON, 1)
        assert static.unique(dim=0).tolist() == [[0, 1], [1, 0]]
        for promotions, values in zip(future[:, 14:, 0], targets, strict=True):
            high, low = (
                values[mask & ~values.isnan()] for mask in (promotions > 0, promotions < 0)
            )
            assert (high[:, None] > low).all()


@pytest.mark.long
@needs_libraries
@pytest.mark.parametrize(
    "job_file",
    [
        "neuralforecast/nhits.toml",
        "neuralforecast/tide.toml",
        "neuralforecast/tft.toml",
        "pytorch_forecasting/job.toml",
    ],
)
def test_library_example_learns_the_promotions(tmp_path, job_file):
    data, expected = write_table(tmp_path / "table.csv")
    settings = ["training.steps=60", "training.batch_size=64", "coding.shards_per_group=2"]
    task, weights = train_job(prepare_example(tmp_path, job_file, data, *settings), tmp_path / "m")
    metrics = task.evaluate(weights)
    assert metrics["validation_wape"] < 0.6 * metrics["seasonal_naive_wape"]
    write_torch_forecasts(str(tmp_path / "m"), data["path"], tmp_path / "forecast.csv")
    rows = csv.DictReader((tmp_path / "forecast.csv").read_text().splitlines())
    actual = np.array([float(row["q50"]) for row in rows])
    # The best forecast that ignores the promotions has an error of 0.23.
    assert np.abs(actual - expected).sum() / expected.sum() < 0.17


@pytest.mark.long
@needs_libraries
@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ("loss=losses.MQLoss(level=[80])", ["q10", "q50", "q90"]),
        ("loss=losses.DistributionLoss('Normal', level=[50])", ["q25", "q50", "q75"]),
        ("futr_exog_list=['price']", r"futr_exog_list has \['price'\]"),
        ("input_size=99", r"create_windows\(99\)"),
    ],
)
def test_neuralforecast_model_declares_its_quantiles_and_columns(tmp_path, options, expected):
    (file := tmp_path / "model.py").write_text(
        "from neuralforecast.losses import pytorch as losses\n"
        "from neuralforecast.models import MLP\n"
        "def create_model(history):\n"
        f"    options = dict(input_size=14, scaler_type='robust') | dict({options})\n"
        "    return MLP(7, hidden_size=8, **options), history.create_windows(21)\n"
    )
    data, training = write_table(tmp_path / "table.csv")[0], {"steps": 1, "batch_size": 64}
    if isinstance(expected, str):
        with pytest.raises(InputError, match=expected):
            prepare_job(tmp_path, "create_model", file=file, data=data)
        return
    spec = prepare_job(tmp_path, "create_model", file=file, data=data, training=training)
    train_job(spec, tmp_path / "m")
    write_torch_forecasts(str(tmp_path / "m"), data["path"], tmp_path / "forecast.csv")
    assert (tmp_path / "forecast.csv").read_text().split(",")[3:6] == expected


def test_past_covariate_ends_with_the_context(tmp_path):
    (file := tmp_path / "model.py").write_text(
        "import torch\n"
        "def create_model(history):\n"
        "    assert (history.future_columns, history.past_columns) == ([], ['promotion'])\n"
        "    model = torch.nn.Sequential(torch.nn.Flatten(), torch.nn.Linear(14, 7))\n"
        "    return model, lambda x, _: x.mean(), history.create_windows(14, ['past_covariates'])\n"
    )
    data = write_table(tmp_path / "table.csv")[0]
    data["past_columns"] = data.pop("future_columns")
    task = load_task(prepare_job(tmp_path, "create_model", file=file, data=data))
    past, targets = task.load_batch(1, 0).values
    assert past.shape == (len(targets), 14, 1) and past.min() < 0 < past.max()
