"""The fitted effects of future covariates, which are removed from the network's windows.

Weight decay therefore cannot erase them (journal/design/covariate-effects.md).
"""

from itertools import chain
from typing import Literal

import numpy as np
from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace
from numpy.typing import NDArray

from gradcode.dataset.windows import Windows
from gradcode.schema.task import FloatArray

# Of a context's mean factor. Dividing a target by a smaller factor would amplify its noise.
MIN_RELATIVE_FACTOR = 0.2
MIN_REFUTATION_CHI_SQUARED = 6  # Of the targets at small factors, in the noise of the others.
MAX_SEASON_COUNT = 8
MIN_SEASON_COUNT = 4  # Of a context whose phases have their own usual targets.

Float64Array = NDArray[np.float64]
Form = Literal["factor", "offset"]


def _count_thresholds(thresholds: tuple[float, ...], inputs: np.ndarray) -> NDArray[np.intp]:
    """Return how many thresholds each input reaches. np.searchsorted is slower for so few."""
    counts = np.zeros(inputs.shape, np.uint8)
    for threshold in thresholds:
        counts += inputs >= threshold
    return counts.astype(np.intp)


class Moderator(Struct, frozen=True):
    """The second variable of an interaction, cut into levels."""

    column: int | None  # An index of data.future_columns; None for the time index modulo period.
    thresholds: tuple[float, ...]  # The least value of each level after the first; increasing.
    fill_value: float = 0.0  # Replaces an absent covariate.
    period: int = 1

    def compute_levels(self, windows: Windows) -> NDArray[np.intp]:
        """Return [sample, time]."""
        inputs: np.ndarray
        if self.column is None:
            offsets = np.arange(-windows.history.shape[1], windows.targets.shape[1])
            inputs = (windows.origins[:, None] + offsets) % self.period
        else:
            inputs = windows.covariates[:, self.column]
            inputs = np.where(np.isnan(inputs), np.float32(self.fill_value), inputs)
        return _count_thresholds(self.thresholds, inputs)


TermKey = tuple[int, int, Moderator | None]


class EffectTerm(Struct, frozen=True):
    """A piecewise linear function of one covariate, constant outside its knots.

    With a moderator there is one such function for each of its levels.
    """

    column: int  # An index of data.future_columns.
    lag: int  # The term at time t reads the covariate at t - lag.
    knots: tuple[float, ...]  # At least two, increasing.
    values: tuple[float, ...]  # [level, knot], flattened.
    fill_value: float  # Replaces an absent covariate.
    series_values: dict[int, tuple[float, ...]] = {}  # Replace values, by the index of a series.
    moderator: Moderator | None = None
    static_column: int = 0  # An index of data.static_columns.
    category_values: dict[str, tuple[float, ...]] = {}  # Replace values, by that column's text.

    @property
    def key(self) -> TermKey:
        return self.column, self.lag, self.moderator

    def list_values(self, windows: Windows) -> list[tuple[float, ...]]:
        """Return the values of each sample's series, else of its category, else the shared ones."""
        values = [self.values] * len(windows.series)
        if self.category_values:
            texts = [row[self.static_column] for row in windows.static_values]
            values = list(map(self.category_values.get, texts, values))
        return list(map(self.series_values.get, windows.series.tolist(), values))

    def compute_values(self, windows: Windows) -> Float64Array:
        indices, fractions = self.locate_inputs(windows)
        if not (self.series_values or self.category_values):
            return interpolate_values(np.array(self.values), indices, fractions)
        values = np.fromiter(chain.from_iterable(self.list_values(windows)), np.float64)
        rows = np.arange(len(indices))
        return interpolate_values(values, indices + len(self.values) * rows[:, None], fractions)

    def locate_inputs(self, windows: Windows) -> tuple[NDArray[np.intp], Float64Array]:
        """Return [sample, time] twice: the index in values of the knot below each input, and the
        fraction of the distance to the next knot."""
        knots, inputs = np.array(self.knots), windows.covariates[:, self.column].astype(np.float64)
        if self.lag:
            inputs = np.roll(inputs, self.lag, axis=1)
            inputs[:, 0 if self.lag > 0 else -1] = np.nan
        inputs[np.isnan(inputs)] = self.fill_value
        inputs.clip(knots[0], knots[-1], out=inputs)
        indices = _count_thresholds(self.knots[1:-1], inputs)
        inputs -= knots.take(indices)
        inputs /= np.diff(knots).take(indices)
        if self.moderator is not None:
            indices += len(knots) * self.moderator.compute_levels(windows)
        return indices, inputs


