"""Time one shard's gradient, on one thread, for job files and for the built-in forecaster."""

import argparse
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np

from gradcode.common.hashing import compute_digest
from gradcode.job_file import load_job_config
from gradcode.schema.job import create_job_spec
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_local_task, prepare_inputs

SHARD_COUNT = 8


def measure_job(job_file, settings, sample_count, directory):
    settings = [
        *settings,
        f"training.batch_size={SHARD_COUNT * sample_count}",
        f"coding.shards={SHARD_COUNT}",
    ]
    config = load_job_config(job_file, settings)
    spec = create_job_spec("benchmark", config, prepare_inputs(config, directory), 16)
    task = create_local_task(spec, open_input_reader(spec.inputs))
    weights = task.create_weights()
    gradient, durations = np.empty_like(weights), []
    for version in range(1, 16):
        batch = task.load_batch(version, 0)
        start_time = time.perf_counter()
        task.compute_gradient(weights, batch, gradient)
        durations.append(time.perf_counter() - start_time)
    print(
        f"{job_file or 'built-in'}: {len(weights):,} parameters, {sample_count} samples, "
        f"{statistics.median(durations) * 1e3:.1f} ms, digest {compute_digest(gradient.data)[:12]}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job_files", nargs="*", type=Path, metavar="JOB.toml")
    parser.add_argument("--samples", type=int, default=256)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        measure_job(None, [], options.samples, Path(directory))
        for job_file in options.job_files:
            measure_job(job_file, options.set, options.samples, Path(directory))


if __name__ == "__main__":
    main()
