"""Ranks the possible interactions of future covariates, so that only a few must be fitted."""

from collections.abc import Iterator
from itertools import combinations
from math import fsum

import numpy as np
from msgspec.structs import replace

from gradcode.dataset.windows import Windows
from gradcode.tasks.forecaster.effects import EffectTerm, Float64Array, Moderator

MAX_COVARIATE_LEVEL_COUNT, MAX_PHASE_LEVEL_COUNT = 4, 12
MAX_KNOT_COUNT, MAX_VALUE_COUNT = 4, 24  # Of one interaction, which has values for each level.
# Series share the noise of a date, so a value that few dates determine would fit that noise.
MIN_TIME_COUNT = 10
MAX_RESIDUAL = 3  # In mean absolute residuals. Limits the score of an outlier.


def _create_covariate_moderator(term: EffectTerm) -> Moderator:
    count = min(len(term.knots), MAX_COVARIATE_LEVEL_COUNT)
    if count == len(term.knots):
        return Moderator(term.column, term.knots[1:], term.fill_value)
    ranks = np.linspace(0, len(term.knots) - 1, count + 1)[1:-1]
    thresholds = tuple(term.knots[round(rank)] for rank in ranks)
    return Moderator(term.column, thresholds, term.fill_value)


def _create_phase_moderator(season_length: int) -> Moderator:
    count = min(season_length, MAX_PHASE_LEVEL_COUNT)
    thresholds = tuple(float(level * season_length // count) for level in range(1, count))
    return Moderator(None, thresholds, period=season_length)


def _create_interaction(
    term: EffectTerm, moderator: Moderator, windows: Windows, has_target: np.ndarray
) -> EffectTerm | None:
    """Merge adjacent levels until each has MIN_TIME_COUNT time steps at each knot."""
    horizon, level_count = has_target.shape[1], len(moderator.thresholds) + 1
    count = min(len(term.knots), MAX_VALUE_COUNT // level_count, MAX_KNOT_COUNT)
    knots = tuple(term.knots[rank * (len(term.knots) - 1) // (count - 1)] for rank in range(count))
    values = term.values[:1] * count
    term = replace(term, knots=knots, values=values * level_count, moderator=moderator)
    indices, fractions = term.locate_inputs(windows)
    cells = (indices + (fractions > 0.5))[:, -horizon:][has_target]
    times = (windows.origins[:, None] + np.arange(horizon))[has_target]
    pairs = np.unique(times * len(term.values) + cells)
    counts = np.bincount(pairs % len(term.values), minlength=len(term.values))
    starts = [0]
    for stop in range(1, level_count + 1):
        if counts.reshape(-1, count)[starts[-1] : stop].sum(axis=0).min() >= MIN_TIME_COUNT:
            starts.append(stop)
    if not (thresholds := tuple(moderator.thresholds[start - 1] for start in starts[1:-1])):
        return None
    moderator = replace(moderator, thresholds=thresholds)
    return replace(term, values=values * (len(thresholds) + 1), moderator=moderator)


def iterate_interactions(
    terms: list[EffectTerm],
    season_length: int,
    windows: Windows,
    residuals: Float64Array,
    has_target: np.ndarray,
) -> Iterator[EffectTerm]:
    """Yield an interaction without any effect for each pair of terms, and for each term with the
    phase of the season. Those whose cells explain the most of residuals come first.

    terms have no effect and no lag. residuals and has_target are [sample, horizon].
    """
    terms = sorted(terms, key=lambda term: -len(term.knots))  # A moderator is not interpolated.
    moderators = [_create_covariate_moderator(term) for term in terms]
    moderators += [_create_phase_moderator(season_length)] * (season_length > 1)
    levels = [m.compute_levels(windows)[:, -residuals.shape[1] :][has_target] for m in moderators]
    values = residuals[has_target]
    limit = MAX_RESIDUAL * fsum(np.abs(values)) / max(len(values), 1)
    values = values.clip(-limit, limit)

    def compute_explained_squares(cells: np.ndarray) -> float:
        sums = np.bincount(cells, values)
        return fsum(sums * sums / np.bincount(cells).clip(min=1))

    main_squares = [compute_explained_squares(cells) for cells in levels]

    def compute_score(pair: tuple[int, int]) -> float:
        first, second = pair
        cells = levels[first] * MAX_PHASE_LEVEL_COUNT + levels[second]
        return compute_explained_squares(cells) - main_squares[second] * (second == len(terms))

    pairs = sorted(combinations(range(len(moderators)), 2), key=compute_score, reverse=True)
    for first, second in pairs:
        if term := _create_interaction(terms[first], moderators[second], windows, has_target):
            yield term
