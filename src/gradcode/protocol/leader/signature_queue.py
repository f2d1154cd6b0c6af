"""Checks signatures off the event loop. Those that arrive during one batch form the next."""

from collections.abc import Callable
from functools import partial

from gradcode.protocol.environment import Environment
from gradcode.transport.signatures import SignedStatement, verify_signatures

MAX_BATCH_SIZE = 128  # Its callbacks run in one event, which must not delay a step's frames.
Callback = Callable[[bool], None]


class SignatureQueue:
    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._pending: list[tuple[SignedStatement, Callback]] = []
        self._is_busy = False

    def add_statement(self, statement: SignedStatement, callback: Callback) -> None:
        """callback gets whether the signature is valid. Callbacks run in the order of the calls."""
        self._pending.append((statement, callback))
        if not self._is_busy:
            self._start_batch()

    def _start_batch(self) -> None:
        statements, callbacks = zip(*self._pending[:MAX_BATCH_SIZE], strict=True)
        del self._pending[:MAX_BATCH_SIZE]
        self._is_busy, finish = True, partial(self._finish_batch, callbacks)
        self._environment.submit("signature", partial(verify_signatures, statements), finish)

    def _finish_batch(self, callbacks: tuple[Callback, ...], results: list[bool]) -> None:
        self._is_busy = False
        if self._pending:
            self._start_batch()
        for callback, is_valid in zip(callbacks, results, strict=True):
            callback(is_valid)
