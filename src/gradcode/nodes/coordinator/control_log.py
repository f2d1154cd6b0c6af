"""Stores the control state so that replaced workers add no entry to the control stream.

The groups are a note, which is overwritten (journal/design/control-log.md).
"""

import msgspec
from msgspec.structs import replace

from gradcode.jobs.control_entry import encode_control_state, read_control_state
from gradcode.schema.records import CONTROL_STREAM, ControlState
from gradcode.storage.replica import Leadership, Replica

GROUPS_NOTE_KEY = "control/groups"


class GroupsNote(msgspec.Struct, frozen=True):
    job_id: str | None
    groups: dict[str, int]


def _get_job_id(state: ControlState) -> str | None:
    return state.job.spec.job_id if state.job else None


class ControlLog:
    """For one term. Calls of write_state must not overlap."""

    def __init__(self, replica: Replica, leadership: Leadership) -> None:
        self._replica, self._leadership = replica, leadership
        self._written_note: GroupsNote | None = None
        self._written_blob: bytes | None = None  # An earlier entry references it, which keeps it.

    async def read_state(self) -> ControlState:
        head = self._replica.get_local_head(CONTROL_STREAM)  # The campaign has saved it.
        state = await read_control_state(self._replica, head)
        if data := (await self._leadership.read_notes()).get(GROUPS_NOTE_KEY):
            note = msgspec.msgpack.decode(data, type=GroupsNote)
            if note.job_id == _get_job_id(state):
                return replace(state, groups=note.groups)
        return state  # Releases up to 0.2.0 stored the groups in the entry.

    async def write_state(self, state: ControlState, blobs: list[bytes]) -> None:
        note = GroupsNote(_get_job_id(state), state.groups)
        body, blob = encode_control_state(state)
        if blob and blob != self._written_blob:
            blobs = [*blobs, blob]
        head = self._replica.get_local_head(CONTROL_STREAM)
        has_new_groups = note != self._written_note
        if has_new_groups:
            await self._leadership.put_note(GROUPS_NOTE_KEY, msgspec.msgpack.encode(note))
            self._written_note = note
        # An unchanged state is written too, so that a deposed leader cannot report success.
        if not has_new_groups or blobs or head is None or head.body != body:
            await self._leadership.append(CONTROL_STREAM, body, blobs)
        self._written_blob = blob