class CovariateEffects(Struct, frozen=True):
    form: Form  # A target is multiplied by the terms, or they are added to it.
    terms: tuple[EffectTerm, ...]
    # Offsets that alone give the forecast after a context of zeros, which has no scale.
    idle_terms: tuple[EffectTerm, ...] = ()
    season_length: int | UnsetType = UNSET  # From revision 6, for compute_checked_values.
    # From revision 7, one shipment of a sparse series refutes no small factor.
    tests_refutations: bool | UnsetType = UNSET

    def compute_values(self, windows: Windows) -> Float64Array:
        """Return [sample, time]: the combined effect of all terms."""
        result = np.full(windows.covariates.shape[::2], float(self.form == "factor"))
        for term in self.terms:
            result = combine_effects(self.form, result, term.compute_values(windows))
        return result

    def compute_checked_values(self, windows: Windows) -> Float64Array:
        """Like compute_values, without the small factors of a window whose context refutes them."""
        values, length = self.compute_values(windows), windows.history.shape[1]
        if self.form == "offset":
            return values
        is_small, is_present = find_small_factors(values, windows), ~np.isnan(windows.history)
        masks = is_small[:, :length] & is_present, ~is_small[:, :length] & is_present
        small_means, other_means = (_average_rows(np.abs(windows.history), m) for m in masks)
        is_significant, usual = True, other_means
        if self.season_length and length >= MIN_SEASON_COUNT * self.season_length:
            usual = _average_phases(np.abs(windows.history), masks[1], self.season_length)
            other_means = np.maximum(other_means, _average_rows(usual, masks[0]))
        if self.tests_refutations:
            variances = _average_rows(np.square(np.abs(windows.history) - usual), masks[1])
            information = masks[0].sum(axis=1, keepdims=True) * np.square(small_means)
            is_significant = information > MIN_REFUTATION_CHI_SQUARED * variances
        stays_open = ((2 * small_means > other_means) & is_significant)[:, 0] | windows.stays_open
        is_refuted = is_small & stays_open[:, None]
        return np.where(is_refuted, _average_rows(values[:, :length], masks[1]), values)


def _average_rows(values: NDArray[np.floating], mask: NDArray[np.bool_]) -> Float64Array:
    sums = np.where(mask, values, 0).astype(np.float64).sum(axis=1, keepdims=True)
    return np.asarray(sums / np.maximum(mask.sum(axis=1, keepdims=True), 1))


def _average_phases(values: FloatArray, mask: NDArray[np.bool_], period: int) -> Float64Array:
    """Return [sample, time]: the mean of the values in mask that have the same phase, or 0."""
    padding, shape = ((0, 0), (0, -values.shape[1] % period)), (len(values), -1, period)
    sums, counts = (
        np.pad(part, padding).reshape(shape).sum(axis=1, dtype=np.float64)
        for part in (np.where(mask, values, 0), mask)
    )
    return np.asarray((sums / np.maximum(counts, 1))[:, np.arange(values.shape[1]) % period])


def find_small_factors(values: Float64Array, windows: Windows) -> NDArray[np.bool_]:
    means = _average_rows(values[:, : windows.history.shape[1]], ~np.isnan(windows.history))
    return values <= MIN_RELATIVE_FACTOR * means


def interpolate_values(
    values: Float64Array, indices: NDArray[np.intp], fractions: Float64Array
) -> Float64Array:
    return values.take(indices) + fractions * np.diff(values.ravel()).take(indices)


