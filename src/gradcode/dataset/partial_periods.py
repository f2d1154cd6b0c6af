"""Estimates a whole period for each series that has none before a dataset's incomplete last one."""

from functools import cached_property

import numpy as np

from gradcode.dataset.reader import PANEL_SIZE, Dataset, Panel
from gradcode.dataset.windows import Windows

MAX_LAUNCH_RATIO = 2  # Of a series' incomplete second period over a first one that counts as whole.
MAX_LAUNCH_SCALE = 2  # Of that second period, which may consist of a single shipment.


class PartialPeriodEstimator:
    def __init__(self, dataset: Dataset) -> None:
        self._dataset, manifest = dataset, dataset.manifest
        self._index = next((i for i in manifest.incomplete_indices if i >= manifest.end), None)

    def _read_targets(self, panel: Panel, index: int) -> np.ndarray:
        return self._dataset.read_planes(panel, slice(None), index, index + 1)[0, :, 0]

    @cached_property
    def _scale(self) -> float:
        """The last complete period over the incomplete one, in the series that began earlier."""

        def sum_periods(panel: Panel) -> list[float]:
            assert self._index is not None
            is_earlier = np.array(panel.header.starts) < self._index
            indices = self._dataset.manifest.end - 1, self._index
            return [np.nansum(np.abs(self._read_targets(panel, i)[is_earlier])) for i in indices]

        whole_sum, partial_sum = np.sum(list(self._dataset.map_panels(sum_periods)), axis=0)
        return max(float(whole_sum / partial_sum), 1.0) if partial_sum else 1.0

    def fill_histories(self, windows: Windows) -> int:
        """Put the estimates into the forecast windows in place, and return how many there are."""
        if self._index is None:
            return 0
        count = 0
        for sample, series in enumerate(windows.series.tolist()):
            panel, row = self._dataset.read_panel(series // PANEL_SIZE), series % PANEL_SIZE
            if panel.header.starts[row] == self._index:
                target = self._read_targets(panel, self._index)[row]
                windows.history[sample, -1] = self._scale * target
                count += 1
            elif panel.header.starts[row] == self._index - 1:  # Its first period may be partial.
                target = self._read_targets(panel, self._index)[row]
                if target > MAX_LAUNCH_RATIO * windows.history[sample, -1] >= 0:
                    windows.history[sample, -1] = min(self._scale, MAX_LAUNCH_SCALE) * target
        return count
