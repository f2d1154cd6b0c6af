"""The leader's recent updates and snapshots, from which any worker reaches any live plan."""

import asyncio
import time
from collections.abc import Callable, Collection
from dataclasses import dataclass

from gradcode.common.hashing import Buffer, compute_digest
from gradcode.nodes.downloads import SNAPSHOT_CHUNK_SIZE
from gradcode.protocol.leader.weight_retention import (
    RETAINED_UPDATE_COUNT,
    count_retained_snapshots,
    count_retained_updates,
)
from gradcode.protocol.messages import SyncReply, SyncRequest, UpdateManifest
from gradcode.schema.task import FloatArray
from gradcode.training.chain import Checkpoint

SNAPSHOT_IDLE_SECONDS = 30.0
# Eight 4-bit updates are as large as a snapshot, so a longer path starts from a new snapshot.
# Workers that join together share one, which relays then fetch once.
MAX_PATH_LENGTH = 12


@dataclass
class Snapshot:
    weights_id: str
    digests: tuple[str, ...]
    chunks: dict[str, Buffer]
    used_at: float


def create_snapshot(weights_id: str, weights: FloatArray) -> Snapshot:
    data = weights.data.cast("B")
    chunks = [data[i : i + SNAPSHOT_CHUNK_SIZE] for i in range(0, len(data), SNAPSHOT_CHUNK_SIZE)]
    digests = tuple(map(compute_digest, chunks))
    return Snapshot(weights_id, digests, dict(zip(digests, chunks, strict=True)), time.monotonic())


class WeightServer:
    def __init__(self, get_saved: Callable[[], Checkpoint]) -> None:
        self._get_saved = get_saved
        self._updates: dict[str, tuple[UpdateManifest, dict[str, Buffer]]] = {}
        self._snapshots: list[Snapshot] = []
        self._retained_count = RETAINED_UPDATE_COUNT
        self._snapshot_lock = asyncio.Lock()

    def add_update(self, weights_id: str, update: UpdateManifest, chunks: list[Buffer]) -> None:
        self._updates[weights_id] = (update, dict(zip(update.chunks, chunks, strict=True)))
        self._retained_count = count_retained_updates(sum(map(len, chunks)))
        if len(self._updates) > self._retained_count:
            del self._updates[next(iter(self._updates))]
        expiry = time.monotonic() - SNAPSHOT_IDLE_SECONDS
        self._snapshots = [snapshot for snapshot in self._snapshots if snapshot.used_at > expiry]

    def get_blob(self, digest: str) -> Buffer | None:
        for _, chunks in reversed(self._updates.values()):
            if digest in chunks:
                return chunks[digest]
        for snapshot in self._snapshots:
            if digest in snapshot.chunks:
                snapshot.used_at = time.monotonic()
                return snapshot.chunks[digest]
        return None

    async def answer_request(self, request: SyncRequest) -> SyncReply:
        target = request.weights_id
        if path := self._find_path(target, request.known_ids, self._retained_count * 3 // 4):
            return SyncReply(target, path[0], (), path[1])
        async with self._snapshot_lock:
            saved = self._get_saved()
            if not self._find_snapshot_path(target) and self._find_path(
                target, [saved.weights_id], MAX_PATH_LENGTH
            ):
                snapshot = await asyncio.to_thread(
                    create_snapshot, saved.weights_id, saved.state.weights
                )
                count = count_retained_snapshots(saved.state.weights.nbytes)
                self._snapshots = [*self._snapshots, snapshot][-count:]
            return self._find_snapshot_path(target) or SyncReply(target, "")

    def _find_snapshot_path(self, target: str) -> SyncReply | None:
        snapshots = {snapshot.weights_id: snapshot for snapshot in self._snapshots}
        # The path's updates must still be here once the snapshot has been downloaded.
        path = self._find_path(target, snapshots, min(MAX_PATH_LENGTH, self._retained_count // 2))
        if path is None:
            return None
        snapshots[path[0]].used_at = time.monotonic()
        return SyncReply(target, path[0], snapshots[path[0]].digests, path[1])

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
