"""The validation metrics of a model, beside those of the baselines that it must match."""

from collections import defaultdict
from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import replace

from gradcode.dataset.windows import MAX_VALIDATION_PANELS, WindowReader, Windows, merge_windows
from gradcode.schema.quality import BASELINES, TRIMMED_PREFIX
from gradcode.schema.records import JobRecord
from gradcode.schema.task import FloatArray, Task, WarmStartTask
from gradcode.tasks.forecaster.effects import CovariateEffects, forecast_covariate_baseline
from gradcode.tasks.forecaster.features import FeatureSpec, forecast_seasonal_naive
from gradcode.tasks.forecaster.means import estimate_means
from gradcode.tasks.forecaster.outliers import MIN_BURST_LENGTH, find_extreme_runs
from gradcode.tasks.forecaster.series_check import SeriesChecker
from gradcode.tasks.tier_errors import TierErrors
from gradcode.tasks.total_errors import MAX_SERIES_COUNT, forecast_past, score_totals

WINDOW_PREFIX = "window_"
# The suffix of the terms of the model's WAPE. There is a term for each series in each window.
MODEL_TERM = "validation_term"


class ForecastErrors:
    """Sums the absolute errors of a point forecast and of its baselines, by validation window."""

    def __init__(self, season_length: int, effects: CovariateEffects | None = None) -> None:
        self._season_length, self._effects = season_length, effects
        self._names = ["validation", "seasonal_naive", *["covariate_baseline"] * bool(effects)]
        self._totals: defaultdict[int, np.ndarray] = defaultdict(lambda: np.zeros(1))
        self._series_errors: dict[str, float] = {}
        self._has_forecasts = False
        self.tiers = TierErrors(self._names)

    def add_forecasts(self, window_index: int, windows: Windows, forecasts: FloatArray) -> None:
        targets, is_present = windows.targets, ~np.isnan(windows.targets)
        self._has_forecasts = True
        if is_present.any():
            naive = forecast_seasonal_naive(windows.history, self._season_length, targets.shape[1])
            errors = [forecasts - targets, naive - targets]
            if self._effects is not None:
                baseline = forecast_covariate_baseline(self._effects, windows, self._season_length)
                errors.append(baseline - targets)
            self.tiers.add_errors(window_index, windows, np.array(errors))
            terms = [*errors, targets, is_present]
            sums = [np.abs(term[is_present]).sum(dtype=np.float64) for term in terms]
            self._totals[window_index] = self._totals[window_index] + sums
            series_errors = np.abs(errors).sum(axis=2, dtype=np.float64, where=is_present)
            for series, values in zip(windows.series, series_errors.T, strict=True):
                for name, error in zip(self._names, values, strict=True):
                    key = f"{WINDOW_PREFIX}{window_index}_series_{series}_{name}_term"
                    self._series_errors[key] = error

    def compute_metrics(self) -> dict[str, float]:
        """Return the WAPEs and, after WINDOW_PREFIX, their terms and the WAPEs of each window.

        If every target is zero, the errors are divided by the number of targets.
        """
        totals = {f"{WINDOW_PREFIX}{index}_": sums for index, sums in self._totals.items()}
        if not totals:
            return {"validation_windows": 0.0} if self._has_forecasts else {}
        totals = {"": np.sum(list(totals.values()), axis=0), **totals}
        metrics = {}
        for prefix, (*errors, volume, target_count) in totals.items():
            for name, error in zip(self._names, errors, strict=True):
                metrics[f"{prefix}{name}_wape"] = float(error / (volume or target_count))
        for key, error in self._series_errors.items():
            volume, target_count = totals[""][-2:]
            metrics[key] = float(error / (volume or target_count))
        return metrics


