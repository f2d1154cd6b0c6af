"""Refuses a table without data.missing if its absent time steps may be omitted zeros."""

import numpy as np
from msgspec import Struct

from gradcode.dataset.reader import Dataset, Panel
from gradcode.errors import UnsupportedTableError

SAMPLE_PANEL_COUNT = 16
SAMPLE_STEP_COUNT = 1024  # The latest time steps of each sampled panel.
MIN_GAP_COUNT = 8  # Fewer runs of absent time steps are outages.
MAX_TABLE_ABSENT_FRACTION = 0.2
MAX_SERIES_ABSENT_FRACTION = 0.5


class _Gaps(Struct, frozen=True):
    series_id: str
    gap_count: int
    absent_count: int
    step_count: int

    def exceeds_fraction(self, fraction: float) -> bool:
        return self.gap_count >= MIN_GAP_COUNT and self.absent_count > fraction * self.step_count


def _count_gaps(dataset: Dataset, panel: Panel) -> list[_Gaps] | None:
    """Return None if a series of panel has a target of 0."""
    frequency, stop = dataset.manifest.frequency, int(panel.ends.max())
    start = max(int(panel.starts.min()), stop - SAMPLE_STEP_COUNT)
    targets = dataset.read_values(panel, slice(None), start, stop)[0]
    if (targets == 0).any():
        return None
    week_length, gaps = len(frequency.slots or range(frequency.weekly_period_count or 1)), []
    for series_id, row in zip(panel.header.ids, targets, strict=True):
        if len(indices := np.flatnonzero(~np.isnan(row))):
            # predict leaves out the times of the week at which a series never has a row.
            slots, ranks = np.unique(indices % week_length, return_inverse=True)
            steps = np.diff(indices // week_length * len(slots) + ranks)
            counts = np.count_nonzero(steps > 1), (steps - 1).sum(), steps.sum() + 1
            gaps.append(_Gaps(series_id, *map(int, counts)))
    return gaps


def check_omitted_zeros(dataset: Dataset, name: str, is_prepared: bool = False) -> None:
    """Raise UnsupportedTableError if a sample of dataset has many gaps and no target of 0."""
    series: list[_Gaps] = []
    for index in range(0, dataset.panel_count, -(-dataset.panel_count // SAMPLE_PANEL_COUNT)):
        if (gaps := _count_gaps(dataset, dataset.read_panel(index))) is None:
            return
        series += gaps
    total = _Gaps(
        "",
        sum(item.gap_count for item in series),
        sum(item.absent_count for item in series),
        sum(item.step_count for item in series),
    )
    sparse = [item for item in series if item.exceeds_fraction(MAX_SERIES_ABSENT_FRACTION)]
    if sparse or total.exceeds_fraction(MAX_TABLE_ABSENT_FRACTION):
        example = max(sparse or series, key=lambda item: item.absent_count)
        action = "prepare the dataset again with" if is_prepared else "set"
        raise UnsupportedTableError(
            f"{name}: series {example.series_id!r} lacks {example.absent_count:,} of "
            f"{example.step_count:,} time steps, and no sampled target is 0; {action} data.missing "
            '= "zero" if absent steps had no demand, or set it to "mask" if they are unknown'
        )
