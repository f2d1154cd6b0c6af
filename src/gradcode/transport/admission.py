"""Who may connect to a listener, and how often: by source address, then by identity.

A handshake costs the server a millisecond before it knows the peer. So a source address pays for
its useless connections, and an identity for the rest (journal/design/quotas.md).
"""

import asyncio
import random
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass, field
from typing import Protocol

from gradcode.pki.credentials import Identity
from gradcode.transport.quotas import Quota, RateLimit

# A source is throttled after a burst of 64 failed handshakes, or beyond one in two seconds.
FAILURE_COST_SECONDS, SOURCE_BURST_SECONDS = 2.0, 128.0
MAX_HANDSHAKES_PER_SOURCE = 32  # At a time. The others wait as bare sockets.
# All throttled sources share a few slots. A failure keeps its slot for a while.
THROTTLED_SLOT_COUNT, THROTTLED_SLOT_SECONDS, THROTTLED_TIMEOUT_SECONDS = 2, 0.25, 2.0
# An identity may open a burst of 30 connections, and then one a second.
CONNECTION_COST_SECONDS, IDENTITY_BURST_SECONDS = 1.0, 30.0
MAX_CONNECTIONS_PER_IDENTITY = 6  # A further one closes the oldest.
MAX_UNSENT_BYTES_PER_IDENTITY = 8 << 20  # Of queued frames, without their payloads.
MIN_SWEEP_SIZE = 256


@dataclass(eq=False)
class Source:
    host: str
    failures: RateLimit = field(default_factory=lambda: RateLimit(SOURCE_BURST_SECONDS))
    tasks: dict[asyncio.Task[None], None] = field(default_factory=dict)  # Oldest first.
    handshakes: asyncio.Semaphore = field(
        default_factory=lambda: asyncio.Semaphore(MAX_HANDSHAKES_PER_SOURCE)
    )

    def is_idle(self, now: float) -> bool:
        return not self.tasks and self.failures.is_full(now)


class _Sweeper:
    """Drops the idle entries of a table whenever its size has doubled."""

    def __init__(self) -> None:
        self._size = MIN_SWEEP_SIZE

    def sweep_table(self, table: "dict[str, Source] | dict[str, Account]", now: float) -> None:
        if len(table) >= self._size:
            for key in [key for key, entry in table.items() if entry.is_idle(now)]:
                del table[key]
            self._size = max(2 * len(table), MIN_SWEEP_SIZE)


class SourceLimiter:
    def __init__(self) -> None:
        self.sources: dict[str, Source] = {}
        self._loop, self._sweeper = asyncio.get_running_loop(), _Sweeper()
        self._free_slot_count = THROTTLED_SLOT_COUNT
        self._waiters: dict[Source, list[asyncio.Future[None]]] = {}  # The next source is first.
        self._random = random.Random()

    def get_source(self, host: str) -> Source:
        if host not in self.sources:
            self._sweeper.sweep_table(self.sources, self._loop.time())
            self.sources[host] = Source(host)
        return self.sources[host]

    def is_throttled(self, source: Source) -> bool:
        return source.failures.get_delay(self._loop.time()) > 0

    def charge_source(self, source: Source, cost_seconds: float) -> None:
        """The debt has a bound, so that an address recovers soon after a flood has ended."""
        now = self._loop.time()
        if source.failures.get_delay(now) < SOURCE_BURST_SECONDS / 8:
            source.failures.charge(now, cost_seconds)

    @asynccontextmanager
    async def admit_handshake(self, source: Source, success_cost: float) -> AsyncIterator[None]:
        """Wait for the source's turn. An exception in the body counts as a failure."""
        async with AsyncExitStack() as stack:
            if not self.is_throttled(source):
                await stack.enter_async_context(source.handshakes)
            if is_throttled := self.is_throttled(source):
                await stack.aclose()
                await self._acquire_slot(source)
                await stack.enter_async_context(asyncio.timeout(THROTTLED_TIMEOUT_SECONDS))
            cost_seconds = FAILURE_COST_SECONDS
            try:
                yield
                cost_seconds = success_cost
            finally:
                self.charge_source(source, cost_seconds)
                if is_throttled:
                    delay = THROTTLED_SLOT_SECONDS if cost_seconds else 0
                    self._loop.call_later(delay, self._release_slot)

    async def _acquire_slot(self, source: Source) -> None:
        if self._free_slot_count:
            self._free_slot_count -= 1
            return
        waiter = self._loop.create_future()
        self._waiters.setdefault(source, []).append(waiter)
        try:
            await waiter
        except asyncio.CancelledError:
            if not waiter.cancelled():
                self._release_slot()
            raise

    def _release_slot(self) -> None:
        """Sources take turns. Within one, a random order gives each attempt of an honest client
        a chance, however many of an attacker's sockets share its address."""
        while self._waiters:
            source = next(iter(self._waiters))
            waiters = [waiter for waiter in self._waiters.pop(source) if not waiter.done()]
            if waiters:
                waiters.pop(self._random.randrange(len(waiters))).set_result(None)
                self._waiters[source] = waiters
                return
        self._free_slot_count += 1


class Client(Protocol):
    def close(self, reason: str) -> None: ...

    def reject(self, message: object) -> None: ...


@dataclass(eq=False)
class Account:
    identity: Identity  # With the latest key that has connected.
    quota: Quota = field(default_factory=lambda: Quota(MAX_UNSENT_BYTES_PER_IDENTITY))
    connections: RateLimit = field(default_factory=lambda: RateLimit(IDENTITY_BURST_SECONDS))
    clients: list[Client] = field(default_factory=list)  # Oldest first.

    def is_idle(self, now: float) -> bool:
        limits = (self.connections, self.quota.frames, self.quota.payload_bytes)
        return not self.clients and all(limit.is_full(now) for limit in limits)


class AccessControl:
    """The denylist and the quotas of one listener's identities. Coordinators have no quota.

    find_denial(peer) returns a false value for a permitted peer. A denied one is disconnected, and
    first gets the returned message unless that is True.
    The handler never sees a new connection of a denied peer.
    """

    def __init__(self, find_denial: Callable[[Identity], object] = lambda _: None) -> None:
        self.find_denial = find_denial
        self._accounts: dict[str, Account] = {}
        self._sweeper = _Sweeper()

    def enforce_denials(self) -> None:
        """Disconnect the denied identities. Call it when the result of find_denial may change."""
        for account in list(self._accounts.values()):
            if account.clients and (message := self.find_denial(account.identity)):
                for client in list(account.clients):
                    client.reject(message)

    def open_account(self, peer: Identity, now: float) -> Account:
        """Make room for a new connection of peer, or raise ConnectionRefusedError."""
        if peer.role == "coordinator":
            return Account(peer, Quota())
        if (account := self._accounts.get(peer.name)) is None:
            self._sweeper.sweep_table(self._accounts, now)
            account = self._accounts[peer.name] = Account(peer)
        if peer.key_generation < account.identity.key_generation:
            raise ConnectionRefusedError(f"{peer.name} has connected with a later key")
        if account.connections.get_delay(now):
            raise ConnectionRefusedError(f"{peer.name} connects too often")
        account.connections.charge(now, CONNECTION_COST_SECONDS)
        if peer.public_key != account.identity.public_key:
            for client in list(account.clients):
                client.close(f"{peer.name} has connected with another key")
        elif len(account.clients) >= MAX_CONNECTIONS_PER_IDENTITY:
            account.clients[0].close(f"{peer.name} has too many connections")
        account.identity = peer
        return account
