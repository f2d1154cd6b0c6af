"""The container of stored payloads, states and checkpoints: a header and sized sections."""

import struct
from collections.abc import Iterator, Sequence
from itertools import chain
from typing import NamedTuple

import numpy as np
from numpy.typing import DTypeLike, NDArray

from gradcode._native.arrays import allocate_array
from gradcode.common.hashing import Buffer

FORMAT_VERSION = 1
# Kind, format version and section count. The 64-bit size of each section follows.
HEADER = struct.Struct("<8sII")


class BufferStream(NamedTuple):
    """Bytes that are produced while they are read, once."""

    size: int
    buffers: Iterator[memoryview]


def _view_bytes(part: Buffer | NDArray) -> memoryview:
    if isinstance(part, memoryview) and (part.format, part.ndim) == ("B", 1):
        return part  # The same object, by which a buffer that is already stored is recognized.
    return np.frombuffer(part, np.uint8).data  # type: ignore[arg-type]


def starts_container(kind: bytes, data: Buffer) -> bool:
    return len(data) >= HEADER.size and HEADER.unpack_from(data)[0].rstrip(b"\0") == kind


def encode_sections(
    kind: bytes, sections: Sequence[Sequence[Buffer | NDArray]]
) -> list[memoryview]:
    """Return buffers to be written back to back. Each section is a list of parts."""
    views = [[_view_bytes(part) for part in section] for section in sections]
    header = _encode_header(kind, [sum(map(len, section)) for section in views])
    return [header, *(part for section in views for part in section)]


def create_stream(parts: Sequence[Buffer | NDArray]) -> BufferStream:
    views = [_view_bytes(part) for part in parts]
    return BufferStream(sum(map(len, views)), iter(views))


def stream_sections(kind: bytes, sections: Sequence[BufferStream]) -> BufferStream:
    """Like encode_sections."""
    sizes = [section.size for section in sections]
    header, buffers = _encode_header(kind, sizes), [section.buffers for section in sections]
    return BufferStream(len(header) + sum(sizes), chain([header], *buffers))


def _encode_header(kind: bytes, sizes: Sequence[int]) -> memoryview:
    header = HEADER.pack(kind, FORMAT_VERSION, len(sizes)) + struct.pack(f"<{len(sizes)}Q", *sizes)
    return memoryview(header)


def decode_sections(kind: bytes, data: Buffer, section_count: int) -> list[memoryview]:
    """Return views of the sections. Raise ValueError unless data is such a container."""
    view, name = memoryview(data).cast("B"), kind.decode()
    if not starts_container(kind, view):
        raise ValueError(f"data is not a stored {name}")
    _, format_version, stored_count = HEADER.unpack_from(view)
    if format_version != FORMAT_VERSION:
        raise ValueError(f"{name} has format version {format_version}, expected {FORMAT_VERSION}")
    offset = HEADER.size + 8 * section_count
    if stored_count != section_count or len(view) < offset:
        raise ValueError(f"{name} does not have the expected {section_count} sections")
    sections = []
    for size in struct.unpack_from(f"<{section_count}Q", view, HEADER.size):
        sections.append(view[offset : offset + size])
        offset += size
    if offset != len(view):
        raise ValueError(f"{name} has {len(view)} bytes, expected {offset}")
    return sections


def view_array(section: memoryview, dtype: DTypeLike, length: int) -> NDArray:
    """Return section, which must hold exactly length values, as an array that may be unaligned."""
    if len(section) != length * np.dtype(dtype).itemsize:
        raise ValueError(f"a section of {len(section)} bytes is not {np.dtype(dtype)}[{length}]")
    return np.frombuffer(section, dtype)


def read_array(section: memoryview, dtype: DTypeLike, length: int) -> NDArray:
    """Return an aligned copy of section, which must hold exactly length values."""
    array = allocate_array(length, dtype)
    array[:] = view_array(section, dtype, length)
    return array
