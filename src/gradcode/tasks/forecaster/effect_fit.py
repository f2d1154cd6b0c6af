"""Fits the effects of future covariates on a sample of the training windows.

The fit is hierarchical: a series or a category pays a penalty for its distance from the shared
values, so it keeps each value that its own targets do not identify. A job must get the same bits on
every machine, so nothing here calls BLAS or libm.
"""

from itertools import islice
from math import fsum
from typing import Any, get_args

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
)
from gradcode.tasks.forecaster.features import (
    MAX_TARGET,
    MIN_SCALE,
    FeatureSpec,
    ForecastBatch,
    build_batch,
)
from gradcode.tasks.forecaster.interactions import iterate_interactions
from gradcode.tasks.forecaster.series_effects import add_series_effects
from gradcode.tasks.forecaster.sparse_effects import estimate_flag_ratio

DRAW_COUNT = 32
SAMPLED_TARGETS_PER_TARGET = 4  # At most; windows overlap, so more add few distinct targets.
MAX_COVARIATE_VALUE_COUNT = 1 << 20  # In the sample; it bounds the time of the fit.
MAX_KNOT_COUNT = 8
LAGS = (0, 1, -1)
ROUND_COUNT, ITERATION_COUNT = 3, 10
DERIVATIVE_STEP = 1e-4
DAMPING = 1e-3
# A term, or a group's own values of it, must lower the error by this fraction, plus
# PARAMETER_COST / (distinct targets) for each parameter.
MIN_GAIN, PARAMETER_COST = 0.003, 4
# Of a relative distance of 1 from one shared value, in the mean errors of a group's targets.
DISTANCE_PENALTY = 8
# In scales. The errors after a change of level are larger, and must not decide a group's values.
MAX_GROUP_ERROR = 20
# Beside a closure, for a lagged term of data.open_column. Contexts alone can give it any factor.
MIN_CLOSURE_TARGET_COUNT = 10
MIN_FACTOR = 1e-3  # Relative to the largest factor of its term.
BUSY_FRACTION, REDUCTION_RATIOS = 0.1, (2, 1.4, 1.2, 1.1, 1.05)  # See _refit_reduction.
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


def _mask_inactive_targets(windows: Windows) -> Windows:
    """Return windows without the zeros before each series' first nonzero target and after its last.

    A launch or a discontinuation would otherwise count as the effect of a covariate.
    """
    values, length = np.hstack([windows.history, windows.targets]), windows.history.shape[1]
    times = windows.origins[:, None] + np.arange(values.shape[1], dtype=np.float64)
    active_times = np.where(np.abs(values) > 0, times, np.nan)
    series, groups = np.unique(windows.series, return_inverse=True)
    first_times, last_times = np.full((2, len(series)), np.nan)
    np.fmin.at(first_times, groups, np.fmin.reduce(active_times, axis=1))
    np.fmax.at(last_times, groups, np.fmax.reduce(active_times, axis=1))
    values[(times < first_times[groups, None]) | (times > last_times[groups, None])] = np.nan
    return replace(windows, history=values[:, :length], targets=values[:, length:])


