"""Concurrent and failed loads of a BoundedCache."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from gradcode.stores.cache import BoundedCache


def test_concurrent_calls_share_one_load_and_a_failure_is_not_cached():
    loaded_keys = []

    def load_value(key):
        loaded_keys.append(key)
        if len(loaded_keys) == 1:
            raise OSError("the store is unavailable")
        time.sleep(0.05)
        return key.upper()

    cache = BoundedCache(load_value, 4)
    with pytest.raises(OSError, match="unavailable"):
        cache.get_value("a")
    with ThreadPoolExecutor(8) as executor:
        assert list(executor.map(cache.get_value, "a" * 8)) == ["A"] * 8
    assert loaded_keys == ["a", "a"]
