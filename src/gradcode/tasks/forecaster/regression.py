"""A quasi-likelihood regression of each target on the same phase of the nearest seasons.

Factors are a log-linear model whose variance is proportional to the mean, as in a Poisson
regression. Offsets are a linear model. A series' level and seasonal profile are local means, so
they need no parameters (journal/design/likelihood-model.md).

A job must get the same bits on every machine. The only operations are therefore arithmetic, square
roots and np.bincount, whose sums have one order.
"""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gradcode.calendars.frequency import IntegerArray
from gradcode.dataset.windows import Windows
from gradcode.tasks.forecaster.effects import (
    EffectTerm,
    Float64Array,
    Form,
    combine_effects,
    interpolate_values,
)
from gradcode.tasks.forecaster.levels import compute_medians

NEIGHBOR_COUNT = 2  # The periods on each side of a target that give its local mean.
MAX_ITERATION_COUNT = 16
MIN_STEP_GAIN = 1  # In chi-squared. A smaller Newton step ends the fit.
MIN_FACTOR = 1e-3  # Relative to the largest factor of its term.
RESOLUTION = 0.01  # The least relative noise of a target, and the least change that counts.
PARTIAL_EVIDENCE = 1 / 3
TINY = 1e-100


class Fit(NamedTuple):
    """Each field is [series, time]. The variance of a target is its dispersion times its shape."""

    means: Float64Array
    residuals: Float64Array
    shapes: Float64Array
    dispersions: Float64Array


