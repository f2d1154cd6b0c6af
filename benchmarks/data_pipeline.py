"""Wall time and peak memory of generate, prepare, prepare --append and predict by table size.

    python benchmarks/data_pipeline.py [--format csv] [SERIES_COUNT]...

Memory is that of the main process. Each series has 730 days.
The model has the default size and its initial weights.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet

from gradcode.dataset.reader import find_dataset
from gradcode.schema.config import DataConfig, JobConfig
from gradcode.schema.job import create_job_spec
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_task, prepare_inputs

# VmHWM, unlike ru_maxrss, excludes the memory that the parent had when it forked.
COMMAND_SCRIPT = """
import re, sys
from gradcode.cli.main import main
status = main()
print(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1])
sys.exit(status)
"""


def measure_command(label, *arguments):
    start = time.perf_counter()
    output = subprocess.check_output([sys.executable, "-c", COMMAND_SCRIPT, *map(str, arguments)])
    seconds, peak_megabytes = time.perf_counter() - start, int(output.split()[-1]) / 1000
    print(f"  {label:<18}{seconds:7.2f} s {peak_megabytes:6.0f} MB", flush=True)


def measure_pipeline(series_count, suffix, directory):
    table, location = directory / f"history.{suffix}", str(directory / "dataset")
    print(f"{series_count:,} series, {suffix}")
    measure_command("generate", "generate", table, "--series", series_count)
    measure_command("prepare", "prepare", table, location)
    dataset = find_dataset(location)
    ids = dataset.list_series_ids()
    [date] = dataset.manifest.frequency.format_indices(np.array([dataset.manifest.end]))
    new_day = pa.table({"unique_id": ids, "ds": [date] * len(ids), "y": np.ones(len(ids))})
    pyarrow.parquet.write_table(new_day, directory / "day.parquet")
    measure_command("append one day", "prepare", directory / "day.parquet", location, "--append")
    config = JobConfig(data=DataConfig(location))
    inputs = prepare_inputs(config, directory)
    task = create_task(create_job_spec("benchmark", config, inputs, 16), open_input_reader(inputs))
    task.export(task.create_weights(), directory)
    output = directory / "forecast.csv"
    for label, data in (("predict, table", table), ("predict, dataset", location)):
        measure_command(label, "predict", directory, "--data", data, "--output", output)
        with output.open("rb") as file:
            assert sum(1 for _ in file) == 1 + series_count * config.data.horizon


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("series_counts", nargs="*", type=int, default=[1000, 10_000, 100_000])
    parser.add_argument("--format", choices=["parquet", "csv"], default="parquet")
    arguments = parser.parse_args()
    for series_count in arguments.series_counts:
        with tempfile.TemporaryDirectory() as directory:
            measure_pipeline(series_count, arguments.format, Path(directory))


if __name__ == "__main__":
    main()
