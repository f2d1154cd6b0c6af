"""Finds the positions in the season at which a series never has demand, such as its Sundays.

A network with weight decay gives every position of a series about the same interval width
(journal/design/forecast-mean.md).
"""

import numpy as np

from gradcode.calendars.frequency import Frequency
from gradcode.schema.task import FloatArray

MIN_SEASON_COUNT = 4
MAX_CHANCE = 0.01  # That all values of a phase are zero by coincidence.
# Of the mean nonzero target. A higher median shows that the model expects an event.
MAX_RELATIVE_MEDIAN = 0.25


def _split_magnitudes(history: FloatArray, season_length: int) -> FloatArray:
    """Return [sample, season, phase], for the whole seasons up to the origin."""
    seasons = np.abs(history[:, history.shape[1] % season_length :])
    return seasons.reshape(len(history), -1, season_length)


def _find_idle_phases(seasons: FloatArray) -> np.ndarray:
    """Return [sample, phase]."""
    counts, nonzero_counts = (~np.isnan(seasons)).sum(axis=1), (seasons > 0).sum(axis=1)
    totals = nonzero_counts.sum(axis=1, keepdims=True)
    densities = totals / np.maximum(counts.sum(axis=1, keepdims=True) - counts, 1)
    is_idle = (nonzero_counts == 0) & (counts >= MIN_SEASON_COUNT)
    return np.asarray(is_idle & ((1 - densities.clip(max=1)) ** counts < MAX_CHANCE))


def _select_low_steps(is_idle: np.ndarray, seasons: FloatArray, medians: FloatArray) -> np.ndarray:
    """Return the time steps of the phases in is_idle whose medians are far below seasons."""
    totals = (seasons > 0).sum(axis=(1, 2))[:, None]
    levels = np.nansum(seasons, axis=(1, 2))[:, None] / np.maximum(totals, 1)
    phases = np.arange(medians.shape[1]) % is_idle.shape[1]
    return np.asarray(is_idle[:, phases] & (np.abs(medians) < MAX_RELATIVE_MEDIAN * levels))


def find_idle_steps(history: FloatArray, medians: FloatArray, season_length: int) -> np.ndarray:
    """Return a mask of medians, which is [sample, horizon]."""
    seasons = _split_magnitudes(history, season_length)
    return _select_low_steps(_find_idle_phases(seasons), seasons, medians)


def find_idle_hours(
    history: FloatArray, lookback: FloatArray, medians: FloatArray, frequency: Frequency
) -> np.ndarray:
    """Like find_idle_steps, for the times of the day and of the week in lookback's whole weeks."""
    day_length, day_count = (
        frequency.season_length,
        frequency.week_length // frequency.season_length,
    )
    days = _split_magnitudes(lookback, day_length)
    # Each time of the day is a daily series, so that idle nights do not lower its density.
    weeks = days.swapaxes(1, 2).reshape(len(days) * day_length, -1, day_count)
    is_idle = _find_idle_phases(weeks).reshape(len(days), day_length, day_count).swapaxes(1, 2)
    is_idle = (is_idle | _find_idle_phases(days)[:, None]).reshape(len(days), -1)
    return _select_low_steps(is_idle, _split_magnitudes(history, 1), medians)
