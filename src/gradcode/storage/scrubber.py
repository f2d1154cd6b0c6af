"""Background maintenance: verifies and repairs the local data, and deletes orphaned blobs."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from functools import partial

from gradcode.common.hashing import Buffer
from gradcode.storage.copier import BATCH_SIZE, Copier
from gradcode.storage.entry import Unavailable
from gradcode.storage.repair import StreamRepairer
from gradcode.storage.store import LocalStore

logger = logging.getLogger(__name__)

SCRUB_INTERVAL_S = 24 * 3600
SCRUB_BYTES_PER_SECOND = 20e6
SCRUB_FILES_PER_SECOND = 200
ORPHAN_AGE_S = 3600


class Scrubber:
    def __init__(self, store: LocalStore, copier: Copier, repairer: StreamRepairer) -> None:
        self._store = store
        self._copier = copier
        self._repairer = repairer
        # By the description of a file whose repair waits for a peer.
        self._pending_reads: dict[str, Callable[[], Awaitable[Buffer]]] = {}

    async def _verify_file(self, description: str, read: Callable[[], Awaitable[Buffer]]) -> None:
        size = 0
        try:
            size = len(await read())
        except Unavailable:
            self._pending_reads[description] = read
        except KeyError:  # Retention has deleted the file, or else the repair reports its loss.
            self._copier.needs_repair = True
        await asyncio.sleep(size / SCRUB_BYTES_PER_SECOND + 1 / SCRUB_FILES_PER_SECOND)

    async def _verify_blob(self, digest: str) -> None:
        await self._verify_file(f"blob {digest}", partial(self._read_blob, digest))

    async def _read_blob(self, digest: str) -> bytes:
        try:
            return await self._copier.read_blob(digest)
        except KeyError as error:
            if await self._store.find_unreferenced([digest]):
                return b""
            if not isinstance(error, Unavailable):
                logger.error("no replica has an intact copy of blob %s", digest)
            raise

    async def run_pending_repairs(self) -> None:
        for description in list(self._pending_reads):
            await self._verify_file(description, self._pending_reads.pop(description))
        if self._copier.needs_repair:
            self._copier.needs_repair = False
            try:
                await self._repairer.repair_streams()
            except Exception:
                self._copier.needs_repair = True
                raise

    async def verify_data(self) -> None:
        """Read every snapshot, every entry, newest first, and every blob. Reading repairs them."""
        self._copier.needs_repair = True
        for stream in self._store.database.heads:
            for snapshot in await asyncio.to_thread(self._store.files.list_snapshots, stream):
                read = partial(self._copier.fetch_snapshot, stream, snapshot)
                await self._verify_file(f"snapshot {snapshot[0]} of {stream!r}", read)
        for stream, head in self._store.database.heads.items():
            for last in range(head.index, 0, -BATCH_SIZE):
                entries = await self._copier.read_entries(stream, last - BATCH_SIZE + 1, last)
                for entry in reversed(entries):
                    if entry.index >= self._store.database.pruned_before.get(stream, 0):
                        for digest in entry.blobs:
                            await self._verify_blob(digest)
                await asyncio.sleep(0.05)
        for offset in range(0, self._store.database.pin_count, BATCH_SIZE):
            for digest in (await self._store.list_pins(offset, BATCH_SIZE)).use_times:
                await self._verify_blob(digest)

    def _list_old_blobs(self) -> list[str]:
        files, max_time = self._store.files, time.time() - ORPHAN_AGE_S
        return [item for item in files.list_blobs() if (files.get_use_time(item) or 0) < max_time]

    async def delete_orphans(self) -> None:
        """Delete old blobs that were staged but never appended. The log must be up to date."""
        store, digests = self._store, await asyncio.to_thread(self._list_old_blobs)
        max_time = time.monotonic() - ORPHAN_AGE_S
        store.release_blobs([item for item, at in store.staged_digests.items() if at < max_time])
        await store.delete_unused_blobs(digests)
