"""Sources of rows that can be read repeatedly, split by split and on all cores."""

import threading
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from itertools import groupby
from typing import Any, Protocol, TypeVar

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from gradcode.calendars.frequency import Frequency, IntegerArray
from gradcode.calendars.timestamps import restore_timestamps, restore_utc_offsets
from gradcode.common.hashing import compute_object_digest
from gradcode.dataset.blocks import Planes
from gradcode.dataset.covariates import normalize_label
from gradcode.dataset.reader import BLOCK_LENGTH, IO_THREAD_COUNT, Dataset, Panel
from gradcode.errors import GradcodeError
from gradcode.ingest.worker_pool import THREAD_COUNT, WorkerPool, choose_worker_count
from gradcode.schema.config import DataConfig
from gradcode.tables.chunks import Chunk, Conventions, ParsedBatch, parse_batch
from gradcode.tables.table_columns import SplitReader, list_columns
from gradcode.tables.table_files import (
    TableFile,
    compute_file_digest,
    iterate_splits,
    measure_file,
    read_file_version,
    read_split,
    verify_file,
)

Result = TypeVar("Result")
SplitParser = Callable[[Conventions], Iterator[ParsedBatch]]
SplitKey = tuple[int, int]  # The index of a file, and of a split in it.
PANELS_PER_SPLIT = 16
BLOCKS_PER_CHUNK = 16
MEASURED_FILE_COUNT = 8
FILE_SECONDS = 0.003
BYTES_PER_SECOND = 30e6


class RowSource(Protocol):
    file_names: Sequence[str]
    cpu_seconds: float  # A rough estimate for one pass, which sets the number of workers.

    def iterate_splits(self, file_index: int) -> Iterable[Any]:
        """Yield a description of each split that can be pickled."""

    def parse_split(
        self, file_index: int, split: Any, conventions: Conventions
    ) -> Iterator[ParsedBatch]: ...

    def check_file_version(self, file_index: int) -> None:
        """Raise GradcodeError if the file has changed since it was first read."""


def _clear_values(batch: ParsedBatch) -> ParsedBatch:
    if (chunk := batch.chunk) is None:
        return batch
    values = [np.full_like(column, np.nan) for column in chunk.values]
    static_values = [np.full_like(column, "") for column in chunk.static_values]
    return replace(batch, chunk=replace(chunk, values=values, static_values=static_values))


class TableSource:
    """The files at cleared_indices are validated, but their rows have only an id and a time."""

    def __init__(
        self, files: Sequence[TableFile], config: DataConfig, cleared_indices: Container[int] = ()
    ) -> None:
        self._files, self._config, self._cleared_indices = files, config, cleared_indices
        self._versions: dict[int, list[object]] = {}  # By the index of a file that was opened.
        self.file_names: Sequence[str] = [file.plain_name for file in files]
        sizes = [measure_file(file, config) for file in files[:MEASURED_FILE_COUNT]]
        self.cpu_seconds = len(files) * (FILE_SECONDS + sum(sizes) / len(sizes) / BYTES_PER_SECOND)

    def _record_version(self, file_index: int) -> None:
        if file_index not in self._versions:
            self._versions[file_index] = read_file_version(self._files[file_index], self._config)
            verify_file(self._files[file_index], self._config)

    def compute_file_digests(self, file_indices: Sequence[int]) -> dict[int, str]:
        def hash_file(file_index: int) -> tuple[int, str]:
            self._record_version(file_index)
            digest = compute_file_digest(self._files[file_index], self._config)
            self.check_file_version(file_index)
            return file_index, digest

        with ThreadPoolExecutor(IO_THREAD_COUNT) as executor:
            return dict(executor.map(hash_file, file_indices))

    def list_opened_files(self) -> list[int]:
        return sorted(self._versions)

    def compute_file_identities(self, file_indices: Iterable[int]) -> dict[int, str]:
        """Return a digest that is equal on two machines only if they see the same stored file."""

        def identify_file(file_index: int) -> tuple[int, str]:
            file = self._files[file_index]
            version = self._versions.get(file_index) or read_file_version(file, self._config)
            # Only NAME=VALUE directories affect the rows, but a size alone identifies no file.
            parts = [part for part in file.name.split("/") if "=" in part or not any(version[1:])]
            return file_index, compute_object_digest((parts, file.member, list(map(str, version))))

        with ThreadPoolExecutor(IO_THREAD_COUNT) as executor:
            return dict(executor.map(identify_file, file_indices))

    def iterate_splits(self, file_index: int) -> Iterable[SplitReader]:
        self._record_version(file_index)
        return iterate_splits(self._files[file_index], self._config, len(self._files) > 1)

    def check_file_version(self, file_index: int) -> None:
        file, version = self._files[file_index], self._versions.get(file_index)
        if version is not None and version != read_file_version(file, self._config):
            raise GradcodeError(f"{file.name} changed while it was read; repeat the command")

    def parse_split(
        self, file_index: int, split: SplitReader, conventions: Conventions
    ) -> Iterator[ParsedBatch]:
        batches = read_split(self._files[file_index], split, self._config)
        parsed = (parse_batch(batch, self._config, conventions) for batch in batches)
        return map(_clear_values, parsed) if file_index in self._cleared_indices else parsed


