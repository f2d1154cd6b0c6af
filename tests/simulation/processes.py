"""Virtual time, processes that pause and crash, and the connections between them."""

import heapq
from collections import defaultdict, deque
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
from gradcode.pki.credentials import Identity
from gradcode.protocol.environment import Executor
from gradcode.protocol.messages import Message

if TYPE_CHECKING:
    from simulation.cluster import Simulation

Result = TypeVar("Result")
Handler = Callable[[], object]
SIGNATURE_SIZE = 64
# Of every executor that computes no gradient, as a fraction of a shard's duration.
KERNEL_DURATION_FRACTION = 0.02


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
    with patch("gradcode.pki.credentials.Ed25519PublicKey", HashKey):
        yield


class Process:
    """One run of a node, from its start to its crash. The base of each role's Environment."""

    def __init__(self, simulation: "Simulation", identity: Identity) -> None:
        self.simulation = simulation
        self.clock = simulation.clock
        self.identity = identity
        self.name = identity.name
        self.random = Random(simulation.random.getrandbits(64))
        self.is_alive = True
        self.compute_factor = 1.0
        self.latency_factor = 1.0
        self._pause_count = 0
        self._deferred: deque[Handler] = deque()
        self._busy_until: defaultdict[Executor, float] = defaultdict(float)

    def get_time(self) -> float:
        return self.clock.now

    def sign(self, statement: bytes) -> bytes:
        return HashKey(self.identity.public_key).sign(statement)

    def submit(
        self,
        executor: Executor,
        function: Callable[[], Result],
        callback: Callable[[Result], None],
    ) -> None:
        schedule = self.simulation.schedule
        seconds = schedule.shard_seconds * self.compute_factor
        seconds *= 1 + schedule.jitter * self.random.random()
        seconds *= 1 if executor in ("gradient", "audit") else KERNEL_DURATION_FRACTION
        start = self.clock.now
        if not self.is_parallel(executor):
            start = max(start, self._busy_until[executor])
        self._busy_until[executor] = start + seconds
        self.call_later(start + seconds - self.clock.now, lambda: callback(function()))

    def is_parallel(self, executor: Executor) -> bool:
        return False

    def handle_frame(self, sender: "Process", message: Message, payload: Buffer) -> None:
        raise NotImplementedError

    def call_later(self, seconds: float, handler: Handler) -> None:
        self.clock.call_later(seconds, partial(self.run_event, handler))

    def run_event(self, handler: Handler) -> None:
        if self._pause_count:
            self._deferred.append(handler)
        elif self.is_alive:
            handler()

    def start_ticks(self, core) -> None:
        due_at = self.clock.now + core.tick_seconds

        def run_tick() -> None:
            core.handle_tick()
            self.start_ticks(core)

        def start_tick() -> None:
            if self.clock.now > due_at:  # After a pause, the queued frames are read first.
                self.call_later(0, run_tick)
            else:
                run_tick()

        self.clock.call_at(due_at, partial(self.run_event, start_tick))

    def pause(self) -> None:
        self._pause_count += 1

    def resume(self) -> None:
        self._pause_count -= 1
        while self._deferred and not self._pause_count:
            self.run_event(self._deferred.popleft())


class Connection:
    """Delivers frames in order in each direction. Closing it loses those in flight."""

    def __init__(self, client: Process, server: Process) -> None:
        self.client = client
        self.server = server
        self.is_closed = False
        self._last_arrival = {client.name: 0.0, server.name: 0.0}

    def send(self, sender: Process, message: Message, payload: Buffer = b"") -> None:
        receiver = self.server if sender is self.client else self.client
        simulation = sender.simulation
        simulation.history.record_send(sender, receiver, message, payload)
        seconds = simulation.draw_latency(sender, receiver, message, payload)
        arrival = max(sender.clock.now + seconds, self._last_arrival[receiver.name])
        self._last_arrival[receiver.name] = arrival

        def deliver_frame() -> None:
            if not self.is_closed:
                receiver.handle_frame(sender, message, payload)

        sender.clock.call_at(arrival, partial(receiver.run_event, deliver_frame))
