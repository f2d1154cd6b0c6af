"""Finds the series whose forecast contradicts their recent targets, which no average shows.

The check works without the effects of covariates, on open time steps only
(journal/design/series-check.md).
"""

from collections.abc import Callable, Sequence
from math import ceil

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gradcode.calendars.frequency import (
    DAY,
    WEEK,
    Frequency,
    IntegerArray,
    convert_to_months,
    convert_to_seconds,
)
from gradcode.dataset.windows import WindowReader, Windows
from gradcode.schema.task import FloatArray
from gradcode.tasks.forecaster.effects import find_idle_windows, remove_effects
from gradcode.tasks.forecaster.features import FeatureSpec, forecast_seasonal_naive

MAX_LEVEL_RATIO = 5
NEGLIGIBLE_FRACTION = 0.05  # Of the context's mean nonzero magnitude.
MIN_CYCLE_COUNT, MIN_RECENT_LENGTH = 4, 8  # Of the recent targets.
# The least share of the recent nonzero targets that lie in phases with hardly any zero. A series
# below it is intermittent, and its median can be zero.
MIN_REGULAR_FRACTION = 0.6
# The horizons from the origin of each holdout window to that of the forecast.
RECENT_HOLDOUT_AGES, EARLIER_HOLDOUT_AGES = (0.25, 0.5, 1), (2, 3)
# Of the baseline's error over all windows. A model below it has learned a monthly or annual event.
LEARNED_EVENT_ERROR_RATIO = 0.5
CALENDAR_CYCLE_COUNTS = (1, 2)  # The weeks and the months back to the windows of the same phase.


class SeriesCheck(Struct, frozen=True):
    """Each field is a mask of [sample]. Only a flagged series has a holdout."""

    is_too_high: np.ndarray
    is_too_low: np.ndarray
    is_baseline_better: np.ndarray
    is_model_better: np.ndarray

    @property
    def is_flagged(self) -> np.ndarray:
        return np.asarray(self.is_too_high | self.is_too_low)


def _select_samples(windows: Windows, samples: IntegerArray) -> Windows:
    arrays = ("series", "origins", "history", "targets", "covariates", "is_signed")
    return replace(
        windows,
        **{name: getattr(windows, name)[samples] for name in arrays},
        static_values=[windows.static_values[sample] for sample in samples],
        ids=[windows.ids[sample] for sample in samples],
        stays_open=np.broadcast_to(windows.stays_open, len(windows.ids))[samples],
        lookback=None if windows.lookback is None else windows.lookback[samples],
    )


def _average_magnitudes(values: np.ndarray) -> np.ndarray:
    """Return the mean magnitude of each row's present values, or NaN if it has none."""
    counts = (~np.isnan(values)).sum(axis=1)
    sums = np.fmax(np.abs(values), 0).sum(axis=1, dtype=np.float64)
    return np.asarray(sums / np.where(counts, counts, np.nan))


def _adjust_windows(features: FeatureSpec, windows: Windows) -> Windows:
    """Return windows without covariate effects, and without the outliers of their history."""
    adjusted = windows
    if (effects := features.covariate_effects) is not None:
        adjusted = remove_effects(effects, windows)[0]
        if effects.form == "offset":  # An offset does not apply to a series that has stopped.
            adjusted.history[windows.history == 0] = adjusted.targets[windows.targets == 0] = 0
    return replace(adjusted, history=features.replace_outliers(adjusted.history))


