"""Reads that fall back on the peers, and catch-up of the local log."""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Awaitable, Iterable, Sequence
from contextlib import suppress
from typing import TypeVar

from gradcode.common.hashing import Buffer, compute_digest
from gradcode.schema.records import CONTROL_STREAM
from gradcode.storage.entry import BlobUnavailable, Entry, Unavailable, get_index
from gradcode.storage.files import CorruptFile, SnapshotId
from gradcode.storage.messages import EntryRange, Fence, StreamListing
from gradcode.storage.peers import Peer
from gradcode.storage.rules import RetentionRules
from gradcode.storage.space import DiskFull
from gradcode.storage.store import LocalStore
from gradcode.storage.upload import BlobStream

logger = logging.getLogger(__name__)
T = TypeVar("T")

BATCH_SIZE = 128
MAX_DOWNLOAD_COUNT = 8
STALLED_UPLOAD_TIMEOUT_S = 1.0
SILENT_SOURCE_S = 1.0
# A peer's snapshot is worth a download if it is this many entries ahead of the local one.
MIN_SNAPSHOT_LEAD = 64
MAX_UNCHECKED_LAG = 8  # A replica that lacks more entries checks that their blobs fit on its disk.
RESERVED_BYTES = 500 * 10**6  # For etcd, the database and their logs.


