"""The work of the leader during one term: takeover, appends and notes."""

import asyncio
import itertools
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine, Sequence
from contextlib import suppress
from typing import Any, NamedTuple, TypeVar

from gradcode.common.spans import record_span
from gradcode.schema.records import CONTROL_STREAM
from gradcode.storage.copier import Copier, run_all
from gradcode.storage.entry import (
    RESERVED_NOTE_KEYS,
    STAGING_ENTRY_COUNT,
    DivergedLog,
    Entry,
    Expiry,
    LeadershipLost,
    Note,
    Unavailable,
    get_digest,
    get_index,
)
from gradcode.storage.ledger import Holder, LeaderRecord, Ledger
from gradcode.storage.majority import BlobData, MajorityWriter, hash_blob, list_buffers
from gradcode.storage.messages import Fence, HolderRequest
from gradcode.storage.peers import RETRY_INTERVAL_S
from gradcode.storage.scrubber import ORPHAN_AGE_S
from gradcode.storage.store import LocalStore

logger = logging.getLogger(__name__)
T = TypeVar("T")

STAGING_LIFETIME_S = ORPHAN_AGE_S / 4


class Staging(NamedTuple):
    started_at: float
    expiry: Expiry | None


class LeaderTerm:
    def __init__(
        self,
        record: LeaderRecord,
        ledger: Ledger,
        store: LocalStore,
        copier: Copier,
        writer: MajorityWriter,
    ) -> None:
        self.record = record
        self.ledger = ledger
        self.start_reason = ""
        self.end_reason: str | None = None
        self.on_end: Callable[[], object] = lambda: None
        self._fence = Fence(ledger.fence.generation, record.term)
        self._store = store
        self._copier = copier
        self._writer = writer
        self._tasks: set[asyncio.Task[Any]] = set()
        self._stream_locks: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._staged: dict[str, tuple[Holder, Staging]] = {}
        self._note_sequence = itertools.count()

    def end(self, reason: str) -> None:
        if self.end_reason is None:
            logger.info("term %d has ended: %s", self.record.term, reason)
            self.end_reason = reason
            for task in self._tasks:
                task.cancel()
            self.on_end()

    async def run(self, operation: Coroutine[Any, Any, T]) -> T:
        """Run operation until it finishes or the term ends, even if the caller is cancelled."""

        def finish(task: asyncio.Task[Any]) -> None:
            self._tasks.discard(task)
            error = None if task.cancelled() else task.exception()
            if isinstance(error, OSError | LeadershipLost | Unavailable | DivergedLog):
                self.end(f"a write failed: {error}")

        task = asyncio.create_task(operation)
        task.add_done_callback(finish)
        self._tasks.add(task)
        if self.end_reason is not None:
            task.cancel()
        await asyncio.wait([task])
        if self.end_reason is not None and (task.cancelled() or task.exception()):
            raise LeadershipLost(f"term {self.record.term} has ended: {self.end_reason}")
        return task.result()

    async def _commit(self, entry: Entry, previous_digest: str, holders: set[Holder]) -> bool:
        """Make entry the head in etcd. Return False if an incarnation in holders has ended."""
        ledger = self.ledger
        while True:  # After a timeout, the reply to the repeated transaction shows the outcome.
            with suppress(Unavailable):
                await ledger.commit_head(self.record, entry, previous_digest, holders)
                break
        head = ledger.heads.get(entry.stream)
        if head == entry:
            return True
        if ledger.leader != self.record or get_digest(head) != previous_digest:
            raise LeadershipLost(f"etcd is at term {ledger.leader.term}")
        return False

    async def take_over(self) -> None:
        """Fence off earlier leaders, then make every head and note durable on a majority."""
        remote = await self._writer.promise_term(self._fence)
        local_heads, local_notes = self._store.database.heads, self._store.database.notes
        sources = [dict(self.ledger.heads), local_heads, remote.heads]
        for stream in sorted(set().union(*sources)):
            committed, *recorded = heads = [source.get(stream) for source in sources]
            head = max((head for head in heads if head), key=get_index)
            if recorded != [head, head]:
                await self._writer.write_entry(self._fence, head)
            if committed != head:  # etcd is new, after a recovery of all three replicas.
                await self._commit(head, get_digest(committed), set())
        for key in local_notes.keys() | remote.notes.keys():
            notes = [local_notes.get(key), remote.notes.get(key)]
            if notes[0] != notes[1]:
                newest = max((note for note in notes if note), key=lambda note: note.version)
                await self._writer.write_note(self._fence, newest)

    async def stage_blob(self, data: BlobData, stream: str | None) -> str:
        digest, _ = await self._write_blob(data, stream)
        return digest

    async def _write_blob(self, data: BlobData, stream: str | None) -> tuple[str, Holder]:
        buffers, expiry = list_buffers(data), None
        digest = await hash_blob(buffers)
        if stream is not None:
            expiry = Expiry(stream, self._get_head_index(stream) + STAGING_ENTRY_COUNT)
        started_at = time.monotonic()
        holder = await self._writer.stage_blob(digest, buffers, expiry)
        record_span("save", 0, started_at, time.monotonic(), "blob")
        self._staged[digest] = holder, Staging(started_at, expiry)
        return digest, holder

    def _get_head_index(self, stream: str) -> int:
        return get_index(self._store.database.heads.get(stream))

    def _is_retained(self, staging: Staging) -> bool:
        """Return whether no replica deletes a staged blob before the next append."""
        expiry = staging.expiry
        return time.monotonic() - staging.started_at < STAGING_LIFETIME_S and (
            expiry is None or self._get_head_index(expiry.stream) < expiry.last_index
        )

    async def _find_holder(self, blob: BlobData | str, stream: str) -> tuple[str, Holder]:
        if not isinstance(blob, str):
            return await self._write_blob(blob, stream)
        if blob in self._staged:
            holder, staging = self._staged[blob]
            if staging.expiry is None or staging.expiry.stream == stream:
                return blob, holder
        head_index = self._get_head_index(stream)
        expiry = Expiry(stream, head_index + STAGING_ENTRY_COUNT)
        request = HolderRequest(blob, head_index + 1, expiry)
        if peer_holder := await self._writer.find_holder(request):
            return blob, peer_holder
        return await self._write_blob(await self._copier.read_blob(blob), stream)

    async def append(self, stream: str, body: bytes, blobs: Sequence[BlobData | str]) -> Entry:
        async with self._stream_locks[stream]:
            head, started_at = self._store.database.heads.get(stream), time.monotonic()
            while True:
                self._staged = {k: v for k, v in self._staged.items() if self._is_retained(v[1])}
                staged = await run_all(self._find_holder(blob, stream) for blob in blobs)
                digests = tuple(digest for digest, _ in staged)
                for digest in digests:
                    self._staged.pop(digest, None)
                entry = Entry(stream, get_index(head) + 1, get_digest(head), body, digests)
                holders = {(self.record.name, self.record.incarnation)}
                if await self._commit(entry, entry.parent, holders.union(h for _, h in staged)):
                    break
                await asyncio.sleep(RETRY_INTERVAL_S)
            await self._writer.write_entry(self._fence, entry)
            if blobs and stream != CONTROL_STREAM:  # The entry is a version.
                record_span("save", entry.index, started_at, time.monotonic(), "commit")
            return entry

    async def find_space_shortage(self, size: int) -> str:
        """See MajorityWriter.find_space_shortage. Its exception ends the term."""
        return self._writer.find_space_shortage(self.record.name, size)

    async def put_note(self, key: str, value: bytes) -> None:
        version = (self.record.term, next(self._note_sequence))
        await self._writer.write_note(self._fence, Note(key, version, value))

    async def read_notes(self) -> dict[str, bytes]:
        notes = self._store.database.notes
        self._store.check_fence(self._fence)
        return {key: note.value for key, note in notes.items() if key not in RESERVED_NOTE_KEYS}