def _list_terms(features: FeatureSpec, windows: Windows, form: Form) -> list[EffectTerm]:
    """Return a term without any effect for each lag of each covariate that varies."""
    terms = []
    for column, covariate in enumerate(features.future_covariates):
        inputs = windows.covariates[:, column]
        levels = np.unique(inputs[np.isfinite(inputs)])
        if (count := min(len(levels), MAX_KNOT_COUNT)) > 1:
            knots = tuple(levels[np.arange(count) * (len(levels) - 1) // (count - 1)].tolist())
            values = (float(form == "factor"),) * count
            terms += [EffectTerm(column, lag, knots, values, covariate.mean) for lag in LAGS]
    return sorted(terms, key=lambda term: abs(term.lag))


def _sum_groups(groups: IntegerArray, values: np.ndarray) -> Float64Array:
    return np.bincount(groups, values.sum(axis=1)).astype(np.float64)


def _solve_least_squares(
    columns: list[Float64Array],
    weights: Float64Array,
    groups: IntegerArray,
    prior_means: Float64Array,
    prior_weights: Float64Array,
) -> Float64Array:
    """Return [group, column]: the damped, weighted fit of the last column by the others, shrunk
    toward prior_means."""
    system = np.array(
        [[_sum_groups(groups, row * c) for c in columns] for row in weights * columns[:-1]]
    )
    indices = np.arange(len(system))
    diagonal = system[indices, indices]
    system[indices, indices] += DAMPING * diagonal + 1e-6 * diagonal.max(axis=0) + 1e-3
    system[indices, indices] += prior_weights.T
    system[:, -1] += (prior_weights * prior_means).T
    for index in indices:
        pivot_row = system[index] / system[index, index]
        system -= system[:, index, None] * pivot_row
        system[index] = pivot_row
    return system[:, -1].T


class _Regression:
    """Minimizes the absolute error of SeasonalBaseline, in units of each window's scale."""

    def __init__(
        self,
        features: FeatureSpec,
        windows: Windows,
        batch: ForecastBatch,
        form: Form,
        is_refined: bool,
    ) -> None:
        self._is_refined = is_refined  # JobRules.refines_covariate_effects.
        self._features, self._windows, self._form = features, windows, form
        self._baseline = SeasonalBaseline(windows, features.season_length)
        self._weights = batch.has_target / np.where(batch.scales > 0, batch.scales, 1).astype(float)
        self._has_target = batch.has_target > 0
        self._targets = np.nan_to_num(windows.targets)
        self._unit = 1.0 if form == "factor" else float(np.median(batch.scales)) or 1.0
        rows, steps = np.nonzero(batch.has_target)
        cells = [windows.series[rows], windows.origins[rows] + steps]
        _, inverse, counts = np.unique(cells, axis=1, return_inverse=True, return_counts=True)
        # [sample]: its targets, each divided by the number of windows that share it.
        self._distinct_counts = np.bincount(rows, 1 / counts[inverse.ravel()], len(windows.series))
        self._target_count = max(len(counts), 1)
        self.is_sparse = is_refined and form == "factor" and self._has_sparse_targets()

    def _select_busy_rows(self) -> IntegerArray:
        weights = self._weights.max(axis=1)  # The reciprocals of the scales.
        rows = np.flatnonzero(weights)
        return rows[np.argsort(weights[rows], kind="stable")[: 1 + int(BUSY_FRACTION * len(rows))]]

    def _has_sparse_targets(self) -> bool:
        """Return whether even a phase's nonzero target is mostly followed by 0 a season later."""
        history, lag = self._windows.history[self._select_busy_rows()], self._features.season_length
        later = history[:, lag:][history[:, :-lag] > 0]
        is_signed = (self._windows.history < 0).any() or (self._targets < 0).any()
        return bool((later == 0).sum() > (later > 0).sum()) and not is_signed

    def _compute_residuals(self, effects: Float64Array) -> Float64Array:
        errors = self._targets - self._baseline.compute_forecasts(self._form, effects)
        return (errors * self._weights).clip(-MAX_TARGET, MAX_TARGET)

    def _compute_effects(self, terms: Terms) -> Float64Array:
        return CovariateEffects(self._form, tuple(terms.values())).compute_values(self._windows)

    def _bound_values(self, values: Float64Array) -> Float64Array:
        if self._form == "offset":
            return values
        return np.maximum(
            values, MIN_FACTOR * values.max(axis=1, keepdims=True, initial=MIN_FACTOR)
        )

    def _compute_group_scales(self, groups: IntegerArray) -> Float64Array:
        """Return [group, 1]: the unit of a group's errors, which is also that of its offsets."""
        counts = np.bincount(groups, self._has_target.sum(axis=1))
        weights = _sum_groups(groups, self._weights)
        scales = np.divide(counts, weights, np.full_like(counts, self._unit), where=weights > 0)
        return scales[:, None]

    def _fit_values(
        self, other_effects: Float64Array, term: EffectTerm, groups: IntegerArray | None = None
    ) -> tuple[Float64Array, Float64Array]:
        """Take reweighted Gauss-Newton steps from term.values, for each group of windows.

        Return [group, knot], and the fraction by which each group's penalized error fell beyond the
        required gain. Without groups, the one row has the shared values, which have no penalty.
        """
        penalty, max_error = (0, np.inf) if groups is None else (DISTANCE_PENALTY, MAX_GROUP_ERROR)
        if groups is None:
            groups = np.zeros_like(self._windows.series)
        indices, fractions = term.locate_inputs(self._windows)
        indices += len(term.values) * groups[:, None]
        values = prior_values = np.tile(term.values, (groups.max() + 1, 1))
        step_units = np.full((len(values), 1), self._unit)
        if penalty and self._form == "offset" and self._is_refined:
            step_units = self._compute_group_scales(groups)

        def compute_effects(values: Float64Array) -> Float64Array:
            effects = interpolate_values(values, indices, fractions)
            return combine_effects(self._form, other_effects, effects)

        def compute_residuals(values: Float64Array) -> Float64Array:
            return self._compute_residuals(compute_effects(values))

        def sum_errors(values: Float64Array) -> Float64Array:
            magnitudes = np.abs(compute_residuals(values))
            return _sum_groups(groups, magnitudes / (1 + magnitudes / max_error))

        # The distance of an offset is relative to its group's volume, as that of a factor is.
        volumes = np.maximum(self._average_magnitudes(groups, self._targets)[:, None], step_units)
        volumes = volumes if self._is_refined else step_units

        def compute_units(values: Float64Array) -> Float64Array:
            return (values + prior_values) / 2 if self._form == "factor" else volumes

        def compute_distances(values: Float64Array) -> Float64Array:
            return np.abs(values - prior_values) / compute_units(values)

        first_errors = errors = sum_errors(values)

        def accept_improvements(candidate: Float64Array) -> None:
            nonlocal values, errors
            new_errors = sum_errors(candidate) + penalties * compute_distances(candidate).sum(
                axis=1
            )
            values = np.where((new_errors < errors)[:, None], candidate, values)
            errors = np.minimum(errors, new_errors)

        totals = first_errors + NEGLIGIBLE_ERROR * np.bincount(groups) * self._features.horizon
        target_counts = np.bincount(groups, self._distinct_counts).clip(min=1)
        penalties = penalty * totals / target_counts
        # A step changes a small factor little, so a group may start without any effect.
        accept_improvements(np.full_like(values, self._form == "factor"))
        for _ in range(ITERATION_COUNT):
            residuals, last_error = compute_residuals(values), errors.sum()
            shifts = step_units * DERIVATIVE_STEP * np.eye(len(term.values))[:, None]
            slopes = [(residuals - compute_residuals(values + s)) / DERIVATIVE_STEP for s in shifts]
            magnitudes = np.abs(residuals)
            weights = 1 / (magnitudes + 0.3 * magnitudes.mean() + 1e-9)
            weights /= np.square(1 + magnitudes / max_error)
            prior_weights = penalties[:, None] * np.square(step_units / compute_units(values))
            prior_weights = prior_weights / (compute_distances(values) + 0.3)
            prior = (prior_values - values) / step_units, prior_weights
            step = step_units * _solve_least_squares([*slopes, residuals], weights, groups, *prior)
            for candidate in [values + length * step for length in (0.5, 1, 2)]:
                accept_improvements(self._bound_values(candidate))
            if errors.sum() >= (1 - MIN_GAIN / 10) * last_error:
                break
        if term.moderator is not None and term.moderator.column is None:
            values = self._remove_seasonal_profile(term, values)
        elif self._form == "factor":
            # Only ratios matter, and a product of many terms must stay near 1.
            values = values / values.mean(axis=1, keepdims=True)
        min_gains = MIN_GAIN + PARAMETER_COST * (len(term.values) - 1) / target_counts
        gains = (first_errors - errors) / totals
        if penalty and self._is_refined:
            gains = np.minimum(
                gains, self._compute_gains_over_zero(groups, compute_effects(values))
            )
        return values, gains - min_gains

    def _compute_gains_over_zero(self, groups: IntegerArray, effects: Float64Array) -> Float64Array:
        """Return the fraction by which each group's error is below that of a forecast of 0.

        The median of a sparse series is 0, so any values that shrink its baseline lower its error.
        """
        errors = self._targets - self._baseline.compute_forecasts(self._form, effects)
        ratios = self._average_magnitudes(groups, errors)
        ratios /= self._average_magnitudes(groups, self._targets).clip(min=MIN_SCALE)
        return 1 - ratios

    def _average_magnitudes(self, groups: IntegerArray, values: np.ndarray) -> Float64Array:
        """Return each group's mean of the absolute values at its targets."""
        counts = _sum_groups(groups, self._has_target).clip(min=1)
        return _sum_groups(groups, np.abs(values) * self._has_target) / counts

    def _remove_seasonal_profile(self, term: EffectTerm, values: Float64Array) -> Float64Array:
        """Make each phase neutral near the covariate's mean. The baseline has the profile."""
        rows = values.reshape(-1, len(term.knots))
        distances = np.abs(np.array(term.knots) - term.fill_value)
        weights = 1 / (distances + 1e-9 * distances.max())
        means = (rows * weights).sum(axis=1, keepdims=True) / weights.sum()
        rows = rows / np.maximum(means, 1e-3) if self._form == "factor" else rows - means
        return rows.reshape(values.shape)

    def _fit_term(self, other_effects: Float64Array, term: EffectTerm) -> EffectTerm:
        """Return term with the values that lower the error by enough."""
        if is_sparse_flag := self.is_sparse and len(term.values) == 2:
            season_length = self._features.season_length
            ratio = estimate_flag_ratio(self._windows, other_effects, term, season_length)
            values = self._bound_values(np.array([[2, 2 * ratio]]) / (1 + ratio))
            term = replace(term, values=tuple(values[0].tolist()))
        else:
            values, gains = self._fit_values(other_effects, term)
            if gains[0] > 0:
                term = replace(term, values=tuple(values[0].tolist()))
        if term.moderator is not None:
            return term
        if self._features.has_seasonal_baseline:
            _, by_series = self._fit_groups(other_effects, term, self._windows.series)
            return replace(term, series_values=by_series)
        if self._form == "factor" and len(term.knots) == 2 and not is_sparse_flag:
            term = self._refit_reduction(other_effects, term)
        # The sample of a large table has few targets of each series.
        best_gain, best_term = 0.0, term
        for column, covariate in enumerate(self._features.static_covariates):
            if covariate.categories:
                texts = np.array([values[column] for values in self._windows.static_values])
                gain, by_category = self._fit_groups(other_effects, term, texts)
                if gain > best_gain:
                    best_term = replace(term, static_column=column, category_values=by_category)
                    best_gain = gain
        return best_term

    def _refit_reduction(self, other_effects: Float64Array, term: EffectTerm) -> EffectTerm:
        """Fit the factor of a flag's rarer value on the busiest windows, if it is below half.

        The median of a sparse series is 0 under any such factor, so its error cannot identify one.
        """
        indices, fractions = term.locate_inputs(self._windows)
        values, knot = np.array(term.values), int(fractions.mean() < 0.5)
        if 2 * values[knot] >= values[1 - knot]:
            return term
        rows = self._select_busy_rows()

        def compute_error(candidate: Float64Array) -> float:
            effects = other_effects * interpolate_values(candidate, indices, fractions)
            return float(np.abs(self._compute_residuals(effects)[rows]).sum())

        for ratio in REDUCTION_RATIOS:
            ratios = np.where(np.arange(2) == knot, ratio, 1)
            values = min([values, values * ratios, values / ratios], key=compute_error)
        return replace(term, values=tuple(self._bound_values(values[None])[0].tolist()))

    def _fit_groups(
        self, other_effects: Float64Array, term: EffectTerm, labels: np.ndarray
    ) -> tuple[float, dict[Any, tuple[float, ...]]]:
        """Return the total gain, and the values of each of labels, [sample], that has its own."""
        keys, groups = np.unique(labels, return_inverse=True)
        values, gains = self._fit_values(other_effects, term, groups)
        rows = np.flatnonzero(gains > 0)
        by_label = {keys[row].item(): tuple(values[row].tolist()) for row in rows}
        return fsum((gains * np.bincount(groups))[rows]), by_label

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
            cost = PARAMETER_COST * len(candidate.values) / self._target_count
            min_gain = (MIN_INTERACTION_GAIN + cost) * (error + NEGLIGIBLE_ERROR * target_count)
            if candidate.key in new_terms and gain > min_gain:
                return new_terms
        return None

    def _lacks_closure_targets(self, term: EffectTerm) -> bool:
        """Return whether term is a lag of data.open_column that few distinct targets determine."""
        windows = self._windows
        if not (self._is_refined and term.lag and term.column == windows.open_index):
            return False
        positions = np.add(*term.locate_inputs(windows))[:, windows.history.shape[1] :]
        rows, steps = np.nonzero(self._has_target & (positions.round() < len(term.knots) - 1))
        cells = np.unique([windows.series[rows], windows.origins[rows] + steps], axis=1)
        return cells.shape[1] < MIN_CLOSURE_TARGET_COUNT

    def fit_effects(self) -> tuple[float, CovariateEffects]:
        """Return the error and the effects."""
        candidates = _list_terms(self._features, self._windows, self._form)
        candidates = [term for term in candidates if not self._lacks_closure_targets(term)]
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
        error = self._compute_error(terms)
        if self._is_refined:  # A series gets the shared values for an event that it has not had.
            shared = {k: replace(t, series_values={}, category_values={}) for k, t in terms.items()}
            error += self._compute_error(shared)
        return error, CovariateEffects(self._form, tuple(terms.values()))

    def _reset_term(self, term: EffectTerm) -> EffectTerm:
        values = (float(self._form == "factor"),) * len(term.values)
        return replace(term, values=values, series_values={})


def _fit_idle_terms(
    features: FeatureSpec, windows: Windows, batch: ForecastBatch, is_refined: bool
) -> tuple[EffectTerm, ...]:
    """Fit the windows whose context is zero, with their median nonzero target as the scale."""
    has_target = find_idle_windows(windows)[:, None] & ~np.isnan(windows.targets)
    if not len(targets := windows.targets[has_target & (windows.targets != 0)]):
        return ()
    scales = np.full_like(batch.scales, np.median(np.abs(targets)))
    batch = replace(batch, scales=scales, has_target=has_target.astype(np.float32))
    regression = _Regression(features, windows, batch, "offset", is_refined)
    return regression.fit_effects()[1].terms


def fit_covariate_effects(
    dataset: Dataset, features: FeatureSpec, target_count: int, revision: int
) -> CovariateEffects | None:
    """Return None if no future covariate lowers the error."""
    if not get_job_rules(revision).fits_covariate_effects or not features.future_covariates:
        return None
    windows = _sample_windows(dataset, features, target_count, revision)
    active_windows = _mask_inactive_targets(windows)
    batch, forms = build_batch(features, active_windows), get_args(Form)
    is_refined = get_job_rules(revision).refines_covariate_effects
    regressions = [_Regression(features, active_windows, batch, f, is_refined) for f in forms]
    # The absolute errors of sparse series cannot choose the form either.
    regressions = [regression for regression in regressions if regression.is_sparse] or regressions
    results = [regression.fit_effects() for regression in regressions]
    _, effects = min(results, key=lambda result: result[0])
    if is_refined:
        effects = replace(effects, season_length=features.season_length)
    if not features.has_seasonal_baseline:
        effects = add_series_effects(effects, dataset, features, revision)
    effects = replace(effects, idle_terms=_fit_idle_terms(features, windows, batch, is_refined))
    return effects if effects.terms or effects.idle_terms else None
