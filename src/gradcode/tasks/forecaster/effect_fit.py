"""Fits the effects of future covariates on a sample of the training windows.

A resumed job fits them again and must get the same bits, so nothing here calls BLAS or libm.
"""

from itertools import islice
from math import fsum
from typing import get_args

import numpy as np
from msgspec.structs import replace

from gradcode.calendars.frequency import IntegerArray
from gradcode.common.hashing import derive_seed
from gradcode.dataset.reader import Dataset
from gradcode.dataset.windows import SAMPLES_PER_DRAW, WindowReader, Windows, concatenate_windows
from gradcode.schema.job_rules import get_job_rules
from gradcode.tasks.forecaster.effects import (
    CovariateEffects,
    EffectTerm,
    Float64Array,
    Form,
    SeasonalBaseline,
    TermKey,
    combine_effects,
    find_idle_windows,
    interpolate_values,
    remove_effects,
)
from gradcode.tasks.forecaster.features import (
    MAX_ABSENT_FRACTION,
    MAX_TARGET,
    FeatureSpec,
    ForecastBatch,
    build_batch,
)
from gradcode.tasks.forecaster.interactions import iterate_interactions

DRAW_COUNT = 32
SAMPLED_TARGETS_PER_TARGET = 4  # At most; windows overlap, so more add few distinct targets.
MAX_COVARIATE_VALUE_COUNT = 1 << 20  # In the sample; it bounds the time of the fit.
MAX_KNOT_COUNT = 8
LAGS = (0, 1, -1)
ROUND_COUNT, ITERATION_COUNT = 3, 5
DERIVATIVE_STEP = 1e-4
DAMPING = 1e-3
# A term, or a series' own values of it, must lower the error by this fraction, plus
# PARAMETER_COST / (distinct targets) for each parameter.
MIN_SHARED_GAIN, MIN_SERIES_GAIN, PARAMETER_COST = 0.003, 0.05, 4
MIN_INTERACTION_GAIN = 0.02
MAX_INTERACTION_COUNT, TRIAL_COUNT = 4, 2  # TRIAL_COUNT candidates are fitted for each.
NEGLIGIBLE_ERROR = 1e-3  # Of one target, in scales.

Terms = dict[TermKey, EffectTerm]


