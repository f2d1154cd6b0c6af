"""Framed, mutually authenticated connections.

A connection drives its control socket from the event loop's readiness callbacks, because the
loop's own TLS transport keeps about 20 times more memory for each (journal/design/transport.md).
Large payloads bypass that socket and the loop, on the connection's streams.
"""

import asyncio
import logging
import socket
import ssl
import weakref
from collections.abc import Callable, Container
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, Protocol

import msgspec

from gradcode.common.hashing import Buffer
from gradcode.pki.credentials import Credentials, Identity
from gradcode.transport.admission import AccessControl, Account
from gradcode.transport.frames import (
    MAX_STREAM_COUNT,
    RECORD_SIZE,
    Frame,
    FrameError,
    FrameLimits,
    FrameParser,
    add_prefix,
    add_record_overhead,
    compute_wire_size,
    decode_header,
    encode_header,
    get_wire_size,
)
from gradcode.transport.handshake import (
    LINGER_SECONDS,
    Listener,
    connect_socket,
    connect_stream,
    create_listening_socket,
    perform_handshake,
)
from gradcode.transport.openssl import TlsSession, get_certificate_context
from gradcode.transport.payloads import PayloadReceiver, PayloadSender, QueuedFrame
from gradcode.transport.quotas import HEADER_BYTES_PER_FRAME, Quota
from gradcode.transport.streams import TCP_NOTSENT_LOWAT, SocketSource, Stream

