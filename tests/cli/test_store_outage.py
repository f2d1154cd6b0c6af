"""A store that hangs or fails delays a job on real processes, and no node is blamed."""

import threading

import pytest
from cli.cli_fixtures import SMALL_JOB, WORKER_COUNT, run_command, wait_until
from mock_store import serve_directory

from gradcode import Client
from gradcode.data.disk_cache import SIZE_VARIABLE
from gradcode.job_file import load_job_config
from gradcode.nodes.local_cluster import LocalCluster

pytestmark = pytest.mark.long


def test_job_waits_for_the_store_while_it_steps_and_while_nodes_load_it(tmp_path, monkeypatch):
    monkeypatch.setenv(SIZE_VARIABLE, "0")
    (tmp_path / "job.toml").write_text(SMALL_JOB)
    run_command("generate", tmp_path / "history.parquet", "--series=5000", "--days=100")
    run_command("prepare", tmp_path / "history.parquet", tmp_path / "store" / "dataset")
    with (
        serve_directory(tmp_path / "store") as store,
        LocalCluster(tmp_path / "cluster", WORKER_COUNT) as cluster,
    ):
        client, is_answering = Client(cluster.directory, timeout=120), threading.Event()

        def wait_for_outage_status():
            wait_until(lambda: "store is unavailable" in client.get_status().activity)

        def wait_for_versions():
            next(client.watch_versions(first=client.get_ledger().saved_version + 3))

        overrides = [f"data.path={store.url}/dataset", "training.steps=100000"]
        config = load_job_config(tmp_path / "job.toml", [*overrides, "coding.trusted_audits=false"])
        store.on_request = lambda: client.get_ledger().saved_version and is_answering.wait()
        client.submit(config, WORKER_COUNT)
        wait_for_outage_status()
        status = client.get_status()
        blamed = [item for item in status.incidents if item.last_version > status.saved_version]
        is_answering.set()
        assert blamed == []
        wait_for_versions()

        store.outage_status = 503
        for name in cluster.names("worker"):
            cluster.kill(name)
            cluster.wait_for_exit(name)
            cluster.start_node(name)

        def are_all_waiting():
            nodes = client.get_status().nodes
            return all(node.state == "joining" and "503" in node.detail for node in nodes)

        wait_until(are_all_waiting)
        wait_for_outage_status()
        for name in cluster.names("coordinator"):
            cluster.kill(name)
            cluster.wait_for_exit(name)
            cluster.start_node(name)
        wait_until(lambda: "cannot load the job" in client.get_status().activity)
        store.outage_status = None
        wait_for_versions()
        assert all(map(cluster.is_running, cluster.names("worker")))
        assert "incompatible" not in client.get_status().event_counts
