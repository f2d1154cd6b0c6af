"""The leader's recent updates and snapshots, from which any worker reaches any live plan."""

import asyncio
from collections import deque
from collections.abc import Callable, Collection
from dataclasses import dataclass

from gradcode.common.hashing import Buffer, compute_digest
from gradcode.protocol.messages import SyncReply, SyncRequest, UpdateManifest
from gradcode.schema.task import FloatArray
from gradcode.training.chain import Checkpoint

SNAPSHOT_CHUNK_SIZE = 1 << 20
RETAINED_UPDATE_COUNT = 32
# Eight 4-bit updates are as large as a snapshot, so a longer path starts from a new snapshot.
# Workers that join together share one, which relays then fetch once.
MAX_PATH_LENGTH = 12


@dataclass(frozen=True)
class Snapshot:
    weights_id: str
    digests: tuple[str, ...]
    chunks: dict[str, Buffer]


def create_snapshot(weights_id: str, weights: FloatArray) -> Snapshot:
    data = weights.data.cast("B")
    chunks = [data[i : i + SNAPSHOT_CHUNK_SIZE] for i in range(0, len(data), SNAPSHOT_CHUNK_SIZE)]
    digests = tuple(map(compute_digest, chunks))
    return Snapshot(weights_id, digests, dict(zip(digests, chunks, strict=True)))


class WeightServer:
    def __init__(self, get_saved: Callable[[], Checkpoint]) -> None:
        self._get_saved = get_saved
        self._updates: dict[str, tuple[UpdateManifest, dict[str, Buffer]]] = {}
        self._snapshots: deque[Snapshot] = deque(maxlen=3)
        self._snapshot_lock = asyncio.Lock()

    def add_update(self, weights_id: str, update: UpdateManifest, chunks: list[Buffer]) -> None:
        self._updates[weights_id] = (update, dict(zip(update.chunks, chunks, strict=True)))
        if len(self._updates) > RETAINED_UPDATE_COUNT:
            del self._updates[next(iter(self._updates))]

    def get_blob(self, digest: str) -> Buffer | None:
        for _, chunks in reversed(self._updates.values()):
            if digest in chunks:
                return chunks[digest]
        return next((s.chunks[digest] for s in self._snapshots if digest in s.chunks), None)

    async def answer_request(self, request: SyncRequest) -> SyncReply:
        target = request.weights_id
        if path := self._find_path(target, request.known_ids, RETAINED_UPDATE_COUNT - 8):
            return SyncReply(target, path[0], (), path[1])
        async with self._snapshot_lock:
            saved = self._get_saved()
            if not self._find_snapshot_path(target) and self._find_path(
                target, [saved.weights_id], MAX_PATH_LENGTH
            ):
                snapshot = await asyncio.to_thread(
                    create_snapshot, saved.weights_id, saved.state.weights
                )
                self._snapshots.append(snapshot)
            return self._find_snapshot_path(target) or SyncReply(target, "")

    def _find_snapshot_path(self, target: str) -> SyncReply | None:
        digests = {snapshot.weights_id: snapshot.digests for snapshot in self._snapshots}
        path = self._find_path(target, digests, MAX_PATH_LENGTH)
        return path and SyncReply(target, path[0], digests[path[0]], path[1])

    def _find_path(
        self, weights_id: str, base_ids: Collection[str], max_length: int
    ) -> tuple[str, tuple[UpdateManifest, ...]] | None:
        """Return the nearest ancestor in base_ids, and the updates that lead from it."""
        updates: list[UpdateManifest] = []
        while weights_id not in base_ids:
            if weights_id not in self._updates or len(updates) == max_length:
                return None
            updates.append(self._updates[weights_id][0])
            weights_id = updates[-1].parent_id
        return weights_id, tuple(reversed(updates))
