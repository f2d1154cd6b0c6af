"""Copies the files that a replica lacks although its log needs them.

A stream needs the blobs of its entries from pruned_before on, and the snapshot before those.
"""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import suppress

from gradcode.storage.copier import Copier, run_all
from gradcode.storage.database import Database
from gradcode.storage.entry import Entry, Unavailable
from gradcode.storage.messages import StreamListing
from gradcode.storage.peers import Peer
from gradcode.storage.retention import find_incomplete_entries
from gradcode.storage.store import LocalStore

logger = logging.getLogger(__name__)


def choose_base_index(local: StreamListing, peers: Sequence[StreamListing]) -> int | None:
    """Return the index of the snapshot that should precede the local blobs; 0 needs none.

    An earlier snapshot is preferred, because a later one leaves fewer entries restorable.
    """
    base_index = local.pruned_before - 1
    holders = [peer for peer in peers if peer.keeps_blobs(base_index)]
    earlier = [
        index
        for peer in holders
        for index, _ in peer.snapshots
        if peer.pruned_before - 1 <= index < base_index
    ]
    later = [
        index for item in (local, *peers) for index, _ in item.snapshots if index >= base_index
    ]
    if earlier and base_index not in later:
        return max(earlier)
    return min(later, default=0 if any(peer.pruned_before <= 1 for peer in holders) else None)


class StreamRepairer:
    def __init__(self, store: LocalStore, peers: list[Peer], copier: Copier) -> None:
        self._store = store
        self._peers = peers
        self._copier = copier

    async def repair_streams(self) -> None:
        """Raise Unavailable if a repair needs a peer that does not answer."""
        store, outage = self._store, None
        await store.delete_unused_blobs(await store.execute(Database.drop_pruned_references))
        for head in store.database.heads.values():
            try:
                if await self._copier.find_first_kept_index(head) is None:
                    await self._repair_snapshots(head)
            except Unavailable as error:
                outage = error
        for stream, indices in (await self._find_incomplete_entries()).items():
            try:
                await self._repair_blobs(store.database.heads[stream], sorted(indices))
            except Unavailable as error:
                outage = error
        if outage:
            raise outage

    async def _find_incomplete_entries(self) -> dict[str, set[int]]:
        """Return, by stream, the indices of the entries that lack a blob."""
        store = self._store
        references = await store.execute(Database.list_references)
        stored_digests = await asyncio.to_thread(lambda: set(store.files.list_blobs()))
        indices = find_incomplete_entries(references, stored_digests - store.files.corrupt_digests)
        return {stream: indices[stream] for stream in indices if stream in store.database.heads}

    async def _list_both_peers(self, stream: str) -> list[StreamListing]:
        return await run_all(peer.call("stream", stream, StreamListing) for peer in self._peers)

    async def _repair_snapshots(self, head: Entry) -> None:
        stream, local = head.stream, await self._copier.list_local_stream(head.stream)
        base_index = local.pruned_before - 1
        if base_index < 1:
            if head.blobs and not local.snapshots and not self._store.state.generation:
                await self._copy_newest_snapshot(stream)
        elif any(index == base_index for index, _ in local.snapshots):
            await asyncio.to_thread(self._store.files.delete_snapshots_before, stream, base_index)
        else:
            await self._replace_base_snapshot(stream, local)

    async def _replace_base_snapshot(self, stream: str, local: StreamListing) -> None:
        listings = await self._list_both_peers(stream)
        index, base_index = choose_base_index(local, listings), local.pruned_before - 1
        entries = await self._copier.read_entries(stream, (index or 0) + 1, base_index)
        try:
            # A peer of release 0.2.0 may lack blobs that it has not pruned.
            if index is not None and await self._stage_blobs(entries, stops_early=True):
                index = base_index
            if index:
                index = await self._copier.adopt_snapshot(stream, index, listings)
            if index is None:
                await self._report_failure(stream, listings)
            elif (first := index + 1) <= base_index:
                await self._store.execute(lambda item: item.restore_references(stream, first))
        finally:
            await self._release_blobs(entries)

    async def _stage_blobs(self, entries: Sequence[Entry], stops_early: bool) -> int:
        """Stage the blobs of entries. Return the last index whose blob no replica has, or 0."""
        last_missing = 0
        for entry in reversed(entries):
            try:
                await run_all(map(self._copier.copy_blob, entry.blobs))
            except Unavailable:
                raise
            except KeyError:
                last_missing = last_missing or entry.index
                if stops_early:
                    break
        return last_missing

    async def _release_blobs(self, entries: Sequence[Entry]) -> None:
        digests = [digest for entry in entries for digest in entry.blobs]
        self._store.release_blobs(digests)
        await self._store.delete_unused_blobs(digests)

    async def _copy_newest_snapshot(self, stream: str) -> None:
        """This replica has every blob, but a peer with a smaller disk recovers from a snapshot."""
        with suppress(OSError):
            if snapshot := await self._copier.read_snapshot(stream, None):
                await self._store.write_snapshot(stream, snapshot[0], [snapshot[1]])

    async def _repair_blobs(self, head: Entry, indices: list[int]) -> None:
        copier, stream = self._copier, head.stream
        first_kept_index, entries = await copier.find_first_kept_index(head) or 0, []
        for index in (index for index in indices if index >= first_kept_index):
            entries += await copier.read_entries(stream, index, index)
        try:
            last_missing = await self._stage_blobs(entries, stops_early=False)
        finally:
            await self._release_blobs(entries)
        if last_missing < max(self._store.database.pruned_before.get(stream, 0), 1):
            return
        listings = await self._list_both_peers(stream)
        # If no peer has pruned the blob, the entries before it stay restorable.
        is_pruned = any(listing.pruned_before > last_missing for listing in listings)
        copy_snapshot = copier.adopt_snapshot if is_pruned else copier.copy_snapshot
        if await copy_snapshot(stream, last_missing, listings) is None:
            await self._report_failure(stream, listings)

    async def _report_failure(self, stream: str, listings: Sequence[StreamListing]) -> None:
        """The log already holds the entries, and no peer is more complete than this replica."""
        snapshots = [listing.snapshots for listing in await self._list_both_peers(stream)]
        if snapshots != [listing.snapshots for listing in listings]:
            raise Unavailable(f"a peer has replaced its snapshots of {stream!r}")
        logger.error("cannot repair %r: no replica has the missing blob or snapshot", stream)
