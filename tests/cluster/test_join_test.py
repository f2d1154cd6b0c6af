"""Honest machines that differ are never excluded, and an operator can lift an exclusion."""

import os
import shlex
import shutil
import subprocess
import sys
import time
from contextlib import contextmanager
from importlib.util import find_spec
from pathlib import Path

import numpy as np
import psutil
import pytest
from cli.cli_fixtures import wait_until
from cluster.cluster_fixtures import SMALL_CODE, list_workers
from msgspec.structs import replace
from torch_jobs import MODELS_FILE, build_rounded_library

import gradcode
from gradcode.cli.main import main
from gradcode.client.verification import verify_directory
from gradcode.errors import InputError

pytestmark = pytest.mark.long
STARTUP_STATES = ("gone", "joining", "hung")  # An emulated import delays the heartbeats.


@contextmanager
def restart_node(job, name, *prefix, is_running=True, **environment):
    """Run the node as a command, with another emulator or environment than the other nodes."""
    if is_running:
        job.cluster.kill(name)
        job.wait_for_state(name, "gone")
    credentials = job.cluster.get_credentials_directory(name)
    role = name.partition("-")[0]
    options = ["--threads=1", "--no-relay"] if role == "worker" else ["--port=0"]
    options.append("--listen-host=127.0.0.1")
    # The node starts a job's process with sys.executable, which must run the emulator too.
    executable = job.cluster.directory / f"{name}-python"
    executable.write_text(f'#!/bin/sh\nexec {shlex.join([*prefix, sys.executable])} "$@"\n')
    executable.chmod(0o755)
    source = f"import runpy, sys; sys.executable = {str(executable)!r}\n"
    source += "runpy.run_module('gradcode', run_name='__main__')"
    command = [executable, "-c", source, role, credentials, *options]
    environment["PYTHONHASHSEED"] = "0"  # Otherwise the node restarts itself, without the emulator.
    with subprocess.Popen(command, env=os.environ | environment) as process:
        try:
            yield process
        finally:
            process.kill()


def get_state(job, name):
    time.sleep(0.5)  # Leaves the CPU to the nodes.
    return next(node.state for node in job.client.get_status().nodes if node.name == name)


def test_node_with_one_changed_constant_is_incompatible(start_job, tmp_path):
    package = shutil.copytree(Path(gradcode.__file__).parent, tmp_path / "other" / "gradcode")
    with (package / "training" / "optimizer.py").open("a") as file:
        file.write("EPSILON = 1e-7\n")
    job = start_job(workers=5, relays=2, settings=SMALL_CODE)
    job.wait_for_version(2)
    with restart_node(job, "worker-0", PYTHONPATH=str(package.parent)) as process:
        assert "its gradcode release is" in job.wait_for_state("worker-0", "incompatible").detail
        assert process.wait() == 1
    with restart_node(job, "relay-0", PYTHONPATH=str(package.parent)) as process:
        assert process.wait() == 1
    job.wait_until(lambda status: any("relay-0: its gradcode" in e.message for e in status.events))
    job.wait_for_more_versions()
    job.finish()


@pytest.mark.timeout(900)
@pytest.mark.skipif(not find_spec("torch"), reason="needs PyTorch")
@pytest.mark.parametrize("difference", ["vendor", "instruction_set_and_c_library"])
def test_pytorch_worker_on_another_machine_computes_and_is_not_excluded(
    start_job, tmp_path, difference
):
    prefix, environment = [], {}
    if difference != "vendor":
        library = str(build_rounded_library(tmp_path))
        environment = {"ONEDNN_MAX_CPU_ISA": "AVX2", "LD_PRELOAD": library}
    elif shutil.which("qemu-x86_64"):
        prefix = ["qemu-x86_64", "-cpu", "Skylake-Client"]
    else:
        pytest.skip("needs qemu-user")
    settings = {"model.factory": f"{MODELS_FILE}:create_root_model", "data.path": None}
    settings |= {"coding.max_stragglers": 0, "coding.max_liars": 1, "training.batch_size": 32}
    job = start_job(workers=3, settings=settings, failure_timeout=None)
    job.wait_for_version(1)
    # A slow worker's tasks are cancelled, so both workers that remain are of the other kind.
    with (
        restart_node(job, "worker-0", *prefix, **environment),
        restart_node(job, "worker-1", *prefix, **environment),
    ):
        # Under the emulator, the import of PyTorch alone takes minutes on a busy machine.
        for name in ("worker-0", "worker-1"):
            wait_until(lambda name=name: get_state(job, name) not in STARTUP_STATES, timeout=400)
            assert get_state(job, name) != "incompatible"
        job.cluster.kill("worker-2")
        first_version = job.wait_for_more_versions().saved_version
        for _ in range(10):
            job.wait_for_more_versions(15)
        records, excluded = job.stop()
    assert excluded == set()
    assert all(record.metrics.event_counts["copies"] for record in records[first_version:])


