"""A CUDA driver that runs the kernels' source on the CPU, through g++ and emulator.h.

With GRADCODE_TEST_GPU=1, the tests use the machine's GPU instead.
"""

import ctypes
import fcntl
import hashlib
import os
import subprocess
import threading
from enum import IntEnum
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from gradcode.gpu import device, kernels

USES_GPU = os.environ.get("GRADCODE_TEST_GPU") == "1"
DIRECTORY = Path(__file__).parent
BUILD_DIRECTORY = DIRECTORY.parents[1] / "build" / "emulator"
FLAGS = "-std=c++20 -O1 -ffp-contract=off -fno-strict-aliasing -U_FORTIFY_SOURCE -shared -fPIC -w"
MEMORY_BYTES = 8 << 30
_launch_lock = threading.Lock()  # The emulator's state is static.


class Status(IntEnum):
    CUDA_SUCCESS = 0
    CUDA_ERROR_OUT_OF_MEMORY = 2
    CUDA_ERROR_NO_DEVICE = 100
    CUDA_ERROR_LAUNCH_FAILED = 719


SUCCESS = Status.CUDA_SUCCESS


def compile_kernels(names, architecture):
    """The image is the path of a shared library."""
    source = (DIRECTORY / "emulator.h").read_text() + kernels.read_source()
    for index, name in enumerate(names):
        source += f'extern "C" void launch_{index}(int x, int y, int count, void **arguments) '
        source += f"{{ run_grid({name}, x, y, count, arguments); }}\n"
    path = BUILD_DIRECTORY / f"{hashlib.sha256((source + FLAGS).encode()).hexdigest()[:16]}.so"
    BUILD_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with (BUILD_DIRECTORY / "lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not path.exists():
            command = ["g++", *FLAGS.split(), "-x", "c++", "-", "-o", path.with_suffix(".tmp")]
            subprocess.run(command, input=source, text=True, check=True)
            path.with_suffix(".tmp").replace(path)
    symbols = [f"launch_{index}".encode() for index in range(len(names))]
    return kernels.CompiledKernels(bytes(path) + b"\0", "", symbols)


class EmulatedDriver:
    """The functions of cuda.bindings.driver that gradcode calls. All of them are synchronous."""

    CUstream_flags = SimpleNamespace(CU_STREAM_NON_BLOCKING=1)
    CUdevice_attribute = SimpleNamespace(
        CU_DEVICE_ATTRIBUTE_COMPUTE_CAPABILITY_MAJOR=9,
        CU_DEVICE_ATTRIBUTE_COMPUTE_CAPABILITY_MINOR=0,
    )

    def __init__(self):
        self._buffers = {}

    def _succeed(self, *arguments):
        return SUCCESS, 0

    cuInit = cuDeviceGet = cuDevicePrimaryCtxRetain = cuCtxSetCurrent = _succeed
    cuStreamCreate = cuStreamSynchronize = cuStreamDestroy = _succeed

    def cuDeviceGetName(self, length, handle):
        return SUCCESS, b"Emulator\0".ljust(length)

    def cuDeviceGetAttribute(self, attribute, handle):
        return SUCCESS, attribute

    def cuModuleLoadData(self, address):
        return SUCCESS, ctypes.CDLL(ctypes.string_at(address).decode())

    def cuModuleGetFunction(self, module, symbol):
        return SUCCESS, module[symbol.decode()]

    def cuMemGetInfo(self):
        return SUCCESS, MEMORY_BYTES - sum(map(len, list(self._buffers.values()))), MEMORY_BYTES

    def cuMemAlloc(self, size):
        buffer = np.full(size, 0xFF, np.uint8)  # A value that no kernel has written is NaN.
        self._buffers[buffer.ctypes.data] = buffer
        return SUCCESS, buffer.ctypes.data

    def cuMemFree(self, address):
        del self._buffers[address]
        return (SUCCESS,)

    def cuMemHostAlloc(self, size, flags):
        return self.cuMemAlloc(size)

    cuMemFreeHost = cuMemFree

    def cuMemcpyHtoDAsync(self, destination, source, size, stream):
        ctypes.memmove(destination, source, size)
        return (SUCCESS,)

    cuMemcpyDtoHAsync = cuMemcpyHtoDAsync

    def cuMemsetD8Async(self, address, value, size, stream):
        ctypes.memset(address, value, size)
        return (SUCCESS,)

    def cuLaunchKernel(self, function, width, height, _, thread_count, *arguments):
        assert width > 0 and 0 < height < 65536 and 0 < thread_count <= 1024
        with _launch_lock:
            function(width, height, thread_count, ctypes.c_void_p(arguments[-2]))
        return (SUCCESS,)


def install_driver(set_attribute=setattr):
    """Make each new Device use the emulator, unless the tests use a GPU."""
    if not USES_GPU:
        set_attribute(device, "import_module", lambda name: EmulatedDriver())
        set_attribute(device, "compile_kernels", compile_kernels)


class FailingDriver:
    """Wraps a driver. After first_failure calls, the named functions return status."""

    def __init__(self, driver, names, status, first_failure=0):
        self._driver, self._names, self._status = driver, names, status
        self.first_failure, self.call_count = first_failure, 0

    def __getattr__(self, name):
        def call_function(*arguments):
            self.call_count += 1
            if self.call_count > self.first_failure:
                return self._status, None
            return getattr(self._driver, name)(*arguments)

        return call_function if name in self._names else getattr(self._driver, name)
