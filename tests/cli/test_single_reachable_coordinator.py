"""An operator behind a firewall or a tunnel reaches the API of only one coordinator."""

import re
import shutil
import socket

import pytest

from gradcode import Client
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.pki.credentials import CLUSTER_FILE, read_cluster_config


@pytest.mark.long
def test_operator_is_served_by_each_coordinator_alone(tmp_path):
    with LocalCluster(tmp_path / "run", 0) as cluster, socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))  # It never listens.
        closed_port = closed_socket.getsockname()[1]
        cluster.client.get_status()
        operator = cluster.get_credentials_directory("operator")
        addresses = read_cluster_config(operator).coordinators
        for address in addresses:
            path = shutil.copytree(operator, tmp_path / address.name) / CLUSTER_FILE
            other_ports = "|".join(str(item.api_port) for item in addresses if item != address)
            text, count = re.subn(rf"\b({other_ports})\b", str(closed_port), path.read_text())
            assert count == 2
            path.write_text(text)
            assert Client(path.parent, timeout=60).get_ledger().job is None