def _split_recent_cycles(features: FeatureSpec, history: FloatArray) -> FloatArray:
    """Return at least the last two horizons of history, as [sample, cycle, phase]."""
    has_seasons = MIN_CYCLE_COUNT * features.season_length <= history.shape[1]
    period = features.season_length if has_seasons else 1
    count = max(-(-max(2 * features.horizon, MIN_RECENT_LENGTH) // period), MIN_CYCLE_COUNT)
    count = min(count, history.shape[1] // period)
    return history[:, -count * period :].reshape(len(history), count, period)


def _compute_phase_quantiles(cycles: FloatArray, quantiles: Sequence[float]) -> np.ndarray:
    """Return [sample, phase, quantile]: np.nanquantile's method "weibull", without its loop."""
    ordered = np.sort(cycles.swapaxes(1, 2), axis=2)
    counts = (~np.isnan(ordered)).sum(axis=2, keepdims=True)
    positions = (np.array(quantiles) * (counts + 1) - 1).clip(0, np.maximum(counts - 1, 0))
    lower, upper = (
        np.take_along_axis(ordered, indices.astype(np.intp), axis=2)
        for indices in (np.floor(positions), np.ceil(positions))
    )
    return np.asarray(lower + positions % 1 * (upper - lower))


def forecast_baseline(
    features: FeatureSpec, windows: Windows, quantiles: Sequence[float]
) -> FloatArray:
    """Return [sample, horizon, quantile]: the quantiles of the recent targets of each phase, with
    the effects of the horizon's covariates. A phase without a recent target has NaN."""
    cycles = _split_recent_cycles(features, _adjust_windows(features, windows).history)
    phases = np.arange(features.horizon) % cycles.shape[2]
    last_cycles = cycles[:, -max(cycles.shape[1] // 2, MIN_CYCLE_COUNT) :]
    forecasts = _compute_phase_quantiles(last_cycles, quantiles)[:, phases]
    last_quarter = cycles[:, -cycles.shape[1] // 4 :].reshape(len(cycles), -1)
    forecasts[_average_magnitudes(last_quarter) == 0] = 0  # A median would lag behind a stop.
    if (effects := features.covariate_effects) is not None:
        values = remove_effects(effects, windows)[1][:, :, None]
        is_factor = effects.form == "factor"
        forecasts = forecasts * values if is_factor else forecasts + values * (forecasts != 0)
    is_unsigned = ~(windows.history < 0).any(axis=1)
    forecasts[is_unsigned] = forecasts[is_unsigned].clip(min=0)
    forecasts[windows.is_closed] = 0
    return forecasts.astype(np.float32)


def replace_forecasts(
    features: FeatureSpec,
    windows: Windows,
    forecasts: FloatArray,
    quantiles: Sequence[float],
    is_replaced: np.ndarray,
) -> None:
    """Overwrite the selected samples of forecasts with the baseline, wherever that has a value."""
    if len(samples := np.flatnonzero(is_replaced)):
        baseline = forecast_baseline(features, _select_samples(windows, samples), quantiles)
        forecasts[samples] = np.where(np.isnan(baseline), forecasts[samples], baseline)


def _compare_levels(features: FeatureSpec, windows: Windows, medians: FloatArray) -> np.ndarray:
    """Return [2, sample]: whether the mean of medians is far above, or far below, each level that
    the history supports."""
    medians = np.where(windows.is_closed, np.float32(np.nan), medians)
    adjusted = _adjust_windows(features, replace(windows, targets=medians))
    history, level = adjusted.history, _average_magnitudes(adjusted.targets)

    def average_checked_steps(values: np.ndarray) -> np.ndarray:
        return _average_magnitudes(np.where(np.isnan(adjusted.targets), np.nan, values))

    cycles, season_length = _split_recent_cycles(features, history), features.season_length
    length, phases = cycles[0].size, np.arange(features.horizon) % cycles.shape[2]
    recent, last_half, last_quarter = (
        _average_magnitudes(history[:, -length // divisor :]) for divisor in (1, 2, 4)
    )
    lowest_deciles, phase_medians = _compute_phase_quantiles(cycles, (0.1, 0.5)).transpose(2, 0, 1)
    median = average_checked_steps(phase_medians[:, phases])
    seasonal = average_checked_steps(forecast_seasonal_naive(history, season_length, len(phases)))
    # The previous season supports a level only if it also explains the newest targets.
    earlier = _average_magnitudes(history[:, -length // 2 - season_length : -season_length])
    seasonal[2 * np.abs(last_half - earlier) > np.abs(seasonal - last_half)] = np.nan
    # A last shipment starts no level if the earlier ones were mostly followed by a zero.
    lag = cycles.shape[2]
    successors = np.where(np.abs(history[:, :-lag]) > 0, np.sign(history[:, lag:]), np.nan)
    newest = np.where(_average_magnitudes(successors) <= 0.5, np.nan, last_quarter)
    upper = np.fmax.reduce([recent, newest, median]) * (last_half != 0)
    lower = np.fmin.reduce([recent, last_quarter, median, seasonal])
    negligible = NEGLIGIBLE_FRACTION * _average_magnitudes(np.where(history == 0, np.nan, history))
    is_too_high = level > np.maximum(MAX_LEVEL_RATIO * np.fmax(upper, seasonal), negligible)
    nonzero_fractions = _average_magnitudes(np.sign(history[:, -length:]))
    is_regular = (lowest_deciles > 0).mean(axis=1) > MIN_REGULAR_FRACTION * nonzero_fractions
    is_too_low = is_regular & ~(history < 0).any(axis=1) & (MAX_LEVEL_RATIO * level < lower)
    # After a context of zeros, a forecast consists of covariate effects alone.
    return np.asarray(np.stack([is_too_high, is_too_low]) & ~find_idle_windows(windows))


def _list_same_day_origins(frequency: Frequency, origins: IntegerArray) -> list[IntegerArray]:
    """Return the earlier origins on the same day of the month."""
    times = frequency.compute_times(origins)
    months = convert_to_months(times + 15 * DAY)  # The late days count from the month's end.
    earlier_times = [
        times - convert_to_seconds(months) + convert_to_seconds(months - count)
        for count in CALENDAR_CYCLE_COUNTS
    ]
    return list(map(frequency.compute_indices, earlier_times))


class SeriesChecker:
    """Checks a model's forecasts from the newest rows of reader's dataset.

    translate_windows turns the windows of reader into the arguments of forecast_medians.
    """

    def __init__(
        self,
        features: FeatureSpec,
        reader: WindowReader,
        forecast_medians: Callable[[Windows], FloatArray],
        translate_windows: Callable[[Windows], Windows] = lambda windows: windows,
    ) -> None:
        self._features, self._reader = features, reader
        self._forecast_medians, self._translate_windows = forecast_medians, translate_windows

    def _list_holdout_offsets(self) -> tuple[list[int], list[int]]:
        """Return the time steps back to the recent windows, and to the earlier ones."""
        manifest, horizon = self._reader.dataset.manifest, self._features.horizon
        recent, earlier = (
            sorted({ceil(horizon * age) for age in ages})
            for ages in (RECENT_HOLDOUT_AGES, EARLIER_HOLDOUT_AGES)
        )
        frequency, year_length = manifest.frequency, self._features.season_length
        if frequency.unit != "integer":
            year_ago = frequency.compute_times(np.array([manifest.end])) - 52 * WEEK
            year_length = manifest.end - int(frequency.compute_indices(year_ago)[0])
        return recent, earlier + [year_length] * (year_length > earlier[-1])

    def _sum_holdout_errors(self, flagged: Windows, offsets: list[int]) -> np.ndarray:
        """Return [2, sample]: the model's and the baseline's sums of each window's mean error."""
        series, origins = flagged.series, flagged.origins
        totals, start = np.zeros((2, len(series))), self._reader.dataset.manifest.start
        for offset in offsets:
            windows = self._reader.read_windows(series, np.maximum(origins - offset, start))
            windows = self._translate_windows(windows)
            baseline = forecast_baseline(self._features, windows, [0.5])[:, :, 0]
            errors = np.abs(np.stack([self._forecast_medians(windows), baseline]) - windows.targets)
            errors[:, np.isnan(errors[1])] = np.nan
            totals += np.nan_to_num(list(map(_average_magnitudes, errors)))
        return totals

    def _find_recurring_flags(self, flagged: Windows) -> np.ndarray:
        """Return [2, sample]: the flags that the targets of the same calendar phase would get."""
        manifest, features = self._reader.dataset.manifest, self._features
        flags, frequency = np.zeros((2, len(flagged.series)), bool), manifest.frequency
        if frequency.unit != "second" or frequency.step > DAY:
            return flags

        def compare_targets(origins: IntegerArray) -> np.ndarray:
            windows = self._reader.read_windows(flagged.series, np.maximum(origins, manifest.start))
            windows = self._translate_windows(windows)
            return _compare_levels(features, windows, windows.targets)

        week_length = frequency.week_length
        lacks_weekdays = features.season_length < week_length  # In the reference levels.
        for origins in _list_same_day_origins(frequency, flagged.origins):
            monthly_flags = compare_targets(origins)
            if lacks_weekdays:  # That day may be a Monday, whose flag recurs every week.
                monthly_flags &= ~compare_targets(origins - week_length)
            flags |= monthly_flags
        for count in CALENDAR_CYCLE_COUNTS if lacks_weekdays else ():
            flags |= compare_targets(flagged.origins - count * week_length)
        return flags

    def check_forecasts(
        self, windows: Windows, translated: Windows, medians: FloatArray
    ) -> SeriesCheck:
        """translated is translate_windows(windows), and medians is its forecast."""
        flags, horizon = _compare_levels(self._features, translated, medians), medians.shape[1]
        if len(samples := np.flatnonzero(flags.any(axis=0))) and translated.covariates.size:
            # The network has covariate effects too, so a flag must persist without a new event.
            repeated = _select_samples(translated, samples)
            columns = np.arange(repeated.covariates.shape[1]) != repeated.open_index
            values = repeated.covariates
            values[:, columns, -horizon:] = values[:, columns, -2 * horizon : -horizon]
            repeated_medians = self._forecast_medians(repeated)
            flags[:, samples] &= _compare_levels(self._features, repeated, repeated_medians)
        is_baseline_better, is_model_better = np.zeros_like(flags)
        if len(samples := np.flatnonzero(flags.any(axis=0))):
            recent, earlier = (
                self._sum_holdout_errors(_select_samples(windows, samples), offsets)
                for offsets in self._list_holdout_offsets()
            )
            model_errors, baseline_errors = recent + earlier
            has_event = model_errors < LEARNED_EVENT_ERROR_RATIO * baseline_errors
            recurring_flags = self._find_recurring_flags(_select_samples(windows, samples))
            has_event |= (flags[:, samples] & recurring_flags).any(axis=0)
            is_model_better[samples] = has_event | (recent[0] < recent[1])
            is_baseline_better[samples] = ~has_event & (recent[1] < recent[0])
        return SeriesCheck(flags[0], flags[1], is_baseline_better, is_model_better)
