"""Finds the positions in the season at which a series never has demand, such as its Sundays.

A network with weight decay gives every position of a series about the same interval width
(journal/design/forecast-mean.md).
"""

import numpy as np

from gradcode.schema.task import FloatArray

MIN_SEASON_COUNT = 4
MAX_CHANCE = 0.01  # That all values of a phase are zero by coincidence.
# Of the mean nonzero target. A higher median shows that the model expects an event.
MAX_RELATIVE_MEDIAN = 0.25


def find_idle_steps(history: FloatArray, medians: FloatArray, season_length: int) -> np.ndarray:
    """Return a mask of medians, which is [sample, horizon]."""
    length = history.shape[1] - history.shape[1] % season_length
    seasons = np.abs(history[:, history.shape[1] - length :])
    seasons = seasons.reshape(len(history), -1, season_length)
    counts, nonzero_counts = (~np.isnan(seasons)).sum(axis=1), (seasons > 0).sum(axis=1)
    totals = nonzero_counts.sum(axis=1, keepdims=True)
    densities = totals / np.maximum(counts.sum(axis=1, keepdims=True) - counts, 1)
    is_idle = (nonzero_counts == 0) & (counts >= MIN_SEASON_COUNT)
    is_idle &= (1 - densities.clip(max=1)) ** counts < MAX_CHANCE
    levels = np.nansum(seasons, axis=(1, 2))[:, None] / np.maximum(totals, 1)
    phases = np.arange(medians.shape[1]) % season_length
    return np.asarray(is_idle[:, phases] & (np.abs(medians) < MAX_RELATIVE_MEDIAN * levels))
