"""Estimates the mean of a forecast, which adds up over series where quantiles do not.

The integral of the quantiles misses the volume above the highest one, which is all the volume of a
sparse series. The more skewed the quantiles, the more of the total comes from the context's level
(journal/design/forecast-mean.md).
"""

from collections.abc import Sequence
from functools import cache
from statistics import NormalDist

import numpy as np

from gradcode.dataset.windows import Windows
from gradcode.schema.task import FloatArray
from gradcode.tasks.forecaster.features import FeatureSpec, filter_windows

MAX_INTEGRAL_FACTOR = 3.0  # The rest of a total follows the context's seasonal profile.
PROFILE_PRIOR_COUNT = 4.0  # The nonzero targets at which the profile is halfway to a flat one.


@cache
def compute_integral_weights(levels: tuple[float, ...]) -> np.ndarray:
    """Return the weights that integrate quantiles, taken as linear in their normal scores."""
    normal, weights = NormalDist(), np.zeros(len(levels))
    scores = list(map(normal.inv_cdf, levels))
    bounds = [-np.inf, *scores[1:-1], np.inf]
    for index in range(len(levels) - 1):
        low, high = bounds[index : index + 2]
        mass, moment = normal.cdf(high) - normal.cdf(low), normal.pdf(low) - normal.pdf(high)
        upper_weight = (moment - scores[index] * mass) / (scores[index + 1] - scores[index])
        weights[index : index + 2] += mass - upper_weight, upper_weight
    return np.array(weights if len(levels) > 1 else [1], np.float32)


def _divide_or_zero(numerators: np.ndarray, denominators: np.ndarray) -> np.ndarray:
    return np.asarray(numerators / np.where(denominators > 0, denominators, np.inf))


def _forecast_context_means(features: FeatureSpec, windows: Windows) -> np.ndarray:
    """Return [sample, horizon]: the context's mean by phase, with the horizon's covariates."""
    filtered, values = filter_windows(features, windows)
    history, effects, period = filtered.history, features.covariate_effects, features.season_length
    seasons = np.pad(history, ((0, 0), (-history.shape[1] % period, 0)), constant_values=np.nan)
    seasons = seasons.reshape(len(history), -1, period)
    sums, counts = np.nan_to_num(seasons).sum(axis=1), (~np.isnan(seasons)).sum(axis=1)
    levels = _divide_or_zero(sums.sum(axis=1, keepdims=True), counts.sum(axis=1, keepdims=True))
    nonzero_counts = (np.abs(history) > 0).sum(axis=1, keepdims=True)
    shares = (counts > 0) * nonzero_counts / (nonzero_counts + PROFILE_PRIOR_COUNT)
    means = levels + shares * (_divide_or_zero(sums, counts) - levels)
    means = means[:, np.arange(features.horizon) % period]
    if effects is not None and values is not None:
        # An offset does not apply to a series that has stopped.
        is_active = ((windows.history != 0) & ~np.isnan(history)).any(axis=1, keepdims=True)
        means = means * values if effects.form == "factor" else (means + values) * is_active
    return np.where(windows.is_closed, 0, means.clip(min=0))


def estimate_means(
    features: FeatureSpec, windows: Windows, quantiles: FloatArray, levels: Sequence[float]
) -> FloatArray:
    """Return [sample, horizon], given the quantiles as [sample, horizon, level]."""
    weights = compute_integral_weights(tuple(levels))
    integrals = sum(weight * quantiles[:, :, index] for index, weight in enumerate(weights))
    assert isinstance(integrals, np.ndarray)
    medians = quantiles[:, :, list(levels).index(0.5)]
    totals = integrals.sum(axis=1, keepdims=True)
    # 0 for a symmetric forecast, and 1 if the median is at most half of the integral.
    shares = (2 - 2 * _divide_or_zero(medians.sum(axis=1, keepdims=True), totals)).clip(0, 1)
    if levels[-1] == 0.5:  # Such quantiles show no skew.
        shares = np.maximum(shares, (windows.history == 0).mean(axis=1, keepdims=True))
    context_means = _forecast_context_means(features, windows)
    context_totals = context_means.sum(axis=1, keepdims=True)
    blended_totals = totals + shares * (context_totals - totals)
    factors = np.minimum(_divide_or_zero(blended_totals, totals), MAX_INTEGRAL_FACTOR)
    remainders = (blended_totals - factors * totals) * (blended_totals >= factors * totals)
    means = factors * integrals + _divide_or_zero(remainders, context_totals) * context_means
    # Each quantile is reached with the probability above its level.
    masses = np.diff([*levels, 1])
    lower_bounds = sum(mass * quantiles[:, :, index] for index, mass in enumerate(masses))
    is_signed = (np.hstack([windows.history, quantiles[:, :, 0]]) < 0).any(axis=1, keepdims=True)
    means = np.where(is_signed, integrals, np.maximum(means, lower_bounds))
    return means.astype(np.float32)
