"""A job on a local cluster with faults, and the digests that it must save."""

import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from gradcode.common.hashing import compute_digest
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.schema.job import JobSpec
from gradcode.schema.records import JobRecord
from gradcode.schema.task import Task
from gradcode.testing.faults import FaultFile
from gradcode.testing.injector import inject_faults
from gradcode.training.chain import advance_checkpoint, compute_step, create_checkpoint
from gradcode.training.numerics import Numerics


@contextmanager
def start_job(cluster: LocalCluster, spec: JobSpec, faults: FaultFile) -> Iterator[None]:
    """Start cluster, submit the job, and inject faults until the block ends."""
    stop = threading.Event()
    with ThreadPoolExecutor(1) as executor, cluster:
        try:
            worker_count = len(cluster.names("worker"))
            cluster.client.submit(JobRecord(spec, spec.config.training.steps, worker_count))
            injection = executor.submit(inject_faults, faults, cluster, stop)
            yield
        finally:
            stop.set()
    injection.result()


def iterate_clean_digests(spec: JobSpec, task: Task) -> Iterator[str]:
    """Yield the model digest of each version from 1, computed in this process without a code."""
    numerics = Numerics(spec)
    checkpoint = create_checkpoint(numerics, task)
    while True:
        payload = compute_step(numerics, task, checkpoint).payload
        checkpoint = advance_checkpoint(numerics, checkpoint, payload)
        yield compute_digest(checkpoint.state.weights.data)
