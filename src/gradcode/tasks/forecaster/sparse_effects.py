"""Fits a flag's factor in a table whose medians are 0 under any factor, as a ratio of means."""

import numpy as np

from gradcode.dataset.windows import Windows
from gradcode.tasks.forecaster.effects import EffectTerm, Float64Array

MIN_SQUARED_Z_SCORE = 16


def estimate_flag_ratio(
    windows: Windows, other_effects: Float64Array, term: EffectTerm, season_length: int
) -> float:
    """Return the factor of the term's second knot over its first, or 1 if it is not significant.

    This is the Mantel-Haenszel estimate, with a stratum for each series, phase and block of time.
    """
    values = np.hstack([windows.history, windows.targets]).astype(np.float64)
    length, is_flagged = values.shape[1], term.locate_inputs(windows)[1] > 0.5
    times = windows.origins[:, None] + np.arange(length) - windows.origins.min()
    series = np.unique(windows.series, return_inverse=True)[1][:, None] * (times.max() + 1)
    cells = np.flatnonzero(~np.isnan(values))
    cells = cells[
        np.unique((series + times).ravel()[cells], return_index=True)[1]
    ]  # Windows overlap.
    period = season_length if length >= 4 * season_length else 1
    block_starts = times - times % (length - length % period)
    strata = np.unique(
        (series + block_starts + times % period).ravel()[cells], return_inverse=True
    )[1]
    targets, exposures, flags = (
        part.ravel()[cells] for part in (values, other_effects, is_flagged)
    )
    # A series counts by its shipments, in units of their mean size. The unit of a stratum would
    # depend on its few flagged shipments, and so shrink an effect on their size.
    groups = np.unique(series.ravel()[cells // length], return_inverse=True)[1]
    sizes = np.bincount(groups, targets) / np.bincount(groups, targets > 0).clip(min=1)
    targets = targets / np.where(sizes > 0, sizes, 1)[groups]
    (counts, flagged_counts), (totals, flagged_totals) = (
        (np.bincount(strata, part), np.bincount(strata, part * flags))
        for part in (targets, exposures)
    )
    shares = flagged_totals / totals
    later, earlier = (
        (flagged_counts * (1 - shares)).sum(),
        ((counts - flagged_counts) * shares).sum(),
    )
    variance = (np.bincount(strata, np.square(targets)) * shares * (1 - shares)).sum()
    if np.square(later - earlier) <= MIN_SQUARED_Z_SCORE * variance:
        return 1.0
    return float((later + 0.5) / (earlier + 0.5))
