"""The order in which a worker sends the parts of a message."""

from collections.abc import Mapping, Sequence
from itertools import pairwise, zip_longest

# A wave of fewer relays would overload their links; more waves gain nothing in the simulation.
MIN_WAVE_RELAY_COUNT, TARGET_WAVE_COUNT = 32, 4


def order_parts(
    routes: Mapping[str, Sequence[int]], seed: int, splits_waves: bool
) -> list[tuple[str, int]]:
    """Return the relay and the slice of each part, given the slices of each relay.

    Slices leave in waves, so that the owners receive the first sums while the last parts go up.
    A wave has one part for each relay, or with splits_waves for each of a range of many relays.
    Workers start a wave at different relays, by seed, so that all its relays receive at once.
    """
    queues = [[(name, index) for index in indexes] for name, indexes in routes.items()]
    rounds = list(zip_longest(*queues))
    count = min(-(-TARGET_WAVE_COUNT // max(len(rounds), 1)), len(queues) // MIN_WAVE_RELAY_COUNT)
    count = max(count, 1) if splits_waves else 1
    bounds = [len(queues) * index // count for index in range(count + 1)]
    parts: list[tuple[str, int]] = []
    for round_parts in rounds:
        for start, stop in pairwise(bounds):
            first = start + seed % (stop - start)
            parts += filter(None, round_parts[first:stop] + round_parts[start:first])
    return parts
