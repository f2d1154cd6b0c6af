"""The container of stored payloads, states and checkpoints: a header and sized sections."""

import struct
from collections.abc import Sequence

import numpy as np
from numpy.typing import DTypeLike, NDArray

from gradcode._native.arrays import allocate_array
from gradcode.common.hashing import Buffer

FORMAT_VERSION = 1
# Kind, format version and section count. The 64-bit size of each section follows.
HEADER = struct.Struct("<8sII")


def encode_sections(
    kind: bytes, sections: Sequence[Sequence[Buffer | NDArray]]
) -> list[memoryview]:
    """Return buffers to be written back to back. Each section is a list of parts."""
    views = [
        [np.frombuffer(part, np.uint8).data for part in section]  # type: ignore[arg-type]
        for section in sections
    ]
    sizes = [sum(map(len, section)) for section in views]
    header = HEADER.pack(kind, FORMAT_VERSION, len(sizes)) + struct.pack(f"<{len(sizes)}Q", *sizes)
    return [memoryview(header), *(part for section in views for part in section)]


def decode_sections(kind: bytes, data: Buffer, section_count: int) -> list[memoryview]:
    """Return views of the sections. Raise ValueError unless data is such a container."""
    view, name = memoryview(data).cast("B"), kind.decode()
    if len(view) < HEADER.size or HEADER.unpack_from(view)[0].rstrip(b"\0") != kind:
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


def read_array(section: memoryview, dtype: DTypeLike, length: int) -> NDArray:
    """Return an aligned copy of section, which must hold exactly length values."""
    if len(section) != length * np.dtype(dtype).itemsize:
        raise ValueError(f"a section of {len(section)} bytes is not {np.dtype(dtype)}[{length}]")
    array = allocate_array(length, dtype)
    array[:] = np.frombuffer(section, dtype)
    return array
