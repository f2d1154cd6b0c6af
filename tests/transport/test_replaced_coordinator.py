"""A node or an operator whose ca.pem is from before the replacement of a coordinator's key."""

import asyncio
import os
import shutil
from contextlib import AsyncExitStack, asynccontextmanager
from functools import partial
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace
from transport.coordinator_sessions import create_sessions
from transport.endpoints import HOST, LIMITS, run_on_uvloop
from transport.test_admission import wait_until

from gradcode.client.remote import ClusterUnavailable, RemoteCluster
from gradcode.common.hashing import compute_digest
from gradcode.enrollment.issuer import Grant, create_token
from gradcode.nodes.coordinator.api import serve_api
from gradcode.nodes.coordinator.position import PositionSigner
from gradcode.nodes.coordinator.revocations import CoordinatorRevocations
from gradcode.nodes.ports import reserve_ports
from gradcode.nodes.relay.node import Relay
from gradcode.nodes.worker.node import Worker
from gradcode.pki.authority import Authority, create_cluster
from gradcode.pki.credentials import Credentials
from gradcode.pki.issuer import Issuer, list_signed_serials
from gradcode.pki.position_file import PositionFile
from gradcode.pki.replacement import replace_coordinator
from gradcode.pki.signed_ca_file import sign_ca_file
from gradcode.protocol.channels import CoordinatorInput
from gradcode.protocol.messages import Dismissal, JobOffer
from gradcode.schema.cluster import CoordinatorAddress
from gradcode.schema.position import LogPosition, encode_position
from gradcode.transport.connection import listen


@pytest.fixture
def directory(tmp_path, monkeypatch):
    """Return a directory with the credentials before (old/) and after (new/) a's replacement."""
    monkeypatch.setattr("gradcode.nodes.worker.node.set_thread_count", Mock())
    with reserve_ports() as ports:
        addresses = [
            CoordinatorAddress(name, "site", HOST, *ports[6 * index :][:6])
            for index, name in enumerate("abc")
        ]
        authority = create_cluster(tmp_path / "new", addresses)
        authority.enroll("worker", "worker", "site", "host", tmp_path / "new" / "worker")
        authority.enroll("relay", "relay", "site", HOST, tmp_path / "new" / "relay")
        shutil.copytree(tmp_path / "new", tmp_path / "old")
        replace_coordinator(authority, addresses[0])
        yield tmp_path


@asynccontextmanager
async def run_old_node(directory, role):
    """Yield the frames that the node obeys, and a function that starts a coordinator's port."""
    credentials, obeyed_frames = Credentials.load(directory / "old" / role), []
    node = Worker(credentials) if role == "worker" else Relay(credentials, listen_host=HOST)
    node._handle_frame = lambda name, message, payload: obeyed_frames.append(message)
    node._handle_coordinator_frame = node._handle_frame
    async with AsyncExitStack() as stack:

        async def start_coordinator(path, *frames):
            credentials = Credentials.load(directory / path)
            sessions = create_sessions(credentials)
            sessions.handler = Mock(handle_join=lambda s: list(map(s.connection.send, frames)))
            port = credentials.cluster.get_coordinator(credentials.identity.name).node_port
            listener = await listen(credentials, HOST, port, CoordinatorInput, sessions, LIMITS)
            await stack.enter_async_context(listener)
            stack.callback(lambda: [s.connection.close() for s in sessions.by_name.values()])
            return sessions

        task = asyncio.create_task(node.run())
        try:
            yield obeyed_frames, start_coordinator
        finally:
            task.cancel()
            await asyncio.wait([task])


@pytest.mark.parametrize("role", ["worker", "relay"])
@run_on_uvloop
async def test_node_obeys_no_offer_of_a_replaced_key_that_it_reaches_first(directory, caplog, role):
    async with run_old_node(directory, role) as (obeyed_frames, start_coordinator):
        # The node logs a dismissal without a term, which shows that it has read the offer.
        replaced = await start_coordinator("old/a", JobOffer(99), Dismissal("after the offer"))
        await wait_until(lambda: "after the offer" in caplog.text)
        assert obeyed_frames == []
        await start_coordinator("new/b", JobOffer(2))
        await wait_until(lambda: replaced.handler.handle_leave.called)
        await start_coordinator("new/c")
        await wait_until(lambda: obeyed_frames)
        leave_count = replaced.handler.handle_leave.call_count
        await wait_until(lambda: replaced.handler.handle_leave.call_count > leave_count + 1)
        assert obeyed_frames == [JobOffer(2)]


