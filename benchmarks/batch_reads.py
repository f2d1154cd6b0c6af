"""Requests, bytes and latency of `load_batch` from an HTTP store, by job revision.

    python benchmarks/batch_reads.py DATASET [--delay-ms 20] [--versions 60]

`dataset_store.py create` makes DATASET. Each simulated worker starts with empty caches, has no disk
cache, and loads the batches of three shards for every version.
"""

import argparse
import tempfile
import time
from pathlib import Path

import numpy as np
from dataset_store import serve_dataset
from msgspec.structs import replace

from gradcode.job_file import load_job_config
from gradcode.schema.job import JobSpec, choose_code
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_task, prepare_inputs

SHARD_COUNT, BATCH_SIZE, SHARDS_PER_WORKER = 120, 32_768, 3


def measure_worker(spec, shards, version_count):
    """Return [version, shard, quantity]: requests, MB, milliseconds and CPU milliseconds."""
    sizes, read_from_store = [], open_input_reader(spec.inputs)

    def read_blob(digest):
        sizes.append(len(data := read_from_store(digest)))
        return data

    task, results = create_task(spec, read_blob), []
    for version in range(1, version_count + 1):
        for shard in shards:
            sizes.clear()
            start, cpu_start = time.perf_counter(), time.process_time()
            task.load_batch(version, shard)
            durations = time.perf_counter() - start, time.process_time() - cpu_start
            results.append([len(sizes), sum(sizes) / 1e6, *np.multiply(durations, 1000)])
    return np.reshape(results, (version_count, len(shards), -1))


def describe_batches(results):
    requests, megabytes, milliseconds, cpu_milliseconds = results.reshape(-1, 4).T
    return (
        f"{requests.mean():5.2f} requests, {megabytes.mean():5.2f} MB, median "
        f"{np.median(milliseconds):5.1f} ms, p99 {np.percentile(milliseconds, 99):5.1f} ms, "
        f"{cpu_milliseconds.mean():4.1f} CPU ms"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("dataset", type=Path)
    parser.add_argument("--delay-ms", type=float, default=20)
    parser.add_argument("--versions", type=int, default=60)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    server = serve_dataset(arguments.dataset, ("127.0.0.1", 0), arguments.delay_ms / 1000, 1)
    with server as (port, _), tempfile.TemporaryDirectory() as directory:
        settings = [f"data.path=http://127.0.0.1:{port}", f"training.batch_size={BATCH_SIZE}"]
        config = load_job_config(None, [*settings, "model.parameters=200000000"])
        inputs = prepare_inputs(config, Path(directory))
        spec = JobSpec("job", config, inputs, choose_code(config), 1, SHARD_COUNT, 4)
        generator = np.random.default_rng(0)
        for _ in range(arguments.repeats):
            shards = generator.choice(SHARD_COUNT, (arguments.workers, SHARDS_PER_WORKER), False)
            for revision in (3, 4):
                job = replace(spec, revision=revision)
                results = np.array(
                    [measure_worker(job, own, arguments.versions) for own in shards.tolist()]
                )
                print(f"revision {revision}, first batch: {describe_batches(results[:, 0])}")
                print(f"revision {revision}, later:       {describe_batches(results[:, 1:])}")


if __name__ == "__main__":
    main()
