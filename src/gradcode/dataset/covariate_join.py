"""Reads a dataset with the covariate tables and the defaults of a job or a forecast.

Both are inputs of that job or forecast, not parts of the dataset
(journal/design/covariate-tables.md).
"""

import math
from bisect import bisect_right
from collections.abc import Iterator
from typing import Literal, NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gradcode.calendars.frequency import IntegerArray
from gradcode.calendars.substeps import (
    convert_to_indices,
    convert_to_periods,
    match_existing_substeps,
    match_idle_substeps,
)
from gradcode.dataset.blocks import Rows
from gradcode.dataset.covariates import normalize_label
from gradcode.dataset.groups import NO_END
from gradcode.dataset.manifest import Covariate, Manifest, Panel
from gradcode.dataset.panel_stores import BLOCK_CACHE_SIZE
from gradcode.dataset.reader import BLOCK_LENGTH, Dataset
from gradcode.schema.task import BlobReader, FloatArray
from gradcode.stores.blobs import read_chunks
from gradcode.stores.cache import BoundedCache

TIME_BITS = 32  # Of a cell code; the bits above them are the key.
MAX_SUBSTEP_CELL_COUNT = 1 << 22  # Of the rows that are joined at once.


class ColumnPart(Struct, frozen=True, array_like=True):
    """All cells of consecutive keys: their sorted int64 codes, then their float32 values."""

    first_key: int
    digests: tuple[str, ...]


class TableColumn(Struct, frozen=True, omit_defaults=True):
    """One column of one covariate table.

    The key of a series is 0, its index, or the index in labels of its value in static_column.
    """

    key_type: Literal["none", "series", "static"]
    parts: tuple[ColumnPart, ...]
    static_column: int = 0
    labels: tuple[str, ...] = ()
    # Of each period, if the cells are substeps (calendars/substeps.py). 0: they are time indices.
    substep_count: int = 0
    # The hours of the week without business, such as a weekend. Only listed substeps count there.
    idle_hours: tuple[int, ...] = ()

    def compute_origin(self, manifest: Manifest) -> int:
        """Return the index of the first cell after the dataset's targets."""
        if not self.substep_count:
            return manifest.end
        [period] = convert_to_periods(manifest.frequency, np.array([manifest.end]))
        return int(period) * self.substep_count


class JoinedColumn(Struct, frozen=True, omit_defaults=True):
    name: str
    default: float | Literal["previous"] | None = None
    sources: tuple[TableColumn, ...] = ()  # Each replaces the stored values and earlier sources.
    # Of a column with two values: the one at which nearly all targets are zero, if there is one.
    closure_value: float | None = None


class CovariateJoin(Struct, frozen=True, omit_defaults=True):
    columns: tuple[JoinedColumn, ...]
    season_length: int
    open_index: int | None = None  # Of data.open_column in columns.
    past_indices: tuple[int, ...] = ()  # Of data.past_columns in columns.


def list_join_blobs(join: CovariateJoin | None) -> list[str]:
    sources = [source for column in join.columns for source in column.sources] if join else []
    parts = (part for source in sources for part in source.parts)
    return list(dict.fromkeys(digest for part in parts for digest in part.digests))


class _Cells(NamedTuple):
    rows: IntegerArray
    indices: IntegerArray  # Time indices.
    values: FloatArray


def encode_cells(keys: IntegerArray, indices: IntegerArray | int, end: int) -> IntegerArray:
    """Return codes that sort by key and then by index. end is from compute_origin."""
    offsets = np.clip(indices - end + (1 << TIME_BITS - 1), 0, (1 << TIME_BITS) - 1)
    return np.asarray((keys << TIME_BITS) + offsets)


def _fill_forward(values: FloatArray, first_values: FloatArray) -> FloatArray:
    values = np.hstack([first_values[:, None], values])
    columns = np.where(np.isnan(values), 0, np.arange(values.shape[1]))
    return np.take_along_axis(values, np.maximum.accumulate(columns, axis=1), axis=1)[:, 1:]


