"""The encoding of a block: the values of one group of series in one range of time indices.

A block has one plane of [series, time] per channel. Under data.duplicates = "sum" these hold
float64 sums, and each future column has another plane with its count of values. A last plane holds
the shifts, if the frequency has any. NaN marks an absent value.
"""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from msgspec import Struct, msgpack
from numpy.typing import NDArray

from gradcode.calendars.frequency import IntegerArray

Planes = NDArray[np.floating]  # [plane, series, time]
Rows = slice | IntegerArray
_MAX_EXACT_INTEGER = 1 << 24


class PlaneLayout(Struct, frozen=True):
    channel_count: int
    has_sums: bool
    has_shifts: bool

    @property
    def plane_count(self) -> int:
        return self.channel_count + self.has_sums * (self.channel_count - 1) + self.has_shifts

    @property
    def value_type(self) -> type[np.floating]:
        return np.float64 if self.has_sums else np.float32

    def compute_channels(self, planes: Planes) -> NDArray[np.float32]:
        """Return the target and the future columns, which are averaged if targets are summed."""
        count = self.channel_count
        if not self.has_sums:
            return planes[:count].astype(np.float32, copy=False)
        means = planes[1:count] / planes[count : 2 * count - 1]
        return np.concatenate([planes[:1], means]).astype(np.float32)


class PackedArray(Struct, frozen=True, array_like=True):
    """Numbers in the narrowest type that holds them exactly, as their difference from base."""

    type_code: str
    base: int
    data: memoryview


def pack_integers(values: IntegerArray) -> PackedArray:
    base = int(values.min())
    dtype = np.min_scalar_type(int(values.max()) - base).newbyteorder("<")
    differences = (values - base).astype(dtype)
    return PackedArray(dtype.str, base, differences[: len(values) * differences.any()].data)


def unpack_integers(packed: PackedArray, count: int) -> IntegerArray:
    differences = np.frombuffer(packed.data, packed.type_code).astype(np.int64)
    return packed.base + (differences if len(differences) else np.zeros(count, np.int64))


def is_integral(values: Planes) -> bool:
    return not (np.floor(values) < values).any()


def _pack_plane(values: Planes, is_known_integral: bool) -> PackedArray:
    """In an unsigned type, the largest code stands for NaN."""
    low, high = float(np.fmin.reduce(values, axis=None)), float(np.fmax.reduce(values, axis=None))
    if math.isnan(low):
        low = high = 0.0
    is_small = high - low < 0xFFFF and max(-low, high) < _MAX_EXACT_INTEGER
    if is_small and (is_known_integral or is_integral(values)):
        type_code, limit = ("|u1", 0xFF) if high - low < 0xFF else ("<u2", 0xFFFF)
        codes = np.empty(values.shape, type_code)
        np.fmin(values - low if low else values, limit, out=codes, casting="unsafe")
        return PackedArray(type_code, int(low), codes.data)
    # Equal content must give equal bytes, whatever the sign of its zeros and NaNs.
    values = np.where(np.isnan(values), np.nan, values + 0)
    is_exact = values.dtype == np.float32 or np.array_equal(values.astype("f4"), values, True)
    type_code = "<f4" if is_exact else "<f8"
    return PackedArray(type_code, 0, np.ascontiguousarray(values, type_code).data)


class _StoredBlock(Struct, frozen=True, array_like=True):
    group_key: str  # With start, it keeps any two blocks from sharing a blob.
    start: int
    length: int
    row_bits: bytes  # Which series have a row, of those that begin before the block's end.
    planes: list[PackedArray]


def encode_block(
    group_key: str,
    start: int,
    planes: Planes,
    is_present: np.ndarray,
    has_begun: np.ndarray,
    integral_planes: Sequence[bool],
) -> bytes | None:
    """Encode the rows and the range of times in which is_present, [series, time], is true.

    integral_planes is true for a plane that is known to hold only integers.
    """
    if not len(columns := np.flatnonzero(is_present.any(axis=0))):
        return None
    has_row, low, high = np.asarray(is_present.any(axis=1)), int(columns[0]), int(columns[-1]) + 1
    planes = planes[:, slice(None) if has_row.all() else has_row, low:high]
    packed = list(map(_pack_plane, planes, integral_planes))
    row_bits = np.packbits(has_row[has_begun]).tobytes()
    return msgpack.encode(_StoredBlock(group_key, start + low, high - low, row_bits, packed))


class Block:
    """A block that stays packed in memory, and is unpacked where it is read."""

    def __init__(self, data: bytes, has_begun: np.ndarray) -> None:
        stored = msgpack.decode(data, type=_StoredBlock)
        self.size, self._start, self._stop = len(data), stored.start, stored.start + stored.length
        rows = np.flatnonzero(has_begun)
        bits = np.unpackbits(np.frombuffer(stored.row_bits, np.uint8), count=len(rows))
        self._rows = rows[bits.astype(bool)]
        self._planes: list[tuple[NDArray[Any], int]] = [
            (np.frombuffer(plane.data, plane.type_code).reshape(-1, stored.length), plane.base)
            for plane in stored.planes
        ]

    def copy_values(self, output: Planes, first_row: int, start: int) -> None:
        """Write the values that fall in output, whose first cell is (first_row, start)."""
        first, last = self._rows.searchsorted((first_row, first_row + output.shape[1])).tolist()
        is_dense = last - first == output.shape[1]
        rows = slice(None) if is_dense else self._rows[first:last] - first_row
        self._unpack_rows(output, rows, slice(first, last), start)

    def gather_values(self, output: Planes, rows: IntegerArray, start: int) -> None:
        """As copy_values, for an output that holds the given rows of the group."""
        positions = self._rows.searchsorted(rows).clip(max=len(self._rows) - 1)
        is_stored = self._rows[positions] == rows
        self._unpack_rows(output, np.flatnonzero(is_stored), positions[is_stored], start)

    def _unpack_rows(self, output: Planes, rows: Rows, stored_rows: Rows, start: int) -> None:
        low, high = max(start, self._start), min(start + output.shape[2], self._stop)
        if low >= high:
            return
        for destination, (plane, base) in zip(output, self._planes, strict=True):
            values = codes = plane[stored_rows, low - self._start : high - self._start]
            if codes.dtype.kind == "u":
                values = np.add(codes, base, dtype=output.dtype)
                values[codes == (1 << 8 * codes.itemsize) - 1] = np.nan
            destination[rows, low - start : high - start] = values
