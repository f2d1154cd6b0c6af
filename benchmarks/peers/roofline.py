"""The least step time that the redundant computation allows on this machine."""

import multiprocessing
import statistics
import time
from pathlib import Path
from typing import Any

import numpy as np

from .allocator import configure_allocator
from .stragglers import STRAGGLER_FACTOR, count_stragglers
from .workload import Workload

MEASURE_SECONDS = 2.0


def _time_gradient(spec_path: Path, rank: int, worker_count: int, barrier: Any) -> float:
    configure_allocator()
    workload = Workload(spec_path, rank, worker_count)
    weights, batch = workload.task.create_weights(), workload.load_batch(1)
    gradient, durations = np.empty_like(weights), []
    workload.task.compute_gradient(weights, batch, gradient)
    barrier.wait(timeout=300)
    while sum(durations) < MEASURE_SECONDS:
        start_time = time.perf_counter()
        workload.task.compute_gradient(weights, batch, gradient)
        durations.append(time.perf_counter() - start_time)
    return statistics.median(durations)


def measure_gradient_seconds(spec_path: Path, worker_count: int) -> float:
    """Return the time of one worker's part of the batch while all workers compute theirs."""
    context = multiprocessing.get_context("spawn")
    with context.Manager() as manager, context.Pool(worker_count) as pool:
        barrier = manager.Barrier(worker_count)
        calls = [(spec_path, rank, worker_count, barrier) for rank in range(worker_count)]
        return statistics.harmonic_mean(pool.starmap(_time_gradient, calls, chunksize=1))


def compute_roofline_seconds(
    gradient_seconds: float, copy_count: int, worker_count: int, has_slow_compute: bool
) -> float:
    """Return copy_count x the batch's gradient time / the workers' total speed."""
    lost_speed = has_slow_compute * count_stragglers(worker_count) * (1 - 1 / STRAGGLER_FACTOR)
    return copy_count * gradient_seconds * worker_count / (worker_count - lost_speed)
