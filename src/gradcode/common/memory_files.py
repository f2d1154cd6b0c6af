"""Anonymous files in memory, which processes share through a descriptor."""

import ctypes
import os

MFD_CLOEXEC = 1
_C_LIBRARY = ctypes.CDLL(None, use_errno=True)


def create_memory_file(name: str) -> int:
    """Return a descriptor. A Python built for glibc before 2.27 has no os.memfd_create."""
    if (descriptor := _C_LIBRARY.memfd_create(name.encode(), MFD_CLOEXEC)) < 0:
        raise OSError(code := ctypes.get_errno(), os.strerror(code))
    return descriptor
