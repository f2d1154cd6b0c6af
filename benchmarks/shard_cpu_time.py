"""Print the core-seconds of a forecaster's shard, and a digest of its integers.

The defaults are the 200M-parameter job on 480 workers. The time depends on the fraction of active
hidden units, which falls during training. Set GRADCODE_ISA to select the instruction set.
"""

import argparse
import tempfile
import time
from pathlib import Path

import numpy as np

from gradcode._native import get_instruction_set
from gradcode._native.arrays import allocate_array
from gradcode.common.hashing import compute_digest
from gradcode.common.parallel import set_thread_count
from gradcode.job_file import load_job_config
from gradcode.schema.job import create_job_spec
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_task, prepare_inputs
from gradcode.training.shard import JobResources

INTEGER_DEVIATION = 3.0  # Of a shard's integers under the default scale rule.
VERSION = 41
SHARDS_PER_STEP = 3  # A worker of that job computes 2.75. They share what is derived from weights.


def choose_scales(layout, gradient):
    """Return scales at which the integers of gradient have INTEGER_DEVIATION."""
    parts = np.split(gradient, layout.weight_offsets[1:-1])
    rms = np.sqrt([np.square(part, dtype=np.float64).sum() for part in parts] / layout.lengths)
    return (np.maximum(rms, rms.max() / 32) / INTEGER_DEVIATION).astype(np.float32)


def measure_densities(task, weights):
    """Return the fraction of active hidden units in each block."""
    matrices, batch = task.network.split_weights(weights), task.load_batch(VERSION, 0)
    _, activations = task.network.run_forward(matrices, batch, "float32")
    return [round(float(np.mean(hidden > 0)), 3) for hidden in activations[2::2]]


def measure_steps(job, weights, step_count):
    """Return each step's mean core-seconds and wall seconds of a shard, and a digest of all."""
    gradient, _ = job.compute_gradient(weights, VERSION, 0)
    scales, times = choose_scales(job.layout, gradient), []
    digests = [compute_digest(gradient.data)]
    for index in range((step_count + 1) * SHARDS_PER_STEP):
        if index % SHARDS_PER_STEP == 0:
            weights_cache = {}
        start = np.array([time.process_time(), time.perf_counter()])
        result = job.compute_shard(
            weights, VERSION, index % job.spec.shard_count, scales, weights_cache
        )
        times.append([time.process_time(), time.perf_counter()] - start)
        digests.append(compute_digest(result.quantized.values.data))
        del result  # The next shard reuses its memory.
    means = np.reshape(times, (-1, SHARDS_PER_STEP, 2)).mean(axis=1)
    return *means[1:].T, compute_digest("".join(digests).encode())[:16]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=int, default=200_000_000)
    parser.add_argument("--batch-size", type=int, default=32768)
    parser.add_argument("--workers", type=int, default=480)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--steps", type=int, default=3, help="to time, after one for warm-up")
    parser.add_argument(
        "--weights", type=Path, help="written by shard_time.py --weights; default: untrained"
    )
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    set_thread_count(arguments.threads)
    config = load_job_config(
        None,
        [
            f"model.parameters={arguments.parameters}",
            f"training.batch_size={arguments.batch_size}",
            *arguments.set,
        ],
    )
    with tempfile.TemporaryDirectory() as directory:
        inputs = prepare_inputs(config, Path(directory))
        spec = create_job_spec("shard", config, inputs, arguments.workers)
        job = JobResources(spec, create_task(spec, open_input_reader(spec.inputs)))
        weights = allocate_array(job.layout.parameter_count, np.float32)
        weights[:] = np.load(arguments.weights) if arguments.weights else job.task.create_weights()
        densities = measure_densities(job.task, weights)
        cpu_times, wall_times, digest = measure_steps(job, weights, arguments.steps)
    print(
        f"{get_instruction_set()}, {spec.batch_size // spec.shard_count} samples, "
        f"active units {densities}, digest {digest}: {np.median(cpu_times):.4f} core-seconds "
        f"({cpu_times.min():.4f}-{cpu_times.max():.4f}), {np.median(wall_times):.4f} s"
    )


if __name__ == "__main__":
    main()
