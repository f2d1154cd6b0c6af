"""The threads that encrypt, decrypt and move the payloads of all connections of a process.

They never take the interpreter lock. The event loop starts a transfer and learns of its end from a
pipe, whatever the number of packets in between (journal/design/bulk-streams.md).
"""

import asyncio
import atexit
import os
import select
import threading
import weakref
from collections.abc import Callable
from functools import cache

from gradcode._native import tls
from gradcode.common.hashing import Buffer
from gradcode.common.parallel import get_core_count
from gradcode.transport.openssl import TlsSession

MAX_THREAD_COUNT = 4
# In each iteration the loop moves this much itself, which saves the wakeup of a thread.
MAX_LOOP_BYTES = 1 << 20
# Other callbacks run after this many completions, each a descriptor of four bytes.
COMPLETIONS_PER_CALLBACK = 32

TransferCallback = Callable[[OSError | None], None]


@cache
def _start_threads() -> select.epoll:
    epoll, stop_descriptor = select.epoll(), os.eventfd(0)
    arguments = (epoll.fileno(), stop_descriptor)
    threads = [
        threading.Thread(None, tls.serve_transfers, "transfer", arguments, daemon=True)
        for _ in range(min(max(get_core_count() // 2, 1), MAX_THREAD_COUNT))
    ]
    for thread in threads:
        thread.start()

    def stop_threads(owner_pid: int) -> None:
        """OpenSSL frees its global state when the process exits."""
        if owner_pid == os.getpid():
            os.eventfd_write(stop_descriptor, 1)
            for thread in threads:
                thread.join()

    atexit.register(stop_threads, os.getpid())
    return epoll


os.register_at_fork(after_in_child=_start_threads.cache_clear)


class _Completions:
    """The unfinished transfers of one event loop. Their callbacks keep it and the loop alive."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.transfers: dict[int, tuple[TlsSession, TransferCallback]] = {}  # By descriptor.
        self._loop_bytes = 0
        self._read_descriptor, self.write_descriptor = os.pipe()
        for descriptor in (self._read_descriptor, self.write_descriptor):
            weakref.finalize(self, os.close, descriptor).atexit = False
        loop.add_reader(self._read_descriptor, self._finish_transfers)

    def _finish_transfers(self) -> None:
        data = os.read(self._read_descriptor, 4 * COMPLETIONS_PER_CALLBACK)
        for descriptor in memoryview(data).cast("i"):
            session, callback = self.transfers.pop(descriptor)
            _schedule_callback(session, callback, tls.finish_transfer(session.handle))

    def take_loop_budget(self, size: int) -> bool:
        if self._loop_bytes + size > MAX_LOOP_BYTES:
            return False
        if not self._loop_bytes:
            asyncio.get_running_loop().call_soon(self._reset_loop_budget)
        self._loop_bytes += size
        return True

    def _reset_loop_budget(self) -> None:
        self._loop_bytes = 0


def _schedule_callback(session: TlsSession, callback: TransferCallback, status: int) -> None:
    error = session.create_error(status) if status else None
    asyncio.get_running_loop().call_soon(callback, error)


_completions: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Completions] = (
    weakref.WeakKeyDictionary()
)


def start_transfer(
    session: TlsSession, buffer: Buffer, is_send: bool, callback: TransferCallback
) -> None:
    """Send or fill buffer, then call callback on the running loop.

    Until then the socket must stay open; its shutdown ends the transfer.
    """
    loop = asyncio.get_running_loop()
    if (completions := _completions.get(loop)) is None:
        completions = _completions[loop] = _Completions(loop)
    starts_here = completions.take_loop_budget(len(buffer))
    descriptors = (_start_threads().fileno(), completions.write_descriptor)
    status = tls.start_transfer(session.handle, buffer, is_send, starts_here, *descriptors)
    if status is None:
        completions.transfers[session.socket.fileno()] = (session, callback)
    else:
        _schedule_callback(session, callback, status)
