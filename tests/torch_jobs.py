"""Builds PyTorch tasks for tests. As a script, prints the digest of one task's gradient."""

import sys
from pathlib import Path

import msgspec
import numpy as np

from gradcode.common.hashing import compute_digest
from gradcode.common.parallel import set_thread_count
from gradcode.data.blobs import open_input_reader
from gradcode.schema.config import JobConfig
from gradcode.schema.job import JobSpec, create_job_spec
from gradcode.tasks.registry import create_task, list_blobs, prepare_inputs

MODELS_FILE = Path(__file__).parent / "pytorch" / "models.py"


def prepare_job(directory, function, arguments=None, warm_start=None, file=MODELS_FILE, **sections):
    """Return the spec of a job with 2 shards of 33 and 32 samples."""
    model = {"factory": f"{file}:{function}", "arguments": arguments or {}}
    model["warm_start"] = warm_start and str(warm_start)
    document = {"model": model, "training": {"batch_size": 65}, "coding": {"shards_per_group": 2}}
    config = msgspec.convert(document | sections, JobConfig)
    return create_job_spec("job", config, prepare_inputs(config, Path(directory)), 16)


def load_task(spec):
    """Return a task that can read only the blobs that are sent to nodes."""
    read_blob = open_input_reader(spec.inputs)
    job_blobs, dataset_blobs = list_blobs(spec.inputs, read_blob)
    blobs = {digest: read_blob(digest) for digest in job_blobs + dataset_blobs}
    return create_task(spec, blobs.__getitem__)


def compute_gradient(task, weights, version=1, shard=0):
    gradient = np.full_like(weights, np.nan)
    return task.compute_gradient(weights, task.load_batch(version, shard), gradient), gradient


def compute_gradient_digest(spec):
    task = load_task(spec)
    return compute_digest(compute_gradient(task, task.create_weights())[1].data)


if __name__ == "__main__":
    set_thread_count(int(sys.argv[1]))
    print(
        [*map(compute_gradient_digest, msgspec.json.decode(sys.stdin.read(), type=list[JobSpec]))]
    )
