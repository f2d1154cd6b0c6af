"""Blocking HTTPS requests over reused connections."""

import socket
import ssl
import time
import weakref
from collections import deque
from contextlib import suppress
from http.client import HTTPConnection, HTTPResponse

from gradcode.common.hashing import Buffer

CONNECT_TIMEOUT_SECONDS = 2.0
# After this time, a new handshake detects a paused server sooner than a request's timeout does.
MAX_IDLE_SECONDS = 1.0


class HttpsServer:
    """The server at endpoint whose certificate has server_name. Thread-safe."""

    def __init__(
        self, endpoint: tuple[str, int], context: ssl.SSLContext, server_name: str
    ) -> None:
        self._endpoint, self._context, self._server_name = endpoint, context, server_name
        self._idle_connections: deque[HTTPConnection] = deque()
        self._response_time = 0.0
        weakref.finalize(self, _close_connections, self._idle_connections)

    def send_request(
        self, method: str, path: str, body: Buffer | None, timeout: float
    ) -> tuple[HTTPResponse, bytes]:
        """Return the response and its body. The request must be idempotent."""
        if time.monotonic() - self._response_time > MAX_IDLE_SECONDS:
            _close_connections(self._idle_connections)
        # There may be no idle connection, or the server may have closed it.
        with suppress(IndexError, ConnectionError, ssl.SSLError):
            return self._exchange(self._idle_connections.pop(), method, path, body, timeout)
        return self._exchange(self._open_connection(), method, path, body, timeout)

    def _open_connection(self) -> HTTPConnection:
        connection = HTTPConnection(*self._endpoint)
        with socket.create_connection(self._endpoint, CONNECT_TIMEOUT_SECONDS) as tcp_socket:
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.sock = self._context.wrap_socket(
                tcp_socket, server_hostname=self._server_name
            )
        return connection

    def _exchange(
        self,
        connection: HTTPConnection,
        method: str,
        path: str,
        body: Buffer | None,
        timeout: float,
    ) -> tuple[HTTPResponse, bytes]:
        try:
            connection.sock.settimeout(timeout)
            connection.request(method, path, body)
            response = connection.getresponse()
            data = response.read()
        except BaseException:
            connection.close()
            raise
        self._response_time = time.monotonic()
        if not response.will_close:
            self._idle_connections.append(connection)
        return response, data


def _close_connections(connections: deque[HTTPConnection]) -> None:
    with suppress(IndexError):
        while True:
            connections.pop().close()
