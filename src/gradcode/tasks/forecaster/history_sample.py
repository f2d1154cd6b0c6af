"""Reads the recent training targets of a bounded sample of series, for the fits of a new job."""

import numpy as np
from msgspec.structs import replace

from gradcode.calendars.frequency import IntegerArray
from gradcode.dataset.holdout import compute_holdout
from gradcode.dataset.reader import PANEL_SIZE, Dataset, Panel
from gradcode.dataset.windows import WindowReader, Windows, concatenate_windows
from gradcode.tasks.forecaster.features import FeatureSpec

MAX_TARGET_COUNT, MAX_COVARIATE_VALUE_COUNT = 1 << 17, 1 << 20  # They bound the time of a fit.
MIN_CONTEXT_COUNT, MIN_SERIES_COUNT = 16, 16
# A dataset with more than MAX_RANKED_PANEL_COUNT panels is sampled by whole panels, because each
# panel can cost a read from an object store.
MAX_RANKED_PANEL_COUNT, SAMPLED_PANEL_COUNT = 2048, 16


class HistorySampler:
    """Its windows have an empty history, and a series' whole span as their targets."""

    def __init__(self, dataset: Dataset, features: FeatureSpec, revision: int) -> None:
        self._dataset, self._features, self._revision = dataset, features, revision
        column_count, manifest = max(len(features.future_covariates), 1), dataset.manifest
        target_count = min(MAX_TARGET_COUNT, MAX_COVARIATE_VALUE_COUNT // column_count)
        length = max(
            MIN_CONTEXT_COUNT * features.context_length, target_count // manifest.series_count
        )
        if manifest.config.missing != "zero":  # Otherwise each series ends with the dataset.
            length = min(length, manifest.max_series_length)
        self._length = min(length, manifest.end - manifest.start)
        self.series_count = max(target_count // self._length, MIN_SERIES_COUNT)
        self._reader = WindowReader(dataset, self._length, 1)

    def read_panel_rows(self, panel: Panel, rows: IntegerArray) -> Windows:
        """The targets of the holdout are absent."""
        length, horizon, ends = self._length, self._features.horizon, panel.ends[rows]
        windows = self._reader.read_panel_windows(panel, rows, ends)
        starts, lengths = compute_holdout(panel.starts[rows], ends, horizon, self._revision)
        offsets = (ends - length - starts)[:, None] + np.arange(length)
        is_held_out = (offsets >= 0) & (offsets < lengths[:, None])
        covariates = windows.covariates[:, :, :length]
        targets = np.where(is_held_out, np.float32(np.nan), windows.history)
        windows = replace(windows, origins=ends - length, covariates=covariates)
        return replace(windows, history=targets[:, :0], targets=targets)

    def _select_series(self) -> IntegerArray:
        """Return the busiest series, which have most of the information, and evenly spaced ones."""
        dataset, length = self._dataset, self._features.context_length
        if dataset.manifest.series_count <= self.series_count:
            return np.arange(dataset.manifest.series_count)
        is_ranked = dataset.panel_count <= MAX_RANKED_PANEL_COUNT
        stride = 1 if is_ranked else dataset.panel_count // SAMPLED_PANEL_COUNT
        series_parts, volume_parts = [], []
        for windows in WindowReader(dataset, length, 0).iterate_unfilled_forecast_windows(stride):
            series_parts.append(windows.series)
            volume_parts.append(np.fmax(abs(windows.history), 0).cumsum(axis=1)[:, -1].copy())
        ranking = np.concatenate(series_parts)[
            np.argsort(-np.concatenate(volume_parts), kind="stable")
        ]
        busiest, others = np.split(ranking, [self.series_count // 2])
        stride = max(-(-len(others) // len(busiest)), 1)
        return np.sort(np.concatenate([busiest, others[::stride]]))

    def read_sample(self) -> Windows:
        series = self._select_series()
        panel_indices, rows = np.divmod(series, PANEL_SIZE)
        return concatenate_windows(
            [
                self.read_panel_rows(self._dataset.read_panel(index), rows[panel_indices == index])
                for index in np.unique(panel_indices).tolist()
            ]
        )
