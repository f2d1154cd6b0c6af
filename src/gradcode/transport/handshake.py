"""TCP connections and TLS handshakes on non-blocking sockets."""

import asyncio
import contextlib
import errno
import logging
import os
import select
import socket
from collections.abc import Awaitable, Callable, Iterator
from typing import TYPE_CHECKING

from aiohappyeyeballs import start_connection
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.x509 import InvalidVersion

from gradcode.pki.credentials import Identity, parse_identity
from gradcode.transport.admission import FAILURE_COST_SECONDS, Source, SourceLimiter
from gradcode.transport.openssl import TlsSession
from gradcode.transport.resolver import resolve_host

if TYPE_CHECKING:
    from gradcode._native.tls import Context

BACKLOG = 4096
HANDSHAKE_TIMEOUT = 30.0
MAX_PENDING_HANDSHAKES = 4096
ACCEPT_RETRY_DELAY = 0.5
# A throttled source's new sockets wait this long, and those beyond the count are closed at once.
THROTTLED_DELAY_SECONDS, MAX_THROTTLED_SOCKETS = 0.2, 128
EMPTY_CONNECTION_COST_SECONDS = FAILURE_COST_SECONDS / 100
# A rejected peer has this time to read the reason. A close with unread input would be a reset.
LINGER_SECONDS = 2.0
TOKEN_SIZE = 16
TLS_MARKER = b"\x16"  # The first byte of a handshake.
# Precedes the token of a payload stream.
STREAM_MARKER = b"S"
# Precedes the index of the child process to which a listener passes the connection.
FORWARD_MARKER = b"F"
NEXT_ADDRESS_SECONDS = 0.25  # Then a name's next address is tried too (RFC 8305).
# A connection closes once its data or its keepalive probes have had no acknowledgment this long,
# as after a firewall has lost its state. TCP alone would retransmit for 15 minutes.
UNACKNOWLEDGED_TIMEOUT_SECONDS = 20
_SOCKET_OPTIONS = [
    (socket.IPPROTO_TCP, socket.TCP_NODELAY, 1),
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 10),
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 2),
]

logger = logging.getLogger(__name__)


async def _wait_until_readable(descriptor: int) -> None:
    loop, ready = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(descriptor, ready.set)
    try:
        await ready.wait()
    finally:
        loop.remove_reader(descriptor)


def _configure_socket(tcp_socket: socket.socket) -> None:
    tcp_socket.setblocking(False)
    for option in _SOCKET_OPTIONS:
        tcp_socket.setsockopt(*option)
    milliseconds = int(1000 * UNACKNOWLEDGED_TIMEOUT_SECONDS)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, milliseconds)


async def _receive_bytes(tcp_socket: socket.socket, size: int, flags: int = 0) -> bytes:
    data = b""
    while len(data) < size:
        try:
            if not (received := tcp_socket.recv(size - len(data), flags)):
                raise ConnectionError("closed by the peer")
            data += received
        except BlockingIOError:
            await _wait_until_readable(tcp_socket.fileno())
    return data


def _has_peer_closed(tcp_socket: socket.socket) -> bool:
    poller = select.poll()
    poller.register(tcp_socket, select.POLLRDHUP)
    return bool(poller.poll(0))


async def complete_handshake(session: TlsSession) -> None:
    while not session.advance_handshake():
        await _wait_until_readable(session.socket.fileno())


async def perform_handshake(
    tcp_socket: socket.socket, context: "Context", server: str | bytes | None
) -> tuple[TlsSession, Identity]:
    """Authenticate the peer by its name or public key, or any client if server is None.

    The session's socket takes over the descriptor of tcp_socket.
    """
    with contextlib.ExitStack() as cleanup:
        tls_socket = cleanup.enter_context(socket.socket(fileno=tcp_socket.detach()))
        tls_socket.setblocking(False)
        server_name = server if isinstance(server, str) else ""
        session = TlsSession(context, tls_socket, server is not None, server_name)
        await complete_handshake(session)
        try:
            peer = parse_identity(session.get_peer_certificate())
        except (ValueError, UnsupportedAlgorithm, InvalidVersion) as error:
            raise ConnectionError(f"the peer's certificate holds no identity: {error}") from error
        if server not in (None, peer.name, peer.public_key):
            raise ConnectionError(f"the server is {peer.name}, not {server!r}")
        cleanup.pop_all()
    return session, peer