class LevelRatio:
    """The mean magnitudes in the horizons, over the peaks of the contexts' earlier parts."""

    def __init__(self) -> None:
        self._level_sum = self._peak_sum = 0.0

    def add_values(self, history: FloatArray, values: FloatArray) -> None:
        """values is [sample, horizon]. The peaks leave out the last horizon of history, and a
        run of extreme values that has ended."""
        is_extreme, has_ended = find_extreme_runs(history, MIN_BURST_LENGTH + 1)
        history = np.where(is_extreme & has_ended[:, None], np.float32(np.nan), history)
        length = max(history.shape[1] - values.shape[1], (history.shape[1] + 1) // 2)
        peaks = np.fmax(np.abs(history[:, :length]), 0).max(axis=1)
        self._level_sum += float(np.abs(values[peaks > 0]).sum(dtype=np.float64)) / values.shape[1]
        self._peak_sum += float(peaks.sum(dtype=np.float64))

    @property
    def value(self) -> float:
        return self._level_sum / self._peak_sum if self._peak_sum else 0.0


def _count_flagged_series(
    features: FeatureSpec,
    reader: WindowReader,
    forecast_medians: Callable[[Windows], FloatArray],
    stride: int,
) -> dict[str, float]:
    checker, counts = SeriesChecker(features, reader, forecast_medians), np.zeros(3)
    for windows in merge_windows(reader.iterate_forecast_windows(stride)):
        check = checker.check_forecasts(windows, windows, forecast_medians(windows))
        is_failed = check.is_flagged & ~check.is_model_better
        counts += len(windows.ids), check.is_flagged.sum(), is_failed.sum()
    names = "checked_series", "flagged_series", "failed_series"
    return dict(zip(names, counts.tolist(), strict=True))


class ForecastValidation:
    """Collects the metrics of the quality gate from a model's forecasts."""

    def __init__(self, features: FeatureSpec) -> None:
        self._features, arguments = features, (features.season_length, features.covariate_effects)
        self._errors, self._trimmed_errors = ForecastErrors(*arguments), ForecastErrors(*arguments)
        self._validated_level, self._has_outliers = LevelRatio(), False
        self._bias_sums = np.zeros(3)  # The errors of the mean and of the median, and the volume.

    def _find_affected_targets(self, values: FloatArray) -> np.ndarray:
        """Return which targets lie in a run of extreme values, or get seasonal naive from one."""
        features, is_extreme = self._features, find_extreme_runs(values, MIN_BURST_LENGTH + 1)[0]
        flags = np.where(np.isnan(values), values, is_extreme)[:, : -features.horizon]
        naive_flags = forecast_seasonal_naive(flags, features.season_length, features.horizon)
        return np.asarray(is_extreme[:, -features.horizon :] | (naive_flags > 0))

    def _estimate_means(
        self, windows: Windows, quantiles: FloatArray, levels: Sequence[float]
    ) -> FloatArray:
        with np.errstate(invalid="ignore", over="ignore"):  # The model may have diverged.
            return estimate_means(self._features, windows, quantiles, levels)

    def add_quantiles(
        self, window_index: int, windows: Windows, quantiles: FloatArray, levels: Sequence[float]
    ) -> None:
        """quantiles is [sample, horizon, level]."""
        medians = quantiles[:, :, levels.index(0.5)]
        self.add_forecasts(window_index, windows, medians)
        targets, is_present = windows.targets, ~np.isnan(windows.targets)
        means = self._estimate_means(windows, quantiles, levels)
        with np.errstate(invalid="ignore", over="ignore"):
            terms = means - targets, medians - targets, np.abs(targets)
            self._bias_sums += [term[is_present].sum(dtype=np.float64) for term in terms]

    def add_forecasts(self, window_index: int, windows: Windows, forecasts: FloatArray) -> None:
        self._errors.add_forecasts(window_index, windows, forecasts)
        # One outlier can add so much to every WAPE that all of them are within the margin.
        values = self._features.replace_outliers(np.hstack([windows.history, windows.targets]))
        history, targets = np.hsplit(values, [windows.history.shape[1]])
        targets = np.where(targets == windows.targets, targets, np.float32(np.nan))
        targets[self._find_affected_targets(values)] = np.nan
        pairs = (history, windows.history), (targets, windows.targets)
        self._has_outliers |= not all(np.array_equal(*pair, equal_nan=True) for pair in pairs)
        trimmed = replace(windows, history=history, targets=targets)
        self._trimmed_errors.add_forecasts(window_index, trimmed, forecasts)
        self._validated_level.add_values(history, np.nan_to_num(targets))

    def compute_metrics(
        self,
        reader: WindowReader,
        forecast_quantiles: Callable[[Windows], FloatArray],
        levels: Sequence[float],
        checks_series: bool,
    ) -> dict[str, float]:
        def forecast_medians(windows: Windows) -> FloatArray:
            return forecast_quantiles(windows)[:, :, levels.index(0.5)]

        def forecast_means(windows: Windows) -> FloatArray:
            return self._estimate_means(windows, forecast_quantiles(windows), levels)

        metrics = self._errors.compute_metrics()
        if "validation_wape" not in metrics:
            return metrics
        if volume := self._bias_sums[-1]:
            biases = (self._bias_sums[:-1] / volume).tolist()
            metrics["validation_bias"], metrics["validation_median_bias"] = biases
        for key, value in self._trimmed_errors.compute_metrics().items():
            if self._has_outliers and not key.startswith(WINDOW_PREFIX):
                metrics[TRIMMED_PREFIX + key] = value
        metrics |= self._trimmed_errors.tiers.compute_metrics()
        level, horizon = LevelRatio(), self._features.horizon
        stride = -(-reader.dataset.panel_count // MAX_VALIDATION_PANELS)
        for windows in merge_windows(reader.iterate_forecast_windows(stride)):
            # A known event may explain any level, so the horizon gets the oldest covariates.
            covariates = windows.covariates.copy()
            covariates[:, :, -horizon:] = covariates[:, :, :horizon]
            medians = forecast_medians(replace(windows, covariates=covariates))
            level.add_values(self._features.replace_outliers(windows.history), medians)
        if checks_series:
            metrics |= _count_flagged_series(self._features, reader, forecast_medians, stride)
            series = self._errors.tiers.list_busiest_series(MAX_SERIES_COUNT)
            past = forecast_past(self._features, reader, series, forecast_means)
            metrics |= score_totals(past, [x.name for x in self._features.future_covariates])
        return metrics | {"forecast_level_ratio": level.value / max(self._validated_level.value, 1)}


def compute_validation_metrics(job: JobRecord, task: Task, weights: FloatArray) -> dict[str, float]:
    """Return the metrics of task.evaluate, and those that compare it with each baseline."""
    values = task.evaluate(weights)
    metrics = {key: value for key, value in values.items() if not key.startswith(WINDOW_PREFIX)}
    keys = [key for key in values if key not in metrics and key.endswith("validation_wape")]
    if not keys:
        return metrics
    terms = {key: value for key, value in values.items() if key.endswith(MODEL_TERM)}
    baselines, baseline_terms = {}, {}
    for name in (name for name in BASELINES if f"{name}_wape" in values):
        baselines[name] = [values[key.replace("validation", name)] for key in keys]
        baseline_terms[name] = [values[key.replace("validation", name)] for key in terms]
    if job.has_previous_model:
        assert isinstance(task, WarmStartTask)
        previous_values = task.evaluate_previous_model()
        # A job runs no code of its warm start, so other code does not give the previous model.
        name = "initial_weights" if job.spec.inputs.changes_model_code else "previous_model"
        metrics[f"{name}_wape"] = previous_values["validation_wape"]
        if (wape := previous_values.get(f"{TRIMMED_PREFIX}validation_wape")) is not None:
            metrics[f"{TRIMMED_PREFIX}{name}_wape"] = wape
        baselines[name] = [previous_values[key] for key in keys]
        baseline_terms[name] = [previous_values[key] for key in terms]
    metrics["validation_windows"] = float(len(keys))
    for name, wapes in baselines.items():
        metrics[f"{name}_wins"] = float(
            sum(wape < values[key] for key, wape in zip(keys, wapes, strict=True))
        )
        differences = np.subtract(list(terms.values()), baseline_terms[name])
        if np.isfinite(differences).all():
            metrics[f"{name}_standard_error"] = float(np.sqrt(len(terms) * differences.var()))
    return metrics
