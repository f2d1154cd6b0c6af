"""Decides between processes that present the same credentials: the first keeps the session."""

from dataclasses import dataclass, field

from gradcode.protocol.messages import Hello
from gradcode.transport.connection import Connection

# A holder that is still heard this long after another process's Hello has not been restarted.
DUPLICATE_SECONDS = 3.0
MAX_WAITING_COUNT = 4


@dataclass
class Contest:
    """The connections that wait for the session of one name."""

    hellos: dict[Connection, Hello] = field(default_factory=dict)
    seconds: float = 0.0
    dismissed: set[Connection] = field(default_factory=set)

    def add_connection(self, connection: Connection, hello: Hello) -> None:
        self.hellos[connection] = hello
        if len(self.hellos) > MAX_WAITING_COUNT:
            del self.hellos[oldest := next(iter(self.hellos))]
            oldest.close()

    def advance(self, seconds: float) -> list[Connection]:
        """Call while the holder is heard. Return the connections that are new duplicates."""
        self.hellos = {item: hello for item, hello in self.hellos.items() if not item.is_closed}
        self.seconds += seconds
        if self.seconds <= DUPLICATE_SECONDS:
            return []
        duplicates = [item for item in self.hellos if item not in self.dismissed]
        self.dismissed = set(self.hellos)
        return duplicates
