"""Selects the effects of future covariates that are significant in a sample of the history.

The fit is hierarchical: a category keeps the shared values of a term, and a series those of its
category, unless its own differ significantly (journal/design/likelihood-model.md).
"""

from collections import deque
from heapq import nlargest
from itertools import chain, islice, product
from math import fsum
from typing import Any

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from gradcode.dataset.manifest import MAX_INDEXED_SERIES_COUNT
from gradcode.dataset.reader import Dataset, Panel
from gradcode.dataset.windows import Windows
from gradcode.schema.job_rules import get_job_rules
from gradcode.tasks.forecaster.effects import (
    CovariateEffects,
    EffectTerm,
    Float64Array,
    Form,
    TermKey,
    combine_effects,
)
from gradcode.tasks.forecaster.features import FeatureSpec
from gradcode.tasks.forecaster.history_sample import HistorySampler
from gradcode.tasks.forecaster.interactions import iterate_interactions
from gradcode.tasks.forecaster.regression import (
    PARTIAL_EVIDENCE,
    RESOLUTION,
    TINY,
    Regression,
    select_rows,
    sum_groups,
)

KNOT_COUNTS = (3, 8)  # At most. The finer term must be significant beside the coarser one.
LAGS = (0, 1, -1)
MAX_ROUND_COUNT = 6
MIN_CHANGE = 0.02  # Of a term's range. After a larger one, the other terms are fitted again.
# A change needs this chi-squared, plus CHI_SQUARED_PER_VALUE for each free value and for each
# fourfold increase in the number of tests. The chance of a false flag is about 1 in 2,000.
MIN_CHI_SQUARED, CHI_SQUARED_PER_VALUE = 9, 3
MIN_OFFSET_GAIN = 0.02  # Of the squared errors of factors.
MAX_INTERACTION_COUNT, TRIAL_COUNT = 4, 2  # TRIAL_COUNT candidates are fitted for each.
MAX_STORED_VALUE_COUNT = 1 << 16  # Of single series. It bounds the size of the job's manifest.

Terms = dict[TermKey, EffectTerm]
# By label: the chi-squared and the values of each group that has its own.
GroupValues = dict[Any, tuple[float, tuple[float, ...]]]


def _mask_inactive_targets(windows: Windows) -> Windows:
    """Return windows without the zeros before each series' first nonzero target and after its last.

    A launch or a discontinuation would otherwise count as the effect of a covariate.
    """
    counts = (np.abs(windows.targets) > 0).cumsum(axis=1)
    is_inactive = (windows.targets == 0) & ((counts == 0) | (counts == counts[:, -1:]))
    return replace(windows, targets=np.where(is_inactive, np.float32(np.nan), windows.targets))


def _select_idle_targets(windows: Windows, features: FeatureSpec) -> Windows:
    """Return the series and the targets that lie in the horizon of a context of zeros."""

    def count_previous(mask: np.ndarray, length: int) -> np.ndarray:
        counts = np.pad(mask, ((0, 0), (length + 1, 0))).cumsum(axis=1)
        return np.asarray(counts[:, length:-1] - counts[:, : -length - 1])

    is_origin = count_previous(windows.targets == 0, features.context_length) > 0
    is_origin &= count_previous(np.abs(windows.targets) > 0, features.context_length) == 0
    is_origin[:, : features.context_length] = False
    is_idle = is_origin | (count_previous(is_origin, features.horizon - 1) > 0)
    windows = replace(windows, targets=np.where(is_idle, windows.targets, np.float32(np.nan)))
    return select_rows(windows, np.flatnonzero(is_idle.any(axis=1)))


def _is_predictable(inputs: np.ndarray, features: FeatureSpec) -> bool:
    """Return whether a past column's last value predicts a horizon better than the context's mean.

    A forecast applies the effect of that value throughout its horizon. inputs is [series, time].
    """
    errors, inputs = [], inputs.astype(np.float64)
    for origin in range(features.horizon, inputs.shape[1], features.horizon):
        context = inputs[:, max(origin - features.context_length, 0) : origin]
        means, later = context.cumsum(axis=1)[:, -1:] / context.shape[1], inputs[:, origin:]
        last, mean = (abs(later[:, : features.horizon] - x) for x in (context[:, -1:], means))
        errors += np.nan_to_num(last - mean).ravel().tolist()
    return fsum(errors) < 0