NUMPY_JOB = {"model.factory": f"{MODELS_FILE}:create_numpy_model", "data.path": None}
NUMPY_JOB |= SMALL_CODE | {"training.batch_size": 32}


@pytest.mark.timeout(900)
@pytest.mark.skipif(not find_spec("torch"), reason="needs PyTorch")
@pytest.mark.parametrize("is_emulated", [False, True])
def test_worker_whose_numpy_differs_after_the_join_test_is_incompatible(start_job, is_emulated):
    features = np.show_config("dicts")["SIMD Extensions"]["found"]
    if not (features := [name for name in features if name.startswith(("AVX512", "X86_V4"))]):
        pytest.skip("needs AVX-512")
    if is_emulated and not shutil.which("qemu-x86_64"):
        pytest.skip("needs qemu-user")
    prefix = ["qemu-x86_64", "-cpu", "Skylake-Client"] if is_emulated else []
    environment = {} if is_emulated else {"NPY_DISABLE_CPU_FEATURES": " ".join(features)}
    # The emulated worker signs only if it finishes before its tasks are cancelled.
    slowdown = {"kind": "slow_compute", "workers": list_workers(1, 2, 3, 4), "factor": 100}
    faults = [slowdown] if is_emulated else []
    job = start_job(*faults, workers=5, settings=NUMPY_JOB, failure_timeout=None)
    job.wait_for_version(1)
    with restart_node(job, "worker-0", *prefix, **environment) as process:
        assert process.wait(600) == 1
    detail = job.wait_for_state("worker-0", "incompatible").detail
    assert "signed a wrong" in detail and "instruction set" in detail
    job.cluster.kill(job.wait_for_more_versions().leader)
    job.wait_for_more_versions()
    with restart_node(job, "worker-0", is_running=False) as process:
        assert process.wait(60) == 1
    assert job.client.get_ledger().exclusions == ()

    job.client.submit(job.client.get_ledger().job)
    job.cluster.start_node("worker-0")
    job.wait_for_state("worker-0", "active")
    assert job.stop()[1] == set()


@pytest.mark.skipif(not find_spec("torch"), reason="needs PyTorch")
def test_liar_of_a_pytorch_job_on_the_same_machine_is_excluded(start_job):
    job = start_job({"kind": "lie", "workers": ["worker-0"]}, workers=5, settings=NUMPY_JOB)
    job.wait_for_exclusions(["worker-0"])
    assert job.stop()[1] == {"worker-0"}


def test_readmitted_worker_rejoins_and_no_warm_start_excludes_it_again(start_job):
    fault = {"kind": "lie", "workers": ["worker-0"]}
    job = start_job(fault, workers=5, relays=1, settings=SMALL_CODE)
    job.wait_for_exclusions(["worker-0"])
    job.cluster.wait_for_exit("worker-0")
    (exclusion,) = job.client.get_ledger().exclusions
    leader = job.wait_for_version(6).leader
    with pytest.raises(InputError, match="worker-1 is not excluded"):
        job.client.readmit("worker-1")
    assert main(["readmit", "worker-0", "worker-0", f"--cluster={job.cluster.directory}"]) == 0
    job.cluster.kill(leader)
    (readmission,) = job.client.get_ledger().readmissions
    assert (readmission.exclusion, readmission.operator) == (exclusion, "operator")
    job.cluster._faults = None  # The restarted worker is honest.

    job.cluster.start_node("worker-0")
    job.wait_for_state("worker-0", "active")
    relay = psutil.Process(job.cluster.get_pid("relay-0"))
    worker = psutil.Process(job.cluster.get_pid("worker-0"))

    def list_relay_connections():
        return {c.raddr for c in relay.net_connections()} & {
            c.laddr for c in worker.net_connections()
        }

    connections = job.wait_until(lambda _: list_relay_connections())
    job.wait_for_more_versions(20)
    assert connections <= list_relay_connections()
    job.client.submit(replace(job.client.get_ledger().job, inherited_exclusions=(exclusion,)))
    job.wait_for_more_versions()
    job.finish()
    report = verify_directory(job.cluster.directory, 1, exclusion.version, None, lambda _: None)
    assert report.proven_exclusions == ["worker-0"]
    assert report.violations == report.unverified_keys == []
