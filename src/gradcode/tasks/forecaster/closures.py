"""Reads what a context cannot show about a closure or a level from the time steps before it.

A closure is a time step with a small factor. Only forecasts read this far back; training does not.
Only a model of job revision 4 infers a reopening. Later ones have data.open_column.
"""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from gradcode.dataset.reader import Dataset
from gradcode.dataset.windows import WindowReader, Windows
from gradcode.schema.task import FloatArray
from gradcode.tasks.forecaster.effects import (
    MIN_RELATIVE_FACTOR,
    CovariateEffects,
    Float64Array,
    find_small_factors,
    remove_effects,
)
from gradcode.tasks.forecaster.features import FeatureSpec
from gradcode.tasks.forecaster.intraday_levels import find_weekly_peaks, rescale_earlier_levels
from gradcode.tasks.forecaster.levels import (
    PEAK_LOOKBACK_LENGTH,
    find_single_peaks,
    is_daily,
    measure_monthly_peaks,
)
from gradcode.tasks.forecaster.outliers import MIN_BURST_LENGTH, replace_rare_values

LOOKBACK_CONTEXT_COUNT = 8  # Over a year of daily data.
ACTIVE_FACTOR_QUANTILE = 0.1  # A smaller share of the nonzero targets may lie in closures.
# Of the mean factor of the nonzero targets. A smaller factor is a closure even if it has many.
NEGLIGIBLE_RELATIVE_FACTOR = 0.1


def _find_open_steps(windows: Windows, factors: Float64Array, limits: Float64Array) -> np.ndarray:
    """Return [sample, context]: the time steps with a target and a factor of at least limits.

    A zero without a covariate does not count, because its factor is that of fill_value.
    """
    history, length = windows.history, windows.history.shape[1]
    is_absent_zero = (history == 0) & np.isnan(windows.covariates[:, :, :length]).any(axis=1)
    is_known = ~np.isnan(history) & ~is_absent_zero
    return np.asarray(is_known & (factors[:, :length] >= limits[:, None]))


def _find_majorities(windows: Windows, mask: np.ndarray) -> np.ndarray:
    """Return [sample]: whether mask, [sample, context], marks over half of the targets."""
    is_present = ~np.isnan(windows.history)
    return np.asarray(2 * (mask & is_present).sum(axis=1) > is_present.sum(axis=1))


def _find_closed_contexts(
    windows: Windows, factors: Float64Array, limits: Float64Array
) -> np.ndarray:
    """Return [sample]: whether a context has no open step, and mostly closed steps."""
    is_closed = _find_majorities(windows, factors[:, : windows.history.shape[1]] < limits[:, None])
    return np.asarray(is_closed & ~_find_open_steps(windows, factors, limits).any(axis=1))


def _locate_open_context(features: FeatureSpec, is_open: np.ndarray) -> slice:
    """Return the context with the last open step that ends whole seasons before the origin."""
    length = features.context_length
    closed_length = len(is_open) - np.flatnonzero(is_open).max(initial=length - 1) - 1
    stop = len(is_open) - (closed_length - closed_length % features.season_length)
    return slice(stop - length, stop)


def _compute_level(targets: np.ndarray, factors: Float64Array, mask: np.ndarray) -> float:
    """Return the magnitude of the targets in mask, for each unit of their factors."""
    mask = mask & ~np.isnan(targets)
    return float(np.abs(targets[mask]).sum()) / max(float(factors[mask].sum()), 1e-30)


def _exceeds_open_level(
    targets: np.ndarray, factors: Float64Array, is_open: np.ndarray, steps: slice, limit: float
) -> bool:
    """Return whether one series' closed last context, divided by its factors, is far above the
    mostly open context at steps, as if the series has not closed."""
    length, is_open = steps.stop - steps.start, is_open[steps]
    if 2 * is_open.sum() <= (~np.isnan(targets[steps])).sum():
        return False
    last_factors = factors[len(targets) - length : len(targets)]
    level = _compute_level(targets[-length:], last_factors, last_factors < limit)
    return 0 < _compute_level(targets[steps], factors[steps], is_open) < MIN_RELATIVE_FACTOR * level


