"""A client whose coordinators freeze or move."""

import ssl
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from msgspec.structs import replace

from gradcode import Client
from gradcode.client import ClusterUnavailable
from gradcode.common.hashing import compute_digest
from gradcode.nodes.ports import reserve_ports
from gradcode.pki.authority import create_cluster
from gradcode.pki.credentials import Credentials, read_cluster_config
from gradcode.pki.files import write_cluster_config
from gradcode.schema.cluster import CoordinatorAddress

DIGEST = compute_digest(b"data")


@pytest.fixture
def addresses(tmp_path, request):
    with reserve_ports() as ports:
        addresses = [
            CoordinatorAddress(f"coordinator-{index}", "a", "127.0.0.1", *ports[6 * index :][:6])
            for index in range(getattr(request, "param", 2))
        ]
        create_cluster(tmp_path, addresses)
        yield addresses


@contextmanager
def serve_blob(
    credentials_directory, port, on_request=lambda: None, ping_status=None, answers_ping=True
):
    first_ping = iter([HTTPStatus.OK] * answers_ping)  # It precedes the client's first request.

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            if self.path == "/v1/ping" and (status := ping_status or next(first_ping, None)):
                return self.send_error(status)
            on_request()
            with suppress(ConnectionError, ssl.SSLError):
                self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: 4\r\n\r\ndata")

    with ThreadingHTTPServer(("127.0.0.1", port), Handler) as server:
        context = Credentials.load(credentials_directory).create_server_context()
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()


@pytest.mark.long
@pytest.mark.parametrize("ping_status", [None, 503])
def test_long_request_fails_over_from_a_frozen_coordinator(addresses, tmp_path, ping_status):
    """A coordinator whose disk hangs answers each ping with 503."""
    (frozen, healthy), is_resumed = addresses, threading.Event()
    with (
        serve_blob(tmp_path / frozen.name, frozen.api_port, is_resumed.wait, ping_status),
        serve_blob(tmp_path / healthy.name, healthy.api_port),
        ThreadPoolExecutor(1) as executor,
    ):
        try:
            assert executor.submit(Client(tmp_path).read_blob, DIGEST).result(45) == b"data"
        finally:
            is_resumed.set()


@pytest.mark.long
@pytest.mark.parametrize("addresses", [3], indirect=True)
def test_request_fails_over_from_a_coordinator_that_answers_no_ping(addresses, tmp_path):
    (frozen, *healthy), is_resumed = addresses, threading.Event()
    with (
        serve_blob(tmp_path / frozen.name, frozen.api_port, is_resumed.wait, answers_ping=False),
        serve_blob(tmp_path / healthy[0].name, healthy[0].api_port),
        serve_blob(tmp_path / healthy[1].name, healthy[1].api_port),
        ThreadPoolExecutor(1) as executor,
    ):
        try:
            assert executor.submit(Client(tmp_path).read_blob, DIGEST).result(45) == b"data"
        finally:
            is_resumed.set()


def test_client_follows_a_coordinator_to_its_new_address(addresses, tmp_path):
    client, moved = (
        Client(tmp_path, timeout=0),
        replace(addresses[0], api_port=addresses[0].node_port),
    )
    with serve_blob(tmp_path / moved.name, moved.api_port):
        with pytest.raises(ClusterUnavailable):
            client.read_blob(DIGEST)
        cluster = read_cluster_config(tmp_path / "operator")
        write_cluster_config(tmp_path / "operator", replace(cluster, coordinators=(moved,)))
        client.timeout = 20
        assert client.read_blob(DIGEST) == b"data"
