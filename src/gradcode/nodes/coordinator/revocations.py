"""All revocation records that one coordinator has: those of its log and of its own file."""

import asyncio
import logging
from collections.abc import Iterable
from contextlib import suppress

from gradcode.nodes.coordinator.denials import Denial, find_denial
from gradcode.nodes.coordinator.revocation_log import RevocationLog
from gradcode.pki.credentials import CA_FILE, Credentials, Identity
from gradcode.pki.record_signatures import RecordVerifier, sign_records
from gradcode.pki.revocation_file import (
    RevocationFile,
    get_coordinator_file_path,
    read_legacy_coordinator_files,
)
from gradcode.schema.records import ControlState
from gradcode.schema.revocations import RevocationRecord
from gradcode.storage.replica import Replica

logger = logging.getLogger(__name__)
COPY_TIMEOUT_SECONDS = 5.0


def has_all_records(replica: Replica, control: ControlState) -> bool:
    """Return whether the authority has merged since the last founding that could lose records."""
    merged_at = (control.revocations_founding_id, control.revocations_data_loss_id)
    return merged_at == (replica.founding_id, replica.data_loss_id)


class CoordinatorRevocations:
    """The file is in the credentials directory, which no restore of a data directory reverts."""

    def __init__(self, credentials: Credentials, replica: Replica) -> None:
        self._credentials, self._replica = credentials, replica
        self.verifier = RecordVerifier((credentials.directory / CA_FILE).read_bytes())
        self._file = RevocationFile(get_coordinator_file_path(credentials), self.verifier)
        self._copied_records = stored = self._file.read_records()
        self._copy_task: asyncio.Task[None] | None = None
        legacy_records = stored.select_missing(read_legacy_coordinator_files(credentials))
        self.records = stored.merge_records(self.sign_records(legacy_records))
        self.unlogged_records = list(self.records)  # Those of records that the local log lacks.
        self.log, self._founding_id = RevocationLog(replica, self.sign_records), ""

    def sign_records(self, records: Iterable[RevocationRecord]) -> list[RevocationRecord]:
        return sign_records(records, self._credentials.sign, self._credentials.certificate)

    def find_denial(self, peer: Identity, control: ControlState) -> Denial | None:
        return find_denial(peer, control, self.records, has_all_records(self._replica, control))

    async def read_changes(self) -> None:
        logged_records = self.log.records
        if self._founding_id != (founding_id := self._replica.founding_id):  # Entries may be gone.
            self._founding_id = founding_id
            self.log = RevocationLog(self._replica, self.sign_records)
        await self.log.read_changes()
        if self.log.records is not logged_records:
            self.records = self.records.merge_records(self.log.records)
            self.unlogged_records = self.log.records.select_missing(self.records)

    async def update_file(self) -> None:
        """On a hung volume, return after COPY_TIMEOUT_SECONDS while the copy continues."""
        if self.records is not self._copied_records:
            if self._copy_task is None or self._copy_task.done():
                self._copy_task = asyncio.create_task(self._copy_records())
            with suppress(TimeoutError):
                await asyncio.wait_for(asyncio.shield(self._copy_task), COPY_TIMEOUT_SECONDS)

    async def _copy_records(self) -> None:
        while (records := self.records) is not self._copied_records:
            try:
                await asyncio.to_thread(self._file.add_records, records)
            except OSError as error:  # The directory may be read-only.
                logger.warning("cannot copy the revocations to %s: %s", self._file.path, error)
            self._copied_records = records
