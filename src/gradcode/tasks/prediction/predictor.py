"""Forecasts ranges of a dataset's series, in one process per core."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import TypeVar

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from gradcode.calendars.frequency import DAY, Frequency, IntegerArray
from gradcode.common.parallel import get_thread_count
from gradcode.dataset.covariate_join import JoinedDataset
from gradcode.dataset.covariates import normalize_label
from gradcode.dataset.forecast_dates import ForecastDates, plan_forecast_dates
from gradcode.dataset.groups import NO_END
from gradcode.dataset.partial_periods import PartialPeriodEstimator
from gradcode.dataset.reader import Dataset
from gradcode.dataset.windows import WindowReader, Windows, merge_windows
from gradcode.errors import GradcodeError, InputError
from gradcode.ingest.table_scan import Part
from gradcode.ingest.worker_pool import map_in_processes
from gradcode.schema.job_rules import JOB_REVISION
from gradcode.schema.task import FloatArray
from gradcode.tasks.forecast_model import ForecastModel, forecast_windows
from gradcode.tasks.forecaster.closures import add_earlier_evidence
from gradcode.tasks.forecaster.covariates import check_forecast_windows, describe_gap_remedy
from gradcode.tasks.forecaster.features import FeatureSpec
from gradcode.tasks.forecaster.means import LEVEL_CONTEXT_COUNT, estimate_means
from gradcode.tasks.forecaster.series_check import SeriesChecker, replace_forecasts

MAX_EXAMPLE_COUNT = 5
FLAG_VALUES = ("ok", "too_high", "too_low", "replaced")
PANELS_PER_TASK = 32
HEADERS_PER_TASK = 512

Result = TypeVar("Result")


class PredictionSummary(Struct):
    series_count: int = 0
    unknown_series_count: int = 0  # Series that the model has no embedding for.
    escaped_id_count: int = 0
    ended_series_count: int = 0  # Series whose whole forecast lies in the past of the others.
    ended_examples: list[tuple[str, str]] = field(default_factory=list)  # An id and its last time.
    omitted_series_count: int = 0  # Of the ended series.
    closed_row_count: int = 0  # Rows at a time of the week that their series skips.
    partial_series_count: int = 0  # Series that have only the incomplete last period.
    flagged_series_count: int = 0
    flagged_examples: list[str] = field(default_factory=list)
    replaced_series_count: int = 0  # Of the flagged series.

    def add_summary(self, other: "PredictionSummary") -> None:
        for name in self.__struct_fields__:
            total = getattr(self, name) + getattr(other, name)
            setattr(self, name, total[:MAX_EXAMPLE_COUNT] if isinstance(total, list) else total)


class Forecasts(Struct, frozen=True):
    """The forecasts of consecutive series. Only the time steps in dates.is_open are output."""

    windows: Windows  # With the series indices and the static values of the dataset.
    dates: ForecastDates
    quantiles: FloatArray  # [sample, horizon, quantile]
    means: FloatArray  # [sample, horizon]
    flags: IntegerArray  # [sample]: an index of FLAG_VALUES.
    summary: PredictionSummary


def _check_future_covariates(
    features: FeatureSpec, dataset: Dataset, windows: Windows, dates: ForecastDates
) -> None:
    """windows has its gaps unfilled."""
    values = windows.covariates[:, :, -features.horizon :]
    is_absent = np.isnan(values)
    if isinstance(dataset, JoinedDataset):
        check_forecast_windows(dataset, windows)
        is_absent[:, list(dataset.join.past_indices)] = False
        if dataset.join.open_index is not None:
            is_absent &= values[:, [dataset.join.open_index]] != 0
    if len(absent := np.argwhere(is_absent & dates.is_open[:, None])):
        sample, column, offset = absent[0]
        [time] = features.frequency.format_times(dates.times[sample, offset : offset + 1])
        name = features.future_covariates[column].name
        raise InputError(
            f"series {windows.ids[sample]!r} has no {name!r} for {time}; add {features.horizon} "
            f"rows with an empty target after its last target, {describe_gap_remedy(name)}"
        )


def _translate_windows(
    windows: Windows, dataset: Dataset, features: FeatureSpec, rows: dict[str, int]
) -> Windows:
    """Return windows with the model's series indices, time indices and static categories."""
    origins, frequency = windows.origins, dataset.manifest.frequency
    if frequency != features.frequency:
        origins = features.frequency.compute_indices(frequency.compute_times(origins))
    spellings = [
        {normalize_label(text): text for text in reversed(covariate.categories)}
        | {text: text for text in covariate.categories}
        for covariate in features.static_covariates
    ]
    names = dataset.manifest.config.static_columns
    columns = [names.index(covariate.name) for covariate in features.static_covariates]
    pairs = list(zip(spellings, columns, strict=True))
    static_values = [
        [
            known.get(values[i]) or known.get(normalize_label(values[i]), values[i])
            for known, i in pairs
        ]
        for values in windows.static_values
    ]
    series = np.array([rows.get(name, -1) for name in windows.ids])
    return replace(windows, series=series, origins=origins, static_values=static_values)


