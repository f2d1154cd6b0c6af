"""The revocation set on the replicated disks, as a stream of changes."""

import asyncio
from collections.abc import Callable, Sequence

import msgspec

from gradcode.jobs.reader import decode_entry
from gradcode.schema.records import RECORD_FORMAT, REVOCATION_STREAM
from gradcode.schema.revocations import (
    RECORDS_PER_MESSAGE,
    RevocationRecord,
    RevocationSet,
    convert_legacy_records,
)
from gradcode.storage.replica import Leadership, Replica

RecordSigner = Callable[[list[RevocationRecord]], list[RevocationRecord]]


class RevocationEntry(msgspec.Struct, frozen=True):
    base_index: int  # The entries from this index up to this one have every record.
    records: Sequence[RevocationRecord] = ()
    generations: dict[str, int] = {}  # Only release 0.3.0 wrote these.
    format: int = RECORD_FORMAT


class RevocationLog:
    """The union of the local entries of REVOCATION_STREAM."""

    def __init__(self, replica: Replica, sign_records: RecordSigner) -> None:
        self.records = RevocationSet()
        self._replica, self._sign_records = replica, sign_records
        self._index = self._base_index = 0
        self._lock = asyncio.Lock()

    async def read_changes(self) -> None:
        async with self._lock:
            head = self._replica.get_local_head(REVOCATION_STREAM)
            if head is None or head.index == self._index:
                return
            base_index = decode_entry(head, RevocationEntry).base_index
            first, records = max(base_index, self._index + 1), list[RevocationRecord]()
            for entry in await self._replica.read_entries(REVOCATION_STREAM, first, head.index):
                changes = decode_entry(entry, RevocationEntry)
                records += changes.records
                records += self._sign_records(convert_legacy_records((), changes.generations))
            self.records = self.records.merge_records(records)
            self._index, self._base_index = head.index, base_index

    def create_entries(self, records: list[RevocationRecord]) -> list[RevocationEntry]:
        """Return the entries that add records, which must not be empty.

        After as many entries as there are records, they repeat all records. That at most doubles
        the bytes of a change, and bounds what a starting coordinator reads. Only the last entry
        moves base_index, since the term can end after any of them.
        """
        is_complete = self._index - self._base_index >= self.records.record_count
        records = list(self.records.merge_records(records)) if is_complete else records
        starts = range(0, len(records), RECORDS_PER_MESSAGE)
        *pages, last_page = (records[start : start + RECORDS_PER_MESSAGE] for start in starts)
        last = RevocationEntry(self._index + 1 if is_complete else self._base_index, last_page)
        return [*(RevocationEntry(self._base_index, page) for page in pages), last]


class RevocationWriter:
    """For one term. Concurrent calls share their appends."""

    def __init__(self, replica: Replica, leadership: Leadership, signer: RecordSigner) -> None:
        self._leadership = leadership
        # It is read only at first and after a successful append, so all its records are saved.
        self._log, self._has_read_log = RevocationLog(replica, signer), False
        self._pending: list[RevocationRecord] = []
        self._lock = asyncio.Lock()

    async def save_records(self, records: Sequence[RevocationRecord]) -> RevocationSet:
        """Return the saved set, once it implies records."""
        self._pending += records
        async with self._lock:
            if not self._has_read_log:
                await self._log.read_changes()  # The campaign has saved the local head.
                self._has_read_log = True
            self._pending = self._log.records.select_missing(RevocationSet(self._pending))
            if self._log.records.select_missing(records):
                for entry in self._log.create_entries(self._pending):
                    await self._leadership.append(REVOCATION_STREAM, msgspec.msgpack.encode(entry))
                await self._log.read_changes()
            return self._log.records
