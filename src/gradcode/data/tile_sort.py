"""Sorts the rows of a tile into its groups of series, on all cores."""

from bisect import bisect_left
from concurrent.futures import Executor

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct

from gradcode.data.chunks import Chunk, describe_static_conflict
from gradcode.data.frequency import Frequency, IntegerArray
from gradcode.data.group_writer import NewRows, Records
from gradcode.data.tiles import compute_time_indices
from gradcode.data.timestamps import compute_shifts
from gradcode.errors import InputError
from gradcode.schema.config import DataConfig

UNIQUE_FAN_IN = 8


def _sort_distinct_ids(arrays: list[pa.Array], executor: Executor) -> pa.Array:
    def merge_arrays(parts: list[pa.Array]) -> pa.Array:
        return pc.unique(pa.chunked_array([part.cast(pa.large_string()) for part in parts]))

    while True:
        batches = [arrays[i : i + UNIQUE_FAN_IN] for i in range(0, len(arrays), UNIQUE_FAN_IN)]
        if len(arrays := list(executor.map(merge_arrays, batches))) == 1:
            return arrays[0].sort()


def _choose_index_type(chunks: list[Chunk], frequency: Frequency) -> np.dtype:
    timestamps = np.concatenate([chunk.timestamps for chunk in chunks] or [np.zeros(1, np.int64)])
    indices = compute_time_indices(timestamps, frequency)
    is_narrow = indices.min() >= 0 and indices.max() < 2**32
    return np.min_scalar_type(indices.max()) if is_narrow else np.dtype(np.int64)


class _SortedChunk(Struct, frozen=True):
    series: IntegerArray  # The index in the tile of each of the chunk's ids.
    static_values: list[np.ndarray]
    first_group: int
    bounds: list[int]  # Of the records of each group from first_group on.
    records: pa.RecordBatch  # The fields of Records.


class SortedTile:
    """The rows of a tile by group. It consumes chunks, so that their memory is freed."""

    def __init__(
        self,
        chunks: list[Chunk],
        group_keys: list[str],
        config: DataConfig,
        frequency: Frequency,
        executor: Executor,
    ) -> None:
        self._config, self._frequency = config, frequency
        id_arrays = [chunk.ids for chunk in chunks] or [pa.array([], pa.string())]
        self._id_array = _sort_distinct_ids(id_arrays, executor)
        self._ids: list[str] = self._id_array.to_pylist()
        starts = [bisect_left(self._ids, key) for key in group_keys]
        self._group_starts = np.array([*starts, len(self._ids)])
        self._row_type = np.min_scalar_type(np.diff(self._group_starts).max())
        self._index_type = _choose_index_type(chunks, frequency)
        futures = [executor.submit(self._sort_chunk, chunks.pop()) for _ in range(len(chunks))]
        # Sums are added in the order of the files.
        self._chunks = [future.result() for future in reversed(futures)]
        self._chunks_by_group: list[list[_SortedChunk]] = [[] for _ in group_keys]
        for chunk in self._chunks:
            for offset in np.flatnonzero(np.diff(chunk.bounds)).tolist():
                self._chunks_by_group[chunk.first_group + offset].append(chunk)
        self._static_values = list(
            executor.map(self._merge_static, range(len(config.static_columns)))
        )

    def _sort_chunk(self, chunk: Chunk) -> _SortedChunk:
        low, high = (
            bisect_left(self._ids, name) for name in pc.min_max(chunk.ids).as_py().values()
        )
        ids = chunk.ids.cast(pa.large_string())
        series = pc.index_in(ids, self._id_array[low : high + 1]).to_numpy().astype(np.int64) + low
        groups = self._group_starts.searchsorted(series, side="right") - 1
        rows = series - self._group_starts[groups]
        first_group, group_count = int(groups.min()), int(np.ptp(groups)) + 1
        # The narrowest type gets NumPy's radix sort, which covers up to 16 bits.
        keys = (
            (groups - first_group).astype(np.min_scalar_type(group_count)).take(chunk.series_codes)
        )
        series_codes, time_codes, values = chunk.series_codes, chunk.time_codes, chunk.values
        if (keys[1:] < keys[:-1]).any():
            order = np.argsort(keys, kind="stable")
            keys, series_codes, time_codes = (
                a.take(order) for a in (keys, series_codes, time_codes)
            )
            values = [column.take(order) for column in values]
        indices = compute_time_indices(chunk.timestamps, self._frequency)
        columns = [
            rows.astype(self._row_type).take(series_codes),
            indices.astype(self._index_type).take(time_codes),
            *values,
        ]
        if self._frequency.has_shifts:
            shifts = compute_shifts(chunk.timestamps, self._frequency).astype(np.float32)
            columns.append(shifts.take(time_codes))
        records = pa.record_batch(columns, names=[str(index) for index in range(len(columns))])
        bounds = keys.searchsorted(np.arange(group_count + 1, dtype=keys.dtype)).tolist()
        return _SortedChunk(series, chunk.static_values, first_group, bounds, records)

    def _merge_static(self, column: int) -> np.ndarray:
        result = np.full(len(self._ids), "", object)
        for chunk in self._chunks:
            has_value = chunk.static_values[column] != ""
            series, values = chunk.series[has_value], chunk.static_values[column][has_value]
            result[series] = np.where(result[series] == "", values, result[series])
            if len(conflicts := np.flatnonzero(result[series] != values)):
                index, name = series[conflicts[0]], self._config.static_columns[column]
                reason = describe_static_conflict(name, result[index], values[conflicts[0]])
                raise InputError(f"series {self._ids[index]!r}: {reason}")
        return result

    def collect_rows(self, group: int) -> NewRows:
        """Return the rows of the group at this index of group_keys."""
        parts = []
        for chunk in self._chunks_by_group[group]:
            start, stop = chunk.bounds[(offset := group - chunk.first_group) : offset + 2]
            parts.append(chunk.records.slice(start, stop - start))
        if parts:  # One call, where NumPy would release the GIL for each part.
            [batch] = pa.Table.from_batches(parts).combine_chunks().to_batches()
            rows, indices, *values = (column.to_numpy() for column in batch.columns)
        else:
            value_count = 1 + len(self._config.future_columns) + bool(self._frequency.has_shifts)
            rows = indices = np.zeros(0, np.int64)
            values = [np.zeros(0, np.float32)] * value_count
        shifts = values.pop() if self._frequency.has_shifts else None
        records = Records(rows, indices, values, shifts)
        series = slice(*self._group_starts[group : group + 2].tolist())
        static_values = [values[series].tolist() for values in self._static_values]
        return NewRows(self._ids[series], static_values, records)