def _split_range(items: range, size: int) -> list[range]:
    return [items[start : start + size] for start in range(0, len(items), size)]


def _find_ended_limits(dataset: Dataset, horizon: int, process_count: int) -> tuple[int, int]:
    """Return the origins below which a series is reported as ended, and gets no forecast."""
    frequency, end = dataset.manifest.frequency, dataset.manifest.end
    if frequency.unit == "integer" or dataset.manifest.config.missing == "zero":
        return end - horizon + 1, NO_END

    def count_current_series(panels: range) -> int:
        dataset.prefetch_panels(panels[::8])
        return sum(int((dataset.read_panel(i).ends > end - horizon).sum()) for i in panels)

    tasks = _split_range(range(dataset.panel_count), HEADERS_PER_TASK)
    with map_in_processes(count_current_series, tasks, process_count) as counts:
        if 2 * sum(counts) < dataset.manifest.series_count:
            return end - horizon + 1, NO_END  # The series have no common present.
    year_ago = frequency.compute_indices(frequency.compute_times(np.array([end])) - 365 * DAY)
    return end - horizon + 1, min(int(year_ago[0]), end - 2 * horizon)


def _record_ended_series(
    summary: PredictionSummary, windows: Windows, frequency: Frequency, limits: tuple[int, int]
) -> None:
    rows = np.flatnonzero(windows.origins < limits[0])
    summary.ended_series_count += len(rows)
    summary.omitted_series_count += int((windows.origins < limits[1]).sum())
    rows = rows[:MAX_EXAMPLE_COUNT]
    times = frequency.format_indices(windows.origins[rows] - 1)
    summary.ended_examples += zip([windows.ids[row] for row in rows], times, strict=True)


def _record_flags(summary: PredictionSummary, ids: list[str], flags: np.ndarray) -> None:
    """flags has an index of FLAG_VALUES for each of ids."""
    rows = np.flatnonzero(flags)
    summary.flagged_series_count += len(rows)
    summary.replaced_series_count += int((flags == FLAG_VALUES.index("replaced")).sum())
    rows = rows[:MAX_EXAMPLE_COUNT]
    summary.flagged_examples += [ids[row] for row in rows]


