"""Which relays of a site serve each chunk of an update."""

MAX_REPLICA_COUNT = 4  # The leader sends each replica.


def list_chunk_relays(chunk_index: int, chunk_count: int, relay_count: int) -> range:
    """Return the indexes of the relays that share the workers' downloads of a chunk.

    The chunks that remain after an even division are replicated. Otherwise the loss of one relay
    in sixteen would double the load of another, and every worker would wait for that one.
    """
    first, remainder = chunk_index % relay_count, chunk_count % relay_count
    if not chunk_count - remainder <= chunk_index < chunk_count:
        return range(first, first + 1)
    return range(first, remainder * min(relay_count // remainder, MAX_REPLICA_COUNT), remainder)


def rank_chunk_relays(chunk_index: int, chunk_count: int, relay_count: int, seed: int) -> list[int]:
    """Return the index of one worker's relay for a chunk, then that of its fallback."""
    if relay_count < 2:
        return list(range(relay_count))
    replicas = list_chunk_relays(chunk_index, chunk_count, relay_count)
    seed, replica_index = divmod(seed, len(replicas))
    offset = 1 + seed % min(relay_count - 1, MAX_REPLICA_COUNT)
    return [replicas[replica_index], (replicas[replica_index] + offset) % relay_count]
