import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from gradcode.errors import StoreUnavailable
from gradcode.job_file import load_job_config
from gradcode.nodes.coordinator.standby import load_job
from gradcode.nodes.probe import compute_probe
from gradcode.schema.job import create_job_spec
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_task, prepare_inputs
from gradcode.training.shard import JobResources

TORCH_JOB_FILE = Path(__file__).parents[2] / "examples" / "torch_mlp" / "job.toml"


def wait_until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


class AuditedJob:
    def __init__(self, config, directory):
        spec = create_job_spec("job", config, prepare_inputs(config, directory), 16)
        read_blob = open_input_reader(spec.inputs)
        self.reference = JobResources(spec, create_task(spec, read_blob))
        job = load_job(spec, read_blob)
        self.resources, self.scales = job.resources, job.probe_scales
        self.weights = job.checkpoint.state.weights
        self.local_versions = []

    def start_pool(self, process_count):
        resources, quantize_parts = self.resources, self.resources.numerics.quantize_parts
        probe = compute_probe(resources, self.weights, self.scales)
        resources.start_pool(process_count, self.scales, probe.digest, probe.checks)

        def record_version(parts, version, *arguments):
            self.local_versions.append(version)
            return quantize_parts(parts, version, *arguments)

        resources.numerics.quantize_parts = record_version
        return resources.pool

    def check_version(self, version):
        """Return whether a child computed the shard."""
        weights = self.weights * np.float32(1 + version / 1000)
        # The factors of rows and columns fit only the probe, so other shards need coarser scales.
        scales = self.scales.copy()
        scales[: self.resources.layout.segment_count] *= np.float32(2048 / (1 + version % 8))
        arguments = (weights, version, version % 4, scales)
        result, expected = (j.compute_shard(*arguments) for j in (self.resources, self.reference))
        assert np.array_equal(result.quantized.values, expected.quantized.values)
        assert np.array_equal(result.quantized.energies, expected.quantized.energies)
        assert result.loss == expected.loss
        return version not in self.local_versions


@pytest.fixture
def job(request, tmp_path):
    job_file = getattr(request, "param", None)
    settings = ["training.batch_size=64", *([] if job_file else ["model.parameters=20000"])]
    settings.append("coding.shards=4")
    audited_job = AuditedJob(load_job_config(job_file, settings), tmp_path)
    yield audited_job
    audited_job.resources.stop_pool()


@pytest.mark.parametrize(
    "job", [None, pytest.param(TORCH_JOB_FILE, marks=pytest.mark.long)], indirect=True
)
def test_audit_results_are_the_same_in_a_child_process_and_after_its_death(job):
    pool = job.start_pool(1)
    wait_until(lambda: pool.idle_children)
    assert job.check_version(1)
    assert job.check_version(2)
    tiny_scales = job.scales * np.float32(1e-12)
    assert job.resources.compute_shard(job.weights, 3, 0, tiny_scales).kind == "overflow"
    assert job.check_version(4)
    process = pool.children[0].process
    process.kill()
    assert not job.check_version(5)
    assert not pool.idle_children
    wait_until(lambda: process.returncode is not None)


@pytest.mark.long
def test_concurrent_audits_of_different_weights_do_not_mix(job):
    pool = job.start_pool(3)
    wait_until(lambda: len(pool.idle_children) == 3)
    with ThreadPoolExecutor(3) as executor:
        assert all(executor.map(job.check_version, range(1, 60)))
    job.resources.stop_pool()
    wait_until(lambda: all(child.process.returncode is not None for child in pool.children))


@pytest.mark.long
def test_child_with_other_bits_than_its_parent_is_never_used(job, caplog):
    compute_gradient = job.resources.task.compute_gradient

    def flip_last_bit(weights, batch, gradient):
        loss = compute_gradient(weights, batch, gradient)
        gradient.view(np.uint32)[0] ^= 1
        return loss

    job.resources.task.compute_gradient = flip_last_bit
    pool = job.start_pool(1)
    wait_until(lambda: pool.children[0].process.returncode is not None)
    assert "unquantized gradient digest" in caplog.text
    assert not job.check_version(1)


@pytest.mark.long
def test_parent_loads_remote_batches_and_keeps_its_child_through_an_outage(job, monkeypatch):
    monkeypatch.setattr("gradcode.nodes.coordinator.audit_pool.has_remote_dataset", lambda _: True)
    loaded_versions, load_batch = [], job.resources.task.load_batch

    def load_remote_batch(version, shard):
        loaded_versions.append(version)
        if version == 3:
            raise StoreUnavailable("the store is down")
        return load_batch(version, shard)

    job.resources.task.load_batch = load_remote_batch
    pool = job.start_pool(1)
    wait_until(lambda: pool.idle_children)
    assert job.check_version(2)
    assert loaded_versions.count(2) == 1
    assert job.resources.compute_shard(job.weights, 3, 0, job.scales).kind == "unavailable"
    assert job.check_version(4)
