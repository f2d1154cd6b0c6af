"""Background maintenance: verifies and repairs the local data, and deletes orphaned blobs."""

import asyncio
import logging
import time
from contextlib import suppress

from gradcode.storage.copier import BATCH_SIZE, Copier
from gradcode.storage.store import LocalStore

logger = logging.getLogger(__name__)

SCRUB_INTERVAL_S = 24 * 3600
SCRUB_BYTES_PER_SECOND = 20e6
SCRUB_FILES_PER_SECOND = 200
ORPHAN_AGE_S = 3600


class Scrubber:
    def __init__(self, store: LocalStore, copier: Copier) -> None:
        self._store = store
        self._copier = copier

    async def _verify_blob(self, digest: str) -> None:
        try:
            size = len(await self._copier.read_blob(digest))
        except KeyError as error:
            logger.warning("cannot repair blob %s: %s", digest, error)
            size = 0
        await asyncio.sleep(size / SCRUB_BYTES_PER_SECOND + 1 / SCRUB_FILES_PER_SECOND)

    async def verify_data(self) -> None:
        """Read every entry, newest first, and every blob. Reading repairs them."""
        for stream, head in self._store.database.heads.items():
            for last in range(head.index, 0, -BATCH_SIZE):
                entries = await self._copier.read_entries(stream, last - BATCH_SIZE + 1, last)
                for entry in reversed(entries):
                    if entry.index >= self._store.database.pruned_before.get(stream, 0):
                        for digest in entry.blobs:
                            await self._verify_blob(digest)
                await asyncio.sleep(0.05)
        for offset in range(0, self._store.database.pin_count, BATCH_SIZE):
            for digest in filter(None, await self._store.list_pins(offset, BATCH_SIZE)):
                await self._verify_blob(digest)

    def _delete_if_old(self, digest: str) -> None:
        path = self._store.files.get_blob_path(digest)
        with suppress(FileNotFoundError):
            if time.time() - path.stat().st_mtime > ORPHAN_AGE_S:
                path.unlink()
                self._store.staged_digests.discard(digest)

    async def delete_orphans(self) -> None:
        """Delete old blobs that were staged but never appended. The log must be up to date."""
        digests = list(await asyncio.to_thread(self._store.files.list_blobs))
        for start in range(0, len(digests), BATCH_SIZE):
            for digest in await self._store.find_unreferenced(digests[start : start + BATCH_SIZE]):
                await asyncio.to_thread(self._delete_if_old, digest)
