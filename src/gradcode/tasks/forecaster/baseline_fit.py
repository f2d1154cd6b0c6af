"""Fits the table's profile and the two variances of a PooledBaseline to a sample of the history."""

from math import fsum

import numpy as np
from msgspec.structs import replace
from numpy.lib.stride_tricks import sliding_window_view

from gradcode.dataset.reader import Dataset
from gradcode.dataset.windows import WindowReader, Windows, merge_windows
from gradcode.tasks.forecaster.annual_cycle import fit_annual_cycle
from gradcode.tasks.forecaster.effects import remove_effects
from gradcode.tasks.forecaster.features import FeatureSpec, filter_windows
from gradcode.tasks.forecaster.history_sample import SAMPLED_PANEL_COUNT, HistorySampler
from gradcode.tasks.forecaster.means import LEVEL_CONTEXT_COUNT, forecast_pooled_means
from gradcode.tasks.forecaster.pooled_baseline import PooledBaseline, fit_contexts
from gradcode.tasks.forecaster.regression import TINY, select_rows, sum_groups

MIN_SEASON_COUNT = 4
CANDIDATES = {
    "drift_variance": (1e-6, 4e-6, 1.6e-5, 6.4e-5, 2.5e-4, 1e-3, 4e-3),
    "profile_variance": (1e-4, 1e-3, 4e-3, 0.016, 0.064, 0.25),
}
PROFILE_PRIOR_COUNT = 20  # The nonzero targets at which a context has half its weight.
PRIOR_WEIGHT = 1e-3  # Of a flat profile, for a phase without targets.
MAX_LEVEL_CHANGE = 0.07
MAX_QUADRATIC_ERROR = 3  # In scales. The loss of a larger error is about linear.


def _cut_windows(sample: Windows, features: FeatureSpec) -> Windows:
    """Return windows of each series of a HistorySampler, with origins in every phase."""
    length, horizon = features.context_length, features.horizon
    padding = (0, 0), (length - features.season_length, horizon + features.season_length)
    targets = np.pad(sample.targets, padding, constant_values=np.nan)
    covariates = np.pad(sample.covariates, ((0, 0), *padding), "edge")
    targets, covariates = (
        sliding_window_view(x, length + horizon, -1) for x in (targets, covariates)
    )
    stride = features.season_length * -(-horizon // features.season_length) + 1
    rows, steps = np.divmod(np.arange(0, targets[:, :, 0].size, stride), targets.shape[1])
    return replace(
        select_rows(
            replace(sample, targets=sample.history, covariates=sample.covariates[:, :, :0]), rows
        ),
        origins=sample.origins[rows] + features.season_length + steps,
        history=targets[rows, steps, :length],
        targets=targets[rows, steps, length:],
        covariates=covariates[rows, :, steps],
    )


def _fit_profile(windows: Windows, period: int) -> tuple[float, ...]:
    """Return a mean of the profiles of the contexts without a negative value."""
    values, rows = np.nan_to_num(windows.history).astype(np.float64), np.arange(len(windows.ids))
    is_present = ~np.isnan(windows.history) & (values >= 0).all(axis=1, keepdims=True)
    levels = sum_groups(rows, values * is_present) / np.maximum(is_present.sum(axis=1), 1)
    counts = (values * is_present > 0).sum(axis=1)
    weights = is_present * (counts / (counts + PROFILE_PRIOR_COUNT))[:, None]
    phases = (windows.origins[:, None] + np.arange(-values.shape[1], 0)) % period
    sums = sum_groups(phases, weights * values / (levels[:, None] + TINY), period)
    profile = (sums + PRIOR_WEIGHT) / (sum_groups(phases, weights, period) + PRIOR_WEIGHT)
    return tuple((profile * (period / fsum(profile))).tolist())


def _fit_cycle(
    sample: Windows, features: FeatureSpec, profile: tuple[float, ...]
) -> tuple[float, ...]:
    if features.frequency.unit == "integer":
        return ()
    targets, length = sample.targets, sample.targets.shape[1]
    if (effects := features.covariate_effects) is not None:
        windows = replace(
            sample, origins=sample.origins + length, history=targets, targets=sample.history
        )
        targets = remove_effects(effects, windows)[0].history
    targets = np.where((targets < 0).any(axis=1, keepdims=True), np.nan, targets.astype(np.float64))
    indices = sample.origins[:, None] + np.arange(length)
    exposures = np.array(profile)[indices % len(profile)]
    return fit_annual_cycle(targets, exposures, features.frequency.compute_times(indices))


def _compare_newest_levels(
    dataset: Dataset, features: FeatureSpec, baseline: PooledBaseline
) -> bool:
    """Return whether the newest context of the mean series has the level of the earlier ones.

    One sparse series cannot show a change that the whole table has had.
    """
    length, ratios = features.context_length, []
    reader = WindowReader(dataset, LEVEL_CONTEXT_COUNT * length, features.horizon)
    stride = -(-dataset.panel_count // SAMPLED_PANEL_COUNT)
    for earlier in merge_windows(reader.iterate_forecast_windows(stride)):
        covariates = earlier.covariates[:, :, -length - features.horizon :]
        windows = replace(earlier, history=earlier.history[:, -length:], covariates=covariates)
        rows = np.arange(len(windows.ids))
        newest, total = (
            sum_groups(rows, forecast_pooled_means(features, baseline, part).astype(np.float64))
            for part in (windows, earlier)
        )
        ratios += (newest[total > 0] / total[total > 0]).clip(0, LEVEL_CONTEXT_COUNT).tolist()
    return abs(fsum(ratios) - len(ratios)) < MAX_LEVEL_CHANGE * len(ratios)


def has_enough_seasons(features: FeatureSpec) -> bool:
    """Return whether a context has enough seasons, and these are too short for a trend."""
    period = features.period
    max_period = features.context_length // MIN_SEASON_COUNT
    return features.has_short_period and 1 < features.season_length == period <= max_period


def fit_pooled_baseline(dataset: Dataset, features: FeatureSpec, revision: int) -> PooledBaseline:
    period = features.season_length
    sample = HistorySampler(dataset, features, revision).read_sample()
    windows, _ = filter_windows(features, _cut_windows(sample, features))
    best = PooledBaseline(_fit_profile(windows, period), 0.016, 6.4e-5)
    cycle = _fit_cycle(sample, features, best.profile)
    frequency, horizon = features.frequency, features.horizon
    scales = fit_contexts(best, frequency, windows).scales[:, -horizon:]
    is_scored = ~np.isnan(windows.targets) & (scales > 0)

    def compute_loss(baseline: PooledBaseline) -> float:
        forecasts = fit_contexts(baseline, frequency, windows).means[:, -horizon:]
        errors = (forecasts.astype(np.float64) - windows.targets)[is_scored] / scales[is_scored]
        return fsum(np.sqrt(MAX_QUADRATIC_ERROR**2 + np.square(errors)).tolist())

    best = replace(best, annual_cycle=cycle)
    for name, values in CANDIDATES.items():
        best = min((replace(best, **{name: value}) for value in values), key=compute_loss)
    best = min(replace(best, annual_cycle=()), best, key=compute_loss)
    return replace(best, has_steady_levels=_compare_newest_levels(dataset, features, best))
