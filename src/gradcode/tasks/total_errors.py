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
MIN_STEP_COUNT = 3
STANDARD_ERROR_COUNT = 3
MEDIAN_DEVIATIONS_PER_STANDARD_DEVIATION = 1.4826


class Totals(Struct, frozen=True):
    """Sums over the series, for each of consecutive time steps."""

    targets: np.ndarray
    forecasts: np.ndarray
    baselines: np.ndarray
    # The mean magnitude of the targets or the baseline in the step's window; 0 without a target.
    levels: np.ndarray
    covariates: np.ndarray  # [future column, time]: the mean over the series.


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


def compute_totals(
    features: FeatureSpec,
    reader: WindowReader,
    series: IntegerArray,
    forecast_means: Callable[[Windows], FloatArray],
) -> Totals:
    """Forecast series in consecutive windows up to the newest rows."""
    horizon, column_count = features.horizon, len(features.future_covariates)
    origins = reader.dataset.manifest.end - horizon * np.arange(MAX_WINDOW_COUNT, 0, -1)
    sums = np.zeros((len(origins), 4 + column_count + BASELINE_SEASON_COUNT, horizon))
    for windows in merge_windows(_iterate_windows(reader, series, origins)):
        actual, columns = windows.targets, windows.covariates[:, :, -horizon:].swapaxes(0, 1)
        terms = [np.ones_like(actual), actual, np.abs(actual), forecast_means(windows)]
        terms += [*np.nan_to_num(columns), *_forecast_baselines(features, windows)]
        values = np.where(np.isnan(actual), 0, terms).swapaxes(0, 1)
        np.add.at(sums, np.searchsorted(origins, windows.origins), values)
    counts, targets, magnitudes, forecasts, *rest = sums.swapaxes(0, 1)
    baselines = np.median(rest[column_count:], axis=0)
    levels = np.maximum(magnitudes, np.abs(baselines)).mean(axis=1, keepdims=True) * (counts > 0)
    covariates = np.reshape(rest[:column_count], (-1, *counts.shape)) / np.maximum(counts, 1)
    covariates = covariates.reshape(-1, counts.size)
    return Totals(targets.ravel(), forecasts.ravel(), baselines.ravel(), levels.ravel(), covariates)


def _iterate_groups(totals: Totals, names: Sequence[str]) -> Iterator[tuple[str, np.ndarray]]:
    """Yield the name and the mask of all time steps, and of those around each rare event."""
    yield "all", (is_scored := totals.levels > 0)
    for name, values in zip(names, totals.covariates, strict=True):
        is_event = ~np.isclose(values, np.median(values[is_scored])) & is_scored
        if is_event[is_scored].mean() <= MAX_EVENT_FRACTION:
            yield f"before_{name}", np.append(is_event[1:], False) & ~is_event
            yield f"during_{name}", is_event
            yield f"after_{name}", np.append(False, is_event[:-1]) & ~is_event


def score_totals(totals: Totals, column_names: Sequence[str]) -> dict[str, float]:
    """Return the WAPEs of the totals, and the median excess of each group that loses clearly.

    An excess is the model's absolute error less the baseline's, as a fraction of the level.
    """
    is_scored = totals.levels > 0
    errors = np.abs([totals.forecasts, totals.baselines] - totals.targets)
    if not (volume := np.abs(totals.targets).sum()) or not np.isfinite(errors).all():
        return {}
    wapes = (errors.sum(axis=1) / volume).tolist()
    metrics = dict(zip(("total_wape", "baseline_total_wape"), wapes, strict=True))
    errors = errors[:, is_scored]
    excesses = (errors[0] - errors[1]) / totals.levels[is_scored]
    deviation = np.median(np.abs(excesses - np.median(excesses)))
    noise = STANDARD_ERROR_COUNT * MEDIAN_DEVIATIONS_PER_STANDARD_DEVIATION * deviation
    for name, mask in _iterate_groups(totals, column_names):
        steps = mask[is_scored]
        if steps.sum() >= MIN_STEP_COUNT:
            excess = float(np.median(excesses[steps]))
            # A right mean loses on most steps of a skewed event, but not in its squared error.
            model_squares, baseline_squares = np.square(errors[:, steps]).sum(axis=1)
            if excess > noise / np.sqrt(steps.sum()) and model_squares > baseline_squares:
                metrics[TOTAL_EXCESS_PREFIX + name] = excess
    return metrics
