"""Compares the total forecast of each past time step with a baseline that has no covariates.

A holdout of three horizons seldom has a rare event, and a wrong effect of it also enters the
covariate baseline. So the busiest series are forecast over a longer past. The model has trained on
most of those targets, which can only favor it (journal/design/gate-tiers-and-totals.md).
"""

from collections.abc import Callable, Iterator, Sequence

import numpy as np
from msgspec import Struct

from gradcode.calendars.frequency import IntegerArray
from gradcode.dataset.reader import PANEL_SIZE
from gradcode.dataset.windows import WindowReader, Windows, merge_windows
from gradcode.schema.quality import TOTAL_EXCESS_PREFIX
from gradcode.schema.task import FloatArray
from gradcode.tasks.forecaster.features import FeatureSpec, forecast_seasonal_naive

MAX_SERIES_COUNT, MAX_WINDOW_COUNT = 64, 32
BASELINE_SEASON_COUNT = 3  # Their median does not repeat an event.
MAX_EVENT_FRACTION = 0.25  # Of the time steps. The holdout has enough of a commoner event.
MIN_STEP_COUNT = 2
MIN_SQUARES_RATIO = 4  # Of a group's excess squared error, to that of the series' noise.
STANDARD_ERROR_COUNT = 3
MEDIAN_DEVIATIONS_PER_STANDARD_DEVIATION = 1.4826


class PastForecasts(Struct, frozen=True):
    """Each array ends with [series, time step], and is 0 where there is no target."""

    targets: np.ndarray
    forecasts: np.ndarray
    levels: np.ndarray  # The mean magnitude in the step's window, or in all if that is larger.
    baselines: np.ndarray  # [season, series, time]
    covariates: np.ndarray  # [future column, series, time]