def _sample_windows(
    dataset: Dataset, features: FeatureSpec, target_count: int, revision: int
) -> Windows:
    reader = WindowReader(dataset, features.context_length, features.horizon)
    value_count = len(features.future_covariates) * (features.context_length + features.horizon)
    window_count = min(
        MAX_COVARIATE_VALUE_COUNT // value_count,
        SAMPLED_TARGETS_PER_TARGET * target_count // features.horizon,
    )
    count = min(max(window_count // DRAW_COUNT, 4), SAMPLES_PER_DRAW)
    series = range(dataset.manifest.series_count)
    seeds = [derive_seed("effects", draw) for draw in range(DRAW_COUNT)]
    return concatenate_windows([reader.sample_windows(series, count, s, revision) for s in seeds])


def _find_sparse_columns(windows: Windows) -> np.ndarray:
    """Return [column]: whether many targets are zeros that lack the covariate."""
    is_absent = np.isnan(windows.covariates[:, :, windows.history.shape[1] :])
    fractions = (is_absent & (windows.targets[:, None] == 0)).mean(axis=(0, 2))
    return np.asarray(fractions > MAX_ABSENT_FRACTION)


def _list_terms(
    features: FeatureSpec, windows: Windows, form: Form, is_selected: np.ndarray
) -> list[EffectTerm]:
    """Return a term without any effect for each lag of each selected covariate that varies."""
    terms = []
    for column in np.flatnonzero(is_selected).tolist():
        covariate, inputs = features.future_covariates[column], windows.covariates[:, column]
        levels = np.unique(inputs[np.isfinite(inputs)])
        if (count := min(len(levels), MAX_KNOT_COUNT)) > 1:
            knots = tuple(levels[np.arange(count) * (len(levels) - 1) // (count - 1)].tolist())
            values = (float(form == "factor"),) * count
            terms += [EffectTerm(column, lag, knots, values, covariate.mean) for lag in LAGS]
    return sorted(terms, key=lambda term: abs(term.lag))


def _sum_groups(groups: IntegerArray, values: Float64Array) -> Float64Array:
    return np.bincount(groups, values.sum(axis=1)).astype(np.float64)


def _solve_least_squares(
    columns: list[Float64Array], weights: Float64Array, groups: IntegerArray
) -> Float64Array:
    """Return [group, column]: the damped, weighted fit of the last column by the others."""
    system = np.array(
        [[_sum_groups(groups, row * c) for c in columns] for row in weights * columns[:-1]]
    )
    indices = np.arange(len(system))
    diagonal = system[indices, indices]
    system[indices, indices] += DAMPING * diagonal + 1e-6 * diagonal.max(axis=0) + 1e-3
    for index in indices:
        pivot_row = system[index] / system[index, index]
        system -= system[:, index, None] * pivot_row
        system[index] = pivot_row
    return system[:, -1].T


class _Regression:
    """Minimizes the absolute error of SeasonalBaseline, in units of each window's scale."""

    def __init__(
        self, features: FeatureSpec, windows: Windows, batch: ForecastBatch, form: Form
    ) -> None:
        self._features, self._windows, self._form = features, windows, form
        self._baseline = SeasonalBaseline(windows, features.season_length)
        self._weights = batch.has_target / np.where(batch.scales > 0, batch.scales, 1).astype(float)
        self._has_target = batch.has_target > 0
        self._targets = np.nan_to_num(windows.targets)
        self._unit = 1.0 if form == "factor" else float(np.median(batch.scales)) or 1.0
        self._series, self._series_groups = np.unique(windows.series, return_inverse=True)
        rows, steps = np.nonzero(batch.has_target)
        cells = np.unique([self._series_groups[rows], windows.origins[rows] + steps], axis=1)
        self._distinct_counts = np.bincount(cells[0], minlength=len(self._series)).clip(min=1)

    def _compute_residuals(self, effects: Float64Array) -> Float64Array:
        errors = self._targets - self._baseline.compute_forecasts(self._form, effects)
        return (errors * self._weights).clip(-MAX_TARGET, MAX_TARGET)

    def _compute_effects(self, terms: Terms) -> Float64Array:
        return CovariateEffects(self._form, tuple(terms.values())).compute_values(self._windows)

    def _fit_values(
        self, other_effects: Float64Array, term: EffectTerm, groups: IntegerArray
    ) -> tuple[Float64Array, Float64Array]:
        """Take reweighted Gauss-Newton steps from term.values, for each group of windows.

        Return [group, knot], and the fraction by which each group's error fell.
        """
        indices, fractions = term.locate_inputs(self._windows)
        indices += len(term.values) * groups[:, None]
        minimum = 0.0 if self._form == "factor" else -np.inf

        def compute_residuals(values: Float64Array) -> Float64Array:
            effects = interpolate_values(values, indices, fractions)
            return self._compute_residuals(combine_effects(self._form, other_effects, effects))

        values = np.tile(term.values, (groups.max() + 1, 1))
        first_errors = errors = _sum_groups(groups, np.abs(compute_residuals(values)))
        # No step leads away from a factor near zero, so a group may start without any effect.
        neutral_values = np.full_like(values, self._form == "factor")
        neutral_errors = _sum_groups(groups, np.abs(compute_residuals(neutral_values)))
        values = np.where((neutral_errors < errors)[:, None], neutral_values, values)
        errors = np.minimum(errors, neutral_errors)
        for _ in range(ITERATION_COUNT):
            residuals, last_error = compute_residuals(values), errors.sum()
            shifts = self._unit * DERIVATIVE_STEP * np.eye(len(term.values))
            slopes = [(residuals - compute_residuals(values + s)) / DERIVATIVE_STEP for s in shifts]
            weights = 1 / (np.abs(residuals) + 0.3 * np.abs(residuals).mean() + 1e-9)
            step = self._unit * _solve_least_squares([*slopes, residuals], weights, groups)
            for candidate in [np.maximum(values + f * step, minimum) for f in (0.5, 1, 2)]:
                new_errors = _sum_groups(groups, np.abs(compute_residuals(candidate)))
                values = np.where((new_errors < errors)[:, None], candidate, values)
                errors = np.minimum(errors, new_errors)
            if errors.sum() >= (1 - MIN_SHARED_GAIN / 10) * last_error:
                break
        if term.moderator is not None and term.moderator.column is None:
            values = self._remove_seasonal_profile(term, values)
        elif (
            self._form == "factor"
        ):  # Only ratios matter; a product of many terms must stay near 1.
            values /= np.maximum(values.mean(axis=1, keepdims=True), 1e-30)
        floors = NEGLIGIBLE_ERROR * np.bincount(groups) * self._features.horizon
        return values, (first_errors - errors) / (first_errors + floors)

    def _remove_seasonal_profile(self, term: EffectTerm, values: Float64Array) -> Float64Array:
        """Make each phase neutral near the covariate's mean. The baseline has the profile."""
        rows = values.reshape(-1, len(term.knots))
        distances = np.abs(np.array(term.knots) - term.fill_value)
        weights = 1 / (distances + 1e-9 * distances.max())
        means = (rows * weights).sum(axis=1, keepdims=True) / weights.sum()
        rows = rows / np.maximum(means, 1e-3) if self._form == "factor" else rows - means
        return rows.reshape(values.shape)

    def _fit_term(self, other_effects: Float64Array, candidate: EffectTerm) -> EffectTerm:
        """Return candidate with the values that lower the error by enough."""
        cost, term = PARAMETER_COST * (len(candidate.values) - 1), candidate
        values, gains = self._fit_values(other_effects, term, np.zeros_like(self._series_groups))
        if gains[0] > MIN_SHARED_GAIN + cost / self._distinct_counts.sum():
            term = replace(term, values=tuple(values[0].tolist()))
        if term.moderator is not None:
            return term
        if not self._features.has_seasonal_baseline:  # The sample has few targets of each series.
            return self._fit_categories(other_effects, term, cost)
        values, gains = self._fit_values(other_effects, term, self._series_groups)
        rows = np.flatnonzero(gains > MIN_SERIES_GAIN + cost / self._distinct_counts)
        series_values = {int(self._series[row]): tuple(values[row].tolist()) for row in rows}
        return replace(term, series_values=series_values)

    def _fit_categories(
        self, other_effects: Float64Array, term: EffectTerm, cost: int
    ) -> EffectTerm:
        """Return term with values for the categories of the static column that gains the most."""
        best_gain, best_term = 0.0, term
        for column, covariate in enumerate(self._features.static_covariates):
            if covariate.categories:
                texts = [values[column] for values in self._windows.static_values]
                categories, groups = np.unique(texts, return_inverse=True)
                values, gains = self._fit_values(other_effects, term, groups)
                counts = np.bincount(groups)
                rows = np.flatnonzero(gains > MIN_SERIES_GAIN + cost / counts)
                if (gain := fsum((gains * counts)[rows])) > best_gain:
                    by_category = {
                        str(categories[row]): tuple(values[row].tolist()) for row in rows
                    }
                    best_term = replace(term, static_column=column, category_values=by_category)
                    best_gain = gain
        return best_term

    def _compute_error(self, terms: Terms) -> float:
        return float(np.abs(self._compute_residuals(self._compute_effects(terms))).sum())

    def _refit_terms(self, terms: Terms, candidates: list[EffectTerm]) -> Terms:
        """Return terms after fitting one of candidates at a time, given all other terms."""
        terms = dict(terms)
        for candidate in candidates:
            terms.pop(candidate.key, None)
            if (term := self._fit_term(self._compute_effects(terms), candidate)) != candidate:
                terms[candidate.key] = term
        return terms

    def _add_interaction(self, terms: Terms, main_candidates: list[EffectTerm]) -> Terms | None:
        """Return terms with one more interaction, or None if none lowers the error by enough."""
        residuals = self._compute_residuals(self._compute_effects(terms))
        ranking = iterate_interactions(
            main_candidates,
            self._features.season_length,
            self._windows,
            residuals,
            self._has_target,
        )
        error, target_count = float(np.abs(residuals).sum()), int(self._has_target.sum())
        for candidate in islice((term for term in ranking if term.key not in terms), TRIAL_COUNT):
            # The main effects are fitted after it, because it could not undo a factor of 0.
            columns = candidate.column, candidate.moderator and candidate.moderator.column
            mains = [term for term in main_candidates if term.column in columns]
            others = {k: t for k, t in terms.items() if k not in [main.key for main in mains]}
            new_terms = self._refit_terms(others, [candidate, *mains])
            gain = error - self._compute_error(new_terms)
            cost = PARAMETER_COST * len(candidate.values) / self._distinct_counts.sum()
            min_gain = (MIN_INTERACTION_GAIN + cost) * (error + NEGLIGIBLE_ERROR * target_count)
            if candidate.key in new_terms and gain > min_gain:
                return new_terms
        return None

    def fit_effects(
        self, is_selected: np.ndarray, max_lag: int = 1
    ) -> tuple[float, CovariateEffects]:
        """Return the error, and the effects of the columns that is_selected marks."""
        candidates = _list_terms(self._features, self._windows, self._form, is_selected)
        candidates = [term for term in candidates if abs(term.lag) <= max_lag]
        terms: Terms = {}
        for _ in range(ROUND_COUNT):
            terms = self._refit_terms(terms, candidates)
            # The effect of another term may hide that of lag 0.
            candidates = [term for term in candidates if not term.lag or term.key in terms]
        main_candidates = [term for term in candidates if not term.lag]
        # A large table's network has no decay, and learns the interactions itself.
        for _ in range(MAX_INTERACTION_COUNT * self._features.has_seasonal_baseline):
            if (new_terms := self._add_interaction(terms, main_candidates)) is None:
                break
            terms = self._refit_terms(new_terms, [self._reset_term(t) for t in new_terms.values()])
        return self._compute_error(terms), CovariateEffects(self._form, tuple(terms.values()))

    def _reset_term(self, term: EffectTerm) -> EffectTerm:
        values = (float(self._form == "factor"),) * len(term.values)
        return replace(term, values=values, series_values={})


def _fit_idle_terms(
    features: FeatureSpec, windows: Windows, batch: ForecastBatch
) -> tuple[EffectTerm, ...]:
    """Fit the windows whose context is zero, with their median nonzero target as the scale."""
    has_target = find_idle_windows(windows)[:, None] & ~np.isnan(windows.targets)
    if not len(targets := windows.targets[has_target & (windows.targets != 0)]):
        return ()
    scales = np.full_like(batch.scales, np.median(np.abs(targets)))
    batch = replace(batch, scales=scales, has_target=has_target.astype(np.float32))
    regression = _Regression(features, windows, batch, "offset")
    return regression.fit_effects(~_find_sparse_columns(windows))[1].terms


def _add_sparse_terms(
    features: FeatureSpec, windows: Windows, effects: CovariateEffects
) -> CovariateEffects:
    """Return effects with factors of the sparse columns, fitted without the zeros that lack them.

    An offset would change those zeros, and another lag would read whether a neighbor is one.
    A large table gets none: its series share a term, and a network without the column as an input
    cannot correct it for the series that differ.
    """
    if not features.has_seasonal_baseline:
        return effects
    is_sparse = _find_sparse_columns(windows)
    if not is_sparse.any() or (effects.terms and effects.form == "offset"):
        return effects
    windows = remove_effects(effects, windows)[0]
    values = np.hstack([windows.history, windows.targets])
    values[np.isnan(windows.covariates[:, is_sparse]).any(axis=1) & (values == 0)] = np.nan
    history, targets = np.hsplit(values, [features.context_length])
    windows = replace(windows, history=history, targets=targets)
    regression = _Regression(features, windows, build_batch(features, windows), "factor")
    terms = regression.fit_effects(is_sparse, max_lag=0)[1].terms
    return replace(effects, form="factor", terms=effects.terms + terms) if terms else effects


def fit_covariate_effects(
    dataset: Dataset, features: FeatureSpec, target_count: int, revision: int
) -> CovariateEffects | None:
    """Return None if no future covariate lowers the error."""
    if not get_job_rules(revision).fits_covariate_effects or not features.future_covariates:
        return None
    windows = _sample_windows(dataset, features, target_count, revision)
    batch, forms = build_batch(features, windows), get_args(Form)
    is_dense = ~_find_sparse_columns(windows)
    results = [_Regression(features, windows, batch, form).fit_effects(is_dense) for form in forms]
    effects = _add_sparse_terms(features, windows, min(results, key=lambda result: result[0])[1])
    effects = replace(effects, idle_terms=_fit_idle_terms(features, windows, batch))
    return effects if effects.terms or effects.idle_terms else None