def sum_groups(groups: IntegerArray, values: Float64Array, count: int = 0) -> Float64Array:
    """groups has the shape of values, or one entry for each of its rows."""
    while groups.ndim < values.ndim and (half := -(-values.shape[1] // 2)) > 8:
        sums = values[:, :half].copy()  # Halving is faster than one long chain of additions.
        sums[:, : values.shape[1] - half] += values[:, half:]
        values = sums
    if groups.ndim < values.ndim:
        groups = groups.repeat(values.shape[1])
    return np.bincount(groups.ravel(), values.ravel(), count).astype(np.float64, copy=False)


def select_rows(windows: Windows, rows: IntegerArray) -> Windows:
    arrays = ("series", "origins", "history", "targets", "covariates", "is_signed")
    return replace(
        windows,
        **{name: getattr(windows, name)[rows] for name in arrays},
        static_values=[windows.static_values[row] for row in rows],
        ids=[windows.ids[row] for row in rows],
    )


def _solve_systems(system: Float64Array) -> Float64Array:
    """Return [group, unknown] for positive definite systems, [row, column and 1, group]."""
    for index in range(len(system)):
        pivot_row = system[index] / system[index, index]
        system -= system[:, index, None] * pivot_row
        system[index] = pivot_row
    return system[:, -1].T


class Regression:
    """windows come from a HistorySampler. Each block_length time steps have their own dispersion,
    so that an outlier or a change of level has little weight."""

    def __init__(self, windows: Windows, form: Form, period: int, block_length: int) -> None:
        self.windows, self.form, self.period = windows, form, period
        self._block_length, (series_count, length) = block_length, windows.targets.shape
        self.has_target = ~np.isnan(windows.targets)
        self._targets = np.nan_to_num(windows.targets).astype(np.float64)
        self._target_sums = self._sum_neighbors(self._targets)
        self._magnitude_sums = self._sum_neighbors(np.abs(self._targets))
        self._counts = np.maximum(self._sum_neighbors(self.has_target.astype(np.float64)), 1)
        ranges = np.fmax.reduce(windows.targets, 1) - np.fmin.reduce(windows.targets, 1)
        ranges = np.nan_to_num(ranges[:, None]).astype(np.float64)
        self._ranges = np.where(ranges > 0, ranges, ranges.max() or 1)
        scales = self._magnitude_sums / self._counts if form == "factor" else self._ranges / 2
        self._resolutions = RESOLUTION * scales
        self._block_count = -(-length // block_length)
        self.blocks = np.arange(series_count)[:, None] * self._block_count
        self.blocks = self.blocks + np.arange(length) * self._block_count // length

    def select_series(self, rows: IntegerArray) -> "Regression":
        windows = select_rows(self.windows, rows)
        return Regression(windows, self.form, self.period, self._block_length)

    def _sum_neighbors(self, values: Float64Array) -> Float64Array:
        sums = values.copy()
        for lag in range(self.period, (NEIGHBOR_COUNT + 1) * self.period, self.period):
            sums[:, lag:] += values[:, :-lag]
            sums[:, :-lag] += values[:, lag:]
        return sums

    def _compute_exposures(self, effects: Float64Array) -> tuple[Float64Array, Float64Array]:
        """Return each target's weight in a local mean, and the sum of its neighbors' weights."""
        if self.form == "offset":
            return self.has_target.astype(np.float64), self._counts
        exposures = effects * self.has_target
        return exposures, self._sum_neighbors(exposures) + TINY

    def evaluate_effects(self, effects: Float64Array) -> Fit:
        exposures, exposure_sums = self._compute_exposures(effects)
        shares = exposures / exposure_sums
        if self.form == "factor":
            means, shapes = shares * self._target_sums, shares * self._magnitude_sums
            minimums = RESOLUTION * self._resolutions + TINY
        else:
            effects, shapes = effects * exposures, exposures
            means = effects + shares * (self._target_sums - self._sum_neighbors(effects))
            minimums = np.square(self._resolutions)
        residuals = self._targets - means
        squares, expected_squares = (
            sum_groups(self.blocks, part).reshape(len(means), -1)
            for part in (np.square(residuals), shapes * (1 - shares))
        )
        ratios = squares / (expected_squares + TINY)
        ratios += np.nan_to_num(compute_medians(ratios, expected_squares > 0))
        return Fit(means, residuals, shapes, (ratios / 2).take(self.blocks) + minimums)

    def compute_errors(self, effects: Float64Array) -> Float64Array:
        """Return the residuals, corrected for leverage. A target without neighbors is its own."""
        shares = np.divide(*self._compute_exposures(effects))
        errors = self.evaluate_effects(effects).residuals / np.sqrt(1 - shares + TINY)
        return np.where(self._counts > 1, errors, self._targets)

    def _build_systems(
        self, effects: Float64Array, derivatives: list[Float64Array], groups: IntegerArray
    ) -> Float64Array:
        """Return the equations of Fisher scoring, for derivatives of the linear predictor."""
        fit, (exposures, sums) = self.evaluate_effects(effects), self._compute_exposures(effects)
        columns = [part - self._sum_neighbors(part * exposures) / sums for part in derivatives]
        slopes = fit.means if self.form == "factor" else exposures
        weights = slopes / (fit.shapes + TINY) / fit.dispersions
        system = np.empty((len(columns), len(columns) + 1, groups.max() + 1))
        for row, column in enumerate(columns):
            weighted = column * weights
            system[row, -1] = sum_groups(groups, weighted * fit.residuals)
            weighted *= slopes
            for index in range(row + 1):
                system[row, index] = system[index, row] = sum_groups(
                    groups, weighted * columns[index]
                )
        return system

    def fit_values(
        self,
        other_effects: Float64Array,
        term: EffectTerm,
        groups: IntegerArray,
        prior_values: Float64Array,
        min_score: float,
    ) -> tuple[Float64Array, Float64Array]:
        """Return [group, value], and [group]: the score statistic of prior_values.

        A weak prior keeps the values that a group's targets do not identify at prior_values. All
        stay there if no score statistic reaches min_score.
        """
        indices, fractions = term.locate_inputs(self.windows)
        values, diagonal = prior_values, np.arange(len(term.values))
        bases = [np.maximum(1 - np.abs(indices + fractions - index), 0) for index in diagonal]
        indices += len(diagonal) * groups[:, None]
        units = np.zeros((len(values), 1))
        np.maximum.at(units, groups, self._ranges)
        gains = []
        for _ in range(MAX_ITERATION_COUNT):
            own_effects = interpolate_values(values, indices, fractions)
            if self.form == "factor":
                derivatives = [
                    b * values[groups, i, None] / own_effects for i, b in enumerate(bases)
                ]
                distances = 2 * (values - prior_values) / (values + prior_values)
            else:
                derivatives = [basis * units[groups] for basis in bases]
                distances = (values - prior_values) / units
            effects = combine_effects(self.form, other_effects, own_effects)
            system = self._build_systems(effects, derivatives, groups)
            system[diagonal, diagonal] += 1 + 1e-10 * system[diagonal, diagonal]
            system[:, -1] -= distances.T
            scores = system[:, -1].T.copy()
            steps, last_values = _solve_systems(system), values
            gains.append((steps * scores).cumsum(axis=1)[:, -1])
            if gains[0].max() < min_score:
                break
            if self.form == "factor":
                roots = np.sqrt(1 + np.square(steps)) + np.abs(steps)  # About exp(abs(steps)).
                values = values * np.where(steps > 0, roots, 1 / roots)
                values = np.maximum(values, MIN_FACTOR * values.max(axis=1, keepdims=True))
            else:
                values = values + units * steps
            if gains[-1].max() < MIN_STEP_GAIN or np.allclose(values, last_values, 1e-3, 0):
                break
        return values, gains[0]

    def compute_chi_squared(self, old: Fit, new: Fit, groups: IntegerArray) -> Float64Array:
        """Return [group]: the squared change from old to new, in standard errors.

        The series of a group share the shock of a date, and the time steps of a block share that
        of their level. The variance is the largest of three estimates: the sandwich estimates for
        those two kinds of clusters, and that of a random effect of the date, which also holds for
        few dates. PARTIAL_EVIDENCE of the result must lie outside any two adjacent blocks, because
        a single coincidence with a change of level leaves no residual.
        """
        shapes, changes = (old.shapes + new.shapes) / 2, new.means - old.means
        changes *= np.abs(changes) > self._resolutions
        precisions = 1 / (shapes + TINY) / new.dispersions
        weights, count = changes * precisions, groups.max() + 1
        # Series whose spans do not overlap may share a cluster, which only raises the variance.
        length = changes.shape[1]
        dates = (self.windows.origins[:, None] + np.arange(length)) % length + length * groups[
            :, None
        ]
        date_groups = np.arange(count).repeat(length)

        def sum_date_squares(values: Float64Array) -> Float64Array:
            return sum_groups(date_groups, np.square(sum_groups(dates, values)))

        gains, scores = sum_groups(groups, weights * changes), weights * new.residuals
        block_squares = np.square(sum_groups(self.blocks, scores)).reshape(len(groups), -1)
        loadings = shapes if self.form == "factor" else shapes * np.sqrt(new.dispersions)
        information = np.square(loadings) * precisions
        excess = sum_date_squares(loadings * precisions * new.residuals)
        excess -= sum_groups(groups, information)
        shock_variances = excess.clip(min=0) / (sum_date_squares(information) + TINY)
        variances = [
            sum_date_squares(scores),
            sum_groups(groups, block_squares),
            gains + shock_variances * sum_date_squares(weights * loadings),
        ]
        block_gains = sum_groups(self.blocks, weights * changes + 2 * scores)
        block_gains = block_gains.reshape(len(groups), -1)  # In weighted squared residuals.
        total_gains = sum_groups(groups, block_gains)
        block_gains[:, 1:] += block_gains[:, :-1].copy()
        largest_gains = np.zeros(count)
        np.maximum.at(largest_gains, groups, block_gains.max(axis=1))
        statistics = np.square(gains) / (np.max(variances, axis=0) + TINY)
        return np.asarray(np.minimum(statistics, (total_gains - largest_gains) / PARTIAL_EVIDENCE))
