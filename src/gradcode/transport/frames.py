"""The frame format, without I/O. A frame is a MessagePack header and a raw payload.

On the stream a frame is one or more fragments, each starting with two little-endian uint32:

    header_size > 0, payload_size    header, first min(payload_size, CHUNK_SIZE) payload bytes
    0, chunk_size                    next min(remaining, CHUNK_SIZE) payload bytes

Only frames without a payload may appear between the fragments of another frame.
"""

import struct
from collections.abc import Callable, Iterator
from typing import Any

import msgspec
import numpy as np

from gradcode.common.hashing import Buffer

PREFIX = struct.Struct("<II")
RECORD_SIZE = 16_384  # The largest plaintext of a TLS record.
RECORD_OVERHEAD = 22  # TLS 1.3: record header, content type and authentication tag.
CHUNK_SIZE = 16 * RECORD_SIZE - PREFIX.size

encode_header = msgspec.msgpack.Encoder().encode


class FrameError(ValueError):
    """The peer sent a frame that is malformed or exceeds a limit."""


class FrameLimits(msgspec.Struct, frozen=True):
    """What one peer may send. The burst of the frame rate is one second of frames."""

    max_header_size: int = 1 << 20
    max_payload_size: int = 1 << 26
    max_frames_per_second: float = 10_000


def _add_record_overhead(size: int) -> int:
    return size + RECORD_OVERHEAD * -(-size // RECORD_SIZE)


def count_stream_bytes(header_size: int, payload_size: int) -> int:
    """Return the plaintext bytes of all fragments of a frame."""
    return PREFIX.size * (-(-payload_size // CHUNK_SIZE) or 1) + header_size + payload_size


def compute_wire_size(header_size: int, payload_size: int) -> int:
    """Return the bytes on the socket of a frame that shares no TLS record with another."""
    if payload_size <= CHUNK_SIZE:
        return _add_record_overhead(PREFIX.size + header_size + payload_size)
    chunk_count, remainder = divmod(payload_size, CHUNK_SIZE)
    return (
        compute_wire_size(header_size, CHUNK_SIZE)
        + compute_wire_size(0, CHUNK_SIZE) * (chunk_count - 1)
        + (compute_wire_size(0, remainder) if remainder else 0)
    )


def get_wire_size(message: object, payload_size: int) -> int:
    """Return an upper bound on the bytes that sending message and its payload puts on the socket.

    The bound is exact for a frame sent alone.
    """
    return compute_wire_size(len(encode_header(message)), payload_size)


def split_frame(header: bytes, payload: memoryview) -> Iterator[list[Buffer]]:
    """Yield each fragment as buffers. All but the last buffer of a fragment fill whole records."""
    for start in range(0, len(payload), CHUNK_SIZE):
        chunk = payload[start : start + CHUNK_SIZE]
        if start == 0:
            head = PREFIX.pack(len(header), len(payload)) + header
        else:
            head = PREFIX.pack(0, len(chunk))
        copied_size = -len(head) % RECORD_SIZE
        yield [buffer for buffer in (head + chunk[:copied_size], chunk[copied_size:]) if buffer]


class FrameParser:
    """Calls handle_frame(message, payload, wire_size) for each frame in a byte stream."""

    def __init__(
        self,
        decode_header: Callable[[bytes], Any],
        limits: FrameLimits,
        handle_frame: Callable[[Any, bytes | memoryview, int], None],
    ) -> None:
        self.limits = limits
        # The part of the payload that the next bytes of the stream belong to. The caller may
        # write them there itself and call advance, in place of feed.
        self.window = memoryview(b"")
        self._decode_header = decode_header
        self._handle_frame = handle_frame
        self._unparsed = bytearray()
        self._required_size = 0
        self._partial_frame: tuple[Any, memoryview, int] | None = None
        self._payload_tail = memoryview(b"")  # The part of the payload after the window.

    def advance(self, size: int) -> None:
        """Record that the first size bytes of the window have been written."""
        self.window = self.window[size:]
        if not self.window and not self._payload_tail and self._partial_frame:
            frame, self._partial_frame = self._partial_frame, None
            self.window = self._payload_tail = memoryview(b"")  # Empty slices keep the payload.
            self._handle_frame(*frame)

    def feed(self, data: bytes) -> None:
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
                self.advance(size)
                continue
            header_start = header_stop = offset + PREFIX.size
            if header_start <= data_size:
                header_size, payload_size = PREFIX.unpack_from(data, offset)
                self._check_sizes(header_size, payload_size)
                header_stop += header_size
            if header_stop > data_size:
                self._unparsed += data[offset:]
                self._required_size = header_stop - offset
                return
            offset = header_stop
            if not header_size:
                self._open_window(self._payload_tail)
                continue
            try:
                message = self._decode_header(data[header_start:header_stop])
            except (ValueError, RecursionError) as error:
                raise FrameError(f"malformed header: {error!s:.200}") from error
            wire_size = compute_wire_size(header_size, payload_size)
            if payload_size <= min(data_size - offset, CHUNK_SIZE):
                offset += payload_size
                self._handle_frame(message, data[header_stop:offset], wire_size)
            else:
                # Unlike bytearray, np.empty touches no page before its data arrives.
                payload = np.empty(payload_size, np.uint8).data
                self._partial_frame = (message, payload, wire_size)
                self._open_window(payload)

    def _open_window(self, unfilled: memoryview) -> None:
        self.window, self._payload_tail = unfilled[:CHUNK_SIZE], unfilled[CHUNK_SIZE:]

    def _check_sizes(self, header_size: int, payload_size: int) -> None:
        if not header_size:
            if not payload_size or payload_size != min(len(self._payload_tail), CHUNK_SIZE):
                raise FrameError(f"unexpected chunk of {payload_size} bytes")
        elif header_size > self.limits.max_header_size:
            raise FrameError(f"header size {header_size} exceeds {self.limits.max_header_size}")
        elif payload_size > self.limits.max_payload_size:
            raise FrameError(f"payload size {payload_size} exceeds {self.limits.max_payload_size}")
        elif payload_size and self._partial_frame:
            raise FrameError("a payload starts before the previous one is complete")