def _forecast_baselines(features: FeatureSpec, windows: Windows) -> Iterator[FloatArray]:
    """Yield seasonal naive from each of the last seasons. A short context repeats its oldest."""
    length, season_length = windows.history.shape[1], features.season_length
    for age in range(BASELINE_SEASON_COUNT):
        stop = length - season_length * min(age, max(length // season_length - 1, 0))
        yield forecast_seasonal_naive(windows.history[:, :stop], season_length, features.horizon)


def _iterate_windows(
    reader: WindowReader, series: IntegerArray, origins: IntegerArray
) -> Iterator[Windows]:
    """Yield the window of each of series at each of origins that has a whole context."""
    for index in series.tolist():
        panel, row = reader.dataset.read_panel(index // PANEL_SIZE), index % PANEL_SIZE
        first_origin = panel.starts[row] + reader.context_length
        if len(selected := origins[(first_origin <= origins) & (origins < panel.ends[row])]):
            yield reader.read_windows(np.full(len(selected), index), selected)


def forecast_past(
    features: FeatureSpec,
    reader: WindowReader,
    series: IntegerArray,
    forecast_means: Callable[[Windows], FloatArray],
) -> PastForecasts:
    """Forecast series, which are sorted, in consecutive windows up to the newest rows."""
    horizon, first_column = features.horizon, 3 + BASELINE_SEASON_COUNT
    origins = reader.dataset.manifest.end - horizon * np.arange(MAX_WINDOW_COUNT, 0, -1)
    shape = len(series), len(origins), first_column + len(features.future_covariates), horizon
    values = np.zeros(shape)
    for windows in merge_windows(_iterate_windows(reader, series, origins)):
        targets, baselines = windows.targets, list(_forecast_baselines(features, windows))
        magnitudes = np.fmax(np.abs(targets), np.abs(np.median(baselines, axis=0)))
        levels = np.repeat(magnitudes.mean(axis=1, keepdims=True), horizon, axis=1)
        columns = np.nan_to_num(windows.covariates[:, :, -horizon:]).swapaxes(0, 1)
        terms = [targets, forecast_means(windows), levels, *baselines, *columns]
        indices = np.searchsorted(series, windows.series), np.searchsorted(origins, windows.origins)
        values[indices] = np.where(np.isnan(targets), 0, terms).swapaxes(0, 1)
    rows = values.transpose(2, 0, 1, 3).reshape(shape[2], len(series), -1)
    levels, is_scored = rows[2], rows[2] > 0
    mean_levels = levels.sum(axis=1) / np.maximum(is_scored.sum(axis=1), 1)
    levels = np.maximum(levels, mean_levels[:, None]) * is_scored  # An off-season is not decisive.
    return PastForecasts(rows[0], rows[1], levels, rows[3:first_column], rows[first_column:])


def _iterate_groups(past: PastForecasts, names: Sequence[str]) -> Iterator[tuple[str, np.ndarray]]:
    """Yield the name and the mask of all targets, and of those around each series' rare events."""
    yield "all", (is_scored := past.levels > 0)
    for name, values in zip(names, past.covariates, strict=True):
        usual_values = np.ma.median(np.ma.array(values, mask=~is_scored), axis=1).filled(0)
        is_event = ~np.isclose(values, usual_values[:, None]) & is_scored
        is_event[is_event.sum(axis=1) > MAX_EVENT_FRACTION * is_scored.sum(axis=1)] = False
        padded, is_ordinary = np.pad(is_event, [(0, 0), (1, 1)]), is_scored & ~is_event
        yield f"before_{name}", padded[:, 2:] & is_ordinary
        yield f"during_{name}", is_event
        yield f"after_{name}", padded[:, :-2] & is_ordinary


def _compute_errors(past: PastForecasts, mask: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return the absolute errors of the totals within mask, as [model or baseline, step], and the
    model's excess at each of those steps, as a fraction of the level."""
    arrays, steps = (past.targets, past.forecasts, past.levels, past.baselines), mask.any(axis=0)
    targets, forecasts, levels, baselines = (x.sum(-2, where=mask)[..., steps] for x in arrays)
    errors = np.abs([forecasts, np.median(baselines, axis=0)] - targets)
    return errors, (errors[0] - errors[1]) / levels


def _estimate_noise_squares(past: PastForecasts, mask: np.ndarray) -> float:
    """Return the squared error within mask that each series' error elsewhere explains."""
    is_outside = (past.levels > 0) & ~mask
    squares = np.square(past.forecasts - past.targets).sum(axis=1, where=is_outside)
    return float(mask.sum(axis=1) @ (squares / np.maximum(is_outside.sum(axis=1), 1)))


def score_totals(past: PastForecasts, column_names: Sequence[str]) -> dict[str, float]:
    """Return the WAPEs of the totals, and the median excess of each group that loses clearly."""
    volume = np.abs(past.targets.sum(axis=0)).sum()
    if not volume or not np.isfinite(past.forecasts).all():
        return {}
    errors, excesses = _compute_errors(past, past.levels > 0)
    wapes = (errors.sum(axis=1) / volume).tolist()
    metrics = dict(zip(("total_wape", "baseline_total_wape"), wapes, strict=True))
    deviation = np.median(np.abs(excesses - np.median(excesses)))
    noise = STANDARD_ERROR_COUNT * MEDIAN_DEVIATIONS_PER_STANDARD_DEVIATION * deviation
    for name, mask in _iterate_groups(past, column_names):
        errors, excesses = _compute_errors(past, mask)
        if len(excesses) < MIN_STEP_COUNT:
            continue
        # A right mean loses on most steps of a skewed or sparse series, but not in its squares.
        model_squares, baseline_squares = np.square(errors).sum(axis=1)
        max_squares = baseline_squares + MIN_SQUARES_RATIO * _estimate_noise_squares(past, mask)
        excess = float(np.median(excesses))
        if excess > noise / np.sqrt(len(excesses)) and model_squares > max_squares:
            metrics[TOTAL_EXCESS_PREFIX + name] = excess
    return metrics
