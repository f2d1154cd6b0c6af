"""Polls a condition until it holds."""

import asyncio
import time


def wait_until(condition, timeout=120, interval=0.02):
    """Return the first true value of condition()."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"the condition is still false after {timeout} s"
        time.sleep(interval)
    return value


async def wait_until_async(condition, interval=0.02):
    """Return the first true value of condition(). The test's timeout limits the wait."""
    while not (value := condition()):
        await asyncio.sleep(interval)
    return value
