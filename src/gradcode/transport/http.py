"""HTTP servers with a Listener's limits on source addresses, and clients on resolve_host."""

import asyncio
import socket
import ssl
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from weakref import WeakKeyDictionary

from aiohttp import TCPConnector, web
from aiohttp.abc import AbstractResolver, ResolveResult

from gradcode.pki.credentials import Identity, get_peer_identity
from gradcode.transport.handshake import LINGER_SECONDS, Listener, create_listening_socket
from gradcode.transport.resolver import resolve_host

# An anonymous connection carries one request. A source gets a burst of 256, then two a second.
ANONYMOUS_COST_SECONDS = 0.5
MAX_ANONYMOUS_BYTES, MAX_ANONYMOUS_SECONDS = 16 << 10, 60.0
# The ssl module cannot update keys. At 1 GB/s this stays within RFC 8446 section 5.5.
MAX_KEY_SECONDS = 300.0

# Returns why an identity may not use the port, or None.
FindDenial = Callable[[Identity], str | None]


class _Resolver(AbstractResolver):
    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_UNSPEC
    ) -> list[ResolveResult]:
        flags = socket.AI_NUMERICHOST | socket.AI_NUMERICSERV
        return [
            ResolveResult(hostname=host, host=ip, port=port, family=ip_family, proto=0, flags=flags)
            for ip_family, ip in await resolve_host(host)
        ]

    async def close(self) -> None:
        pass


def create_connector(context: ssl.SSLContext) -> TCPConnector:
    return TCPConnector(ssl=context, resolver=_Resolver(), use_dns_cache=False)


class _Guard(asyncio.Protocol):
    """Passes a connection to the HTTP protocol, unless its identity is denied."""

    def __init__(self, server: web.Server, find_denial: FindDenial | None) -> None:
        self._server, self._find_denial = server, find_denial
        self._protocol = asyncio.Protocol()
        self._timer: asyncio.TimerHandle | None = None
        self._received_bytes = 0
        self.denial: str | None = None

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        self._transport, loop = transport, asyncio.get_running_loop()
        if self._find_denial is None:
            self._timer = loop.call_later(MAX_ANONYMOUS_SECONDS, transport.abort)
        else:
            self.denial = "the certificate holds no identity"
            with suppress(ValueError):
                peer = get_peer_identity(transport.get_extra_info("ssl_object"))
                self.denial = self._find_denial(peer)
        if self.denial is None:
            self._protocol = self._server()
            self._protocol.connection_made(transport)
            return
        body = self.denial.encode()
        head = f"HTTP/1.1 403 Forbidden\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n"
        transport.write(head.encode() + body)
        self._timer = loop.call_later(LINGER_SECONDS, transport.abort)

    def data_received(self, data: bytes) -> None:
        self._received_bytes += len(data)
        if self._timer and self._received_bytes > MAX_ANONYMOUS_BYTES:
            self._transport.abort()
        else:
            self._protocol.data_received(data)

    def connection_lost(self, error: Exception | None) -> None:
        if self._timer:
            self._timer.cancel()
        self._protocol.connection_lost(error)

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()


class HttpListener(Listener):
    """With find_denial, clients have certificates. Without, they are anonymous."""

    def __init__(
        self,
        server: web.Server,
        address: tuple[str, int],
        context: ssl.SSLContext | None,
        find_denial: FindDenial | None,
    ) -> None:
        success_cost = 0 if find_denial else ANONYMOUS_COST_SECONDS
        super().__init__(create_listening_socket(*address), self._serve_http_client, success_cost)
        self._server, self._context, self._find_denial = server, context, find_denial

    async def _serve_http_client(self, tcp_socket: socket.socket, remote_host: str) -> None:
        guard = _Guard(self._server, self._find_denial)
        await self._loop.connect_accepted_socket(
            lambda: guard, socket.socket(fileno=tcp_socket.detach()), ssl=self._context
        )
        if guard.denial:
            raise ConnectionRefusedError(guard.denial)


def limit_connections(application: web.Application, is_anonymous: bool) -> None:
    """Close a connection after a 403, at MAX_KEY_SECONDS, or after an anonymous request."""
    opened_at: WeakKeyDictionary[ssl.SSLObject, float] = WeakKeyDictionary()

    async def limit_connection(request: web.Request, response: web.StreamResponse) -> None:
        ssl_object, now = request.get_extra_info("ssl_object"), time.monotonic()
        is_old = ssl_object and now - opened_at.setdefault(ssl_object, now) > MAX_KEY_SECONDS
        if is_anonymous or is_old or response.status == web.HTTPForbidden.status_code:
            response.force_close()
            response.headers["Connection"] = "close"

    application.on_response_prepare.append(limit_connection)


@asynccontextmanager
async def serve_http(
    application: web.Application,
    address: tuple[str, int],
    context: ssl.SSLContext | None = None,
    find_denial: FindDenial | None = None,
) -> AsyncIterator[Listener]:
    limit_connections(application, is_anonymous=find_denial is None)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        assert runner.server is not None
        async with HttpListener(runner.server, address, context, find_denial) as listener:
            yield listener
    finally:
        await runner.cleanup()
