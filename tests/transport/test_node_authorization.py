"""A coordinator whose local log is stale sends no blob to a node that is denied."""

import asyncio
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from polling import wait_until_async
from transport.coordinator_sessions import create_sessions
from transport.endpoints import HOST, LIMITS, Recorder, run_on_uvloop
from transport.test_sessions import open_session

from gradcode.nodes.coordinator.node import Coordinator
from gradcode.nodes.coordinator.node_authorization import NodeAuthorizer
from gradcode.nodes.coordinator.revocation_log import RevocationEntry
from gradcode.nodes.coordinator.revocations import CoordinatorRevocations
from gradcode.protocol.channels import CoordinatorInput, CoordinatorOutput
from gradcode.protocol.messages import PROTOCOL_VERSION, BlobRequest, Hello
from gradcode.schema.records import CONTROL_STREAM, REVOCATION_STREAM, ControlState
from gradcode.schema.revocations import RevocationRecord, RevocationSet
from gradcode.storage.entry import Unavailable
from gradcode.transport.connection import connect, listen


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
        (
            REVOCATION_STREAM,
            RevocationEntry(1, [RevocationRecord("replaced_key", "worker", 1)]),
            False,
        ),
        (
            REVOCATION_STREAM,
            RevocationEntry(1, [RevocationRecord("revoked_name", "worker")]),
            False,
        ),
        (CONTROL_STREAM, ControlState(revocations_data_loss_id=7), False),
        (CONTROL_STREAM, ControlState(revocations_founding_id="earlier"), False),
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
async def test_requests_share_only_a_read_that_starts_after_their_arrival(credentials):
    heads, has_started, may_finish = {}, asyncio.Event(), asyncio.Event()

    async def read_head(stream):
        head = heads.get(stream)
        has_started.set()
        await may_finish.wait()
        return head

    def start_request():
        arguments = (credentials["worker"].identity, authorizer.started_read_count)
        return asyncio.create_task(authorizer.is_authorized(*arguments))

    replica = Mock(read_head=read_head, get_local_head=heads.get, founding_id="", data_loss_id=None)
    authorizer = NodeAuthorizer(
        replica, CoordinatorRevocations(credentials["coordinator"], replica)
    )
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
    replica = Mock(get_local_head=lambda _: None, founding_id="", data_loss_id=None)
    monkeypatch.setattr("gradcode.nodes.coordinator.node.Replica", Mock(return_value=replica))
    revocations = CoordinatorRevocations(credentials["coordinator"], replica)
    records = revocations.sign_records([RevocationRecord("revoked_name", revoked_name)])
    revocations.records = RevocationSet(records)
    await revocations.update_file()
    sessions = Coordinator(credentials["coordinator"], tmp_path / "data")._sessions
    dismissal = sessions.access.find_denial(credentials["worker"].identity)
    assert (dismissal and dismissal.reason) == (None if revoked_name == "other" else "revoked")


@pytest.mark.parametrize("has_earlier_session", [False, True])
@pytest.mark.parametrize("is_revoked", [False, True])
@run_on_uvloop
async def test_session_waits_until_the_authority_has_merged(
    credentials, has_earlier_session, is_revoked
):
    coordinator, replica, controls = credentials["coordinator"], Mock(), [ControlState()]
    sessions = create_sessions(coordinator, replica, lambda: controls[-1])
    replica.founding_id = "" if has_earlier_session else "new"
    options = (CoordinatorInput, sessions, LIMITS, sessions.access)
    async with await listen(coordinator, HOST, 0, *options) as listener:
        arguments = (HOST, listener.port, "coordinator", CoordinatorOutput, Recorder(), LIMITS, 30)
        with closing(await connect(credentials["worker"], *arguments)) as client:
            client.send(Hello(PROTOCOL_VERSION))
            await wait_until_async(lambda: sessions._connections)
            assert bool(sessions.by_name) == has_earlier_session
            replica.founding_id = "new"
            sessions.enforce_denials()
            assert not sessions.by_name
            revoked = ("worker",) * is_revoked
            controls.append(ControlState(revoked=revoked, revocations_founding_id="new"))
            sessions.enforce_denials()
            assert bool(sessions.by_name) != is_revoked
        await wait_until_async(lambda: not sessions._connections)
