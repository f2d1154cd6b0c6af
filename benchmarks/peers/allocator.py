"""glibc allocator settings that spare the peers page faults, as gradcode's own nodes are spared."""

import ctypes

M_TRIM_THRESHOLD, M_MMAP_MAX = -1, -4


def configure_allocator() -> None:
    """Keep freed arrays of any size in the heap, so that the next step reuses them."""
    libc = ctypes.CDLL(None)
    libc.mallopt(M_MMAP_MAX, 0)
    libc.mallopt(M_TRIM_THRESHOLD, -1)
