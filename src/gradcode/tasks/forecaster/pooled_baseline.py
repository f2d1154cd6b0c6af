"""A local level times a seasonal profile, which the network corrects in units of its noise.

A series' profile is shrunk toward the table's, and its level is an exponential smoothing with the
gain of a Kalman filter. A busy series thus follows its own last days, and a sparse one gets the
table's profile and a long mean (journal/design/pooled-baseline.md).

Arrays are [season, phase, sample], where phase 0 is that of the origin. Sums over their first axes
have one order on every CPU.
"""

from typing import NamedTuple

import numpy as np
from msgspec import Struct

from gradcode.calendars.frequency import Frequency, IntegerArray
from gradcode.dataset.windows import Windows
from gradcode.schema.task import FloatArray
from gradcode.tasks.forecaster.annual_cycle import compute_annual_factors

# A series' own variances replace the table's as far as they exceed these multiples of its noise.
PROFILE_EVIDENCE, DRIFT_EVIDENCE = 2.5, 1.5
MAX_RESIDUAL = 1.5  # In standard deviations, as in Huber's estimate of a mean.
SPARSE_FRACTIONS = 0.4, 0.7  # Of zeros. Between them, a center falls from the mean to 0.
MEDIAN_SHIFT = 0.2  # In dispersions below the mean: 1/6 for Poisson counts, 1/3 for a gamma.
MIN_EXPOSURE = 0.6  # The mean of the profile over the targets of a context.
MAX_NEGATIVE_SHARE = 0.1  # Of the magnitudes of a context that is not signed, such as returns.
NORMAL_DEVIATION_RATIO = 1.25  # The standard deviation over the mean absolute one.
MAX_GAIN = 0.5
MIN_SHAPE = 0.02  # The variance of a phase, over that of the mean phase.
MIN_RELATIVE_SCALE = 0.01
TINY = np.float32(1e-12)


class PooledBaseline(Struct, frozen=True):
    profile: tuple[float, ...]  # By the time index modulo the season length. Its mean is 1.
    profile_variance: float  # Of a series' profile around it, in relative terms.
    drift_variance: float  # Of the relative change of a level in one time step.
    annual_cycle: tuple[float, ...] = ()  # See fit_annual_cycle.
    has_steady_levels: bool = False  # Whether the column mean reads LEVEL_CONTEXT_COUNT contexts.


class BaselineFit(NamedTuple):
    """Each field is [sample, time], at the last level."""

    means: FloatArray  # In the context and the horizon.
    scales: FloatArray  # The standard deviations there.
    centers: FloatArray  # About the medians, in the horizon.


def _sum_rows(values: np.ndarray) -> FloatArray:
    return np.asarray(sum(values[1:], values[0]))


def _sum_steps(values: FloatArray) -> FloatArray:
    return _sum_rows(_sum_rows(values))


def _delay_steps(values: FloatArray) -> FloatArray:
    steps = values.reshape(-1, values.shape[2])
    return np.vstack([np.zeros_like(steps[:1]), steps[:-1]]).reshape(values.shape)


