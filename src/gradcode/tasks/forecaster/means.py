"""Estimates the mean of a forecast, which adds up over series where quantiles do not.

The integral of the quantiles misses the volume above the highest one, which is all the volume of a
sparse series. The more skewed the quantiles, the more of the total comes from the context's level
(journal/design/forecast-mean.md).
"""

from collections.abc import Sequence
from functools import cache
from statistics import NormalDist

import numpy as np
from msgspec.structs import replace

from gradcode.dataset.windows import Windows
from gradcode.schema.task import FloatArray
from gradcode.tasks.forecaster.features import FeatureSpec, filter_windows
from gradcode.tasks.forecaster.levels import compute_medians
from gradcode.tasks.forecaster.pooled_baseline import PooledBaseline, fit_contexts

MAX_INTEGRAL_FACTOR = 3.0  # The rest of a total follows the context's seasonal profile.
PROFILE_PRIOR_COUNT = 4.0  # The nonzero targets at which the profile is halfway to a flat one.
MIN_SEASON_COUNT = 4  # In which a phase must be zero for that to count as its schedule.
MIN_SPARSE_FRACTION = 0.1  # Of zeros outside a schedule. With fewer, the quantiles miss no volume.
POOLED_ZERO_FRACTION = 0.25  # With this many, the mean is that of the pooled baseline alone.
LEVEL_CONTEXT_COUNT = 3  # One context has too few shipments for the level of a sparse series.
NETWORK_NOISE = 0.2  # Of the integral of a forecast, in distances between its outer quantiles.
MAX_CHI_SQUARED = 9  # Of the difference between the levels of one context and of all of them.
MAX_STOP_CHANCE = 1e-3  # Of the last run of zeros, given the earlier values of its phases.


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


def _split_seasons(history: FloatArray, period: int) -> FloatArray:
    """Return [sample, season, phase]. Phase 0 is that of the horizon's first time step."""
    seasons = np.pad(history, ((0, 0), (-history.shape[1] % period, 0)), constant_values=np.nan)
    return seasons.reshape(len(history), -1, period)


def _compute_zero_fractions(seasons: FloatArray) -> np.ndarray:
    """Return [sample, 1]: the fraction of zeros, without those of a schedule such as weekends."""
    counts, zero_counts = (~np.isnan(seasons)).sum(axis=1), (seasons == 0).sum(axis=1)
    is_counted = (zero_counts < counts) | (counts < MIN_SEASON_COUNT)
    sums = ((part * is_counted).sum(axis=1, keepdims=True) for part in (zero_counts, counts))
    return _divide_or_zero(*sums)


def _find_stopped_series(seasons: FloatArray) -> np.ndarray:
    """Return [sample, 1]: whether the last run of zeros is too long to be chance."""
    is_nonzero, is_known = np.abs(seasons) > 0, ~np.isnan(seasons)
    later_counts = is_nonzero.reshape(len(seasons), -1)[:, ::-1].cumsum(axis=1)[:, ::-1]
    is_in_run = (later_counts == 0).reshape(seasons.shape)
    rates = is_nonzero.sum(axis=1) / ((is_known & ~is_in_run).sum(axis=1) + 1)
    chances = np.where(is_in_run & is_known, 1 - rates[:, None], 1).prod(axis=(1, 2))
    return np.asarray(chances < MAX_STOP_CHANCE)[:, None]


def _average_phases(history: FloatArray, period: int) -> np.ndarray:
    """Return [sample, phase], shrunk toward the context's mean."""
    seasons = _split_seasons(history, period)
    sums, counts = np.nan_to_num(seasons).sum(axis=1), (~np.isnan(seasons)).sum(axis=1)
    levels = _divide_or_zero(sums.sum(axis=1, keepdims=True), counts.sum(axis=1, keepdims=True))
    nonzero_counts = (np.abs(history) > 0).sum(axis=1, keepdims=True)
    shares = (counts > 0) * nonzero_counts / (nonzero_counts + PROFILE_PRIOR_COUNT)
    return np.asarray(levels + shares * (_divide_or_zero(sums, counts) - levels))


def forecast_pooled_means(
    features: FeatureSpec, baseline: PooledBaseline, windows: Windows
) -> FloatArray:
    """Return [sample, horizon] without covariate effects. The history may have several contexts."""
    # The variance of a trend grows with the square of the span, unlike that of a drift.
    count = windows.history.shape[1] // features.context_length
    baseline = replace(baseline, drift_variance=count * baseline.drift_variance)
    filtered, _ = filter_windows(features, windows)
    return fit_contexts(baseline, features.frequency, filtered).means[:, -features.horizon :]


