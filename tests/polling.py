"""Polls a condition until it holds."""

import asyncio
import socket
import time
from contextlib import suppress


def is_listening(port, host="127.0.0.1"):
    with suppress(OSError), socket.create_connection((host, port)):
        return True
    return False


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
