"""Turns windows into the forecaster's inputs, with bit-reproducible operations only."""

from functools import partial

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gradcode.calendars.frequency import DAY, HOUR, WEEK, Frequency, IntegerArray
from gradcode.dataset.covariate_join import CovariateJoin
from gradcode.dataset.covariates import encode_static_covariate, standardize_covariate
from gradcode.dataset.reader import Covariate
from gradcode.dataset.windows import Windows
from gradcode.schema.task import FloatArray
from gradcode.tasks.forecaster.effects import (
    CovariateEffects,
    Float64Array,
    find_idle_windows,
    forecast_covariate_baseline,
    remove_values,
)
from gradcode.tasks.forecaster.intraday_levels import choose_lookback_length
from gradcode.tasks.forecaster.levels import mask_earlier_levels, select_lasting_level
from gradcode.tasks.forecaster.outliers import (
    MIN_BURST_LENGTH,
    REPEATED_BURST_RATIO,
    choose_burst_length,
    replace_outliers,
)
from gradcode.tasks.forecaster.pooled_baseline import PooledBaseline, fit_contexts

MAX_INPUT = 6.0  # In scales. Keeps a spike from dominating the gradient.
MAX_TARGET = 100.0
MIN_RELATIVE_SCALE = 0.01
# With the lower limit, the growth of a smooth series is many scales long, and a network with few
# examples applies it to noisy series too (journal/design/small-tables.md).
SMALL_TABLE_MIN_RELATIVE_SCALE = 0.1
MIN_SCALE = 1e-30
# With data.missing = "zero", an absent covariate reveals the target, which it cannot in a forecast.
MAX_ABSENT_FRACTION = 0.05
MAX_CLOSED_WEEKDAY_COUNT = 2  # One week of context cannot tell more from irregular absences.
YEAR = 31_556_952
YEAR_KNOT_COUNT = 12
LEVEL_FEATURE_COUNT = 3
SIGNAL_STEP_COUNT = 7  # The time steps whose pooled baseline, over its noise, is an input.
SEASON_COUNTS = {7: 8, 24: 7}  # By season length: 8 weeks of days, or 7 days of hours.
MAX_WEEKLY_CONTEXT_LENGTH = 2016  # A week of 5-minute steps.
_SEASON_WEIGHTS = np.array([[1], [2], [4], [8], [16], [32], [64], [128]], np.float32)
_IDENTITY = np.eye(24, dtype=np.float32)


class LossWeights(Struct, frozen=True):
    static_column: int | None  # None: the mean magnitude of a window's context.
    mean: float


