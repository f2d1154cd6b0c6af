"""Virtual time, processes that pause and crash, and the connections between them."""

import heapq
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from itertools import count
from random import Random
from typing import TYPE_CHECKING, TypeVar
from unittest.mock import patch

from blake3 import blake3
from cryptography.exceptions import InvalidSignature

from gradcode.common.hashing import Buffer
from gradcode.pki.credentials import Identity, verify_signature
from gradcode.protocol.environment import Executor
from gradcode.protocol.messages import Message

if TYPE_CHECKING:
    from simulation.cluster import Simulation

Result = TypeVar("Result")
Handler = Callable[[], object]
SIGNATURE_SIZE = 64
# Of every executor that computes no gradient, as a fraction of a shard's duration.
KERNEL_DURATION_FRACTION = 0.02
MIN_RETRY_SECONDS, MAX_RETRY_SECONDS = 0.05, 1.0


class Clock:
    def __init__(self) -> None:
        self.now = 1000.0
        self._events: list[tuple[float, int, Handler]] = []
        self._sequence = count()

    def call_at(self, time: float, handler: Handler) -> None:
        heapq.heappush(self._events, (time, next(self._sequence), handler))

    def call_later(self, seconds: float, handler: Handler) -> None:
        self.call_at(self.now + seconds, handler)

    def run_next_event(self) -> None:
        self.now, _, handler = heapq.heappop(self._events)
        handler()


@dataclass(frozen=True)
class HashKey:
    """Replaces Ed25519, which would take most of a simulation's time."""

    key: bytes

    @classmethod
    def from_public_bytes(cls, key: bytes) -> "HashKey":
        return cls(key)

    def sign(self, data: Buffer) -> bytes:
        return blake3(data, key=self.key).digest(SIGNATURE_SIZE)

    def verify(self, signature: bytes, data: Buffer) -> None:
        if signature != self.sign(data):
            raise InvalidSignature


@contextmanager
def use_hash_signatures() -> Iterator[None]:
    def verify_signatures(statements):
        return [verify_signature(*statement) for statement in statements]

    with (
        patch("gradcode.pki.credentials.Ed25519PublicKey", HashKey),
        patch("gradcode.protocol.leader.signature_queue.verify_signatures", verify_signatures),
    ):
        yield


@dataclass(eq=False)
class QueuedFrame:
    message: Message
    starts_at: float
    is_cancelled: bool = False


@dataclass
class Interface:
    """A machine's network interface. A worker shares it with its hosted relay."""

    slowdown_factor: float = 1.0  # Of the latency and the transfer time of what it sends.
    uplink_free_at: float = 0.0
    downlink_free_at: float = 0.0


@dataclass(eq=False)
class Link:
    """An outgoing connection that reconnects by itself, as in gradcode.nodes.links."""

    name: str
    connection: "Connection | None" = None
    retry_seconds: float = MIN_RETRY_SECONDS


