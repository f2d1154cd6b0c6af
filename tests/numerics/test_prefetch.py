import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from numerics_fixtures import QuadraticTask, create_spec

from gradcode.schema.job import Region
from gradcode.training.shard import MAX_PREFETCHED_COUNT, JobResources


class RecordingTask(QuadraticTask):
    def __init__(self, spec):
        super().__init__(spec)
        self.loads, self.on_load = [], lambda: None

    def load_batch(self, version, shard):
        self.loads.append((version, shard))
        self.on_load()
        return super().load_batch(version, shard)


@pytest.fixture
def job():
    spec = create_spec([Region("dense", 4096)])
    return JobResources(spec, RecordingTask(spec))


def compute_values(job, version, shard):
    scales = np.full(1, 0.01, np.float32)
    return job.compute_shard(job.task.create_weights(), version, shard, scales).quantized.values


def test_prefetched_batch_is_loaded_once_and_gives_the_same_shard(job):
    job.prefetch_batch(1, 2)
    job.prefetch_batch(1, 2)
    values = compute_values(job, 1, 2)
    assert job.task.loads == [(1, 2)]
    assert np.array_equal(values, compute_values(job, 1, 2))


def test_computation_uses_a_prefetch_in_progress(job):
    started, released = threading.Event(), threading.Event()
    job.task.on_load = lambda: (started.set(), released.wait())
    with ThreadPoolExecutor(2) as executor:
        executor.submit(job.prefetch_batch, 1, 0)
        started.wait()
        computation = executor.submit(compute_values, job, 1, 0)
        released.set()
        computation.result()
    assert job.task.loads == [(1, 0)]


def test_oldest_batch_is_dropped(job):
    for version in range(MAX_PREFETCHED_COUNT + 1):
        job.prefetch_batch(version, 0)
    job.task.loads.clear()
    compute_values(job, 0, 0)
    compute_values(job, 1, 0)
    assert job.task.loads == [(0, 0)]


def test_failed_prefetch_is_loaded_again(job):
    job.task.on_load = lambda: 1 / (len(job.task.loads) - 1)
    job.prefetch_batch(1, 0)
    assert compute_values(job, 1, 0).any()
    assert job.task.loads == [(1, 0), (1, 0)]
