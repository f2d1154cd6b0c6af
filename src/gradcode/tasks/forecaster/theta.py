"""Moves the network's forecast toward the Theta forecast of the series' own history.

On a small table the network extrapolates the trends of the few dates that it has seen, and a method
without trained parameters errs differently (journal/design/tuned-lightgbm.md).
"""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from gradcode.schema.task import FloatArray

THETA_CONTEXT_COUNT = 3  # The length of the history that it reads.
MIN_SEASON_COUNT = 3  # The moving average takes one, and the noise of a factor needs two.
THETA_WEIGHT = 0.5
TREND_FRACTION = 0.85
SMOOTHING_FACTORS = np.array([[0.2], [0.4], [0.7], [1.0]])


def _average_present(values: np.ndarray) -> np.ndarray:
    """Return the mean of axis 1 without NaN, or 0 if all its values are NaN."""
    counts = (~np.isnan(values)).sum(axis=1, keepdims=True)
    return np.asarray(np.nansum(values, axis=1, keepdims=True) / np.maximum(counts, 1))


def _estimate_seasonal_factors(values: np.ndarray, period: int) -> np.ndarray:
    """Return [sample, phase]: the ratios to a moving average, shrunk by their share of noise."""
    averages = sliding_window_view(values, period, axis=1).mean(axis=2)
    if period % 2 == 0:
        averages = (averages[:, 1:] + averages[:, :-1]) / 2
    averages = np.pad(averages, ((0, 0), (period // 2,) * 2), constant_values=np.nan)
    deviations = (values / averages - 1).reshape(len(values), -1, period)
    means = _average_present(deviations)
    repeats = (~np.isnan(deviations)).sum(axis=1).mean(axis=1, keepdims=True) - 1
    noise = _average_present(np.square(deviations - means).reshape(len(values), -1))
    signals = repeats * means[:, 0].var(axis=1, keepdims=True)
    shares = np.maximum(1 - noise / np.maximum(signals, 1e-30), 0) * (repeats > 0)
    return np.asarray(1 + shares * means[:, 0])


def _smooth_levels(values: np.ndarray) -> np.ndarray:
    """Return [sample, 1]: the last level of the exponential smoothing with the least error."""
    levels, error_sums = np.zeros((2, len(SMOOTHING_FACTORS), len(values)))
    for column, counts in zip(values.T, (~np.isnan(values)).cumsum(axis=1).T, strict=True):
        errors = np.where(np.isnan(column), 0, column - levels)
        error_sums += np.abs(errors)
        levels += np.maximum(SMOOTHING_FACTORS, 1 / np.maximum(counts, 1)) * errors
    return np.take_along_axis(levels, error_sums.argmin(axis=0)[None], axis=0).T


def forecast_theta(history: FloatArray, period: int, horizon: int) -> np.ndarray:
    """Return [sample, horizon]. history is [sample, time], with positive values or NaN."""
    values = history[:, history.shape[1] % period :].astype(np.float64)
    times, steps = np.arange(-values.shape[1], 0), np.arange(horizon)
    factors = _estimate_seasonal_factors(values, period)
    values /= factors[:, times % period]
    offsets = np.where(np.isnan(values), np.nan, times)
    offsets -= _average_present(offsets)
    slopes = _average_present(offsets * values) / np.maximum(_average_present(offsets**2), 1e-30)
    slopes *= TREND_FRACTION
    levels = _smooth_levels(values - slopes * times)
    return np.asarray((levels + slopes * steps) * factors[:, steps % period])


def blend_theta(history: FloatArray, period: int, quantiles: FloatArray, median_index: int) -> None:
    """Shift quantiles, [sample, horizon, level], in place. Theta is clipped to their range.

    A history with a zero keeps its forecast, because Theta estimates a mean and not a median.
    So does one that is too short for seasonal factors.
    """
    has_seasons = (history > 0).sum(axis=1) >= MIN_SEASON_COUNT * period
    if len(rows := np.flatnonzero(has_seasons & (np.fmin.reduce(history, axis=1) > 0))):
        forecasts = forecast_theta(history[rows], period, quantiles.shape[1])
        forecasts = forecasts.clip(quantiles[rows, :, 0], quantiles[rows, :, -1])
        quantiles[rows] += THETA_WEIGHT * (forecasts - quantiles[rows, :, median_index])[:, :, None]
