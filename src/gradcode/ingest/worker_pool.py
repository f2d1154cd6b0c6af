"""Runs one function on many items: in forked processes, or in threads if the work is small.

NumPy and pyarrow release the GIL, but handing it over takes as long as most of their calls, so
32 threads are hardly faster than one (journal/design/dataset-format-2.md).
"""

import ctypes
import gc
import math
import mmap
import multiprocessing
import os
import pickle
import signal
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor, Future, ProcessPoolExecutor, ThreadPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from contextlib import contextmanager
from itertools import islice
from multiprocessing.sharedctypes import Synchronized
from typing import Any, Generic, TypeVar

from gradcode.common.limits import name_shared_memory_in_errors
from gradcode.common.memory_files import create_memory_file
from gradcode.common.parallel import get_core_count, get_thread_count, set_thread_count
from gradcode.errors import GradcodeError

Result = TypeVar("Result")
PR_SET_PDEATHSIG = 1
M_TRIM_THRESHOLD, M_MMAP_THRESHOLD = -1, -3
BUFFER_ALIGNMENT = 64
FORK_SECONDS = 0.01
MIN_PROCESS_CPU_SECONDS = 0.15  # Less work than this runs in threads.
THREAD_COUNT = 4
_worker: tuple[Callable[..., Any], int]  # In a worker process: its function and its memory file.


def _configure_process() -> None:
    library = ctypes.CDLL(None)
    library.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    # The arrays of one call are reused by the next in place of being faulted in again.
    library.mallopt(M_MMAP_THRESHOLD, 32 << 20)
    library.mallopt(M_TRIM_THRESHOLD, 128 << 20)
    gc.freeze()  # A collection would copy every inherited page.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)


def _start_worker(function: Callable[..., Any], files: list[int], count: Synchronized) -> None:
    global _worker
    _configure_process()
    with count.get_lock():
        _worker = function, files[count.value]
        count.value += 1


def _call_function(*arguments: object) -> tuple[bytes, int, list[tuple[int, int]]]:
    """Return the pickled result, and the file and the byte ranges that hold its arrays."""
    function, descriptor = _worker
    buffers: list[pickle.PickleBuffer] = []
    data, ranges = pickle.dumps(function(*arguments), 5, buffer_callback=buffers.append), []
    with open(descriptor, "ab", closefd=False) as file:
        for buffer in buffers:
            file.write(bytes(-file.tell() % BUFFER_ALIGNMENT))
            start = file.tell()
            ranges.append((start, start + file.write(buffer.raw())))
    return data, descriptor, ranges


def _start_mapper(function: Callable[..., Any], thread_count: int) -> None:
    global _worker
    _configure_process()
    set_thread_count(thread_count)
    _worker = function, -1


def _call_mapper(item: object) -> Any:
    return _worker[0](item)


@contextmanager
def map_in_processes(
    function: Callable[[Any], Result], items: Sequence[Any], process_count: int
) -> Iterator[Iterator[Result]]:
    """Yield the results for items in order, of which at most two per process are pending.

    function is inherited by a fork. The processes share the threads of this one's kernels.
    """
    process_count = min(process_count, len(items))
    if process_count < 2 or multiprocessing.current_process().daemon:
        yield map(function, items)
        return
    arguments = function, max(get_thread_count() // process_count, 1)
    context = multiprocessing.get_context("fork")
    with name_shared_memory_in_errors():
        executor = ProcessPoolExecutor(process_count, context, _start_mapper, arguments)
    submissions = (executor.submit(_call_mapper, item) for item in items)

    def iterate_results(futures: deque[Future[Result]]) -> Iterator[Result]:
        while futures:
            yield futures.popleft().result()
            futures.extend(islice(submissions, 1))

    try:
        yield iterate_results(deque(islice(submissions, 2 * process_count)))
    except BrokenProcessPool:
        raise GradcodeError("a child process was killed, perhaps because memory ran out") from None
    finally:
        executor.shutdown(cancel_futures=True)


def choose_worker_count(cpu_seconds: float) -> int:
    """Return the number of processes that finishes soonest, given that each takes time to fork."""
    return min(get_core_count(), max(math.isqrt(int(cpu_seconds / FORK_SECONDS)), THREAD_COUNT))


class WorkerPool(Generic[Result]):
    """function is inherited, and so is what it refers to; its arguments and results are pickled.

    The arrays of results stay in shared memory, read-only, until nothing refers to them.
    """

    def __init__(
        self, function: Callable[..., Result], worker_count: int, cpu_seconds: float
    ) -> None:
        self._function, self._files = function, list[int]()
        self._executor: Executor
        is_small = cpu_seconds < MIN_PROCESS_CPU_SECONDS or worker_count < 2
        if is_small or multiprocessing.current_process().daemon:
            self._executor = ThreadPoolExecutor(max(worker_count, 1))
            return
        context = multiprocessing.get_context("fork")
        self._files = [create_memory_file("gradcode-rows") for _ in range(worker_count)]
        with name_shared_memory_in_errors():
            arguments = function, self._files, context.Value("i")
            self._executor = ProcessPoolExecutor(worker_count, context, _start_worker, arguments)
        self._executor.submit(int)  # Forks now, before the caller starts threads.

    def submit(self, *arguments: object) -> Future[Any]:
        return self._executor.submit(_call_function if self._files else self._function, *arguments)

    def collect_results(self, futures: Iterable[Future[Any]]) -> list[Result]:
        """Return the results of all submitted calls, or raise the first error."""
        try:
            results = [future.result() for future in futures]
        except BrokenProcessPool:
            raise GradcodeError(
                "a process of prepare was killed; if memory ran out, lower --memory-mb"
            ) from None
        if not self._files:
            return results
        views = {
            file: memoryview(
                mmap.mmap(file, 0, prot=mmap.PROT_READ) if os.fstat(file).st_size else b""
            )
            for file in self._files
        }
        return [
            pickle.loads(data, buffers=[views[file][start:stop] for start, stop in ranges])
            for data, file, ranges in results
        ]

    def __enter__(self) -> "WorkerPool[Result]":
        return self

    def __exit__(self, *_: object) -> None:
        self._executor.shutdown(cancel_futures=True)
        for file in self._files:
            os.close(file)
