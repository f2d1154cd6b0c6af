"""Measures the gradient of a PyTorch model, whose cost does not follow from its parameter count."""

import time

import numpy as np
from msgspec.structs import replace

from gradcode.common.parallel import get_thread_count
from gradcode.planning.costs import Costs
from gradcode.schema.job import JobSpec
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_local_task

MAX_SAMPLE_COUNT = 512  # The time of a larger shard is extrapolated.
RUN_COUNT = 3


def measure_gradient_costs(spec: JobSpec, costs: Costs) -> Costs:
    """Return costs with the time that this process takes to load and compute one shard of spec."""
    batch_size = min(spec.batch_size, MAX_SAMPLE_COUNT * spec.shard_count)
    training = replace(spec.config.training, batch_size=batch_size)
    spec = replace(spec, config=replace(spec.config, training=training))
    task = create_local_task(spec, open_input_reader(spec.inputs))
    weights = task.create_weights()
    gradient, durations = np.empty_like(weights), []
    speedup = 1 + (get_thread_count() - 1) * costs.thread_efficiency
    for version in range(1, RUN_COUNT + 1):
        start_time = time.process_time()  # A worker does not wait for its data.
        batch = task.load_batch(version, 0)
        load_seconds, start_time = time.process_time() - start_time, time.perf_counter()
        task.compute_gradient(weights, batch, gradient)
        durations.append(load_seconds + speedup * (time.perf_counter() - start_time))
    ns_per_sample = 1e9 * min(durations) / len(weights) / spec.get_sample_count(0)
    return replace(costs, gradient_ns_per_sample=ns_per_sample, gradient_ns_per_shard=0.0)
