"""HTTPS clients of the other two replicas, and replication to the faster of them."""

import asyncio
import io
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass
from http import HTTPStatus
from typing import Any, TypeVar

import aiohttp
import msgspec

from gradcode.common.cluster_clock import record_peer_time, remove_peer_time
from gradcode.pki.credentials import Credentials
from gradcode.schema.cluster import CoordinatorAddress
from gradcode.storage.entry import Expiry, LeadershipLost, Unavailable
from gradcode.storage.etcd_process import format_url
from gradcode.storage.messages import (
    PATH_PREFIX,
    PROBE_PATH,
    PROBE_SIZE,
    BlobUpload,
    Health,
    Status,
)
from gradcode.storage.progress import LINK_TIMEOUT_S
from gradcode.storage.starvation import Starvation
from gradcode.storage.upload import Uploader
from gradcode.transport.http import create_connector

T = TypeVar("T")

READ_BUFFER_SIZE = 1 << 20
MAX_UNCHUNKED_SIZE = 1 << 20  # aiohttp warns of a larger bytes body.
POLL_TIMEOUT_S = 2.0
PROBE_INTERVAL_S, PROBE_RETRY_INTERVAL_S = 0.5, 0.1
REQUEST_TIMEOUT_S = 900.0
# A read that receives no byte for this long goes to the other peer. A write may take longer.
READ_IDLE_TIMEOUT_S = 20.0
READ_CALLS = frozenset({"entries", "inventory", "pins", "stream", "unpinned"})
RETRY_INTERVAL_S = 0.05
# A peer with this many requests that have outlived their quorum is sent no more.
MAX_STRAGGLER_COUNT = 8


@dataclass
class Traffic:
    """Bytes in the bodies of requests and replies between replicas, except for link probes."""

    sent_bytes: int = 0
    received_bytes: int = 0


class IncompatiblePeer(Unavailable):
    """The peer does not serve PATH_PREFIX, so it runs another release."""


