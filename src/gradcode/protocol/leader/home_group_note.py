"""The home groups and former groups of the jobs that another has followed, for their resume."""

from collections.abc import Mapping
from typing import TypeVar

from msgspec import msgpack

HOME_GROUPS_NOTE_KEY = "control/home-groups"
FORMER_GROUPS_NOTE_KEY = "control/former-groups"
MAX_NOTE_BYTES = 2 << 20

Groups = TypeVar("Groups")


def decode_home_groups(notes: Mapping[str, bytes]) -> dict[str, dict[str, int]]:
    """Return the home groups by job id, oldest first."""
    return msgpack.decode(notes.get(HOME_GROUPS_NOTE_KEY, b"\x80"), type=dict[str, dict[str, int]])


def decode_former_groups(notes: Mapping[str, bytes]) -> dict[str, dict[str, tuple[int, ...]]]:
    """Return the former groups by job id, oldest first."""
    data = notes.get(FORMER_GROUPS_NOTE_KEY, b"\x80")
    return msgpack.decode(data, type=dict[str, dict[str, tuple[int, ...]]])


def encode_home_groups(
    notes: Mapping[str, bytes], job_id: str, home_groups: dict[str, int]
) -> bytes:
    return _encode_note(decode_home_groups(notes), job_id, home_groups)


def encode_former_groups(
    notes: Mapping[str, bytes], job_id: str, former_groups: dict[str, tuple[int, ...]]
) -> bytes:
    return _encode_note(decode_former_groups(notes), job_id, former_groups)


def _encode_note(by_job: dict[str, Groups], job_id: str, groups: Groups) -> bytes:
    """Return by_job with this job added, and without the oldest beyond MAX_NOTE_BYTES."""
    by_job.pop(job_id, None)
    by_job[job_id] = groups
    while len(note := msgpack.encode(by_job)) > MAX_NOTE_BYTES:
        del by_job[next(iter(by_job))]
    return note
