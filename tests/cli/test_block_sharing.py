"""Hosted relays read a remote dataset for their site, on real processes."""

import threading
from collections import Counter

import psutil
import pytest
from cli.cli_fixtures import SMALL_JOB, run_command, wait_until
from mock_store import serve_directory

from gradcode import Client
from gradcode.data.disk_cache import SIZE_VARIABLE
from gradcode.job_file import load_job_config
from gradcode.nodes.local_cluster import LocalCluster

pytestmark = pytest.mark.long
WORKER_COUNT = 8  # Each of them signs every shard.
OVERRIDES = [
    "model.parameters=1500000",
    "training.steps=100000",
    "coding.trusted_audits=false",
    f"coding.max_colluders={WORKER_COUNT - 1}",
]


@pytest.fixture
def running_job(tmp_path, monkeypatch):
    monkeypatch.setenv(SIZE_VARIABLE, "0")
    (tmp_path / "job.toml").write_text(SMALL_JOB)
    run_command("generate", tmp_path / "history.parquet", "--series=200000", "--days=60")
    run_command("prepare", tmp_path / "history.parquet", tmp_path / "store" / "dataset")
    with (
        serve_directory(tmp_path / "store", requires_password=True) as store,
        LocalCluster(tmp_path / "cluster", WORKER_COUNT, hosted_relays=True) as cluster,
    ):
        client = Client(cluster.directory, timeout=120)
        overrides = [f"data.path={store.url}/dataset", *OVERRIDES]
        client.submit(load_job_config(tmp_path / "job.toml", overrides), WORKER_COUNT)
        next(client.watch_versions(first=5))
        yield store, cluster, client


def wait_for_versions(client, version_count):
    next(client.watch_versions(first=client.get_ledger().saved_version + version_count))


def test_site_reads_a_blob_once_and_survives_a_paused_and_a_killed_relay(running_job):
    store, cluster, client = running_job
    store.requested_paths.clear()
    wait_for_versions(client, 20)
    request_counts = Counter(store.requested_paths)
    print(f"{request_counts.total()} requests for {len(request_counts)} blobs")
    assert len(request_counts) > 50
    assert sum(count == 1 for count in request_counts.values()) > len(request_counts) / 2

    (paused,), (killed,) = (
        psutil.Process(cluster.get_pid(name)).children() for name in ("worker-0", "worker-1")
    )
    paused.suspend()
    try:
        killed.kill()
        wait_for_versions(client, 5)
    finally:
        paused.resume()
    assert not client.get_status().exclusions


def test_store_that_hangs_behind_the_relays_delays_steps_and_blames_no_node(running_job):
    store, _, client = running_job
    is_answering = threading.Event()
    store.on_request = is_answering.wait
    try:
        wait_until(lambda: "store is unavailable" in client.get_status().activity)
        status = client.get_status()
    finally:
        is_answering.set()
    assert [item for item in status.incidents if item.last_version > status.saved_version] == []
    wait_for_versions(client, 3)
