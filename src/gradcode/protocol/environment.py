"""The effects that state machines request. Nodes implement them; so does the simulation."""

from collections.abc import Callable, Sequence
from random import Random
from typing import Literal, Protocol, TypeVar

from gradcode.common.hashing import Buffer
from gradcode.protocol.messages import Message, UpdateManifest
from gradcode.schema.records import ControlState, VersionRecord
from gradcode.schema.task import FloatArray
from gradcode.training.chain import Checkpoint

Result = TypeVar("Result")
# Each executor has its own threads, so a long gradient never delays an encoding. The kernels
# of "gradient" use all cores; those of "audit" use one, and several run at once.
Executor = Literal["gradient", "audit", "coding", "optimizer", "check", "batch"]


class Environment(Protocol):
    def get_time(self) -> float:
        """Return monotonic seconds."""

    def send(self, name: str, message: Message, payload: Buffer = b"") -> None:
        """Queue a frame for the named node, or drop it if there is no connection."""

    def submit(
        self,
        executor: Executor,
        function: Callable[[], Result],
        callback: Callable[[Result], None],
    ) -> None:
        """Evaluate function off the event loop; later, pass its result to callback as an event."""

    def sign(self, statement: bytes) -> bytes: ...


class LeaderEnvironment(Environment, Protocol):
    random: Random  # Unpredictable to workers.
    audit_thread_count: int

    def get_unix_time(self) -> float: ...

    def count_held_states(self) -> int:
        """Return the number of states older than the saved one that a snapshot still occupies."""

    def take_traffic(self) -> tuple[int, int]:
        """Return the bytes that all coordinators received and sent since the previous call."""

    def publish_chunk(
        self, parent_id: str, index: int, chunk: Buffer, relay_names: Sequence[str]
    ) -> None:
        """Push a chunk of parent_id's update to the workers.

        Workers expect it from the relays that chunk_routes selects, or from the leader if they
        have none. A later chunk with the same index replaces this one.
        """

    def publish_update(self, weights_id: str, update: UpdateManifest, chunks: list[Buffer]) -> None:
        """Make an update available for download."""

    def stage_payload(self, buffers: Sequence[memoryview]) -> None:
        """Start to replicate buffers that save_version may receive."""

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
