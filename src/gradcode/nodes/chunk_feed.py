"""Pushes the chunks of an update to the workers that hold its parent."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from math import inf

from gradcode.common.hashing import Buffer
from gradcode.protocol.messages import Subscription, UpdateChunk

MAX_UPDATE_COUNT = 3
MAX_RETAINED_BYTES = 256 << 20  # The newest update is kept whatever its size.
# A subscription also covers later updates up to this size, so that a small step needs no new one.
SUBSCRIPTION_WINDOW_BYTES = 2 << 20


@dataclass
class Subscriber:
    parent_id: str
    indexes: frozenset[int]
    offered_bytes: int = 0


class ChunkFeed:
    """A stalled worker is sent at most one update beyond its window."""

    def __init__(self, send: Callable[[str, UpdateChunk, Buffer], None]) -> None:
        self._send = send
        self._updates: dict[str, dict[UpdateChunk, Buffer]] = {}  # By parent_id, oldest first.
        self._subscribers: dict[str, Subscriber] = {}
        self._groups: dict[str, int] = {}  # By worker.

    def record_group(self, group: int, names: Iterable[str]) -> None:
        self._groups.update(dict.fromkeys(names, group))

    def add_chunk(self, header: UpdateChunk, chunk: Buffer) -> None:
        self._updates.setdefault(header.parent_id, {})[header] = chunk
        # All relays serve the groups in the same order, so the first groups compute and upload
        # while the last ones download (journal/relay-pipeline.md).
        for name in sorted(self._subscribers, key=lambda name: self._groups.get(name, inf)):
            self._push_chunk(name, header, chunk)
        while len(self._updates) > (
            MAX_UPDATE_COUNT if self._count_bytes() <= MAX_RETAINED_BYTES else 1
        ):
            del self._updates[next(iter(self._updates))]

    def add_subscription(self, name: str, subscription: Subscription) -> None:
        """Replace the worker's subscription, and send it the chunks that are already here."""
        parent_id = subscription.parent_id
        self._subscribers[name] = Subscriber(parent_id, frozenset(subscription.indexes))
        for header, chunk in self._updates.get(parent_id, {}).items():
            self._push_chunk(name, header, chunk)

    def clear_chunks(self) -> None:
        self._updates.clear()

    def _push_chunk(self, name: str, header: UpdateChunk, chunk: Buffer) -> None:
        subscriber = self._subscribers[name]
        if header.index in subscriber.indexes:
            subscriber.offered_bytes += len(chunk)
            is_in_window = subscriber.offered_bytes <= SUBSCRIPTION_WINDOW_BYTES
            if is_in_window or header.parent_id == subscriber.parent_id:
                self._send(name, header, chunk)

    def _count_bytes(self) -> int:
        return sum(sum(map(len, chunks.values())) for chunks in self._updates.values())