class FeatureSpec(Struct, frozen=True, omit_defaults=True):
    frequency: Frequency
    season_length: int
    context_length: int
    horizon: int
    static_covariates: tuple[Covariate, ...]
    future_covariates: tuple[Covariate, ...]
    # The network predicts the difference from a mean of the last seasons, so that weight decay
    # shrinks the forecast toward that mean, for small tables (journal/design/small-tables.md).
    has_seasonal_baseline: bool = False
    min_relative_scale: float = MIN_RELATIVE_SCALE  # A window's least scale, over its mean.
    covariate_effects: CovariateEffects | None = None
    has_robust_baseline: bool = False  # See _limit_outliers.
    masks_earlier_levels: bool = False  # See mask_earlier_levels.
    zeroes_idle_phases: bool = False  # In forecasts; see find_idle_steps.
    min_outlier_ratio: float | None = None  # Of replace_outliers. None: outliers are kept.
    hides_sparse_covariates: bool = False  # Only in revision 4; see _hide_sparse_covariates.
    covariate_join: CovariateJoin | None = None  # From revision 5, with future columns.
    loss_weights: LossWeights | None = None
    selects_lasting_levels: bool = False  # From revision 6; see select_lasting_level.
    mean_effects: CovariateEffects | None = None  # Of a PyTorch model: only for estimate_means.
    # From revision 7, if the context has enough seasons. It replaces the mean of the last seasons.
    pooled_baseline: PooledBaseline | None = None

    @property
    def past_indices(self) -> tuple[int, ...]:
        """Of the future_covariates whose last context value is repeated over the horizon."""
        return self.covariate_join.past_indices if self.covariate_join else ()

    @property
    def period(self) -> int:
        """The season, or the week if the time steps are shorter than a day."""
        week_length = self.frequency.week_length
        has_week = self.frequency.step < DAY and self.season_length < week_length
        return (
            week_length if has_week and week_length <= self.context_length else self.season_length
        )

    @property
    def has_short_period(self) -> bool:
        """Whether the period is a week or less, so that the level changes little within it."""
        if self.frequency.unit == "integer":
            return self.season_length in SEASON_COUNTS
        return self.period <= self.frequency.week_length

    @property
    def lookback_length(self) -> int:
        """The time steps that a forecast reads for a context of about one week, else 0."""
        length = choose_lookback_length(self.frequency, self.context_length)
        return length * self.selects_lasting_levels

    def replace_outliers(self, values: FloatArray, keeps_peak_days: bool = False) -> FloatArray:
        """One week cannot tell a weekly peak day from a single one; see find_weekly_peaks."""
        if (ratio := self.min_outlier_ratio) is None:
            return values
        burst_length = choose_burst_length(self.frequency, self.context_length)
        if keeps_peak_days and self.lookback_length:
            values = replace_outliers(values, self.season_length, MIN_BURST_LENGTH, ratio)
            ratio = max(ratio, REPEATED_BURST_RATIO)
        return replace_outliers(
            values, self.season_length, burst_length, ratio, self.selects_lasting_levels
        )

    def select_level(self, history: FloatArray, factors: Float64Array | None = None) -> FloatArray:
        if self.selects_lasting_levels:
            return select_lasting_level(history, self.frequency, self.season_length, factors)
        if self.masks_earlier_levels:
            return mask_earlier_levels(history, self.frequency, self.season_length)
        return history

    @property
    def covariate_length(self) -> int:
        """The time steps of each future covariate that are inputs: the horizon and one before."""
        return 2 * self.horizon

    @property
    def feature_count(self) -> int:
        calendar = compute_calendar_features(self.frequency, np.zeros(1, np.int64))
        return (
            2 * self.context_length
            + LEVEL_FEATURE_COUNT
            + SIGNAL_STEP_COUNT * (self.pooled_baseline is not None)
            + sum(part.shape[1] for part in calendar)
            + sum(len(covariate.categories) or 1 for covariate in self.static_covariates)
            + len(self.future_covariates) * self.covariate_length
        )


class ForecastBatch(Struct, frozen=True):
    """Inputs and targets; a value in the data's units is center + scale * its scaled value."""

    features: FloatArray  # [sample, feature]
    series: IntegerArray  # [sample]: the embedding row, or -1 for an unknown series.
    centers: FloatArray  # [sample, 1], or [sample, horizon] with a seasonal baseline or effects.
    scales: FloatArray  # [sample, 1], or [sample, horizon] with effects that are factors.
    targets: FloatArray  # [sample, horizon], scaled; 0 where has_target is 0.
    has_target: FloatArray  # [sample, horizon]: 0 or 1, times a training window's loss weight.


def restore_input_filters(spec: FeatureSpec, trained: FeatureSpec) -> FeatureSpec:
    """Return spec with an earlier model's handling of outliers, levels and sparse covariates."""
    return replace(
        spec,
        masks_earlier_levels=trained.masks_earlier_levels,
        selects_lasting_levels=trained.selects_lasting_levels,
        zeroes_idle_phases=trained.zeroes_idle_phases,
        min_outlier_ratio=trained.min_outlier_ratio,
        hides_sparse_covariates=trained.hides_sparse_covariates,
    )


