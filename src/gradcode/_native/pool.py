"""Recycling of large arrays, so that a step causes no page faults."""

import mmap
import weakref
from collections import deque
from contextlib import suppress
from math import inf

import numpy as np
from numpy.typing import DTypeLike, NDArray

from gradcode._native.arrays import allocate_array, fill_vector

# The C library recycles smaller allocations itself.
MIN_POOLED_SIZE = 1 << 20


def map_array(length: int, dtype: DTypeLike) -> NDArray:
    """Return an array that takes memory only where it is written, and only while it is used."""
    return np.frombuffer(mmap.mmap(-1, length * np.dtype(dtype).itemsize, mmap.MAP_PRIVATE), dtype)


class ArrayPool:
    """Arrays of one length and type. Memory returns when an array and all its views are gone."""

    def __init__(self, length: int, dtype: DTypeLike, max_idle_count: int = 2) -> None:
        self._length, self._dtype = length, np.dtype(dtype)
        self._idle: deque[mmap.mmap] = deque()
        self._max_idle_count, self._reserved_count = max_idle_count, 0
        self._used: weakref.WeakValueDictionary[int, NDArray] = weakref.WeakValueDictionary()
        # An array that is released while this many others exist is freed.
        self.max_retained_count: float = inf

    @property
    def used_count(self) -> int:
        """The number of pooled arrays that are still referenced."""
        return len(self._used)

    def release_surplus_arrays(self) -> None:
        """Keep only the idle array that the next step needs."""
        with suppress(IndexError):  # Another thread has taken it.
            while len(self._idle) > 1:
                self._idle.popleft()

    def reserve_arrays(self, count: int) -> None:
        """Free or add idle arrays so that count stay resident, those in use included."""
        self._reserved_count = count
        arrays = [self.allocate_array() for _ in range(count - self.used_count)]
        self._idle.clear()
        for array in arrays:
            fill_vector(array, 0)

    def allocate_array(self) -> NDArray:
        """Return an uninitialized, aligned array. Any thread may call this."""
        size = self._length * self._dtype.itemsize
        if size < MIN_POOLED_SIZE:
            return allocate_array(self._length, self._dtype)
        try:
            memory = self._idle.pop()
        except IndexError:
            memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
            with suppress(AttributeError, OSError):  # The system has no transparent huge pages.
                memory.madvise(mmap.MADV_HUGEPAGE)
        array = np.frombuffer(memory, self._dtype)
        weakref.finalize(array, self._recycle_memory, memory).atexit = False
        self._used[id(array)] = array
        return array

    def _recycle_memory(self, memory: mmap.mmap) -> None:
        used_count = sum(reference() is not None for reference in self._used.valuerefs())
        limit = max(self._reserved_count, used_count + self._max_idle_count)
        if used_count + len(self._idle) < min(limit, self.max_retained_count):
            self._idle.append(memory)
