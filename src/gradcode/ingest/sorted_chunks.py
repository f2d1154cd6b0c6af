"""Chunks that are sorted by id, from which the rows of any group of series can be cut."""

from bisect import bisect_left
from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct
from numpy.typing import NDArray

from gradcode.calendars.frequency import Frequency, IntegerArray
from gradcode.calendars.timestamps import compute_shifts, compute_time_indices, get_clock_times
from gradcode.errors import InputError, UnsupportedTableError
from gradcode.ingest.group_writer import NewRows, Records
from gradcode.schema.config import DataConfig
from gradcode.tables.chunks import Chunk, Codes, describe_static_conflict


class SortedChunk(Struct, frozen=True):
    ids: pa.Array
    row_bounds: NDArray[np.uint32]  # The rows of ids[i] are row_bounds[i]..row_bounds[i + 1].
    timestamps: IntegerArray
    time_codes: Codes
    values: list[NDArray[np.floating]]
    static_values: list[pa.Array]

    def find_id(self, series_id: str) -> int:
        return bisect_left(self.ids, series_id, key=lambda scalar: scalar.as_py())


def compute_memory_size(chunk: Chunk) -> int:
    """Return about the bytes of the sorted chunk."""
    arrays = [chunk.ids, chunk.timestamps, chunk.time_codes, *chunk.values]
    return sum(array.nbytes for array in arrays) + len(chunk.ids) * (
        4 + 16 * len(chunk.static_values)
    )


def sort_chunk(chunk: Chunk) -> SortedChunk:
    id_order = pc.sort_indices(chunk.ids).to_numpy()
    ranks = np.empty(len(id_order), chunk.series_codes.dtype)
    ranks[id_order] = np.arange(len(ranks))
    keys, time_codes, values = ranks.take(chunk.series_codes), chunk.time_codes, chunk.values
    if (keys[1:] < keys[:-1]).any():
        # Sorting pairs of a key and a row is faster than a stable argsort.
        pairs = np.sort(keys.astype(np.int64) << 32 | np.arange(len(keys)))
        keys, order = (pairs >> 32).astype(keys.dtype), pairs & 0xFFFFFFFF
        time_codes, values = time_codes.take(order), [column.take(order) for column in values]
    bounds = np.append(keys.searchsorted(np.arange(len(ranks), dtype=keys.dtype)), len(keys))
    static_values = [pa.array(column[id_order], pa.string()) for column in chunk.static_values]
    ids, bounds = chunk.ids.take(id_order), bounds.astype(np.uint32)
    return SortedChunk(ids, bounds, chunk.timestamps, time_codes, values, static_values)


def _merge_static_values(
    ids: list[str], positions: IntegerArray, parts: list[pa.Array], name: str
) -> list[str]:
    encoded = pc.dictionary_encode(pa.concat_arrays([pa.array([""]), *parts]))
    texts, codes = encoded.dictionary.to_pylist(), encoded.indices.to_numpy()[1:]
    known_codes = np.zeros(len(ids), codes.dtype)
    np.maximum.at(known_codes, positions, codes)
    if (is_conflict := (codes != 0) & (codes != known_codes[positions])).any():
        code, position = codes[is_conflict.argmax()], positions[is_conflict.argmax()]
        reason = describe_static_conflict(name, texts[code], texts[known_codes[position]])
        raise InputError(f"series {ids[position]!r}: {reason}")
    return [texts[code] for code in known_codes.tolist()]


