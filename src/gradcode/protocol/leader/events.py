"""The leader's recent decisions, for the log and the status."""

import logging
from collections import deque
from collections.abc import Callable

from gradcode.redaction import escape_surrogates
from gradcode.schema.status import Event

logger = logging.getLogger("gradcode.leader")


class EventLog:
    def __init__(self, get_unix_time: Callable[[], float]) -> None:
        self._get_unix_time = get_unix_time
        self.recent: deque[Event] = deque(maxlen=200)

    def add_event(self, kind: str, version: int, message: str) -> None:
        self.recent.append(Event(self._get_unix_time(), kind, version, escape_surrogates(message)))
        logger.info(message, extra={"event": kind, "version": version})
