"""Writes that are durable on a majority: on this replica and on the faster of its peers."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

from gradcode.common.formatting import format_bytes
from gradcode.common.hashing import Buffer, compute_joint_digest
from gradcode.common.spans import measure_span
from gradcode.storage.copier import Copier, run_all
from gradcode.storage.entry import MAX_BLOB_SIZE, Entry, Expiry, Note, Unavailable, check_size
from gradcode.storage.ledger import Holder
from gradcode.storage.link import LinkMonitor
from gradcode.storage.messages import EntryWrite, Fence, HolderRequest, Inventory, NoteWrite
from gradcode.storage.peers import Peer, call_fastest
from gradcode.storage.space import DiskFull
from gradcode.storage.store import LocalStore, is_control_blob

T = TypeVar("T")
BlobData = Buffer | list[memoryview]  # A list stands for its concatenation.
PROMISE_TIMEOUT_S = 10.0
HOLDER_TIMEOUT_S = 1.5  # For a follower that is still computing a blob, but is late.
SPACE_TIMEOUT_S = 2.0  # For the retention of a peer whose disk is full.


def list_buffers(blob: BlobData) -> list[memoryview]:
    return [memoryview(part).cast("B") for part in (blob if isinstance(blob, list) else [blob])]


async def hash_blob(buffers: list[memoryview]) -> str:
    check_size("a blob", sum(map(len, buffers)), MAX_BLOB_SIZE)
    return await asyncio.to_thread(compute_joint_digest, buffers)


async def _measure_write(write: Awaitable[T], peer_name: str = "") -> T:
    """Record how long a replica takes to make a write durable. Without peer_name, it is local."""
    with measure_span("write", 0, peer_name):
        return await write


class MajorityWriter:
    """Each method retries until a peer acknowledges, and raises OSError if the local disk fails."""

    def __init__(
        self, store: LocalStore, peers: list[Peer], copier: Copier, link_monitor: LinkMonitor
    ) -> None:
        self._store = store
        self._peers = peers
        self._copier = copier
        self._link_monitor = link_monitor

    async def _write_both(
        self, start_local_write: Callable[[], Awaitable[None]], remote_write: Awaitable[T]
    ) -> T:
        async def write_locally() -> None:  # Its task may be cancelled before it starts.
            await _measure_write(start_local_write())

        writes: list[Awaitable[Any]] = [write_locally(), remote_write]
        return (await run_all(writes))[1]

    async def stage_blob(
        self, digest: str, buffers: list[memoryview], expiry: Expiry | None
    ) -> Holder:
        """Return the peer that holds the blob."""

        async def upload_blob(peer: Peer) -> Holder:
            upload = peer.upload_blob(digest, buffers, expiry)
            return peer.name, await _measure_write(upload, peer.name)

        async def replicate_blob() -> Holder:
            with self._link_monitor.track_upload(size):
                return await call_fastest(self._peers, upload_blob_if_it_fits)

        async def upload_blob_if_it_fits(peer: Peer) -> Holder:
            """A wait for space would block `stop`, which waits for the pending version."""
            try:
                return await upload_blob(peer)
            except Unavailable:
                if time.monotonic() - started_at > SPACE_TIMEOUT_S and not is_control_blob(expiry):
                    required_bytes = self._store.estimate_staging_bytes(size, expiry)
                    available_sizes = self._list_available_bytes().values()
                    if available_sizes and max(available_sizes) < required_bytes:
                        raise DiskFull("the disk of each reachable peer is full") from None
                raise

        size, started_at = sum(map(len, buffers)), time.monotonic()
        write_blob = partial(self._store.write_blob, digest, buffers, expiry)
        return await self._write_both(write_blob, replicate_blob())

    def _list_available_bytes(self) -> dict[str, int]:
        """Return Status.available_bytes of each peer that has an etcd member."""
        statuses = (peer.status for peer in self._peers)
        return {item.name: item.available_bytes for item in statuses if item and item.generation}

    def find_space_shortage(self, own_name: str, size: int) -> str:
        """Name the full disks, or return "" if size bytes of blobs fit here and on a peer.

        Raise DiskFull if they fit only on the peers, of which one should then lead.
        """
        sizes = self._list_available_bytes()
        peer_count = sum(available_bytes >= size for available_bytes in sizes.values())
        if peer_count == len(self._peers):
            self._store.space.check_blob_space(size)
        sizes[own_name] = self._store.space.get_available_bytes()
        if peer_count and sizes[own_name] >= size:
            return ""
        names = " and ".join(sorted(name for name in sizes if sizes[name] < size))
        return names and f"the disk of {names} is full: {format_bytes(size)} do not fit"

    async def find_holder(self, request: HolderRequest) -> Holder | None:
        """Return a peer that has written the same local blob as this replica, unless none will."""
        declined_names: set[str] = set()

        async def ask_peer(peer: Peer) -> Holder | None:
            with suppress(KeyError):
                return peer.name, await peer.call("holder", request, str)
            declined_names.add(peer.name)
            if any(other.status and other.name not in declined_names for other in self._peers):
                raise Unavailable(f"{peer.name} does not compute blob {request.digest}")
            return None

        with suppress(TimeoutError):
            if await self._store.confirm_local_blob(request.digest, request.expiry):
                return await asyncio.wait_for(call_fastest(self._peers, ask_peer), HOLDER_TIMEOUT_S)
        return None

    async def pin_blob(self, fence: Fence, digest: str, buffers: list[memoryview]) -> None:
        # The local pin comes first: a peer that rejoins after its acknowledgment copies it.
        await self._store.write_blob(digest, buffers)
        await self._store.add_pins(fence, {digest: (used_at := self._copier.compute_use_time())})

        async def pin_remotely(peer: Peer) -> None:
            await peer.upload_blob(digest, buffers)
            await peer.call("pin", (fence, digest, used_at), object)

        await call_fastest(self._peers, pin_remotely)

    async def write_entry(self, fence: Fence, entry: Entry) -> Entry | None:
        """Record a committed entry. Return the peer's head if it is further."""
        reply_type: Any = Entry | None
        started_at = time.monotonic()

        def send_entry(peer: Peer) -> Awaitable[Any]:
            # No read of the stream, and no takeover, completes before a peer has recorded entry.
            request = EntryWrite(fence, entry, time.monotonic() - started_at > SPACE_TIMEOUT_S)
            return _measure_write(peer.call("entry", request, reply_type), peer.name)

        further_head = await self._write_both(
            partial(self._copier.advance_log, fence, entry),
            call_fastest(self._peers, send_entry),
        )
        self._store.check_fence(fence)
        self._store.mark_saved(entry)
        return further_head

    async def write_note(self, fence: Fence, note: Note) -> None:
        # The local write comes first: a peer that rejoins after its acknowledgment copies it.
        await self._store.merge_notes(fence, [note])
        request = NoteWrite(fence, note)
        await call_fastest(self._peers, lambda peer: peer.call("note", request, object))

    async def promise_term(self, fence: Fence) -> Inventory:
        """Fence off every lower term. Return the inventory of the peer after its promise."""
        async with asyncio.timeout(PROMISE_TIMEOUT_S * max(p.time_factor for p in self._peers)):
            await self._store.promise_term(fence)
            return await call_fastest(self._peers, lambda p: p.call("promise", fence, Inventory))