def choose_context_length(season_length: int, horizon: int, week_length: int = 0) -> int:
    """Return a whole number of seasons that covers two seasons, two horizons and week_length.

    A longer context overfits short monthly series (journal/design/forecaster.md).
    """
    least_length = max(SEASON_COUNTS.get(season_length, 2) * season_length, 2 * horizon, 8)
    least_length = max(least_length, week_length * (week_length <= MAX_WEEKLY_CONTEXT_LENGTH))
    return season_length * -(-least_length // season_length)


def _encode_one_hot(codes: IntegerArray, count: int) -> FloatArray:
    return _IDENTITY[codes % count, :count]


def compute_calendar_features(frequency: Frequency, origins: IntegerArray) -> list[FloatArray]:
    """Return the position of each origin in the year, week and day, as far as it varies."""
    if frequency.unit == "integer":
        return []
    times = frequency.compute_times(origins)
    # Periodic hat functions replace sine and cosine, whose bits differ between CPUs.
    positions = (times % YEAR / (YEAR / YEAR_KNOT_COUNT)).astype(np.float32)
    distances = np.abs(positions[:, None] - np.arange(YEAR_KNOT_COUNT, dtype=np.float32))
    features = [np.maximum(1 - np.minimum(distances, YEAR_KNOT_COUNT - distances), 0)]
    if frequency.unit == "second" and frequency.step % WEEK:
        features.append(_encode_one_hot(times // DAY, 7))
    if frequency.unit == "second" and frequency.step % DAY:
        features.append(_encode_one_hot(times // HOUR, 24))
    return features


def forecast_seasonal_naive(history: FloatArray, season_length: int, horizon: int) -> FloatArray:
    """Repeat the last season. An absent value is taken from the latest season that has it, else
    from the latest value of the history, else is 0."""
    last_season = np.full((len(history), season_length), np.nan, np.float32)
    for stop in range(history.shape[1], season_length - 1, -season_length):
        np.copyto(last_season, history[:, stop - season_length : stop], where=np.isnan(last_season))
    latest = history[np.arange(len(history)), -1 - np.isnan(history[:, ::-1]).argmin(axis=1)]
    np.copyto(last_season, np.nan_to_num(latest)[:, None], where=np.isnan(last_season))
    return last_season[:, np.arange(horizon) % season_length]


def _limit_outliers(means: FloatArray, seasons: FloatArray, weights: FloatArray) -> FloatArray:
    """Clip means, [sample, phase], to the range from the latest season to the seasons' median.

    A trend leaves a mean in that range, and an outlier in an earlier season moves it out.
    """
    ordered = np.where(weights > 0, seasons, np.float32(np.inf)).swapaxes(0, 1)
    ordered = ordered.reshape(len(ordered), -1)  # [season, sample * phase]
    counts, columns = (ordered < np.inf).sum(axis=0), np.arange(means.size)
    latest = means.ravel()
    for season in ordered:
        latest = np.where(season < np.inf, season, latest)
    for start in range(len(ordered)):  # An odd-even sort, because np.sort is slow on short axes.
        low, high = ordered[start % 2 : -1 : 2], ordered[start % 2 + 1 :: 2]
        low[:], high[:] = np.minimum(low, high), np.maximum(low, high)
    medians = (ordered[(counts - 1) // 2, columns] + ordered[counts // 2, columns]) / 2
    limits = np.minimum(latest, medians), np.maximum(latest, medians)
    return means.ravel().clip(*limits).reshape(means.shape)


def _average_seasons(spec: FeatureSpec, lags: FloatArray, absent: FloatArray) -> FloatArray:
    """Return [sample, horizon]: a mean of the last seasons, in which each weighs twice the one
    before it. lags is 0 where absent is 1."""
    season_count = min(spec.context_length // spec.season_length, len(_SEASON_WEIGHTS))
    shape, length = (len(lags), season_count, -1), season_count * spec.season_length
    weights = (1 - absent[:, -length:]).reshape(shape) * _SEASON_WEIGHTS[:season_count]
    seasons = lags[:, -length:].reshape(shape)
    means: FloatArray = (seasons * weights).sum(axis=1) / np.maximum(weights.sum(axis=1), 1)
    if spec.has_robust_baseline and season_count > 2:  # Two seasons have no outlier.
        means = _limit_outliers(means, seasons, weights)
    return means[:, np.arange(spec.horizon) % spec.season_length]


def _find_closed_weekdays(
    windows: Windows, frequency: Frequency, is_absent_zero: np.ndarray
) -> np.ndarray:
    """Return [sample, column, context]: the weekdays whose targets are all in is_absent_zero."""
    offsets = np.arange(-windows.history.shape[1], 0)
    weekdays = frequency.compute_times(windows.origins[:, None] + offsets) // DAY % 7
    masks = (weekdays[:, None] == np.arange(7)[:, None]) & ~np.isnan(windows.history)[:, None]
    has_target = masks.any(axis=2)[:, None]
    is_closed = has_target & ~(masks[:, None] & ~is_absent_zero[:, :, None]).any(axis=3)
    limits = MAX_CLOSED_WEEKDAY_COUNT * has_target.sum(axis=2, keepdims=True) // 7
    is_closed &= is_closed.sum(axis=2, keepdims=True) <= limits
    return np.take_along_axis(is_closed, weekdays[:, None], axis=2)


def _find_sparse_covariates(windows: Windows, spec: FeatureSpec) -> np.ndarray:
    """Return [sample, column]: whether the zeros of the context often lack that covariate.

    The choice depends only on the context, so it is the same in training and in a forecast. A phase
    that lacks it in every season, such as a closed Sunday, reveals nothing and does not count.
    """
    history = windows.history[:, None]
    is_absent_zero = np.isnan(windows.covariates[:, :, : history.shape[2]]) & (history == 0)
    if not is_absent_zero.any():
        return np.zeros(windows.covariates.shape[:2], bool)
    has_target, season_length = ~np.isnan(history), spec.season_length
    if spec.frequency.unit == "second" and spec.frequency.step < DAY:  # A weekday is no phase.
        is_open = ~_find_closed_weekdays(windows, spec.frequency, is_absent_zero)
        is_absent_zero, has_target = is_absent_zero & is_open, has_target & is_open
    padding = (0, 0), (0, 0), (-history.shape[2] % season_length, 0)
    absent_counts, target_counts = (
        np.pad(mask, padding).reshape(*mask.shape[:2], -1, season_length).sum(axis=2)
        for mask in (is_absent_zero, has_target)
    )
    is_counted = absent_counts < np.maximum(target_counts, 2)
    limits = MAX_ABSENT_FRACTION * (target_counts * is_counted).sum(axis=2)
    return np.asarray((absent_counts * is_counted).sum(axis=2) > limits)


def fill_sparse_covariates(windows: Windows, spec: FeatureSpec) -> Windows:
    """Forward-fill sparse covariates in the horizon, where predict has no absent value."""
    values, length = windows.covariates, windows.history.shape[1]
    indices = np.arange(values.shape[2])
    is_filled = _find_sparse_covariates(windows, spec)[:, :, None] & (indices >= length)
    source_indices = np.maximum.accumulate(np.where(np.isnan(values), 0, indices), axis=2)
    filled_values = np.take_along_axis(values, source_indices, axis=2)
    return replace(windows, covariates=np.where(is_filled, filled_values, values))


def _hide_sparse_covariates(windows: Windows, spec: FeatureSpec) -> FloatArray:
    """Return the covariates, with NaN in each window's sparse columns."""
    if not (is_sparse := _find_sparse_covariates(windows, spec)).any():
        return windows.covariates
    return np.where(is_sparse[:, :, None], np.float32(np.nan), windows.covariates)


def build_batch(spec: FeatureSpec, windows: Windows) -> ForecastBatch:
    batch = _build_open_batch(spec, windows)
    if windows.open_index is None:
        return batch
    is_closed, zero = windows.is_closed, np.float32(0)
    centers, scales = (np.where(is_closed, zero, part) for part in (batch.centers, batch.scales))
    return replace(batch, centers=centers, scales=scales)


def filter_windows(spec: FeatureSpec, windows: Windows) -> tuple[Windows, FloatArray | None]:
    """Return windows without covariate effects, outliers and earlier levels, and the effects in the
    horizon, as [sample, horizon]."""
    filter_outliers = partial(spec.replace_outliers, keeps_peak_days=True)
    if (effects := spec.covariate_effects) is None:
        history = spec.select_level(filter_outliers(windows.history))
        return replace(windows, history=history), None
    values = effects.compute_checked_values(windows)
    if effects.form == "offset":
        # Levels are compared as ratios, which subtracting an offset would distort.
        windows = replace(windows, history=spec.select_level(windows.history))
    is_zero, windows = windows.history == 0, remove_values(effects.form, values, windows)
    if effects.form == "factor":
        history = spec.select_level(filter_outliers(windows.history), values)
    elif spec.selects_lasting_levels:
        # Beside zeros minus an offset, each shipment of a sparse series would be an outlier.
        history = filter_outliers(np.where(is_zero, np.float32(0), windows.history))
        history = np.where(is_zero, windows.history, history)
    else:
        history = filter_outliers(windows.history)
    return replace(windows, history=history), values[:, history.shape[1] :].astype(np.float32)


def _build_open_batch(spec: FeatureSpec, windows: Windows) -> ForecastBatch:
    inputs = (
        _hide_sparse_covariates(windows, spec)
        if spec.hides_sparse_covariates
        else windows.covariates
    )
    filtered_windows, effects = filter_windows(spec, windows)
    batch = _scale_windows(spec, replace(filtered_windows, covariates=inputs))
    if spec.covariate_effects is None or effects is None:
        return batch
    if spec.covariate_effects.form == "offset":
        batch = replace(batch, centers=batch.centers + effects)
        if spec.selects_lasting_levels:  # A series that has stopped is idle, whatever its offset.
            windows = replace(windows, history=spec.select_level(windows.history))
    else:
        batch = replace(batch, centers=batch.centers * effects, scales=batch.scales * effects)
    if (is_idle := find_idle_windows(windows)).any():
        forecasts = forecast_covariate_baseline(spec.covariate_effects, windows, spec.season_length)
        batch.centers[is_idle] = forecasts[is_idle]
        batch.scales[is_idle] = batch.targets[is_idle] = batch.has_target[is_idle] = 0
    return batch


def _scale_windows(spec: FeatureSpec, windows: Windows) -> ForecastBatch:
    """Scale each window by its pooled baseline, or by its history's mean and absolute deviation."""
    history = windows.history
    is_absent = np.isnan(history)
    absent = is_absent.astype(np.float32)
    counts = np.maximum(spec.context_length - absent.sum(axis=1, keepdims=True), 1)
    lags = np.where(is_absent, np.float32(0), history)
    centers = lags.sum(axis=1, keepdims=True) / counts
    lags -= centers
    lags[is_absent] = 0
    magnitudes = np.abs(centers)
    deviations = np.abs(lags).sum(axis=1, keepdims=True) / counts
    scales = np.maximum(deviations, spec.min_relative_scale * magnitudes)
    # A history of zeros has no scale: its forecast is zero, and it does not enter the loss.
    has_scale = scales > MIN_SCALE
    divisors = np.where(has_scale, scales, np.float32(1))
    roots, signals = np.sqrt(magnitudes), 2 * centers / (magnitudes + divisors)
    if spec.pooled_baseline is None:
        lags /= divisors
    else:
        fit, length = fit_contexts(spec.pooled_baseline, spec.frequency, windows), history.shape[1]
        divisors = np.where(fit.scales > MIN_SCALE, fit.scales, np.float32(1))
        lags = np.where(is_absent, np.float32(0), history - fit.means[:, :length])
        lags /= divisors[:, :length]
        # The trend of a busy series is many scales long, and the network rarely sees one.
        lags /= np.sqrt(np.maximum(np.square(lags).cumsum(axis=1)[:, -1:] / counts, 1))
        steps = np.arange(SIGNAL_STEP_COUNT) % spec.season_length + length - spec.season_length
        means = fit.means[:, steps]
        signals = np.hstack([signals, 2 * means / (np.abs(means) + divisors[:, steps])])
        centers, scales, divisors = fit.centers, fit.scales[:, length:], divisors[:, length:]
    parts = [
        lags,
        # Weight decay moves the bias into these flags, so there they must be 1 in a full context.
        1 - absent if spec.has_seasonal_baseline else absent,
        np.ones_like(roots),  # The network has no other bias.
        signals,
        2 * roots / (roots + 4),
        *compute_calendar_features(spec.frequency, windows.origins),
    ]
    for index, covariate in enumerate(spec.static_covariates):
        texts = [values[index] for values in windows.static_values]
        parts.append(encode_static_covariate(covariate, texts))
    for index, covariate in enumerate(spec.future_covariates):
        values = windows.covariates[:, index, -spec.covariate_length :]
        parts.append(standardize_covariate(covariate, values))
    features = np.concatenate(parts, axis=1)
    features.clip(-MAX_INPUT, MAX_INPUT, out=features)
    has_target = ~np.isnan(windows.targets) & has_scale
    if spec.has_seasonal_baseline and spec.pooled_baseline is None:
        centers = centers + scales * _average_seasons(spec, lags, absent)
    limits = MAX_TARGET * divisors
    targets = (
        np.clip(np.where(has_target, windows.targets - centers, 0), -limits, limits) / divisors
    )
    return ForecastBatch(
        features, windows.series, centers, scales, targets, has_target.astype(np.float32)
    )
