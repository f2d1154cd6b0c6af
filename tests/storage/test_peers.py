import asyncio
from contextlib import asynccontextmanager

import msgspec
import pytest
from storage.replica_cluster import LISTEN_HOST

from gradcode.nodes.ports import reserve_ports
from gradcode.pki.authority import create_cluster
from gradcode.pki.credentials import Credentials
from gradcode.schema.cluster import CoordinatorAddress
from gradcode.storage import peers
from gradcode.storage.entry import Unavailable
from gradcode.storage.messages import Status
from gradcode.storage.starvation import Starvation


@pytest.fixture
def replicas(tmp_path):
    """Return the credentials of a client and a server, and the server's address."""
    with reserve_ports() as ports:
        addresses = [
            CoordinatorAddress(f"coordinator-{i}", "a", LISTEN_HOST, *ports[6 * i : 6 * i + 6])
            for i in range(3)
        ]
        create_cluster(tmp_path / "cluster", addresses)
        client, server = (Credentials.load(tmp_path / "cluster" / a.name) for a in addresses[:2])
        yield client, server, addresses[1]


@asynccontextmanager
async def poll_peer(replicas, handle_connection, starvation):
    client, server, address = replicas
    context, port = server.create_server_context(), address.storage_port
    listener = await asyncio.start_server(handle_connection, LISTEN_HOST, port, ssl=context)
    peer = peers.Peer(client, address, peers.Traffic(), starvation)
    polling = asyncio.create_task(peer.poll_status())
    try:
        yield peer
    finally:
        polling.cancel()
        listener.close()
        await peer.close()


# With READ_IDLE_TIMEOUT_S, the peer's status polls do not time out.
@pytest.mark.parametrize("timeout_name", ["POLL_TIMEOUT_S", "READ_IDLE_TIMEOUT_S"])
def test_download_fails_when_the_peer_falls_silent_within_the_body(
    monkeypatch, replicas, timeout_name
):
    monkeypatch.setattr(peers, "POLL_TIMEOUT_S", 900)
    monkeypatch.setattr(peers, "READ_IDLE_TIMEOUT_S", 900)
    monkeypatch.setattr(peers, timeout_name, 0.1)

    async def send_half_of_body(reader, writer):
        if (await reader.readuntil(b"\r\n\r\n")).startswith(b"GET"):
            writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 8\r\n\r\nhalf")
        await reader.read()

    async def download_blob():
        async with poll_peer(replicas, send_half_of_body, Starvation()) as peer:
            with pytest.raises(Unavailable):
                await asyncio.wait_for(peer.request("GET", "blobs/digest"), 30)

    asyncio.run(download_blob())


@pytest.mark.parametrize(("own_factor", "reported_factor"), [(100.0, 1.0), (1.0, 100.0)])
def test_late_answers_count_if_either_replica_is_starved(
    monkeypatch, replicas, own_factor, reported_factor
):
    """After its first answer, the peer takes three times POLL_TIMEOUT_S."""
    monkeypatch.setattr(peers, "POLL_TIMEOUT_S", 0.2)
    starvation, answer_count = Starvation(), 0
    starvation.time_factor = own_factor
    sleep = asyncio.sleep
    monkeypatch.setattr(asyncio, "sleep", lambda seconds: sleep(min(seconds, 0.01)))

    async def answer_late(reader, writer):
        nonlocal answer_count
        await reader.readuntil(b"\r\n\r\n")
        await sleep(0.6 if peer_statuses else 0)
        answer_count += 1
        body = msgspec.msgpack.encode(
            Status("", "", term=answer_count, time_factor=reported_factor)
        )
        header = f"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n"
        writer.write(header.encode() + body)
        await reader.read()

    async def collect_statuses():
        async with poll_peer(replicas, answer_late, starvation) as peer, asyncio.timeout(30):
            while len(peer_statuses) < 3:
                assert peer.status or not peer_statuses, "the peer counts as unreachable"
                peer_statuses.update(filter(None, [peer.status]))
                await sleep(0.001)

    peer_statuses = set()
    asyncio.run(collect_statuses())


@pytest.mark.parametrize(
    ("running_s", "waiting_s", "expected_factor"),
    [(0.001, 0.1, 1.0), (0.5, 1.5, 1.0), (0.1, 1.9, 5.0), (0.01, 1.99, 10.0)],
    ids=["idle", "loaded", "starved", "limit"],
)
def test_time_factor_follows_the_slowdown_and_decays(running_s, waiting_s, expected_factor):
    starvation = Starvation()
    starvation.record_window(0.025, 2.0, running_s, waiting_s)
    assert starvation.time_factor == pytest.approx(expected_factor)
    starvation.record_window(10.0, 2.0, 0.1, 0.0)
    assert starvation.time_factor == pytest.approx(max(expected_factor / 2, 1))