def _forecast_context_means(
    features: FeatureSpec, windows: Windows, earlier: Windows | None
) -> np.ndarray:
    """Return [sample, horizon]: the context's mean by phase, with the horizon's covariates."""
    features = replace(
        features, covariate_effects=features.covariate_effects or features.mean_effects
    )
    filtered, values = filter_windows(features, windows)
    history, effects, period = filtered.history, features.covariate_effects, features.period
    if (baseline := features.pooled_baseline) is None:
        means = _average_phases(history, period)[:, np.arange(features.horizon) % period]
    else:
        means = fit_contexts(baseline, features.frequency, filtered).means[:, -features.horizon :]
        if earlier is not None:  # It gives the level. The profile stays, as a schedule can change.
            long_means = forecast_pooled_means(features, baseline, earlier)
            totals, long_totals = (part.sum(axis=1, keepdims=True) for part in (means, long_means))
            long_means = np.where(
                totals > 0, means * _divide_or_zero(long_totals, totals), long_means
            )
            # A Poisson test, in units of the usual shipment, of whether the context agrees.
            sizes = compute_medians(earlier.history, earlier.history > 0).astype(np.float64)
            variances = (
                sizes * np.maximum(totals, long_totals) * features.horizon / history.shape[1]
            )
            agrees = np.square(long_totals - totals, dtype=np.float64) < MAX_CHI_SQUARED * variances
            means = np.where(agrees, long_means, means)
    if effects is not None and values is not None:
        # An offset does not apply to a series that has stopped.
        is_active = ((windows.history != 0) & ~np.isnan(history)).any(axis=1, keepdims=True)
        means = means * values if effects.form == "factor" else (means + values) * is_active
    return np.where(windows.is_closed, 0, means.clip(min=0))


def _blend_totals(
    integrals: np.ndarray, context_means: np.ndarray, shares: np.ndarray, zero_fractions: np.ndarray
) -> np.ndarray:
    """Return [sample, horizon]: integrals, with their total moved toward that of context_means."""
    totals, context_totals = (
        part.sum(axis=1, keepdims=True) for part in (integrals, context_means)
    )
    blended_totals = totals + shares * (context_totals - totals)
    factors = np.minimum(_divide_or_zero(blended_totals, totals), MAX_INTEGRAL_FACTOR)
    remainders = (blended_totals - factors * totals) * (blended_totals >= factors * totals)
    remainders *= zero_fractions >= MIN_SPARSE_FRACTION
    means = factors * integrals + _divide_or_zero(remainders, context_totals) * context_means
    return np.asarray(means)


def estimate_means(
    features: FeatureSpec,
    windows: Windows,
    quantiles: FloatArray,
    levels: Sequence[float],
    earlier: Windows | None = None,
) -> FloatArray:
    """Return [sample, horizon], given the quantiles as [sample, horizon, level].

    earlier has the same origins and LEVEL_CONTEXT_COUNT contexts, for a pooled baseline.
    """
    weights = compute_integral_weights(tuple(levels))
    seasons = _split_seasons(windows.history, features.period)
    lookback = windows.history if windows.lookback is None else windows.lookback
    zero_fractions = _compute_zero_fractions(_split_seasons(lookback, features.period))
    # The volume of a sparse series lies above its quantiles, which are 0 up to their noise.
    is_sparse = (zero_fractions > 0.5) & (np.nansum(windows.history, axis=1, keepdims=True) > 0)
    quantiles = np.where(is_sparse[:, :, None], quantiles.clip(min=0), quantiles)
    integrals = sum(weight * quantiles[:, :, index] for index, weight in enumerate(weights))
    assert isinstance(integrals, np.ndarray)
    medians = quantiles[:, :, list(levels).index(0.5)]
    totals = integrals.sum(axis=1, keepdims=True)
    # 0 for a symmetric forecast, and 1 if the median is at most half of the integral.
    shares = (2 - 2 * _divide_or_zero(medians.sum(axis=1, keepdims=True), totals)).clip(0, 1)
    if 0.5 in (levels[0], levels[-1]):  # Only levels on both sides of the median show a skew.
        shares = np.maximum(shares, np.minimum(2 * zero_fractions, 1))
    if features.pooled_baseline is not None:  # Counts near zero have coarse quantiles.
        shares = np.maximum(shares, np.minimum(zero_fractions / POOLED_ZERO_FRACTION, 1))
    is_active = ~_find_stopped_series(seasons)
    if earlier is not None:
        is_active &= ~_find_stopped_series(_split_seasons(earlier.history, features.period))
    shares = shares * is_active
    context_means = _forecast_context_means(features, windows, earlier)
    if features.pooled_baseline is None:
        means = _blend_totals(integrals, context_means, shares, zero_fractions)
    else:
        # The network counts as far as it departs from the baseline by more than its own noise.
        distances = np.square(context_means - integrals, dtype=np.float64)
        noise = np.square(
            NETWORK_NOISE * (quantiles[:, :, -1] - quantiles[:, :, 0]), dtype=np.float64
        )
        shares = np.maximum(shares, _divide_or_zero(noise, noise + distances) * is_active)
        means = integrals + shares * (context_means - integrals)
    # Each quantile is reached with the probability above its level.
    masses = np.diff([*levels, 1])
    lower_bounds = sum(mass * quantiles[:, :, index] for index, mass in enumerate(masses))
    is_signed = (np.hstack([windows.history, quantiles[:, :, 0]]) < 0).any(axis=1, keepdims=True)
    means = np.where(is_signed & ~is_sparse, integrals, np.maximum(means, lower_bounds))
    return means.astype(np.float32)
