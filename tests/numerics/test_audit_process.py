import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from gradcode.common.parallel import use_one_thread
from gradcode.data.blobs import open_input_reader
from gradcode.job_file import load_job_config
from gradcode.nodes.audit_process import OffloadingJobResources
from gradcode.schema.job import create_job_spec
from gradcode.tasks.registry import create_task, prepare_inputs
from gradcode.training.shard import JobResources


def test_audit_results_are_the_same_in_a_child_process_and_after_its_death(tmp_path):
    config = load_job_config(None, ["model.parameters=20000", "training.batch_size=64"])
    spec = create_job_spec("job", config, prepare_inputs(config, tmp_path), 16)
    read_blob = open_input_reader(spec.inputs)
    reference = JobResources(spec, create_task(spec, read_blob))
    job = OffloadingJobResources(spec, read_blob)
    weights = job.task.create_weights()
    scales = np.full(job.layout.segment_count, 1e-4, np.float32)
    local_versions, load_batch = [], job.task.load_batch

    def record_load(version, shard):
        local_versions.append(version)
        return load_batch(version, shard)

    job.task.load_batch = record_load

    def check_version(version):
        """Return whether the child computed the shard."""
        arguments = (weights * np.float32(1 + version / 1000), version, version % 4, scales)
        result, expected = job.compute_shard(*arguments), reference.compute_shard(*arguments)
        assert np.array_equal(result.quantized.values, expected.quantized.values)
        assert np.array_equal(result.quantized.energies, expected.quantized.energies)
        assert result.loss == expected.loss
        return version not in local_versions

    def run_audits():
        version = 1
        while not check_version(version):
            if version > 600:
                pytest.fail("the child process has computed no shard")
            version += 1
            time.sleep(0.1)
        assert check_version(version + 1)
        assert job.compute_shard(weights, 1, 0, scales * np.float32(1e-12)).kind == "overflow"
        assert check_version(version + 2)
        process = job.thread_state.child.process
        process.kill()
        assert not check_version(version + 3)
        assert job.thread_state.child is None
        assert process.returncode is not None

    with ThreadPoolExecutor(1, initializer=use_one_thread) as executor:
        executor.submit(run_audits).result()
