"""Framed, mutually authenticated connections.

A connection drives its TLS socket from the event loop's readiness callbacks, because the
loop's own TLS transport keeps about 20 times more memory for each (journal/transport.md).
"""

import asyncio
import logging
import ssl
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any, Protocol

import msgspec

from gradcode.common.hashing import Buffer
from gradcode.pki.credentials import Credentials, Identity
from gradcode.transport.frames import (
    PREFIX,
    RECORD_OVERHEAD,
    RECORD_SIZE,
    FrameError,
    FrameLimits,
    FrameParser,
    count_stream_bytes,
    encode_header,
    get_wire_size,
    split_frame,
)
from gradcode.transport.handshake import Listener, connect_socket, perform_handshake

__all__ = [
    "Connection",
    "FrameLimits",
    "Handler",
    "Listener",
    "connect",
    "get_wire_size",
    "listen",
    "traffic",
]

DEFAULT_MAX_QUEUED_BYTES = 1 << 30
# The TLS records that one connection reads, or writes, before other callbacks run.
RECORDS_PER_CALLBACK = 32
_WOULD_BLOCK = (ssl.SSLWantReadError, ssl.SSLWantWriteError)

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class Traffic:
    """The bytes of the TLS records of all connections, handshakes excluded."""

    sent_bytes: int = 0
    received_bytes: int = 0


traffic = Traffic()


class Handler(Protocol):
    """Callbacks on the event loop. An exception in one of them closes the connection."""

    def handle_open(self, connection: "Connection", /) -> None:
        """Called before any frame. It may assign connection.limits or close the connection."""

    def handle_frame(
        self, connection: "Connection", message: Any, payload: memoryview | bytes, wire_size: int, /
    ) -> None:
        """Called for each frame until the connection closes. The handler may keep payload."""

    def handle_close(self, connection: "Connection", /) -> None:
        """Called once, from the loop and never from inside send or close."""


