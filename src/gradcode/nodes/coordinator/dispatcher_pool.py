"""Starts as many dispatcher processes as the job needs, and restarts those that exit."""

import asyncio
import logging
import os
import socket
import subprocess
import sys
from collections.abc import Callable

from gradcode.nodes.fork_server import SINGLE_THREAD_BLAS
from gradcode.pki.credentials import Credentials
from gradcode.protocol.leader.dispatchers import count_dispatchers
from gradcode.schema.records import ControlState
from gradcode.transport.connection import Listener

logger = logging.getLogger(__name__)
POLL_SECONDS = 0.5


class DispatcherPool:
    def __init__(self, credentials: Credentials, listener: Listener, thread_count: int) -> None:
        self._credentials, self._listener = credentials, listener
        self._thread_count = thread_count
        self._processes: dict[int, subprocess.Popen[bytes]] = {}

    async def run(self, get_control: Callable[[], ControlState | None]) -> None:
        coordinator_count = len(self._credentials.cluster.coordinators)
        try:
            while True:
                control = get_control()
                group_count = control.job.spec.group_count if control and control.job else 0
                self._resize(count_dispatchers(group_count, coordinator_count, self._thread_count))
                await asyncio.sleep(POLL_SECONDS)
        finally:
            self._resize(0)

    def _resize(self, count: int) -> None:
        for index, process in list(self._processes.items()):
            if process.poll() is not None:
                logger.warning("dispatcher %d has exited with status %d", index, process.returncode)
            if index >= count or process.returncode is not None:
                process.kill()
                self._processes.pop(index).wait()
                self._listener.child_channels.pop(index).close()
        for index in set(range(count)) - self._processes.keys():
            self._start_process(index)

    def _start_process(self, index: int) -> None:
        channel, child_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        arguments = (self._credentials.directory, index, child_end.fileno(), os.getpid())
        with child_end:
            self._processes[index] = subprocess.Popen(
                [sys.executable, "-P", "-m", "gradcode.nodes.dispatcher", *map(str, arguments)],
                stdin=subprocess.DEVNULL,
                env=os.environ | SINGLE_THREAD_BLAS,
                pass_fds=[child_end.fileno()],
            )
        channel.setblocking(False)
        self._listener.child_channels[index] = channel
