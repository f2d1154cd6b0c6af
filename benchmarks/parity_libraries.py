"""Compare the forecasts of the library examples with those of each library's own trainer.

Both train on one synthetic table with a promotion and a region, for the example's steps and batch
size. The error is the WAPE of the median over the days after the table, which neither has seen.
It passes as in parity.py. gradcode runs in one process, and forecasts from its export.
"""

import argparse
import contextlib
import logging
import multiprocessing
import sys
import tempfile
import warnings
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pandas
import torch
from parity import format_values, is_within_tolerance, train_in_process

from gradcode.common.parallel import set_thread_count
from gradcode.job_file import load_job_config
from gradcode.schema.job import create_job_spec
from gradcode.tasks.pytorch.predict import write_torch_forecasts
from gradcode.tasks.registry import prepare_inputs

EXAMPLES_DIRECTORY = Path(__file__).parents[1] / "examples"
JOB_FILES = {
    "nhits": "neuralforecast/nhits.toml",
    "tide": "neuralforecast/tide.toml",
    "tft": "neuralforecast/tft.toml",
    "pytorch_forecasting": "pytorch_forecasting/job.toml",
}
SERIES_COUNT, DAY_COUNT, HORIZON = 96, 210, 7
TRAINER_OPTIONS = {
    "accelerator": "cpu",
    "logger": False,
    "enable_checkpointing": False,
    "enable_progress_bar": False,
    "enable_model_summary": False,
}


def create_table():
    """Return demand with a weekly pattern by region, promotions and noise."""
    generator, length = np.random.default_rng(0), DAY_COUNT + HORIZON
    series, days = np.divmod(np.arange(SERIES_COUNT * length), length)
    promotions = generator.random(len(days)) < 0.15
    means = generator.uniform(20, 200, SERIES_COUNT)[series] * (1 + 0.6 * promotions)
    means *= generator.uniform(0.6, 1.4, (2, 7))[series % 2, days % 7]
    columns = {
        "unique_id": [f"lane-{index:03}" for index in series],
        "ds": np.datetime64("2024-01-01") + days,
        "y": means * generator.normal(1, 0.1, len(days)),
        "promotion": promotions.astype(float),
        "region": np.where(series % 2, "south", "north"),
        "day": days,
    }
    return pandas.DataFrame(columns)


def forecast_with_gradcode(config, directory):
    spec = create_job_spec("parity", config, prepare_inputs(config, directory / "inputs"), 7)
    train_in_process(spec, directory)
    write_torch_forecasts(str(directory / "model"), config.data.path, directory / "forecast.csv")
    return pandas.read_csv(directory / "forecast.csv").sort_values(["unique_id", "ds"])["q50"]


def forecast_with_neuralforecast(config, table):
    from neuralforecast import NeuralForecast, models

    options = config.model.arguments | TRAINER_OPTIONS | {"random_seed": config.seed}
    static = pandas.get_dummies(table.groupby("unique_id")["region"].first(), dtype=float)
    model = getattr(models, options.pop("name"))(
        h=HORIZON,
        futr_exog_list=["promotion"],
        stat_exog_list=list(static),
        windows_batch_size=config.training.batch_size,
        **options,
    )
    forecaster, rows = NeuralForecast([model], "D"), table.drop(columns=["region", "day"])
    forecaster.fit(rows[table["day"] < DAY_COUNT], static.reset_index())
    future = rows[table["day"] >= DAY_COUNT].drop(columns="y")
    return forecaster.predict(futr_df=future).sort_values(["unique_id", "ds"]).iloc[:, -1]


def forecast_with_pytorch_forecasting(config, table):
    import lightning
    import pytorch_forecasting as library

    lightning.seed_everything(config.seed)
    dataset = library.TimeSeriesDataSet(
        table[table["day"] < DAY_COUNT],
        time_idx="day",
        target="y",
        group_ids=["unique_id"],
        max_encoder_length=28,
        max_prediction_length=HORIZON,
        static_categoricals=["region"],
        time_varying_known_reals=["promotion"],
        time_varying_unknown_reals=["y"],
        target_normalizer=library.EncoderNormalizer(),
        add_relative_time_idx=True,
    )
    model = library.TemporalFusionTransformer.from_dataset(
        dataset, hidden_size=16, loss=library.QuantileLoss([0.1, 0.5, 0.9]), learning_rate=0.01
    )
    trainer = lightning.Trainer(max_steps=config.training.steps, **TRAINER_OPTIONS)
    trainer.fit(model, dataset.to_dataloader(batch_size=config.training.batch_size))
    future = library.TimeSeriesDataSet.from_dataset(dataset, table, predict=True)
    return model.predict(future, trainer_kwargs=TRAINER_OPTIONS.copy()).reshape(-1)


def run_seed(name, seed):
    """Return the error of the library's trainer and that of gradcode."""
    set_thread_count(1)
    torch.set_num_threads(1)
    warnings.simplefilter("ignore")
    logging.disable(logging.INFO)
    table = create_table()
    is_known = table["day"] < DAY_COUNT
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        table.assign(y=table["y"][is_known]).drop(columns="day").to_csv("table.csv", index=False)
        settings = [f"seed={seed}", f'data.path="{directory}/table.csv"', f"data.horizon={HORIZON}"]
        settings += ['data.future_columns=["promotion"]', 'data.static_columns=["region"]']
        config = load_job_config(EXAMPLES_DIRECTORY / JOB_FILES[name], settings)
        forecasts = [forecast_with_gradcode(config, Path(directory))]
        if name == "pytorch_forecasting":
            forecasts.insert(0, forecast_with_pytorch_forecasting(config, table))
        else:
            forecasts.insert(0, forecast_with_neuralforecast(config, table))
    targets = table["y"][~is_known].to_numpy()
    return [float(np.abs(np.asarray(item) - targets).sum() / targets.sum()) for item in forecasts]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("examples", nargs="*", help=f"default: all of {', '.join(JOB_FILES)}")
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--processes", type=int, default=3)
    options, failure_count = parser.parse_args(), 0
    print("| Example | The library's WAPE | gradcode's | Parity |\n| --- | --- | --- | --- |")
    with ProcessPoolExecutor(options.processes, multiprocessing.get_context("spawn")) as executor:
        for name in options.examples or JOB_FILES:
            rows = executor.map(run_seed, [name] * len(options.seeds), options.seeds)
            columns = list(zip(*rows, strict=True))
            failure_count += not (has_parity := is_within_tolerance(*columns))
            cells = [f"`{name}`", *map(format_values, columns), "yes" if has_parity else "**no**"]
            print("|", " | ".join(cells), "|", flush=True)
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
