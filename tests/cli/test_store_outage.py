"""A store that hangs or fails delays a job on real processes, and no node is blamed."""

import threading
import time

import psutil
import pytest
from cli.cli_fixtures import WORKER_COUNT, wait_until
from cli.store_fixtures import serve_dataset

from gradcode import Client
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.stores.circuit_breaker import WAIT_SECONDS

pytestmark = pytest.mark.long


def test_job_waits_for_the_store_while_it_steps_and_while_nodes_load_it(tmp_path, monkeypatch):
    with (
        serve_dataset(tmp_path, monkeypatch, 5000, 100) as (store, config),
        LocalCluster(tmp_path / "cluster", WORKER_COUNT) as cluster,
    ):
        client, is_answering = Client(cluster.directory, timeout=120), threading.Event()

        def wait_for_outage_status():
            wait_until(lambda: "store is unavailable" in client.get_status().activity)

        def wait_for_versions():
            next(client.watch_versions(first=client.get_ledger().saved_version + 3))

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


def test_worker_whose_read_hangs_is_not_blamed_while_the_others_continue(tmp_path, monkeypatch):
    overrides = ["coding.max_colluders=3"]
    with (
        serve_dataset(tmp_path, monkeypatch, 100_000, 60, overrides) as (store, config),
        LocalCluster(tmp_path / "cluster", 2 * WORKER_COUNT) as cluster,
    ):
        client = Client(cluster.directory, timeout=120)
        client.submit(config, 2 * WORKER_COUNT)
        next(client.watch_versions(first=10))
        first_request, is_answering, ports = threading.Lock(), threading.Event(), []

        worker_pids = set(map(cluster.get_pid, cluster.names("worker")))

        def hang_first_request(client_port):
            if not first_request.acquire(blocking=False):
                return
            pids = {c.pid for c in psutil.net_connections("tcp") if c.laddr.port == client_port}
            if pids & worker_pids:
                ports.append(client_port)
                is_answering.wait()
            else:  # A coordinator reads the store too.
                first_request.release()

        store.on_client_request = hang_first_request
        wait_until(lambda: ports)
        version = client.get_ledger().saved_version
        [name] = [n for n in cluster.names("worker") if ports[0] in list_ports(cluster.get_pid(n))]
        time.sleep(2 * WAIT_SECONDS)  # Before and after the circuit breaker opens.
        status = client.get_status()
        is_answering.set()
        incidents = [item for item in status.incidents if item.name == name]
        assert [item for item in incidents if item.last_version > version] == []
        assert status.saved_version > version + 3
        assert f"{name} waits for the dataset's store" in [item.message for item in status.events]


def list_ports(pid):
    return [connection.laddr.port for connection in psutil.Process(pid).net_connections("tcp")]
