"""What a replica needs to know about the application's entries in order to catch up."""

from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, NamedTuple

from gradcode.storage.entry import Entry


async def _is_never_reclaimable(stream: str) -> bool:
    return False


async def _find_no_kept_index(*_: object) -> None:
    return None


class RetentionRules(NamedTuple):
    """The defaults are those of a log that deletes nothing."""

    # From the heads of a stream and of the control stream: the first index whose blobs these
    # entries have not deleted, or None if only a snapshot can replace the stream's blobs. It
    # reads only the control stream's blobs besides, so any one peer can pass a deletion on.
    find_first_kept_index: Callable[
        [Entry, Entry | None, Callable[[str], Awaitable[bytes]]], Awaitable[int | None]
    ] = _find_no_kept_index
    # Whether a replica that lacks disk space may skip the old blobs of a stream.
    is_reclaimable: Callable[[str], Coroutine[Any, Any, bool]] = _is_never_reclaimable
    # From the head of the control stream: the earliest use time that a pin may get now. Use times
    # are compared with the leader's clock, which may be ahead of this replica's.
    find_min_use_time: Callable[[Entry], float] = lambda _: 0.0
