"""Imported by the process that forks the nodes. It notes the features that each node uses.

The other functions are patches that a scenario selects.
"""

import os
import sys
import time
from pathlib import Path

from gradcode.protocol.worker.packed_shards import PackedShard
from gradcode.testing.history.nodes import wrap_function
from gradcode.training.shard import JobResources
from gradcode.transport.connection import Connection

FEATURE_FILE = "features.txt"  # In the run directory, which is each node's working directory.
SHARD_SECONDS = 0.4
# With these values, a model of 300,000 parameters takes the code paths of one of 200M, or of 1B.
LARGE_MODEL_CONSTANTS = {
    "MIN_STREAMED_PARAMETER_COUNT": 0,
    "MIN_LARGE_UPDATE_BYTES": 0,
    "DIRECT_PUSH_COUNT": 0,
    "MAX_UNPACKED_BYTES": 0,
    "MIN_SLICE_COUNT": 3,
    "BLOB_SIZE": 100_000,
    "MIN_BLOB_VALUE_COUNT": 90_000,
}
HUGE_MODEL_CONSTANTS = {"MIN_SHARED_MOMENT_BYTES": 0, "MIN_SINGLE_MOMENT_BYTES": 0}
_noted_features = set()


def note_feature(name):
    if name not in _noted_features:
        _noted_features.add(name)
        with open(FEATURE_FILE, "a") as file:
            file.write(f"{name}\n")


def note_features():
    def note_message(_, message, *arguments, **options):
        note_feature(type(message).__name__)

    wrap_function(Connection, "send", note_message)
    wrap_function(PackedShard, "__init__", lambda *_, **__: note_feature("packed shard"))


def note_gpu_shards():
    from gradcode.gpu.backend import CudaBackend

    wrap_function(CudaBackend, "compute_shard", lambda *_: note_feature("GPU shard"))


def replace_constants(constants):
    import gradcode.nodes.coordinator.node  # noqa: F401

    modules = [module for name, module in sys.modules.items() if name.startswith("gradcode.")]
    for name, value in constants.items():
        owners = [module for module in modules if name in vars(module)]
        assert owners, f"no module of gradcode defines {name}"
        for module in owners:
            setattr(module, name, value)


def select_large_model_paths():
    replace_constants(LARGE_MODEL_CONSTANTS)


def select_huge_model_paths():
    replace_constants(LARGE_MODEL_CONSTANTS | HUGE_MODEL_CONSTANTS)


def get_slowdown_file(directory, pid):
    return Path(directory, f"slowdown-{pid}")


def delay_shards():
    """A shard takes SHARD_SECONDS times the factor in the node's slowdown file."""
    compute_shard = JobResources.compute_shard

    def compute_shard_with_delay(*arguments, **options):
        path = get_slowdown_file("", os.getpid())
        factor = float(path.read_text() or 1) if path.exists() else 1
        deadline = time.monotonic() + factor * SHARD_SECONDS
        result = compute_shard(*arguments, **options)
        time.sleep(max(deadline - time.monotonic(), 0))
        return result

    JobResources.compute_shard = compute_shard_with_delay
