"""The home groups of the jobs that another has followed, for their resume."""

from collections.abc import Mapping

from msgspec import msgpack

HOME_GROUPS_NOTE_KEY = "control/home-groups"
MAX_NOTE_BYTES = 2 << 20


def decode_home_groups(notes: Mapping[str, bytes]) -> dict[str, dict[str, int]]:
    """Return the home groups by job id, oldest first."""
    return msgpack.decode(notes.get(HOME_GROUPS_NOTE_KEY, b"\x80"), type=dict[str, dict[str, int]])


def encode_home_groups(
    notes: Mapping[str, bytes], job_id: str, home_groups: dict[str, int]
) -> bytes:
    """Return the note with this job added, and without the oldest beyond MAX_NOTE_BYTES."""
    by_job = decode_home_groups(notes)
    by_job.pop(job_id, None)
    by_job[job_id] = home_groups
    while len(note := msgpack.encode(by_job)) > MAX_NOTE_BYTES:
        del by_job[next(iter(by_job))]
    return note
