"""Failed lookups, dropped flows and unreachable addresses, on loopback."""

import asyncio
import contextlib
import ctypes
import socket
import struct
import threading
import uuid

import aiohttp
import pytest
from aiohttp import web
from transport.endpoints import HOST, Note, Recorder, connect_locally, listen_locally, run_on_uvloop

from gradcode.cli import options
from gradcode.transport import handshake
from gradcode.transport.handshake import connect_socket
from gradcode.transport.http import create_connector, serve_http

SO_ATTACH_FILTER, BPF_RETURN = 26, 6


class MockDns:
    """Answers every lookup of this process. addresses is empty during an outage."""

    def __init__(self):
        self.name, self.addresses = f"{uuid.uuid4().hex}.test", [HOST]
        self.is_responsive = threading.Event()
        self.is_responsive.set()
        self.lookup_count = 0

    def get_addresses(self, host, port, **_):
        self.lookup_count += 1
        self.is_responsive.wait()
        if host != self.name or not self.addresses:
            raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
        families = (socket.AF_INET6 if ":" in ip else socket.AF_INET for ip in self.addresses)
        return [
            (family, socket.SOCK_STREAM, 0, "", (ip, 0))
            for family, ip in zip(families, self.addresses, strict=True)
        ]


@pytest.fixture
def dns(monkeypatch):
    monkeypatch.setattr(socket, "getaddrinfo", (dns := MockDns()).get_addresses)
    yield dns
    dns.is_responsive.set()


def drop_incoming_packets(tcp_socket):
    program = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    option = struct.pack("HP", 1, ctypes.addressof(program))
    tcp_socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, option)


async def read_peer_address(host, port):
    with await asyncio.wait_for(connect_socket(host, port), 5) as tcp_socket:
        return tcp_socket.getpeername()[0]


@run_on_uvloop
async def test_a_name_keeps_its_last_addresses_while_lookups_fail(dns, caplog):
    with socket.create_server((HOST, 0)) as server:
        port = server.getsockname()[1]
        assert await read_peer_address(dns.name, port) == HOST
        dns.addresses = []
        assert [await read_peer_address(dns.name, port) for _ in range(3)] == [HOST] * 3
    while not caplog.messages:
        await asyncio.sleep(0.01)
    (message,) = caplog.messages
    assert message.startswith(f"the DNS lookup of {dns.name} failed")


@run_on_uvloop
async def test_connections_share_one_blocked_lookup_and_do_not_wait_for_it(dns):
    with socket.create_server((HOST, 0)) as server:
        port = server.getsockname()[1]
        await read_peer_address(dns.name, port)
        dns.is_responsive.clear()
        assert [await read_peer_address(dns.name, port) for _ in range(20)] == [HOST] * 20
    assert dns.lookup_count == 2


@run_on_uvloop
async def test_neither_a_failed_lookup_nor_an_old_address_outlasts_the_next_answer(dns):
    with socket.create_server(("127.0.0.2", 0)) as server:
        port, dns.addresses = server.getsockname()[1], []
        with pytest.raises(OSError, match="DNS lookup"):
            await connect_socket(dns.name, port)
        dns.addresses = ["127.0.0.3"]
        with pytest.raises(ConnectionRefusedError, match=f"cannot connect to {dns.name}:{port}"):
            await connect_socket(dns.name, port)
        dns.addresses = ["127.0.0.2"]
        assert await read_peer_address(dns.name, port) == "127.0.0.2"


@run_on_uvloop
async def test_an_http_client_opens_new_connections_while_lookups_fail(dns):
    async with (
        serve_http(web.Application(), (HOST, 0)) as listener,
        aiohttp.ClientSession(connector=create_connector(False)) as session,
    ):
        for dns.addresses in ([HOST], []):
            async with session.get(f"http://{dns.name}:{listener.port}/") as response:
                assert (response.status, response.headers["Connection"]) == (404, "close")


def test_the_listen_address_waits_for_a_lookup_that_succeeds(dns, monkeypatch):
    dns.addresses = []
    monkeypatch.setattr(options.time, "sleep", lambda _: dns.addresses.append("::1"))
    assert options.choose_listen_host(None, "absent.test", dns.name) == "::"


@run_on_uvloop
async def test_an_address_that_drops_packets_does_not_block_the_next(dns):
    with socket.create_server((HOST, 0)) as server:
        port, dns.addresses = server.getsockname()[1], ["127.0.0.2", HOST]
        with socket.create_server(("127.0.0.2", port)) as silent_server:
            drop_incoming_packets(silent_server)
            assert await read_peer_address(dns.name, port) == HOST


@pytest.mark.parametrize("is_client_sending", [False, True])
@run_on_uvloop
async def test_a_connection_whose_data_is_not_acknowledged_closes(
    credentials, monkeypatch, is_client_sending
):
    monkeypatch.setattr(handshake, "UNACKNOWLEDGED_TIMEOUT_SECONDS", 0.3, raising=False)
    async with await listen_locally(credentials["coordinator"], recorder := Recorder()) as listener:
        client = await connect_locally(credentials["worker"], listener.port)
        server = await recorder.connections.get()
        sender, receiver = (client, server) if is_client_sending else (server, client)
        with contextlib.closing(client), contextlib.closing(server):
            drop_incoming_packets(receiver._socket)
            sender.send(Note(1))
            await asyncio.wait_for(sender.wait_closed(), 10)
            assert "timed out" in sender.close_reason
