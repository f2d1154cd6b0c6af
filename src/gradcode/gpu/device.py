"""The first visible GPU, through the CUDA driver API."""

import threading
from collections.abc import Sequence
from importlib import import_module
from typing import Any

import numpy as np

from gradcode.errors import DeviceError, DeviceMemoryError
from gradcode.gpu.kernels import compile_kernels, list_kernel_names

MAX_NAME_LENGTH = 256


class Device:
    """Thread-safe. A process must not fork after it has created one."""

    def __init__(self, kernel_names: Sequence[str] = ()) -> None:
        """Compile and load kernel_names, by default all kernels, or raise DeviceError."""
        self._thread_state = threading.local()
        self._thread_state.has_context = True  # The first calls need none.
        try:
            self.driver: Any = import_module("cuda.bindings.driver")
        except ImportError as error:
            raise DeviceError(f"{error}; run `pip install 'gradcode[cuda]'`") from error
        try:
            self.call_driver("cuInit", 0)
        except RuntimeError as error:
            raise DeviceError(f"cannot load the NVIDIA driver: {_get_summary(error)}") from error
        handle = self.call_driver("cuDeviceGet", 0)
        name = self.call_driver("cuDeviceGetName", MAX_NAME_LENGTH, handle)
        self.name: str = name.partition(b"\0")[0].decode()
        self._context = self.call_driver("cuDevicePrimaryCtxRetain", handle)
        self._thread_state.has_context = False
        major, minor = (
            self.call_driver("cuDeviceGetAttribute", attribute, handle)
            for attribute in (
                self.driver.CUdevice_attribute.CU_DEVICE_ATTRIBUTE_COMPUTE_CAPABILITY_MAJOR,
                self.driver.CUdevice_attribute.CU_DEVICE_ATTRIBUTE_COMPUTE_CAPABILITY_MINOR,
            )
        )
        names = kernel_names or list_kernel_names()
        try:
            image, _, symbols = compile_kernels(names, f"sm_{major}{minor}")
        except RuntimeError as error:
            raise DeviceError(f"cannot load NVRTC: {_get_summary(error)}") from error
        module = self.call_driver("cuModuleLoadData", np.frombuffer(image, np.uint8).ctypes.data)
        self.functions = {
            name: self.call_driver("cuModuleGetFunction", module, symbol)
            for name, symbol in zip(names, symbols, strict=True)
        }

    def call_driver(self, function_name: str, *arguments: object) -> Any:
        """Return the function's first result, or raise DeviceError."""
        if not getattr(self._thread_state, "has_context", False):
            self._check_status("cuCtxSetCurrent", self.driver.cuCtxSetCurrent(self._context)[0])
            self._thread_state.has_context = True
        status, *results = getattr(self.driver, function_name)(*arguments)
        self._check_status(function_name, status)
        return results[0] if results else None

    def get_free_bytes(self) -> int:
        return int(self.call_driver("cuMemGetInfo"))

    def _check_status(self, function_name: str, status: Any) -> None:
        if status:
            is_memory_error = status.name == "CUDA_ERROR_OUT_OF_MEMORY"
            error_type = DeviceMemoryError if is_memory_error else DeviceError
            raise error_type(f"the GPU has failed: {function_name} returned {status.name}")


def _get_summary(error: Exception) -> str:
    return str(error).partition("\n")[0]
