"""The digests that identify the slices of an update and the pieces of a snapshot."""

from collections.abc import Container, Mapping, Sequence
from itertools import pairwise

from gradcode.protocol.messages import DIGEST_SIZE, RelayAddress, UpdateManifest
from gradcode.schema.task import FloatArray

SNAPSHOT_PIECE_SIZE = 1 << 20
# From this size, an update is worth the round trips that save its bytes or spread them over relays.
MIN_LARGE_UPDATE_BYTES = 16 << 20
# Coordinators keep this many updates, or as many as fit these bytes.
MAX_UPDATE_COUNT, MIN_UPDATE_COUNT, RETAINED_UPDATE_BYTES = 32, 8, 512 << 20


def count_retained_updates(update_size: int) -> int:
    return min(max(RETAINED_UPDATE_BYTES // update_size, MIN_UPDATE_COUNT), MAX_UPDATE_COUNT)


def split_digests(digests: bytes) -> list[str]:
    return [digests[i : i + DIGEST_SIZE].hex() for i in range(0, len(digests), DIGEST_SIZE)]


def list_slices(slice_bounds: tuple[int, ...]) -> list[range]:
    return [range(start, stop) for start, stop in pairwise(slice_bounds)]


def get_snapshot_piece(weights: FloatArray, index: int) -> memoryview:
    return weights.data.cast("B")[index * SNAPSHOT_PIECE_SIZE :][:SNAPSHOT_PIECE_SIZE]


def find_update_path(
    updates: Mapping[str, UpdateManifest], weights_id: str, base_ids: Container[str], limit: int
) -> list[UpdateManifest] | None:
    """Return the at most limit updates that lead from the nearest of base_ids to weights_id."""
    path: list[UpdateManifest] = []
    while weights_id not in base_ids:
        if weights_id not in updates or len(path) == limit:
            return None
        path.append(updates[weights_id])
        weights_id = path[-1].parent_id
    return path[::-1]


def assign_round_robin(
    relays: Sequence[RelayAddress], slice_count: int
) -> dict[str, tuple[int, ...]]:
    """Return the slices of each relay in a round-robin assignment."""
    return {
        relay.name: tuple(range(index, slice_count, len(relays)))
        for index, relay in enumerate(relays[:slice_count])
    }
