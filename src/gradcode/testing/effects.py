"""What faulty state machines need beyond protocol.environment. A simulation implements it too."""

from collections.abc import Callable
from typing import Protocol

from gradcode.schema.job import JobSpec
from gradcode.schema.task import Task

GROUPS_KEY = "groups"  # A JSON object with the group of each worker.


class Channel(Protocol):
    """Write-once values that faulty nodes share."""

    def get_value(self, key: str) -> str | None: ...

    def propose_value(self, key: str, value: str) -> str:
        """Store value unless key has one. Return the stored value."""


class MemoryChannel:
    """The channel of nodes in one process."""

    def __init__(self) -> None:
        self.values: dict[str, str] = {}

    def get_value(self, key: str) -> str | None:
        return self.values.get(key)

    def propose_value(self, key: str, value: str) -> str:
        return self.values.setdefault(key, value)


class Timer(Protocol):
    def call_later(self, seconds: float, callback: Callable[[], None]) -> None:
        """Run callback as an event after seconds."""


class WorkerEffects(Timer, Protocol):
    channel: Channel

    def sleep(self, seconds: float) -> None:
        """Prolong the current computation, which stays cancellable."""

    def reconnect(self) -> None:
        """Close the connection to the leader, and open a new one."""

    def create_task(self, spec: JobSpec) -> Task:
        """Return the task of a variant of the running job."""