__all__ = [
    "AccessControl",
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
RECORDS_PER_CALLBACK = 8
# Reading pauses while this much waits for earlier payloads.
MAX_HELD_BYTES = 256 << 10
STREAM_COST_FRAMES = 100  # What the handshake of a stream takes from the frame quota.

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
        """Called before any frame. It may set the connection's attributes, or close it."""

    def handle_frame(
        self, connection: "Connection", message: Any, payload: memoryview | bytes, wire_size: int, /
    ) -> None:
        """Called for each frame until the connection closes. The handler may keep payload."""

    def handle_close(self, connection: "Connection", /) -> None:
        """Called once, from the loop and never from inside send or close."""


def _send_last_frame(session: TlsSession, message: object) -> None:
    """Keep the TCP connection open but unread for a while, after the caller closes the socket."""
    if message is True:
        return
    with suppress(OSError):
        session.send(memoryview(add_prefix(encode_header(message), 0)))
        asyncio.get_running_loop().call_later(LINGER_SECONDS, session.socket.dup().close)


class Connection:
    """One peer. Methods must be called on the event loop's thread.

    A handler may assign limits, decoder, max_queued_bytes and stream_count at any time.
    """

    def __init__(
        self,
        session: TlsSession,
        peer: Identity,
        remote_host: str,
        decoder: msgspec.msgpack.Decoder[Any],
        handler: Handler,
        limits: FrameLimits,
        open_stream_socket: SocketSource,
        account: Account,
    ) -> None:
        self.peer = peer
        self.remote_host = remote_host
        self.decoder = decoder  # A header that it rejects closes the connection.
        self.is_closed = False
        self.close_reason = ""
        self.max_queued_bytes = DEFAULT_MAX_QUEUED_BYTES
        # The TCP flows that carry queued payloads side by side, up to MAX_STREAM_COUNT.
        self.stream_count = 1
        self._session, self._socket = session, session.socket
        self._socket.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, 4 * RECORD_SIZE)
        self._descriptor = self._socket.fileno()
        self._handler, self._account, self._quota = handler, account, account.quota
        self._open_stream_socket = open_stream_socket
        self._loop = asyncio.get_running_loop()
        self._closed = asyncio.Event()
        self.control_sent_at = self._loop.time()  # When a frame without a payload was last queued.

        self._parser = FrameParser(limits)
        # Without a reference cycle, a closed connection does not wait for a garbage collection.
        self._receiver = PayloadReceiver(weakref.proxy(self), self._quota)
        self._has_peer_closed = False
        self._is_read_scheduled = self._is_waiting_for_payloads = False

        self._sender = PayloadSender(weakref.proxy(self))
        self._control_frames = bytearray()
        self._output = memoryview(b"")  # Must be written before anything else.
        self._is_write_scheduled = self._has_writer = False
        self._flushed = asyncio.Event()

    @property
    def limits(self) -> FrameLimits:
        return self._parser.limits

    @limits.setter
    def limits(self, limits: FrameLimits) -> None:
        self._parser.limits = limits

    @property
    def queued_bytes(self) -> int:
        """The bytes that the kernel has not taken."""
        return self.unsent_control_bytes + self._sender.queued_bytes

    def get_peer_serial(self) -> int:
        """Return the serial number of the peer's certificate. The connection must be open."""
        return self._session.get_peer_certificate().serial_number

    def send(self, message: object, payload: Buffer = b"", tag: Any = None) -> None:
        """Queue a frame. payload must be contiguous and must not change afterwards.

        Frames with payloads arrive in order, and so do frames without. One without a payload
        may overtake those with one, but is never overtaken. tag identifies the frame to cancel.
        """
        if self.is_closed:
            return
        header = encode_header(message)
        if type(payload) is not bytes:
            payload = memoryview(payload)
            payload = payload.cast("B") if payload.nbytes else b""
        prefixed_header = add_prefix(header, 0)  # Checks the size before anything is queued.
        if payload:
            self._sender.add_frame(QueuedFrame(header, payload, tag))
        else:
            self.queue_control_bytes(prefixed_header)
            self.control_sent_at = self._loop.time()
        if self.queued_bytes > self.max_queued_bytes:
            self.close(f"the send queue exceeds max_queued_bytes = {self.max_queued_bytes}")
        elif self._get_unsent_bytes() > RECORD_SIZE and self._quota.has_excess_unsent_bytes():
            self.close(f"the unread frames exceed {self._quota.max_unsent_bytes} bytes")

    def cancel(self, tags: Callable[[Any], bool] | Container[Any]) -> list[Any]:
        """Drop the queued payload frames whose tag is in tags, or satisfies it. Return their tags.

        A frame that has started, or has no tag, is sent in full.
        """
        dropped_tags = self._sender.cancel_frames(tags if callable(tags) else tags.__contains__)
        self._check_flushed()
        return dropped_tags

    def charge_frames(self, frame_count: float) -> None:
        """Take frame_count from the quota of the peer's identity, for work that it has caused."""
        cost_seconds = frame_count / self.limits.max_frames_per_second
        self._quota.frames.charge(self._loop.time(), cost_seconds)

    def pause_peer(self, seconds: float) -> None:
        """Start no read of a record or a payload from the peer's identity for seconds."""
        for limit in (self._quota.frames, self._quota.payload_bytes):
            limit.extend_delay(self._loop.time(), seconds)

    def read_retransmission_count(self) -> int:
        """Return how often in a row TCP has timed out on the oldest unacknowledged segment."""
        if self.is_closed:
            return 0
        return self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 8)[2]  # See tcp(7).

    def close(self, reason: str = "closed locally") -> None:
        """Close at once and drop the queued frames. Await flush first to send them."""
        if self.is_closed:
            return
        self.is_closed, self.close_reason = True, reason
        self._account.clients.remove(self)
        self._quota.unsent_byte_getters.remove(self._get_unsent_bytes)
        self._loop.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)
        self._socket.close()
        del self._session  # Its descriptor may be reused.
        self._sender.close()
        self._receiver.close()
        self._parser = FrameParser(self.limits)
        self._control_frames, self._output = bytearray(), memoryview(b"")
        self._flushed.set()
        self._loop.call_soon(self._handler.handle_close, self)
        self._loop.call_soon(self._closed.set)

    def reject(self, message: object) -> None:
        """Close, and leave the peer message as its last frame unless it has a backlog."""
        if not self.is_closed:
            if not self._output:
                _send_last_frame(self._session, message)
            self.close("the peer is denied")

    async def flush(self) -> None:
        """Return once the kernel has every queued frame, or the connection is closed."""
        if self.queued_bytes:
            self._flushed.clear()
            await self._flushed.wait()

    async def wait_closed(self) -> None:
        """Return after handle_close has been called."""
        await self._closed.wait()

    # The interface of the payload queues.

    @property
    def unsent_control_bytes(self) -> int:
        return len(self._control_frames) + len(self._output)

    def open_stream(self, is_sender: bool, index: int) -> Stream:
        self.charge_frames(STREAM_COST_FRAMES)
        return Stream(self._session, self._open_stream_socket, self.close, is_sender, index)

    def queue_control_bytes(self, data: bytes) -> None:
        self._control_frames += data
        if not self._is_write_scheduled:
            self._is_write_scheduled = True
            self._loop.call_soon(self._write_records)

    def handle_payload_sent(self, payload_size: int) -> None:
        traffic.sent_bytes += add_record_overhead(payload_size)
        self._check_flushed()

    def handle_payload_received(self, payload_size: int) -> None:
        traffic.received_bytes += add_record_overhead(payload_size)
        if self._has_peer_closed:
            self._handle_end_of_file()
        elif self._is_waiting_for_payloads:
            self._is_waiting_for_payloads = False
            self._resume_reading()

    def deliver_frame(self, frame: Frame) -> None:
        assert frame.payload is not None
        try:
            message = decode_header(self.decoder, frame)
        except FrameError as error:
            self._handle_invalid_input(str(error))
            return
        wire_size = compute_wire_size(len(frame.header), frame.payload_size)
        try:
            self._handler.handle_frame(self, message, frame.payload, wire_size)
        except Exception as error:
            self.close("handle_frame raised an exception")
            self._loop.call_exception_handler(
                {"message": f"cannot handle a frame from {self.peer.name}", "exception": error}
            )

    def _open(self, own_identity: Identity) -> "Connection":
        self._account.clients.append(self)
        self._quota.unsent_byte_getters.add(self._get_unsent_bytes)
        if own_identity.role == self.peer.role == "coordinator":
            self.stream_count = MAX_STREAM_COUNT
        self._loop.add_reader(self._descriptor, self._handle_readable)
        try:
            self._handler.handle_open(self)
        except BaseException:
            self.close("handle_open raised an exception")
            raise
        self._schedule_read()  # The handshake may have taken the first records from the socket.
        return self

    def _get_unsent_bytes(self) -> int:
        return self.unsent_control_bytes + self._sender.overhead_bytes

    def _handle_invalid_input(self, reason: str) -> None:
        logger.warning("closing the connection to %s: %s", self.peer.name, reason)
        self.close(reason)

    def _handle_end_of_file(self) -> None:
        """Close once the payloads that the peer flushed before it closed have arrived."""
        if self.is_closed or not self._receiver.is_receiving:
            self.close("closed by the peer")
        elif not self._has_peer_closed:
            self._has_peer_closed = True
            self._loop.remove_reader(self._descriptor)

    def _handle_readable(self) -> None:
        if not self._is_read_scheduled:
            self._read_records()

    def _resume_reading(self) -> None:
        if not self.is_closed:
            self._loop.add_reader(self._descriptor, self._handle_readable)
            self._read_records()

    def _schedule_read(self) -> None:
        self._is_read_scheduled = True
        self._loop.call_soon(self._read_records)

    def _read_records(self) -> None:
        self._is_read_scheduled = False
        output = memoryview(bytearray(RECORD_SIZE))
        for _ in range(RECORDS_PER_CALLBACK):
            if self.is_closed or self._pause_reading():
                return
            session = self._session
            size = session.receive_into(output)
            traffic.received_bytes += session.received_bytes
            self._handle_input(output[:size].tobytes(), session.received_records)
            if not session.may_have_input:
                if isinstance(session.receive_error, ssl.SSLEOFError):
                    self._handle_end_of_file()
                elif session.receive_error:
                    self.close(str(session.receive_error))
                return
        # The session may hold records, and uvloop reports a socket error only once.
        self._schedule_read()

    def _pause_reading(self) -> bool:
        if delay := self._quota.frames.get_delay(self._loop.time()):
            self._loop.call_later(delay, self._resume_reading)
        elif self._receiver.held_bytes > MAX_HELD_BYTES:
            self._is_waiting_for_payloads = True
        else:
            return False
        self._loop.remove_reader(self._descriptor)
        return True

    def _handle_input(self, data: bytes, record_count: int) -> None:
        frame_count = 0.0
        try:
            for frame in self._parser.feed(data):
                frame_count += 1 + len(frame.header) // HEADER_BYTES_PER_FRAME
                if frame.payload_size:
                    self._receiver.add_frame(frame)
                else:
                    self.deliver_frame(frame)
                if self.is_closed:
                    break
        except FrameError as error:
            self._handle_invalid_input(str(error))
        self.charge_frames(max(frame_count, record_count))

    def _check_flushed(self) -> None:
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
            if not self._output:
                self._output, self._control_frames = memoryview(self._control_frames), bytearray()
            if not self._session.send(data := self._output[:max_size]):
                return False
            self._output = self._output[max_size:]
            remaining_bytes -= len(data)
            traffic.sent_bytes += add_record_overhead(len(data))
            self._sender.start_frames()
            if not self.unsent_control_bytes:
                return True
        return False

    def _finish_writing(self) -> None:
        self._is_write_scheduled = False
        self._output = memoryview(b"")  # An empty slice keeps its buffer.
        self._check_flushed()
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
    access: AccessControl | None = None,
) -> Listener:
    """Accept the identities that access permits. handler.handle_open must check the role."""
    source = create_listening_socket(host, port)
    return accept_from(credentials, source, message_type, handler, limits, access)


def accept_from(
    credentials: Credentials,
    source: socket.socket,
    message_type: Any,
    handler: Handler,
    limits: FrameLimits,
    access: AccessControl | None = None,
) -> Listener:
    decoder = msgspec.msgpack.Decoder(message_type)
    context, access = get_certificate_context(credentials), access or AccessControl()

    async def serve_client(tcp_socket: socket.socket, remote_host: str) -> None:
        session, peer = await perform_handshake(tcp_socket, context, None)
        try:
            if message := access.find_denial(peer):
                _send_last_frame(session, message)
                raise ConnectionRefusedError(f"{peer.name} is denied")
            account = access.open_account(peer, asyncio.get_running_loop().time())
        except BaseException:
            session.socket.close()
            raise
        connection = Connection(
            session, peer, remote_host, decoder, handler, limits, listener.accept_stream, account
        )
        connection._open(credentials.identity)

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
    connection = Connection(
        session, peer, host, decoder, handler, limits, open_stream_socket, Account(peer, Quota())
    )
    return connection._open(credentials.identity)