class DatasetSource:
    """The stored rows of a dataset, which is to be written in another format or calendar.

    The rows get their UTC offsets from written_timestamps, those of the dataset's tables.
    With calendar, only the rows in its slots are read.
    """

    def __init__(
        self,
        dataset: Dataset,
        written_timestamps: IntegerArray | None = None,
        calendar: Frequency | None = None,
    ) -> None:
        self._calendar = calendar
        self.dataset, self._written_timestamps = dataset, written_timestamps
        self.file_names: Sequence[str] = ["the dataset"]
        self.cpu_seconds = dataset.panel_count * FILE_SECONDS

    def _read_planes(self, panel: Panel, start: int, stop: int) -> Planes:
        return self.dataset.read_planes(panel, slice(None), start, stop)

    def _read_chunk(self, panel: Panel, start: int, stop: int) -> Chunk | None:
        dataset, layout = self.dataset, self.dataset.store.layout
        planes = self._read_planes(panel, start, stop)
        is_present = ~np.isnan(planes[: layout.channel_count]).all(axis=0)
        if self._calendar:
            times = dataset.manifest.frequency.compute_times(np.arange(start, stop))
            if layout.has_shifts:
                times = times + np.nan_to_num(planes[-1]).astype(np.int64)
            is_present &= self._calendar.match_slots(times)
        rows, offsets = np.nonzero(is_present)
        if not len(rows):
            return None
        values = list(planes[:, rows, offsets])
        shifts = values.pop().astype(np.int64) if layout.has_shifts else np.zeros_like(offsets)
        timestamps = restore_timestamps(start + offsets, shifts, dataset.manifest.frequency)
        timestamps, time_codes = np.unique(timestamps, return_inverse=True)
        if self._written_timestamps is not None:
            frequency = dataset.manifest.frequency
            timestamps = restore_utc_offsets(timestamps, frequency, self._written_timestamps)
        rows, series_codes = np.unique(rows, return_inverse=True)
        static_values = [
            np.array(list(map(normalize_label, column)), object)[rows]
            for column in zip(*panel.header.static_values, strict=True)
        ]
        ids = pa.array(panel.header.ids, pa.string()).take(rows)
        return Chunk(ids, timestamps, series_codes, time_codes, values, static_values)

    def parse_split(
        self, file_index: int, first_panel: int, conventions: Conventions
    ) -> Iterator[ParsedBatch]:
        dataset, length = self.dataset, BLOCK_LENGTH * BLOCKS_PER_CHUNK
        names = [name for _, name in list_columns(dataset.manifest.config)]
        for index in range(first_panel, min(first_panel + PANELS_PER_SPLIT, dataset.panel_count)):
            panel = dataset.read_panel(index)
            time_ranges = dataset.store.list_time_ranges(panel)
            blocks = {time // BLOCK_LENGTH for a, b in time_ranges for time in (a, b - 1)}
            for _, run in groupby(sorted(blocks), lambda block: block * BLOCK_LENGTH // length):
                times = [block * BLOCK_LENGTH for block in run]
                chunk = self._read_chunk(panel, times[0], times[-1] + BLOCK_LENGTH)
                yield ParsedBatch(chunk, [], names, lambda row: "a row of the dataset")

    def iterate_splits(self, file_index: int) -> Iterable[int]:
        return range(0, self.dataset.panel_count, PANELS_PER_SPLIT)

    def check_file_version(self, file_index: int) -> None:
        """Blobs are immutable."""


def map_splits(
    source: RowSource,
    file_indices: Sequence[int],
    is_selected: Callable[[SplitKey], bool],
    function: Callable[[SplitKey, SplitParser], Result],
) -> list[Result]:
    """Call function for the selected splits, possibly in other processes.

    Returns the results in order, or raises the error of the first split that has one.
    """
    if not file_indices:
        return []
    worker_count = choose_worker_count(source.cpu_seconds)
    capacity, is_stopped = threading.Semaphore(2 * worker_count), threading.Event()

    def process_split(key: SplitKey, split: object) -> Result:
        return function(key, partial(source.parse_split, key[0], split))

    def finish_split(future: Future[Any]) -> None:
        if future.cancelled() or future.exception():
            is_stopped.set()
        capacity.release()

    def submit_file(file_index: int) -> list[Future[Any]]:
        futures: list[Future[Any]] = []
        if is_stopped.is_set():
            return futures
        for split_index, split in enumerate(source.iterate_splits(file_index)):
            if is_stopped.is_set():
                break
            if is_selected(key := (file_index, split_index)):
                capacity.acquire()
                futures.append(pool.submit(key, split))
                futures[-1].add_done_callback(finish_split)
        return futures

    with (
        WorkerPool(process_split, worker_count, source.cpu_seconds) as pool,
        ThreadPoolExecutor(max(worker_count // 2, THREAD_COUNT)) as readers,
    ):
        try:
            files = readers.map(submit_file, file_indices)
            return pool.collect_results(future for futures in files for future in futures)
        finally:
            is_stopped.set()
            # Each split opens its file again. A change also explains an error of the parser.
            list(readers.map(source.check_file_version, file_indices))