async def run_all(awaitables: Iterable[Awaitable[T]]) -> list[T]:
    """Like asyncio.gather, but the first failure cancels the rest."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


class Copier:
    def __init__(self, store: LocalStore, peers: list[Peer], rules: RetentionRules) -> None:
        self.accepts_data_loss = False
        self.diverged_incarnations: set[str] = set()
        self.blocked_streams: set[str] = set()  # Their missing entries do not fit on the disk.
        self.needs_repair = False  # A file may be missing that StreamRepairer would copy.
        self.uploads: dict[str, BlobStream] = {}  # By the digest of a blob that is being received.
        self.leader_name: str | None = None
        self._store = store
        self._peers = peers
        self._stream_locks: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._download_slots = asyncio.Semaphore(MAX_DOWNLOAD_COUNT)
        self._rules = rules
        # The sizes of downloads that did not fit. They are not repeated until there is space.
        self._refused_blob_size = 0
        self._refused_snapshot_sizes: dict[str, int] = {}  # By stream.

    def list_sources(self) -> list[Peer]:
        """Return the reachable peers that hold no other history, the likeliest to answer first."""
        histories = ("", self._store.state.history)
        ranks = {
            peer: (
                peer.silent_s > SILENT_SOURCE_S or peer.has_stalled_recently,
                not status.generation,  # Its log has not been compared with the committed entries.
                not peer.is_linked,
                peer.name == self.leader_name,
            )
            for peer in self._peers
            if (status := peer.status)
            and status.history in histories
            and not (status.is_halted or status.incarnation in self.diverged_incarnations)
        }
        return sorted(ranks, key=ranks.__getitem__)

    async def _download(self, path: str, digest: str) -> bytes:
        negative_count = 0
        for peer in self.list_sources():
            try:
                data = await peer.request("GET", path)
                if await asyncio.to_thread(compute_digest, data) == digest:
                    return data
                logger.error("%s has a corrupt copy of %s", peer.name, path)
            except Unavailable:
                continue
            except KeyError:
                pass
            negative_count += 1
        if negative_count < len(self._peers):
            raise BlobUnavailable(f"no reachable replica has {path}")
        raise KeyError(digest)

    def report_loss(self, description: str) -> None:
        """Raise Unavailable, so that this replica does not pass for complete."""
        if not self.accepts_data_loss:
            raise Unavailable(
                f"{description}; restore a peer's copy, delete the job, or start this replica with "
                "accept_data_loss"
            )
        logger.error("%s; accept_data_loss lets the recovery continue", description)

    async def read_blob(self, digest: str) -> bytes:
        store = self._store
        try:
            return await asyncio.to_thread(store.files.read_blob, digest)
        except FileNotFoundError:
            pass
        except OSError as error:
            logger.error("repairing a blob: %s", error)
        data = await self._download(f"blobs/{digest}", digest)
        with suppress(OSError):  # A full disk must not fail a read.
            if digest in store.staged_digests or not await store.find_unreferenced([digest]):
                await asyncio.to_thread(self._repair_blob, digest, data)
                await store.delete_unused_blobs([digest])  # It may have been pruned meanwhile.
        return data

    def _repair_blob(self, digest: str, data: bytes) -> None:
        with self._store.space.admit_write([data], len(data)) as buffers:
            self._store.files.write_blob(digest, buffers)

    def _is_arriving(self, digest: str) -> bool:
        stream = self.uploads.get(digest)
        return stream is not None and time.monotonic() - stream.active_at < STALLED_UPLOAD_TIMEOUT_S

    async def copy_blob(self, digest: str, uses_reserve: bool = False) -> None:
        """Stage a blob, with a download unless its file exists."""
        while self._is_arriving(digest):
            await asyncio.sleep(0.002)
        await self._store.confirm_local_blob(digest, None)
        self._store.retain_blob(digest)
        if digest in self._store.files.corrupt_digests or not self._store.files.has_blob(digest):
            async with self._download_slots:
                if self._refused_blob_size and not uses_reserve:
                    self._store.space.check_blob_space(self._refused_blob_size)
                    self._refused_blob_size = 0
                data = await self._download(f"blobs/{digest}", digest)
                try:
                    await self._store.write_blob(digest, [data], uses_reserve=uses_reserve)
                except DiskFull:
                    self._refused_blob_size = len(data)
                    raise

    def _get_pruned_before(self, stream: str) -> int:
        return self._store.database.pruned_before.get(stream, 0)

    async def find_first_kept_index(self, head: Entry) -> int | None:
        control_head = self._store.database.heads.get(CONTROL_STREAM)
        return await self._rules.find_first_kept_index(head, control_head, self.read_blob)

    def compute_use_time(self) -> float:
        """Return the use time of a pin that a client stores or reuses now."""
        head = self._store.database.heads.get(CONTROL_STREAM)
        return max(time.time(), self._rules.find_min_use_time(head) if head else 0.0)

    async def _download_entry_blobs(
        self, entries: Sequence[Entry], uses_reserve: bool
    ) -> dict[int, KeyError]:
        """Stage the blobs of entries that are not pruned. Return the errors by entry index."""

        async def copy(index: int, digest: str) -> None:
            try:
                await self.copy_blob(digest, uses_reserve)
            except KeyError as error:
                errors[index] = error

        errors: dict[int, KeyError] = {}
        await run_all(
            copy(entry.index, digest)
            for entry in entries
            if entry.index >= self._get_pruned_before(entry.stream)
            for digest in entry.blobs
        )
        return errors

    async def _copy_entry_blobs(
        self, fence: Fence, entries: Sequence[Entry], head: Entry, uses_reserve: bool
    ) -> None:
        """Copy each blob of entries, a snapshot that replaces it, or the entry that deletes it."""
        stream = head.stream
        try:
            if is_lagging := head.index - entries[0].index > MAX_UNCHECKED_LAG:
                await self._skip_blobs_that_do_not_fit(entries, head)
            uses_reserve = (uses_reserve and not is_lagging) or stream == CONTROL_STREAM
            if not (errors := await self._download_entry_blobs(entries, uses_reserve)):
                return
        except DiskFull:
            listings = await self.list_peer_streams(stream)
            await self._adopt_deletion(fence, head, listings)
            if entries[-1].index >= self._get_pruned_before(stream):
                await self._adopt_pruned_snapshot(entries[0], listings)
            if entries[-1].index >= self._get_pruned_before(stream):
                raise
            return
        error, previous_snapshots = errors[last_missing := max(errors)], None
        # The peers' retention may replace a snapshot between its listing and its download.
        while last_missing >= self._get_pruned_before(stream):
            listings = await self.list_peer_streams(stream)
            await self._adopt_deletion(fence, head, listings)
            if last_missing < self._get_pruned_before(stream):
                return
            snapshots = [listing.snapshots for listing in listings]
            if isinstance(error, Unavailable) and (
                snapshots == previous_snapshots
                or not any(listing.pruned_before > last_missing for listing in listings)
                or any(listing.keeps_blobs(last_missing) for listing in listings)
            ):
                raise error  # An outage may be the only cause.
            if snapshots == previous_snapshots:
                return self.report_loss(
                    f"every copy of a blob of entry {last_missing} of {stream!r} is lost"
                )
            previous_snapshots = snapshots
            await self.adopt_snapshot(stream, last_missing, listings)

    async def _adopt_deletion(
        self, fence: Fence, head: Entry, listings: Sequence[StreamListing]
    ) -> None:
        """Copy the peers' control entries, and prune the blobs that the log has deleted."""
        if head.stream == CONTROL_STREAM:
            return
        for listing in listings:
            if listing.control_head:
                await self.advance_log(fence, listing.control_head)
        head = max([head, *(listing.head for listing in listings if listing.head)], key=get_index)
        if first_kept_index := await self.find_first_kept_index(head):
            await self._store.prune_blobs(head.stream, first_kept_index)

    async def _adopt_pruned_snapshot(self, entry: Entry, listings: Sequence[StreamListing]) -> None:
        """If no peer keeps the blobs of entry, space for them would not help."""
        first = max(entry.index, self._get_pruned_before(entry.stream))
        if listings and all(listing.pruned_before > first for listing in listings):
            await self.adopt_snapshot(entry.stream, first, listings)

    async def _skip_blobs_that_do_not_fit(self, entries: Sequence[Entry], head: Entry) -> None:
        """Start from a recent snapshot if the blobs up to head would take half the free space."""
        store, stream, first = self._store, head.stream, entries[0].index
        if all(map(store.files.has_blob, entries[-1].blobs)):
            return
        entry_bytes = 0
        for peer in self.list_sources():
            with suppress(Unavailable):  # The second peer may be silent, so it is rarely asked.
                listing = await peer.call("stream", stream, StreamListing)
                if entry_bytes := listing.head_blob_bytes:
                    break
        first = max(first, self._get_pruned_before(stream))
        missing_bytes = (head.index + 1 - first) * entry_bytes
        is_short = store.space.get_unused_bytes() - missing_bytes < max(
            missing_bytes, RESERVED_BYTES
        )
        if is_short and await self._rules.is_reclaimable(stream):
            listings = await self.list_peer_streams(stream)
            recent_indices = (index for item in listings for index, _ in item.snapshots[:2])
            if indices := [index for index in recent_indices if index >= first]:
                await self.adopt_snapshot(stream, min(indices), listings)

    async def list_local_stream(self, stream: str) -> StreamListing:
        # The order of the reads matters: a snapshot or a control entry precedes each pruning.
        files, pruned_before = self._store.files, self._get_pruned_before(stream)
        snapshots = await asyncio.to_thread(files.list_snapshots, stream)
        heads = self._store.database.heads
        head = heads.get(stream)
        size = await asyncio.to_thread(files.measure_blobs, head.blobs if head else ())
        return StreamListing(pruned_before, snapshots, head, size, heads.get(CONTROL_STREAM))

    async def list_peer_streams(self, stream: str) -> list[StreamListing]:
        results = []
        for peer in self.list_sources():
            with suppress(Unavailable):
                results.append(await peer.call("stream", stream, StreamListing))
        return results

    async def _download_snapshot(self, stream: str, snapshot: SnapshotId) -> bytes:
        return await self._download(f"snapshots/{stream}/{snapshot[0]}/{snapshot[1]}", snapshot[1])

    async def fetch_snapshot(self, stream: str, snapshot: SnapshotId) -> Buffer:
        """Read the local copy or a peer's, which repairs a corrupt local one. Raise KeyError."""
        files = self._store.files
        try:
            return await asyncio.to_thread(files.read_snapshot, stream, snapshot)
        except FileNotFoundError:
            return await self._download_snapshot(stream, snapshot)
        except OSError as error:
            logger.error("repairing a snapshot: %s", error)
            is_corrupt = isinstance(error, CorruptFile)
        try:
            data = await self._download_snapshot(stream, snapshot)
        except KeyError as error:
            if is_corrupt and not isinstance(error, Unavailable):
                files.get_snapshot_path(stream, snapshot).unlink(missing_ok=True)
                self.needs_repair = True
            raise
        with suppress(OSError):  # A full disk must not fail a read.
            await self._store.write_snapshot(stream, snapshot[0], [data])
        return data

    async def adopt_snapshot(
        self, stream: str, min_index: int, listings: Sequence[StreamListing]
    ) -> int | None:
        """Like copy_snapshot, and then prune the blobs up to the snapshot."""
        if (index := await self.copy_snapshot(stream, min_index, listings, True)) is not None:
            await self._store.prune_blobs(stream, index + 1)
            logger.info("snapshot %d of %r replaces the blobs up to it", index, stream)
        return index

    async def copy_snapshot(
        self,
        stream: str,
        min_index: int,
        listings: Sequence[StreamListing],
        replaces_blobs: bool = False,
    ) -> int | None:
        """Store the oldest intact snapshot from min_index on.

        Return its index, or None if there is none. Raise Unavailable if an outage may hide one.
        """
        files, outage = self._store.files, None
        local_snapshots = await asyncio.to_thread(files.list_snapshots, stream)
        for snapshot in sorted(set(local_snapshots).union(*(item.snapshots for item in listings))):
            if snapshot[0] < min_index:
                continue
            self._store.space.check_space(
                self._refused_snapshot_sizes.get(stream, 0), replaces_blobs
            )
            try:
                data = await self.fetch_snapshot(stream, snapshot)
            except KeyError as error:
                outage = error if isinstance(error, Unavailable) else outage
                continue
            self._refused_snapshot_sizes[stream] = len(data)
            await self._store.write_snapshot(
                stream, snapshot[0], [data], uses_reserve=replaces_blobs
            )
            self._refused_snapshot_sizes.pop(stream, None)
            return snapshot[0]
        if outage:
            raise outage
        return None

    async def rank_snapshots(self, stream: str) -> list[SnapshotId]:
        """Return the snapshots of all replicas whose later blobs are stored, the best first."""
        local, remote = await self.list_local_stream(stream), await self.list_peer_streams(stream)
        first = local.pruned_before
        for listing in sorted(remote, key=lambda listing: -listing.pruned_before):
            if get_index(listing.head) + 1 >= first:
                first = min(first, listing.pruned_before)
        priorities = {
            snapshot: snapshot[0] - MIN_SNAPSHOT_LEAD
            for listing in remote
            for snapshot in listing.snapshots
        }
        for snapshot in local.snapshots:
            is_stale = snapshot[0] < local.pruned_before - 1
            priorities[snapshot] = snapshot[0] - MIN_SNAPSHOT_LEAD * is_stale
        usable = [item for item in priorities if first - 1 <= item[0] <= get_index(local.head)]
        return sorted(usable, key=priorities.__getitem__, reverse=True)

    async def read_snapshot(self, stream: str, max_index: int | None) -> tuple[int, Buffer] | None:
        for snapshot in await self.rank_snapshots(stream):
            if max_index is None or snapshot[0] <= max_index:
                with suppress(KeyError):
                    return snapshot[0], await self.fetch_snapshot(stream, snapshot)
        return None

    async def _download_entries(self, stream: str, indices: Sequence[int]) -> list[Entry]:
        found: dict[int, Entry] = {}
        for peer in self.list_sources():
            with suppress(Unavailable):
                request = EntryRange(stream, indices[0], indices[-1])
                found |= await peer.call("entries", request, dict[int, Entry])
            if all(index in found for index in indices):
                return [found[index] for index in indices]
        raise Unavailable(
            f"no reachable replica has entries {indices[0]} to {indices[-1]} of {stream!r}"
        )

    async def _read_batch(self, stream: str, indices: range) -> list[Entry]:
        entries = await self._store.execute(
            lambda database: database.read_entries(stream, indices[0], indices[-1])
        )
        if missing := [index for index in indices if index not in entries]:
            logger.error("repairing entries %s of %r", missing, stream)
            copies = await self._download_entries(stream, missing)
            entries |= {entry.index: entry for entry in copies}
            with suppress(OSError):
                await self._store.execute(lambda database: database.repair_entries(copies))
        return [entries[index] for index in indices]

    async def read_entries(self, stream: str, first: int, last: int) -> list[Entry]:
        """Return the entries of the local log with first <= index <= last."""
        stop = min(last, get_index(self._store.database.heads.get(stream))) + 1
        entries = []
        for start in range(max(first, 1), stop, BATCH_SIZE):
            entries += await self._read_batch(stream, range(start, min(start + BATCH_SIZE, stop)))
        return entries

    async def replace_blobs_by_snapshot(self, stream: str, before_index: int) -> None:
        """Adopt the newest snapshot of a peer below before_index, if it precedes the local head."""
        listings, first = await self.list_peer_streams(stream), self._get_pruned_before(stream)
        stop = min(before_index, get_index(self._store.database.heads.get(stream)) + 1)
        indices = [
            index for item in listings for index, _ in item.snapshots if first <= index < stop
        ]
        if indices:
            await self.adopt_snapshot(stream, max(indices), listings)

    async def advance_log(self, fence: Fence, head: Entry, uses_reserve: bool = False) -> None:
        """Extend the local log to the committed entry head, each entry after its blobs.

        With uses_reserve, the blobs of up to MAX_UNCHECKED_LAG entries may take reserved space.
        """
        stream = head.stream
        async with self._stream_locks[stream]:
            while (first := get_index(self._store.database.heads.get(stream)) + 1) <= head.index:
                indices = range(first, min(first + BATCH_SIZE, head.index))
                entries = await self._download_entries(stream, indices) if indices else []
                if indices.stop == head.index:
                    entries.append(head)
                try:
                    await self._copy_entry_blobs(fence, entries, head, uses_reserve)
                except DiskFull:
                    self.blocked_streams.add(stream)
                    raise
                await self._store.append_entries(fence, entries, self.accepts_data_loss)
                self.blocked_streams.discard(stream)
                await self._store.delete_expired_blobs(stream, entries[-1].index)
        if self._store.database.heads.get(stream) != head:
            await self._store.execute(lambda database: database.check_entry(head))
