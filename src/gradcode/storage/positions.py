"""Compares the local log with positions that were seen earlier, to detect a restore.

journal/bugs/storage/restore-rolls-back-saved-versions.md gives the reasons.
"""

from collections.abc import Iterable

from gradcode.pki.position_file import PositionFile
from gradcode.schema.position import EntryId, LogPosition
from gradcode.storage.copier import Copier
from gradcode.storage.entry import DATA_LOSS_NOTE_KEY, Entry, Unavailable, get_index
from gradcode.storage.store import LocalStore


class EntriesLost(Unavailable):
    """The log lacks a saved entry, and only the operator can end the wait."""


class PositionTracker:
    def __init__(self, store: LocalStore, copier: Copier, file: PositionFile) -> None:
        self.file = file
        self._store = store
        self._copier = copier

    def list_recovery_ids(self) -> tuple[str, ...]:
        if (note := self._store.database.notes.get(DATA_LOSS_NOTE_KEY)) is None:
            return (self._store.state.history,)
        # Releases up to 0.4.0 wrote no value, also when they accepted the loss of a rollback.
        return self._store.state.history, *(note.value.decode().split() or [str(note.version[1])])

    def _find_saved_entry(self, stream: str) -> EntryId | None:
        """The last entry may not be saved yet, but it was committed after its parent was."""
        saved_index = self._store.saved_indices.get(stream, 0)
        if (head := self._store.database.heads.get(stream)) is None:
            return None
        if head.index <= saved_index:
            return head.index, head.digest
        return (head.index - 1, head.parent) if head.parent else None

    def get_position(self, streams: Iterable[str]) -> LogPosition:
        """Return the last entries of streams that are known to be saved. Any thread may call it."""
        recovery_ids = self.list_recovery_ids()
        entries = {stream: self._find_saved_entry(stream) for stream in streams}
        return LogPosition(recovery_ids, {key: item for key, item in entries.items() if item})

    async def _read_digest(self, head: Entry, index: int) -> str:
        if index >= head.index - 1:
            return head.digest if index == head.index else head.parent
        return (await self._copier.read_entries(head.stream, index, index))[0].digest

    async def describe_lost_entry(self, position: LogPosition) -> str:
        """Return which entry of position the local log lacks, or ""."""
        if position.is_superseded(self.list_recovery_ids()):
            return ""
        for stream, (index, digest) in position.entries.items():
            head = self._store.database.heads.get(stream)
            if head is None or head.index < index:
                return (
                    f"entry {index} of {stream!r} was saved, but the logs end at {get_index(head)}"
                )
            if await self._read_digest(head, index) != digest:
                return f"entry {index} of {stream!r} was saved, but the logs hold another one"
        return ""

    async def check_positions(self, positions: Iterable[LogPosition | None]) -> None:
        """Store a position that the local log lacks, and raise EntriesLost.

        The local log must hold every entry that the cluster has saved.
        """
        for position in filter(None, positions):
            if description := await self.describe_lost_entry(position):
                if self._store.state.lost_position != position:
                    await self._store.update_state(lost_position=position)
                raise EntriesLost(
                    f"The data directories are older than the cluster's last state: {description}; "
                    "restore newer ones, or start a coordinator with --accept-data-loss."
                )
