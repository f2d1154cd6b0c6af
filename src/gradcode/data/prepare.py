"""Turns a table into a prepared dataset, or appends it to one, in bounded memory.

The rows are spilled to disk, partitioned by panel, and assembled into blocks one partition at a
time. The result depends on the content of the table, not on its format or row order.
"""

import tempfile
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

import msgspec
import numpy as np

from gradcode.common.hashing import compute_digest
from gradcode.data.blobs import MAX_BLOB_SIZE, open_blob_reader, write_blob, write_file
from gradcode.data.covariates import compute_moments, fit_numeric_covariate, fit_static_covariate
from gradcode.data.dataset import (
    BLOCK_LENGTH,
    DIGEST_SIZE,
    FORMAT_VERSION,
    IO_THREAD_COUNT,
    PANEL_SIZE,
    POINTER_FILE,
    SCHEMA_KEYS,
    Dataset,
    Manifest,
    PanelHeader,
    Pointer,
)
from gradcode.data.frequency import NAMED_FREQUENCIES, Frequency, IntegerArray, infer_frequency
from gradcode.data.table_scan import RecordArray, TableScan
from gradcode.errors import InputError
from gradcode.schema.config import DataConfig
from gradcode.schema.task import FloatArray

PARTITION_SIZE = 8 << 20  # Bytes of records that are in memory at once.
MAX_SERIES_COUNT = MAX_BLOB_SIZE // (2 * DIGEST_SIZE) * PANEL_SIZE
_NO_START, _NO_END = 2**62, -(2**62)


class PreparedTable(msgspec.Struct, frozen=True):
    dataset: Dataset
    row_count: int
    column_names: list[str]  # The id, time and target columns as the table spells them.


def _split_by_key(records: RecordArray, keys: IntegerArray) -> Iterator[tuple[int, RecordArray]]:
    """Yield each distinct key, in increasing order, with its records."""
    first_key = int(keys.min())
    offsets = keys - first_key
    if (keys[1:] < keys[:-1]).any():
        # The narrowest type gets NumPy's radix sort, which covers up to 16 bits.
        order = np.argsort(offsets.astype(np.min_scalar_type(offsets.max())), kind="stable")
        offsets, records = offsets[order], records.take(order)
    bounds = np.flatnonzero(offsets[1:] != offsets[:-1]) + 1
    for start, stop in pairwise([0, *bounds.tolist(), len(keys)]):
        yield first_key + int(offsets[start]), records[start:stop]


