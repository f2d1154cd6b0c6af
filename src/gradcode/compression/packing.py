"""Lossless packing of integer vectors, with a Rice code or one bit width per 256 values."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from gradcode._native import kernels
from gradcode._native.arrays import allocate_array, require_vector
from gradcode._native.kernels import BLOCK_LENGTH
from gradcode.common.hashing import Buffer
from gradcode.common.parallel import run_in_ranges
from gradcode.compression.layout import Layout


def get_max_packed_size(length: int, bits: int = 32) -> int:
    """Return the largest packed size of length signed integers of that many bits."""
    return length // BLOCK_LENGTH + length * bits // 8


def pack_integer_parts(values: NDArray[np.signedinteger]) -> list[memoryview]:
    """Return buffers whose concatenation is pack_integers(values)."""
    block_count = len(values) // BLOCK_LENGTH
    dtype = values.dtype if values.dtype in (np.int8, np.int16) else np.int32
    values = require_vector("values", values, dtype, block_count * BLOCK_LENGTH)
    parts = {}

    def pack_range(start: int, stop: int) -> None:
        blocks = values[start * BLOCK_LENGTH : stop * BLOCK_LENGTH]
        output = np.empty(get_max_packed_size(len(blocks), 8 * values.itemsize), np.uint8)
        parts[start] = output.data[: kernels.pack_integers(blocks, values.itemsize, output)]

    run_in_ranges(pack_range, block_count)
    return [parts[start] for start in sorted(parts)]


def pack_integers(values: NDArray[np.signedinteger]) -> bytes:
    """The result depends only on the values, not on whether they are int8, int16 or int32."""
    return b"".join(pack_integer_parts(values))


def unpack_integers(
    data: Buffer, length: int, add_to: NDArray[np.int32] | None = None
) -> NDArray[np.int32]:
    """Invert pack_integers. Raise ValueError unless data holds exactly length values.

    With add_to, a contiguous array, add the values to it in place, modulo 2**32, and return it.
    """
    if length // BLOCK_LENGTH <= memoryview(data).nbytes:
        values = allocate_array(length, np.int32) if add_to is None else add_to
        require_vector("add_to", values, np.int32, length)
        if kernels.unpack_integers(data, values, add_to is not None):
            return values
    raise ValueError(f"data is not a packed vector of {length} integers")


def strip_padding(data: memoryview, length: int, max_padding_size: int) -> memoryview | None:
    """Return the packed vector that starts data, or None unless only a few zeros follow it."""
    size = kernels.measure_packed_prefix(data, length)
    if size < 0 or len(data) - size > max_padding_size or any(data[size:]):
        return None
    return data[:size]


def add_packed_vectors(vectors: Sequence[Buffer], length: int) -> bytes:
    """Return the packed sum, modulo 2**32. Raise ValueError unless each holds length values."""
    output = allocate_array(get_max_packed_size(length), np.uint8)
    if (size := kernels.add_packed_vectors(tuple(vectors), length, output)) < 0:
        raise ValueError(
            f"one of {len(vectors)} vectors is not a packed vector of {length} integers"
        )
    return output[:size].tobytes()


def locate_segments(data: Buffer, layout: Layout, segments: range | None = None) -> NDArray:
    """Return the byte offset of each packed segment in data, followed by the size of data.

    Raise ValueError unless data holds exactly these segments (by default all). Nothing is unpacked.
    """
    table = layout.table if segments is None else layout.table[segments.start : segments.stop]
    offsets = np.zeros(len(table) + 1, np.int64)
    if not kernels.locate_segments(table, data, offsets[1:]):
        raise ValueError(f"data is not a packed vector of {table[:, 1].sum()} integers")
    return offsets


def is_packed_vector(data: Buffer, layout: Layout, segments: range) -> bool:
    """Return whether data holds exactly these segments."""
    offsets = np.empty(len(segments), np.int64)
    return bool(
        kernels.locate_segments(layout.table[segments.start : segments.stop], data, offsets)
    )