class Peer:
    def __init__(
        self,
        credentials: Credentials,
        address: CoordinatorAddress,
        traffic: Traffic,
        starvation: Starvation,
    ) -> None:
        self.name = address.name
        self.address = address
        self.status: Status | None = None  # None while the peer does not answer.
        self.answered_at = -math.inf
        self.health: Health | None = None  # As of answered_at.
        self.refused_at = -math.inf  # Start of the last poll that found the port closed.
        self.is_incompatible = False  # As of the last poll.
        self.stragglers: set[asyncio.Task[Any]] = set()
        self.probe_received_at = -math.inf
        self._probe_delivered_at = -math.inf
        self._own_name = credentials.identity.name
        self._stalled_at = -math.inf
        self._traffic = traffic
        self._starvation = starvation
        self._reported_time_factor = 1.0
        self._request_timeouts: set[asyncio.Timeout] = set()
        self._context = credentials.create_client_context()
        self._session = self._create_session()
        self._uploader = Uploader(address)

    def _create_session(self) -> aiohttp.ClientSession:
        return aiohttp.ClientSession(
            format_url(self.address.host, self.address.storage_port),
            connector=create_connector(self._context),
            read_bufsize=READ_BUFFER_SIZE,
        )

    @property
    def silent_s(self) -> float:
        return time.monotonic() - self.answered_at

    @property
    def time_factor(self) -> float:
        """The factor on intervals and timeouts if either replica is short of CPU time."""
        return max(self._starvation.time_factor, self._reported_time_factor)

    @property
    def has_stalled_recently(self) -> bool:
        return time.monotonic() - self._stalled_at < REQUEST_TIMEOUT_S

    @property
    def is_linked(self) -> bool:
        """Whether large messages have recently passed in both directions."""
        probed_at = min(self.probe_received_at, self._probe_delivered_at)
        return time.monotonic() - probed_at < LINK_TIMEOUT_S * self.time_factor

    async def send_probe(self) -> None:
        try:
            async with asyncio.timeout(LINK_TIMEOUT_S * self.time_factor):
                await self.call(PROBE_PATH, (self._own_name, bytes(PROBE_SIZE)), object)
        except (Unavailable, TimeoutError):
            await asyncio.sleep(PROBE_RETRY_INTERVAL_S * self.time_factor)
        else:
            self._probe_delivered_at = time.monotonic()
            await asyncio.sleep(PROBE_INTERVAL_S * self.time_factor)

    async def close(self) -> None:
        remove_peer_time(self.name)
        self._uploader.close_idle_streams()
        await self._session.close()

    async def poll_status(self) -> None:
        """Keep status current. Requests to a silent peer are aborted here, whatever their size."""
        timeout_count = 0
        while True:
            started_at = time.monotonic()
            try:
                async with asyncio.timeout(POLL_TIMEOUT_S * self.time_factor):
                    self.status = await self.call("status", None, Status)
                self.health, self.is_incompatible = self.status.health, False
                self._reported_time_factor = self.status.time_factor
                self.answered_at, timeout_count = time.monotonic(), 0
                if self.status.unix_time:
                    record_peer_time(self.name, self.status.unix_time, started_at)
            except Unavailable as error:
                self.status, self.is_incompatible = None, isinstance(error, IncompatiblePeer)
                if isinstance(getattr(error.__cause__, "os_error", None), ConnectionRefusedError):
                    self.refused_at = started_at
            except TimeoutError:
                self.status, timeout_count = None, timeout_count + 1
                self.is_incompatible = False
                if timeout_count > 1:
                    # Closing a session does not wake a request that awaits the rest of a body.
                    while self._request_timeouts:
                        self._request_timeouts.pop().reschedule(0)
                    session, self._session = self._session, self._create_session()
                    self._uploader.close_idle_streams()
                    await session.close()
            interval_s = 0.2 if self.status and self.status.has_quorum else 0.1
            await asyncio.sleep(interval_s * self.time_factor)

    @asynccontextmanager
    async def _abort_on_silence(self) -> AsyncIterator[None]:
        async with asyncio.timeout(None) as timeout:
            self._request_timeouts.add(timeout)
            try:
                yield
            finally:
                self._request_timeouts.discard(timeout)

    async def request(self, method: str, path: str, body: bytes = b"") -> bytes:
        """Return the reply's body. Raise KeyError if the peer lacks the resource."""
        traffic = Traffic() if path == PROBE_PATH else self._traffic
        traffic.sent_bytes += len(body)
        idle_timeout_s = READ_IDLE_TIMEOUT_S if method == "GET" or path in READ_CALLS else None
        try:
            async with (
                self._abort_on_silence(),
                self._session.request(
                    method,
                    PATH_PREFIX + path,
                    data=io.BytesIO(body) if len(body) > MAX_UNCHUNKED_SIZE else body,
                    server_hostname=self.name,
                    timeout=aiohttp.ClientTimeout(REQUEST_TIMEOUT_S, sock_read=idle_timeout_s),
                ) as response,
            ):
                reply = await response.read()
        except (aiohttp.ClientError, OSError, RuntimeError) as error:  # RuntimeError: aborted.
            if isinstance(error, aiohttp.ServerTimeoutError):
                self._stalled_at = time.monotonic()
            raise Unavailable(f"{self.name}: {path}: {error!r}") from error
        traffic.received_bytes += len(reply)
        if response.status == HTTPStatus.OK:
            return reply
        message = f"{self.name}: {path}: {reply[:300].decode(errors='replace')}"
        if response.status == HTTPStatus.GONE:
            raise KeyError(message)
        if response.status == HTTPStatus.CONFLICT:
            raise LeadershipLost(message)
        if response.status == HTTPStatus.NOT_FOUND:
            raise IncompatiblePeer(message)
        raise Unavailable(message)

    async def upload_blob(
        self,
        digest: str,
        buffers: Sequence[memoryview],
        expiry: Expiry | None = None,
        is_probe: bool = False,
    ) -> str:
        """Return the incarnation of the peer that has made the concatenation of buffers durable."""
        size = sum(map(len, buffers))
        self._traffic.sent_bytes += size

        async def announce_blob(secret: bytes, is_new: bool) -> str:
            upload = BlobUpload(digest, size, expiry, secret, is_new, is_probe)
            return await self.call("blob", upload, str)

        try:
            async with self._abort_on_silence():
                return await self._uploader.send_blob(buffers, announce_blob)
        except OSError as error:
            raise Unavailable(f"{self.name}: blob {digest}: {error!r}") from error

    async def call(self, path: str, argument: object, reply_type: type[T]) -> T:
        reply = await self.request("POST", path, msgspec.msgpack.encode(argument))
        return msgspec.msgpack.decode(reply, type=reply_type)


async def call_fastest(peers: list[Peer], function: Callable[[Peer], Awaitable[T]]) -> T:
    """Call function on every peer, with retries, and return the first result.

    A request that is in flight by then continues in the background.
    """
    result: asyncio.Future[T] = asyncio.get_running_loop().create_future()

    async def call_peer(peer: Peer) -> None:
        while True:
            if peer.status is not None and len(peer.stragglers) < MAX_STRAGGLER_COUNT:
                try:
                    value = await function(peer)
                    if not result.done():
                        result.set_result(value)
                except Unavailable:
                    pass
                except Exception as error:
                    if not result.done():
                        result.set_exception(error)
            await asyncio.wait([result], timeout=RETRY_INTERVAL_S)
            if result.done():
                return

    tasks = [asyncio.create_task(call_peer(peer)) for peer in peers]
    try:
        return await result
    finally:
        for peer, task in zip(peers, tasks, strict=True):
            if peer.status is None:
                task.cancel()
            peer.stragglers.add(task)
            task.add_done_callback(peer.stragglers.discard)