def combine_effects(form: Form, first: Float64Array, second: Float64Array) -> Float64Array:
    return first * second if form == "factor" else first + second


def remove_effects(effects: CovariateEffects, windows: Windows) -> tuple[Windows, FloatArray]:
    """Return windows without the effects, and the effects in the horizon as [sample, horizon]."""
    values = effects.compute_checked_values(windows)
    adjusted = remove_values(effects.form, values, windows)
    return adjusted, values[:, windows.history.shape[1] :].astype(np.float32)


def remove_values(form: Form, values: Float64Array, windows: Windows) -> Windows:
    """values is the result of CovariateEffects.compute_checked_values."""
    length = windows.history.shape[1]
    series = np.concatenate([windows.history, windows.targets], axis=1)
    if form == "offset":
        series -= values
    else:
        series /= np.where(find_small_factors(values, windows), np.nan, values)
    return replace(windows, history=series[:, :length], targets=series[:, length:])


class SeasonalBaseline:
    """Forecasts the mean of the last seasons, corrected for the effects in them and in the horizon.

    Each season has twice the weight of the one before it.
    """

    def __init__(self, windows: Windows, season_length: int) -> None:
        history, self._length = windows.history, windows.history.shape[1]
        season_count = min(self._length // season_length, MAX_SEASON_COUNT)
        self._start = self._length - season_count * season_length
        seasons = history[:, self._start :].reshape(len(history), season_count, season_length)
        self._weights = ~np.isnan(seasons) * (1 << np.arange(season_count)[:, None])
        self._phases = np.arange(windows.targets.shape[1]) % season_length
        self._target_sums = self._sum_seasons(np.nan_to_num(history).astype(np.float64))
        self._weight_sums = self._sum_seasons(np.ones(history.shape))

    def _sum_seasons(self, values: Float64Array) -> Float64Array:
        seasons = values[:, self._start : self._length].reshape(self._weights.shape)
        return (seasons * self._weights).sum(axis=1)

    def _divide_sums(self, numerators: Float64Array, denominators: Float64Array) -> Float64Array:
        """Return [sample, horizon]. A phase with a small denominator borrows from the others."""
        means = denominators.mean(axis=1, keepdims=True)
        ratios = numerators.mean(axis=1, keepdims=True) / np.where(means > 0, means, 1)
        deficits = np.maximum(MIN_RELATIVE_FACTOR * means - denominators, 0)
        totals = np.where(means > 0, denominators + deficits, 1)
        return ((numerators + deficits * ratios) / totals)[:, self._phases]

    def compute_contrasts(self, values: Float64Array) -> Float64Array:
        """Return values in the horizon, minus their mean over the last seasons."""
        means = self._divide_sums(self._sum_seasons(values), self._weight_sums)
        return values[:, self._length :] - means

    def compute_forecasts(self, form: Form, effects: Float64Array) -> Float64Array:
        """Return [sample, horizon], given the effects in the context and the horizon."""
        if form == "offset":
            means = self._divide_sums(self._target_sums, self._weight_sums)
            return means + self.compute_contrasts(effects)
        ratios = self._divide_sums(self._target_sums, self._sum_seasons(effects))
        return ratios * effects[:, self._length :]


def find_idle_windows(windows: Windows) -> NDArray[np.bool_]:
    """Return whether each context has targets, and all of them are zero."""
    return np.asarray(np.fmax.reduce(np.abs(windows.history), axis=1) == 0)


def forecast_covariate_baseline(
    effects: CovariateEffects, windows: Windows, season_length: int
) -> Float64Array:
    baseline = SeasonalBaseline(windows, season_length)
    forecasts = baseline.compute_forecasts(effects.form, effects.compute_checked_values(windows))
    offsets = CovariateEffects("offset", effects.idle_terms).compute_values(windows)
    is_idle = find_idle_windows(windows)[:, None]
    return np.where(is_idle, baseline.compute_contrasts(offsets), forecasts)
