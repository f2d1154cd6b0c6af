import socket
from contextlib import ExitStack

import pytest

from gradcode.pki.authority import create_cluster
from gradcode.pki.credentials import Credentials
from gradcode.schema.cluster import CoordinatorAddress


def create_credentials(directory):
    """Return credentials by name for a new cluster with one node of each role."""
    with ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(6)]
        ports = [item.getsockname()[1] for item in sockets]
    address = CoordinatorAddress("coordinator", "north", "localhost", *ports)
    authority = create_cluster(directory, [address])
    for role in ["worker", "relay"]:
        authority.enroll(role, role, "south", "10.0.0.7", directory / role)
    names = ["coordinator", "operator", "worker", "relay"]
    return {name: Credentials.load(directory / name) for name in names}


@pytest.fixture
def credentials(tmp_path):
    return create_credentials(tmp_path / "cluster")


@pytest.fixture
def foreign_credentials(tmp_path):
    return create_credentials(tmp_path / "foreign")
