"""A coordinator with a stale log serves no revoked operator and ends no node."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from protocol.protocol_fixtures import create_identity
from transport.coordinator_sessions import create_sessions

from gradcode.client.https import HttpsServer
from gradcode.common.hashing import compute_digest
from gradcode.jobs.catalog import JobIndex
from gradcode.nodes.coordinator.api import serve_api
from gradcode.nodes.coordinator.revocations import CoordinatorRevocations
from gradcode.nodes.links import CoordinatorLinks, Link
from gradcode.nodes.ports import reserve_ports
from gradcode.pki.authority import create_cluster
from gradcode.pki.credentials import Credentials
from gradcode.protocol.messages import Denylist, Dismissal, Heartbeat, Hello, JobOffer
from gradcode.schema.cluster import CoordinatorAddress
from gradcode.schema.position import LogPosition
from gradcode.schema.records import ControlState, Exclusion
from gradcode.storage.entry import Unavailable


def create_control_entry(index, **fields):
    body = msgspec.msgpack.encode(ControlState(**fields))
    return SimpleNamespace(stream="control", index=index, body=body)


@pytest.mark.parametrize(
    ("current_head", "expected_status"),
    [
        (create_control_entry(2), 200),
        (create_control_entry(2, revoked=("operator",)), 403),
        (Unavailable("no quorum"), 503),
        # Only this answer makes a client beside the authority restore the revocations.
        (create_control_entry(2, revoked=("operator",), revocations_data_loss_id=7), 428),
    ],
)
def test_stale_follower_authorizes_by_the_current_log(tmp_path, current_head, expected_status):
    async def read_head(stream):
        if isinstance(current_head, Exception):
            raise current_head
        return current_head

    replica = AsyncMock(is_ready=True, data_loss_id=None, founding_id="", read_head=read_head)
    replica.get_local_head = lambda stream: create_control_entry(1)
    replica.get_position = lambda streams: LogPosition((), {})
    replica.read_blob.return_value = b"data"
    replica.read_entries.return_value = [create_control_entry(1), current_head]

    async def list_statuses(address):
        credentials = Credentials.load(tmp_path / address.name)
        coordinator = Mock(credentials=credentials, replica=replica, listen_host=address.host)
        coordinator.control, coordinator.job_index = ControlState(), JobIndex(replica)
        coordinator.revocations = CoordinatorRevocations(credentials, replica)
        context = Credentials.load(tmp_path / "operator").client_context
        server = HttpsServer((address.host, address.api_port), context, address.name)
        async with serve_api(coordinator):
            return [
                (await asyncio.to_thread(server.send_request, "GET", path, None, 60))[0].status
                for path in ("/v1/ping", "/v1/ledger", f"/v1/blobs/{compute_digest(b'data')}")
            ]

    with reserve_ports() as ports:
        address = CoordinatorAddress("coordinator-0", "a", "127.0.0.1", *ports[:6])
        create_cluster(tmp_path, [address])
        assert asyncio.run(list_statuses(address)) == [expected_status] * 3


@pytest.fixture
def deliver_frames(monkeypatch):
    """Return a function from (coordinator, frame) pairs to the frames that a node obeys.

    The frame None replaces the connection.
    """
    monkeypatch.setattr(Link, "_maintain", AsyncMock())

    async def deliver(frames):
        credentials, obeyed, connections = Mock(), [], {}
        addresses = [CoordinatorAddress(name, "a", "h", *range(6)) for name in "abc"]
        credentials.cluster.coordinators = addresses
        links = CoordinatorLinks(credentials, Hello(1), lambda _, m, __: obeyed.append(m), ())
        for name, message in [(name, None) for name in "abc"] + frames:
            if message is not None:
                links.links[name].handle_frame(connections[name], message, b"", 0)
                continue
            if name in connections:
                connections[name].is_closed = True
                links.links[name].handle_close(connections[name])
            connections[name] = Mock(is_closed=False)
            links.links[name].handle_open(connections[name])
        return obeyed

    return lambda *frames: asyncio.run(deliver(list(frames)))


def test_node_obeys_only_the_dismissal_of_the_current_leader(deliver_frames):
    offer, current = JobOffer(5), Dismissal("revoked", 5)
    of_follower, of_deposed_leader = Dismissal("excluded"), Dismissal("excluded", 4)
    frames = [("b", of_follower), ("a", offer), ("c", of_deposed_leader), ("a", of_follower)]
    assert deliver_frames(*frames, ("a", current)) == [offer, current]
    assert deliver_frames(("a", current)) == [current]


def test_node_follows_a_restored_cluster_with_a_lower_term(deliver_frames):
    old, restored = JobOffer(9), JobOffer(2)
    assert deliver_frames(("a", old), ("b", restored)) == [old]
    assert deliver_frames(("a", old), ("a", None), ("b", restored)) == [old, restored]


def test_node_has_no_leader_after_the_end_of_its_term_or_connection(monkeypatch):
    async def list_states(*frames):
        credentials, connection, states = Mock(), Mock(is_closed=False), []
        credentials.cluster.coordinators = [CoordinatorAddress("a", "a", "h", *range(6))]
        links = CoordinatorLinks(credentials, Hello(1), Mock(), ())
        links.links["a"].handle_open(connection)
        for message in frames:
            links.links["a"].handle_frame(connection, message, b"", 0)
            states.append(links.has_leader)
        connection.is_closed = True
        return [*states, links.has_leader]

    monkeypatch.setattr(Link, "_maintain", AsyncMock())
    frames = [Heartbeat(True), JobOffer(1), Heartbeat(), Heartbeat(True), JobOffer(3)]
    assert asyncio.run(list_states(*frames)) == [False, True, True, False, True, False]


def test_relay_uses_the_denylist_of_each_new_leader(deliver_frames):
    first, second = Denylist(("x",)), Denylist(("y",))
    frames = [("a", JobOffer(1)), ("a", first), ("b", second), ("b", JobOffer(2))]
    assert deliver_frames(*frames) == [JobOffer(1), first, second, JobOffer(2)]


def test_stored_exclusion_ends_a_node_only_if_two_coordinators_have_it(deliver_frames, credentials):
    control = ControlState(exclusions={"worker": Exclusion("worker", "job", 1, "lied", "")})
    sessions = create_sessions(credentials["coordinator"], get_control=lambda: control)
    of_follower = sessions.access.find_denial(create_identity("worker"))
    sessions.leader_term = 4
    of_leader = sessions.access.find_denial(create_identity("worker"))
    assert deliver_frames(("a", of_leader), ("a", of_leader), ("b", JobOffer(5))) == [JobOffer(5)]
    assert deliver_frames(("a", of_leader), ("b", of_follower), ("a", of_leader)) == [of_leader]
