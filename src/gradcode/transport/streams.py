"""The extra TCP connections that carry large payloads, each on its own thread at both ends.

The client of a connection opens them when the first payload needs them. It sends a random token
and key on the connection, and the token on the new socket, which TLS then secures with the key.
"""

import asyncio
import secrets
import socket
import threading
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from queue import SimpleQueue
from typing import Any, Protocol

import numpy as np

from gradcode.common.hashing import Buffer
from gradcode.common.parallel import get_core_count
from gradcode.transport import handshake
from gradcode.transport.frames import MAX_STREAM_COUNT, Announcement, FrameError
from gradcode.transport.handshake import TOKEN_SIZE
from gradcode.transport.openssl import KEY_SIZE, TlsStream

# A further stream is opened only when every open one has this backlog.
STREAM_BACKLOG_BYTES = 4 << 20
MAX_UNDELIVERED_PAYLOADS = 4  # For each stream. It then stops reading.
# Bounds the headers whose payloads have not arrived. Each counts as at least MIN_HEADER_COST.
MAX_ANNOUNCED_BYTES, MIN_HEADER_COST = 4 << 20, 256

# Returns the TCP socket of the stream with a token.
SocketSource = Callable[[bytes], Awaitable[socket.socket]]


class StreamOwner(Protocol):
    def send_stream_secret(self, stream_id: int, secret: bytes) -> None: ...

    def handle_payload_sent(self, payload_size: int) -> None: ...

    def handle_payload(self, announcement: Announcement, payload: memoryview) -> None: ...

    def close(self, reason: str) -> None: ...


class Stream:
    """One direction. Its thread takes payloads to send, or announcements to receive, from jobs."""

    def __init__(self) -> None:
        self.jobs: SimpleQueue[Any] = SimpleQueue()
        self.backlog_bytes = 0
        self.free_slots = threading.Semaphore(MAX_UNDELIVERED_PAYLOADS)
        self.secret: asyncio.Future[bytes] = asyncio.get_running_loop().create_future()
        self.task: asyncio.Task[None] | None = None
        self.socket: socket.socket | None = None