def _compute_threshold(term: EffectTerm, test_count: int) -> float:
    free_value_count = len(term.values) - 1 + (test_count.bit_length() - 1) / 2
    return MIN_CHI_SQUARED + CHI_SQUARED_PER_VALUE * free_value_count


def _normalize_values(form: Form, term: EffectTerm, values: Float64Array) -> tuple[float, ...]:
    """Make the term neutral near the covariate's mean, in each phase if those moderate it."""
    has_phases = term.moderator is not None and term.moderator.column is None
    distances = np.abs(np.array(term.knots) - term.fill_value)
    weights = 1 / (distances + 1e-9 * distances.max())
    rows = values.reshape(-1, len(term.knots))
    means = (rows * weights).cumsum(axis=1)[:, -1:] / fsum(weights)
    centers = means if has_phases else fsum(means[:, 0]) / len(means)
    return tuple((rows / centers if form == "factor" else rows - centers).ravel().tolist())


def _fit_groups(
    regression: Regression,
    other_effects: Float64Array,
    term: EffectTerm,
    labels: np.ndarray,
    test_count: int,
) -> GroupValues:
    """labels is [series]. The series of one label must have equal values in term."""
    keys, first_rows, groups = np.unique(labels, return_index=True, return_inverse=True)
    values = np.array(term.list_values(regression.windows))[first_rows]
    threshold = _compute_threshold(term, test_count)
    _, scores = regression.fit_values(other_effects, term, groups, values, np.inf)
    # The score statistic counts the missing effect as noise, so it only selects the candidates.
    if not len(candidates := np.flatnonzero(scores > PARTIAL_EVIDENCE * threshold)):
        return {}
    rows = np.flatnonzero(np.isin(groups, candidates))
    regression, groups = regression.select_series(rows), candidates.searchsorted(groups[rows])
    values, _ = regression.fit_values(other_effects[rows], term, groups, values[candidates], 0)
    form, windows = regression.form, regression.windows
    own_values = [_normalize_values(form, term, row) for row in values]
    by_series = dict(zip(windows.series.tolist(), (own_values[g] for g in groups), strict=True))
    old, new = (
        regression.evaluate_effects(combine_effects(form, other_effects[rows], effects))
        for effects in (
            term.compute_values(windows),
            replace(term, series_values=by_series).compute_values(windows),
        )
    )
    statistics = regression.compute_chi_squared(old, new, groups)
    return {
        keys[candidates[group]].item(): (float(statistics[group]), own_values[group])
        for group in np.flatnonzero(statistics > threshold).tolist()
    }


def _get_values(results: GroupValues) -> dict[Any, tuple[float, ...]]:
    return {label: values for label, (_, values) in results.items()}


def _compute_effects(regression: Regression, terms: Terms) -> Float64Array:
    effects = CovariateEffects(regression.form, tuple(terms.values()))
    return effects.compute_values(regression.windows)


