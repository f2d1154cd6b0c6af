"""Copies the log's position to the credentials directory, where it reveals a later restore."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from gradcode.errors import GradcodeError
from gradcode.schema.records import CONTROL_STREAM, REVOCATION_STREAM, ControlState
from gradcode.storage.entry import get_index
from gradcode.storage.replica import Replica

POLL_SECONDS = 0.25


def list_position_streams(control: ControlState | None) -> list[str]:
    """A control entry follows the last version of each earlier job."""
    job_ids = [control.job.spec.job_id] if control and control.job else []
    return [CONTROL_STREAM, REVOCATION_STREAM, *job_ids]


async def follow_position(replica: Replica, get_control: Callable[[], ControlState | None]) -> None:
    previous_indices: dict[str, int] = {}
    while True:
        await asyncio.sleep(POLL_SECONDS)
        if not replica.is_ready:
            continue
        streams = list_position_streams(get_control())
        await replica.store_position(position := replica.get_position(streams))
        indices = {stream: get_index(replica.get_local_head(stream)) for stream in streams}
        for stream, index in indices.items():
            # Without a successor, only a read shows a follower that the last entry is saved.
            if previous_indices.get(stream) == index > position.get_index(stream):
                with suppress(GradcodeError):
                    await replica.read_head(stream)
        previous_indices = indices
