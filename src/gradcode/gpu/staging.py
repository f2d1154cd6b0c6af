"""Uploads of large vectors. The driver would copy pageable memory on one thread."""

import ctypes
import weakref
from contextlib import suppress

import numpy as np

from gradcode._native.arrays import fill_vector
from gradcode.errors import DeviceError
from gradcode.gpu.stream import DeviceArray, Stream
from gradcode.schema.task import FloatArray

MAX_BUFFER_LENGTH = 1 << 24


def _free_buffers(stream: Stream, address: int) -> None:
    with suppress(DeviceError):  # The next use of the device reports it.
        stream.device.call_driver("cuMemFreeHost", address)


class StagingBuffers:
    """Two pinned buffers. All threads fill one while the device reads the other."""

    def __init__(self, stream: Stream, vector_length: int) -> None:
        self._stream, self._length = stream, min(vector_length, MAX_BUFFER_LENGTH)
        address = int(stream.device.call_driver("cuMemHostAlloc", 8 * self._length, 0))
        weakref.finalize(self, _free_buffers, stream, address).atexit = False
        memory = (ctypes.c_float * (2 * self._length)).from_address(address)
        self._buffers = np.ctypeslib.as_array(memory).reshape(2, -1)

    def upload_vector(self, vector: FloatArray, output: DeviceArray) -> None:
        self._stream.synchronize()  # A cancelled upload may still read a buffer.
        for index, start in enumerate(range(0, len(vector), self._length)):
            part = vector[start : start + self._length]
            fill_vector(buffer := self._buffers[index % 2, : len(part)], part)
            self._stream.synchronize()
            self._stream.upload_array(buffer, output[start : start + len(part)])
