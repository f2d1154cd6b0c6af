"""Reads a dataset with the covariate tables and the defaults of a job or a forecast.

Both are inputs of that job or forecast, not parts of the dataset
(journal/design/covariate-tables.md).
"""

from bisect import bisect_right
from collections.abc import Iterator
from typing import Literal, NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gradcode.calendars.frequency import IntegerArray
from gradcode.dataset.blocks import Rows
from gradcode.dataset.covariates import normalize_label
from gradcode.dataset.groups import NO_END
from gradcode.dataset.manifest import Covariate, Panel
from gradcode.dataset.panel_stores import BLOCK_CACHE_SIZE
from gradcode.dataset.reader import BLOCK_LENGTH, Dataset
from gradcode.schema.task import BlobReader, FloatArray
from gradcode.stores.blobs import read_chunks
from gradcode.stores.cache import BoundedCache

TIME_BITS = 32  # Of a cell code; the bits above them are the key.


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
    """Return codes that sort by key and then by time index. end is that of the dataset."""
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
        first_keys, end = [part.first_key for part in source.parts], self.manifest.end
        first, last = (bisect_right(first_keys, key) for key in keys[[0, -1]].tolist())
        start_codes = encode_cells(keys, start, end)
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
