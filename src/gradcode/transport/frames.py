"""The frame format, without I/O. A frame is a MessagePack header and a raw payload.

Each frame starts with two little-endian uint32: kind << 24 | header_size, and payload_size.

    kind 0                   the header, then a payload of at most MAX_INLINE_SIZE bytes
    ANNOUNCEMENT | stream    the header; the payload is the next one on that stream
    SECRET | stream          in place of a header, the token and key of a new stream
"""

import struct
from collections.abc import Callable
from typing import Any, NamedTuple, Protocol

import msgspec
import numpy as np

PREFIX = struct.Struct("<II")
RECORD_SIZE = 16_384  # The largest plaintext of a TLS record.
RECORD_OVERHEAD = 22  # TLS 1.3: record header, content type and authentication tag.
# A smaller payload costs less on the event loop than a handoff to a thread does.
MAX_INLINE_SIZE = 40 * RECORD_SIZE
MAX_STREAM_COUNT = 4  # In each direction.
KIND_SHIFT = 24
ANNOUNCEMENT, SECRET, STREAM_MASK = 0x10, 0x20, 2 * MAX_STREAM_COUNT - 1

encode_header = msgspec.msgpack.Encoder().encode


class FrameError(ValueError):
    """The peer sent a frame that is malformed or exceeds a limit."""


class FrameLimits(msgspec.Struct, frozen=True):
    """What one peer may send. The burst of the frame rate is one second of frames."""

    max_header_size: int = 1 << 20
    max_payload_size: int = 1 << 26
    max_frames_per_second: float = 10_000


class Announcement(NamedTuple):
    """The header of a frame whose payload arrives on a stream."""

    message: Any
    stream_id: int
    header_size: int
    payload_size: int


class FrameReceiver(Protocol):
    def handle_frame(
        self, message: Any, payload: bytes | memoryview, wire_size: int, /
    ) -> None: ...

    def handle_announcement(self, announcement: Announcement, /) -> None: ...

    def handle_secret(self, stream_id: int, secret: bytes, /) -> None: ...


def add_record_overhead(size: int) -> int:
    return size + RECORD_OVERHEAD * -(-size // RECORD_SIZE)


def compute_wire_size(header_size: int, payload_size: int) -> int:
    """Return the bytes on the sockets of a frame that shares no TLS record with another."""
    if payload_size <= MAX_INLINE_SIZE:
        return add_record_overhead(PREFIX.size + header_size + payload_size)
    return add_record_overhead(PREFIX.size + header_size) + add_record_overhead(payload_size)


def get_wire_size(message: object, payload_size: int) -> int:
    """Return an upper bound on the bytes that sending message and its payload puts on the sockets.

    The bound is exact for a frame sent alone.
    """
    return compute_wire_size(len(encode_header(message)), payload_size)


def add_prefix(header: bytes, payload_size: int, kind: int = 0) -> bytes:
    if len(header) >> KIND_SHIFT:
        raise ValueError(f"header size {len(header)} is not below {1 << KIND_SHIFT}")
    return PREFIX.pack(kind << KIND_SHIFT | len(header), payload_size) + header


class FrameParser:
    """Passes each frame in a byte stream to a receiver."""

    def __init__(self, decode_header: Callable[[bytes], Any], limits: FrameLimits) -> None:
        self.limits = limits
        # The part of a payload that the next bytes of the stream belong to. The caller may
        # write them there itself and call advance, in place of feed.
        self.window = memoryview(b"")
        self._partial_frame: tuple[Any, memoryview, int] | None = None
        self._decode_header = decode_header
        self._unparsed = bytearray()
        self._required_size = 0

    def advance(self, size: int, receiver: FrameReceiver) -> None:
        """Record that the first size bytes of the window have been written."""
        self.window = self.window[size:]
        if not self.window and self._partial_frame:
            frame, self._partial_frame = self._partial_frame, None
            self.window = memoryview(b"")  # An empty slice keeps the payload.
            receiver.handle_frame(*frame)

    def feed(self, data: bytes, receiver: FrameReceiver) -> None:
        """Parse the next bytes of the stream. Raise FrameError if they are invalid."""
        if self._unparsed:
            self._unparsed += data
            if len(self._unparsed) < self._required_size:
                return
            data, self._unparsed = bytes(self._unparsed), bytearray()
        offset, data_size = 0, len(data)
        while offset < data_size:
            if self.window:
                size = min(len(self.window), data_size - offset)
                self.window[:size] = memoryview(data)[offset : offset + size]
                offset += size
                self.advance(size, receiver)
                continue
            header_start = header_stop = offset + PREFIX.size
            if header_start <= data_size:
                word, payload_size = PREFIX.unpack_from(data, offset)
                kind, header_size = divmod(word, 1 << KIND_SHIFT)
                self._check_prefix(kind, header_size, payload_size)
                header_stop += header_size
            if header_stop > data_size:
                self._unparsed += data[offset:]
                self._required_size = header_stop - offset
                return
            offset, header = header_stop, data[header_start:header_stop]
            if kind & SECRET:
                receiver.handle_secret(kind & STREAM_MASK, header)
                continue
            try:
                message = self._decode_header(header)
            except (ValueError, RecursionError) as error:
                raise FrameError(f"malformed header: {error!s:.200}") from error
            if kind:
                receiver.handle_announcement(
                    Announcement(message, kind & STREAM_MASK, header_size, payload_size)
                )
                continue
            wire_size = compute_wire_size(header_size, payload_size)
            if payload_size <= data_size - offset:
                offset += payload_size
                receiver.handle_frame(message, data[header_stop:offset], wire_size)
            else:
                self.window = np.empty(payload_size, np.uint8).data
                self._partial_frame = (message, self.window, wire_size)

    def _check_prefix(self, kind: int, header_size: int, payload_size: int) -> None:
        if header_size > self.limits.max_header_size:
            raise FrameError(f"header size {header_size} exceeds {self.limits.max_header_size}")
        if payload_size > self.limits.max_payload_size:
            raise FrameError(f"payload size {payload_size} exceeds {self.limits.max_payload_size}")
        is_large = payload_size > MAX_INLINE_SIZE
        if (kind or is_large) and kind & ~STREAM_MASK != (ANNOUNCEMENT if is_large else SECRET):
            raise FrameError(f"kind {kind} is invalid with payload size {payload_size}")