class Process:
    """One run of a node, from its start to its crash. The base of each role's Environment."""

    def __init__(self, simulation: "Simulation", identity: Identity) -> None:
        self.simulation = simulation
        self.clock = simulation.clock
        self.identity = identity
        self.name = identity.name
        self.random = Random(simulation.random.getrandbits(64))
        self.is_alive = True
        self.is_offline = False  # No connection from or to it can be opened.
        self.compute_factor = 1.0
        self.interface = Interface()
        self.links: dict[str, Link] = {}
        self.sessions: dict[str, Connection] = {}
        self.queued_frames: deque[QueuedFrame] = deque()
        self.silent_since: float | None = None  # When its heartbeats stopped.
        self._pause_count = 0
        self._deferred: deque[Handler] = deque()
        self._busy_until: dict[Executor, list[float]] = {}

    def get_time(self) -> float:
        return self.clock.now

    def sign(self, statement: bytes) -> bytes:
        return HashKey(self.identity.public_key).sign(statement)

    def submit(
        self, executor: Executor, function: Callable[[], Result], callback: Callable[[Result], None]
    ) -> None:
        threads = self._busy_until.setdefault(executor, [0.0] * self.count_threads(executor))
        ends_at = max(threads[0], self.clock.now) + self.draw_task_seconds(executor)
        heapq.heapreplace(threads, ends_at)
        self.clock.call_at(ends_at, partial(self.run_event, lambda: callback(function())))

    def post_event(self, handler: Handler) -> None:
        """A simulated task runs within the event of its callback."""
        self.run_event(handler)

    def draw_task_seconds(self, executor: Executor) -> float:
        schedule = self.simulation.schedule
        if executor == "signature":
            return schedule.latency_seconds  # Long enough for other frames to overtake the batch.
        seconds = schedule.shard_seconds * self.compute_factor
        seconds *= 1 + schedule.jitter * self.random.random()
        return seconds if executor in ("gradient", "audit") else seconds * KERNEL_DURATION_FRACTION

    def count_threads(self, executor: Executor) -> int:
        return 1 if executor == "gradient" else 4

    def cancel_frames(self, is_obsolete: Callable[[Message], bool]) -> None:
        for frame in self.queued_frames:
            frame.is_cancelled |= frame.starts_at > self.clock.now and is_obsolete(frame.message)

    def handle_frame(self, connection: "Connection", message: Message, payload: Buffer) -> None:
        raise NotImplementedError

    def call_later(self, seconds: float, handler: Handler) -> None:
        self.clock.call_later(seconds, partial(self.run_event, handler))

    def run_event(self, handler: Handler) -> None:
        if self._pause_count:
            self._deferred.append(handler)
        elif self.is_alive:
            handler()

    def pause(self) -> None:
        self._pause_count += 1
        self.silent_since = self.silent_since or self.clock.now

    def resume(self) -> None:
        self._pause_count -= 1
        if self.is_alive and not self._pause_count:
            self.silent_since = None
        while self._deferred and not self._pause_count:
            self.run_event(self._deferred.popleft())

    def crash(self, detection_seconds: float = 0.0) -> None:
        self.is_alive = False
        self.silent_since = self.silent_since or self.clock.now
        self.drop_connections(detection_seconds)

    def drop_connections(self, detection_seconds: float = 0.0) -> None:
        """Close every connection. The peers notice after detection_seconds."""
        connections = [link.connection for link in self.links.values()]
        for connection in filter(None, [*connections, *self.sessions.values()]):
            connection.close(self, detection_seconds)

    def add_link(self, name: str) -> None:
        if name not in self.links:
            self.links[name] = link = Link(name)
            self._connect_link(link)

    def remove_link(self, name: str) -> None:
        if connection := self.links.pop(name).connection:
            connection.close(self)

    def find_link_connection(self, name: str) -> "Connection | None":
        return self.links[name].connection if name in self.links else None

    def accept_connection(self, connection: "Connection") -> None:
        name = connection.client.name
        if connection.is_closed:
            return
        if previous := self.sessions.get(name):
            previous.close(self)
            self.handle_close(previous)
        self.sessions[name] = connection
        self.handle_join(connection)

    def handle_close(self, connection: "Connection") -> None:
        if self.sessions.get(name := connection.client.name) is connection:
            del self.sessions[name]
            self.handle_leave(name)
        link = self.links.get(connection.server.name)
        if link and link.connection is connection:
            link.connection, link.retry_seconds = None, MIN_RETRY_SECONDS
            self._retry_link(link)

    def handle_join(self, connection: "Connection") -> None:
        """A client has connected."""

    def handle_leave(self, name: str) -> None:
        """A client has disconnected."""

    def _connect_link(self, link: Link) -> None:
        server = self.simulation.processes.get(link.name)
        if self.links.get(link.name) is not link:
            return
        if server and server.is_alive and not (server.is_offline or self.is_offline):
            link.connection = Connection(self, server)
        else:
            self._retry_link(link)

    def _retry_link(self, link: Link) -> None:
        seconds = link.retry_seconds * self.random.uniform(0.5, 1)
        link.retry_seconds = min(2 * link.retry_seconds, MAX_RETRY_SECONDS)
        self.call_later(seconds, partial(self._connect_link, link))


class Connection:
    """Frames with payloads arrive in order, and so do those without, which may overtake them.

    Closing it loses the frames in flight.
    """

    def __init__(self, client: Process, server: Process) -> None:
        self.client, self.server = client, server
        self.is_closed = False
        latency = client.simulation.schedule.latency_seconds * (1 + client.random.random())
        server.call_later(latency, partial(server.accept_connection, self))
        client.call_later(latency, lambda: server.is_alive or self.close(client))  # It is reset.
        opens_at = client.clock.now + latency
        # By receiver: the arrival of the last frame without a payload, and of the last with one.
        self._arrivals = {server: [opens_at, opens_at], client: [opens_at, opens_at]}

    def get_peer(self, process: Process) -> Process:
        return self.server if process is self.client else self.client

    def close(self, process: Process, detection_seconds: float = 0.0) -> None:
        self.is_closed, peer = True, self.get_peer(process)
        process.call_later(0, partial(process.handle_close, self))
        peer.call_later(detection_seconds, partial(peer.handle_close, self))

    def send(self, sender: Process, message: Message, payload: Buffer = b"") -> None:
        receiver, simulation, now = self.get_peer(sender), sender.simulation, sender.clock.now
        if self.is_closed:
            return
        payload, frame = bytes(payload), QueuedFrame(message, now)
        simulation.history.record_send(sender, receiver, message, payload)
        arrivals = self._arrivals[receiver]
        sent_at = self._queue_frame(sender, receiver, frame, len(payload)) if payload else now
        arrival = sent_at + simulation.draw_latency(sender, receiver, message, payload)
        arrivals[bool(payload)] = arrival = max(arrival, arrivals[0], arrivals[bool(payload)])

        def deliver_frame() -> None:
            if not (self.is_closed or frame.is_cancelled):
                receiver.handle_frame(self, message, payload)

        sender.clock.call_at(arrival, partial(receiver.run_event, deliver_frame))

    @staticmethod
    def _queue_frame(sender: Process, receiver: Process, frame: QueuedFrame, size: int) -> float:
        """Return when size bytes have passed the sender's uplink and the receiver's downlink."""
        now, source, target = sender.clock.now, sender.interface, receiver.interface
        if source is target:
            return now
        seconds = size * sender.simulation.seconds_per_byte
        frame.starts_at = max(now, source.uplink_free_at)
        source.uplink_free_at = frame.starts_at + seconds * source.slowdown_factor
        target.downlink_free_at = max(now, target.downlink_free_at)
        target.downlink_free_at += seconds * target.slowdown_factor
        while sender.queued_frames and sender.queued_frames[0].starts_at <= now:
            sender.queued_frames.popleft()
        sender.queued_frames.append(frame)
        return max(source.uplink_free_at, target.downlink_free_at)
