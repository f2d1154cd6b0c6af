"""Stores the control state so that replaced workers and validations add no control entry.

The groups and the validated version are notes, which are overwritten
(journal/design/control-log.md).
"""

import msgspec
from msgspec.structs import replace

from gradcode.jobs.control_entry import encode_control_state, read_control_state
from gradcode.jobs.reader import decode_entry
from gradcode.protocol.leader.grouping import add_former_groups
from gradcode.protocol.leader.home_group_note import (
    FORMER_GROUPS_NOTE_KEY,
    HOME_GROUPS_NOTE_KEY,
    encode_former_groups,
    encode_home_groups,
)
from gradcode.schema.records import CONTROL_STREAM, ControlState
from gradcode.storage.replica import Leadership, Replica

GROUPS_NOTE_KEY = "control/groups"
VALIDATION_NOTE_KEY = "control/validation"


class GroupsNote(msgspec.Struct, frozen=True):
    job_id: str | None
    groups: dict[str, int]
    home_groups: dict[str, int] = {}
    former_groups: dict[str, tuple[int, ...]] = {}


class ValidationNote(msgspec.Struct, frozen=True):
    job_id: str
    submitted_at: float | None
    validated_version: int


def _apply_validation_note(state: ControlState, note: ValidationNote) -> ControlState:
    job = state.job
    if job is None or (job.spec.job_id, job.submitted_at) != (note.job_id, note.submitted_at):
        return state
    version = max(job.validated_version, note.validated_version)
    return replace(state, job=replace(job, validated_version=version))


def _get_job_id(state: ControlState) -> str | None:
    return state.job.spec.job_id if state.job else None


class ControlLog:
    """For one term. Calls of write_state must not overlap."""

    def __init__(self, replica: Replica, leadership: Leadership) -> None:
        self._replica, self._leadership = replica, leadership
        self._written_note: GroupsNote | None = None
        self._written_state: ControlState | None = None

    async def read_state(self) -> ControlState:
        head = self._replica.get_local_head(CONTROL_STREAM)  # The campaign has saved it.
        state = await read_control_state(self._replica, head)
        notes = await self._leadership.read_notes()
        if data := notes.get(VALIDATION_NOTE_KEY):
            state = _apply_validation_note(state, msgspec.msgpack.decode(data, type=ValidationNote))
        if data := notes.get(GROUPS_NOTE_KEY):
            note = msgspec.msgpack.decode(data, type=GroupsNote)
            if note.job_id == _get_job_id(state):
                state = replace(state, groups=note.groups, home_groups=note.home_groups)
                return replace(state, former_groups=note.former_groups)
        return state  # Releases up to 0.2.0 stored the groups in the entry.

    async def write_state(self, state: ControlState, blobs: list[bytes]) -> None:
        previous = self._written_state
        # An early stop or a rate reduction shares one entry with its validated version.
        if previous and (job := state.job) and not blobs and state != previous:
            note = ValidationNote(job.spec.job_id, job.submitted_at, job.validated_version)
            if _apply_validation_note(previous, note) == state:
                await self._leadership.put_note(VALIDATION_NOTE_KEY, msgspec.msgpack.encode(note))
                self._written_state = state
                return
        await self._write_groups_and_entry(state, blobs)
        self._written_state = state

    async def _keep_home_groups(self, next_job_id: str | None) -> None:
        """Copy those of the stored note before that of another job overwrites it."""
        notes = await self._leadership.read_notes()
        if data := notes.get(GROUPS_NOTE_KEY):
            note = msgspec.msgpack.decode(data, type=GroupsNote)
            if note.job_id and note.job_id != next_job_id and note.home_groups:
                data = encode_home_groups(notes, note.job_id, note.home_groups)
                await self._leadership.put_note(HOME_GROUPS_NOTE_KEY, data)
                # A resume draws new groups.
                former_groups = add_former_groups(note.former_groups, note.groups, note.home_groups)
                data = encode_former_groups(notes, note.job_id, former_groups)
                await self._leadership.put_note(FORMER_GROUPS_NOTE_KEY, data)

    async def _write_groups_and_entry(self, state: ControlState, blobs: list[bytes]) -> None:
        note = GroupsNote(_get_job_id(state), state.groups, state.home_groups, state.former_groups)
        body, named_blobs = encode_control_state(state)
        head = self._replica.get_local_head(CONTROL_STREAM)
        if named_blobs:  # An earlier entry references those that head names, which keeps them.
            previous = decode_entry(head, ControlState) if head else ControlState()
            stored_digests = {previous.denials_digest, *previous.deletion_digests}
            blobs = blobs + [blob for key, blob in named_blobs.items() if key not in stored_digests]
        has_new_groups = note != self._written_note
        if has_new_groups:
            if head and _get_job_id(decode_entry(head, ControlState)) != note.job_id:
                await self._keep_home_groups(note.job_id)
            await self._leadership.put_note(GROUPS_NOTE_KEY, msgspec.msgpack.encode(note))
            self._written_note = note
        # An unchanged state is written too, so that a deposed leader cannot report success.
        if not has_new_groups or blobs or head is None or head.body != body:
            await self._leadership.append(CONTROL_STREAM, body, blobs)
