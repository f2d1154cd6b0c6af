"""Applies data.overlap: what an append does with the sums that a dataset already has. No I/O.

No decision depends on the value of a target (journal/design/declared-ingest-rules.md).
"""

from collections.abc import Iterable

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gradcode.calendars.frequency import Frequency, IntegerArray
from gradcode.calendars.timestamps import compute_time_indices, convert_to_instants, get_resolution
from gradcode.errors import InputError
from gradcode.schema.config import DataConfig, OverlapRule

OVERLAP_ADVICE = (
    'set data.overlap to "add" if all rows of the appended files are new, to "replace" if their '
    'sums replace the stored ones, or to "replace_periods" if they have every row of every series '
    "from their first date to their last"
)
REPLACING_RULES = ("replace", "replace_periods")


class OverlapPlan(Struct, frozen=True):
    rule: OverlapRule = "replace"  # For a cell that has a new and a stored target.
    # The start and the stop of the time indices whose stored sums become 0 without a new target.
    cleared_bounds: tuple[int, int] | None = None
    file_name: str = ""  # For messages: the first file that overlaps the dataset.

    def clip_bounds(self, start: int, stop: int) -> "OverlapPlan":
        """Return the plan for the time indices from start to stop."""
        if self.cleared_bounds is None:
            return self
        start, stop = max(start, self.cleared_bounds[0]), min(stop, self.cleared_bounds[1])
        return replace(self, cleared_bounds=(start, stop) if start < stop else None)


class TargetRange(Struct, frozen=True, array_like=True):
    """The timestamps of the first and the last instant that have a target."""

    first: int
    last: int

    def get_instants(self) -> list[int]:
        return list(convert_to_instants(np.array([self.first, self.last])).tolist())

    def intersects_range(self, other: "TargetRange") -> bool:
        firsts, lasts = zip(self.get_instants(), other.get_instants(), strict=True)
        return bool(max(firsts) <= min(lasts))

    def compute_index_bounds(self, frequency: Frequency) -> tuple[int, int]:
        indices = compute_time_indices(np.array([self.first, self.last]), frequency)
        return int(indices.min()), int(indices.max()) + 1


def find_target_range(timestamps: IntegerArray) -> TargetRange | None:
    if not len(timestamps):
        return None
    instants = convert_to_instants(timestamps)
    return TargetRange(*timestamps[[instants.argmin(), instants.argmax()]].tolist())


def merge_target_ranges(ranges: Iterable[TargetRange | None]) -> TargetRange | None:
    bounds = [(item.first, item.last) for item in ranges if item]
    return find_target_range(np.array(bounds, np.int64).reshape(-1))


def check_replaced_periods(
    table: TargetRange,
    stored_timestamps: IntegerArray,
    frequency: Frequency,
    config: DataConfig,
    file_name: str,
) -> None:
    """Refuse to replace a sum that has rows outside table. stored_timestamps are rounded down."""
    (first, last), (start, stop) = table.get_instants(), table.compute_index_bounds(frequency)
    indices = compute_time_indices(stored_timestamps, frequency)
    instants = convert_to_instants(stored_timestamps)
    is_outside = (instants + get_resolution(config.frequency) <= first) | (instants > last)
    if len(split_indices := indices[is_outside & (start <= indices) & (indices < stop)]):
        [time] = frequency.format_indices(split_indices[:1])
        raise InputError(
            f"{file_name}: the appended rows span only a part of the period of {time}, and "
            f'data.overlap = "{config.overlap}" would drop the stored rows of the other part. '
            "Append whole periods, or pass --replace if the table has every row of that period"
        )
