"""A former etcd member is not removed while a stream has a backlog."""

import socket
import threading
from contextlib import suppress

import pytest
from polling import wait_until_async
from storage.replica_cluster import LISTEN_HOST

from gradcode.storage.etcd_streams import has_stream_backlog


@pytest.mark.parametrize("is_half_closed", [False, True])
def test_full_send_buffer_is_a_backlog_of_its_local_port(is_half_closed):
    with (
        socket.create_server((LISTEN_HOST, 0)) as server,
        socket.create_connection(server.getsockname()) as receiver,
        server.accept()[0] as sender,
    ):
        assert not has_stream_backlog(server.getsockname()[1])
        with suppress(BlockingIOError):
            while True:
                sender.send(bytes(1 << 16), socket.MSG_DONTWAIT)
        if is_half_closed:
            receiver.shutdown(socket.SHUT_WR)
            assert sender.recv(1) == b""
        assert has_stream_backlog(server.getsockname()[1])
        assert not has_stream_backlog(receiver.getsockname()[1])


@pytest.mark.long
async def test_replica_rejoins_only_after_the_backlog_has_ended(cluster, monkeypatch):
    leadership, has_ended = await cluster.bootstrap(), threading.Event()
    monkeypatch.setattr(
        "gradcode.storage.server.has_stream_backlog", lambda _: not has_ended.is_set()
    )
    await cluster.stop(2)
    cluster.reboot_hosts(2)
    await cluster.start(2)
    await wait_until_async(lambda: cluster[2].is_ready or "close its streams" in cluster[2].state)
    await cluster.append(leadership)
    assert not cluster[2].is_ready
    has_ended.set()
    await cluster.wait_until_ready()
    await cluster.check_saved_entries(2)
