"""GPU and CPU nodes train one job to the CPU's digests."""

import pytest
from cluster.cluster_fixtures import SMALL_CODE, list_workers
from gpu.emulated_driver import install_driver

from gradcode.client.verification import verify_directory
from gradcode.gpu.selection import open_device
from gradcode.storage.run_directory import COORDINATOR_NAMES

pytestmark = pytest.mark.long


def test_mixed_fleet_excludes_a_lying_gpu_worker_and_not_one_that_loses_its_gpu(
    start_job, monkeypatch, request
):
    install_driver(monkeypatch.setattr)
    request.addfinalizer(open_device.cache_clear)
    open_device()  # Builds the emulator, once for all nodes.
    liar, lost, *honest = gpu_workers = list_workers(0, 1, 2, 3, 4)
    job = start_job(
        {"kind": "lie", "step": 3, "workers": [liar], "behavior": "off_by_one"},
        workers=6,
        settings=SMALL_CODE | {"model.parameters": 20_000, "compression.bit_budget": 16},
        devices=dict.fromkeys([*gpu_workers, *COORDINATOR_NAMES], "cuda"),
        preload_modules=["gpu.preload_driver"],
        failure_timeout=None,
    )
    job.wait_for_exclusions([liar])
    (job.cluster.directory / f"{lost}.lost").touch()
    job.wait_for_state(lost, "gone")
    version = job.wait_for_version(0).saved_version + 3
    job.wait_for_version(version)
    (exclusion,) = job.client.get_ledger().exclusions
    job.finish([liar])
    assert "the GPU has failed: cuStreamSynchronize" in job.read_log(lost)
    assert any(f'GPU shard of version {version}"' in job.read_log(name) for name in honest)
    disputed = f'GPU shard of version {exclusion.version}"'
    assert any(disputed in job.read_log(name) for name in COORDINATOR_NAMES)
    versions = exclusion.version, exclusion.version
    report = verify_directory(job.cluster.directory, *versions, None, lambda _: None, "cuda")
    assert (report.violations, report.proven_exclusions) == ([], [liar])
