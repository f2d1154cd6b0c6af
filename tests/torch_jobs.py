"""Builds PyTorch tasks for tests. As a script, prints the digest of one task's gradient."""

import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np

from gradcode.common.hashing import compute_digest, derive_seed
from gradcode.common.parallel import set_thread_count
from gradcode.schema.config import JobConfig
from gradcode.schema.job import JobSpec, create_job_spec
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_local_task, list_blobs, prepare_inputs
from gradcode.training import chain
from gradcode.training.numerics import Numerics

MODELS_FILE = Path(__file__).parent / "pytorch" / "models.py"
# Correctly rounded float32 functions, as glibc has them from release 2.41.
ROUNDED_FUNCTIONS = [
    "erf",
    "expm1",
    "log1p",
    "tanh",
    "sinh",
    "cosh",
    "lgamma",
    "asinh",
    "tan",
    "log10",
]
LIBRARY_SOURCE = "#include <math.h>\n" + "".join(
    f"float {name}f(float x) {{ return {name}(x); }}\n" for name in ROUNDED_FUNCTIONS
)


def build_rounded_library(directory):
    """Return a library that, preloaded, stands in for another release of the C library."""
    library = directory / "rounded.so"
    command = ["cc", "-xc", "-", "-fno-builtin", "-shared", "-fPIC", "-lm", "-o", library]
    subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
    return library


def prepare_job(
    directory, function, arguments=None, warm_start=None, file=MODELS_FILE, files=(), **sections
):
    """Return the spec of a job with 2 shards of 33 and 32 samples."""
    model = {"factory": f"{file}:{function}", "arguments": arguments or {}, "files": files}
    model["warm_start"] = warm_start and str(warm_start)
    model["loss_reduction"] = sections.pop("loss_reduction", None)
    model["ignored_hooks"] = sections.pop("ignored_hooks", ())
    document = {"model": model, "training": {"batch_size": 65}, "coding": {"shards_per_group": 2}}
    config = msgspec.convert(document | sections, JobConfig)
    return create_job_spec("job", config, prepare_inputs(config, Path(directory)), 16)


def load_task(spec):
    """Return a task that can read only the blobs that are sent to nodes."""
    read_blob = open_input_reader(spec.inputs)
    job_blobs, dataset_blobs = list_blobs(spec.inputs, read_blob)
    blobs = {digest: read_blob(digest) for digest in job_blobs + dataset_blobs}
    return create_local_task(spec, blobs.__getitem__)


def compute_gradient(task, weights, version=1, shard=0):
    gradient = np.full_like(weights, np.nan)
    return task.compute_gradient(weights, task.load_batch(version, shard), gradient), gradient


def compute_batch_gradient(spec, task, weights=None, version=1):
    """Return the unquantized loss and gradient of a step. Only its parameters' part is valid."""
    weights = task.create_weights() if weights is None else weights
    loss, total, divisor, min_divisor = 0, np.zeros(len(weights)), 0, -np.inf
    for shard in range(spec.shard_count):
        shard_loss, gradient = compute_gradient(task, weights, version, shard)
        metadata = task.get_gradient_metadata()
        loss, total, divisor = loss + shard_loss, total + gradient, divisor + metadata.divisor
        min_divisor = max(min_divisor, metadata.min_divisor or -np.inf)
    factor = spec.batch_size / (max(divisor, min_divisor) or np.inf)
    return loss * factor, total * factor


def write_history(path, series_names, absent_fraction=0.03):
    """Write a weekly pattern with noise and a few absent days for each series."""
    generator, lines = np.random.default_rng(0), ["unique_id,ds,y"]
    for index, name in enumerate(series_names):
        for day in range(200):
            if generator.random() >= absent_fraction:
                value = (index + 1) * (20 + 3 * (day % 7) + generator.normal(0, 3))
                lines.append(f"{name},{np.datetime64('2024-01-01') + day},{value:.2f}")
    path.write_text("\n".join(lines))
    return {"path": str(path)}


def train_job(spec, output_directory):
    """Run every step in this process, export the model, and return the task and the weights."""
    task, numerics = load_task(spec), Numerics(spec)
    checkpoint = chain.create_checkpoint(numerics, task)
    for _ in range(spec.config.training.steps):
        payload = chain.compute_step(numerics, task, checkpoint).payload
        checkpoint = chain.advance_checkpoint(numerics, checkpoint, payload)
    task.export(checkpoint.state.weights, output_directory)
    return task, checkpoint.state.weights


def draw_indices(spec, version, sample_count):
    """Return the samples of the job's batch, so that a plain PyTorch run shares its noise."""
    indices = []
    for shard in range(spec.shard_count):
        generator = np.random.PCG64(derive_seed("batch", spec.config.seed, version, shard))
        indices += (generator.random_raw(spec.get_sample_count(shard)) % sample_count).tolist()
    return indices


def compute_gradient_digest(spec):
    task = load_task(spec)
    return compute_digest(compute_gradient(task, task.create_weights())[1].data)


if __name__ == "__main__":
    set_thread_count(int(sys.argv[1]))
    print(
        [*map(compute_gradient_digest, msgspec.json.decode(sys.stdin.read(), type=list[JobSpec]))]
    )
