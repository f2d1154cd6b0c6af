"""Merges rows into one group of series, and rewrites only the blocks that change."""

from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa
from msgspec import UNSET, Struct, msgpack
from msgspec.structs import replace
from numpy.typing import NDArray

from gradcode.calendars.frequency import Frequency, IntegerArray
from gradcode.dataset.blocks import Block, Planes, encode_block, is_integral, pack_integers
from gradcode.dataset.covariates import compute_moments
from gradcode.dataset.groups import (
    BLOCK_SPANS,
    NO_END,
    NO_START,
    BlockEntry,
    Group,
    GroupEntry,
    GroupHeader,
    SeriesList,
    compute_block_bounds,
    read_group_block,
)
from gradcode.dataset.manifest import get_plane_layout
from gradcode.errors import DatasetError, InputError
from gradcode.ingest.overlap import (
    CLEARING_ADVICE,
    CONTINUATION_ADVICE,
    MIXED_PERIOD_ADVICE,
    STORED_PLAN_ADVICE,
    OverlapPlan,
    StoredPlan,
)
from gradcode.schema.config import DataConfig
from gradcode.schema.task import BlobReader
from gradcode.tables.chunks import describe_static_conflict, hash_ids

MAX_SLAB_CELL_COUNT = 1 << 22  # Of the dense array in which consecutive blocks are assembled.
TimeSpans = dict[str, tuple[int, int]]  # By series id, the times of a first and a last time step.


def merge_time_spans(parts: Iterable[TimeSpans]) -> TimeSpans:
    spans: TimeSpans = {}
    for series_id, span in (item for part in parts for item in part.items()):
        times = *span, *spans.get(series_id, ())
        spans[series_id] = min(times), max(times)
    return spans


class Records(Struct, frozen=True):
    rows: NDArray[Any]  # An index into the ids of the new rows.
    indices: NDArray[Any]  # The time index.
    values: list[NDArray[np.floating]]  # As in Chunk.
    shifts: NDArray[np.floating] | None

    def select_records(self, selection: Any) -> "Records":
        shifts = None if self.shifts is None else self.shifts[selection]
        values = [column[selection] for column in self.values]
        return Records(self.rows[selection], self.indices[selection], values, shifts)


class NewRows(Struct, frozen=True):
    ids: list[str]  # Sorted.
    static_values: list[list[str]]  # [column][series]
    records: Records


class WriteSettings(Struct, frozen=True):
    config: DataConfig
    frequency: Frequency
    overlap: OverlapPlan
    replaces_static_values: bool
    read_blob: BlobReader
    span_starts: dict[int, int]  # See compute_block_bounds.
    records_replacements: bool = False  # In GroupWriter.replaced_spans.


def _list_distinct(indices: NDArray[Any], allows_superset: bool) -> IntegerArray:
    if not len(indices) or int(indices.max()) - (low := int(indices.min())) > 4 * len(indices):
        return np.unique(indices).astype(np.int64)
    if allows_superset:
        return np.arange(low, int(indices.max()) + 1)
    return np.flatnonzero(np.bincount(indices - low)) + low


