"""The leader's serialized writes of the control state."""

from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from gradcode.protocol.environment import LeaderEnvironment
from gradcode.schema.records import ControlState


class ControlWriter:
    """`latest` includes pending changes; `saved` is what the next leader would read."""

    def __init__(self, environment: LeaderEnvironment, state: ControlState) -> None:
        self.latest = self.saved = state
        self._environment = environment
        self.pending_blob: bytes | None = None  # Of the next write. A later one replaces it.
        self._callbacks: list[Callable[[], None]] = []
        self._is_writing = False

    def update(
        self,
        callback: Callable[[], None] | None = None,
        blob: bytes | None = None,
        **changes: Any,
    ) -> None:
        self.latest = replace(self.latest, **changes)
        self.pending_blob = blob or self.pending_blob
        self._callbacks += [callback] if callback else []
        self._write_latest()

    def _write_latest(self) -> None:
        if self._is_writing or self.latest is self.saved:
            return
        state, blob, callbacks = self.latest, self.pending_blob, self._callbacks
        self._is_writing, self.pending_blob, self._callbacks = True, None, []

        def finish_write() -> None:
            self.saved, self._is_writing = state, False
            self._write_latest()
            for callback in callbacks:
                callback()

        self._environment.save_control(state, [blob] if blob else [], finish_write)
