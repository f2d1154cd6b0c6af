"""Uploads of blobs to a peer, each on its own thread and TLS connection.

A blocking socket encrypts and sends a whole buffer without the GIL and without a copy.
"""

import asyncio
import socket
import ssl
from collections.abc import Sequence
from contextlib import suppress
from http.client import HTTPConnection

from gradcode.schema.cluster import CoordinatorAddress

CONNECT_TIMEOUT_S = 2.0


class _Stream:
    def __init__(self, address: CoordinatorAddress, context: ssl.SSLContext) -> None:
        self._address, self._context = address, context
        self._connection = HTTPConnection(address.host, address.storage_port, CONNECT_TIMEOUT_S)
        self._is_aborted = False
        self._socket: ssl.SSLSocket | None = None

    @property
    def is_reusable(self) -> bool:
        return self._connection.sock is not None

    def _connect(self) -> None:
        self._connection.connect()
        self._connection.sock = self._socket = self._context.wrap_socket(
            self._connection.sock, server_hostname=self._address.name, do_handshake_on_connect=False
        )
        if self._is_aborted:
            raise ConnectionAbortedError
        self._socket.settimeout(None)
        self._socket.do_handshake()

    def put(self, path: str, buffers: Sequence[memoryview]) -> tuple[int, bytes]:
        """Return the status and the body of the reply. This blocks until then, or until abort."""
        if self._socket is None:
            self._connect()
        headers = {"Content-Length": str(sum(map(len, buffers)))}
        self._connection.request("PUT", path, buffers, headers)
        response = self._connection.getresponse()
        return response.status, response.read()

    def abort(self) -> None:
        self._is_aborted = True
        if self._socket is not None:
            with suppress(OSError):  # SSLSocket.shutdown would remove TLS from a socket in use.
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)

    def close(self) -> None:
        self._connection.close()


class Uploader:
    def __init__(self, address: CoordinatorAddress, context: ssl.SSLContext) -> None:
        self._address, self._context = address, context
        # The last one is used first, since it has the largest congestion window.
        self._idle_streams: list[_Stream] = []

    async def put(self, path: str, buffers: Sequence[memoryview]) -> tuple[int, bytes]:
        """Return the status and the body of the reply. Cancelling the call aborts the upload."""
        idle = self._idle_streams
        stream = idle.pop() if idle else _Stream(self._address, self._context)
        upload = asyncio.get_running_loop().run_in_executor(None, stream.put, path, buffers)

        def close_stream(_: object) -> None:
            upload.exception()  # Marks it as retrieved.
            stream.close()

        try:
            reply = await asyncio.shield(upload)
        except BaseException:
            stream.abort()
            upload.add_done_callback(close_stream)
            self.close_idle_streams()  # They are probably broken too.
            raise
        if stream.is_reusable:
            idle.append(stream)
        return reply

    def close_idle_streams(self) -> None:
        while self._idle_streams:
            self._idle_streams.pop().close()
