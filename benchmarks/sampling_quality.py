"""Validation WAPE of the forecaster under each way of drawing batches, with equal arithmetic.

    python benchmarks/sampling_quality.py [--shards 120] [--steps 200] [--seeds 3]

Adjacent series share a weekly profile, a promotion lift and daily shocks, which is the unfavorable
case for a batch that is drawn from one group.
"""

import argparse
import tempfile
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pyarrow as pa
import pyarrow.parquet
from threadpoolctl import threadpool_limits

from gradcode.dataset import panel_stores, windows
from gradcode.dataset import reader as dataset
from gradcode.ingest.synthetic import generate_history
from gradcode.job_file import load_job_config
from gradcode.schema.job import JobSpec, choose_code
from gradcode.schema.job_rules import JOB_REVISION
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_task, prepare_inputs
from gradcode.training.chain import advance_checkpoint, compute_step, create_checkpoint
from gradcode.training.numerics import Numerics

SERIES_COUNT, DAY_COUNT = 40_000, 730
SCHEMES = {
    "panels": {"MIN_GROUP_DRAW_SERIES": SERIES_COUNT + 1},
    "groups": {"MAX_REUSE_COUNT": 1},
    "groups, default reuse": {"MAX_REUSE_COUNT": windows.MAX_REUSE_COUNT},
    "groups, 60 versions": {"MAX_REUSE_COUNT": 60, "SHARDS_PER_REUSE": 1e-9},
}


def write_clustered_history(path):
    tables = []
    for index, table in enumerate(generate_history(SERIES_COUNT, DAY_COUNT, has_covariates=True)):
        generator, days = np.random.default_rng(index // 4), table["ds"].cast("int32").to_numpy()
        factors = generator.lognormal(0, 0.3, 7)[days % 7]
        factors *= generator.lognormal(0, 0.1, 1000)[days % 1000]
        factors *= 1 + generator.uniform(-0.4, 0.6) * table["promotion"].to_numpy()
        tables.append(table.set_column(2, "y", pa.array((table["y"].to_numpy() * factors).round())))
    pyarrow.parquet.write_table(pa.concat_tables(tables), path)


def measure_error(config, inputs, shard_count):
    spec = JobSpec("job", config, inputs, choose_code(config), 1, shard_count, JOB_REVISION)
    task, numerics = create_task(spec, open_input_reader(inputs)), Numerics(spec)
    checkpoint = create_checkpoint(numerics, task)
    for _ in range(config.training.steps):
        payload = compute_step(numerics, task, checkpoint).payload
        checkpoint = advance_checkpoint(numerics, checkpoint, payload)
    return task.evaluate(checkpoint.state.weights)["validation_wape"]


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--shards", type=int, default=120)
    parser.add_argument("--batch-size", type=int, default=8192)
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--scheme", choices=SCHEMES, action="append")
    arguments = parser.parse_args()
    threadpool_limits(1)
    # One process computes every shard, where a worker computes three.
    panel_stores.BLOCK_CACHE_SIZE = panel_stores.GROUP_CACHE_SERIES_COUNT = 1 << 30
    dataset.PANEL_CACHE_COUNT = windows.PANEL_CACHE_COUNT = windows.GROUP_PANEL_CACHE_COUNT = 1024
    with tempfile.TemporaryDirectory() as directory:
        write_clustered_history(table := Path(directory, "history.parquet"))
        settings = [f"data.path={table}", 'data.future_columns=["promotion"]']
        settings += ["model.parameters=600000", f"training.steps={arguments.steps}"]
        settings += [f"training.batch_size={arguments.batch_size}"]
        configs = [load_job_config(None, [*settings, f"seed={n}"]) for n in range(arguments.seeds)]
        inputs = prepare_inputs(configs[0], Path(directory, "inputs"))
        for name in arguments.scheme or SCHEMES:
            with patch.multiple(windows, **SCHEMES[name]):
                errors = [measure_error(config, inputs, arguments.shards) for config in configs]
            print(f"{name}: {', '.join(f'{error:.4f}' for error in errors)}", flush=True)


if __name__ == "__main__":
    main()
