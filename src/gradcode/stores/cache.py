"""A bounded least-recently-used cache that can load several keys concurrently."""

import threading
from collections import OrderedDict
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Generic, TypeVar

Key = TypeVar("Key")
Value = TypeVar("Value")


class BoundedCache(Generic[Key, Value]):
    """Keeps the latest results of load, up to a total get_size of capacity, and at least one.

    Thread-safe; concurrent calls for a key share one load, and failures are not cached.
    """

    def __init__(
        self,
        load: Callable[[Key], Value],
        capacity: int,
        get_size: Callable[[Value], int] = lambda value: 1,
    ) -> None:
        self._load, self._capacity, self._get_size = load, capacity, get_size
        self._size = 0
        self._values: OrderedDict[Key, Value] = OrderedDict()
        self._loads: dict[Key, Future[Value]] = {}
        self._lock = threading.Lock()

    def get_value(self, key: Key) -> Value:
        with self._lock:
            if key in self._values:
                self._values.move_to_end(key)
                return self._values[key]
            is_loading = key in self._loads
            future = self._loads.setdefault(key, Future())
        if is_loading:
            return future.result()
        try:
            value = self._load(key)
        except BaseException as error:
            with self._lock:
                del self._loads[key]
            future.set_exception(error)
            raise
        future.set_result(value)
        with self._lock:
            del self._loads[key]
            self._values[key] = value
            self._size += self._get_size(value)
            while self._size > self._capacity and len(self._values) > 1:
                self._size -= self._get_size(self._values.popitem(last=False)[1])
        return value

    def prefetch_keys(self, keys: Iterable[Key]) -> None:
        """Load the absent keys concurrently, so that they cost one storage round trip."""
        absent_keys = [key for key in dict.fromkeys(keys) if key not in self._values]
        if 1 < len(absent_keys) <= self._capacity:
            with ThreadPoolExecutor(len(absent_keys)) as executor:
                list(executor.map(self.get_value, absent_keys))
