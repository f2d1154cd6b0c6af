"""Whom a relay serves, and how much."""

import asyncio
import contextlib
from collections import Counter
from unittest.mock import Mock

from msgspec.structs import replace
from transport.coordinator_sessions import create_sessions
from transport.endpoints import HOST, LIMITS, Recorder, run_on_uvloop
from transport.test_admission import wait_until

from gradcode.common.hashing import compute_short_digest
from gradcode.nodes.relay import node
from gradcode.protocol.channels import CoordinatorInput, RelayClientInput
from gradcode.protocol.messages import PROTOCOL_VERSION, BlobRequest, Denylist, Hello
from gradcode.protocol.relay.blobs import BlobServer
from gradcode.schema.revocations import RevocationRecord, RevocationSet
from gradcode.transport.connection import connect, listen


@run_on_uvloop
async def test_relay_disconnects_only_the_names_of_its_denylist(credentials, monkeypatch):
    monkeypatch.setattr(node, "CoordinatorLinks", links := Mock())
    relay = node.Relay(credentials["relay"], listen_host=HOST)
    task = asyncio.create_task(relay.run())
    await wait_until(lambda: links.called)
    _, hello, handle_coordinator_frame, _ = links.call_args.args
    arguments = (HOST, hello.port, "relay", RelayClientInput, Recorder(), LIMITS, 30)
    with contextlib.closing(await connect(credentials["worker"], *arguments)) as client:
        client.send(Hello(PROTOCOL_VERSION))
        await wait_until(lambda: relay.list_workers(("south",)))
        handle_coordinator_frame("coordinator", Denylist(("other",)), b"")
        assert relay.list_workers(("south",)) == ["worker"]
        handle_coordinator_frame("coordinator", Denylist(("worker",)), b"")
        await wait_until(lambda: client.is_closed and not relay.list_workers(("south",)))
    task.cancel()


@run_on_uvloop
async def test_relay_disconnects_a_key_that_the_cluster_has_replaced(credentials):
    sessions = create_sessions(coordinator := credentials["coordinator"])
    records = [RevocationRecord("replaced_key", name, 1) for name in ("a", "worker")]
    sessions.revocations.records = RevocationSet(records[:1])
    sessions.leader_term = 1
    async with await listen(coordinator, HOST, 0, CoordinatorInput, sessions, LIMITS) as listener:
        address = replace(coordinator.cluster.coordinators[0], host=HOST, node_port=listener.port)
        credentials["relay"].cluster = replace(coordinator.cluster, coordinators=(address,))
        relay = node.Relay(credentials["relay"], listen_host=HOST)
        task = asyncio.create_task(relay.run())
        await wait_until(lambda: sessions.by_name)
        sessions.enforce_denials()
        port = sessions.by_name["relay"].address.port
        arguments = (HOST, port, "relay", RelayClientInput, Recorder(), LIMITS, 30)
        with contextlib.closing(await connect(credentials["worker"], *arguments)) as client:
            client.send(Hello(PROTOCOL_VERSION))
            await wait_until(lambda: relay.list_workers(("south",)))
            sessions.revocations.records = RevocationSet(records)
            sessions.enforce_denials()
            await wait_until(lambda: client.is_closed and not relay.list_workers(("south",)))
        task.cancel()
        await wait_until(lambda: not sessions.by_name)


@run_on_uvloop
async def test_relay_without_a_leader_serves_no_cached_blob(credentials, monkeypatch):
    """The worker may have been revoked since the relay's last Denylist."""
    monkeypatch.setattr(node, "CoordinatorLinks", links := Mock())
    links.return_value.has_leader = False
    relay, recorder = node.Relay(credentials["relay"], listen_host=HOST), Recorder()
    task = asyncio.create_task(relay.run())
    await wait_until(lambda: links.called)
    relay._blobs.add_update_slice(b"update")
    arguments = (
        HOST,
        links.call_args.args[1].port,
        "relay",
        RelayClientInput,
        recorder,
        LIMITS,
        30,
    )
    with contextlib.closing(await connect(credentials["worker"], *arguments)) as client:
        client.send(Hello(PROTOCOL_VERSION))
        client.send(BlobRequest((compute_short_digest(b"update").hex(),)))
        reply = (await recorder.frames.get())[0]
    task.cancel()
    assert not reply.found


def test_each_worker_has_its_own_quota_of_blob_replies():
    environment, megabytes, update_slice = Mock(), Counter(), bytes(1 << 20)
    server = BlobServer(
        environment, [], Mock(), lambda name, _, data, __: megabytes.update({name: len(data) >> 20})
    )
    server.add_update_slice(update_slice)
    request = BlobRequest((compute_short_digest(update_slice).hex(),))
    for index in range(1000):
        environment.get_time.return_value = index / 100
        server.handle_request("greedy", request)
    server.handle_request("other", request)
    assert 256 <= megabytes["greedy"] <= 256 + 8 * 10 + 1
    assert megabytes["other"] == 1