async def connect_socket(host: str, port: int, child_index: int | None = None) -> socket.socket:
    """Return a TCP socket connected to whichever address of host accepts first.

    With child_index, it leads to that child process of the listener.
    """
    addresses = [
        (family, socket.SOCK_STREAM, 0, "", (ip, port)) for family, ip in await resolve_host(host)
    ]
    try:
        tcp_socket = await start_connection(addresses, happy_eyeballs_delay=NEXT_ADDRESS_SECONDS)
    except (OSError, RuntimeError) as error:  # uvloop raises both.
        number = getattr(error, "errno", None) or errno.EHOSTUNREACH
        raise OSError(number, f"cannot connect to {host}:{port}: {os.strerror(number)}") from error
    with contextlib.ExitStack() as cleanup:
        cleanup.enter_context(tcp_socket)
        _configure_socket(tcp_socket)
        if child_index is not None:
            tcp_socket.sendall(FORWARD_MARKER + bytes([child_index]))
        cleanup.pop_all()
    return tcp_socket


async def connect_stream(
    host: str, port: int, token: bytes, child_index: int | None = None
) -> socket.socket:
    """Return a TCP socket that the listener passes to accept_stream(token)."""
    with contextlib.ExitStack() as cleanup:
        tcp_socket = cleanup.enter_context(await connect_socket(host, port, child_index))
        tcp_socket.sendall(STREAM_MARKER + token)
        cleanup.pop_all()
    return tcp_socket


def create_listening_socket(host: str, port: int) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    return socket.create_server((host, port), family=family, backlog=BACKLOG)


