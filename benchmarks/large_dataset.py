"""The time, traffic and memory with which the real job starts on, and reads, a dataset at a URL.

    python benchmarks/large_dataset.py http://127.0.0.1:8000 [--workers 8] [--versions 120]

`virtual_store.py` serves such a dataset. Each simulated worker starts with empty caches, has no
disk cache, and loads the batches of three shards for every version.
"""

import argparse
import resource
import tempfile
import time
from pathlib import Path

import numpy as np
from batch_reads import BATCH_SIZE, SHARDS_PER_WORKER, describe_batches, measure_worker

from gradcode.job_file import load_job_config
from gradcode.jobs.export_archive import add_export_archive
from gradcode.schema.job import create_job_spec
from gradcode.tasks.registry import prepare_inputs


def print_peak_memory():
    print(f"peak memory: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1e3:.0f} MB")


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("url")
    parser.add_argument("--versions", type=int, default=120)
    parser.add_argument("--workers", type=int, default=8)
    arguments = parser.parse_args()
    settings = [f"data.path={arguments.url}", f"training.batch_size={BATCH_SIZE}"]
    config = load_job_config(None, [*settings, "model.parameters=200000000"])
    with tempfile.TemporaryDirectory() as directory:
        times = [time.monotonic()]
        spec = create_job_spec("job", config, prepare_inputs(config, Path(directory)), 480)
        times.append(time.monotonic())
        add_export_archive(spec, Path(directory))
        seconds = np.diff([*times, time.monotonic()])
        print(f"submit: {seconds[0]:.1f} s for the inputs, {seconds[1]:.1f} s for the archive")
        print_peak_memory()
        shape = (arguments.workers, SHARDS_PER_WORKER)
        shards = np.random.default_rng(0).choice(spec.shard_count, shape, False).tolist()
        results = np.array([measure_worker(spec, own, arguments.versions) for own in shards])
    print(f"first batch: {describe_batches(results[:, 0])}")
    print(f"later:       {describe_batches(results[:, 1:])}")
    print_peak_memory()


if __name__ == "__main__":
    main()