def _compute_active_limits(
    windows: Windows, factors: Float64Array, quantile: float
) -> Float64Array:
    """Return [sample]: the least factor of an open step, from the quantile and the mean of the
    factors of the nonzero targets, or inf without any."""
    is_active, factors = np.abs(windows.history) > 0, factors[:, : windows.history.shape[1]]
    counts, ordered = is_active.sum(axis=1), np.sort(np.where(is_active, factors, np.inf), axis=1)
    quantiles = ordered[np.arange(len(ordered)), (quantile * counts).astype(np.intp)]
    means = np.where(is_active, factors, 0).sum(axis=1) / np.maximum(counts, 1)
    return np.maximum(MIN_RELATIVE_FACTOR * quantiles, NEGLIGIBLE_RELATIVE_FACTOR * means)


def _mask_single_peaks(
    features: FeatureSpec,
    effects: CovariateEffects | None,
    windows: Windows,
    read_earlier_windows: Callable[[np.ndarray, int], Windows],
) -> Windows:
    """Return windows without last month's peak, if the months before it refute a monthly one."""

    def divide_by_factors(windows: Windows) -> FloatArray:
        return (remove_effects(effects, windows)[0] if effects else windows).history

    frequency, adjusted = features.frequency, features.replace_outliers(divide_by_factors(windows))
    counts = measure_monthly_peaks(adjusted, frequency, features.season_length)
    if not len(samples := np.flatnonzero(counts)):
        return windows
    lookback = divide_by_factors(read_earlier_windows(samples, PEAK_LOOKBACK_LENGTH))
    is_masked = find_single_peaks(lookback, counts[samples], frequency.week_length)
    history, length = windows.history.copy(), min(features.context_length, PEAK_LOOKBACK_LENGTH)
    history[samples, -length:] = np.where(
        is_masked[:, -length:], np.nan, history[samples, -length:]
    )
    return replace(windows, history=history)


def _find_peak_days(is_burst: np.ndarray, day_length: int) -> np.ndarray:
    """Return [sample, time]: the time steps less than day_length from every step in is_burst, for
    samples with over MIN_BURST_LENGTH such steps."""
    indices = np.arange(is_burst.shape[1])
    firsts = is_burst.argmax(axis=1, keepdims=True)
    lasts = (is_burst * indices).max(axis=1, keepdims=True)
    is_long = is_burst.sum(axis=1, keepdims=True) > MIN_BURST_LENGTH
    return np.asarray(is_long & (indices > lasts - day_length) & (indices < firsts + day_length))


def _replace_single_bursts(
    features: FeatureSpec, windows: Windows, lookback: FloatArray
) -> Windows:
    """Return windows without the outliers that filter_windows keeps, unless they recur weekly.

    The quiet hours of a peak day are below the outlier limit, and are replaced with it.
    """
    effects, history = features.covariate_effects, windows.history
    adjusted = (remove_effects(effects, windows)[0] if effects else windows).history
    replaced = features.replace_outliers(adjusted)
    is_unusual = ~find_weekly_peaks(lookback, history.shape[1], features.frequency)
    is_single = is_unusual & (np.abs(replaced) < np.abs(adjusted))
    is_peak_day = _find_peak_days(is_single, features.frequency.season_length)
    phase_means = replace_rare_values(adjusted, is_peak_day, features.season_length)
    is_raised = is_unusual & ~is_single & (2 * np.abs(phase_means) < np.abs(adjusted))
    replaced, is_single = np.where(is_raised, phase_means, replaced), is_single | is_raised
    if effects and effects.form == "offset":
        values = history + replaced - adjusted
    else:
        values = history * replaced / np.where(is_single, adjusted, 1)
    return replace(windows, history=np.where(is_single, values, history))


