"""Arrays in a GPU's memory, and the queue of operations on them."""

import ctypes
import struct
import threading
import weakref
from collections import defaultdict
from contextlib import suppress
from math import prod
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from gradcode.errors import DeviceError
from gradcode.gpu.device import Device

MAX_ARGUMENT_COUNT = 16
MIN_SIZE_CLASS_BITS = 12
SIZE_CLASS_PRECISION_BITS = 5  # An allocation is at most a sixteenth larger than its array.


def get_size_class(size: int) -> int:
    unit = 1 << max(size.bit_length() - SIZE_CLASS_PRECISION_BITS, MIN_SIZE_CLASS_BITS)
    return max(size + -size % unit, unit)


class Allocation:
    """Memory that returns to its stream's pool, so that the stream orders all of its writes."""

    def __init__(self, stream: "Stream", pool: list[int], address: int) -> None:
        self._stream, self._pool, self.address = stream, pool, address

    def __del__(self) -> None:
        self._pool.append(self.address)


class DeviceArray:
    """A C-contiguous array, or the transpose of such a matrix. Slices are views."""

    def __init__(
        self,
        allocation: Allocation,
        address: int,
        shape: tuple[int, ...],
        dtype: np.dtype,
        is_transposed: bool = False,
    ) -> None:
        self._allocation, self.address = allocation, address
        self.shape, self.dtype, self.is_transposed = shape, dtype, is_transposed
        self.size = prod(shape)

    def __len__(self) -> int:
        return self.shape[0]

    def __getitem__(self, rows: slice) -> "DeviceArray":
        assert not self.is_transposed
        start, stop, _ = rows.indices(len(self))
        address = self.address + start * prod(self.shape[1:]) * self.dtype.itemsize
        return DeviceArray(self._allocation, address, (stop - start, *self.shape[1:]), self.dtype)

    @property
    def T(self) -> "DeviceArray":
        shape, is_transposed = self.shape[::-1], not self.is_transposed
        return DeviceArray(self._allocation, self.address, shape, self.dtype, is_transposed)

    @property
    def stride(self) -> int:
        """The number of elements between a matrix's stored rows."""
        return self.shape[0 if self.is_transposed else 1]

    def reshape(self, shape: tuple[int, ...]) -> "DeviceArray":
        assert prod(shape) == self.size and not self.is_transposed
        return DeviceArray(self._allocation, self.address, shape, self.dtype)


def _destroy_stream(device: Device, handle: Any, addresses: list[int]) -> None:
    with suppress(DeviceError):  # The next use of the device reports it.
        device.call_driver("cuStreamSynchronize", handle)
        for address in addresses:
            device.call_driver("cuMemFree", address)
        device.call_driver("cuStreamDestroy", handle)


class Stream:
    """Operations run in order, and only download_array waits for them. Callers hold lock.

    Memory is freed when the stream and all its arrays are unreferenced.
    """

    def __init__(self, device: Device) -> None:
        self.device, self.lock = device, threading.Lock()
        flags = device.driver.CUstream_flags.CU_STREAM_NON_BLOCKING
        self._handle = device.call_driver("cuStreamCreate", int(flags))
        self._pools: defaultdict[int, list[int]] = defaultdict(list)  # By size class.
        self._addresses: list[int] = []
        self._uploading_arrays: list[NDArray] = []  # The driver may still read them.
        self._slots = (ctypes.c_uint64 * MAX_ARGUMENT_COUNT)()
        pointers = (ctypes.addressof(self._slots) + 8 * i for i in range(MAX_ARGUMENT_COUNT))
        self._pointers = (ctypes.c_void_p * MAX_ARGUMENT_COUNT)(*pointers)
        finalizer = weakref.finalize(self, _destroy_stream, device, self._handle, self._addresses)
        finalizer.atexit = False

    def can_allocate(self, size: int, reserved_bytes: int) -> bool:
        """Return whether the pool has size bytes, or the device has them beside reserved_bytes."""
        size = get_size_class(size)
        return bool(self._pools[size]) or self.device.get_free_bytes() >= size + reserved_bytes

    def allocate_array(self, shape: tuple[int, ...], dtype: DTypeLike = np.float32) -> DeviceArray:
        dtype = np.dtype(dtype)
        size = get_size_class(prod(shape) * dtype.itemsize)
        if not (pool := self._pools[size]):
            self._addresses.append(int(self.device.call_driver("cuMemAlloc", size)))
            pool.append(self._addresses[-1])
        allocation = Allocation(self, pool, pool.pop())
        return DeviceArray(allocation, allocation.address, shape, dtype)

    def upload_array(self, array: NDArray, output: DeviceArray | None = None) -> DeviceArray:
        """array must not change until the next download or synchronization."""
        array = np.ascontiguousarray(array)
        if output is None:
            output = self.allocate_array(array.shape, array.dtype)
        assert (output.shape, output.dtype) == (array.shape, array.dtype)
        if array.size:
            self._uploading_arrays.append(array)
            self._enqueue("cuMemcpyHtoDAsync", output.address, array.ctypes.data, array.nbytes)
        return output

    def download_array(self, array: DeviceArray, output: NDArray | None = None) -> NDArray:
        if output is None:
            output = np.empty(array.shape, array.dtype)
        assert (output.shape, output.dtype) == (array.shape, array.dtype)
        assert output.flags.c_contiguous and not array.is_transposed
        if output.size:
            self._enqueue("cuMemcpyDtoHAsync", output.ctypes.data, array.address, output.nbytes)
        self.synchronize()
        return output

    def synchronize(self) -> None:
        """Wait for all operations. Raise DeviceError if one has failed."""
        self._enqueue("cuStreamSynchronize")
        self._uploading_arrays.clear()

    def fill_zeros(self, array: DeviceArray) -> None:
        self._enqueue("cuMemsetD8Async", array.address, 0, array.size * array.dtype.itemsize)

    def launch_kernel(
        self,
        name: str,
        grid: tuple[int, int],
        thread_count: int,
        *arguments: DeviceArray | int | float | None,
    ) -> None:
        """Each argument fills a little-endian 64-bit slot. None is a null pointer."""
        for index, value in enumerate(arguments):
            if isinstance(value, float):
                struct.pack_into("d", self._slots, 8 * index, value)
            else:
                self._slots[index] = value.address if isinstance(value, DeviceArray) else value or 0
        function, dimensions = self.device.functions[name], (*grid, 1, thread_count, 1, 1)
        pointers = ctypes.addressof(self._pointers)
        self.device.call_driver(
            "cuLaunchKernel", function, *dimensions, 0, self._handle, pointers, 0
        )

    def _enqueue(self, function_name: str, *arguments: object) -> None:
        self.device.call_driver(function_name, *arguments, self._handle)