class Predictor:
    """Without replaces_flagged, every series keeps the model's forecast.

    Without requires_covariates, a covariate that the horizon lacks has no effect.
    """

    def __init__(
        self,
        model: ForecastModel,
        dataset: Dataset,
        includes_ended: bool = False,
        replaces_flagged: bool = True,
        requires_covariates: bool = True,
    ) -> None:
        description = model.description
        self._model, self._dataset, self._requires_covariates = model, dataset, requires_covariates
        self._levels = description.architecture.quantiles
        self._features = features = description.architecture.features
        self._replaces_flagged = replaces_flagged and description.series_check == "replace"
        # A PyTorch model has its weights in its module, and thread pools that a fork would break.
        self._process_count = get_thread_count() if model.weights.size else 1
        ids = description.series_ids
        self._rows = dict(zip(ids, range(len(ids)), strict=True))
        self._reader = WindowReader(dataset, features.context_length, features.horizon)
        self._estimator = PartialPeriodEstimator(dataset)
        limits = _find_ended_limits(dataset, features.horizon, self._process_count)
        self._limits = limits[0], NO_END if includes_ended else limits[1]
        self._checker = SeriesChecker(
            features, self._reader, self._forecast_medians, self._translate_windows
        )

    def _translate_windows(self, windows: Windows) -> Windows:
        def translate_indices(windows: Windows) -> Windows:
            return _translate_windows(windows, self._dataset, self._features, self._rows)

        return add_earlier_evidence(self._features, self._dataset, windows, translate_indices)

    def _read_level_windows(self, windows: Windows) -> Windows:
        features, dataset = self._features, self._dataset
        length = LEVEL_CONTEXT_COUNT * features.context_length
        reader = WindowReader(dataset, length, features.horizon)
        earlier = reader.read_windows(windows.series, windows.origins)
        return _translate_windows(earlier, dataset, features, self._rows)

    def _forecast_quantiles(self, windows: Windows) -> FloatArray:
        model, description = self._model, self._model.description
        is_signed, naive_weight = description.has_negative_target, description.seasonal_naive_weight
        return forecast_windows(model.network, model.weights, windows, is_signed, naive_weight or 0)

    def _forecast_medians(self, windows: Windows) -> FloatArray:
        return self._forecast_quantiles(windows)[:, :, self._levels.index(0.5)]

    def score_holdout(self) -> dict[str, float]:
        """Return the WAPE of the medians in the windows of the quality gate, and their size."""
        error_sum, volume, target_count = 0.0, 0.0, 0
        for _, windows in self._reader.iterate_validation_windows(JOB_REVISION):
            is_present = ~np.isnan(windows.targets)
            errors = self._forecast_medians(self._translate_windows(windows)) - windows.targets
            error_sum += float(np.abs(errors[is_present]).sum(dtype=np.float64))
            volume += float(np.abs(windows.targets[is_present]).sum(dtype=np.float64))
            target_count += int(is_present.sum())
        return {"wape": error_sum / (volume or target_count or 1), "target_count": target_count}

    def _forecast_batch(self, windows: Windows) -> Forecasts:
        dataset, features, summary = self._dataset, self._features, PredictionSummary()
        summary.partial_series_count = self._estimator.fill_histories(windows)
        dates = plan_forecast_dates(dataset, windows.series, windows.origins, features.horizon)
        _record_ended_series(summary, windows, dataset.manifest.frequency, self._limits)
        is_current = windows.origins >= self._limits[1]
        summary.closed_row_count = int((~dates.is_open[is_current]).sum())
        dates.is_open[~is_current] = False
        if self._requires_covariates:
            _check_future_covariates(features, dataset, windows, dates)
        windows = self._reader.fill_forecast_windows(windows)
        translated = self._translate_windows(windows)
        quantiles = self._forecast_quantiles(translated)
        if len(invalid := np.argwhere(~np.isfinite(quantiles))):
            raise GradcodeError(f"the forecast of {windows.ids[invalid[0, 0]]!r} is not finite")
        medians = quantiles[:, :, self._levels.index(0.5)]
        medians = np.where(dates.is_open, medians, np.float32(np.nan))
        check = self._checker.check_forecasts(windows, translated, medians)
        is_replaced = check.is_baseline_better & self._replaces_flagged
        replace_forecasts(features, translated, quantiles, self._levels, is_replaced)
        flags = np.select([is_replaced, check.is_too_low, check.is_too_high], [3, 2, 1])
        _record_flags(summary, windows.ids, flags)
        summary.series_count = int(is_current.sum())
        if self._model.description.architecture.has_series_ids:
            summary.unknown_series_count = int((translated.series[is_current] < 0).sum())
        is_steady = features.pooled_baseline and features.pooled_baseline.has_steady_levels
        earlier = self._read_level_windows(windows) if is_steady else None
        means = estimate_means(features, translated, quantiles, self._levels, earlier)
        return Forecasts(windows, dates, quantiles, means, flags, summary)

    @contextmanager
    def map_forecasts(
        self, function: Callable[[Forecasts], Result], part: Part | None = None
    ) -> Iterator[Iterator[Result]]:
        """Yield the results of function for the series of part, in the order of their ids.

        function may run in other processes. Its batches do not depend on the number of processes.
        """

        def run_task(panels: range) -> list[Result]:
            batches = merge_windows(self._reader.read_unfilled_forecast_windows(panels))
            return [function(self._forecast_batch(windows)) for windows in batches]

        tasks = _split_range(range(self._dataset.panel_count), PANELS_PER_TASK)
        if part is not None:
            start, stop = (len(tasks) * k // part.count for k in (part.index, part.index + 1))
            tasks = tasks[start:stop]
        with map_in_processes(run_task, tasks, self._process_count) as results:
            yield (result for task_results in results for result in task_results)