def _iterate_panel_records(
    scan: TableScan, series_indices: IntegerArray, spill_directory: Path
) -> Iterator[tuple[int, RecordArray]]:
    """Yield the index and the records of each panel that has rows, by an external bucket sort."""
    panels = series_indices // PANEL_SIZE
    row_counts = np.zeros(panels.max() + 1, np.int64)
    for records in scan.iterate_records():
        row_counts += np.bincount(panels.take(records["series"]), minlength=len(row_counts))
    partitions = (np.cumsum(row_counts) * scan.record_type.itemsize // PARTITION_SIZE)[panels]
    for records in scan.iterate_records():
        for partition, part in _split_by_key(records, partitions.take(records["series"])):
            with (spill_directory / f"partition-{partition}").open("ab") as file:
                file.write(part.data)
    for partition in np.unique(partitions):
        path = spill_directory / f"partition-{partition}"
        records = np.fromfile(path, scan.record_type)
        path.unlink()
        yield from _split_by_key(records, panels.take(records["series"]))


def _choose_frequency(scan: TableScan, config: DataConfig, required: Frequency | None) -> Frequency:
    is_integer = config.time_format == "integer"
    if config.frequency is not None:
        if is_integer:
            raise InputError('data.frequency cannot be combined with data.time_format = "integer"')
        return NAMED_FREQUENCIES[config.frequency]
    if required is None:
        return infer_frequency(scan.times, is_integer)
    aligned_times = required.compute_times(required.compute_indices(scan.times))
    if len(indices := np.flatnonzero(aligned_times != scan.times)):
        raise InputError(
            f"{scan.describe_time(int(indices[0]))} is not at a time step of the earlier data, "
            f"whose interval is {required}"
        )
    # Many times that all skip time steps come from a coarser frequency, not from gaps.
    intervals = np.diff(np.unique(required.compute_indices(scan.times)))
    if len(intervals) >= 12 and intervals.min() > 1:
        raise InputError(
            f"the times of the table are at least {intervals.min()} time steps apart, but the "
            f"interval of the earlier data is {required}"
        )
    return required


class _DatasetWriter:
    """Merges the records of a table into the panels of a base dataset, if there is one."""

    def __init__(
        self,
        scan: TableScan,
        config: DataConfig,
        frequency: Frequency,
        base: Dataset | None,
        location: str,
        executor: ThreadPoolExecutor,
    ) -> None:
        self._config, self._frequency, self._base = config, frequency, base
        self._location, self._executor = location, executor
        self._writes: deque[Future[str]] = deque()
        self._ids = base.list_series_ids() if base else []
        self._ids += sorted(set(scan.ids).difference(self._ids))
        if len(self._ids) > MAX_SERIES_COUNT:
            raise InputError(f"{len(self._ids)} series exceed the limit of {MAX_SERIES_COUNT}")
        indices = {series_id: index for index, series_id in enumerate(self._ids)}
        self.series_indices = np.array([indices[series_id] for series_id in scan.ids])
        self._row_cells = self.series_indices % PANEL_SIZE * BLOCK_LENGTH
        self._block_indices, self._time_cells = np.divmod(
            frequency.compute_indices(scan.times), BLOCK_LENGTH
        )
        self._static_values = dict(zip(scan.ids, scan.list_static_values(), strict=True))
        self._panel_digests = bytearray(base.manifest.panel_digests if base else b"")
        self._moments = np.zeros((3, len(config.future_columns)))
        self._max_series_length = base.manifest.max_series_length if base else 0
        self._end = base.manifest.end if base else _NO_END
        self._has_negative_target = base.manifest.has_negative_target if base else False

    def _store_blob(self, data: bytes) -> str:
        self._writes.append(self._executor.submit(write_blob, self._location, data))
        if len(self._writes) > 2 * IO_THREAD_COUNT:
            self._writes.popleft().result()
        return compute_digest(data)

    def write_panel(self, panel_index: int, records: RecordArray) -> None:
        ids = self._ids[panel_index * PANEL_SIZE : (panel_index + 1) * PANEL_SIZE]
        old = PanelHeader([], [], [], [], {})
        if self._base and panel_index < self._base.panel_count:
            old = self._base.read_panel(panel_index).header
        starts, ends = np.full(len(ids), _NO_START), np.full(len(ids), _NO_END)
        starts[: len(old.ids)], ends[: len(old.ids)] = old.starts, old.ends
        blocks = dict(old.blocks)
        block_indices = self._block_indices.take(records["time"])
        for block_index, part in _split_by_key(records, block_indices):
            block = self._build_block(ids, block_index, part)
            if self._base and block_index in old.blocks:
                old_block = self._base.read_block(old.blocks[block_index])
                overlap = block[:, : old_block.shape[1]]
                np.copyto(overlap, old_block, where=np.isnan(overlap))
            is_present = ~np.isnan(block[0])
            rows, offset = is_present.any(axis=1), block_index * BLOCK_LENGTH
            last_offsets = BLOCK_LENGTH - is_present[:, ::-1].argmax(axis=1)
            np.minimum(starts, offset + is_present.argmax(axis=1), out=starts, where=rows)
            np.maximum(ends, offset + last_offsets, out=ends, where=rows)
            self._has_negative_target |= bool((block[0] < 0).any())
            self._moments += compute_moments(block[1:].reshape(len(block) - 1, block[0].size))
            blocks[block_index] = self._store_blob(block.astype("<f4").tobytes())
        if len(empty_rows := np.flatnonzero(ends == _NO_END)):
            raise InputError(
                f"series {ids[empty_rows[0]]!r} has no value in {self._config.target_column!r}"
            )
        self._max_series_length = max(self._max_series_length, int((ends - starts).max()))
        self._end = max(self._end, int(ends.max()))
        static_values = [self._merge_static_values(old, row, name) for row, name in enumerate(ids)]
        header = PanelHeader(
            ids, starts.tolist(), ends.tolist(), static_values, dict(sorted(blocks.items()))
        )
        digest = bytes.fromhex(self._store_blob(msgspec.msgpack.encode(header)))
        self._panel_digests[panel_index * DIGEST_SIZE : (panel_index + 1) * DIGEST_SIZE] = digest

    def _merge_static_values(self, old: PanelHeader, row: int, series_id: str) -> list[str]:
        if row >= len(old.ids):
            return self._static_values[series_id]
        old_values = old.static_values[row]
        pairs = zip(self._static_values.get(series_id, old_values), old_values, strict=True)
        return [new_value or old_value for new_value, old_value in pairs]

    def _build_block(self, ids: list[str], block_index: int, records: RecordArray) -> FloatArray:
        cells = self._row_cells.take(records["series"]) + self._time_cells.take(records["time"])
        values = records["values"].T
        block = np.full((len(values), len(ids) * BLOCK_LENGTH), np.nan, np.float32)
        row_counts = np.bincount(cells)
        if row_counts.max() == 1:
            for channel, column in enumerate(values):
                block[channel][cells] = column
        elif self._config.duplicates == "sum":  # Targets are summed; covariates are averaged.
            for channel, column in enumerate(values):
                is_present = ~np.isnan(column)
                counts = np.bincount(cells[is_present])
                sums = np.bincount(cells[is_present], column[is_present])
                filled = np.flatnonzero(counts)
                block[channel, filled] = sums[filled] / (counts[filled] if channel else 1)
        else:
            row, offset = divmod(int(np.argmax(row_counts > 1)), BLOCK_LENGTH)
            [time] = self._frequency.format_indices(np.array([block_index * BLOCK_LENGTH + offset]))
            raise InputError(
                f"series {ids[row]!r} has duplicate rows for {time}; remove them, or set "
                'data.duplicates = "sum"'
            )
        # Equal content must give equal bytes, whatever the sign of its zeros and NaNs.
        block += 0
        block[np.isnan(block)] = np.nan
        return block.reshape(len(values), len(ids), BLOCK_LENGTH)

    def write_manifest(self) -> str:
        config = self._config
        if self._base:
            static = self._base.manifest.static_covariates
            future = self._base.manifest.future_covariates
        else:
            columns = zip(*(self._static_values[name] for name in self._ids), strict=True)
            static = tuple(map(fit_static_covariate, config.static_columns, columns))
            future = tuple(
                map(fit_numeric_covariate, config.future_columns, self._moments.T.tolist())
            )
        manifest = Manifest(
            FORMAT_VERSION,
            DataConfig(**{key: getattr(config, key) for key in SCHEMA_KEYS}),
            self._frequency,
            static,
            future,
            len(self._ids),
            self._max_series_length,
            self._end,
            self._has_negative_target,
            bytes(self._panel_digests),
        )
        digest = self._store_blob(msgspec.json.encode(manifest))
        for write in self._writes:
            write.result()
        return digest


def prepare_dataset(
    table: str,
    location: str,
    config: DataConfig,
    *,
    base: Dataset | None = None,
    frequency: Frequency | None = None,
) -> PreparedTable:
    """Write the dataset of table to location.

    base is the dataset already at location: only the blocks that table has rows for are
    rewritten, and its values replace stored ones. The times must lie on frequency, if given.
    """
    with tempfile.TemporaryDirectory(prefix="gradcode-prepare-") as directory:
        scan = TableScan(table, config, Path(directory, "rows"))
        frequency = _choose_frequency(scan, config, base.manifest.frequency if base else frequency)
        with ThreadPoolExecutor(IO_THREAD_COUNT) as executor:
            writer = _DatasetWriter(scan, config, frequency, base, location, executor)
            for panel in _iterate_panel_records(scan, writer.series_indices, Path(directory)):
                writer.write_panel(*panel)
            digest = writer.write_manifest()
    # The pointer is written last, so an interrupted run leaves the previous dataset readable.
    write_file(location, POINTER_FILE, msgspec.json.encode(Pointer(FORMAT_VERSION, digest)))
    dataset = Dataset(digest, open_blob_reader(location))
    return PreparedTable(dataset, scan.row_count, scan.column_names[:3])
