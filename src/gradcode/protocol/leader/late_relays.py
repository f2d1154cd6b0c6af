"""Finds the relays that a step has waited for. Only the monitoring uses the result."""

from collections.abc import Mapping

from gradcode.protocol.messages import LEADER

MAX_LATE_RELAY_COUNT = 8


def find_late_relays(term_times: Mapping[tuple[int, str], float]) -> list[tuple[str, float, float]]:
    """Return each relay after the longest gap among the last terms, the gap's start and its time.

    term_times has the time of the last term by lane and relay. A gap counts only if the lane of
    each later term has a term before the gap. Otherwise the lane's senders may be the cause.
    """
    items = sorted(term_times.items(), key=lambda item: item[1])
    first_indexes = {lane: index for index, ((lane, _), _) in reversed(list(enumerate(items)))}
    gaps, earliest_split = {}, 0
    for split in reversed(range(max(len(items) - MAX_LATE_RELAY_COUNT, 1), len(items))):
        (lane, name), time = items[split]
        earliest_split = max(earliest_split, first_indexes[lane] + 1)
        if name == LEADER or split < earliest_split:
            break
        gaps[split] = time - items[split - 1][1]
    if not gaps or not gaps[split := max(gaps, key=gaps.__getitem__)]:
        return []
    return [(name, items[split - 1][1], time) for (_, name), time in items[split:]]
