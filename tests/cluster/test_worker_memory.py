"""A worker's memory after its job has ended."""

import time

import psutil
import pytest
from cluster.cluster_fixtures import SMALL_CODE

pytestmark = pytest.mark.long
PARAMETER_COUNT = 20_000_000


def test_worker_frees_its_buffers_when_the_job_ends(start_job):
    job = start_job(workers=4, settings=SMALL_CODE | {"model.parameters": PARAMETER_COUNT})
    job.wait_for_version(5)
    process = psutil.Process(job.cluster.get_pid("worker-0"))
    # Two float32 weight vectors and at least one int8 shard.
    max_size = process.memory_info().rss - 9 * PARAMETER_COUNT
    job.client.stop()
    deadline = time.monotonic() + 20
    while process.memory_info().rss >= max_size:
        assert time.monotonic() < deadline, f"the RSS stays above max_size = {max_size}"
        time.sleep(0.1)
