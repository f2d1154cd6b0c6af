"""A shard whose integers stay on the GPU, since an audit needs only their fingerprints."""

from collections.abc import Sequence
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from gradcode._native.arrays import allocate_array
from gradcode.compression.layout import Layout
from gradcode.gpu.kernels import THREAD_COUNT
from gradcode.gpu.operations import create_linear_grid
from gradcode.gpu.stream import DeviceArray, Stream
from gradcode.schema.task import FloatArray
from gradcode.verification.fingerprint import ResidentShard, expand_key

MAX_COPIED_LENGTH = 1 << 24  # Of one conversion, whose output takes device memory.
COPY_KERNELS = {1: "copy_values<signed char>", 2: "copy_values<short>"}  # By item size.


class DeviceShard(ResidentShard):
    """Thread-safe. A method raises DeviceError if the device has failed."""

    def __init__(
        self,
        stream: Stream,
        table: DeviceArray,
        values: DeviceArray,
        energies: FloatArray,
        is_narrow: NDArray[np.bool_],
    ) -> None:
        """values is complete, and int16. is_narrow tells which segments are gathered as int8."""
        vars(self).update(energies=energies, wide_segments={}, metadata=b"")
        self._stream, self._table, self._values = stream, table, values
        self._is_narrow = is_narrow
        self._samples: dict[int, NDArray[np.int16]] = {}  # By stride.

    @cached_property
    def stored_values(self) -> NDArray:  # type: ignore[override]
        output = allocate_array(self.length, np.int8 if self._is_narrow.all() else np.int16)
        return self._download_values(0, 1, output)

    @property
    def length(self) -> int:
        return len(self._values)

    def sample_values(self, stride: int) -> NDArray[np.int16]:
        if stride == 1:
            return self._download_values(0, 1, allocate_array(self.length, np.int16))
        if stride not in self._samples:
            output = np.empty(-(-self.length // stride), np.int16)
            self._samples[stride] = self._download_values(0, stride, output)
        return self._samples[stride].copy()

    def gather_segments(self, layout: Layout, segments: Sequence[int]) -> NDArray:
        indexes, position = np.array(segments, np.intp), 0
        dtype = np.int8 if self._is_narrow[indexes].all() else np.int16
        output = allocate_array(layout.get_length(segments), dtype)
        for run in filter(len, np.split(indexes, np.flatnonzero(np.diff(indexes) != 1) + 1)):
            start, stop = layout.offsets[[run[0], run[-1] + 1]].tolist()
            self._download_values(start, 1, output[position : position + stop - start])
            position += stop - start
        return output

    def compute_fingerprints(self, key: bytes) -> NDArray[np.uint64]:
        stream, count = self._stream, len(self._table)
        with stream.lock:
            keys, multipliers = (stream.upload_array(array) for array in expand_key(key))
            output = stream.allocate_array((count,), np.uint64)
            arguments = self._table, self._values, keys, multipliers, output
            stream.launch_kernel("compute_fingerprints", (count, 1), THREAD_COUNT, *arguments)
            return stream.download_array(output)

    def _download_values(self, start: int, stride: int, output: NDArray) -> NDArray:
        stream, kernel_name = self._stream, COPY_KERNELS[output.itemsize]
        for first in range(0, len(output), MAX_COPIED_LENGTH):
            part = output[first : first + MAX_COPIED_LENGTH]
            with stream.lock:
                buffer = stream.allocate_array(part.shape, part.dtype)
                arguments = self._values[start + first * stride :], stride, len(part), buffer
                stream.launch_kernel(
                    kernel_name, create_linear_grid(len(part)), THREAD_COUNT, *arguments
                )
                stream.download_array(buffer, part)
        return output
