"""Compares forecasts with the actual targets, and sums their errors by several keys."""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np
import pyarrow as pa
from msgspec import Struct
from numpy.typing import ArrayLike

from gradcode.calendars.frequency import IntegerArray
from gradcode.dataset.reader import PANEL_SIZE, Dataset
from gradcode.schema.task import FloatArray

# The sums from which the metrics follow. "error" is absolute, and "excess" is signed.
TERMS = ("count", "volume", "error", "excess", "covered", "naive_error", "naive_excess")
# Of the summed means and of seasonal naive, against the summed targets of a time step.
TOTAL_TERMS = ("volume", "error", "naive_error")


def read_actuals(dataset: Dataset, series: IntegerArray, indices: IntegerArray) -> FloatArray:
    """Return the targets at indices, which is [sample, horizon]."""
    actuals = np.empty(indices.shape, np.float32)
    for panel_index in np.unique(series // PANEL_SIZE).tolist():
        samples = np.flatnonzero(series // PANEL_SIZE == panel_index)
        start, stop = int(indices[samples].min()), int(indices[samples].max()) + 1
        values = dataset.read_values(dataset.read_panel(panel_index), slice(None), start, stop)
        actuals[samples] = values[0, series[samples, None] % PANEL_SIZE, indices[samples] - start]
    return actuals


class BatchScores(Struct, frozen=True):
    series: IntegerArray  # [sample]: the index in the whole dataset.
    series_sums: np.ndarray  # [sample, term]
    horizon_sums: np.ndarray  # [horizon, term]
    labels: list[str]  # [sample]: the group, or "" without groups.
    # By label and time index: the sums of the targets, of the means and of seasonal naive.
    totals: dict[tuple[str, int], np.ndarray]


def score_batch(
    series: IntegerArray,
    labels: list[str],
    indices: IntegerArray,
    actuals: FloatArray,
    forecasts: dict[str, FloatArray],
) -> BatchScores:
    """forecasts has "median", "mean", "lower", "upper" and "naive". NaN actuals do not count."""
    median, mean, naive = (forecasts[name] for name in ("median", "mean", "naive"))
    is_scored = ~np.isnan(actuals)
    is_covered = (forecasts["lower"] <= actuals) & (actuals <= forecasts["upper"])
    columns = [is_scored, abs(actuals), abs(median - actuals), mean - actuals, is_covered]
    columns += [abs(naive - actuals), naive - actuals]
    terms = np.where(is_scored[:, :, None], np.stack(columns, axis=2, dtype=np.float64), 0)
    names, codes = np.unique(labels, return_inverse=True)
    times, time_codes = np.unique(indices[is_scored], return_inverse=True)
    cell_codes = codes[np.nonzero(is_scored)[0]] * len(times) + time_codes
    cells, positions = np.unique(cell_codes, return_inverse=True)
    sums = np.transpose([np.bincount(positions, v[is_scored]) for v in (actuals, mean, naive)])
    keys = zip(
        names[cells // max(len(times), 1)].tolist(),
        times[cells % max(len(times), 1)].tolist(),
        strict=True,
    )
    totals = dict(zip(keys, sums, strict=True))
    return BatchScores(series, terms.sum(axis=1), terms.sum(axis=0), labels, totals)


def _sum_total_terms(totals: np.ndarray) -> np.ndarray:
    """totals is [time, 3], as in BatchScores."""
    actual, mean, naive = totals.reshape(-1, 3).T
    return np.asarray(np.abs([actual, mean - actual, naive - actual]).sum(axis=1))


def _create_rows(level: str, keys: Sequence[str], sums: np.ndarray, totals: ArrayLike) -> pa.Table:
    """sums is [key, term], and totals is [key, total term] or 0. A ratio to zero is null."""
    count, volume, error, excess, covered, naive_error, naive_excess = sums.reshape(
        -1, len(TERMS)
    ).T
    shape = len(keys), len(TOTAL_TERMS)
    total_volume, total_error, naive_total_error = np.broadcast_to(totals, shape).T

    def divide(numerators: np.ndarray, denominators: np.ndarray) -> pa.Array:
        return pa.array(
            numerators / np.where(denominators, denominators, 1), mask=denominators == 0
        )

    columns = {
        "level": pa.repeat(level, len(keys)),
        "key": pa.array(keys, pa.string()),
        "target_count": count.astype(np.int64),
        "volume": volume,
        "wape": divide(error, volume),
        "bias": divide(excess, volume),
        "coverage": divide(covered, count),
        "total_wape": divide(total_error, total_volume),
        "seasonal_naive_wape": divide(naive_error, volume),
        "seasonal_naive_bias": divide(naive_excess, volume),
        "seasonal_naive_total_wape": divide(naive_total_error, total_volume),
    }
    return pa.table(columns).filter(count > 0)


class Scoreboard:
    """Its memory grows with the series and the groups, but not with the forecast rows."""

    def __init__(self, series_ids: list[str], horizon: int, has_groups: bool) -> None:
        self._series_ids, self._has_groups = series_ids, has_groups
        self._series_sums = np.zeros((len(series_ids), len(TERMS)))
        self._labels = np.full(len(series_ids), "", object)
        self._horizon_sums = np.zeros((horizon, len(TERMS)))
        self._cutoff_sums = defaultdict[str, np.ndarray](lambda: np.zeros(len(TERMS)))
        self._totals = defaultdict[tuple[str, str, int], np.ndarray](lambda: np.zeros(3))

    def add_scores(self, cutoff: str, scores: BatchScores) -> None:
        self._series_sums[scores.series] += scores.series_sums
        self._labels[scores.series] = scores.labels
        self._horizon_sums += scores.horizon_sums
        self._cutoff_sums[cutoff] += scores.horizon_sums.sum(axis=0)
        for (label, index), sums in scores.totals.items():
            self._totals[cutoff, label, index] += sums

    def list_totals(self, label: str | None = None) -> dict[str, dict[int, np.ndarray]]:
        """Return the totals of one group, or of all series, by cutoff and time index."""
        totals: dict[str, dict[int, np.ndarray]] = {cutoff: {} for cutoff in self._cutoff_sums}
        for (cutoff, own_label, index), sums in self._totals.items():
            if label in (None, own_label):
                totals[cutoff][index] = totals[cutoff].get(index, 0) + sums
        return totals

    def _create_group_rows(self) -> pa.Table:
        labels, codes = np.unique(self._labels, return_inverse=True)
        sums = np.transpose([np.bincount(codes, column) for column in self._series_sums.T])
        cells = defaultdict(list)
        for (_, label, _), totals in self._totals.items():
            cells[label].append(totals)
        group_totals = [_sum_total_terms(np.array(cells[label])) for label in labels]
        return _create_rows("group", labels.tolist(), sums, group_totals)

    def create_table(self) -> pa.Table:
        cutoffs, cutoff_sums = list(self._cutoff_sums), np.array(list(self._cutoff_sums.values()))
        totals = [_sum_total_terms(np.array(list(t.values()))) for t in self.list_totals().values()]
        steps = [str(step + 1) for step in range(len(self._horizon_sums))]
        tables = [
            _create_rows("all", [""], cutoff_sums.sum(axis=0), np.sum(totals, axis=0)),
            _create_rows("cutoff", cutoffs, cutoff_sums, totals),
            _create_rows("horizon", steps, self._horizon_sums, 0),
            *([self._create_group_rows()] if self._has_groups else []),
            _create_rows("series", self._series_ids, self._series_sums, 0),
        ]
        return pa.concat_tables(tables)
