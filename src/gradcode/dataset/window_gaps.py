"""Fills the gaps in the covariates of windows, and finds the open time steps before a closure."""

import numpy as np

from gradcode.calendars.frequency import IntegerArray
from gradcode.schema.task import FloatArray


def _compute_medians(values: FloatArray) -> FloatArray:
    """Return the lower median of each row's values that are not NaN, or NaN without any."""
    counts = np.count_nonzero(~np.isnan(values), axis=1)
    return np.asarray(np.sort(values, axis=1)[np.arange(len(values)), (counts - 1) // 2] + 0)


def fill_gaps(covariates: FloatArray, context_length: int, open_index: int | None) -> FloatArray:
    """Give each gap in [sample, column, time] the value that has no effect on its window.

    That is the median of the context, or else that of the horizon. An unknown time step is open.
    """
    if not (is_absent := np.isnan(covariates)).any():
        return covariates
    has_gap = np.asarray(is_absent.any(axis=2))
    context, horizon = map(_compute_medians, np.hsplit(covariates[has_gap], [context_length]))
    medians = np.zeros(has_gap.shape, np.float32)
    medians[has_gap] = np.where(np.isnan(context), horizon, context)
    if open_index is not None:
        medians[:, open_index] = 1
    return np.where(is_absent, medians[:, :, None], covariates)


def find_closed_seasons(open_flags: FloatArray, season_length: int) -> np.ndarray:
    """Return [sample, season]: whether all known flags are 0, in the last whole seasons."""
    seasons = np.abs(open_flags[:, open_flags.shape[1] % season_length :])
    return np.asarray(np.fmax.reduce(seasons.reshape(len(seasons), -1, season_length), 2) == 0)


def select_open_steps(open_flags: FloatArray, season_length: int, count: int) -> IntegerArray:
    """Return [sample, count]: the last time steps of the seasons that have an open one.

    Closed seasons precede them if they are fewer. open_flags covers whole seasons.
    """
    seasons = np.argsort(~find_closed_seasons(open_flags, season_length), axis=1, kind="stable")
    steps = seasons[:, :, None] * season_length + np.arange(season_length)
    return steps.reshape(len(steps), -1)[:, -count:]
