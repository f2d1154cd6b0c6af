"""What a coordinator's sessions accept from workers and relays."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, Mock

import pytest
from transport.coordinator_sessions import create_sessions
from transport.endpoints import HOST, LIMITS, Recorder, run_on_uvloop
from transport.test_admission import wait_until

from gradcode.nodes.coordinator import sessions as sessions_module
from gradcode.pki.authority import Authority
from gradcode.pki.credentials import Credentials
from gradcode.protocol.channels import CoordinatorInput, CoordinatorOutput
from gradcode.protocol.messages import (
    PROTOCOL_VERSION,
    Blob,
    BlobRequest,
    Hello,
    Ready,
    RevocationList,
    Usage,
)
from gradcode.transport.connection import connect, listen


@contextlib.asynccontextmanager
async def open_session(coordinator, peer, hello, replica=None, recorder=None):
    """Yield the coordinator's sessions and the peer's connection, once its session exists."""
    sessions = create_sessions(coordinator, replica)
    sessions.handler, recorder = Mock(), recorder or Recorder()
    async with await listen(coordinator, HOST, 0, CoordinatorInput, sessions, LIMITS) as listener:
        arguments = (HOST, listener.port, "coordinator", CoordinatorOutput, recorder, LIMITS, 30)
        with contextlib.closing(await connect(peer, *arguments)) as client:
            client.send(hello)
            await wait_until(lambda: sessions.by_name)
            (session,) = sessions.by_name.values()
            if session.connection.peer.role == "worker":
                assert isinstance((await recorder.frames.get())[0], RevocationList)
            with contextlib.closing(session.connection):
                yield sessions, client


@pytest.mark.parametrize("role", ["worker", "relay"])
@pytest.mark.parametrize(
    ("advertised_host", "expected_host"),
    [("", HOST), ("other.invalid", HOST), ("enrolled.invalid", "enrolled.invalid")],
)
@run_on_uvloop
async def test_relay_is_dialed_only_at_its_source_address_or_its_enrolled_host(
    credentials, tmp_path, monkeypatch, role, advertised_host, expected_host
):
    checked_hosts = []

    async def record_check(_, address):
        checked_hosts.append(address.host)

    monkeypatch.setattr(sessions_module, "check_reachability", record_check)
    directory = tmp_path / "peer"
    Authority.load(tmp_path / "cluster").enroll("peer", role, "site", "enrolled.invalid", directory)
    peer, hello = Credentials.load(directory), Hello(PROTOCOL_VERSION, advertised_host, 7)
    async with open_session(credentials["coordinator"], peer, hello) as (sessions, _):
        assert [session.address.host for session in sessions.by_name.values()] == [expected_host]
    assert checked_hosts == [expected_host] * (role == "worker")


@pytest.mark.parametrize(("payload_size", "max_count"), [(0, 2500), (1 << 20, 40)])
@run_on_uvloop
async def test_frames_of_no_step_pause_their_sender(credentials, payload_size, max_count):
    peers = (credentials["coordinator"], credentials["worker"])
    async with open_session(*peers, Hello(PROTOCOL_VERSION)) as (sessions, client):
        payload = bytes(payload_size)
        for _ in range(4 * max_count):
            client.send(Ready(bytes(16)), payload)
        await wait_until(lambda: sessions.handler.handle_message.call_count > max_count // 4)
        await asyncio.sleep(0.5)
        assert sessions.handler.handle_message.call_count < max_count


@run_on_uvloop
async def test_paused_worker_and_its_relay_are_unreachable(credentials):
    peers = (credentials["coordinator"], credentials["worker"])
    async with open_session(*peers, Hello(PROTOCOL_VERSION)) as (sessions, client):
        assert sessions.unreachable_names == set()
        for _ in range(2000):
            client.send(Ready(bytes(16)))
        await wait_until(lambda: sessions.unreachable_names == {"worker", "worker/relay"})


@run_on_uvloop
async def test_replica_is_read_only_for_the_inputs_of_the_job(credentials):
    peers, recorder = (credentials["coordinator"], credentials["worker"]), Recorder()
    replica, input_digest, other_digest = AsyncMock(), "a" * 64, "b" * 64
    replica.read_blob.return_value, replica.read_head.return_value = b"input", None
    replica.get_local_head = Mock(return_value=None)
    hello = Hello(PROTOCOL_VERSION)
    async with open_session(*peers, hello, replica, recorder) as (sessions, client):
        sessions.handler.get_blob.return_value = None
        sessions.is_uploaded_input = {input_digest}.__contains__
        client.send(BlobRequest((other_digest, input_digest)))
        replies = [(await recorder.frames.get())[0] for _ in range(2)]
    assert replies == [Blob(other_digest, found=False), Blob(input_digest)]
    replica.read_blob.assert_awaited_once_with(input_digest)


@pytest.mark.parametrize(
    ("role", "port", "own_message", "other_message"),
    [("worker", 0, Ready(bytes(16)), Usage(1)), ("relay", 7, Usage(1), Ready(bytes(16)))],
)
@run_on_uvloop
async def test_message_of_another_role_closes_the_connection(
    credentials, role, port, own_message, other_message
):
    peers, hello = (
        (credentials["coordinator"], credentials[role]),
        Hello(PROTOCOL_VERSION, "", port),
    )
    async with open_session(*peers, hello) as (sessions, client):
        calls = sessions.handler.handle_message.call_args_list
        client.send(own_message)
        client.send(other_message)
        await wait_until(lambda: client.is_closed or len(calls) == 2)
        assert [call.args[1] for call in calls] == [own_message]


@run_on_uvloop
async def test_blob_replies_beyond_the_quota_of_an_identity_wait(credentials, monkeypatch):
    monkeypatch.setattr(sessions_module, "REPLY_BURST_BYTES", 2500)
    monkeypatch.setattr(sessions_module, "REPLY_BYTES_PER_SECOND", 1)
    peers, recorder = (credentials["coordinator"], credentials["worker"]), Recorder()
    replica = Mock(read_head=AsyncMock(return_value=None), get_local_head=lambda _: None)
    hello = Hello(PROTOCOL_VERSION)
    async with open_session(*peers, hello, replica, recorder) as (sessions, client):
        sessions.handler.get_blob.return_value = bytes(1000)
        client.send(BlobRequest(("a" * 64,) * 10))
        for _ in range(3):
            await recorder.frames.get()
        assert sessions.handler.get_blob.call_count == 3
