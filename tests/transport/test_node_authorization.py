"""A coordinator whose local log is stale sends no blob to a node that is denied."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from transport.endpoints import Recorder, run_on_uvloop
from transport.test_sessions import open_session

from gradcode.nodes.coordinator.control_log import KeyEntry
from gradcode.nodes.coordinator.node import Coordinator
from gradcode.nodes.coordinator.node_authorization import NodeAuthorizer
from gradcode.pki.revocation_copy import RevocationCopy
from gradcode.protocol.messages import PROTOCOL_VERSION, BlobRequest, Hello
from gradcode.schema.records import CONTROL_STREAM, KEY_STREAM, ControlState
from gradcode.storage.entry import Unavailable


def create_entry(stream, value):
    return SimpleNamespace(stream=stream, index=1, body=msgspec.msgpack.encode(value))


@run_on_uvloop
async def test_coordinator_without_a_quorum_serves_no_input_to_a_worker(credentials):
    peers, recorder = (credentials["coordinator"], credentials["worker"]), Recorder()
    replica, hello = AsyncMock(), Hello(PROTOCOL_VERSION)
    replica.read_head.side_effect = Unavailable("no quorum")
    replica.read_blob.return_value = b"input"
    async with open_session(*peers, hello, replica, recorder) as (sessions, client):
        sessions.handler.get_blob.return_value = None
        sessions.is_uploaded_input = lambda _: True
        client.send(BlobRequest(("a" * 64,)))
        assert not (await recorder.frames.get())[0].found


@pytest.mark.parametrize(
    ("stream", "value", "is_served"),
    [
        (CONTROL_STREAM, ControlState(revoked=("other",)), True),
        (CONTROL_STREAM, ControlState(revoked=("worker",)), False),
        (CONTROL_STREAM, ControlState(revoked=("worker/relay",)), False),
        (KEY_STREAM, KeyEntry({"worker": 1}, 1), False),
    ],
)
@run_on_uvloop
async def test_each_blob_request_is_authorized_by_the_current_log(
    credentials, stream, value, is_served
):
    peers, recorder, heads = (credentials["coordinator"], credentials["worker"]), Recorder(), {}
    replica = Mock(read_head=AsyncMock(side_effect=heads.get), get_local_head=heads.get)
    replica.read_entries = AsyncMock(side_effect=lambda name, *_: [heads[name]])
    hello = Hello(PROTOCOL_VERSION)
    async with open_session(*peers, hello, replica, recorder) as (sessions, client):
        sessions.handler.get_blob.return_value = b"weights"
        for expected_payload in (b"weights", b"weights" * is_served):
            client.send(BlobRequest(("a" * 32,)))
            assert bytes((await recorder.frames.get())[1]) == expected_payload
            heads[stream] = create_entry(stream, value)


@run_on_uvloop
async def test_requests_share_only_a_read_that_starts_after_their_arrival():
    heads, has_started, may_finish = {}, asyncio.Event(), asyncio.Event()

    async def read_head(stream):
        head = heads.get(stream)
        has_started.set()
        await may_finish.wait()
        return head

    def start_request():
        arguments = (("worker", "worker/relay"), 0, authorizer.started_read_count)
        return asyncio.create_task(authorizer.is_authorized(*arguments))

    authorizer = NodeAuthorizer(Mock(read_head=read_head, get_local_head=heads.get))
    requests = [start_request(), start_request()]
    await has_started.wait()
    heads[CONTROL_STREAM] = create_entry(CONTROL_STREAM, ControlState(revoked=("worker",)))
    requests += [start_request(), start_request()]
    may_finish.set()
    assert await asyncio.gather(*requests) == [True, True, False, False]
    assert authorizer.started_read_count == 2


@pytest.mark.parametrize("revoked_name", ["worker", "worker/relay", "other"])
@run_on_uvloop
async def test_revocation_that_a_restored_log_lacks_denies_a_session(
    credentials, tmp_path, monkeypatch, revoked_name
):
    replica = Mock(get_local_head=lambda _: None)
    monkeypatch.setattr("gradcode.nodes.coordinator.node.Replica", Mock(return_value=replica))
    RevocationCopy(credentials["coordinator"]).add_names([revoked_name])
    sessions = Coordinator(credentials["coordinator"], tmp_path / "data")._sessions
    assert sessions._find_denial("worker") == (None if revoked_name == "other" else "revoked")
