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
    perform_handshake,
)
from gradcode.transport.openssl import TlsSession, get_certificate_context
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
# Other callbacks run once a connection has read, or written, this many full TLS records.
RECORDS_PER_CALLBACK = 32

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
        session: TlsSession,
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
        self._session, self._socket = session, session.socket
        self._descriptor = self._socket.fileno()
        self._handler = handler
        self._loop = asyncio.get_running_loop()
        self._closed = asyncio.Event()

        self._streams = Streams(self, session.is_client, open_stream_socket)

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
        del self._session  # Its descriptor may be reused.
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
        self._schedule_read()  # The handshake may have taken the first records from the socket.
        return self

    def _handle_end_of_file(self) -> None:
        """Close once the payloads that the peer flushed before it closed have arrived."""
        if self.is_closed or not self._streams.is_receiving:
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
        remaining_bytes = RECORDS_PER_CALLBACK * RECORD_SIZE
        while remaining_bytes > 0 and not self.is_closed:
            if self._frame_debt > frame_rate:
                self._loop.remove_reader(self._descriptor)
                self._loop.call_later(self._frame_debt / frame_rate - 1, self._resume_reading)
                return
            session = self._session
            output = parser.window or memoryview(bytearray(RECORD_SIZE))
            size = session.receive_into(output)
            traffic.received_bytes += session.received_bytes
            remaining_bytes -= max(size, session.received_bytes)
            try:
                if output is parser.window:
                    parser.advance(size, self)
                elif size:
                    parser.feed(output[:size].tobytes(), self)
            except (FrameError, MemoryError) as error:
                logger.warning("closing the connection to %s: %r", self.peer.name, error)
                self.close(str(error))
            if not session.may_have_input:
                if isinstance(session.receive_error, ssl.SSLEOFError):
                    self._handle_end_of_file()
                elif session.receive_error:
                    self.close(str(session.receive_error))
                return
        # The session may hold records, and uvloop reports a socket error only once.
        if not self.is_closed:
            self._schedule_read()

    def _schedule_read(self) -> None:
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
            is_finished = self._write_queue()
        except OSError as error:
            self.close(str(error))
            return
        if is_finished:
            self._finish_writing()
        elif not self._has_writer:
            self._has_writer = True
            self._loop.add_writer(self._descriptor, self._write_records)

    def _write_queue(self) -> bool:
        """Write about RECORDS_PER_CALLBACK records. Return whether the queue is empty."""
        remaining_bytes = max_size = RECORDS_PER_CALLBACK * RECORD_SIZE
        while remaining_bytes > 0:
            if not self._output and self._small_frames:
                self._output, self._small_frames = memoryview(self._small_frames), bytearray()
            elif not self._output:
                self._output = memoryview(b"".join(self._large_frames.popleft()))
            if not self._session.send(data := self._output[:max_size]):
                return False
            self._output = self._output[max_size:]
            remaining_bytes -= len(data)
            traffic.sent_bytes += add_record_overhead(len(data))
            self._release_bytes(len(data))
            if not (self._output or self._small_frames or self._large_frames):
                return True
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
    context = get_certificate_context(credentials)

    async def serve_client(tcp_socket: socket.socket, remote_host: str) -> None:
        session, peer = await perform_handshake(tcp_socket, context, None)
        accept_stream = listener.accept_stream
        Connection(session, peer, remote_host, decoder, handler, limits, accept_stream)._open()

    listener = Listener(source, serve_client)
    return listener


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
    context = get_certificate_context(credentials, is_pinned=isinstance(server, bytes))
    decoder = msgspec.msgpack.Decoder(message_type)
    async with asyncio.timeout(timeout):
        tcp_socket = await connect_socket(host, port, child_index)
        open_stream_socket = partial(
            connect_stream, tcp_socket.getpeername()[0], port, child_index=child_index
        )
        session, peer = await perform_handshake(tcp_socket, context, server)
    return Connection(session, peer, host, decoder, handler, limits, open_stream_socket)._open()
