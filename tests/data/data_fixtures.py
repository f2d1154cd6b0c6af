"""Tables, tasks and a training loop for the data and forecaster tests."""

import argparse
import csv
import json
from datetime import date, timedelta

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from gradcode.cli.data_commands import add_commands
from gradcode.ingest.added_files import read_added_files, write_added_files
from gradcode.ingest.prepare import prepare_dataset
from gradcode.schema.config import DataConfig, JobConfig, ModelConfig, TrainingConfig
from gradcode.schema.job import JobSpec, choose_code
from gradcode.schema.job_rules import JOB_REVISION
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_task, prepare_inputs
from gradcode.training.chain import advance_checkpoint, compute_step, create_checkpoint
from gradcode.training.numerics import Numerics

HEADER = ("unique_id", "ds", "y")
FIRST_DATE = date(2024, 1, 1)


def get_date(day):
    return FIRST_DATE + timedelta(day)


def build_rows(ids=("a", "b"), days=range(60)):
    """Return rows whose target identifies the series and the day: 1000 * index + day."""
    return [
        (name, get_date(day), 1000 * index + day) for index, name in enumerate(ids) for day in days
    ]


def write_csv(path, rows, header=HEADER, **dialect):
    with open(path, "w", newline="", encoding="utf-8") as file:
        csv.writer(file, **dialect).writerows([header, *rows])
    return str(path)


def read_csv(path):
    with open(path, newline="", encoding="utf-8") as file:
        return list(csv.DictReader(file))


def convert_to_release_0_4_0(location):
    """Remove what only later releases record about the rows of the dataset at location."""
    pointer = json.loads((path := location / "dataset.json").read_text())
    keys = "night_file_lists", "records_night_tables", "daily_row_count", "closing_times"
    keys += "static_spellings", "day_bounds", "records_day_bounds", "weekly_profile", "omits_plans"
    records = read_added_files(str(location), pointer.get("file_lists", ()))
    fields = {"has_replaced_sums": None, "replacement_number": 0, "replacement_timestamp": None}
    records = [replace(record, **fields) for record in records]
    pointer["file_lists"] = write_added_files(str(location), (), records)
    path.write_text(json.dumps({key: pointer[key] for key in pointer if key not in keys}))


def prepare_table(table, location, **data):
    return prepare_dataset(str(table), str(location), DataConfig(**data)).dataset


def read_series(dataset):
    """Return {id: {time: target}} for every target in dataset."""
    series = {}
    for panel in dataset.map_panels(lambda panel: panel):
        indices = np.arange(panel.starts.min(), panel.ends.max())
        times = dataset.manifest.frequency.format_indices(indices)
        values = dataset.read_values(panel, slice(None), indices[0], indices[-1] + 1)[0]
        for name, row in zip(panel.header.ids, values.tolist(), strict=True):
            series[name] = {t: y for t, y in zip(times, row, strict=True) if not np.isnan(y)}
    return series


def create_spec(
    work_directory,
    table=None,
    *,
    shard_count=4,
    model=None,
    training=None,
    seed=0,
    revision=JOB_REVISION,
    **data,
):
    config = JobConfig(
        seed=seed,
        model=ModelConfig(**{"parameters": 20_000, **(model or {})}),
        training=TrainingConfig(**{"batch_size": 256, **(training or {})}),
        data=DataConfig(path=table and str(table), **data),
    )
    inputs = prepare_inputs(config, work_directory, revision)
    return JobSpec("job", config, inputs, choose_code(config), 1, shard_count, revision)


def open_task(spec):
    return create_task(spec, open_input_reader(spec.inputs))


def train_weights(spec, step_count):
    """Return the weights after step_count quantized steps, as a cluster would save them."""

    task, numerics = open_task(spec), Numerics(spec)
    checkpoint = create_checkpoint(numerics, task)
    for _ in range(step_count):
        result = compute_step(numerics, task, checkpoint)
        assert np.isfinite(result.loss)
        checkpoint = advance_checkpoint(numerics, checkpoint, result.payload)
    return checkpoint.state.weights


def export_model(spec, output_directory, step_count=3):
    weights = train_weights(spec, step_count)
    output_directory.mkdir()
    open_task(spec).export(weights, output_directory)
    return weights


def write_table(path, rows, header=HEADER):
    """Write rows as Parquet or CSV, by the suffix of path."""
    path.parent.mkdir(parents=True, exist_ok=True)
    if path.suffix != ".parquet":
        return write_csv(path, rows, header)
    columns = zip(header, zip(*rows, strict=True), strict=True)
    pq.write_table(pa.table({name: list(values) for name, values in columns}), path, 40)
    return str(path)


def prepare_rows(tmp_path, rows, header=HEADER, **data):
    return prepare_table(write_csv(tmp_path / "table.csv", rows, header), tmp_path / "out", **data)


def forecast_table(tmp_path, table, *options, predicted_table=None, **data):
    """Export a model of table with its initial weights, and return its forecast rows by id."""
    model, output = tmp_path / "model", tmp_path / "forecast.csv"
    task = open_task(create_spec(tmp_path / "run", table, **data))
    task.export(task.create_weights(), model)
    run_command("predict", model, "--data", predicted_table or table, "--output", output, *options)
    forecasts = {}
    for row in read_csv(output):
        forecasts.setdefault(next(iter(row.values())), []).append(row)
    return forecasts


def run_command(*arguments):
    parser = argparse.ArgumentParser()
    add_commands(parser.add_subparsers())
    namespace = parser.parse_args([str(argument) for argument in arguments])
    assert namespace.run(namespace) == 0