def _resolve_planned_values(
    new: NewRows, timestamps: IntegerArray, config: DataConfig, frequency: Frequency
) -> None:
    """Keep rows without a target out of the means of data.duplicates = "sum", in place.

    A row with a target and the same series and timestamp replaces their values. Otherwise they must
    agree, because the rows of one table have no order.
    """
    records, is_planned = new.records, np.isnan(new.records.values[0])
    planned_timestamps = np.unique(timestamps[is_planned])
    rows = np.flatnonzero(np.isin(timestamps, planned_timestamps))
    keys = records.rows[rows].astype(np.int64) << 32 | planned_timestamps.searchsorted(
        timestamps[rows]
    )
    distinct_keys, cells = np.unique(keys, return_inverse=True)
    if len(distinct_keys) == len(keys):
        return
    for name, values in zip(config.future_columns, records.values[1:], strict=False):
        has_actual = np.bincount(cells, ~is_planned[rows] & ~np.isnan(values[rows])) > 0
        values[rows[is_planned[rows] & has_actual[cells]]] = np.nan
        planned_values = np.where(is_planned[rows], values[rows], np.nan)
        maxima = np.full(len(distinct_keys), np.nan, planned_values.dtype)
        np.fmax.at(maxima, cells, planned_values)
        if (is_conflict := planned_values < maxima[cells]).any():
            row, other_value = rows[is_conflict.argmax()], maxima[cells[is_conflict.argmax()]]
            [time] = frequency.format_times(get_clock_times(timestamps[[row]]))
            raise UnsupportedTableError(
                f"series {new.ids[records.rows[row]]!r} has rows without a target for {time} in "
                f"which {name!r} is both {values[row]:g} and {other_value:g}; move such rows "
                "to tables of data.covariate_paths, oldest first"
            )


def collect_rows(
    chunks: Sequence[SortedChunk],
    first_id: str,
    stop_id: str | None,
    config: DataConfig,
    frequency: Frequency,
    stores_plans: bool,
) -> NewRows:
    """Return the rows whose ids are at least first_id and less than stop_id.

    stores_plans is as in WritePlan.
    """
    spans = [
        (
            chunk,
            chunk.find_id(first_id),
            len(chunk.ids) if stop_id is None else chunk.find_id(stop_id),
        )
        for chunk in chunks
    ]
    if not (spans := [span for span in spans if span[1] < span[2]]):
        codes, empty = np.zeros(0, np.int64), np.zeros(0, np.float32)
        values = [empty] * (1 + len(config.future_columns))
        records = Records(codes, codes, values, empty if frequency.has_shifts else None)
        return NewRows([], [[] for _ in config.static_columns], records)
    all_ids = pa.concat_arrays([chunk.ids[low:high] for chunk, low, high in spans])
    id_array = pc.unique(all_ids).sort()
    ids, positions = id_array.to_pylist(), pc.index_in(all_ids, id_array).to_numpy()
    row_counts, indices, shifts, columns = [], [], [], []
    for chunk, low, high in spans:
        bounds = chunk.row_bounds[low : high + 1]
        rows, timestamps = slice(bounds[0], bounds[-1]), chunk.timestamps
        codes = chunk.time_codes[rows]
        if len(codes) < len(timestamps):
            timestamps, codes = timestamps.take(codes), np.arange(len(codes))
        row_counts.append(bounds[1:] - bounds[:-1])
        indices.append(compute_time_indices(timestamps, frequency).take(codes))
        if frequency.has_shifts:
            shifts.append(compute_shifts(timestamps, frequency).astype(np.float32).take(codes))
        columns.append([values[rows] for values in chunk.values])
    records = Records(
        positions.repeat(np.concatenate(row_counts)),
        np.concatenate(indices),
        [np.concatenate(arrays) for arrays in zip(*columns, strict=True)],
        np.concatenate(shifts) if shifts else None,
    )
    static_values = [
        _merge_static_values(
            ids, positions, [c.static_values[index][a:b] for c, a, b in spans], name
        )
        for index, name in enumerate(config.static_columns)
    ]
    new = NewRows(ids, static_values, records)
    has_means = config.duplicates == "sum" and config.future_columns
    if has_means and (is_planned := np.isnan(records.values[0])).any():
        if not stores_plans:
            for column in records.values[1:]:
                column[is_planned] = np.nan
            return new
        parts = [c.timestamps[c.time_codes[c.row_bounds[a] : c.row_bounds[b]]] for c, a, b in spans]
        _resolve_planned_values(new, np.concatenate(parts), config, frequency)
    return new