class Connection:
    """One peer. Methods must be called on the event loop's thread."""

    def __init__(
        self,
        tls_socket: ssl.SSLSocket,
        peer: Identity,
        remote_host: str,
        decoder: msgspec.msgpack.Decoder[Any],
        handler: Handler,
        limits: FrameLimits,
    ) -> None:
        self.peer = peer
        self.remote_host = remote_host
        self.is_closed = False
        self.close_reason = ""
        self.queued_bytes = 0
        self.max_queued_bytes = DEFAULT_MAX_QUEUED_BYTES
        self._socket = tls_socket
        self._descriptor = tls_socket.fileno()
        self._handler = handler
        self._loop = asyncio.get_running_loop()
        self._closed = asyncio.Event()

        self._decoder = decoder
        self._parser = FrameParser(decoder.decode, limits, self._deliver_frame)
        self._frame_debt = 0.0  # The frames that the token bucket lacks to be full.
        self._refill_time = self._loop.time()
        self._is_read_scheduled = False

        self._small_frames = bytearray()
        self._large_frames: deque[Iterator[list[Buffer]]] = deque()
        self._output: deque[memoryview] = deque()  # Must be written before anything else.
        self._is_write_scheduled = False
        self._has_writer = False
        self._flushed = asyncio.Event()

    @property
    def limits(self) -> FrameLimits:
        return self._parser.limits

    @limits.setter
    def limits(self, limits: FrameLimits) -> None:
        self._parser.limits = limits

    def send(self, message: object, payload: Buffer = b"") -> None:
        """Queue a frame. payload must be contiguous and must not change afterwards.

        Frames arrive in order, except that one without a payload overtakes queued payloads.
        """
        if self.is_closed:
            return
        header = encode_header(message)
        if type(payload) is not bytes:
            payload = memoryview(payload)
            payload = payload.cast("B") if payload.nbytes else b""
        payload_size = len(payload)
        if not payload_size or (payload_size < RECORD_SIZE and not self._large_frames):
            self._small_frames += PREFIX.pack(len(header), payload_size) + header + payload
        else:
            self._large_frames.append(split_frame(header, memoryview(payload)))
        self.queued_bytes += count_stream_bytes(len(header), payload_size)
        if self.queued_bytes > self.max_queued_bytes:
            self.close(f"the send queue exceeds max_queued_bytes = {self.max_queued_bytes}")
        elif not self._is_write_scheduled:
            self._is_write_scheduled = True
            self._loop.call_soon(self._write_records)

    def close(self, reason: str = "closed locally") -> None:
        """Close at once and drop the queued frames. Await flush first to send them."""
        if self.is_closed:
            return
        self.is_closed, self.close_reason = True, reason
        self._loop.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)
        self._socket.close()
        # The parser refers to this object, so its partial payload would await garbage collection.
        self._parser = FrameParser(self._decoder.decode, self.limits, self._deliver_frame)
        self._small_frames = bytearray()
        self._large_frames.clear()
        self._output.clear()
        self.queued_bytes = 0
        self._flushed.set()
        self._loop.call_soon(self._handler.handle_close, self)
        self._loop.call_soon(self._closed.set)

    async def flush(self) -> None:
        """Return once the kernel has every queued frame, or the connection is closed."""
        if self.queued_bytes:
            self._flushed.clear()
            await self._flushed.wait()

    async def wait_closed(self) -> None:
        """Return after handle_close has been called."""
        await self._closed.wait()

    def _open(self) -> None:
        self._loop.add_reader(self._descriptor, self._handle_readable)
        try:
            self._handler.handle_open(self)
        except BaseException:
            self.close("handle_open raised an exception")
            raise

    def _deliver_frame(self, message: object, payload: bytes | memoryview, wire_size: int) -> None:
        if self.is_closed:
            return
        self._frame_debt += 1
        try:
            self._handler.handle_frame(self, message, payload, wire_size)
        except Exception as error:
            self.close("handle_frame raised an exception")
            self._loop.call_exception_handler(
                {"message": f"cannot handle a frame from {self.peer.name}", "exception": error}
            )

    def _handle_readable(self) -> None:
        if not self._is_read_scheduled:
            self._read_records()

    def _resume_reading(self) -> None:
        if not self.is_closed:
            self._loop.add_reader(self._descriptor, self._handle_readable)
            self._read_records()

    def _read_records(self) -> None:
        self._is_read_scheduled = False
        parser, now = self._parser, self._loop.time()
        frame_rate = parser.limits.max_frames_per_second
        if now > self._refill_time:
            self._frame_debt = max(0.0, self._frame_debt - (now - self._refill_time) * frame_rate)
            self._refill_time = now
        try:
            for _ in range(RECORDS_PER_CALLBACK):
                if self.is_closed:
                    return
                if self._frame_debt > frame_rate:
                    self._loop.remove_reader(self._descriptor)
                    self._loop.call_later(self._frame_debt / frame_rate - 1, self._resume_reading)
                    return
                # Each call returns one whole record, so OpenSSL never holds unread plaintext.
                if len(parser.window) >= RECORD_SIZE:
                    size = self._socket.recv_into(parser.window, RECORD_SIZE)
                    parser.advance(size)
                else:
                    data = self._socket.read(RECORD_SIZE)
                    size = len(data)
                    parser.feed(data)
                if not size:
                    self.close("closed by the peer")
                    return
                traffic.received_bytes += size + RECORD_OVERHEAD
        except _WOULD_BLOCK:
            return
        except (FrameError, MemoryError) as error:
            logger.warning("closing the connection to %s: %r", self.peer.name, error)
            self.close(str(error))
        except OSError as error:
            self.close(str(error))
        else:
            # uvloop reports a socket error only once, so reading must go on without it.
            self._is_read_scheduled = True
            self._loop.call_soon(self._read_records)

    def _refill_output(self) -> None:
        if self._small_frames:
            self._output.append(memoryview(self._small_frames))
            self._small_frames = bytearray()
            return
        while (fragment := next(self._large_frames[0], None)) is None:
            self._large_frames.popleft()
        self._output.extend(map(memoryview, fragment))

    def _write_records(self) -> None:
        if self.is_closed:
            return
        output = self._output
        try:
            for _ in range(RECORDS_PER_CALLBACK):
                if not output:
                    self._refill_output()
                size = self._socket.write(output[0][:RECORD_SIZE])
                if size == len(output[0]):
                    output.popleft()
                else:
                    output[0] = output[0][size:]
                traffic.sent_bytes += size + RECORD_OVERHEAD
                self.queued_bytes -= size
                if not self.queued_bytes:
                    self._finish_writing()
                    return
        except _WOULD_BLOCK:
            pass
        except OSError as error:
            self.close(str(error))
            return
        if not self._has_writer:
            self._has_writer = True
            self._loop.add_writer(self._descriptor, self._write_records)

    def _finish_writing(self) -> None:
        self._is_write_scheduled = False
        self._large_frames.clear()
        if self._has_writer:
            self._has_writer = False
            self._loop.remove_writer(self._descriptor)
        self._flushed.set()


def _open_connection(
    decoder: msgspec.msgpack.Decoder[Any],
    handler: Handler,
    limits: FrameLimits,
    tls_socket: ssl.SSLSocket,
    peer: Identity,
    remote_host: str,
) -> Connection:
    connection = Connection(tls_socket, peer, remote_host, decoder, handler, limits)
    connection._open()
    return connection


async def listen(
    credentials: Credentials,
    host: str,
    port: int,
    message_type: Any,
    handler: Handler,
    limits: FrameLimits,
) -> Listener:
    """Accept every identity of the cluster. handler.handle_open must check the peer's role."""
    handle_peer = partial(_open_connection, msgspec.msgpack.Decoder(message_type), handler, limits)
    return Listener(credentials.create_server_context(), host, port, handle_peer)


async def connect(
    credentials: Credentials,
    host: str,
    port: int,
    peer_name: str,
    message_type: Any,
    handler: Handler,
    limits: FrameLimits,
    timeout: float,
) -> Connection:
    """Connect to the identity peer_name, or raise OSError. handle_open is called first."""
    decoder = msgspec.msgpack.Decoder(message_type)
    async with asyncio.timeout(timeout):
        tcp_socket = await connect_socket(host, port)
        tls_socket, peer = await perform_handshake(
            tcp_socket, credentials.client_context, peer_name
        )
    return _open_connection(decoder, handler, limits, tls_socket, peer, host)