def add_earlier_evidence(
    features: FeatureSpec,
    dataset: Dataset,
    dataset_windows: Windows,
    translate_windows: Callable[[Windows], Windows] = lambda windows: windows,
) -> Windows:
    """Return the windows to forecast from. translate_windows gives them the model's indices.

    A context of about one week gets the last level of its series' daily means, and loses
    the bursts that its earlier weeks lack.
    A daily context loses last month's peak if that was a single one and the level has risen again.
    A series whose context has no small factor is marked if its earlier ones refute those factors.
    In revision 4, a series that reopens after a closed context gets its last open one.
    """
    windows, effects = translate_windows(dataset_windows), features.covariate_effects
    effects = effects if effects and effects.form == "factor" else None

    def read_earlier_windows(samples: np.ndarray, length: int) -> Windows:
        reader = WindowReader(dataset, length, features.horizon)
        series, origins = dataset_windows.series[samples], dataset_windows.origins[samples]
        return translate_windows(reader.read_windows(series, origins))

    if lookback_length := features.lookback_length:
        earlier = read_earlier_windows(np.arange(len(windows.series)), lookback_length)
        lookback = (remove_effects(effects, earlier)[0] if effects else earlier).history
        history = rescale_earlier_levels(windows.history, lookback, features.frequency)
        windows = replace(windows, history=history, lookback=earlier.history)
        windows = _replace_single_bursts(features, windows, lookback)
    if features.selects_lasting_levels and is_daily(features.frequency):
        windows = _mask_single_peaks(features, effects, windows, read_earlier_windows)
    if effects is None:
        return windows
    length, factors = features.context_length, effects.compute_values(windows)
    open_limits = MIN_RELATIVE_FACTOR * factors[:, length:].max(axis=1)
    infers_reopenings = features.covariate_join is None
    is_closed = _find_closed_contexts(windows, factors, open_limits) & infers_reopenings
    is_small = find_small_factors(factors, windows)
    has_closure = (is_small[:, :length] & ~np.isnan(windows.history)).any(axis=1)
    samples = np.flatnonzero(is_closed | (is_small[:, length:].any(axis=1) & ~has_closure))
    if not len(samples):
        return windows
    earlier = read_earlier_windows(samples, LOOKBACK_CONTEXT_COUNT * length)
    earlier_factors, stays_open = effects.compute_values(earlier), np.zeros(len(factors), bool)
    stays_open[samples] = (effects.compute_checked_values(earlier) != earlier_factors).any(axis=1)
    if not infers_reopenings:
        return replace(windows, stays_open=stays_open)
    history, covariates = windows.history.copy(), windows.covariates.copy()
    is_replaced = np.zeros(len(factors), bool)

    def replace_context(row: int, steps: slice) -> None:
        is_replaced[samples[row]] = True
        history[samples[row]] = earlier.history[row, steps]
        covariates[samples[row], :, :length] = earlier.covariates[row, :, steps]

    # A large event in the horizon does not make the series' ordinary time steps closures. A series
    # that has not closed has nonzero targets throughout the closure, so the median applies to it.
    limits = open_limits.copy()
    median_limits = _compute_active_limits(earlier, earlier_factors, 0.5)
    limits[samples] = np.minimum(limits[samples], median_limits)
    is_open = _find_open_steps(earlier, earlier_factors, limits[samples])
    for row in np.flatnonzero(_find_closed_contexts(windows, factors, limits)[samples]).tolist():
        steps, limit = _locate_open_context(features, is_open[row]), limits[samples[row]]
        if _exceeds_open_level(
            earlier.history[row], earlier_factors[row], is_open[row], steps, limit
        ):
            replace_context(row, steps)
    reopens = is_closed & _find_majorities(windows, windows.history == 0)
    has_value = np.asarray(~np.isnan(windows.covariates[:, :, :length]).all(axis=1))
    has_covariates = _find_majorities(windows, has_value)
    while True:
        active_limits = _compute_active_limits(earlier, earlier_factors, ACTIVE_FACTOR_QUANTILE)
        open_limits[samples] = np.minimum(open_limits[samples], active_limits)
        reopens &= _find_closed_contexts(windows, factors, open_limits)
        is_open = _find_open_steps(earlier, earlier_factors, open_limits[samples])
        for row in np.flatnonzero(reopens[samples] & is_open.any(axis=1)).tolist():
            replace_context(row, _locate_open_context(features, is_open[row]))
        # Read further back for a closure that the rows state, and whose start is not yet seen.
        lookback_length = earlier.history.shape[1]
        has_more = dataset_windows.origins - lookback_length + length > dataset.manifest.start
        is_pending = (reopens & has_covariates & has_more)[samples]
        if not len(samples := samples[is_pending & ~is_open[:, length:].any(axis=1)]):
            break
        earlier = read_earlier_windows(samples, 2 * lookback_length)
        earlier_factors = effects.compute_values(earlier)
    stays_open &= is_replaced | ~has_closure
    return replace(windows, history=history, covariates=covariates, stays_open=stays_open)
