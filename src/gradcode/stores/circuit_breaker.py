"""Makes reads from a store that hangs or fails slowly fail at once, until it answers again."""

import threading
from collections.abc import Callable
from concurrent.futures import Future, wait

from gradcode.common.hashing import Buffer
from gradcode.schema.task import BlobReader

WAIT_SECONDS = 5.0
DELAY_SECONDS = 0.4  # Below the least time after which the leader calls a step stalled.
MAX_PENDING_COUNT = 64  # Bounds the running reads without a caller, and the unclaimed results.


class CircuitBreaker:
    """A read outlives its caller's wait, and the next call for the digest gets its result.

    The breaker opens when a read fails or outlasts WAIT_SECONDS, and closes when one succeeds or
    gets a 403 or 404. While it is open, calls start a read but do not wait for it. A call runs
    on_delay if the breaker is open, or once it has waited for DELAY_SECONDS. Thread-safe.
    """

    def __init__(
        self, read_blob: BlobReader, on_delay: Callable[[], object] = lambda: None
    ) -> None:
        self._read_blob, self._on_delay = read_blob, on_delay
        self._pending: dict[str, Future[Buffer]] = {}
        self._error: str | None = None  # Why the breaker is open.
        self._lock = threading.Lock()

    def read_blob(self, digest: str) -> Buffer:
        """Raise OSError if the blob is not available now."""
        with self._lock:
            future, error = self._pending.pop(digest, None), self._error
            if future is None or (future.done() and future.exception()):
                if error and sum(not f.done() for f in self._pending.values()) >= MAX_PENDING_COUNT:
                    raise OSError(error)
                future = Future()
                threading.Thread(target=self._run_read, args=[digest, future], daemon=True).start()
        if error or not wait([future], min(DELAY_SECONDS, WAIT_SECONDS)).done:
            self._on_delay()
        if wait([future], 0 if error else WAIT_SECONDS - DELAY_SECONDS).done:
            return future.result()
        with self._lock:
            self._pending[digest] = future
            finished = [key for key, other in self._pending.items() if other.done()]
            for key in finished[:-MAX_PENDING_COUNT]:
                del self._pending[key]
            if error is None:
                error = f"the store has not answered for {WAIT_SECONDS:g} s"
                self._error = None if future.done() else error
        raise OSError(error)

    def _run_read(self, digest: str, future: Future[Buffer]) -> None:
        try:
            data = self._read_blob(digest)
        except Exception as error:
            with self._lock:
                is_answer = isinstance(error, FileNotFoundError | PermissionError)
                self._error = None if is_answer else str(error)
                future.set_exception(error)
        else:
            with self._lock:
                self._error = None
                future.set_result(data)
