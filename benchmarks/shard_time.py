"""Time JobResources.compute_shard on the forecaster, and fit a fixed and a per-sample cost.

The time of the mixed precision depends on the fraction of active hidden units, which falls during
training, so the weights are trained first. Set GRADCODE_ISA to select the instruction set.
"""

import argparse
import tempfile
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from gradcode._native import get_instruction_set
from gradcode.common.hashing import compute_digest
from gradcode.common.parallel import set_thread_count
from gradcode.job_file import load_job_config
from gradcode.schema.job import create_job_spec
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_task, prepare_inputs
from gradcode.training import chain
from gradcode.training.shard import JobResources


def open_job(spec, sample_count, precision):
    """Return the resources of spec with two shards of sample_count samples."""
    model = replace(spec.config.model, precision=precision)
    training = replace(spec.config.training, batch_size=2 * sample_count)
    spec = replace(spec, config=replace(spec.config, model=model, training=training))
    spec = spec if precision == "float32" else replace(spec, revision=3)
    return JobResources(spec, create_task(spec, open_input_reader(spec.inputs)))


def train_weights(job, step_count):
    checkpoint = chain.create_checkpoint(job.numerics, job.task)
    for _ in range(step_count):
        payload = chain.compute_step(job.numerics, job.task, checkpoint).payload
        checkpoint = chain.advance_checkpoint(job.numerics, checkpoint, payload)
    return checkpoint.state.weights


def measure_shard(job, weights, repeat_count):
    """Return the milliseconds of each run, and a digest of the last result."""
    scales, times = np.full(job.layout.segment_count, 1e-5, np.float32), []
    for version in range(1, repeat_count + 3):
        start = time.perf_counter()
        result = job.compute_shard(weights, version, 0, scales)
        times.append(1000 * (time.perf_counter() - start))
    return times[2:], compute_digest(result.quantized.values.data)[:8]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=int, default=4_000_000)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--samples", type=int, nargs="+", default=[109, 205, 400])
    parser.add_argument("--precisions", nargs="+", default=["float32"])
    parser.add_argument("--steps", type=int, default=40, help="of training before the timing")
    parser.add_argument("--weights", type=Path, help="a .npy file that caches the trained weights")
    parser.add_argument("--repeats", type=int, default=15)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    set_thread_count(arguments.threads)
    settings = [f"model.parameters={arguments.parameters}", "coding.shards=2"]
    config = load_job_config(None, settings + arguments.set)
    with tempfile.TemporaryDirectory() as directory:
        spec = create_job_spec("shard", config, prepare_inputs(config, Path(directory)), 16)
        if arguments.weights and arguments.weights.exists():
            weights = np.load(arguments.weights)
        else:
            weights = train_weights(open_job(spec, 256, "float32"), arguments.steps)
            if arguments.weights:
                np.save(arguments.weights, weights)
        for precision in arguments.precisions:
            medians, cells = [], []
            for count in arguments.samples:
                job = open_job(spec, count, precision)
                times, digest = measure_shard(job, weights, arguments.repeats)
                medians.append(np.median(times))
                cells.append(f"{count}: {medians[-1]:.1f} (min {min(times):.1f}, {digest})")
            if len(medians) > 1:
                slope, intercept = np.polyfit(arguments.samples, medians, 1)
                cells.append(f"fit {intercept:.1f} + {slope:.4f} n")
            print(f"{get_instruction_set()} {precision} ms: {', '.join(cells)}")


if __name__ == "__main__":
    main()
