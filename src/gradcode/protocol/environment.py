"""The effects that state machines request. Nodes implement them; so does the simulation."""

from collections.abc import Callable, Sequence
from random import Random
from typing import Literal, Protocol, TypeVar

from gradcode.common.hashing import Buffer
from gradcode.protocol.messages import Message, RelayAddress
from gradcode.schema.records import ControlState, VersionRecord
from gradcode.schema.task import FloatArray
from gradcode.training.chain import Checkpoint

Result = TypeVar("Result")
# Each executor has its own threads, so a long gradient never delays an encoding. The kernels
# of "gradient" use all cores; those of "audit" use one, and several run at once.
# "deferred_optimizer" is the exception: it runs on the threads that "optimizer" leaves idle.
Executor = Literal[
    "gradient",
    "audit",
    "coding",
    "update",
    "optimizer",
    "deferred_optimizer",
    "check",
    "signature",
    "batch",
]


class Environment(Protocol):
    def get_time(self) -> float:
        """Return monotonic seconds."""

    def send(self, name: str, message: Message, payload: Buffer = b"") -> None:
        """Queue a frame for the named node, or drop it if there is no connection.

        A frame without a payload may overtake one that has a payload.
        """

    def cancel_frames(self, is_obsolete: Callable[[Message], bool]) -> None:
        """Drop the obsolete frames among those with payloads that have not started to leave."""

    def connect_relays(self, addresses: Sequence[RelayAddress]) -> None:
        """Make these relays reachable by name. Others may cease to be."""

    def submit(
        self,
        executor: Executor,
        function: Callable[[], Result],
        callback: Callable[[Result], None],
    ) -> None:
        """Evaluate function off the event loop; later, pass its result to callback as an event."""

    def post_event(self, handler: Callable[[], None]) -> None:
        """From a function that submit runs: make handler an event, ahead of that callback."""

    def sign(self, statement: bytes) -> bytes: ...


class OwnerEnvironment(Environment, Protocol):
    def stage_payload(self, buffers: Sequence[memoryview], is_shared: bool) -> None:
        """Start to make buffers durable, which save_version may receive.

        With is_shared, they are one blob that the other coordinators stage too, so it is not sent.
        """


class LeaderEnvironment(OwnerEnvironment, Protocol):
    random: Random  # Unpredictable to workers.
    audit_thread_count: int

    def get_unix_time(self) -> float: ...

    def take_traffic(self) -> tuple[int, int]:
        """Return the bytes that all coordinators received and sent since the previous call."""

    def load_weights(
        self, version: int, weights_id: str, callback: Callable[[FloatArray | None], None]
    ) -> None:
        """Restore a saved version. callback gets None unless its weights have this identifier."""

    def save_version(
        self,
        record: VersionRecord,
        payload: Sequence[memoryview],
        checkpoint: Checkpoint,
        callback: Callable[[], None],
    ) -> None:
        """Append a version. Like every save, it never calls back if leadership is lost."""

    def save_control(
        self, state: ControlState, blobs: list[bytes], callback: Callable[[], None]
    ) -> None: ...

    def save_note(self, key: str, value: bytes, callback: Callable[[], None]) -> None:
        """Overwrite a value that the next leader reads."""
