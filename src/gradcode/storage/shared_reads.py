"""Lets concurrent callers share a linearizable read, so that their count does not load etcd."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

T = TypeVar("T")
MAX_CONCURRENT_READ_COUNT = 3  # Above 1, so that one slow read delays no other caller.


class SharedReader(Generic[T]):
    """A caller only gets the result of a read that started after its call, and so none is stale.

    An error or a cancellation affects only the caller that performs the read.
    """

    def __init__(self, read: Callable[[], Awaitable[T]]) -> None:
        self._read = read
        self._slots = asyncio.Semaphore(MAX_CONCURRENT_READ_COUNT)
        self._started_count = 0
        self._latest: tuple[int, T] | None = None  # The highest index with a result, and that.

    async def read_value(self) -> T:
        min_index = self._started_count
        async with self._slots:
            if self._latest and self._latest[0] >= min_index:
                return self._latest[1]
            index = self._started_count
            self._started_count += 1
            value = await self._read()
            if self._latest is None or self._latest[0] < index:
                self._latest = index, value
            return value
