"""Framed, mutually authenticated connections.

A connection drives its TLS socket from the event loop's readiness callbacks, because the
loop's own TLS transport keeps about 20 times more memory for each (journal/transport.md).
Large payloads bypass the loop, on the connection's streams.
"""

import asyncio
import logging
import socket
import ssl
from collections import deque
from dataclasses import dataclass
from functools import partial
from typing import Any, Protocol

import msgspec

from gradcode.common.hashing import Buffer
from gradcode.pki.credentials import Credentials, Identity
from gradcode.transport.frames import (
    ANNOUNCEMENT,
    MAX_INLINE_SIZE,
    RECORD_OVERHEAD,
    RECORD_SIZE,
    SECRET,
    Announcement,
    FrameError,
    FrameLimits,
    FrameParser,
    add_prefix,
    add_record_overhead,
    compute_wire_size,
    encode_header,
    get_wire_size,
)
from gradcode.transport.handshake import (
    Listener,
    connect_socket,
    connect_stream,
    create_listening_socket,
    get_pinning_context,
    perform_handshake,
)
from gradcode.transport.streams import SocketSource, Streams

__all__ = [
    "Connection",
    "FrameLimits",
    "Handler",
    "Listener",
    "accept_from",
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
        open_stream_socket: SocketSource,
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

        self._streams = Streams(self, not tls_socket.server_side, open_stream_socket)

        self._parser = FrameParser(decoder.decode, limits)
        self._has_peer_closed = False
        self._frame_debt = 0.0  # The frames that the token bucket lacks to be full.
        self._refill_time = self._loop.time()
        self._is_read_scheduled = False

        self._small_frames = bytearray()
        self._large_frames: deque[tuple[bytes, Buffer]] = deque()
        self._output = memoryview(b"")  # Must be written before anything else.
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

        No frame overtakes one without a payload. Any frame may overtake one with a payload.
        """
        if self.is_closed:
            return
        header = encode_header(message)
        if type(payload) is not bytes:
            payload = memoryview(payload)
            payload = payload.cast("B") if payload.nbytes else b""
        payload_size = len(payload)
        if payload_size > MAX_INLINE_SIZE:
            self.queued_bytes += payload_size
            kind = ANNOUNCEMENT | self._streams.send_payload(payload)
            self._queue_frame(add_prefix(header, payload_size, kind))
        elif payload_size < RECORD_SIZE:
            self._queue_frame(add_prefix(header, payload_size) + payload)
        else:
            head = add_prefix(header, payload_size)
            self._large_frames.append((head, payload))
            self._schedule_write(len(head) + payload_size)

    def close(self, reason: str = "closed locally") -> None:
        """Close at once and drop the queued frames. Await flush first to send them."""
        if self.is_closed:
            return
        self.is_closed, self.close_reason = True, reason
        self._loop.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)
        self._socket.close()
        self._streams.close()
        self._small_frames, self._output = bytearray(), memoryview(b"")
        self._large_frames.clear()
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

    # The callbacks of the parser and of the streams.

    def handle_frame(self, message: object, payload: bytes | memoryview, wire_size: int) -> None:
        self._frame_debt += 1
        self._deliver_frame(message, payload, wire_size)

    def handle_announcement(self, announcement: Announcement) -> None:
        self._frame_debt += 1
        self._streams.handle_announcement(announcement)

    def handle_secret(self, stream_id: int, secret: bytes) -> None:
        self._streams.handle_secret(stream_id, secret)

    def send_stream_secret(self, stream_id: int, secret: bytes) -> None:
        self._queue_frame(add_prefix(secret, 0, SECRET | stream_id))

    def handle_payload_sent(self, payload_size: int) -> None:
        traffic.sent_bytes += add_record_overhead(payload_size)
        self._release_bytes(payload_size)

    def handle_payload(self, announcement: Announcement, payload: memoryview) -> None:
        traffic.received_bytes += add_record_overhead(len(payload))
        wire_size = compute_wire_size(announcement.header_size, len(payload))
        self._deliver_frame(announcement.message, payload, wire_size)
        if self._has_peer_closed:
            self._handle_end_of_file()

    def _open(self) -> "Connection":
        self._loop.add_reader(self._descriptor, self._handle_readable)
        try:
            self._handler.handle_open(self)
        except BaseException:
            self.close("handle_open raised an exception")
            raise
        return self

    def _handle_end_of_file(self) -> None:
        """Close once the payloads that the peer flushed before it closed have arrived."""
        if not self._streams.is_receiving:
            self.close("closed by the peer")
        elif not self._has_peer_closed:
            self._has_peer_closed = True
            self._loop.remove_reader(self._descriptor)

    def _deliver_frame(self, message: object, payload: bytes | memoryview, wire_size: int) -> None:
        if self.is_closed:
            return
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
                    parser.advance(size, self)
                else:
                    data = self._socket.read(RECORD_SIZE)
                    size = len(data)
                    parser.feed(data, self)
                if not size:
                    self._handle_end_of_file()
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

    def _queue_frame(self, frame: bytes) -> None:
        if not self.is_closed:
            self._small_frames += frame
            self._schedule_write(len(frame))

    def _schedule_write(self, added_bytes: int) -> None:
        self.queued_bytes += added_bytes
        if self.queued_bytes > self.max_queued_bytes:
            self.close(f"the send queue exceeds max_queued_bytes = {self.max_queued_bytes}")
        elif not self._is_write_scheduled:
            self._is_write_scheduled = True
            self._loop.call_soon(self._write_records)

    def _release_bytes(self, size: int) -> None:
        self.queued_bytes -= size
        if not self.queued_bytes:
            self._flushed.set()

    def _write_records(self) -> None:
        if self.is_closed:
            return
        try:
            # A corked socket sends several records in one packet, and wakes the peer once.
            is_corked = self.queued_bytes > RECORD_SIZE
            if is_corked:
                self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
            is_finished = self._write_queue()
            if is_corked:
                self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
        except OSError as error:
            self.close(str(error))
            return
        if is_finished:
            self._finish_writing()
        elif not self._has_writer:
            self._has_writer = True
            self._loop.add_writer(self._descriptor, self._write_records)

    def _write_queue(self) -> bool:
        """Write at most RECORDS_PER_CALLBACK records. Return whether the queue is empty."""
        try:
            for _ in range(RECORDS_PER_CALLBACK):
                if not self._output and self._small_frames:
                    self._output, self._small_frames = memoryview(self._small_frames), bytearray()
                elif not self._output:
                    self._output = memoryview(b"".join(self._large_frames.popleft()))
                size = self._socket.write(self._output[:RECORD_SIZE])
                self._output = self._output[size:]
                traffic.sent_bytes += size + RECORD_OVERHEAD
                self._release_bytes(size)
                if not (self._output or self._small_frames or self._large_frames):
                    return True
        except _WOULD_BLOCK:
            pass
        return False

    def _finish_writing(self) -> None:
        self._is_write_scheduled = False
        self._output = memoryview(b"")  # An empty slice keeps its buffer.
        if self._has_writer:
            self._has_writer = False
            self._loop.remove_writer(self._descriptor)


async def listen(
    credentials: Credentials,
    host: str,
    port: int,
    message_type: Any,
    handler: Handler,
    limits: FrameLimits,
) -> Listener:
    """Accept every identity of the cluster. handler.handle_open must check the peer's role."""
    source = create_listening_socket(host, port)
    return accept_from(credentials, source, message_type, handler, limits)


def accept_from(
    credentials: Credentials,
    source: socket.socket,
    message_type: Any,
    handler: Handler,
    limits: FrameLimits,
) -> Listener:
    decoder = msgspec.msgpack.Decoder(message_type)

    def handle_peer(
        listener: Listener, tls_socket: ssl.SSLSocket, peer: Identity, remote_host: str
    ) -> None:
        accept_stream = listener.accept_stream
        Connection(tls_socket, peer, remote_host, decoder, handler, limits, accept_stream)._open()

    return Listener(credentials.create_server_context(), source, handle_peer)


async def connect(
    credentials: Credentials,
    host: str,
    port: int,
    server: str | bytes,
    message_type: Any,
    handler: Handler,
    limits: FrameLimits,
    timeout: float,
    child_index: int | None = None,
) -> Connection:
    """Connect to the server with this name or public key, or raise OSError.

    handle_open is called first.
    """
    is_pinned = isinstance(server, bytes)
    context = get_pinning_context(credentials) if is_pinned else credentials.client_context
    decoder = msgspec.msgpack.Decoder(message_type)
    async with asyncio.timeout(timeout):
        tcp_socket = await connect_socket(host, port, child_index)
        open_stream_socket = partial(
            connect_stream, tcp_socket.getpeername()[0], port, child_index=child_index
        )
        tls_socket, peer = await perform_handshake(tcp_socket, context, server)
    return Connection(tls_socket, peer, host, decoder, handler, limits, open_stream_socket)._open()