class _TermSelector:
    """Fits one term at a time, given all others, until none changes."""

    def __init__(self, features: FeatureSpec, regression: Regression, series_count: int) -> None:
        self._features, self.regression, self._series_count = features, regression, series_count
        self._variants: dict[TermKey, list[EffectTerm]] = {}  # Without an effect; coarsest first.
        self.terms: Terms = {}
        columns = [
            c for c in range(len(features.future_covariates)) if c not in features.past_indices
        ]
        for column in features.past_indices:
            if _is_predictable(regression.windows.covariates[:, column], features):
                self._add_variants(column, 0)
        for lag, column in product(LAGS, columns):
            self._add_variants(column, lag)
        self._refit_terms()
        # A large table's network has no decay, and learns the interactions itself.
        for _ in range(MAX_INTERACTION_COUNT * features.has_seasonal_baseline):
            if not self._add_interaction():
                break
            self._refit_terms()

    def _add_variants(self, column: int, lag: int) -> None:
        inputs = self.regression.windows.covariates[:, column]
        levels = np.unique(inputs[np.isfinite(inputs)]) + 0
        neutral, mean = (
            self.regression.form == "factor",
            self._features.future_covariates[column].mean,
        )
        for count in sorted({min(len(levels), count) for count in KNOT_COUNTS} - {0, 1}):
            knots = tuple(levels[np.arange(count) * (len(levels) - 1) // (count - 1)].tolist())
            term = EffectTerm(column, lag, knots, (float(neutral),) * count, mean)
            self._variants.setdefault(term.key, []).append(term)

    def _fit_shared_values(self, other_effects: Float64Array, key: TermKey) -> EffectTerm:
        regression, variants = self.regression, self._variants[key]
        form, windows = regression.form, regression.windows
        best_term, best_fit = variants[0], regression.evaluate_effects(other_effects)
        groups = np.zeros_like(windows.series)
        for term in variants:
            if term.lag and term is not variants[0] and best_term is variants[0]:
                break  # It saves most of the time, and misses only a lag's irregular effect.
            threshold = _compute_threshold(term, len(self._features.future_covariates))
            arguments = other_effects, term, groups, np.array([term.values])
            values, _ = regression.fit_values(*arguments, PARTIAL_EVIDENCE * threshold)
            if (values == term.values).all():
                continue
            term = replace(term, values=_normalize_values(form, term, values))
            effects = combine_effects(form, other_effects, term.compute_values(windows))
            fit = regression.evaluate_effects(effects)
            if regression.compute_chi_squared(best_fit, fit, groups)[0] > threshold:
                best_term, best_fit = term, fit
        return best_term

    def _fit_term(self, key: TermKey) -> EffectTerm:
        regression, windows = self.regression, self.regression.windows
        effects = _compute_effects(regression, {k: t for k, t in self.terms.items() if k != key})
        term = shared_term = self._fit_shared_values(effects, key)
        if term.moderator is not None:
            return term
        best_statistic = 0.0
        for column, covariate in enumerate(self._features.static_covariates):
            if count := len(covariate.categories):
                texts = np.array([values[column] for values in windows.static_values])
                results = _fit_groups(regression, effects, shared_term, texts, count)
                if (statistic := fsum(value for value, _ in results.values())) > best_statistic:
                    term = replace(term, static_column=column, category_values=_get_values(results))
                    best_statistic = statistic
        if self._series_count > MAX_INDEXED_SERIES_COUNT:
            return term
        results = _fit_groups(regression, effects, term, windows.series, self._series_count)
        return replace(term, series_values=_get_values(results))

    def _update_term(self, key: TermKey) -> bool:
        """Return whether the term has changed by more than MIN_CHANGE."""
        neutral, term = self._variants[key][0], self._fit_term(key)
        old, new = (
            part.compute_values(self.regression.windows)
            for part in (self.terms.pop(key, neutral), term)
        )
        if term != neutral:
            self.terms[key] = term
        return bool(np.abs(new - old).max() > MIN_CHANGE * np.ptp(new))

    def _refit_terms(self) -> None:
        pending = deque(self._variants)
        for _ in range(MAX_ROUND_COUNT * len(pending)):
            if pending and self._update_term(key := pending.popleft()):
                pending += [other for other in self._variants if other not in (key, *pending)]

    def _add_interaction(self) -> bool:
        regression = self.regression
        fit = regression.evaluate_effects(_compute_effects(regression, self.terms))
        ranking = iterate_interactions(
            [terms[-1] for (_, lag, other), terms in self._variants.items() if not (lag or other)],
            self._features.season_length,
            regression.windows,
            fit.residuals / np.sqrt(fit.shapes * fit.dispersions + TINY),
            regression.has_target,
        )
        for term in islice((term for term in ranking if term.key not in self.terms), TRIAL_COUNT):
            self._variants[term.key] = [term]
            if self._update_term(term.key):
                return True
            del self._variants[term.key]
        return False

    def sum_squared_errors(self) -> Float64Array:
        """Return [block]. The shared values count too, since they apply to a new series."""
        shared = {
            k: replace(t, series_values={}, category_values={}) for k, t in self.terms.items()
        }
        first, second = (
            self.regression.compute_errors(_compute_effects(self.regression, terms))
            for terms in (self.terms, shared)
        )
        floors = RESOLUTION * np.nan_to_num(self.regression.windows.targets).astype(np.float64)
        squares = np.square(first) + np.square(second) + np.square(floors)
        return sum_groups(self.regression.blocks, squares)


def _compute_gain(old: _TermSelector, new: _TermSelector) -> float:
    """Return the mean fraction by which new lowers the squared error of a series' block."""
    old_errors, new_errors = old.sum_squared_errors(), new.sum_squared_errors()
    gains = (old_errors - new_errors) / (np.maximum(old_errors, new_errors) + TINY)
    return fsum(gains) / max(int(np.count_nonzero(old_errors + new_errors)), 1)


def _fit_all_series(
    dataset: Dataset, features: FeatureSpec, sampler: HistorySampler, selector: _TermSelector
) -> Terms:
    """Return the selector's terms, with the own values of the series outside its sample too."""
    form, period, terms = selector.regression.form, selector.regression.period, selector.terms
    keys = [key for key, term in terms.items() if term.series_values]
    if not keys or dataset.manifest.series_count <= sampler.series_count:
        return terms

    def fit_panel(panel: Panel) -> list[tuple[float, int, int, tuple[float, ...]]]:
        windows = _mask_inactive_targets(sampler.read_panel_rows(panel, np.arange(len(panel.ends))))
        regression = Regression(windows, form, period, features.context_length)
        panel_terms, rows = dict(terms), []
        for index, key in enumerate(keys):
            term = replace(panel_terms.pop(key), series_values={})
            effects, count = (
                _compute_effects(regression, panel_terms),
                dataset.manifest.series_count,
            )
            results = _fit_groups(regression, effects, term, windows.series, count)
            panel_terms[key] = replace(term, series_values=_get_values(results))
            rows += [(value, index, series, own) for series, (value, own) in results.items()]
        return rows

    count = MAX_STORED_VALUE_COUNT // max(len(terms[key].values) for key in keys)
    rows = nlargest(count, chain.from_iterable(dataset.map_panels(fit_panel)))
    return terms | {
        key: replace(terms[key], series_values={s: own for _, i, s, own in rows if i == index})
        for index, key in enumerate(keys)
    }


def fit_covariate_effects(
    dataset: Dataset, features: FeatureSpec, revision: int
) -> CovariateEffects | None:
    """Return None if no future covariate has a significant effect."""
    if not get_job_rules(revision).fits_covariate_effects or not features.future_covariates:
        return None
    sampler = HistorySampler(dataset, features, revision)
    sample = sampler.read_sample()

    def select_terms(windows: Windows, form: Form, period: int) -> _TermSelector:
        regression = Regression(windows, form, period, features.context_length)
        return _TermSelector(features, regression, dataset.manifest.series_count)

    windows = _mask_inactive_targets(sample)
    best = select_terms(windows, "factor", features.period)
    # The adjacent time steps can be nearer to a target than those of other years.
    if features.period > 1 and not features.has_short_period:
        other = select_terms(windows, "factor", 1)
        best = other if _compute_gain(best, other) > 0 else best
    other = select_terms(windows, "offset", period := best.regression.period)
    best = other if _compute_gain(best, other) > MIN_OFFSET_GAIN else best
    terms, idle_terms = _fit_all_series(dataset, features, sampler, best), {}
    if (np.abs((windows := _select_idle_targets(sample, features)).targets) > 0).any():
        idle_terms = select_terms(windows, "offset", period).terms
    if not terms and not idle_terms:
        return None
    parts = tuple(terms.values()), tuple(idle_terms.values())
    effects = CovariateEffects(best.regression.form, *parts, features.season_length)
    return replace(effects, tests_refutations=get_job_rules(revision).pools_series or UNSET)
