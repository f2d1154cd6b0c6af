"""How many updates and weight snapshots the leader keeps for workers that are behind."""

# A large model keeps as many updates as fit in RETAINED_UPDATE_BYTES.
MIN_RETAINED_UPDATE_COUNT, RETAINED_UPDATE_COUNT = 8, 32
RETAINED_UPDATE_BYTES = 768 << 20
MAX_SNAPSHOT_COUNT, MAX_SNAPSHOT_BYTES = 3, 1600 << 20  # The newest is kept whatever its size.


def count_retained_updates(update_bytes: int) -> int:
    count = min(RETAINED_UPDATE_BYTES // update_bytes, RETAINED_UPDATE_COUNT)
    return max(count, MIN_RETAINED_UPDATE_COUNT)


def count_retained_snapshots(snapshot_bytes: int) -> int:
    return max(min(MAX_SNAPSHOT_BYTES // snapshot_bytes, MAX_SNAPSHOT_COUNT), 1)
