"""Stores the control state so that replaced workers add no entry to the control stream.

The groups are a note, which is overwritten. The key generations, which followers need too, are a
stream of changes (journal/design/control-log.md).
"""

import msgspec
from msgspec.structs import replace

from gradcode.jobs.reader import decode_entry
from gradcode.schema.records import CONTROL_STREAM, KEY_STREAM, RECORD_FORMAT, ControlState
from gradcode.storage.entry import MAX_BODY_SIZE
from gradcode.storage.replica import Leadership, Replica

GROUPS_NOTE_KEY = "control/groups"
MAX_GENERATIONS_SIZE = MAX_BODY_SIZE // 4  # In one KeyEntry.


class GroupsNote(msgspec.Struct, frozen=True):
    job_id: str | None
    groups: dict[str, int]


class KeyEntry(msgspec.Struct, frozen=True):
    generations: dict[str, int]
    base_index: int  # The entries from this index up to this one have every name.
    format: int = RECORD_FORMAT


def _split_generations(generations: dict[str, int]) -> list[dict[str, int]]:
    """Return parts of generations that each fit in a KeyEntry."""
    if len(generations) == 1 or len(msgspec.msgpack.encode(generations)) <= MAX_GENERATIONS_SIZE:
        return [generations]
    items, middle = list(generations.items()), len(generations) // 2
    return _split_generations(dict(items[:middle])) + _split_generations(dict(items[middle:]))


class KeyGenerations:
    """The result of the local key stream."""

    def __init__(self, replica: Replica) -> None:
        self.by_name: dict[str, int] = {}  # Replaced, never modified.
        self._replica = replica
        self._index = self._base_index = 0

    async def read_changes(self) -> None:
        head = self._replica.get_local_head(KEY_STREAM)
        if head is None or head.index == self._index:
            return
        base_index, generations = decode_entry(head, KeyEntry).base_index, dict(self.by_name)
        first = max(base_index, self._index + 1)
        for entry in await self._replica.read_entries(KEY_STREAM, first, head.index):
            generations |= decode_entry(entry, KeyEntry).generations
        self.by_name, self._index, self._base_index = generations, head.index, base_index

    def create_entries(self, generations: dict[str, int]) -> list[KeyEntry]:
        """Return the next entries, or none if generations are stored.

        After as many changes as there were names, they have all names. That at most doubles the
        bytes of a change, and bounds what a starting coordinator reads. Only the last entry moves
        base_index, since the term can end after any of them.
        """
        if not (changes := dict(generations.items() - self.by_name.items())):
            return []
        is_complete = self._index - self._base_index >= len(self.by_name)
        *parts, last_part = _split_generations(generations if is_complete else changes)
        last_entry = KeyEntry(last_part, self._index + 1 if is_complete else self._base_index)
        return [*(KeyEntry(part, self._base_index) for part in parts), last_entry]


def _get_job_id(state: ControlState) -> str | None:
    return state.job.spec.job_id if state.job else None


class ControlLog:
    """For one term. Calls of write_state must not overlap."""

    def __init__(self, replica: Replica, leadership: Leadership) -> None:
        self._replica, self._leadership = replica, leadership
        self._written_note: GroupsNote | None = None
        self._keys = KeyGenerations(replica)

    async def read_state(self) -> ControlState:
        head = self._replica.get_local_head(CONTROL_STREAM)  # The campaign has saved it.
        state = decode_entry(head, ControlState) if head else ControlState()
        await self._keys.read_changes()
        state = replace(state, key_generations=self._keys.by_name)
        if data := (await self._leadership.read_notes()).get(GROUPS_NOTE_KEY):
            note = msgspec.msgpack.decode(data, type=GroupsNote)
            if note.job_id == _get_job_id(state):
                return replace(state, groups=note.groups)
        return state  # Releases up to 0.2.0 stored the groups in the entry.

    async def write_state(self, state: ControlState, blobs: list[bytes]) -> None:
        note = GroupsNote(_get_job_id(state), state.groups)
        body = msgspec.msgpack.encode(replace(state, groups={}, key_generations={}))
        head = self._replica.get_local_head(CONTROL_STREAM)
        has_new_groups = note != self._written_note
        if has_new_groups:
            await self._leadership.put_note(GROUPS_NOTE_KEY, msgspec.msgpack.encode(note))
            self._written_note = note
        await self._keys.read_changes()
        for key_entry in (key_entries := self._keys.create_entries(state.key_generations)):
            await self._leadership.append(KEY_STREAM, msgspec.msgpack.encode(key_entry))
        # An unchanged state is written too, so that a deposed leader cannot report success.
        if not (has_new_groups or key_entries) or blobs or head is None or head.body != body:
            await self._leadership.append(CONTROL_STREAM, body, blobs)
