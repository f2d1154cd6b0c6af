"""Tells a worker how to reach the newest plan's parent: by updates, or from a snapshot."""

from collections import OrderedDict
from dataclasses import dataclass
from functools import partial

from gradcode.common.hashing import Buffer, compute_short_digest
from gradcode.protocol.environment import Environment
from gradcode.protocol.manifests import (
    SNAPSHOT_PIECE_SIZE,
    count_retained_updates,
    find_update_path,
    get_snapshot_piece,
)
from gradcode.protocol.messages import SyncReply, SyncRequest, UpdateManifest
from gradcode.schema.task import FloatArray

SNAPSHOT_IDLE_SECONDS = 15.0
# Workers that join within this many versions share a snapshot, which relays then fetch once.
MAX_SNAPSHOT_AGE = 2
RETAINED_SNAPSHOT_BYTES, MIN_SNAPSHOT_COUNT = 256 << 20, 2


@dataclass
class Snapshot:
    weights_id: str
    digests: bytes
    pieces: dict[str, Buffer]  # By short digest.
    used_at: float = 0.0


def create_snapshot(weights_id: str, weights: FloatArray) -> Snapshot:
    count = -(-weights.nbytes // SNAPSHOT_PIECE_SIZE)
    pieces = [get_snapshot_piece(weights, index) for index in range(count)]
    digests = [compute_short_digest(piece) for piece in pieces]
    by_digest = {digest.hex(): piece for digest, piece in zip(digests, pieces, strict=True)}
    return Snapshot(weights_id, b"".join(digests), dict(by_digest))


class WeightServer:
    def __init__(self, environment: Environment, update_size: int) -> None:
        self._environment = environment
        self._update_count = count_retained_updates(update_size)
        self.updates: OrderedDict[str, UpdateManifest] = OrderedDict()  # By their weights_id.
        self._snapshots: dict[str, Snapshot] = {}
        self._requests: dict[str, SyncRequest] = {}  # By worker.
        self._is_hashing = False

    @property
    def has_requests(self) -> bool:
        return bool(self._requests)

    def add_update(self, update: UpdateManifest) -> None:
        self.updates[update.weights_id] = update
        if len(self.updates) > self._update_count:
            self.updates.popitem(last=False)

    def add_request(self, name: str, request: SyncRequest) -> None:
        self._requests[name] = request

    def get_blob(self, digest: str) -> Buffer | None:
        for snapshot in self._snapshots.values():
            if digest in snapshot.pieces:
                snapshot.used_at = self._environment.get_time()
                return snapshot.pieces[digest]
        return None

    def handle_tick(self, target_id: str, base_id: str, base: FloatArray) -> None:
        """Answer the requests. base is an ancestor of target_id, for a new snapshot."""
        now, snapshots = self._environment.get_time(), self._snapshots
        self._snapshots = {
            k: s for k, s in snapshots.items() if now < s.used_at + SNAPSHOT_IDLE_SECONDS
        }
        for name, request in list(self._requests.items()):
            # The path's first update must still exist when the worker asks for it.
            path = find_update_path(
                self.updates, target_id, request.known_ids, self._update_count // 2
            )
            if path is not None:
                reply = SyncReply(tuple(path))
            elif (
                path := find_update_path(self.updates, target_id, snapshots, MAX_SNAPSHOT_AGE)
            ) is not None:
                snapshot = snapshots[path[0].parent_id if path else target_id]
                snapshot.used_at = now
                reply = SyncReply(tuple(path), snapshot.weights_id, snapshot.digests)
            else:
                self._start_snapshot(base_id, base)
                continue
            del self._requests[name]
            self._environment.send(name, reply)

    def _start_snapshot(self, weights_id: str, weights: FloatArray) -> None:
        def accept_snapshot(snapshot: Snapshot) -> None:
            self._is_hashing, snapshot.used_at = False, self._environment.get_time()
            count = max(RETAINED_SNAPSHOT_BYTES // weights.nbytes, MIN_SNAPSHOT_COUNT)
            self._snapshots = dict([*self._snapshots.items(), (weights_id, snapshot)][-count:])

        if not self._is_hashing:
            self._is_hashing = True
            create = partial(create_snapshot, weights_id, weights)
            self._environment.submit("check", create, accept_snapshot)
