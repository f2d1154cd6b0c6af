"""Time the forecaster's batch loading and its gradient in each precision, on one thread.

The precisions alternate in one process, and each time is a median of thread CPU time. Set
GRADCODE_ISA to select the instruction set.
"""

import argparse
import tempfile
import time
from functools import partial
from pathlib import Path

import numpy as np

from gradcode._native import get_instruction_set
from gradcode._native.arrays import allocate_array
from gradcode.common.parallel import set_thread_count
from gradcode.data.blobs import open_input_reader
from gradcode.data.windows import WindowReader
from gradcode.schema.config import JobConfig, ModelConfig
from gradcode.schema.job import create_job_spec
from gradcode.tasks.forecast_features import build_batch
from gradcode.tasks.forecaster import ForecastTask
from gradcode.tasks.registry import prepare_inputs


def measure_milliseconds(function):
    start = time.thread_time()
    function()
    return 1000 * (time.thread_time() - start)


def measure_shard(task, sample_count, repeat_count):
    reader = WindowReader(task.dataset, task.features.context_length, task.features.horizon)

    def load_batch():
        return build_batch(task.features, reader.sample_windows(range(100), sample_count, 0))

    weights, batch = task.create_weights(), load_batch()
    exact, rounded = (allocate_array(len(weights), np.float32) for _ in range(2))
    functions = [load_batch] + [
        partial(task.network.compute_gradient, weights, batch, gradient, sample_count, precision)
        for gradient, precision in [(exact, "float32"), (rounded, "int16")]
    ]
    times = [list(map(measure_milliseconds, functions)) for _ in range(repeat_count)]
    load_ms, float32_ms, int16_ms = np.median(times, axis=0)
    error = np.sqrt(np.sum((rounded - exact) ** 2) / np.sum(exact**2))
    print(
        f"{get_instruction_set()}, {sample_count} samples: load {load_ms:.2f} ms, "
        f"float32 {float32_ms:.1f} ms, int16 {int16_ms:.1f} ms, "
        f"speedup {float32_ms / int16_ms:.2f}, relative error {error:.2%}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=int, default=4_000_000)
    parser.add_argument("--samples", type=int, nargs="+", default=[68, 200, 390, 1024])
    parser.add_argument("--repeats", type=int, default=9)
    arguments = parser.parse_args()
    set_thread_count(1)
    config = JobConfig(model=ModelConfig(parameters=arguments.parameters))
    with tempfile.TemporaryDirectory() as directory:
        inputs = prepare_inputs(config, Path(directory))
        spec = create_job_spec("gradient", config, inputs, 16)
        task = ForecastTask(spec, open_input_reader(inputs))
        for sample_count in arguments.samples:
            measure_shard(task, sample_count, arguments.repeats)


if __name__ == "__main__":
    main()
