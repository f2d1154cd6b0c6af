"""Pushes the chunks of an update to the workers that hold its parent."""

from collections.abc import Callable

from gradcode.common.hashing import Buffer
from gradcode.protocol.messages import UpdateChunk

MAX_UPDATE_COUNT = 3
MAX_RETAINED_BYTES = 256 << 20  # The newest update is kept whatever its size.


class ChunkFeed:
    """A worker subscribes to one parent at a time, so a stalled one is sent one update at most."""

    def __init__(self, send: Callable[[str, UpdateChunk, Buffer], None]) -> None:
        self._send = send
        self._updates: dict[str, dict[UpdateChunk, Buffer]] = {}  # By parent_id, oldest first.
        self._parent_ids: dict[str, str] = {}  # By subscriber.

    def add_chunk(self, header: UpdateChunk, chunk: Buffer) -> None:
        self._updates.setdefault(header.parent_id, {})[header] = chunk
        for name, parent_id in self._parent_ids.items():
            if parent_id == header.parent_id:
                self._send(name, header, chunk)
        while len(self._updates) > (
            MAX_UPDATE_COUNT if self._count_bytes() <= MAX_RETAINED_BYTES else 1
        ):
            del self._updates[next(iter(self._updates))]

    def add_subscription(self, name: str, parent_id: str) -> None:
        """Replace the worker's subscription, and send it the chunks that are already here."""
        self._parent_ids[name] = parent_id
        for header, chunk in self._updates.get(parent_id, {}).items():
            self._send(name, header, chunk)

    def clear_chunks(self) -> None:
        self._updates.clear()

    def _count_bytes(self) -> int:
        return sum(sum(map(len, chunks.values())) for chunks in self._updates.values())
