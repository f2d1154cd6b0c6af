"""Scales the effects of a large table for each series whose history contradicts them.

The sample of effect_fit has too few targets of each series. This estimate has a closed form, so it
can read all of them (journal/design/covariate-effects.md).
"""

from heapq import nlargest
from itertools import chain
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gradcode.dataset.holdout import compute_holdout
from gradcode.dataset.manifest import MAX_INDEXED_SERIES_COUNT
from gradcode.dataset.reader import Dataset, Panel
from gradcode.dataset.windows import WindowReader, Windows
from gradcode.schema.job_rules import get_job_rules
from gradcode.tasks.forecaster.effects import CovariateEffects, Float64Array, Form, remove_effects
from gradcode.tasks.forecaster.features import FeatureSpec
from gradcode.tasks.forecaster.regularization import MAX_MEASURED_PANELS

CONTEXT_COUNT = 8  # The length of the history that is read.
MIN_SQUARED_Z_SCORE = 25
MIN_AGREEING_COUNT = 8  # Differences, of which each isolated event has two.
MIN_STRENGTH_DIFFERENCE = 0.4  # From 1. The network corrects smaller ones.
MAX_CONTRAST = 0.93  # Keeps the ratio of two factors below 1,000.
MAX_STORED_VALUE_COUNT = 1 << 16  # Bounds the size of the job's manifest.


class _SeriesEffect(NamedTuple):
    squared_z_score: float
    term_index: int
    series: int
    values: tuple[float, ...]


def _estimate_strengths(
    form: Form, targets: Float64Array, effects: Float64Array, lag: int, pools_noise: bool
) -> tuple[Float64Array, Float64Array]:
    """Return [series] twice: the observed effect over the given one, and its squared z-score for 1.

    Differences over one season, lag, contain neither the seasonal profile nor the level. Without
    pools_noise, the score cannot exceed the number of differences that have an effect.
    """
    observed = targets[:, lag:] - targets[:, :-lag]
    expected = weights = effects[:, lag:] - effects[:, :-lag]
    if form == "factor":
        weights = weights / (effects[:, lag:] + effects[:, :-lag])
        expected = weights * (targets[:, lag:] + targets[:, :-lag])
    errors, expected = (
        np.where(np.isnan(observed), 0, weights * part) for part in (observed - expected, expected)
    )
    error_sums, expected_sums = errors.sum(axis=1), expected.sum(axis=1)
    strengths = 1 + error_sums / np.where(expected_sums > 0, expected_sums, np.inf)
    scores = np.square(error_sums) / np.maximum(np.square(errors).sum(axis=1), 1e-300)
    if not pools_noise:
        return strengths, scores
    is_known = ~np.isnan(observed)
    is_ordinary = is_known & (weights == 0)
    variances = np.square(np.where(is_ordinary, observed, 0)).sum(axis=1)
    variances /= np.maximum(is_ordinary.sum(axis=1), 1)
    noise = variances * np.square(weights * is_known).sum(axis=1)
    residuals = np.square(errors - (strengths[:, None] - 1) * expected).sum(axis=1)
    pooled = np.square(error_sums) / np.maximum(np.maximum(noise, residuals), 1e-30)
    # Otherwise one change of level, which lies in lag differences, would count as that many events.
    is_rare = 2 * is_ordinary.sum(axis=1) > is_known.sum(axis=1)
    is_pooled = is_rare & (scores >= MIN_AGREEING_COUNT)
    return strengths, np.where(is_pooled, np.maximum(scores, pooled), scores)


def _scale_values(form: Form, values: Float64Array, strength: float) -> Float64Array:
    """For factors, this approximates values ** strength without libm."""
    if form == "offset":
        return strength * values
    center = np.sqrt(values.min() * values.max())
    contrasts = (strength * (values - center) / (values + center)).clip(-MAX_CONTRAST, MAX_CONTRAST)
    return np.asarray((1 + contrasts) / (1 - contrasts))


def _find_series_effects(
    effects: CovariateEffects, windows: Windows, features: FeatureSpec, is_refined: bool
) -> list[_SeriesEffect]:
    results, length = [], windows.history.shape[1]
    for index, term in enumerate(effects.terms):
        if is_refined and term.column in features.past_indices:
            continue  # A forecast cannot use its effect on the same time step.
        others = replace(effects, terms=effects.terms[:index] + effects.terms[index + 1 :])
        targets = remove_effects(others, windows)[0].history.astype(np.float64)
        values = term.compute_values(windows)[:, :length]
        strengths, scores = _estimate_strengths(
            effects.form, targets, values, features.season_length, is_refined
        )
        differs = (scores > MIN_SQUARED_Z_SCORE) & (np.abs(strengths - 1) > MIN_STRENGTH_DIFFERENCE)
        prior_values = np.array(term.list_values(windows))
        for row in np.flatnonzero(differs).tolist():
            series = int(windows.series[row])
            own_values = _scale_values(effects.form, prior_values[row], strengths[row])
            results.append(_SeriesEffect(scores[row], index, series, tuple(own_values.tolist())))
    return results


def add_series_effects(
    effects: CovariateEffects, dataset: Dataset, features: FeatureSpec, revision: int
) -> CovariateEffects:
    """Return effects with series_values. All panels are read only if a sample of them needs any."""
    if dataset.manifest.series_count > MAX_INDEXED_SERIES_COUNT:
        return effects
    reader = WindowReader(dataset, CONTEXT_COUNT * features.context_length, features.horizon)
    is_refined = get_job_rules(revision).refines_covariate_effects

    def fit_panel(panel: Panel) -> list[_SeriesEffect]:
        origins, _ = compute_holdout(panel.starts, panel.ends, features.horizon, revision)
        windows = reader.read_windows(panel.first_series + np.arange(len(origins)), origins)
        return _find_series_effects(effects, windows, features, is_refined)

    stride = -(-dataset.panel_count // MAX_MEASURED_PANELS)
    if not effects.terms or not any(list(dataset.map_panels(fit_panel, stride))):
        return effects
    count = MAX_STORED_VALUE_COUNT // max(len(term.values) for term in effects.terms)
    results = nlargest(count, chain.from_iterable(dataset.map_panels(fit_panel)))
    terms = [
        replace(term, series_values={r.series: r.values for r in results if r.term_index == index})
        for index, term in enumerate(effects.terms)
    ]
    return replace(effects, terms=tuple(terms))
