"""Measure a worker's reads of a ParquetDataset: their share of a step, and the peak memory.

It writes random rows, and then computes --shards shards of each step in a new process.
"""

import argparse
import multiprocessing
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet

from gradcode.job_file import load_job_config
from gradcode.schema.job import create_job_spec
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_local_task, prepare_inputs

WIDTH, GROUPS_PER_FILE = 64, 4


def create_model(path):
    from torch import nn

    from gradcode.torch import ParquetDataset

    layers = [nn.Linear(WIDTH, 512), nn.ReLU(), nn.Linear(512, 512), nn.ReLU(), nn.Linear(512, 1)]
    rows = ParquetDataset(path, transform=lambda batch: (batch["x"], batch["y"][:, None]))
    return nn.Sequential(*layers), nn.MSELoss(), rows


def write_files(directory, gigabytes, group_size):
    row_count = GROUPS_PER_FILE * group_size
    for index in range(round(gigabytes * 1e9 / (row_count * 4 * (WIDTH + 1)))):
        values = np.random.default_rng(index).random((row_count, WIDTH), np.float32)
        columns = {"x": pa.FixedSizeListArray.from_arrays(values.ravel(), WIDTH), "y": values[:, 0]}
        path = directory / f"{index:04}.parquet"
        pyarrow.parquet.write_table(pa.table(columns), path, group_size, use_dictionary=False)


def measure_steps(directory, options):
    settings = [f'model.factory="{Path(__file__).absolute()}:create_model"']
    settings += [f'model.arguments.path="{directory}/rows"', "training.batch_size=4096"]
    config = load_job_config(None, [*settings, "coding.shards_per_group=8"])
    spec = create_job_spec("benchmark", config, prepare_inputs(config, directory / "job"), 16)
    task = create_local_task(spec, open_input_reader(spec.inputs))
    weights, process = task.create_weights(), psutil.Process()
    gradient, read_seconds, peak_bytes = np.empty_like(weights), 0.0, 0
    started_at, initial_cpu, initial_main_cpu = (
        time.monotonic(),
        time.process_time(),
        time.thread_time(),
    )
    for version in range(1, options.steps + 1):
        for shard in range(options.shards):
            read_started_at = time.monotonic()
            batch = task.load_batch(version, shard)
            read_seconds += time.monotonic() - read_started_at
            task.compute_gradient(weights, batch, gradient)
            peak_bytes = max(peak_bytes, process.memory_info().rss)
    seconds, cpu_seconds = time.monotonic() - started_at, time.process_time() - initial_cpu
    other_share = 1 - (time.thread_time() - initial_main_cpu) / cpu_seconds
    print(
        f"{seconds / options.steps * 1e3:.1f} ms a step, {read_seconds / seconds:.1%} of it in "
        f"load_batch; prefetching took {other_share:.1%} "
        f"of the CPU time; peak memory {peak_bytes / 1e6:.0f} MB"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gigabytes", type=float, default=1)
    parser.add_argument("--group-size", type=int, default=50_000)
    parser.add_argument("--shards", type=int, default=3)
    parser.add_argument("--steps", type=int, default=400)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as path:
        (rows := Path(path, "rows")).mkdir()
        write_files(rows, options.gigabytes, options.group_size)
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
            executor.submit(measure_steps, Path(path), options).result()


if __name__ == "__main__":
    main()
