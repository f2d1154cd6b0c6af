"""Small forecaster jobs with a CPU and a GPU backend, and the comparison of their bits."""

from functools import partial

import numpy as np
from msgspec.structs import replace

from gradcode.gpu.selection import create_worker_backend
from gradcode.job_file import load_job_config
from gradcode.schema.job import create_job_spec
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_task, prepare_inputs
from gradcode.training.chain import create_checkpoint
from gradcode.training.shard import JobResources, ShardFailure
from gradcode.verification.summary import summarize_shard

KEY = bytes(range(32))
SAMPLE_COUNT = 19


def create_spec(directory, *settings, parameter_count=130_000, sample_count=SAMPLE_COUNT):
    config = load_job_config(None, [f"model.parameters={parameter_count}", *settings])
    spec = create_job_spec("gpu", config, prepare_inputs(config, directory), 16)
    training = replace(spec.config.training, batch_size=spec.shard_count * sample_count)
    return replace(spec, config=replace(spec.config, training=training))


def create_job(spec, create_backend=None):
    task = create_task(spec, open_input_reader(spec.inputs))
    return JobResources(spec, task, create_backend or partial(create_worker_backend, "cuda"))


def assert_equal_bits(actual, expected):
    assert (actual.dtype, actual.shape) == (expected.dtype, expected.shape)
    dtype = f"u{actual.itemsize}"
    np.testing.assert_array_equal(actual.view(dtype), expected.view(dtype))


class JobPair:
    def __init__(self, spec):
        self.cpu = create_job(spec, partial(create_worker_backend, "cpu"))
        self.gpu, self.layout = create_job(spec), self.cpu.layout
        self.checkpoint = create_checkpoint(self.cpu.numerics, self.cpu.task)
        self.weights = self.checkpoint.state.weights.copy()
        self.matrices = self.cpu.task.network.split_weights(self.weights)
        self.scales = self.cpu.numerics.get_scales(self.checkpoint.state, None).copy()

    def compare_gradients(self, shard=0):
        expected, expected_loss = self.cpu.compute_gradient(self.weights, 1, shard)
        actual, actual_loss = self.gpu.compute_gradient(self.weights, 1, shard)
        assert_equal_bits(actual, expected)
        assert actual_loss == expected_loss
        assert self.gpu.task.get_cancelled_term_rms() == self.cpu.task.get_cancelled_term_rms()

    def compare_shards(self, shard=0):
        """Return the GPU's result."""
        expected, actual = (
            job.compute_shard(self.weights, 1, shard, self.scales) for job in (self.cpu, self.gpu)
        )
        if isinstance(expected, ShardFailure):
            assert actual == expected
        else:
            assert not isinstance(actual, ShardFailure), actual.detail
            assert_equal_bits(actual.quantized.values, expected.quantized.values)
            summaries = [summarize_shard(self.layout, KEY, item) for item in (actual, expected)]
            assert summaries[0] == summaries[1]
        return actual