class _Contexts:
    """The variance of a target is proportional to its mean, unless its context is signed."""

    def __init__(
        self,
        baseline: PooledBaseline,
        history: FloatArray,
        origins: IntegerArray,
        is_signed: np.ndarray,
    ) -> None:
        period, self._baseline = len(baseline.profile), baseline
        values = np.ascontiguousarray(history[:, history.shape[1] % period :].T)
        self.units = np.fmax.reduce(np.abs(values), axis=0, initial=1e-30)  # Squares stay finite.
        self._is_signed = is_signed
        values = (values / self.units).reshape(len(values) // period, period, len(history))
        self._flags = (~np.isnan(values)).astype(np.float32)
        self._values = np.where(np.isnan(values), np.float32(0), values)
        self._counts, self._sums = _sum_rows(self._flags), _sum_rows(self._values)
        phases = (origins + np.arange(period)[:, None]) % period
        profile = np.array(baseline.profile, np.float32)[phases]
        # A series that has only the table's quiet phases contradicts its profile.
        is_unusual = _sum_rows(profile * self._counts) < MIN_EXPOSURE * _sum_rows(self._counts)
        profile[:, is_signed | is_unusual] = 1
        self._levels = _sum_rows(self._sums) / (_sum_rows(profile * self._counts) + TINY)
        self._pooled_means = self._levels * profile

    def _compute_shapes(self, means: np.ndarray) -> FloatArray:
        shapes = np.maximum(means, 0) / (np.abs(self._levels) + TINY)
        return np.where(self._is_signed, np.float32(1), shapes)

    def fit_profile(self) -> tuple[FloatArray, FloatArray]:
        """Return the mean of each phase, and [sample]: the degrees of freedom that remain."""
        counts, pooled_means = self._counts, self._pooled_means
        own_means = np.where(counts > 0, self._sums / np.maximum(counts, 1), pooled_means)
        shapes = np.maximum(self._compute_shapes((own_means + pooled_means) / 2), MIN_SHAPE)
        residuals = (self._values - own_means) * self._flags
        repeats = _sum_rows(shapes * np.maximum(counts - 1, 0))
        within = _sum_steps(np.square(residuals)) / (repeats + TINY)
        limits = MAX_RESIDUAL * np.sqrt(within * shapes)
        own_means += _sum_rows(residuals.clip(-limits, limits)) / np.maximum(counts, 1)
        # Clipping lowers the means of a skewed series, which is no difference of the profiles.
        ratios = np.abs(_sum_rows(self._sums)) / (np.abs(_sum_rows(own_means * counts)) + TINY)
        differences = np.where(self._is_signed, own_means, own_means * ratios) - pooled_means
        differences *= counts > 0
        between = _sum_rows(np.square(differences) * counts / shapes)
        between /= np.maximum(_sum_rows(np.sign(counts)) - 1, 1)
        # Without a repeated phase, a flat profile may explain the targets better than the table's.
        total_counts = np.maximum(_sum_rows(counts), 1)
        deviations = (self._values - _sum_rows(self._sums) / total_counts) * self._flags
        flat = _sum_steps(np.square(deviations)) / np.maximum(total_counts - 1, 1)
        noise = np.where(repeats > 0, within, np.minimum(between, flat))
        signals = np.float32(self._baseline.profile_variance) * np.square(pooled_means) * counts
        shares = signals / (signals + noise * shapes + TINY)
        shares = np.maximum(shares, 1 - PROFILE_EVIDENCE * noise / (between + TINY))
        degrees = _sum_rows(counts - shares * np.sign(counts)) - 1
        return pooled_means + shares * differences, np.maximum(degrees, 1)

    def _measure_variances(self, errors: FloatArray, degrees: FloatArray) -> tuple[FloatArray, ...]:
        """Return the variance of errors, and the noise, which successive differences show."""
        pairs = self._flags * _delay_steps(self._flags)
        pair_counts, variances = _sum_steps(pairs), _sum_steps(np.square(errors)) / degrees
        noise = _sum_steps(np.square(errors - _delay_steps(errors)) * pairs)
        noise *= _sum_rows(self._counts) / (2 * degrees * np.maximum(pair_counts, 1))
        return variances, np.where(pair_counts > 0, np.minimum(noise, variances), variances)

    def fit_level(self, means: FloatArray, degrees: FloatArray) -> tuple[FloatArray, ...]:
        """Return BaselineFit by phase."""
        flags, shapes = self._flags, self._compute_shapes(means)
        exposures, spreads = shapes * flags, np.sqrt(np.maximum(shapes, MIN_SHAPE))

        def compute_mean_shifts(residuals: FloatArray) -> FloatArray:
            return shapes * (_sum_steps(residuals) / (_sum_steps(exposures) + TINY))

        means = means + compute_mean_shifts((self._values - means) * flags)
        residuals = (self._values - means) * flags
        _, noise = self._measure_variances(residuals / spreads, degrees)
        deviations = _sum_steps(np.abs(residuals) / spreads) / degrees
        limits = MAX_RESIDUAL * NORMAL_DEVIATION_RATIO * deviations * spreads
        residuals = residuals.clip(-limits, limits)
        residuals -= compute_mean_shifts(residuals) * flags
        # Drifts are in units of the noise. A random walk's variance around its mean is a sixth of
        # that of its end.
        variances, robust_noise = self._measure_variances(residuals / spreads, degrees)
        own_drifts = (variances / (robust_noise + TINY) - DRIFT_EVIDENCE) * (
            6 / flags[:, :, 0].size
        )
        drifts = (
            np.float32(self._baseline.drift_variance) * np.square(self._levels) / (noise + TINY)
        )
        gains = 2 / (1 + np.sqrt(1 + 4 / (np.maximum(drifts, own_drifts) + TINY)))
        gains = np.minimum(gains, MAX_GAIN)
        shifts = weights = np.zeros_like(gains)
        steps = (part.reshape(-1, len(gains)) for part in (residuals, exposures, 1 - gains * flags))
        for residual, exposure, decay in zip(*steps, strict=True):
            shifts, weights = shifts * decay + residual, weights * decay + exposure
        deviations = np.maximum(np.sqrt(noise), MIN_RELATIVE_SCALE * np.abs(self._levels))
        forecasts, (low, high) = means + shapes * (shifts / (weights + TINY)), SPARSE_FRACTIONS
        zero_fractions = _sum_steps(exposures * (self._values == 0)) / (
            _sum_steps(exposures) + TINY
        )
        centers = forecasts * ((high - zero_fractions) / (high - low)).clip(0, 1)
        skews = MEDIAN_SHIFT * noise / (np.abs(self._levels) + TINY)
        centers = np.where(self._is_signed, centers, np.maximum(centers - skews, 0))
        return forecasts, spreads * deviations, centers


def fit_contexts(baseline: PooledBaseline, frequency: Frequency, windows: Windows) -> BaselineFit:
    history, origins, horizon = windows.history, windows.origins, windows.targets.shape[1]
    length = history.shape[1]
    is_signed = np.asarray((history < 0).any(axis=1))
    negatives, positives = (np.fmax(sign * history[is_signed], 0) for sign in (-1, 1))
    is_signed[is_signed] = _sum_rows(negatives.T) > MAX_NEGATIVE_SHARE * _sum_rows(positives.T)
    if cycle := baseline.annual_cycle:
        factors = compute_annual_factors(cycle, frequency, origins - length, length + horizon)
        factors[is_signed] = 1
        history = history / factors[:, :length]
    contexts = _Contexts(baseline, history, origins, is_signed)
    parts = contexts.fit_level(*contexts.fit_profile())
    means, scales, centers = ((part * contexts.units).T for part in parts)
    phases = np.arange(-length, horizon) % len(baseline.profile)
    means, scales, centers = means[:, phases], scales[:, phases], centers[:, phases[length:]]
    if cycle:
        return BaselineFit(means * factors, scales * factors, centers * factors[:, length:])
    return BaselineFit(means, scales, centers)
