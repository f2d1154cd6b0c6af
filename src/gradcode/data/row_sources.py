"""Sources of rows that can be read repeatedly, split by split and on all cores."""

import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from itertools import groupby
from typing import Protocol, TypeVar

import numpy as np
import pyarrow as pa

from gradcode.common.parallel import get_core_count
from gradcode.data.chunks import Chunk, Conventions, ParsedBatch, parse_batch
from gradcode.data.covariates import normalize_label
from gradcode.data.dataset import BLOCK_LENGTH, Dataset, Panel
from gradcode.data.table_columns import SplitReader, list_columns
from gradcode.data.table_files import TableFile, iterate_splits
from gradcode.data.timestamps import restore_timestamps
from gradcode.schema.config import DataConfig

Result = TypeVar("Result")
SplitParser = Callable[[Conventions], Iterator[ParsedBatch]]
SplitKey = tuple[int, int]  # The index of a file, and of a split in it.
PANELS_PER_SPLIT = 16
BLOCKS_PER_CHUNK = 16


class RowSource(Protocol):
    file_names: Sequence[str]

    def iterate_splits(self, file_index: int) -> Iterator[SplitParser]: ...


class TableSource:
    def __init__(self, files: Sequence[TableFile], config: DataConfig) -> None:
        self._files, self._config = files, config
        self.file_names: Sequence[str] = [file.plain_name for file in files]

    def _parse_split(self, read: SplitReader, conventions: Conventions) -> Iterator[ParsedBatch]:
        return (parse_batch(batch, self._config, conventions) for batch in read())

    def iterate_splits(self, file_index: int) -> Iterator[SplitParser]:
        readers = iterate_splits(self._files[file_index], self._config, len(self._files) > 1)
        return (partial(self._parse_split, read) for read in readers)


class DatasetSource:
    """The stored rows of a dataset, which is to be written in another format or calendar."""

    def __init__(self, dataset: Dataset) -> None:
        self._dataset = dataset
        self.file_names: Sequence[str] = ["the dataset"]

    def _read_chunk(self, panel: Panel, start: int, stop: int) -> Chunk | None:
        dataset, layout = self._dataset, self._dataset.store.layout
        planes = dataset.read_planes(panel, slice(None), start, stop)
        rows, offsets = np.nonzero(~np.isnan(planes[: layout.channel_count]).all(axis=0))
        if not len(rows):
            return None
        values = list(planes[:, rows, offsets])
        shifts = values.pop().astype(np.int64) if layout.has_shifts else np.zeros_like(offsets)
        timestamps = restore_timestamps(start + offsets, shifts, dataset.manifest.frequency)
        timestamps, time_codes = np.unique(timestamps, return_inverse=True)
        rows, series_codes = np.unique(rows, return_inverse=True)
        static_values = [
            np.array(list(map(normalize_label, column)), object)[rows]
            for column in zip(*panel.header.static_values, strict=True)
        ]
        ids = pa.array(panel.header.ids, pa.string()).take(rows)
        return Chunk(ids, timestamps, series_codes, time_codes, values, static_values)

    def _read_split(self, first_panel: int, conventions: Conventions) -> Iterator[ParsedBatch]:
        dataset, length = self._dataset, BLOCK_LENGTH * BLOCKS_PER_CHUNK
        names = [name for _, name in list_columns(dataset.manifest.config)]
        for index in range(first_panel, min(first_panel + PANELS_PER_SPLIT, dataset.panel_count)):
            panel = dataset.read_panel(index)
            time_ranges = dataset.store.list_time_ranges(panel)
            blocks = {time // BLOCK_LENGTH for a, b in time_ranges for time in (a, b - 1)}
            for _, run in groupby(sorted(blocks), lambda block: block * BLOCK_LENGTH // length):
                times = [block * BLOCK_LENGTH for block in run]
                chunk = self._read_chunk(panel, times[0], times[-1] + BLOCK_LENGTH)
                yield ParsedBatch(chunk, [], names, lambda row: "a row of the dataset")

    def iterate_splits(self, file_index: int) -> Iterator[SplitParser]:
        first_panels = range(0, self._dataset.panel_count, PANELS_PER_SPLIT)
        return (partial(self._read_split, first_panel) for first_panel in first_panels)


def map_splits(
    source: RowSource,
    file_indices: Iterable[int],
    is_selected: Callable[[SplitKey], bool],
    function: Callable[[SplitKey, SplitParser], Result],
) -> list[Result]:
    """Call function for the selected splits in parallel, and return the results in order.

    Raises the error of the first split that has one.
    """
    thread_count = get_core_count()
    capacity, is_stopped = threading.Semaphore(2 * thread_count), threading.Event()

    def finish_split(future: Future[Result]) -> None:
        if future.cancelled() or future.exception():
            is_stopped.set()
        capacity.release()

    def submit_file(file_index: int) -> list[Future[Result]]:
        futures: list[Future[Result]] = []
        if is_stopped.is_set():
            return futures
        for split_index, parse_split in enumerate(source.iterate_splits(file_index)):
            if is_stopped.is_set():
                break
            if is_selected(key := (file_index, split_index)):
                capacity.acquire()
                futures.append(parsers.submit(function, key, parse_split))
                futures[-1].add_done_callback(finish_split)
        return futures

    with ThreadPoolExecutor(thread_count) as parsers, ThreadPoolExecutor(thread_count) as readers:
        try:
            files = readers.map(submit_file, file_indices)
            return [future.result() for futures in files for future in futures]
        finally:
            is_stopped.set()