class Listener:
    """Awaits serve_client(socket, remote_host) for each client that has no marker.

    serve_client raises OSError for a client that it does not serve, which its source pays for.
    """

    def __init__(
        self,
        source: socket.socket,
        serve_client: Callable[[socket.socket, str], Awaitable[None]],
        success_cost_seconds: float = 0,
    ) -> None:
        """source is a listening TCP socket, or the other end of a parent's child_channels entry."""
        self._socket = source
        self._socket.setblocking(False)
        self.sockets = (self._socket,)
        self.port: int = 0 if source.family == socket.AF_UNIX else source.getsockname()[1]
        self.child_channels: dict[int, socket.socket] = {}  # Unix sockets, by child index.
        self._serve_client = serve_client
        self._loop = asyncio.get_running_loop()
        self._handshakes: dict[asyncio.Task[None], Source] = {}
        self._limiter, self._success_cost_seconds = SourceLimiter(), success_cost_seconds
        self._stream_queues: dict[bytes, asyncio.Queue[socket.socket]] = {}  # By token.
        self._closed = asyncio.Event()
        self._start_accepting()

    async def __aenter__(self) -> "Listener":
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.close()
        await self.wait_closed()

    def close(self) -> None:
        """Stop accepting. Established connections stay open, but cannot open further streams."""
        if self.is_serving():
            self._closed.set()
            self._loop.remove_reader(self._socket.fileno())
            self._socket.close()
            for task in self._handshakes:
                task.cancel()

    async def wait_closed(self) -> None:
        await self._closed.wait()
        await asyncio.gather(*self._handshakes, return_exceptions=True)

    def is_serving(self) -> bool:
        return not self._closed.is_set()

    async def accept_stream(self, token: bytes) -> socket.socket:
        """Return the socket that presents token, before or after this call."""
        with self._open_stream_queue(token) as queue:
            tcp_socket = await queue.get()
            queue.task_done()
            return tcp_socket

    @contextlib.contextmanager
    def _open_stream_queue(self, token: bytes) -> Iterator[asyncio.Queue[socket.socket]]:
        try:
            yield self._stream_queues.setdefault(token, asyncio.Queue())
        finally:
            self._stream_queues.pop(token, None)

    def _start_accepting(self) -> None:
        if self.is_serving():
            self._loop.add_reader(self._socket.fileno(), self._accept_clients)

    def _accept_clients(self) -> None:
        for _ in range(64):
            try:
                tcp_socket, address = self._accept_socket()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:  # Usually the limit on open files.
                logger.warning("cannot accept a connection on port %d: %s", self.port, error)
                self._loop.remove_reader(self._socket.fileno())
                self._loop.call_later(ACCEPT_RETRY_DELAY, self._start_accepting)
                return
            source = self._limiter.get_source(address[0])
            if len(source.tasks) >= MAX_THROTTLED_SOCKETS and self._limiter.is_throttled(source):
                tcp_socket.close()
                continue
            if len(self._handshakes) >= MAX_PENDING_HANDSHAKES:
                largest = max(self._limiter.sources.values(), key=lambda item: len(item.tasks))
                self._remove_task(oldest_task := next(iter(largest.tasks)))
                self._limiter.charge_source(largest, FAILURE_COST_SECONDS)
                oldest_task.cancel()
            task = self._loop.create_task(self._authenticate_client(tcp_socket, source))
            self._handshakes[task], source.tasks[task] = source, None
            task.add_done_callback(self._remove_task)

    def _remove_task(self, task: asyncio.Task[None]) -> None:
        if source := self._handshakes.pop(task, None):
            del source.tasks[task]

    def _accept_socket(self) -> tuple[socket.socket, tuple[str, ...]]:
        if self._socket.family != socket.AF_UNIX:
            return self._socket.accept()
        remote_host, descriptors, _, _ = socket.recv_fds(self._socket, 256, 1)
        if not descriptors:
            raise ConnectionError("the parent process has passed no socket")
        return socket.socket(fileno=descriptors[0]), (remote_host.decode(),)

    async def _forward_socket(self, tcp_socket: socket.socket, remote_host: str) -> None:
        _, child_index = await _receive_bytes(tcp_socket, 2)
        if channel := self.child_channels.get(child_index):
            socket.send_fds(channel, [remote_host.encode()], [tcp_socket.fileno()])

    async def _authenticate_client(self, tcp_socket: socket.socket, source: Source) -> None:
        try:
            with tcp_socket:
                _configure_socket(tcp_socket)
                if self._limiter.is_throttled(source):
                    await asyncio.sleep(THROTTLED_DELAY_SECONDS)
                async with asyncio.timeout(HANDSHAKE_TIMEOUT):
                    await self._route_client(tcp_socket, source)
        except OSError as error:
            self._limiter.charge_source(source, EMPTY_CONNECTION_COST_SECONDS)
            logger.debug("handshake with %s failed: %r", source.host, error)

    async def _route_client(self, tcp_socket: socket.socket, source: Source) -> None:
        marker = await _receive_bytes(tcp_socket, 1, socket.MSG_PEEK)
        if marker == STREAM_MARKER:
            return await self._hand_over_stream(tcp_socket)
        if marker == FORWARD_MARKER:
            return await self._forward_socket(tcp_socket, source.host)
        async with self._limiter.admit_handshake(source, self._success_cost_seconds):
            # After a pause of this process, clients that gave up must not throttle their source.
            if marker == TLS_MARKER and _has_peer_closed(tcp_socket):
                self._limiter.charge_source(source, EMPTY_CONNECTION_COST_SECONDS)
            else:
                await self._serve_client(tcp_socket, source.host)

    async def _hand_over_stream(self, tcp_socket: socket.socket) -> None:
        token = (await _receive_bytes(tcp_socket, 1 + TOKEN_SIZE))[1:]
        with self._open_stream_queue(token) as queue:
            queue.put_nowait(tcp_socket.dup())
            try:
                await queue.join()
            finally:
                while not queue.empty():
                    queue.get_nowait().close()
