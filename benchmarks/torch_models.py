"""Compare the CPU time of a job's shard with plain PyTorch's, on one thread and the same batch.

Plain PyTorch runs in a process of its own, with its default kernels. The CPU time of the
submission's preparation and of a node's load includes the imports.
"""

import argparse
import multiprocessing
import statistics
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from gradcode.common.parallel import set_thread_count
from gradcode.job_file import load_job_config
from gradcode.schema.job import create_job_spec
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_local_task, prepare_inputs

SHARD_COUNT, REPEAT_COUNT = 4, 9
# benchmarks/kernels.py would hide the package of that name, which transformers imports.
sys.path[:] = [path for path in sys.path if Path(path) != Path(__file__).parent]


def measure_median(function):
    durations = []
    for _ in range(REPEAT_COUNT):
        started_at = time.process_time()
        function()
        durations.append(time.process_time() - started_at)
    return statistics.median(durations)


def prepare_job(job_file, options, directory):
    set_thread_count(1)
    settings = [f"training.batch_size={SHARD_COUNT * options.samples}", *options.set]
    config = load_job_config(job_file, [*settings, f"coding.shards={SHARD_COUNT}"])
    spec = create_job_spec("benchmark", config, prepare_inputs(config, directory), 16)
    return spec, time.process_time()


def measure_shard(spec):
    set_thread_count(1)
    task = create_local_task(spec, open_input_reader(spec.inputs))
    weights, batch, load_seconds = task.create_weights(), task.load_batch(1, 0), time.process_time()
    gradient = np.empty_like(weights)
    return measure_median(lambda: task.compute_gradient(weights, batch, gradient)), load_seconds


def measure_plain_pytorch(spec):
    import torch

    torch.set_num_threads(1)
    torch.ones(64, 64) @ torch.ones(
        64, 64
    ).exp()  # ATen and MKL keep the kernels of their first call.
    from gradcode.tasks.pytorch.batches import compute_loss

    task = create_local_task(spec, open_input_reader(spec.inputs))
    training, values = task._training, task.load_batch(1, 0).values

    def run_pass():
        training.model.zero_grad()
        compute_loss(training, values)[1].backward()

    return measure_median(run_pass)


def call_in_new_process(function, *arguments):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        return executor.submit(function, *arguments).result()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job_files", nargs="+", type=Path, metavar="JOB.toml")
    parser.add_argument("--samples", type=int, default=128)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    print("| Job | PyTorch | Shard | Ratio | Preparation | Load |\n" + "| --- " * 6 + "|")
    for job_file in options.job_files:
        with tempfile.TemporaryDirectory() as directory:
            spec, preparation = call_in_new_process(prepare_job, job_file, options, Path(directory))
            actual, load = call_in_new_process(measure_shard, spec)
            expected = call_in_new_process(measure_plain_pytorch, spec)
        print(
            f"| {job_file} | {expected * 1e3:.1f} ms | {actual * 1e3:.1f} ms | "
            f"{actual / expected:.2f} | {preparation:.1f} s | {load:.1f} s |",
            flush=True,
        )


if __name__ == "__main__":
    main()
