"""A worker whose ca.pem is from before the replacement of a coordinator's key."""

import asyncio
import shutil
from contextlib import AsyncExitStack, asynccontextmanager
from unittest.mock import Mock

import pytest
from transport.coordinator_sessions import create_sessions
from transport.endpoints import HOST, LIMITS, run_on_uvloop
from transport.test_admission import wait_until

from gradcode.nodes.ports import reserve_ports
from gradcode.nodes.worker.node import Worker
from gradcode.pki.authority import create_cluster
from gradcode.pki.credentials import Credentials
from gradcode.pki.issuer import Issuer, list_signed_serials
from gradcode.pki.replacement import replace_coordinator
from gradcode.protocol.channels import CoordinatorInput
from gradcode.protocol.messages import Dismissal, JobOffer
from gradcode.schema.cluster import CoordinatorAddress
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
        shutil.copytree(tmp_path / "new", tmp_path / "old")
        replace_coordinator(authority, addresses[0])
        yield tmp_path


@asynccontextmanager
async def run_old_worker(directory):
    """Yield the frames that the worker obeys, and a function that starts a coordinator's port."""
    worker, obeyed_frames = Worker(Credentials.load(directory / "old" / "worker")), []
    worker._handle_frame = lambda name, message, payload: obeyed_frames.append(message)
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

        task = asyncio.create_task(worker.run())
        try:
            yield obeyed_frames, start_coordinator
        finally:
            task.cancel()
            await asyncio.wait([task])


@run_on_uvloop
async def test_worker_obeys_no_offer_of_a_replaced_key_that_it_reaches_first(directory, caplog):
    async with run_old_worker(directory) as (obeyed_frames, start_coordinator):
        # The worker logs a dismissal without a term, which shows that it has read the offer.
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


def test_only_a_list_that_the_authority_has_signed_revokes_a_key(tmp_path):
    ca_files = []
    for path in (tmp_path / "own", tmp_path / "forged"):
        Issuer.write_root(path, "", "cluster")
        Issuer(path, "").revoke_serials({7})
        ca_files.append((path / "ca.pem").read_bytes())
    ca_files += [b"", ca_files[0][:-100]]
    assert [list_signed_serials(item, ca_files[0]) for item in ca_files] == [{7}, *[set()] * 3]
