"""The extra TCP connections that carry large payloads, so that no control frame waits for them.

A stream has one direction. The client of a connection dials it when the first payload needs it.
Both ends derive its token and its pre-shared key from the connection's TLS session.
"""

import asyncio
import socket
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from gradcode.common.hashing import Buffer
from gradcode.transport import handshake
from gradcode.transport.openssl import TlsSession, TlsStream
from gradcode.transport.transfer_pool import start_transfer

TCP_NOTSENT_LOWAT = 25  # Of tcp(7). The socket module of some builds of Python lacks it.
# What the kernel holds beyond the bytes in flight. Later frames stay where they can be cancelled.
MAX_UNSENT_BYTES = 512 << 10

# Returns the TCP socket of the stream with a token.
SocketSource = Callable[[bytes], Awaitable[socket.socket]]


class Stream:
    """Moves one payload at a time. After a failure it calls handle_failure(reason)."""

    def __init__(
        self,
        parent: TlsSession,
        open_socket: SocketSource,
        handle_failure: Callable[[str], None],
        is_sender: bool,
        index: int,
    ) -> None:
        self.is_busy = False
        self.socket: socket.socket | None = None
        self._handle_failure, self._is_sender = handle_failure, is_sender
        self._session: TlsStream | None = None  # Set after the handshake.
        self._first_transfer: tuple[Buffer, Callable[[], None]] | None = None
        self._is_transferring = self._is_closed = False
        name = f"{'client' if is_sender == parent.is_client else 'server'} stream {index}"
        token = parent.export_key(f"token of {name}")[: handshake.TOKEN_SIZE]
        key = parent.export_key(f"key of {name}")
        self._task = asyncio.create_task(self._open(open_socket, token, key))

    def transfer_payload(self, payload: Buffer, callback: Callable[[], None]) -> None:
        """Send or fill payload, then call callback unless the stream has been closed."""
        self.is_busy = True
        if self._session is None:
            self._first_transfer = (payload, callback)
            return
        try:
            finish = partial(self._finish_transfer, callback)
            start_transfer(self._session, payload, self._is_sender, finish)
            self._is_transferring = True
        except (OSError, RuntimeError) as error:
            asyncio.get_running_loop().call_soon(self._finish_transfer, callback, error)

    def close(self) -> None:
        self._is_closed, self._first_transfer = True, None
        self._handle_failure = lambda _: (
            None
        )  # It refers to the connection, which owns this stream.
        self._task.cancel()
        if self._session and self._is_transferring:
            with suppress(OSError):
                self._session.socket.shutdown(socket.SHUT_RDWR)
        elif self._session:
            self._session.socket.close()

    async def _open(self, open_socket: SocketSource, token: bytes, key: bytes) -> None:
        try:
            async with asyncio.timeout(handshake.HANDSHAKE_TIMEOUT):
                tcp_socket = self.socket = await open_socket(token)
                tcp_socket.setblocking(False)
                tcp_socket.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES)
                session = TlsStream(tcp_socket, key, self._is_sender)
                await handshake.complete_handshake(session)
                self._session = session
        except OSError as error:
            self._handle_failure(f"cannot open a payload stream: {error!r}")
        finally:
            if self.socket and not self._session:
                self.socket.close()
        if self._session and self._first_transfer:
            transfer, self._first_transfer = self._first_transfer, None
            self.transfer_payload(*transfer)

    def _finish_transfer(self, callback: Callable[[], None], error: Exception | None) -> None:
        self.is_busy = self._is_transferring = False
        if self._is_closed:
            self.close()
        elif error:
            self._handle_failure(f"a payload stream has failed: {error}")
        else:
            callback()