class JoinedDataset(Dataset):
    """A dataset whose channels after the target are join.columns. Thread-safe.

    A value does not depend on the range in which it is read.
    """

    def __init__(self, dataset: Dataset, join: CovariateJoin, read_part: BlobReader) -> None:
        vars(self).update(vars(dataset))  # Shares the store and the caches.
        self._stored, self.join, self._read_part = dataset, join, read_part
        encodings = {covariate.name: covariate for covariate in dataset.manifest.future_covariates}
        self._stored_channels = {name: channel for channel, name in enumerate(encodings, 1)}
        names = tuple(column.name for column in join.columns)
        self.channel_count = 1 + len(names)
        self.manifest = replace(
            dataset.manifest,
            config=replace(dataset.manifest.config, future_columns=names),
            future_covariates=tuple(encodings.get(name) or Covariate(name) for name in names),
        )
        self._parts = BoundedCache(self._load_part, BLOCK_CACHE_SIZE, lambda p: 12 * len(p[0]))
        self._label_keys = {
            id(source): {label: key for key, label in enumerate(source.labels)}
            for column in join.columns
            for source in column.sources
        }

    def _load_part(self, part: ColumnPart) -> tuple[IntegerArray, FloatArray]:
        data = read_chunks(self._read_part, list(part.digests))
        count = len(data) // 12
        return np.frombuffer(data, "<i8", count), np.frombuffer(data, "<f4", count, 8 * count)

    def _get_keys(self, source: TableColumn, panel: Panel, rows: IntegerArray) -> IntegerArray:
        """Return the key of each row, or -1 if source has none."""
        if source.key_type == "none":
            return np.zeros_like(rows)
        if source.key_type == "series":
            return panel.first_series + rows
        texts = [panel.header.static_values[row][source.static_column] for row in rows.tolist()]
        known = self._label_keys[id(source)]
        keys = {text: known.get(normalize_label(text), -1) for text in set(texts)}
        return np.array([keys[text] for text in texts], np.int64)

    def _iterate_cells(
        self, source: TableColumn, keys: IntegerArray, start: int, stop: int
    ) -> Iterator[_Cells]:
        """Yield the cells in start..stop of the sorted keys, and the last earlier one of each."""
        first_keys = [part.first_key for part in source.parts]
        first, last = (bisect_right(first_keys, key) for key in keys[[0, -1]].tolist())
        start_codes = encode_cells(keys, start, source.compute_origin(self.manifest))
        for part in source.parts[max(first - 1, 0) : last]:
            codes, values = self._parts.get_value(part)
            lows = np.maximum(
                codes.searchsorted(start_codes) - 1, codes.searchsorted(keys << TIME_BITS)
            )
            counts = codes.searchsorted(start_codes + (stop - start)) - lows
            rows = np.arange(len(keys)).repeat(counts)
            positions = np.arange(len(rows)) + (lows + counts - counts.cumsum())[rows]
            yield _Cells(rows, start + codes[positions] - start_codes[rows], values[positions])

    def _read_source(
        self, source: TableColumn, panel: Panel, rows: IntegerArray, start: int, stop: int
    ) -> tuple[FloatArray, IntegerArray]:
        """Return [row, 1 + time], which begins with the last earlier value, and its time index."""
        keys, positions = np.unique(self._get_keys(source, panel, rows), return_inverse=True)
        values = np.full((len(keys), 1 + stop - start), np.nan, np.float32)
        earlier_indices = np.full(len(keys), NO_END)
        for cells in self._iterate_cells(source, keys, start, stop):
            values[cells.rows, np.maximum(cells.indices - start + 1, 0)] = cells.values
            is_earlier = cells.indices < start
            earlier_indices[cells.rows[is_earlier]] = cells.indices[is_earlier]
        return values[positions], earlier_indices[positions]

    def _update_earlier_cells(self, cells: _Cells, panel: Panel, channel: int, stop: int) -> None:
        """Replace the values of cells in place by later stored ones that precede stop."""
        limits = np.maximum(panel.starts[cells.rows], cells.indices + 1)
        pending = np.arange(len(limits))
        while len(pending := pending[limits[pending] < stop]):
            rows, start = cells.rows[pending], stop - BLOCK_LENGTH
            span = slice(int(rows.min()), int(rows.max()) + 1)
            values = self._stored.read_values(panel, span, start, stop)[channel, rows - span.start]
            is_known = ~np.isnan(values) & (np.arange(start, stop) >= limits[pending, None])
            is_found = is_known.any(axis=1)
            columns = -1 - is_known[is_found, ::-1].argmax(axis=1)
            cells.values[pending[is_found]] = values[is_found, columns]
            pending, stop = pending[~is_found], start

    def _join_column(
        self, column: JoinedColumn, values: FloatArray, panel: Panel, rows: IntegerArray, start: int
    ) -> None:
        """Apply the sources and the default of column to its stored values, in place."""
        stop = start + values.shape[1]
        if column.default == "previous":  # _update_earlier_cells ends at a series' first target.
            values[np.arange(start, stop) < panel.starts[rows, None]] = np.nan
        if any(source.substep_count for source in column.sources):
            self._join_substeps(column, values, panel, rows, start)
            return
        earlier_indices = np.full(len(rows), NO_END)
        earlier_values = np.full(len(rows), np.nan, np.float32)
        for source in column.sources:
            new_values, indices = self._read_source(source, panel, rows, start, stop)
            np.copyto(values, new_values[:, 1:], where=~np.isnan(new_values[:, 1:]))
            np.copyto(earlier_values, new_values[:, 0], where=indices >= earlier_indices)
            np.maximum(earlier_indices, indices, out=earlier_indices)
        if column.default is None or not (is_absent := np.isnan(values)).any():
            return
        if column.default != "previous":
            np.putmask(values, is_absent, column.default)
            return
        if channel := self._stored_channels.get(column.name):
            earlier_indices[~is_absent[:, 0]] = start  # These rows need no earlier value.
            cells = _Cells(rows, earlier_indices, earlier_values)
            self._update_earlier_cells(cells, panel, channel, start)
        values[:] = _fill_forward(values, earlier_values)

    def _overlay_substeps(
        self,
        column: JoinedColumn,
        substeps: FloatArray,
        panel: Panel,
        rows: IntegerArray,
        start: int,
    ) -> _Cells:
        """Write the sources into [row, period, substep], whose first period has the index start.

        Return each row's last earlier value, and the last time index that ends by its end.
        """
        frequency, (_, period_count, count) = self.manifest.frequency, substeps.shape
        [first] = convert_to_periods(frequency, np.array([start])).tolist()
        [stop] = convert_to_indices(frequency, np.array([first + period_count])).tolist()
        earlier_stops = np.full(len(rows), NO_END)  # In substeps.
        earlier_values = np.full(len(rows), np.nan, np.float32)
        for source in column.sources:
            own_count, columns = source.substep_count or 1, np.arange(period_count)
            bounds = first * own_count, (first + period_count) * own_count
            if not source.substep_count:
                bounds = start, stop
                columns = convert_to_periods(frequency, np.arange(start, stop)) - first
            values, indices = self._read_source(source, panel, rows, *bounds)
            new = values[:, 1:].reshape(len(rows), -1, own_count).repeat(count // own_count, axis=2)
            substeps[:, columns] = np.where(np.isnan(new), substeps[:, columns], new)
            is_found = indices != NO_END
            found = indices[is_found]
            found = found if source.substep_count else convert_to_periods(frequency, found)
            indices[is_found] = (found + 1) * (count // own_count)
            np.copyto(earlier_values, values[:, 0], where=indices >= earlier_stops)
            np.maximum(earlier_stops, indices, out=earlier_stops)
        is_found = earlier_stops != NO_END
        earlier_stops[is_found] = (
            convert_to_indices(frequency, earlier_stops[is_found] // count) - 1
        )
        return _Cells(rows, earlier_stops, earlier_values)

    def _join_substeps(
        self, column: JoinedColumn, values: FloatArray, panel: Panel, rows: IntegerArray, start: int
    ) -> None:
        """Like _join_column, but at the finest resolution of the sources, and then average."""
        if not values.size:
            return
        frequency = self.manifest.frequency
        count = math.lcm(*(source.substep_count or 1 for source in column.sources))
        periods = convert_to_periods(frequency, start + np.arange(values.shape[1]))
        columns, exists = periods - periods[0], match_existing_substeps(frequency, periods, count)
        idle_hours = {hour for source in column.sources for hour in source.idle_hours}
        is_idle = match_idle_substeps(frequency, periods, count, idle_hours)
        is_idle &= ~(is_idle | ~exists).all(axis=1, keepdims=True)
        period_count = int(columns[-1]) + 1
        row_count = max(MAX_SUBSTEP_CELL_COUNT // (period_count * count), 1)
        for part in (slice(row, row + row_count) for row in range(0, len(rows), row_count)):
            substeps = np.full((len(rows[part]), period_count, count), np.nan, np.float32)
            earlier = self._overlay_substeps(column, substeps, panel, rows[part], start)
            is_absent = np.isnan(listed := substeps[:, columns])
            substeps[:, columns] = np.where(is_absent, values[part, :, None], listed)
            if column.default == "previous":
                series = substeps.reshape(len(substeps), -1)
                if channel := self._stored_channels.get(column.name):
                    earlier.indices[~np.isnan(series[:, 0])] = start
                    self._update_earlier_cells(earlier, panel, channel, start)
                series[:] = _fill_forward(series, earlier.values)
            elif column.default is not None:
                np.putmask(substeps, np.isnan(substeps), column.default)
            substeps = substeps[:, columns]
            is_known = exists & ~np.isnan(substeps) & ~(is_idle & is_absent)
            # Unlike sum, cumsum has one order on every CPU.
            sums = np.where(is_known, substeps, 0).cumsum(axis=2, dtype=np.float64)[:, :, -1]
            counts = is_known.sum(axis=2)
            values[part] = sums / np.where(counts, counts, np.nan)

    def read_values(self, panel: Panel, rows: Rows, start: int, stop: int) -> FloatArray:
        stored = self._stored.read_values(panel, rows, start, stop)
        values = np.empty((self.channel_count, *stored.shape[1:]), np.float32)
        values[0], row_indices = stored[0], np.arange(len(panel.ends))[rows]
        for column, column_values in zip(self.join.columns, values[1:], strict=True):
            channel = self._stored_channels.get(column.name)
            column_values[:] = stored[channel] if channel else np.nan
            self._join_column(column, column_values, panel, row_indices, start)
        return values


def join_dataset(dataset: Dataset, join: CovariateJoin | None) -> Dataset:
    """Return the dataset of a job, whose reader also has the blobs of join."""
    return dataset if join is None else JoinedDataset(dataset, join, dataset.read_blob)
