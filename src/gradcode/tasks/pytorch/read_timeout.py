"""Interrupts a read of a user's dataset that blocks while a job is prepared.

The read stays in its thread, because a dataset may hold thread-bound objects such as an SQLite
connection. A signal interrupts it.
"""

import logging
import os
import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from gradcode.errors import GradcodeError

logger = logging.getLogger("gradcode.data")
TICK_COUNT = 60  # In one timeout. Counting them, unlike a clock, omits a pause of the process.
TIMEOUT_SIGNAL = signal.SIGUSR2
UNINTERRUPTIBLE_SECONDS = 600.0
_reads: dict[int, list[Any]] = {}  # By thread: a list with the key that it reads, new in each read.


class ReadTimeout(GradcodeError):
    pass


class _Interrupt(BaseException):
    """A dataset's own `except Exception` does not catch it."""


def read_samples(read: Callable[[Any], Any], keys: list[Any]) -> list[Any]:
    """Return read(key) for each key. limit_read_time applies to each call separately."""
    thread_id, samples = threading.get_ident(), []
    try:
        for key in keys:
            _reads[thread_id] = [key]
            samples.append(read(key))
    finally:
        _reads.pop(thread_id, None)
    return samples


class _Watchdog(threading.Thread):
    def __init__(self, timeout: float) -> None:
        super().__init__(name="read timeout", daemon=True)
        self.stop_event = threading.Event()
        self._timeout, self._reader_id = timeout, threading.get_ident()
        self._blocked_read: list[Any] = []

    def run(self) -> None:
        previous_read, tick_count = None, 0
        while not self.stop_event.wait(self._timeout / TICK_COUNT):
            read = _reads.get(self._reader_id)
            tick_count = tick_count + 1 if read and read is previous_read else 0
            previous_read = read
            if read and tick_count >= TICK_COUNT:
                self._blocked_read = read
                signal.pthread_kill(self._reader_id, TIMEOUT_SIGNAL)
                if self._timeout * (tick_count / TICK_COUNT - 1) > UNINTERRUPTIBLE_SECONDS:
                    logger.error("%s, and cannot be interrupted", self._describe_read())
                    os._exit(1)  # The process is a command, or the child of Client.submit.

    def interrupt_read(self, *_: object) -> None:
        if _reads.get(self._reader_id) is self._blocked_read:
            raise _Interrupt(self._describe_read())

    def _describe_read(self) -> str:
        key = self._blocked_read[0]
        subject = f"the batch of sample {key[0]}" if isinstance(key, list) else f"sample {key}"
        return f"a read of {subject} of the dataset has not returned in {self._timeout:g} s"


@contextmanager
def limit_read_time(timeout: float) -> Iterator[None]:
    """Raise ReadTimeout if one read of read_samples takes longer than timeout seconds."""
    if threading.current_thread() is not threading.main_thread():  # It cannot handle a signal.
        yield
        return
    watchdog = _Watchdog(timeout)
    previous_handler = signal.signal(TIMEOUT_SIGNAL, watchdog.interrupt_read)
    watchdog.start()
    try:
        yield
    except _Interrupt as error:
        raise ReadTimeout(str(error)) from error
    finally:
        watchdog.stop_event.set()
        watchdog.join()
        signal.signal(TIMEOUT_SIGNAL, previous_handler or signal.SIG_DFL)
