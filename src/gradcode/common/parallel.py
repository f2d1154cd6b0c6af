"""Thread count and cooperative interruption for numerical kernels."""

import os
import threading
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import cache

_thread_count = 1
_local = threading.local()


class ComputationCancelled(BaseException):
    """The result of the current computation is no longer needed."""


def get_core_count() -> int:
    return len(os.sched_getaffinity(0))


def set_thread_count(thread_count: int) -> None:
    """Set the number of threads that kernels use. Results do not depend on it."""
    global _thread_count
    _thread_count = thread_count


def use_one_thread() -> None:
    """Make the kernels that this thread calls run on it alone."""
    _local.thread_count = 1


def is_limited_to_one_thread() -> bool:
    """Return whether this thread has called use_one_thread."""
    return hasattr(_local, "thread_count")


def get_thread_count() -> int:
    return getattr(_local, "thread_count", _thread_count)


@cache
def _get_executor(thread_count: int, process_id: int) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(thread_count - 1, thread_name_prefix="kernel")


def run_in_ranges(
    function: Callable[[int, int], object], item_count: int, min_size: int = 1
) -> None:
    """Call function(start, stop) on disjoint ranges that cover range(item_count), in parallel.

    No range is split below min_size items. function must not call run_in_ranges.
    """
    raise_if_cancelled()
    range_count = min(get_thread_count(), item_count // min_size)
    if range_count <= 1:
        function(0, item_count)
        return
    bounds = [item_count * index // range_count for index in range(range_count + 1)]
    executor = _get_executor(_thread_count, os.getpid())
    futures = [executor.submit(function, *bounds[i : i + 2]) for i in range(1, range_count)]
    try:
        function(*bounds[:2])
    finally:
        for future in futures:
            future.result()


def run_in_chunks(
    function: Callable[[int, int], object],
    item_count: int,
    min_size: int = 1,
    max_size: int | None = None,
) -> None:
    """Like run_in_ranges, but each thread takes the next range when it has finished one.

    The ranges shrink toward min_size, so threads end together even if items or cores are uneven.
    Cancellation is checked before each range.
    """
    ranges: deque[tuple[int, int]] = deque()
    start, divisor = 0, 2 * get_thread_count() - 1
    while start < item_count:
        size = max(min_size, -(-(item_count - start) // divisor))
        ranges.append((start, start := min(start + min(size, max_size or size), item_count)))
    event = getattr(_local, "event", None)

    def run_ranges(_start: int, _stop: int) -> None:
        while event is None or not event.is_set():
            try:
                bounds = ranges.popleft()
            except IndexError:
                return
            function(*bounds)

    run_in_ranges(run_ranges, len(ranges))
    raise_if_cancelled()


@contextmanager
def cancel_on(event: threading.Event) -> Iterator[None]:
    """Make this thread's kernels raise ComputationCancelled once event is set."""
    _local.event = event
    try:
        yield
    finally:
        _local.event = None


def raise_if_cancelled() -> None:
    event = getattr(_local, "event", None)
    if event is not None and event.is_set():
        raise ComputationCancelled