class GroupWriter:
    """The group of key. It continues the series old_rows of old, which may be a larger group."""

    def __init__(
        self,
        key: str,
        old: Group,
        old_rows: slice,
        new: NewRows,
        settings: WriteSettings,
        write_data: Callable[[bytes], bytes],
    ) -> None:
        self._old, self._old_rows, self._settings, self._write_data = (
            old,
            old_rows,
            settings,
            write_data,
        )
        self._layout = get_plane_layout(settings.config, settings.frequency)
        self._old_blocks: dict[int, Block] = {}
        self.replaced_spans: TimeSpans = {}  # Contain each stored value that another has replaced.
        old_ids = old.ids[old_rows]
        self._is_split = len(old_ids) < len(old.ids) or key != old.key
        ids = sorted({*old_ids, *new.ids}) if old_ids and old_ids != new.ids else new.ids
        self._old_positions, new_positions = (
            np.arange(len(subset)) if len(subset) in (0, len(ids)) else _locate_ids(ids, subset)
            for subset in (old_ids, new.ids)
        )
        self._records = records = new.records
        if len(new.ids) < len(ids):
            rows = new_positions.take(records.rows)
            self._records = replace(records, rows=rows)

        def inherit(values: IntegerArray, default: int) -> IntegerArray:
            result = np.full(len(ids), default)
            result[self._old_positions] = values[old_rows]
            return result

        self._group = Group(
            key,
            ids,
            self._merge_static_values(ids, new, new_positions),
            inherit(old.beginnings, NO_START),
            inherit(old.starts, NO_START),
            inherit(old.ends, NO_END),
            inherit(old.negative_counts, 0),
            [],
        )

    def _record_replacements(
        self, ids: list[str], first_indices: IntegerArray, last_indices: IntegerArray
    ) -> None:
        compute_times = self._settings.frequency.compute_times
        firsts, lasts = compute_times(first_indices).tolist(), compute_times(last_indices).tolist()
        spans = dict(zip(ids, zip(firsts, lasts, strict=True), strict=True))
        self.replaced_spans = merge_time_spans([self.replaced_spans, spans])

    def _merge_static_values(
        self, ids: list[str], new: NewRows, new_positions: IntegerArray
    ) -> list[list[str]]:
        columns = []
        for index, name in enumerate(self._settings.config.static_columns):
            old_values, values = np.full((2, len(ids)), "", object)
            old_values[self._old_positions] = self._old.static_values[index][self._old_rows]
            values[new_positions] = new.static_values[index]
            is_conflict = (old_values != "") & (values != "") & (old_values != values)
            if is_conflict.any() and not self._settings.replaces_static_values:
                row = is_conflict.argmax()
                reason = describe_static_conflict(name, old_values[row], values[row])
                raise InputError(f"series {ids[row]!r}: {reason}")
            if self._settings.records_replacements:
                rows = np.flatnonzero(is_conflict)
                old_rows = self._old_rows.start + self._old_positions.searchsorted(rows)
                bounds = self._old.beginnings[old_rows], self._old.ends[old_rows] - 1
                self._record_replacements([ids[row] for row in rows], *bounds)
            columns.append([new or old for new, old in zip(values, old_values, strict=True)])
        return columns

    def _raise_cell_error(
        self,
        cell: int,
        start: int,
        length: int,
        problem: str,
        advice: str,
        error_type: type[InputError] = InputError,
    ) -> None:
        row, offset = divmod(int(cell), length)
        [time] = self._settings.frequency.format_indices(np.array([start + offset]))
        raise error_type(f"series {self._group.ids[row]!r} has {problem} {time}; {advice}")

    def _raise_shift_error(self, cell: int, start: int, length: int) -> None:
        problem = f"two times within the interval of {self._settings.frequency} that starts at"
        self._raise_cell_error(cell, start, length, problem, "correct one, or set data.frequency")

    def _scatter_records(self, records: Records, start: int, length: int) -> Planes:
        layout, cell_count = self._layout, len(self._group.ids) * length
        planes = np.full((layout.plane_count, cell_count), np.nan, layout.value_type)
        cells = records.rows.astype(np.intp)
        cells *= length
        cells += records.indices
        cells -= start
        if records.shifts is not None:
            np.fmax.at(planes[-1], cells, records.shifts)
            is_different = planes[-1].take(cells) != records.shifts
            if is_different.any() and self._settings.frequency.utc_offset is UNSET:
                self._raise_shift_error(cells[is_different.argmax()], start, length)
        if layout.has_sums:
            for channel, values in enumerate(records.values[: layout.channel_count]):
                is_present, count_plane = ~np.isnan(values), layout.channel_count + channel - 1
                has_counts = channel > 0 and count_plane < len(records.values)
                weights = records.values[count_plane][is_present] if has_counts else None
                counts = np.bincount(cells[is_present], weights, cell_count)
                sums = np.bincount(cells[is_present], values[is_present], cell_count)
                np.copyto(planes[channel], sums, where=counts > 0)
                if channel:
                    np.copyto(planes[count_plane], counts, where=counts > 0)
        else:
            is_filled = np.zeros(cell_count, bool)
            is_filled[cells] = True
            if np.count_nonzero(is_filled) < len(cells):
                cell = int(np.argmax(np.bincount(cells) > 1))
                advice = 'remove them, or set data.duplicates = "sum"'
                self._raise_cell_error(cell, start, length, "duplicate rows for", advice)
            for plane, values in zip(planes, records.values, strict=False):
                plane[cells] = values
        if layout.has_shifts:
            planes[-1, np.isnan(planes[: layout.channel_count]).all(axis=0)] = np.nan
        return planes.reshape(layout.plane_count, -1, length)

    def _apply_overlap_rule(self, targets: Planes, old_planes: Planes, start: int) -> None:
        """Refuse an undeclared overlap. A cleared sum becomes 0, and loses its covariates."""
        overlap, length, old_targets = self._settings.overlap, targets.shape[1], old_planes[0]
        if overlap.rule == "error":
            is_shared, noun = ~np.isnan(targets + old_targets), "sum"
            if not self._layout.has_sums:
                is_shared, noun = is_shared & (targets != old_targets), "value"
            if is_shared.any():
                problem = f"appended rows, from {overlap.file_name}, and a stored {noun} for"
                self._raise_cell_error(
                    int(is_shared.argmax()), start, length, problem, overlap.advice
                )
        for index, period in overlap.continued_periods.items():
            if not 0 <= (offset := index - start) < length:
                continue
            is_corrected = np.isin(hash_ids(pa.array(self._group.ids)), period.corrected_id_hashes)
            is_replaced = ~np.isnan(targets[:, offset] + old_targets[:, offset])
            if len(rows := np.flatnonzero(is_replaced & ~is_corrected)):
                problem = f"appended rows, from {period.file_name}, and a stored sum for"
                cell = rows[0] * length + offset
                self._raise_cell_error(cell, start, length, problem, CONTINUATION_ADVICE)
        if overlap.cleared_bounds:
            times = slice(*(max(bound - start, 0) for bound in overlap.cleared_bounds))
            is_cleared = np.zeros(targets.shape, bool)
            is_cleared[:, times] = np.isnan(targets[:, times]) & ~np.isnan(old_targets[:, times])
            if overlap.is_remembered and (is_lost := is_cleared & (old_targets != 0)).any():
                problem = f"no row in {overlap.file_name}, but a stored sum for"
                self._raise_cell_error(
                    int(is_lost.argmax()), start, length, problem, CLEARING_ADVICE
                )
            targets[is_cleared] = 0
            old_planes[1 : self._layout.plane_count - self._layout.has_shifts, is_cleared] = np.nan

    def _remove_stored_plan(
        self, plan: StoredPlan, targets: Planes, old_planes: Planes, start: int
    ) -> None:
        """Remove the covariates of plan from old_planes, unless a sum that stays has them."""
        layout, length = self._layout, targets.shape[1]
        indices = start + np.arange(length)
        is_planned = (plan.start <= indices) & (indices < plan.stop)
        has_values = ~np.isnan(old_planes[1 : layout.channel_count]) & is_planned
        has_sum = ~np.isnan(old_planes[0])
        config = self._settings.config
        for name, has_value in zip(config.future_columns, has_values, strict=True):
            # Beside a sum, a value of a past column is no plan.
            is_lost = has_value & ~(has_sum & (name in (config.past_columns or ())))
            if name not in plan.table_columns and is_lost.any():
                texts = f"a planned {name!r} in the dataset for", STORED_PLAN_ADVICE
                self._raise_cell_error(int(is_lost.argmax()), start, length, *texts, DatasetError)
        is_replaced = ~np.isnan(targets) & self._settings.overlap.match_replaced_indices(indices)
        if (is_mixed := has_values.any(axis=0) & has_sum & ~is_replaced).any():
            texts = "planned rows in the dataset's means for", MIXED_PERIOD_ADVICE
            self._raise_cell_error(int(is_mixed.argmax()), start, length, *texts, DatasetError)
        old_planes[1:, is_planned & ~has_sum] = np.nan
        old_planes[1 : layout.plane_count - layout.has_shifts, :, is_planned] = np.nan

    def _read_old_planes(self, planes: Planes, start: int) -> Planes | None:
        """Return the stored values of the cells of planes, unless no block has any."""
        old, length = self._old, planes.shape[2]
        first = bisect_right(old.blocks, start, key=lambda block: block.stop)
        last = bisect_right(old.blocks, start + length - 1, key=lambda block: block.start)
        if first == last:
            return None
        stored = np.full((len(planes), len(self._old_positions), length), np.nan, planes.dtype)
        self._old_blocks = {  # The last of them may reach into the next slab.
            index: self._old_blocks.get(index)
            or read_group_block(self._settings.read_blob, old, old.blocks[index])
            for index in range(first, last)
        }
        for block in self._old_blocks.values():
            block.copy_values(stored, self._old_rows.start, start)
        old_planes = np.full_like(planes, np.nan)
        old_planes[:, self._old_positions] = stored
        return old_planes

    def _merge_old_values(self, planes: Planes, old_planes: Planes, start: int) -> None:
        """Combine planes with the stored values of the same cells, in place."""
        length, layout = planes.shape[2], self._layout
        self._group.negative_counts[:] -= np.count_nonzero(old_planes[0] < 0, axis=1)
        if layout.has_shifts and self._settings.frequency.utc_offset is UNSET:
            is_different = (planes[-1] != old_planes[-1]) & ~np.isnan(planes[0] + old_planes[0])
            if is_different.any():
                self._raise_shift_error(is_different.argmax(), start, length)
        self._apply_overlap_rule(planes[0], old_planes, start)
        if stored_plan := self._settings.overlap.stored_plan:
            self._remove_stored_plan(stored_plan, planes[0], old_planes, start)
        count, is_added = layout.plane_count - layout.has_shifts, np.zeros((1, 1, 1), bool)
        replaces_sums = self._settings.overlap.match_replaced_indices(start + np.arange(length))
        if layout.has_sums and not replaces_sums.all():
            addends = old_planes[:count]
            # A first target replaces a planned value that release 0.4.1 or earlier stored.
            is_added = ~np.isnan(addends) & ~np.isnan(planes[0] + old_planes[0]) & ~replaces_sums
            np.add(planes[:count], addends, out=planes[:count], where=is_added)
        if self._settings.records_replacements:
            changes = layout.compute_channels(planes) - layout.compute_channels(old_planes)
            differences = np.abs(changes) * ~is_added[: layout.channel_count]
            is_replaced = np.fmax.reduce(differences) > 0
            rows = np.flatnonzero(is_replaced.any(axis=1))
            self._record_replacements(
                [self._group.ids[row] for row in rows],
                start + is_replaced[rows].argmax(axis=1),
                start + length - 1 - is_replaced[rows, ::-1].argmax(axis=1),
            )
        np.copyto(planes, old_planes, where=np.isnan(planes))

    def _update_extents(self, planes: Planes, start: int) -> tuple[np.ndarray, np.ndarray]:
        """Return whether each cell, [series, time], has a target, and whether it has any value."""
        group = self._group
        is_present = has_target = planes[0] == planes[0]
        has_row = has_target.any(axis=1)
        np.minimum(group.starts, start + has_target.argmax(axis=1), out=group.starts, where=has_row)
        stops = start + planes.shape[2] - has_target[:, ::-1].argmax(axis=1)
        np.maximum(group.ends, stops, out=group.ends, where=has_row)
        for plane in planes[1 : self._layout.channel_count]:
            is_present = is_present | (plane == plane)
        firsts, beginnings = start + is_present.argmax(axis=1), group.beginnings
        np.minimum(beginnings, firsts, out=beginnings, where=is_present.any(axis=1))
        if (is_negative := planes[0] < 0).any():
            group.negative_counts[:] += np.count_nonzero(is_negative, axis=1)
        return has_target, is_present

    def _write_blocks(self, planes: Planes, bounds: list[tuple[int, int]]) -> None:
        group, offset = self._group, bounds[0][0]
        has_target, is_present = self._update_extents(planes, offset)
        target_counts = has_target.sum(axis=0, dtype=np.int32).tolist()
        integral_planes = list(map(is_integral, planes))
        for start, stop in bounds:
            times, has_begun = slice(start - offset, stop - offset), group.beginnings < stop
            block, mask = planes[:, :, times], is_present[:, times]
            data = encode_block(group.key, start, block, mask, has_begun, integral_planes)
            if data is None:
                continue
            moments = []
            if self._layout.channel_count > 1:
                channels = self._layout.compute_channels(block[:, mask])
                moments = compute_moments(np.ascontiguousarray(channels[1:])).T.reshape(-1).tolist()
            counts = int(np.count_nonzero(has_begun)), sum(target_counts[times])
            group.blocks.append(BlockEntry(start, stop, self._write_data(data), *counts, moments))

    def _list_changed_blocks(self) -> list[tuple[int, int]]:
        """Return the bounds of the blocks to write, and keep the other blocks of the old group."""
        group, records = self._group, self._records
        has_target = records.values[0] == records.values[0]
        last_index = records.indices.max(
            where=has_target, initial=np.iinfo(records.indices.dtype).min
        )
        end = max(int(group.ends.max()), int(last_index) + 1 if has_target.any() else NO_END)
        compute_bounds = partial(compute_block_bounds, group.key, end, self._settings.span_starts)
        indices = [_list_distinct(records.indices, allows_superset=not self._old.blocks)]
        if self._old.blocks:
            if cleared_bounds := self._settings.overlap.cleared_bounds:
                indices[0] = np.union1d(indices[0], np.arange(*cleared_bounds))
            has_value = ~np.all([np.isnan(values) for values in records.values], axis=0)
            np.minimum.at(group.beginnings, records.rows[has_value], records.indices[has_value])
            new_starts = set(compute_bounds(indices[0])[0].tolist())
            old_starts = np.array([block.start for block in self._old.blocks])
            bounds = np.transpose(compute_bounds(old_starts)).tolist()
            counts = np.sort(group.beginnings).searchsorted([stop for _, stop in bounds]).tolist()
            for block, (start, stop), count in zip(self._old.blocks, bounds, counts, strict=True):
                is_same = (start, stop, count) == (
                    block.start,
                    block.stop,
                    block.begun_series_count,
                )
                plan = self._settings.overlap.stored_plan
                is_same &= not (plan and plan.start < stop and start < plan.stop)
                if is_same and not self._is_split and start not in new_starts:
                    group.blocks.append(block)
                else:
                    indices.append(np.arange(block.start, block.stop))
        starts, stops = compute_bounds(np.concatenate(indices))
        starts, positions = np.unique(starts, return_index=True)
        return list(zip(starts.tolist(), stops[positions].tolist(), strict=True))

    def _iterate_slabs(self) -> Iterator[tuple[list[tuple[int, int]], Records]]:
        """Yield runs of adjacent blocks to write, each with its records."""
        max_length = max(MAX_SLAB_CELL_COUNT // len(self._group.ids), BLOCK_SPANS[0])
        slabs: list[list[tuple[int, int]]] = []
        for start, stop in self._list_changed_blocks():
            if not slabs or slabs[-1][-1][1] != start or stop - slabs[-1][0][0] > max_length:
                slabs.append([])
            slabs[-1].append((start, stop))
        if len(slabs) == 1:
            yield slabs[0], self._records
            return
        records = self._records.select_records(np.argsort(self._records.indices, kind="stable"))
        for slab in slabs:
            low, high = records.indices.searchsorted([slab[0][0], slab[-1][1]])
            yield slab, records.select_records(slice(low, high))

    def write_group(self) -> tuple[GroupEntry, Group]:
        group = self._group
        for slab, records in self._iterate_slabs():
            offset = slab[0][0]
            planes = self._scatter_records(records, offset, slab[-1][1] - offset)
            if (old_planes := self._read_old_planes(planes, offset)) is not None:
                self._merge_old_values(planes, old_planes, offset)
            self._write_blocks(planes, slab)
        group.blocks.sort(key=lambda block: block.start)
        beginnings, starts, ends, negative_counts = map(
            pack_integers, (group.beginnings, group.starts, group.ends, group.negative_counts)
        )
        series = SeriesList(group.ids, group.static_values, beginnings, starts)
        header = GroupHeader(group.key, ends, negative_counts, group.blocks)
        series_digests, header_digests = (
            self._write_data(msgpack.encode(document)) for document in (series, header)
        )
        return GroupEntry(group.key, len(group.ids), series_digests, header_digests), group


def _locate_ids(ids: list[str], subset: list[str]) -> IntegerArray:
    positions = {series_id: position for position, series_id in enumerate(ids)}
    return np.array([positions[series_id] for series_id in subset])
