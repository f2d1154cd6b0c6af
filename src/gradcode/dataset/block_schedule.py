"""The time from which a dataset has each length of block (journal/design/dataset-format-2.md).

A group that merges a long block rewrites many days of its series. That is a small multiple of one
day of the dataset only if there are many groups. The limit follows the number of groups that had
begun by the end of each block, so a dataset that grows keeps its earlier blocks.
"""

from collections.abc import Iterable, Mapping

from gradcode.calendars.frequency import DAY, Frequency
from gradcode.dataset.groups import NO_START

MIN_GROUP_COUNTS = {64: 48, 256: 160}  # By block span.
MAX_UNRESTRICTED_DURATION = 4 * DAY  # A block that lasts no longer needs no number of groups.

GroupStarts = dict[str, int]  # By group key, the time of the first target of that series.


def merge_group_starts(parts: Iterable[Mapping[str, int]]) -> GroupStarts:
    starts: GroupStarts = {}
    for part in parts:
        for key, start in part.items():
            starts[key] = min(start, starts.get(key, start))
    return dict(sorted(starts.items()))


def select_earliest_starts(starts: GroupStarts) -> GroupStarts:
    """Return the entries on which compute_span_starts depends, in a canonical order."""
    items = sorted(starts.items(), key=lambda item: item[::-1])
    return dict(items[: max(MIN_GROUP_COUNTS.values())])


def compute_span_starts(group_starts: GroupStarts | None, frequency: Frequency) -> dict[int, int]:
    """Return, for each restricted span, the time index that the stop of a block must exceed."""
    if group_starts is None:
        return {}
    indices = sorted(group_starts.values())
    return {
        span: indices[count - 1] if count <= len(indices) else NO_START
        for span, count in MIN_GROUP_COUNTS.items()
        if frequency.unit != "second" or span * frequency.step > MAX_UNRESTRICTED_DURATION
    }
