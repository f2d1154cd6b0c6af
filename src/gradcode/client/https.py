"""Blocking HTTPS requests over reused connections."""

import socket
import ssl
import threading
import time
import weakref
from collections import deque
from collections.abc import Mapping
from contextlib import suppress
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException, HTTPResponse

from gradcode.common.hashing import Buffer

CONNECT_TIMEOUT_SECONDS = 2.0
# After this time, a new handshake detects a paused server sooner than a request's timeout does.
MAX_IDLE_SECONDS = 1.0
PING_INTERVAL_SECONDS = 2
MAX_FAILED_PING_COUNT = 3


class HttpsServer:
    """The server at endpoint whose certificate has server_name. Thread-safe.

    With ping_path, a request with a long timeout fails once the server stops answering that path.
    Until the response starts, status 503 is no answer either.
    """

    def __init__(
        self,
        endpoint: tuple[str, int],
        context: ssl.SSLContext,
        server_name: str,
        ping_path: str = "",
    ) -> None:
        self.revoked_serials: set[int] = set()  # In addition to the list in context.
        self._ping_path = ping_path
        self.endpoint, self._context, self._server_name = endpoint, context, server_name
        self._idle_connections: deque[HTTPConnection] = deque()
        self._response_time = 0.0
        weakref.finalize(self, _close_connections, self._idle_connections)

    def send_request(
        self,
        method: str,
        path: str,
        body: Buffer | None,
        timeout: float,
        headers: Mapping[str, str] | None = None,
    ) -> tuple[HTTPResponse, bytes]:
        """Return the response and its body. The request must be idempotent."""
        if time.monotonic() - self._response_time > MAX_IDLE_SECONDS:
            _close_connections(self._idle_connections)
        # There may be no idle connection, or the server may have closed it.
        with suppress(IndexError, ConnectionError, ssl.SSLError):
            return self._exchange(
                self._idle_connections.pop(), method, path, body, timeout, headers
            )
        return self._exchange(self._open_connection(), method, path, body, timeout, headers)

    def _open_connection(self) -> HTTPConnection:
        connection = HTTPConnection(*self.endpoint)
        with socket.create_connection(self.endpoint, CONNECT_TIMEOUT_SECONDS) as tcp_socket:
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            # A host that has rebooted answers pings, and resets this connection only if probed.
            tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
                tcp_socket.setsockopt(socket.IPPROTO_TCP, option, PING_INTERVAL_SECONDS)
            connection.sock = self._context.wrap_socket(
                tcp_socket, server_hostname=self._server_name
            )
        return connection

    def _abort_if_unresponsive(
        self, tls_socket: socket.socket, has_response: threading.Event, is_done: threading.Event
    ) -> None:
        failed_count = 0
        while not is_done.wait(PING_INTERVAL_SECONDS):
            try:
                ping, _ = self.send_request("GET", self._ping_path, None, PING_INTERVAL_SECONDS)
                is_serving = ping.status != HTTPStatus.SERVICE_UNAVAILABLE or has_response.is_set()
                failed_count = 0 if is_serving else failed_count + 1
            except (OSError, HTTPException):
                failed_count += 1
            if failed_count >= MAX_FAILED_PING_COUNT and not is_done.is_set():
                with suppress(OSError):  # SSLSocket.shutdown would free the TLS state in use.
                    socket.socket.shutdown(tls_socket, socket.SHUT_RDWR)

    def _exchange(
        self,
        connection: HTTPConnection,
        method: str,
        path: str,
        body: Buffer | None,
        timeout: float,
        headers: Mapping[str, str] | None,
    ) -> tuple[HTTPResponse, bytes]:
        assert isinstance(connection.sock, ssl.SSLSocket)
        certificate = connection.sock.getpeercert() if self.revoked_serials else None
        if certificate and int(str(certificate["serialNumber"]), 16) in self.revoked_serials:
            connection.close()
            raise PermissionError("its key is revoked; copy the current ca.pem and cluster.toml")
        has_response, is_done = threading.Event(), threading.Event()
        if self._ping_path and timeout > MAX_FAILED_PING_COUNT * PING_INTERVAL_SECONDS:
            arguments = (connection.sock, has_response, is_done)
            threading.Thread(
                target=self._abort_if_unresponsive, args=arguments, daemon=True
            ).start()
        try:
            connection.sock.settimeout(timeout)
            connection.request(method, path, body, headers or {})
            response = connection.getresponse()
            has_response.set()
            data = response.read()
        except BaseException:
            connection.close()
            raise
        finally:
            is_done.set()
        self._response_time = time.monotonic()
        if not response.will_close:
            self._idle_connections.append(connection)
        return response, data


def _close_connections(connections: deque[HTTPConnection]) -> None:
    with suppress(IndexError):
        while True:
            connections.pop().close()