class Streams:
    """The streams of one connection. Even identifiers carry the client's payloads."""

    def __init__(self, owner: StreamOwner, is_client: bool, open_socket: SocketSource) -> None:
        self._owner = owner
        self._is_client = is_client
        self._open_socket = open_socket
        self._loop = asyncio.get_running_loop()
        self._streams: dict[int, Stream] = {}
        self._announced_bytes = 0
        self._is_closed = False
        stream_count = min(max(get_core_count() // 2, 1), MAX_STREAM_COUNT)
        self._sender_ids = range(not is_client, 2 * stream_count, 2)

    @property
    def is_receiving(self) -> bool:
        """Whether announced payloads are outstanding, and every stream has its socket."""
        return self._announced_bytes > 0 and all(s.socket for s in self._streams.values())

    def send_payload(self, payload: Buffer) -> int:
        """Queue payload, and return the identifier of its stream."""
        stream_id = min(self._sender_ids, key=self._get_backlog)
        stream = self._get_stream(stream_id)
        stream.backlog_bytes += len(payload)
        stream.jobs.put(payload)
        return stream_id

    def handle_announcement(self, announcement: Announcement) -> None:
        if self._is_sender(announcement.stream_id):
            raise FrameError(f"stream {announcement.stream_id} has the other direction")
        self._announced_bytes += max(announcement.header_size, MIN_HEADER_COST)
        if self._announced_bytes > MAX_ANNOUNCED_BYTES:
            raise FrameError(f"the headers that await payloads exceed {MAX_ANNOUNCED_BYTES} bytes")
        self._get_stream(announcement.stream_id).jobs.put(announcement)

    def handle_secret(self, stream_id: int, secret: bytes) -> None:
        future = self._get_stream(stream_id).secret
        if future.done() or len(secret) != TOKEN_SIZE + KEY_SIZE:
            raise FrameError(f"unexpected secret for stream {stream_id}")
        future.set_result(secret)

    def close(self) -> None:
        self._is_closed = True
        for stream in self._streams.values():
            stream.jobs.put(None)
            stream.free_slots.release()
            if stream.task:
                stream.task.cancel()
            if stream.socket:
                with suppress(OSError):
                    stream.socket.shutdown(socket.SHUT_RDWR)  # Ends the thread's blocking call.
        self._streams = {}

    def _is_sender(self, stream_id: int) -> bool:
        return stream_id % 2 != self._is_client

    def _get_backlog(self, stream_id: int) -> int:
        stream = self._streams.get(stream_id)
        return stream.backlog_bytes if stream else STREAM_BACKLOG_BYTES

    def _get_stream(self, stream_id: int) -> Stream:
        if stream := self._streams.get(stream_id):
            return stream
        stream = Stream()
        if self._is_client:
            stream.secret.set_result(secrets.token_bytes(TOKEN_SIZE + KEY_SIZE))
            self._owner.send_stream_secret(stream_id, stream.secret.result())
        if not self._is_closed:
            self._streams[stream_id] = stream
            stream.task = self._loop.create_task(self._start_stream(stream_id, stream))
        return stream

    async def _start_stream(self, stream_id: int, stream: Stream) -> None:
        is_secured = asyncio.Event()
        try:
            async with asyncio.timeout(handshake.HANDSHAKE_TIMEOUT):
                secret = await stream.secret
                stream.socket = await self._open_socket(secret[:TOKEN_SIZE])
                stream.socket.setblocking(True)
                arguments = (stream, self._is_sender(stream_id), secret[TOKEN_SIZE:], is_secured)
                threading.Thread(None, self._run_stream, "stream", arguments, daemon=True).start()
                await is_secured.wait()
        except (OSError, RuntimeError) as error:
            self._owner.close(f"cannot open a payload stream: {error!r}")

    def _handle_sent(self, stream: Stream, payload_size: int) -> None:
        if not self._is_closed:
            stream.backlog_bytes -= payload_size
            self._owner.handle_payload_sent(payload_size)

    def _handle_received(
        self, stream: Stream, announcement: Announcement, payload: memoryview
    ) -> None:
        stream.free_slots.release()
        self._announced_bytes -= max(announcement.header_size, MIN_HEADER_COST)
        self._owner.handle_payload(announcement, payload)

    # The methods below run on a stream's thread.

    def _run_stream(
        self, stream: Stream, is_sender: bool, key: bytes, is_secured: asyncio.Event
    ) -> None:
        assert stream.socket is not None
        try:
            tls = TlsStream(stream.socket, key, is_sender)
            self._call_on_loop(is_secured.set)
            run_job = self._send_next if is_sender else self._receive_next
            while not self._is_closed:
                run_job(stream, tls)
        except Exception as error:
            self._call_on_loop(partial(self._owner.close, str(error)))
        # The loop closes the descriptor, so that it never shuts down a reused one.
        self._call_on_loop(stream.socket.close)

    def _send_next(self, stream: Stream, tls: TlsStream) -> None:
        if (payload := stream.jobs.get()) is not None:
            tls.send_payload(payload)
            self._call_on_loop(partial(self._handle_sent, stream, len(payload)))

    def _receive_next(self, stream: Stream, tls: TlsStream) -> None:
        if (announcement := stream.jobs.get()) is not None:
            stream.free_slots.acquire()
            # Unlike bytearray, np.empty touches no page before its data arrives.
            payload = np.empty(announcement.payload_size, np.uint8).data
            tls.receive_payload(payload)
            self._call_on_loop(partial(self._handle_received, stream, announcement, payload))

    def _call_on_loop(self, callback: Callable[[], object]) -> None:
        with suppress(RuntimeError):  # The loop is closed.
            self._loop.call_soon_threadsafe(callback)
