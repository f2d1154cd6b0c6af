"""A running cluster whose coordinators have small file systems, which another program fills."""

import errno
import json
import os
import shutil
import subprocess
import time
from contextlib import ExitStack, suppress

import pytest
from cli.cli_fixtures import WORKER_COUNT, wait_until

from gradcode.nodes.local_cluster import LocalCluster
from gradcode.storage.run_directory import COORDINATOR_NAMES, RunDirectory

pytestmark = pytest.mark.long


@pytest.fixture
def cluster(tmp_path):
    run = RunDirectory(tmp_path / "run")
    with run.hold_lock(), ExitStack() as stack:
        for name in COORDINATOR_NAMES:
            (path := run.replicas / name).mkdir(parents=True)
            if subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=700m", "tmpfs", path]
            ).returncode:
                pytest.skip("mounting a file system needs root")
            stack.callback(subprocess.run, ["umount", "--lazy", path], check=True)
        yield stack.enter_context(LocalCluster(run, WORKER_COUNT))


def fill_disk(directory):
    assert os.path.ismount(directory)
    with (directory / "filler").open("ab", buffering=0) as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free - 10**7)
        with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
            while True:
                file.write(bytes(1 << 20))


@pytest.mark.parametrize(
    ("full_count", "reboots", "has_reserve"),
    [(1, False, True), (2, False, True), (3, True, True), (3, True, False)],
)
def test_cluster_with_full_disks_is_stopped_and_cleaned_by_commands(
    cluster, job_file, call_main, full_count, reboots, has_reserve
):
    """A disk that release 0.4.0 has filled has no reserve file."""
    client, directory = cluster.client, cluster.directory
    client.timeout = 120
    submit = ["submit", job_file, f"--cluster={directory}", f"--workers={WORKER_COUNT}"]
    submit.append("--set=training.quality_gate=false")
    call_main(*submit, "--steps=5", "--wait")
    call_main(*submit, "--steps=100000")
    earlier_id, job_id = (job.job_id for job in client.list_jobs())
    next(client.watch_versions(3))
    leader_name = client.get_status().leader
    names = sorted(COORDINATOR_NAMES, key=lambda name: name != leader_name)[:full_count]
    records = client.list_versions()
    for name in COORDINATOR_NAMES if reboots else ():
        cluster.kill(name)
        cluster.wait_for_exit(name)
    for name in names:
        if not has_reserve:
            (cluster.get_data_directory(name) / "etcd" / "reserve").unlink()
        fill_disk(cluster.get_data_directory(name))
    for name in COORDINATOR_NAMES if reboots else ():
        (cluster.get_data_directory(name) / "etcd" / "sentinel").unlink()
        cluster.start_node(name)

    def list_full_names():
        lines = call_main("status", directory).out.splitlines()
        return {line.split(":")[0] for line in lines if line.endswith("free, has a full disk")}

    def wait_for_progress():
        next(client.watch_versions(client.get_ledger().saved_version + 10))

    client.get_status()
    wait_until(lambda: list_full_names() == set(names))
    if full_count == 1:
        wait_for_progress()
    else:
        expected = f"the disk of {' and '.join(sorted(names))} is full"
        wait_until(lambda: expected in client.get_status().activity)
    call_main("jobs", directory, f"--delete={earlier_id}")
    wait_until(lambda: not list(cluster.run.replicas.glob(f"*/snapshots/{earlier_id}/*")))
    if full_count == 2:  # The job continues by itself once a majority has room.
        (cluster.get_data_directory(names[1]) / "filler").unlink()
        wait_for_progress()
        fill_disk(cluster.get_data_directory(names[1]))  # During a step, and before `stop`.
    assert "stopped" in call_main("stop", f"--cluster={directory}").out
    assert client.list_versions(last=len(records)) == records
    assert client.read_weights().size
    call_main("jobs", directory, f"--delete={job_id}")
    wait_until(lambda: not list(cluster.run.replicas.glob("*/snapshots/*/*")))
    for name in names:
        (cluster.get_data_directory(name) / "filler").unlink()
    wait_until(lambda: not list_full_names())
    call_main(*submit, "--steps=5", "--wait")


@pytest.mark.parametrize("full_count", [2, 3])
def test_commands_work_after_a_program_has_kept_filling_the_disks(
    cluster, job_file, call_main, full_count
):
    client, directory = cluster.client, cluster.directory
    client.timeout = 120
    submit = ["submit", job_file, f"--cluster={directory}", f"--workers={WORKER_COUNT}"]
    call_main(
        *submit,
        "--steps=100000",
        "--set=training.quality_gate=false",
        "--set=storage.snapshot_interval=2",
    )
    wait_until(
        lambda: all(list(path.glob("snapshots/*/*")) for path in cluster.run.replicas.iterdir())
    )
    records, job_id = client.list_versions(), client.list_jobs()[0].job_id
    paths = [cluster.get_data_directory(name) / "filler" for name in COORDINATOR_NAMES[:full_count]]
    deadline = time.monotonic() + 12
    while time.monotonic() < deadline:
        for path in paths:
            with suppress(OSError), path.open("ab", buffering=0) as file:
                while True:
                    file.write(bytes(1 << 20))
        time.sleep(0.05)
    assert "stopped" in call_main("stop", f"--cluster={directory}").out
    assert client.list_versions(last=len(records)) == records
    call_main("jobs", directory, f"--delete={job_id}")
    wait_until(lambda: not list(cluster.run.replicas.glob("*/snapshots/*/*")))


def test_version_at_a_stop_on_full_disks_stays_the_best_after_a_resume(
    cluster, job_file, tmp_path, call_main
):
    client, directory = cluster.client, cluster.directory
    client.timeout = 120
    submit = ["submit", job_file, f"--cluster={directory}", f"--workers={WORKER_COUNT}"]
    submit += ["--steps=100000", "--set=training.validation_interval=50000"]
    submit.append("--set=storage.keep_versions=4")
    call_main(*submit)
    next(client.watch_versions(3))
    full_directories = [cluster.get_data_directory(name) for name in COORDINATOR_NAMES[:2]]
    for path in full_directories:
        fill_disk(path)
    wait_until(lambda: "is full" in client.get_status().activity)
    client.stop()
    ledger = client.wait_for_verdict(timeout=60)
    assert ledger.job.quality_gate and ledger.validation.version == ledger.saved_version
    export = ["export", directory, "--best", "--json", f"--output-dir={tmp_path / 'best'}"]
    exported = json.loads(call_main(*export).out)
    assert exported["model_digest"] == ledger.head.model_digest
    for path in full_directories:
        (path / "filler").unlink()
    wait_until(lambda: all(c.free_bytes > 520e6 for c in client.get_status().coordinators))
    call_main(*submit, "--resume")
    wait_until(lambda: client.list_jobs()[0].first_exportable_version > ledger.saved_version)
    assert json.loads(call_main(*export).out) == exported
    assert client.list_validations() == [ledger.validation]