def create_coordinator(directory, sign_for_peer=None):
    replica = AsyncMock(is_ready=True, data_loss_id=None, founding_id="")
    replica.read_head.return_value, replica.read_blob.return_value = None, b"data"
    replica.get_local_head, replica.get_position = Mock(return_value=None), Mock()
    replica.get_position.return_value = LogPosition((), {})
    replica.fetch_peer_ca_file.side_effect = sign_for_peer or TimeoutError
    replica.leader_name, credentials = "b", Credentials.load(directory)
    coordinator = Mock(credentials=credentials, replica=replica, listen_host=HOST, control=None)
    coordinator.revocations = CoordinatorRevocations(credentials, replica)
    return coordinator


@pytest.mark.parametrize(
    ("signer", "signed_nonce", "message"),
    [
        ("old/a", None, "no second coordinator answers"),
        ("old/worker", None, "no second coordinator answers"),
        ("old/b", "of an earlier request", "no second coordinator answers"),
        ("new/b", None, "its key is revoked"),
    ],
)
@run_on_uvloop
async def test_replaced_key_cannot_forward_a_list_that_lacks_it(
    directory, signer, signed_nonce, message
):
    credentials = Credentials.load(directory / signer)
    replaced = create_coordinator(
        directory / "old/a", lambda nonce: sign_ca_file(credentials, signed_nonce or nonce)
    )
    cluster = RemoteCluster(directory / "old" / "operator")
    async with serve_api(replaced):
        with pytest.raises(ClusterUnavailable, match=message):
            await asyncio.to_thread(cluster.read_blob, compute_digest(b"data"))
    assert not replaced.replica.read_blob.called


@run_on_uvloop
async def test_operator_sends_no_request_to_a_replaced_key(directory):
    replaced, current = (create_coordinator(directory / path) for path in ("old/a", "new/b"))
    cluster = RemoteCluster(directory / "old" / "operator")
    read_blob = partial(cluster.read_blob, compute_digest(b"data"))
    async with serve_api(replaced):
        with pytest.raises(ClusterUnavailable, match="no second coordinator answers"):
            await asyncio.to_thread(read_blob)
        async with serve_api(current):
            assert await asyncio.to_thread(read_blob) == b"data"
        with pytest.raises(ClusterUnavailable, match="its key is revoked"):
            await asyncio.to_thread(read_blob)
    assert not replaced.replica.read_blob.called


@pytest.mark.skipif(os.geteuid() != 0, reason="changing a file's owner needs root")
def test_replacement_by_root_leaves_the_credentials_to_their_owner(directory):
    for path in [directory / "old", *(directory / "old").rglob("*")]:
        os.chown(path, 1234, 1234)
    authority = Authority.load(directory / "old")
    replace_coordinator(authority, authority.cluster.coordinators[0])
    create_token(authority, (HOST, 1), Grant("worker", "site", 1, 0.0))
    authority.update_records()
    credentials = Credentials.load(authority.prepare_client_credentials())
    PositionFile(credentials).advance_position(LogPosition((), {}))
    paths = [path for path in (directory / "old").rglob("*") if path.stat().st_size]
    assert {path.stat().st_uid for path in paths} == {1234}


def test_only_a_current_coordinator_signs_a_position(directory):
    def create_signer(path):
        return PositionSigner(Credentials.load(directory / path))

    position, verifier = LogPosition(("a",), {"job": (7, "x")}), create_signer("new/b")
    valid = create_signer("new/c").sign_position(position)
    assert list(verifier.select_valid_positions([valid]).values()) == [position]
    for invalid in [
        *(create_signer(path).sign_position(position) for path in ("old/a", "old/worker")),
        replace(valid, text=encode_position(LogPosition(("a",), {"job": (8, "x")}))),
        replace(valid, certificate=b""),
        replace(valid, certificate=valid.certificate[:-9]),
    ]:
        assert not verifier.select_valid_positions([invalid])


def test_only_a_list_that_the_authority_has_signed_revokes_a_key(tmp_path):
    ca_files = []
    for path in (tmp_path / "own", tmp_path / "forged"):
        Issuer.write_root(path, "", "cluster")
        Issuer(path, "").revoke_serials({7})
        ca_files.append((path / "ca.pem").read_bytes())
    ca_files += [b"", ca_files[0][:-100]]
    assert [list_signed_serials(item, ca_files[0]) for item in ca_files] == [{7}, *[set()] * 3]
