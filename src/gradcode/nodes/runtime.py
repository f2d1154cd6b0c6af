"""The process-wide set-up of a node, and the executors behind its state machine."""

import asyncio
import ctypes
import gc
import logging
import os
import resource
import signal
import sys
import time
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from math import inf
from typing import Protocol, TypeVar

import uvloop

from gradcode.common.hashing import Buffer
from gradcode.common.parallel import limit_to_one_thread, use_one_thread
from gradcode.pki.credentials import Credentials
from gradcode.protocol.environment import Executor
from gradcode.protocol.messages import Message, RelayAddress

Result = TypeVar("Result")
M_TRIM_THRESHOLD, M_MMAP_MAX, M_ARENA_MAX = -1, -4, -8
# A kernel thread that returns to Python must not wait 5 ms for the interpreter lock.
SWITCH_INTERVAL_SECONDS = 0.0005
MAX_TICK_DELAY_SECONDS = 0.005
# A shorter coding task runs on the event loop, since two handoffs between threads take as long.
MAX_INLINE_SECONDS = 0.0015
# Gradients yield the processor to encoding, transfers and updates, which a step waits for.
GRADIENT_NICENESS = 10
# The next step does not wait for these, so they start after the queued frames have been written.
BACKGROUND_EXECUTORS = ("audit", "check", "batch")
# A kernel that waited for the shared pool would queue behind a gradient.
INITIALIZERS: dict[Executor, Callable[[], object]] = {
    "gradient": partial(os.nice, GRADIENT_NICENESS),  # On Linux, of this thread and its pool.
    "audit": use_one_thread,
}


class Node(Protocol):
    async def run(self) -> None: ...


class Network:
    """The connections of a node, as protocol.environment.Environment describes them."""

    def send_frame(self, name: str, message: Message, payload: Buffer) -> None:
        raise NotImplementedError

    def cancel_frames(self, is_obsolete: Callable[[Message], bool]) -> None:
        raise NotImplementedError

    def connect_relays(self, addresses: Sequence[RelayAddress]) -> None:
        """Relays connect to coordinators, so those need not override this."""


def yield_to_steps() -> None:
    """Give the kernels of this thread one core, and only while no step needs it."""
    use_one_thread()
    os.nice(GRADIENT_NICENESS)


def configure_allocator() -> None:
    """Keep freed memory, so that a step reuses the buffers of the last without page faults."""
    set_allocator_option = ctypes.CDLL(None).mallopt
    set_allocator_option(M_ARENA_MAX, 1)
    set_allocator_option(M_MMAP_MAX, 0)
    set_allocator_option(M_TRIM_THRESHOLD, 2**31 - 1)


def run_node(node: Node) -> None:
    """Run node until SIGTERM or SIGINT. Its connections then close, which is a clean leave."""
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    configure_allocator()
    sys.setswitchinterval(SWITCH_INTERVAL_SECONDS)
    gc.freeze()
    gc.set_threshold(20_000, 5, 5)

    async def run_until_signal() -> None:
        task = asyncio.create_task(node.run())
        ignores_interrupt = signal.getsignal(signal.SIGINT) is signal.SIG_IGN
        for signal_number in [signal.SIGTERM] + [signal.SIGINT] * (not ignores_interrupt):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with suppress(asyncio.CancelledError):
            await task

    uvloop.run(run_until_signal())


def trim_heap() -> None:
    """Return freed memory to the system. Call it after work whose buffers no step reuses."""
    ctypes.CDLL(None).malloc_trim(0)


async def wait_for_tick(seconds: float) -> None:
    due_at = time.monotonic() + seconds
    await asyncio.sleep(seconds)
    if time.monotonic() - due_at > MAX_TICK_DELAY_SECONDS:
        # This process was stalled. Replies that wait in its sockets are not late.
        await asyncio.sleep(MAX_TICK_DELAY_SECONDS)


class NodeEnvironment:
    """Implements protocol.environment.Environment. `failure` ends the owner's run."""

    def __init__(
        self,
        credentials: Credentials,
        network: Network,
        thread_counts: Mapping[Executor, int],
    ) -> None:
        self._credentials = credentials
        self._send = network.send_frame
        self.cancel_frames, self.connect_relays = network.cancel_frames, network.connect_relays
        self._loop = asyncio.get_running_loop()
        self.executors = {
            name: ThreadPoolExecutor(count, name, INITIALIZERS.get(name))
            for name, count in thread_counts.items()
        }
        self.failure: asyncio.Future[None] = self._loop.create_future()
        self._coding_seconds: dict[str, float] = {}  # The last CPU time, by function name.
        self._inline_tasks: deque[Callable[[], None]] = deque()

    def get_time(self) -> float:
        return time.monotonic()

    def send(self, name: str, message: Message, payload: Buffer = b"") -> None:
        self._send(name, message, payload)

    def sign(self, statement: bytes) -> bytes:
        return self._credentials.sign(statement)

    def submit(
        self,
        executor: Executor,
        function: Callable[[], Result],
        callback: Callable[[Result], None],
    ) -> None:
        if executor in BACKGROUND_EXECUTORS:
            submit = partial(self._submit_to_thread, executor, function, callback)
            self._loop.call_soon(self.run_event, submit)
        elif executor == "coding":
            self._submit_coding_task(function, callback)
        else:
            self._submit_to_thread(executor, function, callback)

    def _submit_to_thread(
        self, executor: Executor, function: Callable[[], Result], callback: Callable[[Result], None]
    ) -> None:
        def schedule_callback(future: Future[Result]) -> None:
            self.post_event(lambda: callback(future.result()))

        if not self.failure.done():
            self.executors[executor].submit(function).add_done_callback(schedule_callback)

    def _submit_coding_task(
        self, function: Callable[[], Result], callback: Callable[[Result], None]
    ) -> None:
        name = getattr(function, "func", function).__qualname__

        def run_task() -> Result:
            started_at = time.thread_time()
            with limit_to_one_thread():
                result = function()
            self._coding_seconds[name] = time.thread_time() - started_at
            return result

        if self._coding_seconds.get(name, inf) > MAX_INLINE_SECONDS:
            self._submit_to_thread("coding", run_task, callback)
            return
        if not self._inline_tasks:
            self._loop.call_soon(self._run_inline_task)
        self._inline_tasks.append(lambda: callback(run_task()))

    def _run_inline_task(self) -> None:
        """Run one task for each iteration of the loop, so that the sockets are served between."""
        self.run_event(self._inline_tasks[0])
        self._inline_tasks.popleft()
        if self._inline_tasks:
            self._loop.call_soon(self._run_inline_task)

    def post_event(self, handler: Callable[[], None]) -> None:
        """Schedule run_event(handler) on the event loop, from any thread."""
        with suppress(RuntimeError):  # The loop is closed.
            self._loop.call_soon_threadsafe(self.run_event, handler)

    def run_event(self, handler: Callable[[], None]) -> None:
        if not self.failure.done():
            try:
                handler()
            except Exception as error:
                self.fail(error)

    def fail(self, error: BaseException) -> None:
        if not self.failure.done():
            self.failure.set_exception(error)

    def log_failure(self, message: str) -> None:
        logging.getLogger(__name__).error(message, exc_info=self.failure.exception())

    def close(self) -> None:
        self.failure.cancel()
        for executor in self.executors.values():
            executor.shutdown(wait=False, cancel_futures=True)
